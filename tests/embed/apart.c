/* Two ranks take turns to wait a while for the other to get through a boundary first, and list in `apart` the
 * steps at which it did. They run until a command sets `gate`, and then write their step to `gate0` and `gate1`. */
#include <livesteer_mpi.h>
#include <stdio.h>
#include <unistd.h>

static void note(const char *name, long number) {
    FILE *file = fopen(name, "a");
    fprintf(file, "%ld\n", number);
    fclose(file);
}

int main(void) {
    int rank;
    long step = 0;
    double gate = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (livesteer_attach_mpi(MPI_COMM_WORLD, NULL, 0, NULL)) return 2;
    if (livesteer_parameters("knobs", "gate = {default = 0}", 0, NULL, NULL)) return 3;
    while (!gate) {
        int late = ++step % 2 == rank, through = 0;
        usleep(5000);
        for (int tries = 0; late && tries < 20 && !through; tries++, usleep(1000))
            MPI_Iprobe(1 - rank, 0, MPI_COMM_WORLD, &through, MPI_STATUS_IGNORE);
        if (livesteer_apply(step, step) || livesteer_publish(step, step)) return 4;
        if (late) MPI_Recv(NULL, 0, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (!late) MPI_Ssend(NULL, 0, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD);
        if (through) note("apart", step);
        if (livesteer_get("knobs", "gate", &gate)) return 5;
    }
    if (livesteer_close()) return 6;
    note(rank ? "gate1" : "gate0", step);
    return MPI_Finalize();
}
