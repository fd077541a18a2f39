/* A rank's ring of frames, and which of them it must leave whole. All of this runs at every step, with cold caches.
 *
 * A frame is proved once every rank is known to have finished it. It is safe if, besides, it names no array in place on
 * any rank, as a lasting frame doesn't. The newest safe frame is what a hung or dead run is inspected by, so it stays.
 * So do the newest proved one, the newest of all, and any that a ballot may yet find proved or safe. Frames that are
 * not lasting come at every step or so, and queries may still be on their way to the one before the newest. So that
 * stays too, until the next frame needs its room. */
#include "frames.h"

#define FRAME_RING 8
enum { SAFE_OFFER, LASTING_OFFER, REVISED_OFFER, OFFERS };

static bool has(const Serials *serials, int64_t serial) {
    for (int at = 0; at < serials->count; at++)
        if (serials->at[at] == serial) return true;
    return false;
}

static void add(Serials *serials, int64_t serial) {
    if (serial && !has(serials, serial)) serials->at[serials->count++] = serial;
}

PyObject *serials_tuple(const Serials *serials) {
    PyObject *tuple = PyTuple_New(serials->count);
    for (int at = 0; tuple && at < serials->count; at++) {
        PyObject *serial = PyLong_FromLongLong(serials->at[at]);
        PyTuple_SET_ITEM(tuple, at, serial);
        if (!serial) Py_CLEAR(tuple);
    }
    return tuple;
}

static PyObject *settle(Kept *it) {
    it->least.count = 0;
    add(&it->least, it->safe), add(&it->least, it->lasting), add(&it->least, it->newest);
    it->proved = it->least;
    add(&it->proved, it->before);
    Py_RETURN_NONE;
}

static PyObject *begin(Kept *it, PyObject *given) {
    int64_t serial = PyLong_AsLongLong(given), proved = it->words[PROVED], newest_proved = 0;
    if (PyErr_Occurred()) return NULL;
    Serials needed = it->least;
    if (proved < it->newest) {
        for (int at = 0; at < it->offered.count; at++) add(&needed, it->offered.at[at]);
        for (int at = 0; at < it->unproved.count; at++)
            if (it->unproved.at[at] <= proved) newest_proved = most(newest_proved, it->unproved.at[at]);
        add(&needed, newest_proved);
    }
    needed.at[needed.count++] = serial;
    it->unproved = it->proved = needed;
    Py_RETURN_NONE;
}

static int row_of(const Kept *it, int64_t serial) {
    int at = (uint64_t)serial % FRAME_RING;
    while (it->ring[at].serial != serial && has(&it->unproved, it->ring[at].serial)) at = (at + 1) % FRAME_RING;
    return at;
}

static PyObject *row_for(Kept *it, PyObject *given) {
    int64_t serial = PyLong_AsLongLong(given);
    return PyErr_Occurred() ? NULL : PyLong_FromLong(row_of(it, serial));
}

static PyObject *finish(Kept *it, PyObject *const *args, Py_ssize_t given) {
    if (given != 10 || !PyObject_TypeCheck(args[0], &slot_type) || !PyBytes_Check(args[1])) return malformed(), NULL;
    Slot *buffer = (Slot *)args[0];
    int64_t serial = PyLong_AsLongLong(args[2]);
    FrameRow new = {
        .step = PyLong_AsLongLong(args[3]),
        .time = PyFloat_AsDouble(args[4]),
        .index = PyLong_AsLongLong(args[5]),
        .in_place = PyObject_IsTrue(args[6]),
        .revision = PyLong_AsLongLong(args[7]),
        .slot = buffer->slot,
        .generation = buffer->generation + 1,
        .size = PyBytes_GET_SIZE(args[1]),
        .ordinal = PyLong_AsLongLong(args[9]),
    };
    bool lasting = PyObject_IsTrue(args[8]);
    void *head = PyErr_Occurred() ? NULL : memory_of(buffer->memory, new.size);
    if (!head) return NULL;

    volatile FrameRow *row = &it->ring[row_of(it, serial)];
    row->serial = 0;
    it->generations[buffer->slot] = buffer->generation = new.generation;
    fence();
    memcpy(head, PyBytes_AS_STRING(args[1]), new.size);
    *row = new;
    fence();
    row->serial = serial;
    if (new.revision != it->revision) it->offers[REVISED_OFFER] = -serial;
    if (new.revision != it->revision || new.in_place != it->in_place || serial != it->newest + 1)
        it->words[STEADY] = serial;
    fence();
    it->words[NEWEST] = serial;

    it->in_place = new.in_place, it->revision = new.revision;
    if (lasting) it->lasting = serial;
    it->before = lasting ? 0 : it->newest;
    it->newest = serial;
    it->recent = (Serials){least(it->recent.count + 1, 3), {serial, it->recent.at[0], it->recent.at[1]}};
    it->offers[SAFE_OFFER] = new.in_place ? 0 : serial;
    it->offers[LASTING_OFFER] = it->lasting;
    return settle(it);
}

/* The other ranks may have made a lasting frame, and let go of the one before. */
static PyObject *sit_out(Kept *it, PyObject *given) {
    int64_t serial = PyLong_AsLongLong(given);
    if (PyErr_Occurred()) return NULL;
    if (it->unproved.count) it->unproved.count--;
    it->lasting = it->before = 0, it->revision = -1;
    it->offers[SAFE_OFFER] = it->offers[LASTING_OFFER] = 0;
    it->words[STEADY] = serial + 1;
    fence();
    it->words[NEWEST] = serial;
    return settle(it);
}

static PyObject *offer(Kept *it, PyObject *unused) {
    it->offered.count = 0;
    add(&it->offered, it->lasting), add(&it->offered, it->newest);
    Py_RETURN_NONE;
}

static PyObject *prove(Kept *it, PyObject *const *args, Py_ssize_t given) {
    if (given != 2) return malformed(), NULL;
    int64_t proved = PyLong_AsLongLong(args[0]);
    const double *offers = PyErr_Occurred() ? NULL : memory_of(args[1], 8 * OFFERS);
    if (!offers) return NULL;
    int64_t safe = most(most((int64_t)offers[SAFE_OFFER], (int64_t)offers[LASTING_OFFER]), it->words[SAFE]);
    it->words[SAFE] = safe;
    it->words[REVISED] = -offers[REVISED_OFFER];
    it->safe = safe < proved ? safe : 0, it->offered.count = 0;
    if (it->lasting <= safe) it->lasting = 0;
    fence();
    it->words[PROVED] = proved;
    return settle(it);
}

static PyObject *create(PyTypeObject *type, PyObject *views, PyObject *unused) {
    PyObject *words, *ring, *generations, *offers;
    if (!PyArg_ParseTuple(views, "OOOO", &words, &ring, &generations, &offers)) return NULL;
    Kept *it = (Kept *)type->tp_alloc(type, 0);
    if (!it) return NULL;
    it->views = Py_NewRef(views), it->revision = -1;
    it->words = memory_of(words, 8 * CONTROL_WORDS);
    it->ring = memory_of(ring, FRAME_RING * sizeof(FrameRow));
    it->generations = memory_of(generations, 8 * SLOTS);
    it->offers = memory_of(offers, 8 * OFFERS);
    if (PyErr_Occurred()) Py_CLEAR(it);
    return (PyObject *)it;
}

static void release(Kept *it) {
    Py_XDECREF(it->views);
    Py_TYPE(it)->tp_free(it);
}

static PyObject *get_needed(Kept *it, void *unused) { return serials_tuple(kept_needed(it)); }
static PyObject *get_unproved(Kept *it, void *unused) { return serials_tuple(&it->unproved); }
static PyObject *get_least(Kept *it, void *unused) { return serials_tuple(&it->least); }

/* clang-format off */
PyTypeObject kept_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "livesteer._native.Kept",
    .tp_basicsize = sizeof(Kept),
    .tp_dealloc = (destructor)release,
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_methods = (PyMethodDef[]){
        METHOD(begin, METH_O), METHOD(finish, METH_FASTCALL), METHOD(offer, METH_NOARGS),
        METHOD(prove, METH_FASTCALL), METHOD(row_for, METH_O), METHOD(sit_out, METH_O), {NULL},
    },
    .tp_members = (PyMemberDef[]){{"newest", T_LONGLONG, offsetof(Kept, newest), READONLY}, {NULL}},
    .tp_getset = (PyGetSetDef[]){
        {"needed", (getter)get_needed}, {"unproved", (getter)get_unproved}, {"least", (getter)get_least}, {NULL},
    },
    .tp_new = create,
};
/* clang-format on */
