/* Packs entries into a ballot's words, and unpacks them. rank/boundary/carry.py describes the layout. */
#include "kernels.h"

#define BYTES 7
#define HASH_BYTES 6
#define TOP (0x40ull << 56) /* with this highest byte, any seven others make a positive, normal float */

enum { SIZE, LEAST, MOST, HEAD };

/* Returns how many words it took, which is 0 if it can't ride. */
static Py_ssize_t pack(double *words, Py_ssize_t room, PyObject *body, PyObject *hash, const Py_buffer *barred) {
    if (!PyBytes_Check(body) || !PyBytes_Check(hash) || PyBytes_GET_SIZE(hash) < HASH_BYTES) return malformed();
    const char *data = PyBytes_AS_STRING(body);
    Py_ssize_t size = PyBytes_GET_SIZE(body), count = (size + BYTES - 1) / BYTES;
    if (HEAD + count > room || memmem(data, size, barred->buf, barred->len)) return words[SIZE] = 0;
    int64_t digest = 0;
    memcpy(&digest, PyBytes_AS_STRING(hash), HASH_BYTES);
    words[SIZE] = size, words[LEAST] = digest, words[MOST] = -digest;
    for (Py_ssize_t at = 0; at < count; at++) {
        uint64_t word = TOP;
        memcpy(&word, data + BYTES * at, least(BYTES, size - BYTES * at));
        memcpy(words + HEAD + at, &word, sizeof word);
    }
    return HEAD + count;
}

PyObject *py_load_entries(PyObject *module, PyObject *args) {
    Py_buffer words, barred;
    PyObject *entries;
    Py_ssize_t next;
    if (!PyArg_ParseTuple(args, "w*Ony*", &words, &entries, &next, &barred)) return NULL;
    Py_ssize_t room = words.len / 8, end = PySequence_Size(entries);
    for (Py_ssize_t at = 0, taken = 1; taken > 0 && at < room && next < end; at += taken) {
        PyObject *entry = PySequence_GetItem(entries, next++);
        PyObject *body = entry ? attribute(entry, NAME("body")) : NULL;
        PyObject *hash = body ? attribute(entry, NAME("hash")) : NULL;
        taken = hash ? pack((double *)words.buf + at, room - at, body, hash, &barred) : -1;
        Py_XDECREF(entry), Py_XDECREF(body), Py_XDECREF(hash);
    }
    PyBuffer_Release(&words), PyBuffer_Release(&barred);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static int unpack(const double *words, Py_ssize_t room, PyObject *found) {
    while (room > HEAD && words[SIZE] >= 1 && words[SIZE] <= BYTES * (room - HEAD) && words[LEAST] == -words[MOST]) {
        Py_ssize_t size = words[SIZE], count = (size + BYTES - 1) / BYTES;
        PyObject *body = PyBytes_FromStringAndSize(NULL, size);
        if (!body) return -1;
        for (Py_ssize_t at = 0; at < count; at++)
            memcpy(PyBytes_AS_STRING(body) + BYTES * at, words + HEAD + at, least(BYTES, size - BYTES * at));
        PyObject *item = Py_BuildValue("Nd", body, words[LEAST]);
        int failed = !item || PyList_Append(found, item);
        Py_XDECREF(item);
        if (failed) return -1;
        words += HEAD + count, room -= HEAD + count;
    }
    return 0;
}

PyObject *py_unload_entries(PyObject *module, PyObject *args) {
    Py_buffer words;
    int wanted;
    if (!PyArg_ParseTuple(args, "w*p", &words, &wanted)) return NULL;
    PyObject *found = PyList_New(0);
    if (found && wanted && unpack(words.buf, words.len / 8, found)) Py_CLEAR(found);
    for (Py_ssize_t at = 0; at < words.len / 8; at++) ((double *)words.buf)[at] = INFINITY;
    PyBuffer_Release(&words);
    return found;
}
