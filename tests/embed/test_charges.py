"""What a compiled solver's calls are charged."""

from tests.embed.support import HERE, STRICT, config, run
from tests.support import wait_until


def test_calls_from_within_a_proposal_show_in_the_status(start_cluster, tmp_path):
    run("cc", *STRICT, HERE / "reading.c", *config(), "-o", "reading.out", cwd=tmp_path)
    with start_cluster(nodes=1, command=[str(tmp_path / "reading.out")]).connect(timeout=60) as client:
        wait_until(lambda: client.status().shares.get("upkeep", 0.0) > 0.5, 60)
