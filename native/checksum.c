/* A checksum of a few cells of an array, which shows whether a solver has written to it without saying so. */
#include "kernels.h"

#define CELLS 64

INLINE uint64_t mix_bits(uint64_t bits) {
    bits = (bits ^ bits >> 32) * 0x9e3779b97f4a7c15;
    return bits ^ bits >> 29;
}

/* All addresses are found first, so that the loads, which miss every cache, overlap. False if there is no such cell. */
static bool choose(const char **cells, const Py_buffer *view, const char *rows, size_t count, int ghosts,
                   uint64_t seed) {
    for (int cell = 0; cell < CELLS; cell++) {
        int64_t row = LOAD(int64_t, rows + 8 * (cell % count));
        if (row < 0 || row >= view->shape[0]) return false;
        cells[cell] = (const char *)view->buf + row * view->strides[0];
        for (int axis = 1; axis < view->ndim; axis++) {
            int64_t inside = view->shape[axis] - 2 * ghosts;
            if (inside < 1) return false;
            seed = mix_bits(seed + 1);
            cells[cell] += (ghosts + (int64_t)((unsigned __int128)seed * inside >> 64)) * view->strides[axis];
        }
    }
    return true;
}

PyObject *py_checksum(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (given != 4 || !PyBytes_Check(args[1])) return PyErr_Format(PyExc_TypeError, "checksum(array, bytes, int, int)");
    long ghosts = PyLong_AsLong(args[2]);
    uint64_t seed = PyLong_AsUnsignedLongLongMask(args[3]), sum = 0;
    size_t count = PyBytes_GET_SIZE(args[1]) / 8;
    Py_buffer view;
    if (PyErr_Occurred() || PyObject_GetBuffer(args[0], &view, PyBUF_STRIDES)) return NULL;
    const char *cells[CELLS];
    if (count && view.ndim && view.strides && 0 <= ghosts && ghosts < INT32_MAX / 2 &&
        choose(cells, &view, PyBytes_AS_STRING(args[1]), count, ghosts, seed)) {
        for (int cell = 0; cell < CELLS; cell++) __builtin_prefetch(cells[cell]);
        for (int cell = 0; cell < CELLS; cell++) {
            uint64_t bits = 0;
            memcpy(&bits, cells[cell], least(view.itemsize, 8)); /* the rest of a long double includes padding */
            sum = mix_bits(sum + bits + 1);
        }
    }
    PyBuffer_Release(&view);
    return PyLong_FromUnsignedLongLong(sum);
}
