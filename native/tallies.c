/* Sums and extremes of runs of values, and how they merge. */
#include "kernels.h"

#define STRETCH 128 /* values among which an extreme is looked for again, to find its place */
#define LANES 4
#define INFINITY_BITS 0x7ff0000000000000

typedef double Doubles __attribute__((vector_size(16), aligned(8)));
typedef int64_t Bits __attribute__((vector_size(16)));

/* Knuth's two-sum: `rest` collects what rounding takes from `value`. */
INLINE Pair two_sum(double a, double b) {
    double sum = a + b, taken = sum - a;
    return (Pair){sum, (a - (sum - taken)) + (b - taken)};
}

/* Adding pairs gives the same total in any order, to about 30 digits. */
void pair_add(Pair *sum, Pair term) {
    Pair rough = two_sum(sum->value, term.value);
    *sum = isfinite(rough.value) ? two_sum(rough.value, rough.rest + sum->rest + term.rest) : (Pair){rough.value, 0};
}

/* The order of additions is written out, so that every compiler gives the same bits. */
static double quick_sum(const double *values, int32_t count, int64_t ahead) {
    Doubles sums[LANES] = {0};
    int32_t at = 0;
    for (; at + 2 * LANES <= count; at += 2 * LANES) {
        __builtin_prefetch((const char *)(values + at) + ahead, 0, 2);
        for (int lane = 0; lane < LANES; lane++) sums[lane] += *(const Doubles *)(values + at + 2 * lane);
    }
    Doubles both = (sums[0] + sums[1]) + (sums[2] + sums[3]);
    double sum = both[0] + both[1];
    for (; at < count; at++) sum += values[at];
    return sum;
}

INLINE Doubles greater(Doubles a, Doubles b) {
#ifdef __SSE2__
    return __builtin_ia32_maxpd(a, b);
#else
    Bits above = (Bits)(a > b);
    return (Doubles)(((Bits)a & above) | ((Bits)b & ~above));
#endif
}

/* The greatest sign * value of a row, whose values are added to `sums`. It asks for the lines `ahead` of its own. */
INLINE double row_extreme(const char *row, int32_t width, double sign, int64_t ahead, Doubles sums[LANES]) {
    Doubles tops[LANES];
    int32_t at = 0;
    for (int lane = 0; lane < LANES; lane++) tops[lane] = (Doubles){-INFINITY, -INFINITY};
    for (; at + 2 * LANES <= width; at += 2 * LANES) {
        __builtin_prefetch(row + 8 * at + ahead, 0, 2);
        for (int lane = 0; lane < LANES; lane++) {
            Doubles values = LOAD(Doubles, row + 8 * at + 16 * lane);
            sums[lane] += values, tops[lane] = greater(sign * values, tops[lane]);
        }
    }
    Doubles both = greater(greater(tops[0], tops[1]), greater(tops[2], tops[3]));
    for (; at < width; at++) {
        Doubles value = {load(F8, row + 8 * at), load(F8, row + 8 * at)};
        sums[0] += value, both = greater(sign * value, both);
    }
    return both[0] > both[1] ? both[0] : both[1];
}

/* Finds the first of the greatest sign * value in rows of doubles, in one pass. False if some may not be finite. */
bool quick_extreme(const Rows *rows, int sign, Summary *summary) {
    Doubles sums[LANES] = {0};
    int32_t best_row = 0, at = 0, width = rows->width;
    double best = -INFINITY;
    for (int32_t row = 0; row < rows->count; row++) {
        double top = row_extreme(rows->first + row * rows->pitch, width, sign, rows->ahead, sums);
        best_row = top > best ? row : best_row, best = top > best ? top : best;
    }
    const char *row = rows->first + best_row * rows->pitch;
    while (at < width - 1 && sign * load(F8, row + 8 * at) != best) at++;
    *summary = (Summary){{sign * load(F8, row + 8 * at), 0}, rows->count * width, 0, best_row * width + at, 0};
    Doubles sum = (sums[0] + sums[1]) + (sums[2] + sums[3]);
    return isfinite(sum[0] + sum[1]);
}

/* The same for one run. Its end may be only part of a stretch. */
static bool run_extreme(const double *values, int32_t count, int sign, int64_t ahead, Summary *summary) {
    int32_t width = least(count, STRETCH), whole = count / width * width;
    Summary rest;
    if (!quick_extreme(&(Rows){(const char *)values, 8 * width, ahead, width, count / width}, sign, summary))
        return false;
    summary->count = count;
    if (whole == count) return true;
    if (!quick_extreme(&(Rows){(const char *)(values + whole), 0, ahead, count - whole, 1}, sign, &rest)) return false;
    if (rest.value.value > summary->value.value) summary->value = rest.value, summary->at = whole + rest.at;
    return true;
}

/* It compares the doubles' bits, which compilers can do on vectors. */
FOR_EACH_CPU static void narrow(const int64_t *condition, int32_t count, uint8_t *restrict keep) {
    for (int32_t at = 0; at < count; at++) {
        int64_t size = condition[at] & INT64_MAX, mark = (size != 0) + (int64_t)(size > INFINITY_BITS);
        keep[at] = -keep[at] & mark;
    }
}

/* Says where a condition holds or is NaN. Only for SOME_CELLS does it write the mask, which it narrows if `masked`. */
Share narrow_mask(const double *condition, int32_t count, uint8_t *restrict keep, bool masked) {
    bool alike = !isnan(*condition) && !memcmp(condition, condition + 1, (count - 1) * sizeof *condition);
    if (alike) return *condition ? ALL_CELLS : NO_CELLS;
    if (!masked) memset(keep, KEPT, count);
    narrow((const int64_t *)condition, count, keep);
    return SOME_CELLS;
}

/* Copies the values, with `filler` for those that are left out. Returns how many are kept, or 0 if any is UNKNOWN. */
FOR_EACH_CPU static int32_t fill_gaps(const int64_t *values, const uint8_t *keep, int32_t count, int64_t filler,
                                      int64_t *restrict to) {
    uint16_t kept = 0;
    uint8_t marks = 0;
    for (int32_t at = 0; at < count; at++) kept += keep[at], marks |= keep[at];
    for (int32_t at = 0; values && at < count; at++) to[at] = filler ^ ((values[at] ^ filler) & -(int64_t)keep[at]);
    return marks == KEPT ? kept : 0;
}

/* Gaps are filled with what changes nothing: 0 for a sum, and for an extreme the first value that counts. */
static bool quick_masked(const double *values, const uint8_t *keep, int32_t count, int sign, int64_t ahead,
                         Summary *summary) {
    double filled[TILE_CELLS];
    const uint8_t *first = count <= TILE_CELLS ? memchr(keep, KEPT, count) : NULL;
    int64_t filler = first && sign ? LOAD(int64_t, values + (first - keep)) : 0;
    int32_t kept = first ? fill_gaps((const int64_t *)values, keep, count, filler, (int64_t *)filled) : 0;
    if (!kept) return false;
    *summary = summarise(values ? filled : NULL, NULL, NULL, count, sign, (intptr_t)values + ahead - (intptr_t)filled);
    summary->count = kept, summary->at = most(summary->at, first - keep);
    return !summary->bad;
}

/* `rests` is only for 64-bit integers, and `keep` is NULL if all count. With no values, cells are only counted. */
Summary summarise(const double *values, const double *rests, const uint8_t *keep, int32_t count, int sign,
                  int64_t ahead) {
    Summary summary;
    if (keep && !rests && quick_masked(values, keep, count, sign, ahead, &summary)) return summary;
    if (!keep && !rests && sign && count) {
        if (run_extreme(values, count, sign, ahead, &summary)) return summary;
    } else if (!keep && !rests && !sign) {
        double sum = values ? quick_sum(values, count, ahead) : 0;
        if (isfinite(sum)) return (Summary){{sum, 0}, count};
    }
    summary = (Summary){{sign ? -INFINITY : 0, 0}};
    for (int32_t at = 0; at < count; at++) {
        if (keep && keep[at] == LEFT_OUT) continue;
        Pair value = {values ? values[at] : 0, rests ? rests[at] : 0};
        if (!isfinite(value.value) || (keep && keep[at] == UNKNOWN)) {
            if (!summary.bad++) summary.bad_at = at;
            if (isnan(value.value) || (keep && keep[at] == UNKNOWN)) continue;
        }
        summary.count++;
        Pair turned = {sign * value.value, sign * value.rest};
        if (sign && (summary.count == 1 || pair_above(turned, summary.value)))
            summary.value = turned, summary.at = at;
        else if (!sign && rests)
            pair_add(&summary.value, value);
        else if (!sign)
            summary.value.value += value.value;
    }
    return summary;
}

/* Its place is the last of all, so that even minus infinity wins against it. */
Tally tally_blank(void) {
    Place last = {{INT64_MAX, INT64_MAX, INT64_MAX, INT64_MAX}};
    return (Tally){{sizeof(Tally), TALLY}, .best_at = last, .best = {-INFINITY, 0}};
}

/* `value` has been multiplied by the sign. */
void tally_offer(Tally *tally, Pair value, const Place *place) {
    if (pair_above(value, tally->best) || (!pair_above(tally->best, value) && place_before(place, &tally->best_at)))
        tally->best = value, tally->best_at = *place;
}

void tally_spoil(Tally *tally, int64_t bad, const Place *place) {
    if (bad && (!tally->bad || place_before(place, &tally->bad_at))) tally->bad_at = *place;
    tally->bad += bad;
}

void tally_merge(Tally *tally, const Tally *other) {
    tally->count += other->count, tally->area += other->area, tally->print += other->print;
    tally_offer(tally, other->best, &other->best_at);
    tally_spoil(tally, other->bad, &other->bad_at);
    pair_add(&tally->weighted, other->weighted);
    pair_add(&tally->weight, other->weight);
    pair_add(&tally->plain, other->plain);
}
