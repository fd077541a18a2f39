/* Sums and extremes of runs of values, and how they merge. */
#include "kernels.h"

#define STRETCH 64 /* values among which an extreme is looked for again, to find its place */
#define LANES 4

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
static double quick_sum(const double *values, int32_t count) {
    Doubles sums[LANES] = {0};
    int32_t at = 0;
    for (; at + 2 * LANES <= count; at += 2 * LANES)
        for (int lane = 0; lane < LANES; lane++) sums[lane] += *(const Doubles *)(values + at + 2 * lane);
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

/* The first of the greatest sign * value, among values that are all finite. */
static int32_t quick_extreme(const double *values, int32_t count, double sign) {
    int32_t best_at = 0, at = 0;
    double best = sign * values[0];
    for (; at + STRETCH <= count; at += STRETCH) {
        Doubles tops[LANES] = {{best, best}, {best, best}, {best, best}, {best, best}};
        for (int32_t within = at; within < at + STRETCH; within += 2 * LANES)
            for (int lane = 0; lane < LANES; lane++)
                tops[lane] = greater(sign * *(const Doubles *)(values + within + 2 * lane), tops[lane]);
        Doubles both = greater(greater(tops[0], tops[1]), greater(tops[2], tops[3]));
        if (both[0] > best || both[1] > best) best = both[0] > both[1] ? both[0] : both[1], best_at = at;
    }
    for (; at < count; at++)
        if (sign * values[at] > best) best = sign * values[at], best_at = at;
    while (best_at < count - 1 && sign * values[best_at] != best) best_at++;
    return best_at;
}

/* `rests` is only for 64-bit integers, and `keep` is NULL if all count. With no values, cells are only counted. */
Summary summarise(const double *values, const double *rests, const uint8_t *keep, int32_t count, int sign) {
    if (!keep && !rests) {
        double sum = values ? quick_sum(values, count) : 0;
        if (isfinite(sum)) {
            int32_t at = sign ? quick_extreme(values, count, sign) : 0;
            return (Summary){{sign ? sign * values[at] : sum, 0}, count, 0, at, 0};
        }
    }
    Summary summary = {{sign ? -INFINITY : 0, 0}};
    for (int32_t at = 0; at < count; at++) {
        if (keep && keep[at] == LEFT_OUT) continue;
        Pair value = {values ? values[at] : 0, rests ? rests[at] : 0};
        if (!isfinite(value.value) || (keep && keep[at] == UNKNOWN)) {
            if (!summary.bad++) summary.bad_at = at;
            if (!counts(value.value, sign) || (keep && keep[at] == UNKNOWN)) continue;
        }
        summary.count++;
        Pair turned = {sign * value.value, sign * value.rest};
        if (sign && pair_above(turned, summary.value))
            summary.value = turned, summary.at = at;
        else if (!sign && rests)
            pair_add(&summary.value, value);
        else if (!sign)
            summary.value.value += value.value;
    }
    return summary;
}

Tally tally_blank(void) { return (Tally){{sizeof(Tally), TALLY}, .best = {-INFINITY, 0}}; }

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
