/* A rank's triangles and quadrilaterals, as the kernels read them.
 *
 * livesteer/model/topology.py makes every array that is given to these. A triangle among quadrilaterals repeats its
 * last corner.
 */
#include "cells.h"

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

/* The arrays of one call. */
typedef struct {
    Array arrays[10];
    int count;
} Held;

/* An array in C order, of so many items unless that is negative. NULL if this or any before it has failed. */
static inline void *hold(Held *held, PyObject *object, Kind kind, int64_t items, int64_t *found) {
    Array *array = &held->arrays[held->count];
    if (PyErr_Occurred() || array_open(array, object)) return NULL;
    held->count++;
    int64_t size = array->view.len / array->view.itemsize;
    if (array->kind != kind || !PyBuffer_IsContiguous(&array->view, 'C') || (items >= 0 && size != items))
        return malformed(), NULL;
    if (found) *found = size;
    return array->view.buf;
}

static inline PyObject *let_go(Held *held, int64_t result) {
    while (held->count) PyBuffer_Release(&held->arrays[--held->count].view);
    return PyErr_Occurred() ? NULL : PyLong_FromLongLong(result);
}

static inline Topology topology_of(Held *held, PyObject *connectivity, PyObject *coordset) {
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
