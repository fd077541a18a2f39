/* The compiler is given a parameter's DEFAULT and an argument's NAME, as strings. */
#include <livesteer.h>
#include <stdio.h>
#include <unistd.h>

static int64_t handler(void *data) { return 1; }

int main(void) {
    if (livesteer_attach(NULL, NULL, 0, NULL) ||
        livesteer_parameters("model", "gravity = {type = 'array', default = " DEFAULT "}", 0, NULL, NULL) ||
        livesteer_command("model", "relax", NAME " = 0.5", NULL, handler, NULL, NULL))
        return puts(livesteer_error()), 1;
    for (int step = 1; !livesteer_apply(step, step) && !livesteer_publish(step, step); step++) usleep(10000);
}
