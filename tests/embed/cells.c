/* The same solver as cells.f90. */
#include <livesteer.h>
#include <unistd.h>

static double depth[] = {1, 2, 3}, level[] = {0, 1, 2, 0, 1, 2};

static int64_t bind_fields(void *data) {
    livesteer_bind("bay", "depth", LIVESTEER_FLOAT64, depth, 3);
    livesteer_bind("bay", "level", LIVESTEER_FLOAT64, level, 6);
    return 0;
}

int main(void) {
    const double domain[] = {0, 0, 2, 1}, xy[] = {0, 0, 1, 0, 2, 0, 0, 1, 1, 1, 2, 1};
    const int corners[] = {0, 1, 4, 3, 1, 2, 5, 5, 1, 5, 4, 4};
    const bool ghost[] = {false, true, false};
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_unstructured("bay", 2, domain, "depth = 'm', level = {association = 'vertex', writable = true}", NULL);
    livesteer_set_topology("bay", 6, xy, 3, 4, corners, 0, ghost, NULL);
    livesteer_binder("bay", bind_fields, NULL);
    for (int step = 1; level[5] < 8; step++) {
        usleep(5000);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
    }
    livesteer_close();
}
