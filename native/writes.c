/* The loops of stock writes: one number, set or added in a box of floats, and a scatter's means along one axis.
 * The rules are in livesteer/commands. */
#include "kernels.h"

enum { READ, SET, ADD };

typedef struct {
    int action;
    double value, least, most;
    bool unordered;
} Sweep;

#define SWEEP_LINE(type)                                                                                               \
    INLINE void sweep_##type(Sweep *sweep, char *at, Py_ssize_t count, Py_ssize_t stride) {                            \
        Sweep own = *sweep;                                                                                            \
        for (; count > 0; count--, at += stride) {                                                                     \
            type cell = LOAD(type, at);                                                                                \
            if (own.action == READ) {                                                                                  \
                own.least = cell < own.least ? cell : own.least;                                                       \
                own.most = cell > own.most ? cell : own.most;                                                          \
                own.unordered |= cell != cell;                                                                         \
            } else {                                                                                                   \
                cell = own.action == SET ? own.value : cell + own.value;                                               \
                memcpy(at, &cell, sizeof cell);                                                                        \
            }                                                                                                          \
        }                                                                                                              \
        *sweep = own;                                                                                                  \
    }

SWEEP_LINE(double)
SWEEP_LINE(float)

static int misfit(void) {
    PyErr_SetString(PyExc_IndexError, "a field's array does not fit its patches");
    return -1;
}

/* `row` is negative if the array is a single patch. `cut` has the first cell and the end along each axis, x first. */
static int sweep_patch(Sweep *sweep, const Array *array, int64_t row, const long long *cut, int dim,
                       const int64_t *ghosts) {
    const Py_buffer *view = &array->view;
    if (array->kind > F4 || view->ndim != dim + (row >= 0) || row >= view->shape[0]) return misfit();
    if (view->readonly && sweep->action != READ) return usage_error("a field's array is read-only");
    char *corner = (char *)view->buf + most(row, 0) * view->strides[0];
    Py_ssize_t count[3] = {1, 1, 1}, stride[3] = {0};
    for (int axis = 0; axis < dim; axis++) {
        long long first = cut[2 * axis] + ghosts[axis], end = cut[2 * axis + 1] + ghosts[axis];
        if (first < 0 || end > view->shape[view->ndim - 1 - axis]) return misfit();
        count[axis] = end - first, stride[axis] = view->strides[view->ndim - 1 - axis];
        corner += first * stride[axis];
    }
    for (Py_ssize_t z = 0; z < count[2]; z++)
        for (Py_ssize_t y = 0; y < count[1]; y++) {
            char *line = corner + z * stride[2] + y * stride[1];
            if (array->kind == F8)
                sweep_double(sweep, line, count[0], stride[0]);
            else
                sweep_float(sweep, line, count[0], stride[0]);
        }
    return 0;
}

static int sweep_patches(Sweep *sweep, PyObject *storage, Array *array, const Array *rows, PyObject *cuts,
                         const int64_t *ghosts) {
    bool stacked = PyObject_CheckBuffer(storage);
    if (stacked && array_open(array, storage)) return -1;
    for (Py_ssize_t at = 0; at < rows->view.shape[0]; at++) {
        int64_t row = LOAD(int64_t, (char *)rows->view.buf + at * rows->view.strides[0]);
        long long patch, level, cut[6];
        PyObject *cells, *item = PyList_GetItem(cuts, at);
        if (!item || !PyArg_ParseTuple(item, "LO!", &patch, &PyTuple_Type, &cells) ||
            !PyArg_ParseTuple(cells, "LLLLL|LL", &level, cut, cut + 1, cut + 2, cut + 3, cut + 4, cut + 5))
            return -1;
        if (row < 0) return misfit();
        if (!stacked) {
            PyBuffer_Release(&array->view);
            PyObject *own = PySequence_GetItem(storage, row);
            int failed = !own || array_open(array, own);
            Py_XDECREF(own);
            if (failed) return -1;
        }
        if (sweep_patch(sweep, array, stacked ? row : -1, cut, (PyTuple_Size(cells) - 1) / 2, ghosts)) return -1;
    }
    return 0;
}

/* It changes the solver's state, so it is not shielded from the solver's rounding. */
PyObject *py_sweep(PyObject *module, PyObject *args) {
    PyObject *storage, *given, *cuts;
    Sweep sweep = {.least = INFINITY, .most = -INFINITY};
    Array rows = {0}, array = {0};
    int64_t ghosts[3];
    if (!PyArg_ParseTuple(args, "OOO!O&id", &storage, &given, &PyList_Type, &cuts, by_axis, ghosts, &sweep.action,
                          &sweep.value) ||
        array_open_as(&rows, given, I8, 1, PyList_Size(cuts)))
        return NULL;
    int failed = sweep_patches(&sweep, storage, &array, &rows, cuts, ghosts);
    PyBuffer_Release(&rows.view), PyBuffer_Release(&array.view);
    if (sweep.unordered) sweep.least = sweep.most = NAN;
    return failed ? NULL : Py_BuildValue("dd", sweep.least, sweep.most);
}

/* Rounding must not move a mean outside the values that it is of, which keeps a constant exact. */
static int take_means(const Py_buffer *from, const Py_buffer *to, const int64_t *elements, const double *weights,
                      Py_ssize_t stretches, const int64_t *starts) {
    for (Py_ssize_t at = 0; at < stretches; at++)
        if (elements[at] < elements[0] || elements[at] - elements[0] >= from->shape[0]) return malformed();
    for (Py_ssize_t cell = 0; cell < to->shape[0]; cell++) {
        if (starts[cell] < 0 || starts[cell + 1] > stretches) return malformed();
        for (Py_ssize_t y = 0; y < to->shape[1]; y++)
            for (Py_ssize_t x = 0; x < to->shape[2]; x++) {
                const char *line = (char *)from->buf + y * from->strides[1] + x * from->strides[2];
                double mean = 0, low = INFINITY, high = -INFINITY;
                for (int64_t at = starts[cell]; at < starts[cell + 1]; at++) {
                    double value = LOAD(double, line + (elements[at] - elements[0]) * from->strides[0]);
                    mean += value * weights[at];
                    low = value < low ? value : low, high = value > high ? value : high;
                }
                mean = mean < low ? low : mean > high ? high : mean;
                memcpy((char *)to->buf + cell * to->strides[0] + y * to->strides[1] + x * to->strides[2], &mean, 8);
            }
    }
    return 0;
}

PyObject *py_means(PyObject *module, PyObject *args) {
    PyObject *data, *out;
    Py_buffer elements, weights, starts;
    Array from = {0}, to = {0};
    if (!PyArg_ParseTuple(args, "OOy*y*y*", &data, &out, &elements, &weights, &starts)) return NULL;
    int failed = array_open_as(&from, data, F8, 3, -1) || array_open_as(&to, out, F8, 3, -1);
    if (!failed) {
        bool fits = !to.view.readonly && starts.len / 8 == to.view.shape[0] + 1 && elements.len == weights.len &&
                    from.view.shape[1] == to.view.shape[1] && from.view.shape[2] == to.view.shape[2];
        failed = fits ? take_means(&from.view, &to.view, elements.buf, weights.buf, weights.len / 8, starts.buf)
                      : malformed();
    }
    PyBuffer_Release(&from.view), PyBuffer_Release(&to.view);
    PyBuffer_Release(&elements), PyBuffer_Release(&weights), PyBuffer_Release(&starts);
    return failed ? NULL : Py_NewRef(Py_None);
}
