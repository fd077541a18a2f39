"""No rank of a job that was taken over may replace its part of the live job's checkpoint, even after `close()`."""

from __future__ import annotations

import os
import signal
import sys

import pytest

from livesteer.launch import LocalCluster
from tests.support.deployment import until

FILE_FOR_EACH_RANK = """
import os, sys, time
from pathlib import Path
from mpi4py import MPI
import livesteer

home, job, after_closing, rank = Path(sys.argv[1]), sys.argv[2], sys.argv[3] == "True", MPI.COMM_WORLD.rank
file = home / f"checkpoint{rank}"
steering = livesteer.attach(MPI.COMM_WORLD, resume=file.read_bytes() if job == "new" else None)
steering.parameters("tally", level=livesteer.Param(0.0))

def save():
    try:
        file.write_bytes(steering.checkpoint())
    except livesteer.UsageError as error:
        print(error)

for step in range(max(steering.step, 0) + 1, 100 if job == "new" else 60):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 10:
        save()
    if step == 40 and job == "old":
        (home / f"pid{rank}").write_text(str(os.getpid()))
        while not (home / "go").exists():
            time.sleep(0.01)
if after_closing:
    steering.close()
save()
steering.close()
"""
WAITS_TO_SAVE = """
import os, sys, time
from pathlib import Path
from mpi4py import MPI
import livesteer

home, job, rank = Path(sys.argv[1]), sys.argv[2], MPI.COMM_WORLD.rank
file = home / f"checkpoint{rank}"
steering = livesteer.attach(MPI.COMM_WORLD, resume=file.read_bytes() if job == "new" else None)
for step in range(max(steering.step, 0) + 1, 30 if job == "new" else 20):
    time.sleep(0.02)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 10:
        file.write_bytes(steering.checkpoint())
if sys.argv[3] == "closed":
    steering.close()
if job == "old":
    (home / f"pid{rank}").write_text(str(os.getpid()))
    while not (home / "go").exists():
        time.sleep(0.01)
try:
    file.write_bytes(steering.checkpoint())
except livesteer.UsageError as error:
    print(error)
steering.close()
"""


@pytest.mark.parametrize("after_closing", [True, False])
def test_the_live_jobs_checkpoint_is_kept_on_every_rank(tmp_path, after_closing):
    def start(job):
        argv = [sys.executable, "-c", FILE_FOR_EACH_RANK, str(tmp_path), job, str(after_closing)]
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
        argv = [sys.executable, "-c", WAITS_TO_SAVE, str(tmp_path), job, wait]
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
