/* A mesh of one patch, for solvers that change their objects. */
#include <livesteer.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static double *u;
static int side;

static int64_t bind_u(void *data) { return livesteer_bind("plate", "u", LIVESTEER_FLOAT64, u, side * side); }

static void declare_mesh(int cells) {
    side = cells;
    livesteer_mesh("plate", 2, (double[]){0, 0, 1, 1}, (int[]){side, side}, 1, NULL, 0, "u = {writable = true}", NULL);
    livesteer_set_layout("plate", 1, 2, (int[]){0}, (int[]){0, 0}, (int[]){side, side});
    livesteer_binder("plate", bind_u, NULL);
}
