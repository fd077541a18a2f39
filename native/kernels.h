/* What the kernels share. A function that returns int gives -1, and one that returns a pointer NULL, with a Python
 * exception set.
 *
 * No kernel trusts its input. Tables are private copies, each patch is checked against its array when it is opened,
 * and no index is ever taken from a field's values, which may change while they are read.
 */
#ifndef LIVESTEER_KERNELS_H
#define LIVESTEER_KERNELS_H

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <string.h>
#include <time.h>

#include "formats.h"

#define LEVELS_MAX 64
#define GROUP 16        /* patches under one bounding box; ranks tend to hold neighbours side by side */
#define TILE_CELLS 4096 /* larger patches are reduced in tiles */
#define COVER_SIDE 64
#define WHOLES_MAX 8
#define INLINE static inline __attribute__((always_inline))

/* Compiles a static function twice. The loader picks the one for this CPU, and both give the same bits. */
#if defined(__x86_64__) && defined(__GLIBC__) && __has_attribute(target_clones)
#define FOR_EACH_CPU __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_CPU
#endif

INLINE int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
INLINE int64_t most(int64_t a, int64_t b) { return a > b ? a : b; }

/* ---- memory.c ---- */

/* Bytes that grow at the end. They begin in the caller's memory if it gave some, and move to `owner` if that fills. */
typedef struct {
    char *data;
    size_t size, room;
    PyObject *owner;
} Output;

int output_grow(Output *out, size_t size);
PyObject *output_finish(Output *out);

INLINE char *output_extend(Output *out, size_t size) {
    if ((!out->data || size > out->room - out->size) && output_grow(out, size)) return NULL;
    out->size += size;
    return out->data + out->size - size;
}

INLINE int output_add(Output *out, const void *data, size_t size) {
    char *to = output_extend(out, size);
    if (!to) return -1;
    memcpy(to, data, size);
    return 0;
}

/* Some bytes that belong to someone else. */
typedef struct {
    const char *data;
    size_t size;
} Span;

/* Memory that is freed all at once. */
typedef struct Scratch {
    struct Scratch *next;
    size_t used, room;
    max_align_t data[];
} Scratch;

void *scratch_take(Scratch **scratch, size_t count, size_t size);
void scratch_free(Scratch **scratch);
int usage_error(const char *format, ...);
int malformed(void);
bool arrive(int64_t *marks, int64_t places, int64_t place, int64_t count);
int add_ballot_types(PyObject *module);
PyObject *py_arrive(PyObject *module, PyObject *const *args, Py_ssize_t given);
PyObject *py_core(PyObject *module, PyObject *unused);
PyObject *py_set_timer(PyObject *module, PyObject *const *args, Py_ssize_t given);
PyObject *py_held_s(PyObject *module, PyObject *unused);
PyObject *py_queued_s(PyObject *module, PyObject *unused);
PyObject *py_stream(PyObject *module, PyObject *args);
PyObject *py_stream_owned(PyObject *module, PyObject *args);
PyObject *py_spans(PyObject *module, PyObject *arrays);
PyObject *py_watch_sigterm(PyObject *module, PyObject *unused);
PyObject *py_take_sigterm(PyObject *module, PyObject *unused);
PyObject *py_hold_sigterm(PyObject *module, PyObject *unused);
PyObject *py_sigterm_will_kill(PyObject *module, PyObject *unused);
PyObject *py_release_sigterm(PyObject *module, PyObject *unused);
PyObject *py_guard_forks(PyObject *module, PyObject *ranges);
PyObject *py_checksum(PyObject *module, PyObject *const *args, Py_ssize_t given);
PyObject *py_digest(PyObject *module, PyObject *args);

/* An attribute's name, made once. Python finds an interned one in its caches, with no hashing. NULL on failure. */
#define NAME(text)                                                                                                     \
    ({                                                                                                                 \
        static PyObject *kept;                                                                                         \
        kept ? kept : (kept = PyUnicode_InternFromString(text));                                                       \
    })

INLINE PyObject *attribute(PyObject *object, PyObject *name) { return name ? PyObject_GetAttr(object, name) : NULL; }

/* ---- arrays.c ---- */

typedef enum { F8, F4, I8, U8, I4, I2, I1, U4, U2, U1, KINDS } Kind;

typedef struct {
    Py_buffer view; /* `obj` is NULL while it is closed */
    Kind kind;      /* KINDS if no kernel can read it */
} Array;

int array_open(Array *array, PyObject *object);
int array_open_as(Array *array, PyObject *object, Kind kind, int ndim, Py_ssize_t rows);

#define LOAD(type, at)                                                                                                 \
    ({                                                                                                                 \
        type loaded;                                                                                                   \
        memcpy(&loaded, (at), sizeof loaded);                                                                          \
        loaded;                                                                                                        \
    })

INLINE double load(Kind kind, const char *at) {
    switch (kind) {
    case F8: return LOAD(double, at);
    case F4: return LOAD(float, at);
    case I8: return (double)LOAD(int64_t, at);
    case U8: return (double)LOAD(uint64_t, at);
    case I4: return LOAD(int32_t, at);
    case I2: return LOAD(int16_t, at);
    case I1: return LOAD(int8_t, at);
    case U4: return LOAD(uint32_t, at);
    case U2: return LOAD(uint16_t, at);
    default: return LOAD(uint8_t, at);
    }
}

INLINE bool is_wide(Kind kind) { return kind == I8 || kind == U8; }

INLINE Pair load_exactly(Kind kind, const char *at) {
    if (!is_wide(kind)) return (Pair){load(kind, at), 0};
    uint64_t bits = LOAD(uint64_t, at);
    double high = kind == I8 ? (double)(int64_t)(bits & ~0xffffull) : (double)(bits & ~0xffffull);
    double low = (double)(bits & 0xffff), value = high + low;
    return (Pair){value, low - (value - high)};
}

/* ---- table.c ---- */

/* A 2-D mesh is one cell thick at every level. */
typedef struct {
    int64_t scale[3]; /* finest cells to one of this level's */
    int shift[3];     /* the scale's logarithm, or -1 if that isn't whole */
    double spacing[3];
    const double *marks[3]; /* of a stretched axis, or NULL: each cell's low edge and centre, and then the last edge */
} Level;

typedef struct {
    int dim, levels;
    int halved; /* the axes along which `grid_halved` has made each cell two */
    double low[3], high[3], density[3];
    double slack[3], last[3]; /* see `selected_at` */
    int64_t count[3];
    PyObject *given; /* the levels, which own the marks */
    Level level[LEVELS_MAX];
} Grid;

typedef struct {
    Box box;
    int32_t level, part, row;
    int32_t tile; /* the number of its first */
} Patch;

/* How a NumPy array begins, as every extension that is compiled against NumPy 1 or 2 takes it to. */
typedef struct {
    PyObject ob_base;
    char *data;
    int ndim;
    Py_ssize_t *shape, *strides;
    PyObject *base, *dtype;
} NumpyArray;

typedef struct {
    int64_t rank, first; /* its first patch */
} Owner;

/* Answers to questions whose regions hold all of a table. Each is bytes, as batch.c writes them, or NULL. */
typedef struct {
    PyObject *answers[WHOLES_MAX];
    unsigned written;
} Wholes;

/* What questions have found out about a whole table, which is true for as long as that lasts. */
typedef struct {
    Wholes layouts;
    uint64_t area, print; /* as in a Tally; the first is 0 until they are known */
    uint64_t *strips[3];  /* by axis and patch, or NULL: see samples.c */
} Findings;

typedef struct {
    Box bounds;
    const Grid *grid;
    Findings *findings;
    int64_t count, tiles, parts;
    Patch *patches;
    Box *groups;
    Owner *owners;
    PyObject *name, *grid_owner;
    int64_t sides[3]; /* in cells, if all patches have the same; otherwise the first is 0 */
} Table;

INLINE void wholes_clear(Wholes *wholes) {
    for (int at = 0; at < WHOLES_MAX; at++) Py_CLEAR(wholes->answers[at]);
}

const Grid *grid_of(PyObject *capsule);
const Table *table_of(PyObject *capsule);
const Grid *grid_halved(const Grid *grid, int axes, Scratch **scratch);
const Table *table_halved(const Table *table, int axes, Scratch **scratch);
int by_axis(PyObject *given, void *numbers);
__attribute__((pure)) int64_t stretched_cell_at(const Grid *grid, int axis, double position);
PyObject *py_grid(PyObject *module, PyObject *args);
PyObject *py_table(PyObject *module, PyObject *args);
PyObject *py_extent(PyObject *module, PyObject *const *args, Py_ssize_t given);
PyObject *py_pack(PyObject *module, PyObject *args);
PyObject *py_views(PyObject *module, PyObject *args);
PyObject *py_patches_fit(PyObject *module, PyObject *const *args, Py_ssize_t given);
PyObject *py_cover(PyObject *module, PyObject *table);
void cover_mark(uint64_t *rows, const Grid *grid, const Box *box);

INLINE int has_axis(int axes, int axis) { return axes >> axis & 1; }

INLINE Box in_halves(Box box, int axes) {
    for (int axis = 0; axis < 3; axis++) box.lo[axis] <<= has_axis(axes, axis), box.hi[axis] <<= has_axis(axes, axis);
    return box;
}

/* Each subset of some axes, ending with the empty one. */
#define FOR_CORNERS(corner, axes) for (int corner = (axes); corner >= 0; corner = corner ? (corner - 1) & (axes) : -1)

INLINE int64_t coarsen(const Level *level, int axis, int64_t cells) {
    return level->shift[axis] >= 0 ? cells >> level->shift[axis] : cells / level->scale[axis];
}

INLINE int64_t patch_size(const Grid *grid, const Patch *patch, int axis) {
    return coarsen(&grid->level[patch->level], axis, patch->box.hi[axis] - patch->box.lo[axis]);
}

/* The finest cell at a position, as Grid.index gives it: -1 below the domain, and the count above it. */
INLINE int64_t cell_at(const Grid *grid, int axis, double position) {
    if (position > grid->high[axis]) return grid->count[axis];
    if (__builtin_expect(!!grid->level->marks[axis], 0)) return stretched_cell_at(grid, axis, position);
    double low = grid->low[axis], density = grid->density[axis], cells = (position - low) * density;
    double slack = (cells + fabs(low) * density) * 0x1p-49; /* so that an edge, rounded down, is still that edge */
    cells += slack < 0.125 ? slack : 0.125;
    return cells >= 0 ? least((int64_t)cells, grid->count[axis] - 1) : -1;
}

INLINE bool meets(const Box *a, const Box *b) {
    return a->lo[0] < b->hi[0] && b->lo[0] < a->hi[0] && a->lo[1] < b->hi[1] && b->lo[1] < a->hi[1] &&
           a->lo[2] < b->hi[2] && b->lo[2] < a->hi[2];
}

INLINE Box clipped(const Box *a, const Box *b) {
    Box box;
    for (int axis = 0; axis < 3; axis++) {
        box.lo[axis] = most(a->lo[axis], b->lo[axis]);
        box.hi[axis] = least(a->hi[axis], b->hi[axis]);
    }
    return box;
}

INLINE bool contains(const Box *outer, const Box *inner) {
    Box within = clipped(outer, inner);
    return !memcmp(&within, inner, sizeof within);
}

INLINE uint64_t volume(const Box *box) {
    return (uint64_t)(box->hi[0] - box->lo[0]) * (box->hi[1] - box->lo[1]) * (box->hi[2] - box->lo[2]);
}

/* The sides of a patch's tiles. */
INLINE void tile_sides(const int64_t size[3], int64_t sides[3]) {
    memcpy(sides, size, 3 * sizeof *size);
    if ((double)size[0] * size[1] * size[2] <= TILE_CELLS) return;
    sides[0] = least(size[0], size[2] > 1 ? 32 : 128);
    sides[1] = least(size[1], TILE_CELLS / sides[0] / least(size[2], 8));
    sides[2] = least(size[2], TILE_CELLS / sides[0] / sides[1]);
}

/* The first patch after `patch`, or the first of all, that meets a box. */
INLINE const Patch *next_patch(const Table *table, const Patch *patch, const Box *box) {
    for (int64_t at = patch ? patch - table->patches + 1 : 0; at < table->count; at++) {
        if (at % GROUP == 0 && !meets(&table->groups[at / GROUP], box))
            at += GROUP - 1;
        else if (meets(&table->patches[at].box, box))
            return &table->patches[at];
    }
    return NULL;
}

#define FOR_PATCHES(patch, table, box) for (const Patch *patch = NULL; (patch = next_patch(table, patch, box));)

/* ---- programs.c ---- */

typedef struct Field Field;

/* Whoever runs the program fills in the last four. */
typedef struct {
    Kind kind; /* F8, or else `values` holds the bits of 64-bit integers */
    const char *name;
    size_t name_size;
    Field *field;
    const double *values;
    size_t pitch;  /* from one of their rows to the next, in cells */
    int64_t ahead; /* from those to what will be read later, in bytes, or 0 */
} Input;

typedef struct {
    ProgramHead head;
    Input *inputs;
    Operation *operations;
    const double **slots;
    double *blocks;
} Program;

int program_open(Program *program, const char *data, size_t size, Scratch **scratch);
void program_run(const Program *program, size_t count, double *to);
void program_run_rows(const Program *program, size_t rows, size_t width, double *to);
PyObject *py_evaluate(PyObject *module, PyObject *args);

/* ---- fields.c ---- */

/* Long loops call `breathe`, which now and then lets other threads run and calls `pause`, unless that is None. */
typedef struct {
    PyObject *pause;
    double due_at;
} Breath;

int breathe(Breath *breath);

/* One mesh, for the length of one batch. */
typedef struct {
    PyObject *pieces, *table_owner;
    const Table *table;
    Field *fields;
    Scratch *scratch;
    Breath *breath;
} Mesh;

/* A patch's cells without ghosts. */
typedef struct {
    const char *base;
    int64_t stride[3];
    Kind kind;
    int stagger; /* the axes along which it has a value for each edge, and so one more than it has cells */
} Cells;

/* One number for each row of a field, or for none. */
typedef struct {
    const char *first;
    int64_t rows, stride;
    Kind kind;
} Bounds;

/* What the solver says that no sign * value of the patch exceeds. It is infinite if the patch must be read. */
INLINE double bound_of(Bounds bounds, const Patch *patch, int sign) {
    double given = patch->row < bounds.rows ? load(bounds.kind, bounds.first + patch->row * bounds.stride) : NAN;
    return isfinite(given) ? sign * given : INFINITY;
}

/* Writes the values of a stored field that `task` wants, as doubles. */
typedef int Gather(void *task, Field *field, char *to);

Field *field_named(Mesh *mesh, const char *name, size_t size);
bool field_has_function(const Field *field);
Program *field_program(Field *field); /* NULL unless it is an expression */
int field_cells(Field *field, const Patch *patch, Cells *cells);
const int64_t *field_ghosts(Field *field);
PyObject *field_name(const Field *field);
int field_is_remote(Field *field, const Patch *patch);
int64_t field_stacked_places(const Field *field, const Patch *patch, Cells *cells);
int field_places(Field *field, const Patch *patch, Cells *cells);
int field_fetch(Field *field, PyObject *places, Array *values);
int field_derive(Field *field, Gather *gather, void *task, size_t count, Py_buffer *values);
int field_bounds(Field *field, int part, int sign, Bounds *bounds);
char *field_memo(Field *field, int sign, size_t cleared, size_t size);
void mesh_close(Mesh *mesh);
PyObject *py_check(PyObject *module, PyObject *args);

/* ---- batch.c ---- */

/* A checked, private copy of a question. */
typedef struct {
    QuestionBody body;
    Globe globe;
    const Edge *edges;
    const Segment *segments;
    LevelBox *boxes;
    const char *names;
    Scratch *scratch;
} Question;

INLINE int halved_axes(const Question *question) { return question->body.flags >> HALVED_AT & 7; }
INLINE int placed_axes(const Question *question) { return question->body.flags >> PLACED_AT & 7; }

int question_open(Question *question, const char *data, size_t size);
Py_ssize_t part_size(const char *data, size_t size, uint32_t *type);

/* Adds a question's parts to `out`, and to `area` what they account for. */
typedef int Kernel(Mesh *mesh, Question *question, Output *out, uint64_t *area);

/* Questions that are answered together. An object's arrays stay open until `batch_close`. */
typedef struct {
    PyObject *pieces_of, *in_python, *failed;
    Breath breath;
    Py_ssize_t partial_bytes_max, bytes_max;
    struct Object *objects;
    Scratch *scratch;
    Output out;
    bool in_rank;
    double cpu_s; /* a rank's clock after its last answer, or 0 if it has done other work since */
    /* A rank's: how many questions it has read, and what it has waited for them. A lap begins as that number doubles. */
    size_t asked;
    double waited_s;
    struct Lap {
        size_t asked;
        double at_s;
    } lap, last_lap;
} Batch;

int batch_answer(Batch *batch, const char *questions, size_t size);
double batch_marginal_s(const Batch *batch);
void batch_close(Batch *batch);

/* ---- lane.c, fast_path.c ---- */

int add_fast_path_type(PyObject *module);
int add_pool_types(PyObject *module);
PyObject *py_stage(PyObject *module, PyObject *args);
PyObject *py_staged(PyObject *module, PyObject *args);
PyObject *py_answer_staged(PyObject *module, PyObject *args);

/* ---- samples.c ---- */

Kernel answer_probe, answer_line, answer_window;
bool line_misses(const Table *table, const Span *question);
PyObject *py_trace(PyObject *module, PyObject *args);

/* One block of a window's answer, spread over the samples that it stands for. */
typedef struct {
    int32_t level, first[2], end[2];     /* columns, and then rows */
    const int32_t *sources, *source_rows; /* each one's slot in the block, or NULL if the slots are the samples */
    size_t start, pitch;                  /* the part's slots before its first, and its slots in a row */
} Spread;

INLINE size_t spread_row(const Spread *block, int32_t row) {
    row -= block->first[1];
    return block->start + block->pitch * (block->source_rows ? block->source_rows[row] : row);
}

#define SPARE_SLOTS 256 /* follow the columns of `py_sample`, and may be read */

typedef int BlockTaker(void *task, const Spread *block);

/* `window` is a tuple of a grid, a question of this shape, and parts from `py_sample`. */
int spread_blocks(PyObject *window, Py_ssize_t rows, Py_ssize_t columns, BlockTaker *take, void *task);
PyObject *py_sample(PyObject *module, PyObject *args);
PyObject *py_paint(PyObject *module, PyObject *args);
int round_part(Output *out, size_t start, size_t width, double step);
PyObject *py_unround(PyObject *module, PyObject *args);

/* ---- tracks.c ---- */

PyObject *py_fold(PyObject *module, PyObject *args);
PyObject *py_fold_stacks(PyObject *module, PyObject *args);
PyObject *py_route_cells(PyObject *module, PyObject *args);
PyObject *py_route_points(PyObject *module, PyObject *args);
PyObject *py_route(PyObject *module, PyObject *args);
PyObject *py_block_places(PyObject *module, PyObject *args);
PyObject *py_merge_tiles(PyObject *module, PyObject *args);

/* ---- covering.c ---- */

/* A box of one level's cells, or of one half of each along the `halved` axes, and the finer boxes that lie over it. */
typedef struct {
    const Grid *grid;
    const Globe *globe; /* or NULL */
    LevelBox cells;     /* in finest cells */
    LevelBox *boxes;    /* These functions reorder them. */
    size_t near;        /* So many of the first are finer than `cells`, and meet them. */
    int halved, corner;
} Covering;

double zone_area(const Globe *globe, double y);
void find_near(Covering *covering, size_t count);
/* Leaves out the cells that are wholly covered. Returns whether any that it has kept may be covered in part. */
bool uncover(const Covering *covering, uint8_t *keep);
/* Of the cell that is numbered `at`, x fastest. */
double open_share(const Covering *covering, int64_t at);
PyObject *py_uncover(PyObject *module, PyObject *args);

/* ---- selection.c ---- */

/* Some cells of one tile of a patch, counted from the patch's first. */
typedef struct {
    const Patch *patch;
    int32_t first[3], size[3], tile;
    bool whole;
    uint8_t corner; /* as its selection's */
} Job;

typedef struct {
    const Grid *grid;
    const Question *question;
    size_t boxes;
    int corner;             /* the halved axes along which it is about each cell's high half */
    Box ranges[LEVELS_MAX]; /* each level's cells whose centres are within the region's bounds */
} Selection;

typedef int Visit(void *task, const Job *job);

INLINE int32_t job_cells(const Job *job) { return job->size[0] * job->size[1] * job->size[2]; }

/* Whether a sum's cells differ in size within a level. */
INLINE bool is_uneven(const Grid *grid, const Question *question) {
    const double *const *marks = grid->level->marks;
    return question->body.flags & ON_GLOBE || (!question->body.sign && (marks[0] || marks[1] || marks[2]));
}

void selection_start(Selection *selection, const Table *table, Question *question);
void selection_turn(Selection *selection, int corner);
int selection_visit(const Selection *selection, const Patch *patch, Visit *visit, void *task);
Covering selection_covering(const Selection *selection, const Job *job);
int32_t selection_mask(const Selection *selection, const Job *job, uint8_t *keep, bool *is_cut);
bool selection_has(const Selection *selection, const Patch *patch);
PyObject *py_select(PyObject *module, PyObject *args);

/* A patch's cells in a box: the first and the end along each axis, x first, from the patch's corner. */
typedef struct {
    int64_t patch, level, cells[3][2];
} Cut;

PyObject *py_cut(PyObject *module, PyObject *args);

/* ---- writes.c ---- */

PyObject *py_resample_patches(PyObject *module, PyObject *args);
PyObject *py_sweep(PyObject *module, PyObject *args);

/* ---- outlines.c ---- */

INLINE uint64_t scramble(int64_t number, uint64_t factor) {
    uint64_t bits = ((uint64_t)number + 0x2545f4914f6cdd1dull) * factor;
    return (bits ^ bits >> 32) * factor >> 7;
}

/* The fingerprints of boxes add up to that of their union, however it is cut, unless they overlap. */
INLINE uint64_t fingerprint(const Box *box) {
    static const uint64_t factors[3] = {0x9e3779b97f4a7c15ull, 0xbf58476d1ce4e5b9ull, 0x94d049bb133111ebull};
    uint64_t print = 1;
    for (int axis = 0; axis < 3; axis++)
        print *= scramble(box->hi[axis], factors[axis]) - scramble(box->lo[axis], factors[axis]);
    return print;
}

/* Grows a box by another that shares a whole face with it. Returns whether it did. */
INLINE bool box_absorb(Box *box, const Box *other) {
    int along = -1;
    for (int axis = 0; axis < 3; axis++) {
        if (box->lo[axis] == other->lo[axis] && box->hi[axis] == other->hi[axis]) continue;
        if (along >= 0 || (box->hi[axis] != other->lo[axis] && box->lo[axis] != other->hi[axis])) return false;
        along = axis;
    }
    if (along < 0) return false;
    box->lo[along] = least(box->lo[along], other->lo[along]), box->hi[along] = most(box->hi[along], other->hi[along]);
    return true;
}

int add_outline(const Table *table, Question *question, Output *out);
PyObject *py_fingerprint(PyObject *module, PyObject *boxes);
PyObject *py_overlap(PyObject *module, PyObject *boxes);

/* ---- tallies.c ---- */

/* Of one job's values. `at` and `bad_at` number cells within the job. */
typedef struct {
    Pair value; /* the sum, or the greatest sign * value */
    int32_t count, bad, at, bad_at;
} Summary;

enum { WEIGHED = 3 };             /* Another rank counts this vertex, which has some weight here too. */
enum { LEFT_OUT, KEPT, UNKNOWN }; /* what a mask says of a cell; UNKNOWN if the condition is NaN there */

INLINE bool pair_above(Pair a, Pair b) { return a.value > b.value || (a.value == b.value && a.rest > b.rest); }

INLINE bool place_before(const Place *a, const Place *b) {
    for (int at = 0; at < 4; at++)
        if (a->key[at] != b->key[at]) return a->key[at] < b->key[at];
    return false;
}

typedef struct {
    const char *first;
    int64_t pitch, ahead; /* in bytes: to the next row, and to what will be read later */
    int32_t width, count;
} Rows;

bool quick_extreme(const Rows *rows, int sign, Summary *summary);
void pair_add(Pair *sum, Pair term);
Summary summarise(const double *values, const double *rests, const uint8_t *keep, int32_t count, int sign,
                  int64_t ahead);

typedef enum { NO_CELLS, SOME_CELLS, ALL_CELLS } Share;

Share narrow_mask(const double *condition, int32_t count, uint8_t *keep, bool masked);
Tally tally_blank(void);
void tally_offer(Tally *tally, Pair value, const Place *place);
void tally_spoil(Tally *tally, int64_t bad, const Place *place);
void tally_merge(Tally *tally, const Tally *other);

/* ---- remote.c ---- */

typedef void Fold(void *task, const Job *job, const Summary *summary);

int reduce_remotely(Mesh *mesh, Question *question, Field *const fields[2], const Selection *selection, Fold *fold,
                    void *task, uint8_t **done);

/* ---- reductions.c, layouts.c, points.c, joining.c ---- */

Kernel answer_reduction, answer_layout;

/* The buffers of a Python sequence. */
typedef struct {
    Py_buffer *views;
    Span *spans;
    size_t count, size;
} Buffers;

/* Bytes that belong at an offset of an Output, and have been left where they are. */
typedef struct {
    size_t at;
    Span bytes;
} Loan;

/* With `loans`, large parts are listed there and not copied. Returns how many bytes that leaves out of `out`. */
Py_ssize_t join(const Span *answers, size_t count, Output *out, Output *loans);
int buffers_open(Buffers *buffers, PyObject *sequence);
void buffers_close(Buffers *buffers);
int merge_rows(const Span *parts, size_t count, Output *out);
PyObject *py_audit(PyObject *module, PyObject *args);
PyObject *py_rows(PyObject *module, PyObject *part);
PyObject *py_tally_points(PyObject *module, PyObject *args);
PyObject *py_match_points(PyObject *module, PyObject *args);
PyObject *py_cover_points(PyObject *module, PyObject *args);
PyObject *py_answer(PyObject *module, PyObject *args);
PyObject *py_condense(PyObject *module, PyObject *bodies);
PyObject *py_split(PyObject *module, PyObject *args);
PyObject *py_join(PyObject *module, PyObject *answers);

#endif
