/* What a Python solver refers to. */
#include "kernels.h"

#if PY_VERSION_HEX < 0x030C0000
#include <internal/pycore_frame.h>

/* Python 3.12 added this. */
static PyObject *PyFrame_GetVar(PyFrameObject *frame, PyObject *name) {
    const PyCodeObject *code = frame->f_frame->f_code;
    for (int at = 0; frame->f_frame->stacktop && at < code->co_nlocalsplus; at++) {
        if (PyUnicode_Compare(PyTuple_GET_ITEM(code->co_localsplusnames, at), name)) continue;
        PyObject *value = frame->f_frame->localsplus[at];
        return Py_XNewRef(value && PyCell_Check(value) ? PyCell_GET(value) : value);
    }
    return NULL;
}
#endif

/* Before Python 3.13, `f_locals` would keep all of the solver's locals alive until it was next read, and with them
 * arrays that the solver has dropped. */
PyObject *py_variable(PyObject *module, PyObject *args) {
    PyObject *frame, *name;
    if (!PyArg_ParseTuple(args, "O!U", &PyFrame_Type, &frame, &name)) return NULL;
    PyObject *value = PyFrame_GetVar((PyFrameObject *)frame, name);
    if (value) return value;
    PyErr_Clear();
    Py_RETURN_NONE;
}

static bool has_count(PyObject *counts, int place, Py_ssize_t count) {
    return PyTuple_Check(counts) && place < PyTuple_GET_SIZE(counts) &&
           PyLong_AsSsize_t(PyTuple_GET_ITEM(counts, place)) == count;
}

/* It holds one reference to each thing that it counts, as `getrefcount` does. */
PyObject *py_recounted(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    static PyObject *counts_name, *base_name;
    if (given != 2 || !PyDict_Check(args[0]) || !PyDict_Check(args[1]))
        return PyErr_Format(PyExc_TypeError, "recounted(dict, dict)");
    if (!counts_name && !(counts_name = PyUnicode_InternFromString("counts"))) return NULL;
    if (!base_name && !(base_name = PyUnicode_InternFromString("base"))) return NULL;
    PyObject *field, *watch;
    bool same = true;
    for (Py_ssize_t at = 0; same && PyDict_Next(args[0], &at, &field, &watch);) {
        PyObject *array = Py_XNewRef(PyDict_GetItemWithError(args[1], field));
        PyObject *counts = array ? PyObject_GetAttr(watch, counts_name) : NULL;
        same = counts && has_count(counts, 0, Py_REFCNT(array));
        if (same && !has_count(counts, 1, 0)) {
            PyObject *base = PyObject_GetAttr(array, base_name);
            same = base && has_count(counts, 1, Py_REFCNT(base));
            Py_XDECREF(base);
        }
        Py_XDECREF(counts);
        Py_XDECREF(array);
    }
    return PyErr_Occurred() ? NULL : PyBool_FromLong(!same);
}
