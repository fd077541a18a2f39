/* One rank's points, in the order in which the solver holds them. */
#include "kernels.h"

typedef struct {
    Array ids, positions, keep;
} Points;

INLINE const char *row_of(const Array *array, Py_ssize_t row) {
    return (const char *)array->view.buf + row * array->view.strides[0];
}

static int points_open(Points *points, PyObject *ids, PyObject *positions, PyObject *keep) {
    *points = (Points){0};
    if (array_open_as(&points->ids, ids, I8, 1, -1)) return -1;
    Py_ssize_t count = points->ids.view.shape[0];
    if (array_open_as(&points->positions, positions, F8, 2, count) || array_open_as(&points->keep, keep, U1, 1, count))
        return -1;
    return points->positions.view.shape[1] < 2 || points->positions.view.shape[1] > 3 ? malformed() : 0;
}

static void points_close(Points *points) {
    PyBuffer_Release(&points->ids.view), PyBuffer_Release(&points->positions.view),
        PyBuffer_Release(&points->keep.view);
}

static Place place_of(const Points *points, Py_ssize_t row) {
    Place place = {{LOAD(int64_t, row_of(&points->ids, row))}};
    for (int axis = 0; axis < points->positions.view.shape[1]; axis++)
        place.key[1 + axis] = LOAD(int64_t, row_of(&points->positions, row) + axis * points->positions.view.strides[1]);
    return place;
}

INLINE void add_to(Pair *sum, double value, double rest) {
    double after = sum->value + value, taken = after - sum->value;
    sum->rest += (sum->value - (after - taken)) + (value - taken) + rest, sum->value = after;
}

#define RUN 256 /* Rows that are tried together, since most runs hold nothing that needs a look at each row. */

typedef double Two __attribute__((vector_size(16)));
typedef int64_t TwoFlags __attribute__((vector_size(16)));

/* Adds a run's doubles to the sums. It returns false, having added nothing, if any that counts is not finite. */
INLINE bool weigh_run(const char *values, const char *weights, const char *keep, Tally *tally) {
    Two sums[3][2] = {0};
    int count = keep ? 0 : RUN;
    for (int at = 0; keep && at < RUN; at++) count += keep[at] == KEPT;
    for (int row = 0; row < RUN; row += 4)
        for (int lane = 0, at = row; lane < 2; lane++, at += 2) {
            TwoFlags kept = keep ? (TwoFlags){-keep[at], -keep[at + 1]} : (TwoFlags){-1, -1};
            Two value = (Two)(LOAD(TwoFlags, values + 8 * at) & kept);
            Two weight = (Two)(LOAD(TwoFlags, weights + 8 * at) & kept);
            sums[0][lane] += value, sums[1][lane] += value * weight, sums[2][lane] += weight;
        }
    Pair totals[3];
    for (int it = 0; it < 3; it++) totals[it] = (Pair){(sums[it][0] + sums[it][1])[0] + (sums[it][0] + sums[it][1])[1]};
    if (!isfinite(totals[0].value + totals[1].value)) return false;
    pair_add(&tally->plain, totals[0]), pair_add(&tally->weighted, totals[1]), pair_add(&tally->weight, totals[2]);
    return tally->count += count, true;
}

/* Returns whether it has dealt with a run of doubles. If not, it may have raised the least value that can still win. */
static bool tally_run(const char *values, const char *weights, const char *keep, int sign, Tally *tally, double *bar) {
    char any = 0, all = KEPT;
    for (int at = 0; at < RUN; at++) any |= keep[at], all &= keep[at];
    if (any != KEPT) return any == LEFT_OUT;
    if (!sign) return all ? weigh_run(values, weights, NULL, tally) : weigh_run(values, weights, keep, tally);
    Summary found;
    if (!quick_extreme(&(Rows){values, 0, 0, RUN, 1}, sign, &found)) return false;
    if (found.value.value < *bar) return true;
    if (all) *bar = found.value.value;
    return false;
}

/* With no `weights`, every point has the weight 1. */
INLINE Tally tally_as(Kind kind, const Points *points, const Array *values, int sign, const Array *weights) {
    Tally tally = tally_blank();
    int64_t count = 0, rows = values->view.shape[0];
    double bar = -INFINITY;
    bool in_runs = kind == F8 && values->view.strides[0] == 8 && points->keep.view.strides[0] == 1 &&
                   (sign || (weights && weights->view.strides[0] == 8));
    for (int64_t row = 0; row < rows;) {
        if (in_runs && row + RUN <= rows &&
            tally_run(row_of(values, row), sign ? NULL : row_of(weights, row), row_of(&points->keep, row), sign, &tally,
                      &bar)) {
            row += RUN;
            continue;
        }
        Pair sum = {0, 0}, weighted = {0, 0}, weight = {0, 0};
        for (int64_t end = least(row + RUN, rows); row < end; row++) {
            char kept = *row_of(&points->keep, row);
            if (kept == LEFT_OUT) continue;
            Pair value = load_exactly(kind, row_of(values, row));
            if (!isfinite(value.value) || kept == UNKNOWN) {
                Place place = place_of(points, row);
                tally_spoil(&tally, kept != WEIGHED, &place);
                if (isnan(value.value) || kept == UNKNOWN) continue;
            }
            double share = weights ? LOAD(double, row_of(weights, row)) : 0;
            if (share) add_to(&weighted, share * value.value, 0), add_to(&weight, share, 0);
            if (kept == WEIGHED) continue;
            count++;
            if (!sign) {
                add_to(&sum, value.value, value.rest);
            } else if (sign * value.value >= bar) {
                Place place = place_of(points, row);
                tally_offer(&tally, (Pair){sign * value.value, sign * value.rest}, &place);
                bar = sign * value.value;
            }
        }
        pair_add(&tally.plain, sum), pair_add(&tally.weighted, weighted), pair_add(&tally.weight, weight);
    }
    tally.count += count;
    if (!weights) tally.weighted = tally.plain, tally.weight.value = count;
    return tally;
}

PyObject *py_tally_points(PyObject *module, PyObject *args) {
    PyObject *ids, *positions, *keep, *given, *weighing = Py_None, *part = NULL;
    int sign;
    if (!PyArg_ParseTuple(args, "OOOOi|O", &ids, &positions, &keep, &given, &sign, &weighing)) return NULL;
    Points points;
    Array values = {0}, weights = {0};
    if (!points_open(&points, ids, positions, keep) &&
        !array_open_as(&values, given, KINDS, 1, points.ids.view.shape[0]) &&
        (weighing == Py_None || !array_open_as(&weights, weighing, F8, 1, points.ids.view.shape[0]))) {
        Tally tally = values.kind != F8 ? tally_as(values.kind, &points, &values, sign, weights.view.obj ? &weights : NULL)
                      : weights.view.obj ? tally_as(F8, &points, &values, sign, &weights)
                                         : tally_as(F8, &points, &values, sign, NULL);
        part = PyBytes_FromStringAndSize((char *)&tally, sizeof tally);
    }
    PyBuffer_Release(&values.view), PyBuffer_Release(&weights.view);
    points_close(&points);
    return part;
}

/* A point outside the domain counts in the nearest tile. */
PyObject *py_cover_points(PyObject *module, PyObject *args) {
    PyObject *ids, *positions, *keep, *cover = NULL;
    double low[2], high[2];
    if (!PyArg_ParseTuple(args, "OOO(dd)(dd)", &ids, &positions, &keep, low, low + 1, high, high + 1)) return NULL;
    Points points;
    if (!points_open(&points, ids, positions, keep)) {
        uint64_t rows[COVER_SIDE] = {0};
        double density[2] = {COVER_SIDE / (high[0] - low[0]), COVER_SIDE / (high[1] - low[1])};
        for (Py_ssize_t row = 0; row < points.ids.view.shape[0]; row++) {
            int tile[2];
            for (int axis = 0; axis < 2; axis++) {
                double at = LOAD(double, row_of(&points.positions, row) + axis * points.positions.view.strides[1]);
                at = (at - low[axis]) * density[axis];
                tile[axis] = at >= COVER_SIDE - 1 ? COVER_SIDE - 1 : at > 0 ? (int)at : 0;
            }
            rows[tile[1]] |= (uint64_t)(*row_of(&points.keep, row) != LEFT_OUT) << tile[0];
        }
        cover = PyBytes_FromStringAndSize((char *)rows, sizeof rows);
    }
    points_close(&points);
    return cover;
}

#define BANDS_MAX 1024

/* A polygon's edges, by the bands of y that they meet. */
typedef struct {
    double low, density;
    int64_t count, starts[BANDS_MAX + 2];
    Edge *edges;
} Bands;

INLINE int64_t band_of(const Bands *bands, double y) {
    double at = (y - bands->low) * bands->density;
    return at >= bands->count - 1 ? bands->count - 1 : at > 0 ? (int64_t)at : 0;
}

/* The caller frees `bands->edges`. */
static int bands_fill(Bands *bands, const char *edges, size_t count, double low, double high) {
    *bands = (Bands){.low = low, .count = least(4 * count, BANDS_MAX)};
    bands->density = bands->count / (high - low);
    for (int filling = 0; filling < 2; filling++) {
        for (size_t at = 0; at < count; at++) {
            Edge edge = LOAD(Edge, edges + at * sizeof edge);
            for (int64_t band = band_of(bands, edge.y0); band <= band_of(bands, edge.y1); band++)
                if (filling)
                    bands->edges[bands->starts[band + 1]++] = edge;
                else
                    bands->starts[band + 2]++;
        }
        for (int64_t band = 2; !filling && band < bands->count + 2; band++)
            bands->starts[band] += bands->starts[band - 1];
        if (!filling && !(bands->edges = PyMem_New(Edge, bands->starts[bands->count + 1]))) return PyErr_NoMemory(), -1;
    }
    return 0;
}

/* Whether the winding number isn't 0, as in Region.contains. */
INLINE bool is_wound(const Bands *bands, double x, double y) {
    int64_t band = band_of(bands, y), winding = 0;
    for (const Edge *it = bands->edges + bands->starts[band]; it < bands->edges + bands->starts[band + 1]; it++)
        winding +=
            ((it->y0 <= y) & (y < it->y1) & (x < it->x0 + (y - it->y0) * it->slope)) * (it->sign > 0 ? 1 : -1);
    return winding;
}

/* It works on copies of all that it reads, since a store to the mask could change anything else. */
static void match(const Points *points, int dim, const double *bounds, const Bands *bands) {
    const Py_buffer *positions = &points->positions.view, *keep = &points->keep.view;
    Py_ssize_t step = positions->strides[1], stride = positions->strides[0], kept_stride = keep->strides[0];
    double low[3] = {bounds[0], bounds[1], bounds[2]}, high[3] = {bounds[dim], bounds[dim + 1], bounds[2 * dim - 1]};
    const char *at = positions->buf;
    char *kept = keep->buf;
    for (Py_ssize_t left = keep->shape[0]; left; left--, at += stride, kept += kept_stride) {
        double x = LOAD(double, at), y = LOAD(double, at + step), z = dim == 3 ? LOAD(double, at + 2 * step) : 0;
        bool inside = (low[0] <= x) & (x < high[0]) & (low[1] <= y) & (y < high[1]);
        if (dim == 3) inside &= (low[2] <= z) & (z < high[2]);
        *kept &= bands ? inside && is_wound(bands, x, y) : inside;
    }
}

PyObject *py_match_points(PyObject *module, PyObject *args) {
    PyObject *ids, *positions, *keep;
    const char *box, *edges;
    Py_ssize_t box_size, edges_size;
    if (!PyArg_ParseTuple(args, "OOOy#y#", &ids, &positions, &keep, &box, &box_size, &edges, &edges_size)) return NULL;
    Points points;
    Bands bands = {0};
    double bounds[6];
    int dim = box_size == sizeof bounds ? 3 : 2;
    size_t count = edges_size / sizeof(Edge);
    if (!points_open(&points, ids, positions, keep)) {
        if (box_size != 2 * dim * (Py_ssize_t)sizeof(double) || dim > points.positions.view.shape[1] ||
            points.keep.view.readonly)
            malformed();
        else
            memcpy(bounds, box, box_size);
    }
    if (!PyErr_Occurred() && (!count || !bands_fill(&bands, edges, count, bounds[1], bounds[dim + 1])))
        match(&points, dim, bounds, count ? &bands : NULL);
    PyMem_Free(bands.edges);
    points_close(&points);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
