/* Linked into an example with --wrap. It times the steps, and the library's calls within them.
 *
 * $WORK pads each step with that many thousand sines. With $BARE, the boundary's calls never reach the library.
 */
#define LIVESTEER_CHECK_ERRORS
#include <livesteer.h>
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static int bare, work, steps;
static double inside_s, started_s, started_cpu_s;

static double read_s(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static double clock_s(void) { return read_s(CLOCK_MONOTONIC); }
static double cpu_s(void) { return read_s(CLOCK_THREAD_CPUTIME_ID); }

#define TIMED(name, parameters, ...)                         \
    int __real_livesteer_##name parameters;                  \
    static double name##_s;                                  \
    static int timed_##name parameters {                     \
        double before_s = cpu_s();                           \
        int result = __real_livesteer_##name(__VA_ARGS__);   \
        double spent_s = cpu_s() - before_s;                 \
        inside_s += spent_s, name##_s += spent_s * !!steps;  \
        return result;                                       \
    }
#define SKIPPED(name, parameters, ...)    \
    TIMED(name, parameters, __VA_ARGS__)  \
    int __wrap_livesteer_##name parameters { return bare ? 0 : timed_##name(__VA_ARGS__); }

TIMED(agree, (double *value), value)
SKIPPED(apply, (int64_t step, double time), step, time)
SKIPPED(set_layout, (const char *a, size_t b, int c, int *d, int *e, int *f), a, b, c, d, e, f)
TIMED(get, (const char *owner, const char *name, double *value), owner, name, value)
TIMED(publish, (int64_t step, double time), step, time)

/* The example's `agree` takes the place of a reduction. */
int __wrap_livesteer_agree(double *value) {
    if (!bare) return timed_agree(value);
    double before_s = cpu_s();
    int result = MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    inside_s += cpu_s() - before_s;
    return result;
}

int __wrap_livesteer_get(const char *owner, const char *name, double *value) {
    static double known[128];
    double *last = &known[name[0] & 127];
    int result = bare ? 0 : timed_get(owner, name, last);
    *value = *last;
    return result;
}

int __wrap_livesteer_publish(int64_t step, double time) {
    int result = bare ? 0 : timed_publish(step, time);
    if (step == 1) bare = getenv("BARE") != NULL, work = atoi(getenv("WORK")), started_s = clock_s() + 2;
    volatile double sum = 0;
    for (int i = 0; i < 1000 * work; i++) sum += sin(i);
    if (!steps && clock_s() < started_s) return result;
    if (!steps++) started_s = clock_s(), started_cpu_s = cpu_s(), inside_s = 0;
    if (clock_s() > started_s + 4) {
        double each_ms = 1e3 / (steps - 1), solver_s = cpu_s() - started_cpu_s - inside_s;
        printf("{\"step_ms\": %f, \"solver_ms\": %f, \"inside_ms\": %f, ", each_ms * (clock_s() - started_s),
               each_ms * solver_s, each_ms * inside_s);
        double each_us = 1e3 * each_ms;
        printf("\"calls\": \"agree %.1f, apply %.1f, publish %.1f, get %.1f, set_layout %.1f\"}\n",
               each_us * agree_s, each_us * apply_s, each_us * publish_s, each_us * get_s, each_us * set_layout_s);
        fflush(stdout);
        _Exit(0);
    }
    return result;
}
