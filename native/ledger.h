/* The bases of rank/log/ledger.py's Ledger and rank/boundary/ballot.py's Ballot, which say what these fields mean. */
#include "calls.h"

#define HASH_BYTES 16

typedef struct {
    PyObject ob_base;
    long long applied, have, bytes, batches;
    PyObject *pending, *applied_hash, *have_hash;
    PyObject *chain, *entry_type, *notable; /* A body that has any of those words is shown to `_admit`. */
} Held;

typedef struct {
    PyObject ob_base;
    PyObject *ledger, *words, *carried;
    long long rank, frontier, highest, lowest, holder, behind, relays;
    long long cast_have, cast_batches; /* the ledger's, when this rank last had news */
    char forked;
} Frontier;

extern PyTypeObject held_type, frontier_type, trials_type;
extern const long frontier_words; /* The first says whether any rank has news of entries. */

/* These fail as calls.h describes. Entries and hashes are borrowed from the ledger. */
PyObject *entry_part(Held *ledger, int64_t index, PyObject *name);
PyObject *hash_at(Held *ledger, int64_t index);
bool hold(Held *ledger, PyObject *entry);
void carry_write(double *words, Py_ssize_t room, Held *ledger, int64_t after);
int64_t carry_take(const double *words, Py_ssize_t room, Held *ledger, int64_t after);

INLINE double short_hash(PyObject *hash) { return hash ? LOAD(uint64_t, PyBytes_AS_STRING(hash)) << 16 >> 16 : 0; }

INLINE bool mentions(PyObject *body, PyObject *word) {
    return memmem(PyBytes_AS_STRING(body), PyBytes_GET_SIZE(body), PyBytes_AS_STRING(word), PyBytes_GET_SIZE(word));
}
