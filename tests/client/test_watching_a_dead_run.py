"""A subscription outlasts a crash, so `watch` must say why nothing comes."""

import signal
import subprocess
import sys

from tests.support.slow_links import model, until


def test_watch_says_that_a_rank_has_died_and_goes_on_after_a_resume(start_cluster, tmp_path):
    cluster, out, err = start_cluster(nodes=1, ranks=1, command=model(8, 0.05)), tmp_path / "out", tmp_path / "err"
    words = ["watch", "water", "max", "level", "--every", "100000", "--json", "--dir", cluster.connection]
    with out.open("w") as stdout, err.open("w") as stderr:
        watch = subprocess.Popen([sys.executable, "-m", "livesteer", *words], stdout=stdout, stderr=stderr)
    try:
        until(out.read_text, "the first update")
        with cluster.connect() as run:
            later = run.status().step + 60
            until(lambda: run.status().step > later, "a later step to be kept")
        assert not err.read_text()
        cluster.signal_simulation(signal.SIGKILL)
        until(lambda: "has died" in err.read_text(), "watch to report the death", 20)
        until(lambda: not cluster.simulation_running(), "the simulation to be gone")
        cluster.start_command(model(8, 0.05))
        until(lambda: '"attempt":2' in out.read_text(), "an update from the second attempt")
        assert err.read_text().count("has died") == 1 and "has died" not in out.read_text()
    finally:
        watch.kill()
        watch.wait()
