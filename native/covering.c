/* What finer boxes leave open of a nested mesh's cells. A cell counts for the share of it that none of them covers.
 *
 * Finer patches nearly always end on the edges of coarser cells, so each cell is open or covered, and a mask says
 * which. A cell that is neither is *cut*. Boxes of several levels may overlap in it, so its share is found by bisection.
 */
#include "kernels.h"

/* The area between the equator and a latitude, for one radian of longitude. */
double zone_area(const Globe *globe, double y) {
    double sine = sin(fmax(-M_PI_2, fmin(y * globe->radians, M_PI_2))), e = globe->eccentricity;
    double shape = sine / (1 - e * e * sine * sine) + (e ? atanh(e * sine) / e : sine);
    return globe->radius * globe->radius * (1 - e * e) * shape / 2;
}

/* In any unit that is the same for the whole mesh. `halves` counts halves of finest cells. */
static double measure(const Covering *covering, const Box *halves) {
    const Grid *grid = covering->grid;
    const Level *finest = &grid->level[grid->levels - 1];
    double size = 1;
    for (int axis = 0; axis < grid->dim; axis++) {
        const double *marks = finest->marks[axis];
        double from = halves->lo[axis], to = halves->hi[axis], half = finest->spacing[axis] / 2;
        if (marks) from = marks[halves->lo[axis]], to = marks[halves->hi[axis]];
        if (axis == 1 && covering->globe) {
            from = zone_area(covering->globe, marks ? from : grid->low[axis] + from * half);
            to = zone_area(covering->globe, marks ? to : grid->low[axis] + to * half);
        }
        size *= to - from;
    }
    return size;
}

INLINE Box doubled(Box box) {
    for (int axis = 0; axis < 3; axis++) box.lo[axis] *= 2, box.hi[axis] *= 2;
    return box;
}

INLINE void swap_boxes(LevelBox *a, LevelBox *b) {
    LevelBox kept = *a;
    *a = *b, *b = kept;
}

/* The measure of what the first `count` boxes leave open of `halves`. It reorders them. */
static double open_measure(const Covering *covering, Box halves, size_t count) {
    size_t near = 0;
    for (LevelBox *it = covering->boxes; it < covering->boxes + count; it++) {
        Box box = doubled(it->box), within = clipped(&box, &halves);
        if (!meets(&box, &halves)) continue;
        if (!memcmp(&within, &halves, sizeof within)) return 0;
        swap_boxes(it, &covering->boxes[near++]);
    }
    if (!near) return measure(covering, &halves);
    Box knife = doubled(covering->boxes[near / 2].box), low = halves, high = halves;
    int axis = 0;
    while (knife.lo[axis] <= halves.lo[axis] && knife.hi[axis] >= halves.hi[axis]) axis++;
    low.hi[axis] = high.lo[axis] = knife.lo[axis] > halves.lo[axis] ? knife.lo[axis] : knife.hi[axis];
    double first = open_measure(covering, low, near);
    return first + open_measure(covering, high, near);
}

double open_share(const Covering *covering, int64_t at) {
    const Level *level = &covering->grid->level[covering->cells.level];
    const Box *cells = &covering->cells.box;
    Box halves;
    for (int axis = 0; axis < 3; axis++) {
        int64_t scale = level->scale[axis], size = coarsen(level, axis, cells->hi[axis] - cells->lo[axis]);
        halves.lo[axis] = 2 * (cells->lo[axis] + at % size * scale) + has_axis(covering->corner, axis) * scale;
        halves.hi[axis] = halves.lo[axis] + (has_axis(covering->halved, axis) ? scale : 2 * scale);
        at /= size;
    }
    double open = open_measure(covering, halves, covering->near);
    return open ? open / measure(covering, &halves) : 0;
}

void find_near(Covering *covering, size_t count) {
    covering->near = 0;
    for (LevelBox *it = covering->boxes; it < covering->boxes + count; it++)
        if (it->level > covering->cells.level && meets(&it->box, &covering->cells.box))
            swap_boxes(it, &covering->boxes[covering->near++]);
}

/* The cells that a box fills, or with `touched` those that it meets, counted from the covering's first. */
static Box cells_under(const Covering *covering, const Box *box, bool touched) {
    const Level *level = &covering->grid->level[covering->cells.level];
    Box under = clipped(box, &covering->cells.box);
    for (int axis = 0; axis < 3; axis++) {
        int64_t lo = covering->cells.box.lo[axis], spare = level->scale[axis] - 1;
        under.lo[axis] = coarsen(level, axis, under.lo[axis] - lo + (touched ? 0 : spare));
        under.hi[axis] = coarsen(level, axis, under.hi[axis] - lo + (touched ? spare : 0));
    }
    return under;
}

bool uncover(const Covering *covering, uint8_t *keep) {
    enum { DOUBTED = 4 }; /* in `keep`, within this function */
    Box all = cells_under(covering, &covering->cells.box, true);
    int64_t width = all.hi[0], rows = all.hi[1], count = width * rows * all.hi[2];
    const LevelBox *end = covering->boxes + covering->near;
    bool has_doubts = false, is_cut = false;
    for (const LevelBox *it = covering->boxes; it < end; it++) {
        Box under = cells_under(covering, &it->box, false);
        for (int64_t k = under.lo[2]; k < under.hi[2] && under.lo[0] < under.hi[0]; k++)
            for (int64_t j = under.lo[1]; j < under.hi[1]; j++)
                memset(keep + (k * rows + j) * width + under.lo[0], LEFT_OUT, under.hi[0] - under.lo[0]);
    }
    for (const LevelBox *it = covering->boxes; it < end; it++) {
        Box filled = cells_under(covering, &it->box, false), under = cells_under(covering, &it->box, true);
        if (!memcmp(&filled, &under, sizeof under)) continue;
        for (int64_t k = under.lo[2]; k < under.hi[2]; k++)
            for (int64_t j = under.lo[1]; j < under.hi[1]; j++)
                for (int64_t i = under.lo[0], row = (k * rows + j) * width; i < under.hi[0]; i++)
                    if (keep[row + i] == KEPT) keep[row + i] = DOUBTED, has_doubts = true;
    }
    for (int64_t at = 0; has_doubts && at < count; at++) {
        if (keep[at] != DOUBTED) continue;
        keep[at] = open_share(covering, at) ? KEPT : LEFT_OUT;
        is_cut |= keep[at] == KEPT;
    }
    return is_cut;
}

/* For each cut cell, adds to `cut` its place in `keep` and its share, as two doubles. */
static int uncover_stack(Covering *covering, size_t count, const Array *lo, const Py_buffer *keep, Output *cut) {
    const Grid *grid = covering->grid;
    int64_t level = covering->cells.level;
    if (level < 0 || level >= grid->levels || keep->ndim != grid->dim + 1 || keep->itemsize != 1 ||
        keep->shape[0] != lo->view.shape[0] || lo->view.shape[1] != grid->dim)
        return malformed();
    for (Py_ssize_t patch = 0; patch < keep->shape[0]; patch++) {
        Box *cells = &covering->cells.box;
        for (int axis = 0; axis < grid->dim; axis++) {
            int64_t first =
                LOAD(int64_t, (char *)lo->view.buf + patch * lo->view.strides[0] + axis * lo->view.strides[1]);
            int64_t scale = grid->level[level].scale[axis], size = keep->shape[grid->dim - axis];
            if (first < 0 || first > grid->count[axis] / scale - size)
                return usage_error("a patch reaches outside the domain");
            cells->lo[axis] = first * scale, cells->hi[axis] = (first + size) * scale;
        }
        int64_t size = keep->len / keep->shape[0];
        uint8_t *own = (uint8_t *)keep->buf + patch * size;
        PyThreadState *thread = PyEval_SaveThread(); /* many boxes take long, and an agent's loop must go on */
        find_near(covering, count);
        bool is_cut = uncover(covering, own);
        PyEval_RestoreThread(thread);
        for (int64_t at = 0; is_cut && at < size; at++) {
            double found[2] = {patch * size + at, own[at] ? open_share(covering, at) : 1};
            if (found[1] < 1 && output_add(cut, found, sizeof found)) return -1;
        }
    }
    return 0;
}

PyObject *py_uncover(PyObject *module, PyObject *args) {
    PyObject *capsule, *corners, *mask;
    int level;
    Globe globe = {0};
    Py_buffer boxes, keep = {0};
    Array lo = {0};
    Output cut = {0};
    if (!PyArg_ParseTuple(args, "OiOw*O|ddd", &capsule, &level, &corners, &boxes, &mask, &globe.radians, &globe.radius,
                          &globe.eccentricity))
        return NULL;
    Covering covering = {grid_of(capsule), globe.radius ? &globe : NULL, {{{0, 0, 0}, {1, 1, 1}}, level}, boxes.buf};
    if ((uintptr_t)boxes.buf % 8)
        malformed();
    else if (covering.grid && !array_open_as(&lo, corners, I8, 2, -1) && !PyObject_GetBuffer(mask, &keep, PyBUF_CONTIG))
        uncover_stack(&covering, boxes.len / sizeof(LevelBox), &lo, &keep, &cut);
    PyBuffer_Release(&boxes), PyBuffer_Release(&keep), PyBuffer_Release(&lo.view);
    return output_finish(&cut);
}
