/* The bytes of questions and answers. livesteer/views/formats.py describes the same ones for Python.
 *
 * They lie at any address, and may be in memory that another process writes, so they are copied before they are
 * checked. All machines of a run are taken to have one byte order.
 */
#ifndef LIVESTEER_FORMATS_H
#define LIVESTEER_FORMATS_H

#include <stdint.h>

#define PACKED __attribute__((packed))

/* Finest cells, x first. `hi` is exclusive. */
typedef struct {
    int64_t lo[3], hi[3];
} Box;

typedef struct {
    Box box;
    int64_t level;
} LevelBox;

/* A batch is a run of these, each followed by its object's key and then its body. */
typedef struct PACKED {
    uint32_t size;
    int64_t number;
    uint16_t key_size;
    uint8_t view;
} QuestionHead;

enum { IN_PYTHON, PROBE, LINE, WINDOW, REDUCTION, LAYOUT, SEVERAL };

/* The body of SEVERAL is a batch about the same object, with empty keys. Its answers are a part of type RECORDS. */

/* The body of a question for a kernel. After it come its edges, segments and covering boxes, and last its field and
 * its condition. Each of those is a name, or a program. */
typedef struct {
    Box reach;     /* no cell outside it matters */
    double box[6]; /* the region's bounds */
    int32_t flags;
    int32_t sign;       /* 1 for a maximum, -1 for a minimum, 0 for a sum */
    int32_t kind;       /* of the values that are wanted */
    int32_t samples[2]; /* columns and rows */
    int32_t axes[2];    /* along a row, and along a column */
    int32_t limit;
    uint32_t edges, segments, where_size, boxes, name_size;
    int32_t exponent; /* with ROUNDING, values are rounded to multiples of this power of two */
} QuestionBody;

enum { NESTED = 1, WITH_OUTLINE = 2, ONLY_OUTLINE = 4, ON_GLOBE = 8, ROUNDING = 16, MIXED = 32 };

/* The flags also hold two sets of axes, as three bits each from here: see livesteer/model/staggering.py. Cells are
 * halved along the first. Along the second, the question's field lies on their edges, and not at their centres.
 * With MIXED, the fields that are read don't all lie alike. */
enum { HALVED_AT = 8, PLACED_AT = 11 };

/* The ellipsoid on which x and y are longitude and latitude. It follows the body of a question that is ON_GLOBE. */
typedef struct {
    double radians; /* in one unit of x and y */
    double radius, eccentricity;
} Globe;

/* An edge of a polygon, running upwards, as in Region.edges. */
typedef struct {
    double y0, y1, x0, slope, sign;
} Edge;

/* A straight stretch of a line. It has samples `first` to `end`, and runs between two fractions of the length. */
typedef struct {
    int64_t first, end;
    double from[3], to[3], start, stop;
} Segment;

/* A program. After it come its numbers, its operations, and its inputs, each of which is followed by its name. */
typedef struct {
    uint8_t mark, unused;
    uint16_t inputs, numbers, operations;
} ProgramHead;

enum { PROGRAM_MARK = 0xff }; /* with which no text begins */

typedef struct {
    uint16_t op, a, b, c;
} Operation;

typedef struct {
    uint32_t kind, name_size;
} InputHead;

/* Answers are a run of these, each followed by its body. */
typedef struct PACKED {
    uint32_t size;
    int64_t number, area;
    float cost_s;
    uint8_t holds;
} RecordHead;

enum { NOTHING, ERROR, VALUE, PARTS };

/* A body of PARTS is a run of these, so two bodies are merged by putting them end to end. */
typedef struct {
    uint32_t size, type;
} PartHead;

enum { SAMPLES, TALLY, ROWS, OUTLINE, SAME, HELD /* ids of points, as int64 */, ROUNDED /* see rounding.c */, RECORDS };

/* After it come its blocks, and then the values of each, row by row. */
typedef struct {
    PartHead head;
    uint32_t blocks;
    int32_t rank; /* that holds the first block */
} SamplesHead;

/* A rectangle of one level's layer: see samples.c. `last` is included. */
typedef struct {
    uint16_t level, first[2], last[2];
} Block;

/* A number with about 30 digits, which holds any 64-bit integer exactly. */
typedef struct {
    double value, rest;
} Pair;

/* It sorts the same way whoever holds it, so that ties never depend on placement. A cell's is its centre's z, y and x
 * in half finest cells, and its level. A point's is its id, and the bits of its position. */
typedef struct {
    int64_t key[4];
} Place;

typedef struct {
    PartHead head;
    int64_t count, bad;   /* values that count, and those that aren't finite; an extreme's `count` is only 0 or not */
    uint64_t area, print; /* the sum and the fingerprint of the patches within reach */
    Place best_at, bad_at;
    Pair best; /* the greatest sign * value */
    Pair weighted, weight, plain;
} Tally;

/* After it come `count` rows, each as its differences from the one before: see layouts.c. */
typedef struct {
    PartHead head;
    int64_t total, count, limit;
} RowsHead;

#endif
