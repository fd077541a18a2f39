/* Checksums of a few cells of an array, or of all, which show whether a solver has written to it without saying so. */
#include "kernels.h"

#define CELLS 64

INLINE uint64_t mix_bits(uint64_t bits) {
    bits = (bits ^ bits >> 32) * 0x9e3779b97f4a7c15;
    return bits ^ bits >> 29;
}

/* All addresses are found first, so that the loads, which miss every cache, overlap. False if there is no such cell. */
static bool choose(const char **cells, const Py_buffer *view, const char *rows, size_t count, const int64_t *ghosts,
                   uint64_t seed) {
    for (size_t cell = 0, at = 0; cell < CELLS; cell++, at = at + 1 < count ? at + 1 : 0) {
        int64_t row = LOAD(int64_t, rows + 8 * at);
        if (row < 0 || row >= view->shape[0]) return false;
        cells[cell] = (const char *)view->buf + row * view->strides[0];
        for (int axis = 1; axis < view->ndim; axis++) {
            int64_t border = ghosts[least(view->ndim - 1 - axis, 2)], inside = view->shape[axis] - 2 * border;
            if (inside < 1) return false;
            seed = mix_bits(seed + 1);
            cells[cell] += (border + (int64_t)((unsigned __int128)seed * inside >> 64)) * view->strides[axis];
        }
    }
    return true;
}

PyObject *py_checksum(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    bool keeps = given == 5 && PyByteArray_Check(args[4]) && PyByteArray_GET_SIZE(args[4]) == 8 * CELLS;
    if (given != 4 + keeps || !PyBytes_Check(args[1]))
        return PyErr_Format(PyExc_TypeError, "checksum(array, bytes, int, int[, bytearray])");
    int64_t ghosts[3];
    if (!by_axis(args[2], ghosts)) return NULL;
    uint64_t seed = PyLong_AsUnsignedLongLongMask(args[3]), sum = 0;
    size_t count = PyBytes_GET_SIZE(args[1]) / 8;
    Py_buffer view;
    if (PyErr_Occurred() || PyObject_GetBuffer(args[0], &view, PyBUF_STRIDES)) return NULL;
    const char *cells[CELLS];
    if (count && view.ndim && view.strides && choose(cells, &view, PyBytes_AS_STRING(args[1]), count, ghosts, seed)) {
        for (int cell = 0; cell < CELLS; cell++) __builtin_prefetch(cells[cell]);
        for (int cell = 0; cell < CELLS; cell++) {
            uint64_t bits = 0;
            if (view.itemsize >= 8) memcpy(&bits, cells[cell], 8); /* the rest of a long double includes padding */
            else memcpy(&bits, cells[cell], view.itemsize);
            if (keeps) memcpy(PyByteArray_AS_STRING(args[4]) + 8 * cell, &bits, 8);
            sum = mix_bits(sum + bits + 1);
        }
    }
    PyBuffer_Release(&view);
    return PyLong_FromUnsignedLongLong(sum);
}

/* A sum, so that cells can be read in the order of memory. Each is mixed with its place, so that a move shows too. */
INLINE uint64_t digest_line(const char *cell, int64_t count, int64_t stride, size_t size, uint64_t place,
                            uint64_t place_step, const char *chosen) {
    uint64_t sum = 0;
    for (int64_t at = 0; at < count; at++, cell += stride, place += place_step) {
        uint64_t bits = 0;
        memcpy(&bits, cell, size);
        if (!chosen || chosen[at]) sum += mix_bits(bits + place);
    }
    return sum;
}

static uint64_t digest_cells(const Py_buffer *view, const char *rows) {
    int64_t at[PyBUF_MAX_NDIM] = {0};
    uint64_t steps[PyBUF_MAX_NDIM], sum = 0;
    int inner = 0, axis;
    for (axis = 0; axis < view->ndim; axis++) {
        steps[axis] = mix_bits(mix_bits(axis + 1)) | 1;
        bool closer = view->shape[axis] > 1 && llabs(view->strides[axis]) < llabs(view->strides[inner]);
        if (closer || view->shape[inner] == 1) inner = axis;
    }
    int64_t count = view->shape[inner], stride = view->strides[inner];
    const char *cell = view->buf, *chosen = inner ? NULL : rows;
    uint64_t place = 0, step = steps[inner];
    do {
        if (!inner || !rows || rows[at[0]])
            sum += view->itemsize >= 8 && !chosen ? digest_line(cell, count, stride, 8, place, step, NULL)
                   : view->itemsize >= 8          ? digest_line(cell, count, stride, 8, place, step, chosen)
                   : view->itemsize >= 4          ? digest_line(cell, count, stride, 4, place, step, chosen)
                   : view->itemsize >= 2          ? digest_line(cell, count, stride, 2, place, step, chosen)
                                                  : digest_line(cell, count, stride, 1, place, step, chosen);
        for (axis = view->ndim - 1; axis >= 0; axis--) {
            if (axis == inner) continue;
            cell += view->strides[axis], place += steps[axis];
            if (++at[axis] < view->shape[axis]) break;
            cell -= at[axis] * view->strides[axis], place -= at[axis] * steps[axis], at[axis] = 0;
        }
    } while (axis >= 0);
    return sum;
}

PyObject *py_digest(PyObject *module, PyObject *args) {
    PyObject *array;
    const char *rows;
    Py_ssize_t count;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, "Oy#", &array, &rows, &count) || PyObject_GetBuffer(array, &view, PyBUF_STRIDES))
        return NULL;
    bool fits = view.ndim && view.strides && (!count || count == view.shape[0]);
    uint64_t sum = fits && view.len ? digest_cells(&view, count ? rows : NULL) : 0;
    PyBuffer_Release(&view);
    return fits ? PyLong_FromUnsignedLongLong(sum) : PyErr_Format(PyExc_ValueError, "digest needs a flag for each row");
}
