/* The base of rank/boundary/boundary.py's Boundary: what runs at every step's end, with cold caches.
 *
 * It holds the order of the work and the tests of what is due. Whatever only some steps need is a method in Python,
 * which it calls by name. src/livesteer/_native.pyi says what each method here does.
 */
#include "sums.h"

#include <unistd.h>

/* clang-format off */
#define OWNERS(X) X(terms) X(commands) X(timeline) X(verdicts) X(failures) X(ledger) X(ballot) X(voter) X(sensor) \
    X(accounts) X(rhythm) X(situation) X(due) X(looking) X(presenter) X(publisher) X(bindings) X(objects) X(duties) \
    X(proposal) X(tentative) X(deletions) X(lane) X(comm) X(seats)
#define ATTRIBUTES(X) X(terms, applied) X(terms, published) X(terms, nothing) X(terms, stopped) X(terms, unable) \
    X(terms, commands_max) X(terms, series) X(terms, bars_a_bare_rest) X(terms, bars_resting_entries) \
    X(terms, bars_ending_plainly) X(terms, no_frame) X(commands, phase) X(commands, applying) X(commands, habits) \
    X(commands, holds_errors) X(timeline, step) X(timeline, step_before) X(timeline, time) X(timeline, time_before) \
    X(timeline, first) X(timeline, untimed_call) X(verdicts, proposal) X(failures, held) X(ledger, applied) \
    X(ballot, frontier) X(voter, under_way) X(voter, votes) X(voter, eventful) X(voter, settled) X(voter, compare_due) \
    X(voter, asked) X(voter, persistent_least) X(voter, parted) X(accounts, past_s) X(accounts, skipped_steps) \
    X(rhythm, regular) X(rhythm, copy_due) X(rhythm, step_s) X(rhythm, cadence) X(rhythm, fetch_steps) \
    X(situation, is_chosen) X(situation, steps) X(situation, time) X(situation, answered_at) X(due, last) \
    X(due, answers) X(due, frame) X(looking, has_asked) X(looking, is_reopened) X(looking, is_due) X(presenter, words) \
    X(presenter, passed_word) X(presenter, ordinal) X(presenter, is_deferring) X(presenter, node) \
    X(presenter, answering) X(presenter, keeping) X(presenter, bound_s) X(publisher, redeclared) \
    X(publisher, binding_s) X(publisher, lending_s) X(publisher, fetching_s) X(bindings, bounded) X(objects, changed) \
    X(objects, unshown) X(objects, audited) X(duties, busy) X(proposal, function) X(proposal, least) \
    X(proposal, width) X(proposal, is_stale) X(tentative, has_written) X(deletions, unwritten)
/* clang-format on */
#include "places.h"

enum { UPKEEP, COMMANDS, ANSWERS = 4 };            /* as in budget/sensor.py */
enum { BALLOTS = 7, ANSWERING = 13, PAUSED = 22 }; /* as in frames/control.py */
#define TIMED_STEPS 8 /* The solver's proposal is timed once in so many steps that have no commands. */
/* Commands run ahead only in steps of so many seconds or more, up to this number, and while the proposals that they
 * need take no more than this share of the step. Half of the last few must also have reached all ranks in time. */
#define AHEAD_FROM_S 0.05
#define AHEAD_MAX 64
#define AHEAD_SHARE 0.005
#define AHEAD_TRIALS 8

typedef struct {
    PyObject ob_base;
    char may_end_plainly, agreed, voted, reduces, rests, may_fall_due, commanding, had_needs, settled, is_full, is_last;
    long pid, proposed_words, ahead, skips, plain_steps;
    double began, asking_s, first_s, rests_from_s, answered_s;
    double late_share; /* of the last ballots that found new entries, those at which some rank had yet to get them */
    PyObject *owners[OWNER_COUNT];
    Attribute places[PLACE_COUNT];
} Walk, Self;

#define SENSOR ((Sums *)OWNER(sensor))
#define NEEDS(flags) ((int64_t)number_of(ASK(OWNER(commands), needs)) & (int64_t)NUMBER(terms, flags))
#define COUNT(owner, name) PUT(owner, name, PyLong_FromDouble(NUMBER(owner, name) + 1))
#define ADD_QUICK(began) (void)(FAILED || sums_add_quick(SENSOR, began))
#define WORD(view, at) (*word_in(GET(presenter, view), at))
#define RIDER(at) PyFloat_AsDouble(PyList_GET_ITEM(riders, at))

static double now_s(Walk *it) {
    double now = 0;
    return FAILED || sums_now(SENSOR, &now) ? 0 : now;
}

/* The view's owner keeps it alive. */
static volatile int64_t *word_in(PyObject *value, Py_ssize_t at) {
    static int64_t nowhere;
    HELD view = value;
    if (!FAILED && (!PyMemoryView_Check(view) || PyMemoryView_GET_BUFFER(view)->len <= 8 * at)) malformed();
    return FAILED ? &nowhere : (int64_t *)PyMemoryView_GET_BUFFER(view)->buf + at;
}

static void append(PyObject *list, PyObject *value, long times) {
    HELD held = value;
    while (times-- > 0 && !FAILED) PyList_Append(list, value);
}

static void extend(PyObject *list, PyObject *more) {
    if (more && !FAILED) PyList_SetSlice(list, PY_SSIZE_T_MAX, PY_SSIZE_T_MAX, more);
}

static void reach(Walk *it, PyObject *step, PyObject *time) {
    HELD before = GET(timeline, time);
    if (before != Py_None && !IS(timeline, first)) TELL(OWNER(timeline), note_first);
    if (before != Py_None) SET(timeline, time_before, before);
    PUT(timeline, step_before, GET(timeline, step));
    SET(timeline, step, step), SET(timeline, time, time), SET(timeline, untimed_call, FLAG(time == Py_None));
    PUT(situation, time, time == Py_None ? PyFloat_FromDouble(NAN) : Py_NewRef(time));
    TELL(OWNER(bindings), note_solvers_turn);
}

static bool reach_as_usual(Walk *it, PyObject *step, PyObject *time, PyObject *propose) {
    it->began = now_s(it);
    bool is_usual = it->may_end_plainly && PyLong_CheckExact(step) && PyFloat_CheckExact(time) &&
                    PyCallable_Check(propose) && NUMBER(commands, phase) == NUMBER(terms, published) &&
                    number_of(Py_NewRef(step)) > NUMBER(timeline, step) && !IS(commands, applying) &&
                    !IS(looking, has_asked) && getpid() == it->pid;
    if (is_usual) PUT(commands, phase, GET(terms, applied)), reach(it, step, time);
    return is_usual;
}

static void reduce(Walk *it, PyObject *votes, PyObject *riders) {
    if (riders == Py_None || FAILED) return TELL(OWNER(comm), minimum, votes);
    const NumpyArray *own = (NumpyArray *)votes; /* The voter's own, of float64s. */
    Py_ssize_t count = PyList_GET_SIZE(riders), first = own->shape[0];
    HELD size = PyLong_FromSsize_t(first + count);
    HELD both = size ? PyObject_CallOneArg(OWNER(seats), size) : NULL;
    if (!both) return;
    double *words = memcpy(((NumpyArray *)both)->data, own->data, 8 * first), *seated = words + first;
    for (Py_ssize_t at = 0; at < count; at++) seated[at] = RIDER(at);
    TELL(OWNER(comm), minimum, both);
    if (!FAILED) memcpy(own->data, words, 8 * first);
    for (Py_ssize_t at = 0; at < count && !FAILED; at++) /* Most are unchanged. Zeros differ only in sign. */
        if (!seated[at] || seated[at] != RIDER(at)) PyList_SetItem(riders, at, PyFloat_FromDouble(seated[at]));
}

/* The rhythm counts steps, and takes a few periods to follow ones that have grown much longer. So time counts too. */
static void plan_answers(Walk *it) {
    if (!IS(voter, asked)) return;
    double apart = NUMBER(rhythm, fetch_steps), steps = NUMBER(situation, steps) - NUMBER(situation, answered_at) + 1;
    double since_s = steps < apart ? NUMBER(accounts, past_s) + SENSOR->elapsed_s - it->answered_s : 0;
    if (steps >= apart || since_s > 2 * apart * NUMBER(rhythm, step_s)) SET(due, answers, Py_True);
}

static PyObject *agree(Walk *it, PyObject *proposed, PyObject *step, PyObject *riders) {
    if (FAILED) return NULL;
    it->agreed = true;
    if (IS(voter, under_way)) TELL(OWNER(voter), finish), TELL(it, _decide);
    else if (it->skips) return ASK(it, _agree_without_ballot, proposed, riders);
    HELD habits = GET(commands, habits);
    TELL(OWNER(voter), cast, proposed, step, habits, FLAG(IS(objects, changed)));
    HELD votes = GET(voter, votes);
    reduce(it, votes, riders);
    PyObject *least = ASK(OWNER(voter), count, Py_True);
    if (!least) return NULL;
    /* In `end_step` the entries have been chosen already, and the solver can't ask whether anything is looking. */
    bool is_chosen = IS(situation, is_chosen), is_eventful = IS(voter, eventful);
    bool has_news = is_chosen ? is_eventful && (IS(voter, settled) || IS(voter, compare_due))
                              : is_eventful || it->may_fall_due || it->commanding;
    it->voted = true, it->may_fall_due |= is_chosen;
    if (has_news || IS(rhythm, regular) || IS(rhythm, copy_due)) TELL(it, _decide);
    else plan_answers(it);
    if (!is_chosen) TELL(it, _look);
    ADD_QUICK(SENSOR->left_at);
    SENSOR->voting_s += SENSOR->quick_s;
    return least;
}

static bool is_bare_rest(Walk *it) { return it->rests && !NEEDS(bars_a_bare_rest); }

static long count_waiting(Walk *it) {
    double waiting = NUMBER(ballot, frontier) - NUMBER(ledger, applied);
    return waiting <= 0 || (it->rests && !NEEDS(bars_resting_entries)) ? 0 : fmin(waiting, NUMBER(terms, commands_max));
}

/* The riders are the proposal's words. Unless this is a bare rest, these follow: a seat for each entry that waits or
 * may run ahead, two votes for any series, whether this rank holds newer entries, and how long its proposal takes. */
static void vote_first(Walk *it, PyObject *step, PyObject *propose) {
    SET(situation, is_chosen, Py_True);
    it->first_s = 0, it->had_needs = it->commanding || IS(deletions, unwritten);
    bool is_bare = is_bare_rest(it);
    long waiting = is_bare ? 0 : count_waiting(it), seats = waiting + it->ahead;
    ADD_QUICK(it->began);
    HELD forcing = !is_bare && it->commanding && NEEDS(series) ? ASK(it, _force_early) : NULL;
    HELD votes = PyList_New(0);
    /* The solver is not asked between a command and its handler or reaction. The meeting after those carries it. */
    bool is_final = !waiting || truth_of(ASK(it, _run_first, votes));
    if (FAILED) return;
    bool has_run = waiting && IS(tentative, has_written);
    bool is_timed = has_run || (!is_bare && (int64_t)NUMBER(situation, steps) % TIMED_STEPS == 0);
    HELD given = !is_final ? NULL : is_timed ? ASK(it, _ask_timed, FLAG(has_run)) : PyObject_CallNoArgs(propose);
    double began = now_s(it), frontier = NUMBER(ballot, frontier);
    HELD words = is_final ? ASK(OWNER(proposal), words_of, given) : PyList_New(0);
    if (!is_final) append(words, PyFloat_FromDouble(0), it->proposed_words);
    HELD riders = FAILED ? NULL : PyList_GetSlice(words, 0, PY_SSIZE_T_MAX);
    HELD ending = PyFloat_FromDouble(-(double)it->is_last);
    if (FAILED) return;
    long width = it->proposed_words = PyList_GET_SIZE(words);
    PUT(proposal, width, PyLong_FromLong(width));
    if (!is_bare) {
        bool holds_more = !it->skips && truth_of(ASK(OWNER(voter), take_in));
        bool has_room = it->ahead && PyList_GET_SIZE(votes) == waiting && waiting < NUMBER(terms, commands_max);
        if (holds_more && has_room && is_final) TELL(it, _run_ahead, votes, words);
        extend(riders, votes), append(riders, GET(terms, stopped), seats - PyList_GET_SIZE(votes));
        extend(riders, forcing), append(riders, PyFloat_FromDouble(holds_more), 1);
        append(riders, PyFloat_FromDouble(-it->asking_s), 1);
    }
    ADD_QUICK(began);
    PyObject *least = is_bare ? ASK(it, _agree_without_ballot, ending, riders) : agree(it, ending, step, riders);
    it->is_last = number_of(least) < 0;
    SET(looking, is_reopened, Py_False);
    if (is_final) PUT(proposal, least, PyList_GetSlice(riders, 0, width));
    else SET(proposal, least, Py_None);
    if (is_bare || FAILED) return;
    Py_ssize_t end = PyList_GET_SIZE(riders) - 2;
    bool has_failure = false, has_tried = PyList_GET_SIZE(votes) || forcing;
    for (long at = width; at < width + seats; at++) has_failure |= RIDER(at) == NUMBER(terms, unable);
    HELD counted = has_tried || has_failure ? PyList_GetSlice(riders, width, end) : NULL;
    if (has_tried) TELL(it, _count_first, words, counted, FLAG(forcing));
    if (has_failure && NUMBER(ballot, frontier) > NUMBER(due, last)) TELL(it, _choose_failed, counted);
    if (FAILED) return;
    if (NUMBER(ballot, frontier) > frontier) it->late_share += (!RIDER(end) - it->late_share) / AHEAD_TRIALS;
    double gap_s = NUMBER(rhythm, step_s) * NUMBER(rhythm, cadence);
    bool is_worth_it = gap_s >= AHEAD_FROM_S && it->late_share <= 0.5;
    it->ahead = is_worth_it ? fmin(AHEAD_SHARE * gap_s / fmax(-RIDER(end + 1), 1e-9), AHEAD_MAX) : 0;
}

static void note_passed(Walk *it, PyObject *step) {
    int64_t number = FAILED ? 0 : PyLong_AsLongLong(step);
    if (WORD(passed_word, 0) <= number) WORD(passed_word, 0) = number + 1;
}

static void count_step(Walk *it) {
    if (FAILED) return;
    if (it->skips) it->skips--, WORD(words, BALLOTS) += 1;
    else if (it->voted) it->skips = NUMBER(accounts, skipped_steps), it->rests_from_s = SENSOR->elapsed_s;
    it->rests = it->skips > 0 && NUMBER(rhythm, cadence) > 1;
    SENSOR->steps++, COUNT(situation, steps), SET(looking, is_due, Py_True);
    it->reduces = it->agreed, it->agreed = it->voted = false;
}

/* It takes over what is due, since the solver may call `agree` again before it publishes. */
static void begin_showing(Walk *it) {
    bool is_deferring = IS(presenter, is_deferring);
    PUT(presenter, keeping, is_deferring ? GET(terms, no_frame) : GET(due, frame));
    SET(presenter, answering, FLAG(!is_deferring && IS(due, answers))), TELL(OWNER(voter), close_batches);
}

static void answer(Walk *it, PyObject *step, PyObject *time) {
    HELD batches = ASK(OWNER(voter), take_batches);
    SET(due, answers, FLAG(IS(voter, asked))); /* A later ballot may have come before this `publish`. */
    PUT(situation, answered_at, GET(situation, steps)), it->answered_s = NUMBER(accounts, past_s) + SENSOR->elapsed_s;
    double began = now_s(it);
    TELL(OWNER(bindings), update_objects), PUT(publisher, fetching_s, PyFloat_FromDouble(now_s(it) - began));
    HELD node = GET(presenter, node);
    HELD mark = FAILED ? NULL : Py_BuildValue("OONN", step, time, GET(ledger, applied), GET(presenter, ordinal));
    if (node == Py_None) return;
    WORD(words, ANSWERING) = 1;
    SENSOR->asked_s += number_of(ASK(OWNER(lane), answer, node, batches, mark, FLAG(!WORD(words, PAUSED))));
    WORD(words, ANSWERING) = 0;
}

static void show(Walk *it, PyObject *step, PyObject *time, bool commanded, bool settled) {
    bool answering = IS(presenter, answering), keeping = IS(presenter, keeping);
    if (IS(publisher, binding_s) || IS(publisher, lending_s)) TELL(OWNER(presenter), take_outside_time);
    if (TELL(OWNER(bindings), __enter__), FAILED) return;
    bool has_more = keeping || IS(duties, busy) || IS(voter, parted) || IS(objects, audited);
    bool served = has_more && truth_of(ASK(OWNER(presenter), prepare, step, time));
    if (answering) answer(it, step, time);
    /* The list comes first, since an agent may report a frame as soon as it is finished. */
    bool listed = IS(objects, unshown) && truth_of(ASK(OWNER(presenter), show_objects));
    HELD aside_s = keeping ? ASK(OWNER(presenter), keep_frame, step, time) : NULL;
    PyObject *error[3];
    PyErr_Fetch(error, error + 1, error + 2), TELL(OWNER(bindings), __exit__);
    if (*error) PyErr_Restore(error[0], error[1], error[2]);
    bool has_news = commanded || keeping || answering || served;
    TELL(OWNER(presenter), announce, step, time, FLAG(has_news), FLAG(listed), FLAG(settled));
    if (IS(publisher, binding_s) || IS(publisher, lending_s)) TELL(OWNER(presenter), forget_outside_time);
    double spent_s = 0;
    if (keeping) TELL(OWNER(presenter), charge_frame, aside_s);
    else if (!FAILED) sums_end(SENSOR, answering ? ANSWERS : commanded ? COMMANDS : UPKEEP, &spent_s);
    /* The wall clock, which times a fetch, runs on if the rank loses its core. */
    HELD fetch_s = PyFloat_FromDouble(fmin(NUMBER(publisher, fetching_s), spent_s) + NUMBER(presenter, bound_s));
    if (answering && !keeping) TELL(OWNER(sensor), note_fetch, fetch_s);
    SET(presenter, answering, Py_False), PUT(presenter, keeping, GET(terms, no_frame));
    PUT(presenter, bound_s, PyFloat_FromDouble(0));
}

static void end_showing(Walk *it) {
    if (NUMBER(voter, persistent_least) < INFINITY) TELL(it, _plan_persistent);
    if (IS(bindings, bounded)) TELL(OWNER(bindings), end_bounds);
}

static bool may_end_plainly(Walk *it) {
    HELD last = it->commanding ? GET(due, last) : NULL;
    if (!it->may_end_plainly || it->is_last || it->is_full || IS(failures, held) || !IS(proposal, least)) return false;
    if (IS(voter, compare_due) || IS(duties, busy) || IS(publisher, redeclared) || IS(objects, unshown)) return false;
    return !last || (!(it->had_needs && NEEDS(bars_ending_plainly)) && truth_of(ASK(OWNER(commands), has_passed_up_to, last)));
}

/* `apply` and `publish` in one. Returns the effects. */
static PyObject *end_plainly(Walk *it, PyObject *step) {
    bool commanded = it->commanding, settled = it->settled;
    HELD time = GET(situation, time);
    note_passed(it, step), count_step(it);
    TELL(OWNER(voter), note_publish, step, time);
    COUNT(presenter, ordinal), PUT(commands, phase, GET(terms, published));
    SET(situation, is_chosen, Py_False), SET(presenter, is_deferring, Py_False);
    it->settled = false, it->plain_steps++;
    bool is_showing = commanded || settled || IS(due, answers) || IS(due, frame);
    if (is_showing) ADD_QUICK(SENSOR->left_at);
    PyObject *effects = commanded || settled ? ASK(it, _conclude, step) : GET(terms, nothing);
    if (is_showing && !commanded && !FAILED) sums_begin(SENSOR);
    if (is_showing) begin_showing(it), show(it, step, time, commanded, settled);
    end_showing(it);
    ADD_QUICK(SENSOR->left_at);
    return effects;
}

static PyObject *walk(Walk *it, PyObject *propose, PyObject *last) {
    it->is_last = truth_of(Py_NewRef(last));
    SET(commands, holds_errors, Py_True);
    if (propose == Py_None) return ADD_QUICK(it->began), Py_NewRef(Py_None);
    HELD step = GET(timeline, step);
    SET(proposal, function, propose), SET(proposal, is_stale, Py_True), SET(verdicts, proposal, OWNER(proposal));
    vote_first(it, step, propose);
    if (!may_end_plainly(it) || FAILED) return Py_NewRef(Py_None);
    HELD least = ASK(OWNER(proposal), value);
    HELD effects = least ? end_plainly(it, step) : NULL;
    return FAILED ? NULL : PyTuple_Pack(2, least, effects);
}

static void leave(Walk *it) {
    SET(verdicts, proposal, Py_None), SET(commands, holds_errors, Py_False), SET(proposal, function, Py_None);
}

/* clang-format off */
#define METHODS(X) X(reach, 2, VOID(reach(it, a[0], a[1]))) X(walk, 2, walk(it, a[0], a[1])) \
    X(leave, 0, VOID(leave(it))) X(reach_as_usual, 3, PyBool_FromLong(reach_as_usual(it, a[0], a[1], a[2]))) \
    X(agree, 2, agree(it, a[0], a[1], Py_None)) X(_reduce, 2, VOID(reduce(it, a[0], a[1]))) \
    X(_plan_answers, 0, VOID(plan_answers(it))) X(_is_bare_rest, 0, PyBool_FromLong(is_bare_rest(it))) \
    X(_count_waiting, 0, PyLong_FromLong(count_waiting(it))) X(_note_passed, 1, VOID(note_passed(it, a[0]))) \
    X(_count_step, 0, VOID(count_step(it))) X(_begin_showing, 0, VOID(begin_showing(it))) \
    X(_answer, 2, VOID(answer(it, a[0], a[1]))) \
    X(_show, 4, VOID(show(it, a[0], a[1], a[2] == Py_True, a[3] == Py_True))) \
    X(_end_showing, 0, VOID(end_showing(it)))
#define OWN(name, type) {"_" #name, type, offsetof(Walk, name)}
#define OPEN(name, type) {#name, type, offsetof(Walk, name)}

static PyMemberDef members[] = {
    OPEN(may_end_plainly, T_BOOL), OPEN(is_last, T_BOOL), OPEN(plain_steps, T_LONG), OWN(agreed, T_BOOL),
    OWN(voted, T_BOOL), OWN(reduces, T_BOOL), OWN(rests, T_BOOL), OWN(may_fall_due, T_BOOL), OWN(commanding, T_BOOL),
    OWN(settled, T_BOOL), OWN(is_full, T_BOOL), OWN(proposed_words, T_LONG), OWN(ahead, T_LONG), OWN(skips, T_LONG),
    OWN(asking_s, T_DOUBLE), OWN(first_s, T_DOUBLE), OWN(rests_from_s, T_DOUBLE), {NULL},
};
/* clang-format on */

static PyObject *_bind(Walk *it, PyObject *owners) {
    find_places(it->places, it->owners, owners);
    it->pid = FAILED || (!PyObject_TypeCheck(OWNER(sensor), &sums_type) && malformed()) ? 0 : getpid();
    return it->pid ? Py_NewRef(Py_None) : NULL;
}

PLACED_TYPE(Walk, walk_type);
