/* The base of agent/fast_path.py's FastPath, which says when a step is usual and sets all of the members. */
#include "calls.h"
#include "lane.h"
#include "sums.h"

#include <endian.h>
#include <sys/socket.h>

#define NEWCOMER '+'              /* as in frames/folder.py */
enum { BOUNDARY = -1, PERSISTENT = -2 }; /* as in wire/tree.py */
enum { AHEAD_MAX = 8, AHEAD_BYTES_MAX = 1 << 20 }; /* as in agent/ranks.py */
#define HOLES 11
#define LOT_BYTES (256 << 10) /* So many stay in the core's cache while they are copied, sealed and sent. */

typedef struct {
    PyObject ob_base;
    PyObject *time, *link, *decode, *batch_type, *inbox, *rings; /* for the way down */
    double stages_until;
    long long attempt;
    char is_short, is_between_messages;
    PyObject *rung, *outboxes, *template, *is_closing, *unsent_bytes, *between_lots; /* for the way up */
    double sends_until;
    long long bytes_max, boundaries, plain_socket;
    PyObject *clocks, *record, *words_by_core, *table; /* for the charge */
    double share;
    PyObject *watched;
    Output seen; /* of Word */
} Rounds;

typedef struct {
    const int64_t *at;
    int64_t value;
} Word;

/* Takes over a new reference, or NULL. The caller looks for an exception afterwards. */
static double float_of(PyObject *object) {
    double number = object ? PyFloat_AsDouble(object) : NAN;
    Py_XDECREF(object);
    return number;
}

static double called(PyObject *function) { return PyErr_Occurred() ? NAN : float_of(PyObject_CallNoArgs(function)); }

static double member(PyObject *object, PyObject *name) {
    return PyErr_Occurred() ? NAN : float_of(attribute(object, name));
}

/* Takes over `value`. */
static void set_member(PyObject *object, PyObject *name, PyObject *value) {
    if (!PyErr_Occurred()) PyObject_SetAttr(object, name, value);
    Py_XDECREF(value);
}

static void add_to_member(PyObject *object, PyObject *name, size_t count) {
    double before = member(object, name);
    if (!PyErr_Occurred()) set_member(object, name, PyLong_FromLongLong((long long)before + count));
}

static const Py_buffer *buffer_of(PyObject *view) {
    return view && PyMemoryView_Check(view) ? PyMemoryView_GET_BUFFER(view) : (malformed(), NULL);
}

/* ---- The way down ---- */

static bool stage_batch(Rounds *it, PyObject *batch) {
    if (!Py_IS_TYPE(batch, (PyTypeObject *)it->batch_type) || member(batch, NAME("serial")) != BOUNDARY ||
        member(batch, NAME("attempt")) != it->attempt || member(batch, NAME("short")) > it->is_short)
        return false;
    double gateway = member(batch, NAME("gateway")), number = member(batch, NAME("number"));
    double cost_s = member(batch, NAME("cost_s"));
    PyObject *questions = PyErr_Occurred() ? NULL : attribute(batch, NAME("questions"));
    const char *data = questions ? PyBytes_AsString(questions) : NULL;
    Ring *ring = data && buffer_of(it->rings) ? ring_of(buffer_of(it->rings), (int64_t)gateway) : NULL;
    if (ring) stage(ring, number, (Span){data, PyBytes_GET_SIZE(questions)}, cost_s);
    Py_XDECREF(questions);
    return ring;
}

/* Stages the batches with which these bytes begin, and returns how many bytes they take. */
static size_t stage_batches(Rounds *it, const char *data, size_t size) {
    double now = called(it->time);
    size_t at = 0, count = 0;
    for (uint32_t length; now < it->stages_until && size - at > sizeof length; at += sizeof length + length, count++) {
        if ((length = le32toh(LOAD(uint32_t, data + at))) > size - at - sizeof length) break;
        PyObject *encoded = PyMemoryView_FromMemory((char *)data + at + sizeof length, length, PyBUF_READ);
        PyObject *message = encoded ? PyObject_CallOneArg(it->decode, encoded) : NULL;
        bool is_staged = message && stage_batch(it, message);
        Py_XDECREF(message);
        Py_XDECREF(encoded);
        if (!is_staged) break;
    }
    PyErr_Clear(); /* The link meets the same fault, and knows what to do. */
    if (count) {
        set_member(it->link, NAME("heard_at"), PyFloat_FromDouble(now));
        add_to_member(it->link, NAME("received_bytes"), at);
        add_to_member(it->link, NAME("received_messages"), count);
    }
    return at;
}

static PyObject *receive(Rounds *it, const char *data, size_t size) {
    size_t at = it->is_between_messages && it->rings && it->rings != Py_None ? stage_batches(it, data, size) : 0;
    if (PyErr_Occurred()) return NULL;
    if (at && at == size) Py_RETURN_NONE;
    it->is_between_messages = false;
    PyObject *name = NAME("data_received"), *rest = name ? PyBytes_FromStringAndSize(data + at, size - at) : NULL;
    PyObject *link = Py_NewRef(it->link);
    if (rest) Py_XDECREF(PyObject_CallMethodOneArg(link, name, rest));
    Py_XDECREF(rest);
    it->is_between_messages = called(it->time) < it->stages_until && member(link, NAME("is_between_messages")) == 1;
    Py_DECREF(link);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *get_buffer(Rounds *it, PyObject *hint) { return buffer_of(it->inbox) ? Py_NewRef(it->inbox) : NULL; }

static PyObject *buffer_updated(Rounds *it, PyObject *given) {
    const Py_buffer *inbox = buffer_of(it->inbox);
    size_t size = inbox ? PyLong_AsSize_t(given) : 0;
    return PyErr_Occurred() ? NULL : receive(it, inbox->buf, least(size, inbox->len));
}

static PyObject *data_received(Rounds *it, PyObject *given) {
    Py_buffer data;
    if (PyObject_GetBuffer(given, &data, PyBUF_SIMPLE)) return NULL;
    PyObject *result = receive(it, data.buf, data.len);
    PyBuffer_Release(&data);
    return result;
}

/* ---- The way up ---- */

static PyObject *watch(Rounds *it, PyObject *views) {
    if (!PyTuple_Check(views)) return malformed(), NULL;
    Py_XSETREF(it->watched, Py_NewRef(views));
    it->seen.size = 0;
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(views); at++) {
        const Py_buffer *view = buffer_of(PyTuple_GET_ITEM(views, at));
        if (!view) return NULL;
        for (const int64_t *word = view->buf, *end = word + view->len / 8; word < end; word++)
            if (output_add(&it->seen, &(Word){word, OBSERVE(*word)}, sizeof(Word))) return NULL;
    }
    Py_RETURN_NONE;
}

static bool has_news(const Rounds *it) {
    bool differs = false;
    for (const Word *word = (const Word *)it->seen.data, *end = word + it->seen.size / sizeof *word; word < end; word++)
        differs |= OBSERVE(*word->at) != word->value;
    return differs;
}

INLINE const Py_buffer *outbox_at(const Rounds *it, Py_ssize_t place) {
    return PyMemoryView_GET_BUFFER(PyTuple_GET_ITEM(it->outboxes, place));
}

INLINE const Label *label_at(const Rounds *it, Py_ssize_t place, uint64_t turn) {
    const Outbox *box = outbox_at(it, place)->buf;
    return &box->labels[(box->taken + turn) % LABELS];
}

INLINE int64_t labels_left(const Rounds *it, Py_ssize_t place) {
    const Outbox *box = outbox_at(it, place)->buf;
    return OBSERVE(box->written) - box->taken;
}

/* How many labels every rank has left, if they are the same on all and can go as they are. Otherwise 0.
 * A rank that is ahead may have a few more, for whose steps the bell will ring again. */
static int64_t count_labels(const Rounds *it) {
    Py_ssize_t places = it->outboxes && PyTuple_Check(it->outboxes) ? PyTuple_GET_SIZE(it->outboxes) : 0;
    int64_t count = places ? LABELS : 0, bytes = 0;
    for (Py_ssize_t place = 0; place < places; place++) {
        const Py_buffer *memory = buffer_of(PyTuple_GET_ITEM(it->outboxes, place));
        if (!memory || (size_t)memory->len < sizeof(Outbox)) return 0;
        if ((count = least(count, labels_left(it, place))) <= 0) return 0;
    }
    for (Py_ssize_t place = 0; place < places; place++) {
        int64_t left = labels_left(it, place);
        for (int64_t turn = count; turn < left; turn++) {
            const Label *label = label_at(it, place, turn);
            if (turn - count >= AHEAD_MAX || label->step <= label_at(it, 0, count - 1)->step) return 0;
            if (label->end - label->start > AHEAD_BYTES_MAX) return 0;
        }
        for (int64_t turn = 0; turn < count; turn++) {
            const Label *label = label_at(it, place, turn);
            if (memcmp(label, label_at(it, 0, turn), offsetof(Label, start)) || label->gateway < 0 ||
                memcmp(&label->asked, &label->answered, sizeof(Batches)) || label->start < 0 ||
                label->start > label->end || label->end > outbox_at(it, place)->len)
                return 0;
            bytes += label->end - label->start;
        }
    }
    return bytes <= it->bytes_max ? count : 0;
}

/* A number in MessagePack, after its type. */
static int add_word(Output *out, uint8_t type, uint64_t bits) {
    struct PACKED {
        uint8_t type;
        uint64_t bits;
    } word = {type, htobe64(bits)};
    return output_add(out, &word, sizeof word);
}

/* The joined records as MessagePack's bytes. Returns as `join` does. */
static Py_ssize_t add_records(const Rounds *it, int64_t turn, Output *out, Output *loans) {
    Py_ssize_t count = PyTuple_GET_SIZE(it->outboxes), start = out->size + 5;
    Span answers[count];
    for (Py_ssize_t place = 0; place < count; place++) {
        const Label *label = label_at(it, place, turn);
        answers[place] = (Span){(const char *)outbox_at(it, place)->buf + label->start, label->end - label->start};
    }
    Py_ssize_t lent = output_add(out, "\xc6....", 5) ? -1 : join(answers, count, out, loans);
    if (lent >= 0) memcpy(out->data + start - 4, &(uint32_t){htobe32(out->size - start + lent)}, 4);
    return lent;
}

/* Fills the template's holes, which are in the order of the fields of wire/tree.py's Answers. */
static int add_message(const Rounds *it, int64_t turn, Output *out, Output *loans) {
    enum { RECORDS = 6, TIME = 8, AS_FLOAT = 0xcb, AS_INTEGER = 0xd3 };
    const Label label = *label_at(it, 0, turn);
    int64_t serial = label.asked.first < 0 ? PERSISTENT : BOUNDARY, time = LOAD(int64_t, &label.time);
    const int64_t words[HOLES] = {
        label.gateway, serial, label.asked.first, label.asked.last, label.answered.first, label.answered.last, 0,
        label.step,    time,   label.index,       label.ordinal};
    if (!PyTuple_Check(it->template) || PyTuple_GET_SIZE(it->template) != HOLES + 1) return malformed();
    if (!output_extend(out, 4)) return -1;
    Py_ssize_t start = out->size, lent = 0, size;
    for (int hole = 0; hole <= HOLES; hole++) {
        char *fixed;
        if (PyBytes_AsStringAndSize(PyTuple_GET_ITEM(it->template, hole), &fixed, &size)) return -1;
        if (output_add(out, fixed, size)) return -1;
        if (hole == RECORDS ? (lent = add_records(it, turn, out, loans)) < 0
                            : hole < HOLES && add_word(out, hole == TIME ? AS_FLOAT : AS_INTEGER, words[hole]))
            return -1;
    }
    memcpy(out->data + start - 4, &(uint32_t){htole32(out->size - start + lent)}, 4);
    return 0;
}

/* What the socket has not taken goes through the link, as copies, since the ranks will write over their answers. */
static void post_rest(const Rounds *it, const struct iovec *piece, size_t sent, size_t size) {
    for (size_t skipped = sent; sent < size && !PyErr_Occurred();) {
        size_t room = least(size - sent, LOT_BYTES);
        PyObject *lot = PyBytes_FromStringAndSize(NULL, room);
        if (!lot) break;
        for (size_t filled = 0, some; filled < room; filled += some, skipped += some) {
            for (; skipped >= piece->iov_len; piece++) skipped -= piece->iov_len;
            some = least(piece->iov_len - skipped, room - filled);
            memcpy(PyBytes_AS_STRING(lot) + filled, (char *)piece->iov_base + skipped, some);
        }
        Py_XDECREF(PyObject_CallMethod(it->link, "send_bytes", "N", lot));
        if ((sent += room) < size) called(it->between_lots);
    }
    if (!PyErr_Occurred()) return;
    PyObject *type, *error, *traceback; /* The peer would take later messages for the rest of this one. */
    PyErr_Fetch(&type, &error, &traceback);
    PyObject *transport = attribute(it->link, NAME("transport"));
    if (transport) Py_XDECREF(PyObject_CallMethod(transport, "abort", NULL));
    Py_XDECREF(transport);
    PyErr_Restore(type, error, traceback);
}

static void send_messages(const Rounds *it, const Output *out, const Output *loans, double now) {
    size_t count = 0, size = out->size, at = 0;
    struct iovec pieces[2 * loans->size / sizeof(Loan) + 1];
    for (const Loan *loan = (const Loan *)loans->data, *end = loan + loans->size / sizeof *loan; loan < end; loan++) {
        pieces[count++] = (struct iovec){out->data + at, loan->at - at};
        pieces[count++] = (struct iovec){(char *)loan->bytes.data, loan->bytes.size};
        at = loan->at, size += loan->bytes.size;
    }
    pieces[count++] = (struct iovec){out->data + at, out->size - at};
    ssize_t sent = 0;
    if (it->plain_socket >= 0) {
        struct msghdr message = {.msg_iov = pieces, .msg_iovlen = count};
        sent = most(sendmsg(it->plain_socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL), 0);
        set_member(it->link, NAME("sent_at"), PyFloat_FromDouble(now));
        add_to_member(it->link, NAME("sent_bytes"), sent);
    }
    post_rest(it, pieces, sent, size);
}

static int add_posted(const Rounds *it, Output *out, double now) {
    PyObject *posted = PyObject_CallMethod(it->link, "take_posted", "d", now);
    Buffers pieces = {0};
    int status = posted ? buffers_open(&pieces, posted) : -1;
    for (const Span *piece = pieces.spans; !status && piece < pieces.spans + pieces.count; piece++)
        status = output_add(out, piece->data, piece->size);
    buffers_close(&pieces);
    Py_XDECREF(posted);
    return status;
}

/* As agent/meter.py's `charge`, with the words of budget/cores.py. */
static void charge(const Rounds *it) {
    enum { ELSEWHERE, QUERIES };
    PyObject *name = NAME("cpu_s"), *before = PyDict_GetItem(it->record, name);
    double before_s = before ? PyFloat_AsDouble(before) : NAN, now_s = called(PyDict_GetItem(it->clocks, name));
    PyObject *now = PyFloat_FromDouble(now_s), *core = PyObject_CallNoArgs(PyDict_GetItem(it->clocks, NAME("core")));
    PyObject *word = core ? PyDict_GetItem(it->words_by_core, core) : NULL;
    const Py_buffer *table = buffer_of(it->table);
    size_t at = word ? PyLong_AsSize_t(word) : ELSEWHERE;
    if (!PyErr_Occurred() && !PyDict_SetItem(it->record, name, now) && before && at < table->len / sizeof(double)) {
        ((double *)table->buf)[at] += it->share * (now_s - before_s);
        ((double *)table->buf)[QUERIES] += it->share * (now_s - before_s);
    }
    Py_XDECREF(now);
    Py_XDECREF(core);
}

/* False if the boundary is not a usual one. A rank rings only once its words show all that its labels imply. */
static bool send_answers(Rounds *it, bool has_posted) {
    int64_t count = count_labels(it);
    double now = count ? called(it->time) : NAN;
    if (!(now < it->sends_until) || has_news(it) || called(it->is_closing) || called(it->unsent_bytes)) return false;
    char room[16 << 10];
    Loan usual[32];
    Output out = {room, 0, sizeof room}, loans = {(char *)usual, 0, sizeof usual};
    int status = has_posted || now >= member(it->link, NAME("rider_at")) ? add_posted(it, &out, now) : 0;
    for (int64_t turn = 0; !status && turn < count; turn++) status = add_message(it, turn, &out, &loans);
    if (!status) send_messages(it, &out, &loans, now);
    Py_XDECREF(out.owner);
    Py_XDECREF(loans.owner);
    it->boundaries += label_at(it, 0, 0)->asked.first >= 0;
    for (Py_ssize_t place = 0; place < PyTuple_GET_SIZE(it->outboxes); place++) {
        Outbox *box = outbox_at(it, place)->buf;
        SHOW(box->taken, box->taken + count);
    }
    add_to_member(it->link, NAME("sent_messages"), count);
    if (!PyErr_Occurred()) charge(it);
    return true;
}

static PyObject *has_usual_answers(Rounds *it, PyObject *unused) {
    bool has = count_labels(it);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(has);
}

static PyObject *send_now(Rounds *it, PyObject *unused) {
    bool is_done = send_answers(it, true);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(is_done);
}

static PyObject *hear(Rounds *it, PyObject *given) {
    char rings[4096];
    long bell = PyLong_AsLong(given);
    if (PyErr_Occurred()) return NULL;
    bool newcomer = memchr(rings, NEWCOMER, most(read(bell, rings, sizeof rings), 0));
    bool is_done = bell >= 0 && !newcomer && send_answers(it, false);
    if (PyErr_Occurred()) return NULL;
    return is_done ? Py_NewRef(Py_None) : PyObject_CallOneArg(it->rung, newcomer ? Py_True : Py_False);
}

#define OWN(name, type) {"_" #name, type, offsetof(Rounds, name)}

/* clang-format off */
static PyMemberDef members[] = {
    OWN(time, T_OBJECT), OWN(link, T_OBJECT), OWN(decode, T_OBJECT), OWN(batch_type, T_OBJECT), OWN(inbox, T_OBJECT),
    OWN(rings, T_OBJECT), OWN(stages_until, T_DOUBLE), OWN(attempt, T_LONGLONG), OWN(is_short, T_BYTE),
    OWN(is_between_messages, T_BOOL), OWN(rung, T_OBJECT), OWN(outboxes, T_OBJECT), OWN(template, T_OBJECT),
    OWN(is_closing, T_OBJECT), OWN(unsent_bytes, T_OBJECT), OWN(between_lots, T_OBJECT), OWN(sends_until, T_DOUBLE),
    OWN(bytes_max, T_LONGLONG),
    OWN(boundaries, T_LONGLONG), OWN(plain_socket, T_LONGLONG), OWN(clocks, T_OBJECT), OWN(record, T_OBJECT),
    OWN(words_by_core, T_OBJECT), OWN(table, T_OBJECT), OWN(share, T_DOUBLE),
    {"_views", T_OBJECT, offsetof(Rounds, watched), READONLY}, {NULL},
};
/* clang-format on */

#define FOR_OBJECTS(object, it)                                                                                        \
    for (const PyMemberDef *member = members; member->name; member++)                                                  \
        for (PyObject **object = (PyObject **)((char *)it + member->offset); object && member->type == T_OBJECT;       \
             object = NULL)

static int traverse(Rounds *it, visitproc visit, void *arg) {
    FOR_OBJECTS(object, it) Py_VISIT(*object);
    return 0;
}

static void release(Rounds *it) {
    PyObject_GC_UnTrack(it);
    FOR_OBJECTS(object, it) Py_CLEAR(*object);
    Py_XDECREF(it->seen.owner);
    Py_TYPE(it)->tp_free(it);
}

static PyTypeObject rounds_type = BASE(Rounds, members, METHOD(buffer_updated, METH_O), METHOD(data_received, METH_O),
    METHOD(get_buffer, METH_O), METHOD(has_usual_answers, METH_NOARGS), METHOD(hear, METH_O),
    METHOD(send_now, METH_NOARGS), METHOD(watch, METH_O));

int add_fast_path_type(PyObject *module) { return PyModule_AddType(module, &rounds_type); }
