/* More attempts in one process than MPICH has communicators. */
#define LIVESTEER_CHECK_ERRORS
#include <livesteer_mpi.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int number = 0; number < 2100; number++) {
        if (livesteer_attach_mpi(MPI_COMM_WORLD, NULL, 0, NULL)) return 1;
        if (!livesteer_attach_mpi(MPI_COMM_WORLD, NULL, 0, NULL)) return 2;
        if (livesteer_apply(1, 1) || livesteer_close()) return 3;
    }
    return MPI_Finalize();
}
