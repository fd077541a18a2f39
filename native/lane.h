/* The board's rings and the outboxes, which frames/board.py and frames/outbox.py describe. */
#include "kernels.h"

#define BATCHES 1024
#define QUESTIONS_BYTES (512 << 10)
#define LABELS 64
#define OBSERVE(word) __atomic_load_n(&(word), __ATOMIC_ACQUIRE)
#define SHOW(word, value) __atomic_store_n(&(word), value, __ATOMIC_RELEASE)

/* One gateway's part of the board. */
typedef struct {
    int64_t first, last, reserved, ends[BATCHES], admitted_ns;
    char questions[QUESTIONS_BYTES];
} Ring;

/* Batches by number. `last` is included. */
typedef struct {
    long long first, last;
} Batches;

typedef struct {
    long long gateway;
    Batches asked, answered;
    long long step;
    double time;
    long long index, ordinal;
    int64_t start, end; /* of the answers, in the outbox */
} Label;

typedef struct {
    int64_t taken, agents_words[3], written, ranks_words[3];
    Label labels[LABELS];
    int64_t spent; /* The answers of the labels before this one may have been written over. */
} Outbox;

Ring *ring_of(const Py_buffer *rings, uint64_t gateway);
void stage(Ring *ring, int64_t number, Span questions, double cost_s);
