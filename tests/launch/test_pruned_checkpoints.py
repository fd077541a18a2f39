"""A branch passes over a listed checkpoint that the solver has pruned."""

from __future__ import annotations

import shutil

import pytest

from livesteer.model.cluster import load_cluster
from livesteer.model.entries import Checkpoint
from tests.support import unmet
from tests.support.launch.moving import Log, site, tool  # noqa: F401

# ruff: noqa: F811

IN_PART = pytest.param("in part", marks=unmet("bug 2501: nothing notes which files a checkpoint had"))


@pytest.mark.parametrize("pruned", ["wholly", IN_PART])
def test_a_branch_starts_from_the_newest_checkpoint_that_is_whole(site, pruned):
    tool(site, "init")
    listed = [Checkpoint(step, None, str(site.home / f"saved{step}"), 0) for step in (10, 20)]
    for it in listed:
        (site.home / it.path).mkdir()
        for rank in range(2):
            (site.home / it.path / f"rank{rank}").write_text("state")
    with Log(site.folder) as log:
        log.change(attempt=1)
        log._runner.run(log._log.list_checkpoints(1, listed))
    shutil.rmtree(site.home / "saved20") if pruned == "wholly" else (site.home / "saved20" / "rank1").unlink()
    tool(site, "branch", site.home / "branch")
    assert load_cluster(site.home / "branch").branch.checkpoint == "checkpoints/saved10"
