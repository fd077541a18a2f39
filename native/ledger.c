/* What a rank does with every entry that it takes in, and with the ballot's words about entries. See ledger.h. */
#include "ledger.h"

#define RANKS_MAX (1 << 20)
#define PATIENCE_MAX 256
static const int RUNGS[] = {0, 1, 2, 3, 4, 5, 6, 8, 12, 32, 256};
enum { RUNG_COUNT = sizeof RUNGS / sizeof *RUNGS };

/* Each pair is a least value, and the negative of the greatest. */
typedef struct {
    double news; /* negative if any rank has some */
    double have, most_and_rank, applied[2];
    double hashes[2 + RUNG_COUNT][2]; /* at each rank's last entry, at the last ballot's lowest, and at the rungs */
} Words;
const long frontier_words = sizeof(Words) / sizeof(double);

static PyObject *bytes_in(PyObject *entry, PyObject *name) {
    HELD part = entry && !FAILED ? attribute(entry, name) : NULL;
    return part && (PyBytes_Check(part) || !malformed()) ? part : NULL;
}

PyObject *entry_part(Held *it, int64_t index, PyObject *name) {
    HELD entry = FAILED ? NULL : PySequence_GetItem(it->pending, index - it->applied - 1);
    return bytes_in(entry, name);
}

PyObject *hash_at(Held *it, int64_t index) {
    return index <= it->applied ? it->applied_hash : index == it->have ? it->have_hash : entry_part(it, index, NAME("hash"));
}

/* The entry is known to continue the chain. */
bool hold(Held *it, PyObject *entry) {
    PyObject *body = bytes_in(entry, NAME("body")), *hash = bytes_in(entry, NAME("hash"));
    bool is_notable = false;
    for (int at = 0; hash && at < PyTuple_GET_SIZE(it->notable); at++) is_notable |= mentions(body, PyTuple_GET_ITEM(it->notable, at));
    if (is_notable && !truth_of(ASK(it, _admit, entry))) return false;
    TELL(it->pending, append, entry);
    if (FAILED) return false;
    it->have++, it->bytes += PyBytes_GET_SIZE(body);
    Py_SETREF(it->have_hash, Py_NewRef(hash));
    return true;
}

static PyObject *take(Held *it, PyObject *given) {
    HELD entries = PySequence_Tuple(given);
    for (Py_ssize_t at = 0; !FAILED && at < PyTuple_GET_SIZE(entries); at++) {
        PyObject *entry = PyTuple_GET_ITEM(entries, at);
        double index = number_of(attribute(entry, NAME("index")));
        if (index <= it->have) continue;
        PyObject *body = bytes_in(entry, NAME("body")), *hash = bytes_in(entry, NAME("hash"));
        HELD digest = index == it->have + 1 ? CALL(it->chain, it->have_hash, body) : NULL;
        if (!digest || PyObject_RichCompareBool(digest, hash, Py_EQ) != 1 || !hold(it, entry)) return FAILED ? NULL : Py_NewRef(Py_False);
    }
    return FAILED ? NULL : Py_NewRef(Py_True);
}

static PyObject *advance(Held *it, PyObject *unused) {
    HELD entry = ASK(it->pending, popleft);
    PyObject *body = bytes_in(entry, NAME("body")), *hash = bytes_in(entry, NAME("hash"));
    if (FAILED) return NULL;
    it->applied++, it->bytes -= PyBytes_GET_SIZE(body);
    Py_SETREF(it->applied_hash, Py_NewRef(hash));
    return Py_NewRef(entry);
}

/* The owner keeps the memory alive. */
static double *doubles_in(PyObject *view, Py_ssize_t *count) {
    if (!view || !PyMemoryView_Check(view) || PyMemoryView_GET_BUFFER(view)->len < 8 * *count) return malformed(), NULL;
    return *count = PyMemoryView_GET_BUFFER(view)->len / 8, PyMemoryView_GET_BUFFER(view)->buf;
}

INLINE int rungs_up_to(const Frontier *it, int64_t index) {
    int count = 0;
    while (count < RUNG_COUNT && it->highest + RUNGS[count] <= index) count++;
    return count;
}

static PyObject *cast(Frontier *it, PyObject *unused) {
    Py_ssize_t width = frontier_words, room = 0;
    Words *words = (Words *)doubles_in(it->words, &width);
    if (!words) return NULL;
    Held *ledger = (Held *)it->ledger;
    int64_t have = ledger->have;
    bool has_news = have > it->frontier || have != it->cast_have || ledger->batches != it->cast_batches;
    it->cast_have = have, it->cast_batches = ledger->batches;
    *words = (Words){-has_news, have, -(have * RANKS_MAX + it->rank), {ledger->applied, -ledger->applied}};
    int compared = have > it->frontier ? 2 + rungs_up_to(it, have) : 1;
    for (int at = 0; at < 2 + RUNG_COUNT; at++) {
        int64_t index = at == 0 ? have : at == 1 ? it->lowest : it->highest + RUNGS[at - 2];
        words->hashes[at][0] = at < compared ? short_hash(hash_at(ledger, index)) : INFINITY;
        words->hashes[at][1] = at < compared ? -words->hashes[at][0] : INFINITY;
    }
    double *carried = have > it->frontier && !FAILED ? doubles_in(it->carried, &room) : NULL;
    if (carried) carry_write(carried, room, ledger, it->frontier);
    return FAILED ? NULL : Py_NewRef(Py_None);
}

static PyObject *count(Frontier *it, PyObject *unused) {
    Py_ssize_t width = frontier_words, room = 0;
    const Words *words = (Words *)doubles_in(it->words, &width);
    double *carried = doubles_in(it->carried, &room);
    if (FAILED) return NULL;
    if (words->applied[0] != -words->applied[1]) return PyObject_CallMethod((PyObject *)it, "_refuse", "dd", words->applied[0], -words->applied[1]);
    int64_t lowest = words->have, highest = (int64_t)-words->most_and_rank / RANKS_MAX, agreed = it->frontier;
    it->holder = (int64_t)-words->most_and_rank % RANKS_MAX;
    int rungs = rungs_up_to(it, lowest);
    const double *hash = words->hashes[lowest < highest ? 1 + rungs : 0];
    bool is_fork = lowest > agreed && hash[0] != -hash[1];
    if (lowest > agreed) agreed = lowest == highest ? lowest : rungs ? it->highest + RUNGS[rungs - 1] : it->lowest;
    int64_t last = lowest < highest && !is_fork ? carry_take(carried, room, (Held *)it->ledger, it->frontier) : it->frontier;
    for (Py_ssize_t at = 0; at < room; at++) carried[at] = INFINITY;
    if (is_fork) TELL(it, _note_fork);
    if (is_fork || FAILED) return FAILED ? NULL : Py_NewRef(Py_False);
    if (last > it->frontier) agreed = most(agreed, last), lowest = most(lowest, last);
    if (lowest > it->lowest) it->relays = 0;
    it->behind = lowest < it->highest ? it->behind + 1 : 0;
    it->frontier = agreed, it->lowest = lowest, it->highest = highest;
    /* A relay that didn't help, because a rank lacks a blob or has no room, is tried ever more rarely. */
    return PyBool_FromLong(lowest < highest && it->behind >= least(1 << it->relays, PATIENCE_MAX));
}

/* clang-format off */
#define OWN(owner, name, type) {"_" #name, type, offsetof(owner, name)}
#define OPEN(owner, name, type) {#name, type, offsetof(owner, name)}
static PyMemberDef held_members[] = {
    OPEN(Held, applied, T_LONGLONG), OPEN(Held, have, T_LONGLONG), OWN(Held, bytes, T_LONGLONG),
    OPEN(Held, batches, T_LONGLONG), OPEN(Held, pending, T_OBJECT_EX), OPEN(Held, applied_hash, T_OBJECT_EX),
    OWN(Held, have_hash, T_OBJECT_EX), OWN(Held, chain, T_OBJECT_EX), OWN(Held, entry_type, T_OBJECT_EX),
    OWN(Held, notable, T_OBJECT_EX), {NULL},
}, frontier_members[] = {
    OWN(Frontier, ledger, T_OBJECT_EX), OPEN(Frontier, words, T_OBJECT_EX), OPEN(Frontier, carried, T_OBJECT_EX),
    OWN(Frontier, rank, T_LONGLONG), OPEN(Frontier, frontier, T_LONGLONG), OPEN(Frontier, highest, T_LONGLONG),
    OWN(Frontier, lowest, T_LONGLONG), OWN(Frontier, holder, T_LONGLONG), OWN(Frontier, behind, T_LONGLONG),
    OWN(Frontier, relays, T_LONGLONG), OWN(Frontier, cast_have, T_LONGLONG), OPEN(Frontier, forked, T_BOOL), {NULL},
};

#define FOR_OBJECTS(it, slot) PyObject **slot; \
    for (PyMemberDef *own = PyObject_TypeCheck(it, &held_type) ? held_members : frontier_members; own->name; own++) \
        if (slot = (PyObject **)((char *)it + own->offset), own->type == T_OBJECT_EX)
static int traverse(PyObject *it, visitproc visit, void *arg) { FOR_OBJECTS(it, slot) Py_VISIT(*slot); return 0; }
static void release(PyObject *it) { PyObject_GC_UnTrack(it); FOR_OBJECTS(it, slot) Py_CLEAR(*slot); Py_TYPE(it)->tp_free(it); }

PyTypeObject held_type = BASE(Held, held_members, METHOD(take, METH_O), METHOD(advance, METH_NOARGS));
PyTypeObject frontier_type = BASE(Frontier, frontier_members, METHOD(cast, METH_NOARGS), METHOD(count, METH_NOARGS));
/* clang-format on */
