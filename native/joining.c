/* Puts the answers of many ranks or nodes into one buffer, with as few records and parts as will do. */
#include "kernels.h"

#define LOAN_BYTES_MIN 4096
#define KEPT_BYTES_MAX (1 << 20)
#define MISSES_MAX 4
#define RECORDS_USUAL 128 /* for which there is room on the stack */

typedef struct {
    Output *list; /* of Loan, or NULL if all is to be copied */
    size_t bytes;
} Loans;

/* The size of the part at `data`, which must lie within `size` bytes. */
Py_ssize_t part_size(const char *data, size_t size, uint32_t *type) {
    PartHead head = size < sizeof head ? (PartHead){0} : LOAD(PartHead, data);
    *type = head.type;
    return head.size < sizeof head || head.size > size ? malformed() : (Py_ssize_t)head.size;
}

static int add_or_lend(Output *out, Loans *loans, Span part) {
    if (!loans->list || part.size < LOAN_BYTES_MIN) return output_add(out, part.data, part.size);
    loans->bytes += part.size;
    return output_add(loans->list, &(Loan){out->size, part}, sizeof(Loan));
}

static int merge_records(const Span *answers, size_t count, Output *out) {
    size_t start = out->size;
    if (!output_extend(out, sizeof(PartHead)) || join(answers, count, out, NULL) < 0) return -1;
    memcpy(out->data + start, &(PartHead){out->size - start, RECORDS}, sizeof(PartHead));
    return 0;
}

/* Whether merging these lists of rows would drop none. */
static bool are_within_limit(const Span *lists, size_t count) {
    uint64_t rows = 0;
    for (const Span *it = lists; it < lists + count; it++) {
        if (it->size < sizeof(RowsHead)) return false;
        RowsHead head = LOAD(RowsHead, it->data);
        if ((rows += head.count) > (uint64_t)head.limit) return false;
    }
    return true;
}

/* As `merge_rows`. A region that holds a whole node brings the same lists until the next regrid, so the longest of the
 * last few merges is kept, after its lists. */
static int merge_rows_again(const Span *lists, size_t count, Output *out) {
    static Output kept;
    static size_t lists_size, misses;
    size_t size = 0, start = out->size;
    bool is_same = true;
    for (const Span *it = lists; it < lists + count; size += it++->size)
        is_same = is_same && size + it->size <= lists_size && !memcmp(kept.data + size, it->data, it->size);
    if (is_same && size == lists_size) return misses = 0, output_add(out, kept.data + size, kept.size - size);
    if (merge_rows(lists, count, out)) return -1;
    if (size > KEPT_BYTES_MAX || (size < lists_size - lists_size / 8 && ++misses < MISSES_MAX)) return 0;
    kept.size = lists_size = misses = 0;
    for (const Span *it = lists; it < lists + count; it++)
        if (output_add(&kept, it->data, it->size)) return -1;
    if (output_add(&kept, out->data + start, out->size - start)) return -1;
    lists_size = size;
    return 0;
}

/* Adds the parts of one question. Tallies, rows and records each become one, and of equal parts one is kept.
 * On the way up, rows are merged only if that drops some. */
static int condense(const Span *bodies, size_t count, Output *out, Loans *loans, bool is_last) {
    Tally tally = tally_blank();
    Output rows = {0}, records = {0};
    size_t tallies = 0, alike = 0;
    int status = 0;
    for (const Span *body = bodies; !status && body < bodies + count; body++)
        for (Py_ssize_t at = 0, size; !status && at < (Py_ssize_t)body->size; at += size) {
            uint32_t type;
            const char *part = body->data + at;
            if ((size = part_size(part, body->size - at, &type)) < 0 || (type == TALLY && size != sizeof tally)) {
                status = malformed();
            } else if (type == TALLY) {
                Tally other = LOAD(Tally, part);
                tally_merge(&tally, &other), tallies++;
            } else if (type == ROWS) {
                status = output_add(&rows, &(Span){part, size}, sizeof(Span));
            } else if (type == RECORDS) {
                status = output_add(&records, &(Span){part + sizeof(PartHead), size - sizeof(PartHead)}, sizeof(Span));
            } else if (type != SAME || !alike++) {
                status = add_or_lend(out, loans, (Span){part, size});
            }
        }
    const Span *lists = (const Span *)rows.data;
    if (!status && tallies) status = output_add(out, &tally, sizeof tally);
    size_t listed = rows.size / sizeof *lists;
    bool merges = listed > 1 && (is_last || !are_within_limit(lists, listed));
    for (size_t at = 0; !status && !merges && at < listed; at++)
        status = output_add(out, lists[at].data, lists[at].size);
    if (!status && merges) status = (is_last ? merge_rows : merge_rows_again)(lists, listed, out);
    if (!status && records.size) status = merge_records((Span *)records.data, records.size / sizeof(Span), out);
    Py_XDECREF(records.owner);
    Py_XDECREF(rows.owner);
    return status;
}

PyObject *py_condense(PyObject *module, PyObject *bodies) {
    Buffers buffers;
    Output out = {0};
    if (buffers_open(&buffers, bodies)) return NULL;
    condense(buffers.spans, buffers.count, &out, &(Loans){0}, true);
    buffers_close(&buffers);
    return output_finish(&out);
}

typedef struct {
    RecordHead head;
    Span body;
    size_t turn;
} Record;

static int by_number(const void *first, const void *second) {
    const Record *a = first, *b = second;
    return a->head.number != b->head.number ? (a->head.number > b->head.number ? 1 : -1) : a->turn > b->turn ? 1 : -1;
}

static int read_record(const Span *answers, size_t at, Record *record) {
    RecordHead head = answers->size - at < sizeof head ? (RecordHead){0} : LOAD(RecordHead, answers->data + at);
    *record = (Record){head, {answers->data + at + sizeof head, head.size - sizeof head}};
    return head.size < sizeof head || head.size > answers->size - at ? malformed() : 0;
}

/* Most questions miss most ranks. Their records come in one order, so those that add nothing are easily left out. */
static int list_records(const Span *answers, size_t count, Output *records) {
    Record record;
    for (const Span *it = answers; it < answers + count; it++)
        for (size_t at = 0, place = 0; at < it->size; at += record.head.size, place += sizeof record) {
            if (read_record(it, at, &record)) return -1;
            bool is_blank = record.head.holds == NOTHING && !record.head.area && !record.head.cost_s;
            const Record *earlier = place < records->size ? (const Record *)(records->data + place) : NULL;
            if (is_blank && earlier && earlier->head.number == record.head.number) continue;
            record.turn = records->size;
            if (output_add(records, &record, sizeof record)) return -1;
        }
    return 0;
}

static int add_record(Output *out, RecordHead head, const Span *body) {
    head.size = sizeof head + body->size;
    return output_add(out, &head, sizeof head) || output_add(out, body->data, body->size) ? -1 : 0;
}

/* `bodies` is room for one of each record. */
static int join_question(const Record *records, size_t count, Span *bodies, Output *out, Loans *loans) {
    RecordHead head = {.number = records->head.number};
    size_t parts = 0, values = 0;
    for (const Record *it = records; it < records + count; it++) {
        if (it->head.holds == ERROR) return add_record(out, it->head, &it->body);
        head.area += it->head.area, head.cost_s = fmaxf(head.cost_s, it->head.cost_s);
        if (it->head.holds == PARTS) bodies[parts++] = it->body;
    }
    for (const Record *it = records; it < records + count; it++) {
        if (it->head.holds != VALUE) continue;
        head.holds = VALUE, values++;
        if (add_record(out, head, &it->body)) return -1;
        head.area = 0;
    }
    if (values && !parts) return 0;
    size_t start = out->size, before = start + loans->bytes;
    if (!output_extend(out, sizeof head) || condense(bodies, parts, out, loans, false)) return -1;
    size_t size = out->size + loans->bytes - before;
    if (size > UINT32_MAX) return malformed();
    head.holds = parts ? PARTS : NOTHING, head.size = size;
    memcpy(out->data + start, &head, sizeof head);
    return 0;
}

Py_ssize_t join(const Span *answers, size_t sources, Output *out, Output *list) {
    Record usual[RECORDS_USUAL];
    Output listed = {(char *)usual, 0, sizeof usual};
    Loans loans = {list};
    int status = list_records(answers, sources, &listed);
    size_t count = listed.size / sizeof(Record);
    Span *bodies = status ? NULL : (Span *)output_extend(&listed, count * sizeof(Span));
    Record *records = (Record *)listed.data;
    if (bodies) qsort(records, count, sizeof *records, by_number);
    for (size_t first = 0, end = 0; bodies && !status && first < count; first = end) {
        while (end < count && records[end].head.number == records[first].head.number) end++;
        status = join_question(records + first, end - first, bodies, out, &loans);
    }
    Py_XDECREF(listed.owner);
    return !bodies || status ? -1 : (Py_ssize_t)loans.bytes;
}

PyObject *py_join(PyObject *module, PyObject *answers) {
    Buffers buffers;
    Output out = {0};
    if (buffers_open(&buffers, answers)) return NULL;
    if (!output_grow(&out, buffers.size + 256)) /* so that it seldom has to move */
        join(buffers.spans, buffers.count, &out, NULL);
    buffers_close(&buffers);
    return output_finish(&out);
}

/* `data` is a memoryview of the buffer that begins at `start`, and holds the record. */
static int add_answer(PyObject *found, PyObject *make, PyObject *data, const char *start, const Record *record) {
    const RecordHead *head = &record->head;
    Py_ssize_t first = record->body.data - start, size = record->body.size;
    PyObject *error = PyUnicode_DecodeUTF8(record->body.data, head->holds == ERROR ? size : 0, "replace");
    PyObject *partials =
        head->holds > ERROR ? Py_BuildValue("[N]", PySequence_GetSlice(data, first, first + size)) : PyList_New(0);
    PyObject *answer = PyObject_CallFunction(make, "LNdnN", (long long)head->area, error, head->cost_s, size, partials);
    PyObject *number = answer ? PyLong_FromLongLong(head->number) : NULL;
    PyObject *earlier = number ? PyDict_SetDefault(found, number, answer) : NULL;
    if (earlier && earlier != answer) Py_XDECREF(PyObject_CallMethod(earlier, "add", "O", answer));
    Py_XDECREF(number);
    Py_XDECREF(answer);
    return PyErr_Occurred() ? -1 : 0;
}

PyObject *py_split(PyObject *module, PyObject *args) {
    PyObject *answers, *make;
    Buffers buffers;
    if (!PyArg_ParseTuple(args, "OO", &answers, &make) || buffers_open(&buffers, answers)) return NULL;
    PyObject *found = PyDict_New();
    for (size_t number = 0; found && number < buffers.count; number++) {
        PyObject *data = PyMemoryView_FromObject(buffers.views[number].obj);
        const Span *span = &buffers.spans[number];
        Record record;
        for (size_t at = 0; data && at < span->size; at += record.head.size)
            if (read_record(span, at, &record) || add_answer(found, make, data, span->data, &record)) break;
        Py_XDECREF(data);
        if (PyErr_Occurred()) Py_CLEAR(found);
    }
    buffers_close(&buffers);
    return found;
}
