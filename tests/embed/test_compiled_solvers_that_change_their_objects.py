"""Compiled solvers that delete objects, declare them late, vote twice in a step, or are driven from Python."""

from __future__ import annotations

import sys
import time

import pytest

from tests.embed.support import config, run

PRELUDE = """
#include <livesteer.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static double *u;
static int side;

static int64_t bind_u(void *data) { return livesteer_bind("plate", "u", LIVESTEER_FLOAT64, u, side * side); }

static void declare_mesh(int cells) {
    side = cells;
    livesteer_mesh("plate", 2, (double[]){0, 0, 1, 1}, (int[]){side, side}, 1, NULL, 0, "u = 'm'", NULL);
    livesteer_set_layout("plate", 1, 2, (int[]){0}, (int[]){0, 0}, (int[]){side, side});
    livesteer_binder("plate", bind_u, NULL);
}
"""
DELETING = """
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
"""
EMPTYING = 'livesteer_set_layout("plate", 0, 2, NULL, NULL, NULL)'
SWAPPING = """
enum { SIDE = 64 };
static double one[SIDE * SIDE], other[SIDE * SIDE];

int main(void) {
    double *next = other, *old, dt = 1;
    u = one;
    livesteer_attach(NULL, NULL, 0, NULL);
    declare_mesh(SIDE);
    for (int step = 1;; step++) {
        usleep(10000);
        for (int at = 0; at < SIDE * SIDE; at++) next[at] = step;
        old = u, u = next, next = old;
        BEFORE;
        livesteer_apply(step, step);
        livesteer_publish(step, step);
    }
}
"""
LOOKING = "livesteer_agree(&dt); livesteer_looking(); usleep(10000);"
DECLARING_LATE = """
int main(int count, char **words) { /* the last step, and options */
    static char state[1 << 20];
    struct { int step; double sum; } now = {0, 0};
    size_t bytes = 0;
    double gain = 0;
    FILE *file = *words[2] ? NULL : fopen(FOLDER "/saved", "rb");
    if (file && fread(&now, sizeof now, 1, file)) bytes = fread(state, 1, sizeof state, file);
    livesteer_attach(NULL, bytes ? state : NULL, bytes, words[2]);
    if (now.step) livesteer_parameters("pump", "gain = 1", 0, NULL, NULL);
    while (now.step < atoi(words[1])) {
        if (now.step) livesteer_get("pump", "gain", &gain);
        now.sum += gain, now.step++;
        bool last = now.step == atoi(words[1]);
        while (last && access(FOLDER "/go", F_OK)) usleep(10000);
        if (last) livesteer_apply_last(now.step, now.step);
        else livesteer_apply(now.step, now.step);
        if (now.step == 1) livesteer_parameters("pump", "gain = 1", 0, NULL, NULL);
        if (now.step == 1 && READS) livesteer_get("pump", "gain", &gain);
        livesteer_publish(now.step, now.step);
    }
    livesteer_close();
    printf("sum %g\\n", now.sum);
    const void *saved;
    livesteer_checkpoint(&saved, &bytes);
    file = fopen(FOLDER "/saved", "wb");
    fwrite(&now, sizeof now, 1, file), fwrite(saved, 1, bytes, file), fclose(file);
}
"""
REMESHING = """
static double cells[16 * 16];

static int64_t remesh(void *data) {
    int32_t wanted;
    livesteer_get_int32("job", "side", &wanted);
    livesteer_delete("plate");
    declare_mesh(wanted);
    return 0;
}

int main(void) {
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_parameters("job", "side = {type = 'int', default = 8}", 0, NULL, "effects = ['remesh']");
    livesteer_react("remesh", 1, remesh, NULL);
    u = cells;
    declare_mesh(8);
    for (int step = 1; !livesteer_apply(step, step) && !livesteer_publish(step, step); step++) usleep(10000);
}
"""


@pytest.fixture
def build(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))

    def built(source, *flags):
        (tmp_path / "solver.c").write_text(PRELUDE + source)
        run("cc", *flags, "solver.c", *config(), "-o", "solver", cwd=tmp_path)
        return str(tmp_path / "solver")

    return built


@pytest.mark.parametrize(
    "before",
    [
        "",
        "livesteer_release(u)",
        EMPTYING,
    ],
    ids=["untouched", "released", "emptied"],
)
def test_the_run_goes_on_after_an_object_in_shared_memory_is_deleted(start_cluster, build, before):
    with start_cluster(nodes=1, command=[build(DELETING.replace("BEFORE", before))]).connect(timeout=10) as client:
        while client["job"].values().step < 400:
            time.sleep(0.02)
            assert client.status().state != "dead"


@pytest.mark.parametrize("second", ["", "livesteer_agree(&dt)"])
def test_a_swapped_field_is_right_whether_or_not_the_boundary_is_looking(start_cluster, build, second):
    source = SWAPPING.replace("BEFORE", LOOKING + second).replace("SIDE = 64", "SIDE = 1024")
    with start_cluster(nodes=1, command=[build(source)]).connect(timeout=60) as client:
        for number in range(60):
            reply = client["plate"].probe("u", (0.5, 0.5))
            assert reply.value == reply.step
            time.sleep(0.01 * (number % 5))


@pytest.mark.parametrize("driven", [False, True])
def test_a_swap_needs_no_new_binding(start_cluster, build, driven):
    solver = build(SWAPPING.replace("BEFORE", ""), *["-shared", "-fPIC"] * driven)
    command = [sys.executable, "-c", f"import ctypes; ctypes.CDLL({solver!r}).main()"] if driven else [solver]
    with start_cluster(nodes=1, budget=0.5, command=command).connect(timeout=60) as client:
        while (reply := client["plate"].probe("u", (0.5, 0.5))).step < 200:
            assert reply.value == reply.step
            time.sleep(0.01)


@pytest.mark.parametrize("reads", [0, 1])
def test_a_replay_reads_what_the_last_step_gave_to_late_parameters(start_cluster, build, tmp_path, reads):
    solver = build(DECLARING_LATE, f"-DREADS={reads}", f'-DFOLDER="{tmp_path}"')
    cluster = start_cluster(nodes=1, command=[solver, "2", ""])
    with cluster.connect(timeout=60) as client:
        ticket = client["pump"].set(gain=100)
        (tmp_path / "go").touch()
        assert ticket.wait().step == 2
    cluster.wait_simulation(60)
    cluster.start_command([solver, "11", ""])
    cluster.wait_simulation(60)
    assert "sum 901" in cluster.output("simulation")
    assert run(solver, 11, f"replay = '{cluster.export_log()}'", cwd=tmp_path) == "sum 901\n"


@pytest.mark.parametrize("order", [1, -1])
def test_a_group_does_not_say_that_a_command_ran_on_a_deleted_object(start_cluster, build, order):
    group = [("plate", "set", {"field": "u", "value": 5}), ("job", "set", {"side": 16})]
    with start_cluster(nodes=1, budget=0.5, command=[build(REMESHING)]).connect(timeout=60) as client:
        outcome = client.command_all(group[::order]).wait()
    told = ("applied", "") if order == 1 else ("failed", "command 2 of 2: no rank has 'plate' any more")
    assert (outcome.status, outcome.error.partition(";")[0]) == told
