"""A solver may free a deleted object's arrays, so taking a group back must leave them alone."""

from __future__ import annotations

import pytest

from tests.embed.support import HERE, config, run

RESTS = {
    "handler": [("job", "drain_and_fail", {})],
    "reaction": [("sluice", "set", {"opening": 1}), ("job", "only_fail", {})],
    "nothing": [("job", "only_fail", {})],
}


@pytest.mark.parametrize("deleter", RESTS)
def test_the_solver_goes_on(start_cluster, tmp_path, deleter):
    run("cc", *config("--cflags"), HERE / "draining.c", *config("--libs"), "-o", "solver", cwd=tmp_path)
    cluster = start_cluster(nodes=1, budget=0.5, command=[str(tmp_path / "solver")])
    with cluster.connect(timeout=60) as client:
        ended = client.command_all([("pond", "add", {"field": "depth", "value": 1}), *RESTS[deleter]]).wait()
        assert "the sluice is stuck" in ended.error and ("taken back" in ended.error) == (deleter == "nothing")
        assert client["job"].set(turns=1).wait().status == "applied"
