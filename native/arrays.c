/* NumPy arrays, through the buffer protocol, so that the build needs no NumPy headers. */
#include "kernels.h"

static Kind kind_of(const Py_buffer *view) {
    const char *format = view->format;
    if (*format == '@' || *format == '=' || *format == (PY_LITTLE_ENDIAN ? '<' : '>')) format++;
    if (!format[0] || format[1]) return KINDS;
    bool is_signed = false;
    switch (*format) {
    case 'd': return F8;
    case 'f': return F4;
    case 'b':
    case 'h':
    case 'i':
    case 'l':
    case 'q': is_signed = true; break;
    case 'B':
    case 'H':
    case 'I':
    case 'L':
    case 'Q':
    case '?': break;
    default: return KINDS;
    }
    switch (view->itemsize) {
    case 8: return is_signed ? I8 : U8;
    case 4: return is_signed ? I4 : U4;
    case 2: return is_signed ? I2 : U2;
    default: return is_signed ? I1 : U1;
    }
}

int array_open(Array *array, PyObject *object) {
    array->view.obj = NULL;
    if (PyObject_GetBuffer(object, &array->view, PyBUF_RECORDS_RO)) return -1;
    if (array->view.ndim && !array->view.strides) {
        PyBuffer_Release(&array->view);
        return usage_error("a NumPy array is needed, not a %s", Py_TYPE(object)->tp_name);
    }
    array->kind = kind_of(&array->view);
    return 0;
}

/* `kind` is KINDS for any that kernels can read, and `rows` negative for any number. */
int array_open_as(Array *array, PyObject *object, Kind kind, int ndim, Py_ssize_t rows) {
    if (array_open(array, object)) return -1;
    if (array->kind != KINDS && (kind == KINDS || array->kind == kind) && array->view.ndim == ndim &&
        (rows < 0 || array->view.shape[0] == rows))
        return 0;
    PyBuffer_Release(&array->view);
    return usage_error("the columns of a table differ in length, or one has the wrong type or shape");
}
