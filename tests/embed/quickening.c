/* Rank 0's clock is half a step behind, and ranks wait for each other's files after each step. Thirty steps after a
 * command sets `leap`, the clocks go to five steps of that length before 1e6. Each rank lists its last time. */
#define _DEFAULT_SOURCE
#include <livesteer_mpi.h>
#include <stdio.h>
#include <unistd.h>

static const char *named(long step, int rank) {
    static char name[64];
    snprintf(name, sizeof name, "marks/%ld.%d", step, rank);
    return name;
}

int main(void) {
    int rank, size;
    long leapt = 0;
    double gate = 0, leap = 0, now = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (livesteer_attach_mpi(MPI_COMM_WORLD, NULL, 0, NULL)) return 2;
    if (livesteer_parameters("clock", "gate = {default = 0}, leap = {default = 0}", 0, NULL, NULL)) return 3;
    for (long step = 1; !gate; step++) {
        if (leap && !leapt) leapt = step + 30;
        now = step - 0.5 * !rank;
        if (leapt && step >= leapt) now = 1e6 + leap * (now - leapt - 5);
        if (rank) usleep(20000); /* so rank 0 would have left MPI before the others come */
        if (livesteer_apply(step, now) || livesteer_publish(step, now)) return 4;
        fclose(fopen(named(step, rank), "w"));
        for (int other = 0; other < size; other++)
            while (access(named(step, other), F_OK)) usleep(2000);
        if (livesteer_get("clock", "gate", &gate) || livesteer_get("clock", "leap", &leap)) return 5;
    }
    if (livesteer_close()) return 6;
    FILE *file = fopen(named(-1, rank), "w");
    fprintf(file, "%f", now);
    fclose(file);
    return MPI_Finalize();
}
