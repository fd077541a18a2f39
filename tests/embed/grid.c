/* The same solver as grid.f90. */
#include <livesteer.h>
#include <unistd.h>

static double h[] = {9, 1, 2, 9}, u[] = {1, 2, 3};

static int64_t bind_fields(void *mesh) {
    if (livesteer_wanted(mesh, "h")) livesteer_bind(mesh, "h", LIVESTEER_FLOAT64, h, 4);
    if (livesteer_wanted(mesh, "u")) livesteer_bind(mesh, "u", LIVESTEER_FLOAT64, u, 3);
    return livesteer_wanted(mesh, "h") == livesteer_wanted(mesh, "u") ? livesteer_fail("just one is wanted") : 0;
}

int main(void) {
    const double coordset[] = {0, 1, 4, 0, 2}, centres[] = {0.5, 2, 1}, domain[] = {0, 4};
    const int cells[] = {2, 1}, zeros[] = {0, 0};
    const char *fields = "h = 'm', u = {association = 'face_x', writable = true, ghosts = 0}";
    static char sea[] = "sea", river[] = "river";
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_rectilinear(sea, 2, cells, coordset, centres, fields, "ghosts = [1, 0]");
    livesteer_mesh(river, 1, domain, cells, 1, NULL, 1, fields, NULL);
    livesteer_set_layout(sea, 1, 2, zeros, zeros, cells);
    livesteer_set_layout(river, 1, 1, zeros, zeros, cells);
    livesteer_binder(sea, bind_fields, sea);
    livesteer_binder(river, bind_fields, river);
    for (int step = 1; u[2] < 8; step++) {
        usleep(5000);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
    }
    livesteer_close();
}
