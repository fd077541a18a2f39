from __future__ import annotations

from tests.embed.support import HERE, STRICT, config, run


def test_sigterm_ends_a_pause_and_reaches_each_of_the_solvers_handlers_once(start_cluster, tmp_path):
    run("cc", *STRICT, HERE / "pausing.c", *config(), "-o", "pausing", cwd=tmp_path)
    cluster = start_cluster(nodes=1, ranks=1, command=[str(tmp_path / "pausing")], settings={"allow_pause": True})
    with cluster.connect(timeout=60) as client:
        step = client.pause(at_most_s=3600).wait().step
        assert client["knobs"].set(gain=2).wait().step == client["knobs"].values().step == step
    assert cluster.end_simulation() == {"steps": step, "handled": [1, 1]}
