"""Python solvers that keep to the manual, in styles that real codes have."""

from __future__ import annotations

import sys
import textwrap
import time

import numpy as np
import pytest

from livesteer.launch.folder import LaunchError

HEAD = """
import itertools
import json
import pathlib
import time
import types

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Field, Param

comm = MPI.COMM_WORLD
rank, here = comm.rank, pathlib.Path(__file__).parent
saved = here / "checkpoint"
steering = livesteer.attach(comm, resume=saved.read_bytes() if saved.exists() else None)
steps = itertools.count(max(steering.step, 0) + 1)


def mesh(**fields):
    '''Two patches of 8 by 4 cells on each rank, side by side.'''
    width = 8 * comm.size
    made = steering.mesh("water", domain=(0, 0, width, 8), cells=(width, 8), fields=fields)
    made.set_layout([0, 0], [(8 * rank, 0), (8 * rank + 4, 0)], [(8 * rank + 4, 8), (8 * rank + 8, 8)])
    return made


def boundary(step):
    time.sleep(0.01)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))

"""


@pytest.fixture
def start_solver(start_cluster, tmp_path):
    def start(body, ranks=1):
        (program := tmp_path / "solver.py").write_text(HEAD + textwrap.dedent(body))
        command = [sys.executable, "-m", "mpi4py", program]
        return start_cluster(command=command, nodes=1, ranks=ranks, mpi=True, budget=0.5)

    return start


def wait_for_step(run, step):
    while (run.status().step or 0) < step:
        time.sleep(0.05)


BOUNDED = """
    water = mesh(level=Field("m", effects=("spread",)))
    level = np.zeros((2, 8, 4))
    water["level"] = lambda: level
    for step in steps:
        time.sleep(0.3)
        level[0], level[1] = 1, 0
        water.set_bounds("level", high=level.max((1, 2)))
        steering.agree(1.0)
        if "spread" in steering.apply(step, float(step)) and rank == 1:
            level[1] = 50
        steering.publish(step, float(step))
"""


@pytest.mark.parametrize("width", [9, 1])
def test_any_command_ends_the_bounds_of_all_ranks(start_solver, width):
    views = [("water", "max", {"field": "level"}), ("water", "probe", {"field": "level", "at": (14, 1)})]
    with start_solver(BOUNDED, ranks=2).connect(timeout=60) as run:
        for _ in range(50):
            run["water"].set("level", 2, region=(0, 0, width, 1)).wait()
            highest, sample = run.query_all(views)
            if sample.value == 50:  # the reply is of the command's step
                break
        assert (highest.value, sample.value) == (50, 50)


FREE_SLOT = """
    water = mesh(level="m", bed=Field("m", static=True))
    level = {level}(np.zeros((2, 8, 4)))
    water["level"] = lambda: level
    water["bed"] = [np.ones((8, 4)), np.ones((8, 4)), None]
    for step in range(1, 21):
        steering.writing(level)
        level += 1
        boundary(step)
    steering.close()
    print(json.dumps({{"level": level.max()}}))
"""


@pytest.mark.parametrize(
    "level",
    ["np.array", "steering.share"],
)
def test_a_static_list_may_have_a_free_slot(start_cluster, tmp_path, level):
    (program := tmp_path / "solver.py").write_text(HEAD + textwrap.dedent(FREE_SLOT.format(level=level)))
    cluster = start_cluster(command=[sys.executable, program], nodes=1, ranks=1, budget=0.5, wait=False)
    assert cluster.wait_simulation(120) == {"level": 20}


ONE_WRITER = """
    if rank == 0:
        breach = steering.parameters("breach", inflow=Param(1.0))
    for step in steps:
        boundary(step)
        if comm.bcast((here / "stop").exists()):
            break
    steering.close()
    state = steering.checkpoint()
    if rank == {writer}:
        saved.write_bytes(state)
    if rank == 0:
        print(json.dumps({{"inflow": breach["inflow"]}}))
"""


@pytest.mark.parametrize("writer", [0, 1])
def test_any_rank_may_write_the_checkpoint(start_solver, tmp_path, writer):
    cluster = start_solver(ONE_WRITER.format(writer=writer), ranks=2)
    with cluster.connect(timeout=60) as run:
        assert run["breach"].set(inflow=5).wait().status == "applied"
    (tmp_path / "stop").touch()
    assert cluster.wait_simulation() == {"inflow": 5}
    cluster.start_command(cluster.command, ranks=2)
    assert cluster.wait_simulation() == {"inflow": 5}


STRICT = """
    np.seterr(all={errors!r})
    water = mesh(dye=Field(dtype="float32"))
    dye = np.ones((2, 8, 4), np.float32)
    water["dye"] = lambda: dye
    for step in steps:
        boundary(step)
"""


@pytest.mark.parametrize("errors", ["ignore", "raise"])
def test_a_scatter_applies_whole_in_a_solver_that_raises_on_floating_point_errors(start_solver, errors):
    plume = np.tile(np.exp(-(np.arange(16.0) ** 2)), (8, 1))  # its tail is too small for float32
    with start_solver(STRICT.format(errors=errors), ranks=2).connect(timeout=60) as run:
        outcome = run["water"].scatter("dye", plume).wait()
        assert outcome.status == "applied", outcome.error
        assert (run["water"].window("dye", shape=(8, 16)).value == plume.astype(np.float32)).all()


OUTPUT = """
    water, state = mesh(u="m/s"), types.SimpleNamespace(u=np.zeros((2, 8, 4)))
    water["u"] = lambda: state.u
    for step in steps:
        u = state.u
        u += 1
        if step % 5 == 0:
            {name} = u.astype(np.float32)
            np.save(here / "output.npy", {name})
        boundary(step)
"""
AT_REST = """
    water, state = mesh(u="m/s"), types.SimpleNamespace(u=np.zeros((2, 8, 4)))
    water["u"] = lambda: state.u
    for step in steps:
        {name} = 0.99 * state.u
        state.u[...] = {name}
        boundary(step)
"""
COUPLED = """
    water, q = mesh(u="m/s"), np.zeros((2, 2, 8, 4))
    water["u"] = lambda: q[0]
    for step in steps:
        if step % 2:
            q[0] += 1
        if step % 2 == {phase}:
            q[1] += 1
        boundary(step)
"""


@pytest.mark.parametrize(
    "body",
    [
        *(OUTPUT.format(name="single"), OUTPUT.format(name="u")),
        *(AT_REST.format(name="damped"), AT_REST.format(name="u")),
        *(COUPLED.format(phase=1), COUPLED.format(phase=0)),
    ],
    ids=["output", "output_reuses_name", "at_rest", "at_rest_reuses_name", "coupled", "coupled_in_turns"],
)
def test_an_array_that_is_updated_in_place_is_never_refused(start_solver, body):
    with start_solver(body).connect(timeout=60) as run:
        wait_for_step(run, 40)
        outcome = run["water"].add("u", 1.0).wait()
        assert outcome.status == "applied", outcome.error
        assert run["water"].max("u").value > 0


CYCLES = """
    if not saved.exists():
        steering.delete("cycle")  # as at the start of every cycle
        cycle = steering.parameters("cycle", gain=Param(1.0))
        while cycle["gain"] == 1:
            boundary(next(steps))
        saved.write_bytes(steering.checkpoint())
    elif {declared}:
        steering.parameters("cycle", gain=Param(1.0))

    steering.delete("cycle")  # the next cycle starts from the defaults
    cycle = steering.parameters("cycle", gain=Param(1.0))
    for step in itertools.islice(steps, 10):
        boundary(step)
    steering.close()
    print(json.dumps({{"gain": cycle["gain"]}}))
"""


@pytest.mark.parametrize("declared", [True, False])
def test_a_resume_at_the_start_of_a_cycle_has_that_cycles_parameters(start_solver, tmp_path, declared):
    cluster = start_solver(CYCLES.format(declared=declared))
    with cluster.connect(timeout=60) as run:
        assert run["cycle"].set(gain=5).wait().status == "applied"
    assert cluster.wait_simulation() == {"gain": 1}
    cluster.start_command(cluster.command, ranks=1)
    if declared:
        assert cluster.wait_simulation() == {"gain": 1}
    else:  # a start-up that clears the name makes the same calls, and must have the checkpoint's gain
        with pytest.raises(LaunchError, match="declare 'cycle' before deleting it"):
            cluster.wait_simulation()


CLOCK = """
    steering.parameters("breach", inflow=Param(0.0))
    ticks = 0
    for step in steps:
        time.sleep(0.01)
        ticks += (here / "go").exists()
        now = np.{kind}(ticks / 10)
        steering.agree(1.0)
        steering.apply(step, now)
        steering.publish(step, now)
"""


@pytest.mark.parametrize("kind", ["float64", "float32"])
def test_an_action_runs_at_the_step_that_reaches_its_time_but_for_rounding(start_solver, tmp_path, kind):
    with start_solver(CLOCK.format(kind=kind)).connect(timeout=60) as run:
        run.schedule("breach", "set", {"inflow": 1}, at_time=0.7).wait()
        (tmp_path / "go").touch()
        while (outcome := run.history()[-1].outcome).status == "scheduled" or not outcome.action:
            time.sleep(0.05)
        assert outcome.time == pytest.approx(0.7)
