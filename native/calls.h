/* Calls into Python, for code that makes many.
 *
 * Errors are sticky: once one is set, nothing here calls Python or writes anything. So a function need test `FAILED`
 * only before it changes state of its own. A parameter named `value` is a reference that the function releases.
 */
#pragma once
#include "kernels.h"

#include <structmember.h>

#define METHOD(name, flags) {#name, (PyCFunction)(void (*)(void))name, flags}
/* A type that a Python class extends. Its file defines `release` and `traverse`. The last arguments are its methods. */
#define BASE(name, members, ...) {PyVarObject_HEAD_INIT(NULL, 0).tp_name = "livesteer._native." #name, \
    .tp_basicsize = sizeof(name), .tp_dealloc = (destructor)release, .tp_traverse = (traverseproc)traverse, \
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC, .tp_new = PyType_GenericNew, \
    .tp_members = members, .tp_methods = (PyMethodDef[]){__VA_ARGS__, {NULL}}}
#define FAILED (PyErr_Occurred() != NULL)
#define HELD __attribute__((cleanup(drop))) PyObject * /* a reference that ends with its block */
INLINE void drop(PyObject **held) { Py_XDECREF(*held); }

static inline double number_of(PyObject *value) {
    HELD held = value;
    return !value || FAILED ? 0 : PyLong_Check(value) ? PyLong_AsDouble(value) : PyFloat_AsDouble(value);
}

static inline bool truth_of(PyObject *value) {
    HELD held = value;
    return value && value != Py_False && !FAILED && (value == Py_True || PyObject_IsTrue(value) > 0);
}

#define FLAG(truth) ((truth) ? Py_True : Py_False)
/* These call a method. Arguments are borrowed. */
#define ASK(object, name, ...) ({ PyObject *given_[] = {(PyObject *)(object), __VA_ARGS__}; \
    FAILED ? NULL : PyObject_VectorcallMethod(NAME(#name), given_, sizeof given_ / sizeof *given_, NULL); })
#define TELL(...) Py_XDECREF(ASK(__VA_ARGS__))
#define CALL(function, ...) ({ PyObject *given_[] = {__VA_ARGS__}; \
    FAILED ? NULL : PyObject_Vectorcall(function, given_, sizeof given_ / sizeof *given_, NULL); })
/* A field of a msgspec Struct, in place. Each use must always be given the same type, which must have that field. */
#define FIELD(object, name) (*({ static Py_ssize_t at_; \
    if (!at_) at_ = ((PyMemberDescrObject *)PyDict_GetItem(Py_TYPE(object)->tp_dict, NAME(#name)))->d_member->offset; \
    (PyObject **)((char *)(object) + at_); }))
