/* Calls into Python, for code that makes many.
 *
 * Errors are sticky: once one is set, nothing here calls Python or writes anything. So a function need test `FAILED`
 * only before it changes state of its own. A parameter named `value` is a reference that the function releases.
 */
#pragma once
#include "kernels.h"

#include <structmember.h>

#define METHOD(name, flags) {#name, (PyCFunction)(void (*)(void))name, flags}
#define FAILED (PyErr_Occurred() != NULL)
#define HELD __attribute__((cleanup(drop))) PyObject * /* a reference that ends with its block */
INLINE void drop(PyObject **held) { Py_XDECREF(*held); }

static inline double number_of(PyObject *value) {
    HELD held = value;
    return !value || FAILED ? 0 : PyLong_Check(value) ? PyLong_AsDouble(value) : PyFloat_AsDouble(value);
}

static inline bool truth_of(PyObject *value) {
    HELD held = value;
    return value && !FAILED && PyObject_IsTrue(value) > 0;
}

#define FLAG(truth) ((truth) ? Py_True : Py_False)
/* These call a method. Arguments are borrowed. */
#define ASK(object, name, ...) ({ PyObject *given_[] = {(PyObject *)(object), __VA_ARGS__}; \
    FAILED ? NULL : PyObject_VectorcallMethod(NAME(#name), given_, sizeof given_ / sizeof *given_, NULL); })
#define TELL(...) Py_XDECREF(ASK(__VA_ARGS__))
