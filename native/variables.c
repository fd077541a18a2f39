/* Reads one variable of a running function. Before Python 3.13, `f_locals` would keep all of the solver's locals alive
 * until it was next read, and with them arrays that the solver has dropped. */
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

PyObject *py_variable(PyObject *module, PyObject *args) {
    PyObject *frame, *name;
    if (!PyArg_ParseTuple(args, "O!U", &PyFrame_Type, &frame, &name)) return NULL;
    PyObject *value = PyFrame_GetVar((PyFrameObject *)frame, name);
    if (value) return value;
    PyErr_Clear();
    Py_RETURN_NONE;
}
