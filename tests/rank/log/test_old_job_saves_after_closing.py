"""No rank of a job that was taken over may replace its part of the live job's checkpoint, even after `close()`."""

from __future__ import annotations

import os
import signal
import sys

import pytest

from livesteer.launch import LocalCluster
from tests.support import SOLVERS
from tests.support.deployment import until


@pytest.mark.parametrize("after_closing", [True, False])
def test_the_live_jobs_checkpoint_is_kept_on_every_rank(tmp_path, after_closing):
    def start(job):
        argv = [sys.executable, SOLVERS / "file_for_each_rank.py", str(tmp_path), job, str(after_closing)]
        cluster.start_command(argv, name=job, ranks=2)

    def pid_of(rank):
        file = tmp_path / f"pid{rank}"
        return int(until(lambda: file.exists() and file.read_text(), "step 40"))

    def checkpoints():
        return [(tmp_path / f"checkpoint{rank}").read_bytes() for rank in (0, 1)]

    with LocalCluster(tmp_path / "run", nodes=2, ranks=2, saltmarsh=None) as cluster:
        start("old")
        pids = pid_of(0), pid_of(1)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            start("new")
            cluster.wait_simulation(name="new")
            live = checkpoints()
        finally:
            (tmp_path / "go").touch()
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        cluster.wait_simulation(name="old")
        assert checkpoints() == live


@pytest.mark.parametrize("hidden", ["nothing", "folder", "agent"])
@pytest.mark.parametrize("wait", ["closed", "open"])
def test_one_sign_of_a_later_attempt_is_enough_for_every_rank(tmp_path, wait, hidden):
    """The old job waits, closed or stopped. Its nodes' agents or the run's folder may not show the takeover."""

    def start(job):
        argv = [sys.executable, SOLVERS / "waits_to_save.py", str(tmp_path), job, wait]
        cluster.start_command(argv, name=job, ranks=2)

    def checkpoints():
        return [(tmp_path / f"checkpoint{rank}").read_bytes() for rank in (0, 1)]

    with LocalCluster(tmp_path / "run", nodes=2, ranks=2, saltmarsh=None) as cluster:
        start("old")
        files = [tmp_path / f"pid{rank}" for rank in (0, 1)]
        pids = [int(until(lambda file=file: file.exists() and file.read_text(), "the last step")) for file in files]
        for node in ("node0", "node1") if hidden == "agent" else ():
            mailbox = cluster.cluster.node_dir(node) / "mailbox"
            cluster.signal(node.replace("node", "agent"), signal.SIGKILL)
            mailbox.unlink()
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            start("new")
            cluster.wait_simulation(name="new")
            live = checkpoints()
            for path in cluster.folder.glob("started-*") if hidden == "folder" else ():
                path.write_text("")
        finally:
            (tmp_path / "go").touch()
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        cluster.wait_simulation(name="old")
        assert checkpoints() == live
