"""docs/how-to/resuming.md: after a resume has changed the past, the history shows the new version."""

from __future__ import annotations

import sys

import pytest
from playwright.sync_api import expect

from tests.support import SOLVERS
from tests.support.deployment import until


@pytest.mark.parametrize("tab", ["left open", "reloaded"])
def test_history_shows_an_action_that_a_resume_has_revised(start_cluster, tmp_path, page, tab):
    command = [sys.executable, SOLVERS / "revising.py", tmp_path / "checkpoint"]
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
