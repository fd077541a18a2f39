/* Maxima, minima, sums and areas of a mesh.
 *
 * Selected cells are copied out in chunks, derived by the simulation's own function if need be, and summarised tile
 * by tile. Summaries of whole tiles are kept for the step's other questions, which therefore share one scan. If the
 * solver gave bounds, an extreme reads the likeliest patches first, and then only those that could still win.
 * If one that it reads exceeds its bound, it starts again and reads all.
 */
#include "kernels.h"

#define CHUNK_CELLS 12288 /* stays in a core's cache, with a derived field's temporaries */
#define CHUNK_JOBS 256
#define LIKELIEST_FIRST 4 /* patches that the first pass of an extreme may read; each later one reads four times more  \
                           */
#define LIKELIEST_MAX 64
#define BOUND_ROUNDING 1e-6 /* a solver may work its bounds out in another way, or in single precision */

typedef struct {
    Mesh *mesh;
    const Question *question;
    Field *field; /* NULL for an area */
    int sign;
    bool searching, disproved; /* among patches with bounds, and one of those is not true */
    Tally tally;
    uint8_t *known; /* whether each tile has a summary; NULL if none are kept */
    Summary *summaries;
    int32_t queued, cells;
    Selection selection;
    struct {
        Job job;
        bool masked;
    } queue[CHUNK_JOBS];
    uint8_t keep[CHUNK_CELLS];
} Scan;

/* A chunk of one field. */
typedef struct {
    double *values, *rests, *memory;
    Py_buffer derived;
} Column;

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
        place.key[2 - axis] = 2 * job->patch->box.lo[axis] + (2 * cell + 1) * level->scale[axis];
    }
    return place;
}

/* The area between the equator and a latitude, for one radian of longitude. */
static double zone_area(const Globe *globe, double y) {
    double sine = sin(fmax(-M_PI_2, fmin(y * globe->radians, M_PI_2))), e = globe->eccentricity;
    double shape = sine / (1 - e * e * sine * sine) + (e ? atanh(e * sine) / e : sine);
    return globe->radius * globe->radius * (1 - e * e) * shape / 2;
}

/* The area or volume of each of a job's cells. On a globe, a job is one row. */
static double cell_area(const Scan *scan, const Job *job) {
    const Grid *grid = scan->selection.grid;
    const Level *level = &grid->level[job->patch->level];
    const double *spacing = level->spacing;
    if (!(scan->question->body.flags & ON_GLOBE)) return spacing[0] * spacing[1] * spacing[2];
    const Globe *globe = &scan->question->globe;
    int64_t row = coarsen(level, 1, job->patch->box.lo[1]) + job->first[1];
    double south = grid->low[1] + row * spacing[1], north = grid->low[1] + (row + 1) * spacing[1];
    return spacing[0] * globe->radians * (zone_area(globe, north) - zone_area(globe, south)) * spacing[2];
}

static void fold(Scan *scan, const Job *job, const Summary *summary) {
    Tally *tally = &scan->tally;
    if (summary->bad) {
        Place place = place_of(scan, job, summary->bad_at);
        tally_spoil(tally, summary->bad, &place);
    }
    if (!summary->count) return;
    tally->count += summary->count;
    double bound;
    if (scan->searching && !field_bound(scan->field, job->patch, scan->sign, &bound))
        scan->disproved |= summary->value.value > bound + BOUND_ROUNDING * fabs(bound);
    if (!scan->sign) {
        double area = cell_area(scan, job);
        pair_add(&tally->weighted, (Pair){summary->value.value * area, summary->value.rest * area});
        pair_add(&tally->weight, (Pair){summary->count * area, 0});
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

INLINE int find_corner(Field *field, const Job *job, Cells *cells) {
    if (field_cells(field, job->patch, cells)) return -1;
    for (int axis = 0; axis < 3; axis++) cells->base += job->first[axis] * cells->stride[axis];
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

/* If `rests` is given, it is pointed at room after the values as soon as an array of 64-bit integers is met. */
static int read_chunk(const Scan *scan, Field *field, double *values, double **rests) {
    Cells cells, next;
    for (int32_t number = 0, at = 0; number < scan->queued; number++) {
        const Job *job = &scan->queue[number].job;
        if (open_job(scan, field, number, &cells, &next)) return -1;
        if (rests && !*rests && is_wide(cells.kind))
            *rests = memset(values + scan->cells, 0, scan->cells * sizeof *values);
        int64_t width = job->size[0], rows = job->size[1], *stride = cells.stride;
        if (stride[1] == width * stride[0]) width *= rows, rows = 1;
        for (int64_t k = 0; k < job->size[2]; k++)
            for (int64_t j = 0; j < rows; j++, at += width) {
                double *own = rests && *rests ? *rests + at : NULL;
                const char *row = cells.base + k * stride[2] + j * stride[1];
                read_run(cells.kind, row, next.base - cells.base, stride[0], width, values + at, own);
            }
    }
    return 0;
}

static int gather(void *scan, Field *field, char *to) { return read_chunk(scan, field, (double *)to, NULL); }

static void column_close(Column *column) {
    PyMem_Free(column->memory);
    PyBuffer_Release(&column->derived);
}

static int column_read(Column *column, Scan *scan, Field *field) {
    *column = (Column){0};
    if (field_is_derived(field)) {
        if (field_derive(field, gather, scan, scan->cells, &column->derived)) return -1;
        column->values = column->derived.buf;
        return 0;
    }
    if (!(column->values = column->memory = PyMem_Malloc(2 * scan->cells * sizeof(double))))
        return PyErr_NoMemory(), -1;
    if (!read_chunk(scan, field, column->values, &column->rests)) return 0;
    column_close(column);
    return -1;
}

static int apply_conditions(Scan *scan) {
    const Question *question = scan->question;
    const char *name = question->names + question->body.name_size;
    for (const Condition *it = question->conditions; it < question->conditions + question->body.conditions; it++) {
        Field *field = field_named(scan->mesh, name, it->name_size);
        Column column;
        if (!field || column_read(&column, scan, field)) return -1;
        Pair threshold = {it->value, it->rest};
        for (int32_t at = 0; at < scan->cells; at++) {
            Pair value = {column.values[at], column.rests ? column.rests[at] : 0};
            int relation = pair_above(value, threshold) ? ABOVE : pair_above(threshold, value) ? BELOW : EQUAL;
            if (isnan(value.value))
                scan->keep[at] = scan->keep[at] ? UNKNOWN : LEFT_OUT;
            else if (!(relation & it->accepts))
                scan->keep[at] = LEFT_OUT;
        }
        column_close(&column);
        name += it->name_size;
    }
    return 0;
}

/* `at` is the place of the job's first cell in the chunk. */
static Summary summarise_job(const Scan *scan, const Column *column, const Job *job, int32_t at, bool masked) {
    return summarise(column->values ? column->values + at : NULL, column->rests ? column->rests + at : NULL,
                     masked ? scan->keep + at : NULL, job_cells(job), scan->sign);
}

/* On a globe, each row of cells has an area of its own. */
static void fold_rows(Scan *scan, const Column *column, const Job *job, int32_t at, bool masked) {
    for (int32_t k = 0; k < job->size[2]; k++)
        for (int32_t j = 0; j < job->size[1]; j++, at += job->size[0]) {
            Job row = {job->patch, {job->first[0], job->first[1] + j, job->first[2] + k}, {job->size[0], 1, 1}};
            Summary summary = summarise_job(scan, column, &row, at, masked);
            fold(scan, &row, &summary);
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
    if (!scan->sign || field_is_derived(scan->field) || scan->question->body.flags & ON_GLOBE) return 0;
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

/* Reads and summarises the jobs that are queued. */
static int flush(Scan *scan) {
    Column column = {0};
    if (!scan->queued) return 0;
    if (breathe(scan->mesh->breath)) return -1;
    int searched = search_in_place(scan);
    if (searched) return searched < 0 ? -1 : 0;
    if (apply_conditions(scan) || (scan->field && column_read(&column, scan, scan->field))) return -1;
    for (int32_t number = 0, at = 0; number < scan->queued; number++) {
        const Job *job = &scan->queue[number].job;
        bool masked = scan->queue[number].masked;
        if (scan->question->body.flags & ON_GLOBE) {
            fold_rows(scan, &column, job, at, masked);
        } else {
            Summary summary = summarise_job(scan, &column, job, at, masked);
            take_summary(scan, job, &summary, masked);
        }
        at += job_cells(job);
    }
    column_close(&column);
    scan->queued = scan->cells = 0;
    return 0;
}

static int enqueue(void *task, const Job *job) {
    Scan *scan = task;
    int32_t count = job_cells(job);
    const Summary *known = scan->known && scan->known[job->tile] ? &scan->summaries[job->tile] : NULL;
    if (known && scan->sign && !known->bad && pair_above(scan->tally.best, known->value)) return 0;
    if ((scan->queued == CHUNK_JOBS || scan->cells + count > CHUNK_CELLS) && flush(scan)) return -1;
    if ((scan->selection.boxes || scan->question->body.edges) && breathe(scan->mesh->breath)) return -1;
    int32_t kept = selection_mask(&scan->selection, job, scan->keep + scan->cells);
    bool conditional = scan->question->body.conditions;
    if (!kept) return 0;
    if (known && job->whole && kept == count) return fold(scan, job, known), 0;
    if (conditional && kept == count) memset(scan->keep + scan->cells, KEPT, count);
    scan->queue[scan->queued].job = *job, scan->queue[scan->queued].masked = conditional || kept < count;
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
    for (size_t at = 0; at < count; at++) {
        Box within = clipped(&candidates[at].patch->box, &scan->question->body.reach);
        if (!memcmp(&within, &candidates[at].patch->box, sizeof within)) return at + 1;
    }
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
    scan->mesh = mesh, scan->question = question, scan->sign = body->sign;
    selection_start(&scan->selection, mesh->table, question);
    if (!body->name_size) return body->sign ? malformed() : 0;
    if (!(scan->field = field_named(mesh, question->names, body->name_size))) return -1;
    if (body->conditions || body->flags & ON_GLOBE) return 0;
    size_t tiles = mesh->table->tiles, flags = (tiles + 7) / 8 * 8;
    if (!(scan->known = (uint8_t *)field_memo(scan->field, scan->sign, flags, flags + tiles * sizeof(Summary))))
        return -1;
    scan->summaries = (Summary *)(scan->known + flags);
    return 0;
}

/* With no room for `candidates`, it uses no bounds. */
static int scan_all(Scan *scan, Mesh *mesh, Question *question, Candidate *candidates) {
    const Table *table = mesh->table;
    const Box *reach = &question->body.reach;
    size_t count = 0, unbounded = 0;
    scan->tally = tally_blank(), scan->searching = scan->disproved = false;
    /* A bound says nothing of the NaNs in a condition's field, and those are counted too. */
    bool bounded = candidates && scan->sign && !question->body.conditions;
    FOR_PATCHES(patch, table, reach) {
        Box within = clipped(&patch->box, reach);
        scan->tally.area += volume(&within), scan->tally.print += fingerprint(&within);
        double bound = INFINITY;
        if (bounded && field_bound(scan->field, patch, scan->sign, &bound)) return -1;
        if (bound < INFINITY) {
            candidates[count++] = (Candidate){bound, patch};
            continue;
        }
        if (!unbounded++) recall_best(scan);
        if (selection_visit(&scan->selection, patch, enqueue, scan)) return -1;
    }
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
    if (!candidates || scan_start(scan, mesh, question) || scan_all(scan, mesh, question, candidates)) return -1;
    if (scan->disproved && scan_all(scan, mesh, question, NULL)) return -1;
    *area = scan->tally.area;
    return output_add(out, &scan->tally, sizeof scan->tally);
}
