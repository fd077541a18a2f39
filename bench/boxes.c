/* A solver that is shaped like an AMReX code: thousands of small boxes, each with all of its components together, and
 * a regrid at every step. Its arguments are the boxes along a side, the components, their ghosts, and a step's seconds.
 * Every cell of component c holds 100 * step + c, and every ghost -1. It prints the CPU time of each boundary. */
#include <livesteer.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { SIDE = 16, BOXES_MAX = 1 << 16, FIELDS_MAX = 64 };
static int boxes, fields, width, level[BOXES_MAX], lo[BOXES_MAX][2], hi[BOXES_MAX][2];
static double *box[BOXES_MAX];
static char names[FIELDS_MAX][8];

static double cpu_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static int64_t bind_all(void *unused) {
    static void *patches[BOXES_MAX];
    for (int field = 0; field < fields; field++) {
        for (int at = 0; at < boxes; at++) patches[at] = box[at] + field * width * width;
        livesteer_bind_patches("amr", names[field], LIVESTEER_FLOAT64, patches);
    }
    return 0;
}

static void regrid(int step, int across, int ghosts, double *arena) {
    for (int at = 0; at < boxes; at++) {
        int place = (at + step) % boxes;
        lo[at][0] = place % across * SIDE, lo[at][1] = place / across * SIDE;
        hi[at][0] = lo[at][0] + SIDE, hi[at][1] = lo[at][1] + SIDE;
        double *cell = box[at] = arena + (size_t)at * fields * width * width + step % 64; /* No address lasts. */
        for (int field = 0; field < fields; field++)
            for (int y = -ghosts; y < SIDE + ghosts; y++)
                for (int x = -ghosts; x < SIDE + ghosts; x++)
                    *cell++ = x < 0 || y < 0 || x >= SIDE || y >= SIDE ? -1 : 100.0 * step + field;
    }
}

int main(int argc, char **argv) {
    int across = atoi(argv[1]), ghosts = atoi(argv[3]);
    char declared[16 * FIELDS_MAX], *end = declared;
    boxes = across * across, fields = atoi(argv[2]), width = SIDE + 2 * ghosts;
    for (int field = 0; field < fields; field++) {
        sprintf(names[field], "c%d", field);
        end += sprintf(end, "%sc%d = ''", field ? ", " : "", field);
    }
    double *arena = calloc((size_t)boxes * fields * width * width + 64, sizeof *arena), step_s = atof(argv[4]);
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_mesh("amr", 2, (double[]){0, 0, 1, 1}, (int[]){SIDE * across, SIDE * across}, 1, NULL, ghosts, declared, NULL);
    for (int step = 1;; step++) {
        double until = cpu_s() + step_s, nothing = 0;
        regrid(step, across, ghosts, arena);
        while (cpu_s() < until) continue;
        until = cpu_s();
        livesteer_agree(&nothing);
        livesteer_set_layout("amr", boxes, 2, level, *lo, *hi);
        if (step == 1) livesteer_binder("amr", bind_all, NULL);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
        printf("%d %g\n", step, cpu_s() - until), fflush(stdout);
    }
}
