/* Prints its parameters and reductions over three steps, and whether it holds a Python. Usage: [SAVE [RESUME [zone]]] */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fenv.h>
#include <livesteer_mpi.h>
#include <math.h>
#include <stdio.h>
#include <string.h>

static int rank;

static int64_t propose(void *data, double *values) {
    livesteer_get("job", "gain", &values[0]);
    values[0] += rank, values[1] = -rank, values[2] = rank ? NAN : 1, values[3] = rank ? -INFINITY : INFINITY;
    return 0;
}

static void print_values(void) {
    double gain, given, list[4];
    float rate;
    int32_t count;
    int64_t seed, stops;
    char label[17];
    size_t items;
    livesteer_get("job", "gain", &gain), livesteer_get("job", "given", &given), livesteer_get_float("job", "rate", &rate);
    livesteer_get_int32("job", "count", &count), livesteer_get_int("job", "seed", &seed), livesteer_get_int("job", "stops", &stops);
    livesteer_get_text("job", "label", label, sizeof label), livesteer_get_array("job", "list", list, 4, &items);
    if (!rank)
        printf("%a %a %a %d %ld %ld [%s] %zu %a %a %d %d\n", gain, given, rate, count, seed, stops, label, items, list[0], list[3],
               livesteer_given("job", "absent"), livesteer_given("job", "gain"));
}

int main(int count, char **words) {
    static char saved[1 << 16];
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
    size_t bytes = count > 2 && *words[2] && !rank ? fread(saved, 1, sizeof saved, fopen(words[2], "rb")) : 0;
    livesteer_attach_mpi(MPI_COMM_WORLD, bytes ? saved : NULL, bytes, NULL);
    livesteer_parameters("job",
                         "given = {unit = 'default = 9, }'}, gain = {doc = \"it's \\\"[\", 'default' = 1e-1}, \"rate\" = {type = 'float32', default = 0.1},"
                         "count.type='int',count . doc = '''it's {''',count.default=-7, seed = {type = 'int64', default = 1152921504606846977}, stops = false, "
                         "label = {default = 'a, b = {c}', max_bytes = 16}, list = {type = 'array', default = [[1, 2], [3, 4.5]]}, "
                         "absent = {type = 'float', nullable = true}, zone = {type = 'region', default = [0, 0, 1, 1]}",
                         1, (double[]){1.0 / 3}, NULL);
    livesteer_parameters("brief", "n = 1", 0, NULL, NULL);
    livesteer_set("brief", "n", 5), livesteer_delete("brief"), livesteer_parameters("brief", "n = 2", 0, NULL, NULL);
    double *memory, least[4], n, one = rank + 3;
    livesteer_allocate(LIVESTEER_FLOAT64, 1000, (void **)&memory), memset(memory, 1, 8000), livesteer_release(memory);
    int64_t step, first;
    livesteer_progress(&first, NULL), livesteer_get("brief", "n", &n), livesteer_agree(&one);
    print_values();
    for (step = first + 1; !livesteer_caused("last"); step++) {
        livesteer_set("job", "gain", step / 7.0), livesteer_set("job", "count", step), livesteer_set("job", "stops", 1);
        livesteer_end_step(step, step, rank && step == first + 3, propose, NULL, least, 4);
        if (!rank) printf("%ld: %a %g %d %g %g %g\n", step, least[0], least[1], !!isnan(least[2]), least[3], n, one);
    }
    livesteer_close();
    print_values();
    bool inside[2] = {0};
    if (count > 3) livesteer_contains("job", "zone", 2, 2, (double[]){0.5, 0.5, 2, 2}, inside), print_values();
    const void *state;
    livesteer_checkpoint_together(&state, &bytes);
    if (count > 1 && !rank) fwrite(state, 1, bytes, fopen(words[1], "wb"));
    if (!rank) printf("%d %d\n%s", inside[0], inside[1], dlsym(RTLD_DEFAULT, "Py_IsInitialized") ? "with Python" : "alone");
    MPI_Finalize();
}
