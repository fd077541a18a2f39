/* Its patch moves at every step. It sets the layout only if the CONDITION holds. */
#include <livesteer.h>
#include <unistd.h>

static double u[1];

static int64_t bind_u(void *data) { return livesteer_bind("plate", "u", LIVESTEER_FLOAT64, u, 1); }

int main(void) {
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_mesh("plate", 2, (double[]){0, 0, 200, 1}, (int[]){200, 1}, 1, NULL, 0, "u = ''", NULL);
    livesteer_binder("plate", bind_u, NULL);
    for (int step = 0; step < 200; step++) {
        bool last = step == 199;
        usleep(5000);
        u[0] = step;
        livesteer_agree(&(double){1});
        if (CONDITION) livesteer_set_layout("plate", 1, 2, (int[]){0}, (int[]){step, 0}, (int[]){step + 1, 1});
        (last ? livesteer_apply_last : livesteer_apply)(step, step);
        livesteer_publish(step, step);
    }
    return livesteer_close();
}
