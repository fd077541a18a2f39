/* Windows with a tolerance. Values are rounded to multiples of a step, and sent in as few bits as their range needs.
 *
 * The step is a power of two, so that rounding is the only inexact operation: a value moves by half a step at most, a
 * float32 stays one, and the result doesn't depend on which rank held it or on its neighbours.
 *
 * A ROUNDED part is a SAMPLES part whose values are in packs of PACK. A pack is a byte for its bits, its least value
 * as a double, and then each value's steps above that. If its byte has SPECIAL, the three highest codes are NaN and the
 * infinities. If the byte is PLAIN, codes would have saved nothing, and the rounded values follow as they are.
 */
#include "kernels.h"

#define PACK 128
#define BITS_MAX 31
enum { SPECIAL = 0x40, PLAIN = 0x80 };

/* Codes are dealt in turn to four streams of bits, whose words alternate, so that one instruction moves four. */
typedef uint32_t Four __attribute__((vector_size(16)));

INLINE size_t bytes_of(size_t count, int bits) { return ((count + 3) / 4 * bits + 31) / 32 * sizeof(Four); }
INLINE int bits_of(double top) { return top >= 1u << BITS_MAX ? 64 : top ? 32 - __builtin_clz(top) : 0; }

INLINE double value_at(const char *from, size_t at, size_t width) {
    return width == 8 ? LOAD(double, from + 8 * at) : LOAD(float, from + 4 * at);
}

INLINE char *put_plain(const double *values, size_t count, size_t width, char *to) {
    if (width == 8) memcpy(to, values, 8 * count);
    for (size_t at = 0; width == 4 && at < count; at++) memcpy(to + 4 * at, &(float){values[at]}, 4);
    return to + count * width;
}

/* The usual case, which compiles to vector instructions. Adding `shift` rounds a value, and leaves its count of steps
 * in its low bits. Returns the pack's first byte, or -1 if any value is too large for that, or not finite. */
INLINE int code_quickly(const char *from, size_t count, size_t width, double step, uint32_t *codes, double *low) {
    double shift = step * 0x1.8p52, first = value_at(from, 0, width) + shift;
    uint64_t origin = LOAD(uint64_t, &first) - (1 << (BITS_MAX - 1)), any = 0;
    for (size_t at = 0; at < count; at++) {
        double shifted = value_at(from, at, width) + shift;
        uint64_t code = LOAD(uint64_t, &shifted) - origin;
        codes[at] = code, any |= code;
    }
    if (any >> BITS_MAX || !(fabs(first - shift) < step * 0x1p50)) return -1;
    int32_t bottom = INT32_MAX, top = 0;
    for (size_t at = 0; at < count; at++) {
        int32_t code = codes[at];
        bottom = code < bottom ? code : bottom, top = code > top ? code : top;
    }
    for (size_t at = 0; at < count; at++) codes[at] -= bottom;
    *low = first - shift - codes[0] * step;
    return bits_of(top - bottom);
}

INLINE double rounded(double value, double step) {
    double shift = copysign(step * 0x1p52, value); /* from there on, every double is a multiple of the step */
    return fabs(value) < fabs(shift) ? value + shift - shift : value;
}

/* The same for any values. */
static int code_slowly(const char *from, size_t count, size_t width, double step, uint32_t *codes, double *low) {
    double values[PACK], bottom = INFINITY, top = -INFINITY, per_step = 1 / step;
    bool special = false;
    for (size_t at = 0; at < count; at++) {
        double value = values[at] = rounded(value_at(from, at, width), step);
        if (isfinite(value)) bottom = value < bottom ? value : bottom, top = value > top ? value : top;
        special |= !isfinite(value);
    }
    if (bottom > top) bottom = top = 0;
    int bits = bits_of((top - bottom) * per_step + 3 * special);
    if (bits > BITS_MAX) return PLAIN;
    for (size_t at = 0; at < count; at++) {
        double value = values[at];
        codes[at] = isfinite(value) ? (value - bottom) * per_step : (1u << bits) - (isnan(value) ? 1 : 2 + (value < 0));
    }
    *low = bottom;
    return bits | special * SPECIAL;
}

/* Writes at most one byte more than the values took, and only once it has read them. */
INLINE char *put_pack(const char *from, size_t count, size_t width, double step, char *to) {
    uint32_t codes[PACK + 4];
    double low = 0, values[PACK];
    int form = code_quickly(from, count, width, step, codes, &low);
    if (form < 0) form = code_slowly(from, count, width, step, codes, &low);
    int bits = form & ~SPECIAL, used = 0;
    if (form == PLAIN || sizeof low + bytes_of(count, bits) >= count * width) {
        for (size_t at = 0; at < count; at++) values[at] = rounded(value_at(from, at, width), step);
        return *to = PLAIN, put_plain(values, count, width, to + 1);
    }
    *to = form, to = mempcpy(to + 1, &low, sizeof low);
    Four word = {0};
    memset(codes + count, 0, sizeof word);
    for (size_t at = 0; at < count; at += 4) {
        Four four = LOAD(Four, codes + at);
        word |= four << used;
        if ((used += bits) >= 32) to = mempcpy(to, &word, sizeof word), used -= 32, word = four >> (bits - used);
    }
    return used ? mempcpy(to, &word, sizeof word) : to;
}

/* Turns the SAMPLES part that runs from `start` to the end of the output into a ROUNDED one. */
int round_part(Output *out, size_t start, size_t width, double step) {
    SamplesHead head = LOAD(SamplesHead, out->data + start);
    size_t first = sizeof head + head.blocks * sizeof(Block), count = (head.head.size - first) / width;
    size_t spare = count / PACK + 1; /* for the first byte of each pack, if all are plain */
    if (!output_extend(out, spare)) return -1;
    char *to = out->data + start + first;
    const char *from = memmove(to + spare, to, count * width);
    for (size_t at = 0; at < count; at += PACK)
        to = width == 8 ? put_pack(from + 8 * at, least(PACK, count - at), 8, step, to)
                        : put_pack(from + 4 * at, least(PACK, count - at), 4, step, to);
    out->size = to - out->data;
    memcpy(out->data + start, &(PartHead){out->size - start, ROUNDED}, sizeof(PartHead));
    return 0;
}

/* Returns where the next pack begins, or NULL if this one is malformed. */
static const char *take_pack(const char *from, const char *end, size_t count, size_t width, double step, char *to) {
    static const double specials[] = {NAN, INFINITY, -INFINITY};
    if (from >= end) return NULL;
    uint8_t form = *from++, bits = form & ~SPECIAL;
    size_t size = form == PLAIN ? count * width : sizeof(double) + bytes_of(count, bits);
    if (size > (size_t)(end - from) || (form != PLAIN && bits > BITS_MAX)) return NULL;
    if (form == PLAIN) return memcpy(to, from, size), from + size;
    Four words[PACK / 4 + 1], fours[PACK / 4];
    double values[PACK], low = LOAD(double, from);
    memset(mempcpy(words, from + sizeof low, size - sizeof low), 0, 2 * sizeof(Four));
    int32_t top = (1u << bits) - 1, *codes = (int32_t *)fours;
    for (size_t at = 0, bit = 0; 4 * at < count; at++, bit += bits)
        fours[at] = (words[bit / 32] >> (int)(bit % 32) | words[bit / 32 + 1] << 1 << (int)(31 - bit % 32)) & top;
    for (size_t at = 0; at < count; at++) values[at] = low + codes[at] * step;
    for (size_t at = 0; form & SPECIAL && at < count; at++)
        if (top - codes[at] < 3) values[at] = specials[top - codes[at]];
    put_plain(values, count, width, to);
    return from + size;
}

/* The SAMPLES part that a ROUNDED one stands for. */
PyObject *py_unround(PyObject *module, PyObject *args) {
    const char *data;
    Py_ssize_t size;
    int kind, exponent;
    if (!PyArg_ParseTuple(args, "y#ii", &data, &size, &kind, &exponent)) return NULL;
    SamplesHead head = size < (Py_ssize_t)sizeof head ? (SamplesHead){0} : LOAD(SamplesHead, data);
    int64_t first = sizeof head + head.blocks * sizeof(Block), width = kind == F4 ? 4 : 8, count = 0;
    for (size_t at = 0; first <= size && at < head.blocks; at++) {
        Block block = LOAD(Block, data + sizeof head + at * sizeof block);
        count += most(block.last[0] - block.first[0] + 1, 0) * most(block.last[1] - block.first[1] + 1, 0);
    }
    if (first > size || count > PACK * size) return malformed(), NULL;
    PyObject *part = PyBytes_FromStringAndSize(NULL, first + count * width);
    if (!part) return NULL;
    char *to = mempcpy(PyBytes_AS_STRING(part), data, first);
    memcpy(to - first, &(PartHead){first + count * width, SAMPLES}, sizeof(PartHead));
    const char *from = data + first;
    double step = ldexp(1, exponent);
    for (int64_t at = 0; from && at < count; at += PACK)
        from = take_pack(from, data + size, least(PACK, count - at), width, step, to + at * width);
    if (from) return part;
    Py_DECREF(part);
    return malformed(), NULL;
}
