/* The base of rank/boundary/voter.py's Voter: the words that are cast and counted at every step. Python hears only of news.
 *
 * Votes are combined by minimum, so a greatest value is voted as its negative. rank/boundary/lane.py explains the gateways'.
 */
#include "ledger.h"
#include "sums.h"

#define OFFERS 3
#define HABITS 65536.0
#define DIGESTS ((1ull << 40) - 87) /* a prime */
#define PATIENCE_S 0.1
#define LAG_S_MAX 2.0
#define SKEW_S 2e-3      /* between ranks as they leave a ballot that blocks, from which they then count their times */
#define CLOCK_DRIFT 2e-5 /* between machines */
#define DELAYS_IN_REACH 2.0

typedef struct {
    double least, most;
} Range;

typedef struct {
    double value; /* the solver's own */
    Range ending; /* rank/boundary/parting.py's */
    Range place;  /* the step, with the habits that the ranks must share */
    Range shown;  /* a digest of the steps that were published */
    double news;  /* some rank has filled in the words that follow the gateways' */
    double offers[OFFERS];
    double kept; /* the last frame that every rank has kept */
    double call; /* an agent has news for the accounts, so the next ballot is to settle them */
    double persistent;
    double times[TIMES];
    Range batches[]; /* by gateway */
} Words;

/* A rest has no ballot. Its reduction still times the step, since the sensor needs each step's own slack. */
typedef struct {
    double value;
    Range ending;
    double times[TIMES];
} RestWords;

/* 1 more than the last step that was published, and its model time. One store writes both. */
typedef double Shown __attribute__((vector_size(16), aligned(8)));

/* The numbers of one gateway's batches. */
typedef struct {
    const int64_t *newest; /* on the board */
    double staged, chosen, answered;
    double now;                 /* the last that this boundary answers, from its `apply` to its `publish` */
    double awaited, awaited_at; /* one that another node had, and since when */
    double lag_s, patience_s;   /* how long this node has lacked it, and may hold it up */
} Gateway;

/* What `watch` is given, before each gateway's `newest`. */
enum { WORDS, REST, OFFERED, VOTING, BALLOTS, STAGED, SHOWN, HAVE, HELD_ANYWHERE, FORKED, CALLS, WARY, PLACES, PLACE, VOTED, WATCHED };

typedef struct {
    PyObject ob_base;
    Sums *sensor;
    Frontier *ballot;
    PyObject *views;
    void *at[WATCHED];
    long marks, gateways;
    Gateway *gateway;
    long long published, reductions, calls, shown;
    double shown_step, proved, due_s, persistent, persistent_least;
    char assigned, called, cramped, eventful, settled, asked;
} Votes;

#define WORD(name) (*(volatile int64_t *)it->at[name])
#define HELD_UP_TO (((Held *)it->ballot->ledger)->have)
#define HAS_NEWS_OF_ENTRIES (*(double *)PyMemoryView_GET_BUFFER(it->ballot->words)->buf < 0)

INLINE Range only(double value) { return (Range){value, -value}; }
INLINE bool differs(Range range) { return range.least != -range.most; }

static PyObject *watch(Votes *it, PyObject *args) {
    PyObject *sensor, *ballot, *views;
    if (!PyArg_ParseTuple(args, "O!O!O!", &sums_type, &sensor, &frontier_type, &ballot, &PyTuple_Type, &views)) return NULL;
    long gateways = PyTuple_GET_SIZE(views) - WATCHED;
    if (gateways < 0 || (it->gateway && gateways != it->gateways)) return malformed(), NULL;
    for (long at = 0; at < WATCHED + gateways; at++) {
        PyObject *view = PyTuple_GET_ITEM(views, at);
        size_t size = at == WORDS ? sizeof(Words) + gateways * sizeof(Range) : at == OFFERED ? 8 * OFFERS : 8;
        if (at == REST) size = sizeof(RestWords);
        if (at == SHOWN) size = sizeof(Shown);
        if (!PyMemoryView_Check(view) || (size_t)PyMemoryView_GET_BUFFER(view)->len < size) return malformed(), NULL;
    }
    if (!it->gateway && !(it->gateway = PyMem_Calloc(gateways + 1, sizeof(Gateway)))) return PyErr_NoMemory();
    for (long at = 0; at < WATCHED + gateways; at++) {
        void *start = PyMemoryView_GET_BUFFER(PyTuple_GET_ITEM(views, at))->buf;
        if (at < WATCHED) it->at[at] = start;
        else it->gateway[at - WATCHED].newest = start;
    }
    it->gateways = gateways, it->marks = PyMemoryView_GET_BUFFER(PyTuple_GET_ITEM(views, VOTED))->len / 8;
    Py_XSETREF(it->sensor, (Sums *)Py_NewRef(sensor));
    Py_XSETREF(it->ballot, (Frontier *)Py_NewRef(ballot));
    Py_XSETREF(it->views, Py_NewRef(views));
    Py_RETURN_NONE;
}

static void cast_batches(Votes *it, Range *votes, double now) {
    int64_t place = WORD(WARY) ? WORD(PLACE) : 0;
    bool last = place > 0 && place <= it->marks &&
                arrive(it->at[VOTED], least(WORD(PLACES), it->marks), place - 1, it->reductions);
    for (Gateway *own = it->gateway; own < it->gateway + it->gateways; own++) {
        own->staged = __atomic_load_n(own->newest, __ATOMIC_ACQUIRE);
        bool lacks = own->staged < own->awaited;
        if (lacks) own->lag_s = now - own->awaited_at;
        *votes++ = (Range){last && (!lacks || own->lag_s < own->patience_s) ? own->staged : INFINITY, -own->staged};
    }
}

static void count_batches(Votes *it, const Range *votes, double now) {
    for (Gateway *own = it->gateway; own < it->gateway + it->gateways; own++, votes++) {
        double highest = -votes->most, chosen = votes->least < highest ? votes->least : highest;
        if (highest <= own->chosen) continue;
        if (chosen > own->chosen) own->chosen = chosen, it->asked = true;
        if (own->staged < own->awaited) continue;
        double usual_s = own->lag_s < LAG_S_MAX ? 2 * own->lag_s : 0; /* or it was out of touch */
        own->patience_s = usual_s > own->patience_s / 2 ? usual_s : own->patience_s / 2;
        if (own->patience_s < PATIENCE_S) own->patience_s = PATIENCE_S;
        own->awaited = highest, own->awaited_at = now, own->lag_s = 0;
    }
}

static PyObject *take_in(Votes *it, PyObject *unused) {
    if (!it->views) return malformed(), NULL;
    if (WORD(STAGED) > HELD_UP_TO) TELL(it, _take_staged);
    return FAILED ? NULL : PyBool_FromLong(HELD_UP_TO > it->ballot->frontier);
}

static PyObject *cast(Votes *it, PyObject *const *args, Py_ssize_t given) {
    if (given != 4 || !it->views) return malformed(), NULL;
    double value = number_of(Py_NewRef(args[0])), step = number_of(Py_NewRef(args[1])), now, times[TIMES];
    double place = step * HABITS + number_of(Py_NewRef(args[2]));
    if (FAILED || sums_now(it->sensor, &now)) return NULL;
    if (WORD(STAGED) > HELD_UP_TO) TELL(it, _take_staged);
    if (FAILED || sums_cast(it->sensor, now, times)) return NULL;
    Words *words = it->at[WORDS];
    WORD(VOTING) = 1;
    it->reductions++;
    words->value = isnan(value) ? -INFINITY : value; /* a minimum over NaN depends on the order of the ranks */
    words->place = only(place);
    words->shown = only(it->shown);
    words->news = -(it->assigned || it->called || args[3] == Py_True);
    memcpy(words->offers, it->at[OFFERED], sizeof words->offers);
    words->kept = it->cramped ? 0 : it->published;
    words->persistent = it->persistent;
    for (int at = 0; at < TIMES; at++) words->times[at] = -times[at];
    TELL(it->ballot, cast);
    if (HAS_NEWS_OF_ENTRIES) WORD(HAVE) = HELD_UP_TO;
    if (words->news) TELL(it, _cast_news);
    if (FAILED) return NULL;
    words->call = -(WORD(CALLS) != it->calls || sums_has_waited_long(it->sensor));
    cast_batches(it, words->batches, now);
    return sums_add_quick(it->sensor, now) ? NULL : Py_NewRef(Py_None);
}

static PyObject *count(Votes *it, PyObject *in_step) {
    if (!it->views) return malformed(), NULL;
    const Words *words = it->at[WORDS];
    Sums *sensor = it->sensor;
    double times[TIMES];
    if (in_step == Py_True && sums_leave(sensor)) return NULL;
    if (differs(words->ending) || differs(words->place) || differs(words->shown)) TELL(it, _refuse);
    for (int at = 0; at < TIMES; at++) times[at] = -words->times[at];
    if (FAILED || sums_count(sensor, times)) return NULL;
    count_batches(it, words->batches, sensor->cast_at);
    sensor->slack_s += in_step == Py_True ? sensor->left_at - sensor->cast_at : times[BUSY] - sensor->busy_s;
    if (in_step != Py_True) { /* Ranks within a few delays of the last may yet pass theirs on to it. */
        double doubt_s = SKEW_S + CLOCK_DRIFT * times[BUSY] + DELAYS_IN_REACH * times[TAKEN];
        sensor->lead_s = fmax(times[BUSY] - sensor->busy_s - doubt_s, 0) / DELAYS_IN_REACH;
    }
    it->persistent_least = words->persistent;
    bool has_entries = HAS_NEWS_OF_ENTRIES, is_lacking = has_entries && truth_of(ASK(it->ballot, count));
    it->eventful = has_entries || words->news < 0, it->settled = false;
    if (words->news < 0) TELL(it, _count_news, in_step);
    if (is_lacking) TELL(it, _relay);
    if (FAILED) return NULL;
    if (has_entries) WORD(HELD_ANYWHERE) = it->ballot->highest, WORD(FORKED) = it->ballot->forked;
    it->called |= words->call < 0 || sums_is_due(sensor, it->due_s);
    if (words->kept > it->proved) it->proved = words->kept, TELL(it, _prove);
    bool is_second_over = floor(sensor->elapsed_s) > floor(sensor->elapsed_s - times[SINCE]);
    if (is_second_over && in_step == Py_True && !it->called && sensor->ballots) TELL(it, _glance);
    if (FAILED) return NULL;
    WORD(VOTING) = 0;
    WORD(BALLOTS) += 1; /* the agent's sign of life */
    return PyFloat_FromDouble(words->value > -INFINITY ? words->value : NAN);
}

static PyObject *cast_rest(Votes *it, PyObject *const *args, Py_ssize_t given) {
    if (given != 2 || !it->views) return malformed(), NULL;
    double value = PyFloat_AsDouble(args[0]), began = PyFloat_AsDouble(args[1]), now, times[TIMES];
    if (PyErr_Occurred() || sums_add_quick(it->sensor, began)) return NULL;
    now = it->sensor->aside_until;
    if (sums_cast(it->sensor, now, times)) return NULL;
    RestWords *words = it->at[REST];
    WORD(VOTING) = 1;
    *words = (RestWords){isnan(value) ? -INFINITY : value};
    for (int at = 0; at < TIMES; at++) words->times[at] = -times[at];
    return sums_add_quick(it->sensor, now) ? NULL : Py_NewRef(Py_None);
}

static PyObject *count_rest(Votes *it, PyObject *unused) {
    if (!it->views) return malformed(), NULL;
    const RestWords *words = it->at[REST];
    Sums *sensor = it->sensor;
    double times[TIMES];
    if (sums_leave(sensor)) return NULL;
    for (int at = 0; at < TIMES; at++) times[at] = -words->times[at];
    if (differs(words->ending)) TELL(it, _refuse_rest);
    if (FAILED || sums_count(sensor, times)) return NULL;
    sensor->slack_s += sensor->left_at - sensor->cast_at;
    WORD(VOTING) = 0;
    return PyFloat_FromDouble(words->value > -INFINITY ? words->value : NAN);
}

/* True for a new step. Frames and answers are matched by counting, so all ranks must publish at the same. */
static PyObject *note_publish(Votes *it, PyObject *const *args, Py_ssize_t given) {
    if (given != 2 || !it->views) return malformed(), NULL;
    double step = PyFloat_AsDouble(args[0]), time = PyFloat_AsDouble(args[1]);
    if (PyErr_Occurred()) return NULL;
    *(volatile Shown *)it->at[SHOWN] = (Shown){step + 1, time};
    if (step == it->shown_step) Py_RETURN_FALSE;
    it->shown_step = step;
    it->shown = (it->shown * 1000003ull + (uint64_t)(int64_t)step + 1) % DIGESTS;
    Py_RETURN_TRUE;
}

static PyObject *close_batches(Votes *it, PyObject *unused) {
    for (Gateway *own = it->gateway; own < it->gateway + it->gateways; own++) own->now = own->chosen;
    Py_RETURN_NONE;
}

static PyObject *take_batches(Votes *it, PyObject *unused) {
    HELD list = PyList_New(0);
    it->asked = false;
    for (long number = 0; !FAILED && number < it->gateways; number++) {
        Gateway *own = &it->gateway[number];
        long first = own->answered + 1, last = own->now;
        HELD item = first <= last ? Py_BuildValue("lll", number, first, last) : NULL;
        if (item) PyList_Append(list, item);
        own->answered = own->now, it->asked |= own->chosen > own->now;
    }
    return FAILED ? NULL : Py_NewRef(list);
}

static int traverse(Votes *it, visitproc visit, void *arg) {
    Py_VISIT(it->sensor);
    Py_VISIT(it->ballot);
    return 0;
}

static void release(Votes *it) {
    PyObject_GC_UnTrack(it);
    Py_XDECREF(it->sensor);
    Py_XDECREF(it->ballot);
    Py_XDECREF(it->views);
    PyMem_Free(it->gateway);
    Py_TYPE(it)->tp_free(it);
}

#define OWN(name, type) {"_" #name, type, offsetof(Votes, name)}
#define OPEN(name, type) {#name, type, offsetof(Votes, name)}

/* clang-format off */
static PyMemberDef members[] = {
    OPEN(published, T_LONGLONG), OWN(reductions, T_LONGLONG), OWN(calls, T_LONGLONG),
    OWN(shown_step, T_DOUBLE), OWN(proved, T_DOUBLE), OWN(due_s, T_DOUBLE),
    OPEN(persistent, T_DOUBLE), OPEN(persistent_least, T_DOUBLE), OPEN(settled, T_BOOL), OWN(called, T_BOOL),
    OPEN(assigned, T_BOOL), OPEN(cramped, T_BOOL), OPEN(eventful, T_BOOL), OPEN(asked, T_BOOL), {NULL},
};
/* clang-format on */

static PyTypeObject votes_type = BASE(Votes, members, METHOD(cast, METH_FASTCALL), METHOD(count, METH_O),
    METHOD(cast_rest, METH_FASTCALL), METHOD(count_rest, METH_NOARGS), METHOD(take_in, METH_NOARGS),
    METHOD(close_batches, METH_NOARGS), METHOD(take_batches, METH_NOARGS), METHOD(note_publish, METH_FASTCALL),
    METHOD(watch, METH_VARARGS));

int add_ballot_types(PyObject *module) {
    extern PyTypeObject walk_type;
    if (PyModule_AddType(module, &trials_type)) return -1;
    if (PyModule_AddType(module, &walk_type) || PyModule_AddType(module, &held_type)) return -1;
    if (PyModule_AddType(module, &frontier_type) || PyModule_AddIntConstant(module, "ENTRY_WORDS", frontier_words)) return -1;
    if (PyModule_AddType(module, &sums_type) || PyModule_AddType(module, &votes_type)) return -1;
    if (PyModule_AddIntConstant(module, "REST_WORDS", sizeof(RestWords) / sizeof(double))) return -1;
    return PyModule_AddIntConstant(module, "BALLOT_WORDS", sizeof(Words) / sizeof(double));
}
