/* What each cell of some patches takes from an array that is stretched over them. The rules are in
 * livesteer/commands/resampling.py. The array is reduced along z, then y and then x, and a replay needs that order. */
#include "kernels.h"

enum { MEAN, MOST, LEAST, SUM };
enum { ROWS_AHEAD = 4, BYTES_AHEAD = 2048 };

/* A row of cells along one axis, cut into stretches that each lie in one cell and one element. */
typedef struct {
    Py_buffer elements, weights, starts;
} Overlaps;

/* One patch's part of a table. It is `mixed` if any of its cells has several stretches. */
typedef struct {
    const int64_t *elements, *starts;
    const double *weights;
    bool mixed;
} Stretches;

typedef struct {
    double *restrict sum, *restrict low, *restrict high;
} Running;

/* Rounding must not move a mean outside the values that it is of, which keeps a constant exact. */
INLINE double chosen(int method, double sum, double low, double high) {
    if (method == MEAN) return sum < low ? low : sum > high ? high : sum;
    return method == MOST ? high : method == LEAST ? low : sum;
}

INLINE void add_line(Running totals, const double *restrict line, double weight, bool is_first, int64_t width) {
    if (is_first)
        for (int64_t x = 0; x < width; x++) totals.sum[x] = 0, totals.low[x] = INFINITY, totals.high[x] = -INFINITY;
    for (int64_t x = 0; x < width; x++) {
        totals.sum[x] += line[x] * weight;
        totals.low[x] = line[x] < totals.low[x] ? line[x] : totals.low[x];
        totals.high[x] = line[x] > totals.high[x] ? line[x] : totals.high[x];
    }
}

INLINE void end_line(int method, Running totals, double *restrict line, int64_t width) {
    for (int64_t x = 0; x < width; x++) line[x] = chosen(method, totals.sum[x], totals.low[x], totals.high[x]);
}

INLINE void read_line(const Array *array, const char *at, double *restrict line, int64_t width) {
    Py_ssize_t stride = array->view.strides[2];
    if (array->kind == F8 && stride == 8)
        memcpy(line, at, 8 * width);
    else if (array->kind == F4 && stride == 4)
        for (int64_t x = 0; x < width; x++) line[x] = LOAD(float, at + 4 * x);
    else
        for (int64_t x = 0; x < width; x++) line[x] = load(array->kind, at + x * stride);
}

/* `axes` and `sides` have z first. `line` has room for seven lines of the array. */
static void resample_patch(const Array *array, const Stretches *axes, const Py_ssize_t *sides, int method,
                           double *line, double *out) {
    const Stretches z = axes[0], y = axes[1], x = axes[2];
    const Py_ssize_t *strides = array->view.strides;
    int64_t left = x.elements[x.starts[0]], width = x.elements[x.starts[sides[2]] - 1] + 1 - left;
    Running by_z = {line + width, line + 2 * width, line + 3 * width};
    Running by_y = {line + 4 * width, line + 5 * width, line + 6 * width};
    for (Py_ssize_t k = 0; k < sides[0]; k++)
        for (Py_ssize_t j = 0; j < sides[1]; j++) {
            for (int64_t row = y.starts[j]; row < y.starts[j + 1]; row++) {
                const char *at = (char *)array->view.buf + y.elements[row] * strides[1] + left * strides[2];
                /* A patch's rows lie far apart, so the processor can't foresee them. */
                const char *ahead = at + z.elements[z.starts[k]] * strides[0] + ROWS_AHEAD * strides[1];
                for (int64_t byte = 0; byte < width * strides[2] && byte < BYTES_AHEAD; byte += 64)
                    __builtin_prefetch(ahead + byte);
                for (int64_t layer = z.starts[k]; layer < z.starts[k + 1]; layer++) {
                    read_line(array, at + z.elements[layer] * strides[0], line, width);
                    if (z.mixed) add_line(by_z, line, z.weights[layer], layer == z.starts[k], width);
                }
                if (z.mixed) end_line(method, by_z, line, width);
                if (y.mixed) add_line(by_y, line, y.weights[row], row == y.starts[j], width);
            }
            if (y.mixed) end_line(method, by_y, line, width);
            for (Py_ssize_t i = 0; i < sides[2]; i++) {
                double sum = 0, low = INFINITY, high = -INFINITY;
                for (int64_t column = x.starts[i]; column < x.starts[i + 1]; column++) {
                    double value = line[x.elements[column] - left];
                    sum += value * x.weights[column];
                    low = value < low ? value : low, high = value > high ? value : high;
                }
                *out++ = x.mixed ? chosen(method, sum, low, high) : low;
            }
        }
}

/* False unless each of so many cells from `first` on has stretches, whose elements rise and are within `size`. */
static bool cut_axis(Stretches *axis, const Overlaps *table, int64_t first, Py_ssize_t cells, Py_ssize_t size,
                     int method) {
    if (first < 0 || cells < 1 || first >= table->starts.len / 8 - cells) return false;
    const int64_t *starts = (const int64_t *)table->starts.buf + first, *elements = table->elements.buf;
    if (starts[0] < 0 || starts[cells] > table->elements.len / 8 || table->weights.len != table->elements.len)
        return false;
    for (Py_ssize_t cell = 0; cell < cells; cell++)
        if (starts[cell] >= starts[cell + 1]) return false;
    for (int64_t at = starts[0]; at < starts[cells]; at++)
        if (elements[at] < (at > starts[0] ? elements[at - 1] : 0) || elements[at] >= size) return false;
    *axis = (Stretches){elements, starts, table->weights.buf, method == SUM || starts[cells] - starts[0] > cells};
    return true;
}

static int resample(const Array *array, const Py_buffer *out, const Overlaps *tables, const Py_buffer *firsts,
                    int method) {
    const Py_ssize_t *sides = out->shape + 1;
    if (array->kind == KINDS || array->view.ndim != 3 || out->readonly || !PyBuffer_IsContiguous(out, 'C') ||
        firsts->len != 3 * 8 * out->shape[0])
        return malformed();
    double *line = PyMem_Malloc(7 * sizeof(double) * array->view.shape[2]);
    if (!line) return PyErr_NoMemory(), -1;
    bool fits = true;
    for (Py_ssize_t patch = 0; fits && patch < out->shape[0]; patch++) {
        Stretches axes[3];
        for (int axis = 0; fits && axis < 3; axis++) {
            int64_t first = ((const int64_t *)firsts->buf)[3 * patch + axis];
            fits = cut_axis(&axes[axis], &tables[axis], first, sides[axis], array->view.shape[axis], method);
        }
        double *cells = (double *)out->buf + patch * sides[0] * sides[1] * sides[2];
        if (fits) resample_patch(array, axes, sides, method, line, cells);
    }
    PyMem_Free(line);
    return fits ? 0 : malformed();
}

PyObject *py_resample_patches(PyObject *module, PyObject *args) {
    PyObject *given, *room;
    Overlaps tables[3];
    Py_buffer firsts;
    Array array = {0}, out = {0};
    int method;
#define TABLE(axis) &tables[axis].elements, &tables[axis].weights, &tables[axis].starts
    if (!PyArg_ParseTuple(args, "OO((y*y*y*)(y*y*y*)(y*y*y*))y*i", &given, &room, TABLE(0), TABLE(1), TABLE(2), &firsts,
                          &method))
        return NULL;
    int failed = array_open(&array, given) || array_open_as(&out, room, F8, 4, -1) ||
                 resample(&array, &out.view, tables, &firsts, method);
    for (Overlaps *it = tables; it < tables + 3; it++)
        PyBuffer_Release(&it->elements), PyBuffer_Release(&it->weights), PyBuffer_Release(&it->starts);
    PyBuffer_Release(&firsts), PyBuffer_Release(&array.view), PyBuffer_Release(&out.view);
    return failed ? NULL : Py_NewRef(Py_None);
}
