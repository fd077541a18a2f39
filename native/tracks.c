/* Tracks: a window's samples, folded over time into tiles. src/livesteer/tracks/tiles.py says what a tile holds. */
#include "kernels.h"

#define TILE_COLUMNS 32
#define TILE_ROWS 8
#define TILE_SAMPLES (TILE_ROWS * TILE_COLUMNS)
#define ROUTES_AHEAD 24
#define LANES 8
#define LINES_AT_ONCE 12
#define UNUSED 255

typedef enum { MAX, MIN, FIRST, DURATION } How;
enum { BLANK, USED, FRESH };

typedef struct {
    double value[TILE_SAMPLES], other[TILE_SAMPLES];
} Tile;

/* The samples for one cache line of a tile's `value`, which is at `place`, in doubles from the first tile. */
typedef struct {
    uint32_t place, slot;
    uint8_t after[LANES]; /* how far each one's slot is from that, or UNUSED */
} Route;

/* Half of such a line. Comparing two gives a Mask. */
typedef double Four __attribute__((vector_size(32), aligned(8)));
typedef int64_t Mask __attribute__((vector_size(32), aligned(8)));

#define CHOOSE(mask, a, b) ((Four)(((Mask)(a) & (mask)) | ((Mask)(b) & ~(mask))))
#define ALL(value) ((Four){value, value, value, value})

typedef struct {
    int how;
    Py_ssize_t rows, columns;
    Py_buffer memory, states;
} Track;

static int track_check(const Track *track) {
    Py_ssize_t count = track->states.len;
    bool sound = track->how >= MAX && track->how <= DURATION && track->rows > 0 && track->columns > 0 &&
                 track->rows <= 1 << 16 && track->columns <= 1 << 16 &&
                 count == ((track->rows - 1) / TILE_ROWS + 1) * ((track->columns - 1) / TILE_COLUMNS + 1) &&
                 track->memory.len == count * (Py_ssize_t)sizeof(Tile);
    return sound ? 0 : malformed();
}

static void track_close(Track *track) { PyBuffer_Release(&track->memory), PyBuffer_Release(&track->states); }

#define TRACK_FORMAT "(innw*w*)"
#define TRACK_MEMBERS(track) &track.how, &track.rows, &track.columns, &track.memory, &track.states

INLINE Tile *open_tile(const Track *track, size_t number, uint8_t state) {
    Tile *tile = (Tile *)track->memory.buf + number;
    uint8_t *states = track->states.buf;
    if (states[number] == BLANK)
        for (int at = 0; at < TILE_SAMPLES; at++) tile->value[at] = tile->other[at] = NAN;
    if (states[number] < state) states[number] = state;
    return tile;
}

/* Nothing is rounded away, so the order of the terms doesn't matter. */
#define ADD_EXACTLY(sum, rest, term)                                                                                   \
    ({                                                                                                                 \
        typeof(sum) total = (sum) + (term), taken = total - (sum);                                                     \
        (rest) += ((sum) - (total - taken)) + ((term) - taken);                                                        \
        (sum) = total;                                                                                                 \
    })

typedef struct {
    const Route *routes;
    size_t count, slots;
    double time, elapsed;
    int is_new; /* whether these routes may lead to samples that have never been sampled */
} Step;

INLINE void fold_four(How how, bool is_new, const Step *step, const double *samples, const int64_t *used, double *at) {
    Four sample = *(Four *)samples, *value = (Four *)at, *other = (Four *)(at + TILE_SAMPLES);
    if (is_new) {
        Mask blank = (*other != *other) & *(Mask *)used;
        *other = CHOOSE(blank, ALL(how == DURATION ? 0 : INFINITY), *other);
        if (how == DURATION) *value = CHOOSE(blank, ALL(0), *value);
    }
    Mask taken = how == MAX ? ~(sample <= *value) : how == MIN ? ~(sample >= *value) : sample != 0;
    taken &= (sample == sample) & *(Mask *)used;
    if (how == FIRST) taken &= *other == INFINITY;
    if (how == DURATION) {
        Four term = CHOOSE(taken, ALL(step->elapsed), ALL(0));
        ADD_EXACTLY(*value, *other, term);
    } else if (taken[0] | taken[1] | taken[2] | taken[3]) { /* Otherwise one of the two lines is left alone. */
        *value = CHOOSE(taken, how == FIRST ? ALL(1) : sample, *value);
        *other = CHOOSE(taken, ALL(step->time), *other);
    }
}

INLINE int fold_as(How how, bool is_new, const Track *track, Step step, const double *column) {
    double *values = track->memory.buf;
    size_t tiles = track->states.len;
    for (size_t at = 0; at < step.count; at++) {
        const Route *it = step.routes + at;
        const double *later = values + step.routes[least(at + ROUTES_AHEAD, step.count - 1)].place;
        if (how != FIRST) __builtin_prefetch(later);
        __builtin_prefetch(later + TILE_SAMPLES);
        size_t number = it->place / (2 * TILE_SAMPLES);
        if (number >= tiles || it->slot >= step.slots) return malformed();
        Tile *tile = is_new ? open_tile(track, number, FRESH) : (Tile *)values + number;
        double *line = tile->value + it->place % TILE_SAMPLES / LANES * LANES;
        for (int half = 0; half < LANES; half += 4) {
            const uint8_t *after = it->after + half;
            const double *from = column + it->slot;
            Four samples = {from[after[0]], from[after[1]], from[after[2]], from[after[3]]};
            Mask used = (Mask){after[0], after[1], after[2], after[3]} != UNUSED;
            fold_four(how, is_new, &step, (double *)&samples, (int64_t *)&used, line + half);
        }
    }
    return 0;
}

#define FOLD(how) (step.is_new ? fold_as(how, true, track, step, column) : fold_as(how, false, track, step, column))

FOR_EACH_CPU static int fold_track(const Track *track, Step step, const double *column) {
    How how = track->how;
    return how == MAX ? FOLD(MAX) : how == MIN ? FOLD(MIN) : how == FIRST ? FOLD(FIRST) : FOLD(DURATION);
}

PyObject *py_fold(PyObject *module, PyObject *args) {
    PyObject *tracks;
    Py_buffer routes, columns;
    Py_ssize_t slots;
    Step step;
    if (!PyArg_ParseTuple(args, "O!y*py*ndd", &PyTuple_Type, &tracks, &routes, &step.is_new, &columns, &slots, &step.time,
                          &step.elapsed))
        return NULL;
    step.routes = routes.buf, step.count = routes.len / sizeof(Route), step.slots = slots;
    Py_ssize_t count = PyTuple_GET_SIZE(tracks);
    bool sound = slots >= 0 && slots <= columns.len / 8 && slots * count + SPARE_SLOTS <= columns.len / 8 && (uintptr_t)columns.buf % 8 == 0;
    int status = sound && (uintptr_t)routes.buf % 4 == 0 ? 0 : malformed();
    for (Py_ssize_t at = 0; !status && at < count; at++) {
        Track track;
        if ((status = !PyArg_Parse(PyTuple_GET_ITEM(tracks, at), TRACK_FORMAT, TRACK_MEMBERS(track)))) break;
        status = track_check(&track) || fold_track(&track, step, (double *)columns.buf + at * slots);
        track_close(&track);
    }
    PyBuffer_Release(&routes), PyBuffer_Release(&columns);
    return status ? NULL : Py_NewRef(Py_None);
}

/* ---- One pass, from the solver's stacks to the tiles ---- */

/* A route that names its samples' cells. An unused lane repeats one of those. */
typedef struct {
    uint32_t cells[LANES], place, used; /* a bit for each lane */
} Line;

typedef struct {
    Array array;
    double values[LINES_AT_ONCE * LANES];
} Stack;

typedef struct {
    Step step;
    const Line *lines;
    Track *tracks;
    Program *programs; /* one for each track, which read the stacks' `values` */
    Stack *stacks;
    Py_ssize_t tracks_open, stacks_open;
    size_t cells, tiles; /* the fewest that any stack, and any track, has */
} Pass;

PyObject *py_route_cells(PyObject *module, PyObject *args) {
    Py_buffer routes, cells;
    if (!PyArg_ParseTuple(args, "y*y*", &routes, &cells)) return NULL;
    size_t count = cells.len < 8 ? 0 : routes.len / sizeof(Route);
    PyObject *lines = PyBytes_FromStringAndSize(NULL, count * sizeof(Line));
    for (size_t at = 0; lines && at < count; at++) {
        Route route = LOAD(Route, (char *)routes.buf + at * sizeof route);
        Line *line = (Line *)PyBytes_AS_STRING(lines) + at;
        line->place = route.place, line->used = 0;
        for (int lane = 0; lane < LANES; lane++) {
            bool is_used = route.after[lane] != UNUSED;
            int64_t slot = least((int64_t)route.slot + is_used * route.after[lane], cells.len / 8 - 1);
            line->cells[lane] = LOAD(int64_t, (char *)cells.buf + 8 * slot), line->used |= is_used << lane;
        }
    }
    PyBuffer_Release(&routes), PyBuffer_Release(&cells);
    return lines;
}

INLINE void gather_as(Kind kind, Stack *stack, const Line *lines, const Line *later, int count) {
    const char *cells = stack->array.view.buf;
    size_t size = kind == F8 ? 8 : stack->array.view.itemsize;
    for (int at = 0; at < count; at++)
        for (int lane = 0; lane < LANES; lane++) {
            __builtin_prefetch(cells + size * later[at].cells[lane]);
            stack->values[at * LANES + lane] = load(kind, cells + size * lines[at].cells[lane]);
        }
}

INLINE void fold_lines(How how, bool is_new, const Track *track, const Step *step, const Line *lines, const Line *later,
                       int count, const double *samples) {
    double *values = track->memory.buf;
    for (int at = 0; at < count; at++, samples += LANES) {
        if (how != FIRST) __builtin_prefetch(values + later[at].place);
        __builtin_prefetch(values + later[at].place + TILE_SAMPLES);
        size_t number = lines[at].place / (2 * TILE_SAMPLES);
        Tile *tile = is_new ? open_tile(track, number, FRESH) : (Tile *)values + number;
        double *line = tile->value + lines[at].place % TILE_SAMPLES / LANES * LANES;
        for (int half = 0; half < LANES; half += 4) {
            Mask used = ((Mask){1, 2, 4, 8} & (int64_t)(lines[at].used >> half)) != 0;
            fold_four(how, is_new, step, samples + half, (int64_t *)&used, line + half);
        }
    }
}

#define FOLD_LINES(how)                                                                                                \
    (step.is_new ? fold_lines(how, true, track, &step, lines, later, count, samples)                                   \
                 : fold_lines(how, false, track, &step, lines, later, count, samples))

/* While it works on some lines, the memory of `later` ones is asked for. */
FOR_EACH_CPU static int run_pass(const Pass *pass) {
    const Step step = pass->step;
    for (size_t first = 0; first < step.count; first += LINES_AT_ONCE) {
        int count = least(step.count - first, LINES_AT_ONCE);
        const Line *lines = pass->lines + first;
        const Line *later = pass->lines + least(first + count, step.count - count);
        uint32_t cell = 0, place = 0;
        for (const Line *it = lines; it < lines + count; place = place < it->place ? it->place : place, it++)
            for (int lane = 0; lane < LANES; lane++) cell = cell < it->cells[lane] ? it->cells[lane] : cell;
        if (cell >= pass->cells || place / (2 * TILE_SAMPLES) >= pass->tiles) return malformed();
        for (Stack *it = pass->stacks; it < pass->stacks + pass->stacks_open; it++)
            if (it->array.kind == F8)
                gather_as(F8, it, lines, later, count);
            else
                gather_as(it->array.kind, it, lines, later, count);
        for (Py_ssize_t at = 0; at < pass->tracks_open; at++) {
            const Track *track = pass->tracks + at;
            double samples[LINES_AT_ONCE * LANES];
            program_run(pass->programs + at, count * LANES, samples);
            switch (track->how) {
            case MAX: FOLD_LINES(MAX); break;
            case MIN: FOLD_LINES(MIN); break;
            case FIRST: FOLD_LINES(FIRST); break;
            default: FOLD_LINES(DURATION);
            }
        }
    }
    return 0;
}

static int open_stack(Pass *pass, PyObject *given) {
    Array *array = &pass->stacks[pass->stacks_open].array;
    if (array_open(array, given)) return -1;
    pass->stacks_open++;
    if (array->kind == KINDS || !PyBuffer_IsContiguous(&array->view, 'C')) return malformed();
    pass->cells = least(pass->cells, array->view.len / array->view.itemsize);
    return 0;
}

static bool is_named(const Input *input, PyObject *name) {
    return PyBytes_Check(name) && (size_t)PyBytes_GET_SIZE(name) == input->name_size &&
           !memcmp(PyBytes_AS_STRING(name), input->name, input->name_size);
}

static int open_track(Pass *pass, PyObject *given, PyObject *packed, PyObject *names, Scratch **scratch) {
    Track *track = pass->tracks + pass->tracks_open;
    Program *program = pass->programs + pass->tracks_open;
    char *data;
    Py_ssize_t size;
    if (!PyArg_Parse(given, TRACK_FORMAT, TRACK_MEMBERS((*track)))) return -1;
    pass->tracks_open++;
    pass->tiles = least(pass->tiles, track->states.len);
    if (track_check(track) || PyBytes_AsStringAndSize(packed, &data, &size)) return -1;
    if (program_open(program, data, size, scratch)) return -1;
    for (Input *input = program->inputs; input < program->inputs + program->head.inputs; input++) {
        for (Py_ssize_t at = 0; at < pass->stacks_open; at++)
            if (is_named(input, PyTuple_GET_ITEM(names, at))) input->values = pass->stacks[at].values;
        if (!input->values || input->kind != F8) return malformed();
    }
    return 0;
}

PyObject *py_fold_stacks(PyObject *module, PyObject *args) {
    PyObject *tracks, *programs, *names, *stacks, *lines;
    Pass pass = {.cells = UINT32_MAX, .tiles = UINT32_MAX};
    if (!PyArg_ParseTuple(args, "O!O!O!O!Spdd", &PyTuple_Type, &tracks, &PyTuple_Type, &programs, &PyTuple_Type, &names,
                          &PyTuple_Type, &stacks, &lines, &pass.step.is_new, &pass.step.time, &pass.step.elapsed))
        return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(tracks), fields = PyTuple_GET_SIZE(stacks);
    if (PyTuple_GET_SIZE(programs) != count || PyTuple_GET_SIZE(names) != fields) return malformed(), NULL;
    pass.lines = (const Line *)PyBytes_AS_STRING(lines), pass.step.count = PyBytes_GET_SIZE(lines) / sizeof(Line);
    Scratch *scratch = NULL;
    int status = !(pass.tracks = scratch_take(&scratch, count + 1, sizeof(Track))) ||
                 !(pass.programs = scratch_take(&scratch, count + 1, sizeof(Program))) ||
                 !(pass.stacks = scratch_take(&scratch, fields + 1, sizeof(Stack)));
    for (Py_ssize_t at = 0; !status && at < fields; at++) status = open_stack(&pass, PyTuple_GET_ITEM(stacks, at));
    for (Py_ssize_t at = 0; !status && at < count; at++)
        status = open_track(&pass, PyTuple_GET_ITEM(tracks, at), PyTuple_GET_ITEM(programs, at), names, &scratch);
    status = status || run_pass(&pass);
    while (pass.tracks_open) track_close(pass.tracks + --pass.tracks_open);
    while (pass.stacks_open) PyBuffer_Release(&pass.stacks[--pass.stacks_open].array.view);
    scratch_free(&scratch);
    return status ? NULL : Py_NewRef(Py_None);
}

/* ---- Routes ---- */

typedef struct {
    Py_ssize_t columns;
    int min_level;
    Py_buffer finest;
    Output out;
} Routing;

INLINE Route new_route(const Routing *routing, uint32_t row, uint32_t column, uint32_t slot) {
    uint32_t number = row / TILE_ROWS * ((routing->columns - 1) / TILE_COLUMNS + 1) + column / TILE_COLUMNS;
    Route it = {number * 2 * TILE_SAMPLES + row % TILE_ROWS * TILE_COLUMNS + column % TILE_COLUMNS / LANES * LANES, slot};
    memset(it.after, UNUSED, LANES);
    return it;
}

static int route_block(void *task, const Spread *block) {
    Routing *routing = task;
    int32_t first = block->first[0], end = block->end[0];
    for (int32_t row = block->first[1]; block->level >= routing->min_level && row < block->end[1]; row++) {
        const uint8_t *finest = routing->finest.len ? (uint8_t *)routing->finest.buf + row * routing->columns : NULL;
        for (int32_t column = first; column < end;) {
            int32_t slot = block->sources ? block->sources[column - first] : column - first;
            Route *it = (Route *)output_extend(&routing->out, sizeof *it);
            if (!it) return -1;
            *it = new_route(routing, row, column, spread_row(block, row) + slot);
            for (int32_t stop = least(end, column - column % LANES + LANES); column < stop; column++)
                if (!finest || finest[column] <= block->level)
                    it->after[column % LANES] = (block->sources ? block->sources[column - first] : column - first) - slot;
        }
    }
    return 0;
}

PyObject *py_route_points(PyObject *module, PyObject *args) {
    Py_buffer samples, slots;
    Routing routing = {0};
    if (!PyArg_ParseTuple(args, "y*y*n", &samples, &slots, &routing.columns)) return NULL;
    Route *last = NULL;
    for (Py_ssize_t at = 0; routing.columns > 0 && at < least(samples.len, slots.len) / 8; at++) {
        uint32_t slot = LOAD(uint64_t, (char *)slots.buf + 8 * at);
        uint64_t sample = LOAD(uint64_t, (char *)samples.buf + 8 * at), column = sample % routing.columns;
        Route it = new_route(&routing, sample / routing.columns, column, slot);
        if (!last || last->place != it.place || slot - last->slot >= UNUSED) {
            if (!(last = (Route *)output_extend(&routing.out, sizeof it))) break;
            *last = it;
        }
        last->after[column % LANES] = slot - last->slot;
    }
    PyBuffer_Release(&samples), PyBuffer_Release(&slots);
    return output_finish(&routing.out);
}

PyObject *py_route(PyObject *module, PyObject *args) {
    PyObject *window;
    Py_ssize_t rows;
    Routing it = {0};
    if (!PyArg_ParseTuple(args, "Onniy*", &window, &rows, &it.columns, &it.min_level, &it.finest)) return NULL;
    if (it.finest.len && it.finest.len != rows * it.columns)
        malformed();
    else
        spread_blocks(window, rows, it.columns, route_block, &it);
    PyBuffer_Release(&it.finest);
    return output_finish(&it.out);
}

static int list_block(void *out, const Spread *block) {
    int32_t row[] = {block->level, block->first[1], block->end[1], block->first[0], block->end[0]};
    return output_add(out, row, sizeof row);
}

PyObject *py_block_places(PyObject *module, PyObject *args) {
    PyObject *window;
    Py_ssize_t rows, columns;
    Output out = {0};
    if (!PyArg_ParseTuple(args, "Onn", &window, &rows, &columns)) return NULL;
    spread_blocks(window, rows, columns, list_block, &out);
    return output_finish(&out);
}

/* Of equal extremes, the earlier counts. */
INLINE void merge_one(How how, double their_value, double their_other, double *value, double *other) {
    if (isnan(their_other)) return;
    if (how == DURATION && !isnan(*other))
        *other += their_other, ADD_EXACTLY(*value, *other, their_value);
    else if (isnan(*value) || (how == MIN ? their_value < *value : their_value > *value) ||
             (their_value == *value && their_other < *other))
        *value = their_value, *other = their_other;
}

PyObject *py_merge_tiles(PyObject *module, PyObject *args) {
    Track track = {0};
    Py_buffer numbers, tiles;
    if (!PyArg_ParseTuple(args, TRACK_FORMAT "y*y*", TRACK_MEMBERS(track), &numbers, &tiles)) return NULL;
    size_t count = numbers.len / sizeof(int64_t);
    int status = (size_t)tiles.len == count * sizeof(Tile) ? track_check(&track) : malformed();
    for (size_t place = 0; !status && place < count; place++) {
        uint64_t number = LOAD(uint64_t, (char *)numbers.buf + place * sizeof number);
        if ((status = number < (uint64_t)track.states.len ? 0 : malformed())) break;
        const char *theirs = (char *)tiles.buf + place * sizeof(Tile);
        Tile *tile = open_tile(&track, number, USED);
        for (int at = 0; at < TILE_SAMPLES; at++, theirs += sizeof(double))
            merge_one(track.how, LOAD(double, theirs), LOAD(double, theirs + offsetof(Tile, other)), tile->value + at,
                      tile->other + at);
    }
    PyBuffer_Release(&numbers), PyBuffer_Release(&tiles);
    track_close(&track);
    return status ? NULL : Py_NewRef(Py_None);
}
