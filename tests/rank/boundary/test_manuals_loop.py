"""A solver that copies the manual's loop keeps its last step, and leaves no command to `close`."""

import sys

import pytest

from tests.examples.support import blocks
from tests.support import wait_until

PAGE = "how-to/instrumenting.md"
# The solver waits for the test in step 100.
WAITING = """
import pathlib, time as clock

def end_step(*given, end_step=steering.end_step, **named):
    if step == 100:
        pathlib.Path(FOLDER, f"at {step}").touch()
        while not pathlib.Path(FOLDER, f"go {step}").exists():
            clock.sleep(0.01)
    clock.sleep(0.02)
    return end_step(*given, **named)

steering.end_step = end_step
"""


def program(folder, last=100):
    declaring = blocks(PAGE, "python")
    loop = blocks(PAGE, "python loop").replace("(1, 101)", f"(1, {last + 1})").replace("== 100", f"== {last}")
    (folder / "model.py").write_text("\n".join([f"FOLDER = {str(folder)!r}", declaring, WAITING, loop]))
    return [sys.executable, str(folder / "model.py")]


@pytest.mark.parametrize("lane", ["boundary", ""])
def test_a_command_that_is_acked_in_the_last_step_is_seen_and_can_be_resumed_past(start_cluster, tmp_path, lane):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=None, budget=1)
    cluster.start_command(program(tmp_path), env={"LIVESTEER_LANE": lane})
    with cluster.connect(timeout=30) as run:
        wait_until((tmp_path / "at 100").exists)
        ticket = run["breach"].set(inflow=77)
        (tmp_path / "go 100").touch()
        cluster.wait_simulation()
        assert ticket.wait().step == 100
        reply = run["water"].max("level")
        assert (reply.step, reply.index) == (100, ticket.index)

        cluster.start_command(program(tmp_path, last=110))
        cluster.wait_simulation()
        assert run["water"].max("level").step == 110 and run["breach"].values().value["inflow"] == 77
        assert [it.outcome.step for it in run.history()] == [100]
