/* See tests/system/test_unchanged_results.py. Each step moves the masses to an array of another length. */
#include <livesteer.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MOST = 12 };
static double *mass, dt[2] = {1e-3, 1e-3};
static int count;

static int64_t next_dt(void *unused, double *values) {
    values[0] = fmin(0.5 / mass[0], 1.02 * dt[0]);
    values[1] = dt[0] / 3;
    return 0;
}

static int64_t set_rows(void *unused) {
    static const double positions[2 * MOST];
    return livesteer_set_rows("dust", count, 2, NULL, positions, NULL);
}

static int64_t bind(void *unused) { return livesteer_bind("dust", "mass", LIVESTEER_FLOAT64, mass, count); }

static void resize(int length) {
    double *resized = malloc(length * sizeof *resized);
    for (int at = 0; at < length; at++) resized[at] = at < count ? mass[at] : 1 + at / 7.0;
    free(mass);
    mass = resized, count = length;
}

int main(int argc, char **argv) {
    const bool is_plain = !strcmp(argv[1], "plain");
    FILE *trace = fopen("trace", "w");
    resize(MOST);
    if (!is_plain) {
        livesteer_attach(NULL, NULL, 0, NULL);
        livesteer_points("dust", 2, (double[]){-1, -1, 1, 1}, "mass = 'kg'", "ids = false");
        set_rows(NULL);
        livesteer_on_access(set_rows, NULL);
        livesteer_binder("dust", bind, NULL);
    }
    bool last = false;
    for (int step = 1; !last; step++) {
        resize(MOST - step % 5);
        for (int at = 0; at < count; at++) mass[at] += dt[0] * sin(mass[at]) + dt[1];
        const bool is_held = !access("hold", F_OK);
        if (is_held) usleep(5000);
        last = !is_held && step >= atoi(argv[2]);
        double next[2];
        if (is_plain) next_dt(NULL, next), memcpy(dt, next, sizeof dt);
        else livesteer_end_step(step, step, last, next_dt, NULL, dt, 2);
        fprintf(trace, "%a %a %a %a\n", dt[0], dt[1], mass[0], mass[count - 1]);
    }
    if (!is_plain) livesteer_close();
    return fclose(trace);
}
