"""The shell reads a stored map, wherever its options stand."""

import livesteer
from tests.support import wait_until
from tests.support.still_solver import shell, start_solver


def test_options_may_follow_the_name_with_or_without_a_view(start_cluster, tmp_path):
    cluster = start_solver(start_cluster, tmp_path, 'mesh("land", (0, 0, 2, 1), (20, 10), {"bed": "m"})', budget=0.05)
    with livesteer.connect(cluster.folder / "connection.json", timeout=60) as run:
        wait_until(lambda: "land" in run.objects())
        run["land"].set("bed", 7.5).wait()
        run["land"].track("peak", "bed", how="max", shape=(2, 4)).wait()
    for words in (["--json"], ["--json", "max"], ["max", "--json"]):
        done = shell(cluster, "kept", "land", "peak", *words)
        assert done.returncode == 0 and "7.5" in done.stdout, done.stderr
