/* Tracks: a window's samples, folded over time into tiles. src/livesteer/tracks/tiles.py says what a tile holds. */
#include "kernels.h"

#define TILE_COLUMNS 32
#define TILE_ROWS 8
#define TILE_SAMPLES (TILE_ROWS * TILE_COLUMNS)
#define ROUTES_AHEAD 64

typedef enum { MAX, MIN, FIRST, DURATION } How;
enum { BLANK, USED, FRESH };

typedef struct {
    double value[TILE_SAMPLES], other[TILE_SAMPLES];
} Tile;

/* Where one sample is read, and where its `value` is, in doubles from the first tile. */
typedef struct {
    uint32_t slot, place;
} Route;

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
INLINE void add_exactly(double *sum, double *rest, double term) {
    double total = *sum + term, taken = total - *sum;
    *rest += (*sum - (total - taken)) + (term - taken);
    *sum = total;
}

/* Notes that these samples have been sampled. */
static int open_routes(const Track *track, const Route *routes, size_t count) {
    for (const Route *it = routes; it < routes + count; it++) {
        size_t number = it->place / (2 * TILE_SAMPLES), at = it->place % TILE_SAMPLES;
        if (number >= (size_t)track->states.len) return malformed();
        if (it + ROUTES_AHEAD < routes + count)
            __builtin_prefetch((double *)track->memory.buf + it[ROUTES_AHEAD].place + TILE_SAMPLES);
        Tile *tile = open_tile(track, number, FRESH);
        if (!isnan(tile->other[at])) continue;
        if (track->how == DURATION) tile->value[at] = 0;
        tile->other[at] = track->how == DURATION ? 0 : INFINITY;
    }
    return 0;
}

typedef struct {
    const Route *routes;
    size_t count, slots;
    double time, elapsed;
} Step;

INLINE int fold_as(How how, const Track *track, Step step, const double *samples) {
    double *values = track->memory.buf, *others = values + TILE_SAMPLES;
    size_t places = track->memory.len / sizeof(double) - TILE_SAMPLES;
    for (size_t at = 0; at < step.count; at++) {
        Route it = step.routes[at];
        if (it.slot >= step.slots || it.place >= places) return malformed();
        size_t later = step.routes[least(at + ROUTES_AHEAD, step.count - 1)].place;
        __builtin_prefetch((how == FIRST ? others : values) + later);
        if (how == DURATION) __builtin_prefetch(others + later);
        double sample = samples[it.slot], *value = values + it.place, *other = others + it.place;
        if (how == MAX || how == MIN) {
            if (!(how == MAX ? sample <= *value : sample >= *value) && !isnan(sample))
                *value = sample, *other = step.time;
        } else if (islessgreater(sample, 0.0)) {
            if (how == DURATION)
                add_exactly(value, other, step.elapsed);
            else if (*other == INFINITY)
                *value = 1, *other = step.time;
        }
    }
    return 0;
}

static int fold_track(const Track *track, Step step, const double *samples) {
    switch (track->how) {
    case MAX: return fold_as(MAX, track, step, samples);
    case MIN: return fold_as(MIN, track, step, samples);
    case FIRST: return fold_as(FIRST, track, step, samples);
    default: return fold_as(DURATION, track, step, samples);
    }
}

PyObject *py_fold(PyObject *module, PyObject *args) {
    PyObject *tracks;
    Py_buffer routes, columns;
    Py_ssize_t slots;
    Step step;
    int opening;
    if (!PyArg_ParseTuple(args, "O!y*py*ndd", &PyTuple_Type, &tracks, &routes, &opening, &columns, &slots, &step.time,
                          &step.elapsed))
        return NULL;
    step.routes = routes.buf, step.count = routes.len / sizeof(Route), step.slots = slots;
    Py_ssize_t count = PyTuple_GET_SIZE(tracks);
    bool sound = slots >= 0 && slots <= columns.len / 8 / most(count, 1) && (uintptr_t)columns.buf % 8 == 0;
    int status = sound && (uintptr_t)routes.buf % 4 == 0 ? 0 : malformed();
    for (Py_ssize_t at = 0; !status && at < count; at++) {
        Track track;
        if ((status = !PyArg_Parse(PyTuple_GET_ITEM(tracks, at), TRACK_FORMAT, TRACK_MEMBERS(track)))) break;
        status = track_check(&track) || (opening && open_routes(&track, step.routes, step.count)) ||
                 fold_track(&track, step, (double *)columns.buf + at * slots);
        track_close(&track);
    }
    PyBuffer_Release(&routes), PyBuffer_Release(&columns);
    return status ? NULL : Py_NewRef(Py_None);
}

typedef struct {
    Py_ssize_t columns;
    int min_level;
    Py_buffer finest;
    Output out;
} Routing;

static int route_block(void *task, const Spread *block) {
    Routing *routing = task;
    uint32_t first = block->first[0], end = block->end[0], across = (routing->columns - 1) / TILE_COLUMNS + 1;
    if (block->level < routing->min_level || first >= end || block->first[1] >= block->end[1]) return 0;
    size_t room = (size_t)(end - first) * (block->end[1] - block->first[1]);
    Route *to = (Route *)output_extend(&routing->out, room * sizeof *to);
    if (!to) return -1;
    for (uint32_t row = block->first[1]; row < (uint32_t)block->end[1]; row++) {
        const uint8_t *finest = routing->finest.len ? (uint8_t *)routing->finest.buf + row * routing->columns : NULL;
        uint32_t slot = spread_row(block, row);
        uint32_t place = row / TILE_ROWS * across * 2 * TILE_SAMPLES + row % TILE_ROWS * TILE_COLUMNS;
        for (uint32_t column = first; column < end; column++)
            if (!finest || finest[column] <= block->level)
                *to++ = (Route){slot + (block->sources ? (uint32_t)block->sources[column - first] : column - first),
                                place + column / TILE_COLUMNS * 2 * TILE_SAMPLES + column % TILE_COLUMNS};
    }
    routing->out.size = (char *)to - routing->out.data;
    return 0;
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
        *other += their_other, add_exactly(value, other, their_value);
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
