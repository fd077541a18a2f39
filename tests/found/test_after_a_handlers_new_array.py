"""What a handler's new array does to the old one, which the solver keeps, and to the cost of later commands."""

from __future__ import annotations

import sys
from statistics import median

import pytest

from tests.found.deployment_support import until

LARGE = """
import time

import numpy as np

import livesteer

steering, size = livesteer.attach(), 4096
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(size, size), fields={"bed": livesteer.Field(static=True)})
water.set_layout([0], [(0, 0)], [(size, size)])
water["bed"] = base = np.ones((1, size, size))
job = steering.parameters("job", spent=livesteer.Param(0.0))


@water.command
def lift(target):
    target["bed"] = base + 1


@water.command
def idle(target):
    pass


for step in range(1, 10**5):
    bed = water["bed"]
    time.sleep(0.02)
    began = time.thread_time()
    steering.agree(1.0)
    effects = steering.apply(step, float(step))
    steering.publish(step, float(step))
    if effects:
        job["spent"] = time.thread_time() - began
"""
PATCHES = """
import time

import numpy as np

import livesteer

steering = livesteer.attach()
water = steering.mesh("water", domain=(0, 0, 8, 4), cells=(8, 4), fields={"bed": "m"})
water.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 4), (8, 4)])
water["bed"] = bed = base = [np.ones((4, 4)), np.ones((4, 4))]


@water.command
def lift(target, by: float):
    target["bed"] = [base[0] + by, base[1]]


for step in range(1, 10**5):
    time.sleep(0.01)
    steering.agree(1.0)
    effects = steering.apply(step, float(step))
    steering.publish(step, float(step))
    if "applied" in effects:
        bed = water["bed"]
"""


@pytest.fixture
def connect(start_cluster, tmp_path):
    def connect(solver):
        (program := tmp_path / "solver.py").write_text(solver)
        return start_cluster(command=[sys.executable, str(program)], nodes=1, budget=0.5).connect(timeout=60)

    return connect


def wait_until_after(run, ticket):
    step = ticket.wait().step
    until(lambda: run.status().step > step + 10, "ten more steps")


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 521: each command has both arrays read again")
def test_later_commands_cost_no_more(connect):
    def cost_s(run):
        wait_until_after(run, run["water"].idle())
        return run["job"].values().value["spent"]

    with connect(LARGE) as run:
        until(lambda: run.status().step > 20, "twenty steps")
        before_s = median([cost_s(run) for _ in range(5)])
        wait_until_after(run, run["water"].lift())
        assert median([cost_s(run) for _ in range(5)]) < 5 * before_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 522: the new patch is copied over the stored one")
def test_a_handler_may_build_twice_on_one_stored_patch(connect):
    with connect(PATCHES) as run:
        until(lambda: run.status().step > 20, "twenty steps")
        for by in (10, 20):
            wait_until_after(run, run["water"].lift(by))
        assert run["water"].max("bed").value == 21
