"""A solver that saves its checkpoint in an `atexit` function, where early releases of Python 3.12 start no thread."""

from __future__ import annotations

import sys

import pytest

SOLVER = """
import atexit, json, pathlib, sys, time
import livesteer

saved = pathlib.Path(__file__).with_name("checkpoint")
steering = livesteer.attach()
steering.parameters("breach", inflow=livesteer.Param(1.0))


def save():
    saved.write_bytes(steering.checkpoint())
    steering.close()


if sys.argv[1] == "atexit":
    atexit.register(save)
for step in range(1, 30):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
print(json.dumps({"step": step}))
if sys.argv[1] == "plain":
    save()
"""
NO_THREAD = pytest.mark.xfail(
    (3, 12) <= sys.version_info < (3, 12, 3), strict=True, reason="bug 397: checkpoint() starts a thread"
)


@pytest.mark.parametrize("style", ["plain", pytest.param("atexit", marks=NO_THREAD)])
def test_it_is_saved(start_cluster, tmp_path, style):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    start_cluster(command=[sys.executable, program, style], nodes=1, ranks=1).wait_simulation()
    assert (tmp_path / "checkpoint").exists()
