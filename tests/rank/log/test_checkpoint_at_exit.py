"""A solver that saves its checkpoint in an `atexit` function, where early releases of Python 3.12 start no thread."""

from __future__ import annotations

import sys

import pytest

SOLVER = """
import atexit, json, pathlib, sys, threading, time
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
if sys.argv[1] == "no_threads":
    threading.stack_size(1 << 60)  # none can start, on any release
if sys.argv[1] != "atexit":
    save()
"""


@pytest.mark.parametrize("style", ["plain", "atexit", "no_threads"])
def test_it_is_saved(start_cluster, tmp_path, style):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    start_cluster(command=[sys.executable, program, style], nodes=1, ranks=1).wait_simulation()
    assert (tmp_path / "checkpoint").exists()
