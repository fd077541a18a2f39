/* What kept.c and pool.c share. The layout of the control block is that of frames/control.py. */
#include "sums.h"

#define SLOTS 1024
#define CONTROL_WORDS 64
enum { SAFE = 1, NEWEST, PROVED, STEADY = 11, REVISED };

/* Frames' serials, none of them 0. There are seven at most, in `unproved`. */
typedef struct {
    int count;
    int64_t at[7];
} Serials;

typedef struct {
    int64_t serial, step;
    double time;
    int64_t index, in_place, revision, slot, generation, size, ordinal;
} FrameRow;

typedef struct {
    PyObject ob_base;
    PyObject *views;
    volatile int64_t *words, *generations;
    volatile FrameRow *ring;
    double *offers;
    long long newest;
    int64_t lasting; /* the newest that was made so, until it or a later one is safe */
    int64_t safe;    /* if it is older than the newest that is proved */
    int64_t before;  /* the one before the newest, unless that is lasting */
    int64_t in_place, revision; /* of the newest; the revision is negative once the rank has sat a frame out */
    Serials unproved;           /* what must stay until the newest is proved */
    Serials proved;             /* and from then on */
    Serials least;              /* and from then on, if there would otherwise be a further copy */
    Serials recent;             /* what stays as well in buffers so small that their memory doesn't matter */
    Serials offered;
} Kept;

typedef struct {
    PyObject ob_base;
    long long slot, committed, generation, first, last, freed_at;
    char in_place, is_record;
    PyObject *free, *memory, *lent, *kind, *form_shape;
} Slot;

extern PyTypeObject kept_type, slot_type;

INLINE const Serials *kept_needed(const Kept *it) {
    return it->words[PROVED] >= it->newest ? &it->proved : &it->unproved;
}

/* Agents see earlier stores before later ones. */
INLINE void fence(void) { __atomic_thread_fence(__ATOMIC_RELEASE); }

/* The start of a writable memoryview that has so many bytes. */
INLINE void *memory_of(PyObject *view, size_t size) {
    const Py_buffer *it = view && PyMemoryView_Check(view) ? PyMemoryView_GET_BUFFER(view) : NULL;
    return it && !it->readonly && (size_t)it->len >= size ? it->buf : (malformed(), NULL);
}

PyObject *serials_tuple(const Serials *serials);
