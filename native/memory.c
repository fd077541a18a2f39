/* Buffers, errors and plain copies. */
#include "kernels.h"

#ifdef __SSE2__
#include <immintrin.h>
#endif

#define OUTPUT_BYTES_MIN 2048
#define LINE_BYTES 64
#define AHEAD_BYTES 4096
#define SMALL_BYTES_MAX 1024 /* that allocators find at once */
#define BLOCK_BYTES (96 << 10)
#define SPARES_MAX 4

/* Makes room for `size` more bytes. */
int output_grow(Output *out, size_t size) {
    if (size > PY_SSIZE_T_MAX / 4 - out->size) return PyErr_NoMemory(), -1;
    size_t room = most(OUTPUT_BYTES_MIN, 2 * out->size + size);
    PyObject *owner = PyBytes_FromStringAndSize(NULL, room);
    if (!owner) return -1;
    if (out->size) memcpy(PyBytes_AS_STRING(owner), out->data, out->size);
    Py_XSETREF(out->owner, owner);
    out->data = PyBytes_AS_STRING(owner), out->room = room;
    return 0;
}

/* Gives up the bytes, or discards them if an exception is set. */
PyObject *output_finish(Output *out) {
    if (PyErr_Occurred()) {
        Py_CLEAR(out->owner);
        return NULL;
    }
    if (!out->owner) return PyBytes_FromStringAndSize(out->data, out->size);
    return _PyBytes_Resize(&out->owner, out->size) ? NULL : out->owner;
}

/* With cold caches, malloc's search for a large piece takes microseconds. So those come from blocks that are used
 * again, and each question finds the last one's lines in the cache. The interpreter's lock guards the spare ones. */
static Scratch *spares[SPARES_MAX];
static int spare_count;

void *scratch_take(Scratch **scratch, size_t count, size_t size) {
    if (count >= PY_SSIZE_T_MAX / 2 / size) return PyErr_NoMemory();
    size_t bytes = (count * size + sizeof(max_align_t) - 1) / sizeof(max_align_t) * sizeof(max_align_t);
    Scratch *block = *scratch;
    if (!block || bytes > block->room - block->used) {
        size_t room = (spare_count || bytes > SMALL_BYTES_MAX) && bytes < BLOCK_BYTES ? BLOCK_BYTES : bytes;
        block = room == BLOCK_BYTES && spare_count ? spares[--spare_count] : PyMem_Malloc(sizeof *block + room);
        if (!block) return PyErr_NoMemory();
        block->next = *scratch, block->used = 0, block->room = room;
        *scratch = block;
    }
    block->used += bytes;
    return (char *)block->data + block->used - bytes;
}

void scratch_free(Scratch **scratch) {
    while (*scratch) {
        Scratch *block = *scratch;
        *scratch = block->next;
        if (block->room == BLOCK_BYTES && spare_count < SPARES_MAX)
            spares[spare_count++] = block;
        else
            PyMem_Free(block);
    }
}

/* Raises livesteer.UsageError. The format is that of PyUnicode_FromFormat. */
int usage_error(const char *format, ...) {
    PyErr_Clear();
    PyObject *errors = PyImport_ImportModule("livesteer.model.errors");
    PyObject *type = errors ? PyObject_GetAttrString(errors, "UsageError") : NULL;
    if (type) {
        va_list args;
        va_start(args, format);
        PyErr_FormatV(type, format, args);
        va_end(args);
    }
    Py_XDECREF(type);
    Py_XDECREF(errors);
    return -1;
}

int malformed(void) {
    PyErr_SetString(PyExc_ValueError, "a question or an answer is malformed");
    return -1;
}

int buffers_open(Buffers *buffers, PyObject *sequence) {
    *buffers = (Buffers){0};
    PyObject *items = PySequence_Tuple(sequence);
    if (!items) return -1;
    size_t count = PyTuple_GET_SIZE(items);
    buffers->views = PyMem_Malloc(count * (sizeof(Py_buffer) + sizeof(Span)));
    buffers->spans = (Span *)(buffers->views + count);
    if (!buffers->views) PyErr_NoMemory();
    for (; buffers->views && buffers->count < count; buffers->count++) {
        Py_buffer *view = &buffers->views[buffers->count];
        if (PyObject_GetBuffer(PyTuple_GET_ITEM(items, buffers->count), view, PyBUF_SIMPLE)) break;
        buffers->spans[buffers->count] = (Span){view->buf, view->len};
        buffers->size += view->len;
    }
    Py_DECREF(items);
    if (!PyErr_Occurred()) return 0;
    buffers_close(buffers);
    return -1;
}

void buffers_close(Buffers *buffers) {
    while (buffers->count) PyBuffer_Release(&buffers->views[--buffers->count]);
    PyMem_Free(buffers->views);
    buffers->views = NULL;
}

#ifdef __SSE2__
#define STREAM_LINES(Vector, load, store)                                                                              \
    for (size_t line = 0; line < size; line += LINE_BYTES) {                                                           \
        _mm_prefetch(from + line + AHEAD_BYTES, _MM_HINT_T1); /* The processor's own stops at each page's end. */      \
        for (size_t at = line; at < line + LINE_BYTES; at += sizeof(Vector))                                           \
            store((Vector *)(to + at), load((const Vector *)(from + at)));                                             \
    }

__attribute__((target("avx2"))) static void stream_wide_lines(char *to, const char *from, size_t size) {
    STREAM_LINES(__m256i, _mm256_loadu_si256, _mm256_stream_si256)
}

static void stream_lines(char *to, const char *from, size_t size) {
    if (__builtin_cpu_supports("avx2")) return stream_wide_lines(to, from, size); /* a seventh quicker */
    STREAM_LINES(__m128i, _mm_loadu_si128, _mm_stream_si128)
}
#endif

/* An ordinary store first reads the line that it will overwrite, and then keeps it in place of one of the solver's. */
static void stream(char *to, const char *from, size_t size) {
#ifdef __SSE2__
    size_t first = least(-(uintptr_t)to % LINE_BYTES, size), end = size - (size - first) % LINE_BYTES;
    memcpy(to, from, first);
    stream_lines(to + first, from + first, end - first);
    to += end, from += end, size -= end;
#endif
    memcpy(to, from, size);
}

/* Even on x86, streamed stores keep no order with others, such as those of generations and headers. */
static void order_stores(void) {
#ifdef __SSE2__
    _mm_mfence();
#else
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
#endif
}

/* The store and the loads are ordered, so of two ranks that arrive together at least one sees the other's mark. */
bool arrive(int64_t *marks, int64_t places, int64_t place, int64_t count) {
    __atomic_store_n(&marks[place], count, __ATOMIC_SEQ_CST);
    for (int64_t at = 0; at < most(places, 1); at++)
        if (__atomic_load_n(&marks[at], __ATOMIC_SEQ_CST) < count) return false;
    return true;
}

PyObject *py_arrive(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (given != 4) return PyErr_Format(PyExc_TypeError, "arrive(memoryview, int, int, int)");
    Py_buffer marks;
    long places = PyLong_AsLong(args[1]), place = PyLong_AsLong(args[2]), count = PyLong_AsLong(args[3]);
    if (PyErr_Occurred() || PyObject_GetBuffer(args[0], &marks, PyBUF_WRITABLE)) return NULL;
    int64_t *mark = marks.buf, room = (uintptr_t)mark % 8 ? 0 : marks.len / 8;
    bool fits = 0 <= place && place < room && places <= room, last = fits && arrive(mark, places, place, count);
    PyBuffer_Release(&marks);
    return fits ? Py_NewRef(last ? Py_True : Py_False) : PyErr_Format(PyExc_ValueError, "there is no such mark");
}

/* False if one of the rows is not there. */
static bool stream_rows(char *to, const Py_buffer *from, Py_ssize_t size, const Py_buffer *rows) {
    for (Py_ssize_t at = 0; at < rows->len / 8; at++) {
        int64_t row = LOAD(int64_t, (const char *)rows->buf + 8 * at);
        if (row < 0 || row >= from->shape[0]) return false;
        stream(to + at * size, (const char *)from->buf + row * size, size);
    }
    return true;
}

PyObject *py_stream(PyObject *module, PyObject *args) {
    PyObject *target, *source, *given = NULL;
    Py_buffer to = {0}, from = {0}, rows = {0};
    if (!PyArg_ParseTuple(args, "OO|O", &target, &source, &given)) return NULL;
    if (!PyObject_GetBuffer(target, &to, PyBUF_ANY_CONTIGUOUS | PyBUF_WRITABLE) &&
        !PyObject_GetBuffer(source, &from, given ? PyBUF_C_CONTIGUOUS : PyBUF_ANY_CONTIGUOUS) &&
        !(given && PyObject_GetBuffer(given, &rows, PyBUF_SIMPLE))) {
        Py_ssize_t size = given && from.ndim ? from.len / most(from.shape[0], 1) : 0;
        order_stores();
        if (given ? !size || to.len != rows.len / 8 * size : to.len != from.len)
            PyErr_SetString(PyExc_ValueError, "the arrays must be of one size");
        else if (!given) stream(to.buf, from.buf, to.len);
        else if (!stream_rows(to.buf, &from, size, &rows)) PyErr_SetString(PyExc_IndexError, "there is no such row");
        order_stores();
    }
    PyBuffer_Release(&to), PyBuffer_Release(&from), PyBuffer_Release(&rows);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

typedef uint64_t Words __attribute__((vector_size(32)));

/* Each word is mixed with its place by a function that has an inverse, so a change to one word always shows. */
FOR_EACH_CPU static uint64_t digest_bytes(const char *from, size_t size, uint64_t place) {
    const uint64_t odd = 0x9e3779b97f4a7c15;
    Words sums = {0}, places = ((Words){0, 8, 16, 24} + place) * odd, words;
    for (size_t at = 0; at < size; at += sizeof words, places += sizeof words * odd) {
        __builtin_prefetch(from + at + AHEAD_BYTES, 0, 2);
        if (size - at >= sizeof words) {
            memcpy(&words, from + at, sizeof words);
        } else {
            char last[sizeof words] = {0};
            memcpy(&words, memcpy(last, from + at, size - at), sizeof words);
        }
        words += places;
        words = (words ^ words >> 32) * odd;
        sums += words ^ words >> 29;
    }
    return sums[0] + sums[1] + sums[2] + sums[3];
}

/* A digest goes with the copy page by page, so that memory is read once. */
static uint64_t stream_run(char *to, const char *from, size_t first, size_t end, bool digests) {
    uint64_t sum = 0;
    for (size_t at = first, next; at < end; at = next) {
        next = digests ? least(at - at % AHEAD_BYTES + AHEAD_BYTES, end) : end;
        if (digests) sum += digest_bytes(from + at, next - at, at);
        if (to) stream(to + at, from + at, next - at);
    }
    return sum;
}

PyObject *py_stream_owned(PyObject *module, PyObject *args) {
    PyObject *target, *source;
    Py_buffer to = {0}, from = {0}, owned;
    int digests;
    uint64_t sum = 0;
    if (!PyArg_ParseTuple(args, "OOy*p", &target, &source, &owned, &digests)) return NULL;
    if ((target == Py_None || !PyObject_GetBuffer(target, &to, PyBUF_ANY_CONTIGUOUS | PyBUF_WRITABLE)) &&
        !PyObject_GetBuffer(source, &from, owned.len ? PyBUF_C_CONTIGUOUS : PyBUF_ANY_CONTIGUOUS)) {
        const char *flags = owned.len ? owned.buf : "\1";
        Py_ssize_t rows = most(owned.len, 1), size = from.len / rows;
        bool fits = (!to.obj || to.len == from.len) && (!owned.len || (from.ndim && from.shape[0] == rows));
        if (!fits) PyErr_SetString(PyExc_ValueError, "the arrays must be of one size, with a flag for each row");
        order_stores();
        for (Py_ssize_t first = 0, end; fits && first < rows; first = end + 1) {
            for (end = first; end < rows && flags[end];) end++;
            sum += stream_run(to.buf, from.buf, first * size, end * size, digests);
        }
        order_stores();
    }
    PyBuffer_Release(&to), PyBuffer_Release(&from), PyBuffer_Release(&owned);
    return PyErr_Occurred() ? NULL : PyLong_FromUnsignedLongLong(sum);
}

PyObject *py_spans(PyObject *module, PyObject *arrays) {
    Output out = {0};
    PyObject *items = PySequence_Tuple(arrays);
    for (Py_ssize_t at = 0; items && at < PyTuple_GET_SIZE(items) && !PyErr_Occurred(); at++) {
        Py_buffer view;
        if (PyObject_GetBuffer(PyTuple_GET_ITEM(items, at), &view, PyBUF_STRIDES)) break;
        int64_t span[2] = {(intptr_t)view.buf, (intptr_t)view.buf + view.itemsize};
        for (int axis = 0; axis < view.ndim; axis++)
            span[view.strides[axis] > 0] += (view.shape[axis] - 1) * view.strides[axis];
        if (view.len) output_add(&out, span, sizeof span);
        PyBuffer_Release(&view);
    }
    Py_XDECREF(items);
    return output_finish(&out);
}
