"""Listing a run's processes from inside one of its ranks, as a notebook that holds both may."""

import subprocess
import sys

import livesteer


def test_a_rank_that_lists_the_processes_still_counts_as_alive(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=None, wait=False)
    with livesteer.attach(folder=cluster.folder, node="node0") as steering:
        steering.apply(1)
        steering.publish(1, 1.0)
        inside = [it.name for it in cluster.processes()]
        argv = [sys.executable, "-m", "livesteer", "ps", "--dir", cluster.folder]
        outside = subprocess.run(argv, capture_output=True, text=True, check=True).stdout
        assert "rank0" in outside and "rank0" in inside
