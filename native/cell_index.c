/* An index of triangles and quadrilaterals, and the search for those that hold some samples.
 *
 * livesteer/model/topology.py states the rule for points on edges.
 *
 * The index is a packed tree of boxes over the cells in the order of a Hilbert curve. Its size and depth depend only on
 * the number of cells, however the mesh is graded. A leaf has a sketch of each of its cells, in 16 bits. These settle
 * nearly all samples, eight cells at a time, so the mesh itself is seldom read.
 */
#include "cell_shapes.h"

#define FAN 8
#define ALL ((1 << FAN) - 1)
#define DEPTH_MAX 12
#define QUEUE 256        /* leaves whose memory is asked for together, before any is tested */
#define FEW 8            /* samples in a leaf's box, which are too few for a loop of their own */
#define AHEAD 16         /* cells whose memory is asked for before it is needed */
#define TICKS 16000      /* across a leaf's box */
#define NUDGE 0x1p-40    /* These are shares of the domain's largest coordinate. */
#define ROUNDED_BY 0x1p-48
#define SLOPE 0.7548776662466927 /* of the nudge. No mesh generator favours this direction. */

/* ---- The index ---- */

/* The boxes of a node's children, in the square that the rank's cells fill. */
typedef struct {
    float low[2][FAN], high[2][FAN];
} Node;

/* One corner of each of a leaf's sketches, as y above x. A sketch runs anticlockwise. */
typedef struct {
    int32_t at[FAN];
} Corners;

/* By the curve's turn and four bits each of x and y: its next turn, above eight bits of distance along it. */
static void lay_curve(uint16_t curve[1024]) {
    for (int entry = 0; entry < 1024; entry++) {
        int swapped = entry >> 8 & 1, flipped = entry >> 9, distance = 0;
        for (int bit = 3; bit >= 0; bit--) {
            int x = (entry >> (swapped ? bit : bit + 4) & 1) ^ flipped;
            int y = (entry >> (swapped ? bit + 4 : bit) & 1) ^ flipped;
            distance = distance << 2 | ((3 * x) ^ y);
            if (!y) swapped ^= 1, flipped ^= x;
        }
        curve[entry] = flipped << 9 | swapped << 8 | distance;
    }
}

/* Puts above the low `bits` of each row its cell's distance along the curve, so that sorting orders the rows. */
PyObject *py_key_cells(PyObject *module, PyObject *args) {
    PyObject *connectivity, *coordset, *rows;
    Vertex origin;
    double side;
    int bits;
    if (!PyArg_ParseTuple(args, "OO(ddd)iO", &connectivity, &coordset, &origin.x, &origin.y, &side, &bits, &rows))
        return NULL;
    Held held = {0};
    int64_t count = 0;
    Topology topology = topology_of(&held, connectivity, coordset);
    uint64_t *keys = hold(&held, rows, U8, -1, &count);
    uint16_t curve[1024];
    lay_curve(curve);
    double density = 0x1p24 / side / 2;
    Py_BEGIN_ALLOW_THREADS;
    for (int64_t at = 0; topology.cells && at < count; at++) {
        Cell cell = cell_of(&topology, keys[at]);
        Vertex low, high;
        bounds_of(&cell, &low, &high);
        uint64_t x = slot_of((low.x + high.x - 2 * origin.x) * density, 1 << 24);
        uint64_t y = slot_of((low.y + high.y - 2 * origin.y) * density, 1 << 24), distance = 0, entry = 0;
        for (int shift = 20; shift >= 0; shift -= 4) {
            entry = curve[(entry & 0x300) | (x >> shift & 15) << 4 | (y >> shift & 15)];
            distance = distance << 8 | (entry & 255);
        }
        keys[at] |= distance << 16 >> bits << bits;
    }
    Py_END_ALLOW_THREADS;
    return let_go(&held, 0);
}

typedef struct {
    Topology topology;
    Vertex origin;
    double side, scale;
    int32_t *order;
    Corners *sketches;
    Node *nodes;
    int64_t count, firsts[DEPTH_MAX + 1]; /* each level's first node, from the leaves up */
    int depth;
} Index;

static Index index_of(Held *held, PyObject *given) {
    PyObject *connectivity, *coordset, *order, *sketches, *nodes;
    Index it = {0};
    if (!PyArg_ParseTuple(given, "OO(ddd)dOOO", &connectivity, &coordset, &it.origin.x, &it.origin.y, &it.side,
                          &it.scale, &order, &sketches, &nodes))
        return it;
    it.topology = topology_of(held, connectivity, coordset);
    it.order = hold(held, order, I4, -1, &it.count);
    if (!PyErr_Occurred() && (!it.count || it.count > least(it.topology.cells, INT32_MAX))) malformed();
    if (PyErr_Occurred()) return it;
    int64_t leaves = (it.count + FAN - 1) / FAN;
    it.sketches = hold(held, sketches, I4, leaves * it.topology.width * FAN, NULL);
    for (int64_t count = leaves; count > 1 || !it.depth; it.depth++)
        it.firsts[it.depth + 1] = it.firsts[it.depth] + (count = (count + FAN - 1) / FAN);
    it.nodes = hold(held, nodes, F4, it.firsts[it.depth] * 4 * FAN, NULL);
    return it;
}

INLINE int64_t children_of(const Index *index, int level) {
    return level ? index->firsts[level] - index->firsts[level - 1] : (index->count + FAN - 1) / FAN;
}

/* By which boxes are widened, for points that are only near a cell and for arithmetic in 32 bits. */
INLINE double margin_of(const Index *index) { return 0x1p-19 + 16 * NUDGE * index->scale / index->side; }

/* How places are counted in a leaf: in ticks from the low corner of its box. */
typedef struct {
    Vertex start, pace;
} Ticks;

INLINE Ticks ticks_of(const Index *index, uint32_t leaf) {
    const Node *node = &index->nodes[leaf / FAN];
    Vertex low = {node->low[0][leaf % FAN], node->low[1][leaf % FAN]};
    Vertex size = minus((Vertex){node->high[0][leaf % FAN], node->high[1][leaf % FAN]}, low);
    return (Ticks){{index->origin.x + low.x * index->side, index->origin.y + low.y * index->side},
                   {TICKS / (size.x * index->side), TICKS / (size.y * index->side)}};
}

INLINE void set_box(const Index *index, int level, int64_t child, Vertex low, Vertex high) {
    Node *node = &index->nodes[index->firsts[level] + child / FAN];
    node->low[0][child % FAN] = low.x, node->low[1][child % FAN] = low.y;
    node->high[0][child % FAN] = high.x, node->high[1][child % FAN] = high.y;
}

INLINE void widen(Vertex *low, Vertex *high, Vertex from, Vertex to) {
    *low = (Vertex){lower(low->x, from.x), lower(low->y, from.y)};
    *high = (Vertex){higher(high->x, to.x), higher(high->y, to.y)};
}

/* A cell that rounding has bent or flattened is sketched by a triangle round it, and its row is stored inverted. */
static void fill_leaf(const Index *index, int64_t leaf) {
    Cell cells[FAN];
    Vertex low = {INFINITY, INFINITY}, high = {-INFINITY, -INFINITY};
    int count = least(index->count - leaf * FAN, FAN), width = index->topology.width;
    int32_t *rows = index->order + leaf * FAN;
    for (int it = 0; it < count; it++) {
        cells[it] = cell_of(&index->topology, rows[it]);
        for (int at = 0; at < 4; at++) widen(&low, &high, cells[it].at[at], cells[it].at[at]);
    }
    double margin = margin_of(index), density = 1 / index->side;
    low = minus(low, index->origin), high = minus(high, index->origin);
    set_box(index, 0, leaf, (Vertex){low.x * density - margin, low.y * density - margin},
            (Vertex){high.x * density + margin, high.y * density + margin});
    Ticks ticks = ticks_of(index, leaf);
    for (int it = 0; it < count; it++) {
        Cell cell = cells[it];
        for (int at = 0; at < 4; at++) {
            Vertex off = minus(cell.at[at], ticks.start);
            cell.at[at] = (Vertex){(int)(off.x * ticks.pace.x + 0.5), (int)(off.y * ticks.pace.y + 0.5)};
        }
        double area = area_of(&cell);
        bool is_convex = area != 0;
        for (int at = 0; cell.sides == 4 && at < 4; at++) is_convex &= area * corner_area(&cell, at) > 0;
        if (!is_convex) {
            bounds_of(&cell, &low, &high);
            Vertex top = {low.x, 2 * high.y - low.y + 1};
            cell = (Cell){{low, {2 * high.x - low.x + 1, low.y}, top, top}}, area = 1, rows[it] = ~rows[it];
        }
        for (int at = 0; at < width; at++) {
            Corners *corners = index->sketches + leaf * width + (area > 0 ? at : width - 1 - at);
            corners->at[it] = (int32_t)cell.at[at].y << 16 | (int32_t)cell.at[at].x;
        }
    }
}

INLINE void ask_ahead(const Topology *topology, int32_t soon, int32_t later) {
    __builtin_prefetch(corners_of(topology, later));
    for (int at = 0; at < 3; at++) __builtin_prefetch(topology->vertices + corners_of(topology, soon)[at]);
}

PyObject *py_index_cells(PyObject *module, PyObject *args) {
    Held held = {0};
    Index index = index_of(&held, args);
    Py_BEGIN_ALLOW_THREADS;
    for (int64_t leaf = 0; index.nodes && leaf < children_of(&index, 0); leaf++) {
        for (int64_t at = (leaf + 1) * FAN; at < least((leaf + 2) * FAN, index.count - AHEAD); at++)
            ask_ahead(&index.topology, index.order[at], index.order[at + AHEAD]);
        fill_leaf(&index, leaf);
    }
    for (int level = 1; index.nodes && level < index.depth; level++)
        for (int64_t child = 0; child < children_of(&index, level); child++) {
            const Node *it = &index.nodes[index.firsts[level - 1] + child];
            Vertex low = {INFINITY, INFINITY}, high = {-INFINITY, -INFINITY};
            for (int at = 0; at < least(children_of(&index, level - 1) - child * FAN, FAN); at++)
                widen(&low, &high, (Vertex){it->low[0][at], it->low[1][at]},
                      (Vertex){it->high[0][at], it->high[1][at]});
            set_box(&index, level, child, low, high);
        }
    Py_END_ALLOW_THREADS;
    return let_go(&held, 0);
}

/* ---- Finding the cells under a grid of samples ---- */

/* A sample's claim is the row of the cell that holds it firmly, or else one of these. */
#define UNCLAIMED -1
#define NEAR(row) (-2 - (row))

typedef struct {
    const double *at; /* evenly spaced, and rising */
    int32_t count, together; /* Samples that the boxes can't tell apart all go together, as one. */
    float start, pace, slots;
    double step; /* From one sample to the next. It is never 0. */
} Ruler;

/* A leaf whose box has samples in it, from column `left` and line `bottom` on. */
typedef struct {
    Ticks ticks;
    int32_t leaf, left, bottom;
    float doubt; /* In ticks. A sketch is out by half of one, and the rule for edges reaches a little further. */
} Candidate;

typedef struct {
    const Index *index;
    Ruler rulers[2];
    int32_t *claims;
    int64_t firm; /* How many firm claims have been made. If samples have fewer in the end, cells overlap. */
    int32_t queued, first[2][QUEUE], end[2][QUEUE]; /* The samples in each leaf's box, for the nodes that wait. */
    int32_t nodes[QUEUE / FAN], met_count;
    uint8_t met[QUEUE + 1]; /* The places in the queue of the leaves that have any. */
} Search;

static Ruler ruler_of(const Index *index, const double *at, int32_t count, double origin) {
    double span = (at[count - 1] - at[0]) / index->side;
    bool apart = span > 0x1p-21 + NUDGE * index->scale / index->side;
    double step = higher((at[count - 1] - at[0]) / most(count - 1, 1), 0x1p-70 * index->scale);
    float start = (at[0] - origin) / index->side;
    return apart ? (Ruler){at, count, 1, start, (count - 1) / span, count, step}
                 : (Ruler){at, count, count, start, 1, 1, step};
}

static bool is_later(const Topology *topology, const Cell *cell, int32_t other) {
    Cell that = cell_of(topology, other);
    Vertex a = centre_of(cell), b = centre_of(&that);
    return a.y > b.y || (a.y == b.y && a.x > b.x);
}

/* The exact test, for a sample that a cell's sketch leaves in doubt. */
static __attribute__((noinline, cold)) void claim(Search *search, int32_t row, int32_t i, int32_t j) {
    double nudge = NUDGE * search->index->scale, rounding = ROUNDED_BY * search->index->scale;
    Vertex at = {search->rulers[0].at[i] + nudge, search->rulers[1].at[j] + SLOPE * nudge}, low, high;
    Cell cell = cell_of(&search->index->topology, row);
    double area = area_of(&cell), sign = copysign(1, area);
    bool firm = true, near = area != 0;
    for (int side = 0; side < 4; side++) {
        Vertex edge = minus(cell.at[(side + 1) % 4], cell.at[side]);
        double depth = sign * cross(edge, minus(at, cell.at[side]));
        firm &= depth >= rounding * length(edge), near &= depth >= -2 * nudge * length(edge);
    }
    if (!near) return;
    int32_t *made = search->claims + (int64_t)j * search->rulers[0].count + i;
    if (!firm) { /* Beyond a sharp corner, a point may be near every side's line and yet far from the cell. */
        bounds_of(&cell, &low, &high);
        if (higher(higher(low.x - at.x, at.x - high.x), higher(low.y - at.y, at.y - high.y)) > 2 * nudge ||
            *made >= 0 || (*made != UNCLAIMED && !is_later(&search->index->topology, &cell, NEAR(*made))))
            return;
    }
    *made = firm ? row : NEAR(row);
    search->firm += firm;
}

/* One number for each cell of a leaf. */
typedef float Floats __attribute__((vector_size(4 * FAN)));
typedef int32_t Ints __attribute__((vector_size(4 * FAN)));
typedef float Four __attribute__((vector_size(16)));
typedef int32_t FourInts __attribute__((vector_size(16)));

/* A bit for each number that is not negative, with those of `above` above the others. */
INLINE unsigned unsigned_among(const Ints *below, const Ints *above) {
#ifdef __SSE2__
    __auto_type low = __builtin_ia32_packssdw128(LOAD(FourInts, below), LOAD(FourInts, (FourInts *)below + 1));
    __auto_type high = __builtin_ia32_packssdw128(LOAD(FourInts, above), LOAD(FourInts, (FourInts *)above + 1));
    return __builtin_ia32_pmovmskb128(__builtin_ia32_packsswb128(low, high)) ^ 0xffff;
#else
    unsigned bits = 0;
    for (int at = 0; at < FAN; at++) bits |= ((*below)[at] >= 0) << at | ((*above)[at] >= 0) << (FAN + at);
    return bits;
#endif
}

/* A leaf's sketches, by corner. */
typedef struct {
    Floats x[4], y[4];
    Floats run[4], rise[4], length[4]; /* These are of the side that leaves the corner. */
} Sketches;

INLINE void read_sketches(const Index *index, int64_t leaf, int width, Sketches *it) {
    const Corners *corners = index->sketches + leaf * width;
    for (int at = 0; at < width; at++) {
        Ints both = LOAD(Ints, corners + at);
        it->x[at] = __builtin_convertvector(both & 0xffff, Floats);
        it->y[at] = __builtin_convertvector(both >> 16, Floats);
    }
    for (int at = 0; at < width; at++) {
        it->run[at] = it->x[(at + 1) % width] - it->x[at];
        it->rise[at] = it->y[(at + 1) % width] - it->y[at];
        it->length[at] = (Floats)((Ints)it->run[at] & INT32_MAX) + (Floats)((Ints)it->rise[at] & INT32_MAX);
    }
}

/* A bit for each sketch that a place may be in, and above those one for each that it is surely in. */
INLINE unsigned met_at(const Sketches *it, int width, float x, float y, float doubt) {
    Ints not_within = {0}, beyond = {0};
    for (int at = 0; at < width; at++) {
        Floats depth = it->run[at] * (y - it->y[at]) - it->rise[at] * (x - it->x[at]), band = doubt * it->length[at];
        not_within |= depth < band, beyond |= depth < -band;
    }
    return unsigned_among(&beyond, &not_within);
}

INLINE float ticks_across(const Candidate *it, double x) { return (x - it->ticks.start.x) * it->ticks.pace.x; }
INLINE float ticks_up(const Candidate *it, double y) { return (y - it->ticks.start.y) * it->ticks.pace.y; }

typedef struct {
    int32_t leaf, i, j, sketches;
} Hit;

INLINE void settle(Search *search, Hit hit) {
    for (unsigned near = hit.sketches & ALL; near; near &= near - 1) {
        int64_t at = __builtin_ctz(near), place = (int64_t)hit.leaf * FAN + at;
        if (place >= search->index->count) return;
        int32_t row = search->index->order[place];
        if (row < 0 || !(hit.sketches >> (FAN + at) & 1)) {
            claim(search, row < 0 ? ~row : row, hit.i, hit.j);
            continue;
        }
        search->claims[(int64_t)hit.j * search->rulers[0].count + hit.i] = row;
        search->firm++;
    }
}

#define CHOSEN(mask, a, b) (((Ints)(a) & (mask)) | ((Ints)(b) & ~(mask)))

/* Cuts each line of samples by the sides of a leaf's sketches, and fills the spans that are surely within. Places along
 * a line are counted in samples, from the box's first. Returns how many firm claims it has made. */
INLINE int64_t scan_leaf(Search *search, const Index *index, int width, const Candidate *it, int wide, int top) {
    const Ruler *across = search->rulers;
    float x = ticks_across(it, across->at[it->left]);
    float per_tick = 1 / lower(across->step * it->ticks.pace.x, 4 * TICKS); /* A longer step leaves the box anyway. */
    Sketches sketches;
    read_sketches(index, it->leaf, width, &sketches);
    Floats starts[4], slopes[4], shifts[4][4]; /* A span may run from end 0 to 1, and surely from 2 to 3. */
    for (int at = 0; at < width; at++) {
        Floats run = sketches.run[at], rise = sketches.rise[at], length = sketches.length[at];
        Floats per_rise = per_tick / (rise + 0x1p-20f), never = (Floats){0} + INFINITY; /* No side is quite level. */
        Floats band = it->doubt * length * per_rise;
        Ints opens = rise < 0, closes = ~opens & (length > 0);
        starts[at] = (sketches.x[at] - x) * per_tick;
        slopes[at] = run * per_rise;
        shifts[at][0] = (Floats)CHOSEN(opens, band, -never), shifts[at][1] = (Floats)CHOSEN(closes, band, never);
        shifts[at][2] = (Floats)CHOSEN(opens, -band, -never), shifts[at][3] = (Floats)CHOSEN(closes, -band, never);
    }
    const Ints lanes = {0, 1, 2, 3, 4, 5, 6, 7};
    Ints rows = {0}, firm = {0}, exists = lanes < (int32_t)(index->count - it->leaf * FAN);
    if (exists[FAN - 1])
        rows = LOAD(Ints, index->order + it->leaf * FAN);
    else
        for (int at = 0; exists[at]; at++) rows[at] = index->order[it->leaf * FAN + at];
    for (int32_t j = it->bottom; j < top; j++) {
        float y = ticks_up(it, search->rulers[1].at[j]), last = wide;
        Floats cuts[4];
        for (int at = 0; at < width; at++) cuts[at] = starts[at] + slopes[at] * (y - sketches.y[at]);
        Ints ends[4];
        for (int end = 0; end < 4; end++) {
#pragma GCC unroll 1
            for (int lane = 0; lane < FAN; lane++) {
                float place = cuts[0][lane] + shifts[0][end][lane];
                for (int at = 1; at < width; at++) {
                    float other = cuts[at][lane] + shifts[at][end][lane];
                    place = (end % 2 ? other < place : other > place) ? other : place;
                }
                place += 1;
                place = place < last ? place : last;
                ends[end][lane] = place > 0 ? place : 0;
            }
        }
        Ints widest = ends[1] - ends[0], sure = ends[3] - ends[2];
        sure &= (sure > 0) & (rows >= 0) & exists;
        firm += sure;
        int32_t *line = search->claims + (int64_t)j * across->count + it->left;
        Ints from = ends[2] + INT32_MIN, limit = sure + INT32_MIN;
        for (int32_t i = 0; i < wide; i += FAN) {
            Ints made = LOAD(Ints, line + i);
            for (int at = 0; at < FAN; at++)
                made = CHOSEN(lanes + i - from[at] < limit[at], (Ints){0} + rows[at], made);
            memcpy(line + i, &made, sizeof made);
        }
        Ints settled = (widest <= sure) | ~exists;
        for (unsigned doubted = unsigned_among(&settled, &settled) & ALL; doubted; doubted &= doubted - 1) {
            int at = __builtin_ctz(doubted);
            for (int32_t i = ends[0][at]; i < ends[1][at]; i++)
                if ((uint32_t)(i - ends[2][at]) >= (uint32_t)sure[at])
                    claim(search, rows[at] < 0 ? ~rows[at] : rows[at], it->left + i, j);
        }
    }
    int64_t total = 0;
    for (int at = 0; at < FAN; at++) total += firm[at];
    return total;
}

/* A sample in a leaf's box: the candidate's number, above four bits each of its line and its column in the box. */
typedef uint16_t Hits __attribute__((vector_size(2 * FEW)));
static Hits hits_by_width[FEW + 1];

static __attribute__((constructor)) void lay_hits(void) {
    for (int wide = 1; wide <= FEW; wide++)
        for (int at = 0; at < FEW; at++) hits_by_width[wide][at] = at / wide << 4 | at % wide;
}

/* The samples of leaves that have few are listed, and then go through one loop, since loops of their own would be
 * mispredicted. */
INLINE void search_leaves(Search *search, int width) {
    const Index index = *search->index; /* A store to the claims can't change a copy. */
    const double *xs = search->rulers[0].at, *ys = search->rulers[1].at;
    int32_t across = search->rulers[0].together, up = search->rulers[1].together;
    int64_t firm = 0;
    Hit settled[QUEUE * FEW], *found = settled;
    Candidate candidates[QUEUE];
    uint16_t hits[QUEUE * FEW], *end = hits;
    for (int number = 0, count = search->met_count; number < count; number++) {
        unsigned at = search->met[number], leaf = search->nodes[at / FAN] * FAN + at % FAN;
        Candidate *it = candidates + number;
        *it = (Candidate){ticks_of(&index, leaf), leaf, search->first[0][at] * across, search->first[1][at] * up};
        it->doubt = 1 + 16 * NUDGE * index.scale * higher(it->ticks.pace.x, it->ticks.pace.y);
        int32_t wide = search->end[0][at] * across - it->left, high = search->end[1][at] * up - it->bottom;
        if ((int64_t)wide * high <= FEW) {
            Hits listed = hits_by_width[wide] | (uint16_t)(number << 8);
            memcpy(end, &listed, sizeof listed);
            end += wide * high;
        } else {
            firm += scan_leaf(search, &index, width, it, wide, it->bottom + high);
        }
    }
    for (const uint16_t *hit = hits; hit < end; hit++) {
        const Candidate *it = candidates + (*hit >> 8);
        int64_t i = it->left + (*hit & 15), j = it->bottom + (*hit >> 4 & 15);
        Sketches sketches;
        read_sketches(&index, it->leaf, width, &sketches);
        unsigned met = met_at(&sketches, width, ticks_across(it, xs[i]), ticks_up(it, ys[j]), it->doubt);
        *found = (Hit){it->leaf, i, j, met}, found += (met & ALL) != 0;
    }
    for (const Hit *hit = settled; hit < found; hit++) settle(search, *hit);
    search->firm += firm;
    search->queued = search->met_count = 0;
}

FOR_EACH_CPU static void drain(Search *search) {
    search->index->topology.width == 3 ? search_leaves(search, 3) : search_leaves(search, 4);
}

/* How many samples lie before each of a node's edges. */
INLINE void samples_before(const Ruler *ruler, const float *restrict edges, int32_t *restrict counts) {
    float start = ruler->start, pace = ruler->pace, slots = ruler->slots;
#ifdef __SSE2__
    for (int at = 0; at < FAN; at += 4) {
        Four count = __builtin_ia32_maxps((LOAD(Four, edges + at) - start) * pace + 1, (Four){0});
        __auto_type whole = __builtin_ia32_cvttps2dq(__builtin_ia32_minps(count, (Four){0} + slots));
        memcpy(counts + at, &whole, sizeof whole);
    }
#else
    for (int at = 0; at < FAN; at++) counts[at] = fminf(fmaxf((edges[at] - start) * pace + 1, 0), slots);
#endif
}

static void descend(Search *search, int level, int64_t number) {
    const Index *index = search->index;
    const Node *node = &index->nodes[index->firsts[level] + number];
    int32_t queued = search->queued, count = search->met_count;
    Ints spare = {0}; /* It is negative for a child that has no samples. */
    for (int axis = 0; axis < 2; axis++) {
        samples_before(&search->rulers[axis], node->low[axis], search->first[axis] + queued);
        samples_before(&search->rulers[axis], node->high[axis], search->end[axis] + queued);
        spare |= LOAD(Ints, search->end[axis] + queued) - LOAD(Ints, search->first[axis] + queued) - 1;
    }
    unsigned met = unsigned_among(&spare, &spare) & ((1u << least(children_of(index, level) - number * FAN, FAN)) - 1);
    for (int at = 0; level && met && at < 2 * FAN; at++)
        __builtin_prefetch((const char *)&index->nodes[index->firsts[level - 1] + number * FAN] + 64 * at);
    for (; level && met; met &= met - 1) descend(search, level - 1, number * FAN + __builtin_ctz(met));
    if (!met) return;
    for (; met; met &= met - 1) {
        int64_t at = __builtin_ctz(met), leaf = number * FAN + at;
        const Corners *corners = index->sketches + leaf * index->topology.width;
        __builtin_prefetch(corners), __builtin_prefetch(corners + 2), __builtin_prefetch(index->order + leaf * FAN);
        search->met[count++] = queued + at;
    }
    search->met_count = count;
    search->nodes[queued / FAN] = number;
    if ((search->queued = queued + FAN) == QUEUE) drain(search);
}

/* Moves the rows of the firm claims to the front, and lists the first sample and the end of each run of them. Each
 * near claim is listed as its sample and its row. A line's samples are numbered from `first + pitch * line`. */
static int64_t list_claims(int32_t *claims, int64_t columns, int64_t lines, int64_t first, int64_t pitch, Output *runs,
                           Output *near) {
    int64_t firm = 0;
    uint32_t run[2] = {0};
    for (const int32_t *line = claims; lines--; line += columns, first += pitch) {
        int32_t any = 0;
        for (int64_t i = 0; i < columns; i++) any |= line[i];
        for (int64_t i = 0, end = any < 0 ? 0 : columns; i < columns; i = ++end) {
            while (end < columns && line[end] >= 0) end++;
            if (end > i) {
                if (run[1] != first + i) {
                    if (firm && output_add(runs, run, sizeof run)) return 0;
                    run[0] = first + i;
                }
                run[1] = first + end;
                if (claims + firm != line + i) memmove(claims + firm, line + i, (end - i) * sizeof *line);
                firm += end - i;
            }
            if (end == columns || line[end] == UNCLAIMED) continue;
            if (output_add(near, (uint32_t[]){first + end, NEAR(line[end])}, sizeof run)) return 0;
        }
    }
    if (firm) output_add(runs, run, sizeof run);
    return firm;
}

/* The samples are every x with every y, or else each x with its own y. Returns how many have firm claims and the two
 * lists of `list_claims`, or None if one lies firmly in two cells. */
PyObject *py_locate(PyObject *module, PyObject *args) {
    PyObject *given, *across, *up, *found;
    int is_grid;
    long long first, pitch;
    if (!PyArg_ParseTuple(args, "O!OOpLLO", &PyTuple_Type, &given, &across, &up, &is_grid, &first, &pitch, &found))
        return NULL;
    Held held = {0};
    Index index = index_of(&held, given);
    int64_t columns = 0, lines = 0;
    const double *xs = hold(&held, across, F8, -1, &columns), *ys = hold(&held, up, F8, is_grid ? -1 : columns, &lines);
    int64_t count = columns * (lines = is_grid ? lines : 1);
    int32_t *claims = hold(&held, found, I4, count + FAN, NULL); /* Spans are written FAN at a time. */
    if (!claims) return let_go(&held, 0);
    Search search = {&index};
    Py_BEGIN_ALLOW_THREADS;
    memset(claims, UNCLAIMED, count * sizeof *claims);
    for (int64_t at = 0; at < (is_grid ? count > 0 : count); at++) {
        search.rulers[0] = ruler_of(&index, xs + at, is_grid ? columns : 1, index.origin.x);
        search.rulers[1] = ruler_of(&index, ys + at, is_grid ? lines : 1, index.origin.y);
        search.claims = claims + at;
        descend(&search, index.depth - 1, 0);
        drain(&search);
    }
    Py_END_ALLOW_THREADS;
    Output runs = {0}, near = {0};
    long long firm = list_claims(claims, columns, lines, first, pitch, &runs, &near);
    Py_XDECREF(let_go(&held, 0));
    PyObject *lists = Py_BuildValue("LNN", firm, output_finish(&runs), output_finish(&near));
    if (lists && firm != search.firm) Py_SETREF(lists, Py_NewRef(Py_None));
    return lists;
}
