/* A solver that does nothing but read a parameter, very many times in each proposal. */
#include <livesteer.h>

static int64_t propose(void *data, double *values) {
    (void)data;
    for (int count = 0; count < 2000; count++)
        if (livesteer_get("inputs", "dt", values)) return LIVESTEER_FAILED;
    return 0;
}

int main(void) {
    double dt = 1;
    if (livesteer_attach(NULL, NULL, 0, NULL)) return 2;
    if (livesteer_parameters("inputs", "dt = {default = 1}", 0, NULL, NULL)) return 3;
    for (int64_t step = 1;; step++)
        if (livesteer_end_step(step, (double)step, false, propose, NULL, &dt, 1) < 0) return 4;
}
