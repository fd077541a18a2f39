/* The base of rank/commands/tentative.py's Tentative: the loops that every entry of a shared vote goes through.
 *
 * Most writes pass most ranks by, and need no Python of ours but the test of their box. Any other command is given to
 * `_try`. src/livesteer/_native.pyi says what each method here does.
 */
#include "ledger.h"

/* clang-format off */
#define OWNERS(X) X(terms) X(commands) X(applier) X(ledger) X(bindings) X(reactions) X(timeline) X(plans) X(payloads) \
    X(fates) X(passed) X(done) X(targets) X(found) X(holders) X(remote) X(by_effect) X(names) X(decode) X(lap_s) \
    X(kept) X(name_of) X(astuple) X(Mesh) X(Trial) X(Receipt)
#define ATTRIBUTES(X) X(terms, format) X(terms, commands_max) X(terms, missed) X(terms, missed_vote) X(terms, agreed) \
    X(terms, entries) X(terms, closed) X(commands, phase) X(commands, held_through) X(commands, repeated_at) \
    X(applier, is_first_attempt) X(applier, held_back) X(bindings, stale) X(reactions, effects) \
    X(reactions, ignores_stop) X(timeline, step) X(timeline, time) X(plans, held) X(payloads, skipped) X(fates, unwritten)
/* clang-format on */
#include "places.h"

typedef struct {
    PyObject ob_base;
    long index, stopped_at, first, count, shared;
    char may_run, has_written;
    PyObject *owners[OWNER_COUNT];
    Attribute places[PLACE_COUNT];
} Trials, Self;

#define LEDGER ((Held *)OWNER(ledger))
#define HAS(command, name) (PyObject_IsTrue(FIELD(command, name)) > 0)
#define ARGUMENT(command, name) PyDict_GetItem(FIELD(command, args), NAME(#name))

static bool has_reaction(Trials *it, PyObject *command) {
    PyObject *effects = FIELD(command, effects);
    bool has_one = PyDict_GetItem(OWNER(by_effect), NAME("applied"));
    for (int at = 0; at < PyTuple_GET_SIZE(effects); at++) has_one |= !!PyDict_GetItem(OWNER(by_effect), PyTuple_GET_ITEM(effects, at));
    return has_one;
}

static bool is_known(Trials *it, PyObject *command) {
    HELD form = IS(applier, is_first_attempt) ? Py_NewRef(FIELD(command, key)) : ASK(OWNER(applier), form_of, command);
    return form && PySet_Contains(OWNER(found), form) > 0;
}

static PyObject *usual_entries(Trials *it, int64_t after, int64_t last) {
    bool is_first = IS(applier, is_first_attempt);
    double step = NUMBER(timeline, step);
    bool is_usual = last - LEDGER->applied <= NUMBER(terms, commands_max) && !IS(payloads, skipped) &&
                    !PyDict_GET_SIZE(OWNER(holders)) && !PySet_GET_SIZE(OWNER(remote)) &&
                    (is_first || (step > NUMBER(commands, held_through) && step > NUMBER(commands, repeated_at)));
    HELD commands = PyList_New(0);
    for (int64_t index = most(after, LEDGER->applied) + 1; is_usual && index <= last; index++) {
        HELD command = CALL(OWNER(decode), entry_part(LEDGER, index, NAME("body")));
        is_usual = command && HAS(command, key) && (HAS(command, builtin) || HAS(command, queued)) &&
                   number_of(Py_NewRef(FIELD(command, format))) == NUMBER(terms, format) && !HAS(command, surveyed) &&
                   !HAS(command, precedes) && FIELD(command, blob) == Py_None && FIELD(command, at_step) == Py_None &&
                   !ARGUMENT(command, ids) && !has_reaction(it, command) && !PyList_Append(commands, command);
        PyObject *seen = is_usual && !is_first ? FIELD(command, after_step) : Py_None;
        if (seen != Py_None) is_usual = step > number_of(Py_NewRef(seen));
    }
    return Py_XNewRef(is_usual ? commands : Py_None);
}

static bool passes_by(Trials *it, PyObject *command) {
    PyObject *mesh = PyDict_GetItem(OWNER(targets), FIELD(command, key));
    PyObject *field = ARGUMENT(command, field), *box = ARGUMENT(command, region);
    return mesh && PyObject_TypeCheck(mesh, (PyTypeObject *)OWNER(Mesh)) && HAS(command, builtin) && field && box &&
           PyList_CheckExact(box) && ARGUMENT(command, value) && !ARGUMENT(command, ids) && is_known(it, command) &&
           truth_of(ASK(mesh, lacks, field, box));
}

static PyObject *run(Trials *it, PyObject *commands, PyObject *is_harmless) {
    HELD votes = PyList_New(0);
    HELD missed = GET(terms, missed);
    for (Py_ssize_t at = 0; !FAILED && at < PyList_Size(commands); at++) {
        PyObject *command = PyList_GET_ITEM(commands, at);
        it->index = it->first + it->count++;
        bool is_missed = it->may_run && !IS(bindings, stale) && !has_reaction(it, command) && passes_by(it, command);
        HELD cost_s = is_missed && !FAILED ? PyObject_CallNoArgs(OWNER(lap_s)) : NULL;
        HELD trial = cost_s ? CALL(OWNER(Trial), command, missed, Py_None, Py_None, Py_False, cost_s) : NULL;
        if (trial) TELL(OWNER(done), append, trial);
        HELD vote = is_missed ? GET(terms, missed_vote) : ASK(it, _try, command, is_harmless);
        if (vote) PyList_Append(votes, vote);
    }
    return it->index = 0, Py_XNewRef(votes);
}

static PyObject *count(Trials *it, PyObject *votes, int64_t frontier) {
    if (!it->count) return PyTuple_Pack(2, Py_True, Py_True);
    HELD by_vote = GET(terms, agreed);
    HELD missed = GET(terms, missed);
    Py_ssize_t kept = 0, done = PyObject_Size(OWNER(done));
    for (it->count = it->has_written = 0; !FAILED && kept < done && it->first + kept <= frontier; kept++) {
        HELD vote = PySequence_GetItem(votes, kept);
        HELD trial = vote ? PySequence_GetItem(OWNER(done), kept) : NULL;
        PyObject *agreed = trial ? PyDict_GetItem(by_vote, vote) : NULL;
        if (!agreed) break;
        if (!is_known(it, FIELD(trial, command))) TELL(OWNER(applier), note_declared, FIELD(trial, command));
        if (FIELD(trial, result) == missed) Py_SETREF(FIELD(trial, result), Py_NewRef(agreed));
        else TELL(trial, agree, agreed);
        TELL(OWNER(passed), append, trial);
        if (agreed == Py_None) done = 0; /* Its handler has yet to run, so it ends the list. */
    }
    if (kept < it->shared) it->stopped_at = it->first + kept;
    SET(applier, held_back, Py_None);
    HELD count = PyLong_FromSsize_t(kept);
    bool has_changed = !FAILED && PyObject_Size(OWNER(done)) > kept && truth_of(ASK(it, _take_back, count));
    return FAILED ? NULL : PyTuple_Pack(2, FLAG(kept >= it->shared), FLAG(!has_changed));
}

static void note_passed(Trials *it) {
    HELD effects = GET(reactions, effects);
    HELD unwritten = GET(fates, unwritten);
    SET(reactions, ignores_stop, Py_False);
    for (Py_ssize_t left = PyObject_Size(OWNER(passed)); left > 0 && !FAILED; left--) {
        HELD trial = PySequence_GetItem(OWNER(passed), 0);
        PyObject *command = trial ? FIELD(trial, command) : NULL, *result = trial ? FIELD(trial, result) : Py_None;
        if (result == Py_None || (left == 1 && has_reaction(it, command))) break;
        if (IS(plans, held)) TELL(OWNER(plans), note_run, command, result);
        HELD name = CALL(OWNER(name_of), command);
        long long index = LEDGER->applied + 1, hash = short_hash(hash_at(LEDGER, index));
        HELD head = FAILED ? NULL : Py_BuildValue("NLLLNN", GET(terms, entries), index, index, hash, GET(timeline, step), GET(timeline, time));
        HELD rest = CALL(OWNER(astuple), result);
        HELD fields = FAILED ? NULL : PySequence_Concat(head, rest);
        HELD receipt = fields ? PyObject_Call(OWNER(Receipt), fields, NULL) : NULL;
        if (!receipt) break;
        Py_SETREF(FIELD(receipt, closing), PyBool_FromLong(NUMBER(commands, phase) == NUMBER(terms, closed)));
        Py_SETREF(FIELD(receipt, cost_s), Py_NewRef(FIELD(trial, cost_s)));
        /* No Python runs from here on, so no signal's handler can come between an entry and its receipt. */
        TELL(OWNER(passed), popleft), TELL(OWNER(done), popleft), TELL(LEDGER, advance);
        TELL(unwritten, append, receipt), TELL(OWNER(kept), append, receipt), TELL(OWNER(names), append, name);
        TELL(effects, add, NAME("applied")), TELL(effects, update, FIELD(command, effects));
        if (HAS(trial, hand_over) && !FAILED) Py_XDECREF(PyObject_CallNoArgs(FIELD(trial, hand_over)));
    }
}

/* clang-format off */
#define METHODS(X) X(usual_entries, 2, usual_entries(it, PyLong_AsLongLong(a[0]), PyLong_AsLongLong(a[1]))) \
    X(passes_by, 1, PyBool_FromLong(passes_by(it, a[0]))) X(count, 2, count(it, a[0], PyLong_AsLongLong(a[1]))) \
    X(_run, 2, run(it, a[0], a[1])) X(note_passed, 0, VOID(note_passed(it)))
static PyMemberDef members[] = {
    {"index", T_LONG, offsetof(Trials, index)}, {"stopped_at", T_LONG, offsetof(Trials, stopped_at)},
    {"_first", T_LONG, offsetof(Trials, first)}, {"_count", T_LONG, offsetof(Trials, count)},
    {"_shared", T_LONG, offsetof(Trials, shared)}, {"_may_run", T_BOOL, offsetof(Trials, may_run)},
    {"has_written", T_BOOL, offsetof(Trials, has_written)}, {NULL},
};
/* clang-format on */

static PyObject *_bind(Trials *it, PyObject *owners) {
    return find_places(it->places, it->owners, owners), FAILED ? NULL : Py_NewRef(Py_None);
}

PLACED_TYPE(Trials, trials_type);
