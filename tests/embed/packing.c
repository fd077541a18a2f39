/* Its binder shows one array in three ways: as it is, and as two kinds of copy. */
#include <livesteer.h>
#include <string.h>
#include <unistd.h>

static double own[4], refilled[4], alternating[2][4];
static int turn;

static int64_t bind_fields(void *data) {
    turn = !turn;
    memcpy(refilled, own, sizeof own);
    memcpy(alternating[turn], own, sizeof own);
    livesteer_bind("plate", "own", LIVESTEER_FLOAT64, own, 4);
    livesteer_bind("plate", "refilled", LIVESTEER_FLOAT64, refilled, 4);
    livesteer_bind("plate", "alternating", LIVESTEER_FLOAT64, alternating[turn], 4);
    return 0;
}

int main(void) {
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_mesh("plate", 2, (double[]){0, 0, 1, 1}, (int[]){2, 2}, 1, NULL, 0,
                   "own = {writable = true}, refilled = {writable = true}, alternating = {writable = true}", NULL);
    livesteer_set_layout("plate", 1, 2, (int[]){0}, (int[]){0, 0}, (int[]){2, 2});
    livesteer_binder("plate", bind_fields, NULL);
    for (int step = 1; step < 1000000; step++) {
        usleep(5000);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
    }
}
