/* A search that lost to the spans of native/cell_index.c; see journal/unstructured-cells.md. It tests each sample of a
 * leaf's box in two stages, and stores with no branch. This is only the part that differed, so it isn't built. */

/* A leaf's sketches, by corner. */
typedef struct {
    Floats x[4], y[4];
    Floats lift[4]; /* It puts every place well inside the side that a triangle among quadrilaterals lacks. */
} Sketches;

INLINE void read_sketches(const Index *index, int64_t leaf, int width, Sketches *it) {
    const Corners *corners = index->sketches + leaf * width;
    for (int at = 0; at < width; at++) {
        Ints both = LOAD(Ints, corners + at);
        it->x[at] = __builtin_convertvector(both & 0xffff, Floats);
        it->y[at] = __builtin_convertvector(both >> 16, Floats);
        it->lift[at] = (Floats)((both == LOAD(Ints, corners + (at + 1) % width)) & (Ints)((Floats){0} + 0x1p100f));
    }
}

/* A bit for each sketch that a place may be in, and above those one for each that it is surely in. Unless it is
 * `careful`, it takes every side to be as long as any can be, which leaves a few more places in doubt. */
INLINE unsigned met_at(const Sketches *it, int width, float x, float y, float doubt, bool careful) {
    Ints not_within = {0}, beyond = {0};
    for (int at = 0; at < width; at++) {
        int next = (at + 1) % width;
        Floats depth = (it->x[at] - x) * (it->y[next] - y) - (it->y[at] - y) * (it->x[next] - x);
        Floats band = (Floats){0} + doubt * (4 * TICKS + 1000);
        if (careful) {
            Floats run = it->x[next] - it->x[at], rise = it->y[next] - it->y[at];
            depth = run * (y - it->y[at]) - rise * (x - it->x[at]);
            band = doubt * ((Floats)((Ints)run & INT32_MAX) + (Floats)((Ints)rise & INT32_MAX));
        }
        if (width == 4 && at % 2 == 0) depth += it->lift[at];
        not_within |= (Ints)(depth - band), beyond |= (Ints)(depth + band);
    }
    return unsigned_among(&beyond, &not_within);
}

INLINE float ticks_across(const Candidate *it, double x) { return (x - it->ticks.start.x) * it->ticks.pace.x; }
INLINE float ticks_up(const Candidate *it, double y) { return (y - it->ticks.start.y) * it->ticks.pace.y; }

/* For a sample that the quick test has not settled. */
FOR_EACH_CPU static void test_carefully(Search *search, const Candidate *it, int32_t i, int32_t j) {
    const Index *index = search->index;
    float x = ticks_across(it, search->rulers[0].at[i]), y = ticks_up(it, search->rulers[1].at[j]);
    Sketches sketches;
    read_sketches(index, it->leaf, index->topology.width, &sketches);
    unsigned met = met_at(&sketches, index->topology.width, x, y, it->doubt, true);
    for (unsigned near = met & ALL; near; near &= near - 1) {
        int64_t at = __builtin_ctz(near), place = (int64_t)it->leaf * FAN + at;
        if (place >= index->count) return;
        int32_t row = index->order[place];
        if (row < 0 || !(met >> (FAN + at) & 1))
            claim(search, row < 0 ? ~row : row, i, j);
        else
            search->claims[(int64_t)j * search->rulers[0].count + i] = row, search->firm++;
    }
}

/* Returns how many firm claims it has made, or -1 if the sample needs a careful test. Half of a box's samples are in
 * none of its cells, so no branch depends on that. */
INLINE int settle(const Index *index, int64_t leaf, unsigned met, int32_t *made) {
    unsigned near = met & ALL;
    int64_t place = leaf * FAN + __builtin_ctz(near | 1 << FAN) % FAN;
    if (__builtin_expect(near != (met >> FAN & -near) || place >= index->count, 0)) return -1;
    int32_t row = index->order[place], is_met = -(near != 0);
    if (__builtin_expect((row & is_met) < 0, 0)) return -1;
    *made ^= (*made ^ row) & is_met;
    return near != 0;
}

/* A sample in a leaf's box: the candidate's number, above four bits each of its line and its column in the box. */
typedef uint16_t Hits __attribute__((vector_size(2 * FEW)));
static Hits hits_by_width[16];

static __attribute__((constructor)) void lay_hits(void) {
    for (int wide = 1; wide < 16; wide++)
        for (int at = 0; at < FEW; at++) hits_by_width[wide][at] = at / wide << 4 | at % wide;
}

INLINE int64_t search_box(Search *search, const Index *index, int width, const Candidate *it, int32_t right,
                          int32_t top) {
    const double *xs = search->rulers[0].at, *ys = search->rulers[1].at;
    int64_t firm = 0;
    const Candidate own = *it;
    Sketches sketches;
    read_sketches(index, it->leaf, width, &sketches);
    for (int32_t j = own.bottom; j < top; j++) {
        int32_t *line = search->claims + (int64_t)j * search->rulers[0].count;
        float y = ticks_up(&own, ys[j]);
        for (int64_t i = own.left; i < right; i++) {
            unsigned met = met_at(&sketches, width, ticks_across(&own, xs[i]), y, own.doubt, false);
            int made = settle(index, own.leaf, met, line + i);
            if (made < 0) test_carefully(search, it, i, j);
            else firm += made;
        }
    }
    return firm;
}

/* The samples of leaves that have few are listed, and then go through one loop, since loops of their own would be
 * mispredicted. */
INLINE void search_leaves(Search *search, int width) {
    const Index index = *search->index; /* A store to the claims can't change a copy. */
    const double *xs = search->rulers[0].at, *ys = search->rulers[1].at;
    int64_t columns = search->rulers[0].count, firm = 0;
    int32_t *claims = search->claims;
    Candidate candidates[QUEUE];
    uint16_t hits[QUEUE * FEW], *end = hits;
    for (int number = 0, count = search->met_count; number < count; number++) {
        unsigned at = search->met[number], leaf = search->nodes[at / FAN] * FAN + at % FAN;
        const Corners *corners = index.sketches + (int64_t)leaf * width;
        __builtin_prefetch(corners), __builtin_prefetch(corners + 2), __builtin_prefetch(index.order + leaf * FAN);
        Candidate *it = candidates + number;
        *it = (Candidate){ticks_of(&index, leaf), leaf, search->first[0][at], search->first[1][at]};
        it->doubt = 1 + 16 * NUDGE * index.scale * higher(it->ticks.pace.x, it->ticks.pace.y);
        int32_t wide = search->end[0][at] - it->left, high = search->end[1][at] - it->bottom;
        if ((wide | high) < 16 && wide * high <= FEW) {
            Hits listed = hits_by_width[wide] | (uint16_t)(number << 8);
            memcpy(end, &listed, sizeof listed);
            end += wide * high;
        } else {
            firm += search_box(search, &index, width, it, search->end[0][at], search->end[1][at]);
        }
    }
    for (const uint16_t *hit = hits; hit < end; hit++) {
        const Candidate *it = candidates + (*hit >> 8);
        int64_t i = it->left + (*hit & 15), j = it->bottom + (*hit >> 4 & 15);
        Sketches sketches;
        read_sketches(&index, it->leaf, width, &sketches);
        unsigned met = met_at(&sketches, width, ticks_across(it, xs[i]), ticks_up(it, ys[j]), it->doubt, false);
        int made = settle(&index, it->leaf, met, claims + j * columns + i);
        if (made < 0) test_carefully(search, it, i, j);
        else firm += made;
    }
    search->firm += firm;
    search->queued = search->met_count = 0;
}
