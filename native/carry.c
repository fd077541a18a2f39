/* Small entries ride in the ballot, so that ranks which voted before an entry was staged can apply it all the same.
 *
 * Each rank that holds entries beyond the frontier writes them out in order, each from a whole word: its length, its short
 * hash, the negative of that, and its body. The other words are infinite. A minimum then leaves the longest of these
 * lists. An entry that can't ride has a length of 0, which ends the list, as do hashes that differ.
 */
#include "ledger.h"

#define BYTES 7
#define TOP (0x40ull << 56) /* with this highest byte, any seven others make a positive, normal float */

enum { SIZE, LEAST, MOST, HEAD };

void carry_write(double *words, Py_ssize_t room, Held *ledger, int64_t after) {
    for (int64_t index = most(after, ledger->applied) + 1; room > 0 && index <= ledger->have; index++) {
        PyObject *body = entry_part(ledger, index, NAME("body"));
        double digest = short_hash(hash_at(ledger, index));
        if (FAILED) return;
        Py_ssize_t size = PyBytes_GET_SIZE(body), count = (size + BYTES - 1) / BYTES;
        words[SIZE] = 0; /* The first notable word marks large arrays, which don't ride. */
        if (HEAD + count > room || mentions(body, PyTuple_GET_ITEM(ledger->notable, 0))) return;
        words[SIZE] = size, words[LEAST] = digest, words[MOST] = -digest;
        for (Py_ssize_t at = 0; at < count; at++) {
            uint64_t word = TOP;
            memcpy(&word, PyBytes_AS_STRING(body) + BYTES * at, least(BYTES, size - BYTES * at));
            memcpy(words + HEAD + at, &word, sizeof word);
        }
        words += HEAD + count, room -= HEAD + count;
    }
}

/* Holds those that this rank lacks. Returns the index of the last, which every rank finds alike. */
int64_t carry_take(const double *words, Py_ssize_t room, Held *ledger, int64_t after) {
    HELD digest = Py_XNewRef(hash_at(ledger, after));
    while (room > HEAD && words[SIZE] >= 1 && words[SIZE] <= BYTES * (room - HEAD) && words[LEAST] == -words[MOST]) {
        Py_ssize_t size = words[SIZE], count = (size + BYTES - 1) / BYTES;
        PyObject *own = ledger->applied <= after && after < ledger->have ? hash_at(ledger, after + 1) : NULL;
        if (own && short_hash(own) == words[LEAST]) {
            Py_XSETREF(digest, Py_NewRef(own));
        } else {
            HELD body = FAILED ? NULL : PyBytes_FromStringAndSize(NULL, size);
            for (Py_ssize_t at = 0; body && at < count; at++)
                memcpy(PyBytes_AS_STRING(body) + BYTES * at, words + HEAD + at, least(BYTES, size - BYTES * at));
            bool is_next = after == ledger->have && !FAILED && PyObject_RichCompareBool(digest, ledger->have_hash, Py_EQ);
            Py_XSETREF(digest, CALL(ledger->chain, digest, body));
            if (!digest || short_hash(digest) != words[LEAST]) break;
            HELD entry = is_next ? PyObject_CallFunction(ledger->entry_type, "LOO", after + 1, body, digest) : NULL;
            if (entry) hold(ledger, entry);
        }
        after++, words += HEAD + count, room -= HEAD + count;
    }
    return after;
}
