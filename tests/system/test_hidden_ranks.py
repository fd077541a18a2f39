"""Ranks that no agent can see, as in a container with its own /dev/shm, never run unsteered in silence."""

import sys

import pytest

import livesteer
from tests.support.deployment import until

# The rank meets its agent in a folder that the agent doesn't look in.
SOLVER = """
import pathlib, sys, time, livesteer
from livesteer.model.cluster import Cluster
Cluster.node_dir = lambda *_: pathlib.Path(sys.argv[1])
steering = livesteer.attach()
for step in range(1, 10**6):
    time.sleep(0.02)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
"""


@pytest.mark.parametrize("attempt", [1, 2])
def test_the_status_and_the_solver_name_the_cause(site, attempt):
    site.init()
    site.roles()
    site.must("livesteer", "ready", "--dir", site.folder)
    env = {"LIVESTEER_DIR": str(site.folder)}
    if attempt > 1:
        site.must(sys.executable, "-c", "import livesteer; livesteer.attach()", env=env)
    site.start("solver", sys.executable, "-c", SOLVER, site.home / "private", env=env)
    until(lambda: "no agent has found rank 0" in site.output("solver"), "the solver's warning")
    with livesteer.connect(site.folder, timeout=30) as run:
        (problem,) = until(lambda: run.status().problems, "the problem", 30.0)
    assert f"attempt {attempt} has begun" in problem and "/dev/shm" in problem
    assert site.call("livesteer", "status", "--dir", site.folder)[0] != 0


def test_an_attempt_that_ended_before_the_gateway_began_is_no_problem(site):
    site.init()
    gateway, *others = site.roles()
    site.must("livesteer", "ready", "--dir", site.folder)
    site.end(*others)
    site.must(sys.executable, "-c", "import livesteer; livesteer.attach()", env={"LIVESTEER_DIR": str(site.folder)})
    site.end(gateway)
    hasty = "from livesteer.gateway import run_state; run_state._UNSEEN_S = 0; import livesteer.__main__"
    site.start("again", sys.executable, "-c", hasty, "gateway", "--dir", site.folder)
    with livesteer.connect(site.folder, timeout=60) as run:
        assert (status := run.status()).attempt == 1 and not status.problems
