/* Two sets of parameters with reactions, of which one declares its cost. */
#include <livesteer.h>
#include <unistd.h>

static int64_t nothing(void *data) { return 0; }

int main(void) {
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_parameters("gate", "angle = 0.0", 0, NULL, "effects = ['swing']");
    livesteer_parameters("weir", "angle = 0.0", 0, NULL, "effects = ['lift']");
    livesteer_react("swing", nothing, NULL);
    livesteer_reaction_cost("swing", 0.001);
    livesteer_react("lift", nothing, NULL);
    for (int step = 1; !livesteer_apply(step, step) && !livesteer_publish(step, step); step++) usleep(10000);
}
