"""A branch passes over a listed checkpoint that the solver has pruned."""

from __future__ import annotations

import os
import shutil
import time

import pytest

from livesteer.model.cluster import load_cluster
from livesteer.model.entries import Checkpoint
from tests.support import unmet
from tests.support.launch.moving import Log, site, tool  # noqa: F401

# ruff: noqa: F811

IN_PART = pytest.param("in part", marks=unmet("bug 2501: nothing notes which files the newest checkpoint had"))


def save(site, steps):
    tool(site, "init")
    listed = [Checkpoint(step, None, str(site.home / f"saved{step}"), 0) for step in steps]
    for it in listed:
        (site.home / it.path).mkdir()
        for rank in range(2):
            (site.home / it.path / f"rank{rank}").write_text("state")
    with Log(site.folder) as log:
        log.change(attempt=1)
        log._runner.run(log._log.list_checkpoints(1, listed))


@pytest.mark.parametrize("pruned", ["wholly", IN_PART])
def test_a_branch_starts_from_the_newest_checkpoint_that_is_whole(site, pruned):
    save(site, (10, 20))
    shutil.rmtree(site.home / "saved20") if pruned == "wholly" else (site.home / "saved20" / "rank1").unlink()
    tool(site, "branch", site.home / "branch")
    assert load_cluster(site.home / "branch").branch.checkpoint == "checkpoints/saved10"


@pytest.mark.parametrize(("removed_after_s", "chosen"), [(30, "saved10"), (10, "saved20")], ids=["prune", "tidying"])
def test_a_checkpoint_that_has_lost_a_file_since_the_next_was_written_is_passed_over(site, removed_after_s, chosen):
    save(site, (10, 20, 30))
    (site.home / "saved20" / "rank1").unlink()
    now = time.time()
    for name, after_s in ("saved20", removed_after_s), ("saved30", 20):
        os.utime(site.home / name, (now, now + after_s))
    tool(site, "branch", site.home / "branch", "--until-step", "25")
    assert load_cluster(site.home / "branch").branch.checkpoint == f"checkpoints/{chosen}"
