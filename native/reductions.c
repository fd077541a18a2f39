/* Maxima, minima, sums and areas of a mesh.
 *
 * Selected tiles are queued in chunks, since the simulation's own functions are slow to call. Then each is read, where
 * it lies if possible, and summarised while it is in the first cache.
 *
 * Summaries of whole tiles are kept for the step's other questions, which therefore share one scan. If the
 * solver gave bounds, an extreme reads the likeliest patches first, and then only those that could still win.
 * If one that it reads exceeds its bound, it starts again and reads all.
 * Staggered fields take a scan for each corner of the cells, in which each cell has the values nearest that corner.
 */
#include "kernels.h"

#define CHUNK_CELLS 12288 /* stays in a core's cache, with a derived field's temporaries */
#define CHUNK_JOBS 256
#define ROW_CELLS_MIN 24 /* An expression copies shorter rows together, to make its loops long enough. */
#define LIKELIEST_FIRST 4 /* patches that the first pass of an extreme may read; each later one reads four times more  \
                           */
#define LIKELIEST_MAX 64
#define BOUND_ROUNDING 1e-6 /* a solver may work its bounds out in another way, or in single precision */

/* Gives one field's values for each queued job in turn. */
typedef struct Column {
    Field *field;
    Kind kind;             /* F8, or that of 64-bit integers whose bits are wanted */
    bool exact;            /* whether 64-bit integers are to have `rests` */
    bool by_rows;          /* whether its reader takes rows that lie apart */
    int64_t pitch;         /* from one such row to the next, in cells; 0 if they lie end to end */
    struct Column *inputs; /* of an expression */
    const double *values, *rests;
    int64_t ahead;     /* from values that are read where they lie to the next job's, in bytes; otherwise 0 */
    double *memory[2]; /* for a tile's values and rests, once that is needed */
    int64_t chunk;     /* in which it was last read */
    int32_t number;    /* of the job after that one, whose cells are `next` */
    Cells next;
} Column;

typedef struct {
    Mesh *mesh;
    Question *question;
    Field *field;         /* NULL for an area */
    Column column, where; /* each may have no field */
    int sign;
    double share; /* of each cell that one scan is about, or 0 if the cells are uneven */
    bool searching, disproved; /* among patches with bounds, and one of those is not true */
    Tally tally;
    uint8_t *known; /* whether each tile has a summary; NULL if none are kept */
    Summary *summaries;
    uint8_t *done; /* whether a device has summarised each tile; NULL if it has done none */
    int32_t queued, cells;
    int64_t chunk; /* counts those that have been read */
    Selection selection;
    struct {
        Job job;
        bool masked, is_cut;
    } queue[CHUNK_JOBS];
    uint8_t keep[CHUNK_CELLS];
} Scan;

/* A patch in which no sign * value exceeds `bound`. */
typedef struct {
    double bound;
    const Patch *patch;
} Candidate;

static Place place_of(const Scan *scan, const Job *job, int32_t at) {
    const Level *level = &scan->selection.grid->level[job->patch->level];
    Place place = {{[3] = job->patch->level}};
    for (int axis = 0; axis < 3; at /= job->size[axis], axis++) {
        int64_t cell = job->first[axis] + at % job->size[axis];
        int side = has_axis(placed_axes(scan->question), axis) ? 2 * has_axis(scan->selection.corner, axis) : 1;
        place.key[2 - axis] = 2 * job->patch->box.lo[axis] + (2 * cell + side) * level->scale[axis];
    }
    return place;
}

/* Along one axis: the size of a job's cell, or of the half of it that is being scanned, and where that begins. */
INLINE double side_of(const Scan *scan, const Job *job, int axis, int32_t at, double *from) {
    const Grid *grid = scan->selection.grid;
    const Level *level = &grid->level[job->patch->level];
    int64_t cell = coarsen(level, axis, job->patch->box.lo[axis]) + job->first[axis] + at;
    int halved = has_axis(halved_axes(scan->question), axis), high = has_axis(scan->selection.corner, axis);
    const double *marks = level->marks[axis], spacing = level->spacing[axis];
    if (from) *from = marks ? marks[2 * cell + high] : grid->low[axis] + (cell + 0.5 * high) * spacing;
    return marks ? marks[2 * cell + high + 2 - halved] - marks[2 * cell + high] : halved ? spacing / 2 : spacing;
}

/* The area or volume of a job's cells that are so wide. If they are uneven, a job is one row. */
static double cell_area(const Scan *scan, const Job *job, double width) {
    double depth = side_of(scan, job, 2, 0, NULL);
    if (!(scan->question->body.flags & ON_GLOBE)) return width * side_of(scan, job, 1, 0, NULL) * depth;
    const Globe *globe = &scan->question->globe;
    double south, height = side_of(scan, job, 1, 0, &south);
    return width * globe->radians * (zone_area(globe, south + height) - zone_area(globe, south)) * depth;
}

INLINE void weigh(Tally *tally, Pair sum, double count, double area) {
    pair_add(&tally->weighted, (Pair){sum.value * area, sum.rest * area});
    pair_add(&tally->weight, (Pair){count * area, 0});
}

/* If x is stretched, a sum also needs `weigh_row`. */
static void fold(void *task, const Job *job, const Summary *summary) {
    Scan *scan = task;
    Tally *tally = &scan->tally;
    if (summary->bad) {
        Place place = place_of(scan, job, summary->bad_at);
        tally_spoil(tally, summary->bad, &place);
    }
    if (!summary->count) return;
    tally->count += summary->count;
    Bounds bounds;
    if (scan->searching && !field_bounds(scan->field, job->patch->part, scan->sign, &bounds)) {
        double bound = bound_of(bounds, job->patch, scan->sign);
        scan->disproved |= summary->value.value > bound + BOUND_ROUNDING * fabs(bound);
    }
    if (!scan->sign) {
        const double *spacing = scan->selection.grid->level[job->patch->level].spacing;
        if (scan->share)
            weigh(tally, summary->value, summary->count, spacing[0] * spacing[1] * spacing[2] * scan->share);
        else if (!scan->selection.grid->level->marks[0])
            weigh(tally, summary->value, summary->count, cell_area(scan, job, side_of(scan, job, 0, 0, NULL)));
        pair_add(&tally->plain, summary->value);
    } else if (summary->value.value >= tally->best.value) {
        Place place = place_of(scan, job, summary->at);
        tally_offer(tally, summary->value, &place);
    }
}

/* Rows are too short for the CPU to foresee, so each line asks for one that will be read later, so many bytes `ahead`.
 */
INLINE void copy_run(const char *from, int64_t ahead, int64_t count, double *to) {
    int64_t at = 0;
    for (; at + 8 <= count; at += 8) {
        __builtin_prefetch(from + 8 * at + ahead, 0, 2);
        memcpy(to + at, from + 8 * at, 64);
    }
    __builtin_prefetch(from + 8 * at + ahead, 0, 2);
    for (; at < count; at++) to[at] = load(F8, from + 8 * at);
}

INLINE void read_run(Kind kind, const char *from, int64_t ahead, int64_t stride, int64_t count, double *to,
                     double *rests) {
    if (kind == F8 && stride == 8)
        copy_run(from, ahead, count, to);
    else if (kind == F8)
        for (int64_t at = 0; at < count; at++) to[at] = load(F8, from + at * stride);
    else if (kind == F4 && stride == 4)
        for (int64_t at = 0; at < count; at++) to[at] = load(F4, from + at * 4);
    else if (!rests)
        for (int64_t at = 0; at < count; at++) to[at] = load(kind, from + at * stride);
    else
        for (int64_t at = 0; at < count; at++) {
            Pair value = load_exactly(kind, from + at * stride);
            to[at] = value.value, rests[at] = value.rest;
        }
}

INLINE void move_to_job(const Job *job, Cells *cells) {
    for (int axis = 0; axis < 3; axis++)
        cells->base += (job->first[axis] + has_axis(job->corner & cells->stagger, axis)) * cells->stride[axis];
}

INLINE int find_corner(Field *field, const Job *job, Cells *cells) {
    if (field_cells(field, job->patch, cells)) return -1;
    move_to_job(job, cells);
    return 0;
}

/* For each queued job in turn: its cells, from its first one on, and those that are likely to be read `next`. */
static int open_job(const Scan *scan, Field *field, int32_t number, Cells *cells, Cells *next) {
    const Job *job = &scan->queue[number].job;
    if (!number && find_corner(field, job, next)) return -1;
    *cells = *next;
    next->base += job->size[0] * cells->stride[0];
    return number + 1 < scan->queued ? find_corner(field, &scan->queue[number + 1].job, next) : 0;
}

static void copy_job(const Job *job, const Cells *cells, int64_t ahead, double *values, double *rests) {
    int64_t width = job->size[0], rows = job->size[1], at = 0;
    const int64_t *stride = cells->stride;
    if (stride[1] == width * stride[0]) width *= rows, rows = 1;
    for (int64_t k = 0; k < job->size[2]; k++)
        for (int64_t j = 0; j < rows; j++, at += width) {
            const char *row = cells->base + k * stride[2] + j * stride[1];
            read_run(cells->kind, row, ahead, stride[0], width, values + at, rests ? rests + at : NULL);
        }
}

/* The queued jobs' cells of a remote field, in one transfer. The caller releases them unless this fails. */
static int fetch_chunk(const Scan *scan, Field *field, Array *fetched) {
    PyObject *places = PyBytes_FromStringAndSize(NULL, scan->cells * sizeof(int64_t));
    if (!places) return -1;
    int64_t *to = (int64_t *)PyBytes_AS_STRING(places);
    int status = 0;
    for (int32_t number = 0; number < scan->queued; number++) {
        const Job *job = &scan->queue[number].job;
        Cells cells;
        if ((status = field_places(field, job->patch, &cells))) break;
        move_to_job(job, &cells);
        for (int64_t k = 0; k < job->size[2]; k++)
            for (int64_t j = 0; j < job->size[1]; j++)
                for (int64_t i = 0; i < job->size[0]; i++)
                    *to++ = (intptr_t)cells.base + k * cells.stride[2] + j * cells.stride[1] + i;
    }
    status = status ? status : field_fetch(field, places, fetched);
    Py_DECREF(places);
    return status;
}

static int gather(void *task, Field *field, char *to) {
    const Scan *scan = task;
    int remote = field_is_remote(field, scan->queue->job.patch);
    if (remote) {
        Array fetched;
        if (remote < 0 || fetch_chunk(scan, field, &fetched)) return -1;
        read_run(fetched.kind, fetched.view.buf, 0, fetched.view.itemsize, scan->cells, (double *)to, NULL);
        return PyBuffer_Release(&fetched.view), 0;
    }
    Cells cells, next;
    for (int32_t number = 0; number < scan->queued; number++) {
        const Job *job = &scan->queue[number].job;
        if (open_job(scan, field, number, &cells, &next)) return -1;
        copy_job(job, &cells, next.base - cells.base, (double *)to, NULL);
        to += job_cells(job) * sizeof(double);
    }
    return 0;
}

static int column_open(Column *column, Scan *scan, const char *text, size_t size) {
    if (!(column->field = field_named(scan->mesh, text, size))) return -1;
    const Program *program = field_program(column->field);
    if (!program) return 0;
    if (!(column->inputs = scratch_take(&scan->question->scratch, program->head.inputs, sizeof *column))) return -1;
    for (int at = 0; at < program->head.inputs; at++)
        column->inputs[at] = (Column){program->inputs[at].field, program->inputs[at].kind, .by_rows = true};
    return 0;
}

static double *column_memory(Column *column, Scan *scan, int which, size_t cells) {
    double **memory = &column->memory[which];
    return *memory ? *memory : (*memory = scratch_take(&scan->question->scratch, cells, sizeof(double)));
}

static int read_stored(Column *column, Scan *scan, int32_t number) {
    const Job *job = &scan->queue[number].job;
    Cells cells;
    bool skipped = number && (column->chunk != scan->chunk || column->number != number);
    column->chunk = scan->chunk, column->number = number + 1;
    if (skipped && find_corner(column->field, job, &column->next)) return -1;
    if (open_job(scan, column->field, number, &cells, &column->next)) return -1;
    if (column->kind != F8 && cells.kind != column->kind)
        return usage_error("an array is not of its field's declared type");
    if (column->kind != F8) cells.kind = F8;
    int64_t ahead = column->next.base - cells.base;
    column->values = (const double *)cells.base, column->rests = NULL, column->ahead = ahead;
    bool plain = cells.kind == F8 && cells.stride[0] == 8 && job->size[2] == 1 && (uintptr_t)cells.base % 8 == 0;
    column->pitch = 0;
    if (plain && cells.stride[1] == 8 * job->size[0]) return 0;
    if (plain && column->by_rows && job->size[0] >= ROW_CELLS_MIN && cells.stride[1] > 0 && cells.stride[1] % 8 == 0) {
        column->pitch = cells.stride[1] / 8;
        return 0;
    }
    double *values = column_memory(column, scan, 0, TILE_CELLS), *rests = NULL;
    if (!values || (column->exact && is_wide(cells.kind) && !(rests = column_memory(column, scan, 1, TILE_CELLS))))
        return -1;
    copy_job(job, &cells, ahead, values, rests);
    column->values = values, column->rests = rests, column->ahead = 0;
    return 0;
}

static int read_remote(Column *column, Scan *scan, int32_t at) {
    double *values = column_memory(column, scan, 0, CHUNK_CELLS);
    Array fetched;
    if (!values) return -1;
    if (column->chunk != scan->chunk) {
        if (fetch_chunk(scan, column->field, &fetched)) return -1;
        bool has_rests = column->exact && is_wide(fetched.kind);
        double *rests = has_rests ? column_memory(column, scan, 1, CHUNK_CELLS) : NULL;
        Kind kind = column->kind == F8 ? fetched.kind : F8;
        bool fits = column->kind == F8 || fetched.kind == column->kind;
        if (fits) read_run(kind, fetched.view.buf, 0, fetched.view.itemsize, scan->cells, values, rests);
        PyBuffer_Release(&fetched.view);
        if (!fits || (has_rests && !rests)) return fits ? -1 : malformed();
    }
    column->chunk = scan->chunk;
    column->values = values + at, column->rests = column->memory[1] ? column->memory[1] + at : NULL;
    return 0;
}

/* The function is called for a whole chunk. Its result is copied, since its next call may write over that. */
static int read_derived(Column *column, Scan *scan, int32_t at) {
    double *values = column_memory(column, scan, 0, CHUNK_CELLS);
    Py_buffer derived;
    if (!values) return -1;
    column->values = values + at;
    if (column->chunk == scan->chunk) return 0;
    column->chunk = scan->chunk;
    if (field_derive(column->field, gather, scan, scan->cells, &derived)) return -1;
    memcpy(values, derived.buf, derived.len);
    PyBuffer_Release(&derived);
    return 0;
}

/* `at` is the place of the job's first cell in the chunk. */
static int column_read(Column *column, Scan *scan, int32_t number, int32_t at) {
    if (field_has_function(column->field)) return read_derived(column, scan, at);
    if (!column->inputs) {
        int remote = field_is_remote(column->field, scan->queue[number].job.patch);
        return remote < 0 ? -1 : remote ? read_remote(column, scan, at) : read_stored(column, scan, number);
    }
    const Program *program = field_program(column->field);
    double *values = column_memory(column, scan, 0, TILE_CELLS);
    if (!(column->values = values)) return -1;
    const Job *job = &scan->queue[number].job;
    size_t width = job_cells(job);
    for (int input = 0; input < program->head.inputs; input++) {
        Column *its = &column->inputs[input];
        if (column_read(its, scan, number, at)) return -1;
        program->inputs[input].values = its->values, program->inputs[input].ahead = its->ahead;
        program->inputs[input].pitch = its->pitch ? its->pitch : job->size[0];
        if (its->pitch) width = job->size[0];
    }
    /* The first input's next tile is fetched while these values are summarised, so that memory is never idle. */
    Input *first = program->inputs;
    bool later = first->ahead && column == &scan->column;
    column->ahead = later ? (intptr_t)first->values + first->ahead - (intptr_t)values : 0;
    if (later) first->ahead = 0;
    program_run_rows(program, job_cells(job) / width, width, values);
    return 0;
}

/* `first` counts from the job's first cell, and `keep` is NULL if all count. */
static Summary summarise_cells(const Scan *scan, const uint8_t *keep, int32_t first, int32_t count) {
    const Column *column = &scan->column;
    return summarise(column->values ? column->values + first : NULL, column->rests ? column->rests + first : NULL,
                     keep ? keep + first : NULL, count, scan->sign, column->ahead);
}

static void weigh_row(Scan *scan, const Job *row, const double *widths, const uint8_t *keep, int32_t first) {
    const double *values = scan->column.values;
    double sum = 0, width = 0;
    for (int32_t at = 0; at < row->size[0]; at++) {
        double value = values ? values[first + at] : 0;
        if ((!keep || keep[first + at] == KEPT) && !isnan(value)) sum += value * widths[at], width += widths[at];
    }
    weigh(&scan->tally, (Pair){sum, 0}, width, cell_area(scan, row, 1));
}

/* On a globe or a stretched grid, each row of cells has an area of its own. */
__attribute__((noinline)) static void fold_rows(Scan *scan, const Job *job, const uint8_t *keep) {
    bool stretched = scan->selection.grid->level->marks[0];
    double widths[stretched ? job->size[0] : 1];
    for (int32_t at = 0; stretched && at < job->size[0]; at++) widths[at] = side_of(scan, job, 0, at, NULL);
    for (int32_t k = 0, at = 0; k < job->size[2]; k++)
        for (int32_t j = 0; j < job->size[1]; j++, at += job->size[0]) {
            Job row = {job->patch, {job->first[0], job->first[1] + j, job->first[2] + k}, {job->size[0], 1, 1}};
            Summary summary = summarise_cells(scan, keep, at, job->size[0]);
            fold(scan, &row, &summary);
            if (stretched && summary.count) weigh_row(scan, &row, widths, keep, at);
        }
}

/* Adds the cells that finer boxes cover in part, each for its open share, and takes them out of the mask. */
__attribute__((noinline)) static void fold_cut_cells(Scan *scan, const Job *job, uint8_t *keep) {
    Covering covering = selection_covering(&scan->selection, job);
    for (int32_t at = 0; at < job_cells(job); at++) {
        double share = keep[at] == KEPT ? open_share(&covering, at) : 1;
        if (share >= 1) continue;
        Job cell = {job->patch, .size = {1, 1, 1}};
        for (int32_t axis = 0, rest = at; axis < 3; rest /= job->size[axis++])
            cell.first[axis] = job->first[axis] + rest % job->size[axis];
        Summary summary = summarise_cells(scan, NULL, at, 1);
        Place place = place_of(scan, &cell, 0);
        keep[at] = LEFT_OUT;
        if (summary.bad) tally_spoil(&scan->tally, summary.bad, &place);
        if (!summary.count) continue;
        scan->tally.count++;
        pair_add(&scan->tally.plain, summary.value);
        weigh(&scan->tally, summary.value, 1, share * cell_area(scan, &cell, side_of(scan, &cell, 0, 0, NULL)));
    }
}

static void take_summary(Scan *scan, const Job *job, const Summary *summary, bool masked) {
    if (scan->known && job->whole && !masked) scan->known[job->tile] = true, scan->summaries[job->tile] = *summary;
    fold(scan, job, summary);
}

/* Most extremes are of plain doubles, which need no copy. Returns 1 if that has done for all the jobs that are queued.
 */
static int search_in_place(Scan *scan) {
    Summary found[CHUNK_JOBS];
    Cells cells, next;
    if (!scan->sign || scan->where.field || scan->question->body.flags & ON_GLOBE) return 0;
    if (scan->column.inputs || field_has_function(scan->field)) return 0;
    int remote = field_is_remote(scan->field, scan->queue->job.patch);
    if (remote) return remote < 0 ? -1 : 0;
    for (int32_t number = 0; number < scan->queued; number++) {
        const Job *job = &scan->queue[number].job;
        if (open_job(scan, scan->field, number, &cells, &next)) return -1;
        Rows rows = {cells.base, cells.stride[1], next.base - cells.base, job->size[0], job->size[1]};
        bool plain = !scan->queue[number].masked && cells.kind == F8 && cells.stride[0] == 8 && job->size[2] == 1;
        if (!plain || !quick_extreme(&rows, scan->sign, &found[number])) return 0;
    }
    for (int32_t at = 0; at < scan->queued; at++) take_summary(scan, &scan->queue[at].job, &found[at], false);
    scan->queued = scan->cells = 0;
    return 1;
}

/* Conditions tend to hold in all of a tile or none, and then it needs no mask, or no reading. */
static int take_job(Scan *scan, int32_t number, int32_t at) {
    const Job *job = &scan->queue[number].job;
    uint8_t *keep = scan->keep + at;
    bool masked = scan->queue[number].masked;
    if (scan->where.field) {
        if (column_read(&scan->where, scan, number, at)) return -1;
        Share share = narrow_mask(scan->where.values, job_cells(job), keep, masked);
        if (share == NO_CELLS) return 0;
        masked |= share == SOME_CELLS;
    }
    if (scan->field && column_read(&scan->column, scan, number, at)) return -1;
    if (scan->queue[number].is_cut && !scan->sign) fold_cut_cells(scan, job, keep);
    if (!scan->share) return fold_rows(scan, job, masked ? keep : NULL), 0;
    Summary summary = summarise_cells(scan, masked ? keep : NULL, 0, job_cells(job));
    take_summary(scan, job, &summary, masked);
    return 0;
}

/* Reads and summarises the jobs that are queued. */
static int flush(Scan *scan) {
    if (!scan->queued) return 0;
    if (breathe(scan->mesh->breath)) return -1;
    int searched = search_in_place(scan);
    if (searched) return searched < 0 ? -1 : 0;
    scan->chunk++;
    for (int32_t number = 0, at = 0; number < scan->queued; at += job_cells(&scan->queue[number++].job))
        if (take_job(scan, number, at)) return -1;
    scan->queued = scan->cells = 0;
    return 0;
}

static int enqueue(void *task, const Job *job) {
    Scan *scan = task;
    int32_t count = job_cells(job);
    if (scan->done && scan->done[job->tile]) return 0;
    const Summary *known = scan->known && scan->known[job->tile] ? &scan->summaries[job->tile] : NULL;
    if (known && scan->sign && !known->bad && pair_above(scan->tally.best, known->value)) return 0;
    if ((scan->queued == CHUNK_JOBS || scan->cells + count > CHUNK_CELLS) && flush(scan)) return -1;
    if ((scan->selection.boxes || scan->question->body.edges) && breathe(scan->mesh->breath)) return -1;
    bool is_cut;
    int32_t kept = selection_mask(&scan->selection, job, scan->keep + scan->cells, &is_cut);
    bool masked = kept < count || is_cut;
    if (!kept) return 0;
    if (known && job->whole && !masked) return fold(scan, job, known), 0;
    scan->queue[scan->queued].job = *job;
    scan->queue[scan->queued].masked = masked, scan->queue[scan->queued].is_cut = is_cut;
    scan->queued++, scan->cells += count;
    return 0;
}

static int recall(void *task, const Job *job) {
    Scan *scan = task;
    Summary *known = &scan->summaries[job->tile];
    if (job->whole && scan->known[job->tile] && !known->bad) fold(scan, job, known);
    return 0;
}

/* What earlier questions found sets a mark that most tiles on the region's edge can't reach, so they aren't read. */
static void recall_best(Scan *scan) {
    const Question *question = scan->question;
    const Table *table = scan->mesh->table;
    if (!scan->sign || !scan->known || question->body.edges || scan->selection.boxes) return;
    if (memchr(scan->known, true, table->tiles))
        FOR_PATCHES(patch, table, &question->body.reach) selection_visit(&scan->selection, patch, recall, scan);
}

/* No cell of the patch has an earlier place. */
INLINE Place corner_of(const Scan *scan, const Patch *patch) {
    const int64_t *scale = scan->selection.grid->level[patch->level].scale, *lo = patch->box.lo;
    return (Place){{2 * lo[2] + scale[2], 2 * lo[1] + scale[1], 2 * lo[0] + scale[0], patch->level}};
}

/* Still water has one speed everywhere, so ties are common, and must not make every patch a winner. */
INLINE bool likelier(const Scan *scan, const Candidate *a, const Candidate *b) {
    if (a->bound != b->bound) return a->bound > b->bound;
    Place first = corner_of(scan, a->patch), second = corner_of(scan, b->patch);
    return place_before(&first, &second);
}

INLINE bool may_win(const Scan *scan, const Candidate *it) {
    if (it->bound != scan->tally.best.value) return it->bound > scan->tally.best.value;
    Place corner = corner_of(scan, it->patch);
    return is_wide(scan->question->body.kind) || place_before(&corner, &scan->tally.best_at);
}

/* Drops the candidates that can no longer win, and puts the likeliest first. Returns how many are left. */
static size_t rank_candidates(const Scan *scan, Candidate *candidates, size_t count, size_t likeliest) {
    size_t kept = 0;
    for (size_t at = 0; at < count; at++) {
        Candidate it = candidates[at];
        if (!may_win(scan, &it)) continue;
        size_t place = kept++;
        if (place >= likeliest && likeliest && likelier(scan, &it, &candidates[likeliest - 1]))
            candidates[place] = candidates[likeliest - 1], place = likeliest - 1;
        for (; place < likeliest && place && likelier(scan, &it, &candidates[place - 1]); place--)
            candidates[place] = candidates[place - 1];
        candidates[place] = it;
    }
    return kept;
}

/* If the bound of a patch that is wholly in the region is tight, no less likely patch can beat it. */
static size_t through_first_whole(const Scan *scan, const Candidate *candidates, size_t count) {
    for (size_t at = 0; at < count; at++)
        if (contains(&scan->question->body.reach, &candidates[at].patch->box)) return at + 1;
    return count;
}

static int search(Scan *scan, Candidate *candidates, size_t count) {
    scan->searching = true;
    for (size_t likeliest = LIKELIEST_FIRST; count && !scan->disproved; likeliest *= 4) {
        bool last = likeliest > LIKELIEST_MAX;
        count = rank_candidates(scan, candidates, count, last ? 0 : likeliest);
        size_t chosen = last ? count : (size_t)least(count, likeliest);
        if (likeliest == LIKELIEST_FIRST) chosen = through_first_whole(scan, candidates, chosen);
        for (size_t at = 0; at < chosen; at++)
            if (may_win(scan, &candidates[at]) &&
                selection_visit(&scan->selection, candidates[at].patch, enqueue, scan))
                return -1;
        if (flush(scan)) return -1;
        candidates += chosen, count -= chosen;
    }
    return 0;
}

static int scan_start(Scan *scan, Mesh *mesh, Question *question) {
    const QuestionBody *body = &question->body;
    memset(scan, 0, offsetof(Scan, selection));
    scan->mesh = mesh, scan->question = question, scan->sign = body->sign, scan->tally = tally_blank();
    if (!is_uneven(mesh->table->grid, question)) scan->share = 1.0 / (1 << __builtin_popcount(halved_axes(question)));
    selection_start(&scan->selection, mesh->table, question);
    const char *where = question->names + body->name_size;
    if (body->where_size && column_open(&scan->where, scan, where, body->where_size)) return -1;
    if (!body->name_size) return body->sign ? malformed() : 0;
    if (column_open(&scan->column, scan, question->names, body->name_size)) return -1;
    scan->field = scan->column.field, scan->column.exact = true;
    if (body->where_size || scan->share < 1) return 0;
    size_t tiles = mesh->table->tiles, flags = (tiles + 7) / 8 * 8;
    if (!(scan->known = (uint8_t *)field_memo(scan->field, scan->sign, flags, flags + tiles * sizeof(Summary))))
        return -1;
    scan->summaries = (Summary *)(scan->known + flags);
    return 0;
}

INLINE const Patch *next_of_all(const Table *table, const Patch *patch) {
    patch = patch ? patch + 1 : table->patches;
    return patch < table->patches + table->count ? patch : NULL;
}

/* With no room for `candidates`, it uses no bounds. */
static int scan_all(Scan *scan, Mesh *mesh, Question *question, Candidate *candidates) {
    const Table *table = mesh->table;
    const Box *reach = &question->body.reach;
    size_t count = 0, unbounded = 0;
    scan->searching = scan->disproved = false;
    Field *fields[] = {scan->field, scan->where.field};
    if (reduce_remotely(mesh, question, fields, &scan->selection, fold, scan, &scan->done)) return -1;
    /* A bound says nothing of the NaNs in a condition, and those are counted too. */
    bool bounded = candidates && scan->sign && !question->body.where_size;
    bool is_whole = contains(reach, &table->bounds), is_measured = is_whole && table->findings->area;
    uint64_t area = is_measured ? table->findings->area : 0, print = is_measured ? table->findings->print : 0;
    Bounds bounds = {0};
    int32_t part = -1; /* whose bounds those are */
    for (const Patch *patch = NULL; (patch = is_whole ? next_of_all(table, patch) : next_patch(table, patch, reach));) {
        if (!is_measured) {
            Box within = clipped(&patch->box, reach);
            area += volume(&within), print += fingerprint(&within);
        }
        if (bounded && patch->part != part && field_bounds(scan->field, part = patch->part, scan->sign, &bounds))
            return -1;
        double bound = bound_of(bounds, patch, scan->sign);
        if (bound < INFINITY) {
            candidates[count++] = (Candidate){bound, patch};
            continue;
        }
        if (!unbounded++) recall_best(scan);
        if (selection_visit(&scan->selection, patch, enqueue, scan)) return -1;
    }
    scan->tally.area = area, scan->tally.print = print;
    if (is_whole) table->findings->area = area, table->findings->print = print;
    return flush(scan) || search(scan, candidates, count) ? -1 : 0;
}

int answer_reduction(Mesh *mesh, Question *question, Output *out, uint64_t *area) {
    const Table *table = mesh->table;
    const Box *reach = &question->body.reach;
    if (!next_patch(table, NULL, reach)) return 0;
    if (question->body.flags & (WITH_OUTLINE | ONLY_OUTLINE) && add_outline(table, question, out)) return -1;
    if (question->body.flags & ONLY_OUTLINE) return 0;
    Scan *scan = scratch_take(&question->scratch, 1, sizeof *scan);
    Candidate *candidates = scan ? scratch_take(&question->scratch, table->count, sizeof *candidates) : NULL;
    if (!candidates || scan_start(scan, mesh, question)) return -1;
    int halved = halved_axes(question);
    FOR_CORNERS(corner, halved) {
        if (halved) selection_turn(&scan->selection, corner);
        if (scan_all(scan, mesh, question, halved ? NULL : candidates)) return -1;
    }
    if (scan->disproved) {
        scan->tally = tally_blank();
        if (scan_all(scan, mesh, question, NULL)) return -1;
    }
    *area = scan->tally.area;
    return output_add(out, &scan->tally, sizeof scan->tally);
}

/* ---- Audits: see rank/objects/audit.py ---- */

typedef struct {
    Scan *scan;
    int64_t next, cells, cells_max; /* the tile to read next, and how many cells have been read */
} Audit;

static int enqueue_in_turn(void *task, const Job *job) {
    Audit *audit = task;
    if (job->tile < audit->next) return 0;
    if (audit->cells >= audit->cells_max) return 1;
    audit->next = job->tile + 1, audit->cells += job_cells(job);
    return enqueue(audit->scan, job);
}

/* The row and a cell of the first patch among these tiles whose bound is not true, or else None. */
static PyObject *find_untrue(const Scan *scan, const Py_buffer *bounds, int64_t first, int64_t end) {
    const Table *table = scan->mesh->table;
    const Patch *patch = table->patches, *last = patch + table->count - 1;
    for (int64_t tile = first; tile < end; tile++) {
        while (patch < last && patch[1].tile <= tile) patch++;
        if (patch->row >= bounds->shape[0] || !scan->known[tile]) continue;
        const Summary *found = &scan->summaries[tile];
        double bound = scan->sign * load(F8, (const char *)bounds->buf + patch->row * bounds->strides[0]);
        bool is_beyond = found->count && found->value.value - bound > BOUND_ROUNDING * fabs(bound);
        if (is_beyond || (found->bad && isfinite(bound)))
            return Py_BuildValue("id", patch->row, is_beyond ? scan->sign * found->value.value : NAN);
    }
    Py_RETURN_NONE;
}

static PyObject *audit_tiles(Mesh *mesh, Question *question, const Py_buffer *bounds, Audit audit) {
    const Table *table = mesh->table;
    int64_t first = audit.next = audit.next < table->tiles ? most(audit.next, 0) : 0;
    if (!question->body.sign || !(audit.scan = scratch_take(&question->scratch, 1, sizeof(Scan))) ||
        scan_start(audit.scan, mesh, question) || !audit.scan->known)
        return PyErr_Occurred() ? NULL : (malformed(), NULL);
    int status = 0;
    for (const Patch *patch = table->patches, *end = patch + table->count; !status && patch < end; patch++)
        if (patch + 1 == end || patch[1].tile > first)
            status = selection_visit(&audit.scan->selection, patch, enqueue_in_turn, &audit);
    if (status < 0 || flush(audit.scan)) return NULL;
    PyObject *untrue = find_untrue(audit.scan, bounds, first, audit.next);
    return Py_BuildValue("LLN", (long long)(audit.next % most(table->tiles, 1)), (long long)audit.cells, untrue);
}

PyObject *py_audit(PyObject *module, PyObject *args) {
    PyObject *pieces, *given, *result = NULL;
    const char *data;
    Py_ssize_t size;
    long long tile, cells_max;
    Question question;
    if (!PyArg_ParseTuple(args, "Oy#OLL", &pieces, &data, &size, &given, &tile, &cells_max) ||
        question_open(&question, data, size))
        return NULL;
    Array bounds = {0};
    Mesh mesh = {Py_NewRef(pieces), attribute(pieces, NAME("table")), .breath = &(Breath){Py_None}};
    if (mesh.table_owner && (mesh.table = table_of(mesh.table_owner)) && !array_open_as(&bounds, given, F8, 1, -1))
        result = audit_tiles(&mesh, &question, &bounds.view, (Audit){NULL, tile, 0, cells_max});
    PyBuffer_Release(&bounds.view);
    mesh_close(&mesh);
    scratch_free(&question.scratch);
    return result;
}
