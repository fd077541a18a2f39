/* A solver with BOXES boxes of 16 x 16 cells that swaps its arrays, and regrids at every fourth step.
 * It prints the thread's time in the library, in microseconds a step. Usage: boxes BOXES STEP_MS SECONDS
 */
#include <livesteer.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { SIDE = 16, ACROSS = 64, MOST = 4096 };
static int boxes, regrids, shown = -1, level[MOST], lo[MOST][2], hi[MOST][2];
static double *now[MOST], *next[MOST];

double seconds(int of_thread) {
    struct timespec it;
    clock_gettime(of_thread ? CLOCK_THREAD_CPUTIME_ID : CLOCK_MONOTONIC, &it);
    return it.tv_sec + 1e-9 * it.tv_nsec;
}

/* It also leaves the caches cold. */
void work_until(double until) {
    static volatile char memory[64 << 20];
    static size_t at;
    while (seconds(0) < until)
        for (int count = 0; count < 1000; count++) memory[at = (at + 64) % sizeof memory]++;
}

#ifndef CLOCKS_ONLY
static int64_t lay_out(void *data) {
    if (shown == regrids) return 0;
    for (int b = 0; b < boxes; b++) {
        int place = (b + regrids) % boxes;
        lo[b][0] = place % ACROSS * SIDE, lo[b][1] = place / ACROSS * SIDE, hi[b][0] = lo[b][0] + SIDE, hi[b][1] = lo[b][1] + SIDE;
    }
    shown = regrids;
    return livesteer_set_layout("mesh", boxes, 2, level, *lo, *hi);
}

static int64_t bind(void *data) { return livesteer_bind_patches("mesh", "u", LIVESTEER_FLOAT64, (void **)now); }
static int64_t propose(void *data, double *dt) { return livesteer_get("job", "cfl", dt); }

int main(int count, char **words) {
    double step_s = atof(words[2]) / 1e3, dt, spent = 0;
    int steps = atof(words[3]) / step_s, warm = 3 / step_s;
    boxes = atoi(words[1]);
    for (int b = 0; b < boxes; b++) now[b] = calloc(SIDE * SIDE, 8), next[b] = calloc(SIDE * SIDE, 8);
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_mesh("mesh", 2, (double[]){0, 0, 1, 1}, (int[]){ACROSS * SIDE, ACROSS * SIDE}, 1, NULL, 0, "u = {writable = true}", NULL);
    livesteer_parameters("job", "cfl = 0.5", 0, NULL, NULL);
    livesteer_on_access(lay_out, NULL), livesteer_binder("mesh", bind, NULL);
    for (int step = 1; step <= warm + steps + 1; step++) {
        work_until(seconds(0) + step_s);
        for (int b = 0; b < boxes; b++) {
            double *old = now[b];
            if (step % 4 == 0 && b % 32 == regrids % 32) free(old), old = calloc(SIDE * SIDE + regrids % 3 * 8, 8);
            now[b] = next[b], next[b] = old;
        }
        regrids += step % 4 == 0;
        double began = seconds(1);
        livesteer_end_step(step, step, step > warm + steps, propose, NULL, &dt, 1);
        if (step > warm && step <= warm + steps) spent += seconds(1) - began;
    }
    livesteer_close();
    printf("%.1f\n", 1e6 * spent / steps);
}
#endif
