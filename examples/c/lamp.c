/* A lamp circles over a plate and warms it. Tiles near the lamp are refined, so the mesh keeps changing.
 *
 *     mpicc -O2 lamp.c $(livesteer config) -o lamp
 *     livesteer run --ranks 2 -- ./lamp [STEPS [CHECKPOINT]]
 */
#define _GNU_SOURCE
#include <fenv.h>
#include <livesteer_mpi.h>
#include <math.h>
#include <stdio.h>

enum { ACROSS = 16, UP = 8, SIDE = 32, RATIO = 4 }; /* tiles, and the cells along a coarse one's side */
static const double TILE_M = 0.125, ROOM = 20;

static int rank, ranks, tiles; /* This rank has every `ranks`th tile. */
static int level[ACROSS * UP], lo[ACROSS * UP][2], hi[ACROSS * UP][2];
static double *heat[ACROSS * UP], probe[ACROSS * UP];
static struct { int64_t step; double time, angle; } now;
static bool is_shown; /* Livesteer has the present layout. */

static int side(int t) { return level[t] ? SIDE * RATIO : SIDE; }
static double centre(int t, int axis, double cell) { return (lo[t][axis] + cell + 0.5) * TILE_M / side(t); }

/* Give a tile another level, and keep its heat. */
static void remake(int t, int to) {
    int old = side(t), number = rank + t * ranks, corner[2] = {number % ACROSS, number / ACROSS};
    level[t] = to, is_shown = false;
    int n = side(t), most = n > old ? n : old;
    double *fresh = calloc(n * n, sizeof *fresh), share = (double)n * n / (most * most);
    for (int j = 0; j < most; j++)
        for (int i = 0; i < most; i++)
            fresh[j * n / most * n + i * n / most] += share * (heat[t] ? heat[t][j * old / most * old + i * old / most] : ROOM);
    free(heat[t]);
    heat[t] = fresh;
    for (int axis = 0; axis < 2; axis++) lo[t][axis] = corner[axis] * n, hi[t][axis] = lo[t][axis] + n;
}

/* Livesteer calls this at the steps at which it needs the plate. */
static int64_t show_tiles(void *data) {
    if (!is_shown) livesteer_set_layout("plate", tiles, 2, level, *lo, *hi);
    return is_shown = true;
}

/* Livesteer calls this whenever it needs a field, so the tiles may move at any time. */
static int64_t bind_fields(void *data) {
    livesteer_bind_patches("plate", "heat", LIVESTEER_FLOAT64, (void **)heat);
    livesteer_bind("probes", "heat", LIVESTEER_FLOAT64, probe, tiles);
    return 0;
}

static void advance(double dt, double power, double cooling) {
    double x = 1 + 0.6 * cos(now.angle), y = 0.5 + 0.3 * sin(now.angle);
    for (int t = 0; t < tiles; t++) {
        double middle = (side(t) - 1) / 2.0;
        int near = hypot(centre(t, 0, middle) - x, centre(t, 1, middle) - y) < 0.2;
        if (near != level[t] && now.step % 10 == 0) remake(t, near);
        for (int j = 0, n = side(t); j < n; j++)
            for (int i = 0; i < n; i++) {
                double dx = centre(t, 0, i) - x, dy = centre(t, 1, j) - y, *cell = &heat[t][j * n + i];
                *cell += dt * (power * exp(-(dx * dx + dy * dy) / 0.01) - cooling * (*cell - ROOM));
            }
        probe[t] = heat[t][0];
    }
}

/* A step may add no more than 2.5 K to a cell. */
static int64_t propose_dt(void *data, double *dt) {
    double power;
    livesteer_get("lamp", "power", &power);
    *dt = 2.5 / fmax(power, 250);
    return 0;
}

static int64_t check_quench(void *data) {
    double to;
    livesteer_get(LIVESTEER_ARGUMENTS, "to", &to);
    return to > ROOM ? livesteer_fail("quenching can't warm the plate") : 0;
}

static int64_t quench(void *data) {
    static double at[SIDE * RATIO * SIDE * RATIO][2];
    static bool inside[SIDE * RATIO * SIDE * RATIO];
    int64_t touched = 0;
    double to;
    livesteer_get(LIVESTEER_ARGUMENTS, "to", &to);
    livesteer_edit("plate", "heat");
    for (int t = 0; t < tiles; t++) {
        int n = side(t), any = 0;
        for (int c = 0; c < n * n; c++) at[c][0] = centre(t, 0, c % n), at[c][1] = centre(t, 1, c / n);
        livesteer_contains(LIVESTEER_ARGUMENTS, "region", 2, n * n, *at, inside);
        for (int c = 0; c < n * n; c++)
            if (inside[c]) heat[t][c] = to, any = 1;
        touched += any;
    }
    return touched;
}

static void declare(void) {
    const double domain[] = {0, 0, ACROSS * TILE_M, UP * TILE_M};
    livesteer_mesh("plate", 2, domain, (int[]){ACROSS * SIDE, UP * SIDE}, 2, (int[]){RATIO}, 0,
                   "heat = {unit = 'degC', low = -273.15, high = 3000}, kelvin = {unit = 'K', derive = 'heat + 273.15'}",
                   "unit = 'm', time_unit = 's', regions = {left = [0, 0, 1, 1]}");
    livesteer_command("plate", "quench", "region = {type = 'region'}, to = {default = 20, unit = 'degC'}",
                      "doc = 'Cool a region at once.'", quench, check_quench, NULL);
    livesteer_on_access(show_tiles, NULL);
    livesteer_binder("plate", bind_fields, NULL);

    int64_t ids[ACROSS * UP];
    double corners[ACROSS * UP][2];
    for (int t = 0; t < tiles; t++) {
        ids[t] = rank + t * ranks;
        corners[t][0] = ids[t] % ACROSS * TILE_M, corners[t][1] = ids[t] / ACROSS * TILE_M;
    }
    livesteer_points("probes", 2, domain, "heat = {unit = 'degC', writable = false}", NULL);
    livesteer_set_rows("probes", tiles, 2, ids, *corners, NULL);
    livesteer_binder("probes", bind_fields, NULL);

    livesteer_parameters("lamp",
                         "power = {unit = 'K/s', low = 0, high = 500}, speed = {unit = 'rad/s', low = -9, high = 9}, "
                         "cooling = {unit = '1/s', low = 0, high = 10}",
                         3, (double[]){50, 1, 0.2}, NULL);
    livesteer_request("lamp", "save", NULL, "effects = ['save'], doc = 'Write a checkpoint.'", NULL, NULL);
    livesteer_request("lamp", "stop", NULL, "effects = ['stop'], doc = 'End the run.'", NULL, NULL);
}

/* A checkpoint is a file for each rank: `now`, each tile's level and heat, and then Livesteer's own bytes. */
static FILE *open_checkpoint(const char *name, const char *mode) {
    char path[4096];
    snprintf(path, sizeof path, "%s.%d", name, rank);
    FILE *file = fopen(path, mode);
    if (!file) perror(path), exit(1);
    return file;
}

static void save(const char *name) {
    const void *state;
    size_t bytes;
    livesteer_checkpoint_together(&state, &bytes);
    FILE *file = open_checkpoint(name, "wb");
    fwrite(&now, sizeof now, 1, file);
    for (int t = 0; t < tiles; t++) {
        fwrite(&level[t], sizeof(int), 1, file);
        fwrite(heat[t], sizeof(double), side(t) * side(t), file);
    }
    fwrite(state, 1, bytes, file);
    fclose(file);
}

static size_t load(const char *name, void **state) {
    FILE *file = open_checkpoint(name, "rb");
    size_t whole = fread(&now, sizeof now, 1, file);
    for (int t = 0, to; t < tiles && (whole = fread(&to, sizeof to, 1, file)); t++) {
        remake(t, to);
        whole = fread(heat[t], sizeof(double) * side(t) * side(t), 1, file);
    }
    size_t bytes = 0; /* Attaching refuses bytes that are cut short. Tracks can make them many. */
    for (size_t room = 1 << 20; (*state = realloc(*state, room)) && whole && !feof(file) && !ferror(file); room *= 2)
        bytes += fread((char *)*state + bytes, 1, room - bytes, file);
    fclose(file);
    return bytes;
}

int main(int argc, char **argv) {
    void *state = NULL;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
    while (rank + tiles * ranks < ACROSS * UP) remake(tiles++, 0);
    int64_t steps = argc > 1 ? atoll(argv[1]) : INT64_MAX;
    size_t bytes = argc > 2 ? load(argv[2], &state) : 0;
    livesteer_attach_mpi(MPI_COMM_WORLD, state, bytes, NULL);
    declare();

    double power, speed, cooling, dt;
    propose_dt(NULL, &dt);
    while (now.step < steps && !livesteer_caused("last")) {
        livesteer_get("lamp", "power", &power);
        livesteer_get("lamp", "speed", &speed);
        livesteer_get("lamp", "cooling", &cooling);
        advance(dt, power, cooling);
        now.step++, now.time += dt, now.angle += speed * dt;

        /* This takes the place of the solver's MPI_Allreduce. `stop` ends the run after one more step. */
        livesteer_end_step(now.step, now.time, now.step >= steps || livesteer_caused("stop"), propose_dt, NULL, &dt, 1);
        if (livesteer_caused("save")) save("saved");
    }
    livesteer_close();
    save("last");
    MPI_Finalize();
}
