/* Tracks: a window's samples, folded over time into tiles. src/livesteer/tracks/tiles.py says what a tile holds. */
#include "kernels.h"

#define TILE_COLUMNS 32
#define TILE_ROWS 8
#define TILE_SAMPLES (TILE_ROWS * TILE_COLUMNS)

typedef enum { MAX, MIN, FIRST, DURATION } How;
enum { BLANK, USED, FRESH };

typedef struct {
    double value[TILE_SAMPLES], other[TILE_SAMPLES];
} Tile;

typedef struct {
    int how;
    Py_ssize_t rows, columns;
    Py_buffer memory, states;
    double time, elapsed;
    int min_level;
    Py_buffer finest; /* the level that counts at each sample, if that isn't the only one there */
    double *line;     /* room for a row */
} Track;

static int track_check(const Track *track) {
    Py_ssize_t samples = track->rows * track->columns, count = track->states.len;
    bool sound = track->how >= MAX && track->how <= DURATION && track->rows > 0 && track->columns > 0 &&
                 track->rows <= 1 << 16 && track->columns <= 1 << 16 &&
                 count == ((track->rows - 1) / TILE_ROWS + 1) * ((track->columns - 1) / TILE_COLUMNS + 1) &&
                 track->memory.len == count * (Py_ssize_t)sizeof(Tile) &&
                 (!track->finest.len || track->finest.len == samples);
    return sound ? 0 : malformed();
}

static PyObject *track_close(Track *track, int status) {
    PyBuffer_Release(&track->memory), PyBuffer_Release(&track->states), PyBuffer_Release(&track->finest);
    return status ? NULL : Py_NewRef(Py_None);
}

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

INLINE size_t tile_number(const Track *track, int64_t row, int64_t column) {
    return row / TILE_ROWS * ((track->columns - 1) / TILE_COLUMNS + 1) + column / TILE_COLUMNS;
}

/* Nothing is rounded away, so the order of the terms doesn't matter. */
INLINE void add_exactly(double *sum, double *rest, double term) {
    double total = *sum + term, taken = total - *sum;
    *rest += (*sum - (total - taken)) + (term - taken);
    *sum = total;
}

INLINE void fold_one(How how, double time, double elapsed, double sample, double *value, double *other) {
    if (how == MAX || how == MIN) {
        if (how == MAX ? sample <= *value : sample >= *value) return;
        if (!isnan(sample))
            *value = sample, *other = time;
        else if (isnan(*other))
            *other = INFINITY;
        return;
    }
    if (isnan(*other)) *value = how == FIRST ? NAN : 0, *other = how == FIRST ? INFINITY : 0;
    if (!islessgreater(sample, 0.0)) return;
    if (how == DURATION)
        add_exactly(value, other, elapsed);
    else if (*other == INFINITY)
        *value = 1, *other = time;
}

INLINE void fold_row(const Track *track, How how, int64_t row, int64_t first, int64_t end, const char *samples) {
    double time = track->time, elapsed = track->elapsed;
    size_t number = tile_number(track, row, first);
    for (int64_t column = first, count; column < end; column += count, samples += count * sizeof(double)) {
        Tile *tile = open_tile(track, number++, FRESH);
        size_t start = row % TILE_ROWS * TILE_COLUMNS + column % TILE_COLUMNS;
        double *value = tile->value + start, *other = tile->other + start;
        count = least(end - column, TILE_COLUMNS - column % TILE_COLUMNS);
        for (int64_t at = 0; at < count; at++)
            fold_one(how, time, elapsed, LOAD(double, samples + at * sizeof(double)), value + at, other + at);
    }
}

/* Of doubles that lie side by side. */
static void fold_run(const Track *track, int64_t row, int64_t first, int64_t end, const char *samples) {
    switch (track->how) {
    case MAX: return fold_row(track, MAX, row, first, end, samples);
    case MIN: return fold_row(track, MIN, row, first, end, samples);
    case FIRST: return fold_row(track, FIRST, row, first, end, samples);
    default: return fold_row(track, DURATION, row, first, end, samples);
    }
}

static int fold_block(void *task, const Spread *block) {
    const Track *track = task;
    int32_t first = block->first[0], end = block->end[0];
    const char *before = NULL, *samples = NULL;
    for (int32_t row = block->first[1]; block->level >= track->min_level && row < block->end[1]; row++) {
        const char *slots = spread_row(block, row);
        if (!block->sources && block->kind == F8) {
            samples = slots;
        } else if (slots != before) {
            size_t width = block->kind == F4 ? 4 : 8;
            for (int32_t at = 0; at < end - first; at++)
                track->line[at] = load(block->kind, slots + width * (block->sources ? block->sources[at] : at));
            before = slots, samples = (char *)track->line;
        }
        if (!track->finest.len) {
            fold_run(track, row, first, end, samples);
            continue;
        }
        const uint8_t *finest = (uint8_t *)track->finest.buf + row * track->columns;
        for (int32_t from = first, to; from < end; from = to + 1) {
            for (to = from; to < end && finest[to] <= block->level;) to++;
            if (from < to) fold_run(track, row, from, to, samples + (from - first) * sizeof(double));
        }
    }
    return 0;
}

PyObject *py_fold(PyObject *module, PyObject *args) {
    Track track;
    PyObject *window;
    if (!PyArg_ParseTuple(args, TRACK_FORMAT "ddOiy*", TRACK_MEMBERS(track), &track.time, &track.elapsed, &window,
                          &track.min_level, &track.finest))
        return NULL;
    Scratch *scratch = NULL;
    int status = track_check(&track) || !(track.line = scratch_take(&scratch, track.columns, sizeof(double))) ||
                 spread_blocks(window, track.rows, track.columns, fold_block, &track);
    scratch_free(&scratch);
    return track_close(&track, status);
}

PyObject *py_fold_points(PyObject *module, PyObject *args) {
    Track track = {0};
    Py_buffer places, samples;
    if (!PyArg_ParseTuple(args, TRACK_FORMAT "ddy*y*", TRACK_MEMBERS(track), &track.time, &track.elapsed, &places,
                          &samples))
        return NULL;
    int status = places.len == samples.len && places.len % 8 == 0 ? track_check(&track) : malformed();
    for (Py_ssize_t at = 0, count; !status && at < places.len; at += 8 * count) {
        int64_t place = LOAD(int64_t, (char *)places.buf + at), column = place % track.columns;
        for (count = 1; at + 8 * count < places.len && column + count < track.columns; count++)
            if (LOAD(int64_t, (char *)places.buf + at + 8 * count) != place + count) break;
        if (place < 0 || place >= track.rows * track.columns)
            status = malformed();
        else
            fold_run(&track, place / track.columns, column, column + count, (char *)samples.buf + at);
    }
    PyBuffer_Release(&places), PyBuffer_Release(&samples);
    return track_close(&track, status);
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
    return track_close(&track, status);
}
