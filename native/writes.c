/* The loops of built-in writes of one number, set or added in a box of floats. The rules are in livesteer/commands. */
#include "kernels.h"

enum { READ, SET, ADD, SAVE, RESTORE, COMPARE };

typedef struct {
    int action;
    double value, least, most;
    bool unordered; /* READ has met a NaN, or COMPARE a cell that differs */
    char *kept; /* the cells end to end, x fastest, that SAVE fills and the actions after it read */
    Py_ssize_t kept_bytes;
} Sweep;

#define AHEAD_BYTES 2048 /* The processor's own prefetching stops at each page's end. */

typedef double Two __attribute__((vector_size(16)));
typedef int64_t TwoFlags __attribute__((vector_size(16)));

/* These give `b` if `a` is NaN. */
#ifdef __SSE2__
#define LESSER __builtin_ia32_minpd
#define GREATER __builtin_ia32_maxpd
#else
#define CHOSEN(flags, a, b) ((Two)(((TwoFlags)(a) & (TwoFlags)(flags)) | ((TwoFlags)(b) & ~(TwoFlags)(flags))))
#define LESSER(a, b) CHOSEN((a) < (b), a, b)
#define GREATER(a, b) CHOSEN((a) > (b), a, b)
#endif

/* Compilers don't vectorise a range by themselves. */
INLINE void read_line(Sweep *sweep, Kind kind, const char *line, Py_ssize_t count, Py_ssize_t stride) {
    Two lows[4], highs[4];
    TwoFlags unordered = {0};
    for (int lane = 0; lane < 4; lane++) lows[lane] = (Two){sweep->least, sweep->least};
    for (int lane = 0; lane < 4; lane++) highs[lane] = (Two){sweep->most, sweep->most};
    for (; count >= 8; count -= 8) {
        __builtin_prefetch(line + AHEAD_BYTES, 0, 2);
        for (int lane = 0; lane < 4; lane++, line += 2 * stride) {
            Two cells = {load(kind, line), load(kind, line + stride)};
            lows[lane] = LESSER(cells, lows[lane]), highs[lane] = GREATER(cells, highs[lane]);
            unordered |= (TwoFlags)(cells != cells);
        }
    }
    Two low = LESSER(LESSER(lows[0], lows[1]), LESSER(lows[2], lows[3]));
    Two high = GREATER(GREATER(highs[0], highs[1]), GREATER(highs[2], highs[3]));
    for (; count > 0; count--, line += stride) {
        Two cells = {load(kind, line), load(kind, line)};
        low = LESSER(cells, low), high = GREATER(cells, high), unordered |= (TwoFlags)(cells != cells);
    }
    sweep->least = low[0] < low[1] ? low[0] : low[1], sweep->most = high[0] > high[1] ? high[0] : high[1];
    sweep->unordered |= unordered[0] || unordered[1];
}

INLINE void change(int action, Kind kind, char *at, double value) {
    double cell = action == SET ? value : load(kind, at) + value;
    if (kind == F8)
        memcpy(at, &cell, 8);
    else
        memcpy(at, &(float){cell}, 4);
}

INLINE void change_line(int action, Kind kind, char *line, Py_ssize_t count, Py_ssize_t stride, double value) {
    for (; count >= 8; count -= 8) {
        __builtin_prefetch(line + AHEAD_BYTES, 1);
        for (int cell = 0; cell < 8; cell++, line += stride) change(action, kind, line, value);
    }
    for (; count > 0; count--, line += stride) change(action, kind, line, value);
}

INLINE void copy_line(Sweep *sweep, size_t size, char *line, Py_ssize_t count, Py_ssize_t stride) {
    if (stride == (Py_ssize_t)size) size *= count, count = 1;
    for (; count > 0; count--, line += stride, sweep->kept += size)
        if (sweep->action == COMPARE)
            sweep->unordered |= memcmp(line, sweep->kept, size) != 0;
        else
            sweep->action == SAVE ? memcpy(sweep->kept, line, size) : memcpy(line, sweep->kept, size);
}

INLINE void sweep_cells(Sweep *sweep, Kind kind, char *line, Py_ssize_t count, Py_ssize_t stride) {
    if (sweep->action == READ)
        read_line(sweep, kind, line, count, stride);
    else if (sweep->action == SET)
        change_line(SET, kind, line, count, stride, sweep->value);
    else if (sweep->action == ADD)
        change_line(ADD, kind, line, count, stride, sweep->value);
    else
        copy_line(sweep, kind == F8 ? 8 : 4, line, count, stride);
}

/* Each call is compiled for its own constants. */
FOR_EACH_CPU static void sweep_line(Sweep *sweep, Kind kind, char *line, Py_ssize_t count, Py_ssize_t stride) {
    if (kind == F8)
        stride == 8 ? sweep_cells(sweep, F8, line, count, 8) : sweep_cells(sweep, F8, line, count, stride);
    else
        stride == 4 ? sweep_cells(sweep, F4, line, count, 4) : sweep_cells(sweep, F4, line, count, stride);
}

static int misfit(void) {
    PyErr_SetString(PyExc_IndexError, "a field's array does not fit its patches");
    return -1;
}

/* `row` is negative if the array is a single patch. */
static int sweep_patch(Sweep *sweep, const Array *array, int64_t row, const Cut *cut, int dim, const int64_t *ghosts) {
    const Py_buffer *view = &array->view;
    if (array->kind > F4 || view->ndim != dim + (row >= 0) || row >= view->shape[0]) return misfit();
    bool writes = sweep->action == SET || sweep->action == ADD || sweep->action == RESTORE;
    if (view->readonly && writes) return usage_error("a field's array is read-only");
    char *corner = (char *)view->buf + most(row, 0) * view->strides[0];
    Py_ssize_t count[3] = {1, 1, 1}, stride[3] = {0};
    for (int axis = 0; axis < dim; axis++) {
        int64_t first = cut->cells[axis][0] + ghosts[axis], end = cut->cells[axis][1] + ghosts[axis];
        if (first < 0 || first >= end || end > view->shape[view->ndim - 1 - axis]) return misfit();
        count[axis] = end - first, stride[axis] = view->strides[view->ndim - 1 - axis];
        corner += first * stride[axis];
    }
    bool copies = sweep->action >= SAVE; /* They keep their order, since the field may move to another array. */
    if (copies && (sweep->kept_bytes -= count[0] * count[1] * count[2] * view->itemsize) < 0) return misfit();
    for (int axis = 1; axis < dim; axis++) /* Lines run along the axis that is closest in memory. */
        if (!copies && labs(stride[axis]) < labs(stride[0])) {
            Py_ssize_t its_count = count[axis], its_stride = stride[axis];
            count[axis] = count[0], stride[axis] = stride[0], count[0] = its_count, stride[0] = its_stride;
        }
    for (int axis = 1; axis < dim; axis++) /* Those that lie end to end are one. */
        if (stride[axis] == count[0] * stride[0] && (axis == 1 || count[1] == 1))
            count[0] *= count[axis], count[axis] = 1;
    for (Py_ssize_t z = 0; z < count[2]; z++)
        for (Py_ssize_t y = 0; y < count[1]; y++)
            sweep_line(sweep, array->kind, corner + z * stride[2] + y * stride[1], count[0], stride[0]);
    return 0;
}

static int sweep_patches(Sweep *sweep, PyObject *storage, Array *array, const Array *rows, const Cut *cuts,
                         const int64_t *ghosts) {
    bool stacked = PyObject_CheckBuffer(storage);
    if (stacked && array_open(array, storage)) return -1;
    for (Py_ssize_t at = 0; at < rows->view.shape[0]; at++) {
        int64_t row = LOAD(int64_t, (char *)rows->view.buf + at * rows->view.strides[0]);
        Cut cut = LOAD(Cut, cuts + at);
        if (row < 0) return misfit();
        if (!stacked) {
            PyBuffer_Release(&array->view);
            PyObject *own = PySequence_GetItem(storage, row);
            int failed = !own || array_open(array, own);
            Py_XDECREF(own);
            if (failed) return -1;
        }
        if (sweep_patch(sweep, array, stacked ? row : -1, &cut, cut.cells[2][1] ? 3 : 2, ghosts)) return -1;
    }
    return 0;
}

static Py_ssize_t count_cells(const Cut *cuts, Py_ssize_t count) {
    Py_ssize_t total = 0;
    for (Py_ssize_t at = 0; at < count; at++) {
        Cut cut = LOAD(Cut, cuts + at);
        Py_ssize_t cells = 1;
        for (int axis = 0; axis < 3; axis++) cells *= most(cut.cells[axis][1] - cut.cells[axis][0], 1);
        total += cells;
    }
    return total;
}

/* It changes the solver's state, so it is not shielded from the solver's rounding. SAVE's value is a cell's size. */
PyObject *py_sweep(PyObject *module, PyObject *args) {
    PyObject *storage, *given, *cuts;
    Sweep sweep = {.least = INFINITY, .most = -INFINITY};
    Array rows = {0}, array = {0};
    int64_t ghosts[3];
    PyObject *kept = NULL;
    if (!PyArg_ParseTuple(args, "OOO!O&id|O", &storage, &given, &PyBytes_Type, &cuts, by_axis, ghosts, &sweep.action,
                          &sweep.value, &kept))
        return NULL;
    const Cut *first = (const Cut *)PyBytes_AS_STRING(cuts);
    Py_ssize_t count = PyBytes_GET_SIZE(cuts) / sizeof(Cut);
    if (sweep.action == SAVE && (!kept || !PyByteArray_Check(kept))) return malformed(), NULL;
    if (sweep.action == SAVE && PyByteArray_Resize(kept, count_cells(first, count) * sweep.value)) return NULL;
    Py_buffer cells = {0};
    if (kept && PyObject_GetBuffer(kept, &cells, PyBUF_SIMPLE)) return NULL;
    sweep.kept = cells.buf, sweep.kept_bytes = cells.len;
    int failed = array_open_as(&rows, given, I8, 1, count) || sweep_patches(&sweep, storage, &array, &rows, first, ghosts);
    PyBuffer_Release(&rows.view), PyBuffer_Release(&array.view), PyBuffer_Release(&cells);
    if (sweep.unordered) sweep.least = sweep.most = NAN;
    return failed ? NULL : Py_BuildValue("dd", sweep.least, sweep.most);
}
