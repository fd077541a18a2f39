"""What the ranks' checks and comparisons before a command do to solvers that were right without them."""

from __future__ import annotations

import sys
import textwrap
import time

import numpy as np
import pytest

import livesteer
from tests.support import wait_until

HEAD = """
import itertools
import time

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Field, Param

rank = MPI.COMM_WORLD.rank
steering = livesteer.attach(MPI.COMM_WORLD)


def mesh(**fields):
    made = steering.mesh("water", domain=(0, 0, 16, 8), cells=(16, 8), fields=fields)
    made.set_layout(level=[0], lo=[(8 * rank, 0)], hi=[(8 * rank + 8, 8)])
    return made


def run(advance=lambda step: None):
    for step in itertools.count(1):
        time.sleep(0.01)
        advance(step)
        steering.apply(step, float(step))
        steering.publish(step, float(step))

"""


@pytest.fixture
def start_solver(start_cluster, tmp_path):
    def start(body, **options):
        (program := tmp_path / "solver.py").write_text(HEAD + textwrap.dedent(body))
        command = [sys.executable, "-m", "mpi4py", program]
        return start_cluster(command=command, nodes=1, ranks=2, mpi=True, **options)

    return start


UNEVEN = """
    clock = steering.parameters("clock", gate=Param(0.0))
    with open({path!r}, "w", buffering=1) if rank == 0 else open("/dev/null", "w") as steps:

        def advance(step):
            print(time.monotonic(), file=steps)
            time.sleep(0.04 * (step % 2 == rank))  # each rank has a costly step in turn

        run(advance)
"""


@pytest.mark.parametrize("moment", ["at_step", "at_time"])
def test_a_schedule_that_waits_does_not_slow_ranks_that_never_meet(start_solver, tmp_path, moment):
    path = tmp_path / "steps"

    def step_s():
        first = len(path.read_text().split())
        while len(times := path.read_text().split()[first:]) < 122:
            time.sleep(0.2)
        return np.diff(np.array(times[:121:20], float)).min() / 20  # a busy machine only adds

    with start_solver(UNEVEN.format(path=str(path))).connect(timeout=60) as run:
        before = step_s()
        plan = run.schedule("clock", "set", {"gate": 1.0}, **{moment: 10**9})
        assert plan.wait().status == "applied"
        waiting = step_s()
        assert waiting < 1.25 * before


APART = """
    import pathlib

    folder, jump = pathlib.Path({folder!r}), float("inf")
    clock = steering.parameters("clock", gate=Param(0.0), go=Param(False))
    for step in itertools.count(1):
        time.sleep(0.002 + 0.006 * (step % 2 == rank))
        jump = min(jump, step + 29) if clock["go"] else jump
        now = (step / (step + 1) if step < jump else 100.0 + step - jump) - 1e-6 * rank
        steering.apply(step, now)
        steering.publish(step, now)
        if clock["gate"]:
            break
        (folder / f"{{step}}.{{rank}}").touch()
        while step % 3 == 0 and not (folder / f"{{step}}.{{1 - rank}}").exists():  # they wait outside MPI
            time.sleep(0.001)
    (folder / f"opened{{rank}}").write_text(str(step))
    steering.close()
    (folder / f"closed{{rank}}").touch()
"""


def test_drifting_ranks_run_an_action_at_the_step_whose_clocks_jump_past_its_time(start_solver, tmp_path):
    (folder := tmp_path / "marks").mkdir()
    with start_solver(APART.format(folder=str(folder))).connect(timeout=60) as run:
        assert run.schedule("clock", "set", {"gate": 1.0}, at_time=100.0).wait().status == "applied"
        step = run["clock"].set(go=True).wait().step + 30  # One rank's clock is then short by its rounding.
        wait_until(lambda: len(list(folder.glob("closed*"))) == 2)
    assert [it.read_text() for it in folder.glob("opened*")] == [str(step + 1)] * 2


@pytest.mark.parametrize("first", [np.float64, np.float32])
def test_an_array_is_not_rounded_to_the_type_of_an_earlier_clients(start_solver, first):
    body = """
        breach = steering.parameters("breach", times=Param(None, type="array"))
        run()
    """
    with start_solver(body).connect(timeout=60) as run:
        run["breach"].set(times=np.array([0, 60], first)).wait()
        times = [1_700_000_000.0, 1_700_000_030.0, 1_700_000_060.0]
        assert run["breach"].set(times=np.array(times)).wait().status == "applied"
        assert run["breach"].values().value["times"].tolist() == times


@pytest.mark.parametrize("locked", [False, True])
def test_on_edit_may_make_a_read_only_array_writable(start_solver, locked):
    body = f"""
        water = mesh(bed=Field("m", static=True))
        bed = np.zeros((8, 8))
        bed.flags.writeable = not {locked}
        water["bed"] = bed

        def unlock(field, rows):
            water["bed"] = globals()["bed"] = np.array(bed)

        water.on_edit = unlock
        run()
    """
    with start_solver(body).connect(timeout=60) as run:
        outcome = run["water"].set("bed", 2.0).wait()
        assert outcome.status == "applied", outcome
        assert run["water"].min("bed").value == 2


def test_a_fraction_for_a_whole_parameter_is_refused_before_the_run_begins():
    control = livesteer.attach().parameters("control", dt=livesteer.Param(15, "s"))
    with pytest.raises(livesteer.UsageError, match=r"cannot hold 7\.5.*give it a default such as 1\.0"):
        control["dt"] /= 2


@pytest.mark.parametrize("default", [60, 60.0])
def test_a_solver_may_halve_a_parameter_whatever_its_default(start_solver, default):
    body = f"""
        control = steering.parameters("control", dt=Param({default}, "s"), rough=Param(False))

        def advance(step):
            if control["rough"] and control["dt"] > 10:
                control["dt"] /= 2

        run(advance)
    """
    with start_solver(body).connect(timeout=60) as run:
        applied = run["control"].set(rough=True).wait().step
        while (reply := run["control"].values()).step < applied + 10:
            assert run.status().state != "dead"
        assert reply.value["dt"] == 7.5
        assert run["control"].set(dt=2.5).wait().status == "applied" and run["control"].values().value["dt"] == 2.5


@pytest.mark.parametrize("caught", [True, False])
def test_a_command_whose_reaction_ends_the_run_is_failed(start_solver, caught):
    body = f"""
        grid = steering.parameters("grid", effects=("regrid",), levels=Param(1))
        steering.react("regrid", lambda: 1 / (rank - 1))
        for step in itertools.count(1):
            time.sleep(0.01)
            try:
                steering.apply(step, float(step))
            except Exception:
                if not {caught}:
                    raise
            steering.publish(step, float(step))
    """
    with start_solver(body).connect(timeout=60) as run:
        assert run["grid"].set(levels=2).wait().status == "failed"
