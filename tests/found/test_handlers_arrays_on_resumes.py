"""What becomes of a handler's new array must not depend on what the solver has fetched in this attempt."""

from __future__ import annotations

import json
import sys

import pytest

from tests.found.deployment_support import until

SOLVER = """
import json
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer

comm, folder, style, how = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[2], sys.argv[3]
steering = livesteer.attach(comm, resume=(folder / "checkpoint").read_bytes() if how == "resume" else None)
water = steering.mesh("water", domain=(0, 0, 8, 4), cells=(8, 4), fields={"level": "m", "salt": "g/l"})
water.set_layout([0], [(4 * comm.rank, 0)], [(4 * comm.rank + 4, 4)])
first, poured = max(steering.step, 0), 0.0
level, salt = np.full((1, 4, 4), float(first)), np.zeros((1, 4, 4))
water["level"], water["salt"] = level, salt
water.command(lambda target: None, name="save", effects=["save"])


def rain(target, east_raises: str = ""):
    if comm.rank == 1 and east_raises == "before":
        raise ValueError("the east is too dry")
    target["level"] = target["level"] + 100
    if comm.rank == 1 and east_raises == "after":
        raise ValueError("the east has flooded")


water.command(rain, effects=["reload"] * (style == "after publish"))


def reload():
    global level, poured
    new = water["level"]
    poured += (new - level).sum()
    level = new


for step in range(first + 1, 10**9 if how == "run" else json.loads((folder / "run.json").read_text())["step"] + 1):
    time.sleep(0.02)
    level += 1
    steering.agree(1.0)
    effects = steering.apply(step, float(step))
    if (effects and style == "on effects") or style == "always":
        reload()
    steering.publish(step, float(step))
    if effects and style == "after publish":
        reload()
    if "save" in effects and comm.rank == 0:
        (folder / "checkpoint").write_bytes(steering.checkpoint())
    if comm.bcast(how == "run" and (folder / "end").exists()):
        break
if how == "run" and (folder / "end").read_text() == "slowly":
    (folder / "ending").touch()
    while not (folder / "close").exists():
        time.sleep(0.02)
steering.close()
if style == "prints":
    print("the mean level is", water["level"].mean())
ended = {"step": step, "rain": comm.allreduce(level.sum()) - 32 * step, "salt": comm.allreduce(salt.sum())}
ended["poured"] = comm.allreduce(poured)
if comm.rank == 0:
    (folder / f"{how}.json").write_text(json.dumps(ended))
"""


def start(start_cluster, tmp_path, style):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, "-m", "mpi4py", str(program), str(tmp_path), style]
    return start_cluster(command=[*command, "run"], nodes=1, ranks=2, mpi=True, budget=0.5), command


def run_and_resume(start_cluster, tmp_path, style, steer):
    """How each ended. The command comes after the checkpoint."""
    cluster, command = start(start_cluster, tmp_path, style)
    with cluster.connect(timeout=60) as run:
        until(lambda: run.status().step > 10, "ten steps")
        saved_at = run["water"].save().wait().step
        until(lambda: run.status().step > saved_at + 2, "two more steps")
        steer(run).wait()
        (tmp_path / "end").touch()
        cluster.wait_simulation(60)
        cluster.start_command([*command, "resume"], ranks=2)
        cluster.wait_simulation(60)
    return [json.loads((tmp_path / f"{it}.json").read_text()) for it in ("run", "resume")]


@pytest.mark.parametrize("style", ["prints", "silent"])
def test_reading_a_field_after_closing_leaves_the_solvers_array_alone(start_cluster, tmp_path, style):
    cluster, _ = start(start_cluster, tmp_path, style)
    with cluster.connect(timeout=60) as run:
        until(lambda: run.status().step > 10, "ten steps")
        water = run["water"]
        (tmp_path / "next").write_text("slowly")
        (tmp_path / "next").rename(tmp_path / "end")
        until((tmp_path / "ending").exists, "the last step")
        ticket = water.rain()
        (tmp_path / "close").touch()
        cluster.wait_simulation(60)
        outcome = ticket.wait()
    assert json.loads((tmp_path / "run.json").read_text())["rain"] == 3200 * (outcome.status == "applied"), outcome


@pytest.mark.parametrize("style", ["on effects", "always"])
def test_a_handler_that_assigns_and_then_raises_does_the_same_on_a_resume(start_cluster, tmp_path, style):
    ran, resumed = run_and_resume(start_cluster, tmp_path, style, lambda run: run["water"].rain("after"))
    assert resumed == ran


@pytest.mark.parametrize("style", ["on effects", "always"])
def test_a_group_that_was_taken_back_is_taken_back_on_a_resume(start_cluster, tmp_path, style):
    group = [("water", "add", {"field": "salt", "value": 1}), ("water", "rain", {"east_raises": "before"})]
    ran, resumed = run_and_resume(start_cluster, tmp_path, style, lambda run: run.command_all(group))
    assert resumed == ran


@pytest.mark.parametrize("style", ["after publish", "on effects"])
def test_a_solver_that_fetches_has_its_earlier_state_on_a_resume(start_cluster, tmp_path, style):
    ran, resumed = run_and_resume(start_cluster, tmp_path, style, lambda run: run["water"].rain())
    assert resumed == ran
