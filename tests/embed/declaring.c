/* The compiler is given a parameter's DEFAULT and an argument's NAME, as strings. */
#include <livesteer.h>
#include <stdio.h>
#include <unistd.h>

static int64_t handler(void *data) { return 1; }

static int64_t read_flag(void *data) {
    int32_t gently;
    livesteer_get_int32(LIVESTEER_ARGUMENTS, "gently", &gently);
    return 1 + gently;
}

int main(void) {
    if (livesteer_attach(NULL, NULL, 0, NULL) ||
        livesteer_parameters("model", "gravity = {type = 'array', default = " DEFAULT "}", 0, NULL, NULL) ||
        livesteer_command("model", "open", "gently = false", NULL, read_flag, NULL, NULL) ||
        livesteer_command("model", "relax", NAME " = 0.5", NULL, handler, NULL, NULL) ||
        livesteer_command("model", "drain", NULL, "cost_s = 0.002", handler, NULL, NULL))
        return puts(livesteer_error()), 1;
    for (int step = 1; !livesteer_apply(step, step) && !livesteer_publish(step, step); step++) usleep(10000);
}
