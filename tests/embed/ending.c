/* Two ranks hold a cell each, and end their steps in one call. At each step, `job` shows what the last one gave. */
#include <livesteer_mpi.h>
#include <unistd.h>

static int rank, at;
static double cell = 10;

static int64_t lay_out(void *data) { return livesteer_set_layout("row", 1, 2, (int[]){0}, (int[]){at, 0}, (int[]){at + 1, 1}); }
static int64_t bind(void *data) { return livesteer_bind("row", "u", LIVESTEER_FLOAT64, &cell, 1); }

/* At the first step, the bounds come before the layout. */
static int64_t propose(void *data, double *values) {
    values[0] = cell, values[1] = -cell;
    return livesteer_set_bounds("row", "u", 1, &cell, &cell);
}

static int64_t check_note(void *data) {
    double number;
    livesteer_get(LIVESTEER_ARGUMENTS, "number", &number);
    return rank && number < 0 ? livesteer_fail("no negative notes") : 2;
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    livesteer_attach_mpi(MPI_COMM_WORLD, NULL, 0, NULL);
    livesteer_mesh("row", 2, (double[]){0, 0, 2, 1}, (int[]){2, 1}, 1, NULL, 0, "u = {writable = true}", NULL);
    livesteer_binder("row", bind, NULL), livesteer_on_access(lay_out, NULL);
    livesteer_parameters("job", "notes = 0, least = 0, most = 0, since = 0", 0, NULL, NULL);
    livesteer_request("row", "note", "number = 0", NULL, check_note, NULL);
    livesteer_request("job", "stop", NULL, "effects = ['stop']", NULL, NULL);
    double values[2], before = 0, notes = 0, number;
    for (int step = 1; !livesteer_caused("last"); step++, usleep(2000)) {
        at = (rank + step) % 2;
        livesteer_end_step(step, step, rank && livesteer_caused("stop"), propose, NULL, values, 2);
        if (values[0] - values[1] != before) livesteer_set("job", "since", step), before = values[0] - values[1];
        while (livesteer_next_request("row", "note")) livesteer_get(LIVESTEER_ARGUMENTS, "number", &number), notes = 10 * notes + number;
        livesteer_set("job", "notes", notes), livesteer_set("job", "least", values[0]), livesteer_set("job", "most", -values[1]);
    }
    livesteer_close();
    MPI_Finalize();
}
