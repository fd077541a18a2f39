"""The records and tracks with which the demo starts."""

from __future__ import annotations

from tests.support import wait_until
from tests.support.cli.demo import demo, printed


def test_a_plain_demo_starts_with_a_past_and_a_resume_adds_nothing(tmp_path):
    folder = tmp_path / "run"
    for words in (["--ranks", 1, "--nodes", 1, "--budget", 0.5], ["--resume"]):
        with demo(folder, *words) as (_, run):
            wait_until(lambda: "is ready" in printed(folder))
            assert [it.command.name for it in run.history()] == ["record"] * 3 + ["track"] * 2
            wait_until(lambda run=run: len(run.orders()) == 5 and len(run.series("depth maps").steps))
            assert run["water"].tracked("flood peak").value.max() > 1
