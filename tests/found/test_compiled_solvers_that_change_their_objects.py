"""Compiled solvers that delete objects, declare them late, vote twice in a step, or are driven from Python."""

from __future__ import annotations

import sys
import time

import pytest

import livesteer
from tests.embed.support import config, run

PRELUDE = """
#include <livesteer.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define TRY(call) ((call) ? (fprintf(stderr, "livesteer: %s\\n", livesteer_error()), exit(1)) : (void)0)

static void declare_mesh(int side, double *u) {
    TRY(livesteer_mesh("plate", 2, (double[]){0, 0, 1, 1}, (int[]){side, side}, 1, NULL, 0, "u = 'm'", NULL));
    TRY(livesteer_set_layout("plate", 1, 2, (int[]){0}, (int[]){0, 0}, (int[]){side, side}));
    TRY(livesteer_bind("plate", "u", LIVESTEER_FLOAT64, u, side * side));
}
"""
DELETING = """
int main(void) {
    enum { SIDE = 512 };
    double *u, dt = 1;
    TRY(livesteer_attach(NULL, NULL, 0, NULL));
    TRY(livesteer_parameters("job", "rate = 1", 0, NULL, NULL));
    for (int step = 0;; step++) {
        if (step % 30 == 0) {
            TRY(livesteer_allocate(LIVESTEER_FLOAT64, SIDE * SIDE, (void **)&u));
            declare_mesh(SIDE, u);
        }
        usleep(10000);
        TRY(livesteer_agree(&dt));
        TRY(livesteer_apply(step, step));
        TRY(livesteer_publish(step, step));
        if (step % 30 < 29) continue;
        BEFORE;
        TRY(livesteer_delete("plate"));
    }
}
"""
EMPTYING = """TRY(livesteer_set_layout("plate", 0, 2, NULL, NULL, NULL));
              TRY(livesteer_bind("plate", "u", LIVESTEER_FLOAT64, u, 0))"""
SWAPPING = """
enum { SIDE = 64 };
static double one[SIDE * SIDE], other[SIDE * SIDE];

int main(void) {
    double *u = one, *next = other, *old, dt = 1;
    TRY(livesteer_attach(NULL, NULL, 0, NULL));
    declare_mesh(SIDE, u);
    for (int step = 1;; step++) {
        usleep(10000);
        for (int at = 0; at < SIDE * SIDE; at++) next[at] = step;
        old = u, u = next, next = old;
        BEFORE;
        TRY(livesteer_apply(step, step));
        TRY(livesteer_publish(step, step));
    }
}
"""
LOOKING = """TRY(livesteer_agree(&dt));
             if (livesteer_looking()) TRY(livesteer_bind("plate", "u", LIVESTEER_FLOAT64, u, SIDE * SIDE));
             usleep(10000);"""
DECLARING_LATE = """
int main(int count, char **words) { /* the last step, and options */
    static char state[1 << 20];
    struct { int step; double sum; } now = {0, 0};
    size_t bytes = 0;
    double gain = 0;
    FILE *file = *words[2] ? NULL : fopen(FOLDER "/saved", "rb");
    if (file && fread(&now, sizeof now, 1, file)) bytes = fread(state, 1, sizeof state, file);
    TRY(livesteer_attach(NULL, bytes ? state : NULL, bytes, words[2]));
    if (now.step) TRY(livesteer_parameters("pump", "gain = 1", 0, NULL, NULL));
    while (now.step < atoi(words[1])) {
        if (now.step) TRY(livesteer_get("pump", "gain", &gain));
        now.sum += gain, now.step++;
        TRY(livesteer_apply(now.step, now.step));
        if (now.step == 1) TRY(livesteer_parameters("pump", "gain = 1", 0, NULL, NULL));
        if (now.step == 1 && READS) TRY(livesteer_get("pump", "gain", &gain));
        TRY(livesteer_publish(now.step, now.step));
    }
    while (access(FOLDER "/go", F_OK)) usleep(10000);
    TRY(livesteer_close());
    printf("sum %g\\n", now.sum);
    const void *saved;
    TRY(livesteer_checkpoint(&saved, &bytes));
    file = fopen(FOLDER "/saved", "wb");
    fwrite(&now, sizeof now, 1, file), fwrite(saved, 1, bytes, file), fclose(file);
}
"""
REMESHING = """
static double u[16 * 16];

static int64_t remesh(void *data) {
    int64_t side;
    TRY(livesteer_get_int("job", "side", &side));
    TRY(livesteer_delete("plate"));
    declare_mesh(side, u);
    return 0;
}

int main(void) {
    TRY(livesteer_attach(NULL, NULL, 0, NULL));
    TRY(livesteer_parameters("job", "side = {type = 'int', default = 8}", 0, NULL, "effects = ['remesh']"));
    TRY(livesteer_react("remesh", 1, remesh, NULL));
    declare_mesh(8, u);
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
        "TRY(livesteer_release(u))",
        EMPTYING,
    ],
    ids=["untouched", "released", "emptied"],
)
def test_the_run_goes_on_after_an_object_in_shared_memory_is_deleted(start_cluster, build, before):
    with start_cluster(nodes=1, command=[build(DELETING.replace("BEFORE", before))]).connect(timeout=10) as client:
        while client["job"].values().step < 400:
            time.sleep(0.02)
            assert client.status().state != "dead"


@pytest.mark.parametrize("second", ["", "TRY(livesteer_agree(&dt))"])
def test_binding_can_wait_when_the_boundary_is_not_looking(start_cluster, build, second):
    source = SWAPPING.replace("BEFORE", LOOKING + second).replace("SIDE = 64", "SIDE = 1024")
    with start_cluster(nodes=1, command=[build(source)]).connect(timeout=60) as client:
        for number in range(60):
            reply = client["plate"].probe("u", (0.5, 0.5))
            assert reply.value == reply.step
            time.sleep(0.01 * (number % 5))


@pytest.mark.parametrize("driven", [False, True])
def test_a_swap_with_no_new_binding_gives_an_error(start_cluster, build, driven):
    solver = build(SWAPPING.replace("BEFORE", ""), *["-shared", "-fPIC"] * driven)
    command = [sys.executable, "-c", f"import ctypes; ctypes.CDLL({solver!r}).main()"] if driven else [solver]
    with (
        start_cluster(nodes=1, budget=0.5, command=command).connect(timeout=60) as client,
        pytest.raises(livesteer.BadRequest, match="every other step"),
    ):
        while client["plate"].probe("u", (0.5, 0.5)).step < 200:
            time.sleep(0.01)


@pytest.mark.parametrize("reads", [0, 1])
def test_a_replay_reads_what_a_closing_gave_to_late_parameters(start_cluster, build, tmp_path, reads):
    solver = build(DECLARING_LATE, f"-DREADS={reads}", f'-DFOLDER="{tmp_path}"')
    cluster = start_cluster(nodes=1, command=[solver, "1", ""])
    with cluster.connect(timeout=60) as client:
        ticket = client["pump"].set(gain=100)
        (tmp_path / "go").touch()
        assert ticket.wait().closing
    cluster.wait_simulation(60)
    cluster.start_command([solver, "11", ""])
    cluster.wait_simulation(60)
    assert "sum 1000" in cluster.output("simulation")
    assert run(solver, 11, f"replay = '{cluster.export_log()}'", cwd=tmp_path) == "sum 1000\n"


@pytest.mark.parametrize("order", [1, -1])
def test_a_group_does_not_say_that_a_command_ran_on_a_deleted_object(start_cluster, build, order):
    group = [("plate", "set", {"field": "u", "value": 5}), ("job", "set", {"side": 16})]
    with start_cluster(nodes=1, budget=0.5, command=[build(REMESHING)]).connect(timeout=60) as client:
        outcome = client.command_all(group[::order]).wait()
    told = ("applied", "") if order == 1 else ("failed", "command 2 of 2: no rank has 'plate' any more")
    assert (outcome.status, outcome.error) == told
