/* The cells that a region selects: those whose centres it holds, less those wholly under finer levels. */
#include "kernels.h"

enum { LOW_EDGE, CENTRE, HIGH_EDGE };

/* One place in each of a level's cells, along one axis. */
typedef struct {
    const Grid *grid;
    const Level *level;
    int axis, side;
} Marks;

INLINE Marks marks_of(const Selection *selection, const Level *level, int axis) {
    int side = has_axis(selection->corner, axis) ? HIGH_EDGE : LOW_EDGE;
    return (Marks){selection->grid, level, axis, has_axis(placed_axes(selection->question), axis) ? side : CENTRE};
}

/* As Grid.centres. An edge is in a region that starts there to within rounding, and the last is within the domain. */
INLINE double selected_at(Marks it, int64_t cell) {
    const Grid *grid = it.grid;
    const double *marks = it.level->marks[it.axis], low = grid->low[it.axis];
    if (it.side == CENTRE) return marks ? marks[2 * cell + 1] : low + (cell + 0.5) * it.level->spacing[it.axis];
    int64_t finest = (cell + it.side / 2) * it.level->scale[it.axis];
    double edge = marks ? marks[2 * cell + it.side] : low + finest * grid->level[grid->levels - 1].spacing[it.axis];
    return fmin(edge + grid->slack[it.axis], grid->last[it.axis]);
}

/* Of the level's cells `first` to `end`, the first that is not below a bound. */
INLINE int64_t first_from(Marks it, double bound, int64_t first, int64_t end) {
    double guess = it.level->marks[it.axis] ? coarsen(it.level, it.axis, stretched_cell_at(it.grid, it.axis, bound))
                                            : (bound - it.grid->low[it.axis]) / it.level->spacing[it.axis];
    int64_t cell = guess >= end ? end : guess > first ? (int64_t)guess : first;
    while (cell > first && selected_at(it, cell - 1) >= bound) cell--;
    while (cell < end && selected_at(it, cell) < bound) cell++;
    return cell;
}

void selection_turn(Selection *selection, int corner) {
    const Grid *grid = selection->grid;
    const double *box = selection->question->body.box;
    selection->corner = corner;
    for (int number = 0; number < grid->levels; number++)
        for (int axis = 0; axis < 3; axis++) {
            Marks marks = marks_of(selection, &grid->level[number], axis);
            int64_t count = coarsen(marks.level, axis, grid->count[axis]);
            selection->ranges[number].lo[axis] = first_from(marks, box[axis], 0, count);
            selection->ranges[number].hi[axis] = first_from(marks, box[axis + 3], 0, count);
        }
}

void selection_start(Selection *selection, const Table *table, Question *question) {
    selection->grid = table->grid, selection->question = question, selection->boxes = 0;
    selection_turn(selection, 0);
    for (const LevelBox *it = question->boxes; it < question->boxes + question->body.boxes; it++)
        if (meets(&it->box, &table->bounds)) question->boxes[selection->boxes++] = *it;
}

/* Calls `visit` for each tile's cells that are within the region's bounds, until it returns something but 0. */
int selection_visit(const Selection *selection, const Patch *patch, Visit *visit, void *task) {
    const Level *level = &selection->grid->level[patch->level];
    const Box *range = &selection->ranges[patch->level];
    int64_t size[3], first[3], end[3], sides[3], tiles[3], from[3], at[3];
    for (int axis = 0; axis < 3; axis++) {
        int64_t lo = coarsen(level, axis, patch->box.lo[axis]);
        size[axis] = patch_size(selection->grid, patch, axis);
        first[axis] = most(range->lo[axis] - lo, 0), end[axis] = least(range->hi[axis] - lo, size[axis]);
        if (first[axis] >= end[axis]) return 0;
    }
    tile_sides(size, sides);
    for (int axis = 0; axis < 3; axis++) {
        bool one = sides[axis] == size[axis];
        tiles[axis] = one ? 1 : (size[axis] + sides[axis] - 1) / sides[axis],
        from[axis] = one ? 0 : first[axis] / sides[axis];
    }
    for (at[2] = from[2]; at[2] * sides[2] < end[2]; at[2]++)
        for (at[1] = from[1]; at[1] * sides[1] < end[1]; at[1]++)
            for (at[0] = from[0]; at[0] * sides[0] < end[0]; at[0]++) {
                Job job = {patch, .tile = patch->tile + (at[2] * tiles[1] + at[1]) * tiles[0] + at[0], .whole = true};
                job.corner = selection->corner;
                for (int axis = 0; axis < 3; axis++) {
                    int64_t lo = at[axis] * sides[axis], hi = least(lo + sides[axis], size[axis]);
                    job.first[axis] = most(lo, first[axis]), job.size[axis] = least(hi, end[axis]) - job.first[axis];
                    job.whole &= job.size[axis] == hi - lo;
                }
                int status = visit(task, &job);
                if (status) return status;
            }
    return 0;
}

/* Keeps the cells whose winding number isn't 0, as Region.contains does. */
static void wind(const Selection *selection, const Job *job, uint8_t *keep) {
    const Level *level = &selection->grid->level[job->patch->level];
    const Marks across = marks_of(selection, level, 0), up = marks_of(selection, level, 1);
    const Question *question = selection->question;
    int64_t i = coarsen(level, 0, job->patch->box.lo[0]) + job->first[0], width = job->size[0];
    int64_t j = coarsen(level, 1, job->patch->box.lo[1]) + job->first[1], rows = job->size[1];
    double left = selected_at(across, i), right = selected_at(across, i + width - 1);
    double bottom = selected_at(up, j), top = selected_at(up, j + rows - 1);
    int16_t turns[TILE_CELLS];
    memset(turns, 0, width * rows * sizeof *turns);
    for (const Edge *edge = question->edges; edge < question->edges + question->body.edges; edge++) {
        if (!(edge->y0 <= top && edge->y1 > bottom)) continue;
        for (int64_t row = first_from(up, edge->y0, j, j + rows); row < j + rows; row++) {
            double y = selected_at(up, row), x = edge->x0 + (y - edge->y0) * edge->slope;
            if (y >= edge->y1) break;
            if (!(x > left)) continue;
            int64_t before = x > right ? width : first_from(across, x, i + 1, i + width) - i;
            turns[(row - j) * width + before - 1] += edge->sign > 0 ? 1 : -1;
        }
    }
    for (int64_t row = 0; row < rows; row++)
        for (int64_t at = (row + 1) * width - 1, winding = 0; at >= row * width; at--)
            keep[at] = (winding += turns[at]) ? KEPT : LEFT_OUT;
    for (int32_t plane = 1; plane < job->size[2]; plane++) memcpy(keep + plane * width * rows, keep, width * rows);
}

Covering selection_covering(const Selection *selection, const Job *job) {
    const Question *question = selection->question;
    const Globe *globe = question->body.flags & ON_GLOBE ? &question->globe : NULL;
    Covering covering = {selection->grid, globe, {.level = job->patch->level}, question->boxes};
    covering.halved = halved_axes(question), covering.corner = job->corner;
    for (int axis = 0; axis < 3; axis++) {
        int64_t scale = selection->grid->level[job->patch->level].scale[axis];
        covering.cells.box.lo[axis] = job->patch->box.lo[axis] + job->first[axis] * scale;
        covering.cells.box.hi[axis] = covering.cells.box.lo[axis] + job->size[axis] * scale;
    }
    find_near(&covering, selection->boxes);
    return covering;
}

/* How many of a job's cells count. If that is not all of them, or finer boxes cut any, `keep` says which. */
int32_t selection_mask(const Selection *selection, const Job *job, uint8_t *keep, bool *is_cut) {
    int32_t count = job_cells(job), kept = 0;
    bool polygon = selection->question->body.edges;
    *is_cut = false;
    if (!polygon && !selection->boxes) return count;
    Covering covering = selection_covering(selection, job);
    if (!polygon && !covering.near) return count;
    if (polygon)
        wind(selection, job, keep);
    else
        memset(keep, KEPT, count);
    *is_cut = covering.near && uncover(&covering, keep);
    for (int32_t at = 0; at < count; at++) kept += keep[at];
    return kept;
}

static int has_any(void *selection, const Job *job) {
    uint8_t keep[TILE_CELLS];
    bool is_cut;
    return selection_mask(selection, job, keep, &is_cut) > 0;
}

bool selection_has(const Selection *selection, const Patch *patch) {
    if (selection->question->body.edges) return selection_visit(selection, patch, has_any, (void *)selection);
    const Level *level = &selection->grid->level[patch->level];
    const Box *range = &selection->ranges[patch->level];
    for (int axis = 0; axis < 3; axis++)
        if (most(patch->box.lo[axis], range->lo[axis] * level->scale[axis]) >=
            least(patch->box.hi[axis], range->hi[axis] * level->scale[axis]))
            return false;
    return true;
}

static bool has_value(Selection *selection, const Patch *patch) {
    int placed = placed_axes(selection->question);
    FOR_CORNERS(corner, placed) {
        if (placed) selection_turn(selection, corner);
        if (selection_has(selection, patch)) return true;
    }
    return false;
}

/* The part, and the place in its layout, of each patch that has a cell in a question's region. */
PyObject *py_select(PyObject *module, PyObject *args) {
    PyObject *capsule;
    const char *data;
    Py_ssize_t size;
    Question question;
    if (!PyArg_ParseTuple(args, "Oy#", &capsule, &data, &size) || !table_of(capsule) ||
        question_open(&question, data, size))
        return NULL;
    const Table *table = table_of(capsule);
    Selection selection;
    Output out = {0};
    selection_start(&selection, table, &question);
    int64_t(*found)[2] = scratch_take(&question.scratch, table->count, sizeof *found);
    if (found) {
        size_t count = 0;
        PyThreadState *thread = PyEval_SaveThread(); /* a polygon takes long, and an agent's loop must go on */
        FOR_PATCHES(patch, table, &question.body.reach) {
            found[count][0] = patch->part, found[count][1] = patch - table->patches - table->owners[patch->part].first;
            count += has_value(&selection, patch);
        }
        PyEval_RestoreThread(thread);
        if (count) output_add(&out, found, count * sizeof *found);
    }
    scratch_free(&question.scratch);
    return output_finish(&out);
}

static PyObject *cut_patches(const Grid *grid, const Array *levels, const Array *corners, const double *box,
                             int stagger) {
    int64_t range[LEVELS_MAX][3][2];
    for (int number = 0; number < grid->levels; number++)
        for (int axis = 0; axis < grid->dim; axis++)
            for (int side = 0; side < 2; side++) {
                const Level *level = &grid->level[number];
                int64_t count = coarsen(level, axis, grid->count[axis]) + has_axis(stagger, axis);
                Marks marks = {grid, level, axis, has_axis(stagger, axis) ? LOW_EDGE : CENTRE};
                range[number][axis][side] = first_from(marks, box[axis + 3 * side], 0, count);
            }
    Output found = {0};
    for (Py_ssize_t patch = 0; patch < levels->view.shape[0]; patch++) {
        int64_t level = LOAD(int64_t, (char *)levels->view.buf + patch * levels->view.strides[0]);
        Cut cut = {patch, level};
        if (level < 0 || level >= grid->levels) {
            usage_error("a patch is not on one of the declared levels");
            break;
        }
        int axis = 0;
        for (; axis < grid->dim; axis++) {
            const Py_buffer *lo = &corners[0].view, *hi = &corners[1].view;
            int64_t first = LOAD(int64_t, (char *)lo->buf + patch * lo->strides[0] + axis * lo->strides[1]);
            int64_t end = LOAD(int64_t, (char *)hi->buf + patch * hi->strides[0] + axis * hi->strides[1]);
            end += has_axis(stagger, axis);
            int64_t from = most(range[level][axis][0], first), to = least(range[level][axis][1], end);
            if (from >= to) break;
            cut.cells[axis][0] = from - first, cut.cells[axis][1] = to - first;
        }
        if (axis == grid->dim && output_add(&found, &cut, sizeof cut)) break;
    }
    return output_finish(&found);
}

/* For a write: it reads a rank's layout as it is, since making a table would cost more than the search. */
PyObject *py_cut(PyObject *module, PyObject *args) {
    PyObject *capsule, *level, *lo, *hi, *found = NULL;
    double box[6];
    int stagger = 0;
    Array levels = {0}, corners[2] = {0};
    if (!PyArg_ParseTuple(args, "OOOO(dddddd)|i", &capsule, &level, &lo, &hi, box, box + 1, box + 2, box + 3, box + 4,
                          box + 5, &stagger))
        return NULL;
    const Grid *grid = grid_of(capsule);
    if (grid && !array_open_as(&levels, level, I8, 1, -1) &&
        !array_open_as(&corners[0], lo, I8, 2, levels.view.shape[0]) &&
        !array_open_as(&corners[1], hi, I8, 2, levels.view.shape[0])) {
        if (corners[0].view.shape[1] == grid->dim && corners[1].view.shape[1] == grid->dim)
            found = cut_patches(grid, &levels, corners, box, stagger);
        else
            malformed();
    }
    PyBuffer_Release(&levels.view), PyBuffer_Release(&corners[0].view), PyBuffer_Release(&corners[1].view);
    return found;
}
