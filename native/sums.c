/* The base of budget/sensor.py's Sensor: the part that runs at every boundary, with cold caches. */
#include "sums.h"

#include <sched.h>
#include <time.h>

/* As in budget/cores.py and sensor.py. */
#define ROW_WORDS 8
#define CORES 512
enum { RANKS, AGENT };
enum { ELSEWHERE, LEFT_AT = 5, LONGEST_CALLS, LAST_BUSY };
#define USUAL_BALLOTS 16
#define DELAYS_MAX 32 /* A longer wait may be a pause, which says nothing of the next steps. */
#define SLOW_S 1e-3
#define QUICK_S_USUAL 5e-5
#define NOTING_GAP_S 1e-4 /* The CPU clock takes a system call. */
#define LEAP 3.0          /* as in budget/weights.py */
#define HASTE 4.0         /* Steering's time shortens a period by so many times as much, so that overload is met soon. */
#define PERIOD_S 0.5      /* as in budget/rhythm.py */
enum { COMMANDS = 1, OWN_KINDS = 6 };

/* Returns 1 if the clock is the real one, which the caller then reads for itself. */
static int read_replaced(Sums *it, PyObject *name, double *reading) {
    PyObject *clock = name && it->clocks ? PyDict_GetItemWithError(it->clocks, name) : NULL;
    if (!clock) return malformed(), -1;
    if (PyCFunction_CheckExact(clock)) return 1;
    PyObject *result = PyObject_CallNoArgs(clock);
    *reading = result ? PyFloat_AsDouble(result) : -1;
    Py_XDECREF(result);
    return *reading == -1 && PyErr_Occurred() ? -1 : 0;
}

static int read_clock(Sums *it, PyObject *name, clockid_t real, double *reading) {
    int status = read_replaced(it, name, reading);
    if (status > 0) *reading = read_s(real);
    return status < 0 ? -1 : 0;
}

static double *doubles_of(PyObject *view, size_t count) {
    if (view && PyMemoryView_Check(view) && (size_t)PyMemoryView_GET_BUFFER(view)->len >= count * sizeof(double))
        return PyMemoryView_GET_BUFFER(view)->buf;
    return malformed(), NULL;
}

INLINE double *table_at(const Sums *it) { return doubles_of(it->table, ROW_WORDS * (1 + CORES)); }
INLINE double *own_row(const Sums *it, double *table) { return table + ROW_WORDS * (1 + (size_t)it->core % CORES); }

INLINE Totals totals(const Sums *it, double *table) {
    return (Totals){own_row(it, table)[RANKS], own_row(it, table)[AGENT], table[ELSEWHERE]};
}

INLINE double excess(double a, double b) { return a > b ? a - b : 0; }

/* It also notes the thread's absence, unless little time has passed `since`. */
static int read_now(Sums *it, double since, double *now) {
    double cpu_s;
    if (read_clock(it, NAME("now_s"), CLOCK_MONOTONIC, now)) return -1;
    if (*now < since + NOTING_GAP_S) return 0;
    if (read_clock(it, NAME("cpu_s"), CLOCK_THREAD_CPUTIME_ID, &cpu_s)) return -1;
    it->absent_s = *now - cpu_s, it->absent_at = *now;
    return 0;
}

int sums_now(Sums *it, double *now) { return read_now(it, it->absent_at, now); }

/* No time is counted twice. The thread's absence comes off, if that was noted as the call began. Otherwise it is only
 * the most that the call can have lost, and comes off a slow one. */
int sums_add_quick(Sums *it, double began) {
    double now, *table = table_at(it), absent_s = it->absent_s, from = fmax(began, it->aside_until);
    bool was_noted = from < it->absent_at + NOTING_GAP_S;
    if (!table || read_now(it, from, &now)) return -1;
    double spent_s = now - from, lost_s = was_noted || spent_s > SLOW_S ? fabs(it->absent_s - absent_s) : 0;
    spent_s = fmax(spent_s - lost_s, fmin(spent_s, QUICK_S_USUAL));
    it->quick_s += spent_s;
    own_row(it, table)[RANKS] += spent_s; /* at once, or ranks that share the core would find it in different steps */
    it->aside_until = now;
    return 0;
}

/* On a node that usually waits long, what is beyond `usual_s` is taken for a stall. */
static double without_stall(const Sums *it, double spent_s, double *usual_s) {
    double believed_s = fmin(spent_s, fmax(*usual_s, spent_s - 2 * it->usual_slack_s));
    *usual_s += (fmin(spent_s, LEAP * *usual_s + SLOW_S) - *usual_s) / USUAL_BALLOTS;
    return believed_s;
}

/* Other ranks may have worked while this one was blocked. A total goes back if the board is a new one. */
int sums_cast(Sums *it, double now, double times[TIMES]) {
    double core = sched_getcpu(), *table;
    if (read_replaced(it, NAME("core"), &core) < 0 || !(table = table_at(it))) return -1;
    double own_s = it->quick_s + it->cpu_s + it->blocked_s, slower_s = (it->slowness - 1) * (own_s - it->blocked_s);
    it->upkeep_s += it->quick_s;
    it->quick_s = it->cpu_s = it->blocked_s = 0;
    Totals before = it->seen, after = totals(it, table);
    double mates_s = excess(after.ranks_s - before.ranks_s, own_s), agent_s = excess(after.agent_s, before.agent_s);
    double elsewhere_s = excess(after.elsewhere_s, before.elsewhere_s);
    it->mates_s += mates_s, it->agent_s += agent_s, it->elsewhere_s += elsewhere_s;
    it->core = core;
    it->seen = totals(it, table);
    it->period_s += now - it->cast_at;
    times[SINCE] = (now - it->cast_at) * it->first; /* one rank's times add up to the clock */
    times[BUSY] = it->busy_s = now - it->busy_from;
    table[LAST_BUSY] = it->busy_s;
    double felt = it->felt * it->slowness;
    double calls_s = own_s + slower_s + felt * mates_s + elsewhere_s, taken_s = calls_s + felt * agent_s;
    times[UNSTEERED] = times[BUSY] - taken_s;
    times[IN_CALLS] = without_stall(it, calls_s, &it->usual_calls_s);
    times[TAKEN] = excess(taken_s, it->lead_s);
    it->lead_s = 0;
    table[LONGEST_CALLS] = fmax(table[LONGEST_CALLS], times[IN_CALLS]);
    times[BUSY_AND_AGENT] = times[BUSY] + without_stall(it, felt * agent_s, &it->usual_agent_s);
    times[BUSY_AND_CALLS] = times[BUSY] + table[LONGEST_CALLS];
    it->cast_at = now;
    return 0;
}

/* A node's step begins as its first rank leaves the solver's reduction, since the others may wait for cores. */
int sums_leave(Sums *it) {
    double *table = table_at(it);
    if (!table || sums_now(it, &it->left_at)) return -1;
    it->busy_from = table[LEFT_AT];
    if (it->busy_from < it->cast_at || it->busy_from > it->left_at) {
        table[LEFT_AT] = it->busy_from = it->left_at;
        table[LONGEST_CALLS] = 0;
    }
    return 0;
}

/* What the agent has used of this core while the slowest rank was still at work is free. */
int sums_count(Sums *it, const double times[TIMES]) {
    double *table = table_at(it);
    if (!table) return -1;
    it->ballots++;
    it->elapsed_s += times[SINCE];
    double by_agents_s = times[BUSY_AND_AGENT] - times[BUSY]; /* so much of any wait is no slack */
    double by_calls_s = fmin(times[IN_CALLS], by_agents_s + times[BUSY_AND_CALLS] - times[BUSY]);
    double delay_s = fmax(by_agents_s + by_calls_s, times[BUSY] - times[UNSTEERED]);
    it->delay_s += delay_s;
    /* Twice the delay comes off, so that a low reading can't make the slack that would keep it low. */
    double slack_s = fmin(times[BUSY] - table[LAST_BUSY], DELAYS_MAX * delay_s) - 2 * delay_s;
    it->usual_slack_s += (slack_s - it->usual_slack_s) / USUAL_BALLOTS;
    it->most_s += times[TAKEN];
    it->ahead_s = excess(it->ahead_s + delay_s, it->calm_share * times[SINCE]);
    it->own_ahead_s = excess(it->own_ahead_s + delay_s, it->calm_share * times[SINCE]);
    double used_s = excess(own_row(it, table)[AGENT], it->seen.agent_s), idle_s = excess(times[BUSY], it->busy_s);
    it->seen.agent_s += used_s < idle_s ? used_s : idle_s;
    return 0;
}

/* A calm period ends early once steering has run ahead of its share, or if steps have become much shorter. */
bool sums_is_due(const Sums *it, double due_s) {
    if (it->calm_share && (it->ahead_s > it->calm_share * PERIOD_S || it->ballots >= 2 * USUAL_BALLOTS)) return true;
    return it->elapsed_s + HASTE * it->most_s >= due_s;
}

/* The same for waits that only this rank knows of. */
bool sums_has_waited_long(const Sums *it) { return it->calm_share && it->own_ahead_s > it->calm_share * PERIOD_S; }

static int spend(Sums *it, long kind, double cpu_s, double held_s, double *spent_s) {
    double *table = table_at(it), *spent = doubles_of(it->spent, OWN_KINDS), blocked_s = excess(held_s, cpu_s);
    if (!table || !spent || kind < 0 || kind >= OWN_KINDS) return malformed(), -1;
    spent[kind] += cpu_s + blocked_s;
    it->cpu_s += cpu_s, it->blocked_s += blocked_s;
    own_row(it, table)[RANKS] += cpu_s;
    *spent_s = cpu_s + blocked_s;
    return 0;
}

/* A thread that is stopped looks like one that blocks. But a call can block only in a collective, or in the solver's
 * code. So `began_s` is by a clock that stands still for any other time in which the thread doesn't run.
 * With a device or other Python threads, or if it has waited for a page of a file, all of that time counts. */
int sums_begin(Sums *it) {
    Clocks read = {0};
    int status = read_replaced(it, NAME("held_s"), &read.held_s);
    if (status < 0 || (!status && read_clock(it, NAME("cpu_s"), CLOCK_THREAD_CPUTIME_ID, &read.cpu_s))) return -1;
    if (status) read = read_clocks();
    PyObject *given = it->solver ? attribute(it->solver, NAME("solver_s")) : (malformed(), NULL);
    double solver_s = given ? PyFloat_AsDouble(given) : -1;
    Py_XDECREF(given);
    if (solver_s == -1 && PyErr_Occurred()) return -1;
    double explained_s = (read.cpu_s - it->read.cpu_s) + (solver_s - it->read_solver_s) + it->asleep_s;
    bool may_block = solver_s == INFINITY || it->shares_python || read.faults != it->read.faults;
    if (!may_block) it->lost_s += excess(read.held_s - it->read.held_s, explained_s);
    it->read = read, it->read_solver_s = solver_s;
    it->began_s = read.held_s - it->lost_s, it->began_cpu_s = read.cpu_s;
    it->waited_s = it->spun_s = it->asleep_s = 0;
    return 0;
}

int sums_end(Sums *it, long kind, double *spent_s) {
    double began_s = it->began_s, began_cpu_s = it->began_cpu_s, waited_s = it->waited_s, spun_s = it->spun_s;
    if (sums_begin(it) || sums_now(it, &it->aside_until)) return -1;
    it->own_ahead_s += waited_s;
    double held_s = it->began_s - began_s;
    if (kind == COMMANDS)
        it->commanded_s += held_s;
    else
        it->drift_s += waited_s;
    return spend(it, kind, excess(it->began_cpu_s - began_cpu_s, spun_s), held_s - waited_s, spent_s);
}

static PyObject *begin(Sums *it, PyObject *unused) { return sums_begin(it) ? NULL : Py_NewRef(Py_None); }

static PyObject *end(Sums *it, PyObject *given) {
    double spent_s;
    long kind = PyLong_AsLong(given);
    return PyErr_Occurred() || sums_end(it, kind, &spent_s) ? NULL : PyFloat_FromDouble(spent_s);
}

static PyObject *add(Sums *it, PyObject *args) {
    long kind;
    double cpu_s, held_s = 0, spent_s;
    if (!PyArg_ParseTuple(args, "ld|d", &kind, &cpu_s, &held_s)) return NULL;
    return spend(it, kind, cpu_s, held_s, &spent_s) ? NULL : PyFloat_FromDouble(spent_s);
}

static PyObject *add_quick(Sums *it, PyObject *given) {
    double began = PyFloat_AsDouble(given);
    return (began == -1 && PyErr_Occurred()) || sums_add_quick(it, began) ? NULL : Py_NewRef(Py_None);
}

static PyObject *cast(Sums *it, PyObject *args) {
    double now, times[TIMES];
    if (!PyArg_ParseTuple(args, "d", &now) || sums_cast(it, now, times)) return NULL;
    return Py_BuildValue("ddddddd", times[0], times[1], times[2], times[3], times[4], times[5], times[6]);
}

static PyObject *count(Sums *it, PyObject *args) {
    double times[TIMES];
    if (!PyArg_ParseTuple(args, "ddddddd", times, times + 1, times + 2, times + 3, times + 4, times + 5, times + 6))
        return NULL;
    return sums_leave(it) || sums_count(it, times) ? NULL : Py_NewRef(Py_None);
}

/* The solver's hooks lead back to its rank, and so to this. */
static int traverse(Sums *it, visitproc visit, void *arg) {
    Py_VISIT(it->solver);
    return 0;
}

static void release(Sums *it) {
    PyObject_GC_UnTrack(it);
    Py_XDECREF(it->clocks);
    Py_XDECREF(it->solver);
    Py_XDECREF(it->table);
    Py_XDECREF(it->spent);
    Py_TYPE(it)->tp_free(it);
}

static PyMethodDef methods[] = {
    METHOD(add, METH_VARARGS),
    METHOD(add_quick, METH_O),
    METHOD(begin, METH_NOARGS),
    METHOD(cast, METH_VARARGS),
    METHOD(count, METH_VARARGS),
    METHOD(end, METH_O),
    {NULL},
};

#define OWN(name) {"_" #name, T_DOUBLE, offsetof(Sums, name)}
#define OPEN(name) {#name, T_DOUBLE, offsetof(Sums, name)}
#define SEEN(name) {"_seen_" #name, T_DOUBLE, offsetof(Sums, seen.name)}

/* clang-format off */
static PyMemberDef members[] = {
    {"_clocks", T_OBJECT_EX, offsetof(Sums, clocks)}, {"table", T_OBJECT_EX, offsetof(Sums, table)},
    {"_spent_s", T_OBJECT_EX, offsetof(Sums, spent)}, {"_core", T_LONG, offsetof(Sums, core)},
    {"_ballots", T_LONG, offsetof(Sums, ballots)}, {"solver", T_OBJECT_EX, offsetof(Sums, solver)},
    {"_shares_python", T_BOOL, offsetof(Sums, shares_python)}, OWN(asleep_s),
    OWN(first), OWN(felt), OWN(began_s), OWN(began_cpu_s), OWN(waited_s), OWN(spun_s), OWN(aside_until),
    OWN(period_s), OWN(upkeep_s), OWN(mates_s), OWN(agent_s), OWN(elsewhere_s), OWN(slack_s), OWN(commanded_s),
    OWN(drift_s), OWN(delay_s), OPEN(cast_at), OPEN(left_at), OPEN(elapsed_s), OPEN(most_s),
    OPEN(busy_from), OPEN(lead_s), OPEN(slowness), OPEN(quick_s), OPEN(asked_s), OPEN(voting_s),
    {"steps", T_LONG, offsetof(Sums, steps)}, OWN(calm_share), OWN(ahead_s), OWN(own_ahead_s),
    SEEN(ranks_s), SEEN(agent_s), SEEN(elsewhere_s), {NULL},
};
/* clang-format on */

PyTypeObject sums_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "livesteer._native.Sums",
    .tp_basicsize = sizeof(Sums),
    .tp_dealloc = (destructor)release,
    .tp_traverse = (traverseproc)traverse,
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC,
    .tp_methods = methods,
    .tp_members = members,
    .tp_new = PyType_GenericNew,
};
