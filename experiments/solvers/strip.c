/* Each rank has one square of a strip, with the next as a ghost, as cells and as a C-grid. It prints what is written. */
#include <livesteer_mpi.h>
#include <stdio.h>
#include <unistd.h>

static double depth[2] = {1, 1}, level[6], u[2];

static int64_t bind_bay(void *data) {
    livesteer_bind("bay", "depth", LIVESTEER_FLOAT64, depth, *(int *)data);
    livesteer_bind("bay", "level", LIVESTEER_FLOAT64, level, 6);
    return 0;
}

static int64_t bind_sea(void *data) {
    return livesteer_bind("sea", "u", LIVESTEER_FLOAT64, u, 2), 0;
}

int main(int argc, char **argv) {
    int r;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &r);
    int cells = r < 2 ? 2 : 1, corners[] = {0, 1, 3, 2, 2, 3, 5, 4};
    double xy[] = {r, 0, r, 1, r + 1, 0, r + 1, 1, r + 2, 0, r + 2, 1};
    livesteer_attach_mpi(MPI_COMM_WORLD, NULL, 0, NULL);
    livesteer_unstructured("bay", 2, ((double[]){0, 0, 3, 1}),
                           "depth = {unit = 'm', writable = true}, level = {association = 'vertex', writable = true}", NULL);
    bool ghost[] = {0, argc == 1}, vertex_ghost[] = {r > 0, r > 0, 0, 0, 1, 1};
    livesteer_set_topology("bay", 6, xy, cells, 4, corners, 0, ghost, vertex_ghost);
    livesteer_binder("bay", bind_bay, &cells);
    livesteer_rectilinear("sea", 2, ((int[]){3, 1}), ((double[]){0, 1, 3, 7, 0, 1}), NULL, "u = {association = 'face_x', writable = true}", NULL);
    livesteer_set_layout("sea", 1, 2, ((int[]){0}), ((int[]){r, 0}), ((int[]){r + 1, 1}));
    livesteer_binder("sea", bind_sea, NULL);
    for (int step = 1;; step++) {
        usleep(20000);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
        if (livesteer_caused("applied")) printf("own %d %d %g %g %g %g %g\n", step, r, depth[0], depth[1], level[2], u[0], u[1]);
        fflush(stdout);
    }
}
