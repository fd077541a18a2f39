"""docs/log.md: after a resume has changed the past, the history shows the new version."""

from __future__ import annotations

import sys

import pytest
from playwright.sync_api import expect

from tests.console.conftest import browser, page  # noqa: F401
from tests.support.deployment import until

SOLVER = """
import itertools, pathlib, sys, time
import livesteer

saved = pathlib.Path(sys.argv[1])
steering = livesteer.attach(resume=saved.read_bytes(), skip=[1], revise=[2]) if saved.exists() else livesteer.attach()
job = steering.parameters("job", gate=livesteer.Param(False))

def is_open(target):
    if not job["gate"]:
        raise ValueError("the gate is shut")

job.command(lambda target: None, name="release", check=is_open)
for step in itertools.count(2 if saved.exists() else 1):
    time.sleep(0.01)
    steering.apply(step, step)
    steering.publish(step, step)
    if step == 1:
        saved.write_bytes(steering.checkpoint())
"""


@pytest.mark.parametrize("tab", ["left open", "reloaded"])
def test_history_shows_an_action_that_a_resume_has_revised(start_cluster, tmp_path, page, tab):  # noqa: F811
    (tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, tmp_path / "solver.py", tmp_path / "checkpoint"]
    cluster = start_cluster(command=command, nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:

        def action_is(status: str) -> bool:
            return run.history()[-1].outcome.status == status

        until((tmp_path / "checkpoint").exists, "the checkpoint")
        step = run["job"].set(gate=True).wait().step + 800
        run.schedule("job", "release", at_step=step).wait()
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        until(lambda: action_is("applied"), "the action")
        cluster.kill("simulation")
        cluster.start_command(command)
        until(lambda: action_is("rejected"), "the action to be repeated")
        if tab == "reloaded":
            page.reload()
        expect(page.locator("#history")).to_contain_text(f"rejected at step {step}", timeout=20_000)
