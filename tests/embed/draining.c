/* Commands and a reaction that delete a mesh, and make its array unreadable. */
#include <livesteer.h>
#include <sys/mman.h>
#include <unistd.h>

enum { CELLS = 64 * 64, BYTES = CELLS * sizeof(double) };
static double *depth;

static int64_t bind_depth(void *data) { return livesteer_bind("pond", "depth", LIVESTEER_FLOAT64, depth, CELLS); }

static int64_t drain(void *data) {
    if (depth && !livesteer_delete("pond") && !mprotect(depth, BYTES, PROT_NONE)) depth = NULL; /* as good as freed */
    return 1;
}

static int64_t drain_and_fail(void *data) { return drain(data), livesteer_fail("the sluice is stuck"); }

static int64_t only_fail(void *data) { return livesteer_fail("the sluice is stuck"); }

int main(void) {
    double domain[] = {0, 0, 1, 1};
    int cells[] = {64, 64}, lo[] = {0, 0}, level = 0;
    depth = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (livesteer_attach(NULL, NULL, 0, NULL) || livesteer_parameters("job", "turns = 0.0", 0, NULL, NULL) ||
        livesteer_parameters("sluice", "opening = 0.0", 0, NULL, "effects = ['drain']") ||
        livesteer_mesh("pond", 2, domain, cells, 1, NULL, 0, "depth = {writable = true}", NULL) ||
        livesteer_set_layout("pond", 1, 2, &level, lo, cells) ||
        livesteer_binder("pond", bind_depth, NULL) ||
        livesteer_command("job", "drain_and_fail", NULL, NULL, drain_and_fail, NULL, NULL) ||
        livesteer_command("job", "only_fail", NULL, NULL, only_fail, NULL, NULL) ||
        livesteer_react("drain", drain, NULL))
        return 1;
    for (int step = 1; !livesteer_apply(step, step) && !livesteer_publish(step, step); step++) usleep(10000);
}
