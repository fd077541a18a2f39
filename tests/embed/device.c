/* A solver whose fields only its callbacks can reach. It is CUDA if nvcc compiles it, and plain C otherwise.
 * Two patches of different widths have a ghost cell all round. `heat` is x + 1000 y + the step, and `bed` is flat. */
#include <livesteer.h>
#include <math.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#ifdef __CUDACC__
static cudaStream_t stream;
#define KERNEL __global__ void
#define EACH(at, count) for (size_t at = blockIdx.x * 256 + threadIdx.x; at < (count); at = (count))
#define LAUNCH(kernel, count, ...) kernel<<<((count) + 255) / 256, 256, 0, stream>>>(count, __VA_ARGS__)
static void *allocate(size_t bytes) {
    void *memory;
    if (!stream) cudaStreamCreateWithFlags(&stream, cudaStreamNonBlocking);
    return cudaMalloc(&memory, bytes) ? NULL : memory;
}
static int copy(void *to, const void *from, size_t bytes) {
    return cudaMemcpyAsync(to, from, bytes, cudaMemcpyDefault, stream) || cudaStreamSynchronize(stream);
}
#else
#define KERNEL static void
#define EACH(at, count) for (size_t at = 0; at < (count); at++)
#define LAUNCH(kernel, count, ...) kernel(count, __VA_ARGS__)
#define allocate malloc
static int copy(void *to, const void *from, size_t bytes) { return !memcpy(to, from, bytes); }
#endif

enum { LEFT = 202 * 302, CELLS = LEFT + 402 * 302 };
static int64_t *places_there;
static double *values_there, fetched;

KERNEL fill(size_t count, double *heat, double *bed) {
    EACH(at, count) {
        long own = at < LEFT ? at : at - LEFT, pitch = at < LEFT ? 202 : 402;
        heat[at] = own % pitch - 1 + (at < LEFT ? 0 : 200) + 1000 * (own / pitch - 1);
        bed[at] = at == 5 * 202 + 5 ? NAN : 2;
    }
}
KERNEL warm(size_t count, double *heat) { EACH(at, count) heat[at] += 1; }
KERNEL take(size_t count, double *field, int64_t *places, double *values) { EACH(at, count) values[at] = field[places[at]]; }
KERNEL put(size_t count, double *field, int64_t *places, double *values) { EACH(at, count) field[places[at]] = values[at]; }
KERNEL measure(size_t count, double *field, int64_t *boxes, double *found) {
    EACH(at, count) {
        const int64_t *box = boxes + 6 * at;
        double least = INFINITY, most = -INFINITY, sum = 0;
        for (int64_t z = 0; z < box[3]; z++)
            for (int64_t y = 0; y < box[2]; y++)
                for (int64_t x = 0; x < box[1]; x++) {
                    double value = field[box[0] + z * box[5] + y * box[4] + x];
                    least = fmin(least, value), most = fmax(most, value), sum += value;
                }
        found[3 * at] = least, found[3 * at + 1] = most, found[3 * at + 2] = sum;
    }
}

static int read_cells(void *field, size_t count, const int64_t *places, void *values) {
    if (!places) return copy(values, field, 8 * count);
    fetched += count;
    if (copy(places_there, places, 8 * count)) return livesteer_fail("the device is lost");
    LAUNCH(take, count, (double *)field, places_there, values_there);
    return copy(values, values_there, 8 * count);
}

static int write_cells(void *field, size_t count, const int64_t *places, void *values) {
    if (*(double *)values < 0) return livesteer_fail("too cold");
    if (copy(places_there, places, 8 * count) || copy(values_there, values, 8 * count)) return 1;
    LAUNCH(put, count, (double *)field, places_there, values_there);
    return 0;
}

static int survey(void *field, size_t count, const int64_t *boxes, void *found) {
    if (copy(places_there, boxes, 48 * count)) return 1;
    LAUNCH(measure, count, (double *)field, places_there, values_there);
    return copy(found, values_there, 24 * count);
}

int main(void) {
    double domain[] = {0, 0, 600, 300}, *heat = (double *)allocate(8 * CELLS), *bed = (double *)allocate(8 * CELLS);
    int cells[] = {600, 300}, level[] = {0, 0}, lo[] = {0, 0, 200, 0}, hi[] = {200, 300, 600, 300};
    places_there = (int64_t *)allocate(8 * CELLS), values_there = (double *)allocate(8 * CELLS);
    LAUNCH(fill, (size_t)CELLS, heat, bed);
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_mesh("plate", 2, domain, cells, 1, NULL, 1, "heat = 'K', bed = {unit = 'm', writable = false}", NULL);
    livesteer_mesh("rim", 2, domain, cells, 1, NULL, 1, "heat = {writable = true}", NULL);
    livesteer_parameters("counts", "fetched = ''", 1, &fetched, NULL);
    if ((livesteer_bind_device)("rim", "heat", read_cells, NULL, NULL, heat) != LIVESTEER_MISUSE) return 1;
    livesteer_delete("rim");
    livesteer_bind_device("plate", "heat", read_cells, write_cells, survey, heat);
    livesteer_bind_device("plate", "bed", read_cells, NULL, survey, bed);
    livesteer_set_layout("plate", 2, 2, level, lo, hi);
    for (int step = 1;; step++) {
        double dt = 1;
        usleep(20000);
        LAUNCH(warm, (size_t)CELLS, heat);
        livesteer_set("counts", "fetched", fetched);
        livesteer_agree(&dt);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
    }
}
