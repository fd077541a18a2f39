/* Four triangles round five vertices, with a field on the vertices that only the callbacks can reach. */
#include <livesteer.h>
#include <unistd.h>

static int fetch(void *field, size_t count, const int64_t *places, void *values) {
    for (size_t at = 0; at < count; at++) ((double *)values)[at] = ((double *)field)[places ? places[at] : (int64_t)at];
    return 0;
}

static int store(void *field, size_t count, const int64_t *places, void *values) {
    for (size_t at = 0; at < count; at++) ((double *)field)[places[at]] = ((double *)values)[at];
    return 0;
}

int main(void) {
    double domain[] = {0, 0, 100, 100}, xy[] = {0, 0, 100, 0, 100, 100, 0, 100, 50, 50}, level[] = {1, 2, 3, 4, 9};
    int triangles[] = {0, 1, 4, 1, 2, 4, 2, 3, 4, 3, 0, 4};
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_unstructured("bay", 2, domain, "level = {unit = 'm', association = 'vertex'}", NULL);
    livesteer_set_topology("bay", 5, xy, 4, 3, triangles, 0, NULL, NULL);
    livesteer_bind_device("bay", "level", fetch, store, NULL, level);
    for (int step = 1; step < 20000; step++) {
        usleep(10000);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
    }
    livesteer_close();
}
