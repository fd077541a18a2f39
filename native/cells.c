/* Triangles and quadrilaterals: their sizes, their outline, and what each takes of a raster. */
#include "cell_shapes.h"

/* Marks the tiles that the chosen cells touch. Returns the first quadrilateral that isn't convex, or -1. */
PyObject *py_survey_cells(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *choice, *cover;
    Vertex from, to;
    if (!PyArg_ParseTuple(args, "OOO(dddd)O", &connectivity, &coordset, &choice, &from.x, &from.y, &to.x, &to.y,
                          &cover))
        return NULL;
    Held held = {0};
    Topology topology = topology_of(&held, connectivity, coordset);
    const uint8_t *chosen = hold(&held, choice, U1, topology.cells, NULL);
    uint64_t *tiles = hold(&held, cover, U8, COVER_SIDE, NULL);
    if (PyErr_Occurred()) return let_go(&held, 0);
    Vertex density = {COVER_SIDE / (to.x - from.x), COVER_SIDE / (to.y - from.y)}, low, high;
    for (int64_t row = 0; row < topology.cells; row++) {
        if (!chosen[row]) continue;
        Cell cell = cell_of(&topology, row);
        bounds_of(&cell, &low, &high);
        for (int at = 0; cell.sides == 4 && at < 4; at++)
            if (copysign(1, area_of(&cell)) * corner_area(&cell, at) < -1e-6 * (high.x - low.x) * (high.y - low.y))
                return let_go(&held, row);
        low = minus(low, from), high = minus(high, from);
        uint64_t stripe =
            (2ull << slot_of(high.x * density.x, COVER_SIDE)) - (1ull << slot_of(low.x * density.x, COVER_SIDE));
        for (int64_t y = slot_of(low.y * density.y, COVER_SIDE); y <= slot_of(high.y * density.y, COVER_SIDE); y++)
            tiles[y] |= stripe;
    }
    return let_go(&held, -1);
}

PyObject *py_centre_cells(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *out;
    if (!PyArg_ParseTuple(args, "OOO", &connectivity, &coordset, &out)) return NULL;
    Held held = {0};
    Topology topology = topology_of(&held, connectivity, coordset);
    Vertex *centres = hold(&held, out, F8, 2 * topology.cells, NULL);
    for (int64_t row = 0; centres && row < topology.cells; row++) {
        Cell cell = cell_of(&topology, row);
        centres[row] = centre_of(&cell);
    }
    return let_go(&held, 0);
}

/* Adds each chosen cell's area to its weight, or to its corners' the integrals of their shape functions. */
PyObject *py_weigh_cells(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *choice, *out;
    int on_vertices;
    if (!PyArg_ParseTuple(args, "OOOpO", &connectivity, &coordset, &choice, &on_vertices, &out)) return NULL;
    Held held = {0};
    Topology topology = topology_of(&held, connectivity, coordset);
    const uint8_t *chosen = hold(&held, choice, U1, topology.cells, NULL);
    double *weights = hold(&held, out, F8, on_vertices ? topology.count : topology.cells, NULL);
    for (int64_t row = 0; weights && row < topology.cells; row++) {
        if (!chosen[row]) continue;
        Cell cell = cell_of(&topology, row);
        double area = area_of(&cell);
        if (!on_vertices) weights[row] = fabs(area);
        for (int at = 0; on_vertices && at < cell.sides; at++)
            weights[within(corners_of(&topology, row)[at], topology.count)] +=
                fabs(cell.sides == 3 ? area / 3 : (area + corner_area(&cell, at)) / 6);
    }
    return let_go(&held, 0);
}

/* At each vertex, adds a hash of each edge that leaves it anticlockwise round a chosen cell, and takes off one of
 * each that arrives. These cancel except on the rim. It then leaves chosen only the cells that touch the rim. */
PyObject *py_sum_edges(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *choice, *out;
    if (!PyArg_ParseTuple(args, "OOOO", &connectivity, &coordset, &choice, &out)) return NULL;
    Held held = {0};
    Topology topology = topology_of(&held, connectivity, coordset);
    uint8_t *chosen = hold(&held, choice, U1, topology.cells, NULL);
    uint64_t *sums = hold(&held, out, U8, topology.count, NULL);
    for (int64_t row = 0; sums && row < topology.cells; row++) {
        if (!chosen[row]) continue;
        Cell cell = cell_of(&topology, row);
        const int32_t *corners = corners_of(&topology, row);
        uint64_t sign = area_of(&cell) < 0 ? -1 : 1, from = within(corners[cell.sides - 1], topology.count);
        for (int at = 0; at < cell.sides; at++) {
            uint64_t to = within(corners[at], topology.count), hash = (from + to) * 0x9e3779b97f4a7c15;
            hash = sign * (hash ^ hash >> 29) * (hash | 1);
            sums[from] += hash, sums[to] -= hash, from = to;
        }
    }
    for (int64_t row = 0; sums && row < topology.cells; row++) {
        uint64_t any = 0;
        for (int at = 0; at < topology.width; at++) any |= sums[within(corners_of(&topology, row)[at], topology.count)];
        chosen[row] &= any != 0;
    }
    return let_go(&held, 0);
}

#define SIEVE_BITS 20

INLINE uint64_t hash_of(Vertex at) {
    double x = at.x + 0.0, y = at.y + 0.0; /* This makes the two zeros one. */
    uint64_t hash = LOAD(uint64_t, &x) ^ __builtin_bswap64(LOAD(uint64_t, &y));
    return (hash ^ hash >> 32) * 0x9e3779b97f4a7c15 >> (64 - SIEVE_BITS);
}

/* Leaves chosen the cells whose centres are among some places, and a few others. */
PyObject *py_sift_centres(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *choice, *wanted;
    if (!PyArg_ParseTuple(args, "OOOO", &connectivity, &coordset, &choice, &wanted)) return NULL;
    Held held = {0};
    Topology topology = topology_of(&held, connectivity, coordset);
    int64_t count = 0;
    const Vertex *places = hold(&held, wanted, F8, -1, &count);
    uint8_t *chosen = hold(&held, choice, U1, topology.cells, NULL), *sieve = PyMem_Calloc(1 << SIEVE_BITS >> 3, 1);
    if (!sieve) return PyErr_NoMemory(), let_go(&held, 0);
    for (int64_t at = 0; at < count / 2; at++) sieve[hash_of(places[at]) / 8] |= 1 << hash_of(places[at]) % 8;
    for (int64_t row = 0; chosen && row < topology.cells; row++) {
        Cell cell = cell_of(&topology, row);
        uint64_t hash = hash_of(centre_of(&cell));
        chosen[row] &= sieve[hash / 8] >> hash % 8;
    }
    PyMem_Free(sieve);
    return let_go(&held, 0);
}

/* ---- What each cell takes of a raster ---- */

#define SLIVER 1e-6 /* An overlap of less than this share of a cell and of an element is rounding. */

/* The elements' edges along one axis. Slot 0 lies before the first, and slot `count` after the last. */
typedef struct {
    const double *edges;
    int64_t count;
} Slots;

/* The part of a cell's side that is in one row of elements. */
typedef struct {
    double left, right, rise;
} Stretch;

INLINE int64_t slot_at(Slots slots, double at) {
    int64_t first = 0;
    for (int64_t count = slots.count + 1, half; (half = count / 2); count -= half)
        first += slots.edges[first + half - 1] <= at ? half : 0;
    return first;
}

INLINE int64_t element_in(Slots slots, int64_t slot) { return slot ? least(slot, slots.count - 1) - 1 : 0; }

/* Anticlockwise from the least corner, so that a ghost gets the same bits as its owner. */
static Cell in_standard_order(const Cell *cell) {
    Cell turned = *cell;
    int first = 0, sides = cell->sides, step = area_of(cell) < 0 ? sides - 1 : 1;
    for (int at = 1; at < sides; at++) {
        Vertex off = minus(cell->at[at], cell->at[first]);
        if (off.x < 0 || (off.x == 0 && off.y < 0)) first = at;
    }
    for (int at = 0; at < 4; at++) turned.at[at] = cell->at[(first + step * least(at, sides - 1)) % sides];
    return turned;
}

static int stretches_of(const Cell *cell, double bottom, double top, Stretch found[4]) {
    int count = 0;
    for (int side = 0; side < 4; side++) {
        Vertex a = cell->at[side], b = cell->at[(side + 1) % 4];
        double from = lower(higher(a.y, bottom), top), to = lower(higher(b.y, bottom), top);
        if (from == to) continue;
        double slope = (b.x - a.x) / (b.y - a.y), x0 = a.x + (from - a.y) * slope, x1 = a.x + (to - a.y) * slope;
        found[count++] = (Stretch){lower(x0, x1), higher(x0, x1), to - from};
    }
    return count;
}

/* The area of what they enclose to the right of `x`, by Green's theorem. */
INLINE double area_beyond(const Stretch *it, int count, double x) {
    double area = 0;
    for (const Stretch *end = it + count; it < end; it++)
        if (x <= it->left)
            area += it->rise * ((it->left - x) + (it->right - x));
        else if (x < it->right)
            area += it->rise * (it->right - x) * (it->right - x) / (it->right - it->left);
    return area / 2;
}

static void resample(const Cell *cell, const Array *values, Slots xs, Slots ys, int sign, double found[3]) {
    Vertex low, high, centre = centre_of(cell);
    bounds_of(cell, &low, &high);
    const Py_ssize_t *strides = values->view.strides;
    int64_t up = element_in(ys, slot_at(ys, centre.y)), across = element_in(xs, slot_at(xs, centre.x));
    int64_t best = up * (xs.count - 1) + across; /* A cell with no area is sampled. */
    double mean = load(values->kind, (char *)values->view.buf + up * strides[0] + across * strides[1]);
    double area = area_of(cell), shares[2] = {0}, sums[2] = {0}, lowest = INFINITY, highest = -INFINITY;
    for (int64_t j = slot_at(ys, low.y), last = slot_at(ys, high.y); area > 0 && j <= last; j++) {
        Stretch sides[4];
        int count = stretches_of(cell, j ? ys.edges[j - 1] : low.y, j < ys.count ? ys.edges[j] : high.y, sides);
        if (!count) continue;
        double left = INFINITY, right = -INFINITY;
        for (int at = 0; at < count; at++) left = lower(left, sides[at].left), right = higher(right, sides[at].right);
        up = element_in(ys, j);
        double element = (xs.edges[1] - xs.edges[0]) * (ys.edges[up + 1] - ys.edges[up]);
        double rest = area_beyond(sides, count, left), sliver = SLIVER * lower(1, element / area);
        for (int64_t i = slot_at(xs, left); left < right; i++) {
            left = i < xs.count ? xs.edges[i] : INFINITY;
            double after = area_beyond(sides, count, left), share = (rest - after) / area;
            bool inside = i && j && i < xs.count && j < ys.count;
            if (rest = after, share <= sliver) continue;
            if (shares[inside] += share, sign && !inside) continue;
            across = element_in(xs, i);
            double value = load(values->kind, (char *)values->view.buf + up * strides[0] + across * strides[1]);
            if (sign > 0 ? value > highest : value < lowest) best = up * (xs.count - 1) + across;
            sums[inside] += share * value, lowest = lower(lowest, value), highest = higher(highest, value);
        }
    }
    double total = shares[0] + shares[1];
    if (total) mean = lower(higher((sums[0] + sums[1]) / total, lowest), highest); /* whatever the rounding */
    found[0] = sign ? best : mean, found[1] = total ? sums[1] / total : 0, found[2] = total ? shares[1] / total : 0;
}

/* For each cell: its mean, or with a sign the number of its extreme element; its mean with zeros beyond the raster;
 * and the share of it that the raster covers. */
PyObject *py_resample_cells(PyObject *module, PyObject *args) {
    PyObject *corners, *coordset, *given, *across, *up, *out;
    int sign;
    if (!PyArg_ParseTuple(args, "OOOOOiO", &corners, &coordset, &given, &across, &up, &sign, &out)) return NULL;
    Held held = {0};
    if (array_open_as(held.arrays, given, KINDS, 2, -1)) return NULL;
    const Py_ssize_t *shape = held.arrays[held.count++].view.shape;
    Topology topology = topology_of(&held, corners, coordset);
    Slots xs = {hold(&held, across, F8, shape[1] + 1, NULL), shape[1] + 1};
    Slots ys = {hold(&held, up, F8, shape[0] + 1, NULL), shape[0] + 1};
    if (!PyErr_Occurred() && !(shape[0] && shape[1])) malformed();
    double *found = hold(&held, out, F8, 3 * topology.cells, NULL);
    for (int64_t row = 0; found && row < topology.cells; row++) {
        Cell cell = cell_of(&topology, row), turned = in_standard_order(&cell);
        resample(&turned, held.arrays, xs, ys, sign, found + 3 * row);
    }
    return let_go(&held, 0);
}
