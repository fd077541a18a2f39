/* The bases of frames/pool.py's Buffer and Pool: what runs each time that a solver borrows or releases an array. */
#include "frames.h"

#include <pthread.h>

#define UNTIL_DROPPED (1LL << 62)
#define SMALL_BYTES (1 << 20)

typedef struct {
    PyObject ob_base;
    pthread_mutex_t lock;
    Kept *kept;
    PyObject *given; /* a tuple, which owns `kept` and all that follows */
    PyObject *free, *lent, *kinds, *ndarray;
    volatile double *pins;
    uintptr_t *loans;
    char any_in_place;
} Lender;

static int lock(Lender *it) {
    if (!it->given) return malformed();
    if (pthread_mutex_trylock(&it->lock)) {
        PyThreadState *state = PyEval_SaveThread();
        pthread_mutex_lock(&it->lock);
        PyEval_RestoreThread(state);
    }
    return 0;
}

static PyObject *unlock(Lender *it, PyObject *result) {
    pthread_mutex_unlock(&it->lock);
    return result;
}

static PyObject *__enter__(Lender *it, PyObject *unused) { return lock(it) ? NULL : Py_NewRef(Py_None); }
static PyObject *__exit__(Lender *it, PyObject *const *args, Py_ssize_t n) { return unlock(it, Py_NewRef(Py_None)); }

static Slot *as_slot(const Lender *it, PyObject *buffer) {
    return it->given && PyObject_TypeCheck(buffer, &slot_type) ? (Slot *)buffer : (malformed(), NULL);
}

static bool is_named(const Slot *buffer, const Serials *serials) {
    for (int at = 0; at < serials->count; at++)
        if (buffer->first <= serials->at[at] && serials->at[at] <= buffer->last) return true;
    return false;
}

/* True after an error too. */
static bool is_pinned(Lender *it, const Slot *buffer) {
    if (!it->pins[buffer->slot]) return false;
    PyObject *result = PyObject_CallMethod((PyObject *)it, "_is_pinned", "L", buffer->slot);
    Py_XDECREF(result);
    return result != Py_False;
}

static void renew(Lender *it, Slot *buffer) {
    it->kept->generations[buffer->slot] = ++buffer->generation;
    it->pins[buffer->slot] = 0;
    buffer->first = buffer->last = buffer->is_record = 0;
    fence();
}

static PyObject *_renew(Lender *it, PyObject *buffer) {
    return as_slot(it, buffer) ? renew(it, (Slot *)buffer), Py_NewRef(Py_None) : NULL;
}

/* Where in `free` a usable buffer is: the latest dropped, so that surplus ones go idle. Negative after an error. */
static Py_ssize_t choose(Lender *it, PyObject *free, PyObject *span, long long size) {
    for (Py_ssize_t at = PyList_GET_SIZE(free); (at = least(at, PyList_GET_SIZE(free)) - 1) >= 0;) {
        const Slot *buffer = as_slot(it, PyList_GET_ITEM(free, at));
        if (!buffer) return -1;
        if (is_named(buffer, kept_needed(it->kept)) || (size <= SMALL_BYTES && is_named(buffer, &it->kept->recent)))
            continue;
        if (buffer->committed >= size && !is_pinned(it, buffer)) return at;
        if (PyErr_Occurred()) return -1;
    }
    PyObject *recent = size <= SMALL_BYTES ? serials_tuple(&it->kept->recent) : PyTuple_New(0);
    PyObject *made = PyObject_CallMethod((PyObject *)it, "_make_room", "OLN", span, size, recent);
    Py_ssize_t at = made ? PySequence_Index(free, made) : -1;
    Py_XDECREF(made);
    return at;
}

static PyObject *_take(Lender *it, PyObject *const *args, Py_ssize_t given) {
    if (given != 2 || !it->given) return malformed(), NULL;
    long long size = PyLong_AsLongLong(args[0]);
    PyObject *free = PyErr_Occurred() ? NULL : PyObject_GetItem(it->free, args[1]);
    Py_ssize_t at = !free ? -1 : PyList_Check(free) ? choose(it, free, args[1], size) : malformed();
    PyObject *buffer = at < 0 ? NULL : Py_XNewRef(PyList_GetItem(free, at));
    if (buffer && (!as_slot(it, buffer) || PyList_SetSlice(free, at, at + 1, NULL))) Py_CLEAR(buffer);
    if (buffer && ((Slot *)buffer)->first) renew(it, (Slot *)buffer);
    Py_XDECREF(free);
    return buffer;
}

static PyObject *drop(Lender *it, PyObject *given) {
    Slot *buffer = as_slot(it, given);
    if (!buffer || !buffer->free) return malformed(), NULL;
    buffer->freed_at = it->kept->newest;
    if (buffer->last == UNTIL_DROPPED) buffer->last = it->kept->newest;
    return PyList_Append(buffer->free, given) ? NULL : Py_NewRef(Py_None);
}

/* A shape and a dtype as NumPy has them, a size and a span. */
static PyObject *kind_of(Lender *it, PyObject *shape, PyObject *dtype) {
    PyObject *key = PyTuple_Pack(2, shape, dtype);
    PyObject *kind = key ? Py_XNewRef(PyDict_GetItemWithError(it->kinds, key)) : NULL;
    Py_XDECREF(key);
    if (!kind && (!PyErr_Occurred() || PyErr_ExceptionMatches(PyExc_TypeError))) { /* as for a shape that is a list */
        PyErr_Clear();
        kind = PyObject_CallMethod((PyObject *)it, "_weigh", "OO", shape, dtype);
    }
    if (kind && !(PyTuple_Check(kind) && PyTuple_GET_SIZE(kind) == 4) && malformed()) Py_CLEAR(kind);
    return kind;
}

static PyObject *lend_as(Lender *it, Slot *buffer, PyObject *kind) {
    if (buffer->kind != kind) {
        Py_XSETREF(buffer->kind, Py_NewRef(kind));
        Py_XSETREF(buffer->form_shape, Py_NewRef(Py_None));
    }
    PyObject *parts[] = {PyTuple_GET_ITEM(kind, 0), PyTuple_GET_ITEM(kind, 1), buffer->memory};
    PyObject *array = buffer->memory ? PyObject_Vectorcall(it->ndarray, parts, 3, NULL) : (malformed(), NULL);
    PyObject *identity = array ? PyLong_FromVoidPtr(array) : NULL;
    if (identity && !PyDict_SetItem(it->lent, identity, (PyObject *)buffer)) {
        Py_XSETREF(buffer->lent, Py_NewRef(array));
        it->loans[2 * buffer->slot + 1] = PyLong_AsSize_t(PyTuple_GET_ITEM(kind, 2));
    } else Py_CLEAR(array);
    Py_XDECREF(identity);
    return array;
}

static PyObject *lend(Lender *it, PyObject *const *args, Py_ssize_t given) {
    int in_place = given == 3 ? PyObject_IsTrue(args[2]) : malformed();
    if (in_place < 0 || lock(it)) return NULL;
    PyObject *kind = kind_of(it, args[0], args[1]), *array = NULL;
    it->any_in_place |= kind && in_place;
    Slot *buffer = kind ? (Slot *)_take(it, &PyTuple_GET_ITEM(kind, 2), 2) : NULL;
    if (buffer) buffer->in_place = in_place, array = lend_as(it, buffer, kind);
    Py_XDECREF(buffer);
    Py_XDECREF(kind);
    return unlock(it, array);
}

/* 1 if this very array was lent, 0 if not, and negative after an error. */
static int end_loan(Lender *it, PyObject *array) {
    PyObject *identity = PyLong_FromVoidPtr(array);
    PyObject *found = identity ? PyDict_GetItemWithError(it->lent, identity) : NULL;
    PyObject *dropped = found ? drop(it, found) : NULL;
    if (dropped) {
        Slot *buffer = (Slot *)found;
        it->loans[2 * buffer->slot + 1] = 0;
        PyDict_DelItem(it->lent, identity);
        Py_XSETREF(buffer->lent, Py_NewRef(Py_None));
    }
    Py_XDECREF(dropped);
    Py_XDECREF(identity);
    return PyErr_Occurred() ? -1 : found != NULL;
}

static PyObject *give_back(Lender *it, PyObject *array) {
    if (lock(it)) return NULL;
    int ended = end_loan(it, array);
    Py_INCREF(array);
    while (!ended && array) { /* NumPy doesn't shorten the chain of a subclass's views */
        Py_SETREF(array, attribute(array, NAME("base")));
        ended = array ? end_loan(it, array) : -1;
        if (array && !PyObject_TypeCheck(array, (PyTypeObject *)it->ndarray)) break;
    }
    Py_XDECREF(array);
    return unlock(it, ended < 0 ? NULL : Py_NewRef(Py_None));
}

static int start(Lender *it, PyObject *given, PyObject *unused) {
    PyObject *pins, *loans;
    if (it->given) return malformed();
    if (!PyArg_ParseTuple(given, "O!OO!O!OOO", &kept_type, &it->kept, &it->free, &PyDict_Type, &it->lent, &PyDict_Type,
                          &it->kinds, &it->ndarray, &pins, &loans) ||
        !(it->pins = memory_of(pins, 8 * SLOTS)) || !(it->loans = memory_of(loans, 2 * SLOTS * sizeof *it->loans)))
        return -1;
    pthread_mutexattr_t recursive;
    pthread_mutexattr_init(&recursive);
    pthread_mutexattr_settype(&recursive, PTHREAD_MUTEX_RECURSIVE);
    pthread_mutex_init(&it->lock, &recursive);
    it->given = Py_NewRef(given);
    return 0;
}

static void release(Lender *it) {
    Py_XDECREF(it->given);
    Py_TYPE(it)->tp_free(it);
}

/* A free buffer and its list refer to each other. */
static int visit_slot(Slot *it, visitproc visit, void *arg) {
    Py_VISIT(it->free);
    return 0;
}

static void release_slot(Slot *it) {
    PyObject_GC_UnTrack(it);
    Py_XDECREF(it->free), Py_XDECREF(it->memory), Py_XDECREF(it->lent);
    Py_XDECREF(it->kind), Py_XDECREF(it->form_shape);
    Py_TYPE(it)->tp_free(it);
}

#define MEMBER(owner, name, type) {#name, type, offsetof(owner, name)}

/* clang-format off */
PyTypeObject slot_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "livesteer._native.Slot",
    .tp_basicsize = sizeof(Slot),
    .tp_dealloc = (destructor)release_slot,
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC,
    .tp_traverse = (traverseproc)visit_slot,
    .tp_members = (PyMemberDef[]){
        MEMBER(Slot, slot, T_LONGLONG), MEMBER(Slot, committed, T_LONGLONG), MEMBER(Slot, generation, T_LONGLONG),
        MEMBER(Slot, first, T_LONGLONG), MEMBER(Slot, last, T_LONGLONG), MEMBER(Slot, freed_at, T_LONGLONG),
        MEMBER(Slot, in_place, T_BOOL), MEMBER(Slot, is_record, T_BOOL), MEMBER(Slot, free, T_OBJECT_EX),
        MEMBER(Slot, memory, T_OBJECT_EX), MEMBER(Slot, lent, T_OBJECT_EX), MEMBER(Slot, kind, T_OBJECT_EX),
        MEMBER(Slot, form_shape, T_OBJECT_EX), {NULL},
    },
    .tp_new = PyType_GenericNew,
};

static PyTypeObject lender_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "livesteer._native.Lender",
    .tp_basicsize = sizeof(Lender),
    .tp_dealloc = (destructor)release,
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_methods = (PyMethodDef[]){
        METHOD(__enter__, METH_NOARGS), METHOD(__exit__, METH_FASTCALL), METHOD(_renew, METH_O),
        METHOD(_take, METH_FASTCALL), METHOD(drop, METH_O), METHOD(give_back, METH_O), METHOD(lend, METH_FASTCALL),
        {NULL},
    },
    .tp_members = (PyMemberDef[]){MEMBER(Lender, any_in_place, T_BOOL), {NULL}},
    .tp_init = (initproc)start,
    .tp_new = PyType_GenericNew,
};
/* clang-format on */

int add_pool_types(PyObject *module) {
    if (PyModule_AddType(module, &kept_type) || PyModule_AddType(module, &slot_type)) return -1;
    if (PyModule_AddIntMacro(module, UNTIL_DROPPED) || PyModule_AddIntMacro(module, SMALL_BYTES)) return -1;
    return PyModule_AddType(module, &lender_type);
}
