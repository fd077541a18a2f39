/* Declares its mesh again in a reaction. */
#include "plate.h"

static double cells[16 * 16];

static int64_t remesh(void *data) {
    int32_t wanted;
    livesteer_get_int32("job", "side", &wanted);
    livesteer_delete("plate");
    declare_mesh(wanted);
    return 0;
}

int main(void) {
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_parameters("job", "side = {type = 'int', default = 8}", 0, NULL, "effects = ['remesh']");
    livesteer_react("remesh", remesh, NULL);
    u = cells;
    declare_mesh(8);
    for (int step = 1; !livesteer_apply(step, step) && !livesteer_publish(step, step); step++) usleep(10000);
}
