/* Deletes its mesh every 30 steps. The compiler is given what comes BEFORE that. */
#include "plate.h"

int main(void) {
    enum { SIDE = 512 };
    double dt = 1;
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_parameters("job", "rate = 1", 0, NULL, NULL);
    for (int step = 0;; step++) {
        if (step % 30 == 0) {
            livesteer_allocate(LIVESTEER_FLOAT64, SIDE * SIDE, (void **)&u);
            declare_mesh(SIDE);
        }
        usleep(10000);
        livesteer_agree(&dt);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
        if (step % 30 < 29) continue;
        BEFORE;
        livesteer_delete("plate");
    }
}
