/* Runs the kernels for a batch of questions, so that a rank with cold caches passes through Python only once. */
#include "sums.h"

#define SLOTS_MAX (1 << 16) /* along a side of a picture, since a Block has 16 bits for each */
#define BREATH_S 1e-3
#define WHOLE_BYTES_MAX (64 << 10)

static bool is_sound(const Question *question, size_t names) {
    const QuestionBody *body = &question->body;
    size_t named = (size_t)body->name_size + body->where_size;
    for (const Segment *it = question->segments; it < question->segments + body->segments; it++)
        if (it->first < 0 || it->end > body->samples[0]) return false;
    for (int side = 0; side < 2; side++)
        if (body->samples[side] < 1 || body->samples[side] > SLOTS_MAX || body->axes[side] < 0 || body->axes[side] > 2)
            return false;
    for (int axis = 0; axis < 3; axis++)
        if (body->reach.lo[axis] > body->reach.hi[axis]) return false;
    return named == names && body->axes[0] != body->axes[1] && body->sign >= -1 && body->sign <= 1 &&
           body->kind >= F8 && body->kind <= U8 && body->limit > 0;
}

/* The caller frees `question->scratch`, unless this fails. */
int question_open(Question *question, const char *data, size_t size) {
    QuestionBody *body = &question->body;
    question->scratch = NULL;
    if (size < sizeof *body) return malformed();
    memcpy(body, data, sizeof *body);
    data += sizeof *body, size -= sizeof *body;
    if (body->flags & ON_GLOBE) {
        if (size < sizeof(Globe)) return malformed();
        question->globe = LOAD(Globe, data);
        data += sizeof(Globe), size -= sizeof(Globe);
    }
    size_t segments = body->edges * sizeof(Edge), boxes = segments + body->segments * sizeof(Segment);
    size_t names = boxes + body->boxes * sizeof(LevelBox);
    if (names > size) return malformed();
    char *copy = scratch_take(&question->scratch, size, 1);
    if (!copy) return -1;
    memcpy(copy, data, size);
    question->edges = (Edge *)copy, question->segments = (Segment *)(copy + segments);
    question->boxes = (LevelBox *)(copy + boxes);
    question->names = copy + names;
    if (is_sound(question, size - names)) return 0;
    scratch_free(&question->scratch);
    return malformed();
}

int breathe(Breath *breath) {
    if (breath->pause == Py_None || read_s(CLOCK_MONOTONIC) < breath->due_at) return 0;
    PyEval_RestoreThread(PyEval_SaveThread());
    PyObject *result = PyObject_CallNoArgs(breath->pause);
    Py_XDECREF(result);
    breath->due_at = read_s(CLOCK_MONOTONIC) + BREATH_S;
    return result ? 0 : -1;
}

/* A reduction or layout whose region holds every cell that is here. All that differ only in such regions share it.
 * After this come the question, without its region, and the answer. */
typedef struct {
    uint64_t area;
    size_t question_size;
} Whole;

/* An object that the batch asks about. Its `mesh.pieces` is None if it isn't here. */
typedef struct Object {
    Mesh mesh;
    struct Object *next;
    size_t key_size;
    Wholes reductions;
    char key[];
} Object;

static Mesh *find_object(Batch *batch, const char *key, size_t size) {
    for (Object *it = batch->objects; it; it = it->next)
        if (it->key_size == size && !memcmp(it->key, key, size)) return &it->mesh;
    Object *object = scratch_take(&batch->scratch, 1, sizeof *object + size);
    PyObject *name = object ? PyUnicode_FromStringAndSize(key, size) : NULL;
    PyObject *pieces = name ? PyObject_CallOneArg(batch->pieces_of, name) : NULL;
    Py_XDECREF(name);
    if (!pieces) return NULL;
    *object = (Object){{pieces, .breath = &batch->breath}, batch->objects, size};
    memcpy(object->key, key, size);
    batch->objects = object, batch->cpu_s = 0;
    return &object->mesh;
}

/* Whether a question is known to need no kernel here. Most miss most ranks. */
INLINE bool misses(const Mesh *mesh, int view, const Span *body) {
    if (!mesh->table || view == IN_PYTHON || view > LAYOUT || body->size < sizeof(QuestionBody)) return false;
    Box reach = LOAD(Box, body->data);
    int halved = view > WINDOW ? 0 : LOAD(int32_t, body->data + offsetof(QuestionBody, flags)) >> HALVED_AT & 7;
    Box bounds = halved ? in_halves(mesh->table->bounds, halved) : mesh->table->bounds;
    return !meets(&reach, &bounds) || (view == LINE && line_misses(mesh->table, body));
}

static bool holds_all(const Table *table, const Question *question) {
    const Box *bounds = &table->bounds;
    if (question->body.edges || question->body.flags >> HALVED_AT || !contains(&question->body.reach, bounds))
        return false;
    Selection selection;
    selection.grid = table->grid, selection.question = question;
    selection_turn(&selection, 0);
    for (int level = 0; level < table->grid->levels; level++)
        for (int axis = 0; axis < 3; axis++) {
            const Box *range = &selection.ranges[level];
            int64_t scale = table->grid->level[level].scale[axis];
            if (range->lo[axis] * scale > bounds->lo[axis] || range->hi[axis] * scale < bounds->hi[axis]) return false;
        }
    return true;
}

static Kernel *const KERNELS[] = {[PROBE] = answer_probe, answer_line, answer_window, answer_reduction, answer_layout};

/* Among thousands of ranks, most regions that touch one hold all of it. A layout lasts until the next regrid. */
static int answer_whole(Object *object, int view, Question *question, const Span *body, Output *out, uint64_t *area) {
    Wholes *wholes = view == LAYOUT ? &object->mesh.table->findings->layouts : &object->reductions;
    size_t region = offsetof(QuestionBody, flags), start = out->size;
    Span rest = {body->data + region, body->size - region};
    size_t head = sizeof(Whole) + rest.size;
    for (PyObject **it = wholes->answers; it < wholes->answers + WHOLES_MAX && *it; it++) {
        const char *kept = PyBytes_AS_STRING(*it);
        Whole whole = LOAD(Whole, kept);
        if (whole.question_size == rest.size && !memcmp(kept + sizeof whole, rest.data, rest.size))
            return *area = whole.area, output_add(out, kept + head, PyBytes_GET_SIZE(*it) - head);
    }
    if (KERNELS[view](&object->mesh, question, out, area)) return -1;
    size_t size = out->size - start;
    if (head + size > WHOLE_BYTES_MAX) return 0;
    PyObject *copy = PyBytes_FromStringAndSize(NULL, head + size);
    if (!copy) return -1;
    char *to = mempcpy(PyBytes_AS_STRING(copy), &(Whole){*area, rest.size}, sizeof(Whole));
    memcpy(mempcpy(to, rest.data, rest.size), out->data + start, size);
    PyObject **oldest = &wholes->answers[wholes->written++ % WHOLES_MAX];
    Py_XSETREF(*oldest, copy);
    return 0;
}

static int run_kernel(Mesh *mesh, int view, const Span *body, Output *out, uint64_t *area) {
    if (view > LAYOUT || body->size < sizeof(QuestionBody)) return malformed();
    if (!mesh->table) {
        Py_XSETREF(mesh->table_owner, attribute(mesh->pieces, NAME("table")));
        if (!mesh->table_owner || !(mesh->table = table_of(mesh->table_owner))) return -1;
    }
    if (misses(mesh, view, body)) return 0;
    Question question;
    if (question_open(&question, body->data, body->size)) return -1;
    int status = view > WINDOW && holds_all(mesh->table, &question)
                     ? answer_whole((Object *)mesh, view, &question, body, out, area)
                     : KERNELS[view](mesh, &question, out, area);
    scratch_free(&question.scratch);
    return status;
}

static int refuse_size(const char *what, size_t size, Py_ssize_t limit) {
    PyObject *errors = PyImport_ImportModule("livesteer.model.errors");
    PyObject *type = errors ? PyObject_GetAttrString(errors, "BadRequest") : NULL;
    if (type) PyErr_Format(type, "%s would take %zu bytes, over the limit of %zd; ask for less", what, size, limit);
    Py_XDECREF(type);
    Py_XDECREF(errors);
    return -1;
}

/* Whether an answer of this size may follow so many bytes of others. */
static int check_size(const Batch *batch, size_t before, size_t size) {
    if (size > (size_t)batch->partial_bytes_max)
        return refuse_size("one node's answer", size, batch->partial_bytes_max);
    size += before;
    return size > (size_t)batch->bytes_max ? refuse_size("one node's answers", size, batch->bytes_max) : 0;
}

/* Takes over a tuple from Python: what the record holds, its area and its body. */
static int take_body(Batch *batch, PyObject *result, RecordHead *record) {
    Py_buffer body;
    long long area;
    int parsed = result && PyArg_ParseTuple(result, "bLy*", &record->holds, &area, &body);
    Py_XDECREF(result);
    if (!parsed) return -1;
    bool refused = record->holds != ERROR && check_size(batch, batch->out.size, body.len);
    int status = refused ? -1 : output_add(&batch->out, body.buf, body.len);
    record->area = area;
    PyBuffer_Release(&body);
    return status;
}

static int read_head(const char *data, size_t size, QuestionHead *head) {
    *head = size < sizeof *head ? (QuestionHead){0} : LOAD(QuestionHead, data);
    return head->size < sizeof *head + head->key_size || head->size > size ? malformed() : 0;
}

static int fill_record(Batch *batch, Mesh *mesh, int view, const Span *body, RecordHead *record);

/* Most of them miss most ranks, so those that find nothing leave no record. */
static int answer_several(Batch *batch, Mesh *mesh, const Span *questions) {
    Output *out = &batch->out;
    size_t first = out->size;
    QuestionHead head;
    if (!output_extend(out, sizeof(PartHead))) return -1;
    for (size_t at = 0; at < questions->size; at += head.size) {
        if (read_head(questions->data + at, questions->size - at, &head) || breathe(&batch->breath)) return -1;
        if (head.view == SEVERAL || head.key_size) return malformed();
        size_t start = out->size;
        RecordHead record = {0, head.number};
        Span body = {questions->data + at + sizeof head, head.size - sizeof head};
        if (!output_extend(out, sizeof record) || fill_record(batch, mesh, head.view, &body, &record)) return -1;
        record.size = out->size - start;
        memcpy(out->data + start, &record, sizeof record);
        if (record.holds == NOTHING && !record.area) out->size = start;
    }
    memcpy(out->data + first, &(PartHead){out->size - first, RECORDS}, sizeof(PartHead));
    if (out->size == first + sizeof(PartHead)) out->size = first;
    return 0;
}

static int fill_record(Batch *batch, Mesh *mesh, int view, const Span *body, RecordHead *record) {
    Output *out = &batch->out;
    size_t start = out->size;
    if (view == IN_PYTHON) {
        PyObject *result =
            PyObject_CallFunction(batch->in_python, "Oy#", mesh->pieces, body->data, (Py_ssize_t)body->size);
        return take_body(batch, result, record);
    }
    uint64_t area = 0;
    if (view == SEVERAL ? answer_several(batch, mesh, body) : run_kernel(mesh, view, body, out, &area)) return -1;
    record->area = area, record->holds = out->size > start ? PARTS : NOTHING;
    return check_size(batch, start, out->size - start);
}

/* Python decides whether the exception that is set ends the batch, or is only this question's error. */
static int record_failure(Batch *batch, RecordHead *record) {
    PyObject *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);
    PyObject *result = PyObject_CallOneArg(batch->failed, error);
    Py_XDECREF(type);
    Py_XDECREF(error);
    Py_XDECREF(traceback);
    return take_body(batch, result, record);
}

/* Time without the core is another process's, unless the answer may wait. A view in Python may, in an agent. So does a
 * reduction on a device, for the device and for threads that compile its kernel. */
static bool may_wait(const Batch *batch, const Mesh *mesh, int view) {
    if (view == IN_PYTHON) return !batch->in_rank;
    if (!mesh || (view != REDUCTION && view != SEVERAL)) return false;
    PyObject *summarise = attribute(mesh->pieces, NAME("summarise"));
    if (!summarise) return PyErr_Clear(), false;
    Py_DECREF(summarise);
    return summarise != Py_None;
}

static int answer_one(Batch *batch, const QuestionHead *head, const char *key) {
    Output *out = &batch->out;
    Mesh *mesh = find_object(batch, key, head->key_size);
    if (mesh && mesh->pieces == Py_None) return 0;
    size_t start = out->size;
    RecordHead record = {sizeof record, head->number};
    Span body = {key + head->key_size, head->size - sizeof *head - head->key_size};
    if (mesh && misses(mesh, head->view, &body)) return output_add(out, &record, sizeof record);
    /* The CPU clock takes a system call, so one reading ends a kernel's time and begins the next one's. */
    bool waits = may_wait(batch, mesh, head->view), chained = !waits && batch->in_rank && batch->cpu_s;
    clockid_t clock = waits ? CLOCK_MONOTONIC : CLOCK_THREAD_CPUTIME_ID;
    double began_s = chained ? batch->cpu_s : read_s(clock);
    if (!output_extend(out, sizeof record)) return -1;
    if (!mesh || fill_record(batch, mesh, head->view, &body, &record)) {
        out->size = start + sizeof record;
        if (record_failure(batch, &record)) return -1;
    }
    double ended_s = read_s(clock);
    batch->cpu_s = waits ? 0 : ended_s;
    record.size = out->size - start, record.cost_s = ended_s - began_s;
    if (waits) batch->waited_s += record.cost_s;
    memcpy(out->data + start, &record, sizeof record);
    return 0;
}

static double spent_s(const Batch *batch) { return read_s(CLOCK_THREAD_CPUTIME_ID) + batch->waited_s; }

/* Adds the questions' records to `batch->out`. */
int batch_answer(Batch *batch, const char *data, size_t size) {
    for (size_t at = 0; at < size;) {
        QuestionHead head;
        if (read_head(data + at, size - at, &head)) return -1;
        if (batch->in_rank && batch->asked >= 2 * batch->lap.asked)
            batch->last_lap = batch->lap, batch->lap = (struct Lap){batch->asked, spent_s(batch)};
        batch->asked++;
        if ((at && breathe(&batch->breath)) || answer_one(batch, &head, data + at + sizeof head)) return -1;
        at += head.size;
    }
    return 0;
}

/* The part of a rank's time that grows with the number of questions. The first ones fetch arrays and warm the caches for
 * all, so it goes by at least the last half. Of a lone question, half is taken to be that. */
double batch_marginal_s(const Batch *batch) {
    if (!batch->asked) return 0;
    struct Lap from = batch->last_lap.asked ? batch->last_lap : batch->lap;
    double each_s = (spent_s(batch) - from.at_s) / (batch->asked - from.asked);
    return from.asked ? each_s * batch->asked : each_s / 2;
}

void batch_close(Batch *batch) {
    for (Object *it = batch->objects; it; it = it->next) wholes_clear(&it->reductions), mesh_close(&it->mesh);
    scratch_free(&batch->scratch);
}

/* Returns the answers, or only their size if they fitted in `into`. */
PyObject *py_answer(PyObject *module, PyObject *args) {
    Batch batch = {0};
    Py_buffer questions, room = {0};
    PyObject *into, *result = NULL;
    if (!PyArg_ParseTuple(args, "y*OOOOnnO", &questions, &batch.pieces_of, &batch.in_python, &batch.failed,
                          &batch.breath.pause, &batch.partial_bytes_max, &batch.bytes_max, &into))
        return NULL;
    if (batch.breath.pause != Py_None) batch.breath.due_at = read_s(CLOCK_MONOTONIC) + BREATH_S;
    if (into == Py_None || !PyObject_GetBuffer(into, &room, PyBUF_WRITABLE)) {
        batch.out = (Output){room.buf, 0, room.len}, batch.in_rank = into != Py_None;
        bool fitted = !batch_answer(&batch, questions.buf, questions.len) && room.obj && !batch.out.owner;
        result = fitted ? PyLong_FromSize_t(batch.out.size) : output_finish(&batch.out);
    }
    batch_close(&batch);
    PyBuffer_Release(&questions), PyBuffer_Release(&room);
    return result;
}
