/* Probes, lines and windows. Each sample is the finest cell that holds a point.
 *
 * Zoomed in, many samples of a window fall in one cell, which is sent once. So each level has a layer. Along an axis
 * on which the level has fewer cells than the window has samples, the layer's slots are those cells. Along any other
 * they are the samples. A patch holds a rectangle of its level's layer, and rectangles that follow each other in the
 * table are joined into one block if they share a whole side. A line is a window of one row.
 *
 * For staggered fields all of this is done with halves of cells, in each of which every field has one value.
 */
#include "kernels.h"

#define LINE_BYTES 64
#define ITEMS_USUAL 512 /* for which there is room on the stack */
#define SAMPLES_A_BREATH 2048
#define SORTED_POINTS_MIN 64
#define RUNS_AHEAD 16
#define ANNOUNCED_BYTES_MAX 1024 /* of one run; the CPU foresees the rest of a longer one */
#define SIFTED_SLOTS_MIN (1 << 18)

/* One axis of a window. */
typedef struct {
    int axis;
    int32_t count, first, end; /* all the samples, and those in the box that is of interest */
    int64_t *cells;            /* the finest cell of each of those, never falling, between two outside; or NULL */
    int64_t inside, ends[2];   /* how many samples are in the domain, and the cells of the first and last of them */
    double low, step;          /* the window's edge, and the distance between samples */
    double start, pace;        /* where sample 0 is, in finest cells, and samples to a cell; both only for guesses */
} Axis;

/* What one patch holds. */
typedef struct {
    const Patch *patch;
    const Segment *segment; /* of a line */
    int32_t level, first[2], end[2];
    int32_t pitch;
    int64_t offset; /* of its first value among all of the part's */
} Item;

/* Values that are yet to be copied from one row of a patch. With no `offsets`, they lie side by side as wanted. */
typedef struct {
    const char *from;
    char *to;
    const int64_t *offsets;
    int32_t count;
    Kind kind;
} Run;

/* Samples come from short rows of many patches, which the CPU can't foresee. So each run's memory is asked for as it
 * is put on a conveyor, and copied as it comes off, by when it has arrived. */
typedef struct {
    Kind kind; /* that is wanted */
    size_t put, taken;
    int64_t *offsets;
    int32_t offsets_used, offsets_room;
    Run runs[RUNS_AHEAD];
} Conveyor;

/* The layout of the field for which the offsets of an item's samples were last worked out. */
typedef struct {
    int64_t stride[3];
    int stagger;
} Strides;

typedef struct Sampling Sampling;
typedef void Reader(const Sampling *sampling, const Item *item, const Cells *cells, Conveyor *conveyor, char *to);

struct Sampling {
    Mesh *mesh;
    Question *question;
    Reader *read;
    const Table *table; /* the mesh's, halved as the question says */
    Axis axes[2];
    int64_t (*origins)[2]; /* each level's `first_cell` along both axes */
    int64_t *offsets;      /* room for two rows of a window, or for all samples of a line */
    Strides *strides;      /* for each item of a line */
    Output items;
    uint64_t samples;
    PyObject *sources, *columns; /* for `py_sample`, which reads these in place of the question's field */
    bool locates;                /* `columns` then gets the places of the first source, and no values */
};

INLINE size_t width_of(Kind kind) { return kind == F4 ? 4 : 8; }

INLINE void convert(Kind from, const char *at, Kind kind, char *to) {
    double value = load(from, at);
    float single = value;
    if (from == kind)
        memcpy(to, at, width_of(kind));
    else if (kind == F4)
        memcpy(to, &single, sizeof single);
    else
        memcpy(to, &value, sizeof value);
}

INLINE void copy_as(Kind from, const char *row, const int64_t *offsets, int32_t count, Kind kind, char *to) {
    for (int32_t at = 0; at < count; at++) convert(from, row + offsets[at], kind, to + at * width_of(kind));
}

INLINE void take_run(Conveyor *conveyor) {
    const Run run = conveyor->runs[conveyor->taken++ % RUNS_AHEAD];
    Kind kind = conveyor->kind;
    if (!run.offsets)
        memcpy(run.to, run.from, run.count * width_of(kind));
    else if (run.kind == F8 && kind == F8)
        copy_as(F8, run.from, run.offsets, run.count, F8, run.to);
    else if (run.kind == F8 && kind == F4)
        copy_as(F8, run.from, run.offsets, run.count, F4, run.to);
    else if (run.kind == F4 && kind == F4)
        copy_as(F4, run.from, run.offsets, run.count, F4, run.to);
    else if (run.kind == KINDS) /* The places of a remote field are wanted. */
        for (int32_t at = 0; at < run.count; at++) ((int64_t *)run.to)[at] = (intptr_t)run.from + run.offsets[at];
    else
        copy_as(run.kind, run.from, run.offsets, run.count, kind, run.to);
}

static void take_all(Conveyor *conveyor) {
    while (conveyor->taken < conveyor->put) take_run(conveyor);
    conveyor->offsets_used = 0;
}

INLINE void put_run(Conveyor *conveyor, Run run) {
    if (conveyor->put - conveyor->taken == RUNS_AHEAD) take_run(conveyor);
    conveyor->runs[conveyor->put++ % RUNS_AHEAD] = run;
}

/* Into the second cache only, which can await more lines at once than the first. */
INLINE void ask_for(const char *at) { __builtin_prefetch(at, 0, 2); }

INLINE void put_cell(Conveyor *conveyor, const char *from, Kind kind, char *to) {
    static const int64_t here = 0;
    ask_for(from);
    put_run(conveyor, (Run){from, to, &here, 1, kind});
}

/* Asks for the lines that hold these bytes. Rows of one length take as many turns of the loop, wherever they begin. */
INLINE void announce(const char *first, int64_t size) {
    for (int64_t at = 0; at < size; at += LINE_BYTES) ask_for(first + at);
    ask_for(first + size - 1);
}

INLINE const Table *table_for(const Mesh *mesh, Question *question) {
    return halved_axes(question) ? table_halved(mesh->table, halved_axes(question), &question->scratch) : mesh->table;
}

/* As the mesh's own table has it. */
INLINE const Patch *whole_patch(const Sampling *sampling, const Item *item) {
    return sampling->mesh->table->patches + (item->patch - sampling->table->patches);
}

/* From a patch's first cell to the one that holds a finest cell, in bytes along one axis. */
INLINE int64_t offset_of(const Grid *grid, const Patch *patch, const Cells *cells, int axis, int64_t cell) {
    cell = least(most(cell, patch->box.lo[axis]), patch->box.hi[axis] - 1);
    cell = coarsen(&grid->level[patch->level], axis, cell - patch->box.lo[axis]);
    if (has_axis(grid->halved, axis)) cell = (cell + has_axis(cells->stagger, axis)) >> 1;
    return cell * cells->stride[axis];
}

/* Writes each slot's place, in a Remote or else in a stack. */
static int place_items(const Sampling *sampling, Field *field, int64_t *places) {
    const Item *items = (const Item *)sampling->items.data, *end = items + sampling->items.size / sizeof *items;
    Conveyor conveyor = {I8, .offsets = sampling->offsets, .offsets_room = 2 * sampling->axes[0].count};
    for (const Item *it = items; it < end; it++) {
        Cells cells;
        if (sampling->locates)
            field_stacked_places(field, whole_patch(sampling, it), &cells);
        else if (field_places(field, whole_patch(sampling, it), &cells))
            return -1;
        sampling->read(sampling, it, &cells, &conveyor, (char *)(places + it->offset));
    }
    take_all(&conveyor);
    return 0;
}

static int fetch_items(const Sampling *sampling, Field *field, const Item *items, const Item *end, Kind kind,
                       char *to) {
    size_t count = 0;
    for (const Item *it = items; it < end; it++)
        count += (size_t)(it->end[0] - it->first[0]) * (it->end[1] - it->first[1]);
    PyObject *places = PyBytes_FromStringAndSize(NULL, 8 * count);
    int status = places ? place_items(sampling, field, (int64_t *)PyBytes_AS_STRING(places)) : -1;
    Array values;
    status = status ? status : field_fetch(field, places, &values);
    Py_XDECREF(places);
    if (status) return -1;
    if (values.kind == kind)
        memcpy(to, values.view.buf, values.view.len);
    else
        for (size_t at = 0; at < count; at++)
            convert(values.kind, (char *)values.view.buf + at * values.view.itemsize, kind, to + at * width_of(kind));
    PyBuffer_Release(&values.view);
    return 0;
}

static int read_items(const Sampling *sampling, Field *field, Kind kind, char *to) {
    const Item *items = (const Item *)sampling->items.data, *end = items + sampling->items.size / sizeof *items;
    int remote = field_is_remote(field, items->patch);
    if (remote) return remote < 0 ? -1 : fetch_items(sampling, field, items, end, kind, to);
    Conveyor conveyor = {kind, .offsets = sampling->offsets, .offsets_room = 2 * sampling->axes[0].count};
    for (const Item *item = items; item < end; item++) {
        Cells cells;
        if (field_cells(field, whole_patch(sampling, item), &cells)) return -1;
        if (is_wide(kind) && cells.kind != kind) return usage_error("an array is not of its field's declared type");
        sampling->read(sampling, item, &cells, &conveyor, to + item->offset * width_of(kind));
    }
    take_all(&conveyor);
    return 0;
}

static int gather(void *sampling, Field *field, char *to) { return read_items(sampling, field, F8, to); }

/* Of a field that is no expression. */
static int read_input(Sampling *sampling, Field *field, Kind kind, size_t count, char *to) {
    Py_buffer derived;
    if (!field_has_function(field)) return read_items(sampling, field, kind, to);
    if (field_derive(field, gather, sampling, count, &derived)) return -1;
    for (size_t at = 0; at < count; at++) convert(F8, (char *)derived.buf + 8 * at, kind, to + at * width_of(kind));
    PyBuffer_Release(&derived);
    return 0;
}

static int work_out(Sampling *sampling, Program *program, size_t count, char *to) {
    Kind kind = sampling->question->body.kind;
    Input *inputs = program->inputs, *end = inputs + program->head.inputs;
    for (Input *input = inputs; input < end; input++) {
        char *values = scratch_take(&sampling->question->scratch, count, sizeof(double));
        if (!values || read_input(sampling, input->field, input->kind, count, values)) return -1;
        input->values = (double *)values, input->ahead = 0;
    }
    double values[SAMPLES_A_BREATH];
    for (size_t some; (some = least(count, SAMPLES_A_BREATH)); count -= some, to += some * width_of(kind)) {
        program_run(program, some, values);
        if (kind == F8) memcpy(to, values, some * sizeof *values);
        for (size_t at = 0; kind != F8 && at < some; at++)
            convert(F8, (char *)&values[at], kind, to + at * width_of(kind));
        for (Input *input = inputs; input < end; input++) input->values += some;
        if (breathe(sampling->mesh->breath)) return -1;
    }
    return 0;
}

static int read_values(Sampling *sampling, size_t count, char *to) {
    const Question *question = sampling->question;
    Kind kind = question->body.kind;
    Field *field = field_named(sampling->mesh, question->names, question->body.name_size);
    if (!field) return -1;
    if (field_program(field)) return work_out(sampling, field_program(field), count, to);
    return read_input(sampling, field, kind, count, to);
}

/* Fills `sampling->columns` with a column of doubles for each source. A field that several use is read once. */
static int read_columns(Sampling *sampling, size_t count) {
    Py_ssize_t sources = PyTuple_GET_SIZE(sampling->sources), room = 0, known = 0, size;
    Field **fields = scratch_take(&sampling->question->scratch, sources + 1, sizeof *fields);
    for (Py_ssize_t at = 0; fields && at < sources; at++) {
        char *text;
        if (PyBytes_AsStringAndSize(PyTuple_GET_ITEM(sampling->sources, at), &text, &size) ||
            !(fields[at] = field_named(sampling->mesh, text, size)))
            return -1;
        room += 1 + (field_program(fields[at]) ? field_program(fields[at])->head.inputs : 0);
    }
    Input *read = fields ? scratch_take(&sampling->question->scratch, room + 1, sizeof *read) : NULL;
    size = (room * count + SPARE_SLOTS) * sizeof(double);
    if (!read || (PyByteArray_GET_SIZE(sampling->columns) < size && PyByteArray_Resize(sampling->columns, 2 * size)))
        return -1;
    double *columns = (double *)PyByteArray_AS_STRING(sampling->columns), *spare = columns + sources * count;
    if (sampling->locates) return sources == 1 ? place_items(sampling, *fields, (int64_t *)columns) : malformed();
    for (Py_ssize_t at = 0; at < sources; at++) {
        if (field_program(fields[at])) continue;
        read[known++] = (Input){F8, .field = fields[at], .values = columns + at * count};
        if (read_input(sampling, fields[at], F8, count, (char *)(columns + at * count))) return -1;
    }
    for (Py_ssize_t at = 0; at < sources; at++) {
        Program *program = field_program(fields[at]);
        if (!program) continue;
        for (Input *input = program->inputs; input < program->inputs + program->head.inputs; input++) {
            Input *same = read;
            while (same < read + known && (same->field != input->field || same->kind != input->kind)) same++;
            if (same == read + known) {
                if (read_input(sampling, input->field, input->kind, count, (char *)spare)) return -1;
                read[known++] = (Input){input->kind, .field = input->field, .values = spare};
                spare += count;
            }
            input->values = same->values, input->ahead = 0;
        }
        program_run(program, count, columns + at * count);
    }
    return 0;
}

typedef struct {
    int32_t first[2], end[2], level;
    size_t items; /* up to its last */
} Rectangle;

INLINE bool absorb(Rectangle *into, const Rectangle *next) {
    int along = into->first[0] == next->first[0], other = !along;
    if (into->level != next->level || into->first[other] != next->first[other] || into->end[other] != next->end[other])
        return false;
    if (into->end[along] == next->first[along]) return into->end[along] = next->end[along], true;
    return into->first[along] == next->end[along] && (into->first[along] = next->first[along], true);
}

/* In a table that follows a space-filling curve, the last two often join again and again. */
static size_t join_items(const Item *items, size_t count, Rectangle *joined) {
    size_t top = 0;
    for (size_t at = 0; at < count; at++) {
        const Item *it = &items[at];
        joined[top++] = (Rectangle){{it->first[0], it->first[1]}, {it->end[0], it->end[1]}, it->level, at + 1};
        while (top > 1 && absorb(&joined[top - 2], &joined[top - 1])) joined[--top - 1].items = at + 1;
    }
    return top;
}

static int add_part(Sampling *sampling, Output *out) {
    Item *items = (Item *)sampling->items.data;
    size_t count = sampling->items.size / sizeof *items, values = 0, at = 0;
    if (!count) return 0;
    Rectangle *joined = scratch_take(&sampling->question->scratch, count, sizeof *joined);
    if (!joined) return -1;
    size_t blocks = join_items(items, count, joined), width = width_of(sampling->question->body.kind);
    for (const Rectangle *it = joined; it < joined + blocks; it++) {
        int64_t pitch = it->end[0] - it->first[0];
        for (Item *item = &items[at]; at < it->items; at++, item++) {
            item->pitch = pitch;
            item->offset = values + (item->first[1] - it->first[1]) * pitch + item->first[0] - it->first[0];
        }
        values += pitch * (it->end[1] - it->first[1]);
    }
    size_t size = sizeof(SamplesHead) + blocks * sizeof(Block) + (sampling->sources ? 0 : values * width);
    if (size > 1 << 27) return usage_error("the answer would take %zu bytes; ask for fewer samples", size);
    char *to = output_extend(out, size);
    if (!to) return -1;
    int32_t rank = sampling->table->owners[items->patch->part].rank;
    to = mempcpy(to, &(SamplesHead){{size, SAMPLES}, blocks, rank}, sizeof(SamplesHead));
    for (const Rectangle *it = joined; it < joined + blocks; it++) {
        Block block = {it->level, {it->first[0], it->first[1]}, {it->end[0] - 1, it->end[1] - 1}};
        to = mempcpy(to, &block, sizeof block);
    }
    if (!sampling->sources) return read_values(sampling, values, to);
    return read_columns(sampling, sampling->samples = values);
}

static int conclude(Sampling *sampling, int status, Output *out, uint64_t *area) {
    status = status ? status : add_part(sampling, out);
    Py_XDECREF(sampling->items.owner);
    *area = sampling->samples;
    return status;
}

/* ---- Probes ---- */

static void read_probe(const Sampling *sampling, const Item *item, const Cells *cells, Conveyor *conveyor, char *to) {
    const char *at = cells->base;
    for (int axis = 0; axis < 3; axis++)
        at += offset_of(sampling->table->grid, item->patch, cells, axis, sampling->question->body.reach.lo[axis]);
    put_cell(conveyor, at, cells->kind, to);
}

int answer_probe(Mesh *mesh, Question *question, Output *out, uint64_t *area) {
    if (question->body.segments) return answer_line(mesh, question, out, area); /* a list of points */
    Item item = {.end = {1, 1}};
    Sampling sampling = {mesh, question, read_probe, table_for(mesh, question), .items = {(char *)&item}};
    if (!sampling.table) return -1;
    bool twice = false;
    FOR_PATCHES(patch, sampling.table, &question->body.reach) {
        sampling.samples++, sampling.items.size = sizeof item;
        if (item.patch && patch->level == item.level) twice = true;
        if (!item.patch || patch->level > item.level) item.patch = patch, item.level = patch->level, twice = false;
    }
    return conclude(&sampling, twice ? add_part(&sampling, out) : 0, out, area); /* a second part shows the overlap */
}

/* ---- Lines ---- */

INLINE int64_t line_cell(const Grid *grid, const Segment *segment, int64_t samples, int axis, int64_t sample) {
    double from = segment->from[axis], to = segment->to[axis];
    double along = ((double)sample / (samples - 1) - segment->start) / (segment->stop - segment->start);
    double at = sample < samples - 1 ? from + (to - from) * along : to;
    double low = from < to ? from : to, high = from < to ? to : from;
    return cell_at(grid, axis, at > high ? high : at > low ? at : low);
}

/* Narrows a range of a segment's samples to those in a box. Along each axis their cells only rise or only fall. */
static bool narrow(const Grid *grid, const Segment *segment, int64_t samples, const Box *box, int64_t range[2]) {
    for (int axis = 0; axis < grid->dim; axis++) {
        bool rising = segment->from[axis] <= segment->to[axis];
        for (int side = 0; side < 2 && range[0] < range[1]; side++) {
            int64_t edge = side == rising ? box->hi[axis] : box->lo[axis], low = range[0], high = range[1];
            /* Most boxes lie wholly to one side of the range, so its ends are tried first. */
            for (int turn = 0; low < high; turn++) {
                int64_t middle = turn == 0 ? low : turn == 1 ? high - 1 : (low + high) / 2;
                if ((line_cell(grid, segment, samples, axis, middle) >= edge) == rising)
                    high = middle;
                else
                    low = middle + 1;
            }
            range[side] = low;
        }
    }
    return range[0] < range[1];
}

/* Cells only rise or only fall, so if two samples have one offset along an axis, so have all between them. */
static void place_line(const Sampling *sampling, const Item *item, const Cells *cells, int64_t *offsets) {
    const Grid *grid = sampling->table->grid;
    int64_t samples = sampling->question->body.samples[0];
    int32_t count = item->end[0] - item->first[0];
    memset(offsets, 0, count * sizeof *offsets);
    for (int axis = 0; axis < grid->dim; axis++) {
#define OFFSET(at)                                                                                                     \
    offset_of(grid, item->patch, cells, axis, line_cell(grid, item->segment, samples, axis, item->first[0] + (at)))
        int64_t first = OFFSET(0);
        bool is_level = count == 1 || OFFSET(count - 1) == first;
        for (int32_t at = 0; at < count; at++) offsets[at] += is_level ? first : OFFSET(at);
#undef OFFSET
    }
}

/* Finding a sample's cell takes far longer than reading it, so an expression's fields share that if they can. */
static void read_line(const Sampling *sampling, const Item *item, const Cells *cells, Conveyor *conveyor, char *to) {
    Strides *known = sampling->strides + (item - (const Item *)sampling->items.data);
    int64_t *offsets = sampling->offsets + item->offset;
    int32_t count = item->end[0] - item->first[0];
    if (known->stagger != cells->stagger || memcmp(known->stride, cells->stride, sizeof known->stride)) {
        place_line(sampling, item, cells, offsets);
        known->stagger = cells->stagger;
        memcpy(known->stride, cells->stride, sizeof known->stride);
    }
    for (int32_t at = 0; at < count; at++)
        if (!at || (offsets[at] ^ offsets[at - 1]) & -LINE_BYTES) ask_for(cells->base + offsets[at]);
    put_run(conveyor, (Run){cells->base, to, offsets, count, cells->kind});
}

/* Every level of a mesh that isn't nested has the same rank in a picture, so their blocks can be joined. */
INLINE int32_t shared_level(const Grid *grid, const Question *question, const Patch *patch) {
    return question->body.flags & NESTED ? patch->level : grid->levels - 1;
}

/* A segment in finest cells of x and y: its middle, half of its run, and room for rounding. */
typedef struct {
    double middle[2], half[2], slack[2];
} Course;

static Course course_of(const Grid *grid, const Segment *segment) {
    Course course;
    for (int axis = 0; axis < 2; axis++) {
        double from = segment->from[axis], to = segment->to[axis], low = grid->low[axis], density = grid->density[axis];
        course.middle[axis] = ((from + to) / 2 - low) * density, course.half[axis] = (to - from) / 2 * density;
        course.slack[axis] = 1 + 1e-12 * (grid->count[axis] + (fabs(from) + fabs(to) + fabs(low)) * density);
        if (!grid->level->marks[axis]) continue;
        double first = cell_at(grid, axis, from), last = cell_at(grid, axis, to); /* It may bend anywhere between. */
        course.middle[axis] = (first + last) / 2, course.half[axis] = 0;
        course.slack[axis] = 1 + fabs(last - first) / 2;
    }
    return course;
}

/* With scattered patches every one has to be tried, and this rules most out far quicker than `narrow` does. */
INLINE bool misses(const Course *course, const Box *box) {
    double apart[2], reach[2];
    for (int axis = 0; axis < 2; axis++) {
        apart[axis] = (box->lo[axis] + box->hi[axis]) / 2.0 - course->middle[axis];
        reach[axis] = (box->hi[axis] - box->lo[axis]) / 2.0 + course->slack[axis];
    }
    double run = fabs(course->half[0]), rise = fabs(course->half[1]);
    return (fabs(apart[0]) > reach[0] + run) | (fabs(apart[1]) > reach[1] + rise) |
           (fabs(apart[0] * course->half[1] - apart[1] * course->half[0]) > reach[0] * rise + reach[1] * run);
}

/* True only if a line passes a table by. It reads the question where it lies, which has not been checked. */
bool line_misses(const Table *table, const Span *question) {
    QuestionBody body = LOAD(QuestionBody, question->data);
    if (body.flags & ON_GLOBE || body.edges || body.segments != 1 || question->size < sizeof body + sizeof(Segment))
        return false;
    Segment segment = LOAD(Segment, question->data + sizeof body);
    Course course = course_of(table->grid, &segment);
    return misses(&course, &table->bounds);
}

static int follow(Sampling *sampling, const Segment *segment) {
    const Table *table = sampling->table;
    int64_t samples = sampling->question->body.samples[0], all[2] = {segment->first, segment->end};
    Course course = course_of(table->grid, segment);
    if (misses(&course, &table->bounds) || !narrow(table->grid, segment, samples, &table->bounds, all)) return 0;
    for (int64_t first = 0; first < table->count; first += GROUP) {
        if (misses(&course, &table->groups[first / GROUP])) continue;
        for (const Patch *patch = table->patches + first; patch < table->patches + least(first + GROUP, table->count);
             patch++) {
            int64_t range[2] = {all[0], all[1]};
            if (misses(&course, &patch->box) || !narrow(table->grid, segment, samples, &patch->box, range)) continue;
            Item item = {
                patch, segment, shared_level(table->grid, sampling->question, patch), {range[0], 0}, {range[1], 1}};
            if (output_add(&sampling->items, &item, sizeof item)) return -1;
            sampling->samples += range[1] - range[0];
        }
    }
    return 0;
}

/* A segment with one sample, and that sample's finest cell. */
typedef struct {
    int64_t cell[3];
    const Segment *segment;
} Point;

static int by_x(const void *one, const void *other) {
    int64_t a = ((const Point *)one)->cell[0], b = ((const Point *)other)->cell[0];
    return (a > b) - (a < b);
}

static int by_segment(const void *one, const void *other) {
    const Item *a = one, *b = other;
    if (a->segment != b->segment) return a->segment > b->segment ? 1 : -1;
    return (a->patch > b->patch) - (a->patch < b->patch);
}

/* Finds what `follow` would for each segment, if all are points. It goes through the patches once, not once for each. */
static int place_points(Sampling *sampling) {
    Question *question = sampling->question;
    const Table *table = sampling->table;
    int64_t count = question->body.segments, samples = question->body.samples[0];
    Point *points = scratch_take(&question->scratch, count, sizeof *points);
    if (!points) return -1;
    for (int64_t at = 0; at < count; at++) {
        const Segment *segment = &question->segments[at];
        points[at] = (Point){.segment = segment};
        for (int axis = 0; axis < table->grid->dim; axis++)
            points[at].cell[axis] = line_cell(table->grid, segment, samples, axis, segment->first);
    }
    qsort(points, count, sizeof *points, by_x);
    for (int64_t at = 0; at < table->count; at++) {
        if (at && at % SAMPLES_A_BREATH == 0 && breathe(sampling->mesh->breath)) return -1;
        const Patch *patch = &table->patches[at];
        const Box *box = &patch->box;
        const Point *it = points;
        for (int64_t left = count; left > 1; left -= left / 2) it += it[left / 2].cell[0] < box->lo[0] ? left / 2 : 0;
        for (it += it->cell[0] < box->lo[0]; it < points + count && it->cell[0] < box->hi[0]; it++) {
            const int64_t *cell = it->cell;
            if ((cell[1] < box->lo[1]) | (cell[1] >= box->hi[1]) | (cell[2] < box->lo[2]) | (cell[2] >= box->hi[2]))
                continue;
            const Segment *own = it->segment;
            Item item = {patch, own, shared_level(table->grid, question, patch), {own->first, 0}, {own->end, 1}};
            if (output_add(&sampling->items, &item, sizeof item)) return -1;
            sampling->samples++;
        }
    }
    qsort(sampling->items.data, sampling->items.size / sizeof(Item), sizeof(Item), by_segment);
    return 0;
}

int answer_line(Mesh *mesh, Question *question, Output *out, uint64_t *area) {
    Item usual[ITEMS_USUAL];
    Sampling sampling = {mesh, question, read_line, .items = {(char *)usual, 0, sizeof usual}};
    int status = (sampling.table = table_for(mesh, question)) ? 0 : -1;
    bool has_many_points = question->body.segments >= SORTED_POINTS_MIN;
    for (uint32_t at = 0; has_many_points && at < question->body.segments; at++)
        has_many_points = question->segments[at].end - question->segments[at].first == 1;
    if (!status && has_many_points) status = place_points(&sampling);
    for (uint32_t at = 0; !status && !has_many_points && at < question->body.segments; at++)
        status = at && breathe(mesh->breath) ? -1 : follow(&sampling, &question->segments[at]);
    size_t count = status ? 0 : sampling.items.size / sizeof(Item);
    if (count && (!(sampling.offsets = scratch_take(&question->scratch, sampling.samples, sizeof(int64_t))) ||
                  !(sampling.strides = scratch_take(&question->scratch, count, sizeof(Strides)))))
        status = -1;
    for (size_t at = 0; !status && at < count; at++) sampling.strides[at].stagger = -1;
    return conclude(&sampling, status, out, area);
}

INLINE Box domain_of(const Grid *grid) { return (Box){{0, 0, 0}, {grid->count[0], grid->count[1], grid->count[2]}}; }

/* How many of a line's samples are in the domain, and their cover. */
PyObject *py_trace(PyObject *module, PyObject *args) {
    PyObject *capsule;
    const char *data;
    Py_ssize_t size;
    Question question;
    if (!PyArg_ParseTuple(args, "Oy#", &capsule, &data, &size) || !grid_of(capsule) ||
        question_open(&question, data, size))
        return NULL;
    const Grid *grid = grid_halved(grid_of(capsule), halved_axes(&question), &question.scratch);
    if (!grid) return scratch_free(&question.scratch), NULL;
    int64_t samples = question.body.samples[0], inside = 0;
    Box domain = domain_of(grid);
    uint64_t rows[COVER_SIDE] = {0};
    for (const Segment *segment = question.segments; segment < question.segments + question.body.segments; segment++) {
        int64_t range[2] = {segment->first, segment->end};
        if (!narrow(grid, segment, samples, &domain, range)) continue;
        inside += range[1] - range[0];
        for (int64_t first = range[0], step = (range[1] - range[0]) / COVER_SIDE + 1; first < range[1]; first += step) {
            Box box = domain;
            for (int axis = 0; axis < 2; axis++) {
                int64_t a = line_cell(grid, segment, samples, axis, first);
                int64_t b = line_cell(grid, segment, samples, axis, least(first + step, range[1]) - 1);
                box.lo[axis] = least(a, b), box.hi[axis] = most(a, b) + 1;
            }
            if (meets(&box, &domain)) box = clipped(&box, &domain), cover_mark(rows, grid, &box);
        }
    }
    scratch_free(&question.scratch);
    return Py_BuildValue("Ly#", (long long)inside, (char *)rows, (Py_ssize_t)sizeof rows);
}

/* ---- Windows ---- */

__attribute__((noinline)) static int32_t bisect_samples(const Axis *axis, int64_t cell) {
    int32_t low = axis->first, high = axis->end;
    while (low < high) {
        int32_t middle = (low + high) / 2;
        if (axis->cells[middle] < cell)
            low = middle + 1;
        else
            high = middle;
    }
    return low;
}

INLINE int32_t guess_sample(const Axis *axis, int64_t cell, double first, double end) {
    double guess = (cell - axis->start) * axis->pace + 1;
    guess = guess > first ? guess : first;
    return guess < end ? guess : end;
}

/* The first sample in the box of interest whose finest cell is this one or a later one. */
INLINE int32_t sample_from(const Axis *axis, int64_t cell) {
    int32_t at = guess_sample(axis, cell, axis->first, axis->end);
    return axis->cells[at - 1] < cell && axis->cells[at] >= cell ? at : bisect_samples(axis, cell);
}

INLINE int64_t sample_cell(const Grid *grid, const Axis *axis, int32_t at) {
    return cell_at(grid, axis->axis, axis->low + (at + 0.5) * axis->step);
}

/* As `sample_from`, among all samples, and before their cells are known. */
static int32_t seek_sample(const Grid *grid, const Axis *axis, int64_t cell) {
    int32_t at = guess_sample(axis, cell, 0, axis->count);
    while (at && sample_cell(grid, axis, at - 1) >= cell) at--;
    while (at < axis->count && sample_cell(grid, axis, at) < cell) at++;
    return at;
}

/* Finds the cells of the samples in a box within the domain, and returns whether there are any. */
static int lay_axes(const Grid *grid, Question *question, const Box *box, Axis axes[2]) {
    const QuestionBody *body = &question->body;
    for (int side = 0; side < 2; side++) {
        Axis *axis = &axes[side];
        int32_t count = body->samples[side], along = body->axes[side];
        double low = body->box[along], step = (body->box[along + 3] - low) / count, density = grid->density[along];
        if (!(step >= 0 && isfinite(step))) return malformed();
        *axis = (Axis){along, count, .low = low, .step = step, .pace = 1 / (step * density)};
        axis->start = (low + step / 2 - grid->low[along]) * density;
        axis->first = seek_sample(grid, axis, box->lo[along]), axis->end = seek_sample(grid, axis, box->hi[along]);
        if (axis->first >= axis->end) return 0;
        if (!(axis->cells = scratch_take(&question->scratch, count + 2, sizeof(int64_t)))) return -1;
        int64_t *restrict cells = ++axis->cells;
        cells[axis->first - 1] = -1, cells[axis->end] = grid->count[along];
        for (int64_t at = axis->first, end = axis->end, cell = -1; at < end; at++)
            cells[at] = cell = most(cell, sample_cell(grid, axis, at));
        int32_t first = seek_sample(grid, axis, 0), end = seek_sample(grid, axis, grid->count[along]);
        axis->inside = end - first;
        axis->ends[0] = sample_cell(grid, axis, first), axis->ends[1] = sample_cell(grid, axis, end - 1);
    }
    return 1;
}

/* The level's cell that is slot 0, or -1 if the slots are samples. */
INLINE int64_t first_cell(const Axis *axis, const Level *level) {
    if (!axis->cells) return -1;
    int64_t first = coarsen(level, axis->axis, axis->ends[0]);
    return coarsen(level, axis->axis, axis->ends[1]) - first + 1 < axis->inside ? first : -1;
}

/* The finest cell that a slot reads. */
INLINE int64_t slot_cell(const Axis *axis, const Level *level, int64_t first, int32_t slot) {
    return first < 0 ? axis->cells[slot] : (first + slot) * level->scale[axis->axis];
}

/* Where one patch's slots are along one axis of a window. */
typedef struct {
    const int64_t *cells; /* NULL if the slots are the level's cells */
    int64_t lo, scale, stride;
    int shift, halved, staggered;
} Ruler;

INLINE Ruler ruler_of(const Sampling *sampling, const Patch *patch, const Cells *cells, int side, int halved) {
    const Grid *grid = sampling->table->grid;
    const Level *level = &grid->level[patch->level];
    int axis = sampling->axes[side].axis;
    int64_t origin = sampling->origins[patch->level][side], lo = patch->box.lo[axis];
    return (Ruler){origin < 0 ? sampling->axes[side].cells : NULL,
                   origin < 0 ? lo : coarsen(level, axis, lo) - origin,
                   level->scale[axis],
                   cells->stride[axis],
                   level->shift[axis],
                   has_axis(halved, axis),
                   has_axis(cells->stagger, axis)};
}

/* In bytes from the patch's first cell. An item's slots lie in its patch, since the samples' cells never fall. */
INLINE int64_t slot_offset(Ruler ruler, int32_t slot) {
    int64_t cell = (ruler.cells ? ruler.cells[slot] : slot) - ruler.lo;
    if (ruler.cells) cell = ruler.shift >= 0 ? cell >> ruler.shift : cell / ruler.scale;
    return (ruler.halved ? (cell + ruler.staggered) >> 1 : cell) * ruler.stride;
}

INLINE void read_slots(const Sampling *sampling, const Item *item, const Cells *cells, Conveyor *conveyor, char *to,
                       int halved) {
    const Patch *patch = item->patch;
    const Ruler across = ruler_of(sampling, patch, cells, 0, halved), up = ruler_of(sampling, patch, cells, 1, halved);
    int through = 3 - sampling->axes[0].axis - sampling->axes[1].axis;
    int64_t depth = sampling->question->body.reach.lo[through], width = width_of(conveyor->kind);
    int32_t first = item->first[0], count = item->end[0] - first;
    const char *plane = cells->base;
    if (cells->stride[through]) plane += offset_of(sampling->table->grid, patch, cells, through, depth);
    int64_t *offsets = NULL, low = 0, span = count * width;
    if (!across.cells && !across.halved && cells->kind == conveyor->kind && across.stride == width) {
        plane += slot_offset(across, first);
    } else {
        if (conveyor->offsets_used + count > conveyor->offsets_room) take_all(conveyor);
        offsets = conveyor->offsets + conveyor->offsets_used, conveyor->offsets_used += count;
        for (int32_t at = 0; at < count; at++) offsets[at] = slot_offset(across, first + at);
        low = least(offsets[0], offsets[count - 1]), span = most(offsets[0], offsets[count - 1]) + 1 - low;
    }
    int32_t apart = span > (count - 1) * LINE_BYTES && offsets ? least(count, ANNOUNCED_BYTES_MAX / LINE_BYTES) : 0;
    int64_t pitch = item->pitch * width;
    Kind kind = cells->kind;
    for (int32_t slot = item->first[1], end = item->end[1]; slot < end; slot++, to += pitch) {
        const char *row = plane + slot_offset(up, slot);
        if (apart && kind != KINDS)
            for (int32_t at = 0; at < apart; at++) ask_for(row + offsets[at]);
        else if (kind != KINDS)
            announce(row + low, least(span, ANNOUNCED_BYTES_MAX));
        announce(to, least(count * width, ANNOUNCED_BYTES_MAX));
        put_run(conveyor, (Run){row, to, offsets, count, kind});
    }
}

static void read_window(const Sampling *sampling, const Item *item, const Cells *cells, Conveyor *conveyor, char *to) {
    read_slots(sampling, item, cells, conveyor, to, 0);
}

static void read_halves(const Sampling *sampling, const Item *item, const Cells *cells, Conveyor *conveyor, char *to) {
    read_slots(sampling, item, cells, conveyor, to, sampling->table->grid->halved);
}

INLINE int add_rectangle(Sampling *sampling, const Patch *patch) {
    const Grid *grid = sampling->table->grid;
    const Level *level = &grid->level[patch->level];
    Item item = {patch, NULL, shared_level(grid, sampling->question, patch)};
    uint64_t samples = 1;
    for (int side = 0; side < 2; side++) {
        const Axis *axis = &sampling->axes[side];
        int32_t first = sample_from(axis, patch->box.lo[axis->axis]),
                end = sample_from(axis, patch->box.hi[axis->axis]);
        if (first >= end) return 0;
        samples *= end - first;
        int64_t origin = sampling->origins[patch->level][side];
        if (origin >= 0) {
            item.level = patch->level;
            first = coarsen(level, axis->axis, axis->cells[first]) - origin;
            end = coarsen(level, axis->axis, axis->cells[end - 1]) - origin + 1;
        }
        item.first[side] = first, item.end[side] = end;
    }
    sampling->samples += samples;
    return output_add(&sampling->items, &item, sizeof item);
}

/* A table's bounds are cut along each axis into 64 strips at most. Returns a bit for each that these cells meet. */
INLINE uint64_t strips_between(const Table *table, int axis, int64_t first, int64_t last) {
    int64_t lo = table->bounds.lo[axis];
    int shift = 58 - __builtin_clzll((table->bounds.hi[axis] - 1 - lo) | 63);
    return (2ull << ((last - lo) >> shift)) - (1ull << ((first - lo) >> shift));
}

/* Each patch's strips along one axis of a window. `sampled` gets those that have a sample. */
static const uint64_t *strips_along(const Sampling *sampling, const Axis *axis, uint64_t *sampled) {
    const Table table = *sampling->mesh->table;
    int along = axis->axis, halved = has_axis(sampling->table->grid->halved, along);
    uint64_t *strips = table.findings->strips[along], found = 0;
    for (int32_t at = axis->first; at < axis->end; at++)
        found |= strips_between(&table, along, axis->cells[at] >> halved, axis->cells[at] >> halved);
    *sampled = found;
    if (strips) return strips;
    if (!(strips = PyMem_New(uint64_t, table.count))) return PyErr_NoMemory(), NULL;
    for (const Patch *it = table.patches; it < table.patches + table.count; it++)
        strips[it - table.patches] = strips_between(&table, along, it->box.lo[along], it->box.hi[along] - 1);
    return table.findings->strips[along] = strips;
}

/* Among thousands of ranks, a window of the whole domain has far fewer samples here than there are patches. */
static int add_rectangles(Sampling *sampling) {
    const Table *table = sampling->table;
    const Box *reach = &sampling->question->body.reach;
    uint64_t columns, rows;
    const uint64_t *across = strips_along(sampling, &sampling->axes[0], &columns);
    const uint64_t *up = across ? strips_along(sampling, &sampling->axes[1], &rows) : NULL;
    for (int64_t first = 0; up && first < table->count; first += GROUP) {
        if (!meets(&table->groups[first / GROUP], reach)) continue;
        unsigned likely = 0; /* The CPU could not foresee a branch for each patch. */
        for (int64_t at = least(first + GROUP, table->count) - 1; at >= first; at--)
            likely = likely << 1 | (!!(across[at] & columns) & !!(up[at] & rows));
        for (; likely; likely &= likely - 1) {
            const Patch *it = &table->patches[first + __builtin_ctz(likely)];
            if (meets(&it->box, reach) && add_rectangle(sampling, it)) return -1;
        }
    }
    return up ? 0 : -1;
}

/* The samples that a slot stands for along one axis. */
INLINE void slot_samples(const Axis *axis, const Level *level, int64_t origin, int32_t slot, int32_t range[2]) {
    for (int side = 0; side < 2; side++)
        range[side] = origin < 0 ? slot + side : sample_from(axis, slot_cell(axis, level, origin, slot + side));
}

/* Marks the item's samples with its level, or if `kept` is given, adds to that its runs of slots that still show. */
static int sift(const Sampling *sampling, const Item *item, uint8_t *finest, Output *kept) {
    const Level *level = &sampling->table->grid->level[item->level];
    const Axis *across = &sampling->axes[0], *up = &sampling->axes[1];
    int64_t column0 = first_cell(across, level), row0 = first_cell(up, level);
    for (int32_t row = item->first[1], rows[2], columns[2]; row < item->end[1]; row++) {
        slot_samples(up, level, row0, row, rows);
        for (int32_t column = item->first[0], first = column; column <= item->end[0]; column++) {
            bool shows = false;
            columns[0] = columns[1] = 0;
            if (column < item->end[0]) slot_samples(across, level, column0, column, columns);
            for (int32_t j = rows[0]; j < rows[1]; j++)
                for (int32_t i = columns[0]; i < columns[1]; i++) {
                    uint8_t *at = finest + (size_t)j * across->count + i;
                    if (*at <= item->level) *at = item->level, shows = true;
                }
            if (shows) continue;
            Item run = {item->patch, NULL, item->level, {first, row}, {column, row + 1}};
            if (kept && first < column && output_add(kept, &run, sizeof run)) return -1;
            first = column + 1;
        }
    }
    return 0;
}

/* Nested levels can each hold the whole of a window. If that is much, what finer ones here cover is left out. */
static int drop_covered(Sampling *sampling) {
    const Item *items = (const Item *)sampling->items.data, *end = items + sampling->items.size / sizeof *items;
    size_t samples = (size_t)sampling->axes[0].count * sampling->axes[1].count, slots = 0;
    for (const Item *it = items; it < end; it++)
        slots += (it->end[0] - it->first[0]) * (size_t)(it->end[1] - it->first[1]);
    if (slots <= most(samples, SIFTED_SLOTS_MIN)) return 0;
    uint8_t *finest = scratch_take(&sampling->question->scratch, samples, 1);
    if (!finest) return -1;
    memset(finest, 0, samples);
    Output kept = {0};
    int status = 0;
    for (int pass = 0; pass < 2; pass++)
        for (const Item *it = items; !status && it < end; it++)
            status = sift(sampling, it, finest, pass ? &kept : NULL);
    Py_XDECREF(sampling->items.owner);
    sampling->items = kept;
    return status;
}

static int sample_window(Mesh *mesh, Question *question, PyObject *sources, PyObject *columns, bool locates,
                         Output *out, uint64_t *area) {
    Item usual[ITEMS_USUAL];
    int64_t origins[LEVELS_MAX][2];
    Sampling sampling = {mesh, question, read_window, .origins = origins, .items = {(char *)usual, 0, sizeof usual}};
    if (halved_axes(question)) sampling.read = read_halves;
    sampling.sources = sources, sampling.columns = columns, sampling.locates = locates;
    if (!(sampling.table = table_for(mesh, question))) return -1;
    if (!next_patch(sampling.table, NULL, &question->body.reach)) return 0;
    int status = lay_axes(sampling.table->grid, question, &sampling.table->bounds, sampling.axes);
    if (status <= 0) return status;
    for (int level = 0; level < sampling.table->grid->levels; level++)
        for (int side = 0; side < 2; side++)
            origins[level][side] = first_cell(&sampling.axes[side], &sampling.table->grid->level[level]);
    if (!(sampling.offsets = scratch_take(&question->scratch, 2 * sampling.axes[0].count, sizeof(int64_t)))) return -1;
    status = add_rectangles(&sampling);
    if (status >= 0 && question->body.flags & NESTED) status = drop_covered(&sampling);
    size_t start = out->size;
    if (conclude(&sampling, status < 0 ? -1 : 0, out, area)) return -1;
    if (!(question->body.flags & ROUNDING) || out->size == start) return 0;
    return round_part(out, start, width_of(question->body.kind), ldexp(1, question->body.exponent));
}

int answer_window(Mesh *mesh, Question *question, Output *out, uint64_t *area) {
    return sample_window(mesh, question, NULL, NULL, false, out, area);
}

PyObject *py_sample(PyObject *module, PyObject *args) {
    PyObject *pieces, *sources, *columns;
    const char *data;
    Py_ssize_t size;
    Question question;
    int locates;
    if (!PyArg_ParseTuple(args, "Oy#O!Yp", &pieces, &data, &size, &PyTuple_Type, &sources, &columns, &locates) ||
        question_open(&question, data, size))
        return NULL;
    Breath breath = {Py_None};
    Mesh mesh = {Py_NewRef(pieces), attribute(pieces, NAME("table")), .breath = &breath};
    Output out = {0};
    uint64_t slots = 0;
    question.body.flags &= ~ROUNDING;
    if (mesh.table_owner && (mesh.table = table_of(mesh.table_owner)))
        sample_window(&mesh, &question, sources, columns, locates, &out, &slots);
    mesh_close(&mesh);
    scratch_free(&question.scratch);
    return Py_BuildValue("NK", output_finish(&out), (unsigned long long)slots);
}

/* ---- Making the picture ---- */

typedef struct {
    const Grid *grid;
    Axis axes[2];
    int32_t *sources; /* room for a row and a column */
    BlockTaker *take;
    void *task;
    size_t width;
    const char *slots; /* of the part that is being painted */
    char *values;
    uint8_t *levels;    /* of each sample: one more than its cell's, or 0 if it is missing */
    const char *silent; /* the cover of the nodes that did not answer, or NULL */
    bool nested, overlapped;
} Canvas;

INLINE void stretch(char *to, const char *from, const int32_t *sources, int32_t count, size_t width) {
    for (int32_t at = 0; at < count; at++) memcpy(to + at * width, from + sources[at] * width, width);
}

static int paint_spread(void *task, const Spread *block) {
    Canvas *canvas = task;
    size_t width = canvas->width, columns = canvas->axes[0].count;
    int32_t count = block->end[0] - block->first[0];
    const char *before = NULL;
    for (int32_t row = block->first[1]; row < block->end[1]; row++) {
        const char *slots = canvas->slots + width * spread_row(block, row);
        size_t at = row * columns + block->first[0];
        char *to = canvas->values + at * width;
        if (!block->sources || slots == before)
            memcpy(to, block->sources ? to - columns * width : slots, count * width);
        else if (width == 8)
            stretch(to, slots, block->sources, count, 8);
        else
            stretch(to, slots, block->sources, count, 4);
        uint8_t finest = 0, *levels = canvas->levels + at;
        for (int32_t column = 0; column < count; column++) finest = levels[column] > finest ? levels[column] : finest;
        canvas->overlapped |= finest > (canvas->nested ? block->level : 0);
        memset(levels, block->level + 1, count);
        before = slots;
    }
    return 0;
}

static int spread_block(Canvas *canvas, const Block *block, size_t start) {
    const Level *level = &canvas->grid->level[block->level];
    int64_t origin[2];
    int32_t first[2], end[2];
    for (int side = 0; side < 2; side++) {
        const Axis *axis = &canvas->axes[side];
        first[side] = block->first[side], end[side] = block->last[side] + 1;
        if (end[side] > axis->count) return malformed();
        if ((origin[side] = first_cell(axis, level)) < 0) continue;
        origin[side] += first[side];
        if (origin[side] + end[side] - first[side] > coarsen(level, axis->axis, canvas->grid->count[axis->axis]))
            return malformed();
        end[side] = sample_from(axis, slot_cell(axis, level, origin[side], end[side] - first[side]));
        first[side] = sample_from(axis, slot_cell(axis, level, origin[side], 0));
    }
    const int32_t *sources[2] = {NULL, NULL};
    for (int side = 0; side < 2; side++) {
        const Axis *axis = &canvas->axes[side];
        int32_t *slots = canvas->sources + side * canvas->axes[0].count;
        if (origin[side] < 0) continue;
        for (int32_t at = first[side]; at < end[side]; at++)
            slots[at - first[side]] = coarsen(level, axis->axis, axis->cells[at]) - origin[side];
        sources[side] = slots;
    }
    size_t pitch = block->last[0] - block->first[0] + 1;
    Spread spread = {block->level, {first[0], first[1]}, {end[0], end[1]}, sources[0], sources[1], start, pitch};
    return canvas->take(canvas->task, &spread);
}

/* Paints the blocks of one level, or all of them if that is negative. */
static int paint_part(Canvas *canvas, const char *data, size_t size, int level) {
    if (size < sizeof(SamplesHead)) return malformed();
    SamplesHead head = LOAD(SamplesHead, data);
    size_t at = sizeof head + (size_t)head.blocks * sizeof(Block);
    if (at > size) return malformed();
    canvas->slots = data + at;
    for (size_t number = 0, start = 0; number < head.blocks; number++) {
        Block block = LOAD(Block, data + sizeof head + number * sizeof block);
        int64_t columns = block.last[0] - block.first[0] + 1, rows = block.last[1] - block.first[1] + 1;
        if (block.level >= canvas->grid->levels || columns < 1 || rows < 1 ||
            columns * rows * canvas->width > size - at)
            return malformed();
        if ((level < 0 || block.level == level) && spread_block(canvas, &block, start)) return -1;
        start += columns * rows, at += columns * rows * canvas->width;
    }
    return 0;
}

/* The finest of nested levels is painted last. */
static int paint(Canvas *canvas, const Buffers *bodies, bool nested) {
    canvas->nested = nested;
    for (int level = nested ? 0 : -1; level < (nested ? canvas->grid->levels : 0); level++)
        for (const Span *body = bodies->spans; body < bodies->spans + bodies->count; body++)
            for (Py_ssize_t at = 0, size; at < (Py_ssize_t)body->size; at += size) {
                uint32_t type;
                if ((size = part_size(body->data + at, body->size - at, &type)) < 0) return -1;
                if (type == SAMPLES && paint_part(canvas, body->data + at, size, level)) return -1;
            }
    return 0;
}

INLINE void doubt(const Canvas *canvas, size_t sample, const int64_t cell[3]) {
    const Grid *grid = canvas->grid;
    int64_t column = cell[0] * COVER_SIDE / grid->count[0], row = cell[1] * COVER_SIDE / grid->count[1];
    if (column < 0 || column >= COVER_SIDE || row < 0 || row >= COVER_SIDE || canvas->levels[sample] == grid->levels)
        return;
    if (LOAD(uint64_t, canvas->silent + 8 * row) >> column & 1) canvas->levels[sample] = 0;
}

/* A silent node may hold a finer cell anywhere in its cover, so there only the finest level can be believed. */
static void withdraw(const Canvas *canvas, const Question *question) {
    const QuestionBody *body = &question->body;
    const Axis *across = &canvas->axes[0], *up = &canvas->axes[1];
    int64_t cell[3] = {body->reach.lo[0], body->reach.lo[1]};
    for (const Segment *it = question->segments; it < question->segments + body->segments; it++)
        for (int64_t sample = it->first; sample < it->end; doubt(canvas, sample++, cell))
            for (int axis = 0; axis < 2; axis++)
                cell[axis] = line_cell(canvas->grid, it, body->samples[0], axis, sample);
    for (int32_t row = up->first; row < up->end; row++)
        for (int32_t column = across->first; column < across->end; column++) {
            cell[across->axis] = across->cells[column], cell[up->axis] = up->cells[row];
            doubt(canvas, (size_t)row * across->count + column, cell);
        }
}

static int spread_question(Canvas *canvas, Question *question, PyObject *parts, bool by_level) {
    const QuestionBody *body = &question->body;
    if (!(canvas->grid = grid_halved(canvas->grid, halved_axes(question), &question->scratch))) return -1;
    canvas->axes[0].count = body->samples[0], canvas->axes[1].count = body->samples[1];
    Box domain = domain_of(canvas->grid);
    int status = body->segments ? 1 : lay_axes(canvas->grid, question, &domain, canvas->axes);
    if (status <= 0) return status;
    Buffers bodies;
    if (!(canvas->sources = scratch_take(&question->scratch, body->samples[0] + body->samples[1], sizeof(int32_t))) ||
        buffers_open(&bodies, parts))
        return -1;
    status = paint(canvas, &bodies, by_level);
    buffers_close(&bodies);
    if (canvas->silent) withdraw(canvas, question);
    return status;
}

int spread_blocks(PyObject *window, Py_ssize_t rows, Py_ssize_t columns, BlockTaker *take, void *task) {
    PyObject *capsule, *parts;
    const char *data;
    Py_ssize_t size;
    Question question;
    if (!PyTuple_Check(window)) return malformed();
    if (!PyArg_ParseTuple(window, "Oy#O", &capsule, &data, &size, &parts)) return -1;
    Canvas canvas = {grid_of(capsule), .take = take, .task = task};
    if (!canvas.grid || question_open(&question, data, size)) return -1;
    bool fits = question.body.samples[0] == columns && question.body.samples[1] == rows;
    int status = fits ? spread_question(&canvas, &question, parts, false) : malformed();
    scratch_free(&question.scratch);
    return status;
}

static int paint_question(Canvas *canvas, Question *question, PyObject *parts, Py_buffer *values, Py_buffer *levels) {
    const QuestionBody *body = &question->body;
    Py_ssize_t count = (Py_ssize_t)body->samples[0] * body->samples[1];
    if (levels->len != count || values->len != count * (Py_ssize_t)width_of(body->kind)) return malformed();
    canvas->values = values->buf, canvas->levels = levels->buf, canvas->take = paint_spread, canvas->task = canvas;
    canvas->width = width_of(body->kind);
    memset(canvas->levels, 0, count);
    return spread_question(canvas, question, parts, body->flags & NESTED);
}

/* Returns whether any sample is missing, or None if two patches hold one. Missing samples' values mean nothing. */
PyObject *py_paint(PyObject *module, PyObject *args) {
    PyObject *capsule, *parts, *result = NULL;
    Py_buffer asked, values, levels;
    const char *silent;
    Py_ssize_t silent_size;
    if (!PyArg_ParseTuple(args, "Oy*Oy#w*w*", &capsule, &asked, &parts, &silent, &silent_size, &values, &levels))
        return NULL;
    Canvas canvas = {grid_of(capsule), .silent = silent_size == COVER_SIDE * 8 ? silent : NULL};
    Question question;
    if (canvas.grid && !question_open(&question, asked.buf, asked.len)) {
        if (!paint_question(&canvas, &question, parts, &values, &levels))
            result = canvas.overlapped ? Py_NewRef(Py_None) : PyBool_FromLong(!!memchr(levels.buf, 0, levels.len));
        scratch_free(&question.scratch);
    }
    PyBuffer_Release(&asked), PyBuffer_Release(&values), PyBuffer_Release(&levels);
    return result;
}
