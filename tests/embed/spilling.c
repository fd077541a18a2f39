/* A handler that writes to a field, and then fails. */
#include <livesteer.h>
#include <unistd.h>

static double level[4];

static int64_t bind(void *data) { return livesteer_bind("water", "level", LIVESTEER_FLOAT64, level, 4); }

static int64_t spill(void *data) {
    int32_t says;
    livesteer_get_int32(LIVESTEER_ARGUMENTS, "says", &says);
    if (says) livesteer_edit("water", "level");
    level[0] = 1;
    return livesteer_fail("it has spilled");
}

int main(void) {
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_mesh("water", 2, (double[]){0, 0, 2, 2}, (int[]){2, 2}, 1, NULL, 0, "level = 'm'", NULL);
    livesteer_set_layout("water", 1, 2, (int[]){0}, (int[]){0, 0}, (int[]){2, 2});
    livesteer_binder("water", bind, NULL);
    livesteer_command("water", "spill", "says = false", NULL, spill, NULL, NULL);
    for (int step = 1; livesteer_apply(step, step) >= 0 && livesteer_publish(step, step) >= 0; step++) usleep(10000);
}
