/* A rank's side of the boundary lane: it takes the questions that are staged on the board, answers them into its
 * outbox, and labels the answers. With cold caches, those steps took Python 50 microseconds a boundary.
 */
#include "lane.h"

static const Batches NO_BATCHES = {1, 0};
static const int64_t MISSING = 1ll << 62; /* This bit of a batch's end says that the batch never came. */

static int64_t end_of(const Ring *ring, uint64_t number) { return OBSERVE(ring->ends[number % BATCHES]) & ~MISSING; }

static bool is_missing(const Ring *ring, uint64_t number) { return OBSERVE(ring->ends[number % BATCHES]) & MISSING; }

Ring *ring_of(const Py_buffer *rings, uint64_t gateway) {
    if (gateway >= rings->len / sizeof(Ring) || (uintptr_t)rings->buf % 8) return malformed(), NULL;
    return (Ring *)rings->buf + gateway;
}

/* For the agent. Whichever of these stores is its last, no rank misreads the ring, and another agent can carry on. */
void stage(Ring *ring, int64_t number, Span questions, double cost_s) {
    ring->admitted_ns += llround(1e9 * cost_s);
    if (number <= ring->last || questions.size > QUESTIONS_BYTES) return;
    int64_t start = ring->reserved;
    bool goes_on = ring->last && number - ring->last < BATCHES / 2 && start == end_of(ring, ring->last);
    while (goes_on && ring->last + 1 < number) {
        SHOW(ring->ends[(uint64_t)(ring->last + 1) % BATCHES], start | MISSING);
        SHOW(ring->last, ring->last + 1);
    }
    if (!goes_on) {
        SHOW(ring->last, 0);
        SHOW(ring->first, number);
        SHOW(ring->ends[(uint64_t)(number - 1) % BATCHES], start);
    }
    SHOW(ring->reserved, start + questions.size);
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    size_t at = (uint64_t)start % QUESTIONS_BYTES, fits = least(questions.size, QUESTIONS_BYTES - at);
    memcpy(ring->questions + at, questions.data, fits);
    memcpy(ring->questions, questions.data + fits, questions.size - fits);
    SHOW(ring->ends[(uint64_t)number % BATCHES], start + questions.size);
    SHOW(ring->last, number);
}

PyObject *py_stage(PyObject *module, PyObject *args) {
    Py_buffer rings, questions;
    long long gateway, number;
    double cost_s;
    if (!PyArg_ParseTuple(args, "w*LLy*d", &rings, &gateway, &number, &questions, &cost_s)) return NULL;
    Ring *ring = ring_of(&rings, gateway);
    if (ring) stage(ring, number, (Span){questions.buf, questions.len}, cost_s);
    PyBuffer_Release(&rings), PyBuffer_Release(&questions);
    return ring ? Py_NewRef(Py_None) : NULL;
}

/* Copies the questions of those batches that are here and follow any missing one, and narrows `batches` to them. */
static int read_staged(const Py_buffer *rings, uint64_t gateway, Batches *batches, Scratch **scratch, Span *questions) {
    *questions = (Span){"", 0};
    const Ring *ring = ring_of(rings, gateway);
    if (!ring) return -1;
    int64_t run = OBSERVE(ring->first);
    int64_t newest = OBSERVE(ring->last);
    Batches here = {most(batches->first, run), least(batches->last, newest)};
    for (int64_t number = here.last; number >= most(here.first, newest - BATCHES); number--)
        if (is_missing(ring, number)) here.first = number + 1;
    uint64_t start = end_of(ring, here.first - 1), size = end_of(ring, here.last) - start;
    *batches = NO_BATCHES;
    if (here.first > here.last || size > QUESTIONS_BYTES) return 0;
    char *copy = scratch_take(scratch, size, 1);
    if (!copy) return -1;
    size_t at = start % QUESTIONS_BYTES, fits = least(size, QUESTIONS_BYTES - at);
    memcpy(mempcpy(copy, ring->questions + at, fits), ring->questions, size - fits);
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    bool overwritten = OBSERVE(ring->reserved) - start > QUESTIONS_BYTES;
    bool lapped = OBSERVE(ring->last) - here.first >= BATCHES - 2;
    if (!overwritten && !lapped && OBSERVE(ring->first) == run) *batches = here, *questions = (Span){copy, size};
    return 0;
}

PyObject *py_staged(PyObject *module, PyObject *args) {
    Py_buffer rings;
    long long gateway;
    Batches batches;
    if (!PyArg_ParseTuple(args, "y*LLL", &rings, &gateway, &batches.first, &batches.last)) return NULL;
    Scratch *scratch = NULL;
    Span questions;
    PyObject *result = NULL;
    if (!read_staged(&rings, gateway, &batches, &scratch, &questions))
        result = Py_BuildValue("LLy#", batches.first, batches.last, questions.data, (Py_ssize_t)questions.size);
    scratch_free(&scratch);
    PyBuffer_Release(&rings);
    return result;
}

/* The last of these batches that can share a label with the first: they end before a gap that follows any that came. */
static int64_t end_of_run(const Ring *ring, Batches batches) {
    int64_t newest = OBSERVE(ring->last), first = most(most(batches.first, OBSERVE(ring->first)), newest - BATCHES);
    for (int64_t number = first; number < least(batches.last, newest); number++)
        if (is_missing(ring, number + 1) && !is_missing(ring, number)) return number;
    return batches.last;
}

/* Moves answers that have spilt into the outbox, which grows if need be. If it can't, the label claims no batch. */
static int move_in(const Output *spilt, PyObject *outbox, Py_buffer *memory, Label *label) {
    bool fits = label->end <= memory->len;
    PyObject *larger = fits ? Py_NewRef(Py_None) : PyObject_CallMethod(outbox, "grow", "L", (long long)label->end);
    Py_buffer view;
    int status = !larger ? -1 : larger == Py_None ? 0 : PyObject_GetBuffer(larger, &view, PyBUF_WRITABLE);
    if (!status && larger != Py_None) PyBuffer_Release(memory), *memory = view;
    Py_XDECREF(larger);
    if (label->end <= memory->len)
        memcpy((char *)memory->buf + label->start, spilt->data, spilt->size);
    else
        label->answered = NO_BATCHES, label->end = label->start;
    return status;
}

typedef struct {
    int64_t start, end; /* of free memory */
    int64_t top;        /* all is free from here on */
} Gap;

/* Where the next answers go. A rank that stays ahead of its node always has some untaken, so they go round. */
static Gap find_gap(const Outbox *head, uint64_t untaken, int64_t size) {
    int64_t first = sizeof *head, bottom = size;
    Gap gap = {untaken ? head->labels[(uint64_t)(head->written - 1) % LABELS].end : first, size, first};
    for (uint64_t back = 1; back <= untaken; back++) {
        const Label *it = &head->labels[(head->written - back) % LABELS];
        if (it->start >= gap.start && it->end > it->start) gap.end = least(gap.end, it->start);
        bottom = least(bottom, it->start), gap.top = most(gap.top, it->end);
    }
    return bottom - first > gap.top - bottom ? (Gap){first, bottom, gap.top} : gap;
}

/* The questions come from the board unless they are given. Does nothing if the agent has stopped taking answers. */
static int answer_gateway(Batch *batch, const Py_buffer *rings, PyObject *outbox, Py_buffer *memory, Label label,
                          Span questions) {
    if (memory->len < (Py_ssize_t)sizeof(Outbox) || (uintptr_t)memory->buf % 8) return malformed();
    Outbox *head = memory->buf;
    uint64_t written = head->written, untaken = written - OBSERVE(head->taken);
    if (untaken >= LABELS) return 0;
    SHOW(head->spent, written - untaken);
    __atomic_thread_fence(__ATOMIC_RELEASE);
    Gap gap = find_gap(head, untaken, memory->len);
    if (gap.start < (int64_t)sizeof *head || gap.start > gap.end || gap.top > memory->len) return malformed();
    Label rest = label;
    const Ring *ring = questions.data ? NULL : ring_of(rings, label.gateway);
    if (!questions.data && !ring) return -1;
    if (ring) label.asked.last = end_of_run(ring, label.asked);
    rest.asked.first = label.asked.last + 1;
    label.answered = label.asked;
    Scratch *copy = NULL; /* The next gateway's questions get the same memory, which is then in the cache. */
    if (!questions.data && read_staged(rings, label.gateway, &label.answered, &copy, &questions)) return -1;
    batch->out = (Output){(char *)memory->buf + gap.start, 0, gap.end - gap.start};
    int status = batch_answer(batch, questions.data, questions.size);
    scratch_free(&copy);
    label.start = batch->out.owner ? gap.top : gap.start;
    label.end = label.start + batch->out.size;
    if (!status && batch->out.owner) status = move_in(&batch->out, outbox, memory, &label), batch->cpu_s = 0;
    Py_CLEAR(batch->out.owner);
    if (status) return -1;
    head = memory->buf;
    head->labels[written % LABELS] = label;
    SHOW(head->written, written + 1);
    return label.asked.last < rest.asked.last ? answer_gateway(batch, rings, outbox, memory, rest, (Span){0}) : 0;
}

PyObject *py_answer_staged(PyObject *module, PyObject *args) {
    Batch batch = {.breath = {Py_None}, .in_rank = true};
    Py_buffer rings, memory;
    PyObject *outbox, *asked;
    Label label;
    if (!PyArg_ParseTuple(args, "y*Ow*O!(LdLL)OOOnn", &rings, &outbox, &memory, &PyList_Type, &asked, &label.step,
                          &label.time, &label.index, &label.ordinal, &batch.pieces_of, &batch.in_python, &batch.failed,
                          &batch.partial_bytes_max, &batch.bytes_max))
        return NULL;
    int status = 0;
    for (Py_ssize_t at = 0; !status && at < PyList_GET_SIZE(asked); at++) {
        PyObject *item = PyList_GET_ITEM(asked, at);
        const char *given = NULL;
        Py_ssize_t size = 0;
        bool parsed =
            PyArg_ParseTuple(item, "LLL|y#", &label.gateway, &label.asked.first, &label.asked.last, &given, &size);
        status = parsed ? answer_gateway(&batch, &rings, outbox, &memory, label, (Span){given, size}) : -1;
    }
    double marginal_s = batch_marginal_s(&batch);
    batch_close(&batch);
    PyBuffer_Release(&rings), PyBuffer_Release(&memory);
    return status ? NULL : PyFloat_FromDouble(marginal_s);
}
