/* Swaps two arrays at every step. The compiler is given their SIDE, and what comes BEFORE each boundary. */
#include "plate.h"

static double one[SIDE * SIDE], other[SIDE * SIDE];

int main(void) {
    double *next = other, *old, dt = 1;
    u = one;
    livesteer_attach(NULL, NULL, 0, NULL);
    declare_mesh(SIDE);
    for (int step = 1;; step++) {
        usleep(10000);
        for (int at = 0; at < SIDE * SIDE; at++) next[at] = step;
        old = u, u = next, next = old;
        BEFORE;
        livesteer_apply(step, step);
        livesteer_publish(step, step);
    }
}
