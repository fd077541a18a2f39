/* Lists of patches. A regrid may bring thousands, so nothing here runs Python or exports a buffer for each. */
#include "kernels.h"

/* PyArray_NewFromDescr has this place in the table of NumPy 1 and 2, which compiled extensions rely on. */
enum { NEW_FROM_DESCR = 94, WRITEABLE = 0x400 };
typedef PyObject *NewFromDescr(PyObject *, PyObject *, int, const void *, const void *, void *, int, PyObject *);

PyObject *py_views(PyObject *module, PyObject *args) {
    PyObject *capsule, *type, *dtype;
    Py_buffer starts, shapes, strides;
    if (!PyArg_ParseTuple(args, "OOOy*y*z*", &capsule, &type, &dtype, &starts, &shapes, &strides)) return NULL;
    void **table = PyCapsule_GetPointer(capsule, NULL);
    Py_ssize_t count = starts.len / 8, dim = count ? shapes.len / 8 / count : 0;
    PyObject *list = table ? PyList_New(count) : NULL;
    for (Py_ssize_t at = 0; list && at < count; at++) {
        const int64_t *shape = (const int64_t *)shapes.buf + at * dim;
        const int64_t *steps = strides.buf ? (const int64_t *)strides.buf + at * dim : NULL;
        void *start = ((void **)starts.buf)[at];
        PyObject *view =
            ((NewFromDescr *)table[NEW_FROM_DESCR])(type, Py_NewRef(dtype), dim, shape, steps, start, WRITEABLE, NULL);
        PyList_SET_ITEM(list, at, view);
        if (!view) Py_CLEAR(list);
    }
    PyBuffer_Release(&starts), PyBuffer_Release(&shapes), PyBuffer_Release(&strides);
    return list;
}

/* Copies one patch without its ghosts, and returns where its copy ends. NULL if that would be past `end`. */
static char *pack_patch(char *to, const char *end, int64_t item, const NumpyArray *patch, const int64_t *ghosts) {
    int64_t size[3] = {1, 1, 1}, stride[3] = {0};
    const char *first = patch->data;
    for (int axis = 0; axis < patch->ndim; axis++) {
        size[axis] = most(patch->shape[patch->ndim - 1 - axis] - 2 * ghosts[axis], 0);
        stride[axis] = patch->strides[patch->ndim - 1 - axis];
        first += ghosts[axis] * stride[axis];
    }
    if (size[0] * size[1] * size[2] * item > end - to) return NULL;
    if (stride[1] == size[0] * stride[0]) size[0] *= size[1], size[1] = 1;
    for (int64_t z = 0; z < size[2]; z++)
        for (int64_t y = 0; y < size[1]; y++, to += size[0] * item) {
            const char *line = first + z * stride[2] + y * stride[1];
            if (stride[0] == item)
                memcpy(to, line, size[0] * item);
            else
                for (int64_t x = 0; x < size[0]; x++) memcpy(to + x * item, line + x * stride[0], item);
        }
    return to;
}

PyObject *py_pack(PyObject *module, PyObject *args) {
    PyObject *patches;
    Py_buffer to, rows;
    int64_t ghosts[3];
    if (!PyArg_ParseTuple(args, "w*O!y*O&", &to, &PyList_Type, &patches, &rows, by_axis, ghosts)) return NULL;
    bool is_array = !strcmp(Py_TYPE(to.obj)->tp_name, "numpy.ndarray");
    char *next = is_array ? to.buf : NULL, *end = (char *)to.buf + to.len;
    for (Py_ssize_t at = 0; next && at < rows.len / 8; at++) {
        PyObject *item = PyList_GetItem(patches, LOAD(int64_t, (const char *)rows.buf + 8 * at));
        const NumpyArray *patch = (NumpyArray *)item;
        bool fits = item && PyObject_TypeCheck(item, Py_TYPE(to.obj)) && patch->ndim <= 3 &&
                    PyObject_RichCompareBool(patch->dtype, ((NumpyArray *)to.obj)->dtype, Py_EQ) == 1;
        next = fits ? pack_patch(next, end, to.itemsize, patch, ghosts) : NULL;
    }
    if (next != end && !PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, "the patches must fill the array");
    PyBuffer_Release(&to), PyBuffer_Release(&rows);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
