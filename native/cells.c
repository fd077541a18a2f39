/* Triangles and quadrilaterals: their sizes, an index of them, and the one that holds a point.
 *
 * livesteer/model/topology.py states the rule for points on edges, and makes every array that is given here. A triangle
 * among quadrilaterals repeats its last corner.
 *
 * The index is a packed tree of boxes over the cells in the order of a Hilbert curve. Its size and depth depend only on
 * the number of cells, however the mesh is graded. A leaf has a sketch of each of its cells, in 16 bits. These settle
 * nearly all samples, eight cells at a time, so the mesh itself is seldom read.
 */
#include "cells.h"

#define FAN 8
#define ALL ((1 << FAN) - 1)
#define DEPTH_MAX 12
#define QUEUE 128        /* leaves whose memory is asked for together, before any is tested */
#define AHEAD 16         /* cells whose memory is asked for before it is needed */
#define TICKS 16000      /* across a leaf's box */
#define NUDGE 0x1p-40    /* These are shares of the domain's largest coordinate. */
#define ROUNDED_BY 0x1p-48
#define SLOPE 0.7548776662466927 /* of the nudge. No mesh generator favours this direction. */

typedef struct {
    double x, y;
} Vertex;

typedef struct {
    const int32_t *connectivity;
    const Vertex *vertices;
    int64_t cells, count, width;
} Topology;

typedef struct {
    Vertex at[4];
    int sides;
} Cell;

/* The boxes of a node's children, in the square that the rank's cells fill. */
typedef struct {
    float low[2][FAN], high[2][FAN];
} Node;

/* One corner of each of a leaf's sketches, as y above x. A sketch runs anticlockwise. */
typedef struct {
    int32_t at[FAN];
} Corners;

/* The arrays of one call. */
typedef struct {
    Array arrays[10];
    int count;
} Held;

/* An array in C order, of so many items unless that is negative. NULL if this or any before it has failed. */
static void *hold(Held *held, PyObject *object, Kind kind, int64_t items, int64_t *found) {
    Array *array = &held->arrays[held->count];
    if (PyErr_Occurred() || array_open(array, object)) return NULL;
    held->count++;
    int64_t size = array->view.len / array->view.itemsize;
    if (array->kind != kind || !PyBuffer_IsContiguous(&array->view, 'C') || (items >= 0 && size != items))
        return malformed(), NULL;
    if (found) *found = size;
    return array->view.buf;
}

static PyObject *let_go(Held *held, int64_t result) {
    while (held->count) PyBuffer_Release(&held->arrays[--held->count].view);
    return PyErr_Occurred() ? NULL : PyLong_FromLongLong(result);
}

static Topology topology_of(Held *held, PyObject *connectivity, PyObject *coordset) {
    Topology it = {0};
    it.vertices = hold(held, coordset, F8, -1, &it.count);
    it.connectivity = hold(held, connectivity, I4, -1, NULL);
    if (PyErr_Occurred()) return it;
    const Py_buffer *view = &held->arrays[held->count - 1].view;
    if (view->ndim != 2 || view->shape[1] < 3 || view->shape[1] > 4 || (view->shape[0] && it.count < 2))
        return malformed(), it;
    it.cells = view->shape[0], it.width = view->shape[1], it.count /= 2;
    return it;
}

INLINE int64_t within(int32_t index, int64_t count) { return (uint32_t)index < count ? index : 0; }

INLINE const int32_t *corners_of(const Topology *topology, int32_t row) {
    return topology->connectivity + within(row, topology->cells) * topology->width;
}

INLINE Cell cell_of(const Topology *topology, int32_t row) {
    const int32_t *corners = corners_of(topology, row);
    const Vertex *at = topology->vertices;
    int64_t count = topology->count, last = corners[topology->width - 1];
    return (Cell){{at[within(corners[0], count)], at[within(corners[1], count)], at[within(corners[2], count)],
                   at[within(last, count)]},
                  last == corners[2] ? 3 : 4};
}

INLINE void ask_ahead(const Topology *topology, int32_t soon, int32_t later) {
    __builtin_prefetch(corners_of(topology, later));
    for (int at = 0; at < 3; at++) __builtin_prefetch(topology->vertices + corners_of(topology, soon)[at]);
}

INLINE double lower(double a, double b) { return a < b ? a : b; }
INLINE double higher(double a, double b) { return a > b ? a : b; }
INLINE Vertex minus(Vertex a, Vertex b) { return (Vertex){a.x - b.x, a.y - b.y}; }
INLINE double cross(Vertex a, Vertex b) { return a.x * b.y - a.y * b.x; }
INLINE double length(Vertex a) { return fabs(a.x) + fabs(a.y); }

/* Positive if the corners run anticlockwise. */
INLINE double area_of(const Cell *cell) {
    return cross(minus(cell->at[2], cell->at[0]), minus(cell->at[3], cell->at[1])) / 2;
}

/* The same for the triangle that a quadrilateral's corner makes with its two neighbours. */
INLINE double corner_area(const Cell *cell, int at) {
    return cross(minus(cell->at[(at + 1) % 4], cell->at[at]), minus(cell->at[(at + 3) % 4], cell->at[at])) / 2;
}

INLINE double mean_of(int sides, double a, double b, double c, double d) {
    if (sides == 4) return ((a + c) + (b + d)) / 4;
    return (lower(lower(a, b), c) + higher(lower(a, b), lower(higher(a, b), c)) + higher(higher(a, b), c)) / 3;
}

/* The same to the last bit whichever corner comes first, so that a ghost is in just the regions that its owner is. */
INLINE Vertex centre_of(const Cell *cell) {
    const Vertex *at = cell->at;
    return (Vertex){mean_of(cell->sides, at[0].x, at[1].x, at[2].x, at[3].x),
                    mean_of(cell->sides, at[0].y, at[1].y, at[2].y, at[3].y)};
}

INLINE void bounds_of(const Cell *cell, Vertex *low, Vertex *high) {
    *low = *high = cell->at[0];
    for (int at = 1; at < 4; at++) {
        *low = (Vertex){lower(low->x, cell->at[at].x), lower(low->y, cell->at[at].y)};
        *high = (Vertex){higher(high->x, cell->at[at].x), higher(high->y, cell->at[at].y)};
    }
}

INLINE int64_t slot_of(double at, int64_t count) { return at >= count - 1 ? count - 1 : at > 0 ? (int64_t)at : 0; }

/* Marks the tiles that the chosen cells touch. Returns the first quadrilateral that isn't convex, or -1. */
PyObject *py_survey_cells(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *choice, *cover;
    Vertex from, to;
    if (!PyArg_ParseTuple(args, "OOO(dddd)O", &connectivity, &coordset, &choice, &from.x, &from.y, &to.x, &to.y, &cover))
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
 * each that arrives. These cancel except on the rim. */
PyObject *py_sum_edges(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *choice, *out;
    if (!PyArg_ParseTuple(args, "OOOO", &connectivity, &coordset, &choice, &out)) return NULL;
    Held held = {0};
    Topology topology = topology_of(&held, connectivity, coordset);
    const uint8_t *chosen = hold(&held, choice, U1, topology.cells, NULL);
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

/* ---- The index ---- */

/* By the curve's turn and four bits each of x and y: its next turn, above eight bits of distance along it. */
static void lay_curve(uint16_t curve[1024]) {
    for (int entry = 0; entry < 1024; entry++) {
        int swapped = entry >> 8 & 1, flipped = entry >> 9, distance = 0;
        for (int bit = 3; bit >= 0; bit--) {
            int x = (entry >> (swapped ? bit : bit + 4) & 1) ^ flipped;
            int y = (entry >> (swapped ? bit + 4 : bit) & 1) ^ flipped;
            distance = distance << 2 | ((3 * x) ^ y);
            if (!y) swapped ^= 1, flipped ^= x;
        }
        curve[entry] = flipped << 9 | swapped << 8 | distance;
    }
}

/* Puts above the low `bits` of each row its cell's distance along the curve, so that sorting orders the rows. */
PyObject *py_key_cells(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *rows;
    Vertex origin;
    double side;
    int bits;
    if (!PyArg_ParseTuple(args, "OO(ddd)iO", &connectivity, &coordset, &origin.x, &origin.y, &side, &bits, &rows))
        return NULL;
    Held held = {0};
    int64_t count = 0;
    Topology topology = topology_of(&held, connectivity, coordset);
    uint64_t *keys = hold(&held, rows, U8, -1, &count);
    uint16_t curve[1024];
    lay_curve(curve);
    double density = 0x1p24 / side / 2;
    Py_BEGIN_ALLOW_THREADS;
    for (int64_t at = 0; topology.cells && at < count; at++) {
        Cell cell = cell_of(&topology, keys[at]);
        Vertex low, high;
        bounds_of(&cell, &low, &high);
        uint64_t x = slot_of((low.x + high.x - 2 * origin.x) * density, 1 << 24);
        uint64_t y = slot_of((low.y + high.y - 2 * origin.y) * density, 1 << 24), distance = 0, entry = 0;
        for (int shift = 20; shift >= 0; shift -= 4) {
            entry = curve[(entry & 0x300) | (x >> shift & 15) << 4 | (y >> shift & 15)];
            distance = distance << 8 | (entry & 255);
        }
        keys[at] |= distance << 16 >> bits << bits;
    }
    Py_END_ALLOW_THREADS;
    return let_go(&held, 0);
}

typedef struct {
    Topology topology;
    Vertex origin;
    double side, scale;
    int32_t *order;
    Corners *sketches;
    Node *nodes;
    int64_t count, firsts[DEPTH_MAX + 1]; /* each level's first node, from the leaves up */
    int depth;
} Index;

static Index index_of(Held *held, PyObject *given) {
    PyObject *connectivity, *coordset, *order, *sketches, *nodes;
    Index it = {0};
    if (!PyArg_ParseTuple(given, "OO(ddd)dOOO", &connectivity, &coordset, &it.origin.x, &it.origin.y, &it.side,
                          &it.scale, &order, &sketches, &nodes))
        return it;
    it.topology = topology_of(held, connectivity, coordset);
    it.order = hold(held, order, I4, -1, &it.count);
    if (!PyErr_Occurred() && (!it.count || it.count > least(it.topology.cells, INT32_MAX))) malformed();
    if (PyErr_Occurred()) return it;
    int64_t leaves = (it.count + FAN - 1) / FAN;
    it.sketches = hold(held, sketches, I4, leaves * it.topology.width * FAN, NULL);
    for (int64_t count = leaves; count > 1 || !it.depth; it.depth++)
        it.firsts[it.depth + 1] = it.firsts[it.depth] + (count = (count + FAN - 1) / FAN);
    it.nodes = hold(held, nodes, F4, it.firsts[it.depth] * 4 * FAN, NULL);
    return it;
}

INLINE int64_t children_of(const Index *index, int level) {
    return level ? index->firsts[level] - index->firsts[level - 1] : (index->count + FAN - 1) / FAN;
}

/* By which boxes are widened, for points that are only near a cell and for arithmetic in 32 bits. */
INLINE double margin_of(const Index *index) { return 0x1p-19 + 16 * NUDGE * index->scale / index->side; }

/* How places are counted in a leaf: in ticks from the low corner of its box. */
typedef struct {
    Vertex start, pace;
} Ticks;

INLINE Ticks ticks_of(const Index *index, uint32_t leaf) {
    const Node *node = &index->nodes[leaf / FAN];
    Vertex low = {node->low[0][leaf % FAN], node->low[1][leaf % FAN]};
    Vertex size = minus((Vertex){node->high[0][leaf % FAN], node->high[1][leaf % FAN]}, low);
    return (Ticks){{index->origin.x + low.x * index->side, index->origin.y + low.y * index->side},
                   {TICKS / (size.x * index->side), TICKS / (size.y * index->side)}};
}

INLINE void set_box(const Index *index, int level, int64_t child, Vertex low, Vertex high) {
    Node *node = &index->nodes[index->firsts[level] + child / FAN];
    node->low[0][child % FAN] = low.x, node->low[1][child % FAN] = low.y;
    node->high[0][child % FAN] = high.x, node->high[1][child % FAN] = high.y;
}

INLINE void widen(Vertex *low, Vertex *high, Vertex from, Vertex to) {
    *low = (Vertex){lower(low->x, from.x), lower(low->y, from.y)};
    *high = (Vertex){higher(high->x, to.x), higher(high->y, to.y)};
}

/* A cell that rounding has bent or flattened is sketched by a triangle round it, and its row is stored inverted. */
static void fill_leaf(const Index *index, int64_t leaf) {
    Cell cells[FAN];
    Vertex low = {INFINITY, INFINITY}, high = {-INFINITY, -INFINITY};
    int count = least(index->count - leaf * FAN, FAN), width = index->topology.width;
    int32_t *rows = index->order + leaf * FAN;
    for (int it = 0; it < count; it++) {
        cells[it] = cell_of(&index->topology, rows[it]);
        for (int at = 0; at < 4; at++) widen(&low, &high, cells[it].at[at], cells[it].at[at]);
    }
    double margin = margin_of(index), density = 1 / index->side;
    low = minus(low, index->origin), high = minus(high, index->origin);
    set_box(index, 0, leaf, (Vertex){low.x * density - margin, low.y * density - margin},
            (Vertex){high.x * density + margin, high.y * density + margin});
    Ticks ticks = ticks_of(index, leaf);
    for (int it = 0; it < count; it++) {
        Cell cell = cells[it];
        for (int at = 0; at < 4; at++) {
            Vertex off = minus(cell.at[at], ticks.start);
            cell.at[at] = (Vertex){(int)(off.x * ticks.pace.x + 0.5), (int)(off.y * ticks.pace.y + 0.5)};
        }
        double area = area_of(&cell);
        bool is_convex = area != 0;
        for (int at = 0; cell.sides == 4 && at < 4; at++) is_convex &= area * corner_area(&cell, at) > 0;
        if (!is_convex) {
            bounds_of(&cell, &low, &high);
            Vertex top = {low.x, 2 * high.y - low.y + 1};
            cell = (Cell){{low, {2 * high.x - low.x + 1, low.y}, top, top}}, area = 1, rows[it] = ~rows[it];
        }
        for (int at = 0; at < width; at++) {
            Corners *corners = index->sketches + leaf * width + (area > 0 ? at : width - 1 - at);
            corners->at[it] = (int32_t)cell.at[at].y << 16 | (int32_t)cell.at[at].x;
        }
    }
}

PyObject *py_index_cells(PyObject *module, PyObject *args) {
    Held held = {0};
    Index index = index_of(&held, args);
    Py_BEGIN_ALLOW_THREADS;
    for (int64_t leaf = 0; index.nodes && leaf < children_of(&index, 0); leaf++) {
        for (int64_t at = (leaf + 1) * FAN; at < least((leaf + 2) * FAN, index.count - AHEAD); at++)
            ask_ahead(&index.topology, index.order[at], index.order[at + AHEAD]);
        fill_leaf(&index, leaf);
    }
    for (int level = 1; index.nodes && level < index.depth; level++)
        for (int64_t child = 0; child < children_of(&index, level); child++) {
            const Node *it = &index.nodes[index.firsts[level - 1] + child];
            Vertex low = {INFINITY, INFINITY}, high = {-INFINITY, -INFINITY};
            for (int at = 0; at < least(children_of(&index, level - 1) - child * FAN, FAN); at++)
                widen(&low, &high, (Vertex){it->low[0][at], it->low[1][at]},
                      (Vertex){it->high[0][at], it->high[1][at]});
            set_box(&index, level, child, low, high);
        }
    Py_END_ALLOW_THREADS;
    return let_go(&held, 0);
}

/* ---- Finding the cells under a grid of samples ---- */

enum { UNCLAIMED, FIRM, NEAR };

typedef struct {
    const double *at; /* evenly spaced, and rising */
    int32_t count, together; /* Samples that the boxes can't tell apart all go together, as one. */
    float start, pace, slots;
} Ruler;

typedef struct {
    int32_t leaf, first[2], end[2];
    float doubt; /* In ticks. A sketch is out by half of one, and the rule for edges reaches a little further. */
    Ticks ticks;
} Candidate;

typedef struct {
    const Index *index;
    Ruler rulers[2];
    int32_t *rows;
    uint8_t *claims;
    int64_t overlaps, queued;
    Candidate queue[QUEUE + FAN];
} Search;

static Ruler ruler_of(const Index *index, const double *at, int32_t count, double origin) {
    double span = (at[count - 1] - at[0]) / index->side;
    bool apart = span > 0x1p-21 + NUDGE * index->scale / index->side;
    return (Ruler){
        at, count, apart ? 1 : count, (at[0] - origin) / index->side, apart ? (count - 1) / span : 1, apart ? count : 1};
}

static bool is_later(const Topology *topology, const Cell *cell, int32_t other) {
    Cell that = cell_of(topology, other);
    Vertex a = centre_of(cell), b = centre_of(&that);
    return a.y > b.y || (a.y == b.y && a.x > b.x);
}

/* The exact test, for a sample that a cell's sketch leaves in doubt. */
static __attribute__((noinline, cold)) void claim(Search *search, int32_t row, int32_t i, int32_t j) {
    double nudge = NUDGE * search->index->scale, rounding = ROUNDED_BY * search->index->scale;
    Vertex at = {search->rulers[0].at[i] + nudge, search->rulers[1].at[j] + SLOPE * nudge}, low, high;
    Cell cell = cell_of(&search->index->topology, row);
    double area = area_of(&cell), sign = copysign(1, area);
    bool firm = true, near = area != 0;
    for (int side = 0; side < 4; side++) {
        Vertex edge = minus(cell.at[(side + 1) % 4], cell.at[side]);
        double depth = sign * cross(edge, minus(at, cell.at[side]));
        firm &= depth >= rounding * length(edge), near &= depth >= -2 * nudge * length(edge);
    }
    if (!near) return;
    int64_t sample = (int64_t)j * search->rulers[0].count + i;
    uint8_t before = search->claims[sample];
    if (firm) {
        search->overlaps += before == FIRM;
    } else { /* Beyond a sharp corner, a point may be near every side's line and yet far from the cell. */
        bounds_of(&cell, &low, &high);
        if (higher(higher(low.x - at.x, at.x - high.x), higher(low.y - at.y, at.y - high.y)) > 2 * nudge ||
            before == FIRM || (before && !is_later(&search->index->topology, &cell, search->rows[sample])))
            return;
    }
    search->rows[sample] = row, search->claims[sample] = firm ? FIRM : NEAR;
}

/* One number for each cell of a leaf. */
typedef float Floats __attribute__((vector_size(4 * FAN)));
typedef int32_t Ints __attribute__((vector_size(4 * FAN)));
typedef float Four __attribute__((vector_size(16)));

INLINE unsigned signs_of(const Ints *it) {
#ifdef __SSE2__
    return __builtin_ia32_movmskps(LOAD(Four, it)) | __builtin_ia32_movmskps(LOAD(Four, (Four *)it + 1)) << 4;
#else
    unsigned signs = 0;
    for (int at = 0; at < FAN; at++) signs |= ((*it)[at] < 0) << at;
    return signs;
#endif
}

/* How far a place lies inside one side of each sketch is `run * y - rise * x + base`. It is in doubt within `band`. */
typedef struct {
    Floats run, rise, base, band;
} Side;

INLINE void sides_of(const Corners *corners, int count, float doubt, Side sides[4]) {
    Floats x[4], y[4];
    for (int at = 0; at < count; at++) {
        Ints both = LOAD(Ints, corners + at);
        x[at] = __builtin_convertvector(both & 0xffff, Floats), y[at] = __builtin_convertvector(both >> 16, Floats);
    }
    for (int at = 0; at < count; at++) {
        Floats run = x[(at + 1) % count] - x[at], rise = y[(at + 1) % count] - y[at];
        Floats length = (Floats)((Ints)run & INT32_MAX) + (Floats)((Ints)rise & INT32_MAX);
        sides[at] = (Side){run, rise, rise * x[at] - run * y[at], doubt * length};
    }
}

/* A bit for each sketch that a place may be in, and above those one for each that it isn't surely in. */
INLINE unsigned met_at(const Side *sides, int count, float x, float y) {
    Ints not_within = {0}, beyond = {0};
    for (int at = 0; at < count; at++) {
        Floats depth = sides[at].run * y + sides[at].base - sides[at].rise * x;
        not_within |= (Ints)(depth - sides[at].band), beyond |= (Ints)(depth + sides[at].band);
    }
    return signs_of(&not_within) << FAN | (signs_of(&beyond) ^ ALL);
}

typedef struct {
    int32_t leaf, i, j, sketches; /* Until it has been tested, its leaf is a place in the queue. */
} Hit;

INLINE void settle(Search *search, Hit hit) {
    for (unsigned near = hit.sketches & ALL; near; near &= near - 1) {
        int64_t at = __builtin_ctz(near), place = (int64_t)hit.leaf * FAN + at;
        if (place >= search->index->count) return;
        int64_t row = search->index->order[place], sample = (int64_t)hit.j * search->rulers[0].count + hit.i;
        if (row < 0 || hit.sketches >> (FAN + at) & 1) {
            claim(search, row < 0 ? ~row : row, hit.i, hit.j);
            continue;
        }
        search->overlaps += search->claims[sample] == FIRM;
        search->rows[sample] = row, search->claims[sample] = FIRM;
    }
}

/* Leaves that have few samples all go through one loop with no branch, since loops of their own would be
 * mispredicted. */
INLINE void search_leaves(Search *search, int width) {
    const Index *index = search->index;
    const double *xs = search->rulers[0].at, *ys = search->rulers[1].at;
    Side sides[4];
    Hit hits[(QUEUE + FAN) * 4 + 1], *end = hits, *found = hits;
    for (int32_t at = 0; at < search->queued; at++) {
        Candidate *it = search->queue + at;
        Ticks ticks = it->ticks = ticks_of(index, it->leaf);
        it->doubt = 1 + 16 * NUDGE * index->scale * higher(ticks.pace.x, ticks.pace.y);
        int32_t left = it->first[0], bottom = it->first[1], wide = it->end[0] - left, high = it->end[1] - bottom;
        if (((wide - 1) | (high - 1)) < 2) {
            for (int j = 0; j < 2; j++)
                for (int i = 0; i < 2; i++) *end = (Hit){at, left + i, bottom + j}, end += (i < wide) & (j < high);
            continue;
        }
        sides_of(index->sketches + (int64_t)it->leaf * width, width, it->doubt, sides);
        for (int32_t j = bottom; j < bottom + high; j++) {
            float y = (ys[j] - ticks.start.y) * ticks.pace.y;
            for (int32_t i = left; i < left + wide; i++)
                settle(search, (Hit){it->leaf, i, j, met_at(sides, width, (xs[i] - ticks.start.x) * ticks.pace.x, y)});
        }
    }
    for (const Hit *hit = hits; hit < end; hit++) {
        const Candidate *it = search->queue + hit->leaf;
        sides_of(index->sketches + (int64_t)it->leaf * width, width, it->doubt, sides);
        Vertex off = minus((Vertex){xs[hit->i], ys[hit->j]}, it->ticks.start);
        unsigned met = met_at(sides, width, off.x * it->ticks.pace.x, off.y * it->ticks.pace.y);
        *found = (Hit){it->leaf, hit->i, hit->j, met}, found += (met & ALL) != 0;
    }
    for (const Hit *hit = hits; hit < found; hit++) settle(search, *hit);
    search->queued = 0;
}

FOR_EACH_CPU static void drain(Search *search) {
    search->index->topology.width == 3 ? search_leaves(search, 3) : search_leaves(search, 4);
}

/* How many samples lie before each of a node's edges. */
INLINE void samples_before(const Ruler *ruler, const float *restrict edges, int32_t *restrict counts) {
    float start = ruler->start, pace = ruler->pace, slots = ruler->slots;
#ifdef __SSE2__
    for (int at = 0; at < FAN; at += 4) {
        Four count = __builtin_ia32_maxps((LOAD(Four, edges + at) - start) * pace + 1, (Four){0});
        __auto_type whole = __builtin_ia32_cvttps2dq(__builtin_ia32_minps(count, (Four){0} + slots));
        memcpy(counts + at, &whole, sizeof whole);
    }
#else
    for (int at = 0; at < FAN; at++) counts[at] = fminf(fmaxf((edges[at] - start) * pace + 1, 0), slots);
#endif
}

static void descend(Search *search, int level, int64_t number) {
    const Index *index = search->index;
    const Node *node = &index->nodes[index->firsts[level] + number];
    int32_t first[2][FAN], end[2][FAN], across = search->rulers[0].together, up = search->rulers[1].together;
    unsigned met = 0;
    for (int axis = 0; axis < 2; axis++) {
        samples_before(&search->rulers[axis], node->low[axis], first[axis]);
        samples_before(&search->rulers[axis], node->high[axis], end[axis]);
    }
    for (int at = 0; at < FAN; at++) met |= ((first[0][at] < end[0][at]) & (first[1][at] < end[1][at])) << at;
    for (met &= (1u << least(children_of(index, level) - number * FAN, FAN)) - 1; met; met &= met - 1) {
        int at = __builtin_ctz(met);
        int64_t child = number * FAN + at;
        if (level) {
            descend(search, level - 1, child);
            continue;
        }
        search->queue[search->queued++] =
            (Candidate){child, {first[0][at] * across, first[1][at] * up}, {end[0][at] * across, end[1][at] * up}};
        const Corners *corners = index->sketches + child * index->topology.width;
        __builtin_prefetch(corners), __builtin_prefetch(corners + 2), __builtin_prefetch(index->order + child * FAN);
    }
    if (search->queued >= QUEUE) drain(search);
}

/* The samples are every x with every y, or else each x with its own y. Returns how many lie firmly in two cells. */
PyObject *py_locate(PyObject *module, PyObject *args) {
    PyObject *given, *across, *up, *found, *claimed;
    int is_grid;
    if (!PyArg_ParseTuple(args, "O!OOpOO", &PyTuple_Type, &given, &across, &up, &is_grid, &found, &claimed)) return NULL;
    Held held = {0};
    Index index = index_of(&held, given);
    int64_t columns = 0, lines = 0;
    const double *xs = hold(&held, across, F8, -1, &columns), *ys = hold(&held, up, F8, is_grid ? -1 : columns, &lines);
    int64_t count = is_grid ? columns * lines : columns;
    int32_t *rows = hold(&held, found, I4, count, NULL);
    uint8_t *claims = hold(&held, claimed, U1, count, NULL);
    Search search = {&index};
    Py_BEGIN_ALLOW_THREADS;
    for (int64_t at = 0; claims && at < (is_grid ? count > 0 : count); at++) {
        search.rulers[0] = ruler_of(&index, xs + at, is_grid ? columns : 1, index.origin.x);
        search.rulers[1] = ruler_of(&index, ys + at, is_grid ? lines : 1, index.origin.y);
        search.rows = rows + at, search.claims = claims + at;
        descend(&search, index.depth - 1, 0);
        drain(&search);
    }
    Py_END_ALLOW_THREADS;
    return let_go(&held, search.overlaps);
}

/* ---- Values between vertices ---- */

/* Each corner's share in the value at a point: linear in a triangle, and bilinear in a quadrilateral. */
INLINE void shares_at(const Cell *cell, Vertex at, double shares[4]) {
    Vertex a = minus(cell->at[0], at), b = minus(cell->at[1], at), c = minus(cell->at[2], at);
    if (cell->sides == 3) {
        shares[0] = cross(b, c), shares[1] = cross(c, a), shares[2] = cross(a, b), shares[3] = 0;
        double total = shares[0] + shares[1] + shares[2];
        for (int corner = 0; corner < 3; corner++) shares[corner] = total ? shares[corner] / total : 1.0 / 3;
        return;
    }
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

/* Writes the corners of each point's cell, beginning with the one that has the greatest share, and the others' shares.
 * The points are numbered as for `locate`. */
PyObject *py_share_corners(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *numbers, *cells, *across, *up, *named, *out;
    int is_grid;
    if (!PyArg_ParseTuple(args, "OOOOOOpOO", &connectivity, &coordset, &numbers, &cells, &across, &up, &is_grid, &named,
                          &out))
        return NULL;
    Held held = {0};
    Topology topology = topology_of(&held, connectivity, coordset);
    int64_t count = 0, columns = 0, lines = 0, width = topology.width;
    const int64_t *samples = hold(&held, numbers, I8, -1, &count), *rows = hold(&held, cells, I8, count, NULL);
    const double *xs = hold(&held, across, F8, -1, &columns), *ys = hold(&held, up, F8, -1, &lines);
    int32_t *own = hold(&held, named, I4, count * width, NULL);
    if (!PyErr_Occurred() && count && !(columns && lines && topology.cells)) malformed();
    double *others = hold(&held, out, F8, count * (width - 1), NULL), shares[4];
    for (int64_t it = 0; others && it < count; it++, own += width, others += width - 1) {
        ask_ahead(&topology, rows[least(it + AHEAD, count - 1)], rows[least(it + 2 * AHEAD, count - 1)]);
        uint32_t sample = samples[it], j = is_grid ? sample / (uint32_t)columns : sample, best = 0;
        Cell cell = cell_of(&topology, rows[it]);
        Vertex point = {xs[within(is_grid ? sample - j * columns : j, columns)], ys[within(j, lines)]};
        shares_at(&cell, point, shares);
        double most = higher(higher(shares[0], shares[1]), higher(shares[2], shares[3]));
        for (int at = 0, is_later = 1; at < width - 1; at++) best += is_later &= shares[at] < most;
        const int32_t *corners = corners_of(&topology, rows[it]);
        own[0] = corners[best];
        for (int at = 1; at < width; at++) {
            int from = at & -(at != best);
            own[at] = corners[from], others[at - 1] = shares[from];
        }
    }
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
