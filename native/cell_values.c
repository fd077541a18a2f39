/* The values of samples in triangles and quadrilaterals: read, interpolated between vertices, and rounded. */
#include "cell_shapes.h"

#define BLOCK 256 /* points whose cells are read together, so that the reads overlap */

/* Each corner's share in the value at a point of a quadrilateral, in which values are bilinear. */
INLINE void bilinear_shares(const Cell *cell, Vertex at, double shares[4]) {
    Vertex a = minus(cell->at[0], at);
    Vertex along = minus(cell->at[1], cell->at[0]), up = minus(cell->at[3], cell->at[0]);
    Vertex twist = minus(minus(cell->at[2], cell->at[1]), up);
    double u = 0.5, v = 0.5, moved = 1;
    for (int turn = 0; turn < 50 && moved > 1e-9; turn++) { /* Newton's method */
        Vertex du = {along.x + v * twist.x, along.y + v * twist.y}, dv = {up.x + u * twist.x, up.y + u * twist.y};
        Vertex off = {a.x + u * du.x + v * up.x, a.y + u * du.y + v * up.y};
        double jacobian = cross(du, dv);
        if (!jacobian) break;
        Vertex step = {cross(off, dv) / jacobian, cross(du, off) / jacobian};
        Vertex next = {higher(lower(u - step.x, 1), 0), higher(lower(v - step.y, 1), 0)};
        moved = length(minus(next, (Vertex){u, v})), u = next.x, v = next.y;
    }
    for (int corner = 0; corner < 4; corner++)
        if (!length(minus(cell->at[corner], at))) u = corner == 1 || corner == 2, v = corner > 1;
    shares[0] = (1 - u) * (1 - v), shares[1] = u * (1 - v), shares[2] = u * v, shares[3] = (1 - u) * v;
}

/* The points that `locate` has found, with each near one as a run of its own. */
typedef struct {
    const uint32_t (*runs)[2];
    const int32_t *rows;
    const double *xs, *ys;
    int64_t run_count, count, columns, lines;
    int is_grid;
} Found;

/* Writes the corners of each point's cell, beginning with the one that has the greatest share, and the others' shares.
 * Each step has a loop of its own, which compilers can do on vectors. */
INLINE void share_block(Topology topology, int width, const int32_t *rows, const Vertex *points, int count,
                        int32_t *restrict own, double *restrict others) {
    int32_t corners[4][BLOCK];
    Vertex offs[3][BLOCK];
    double shares[4][BLOCK], totals[BLOCK];
    topology.width = width;
    for (int it = 0; it < count; it++) __builtin_prefetch(corners_of(&topology, rows[it]));
    for (int it = 0; it < count; it++)
        for (int at = 0; at < width; at++) {
            corners[at][it] = within(corners_of(&topology, rows[it])[at], topology.count);
            __builtin_prefetch(topology.vertices + corners[at][it]);
        }
    for (int it = 0; it < count; it++)
        for (int at = 0; at < 3; at++) offs[at][it] = minus(topology.vertices[corners[at][it]], points[it]);
    for (int it = 0; it < count; it++) { /* In a triangle, values are linear. */
        Vertex a = offs[0][it], b = offs[1][it], c = offs[2][it];
        double total = totals[it] = cross(b, c) + cross(c, a) + cross(a, b);
        shares[0][it] = cross(b, c) / total, shares[1][it] = cross(c, a) / total, shares[2][it] = cross(a, b) / total;
    }
    for (int it = 0; it < count; it++) {
        if (!totals[it]) shares[0][it] = shares[1][it] = shares[2][it] = 1.0 / 3;
        if (width == 3) continue;
        shares[3][it] = 0;
        if (corners[3][it] == corners[2][it]) continue;
        Cell cell = cell_of(&topology, rows[it]);
        double found[4];
        bilinear_shares(&cell, points[it], found);
        for (int at = 0; at < 4; at++) shares[at][it] = found[at];
    }
    for (int it = 0; it < count; it++) {
        double most = shares[0][it];
        int32_t best = 0, first = corners[0][it];
        for (int at = 1; at < width; at++) {
            int32_t is_more = -(shares[at][it] > most);
            best ^= (best ^ at) & is_more, first ^= (first ^ corners[at][it]) & is_more;
            most = higher(shares[at][it], most);
        }
        own[it * width] = first;
        for (int at = 1; at < width; at++) {
            int32_t corner = corners[at][it], displaced = corners[0][it];
            double share = shares[at][it], displaced_share = shares[0][it];
            own[it * width + at] = at == best ? displaced : corner;
            others[it * (width - 1) + at - 1] = at == best ? displaced_share : share;
        }
    }
}

FOR_EACH_CPU static void share_all_corners(Topology topology, Found found, int32_t *own, double *others) {
    Vertex points[BLOCK];
    int64_t run = 0, left = 0, i = 0, j = 0; /* The run has so many points left, from this column and line on. */
    for (int64_t done = 0; done < found.count; done += BLOCK) {
        int count = least(found.count - done, BLOCK);
        for (int it = 0; it < count; it++, left--) {
            if (!left && run < found.run_count) {
                uint32_t sample = found.runs[run][0];
                i = sample % found.columns, j = sample / found.columns, left = found.runs[run++][1] - sample;
            }
            points[it] = (Vertex){found.xs[i], found.ys[within(found.is_grid ? j : i, found.lines)]};
            if (++i == found.columns) i = 0, j++;
        }
        if (topology.width == 3)
            share_block(topology, 3, found.rows + done, points, count, own + 3 * done, others + 2 * done);
        else
            share_block(topology, 4, found.rows + done, points, count, own + 4 * done, others + 3 * done);
    }
}

PyObject *py_share_corners(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *runs, *rows, *across, *up, *named, *out;
    Found found = {0};
    if (!PyArg_ParseTuple(args, "OOOOOOpOO", &connectivity, &coordset, &runs, &rows, &across, &up, &found.is_grid,
                          &named, &out))
        return NULL;
    Held held = {0};
    Topology topology = topology_of(&held, connectivity, coordset);
    found.runs = hold(&held, runs, U4, -1, &found.run_count), found.run_count /= 2;
    found.rows = hold(&held, rows, I4, -1, &found.count);
    found.xs = hold(&held, across, F8, -1, &found.columns), found.ys = hold(&held, up, F8, -1, &found.lines);
    int32_t *own = hold(&held, named, I4, found.count * topology.width, NULL);
    if (!PyErr_Occurred() && found.count && !(found.columns && found.lines && topology.cells)) malformed();
    double *others = hold(&held, out, F8, found.count * (topology.width - 1), NULL);
    if (others && found.count) share_all_corners(topology, found, own, others);
    return let_go(&held, 0);
}

/* Adding to the nearest corner's value is exact at a vertex, and where the field is level. */
INLINE void blend(Kind kind, int width, const Py_buffer *values, const int32_t *corners, const double *shares,
                  int64_t count, double *to) {
    const char *base = values->buf;
    int64_t rows = values->shape[0], stride = values->strides[0];
    for (double *end = to + count; to < end; corners += width, shares += width - 1) {
        double at[4], sum = 0;
        for (int it = 0; it < width; it++) at[it] = load(kind, base + within(corners[it], rows) * stride);
        for (int it = 1; it < width; it++) sum += shares[it - 1] * (at[it] - at[0]);
        if (__builtin_expect(isnan(sum), 0)) { /* A corner with no share must not spoil the value. */
            sum = 0;
            for (int it = 1; it < width; it++)
                if (shares[it - 1]) sum += shares[it - 1] * (at[it] - (isinf(at[0]) ? 0 : at[0]));
        }
        *to++ = at[0] + sum;
    }
}

PyObject *py_blend(PyObject *module, PyObject *args) {
    PyObject *given, *chosen, *others, *out;
    if (!PyArg_ParseTuple(args, "OOOO", &given, &chosen, &others, &out)) return NULL;
    Held held = {0};
    const Array *values = held.arrays;
    if (array_open_as(held.arrays, given, KINDS, 1, -1)) return NULL;
    held.count++;
    int64_t count = 0, size = 0;
    double *to = hold(&held, out, F8, -1, &count);
    const int32_t *corners = hold(&held, chosen, I4, -1, &size);
    const double *shares = hold(&held, others, F8, size - count, NULL);
    if (PyErr_Occurred()) return let_go(&held, 0);
    if (!values->view.shape[0] || (size != 3 * count && size != 4 * count))
        malformed();
    else if (size == 3 * count && values->kind == F8)
        blend(F8, 3, &values->view, corners, shares, count, to);
    else if (size == 3 * count)
        blend(values->kind, 3, &values->view, corners, shares, count, to);
    else
        blend(values->kind, 4, &values->view, corners, shares, count, to);
    return let_go(&held, 0);
}

/* As NumPy's `take` for doubles, but that would first widen the rows in a new array. */
PyObject *py_take_rows(PyObject *module, PyObject *args) {
    PyObject *given, *chosen, *out;
    if (!PyArg_ParseTuple(args, "OOO", &given, &chosen, &out)) return NULL;
    Held held = {0};
    if (array_open_as(held.arrays, given, F8, 1, -1)) return NULL;
    const Py_buffer *values = &held.arrays[held.count++].view;
    const char *base = values->buf;
    int64_t count = 0, size = values->shape[0], stride = values->strides[0];
    const int32_t *rows = hold(&held, chosen, I4, -1, &count);
    if (!PyErr_Occurred() && count && !size) malformed();
    double *to = hold(&held, out, F8, count, NULL);
    for (int64_t it = 0; to && it < count; it++) {
        __builtin_prefetch(base + rows[least(it + BLOCK / 4, count - 1)] * stride);
        to[it] = LOAD(double, base + within(rows[it], size) * stride);
    }
    return let_go(&held, 0);
}

/* Any floats as a ROUNDED part. Its two blocks only count them. */
PyObject *py_round_values(PyObject *module, PyObject *args) {
    Py_buffer values;
    int exponent;
    if (!PyArg_ParseTuple(args, "y*i", &values, &exponent)) return NULL;
    size_t width = values.itemsize == 4 ? 4 : 8, count = values.len / width;
    Block blocks[2] = {{0, {1, 1}, {1 << 15, count >> 15}}, {0, {1, 1}, {count % (1 << 15), 1}}};
    SamplesHead head = {{sizeof head + sizeof blocks + count * width, SAMPLES}, 2};
    Output out = {0};
    if (!output_add(&out, &head, sizeof head) && !output_add(&out, blocks, sizeof blocks) &&
        !output_add(&out, values.buf, count * width))
        round_part(&out, 0, width, ldexp(1, exponent));
    PyBuffer_Release(&values);
    return output_finish(&out);
}
