"""Compiled solvers that delete objects, declare them late, vote twice in a step, or are driven from Python."""

from __future__ import annotations

import sys
import time

import pytest

from tests.embed.support import HERE, config, run

EMPTYING = 'livesteer_set_layout("plate", 0, 2, NULL, NULL, NULL)'
LOOKING = "livesteer_agree(&dt); livesteer_looking(); usleep(10000);"


@pytest.fixture
def build(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))

    def built(source, *flags):
        run("cc", *flags, HERE / source, *config(), "-o", "solver", cwd=tmp_path)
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
    with start_cluster(nodes=1, command=[build("deleting.c", f"-DBEFORE={before}")]).connect(timeout=10) as client:
        while client["job"].values().step < 400:
            time.sleep(0.02)
            assert client.status().state != "dead"


@pytest.mark.parametrize("second", ["", "livesteer_agree(&dt)"])
def test_a_swapped_field_is_right_whether_or_not_the_boundary_is_looking(start_cluster, build, second):
    solver = build("swapping.c", f"-DBEFORE={LOOKING}{second}", "-DSIDE=1024")
    with start_cluster(nodes=1, command=[solver]).connect(timeout=60) as client:
        for number in range(60):
            reply = client["plate"].probe("u", (0.5, 0.5))
            assert reply.value == reply.step
            time.sleep(0.01 * (number % 5))


@pytest.mark.parametrize("driven", [False, True])
def test_a_swap_needs_no_new_binding(start_cluster, build, driven):
    solver = build("swapping.c", "-DBEFORE=", "-DSIDE=64", *["-shared", "-fPIC"] * driven)
    command = [sys.executable, "-c", f"import ctypes; ctypes.CDLL({solver!r}).main()"] if driven else [solver]
    with start_cluster(nodes=1, budget=0.5, command=command).connect(timeout=60) as client:
        while (reply := client["plate"].probe("u", (0.5, 0.5))).step < 200:
            assert reply.value == reply.step
            time.sleep(0.01)


@pytest.mark.parametrize("reads", [0, 1])
def test_a_replay_reads_what_the_last_step_gave_to_late_parameters(start_cluster, build, tmp_path, reads):
    solver = build("declaring_late.c", f"-DREADS={reads}", f'-DFOLDER="{tmp_path}"')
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
    with start_cluster(nodes=1, budget=0.5, command=[build("remeshing.c")]).connect(timeout=60) as client:
        outcome = client.command_all(group[::order]).wait()
    told = ("applied", "") if order == 1 else ("failed", "command 2 of 2: no rank has 'plate' any more")
    assert (outcome.status, outcome.error.partition(";")[0]) == told


RESTS = {
    "handler": [("job", "drain_and_fail", {})],
    "reaction": [("sluice", "set", {"opening": 1}), ("job", "only_fail", {})],
    "nothing": [("job", "only_fail", {})],
}


@pytest.mark.parametrize("deleter", RESTS)
def test_the_solver_goes_on_after_a_group_deletes_what_it_wrote(start_cluster, tmp_path, deleter):
    """A solver may free a deleted object's arrays, so taking a group back must leave them alone."""
    run("cc", *config("--cflags"), HERE / "draining.c", *config("--libs"), "-o", "solver", cwd=tmp_path)
    cluster = start_cluster(nodes=1, budget=0.5, command=[str(tmp_path / "solver")])
    with cluster.connect(timeout=60) as client:
        ended = client.command_all([("pond", "add", {"field": "depth", "value": 1}), *RESTS[deleter]]).wait()
        assert "the sluice is stuck" in ended.error and ("taken back" in ended.error) == (deleter == "nothing")
        assert client["job"].set(turns=1).wait().status == "applied"


@pytest.mark.parametrize("condition", ["livesteer_looking()||last", "last||livesteer_looking()", "livesteer_looking()"])
def test_the_last_step_is_kept_only_with_its_own_layout(start_cluster, build, condition):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=None)
    cluster.start_command([build("looking.c", f"-DCONDITION={condition}")], env={"LIVESTEER_LANE": "boundary"})
    cluster.wait_simulation()
    with cluster.connect(timeout=60) as client:
        reply = client["plate"].max("u", last_kept=True)
    assert reply.value == reply.step == reply.position[0] - 0.5
    assert reply.step == 199 or "last" not in condition
