"""When a second job may take a run over, and what the first may still do."""

from __future__ import annotations

import os
import shutil
import signal
import sys
from contextlib import closing, contextmanager, nullcontext

import pytest

from faults.network import Network
from livesteer.launch import LocalCluster
from tests.support import SOLVERS, unmet
from tests.support.deployment import SOLVER, until
from tests.support.jobs import Job, applied, connect


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
@pytest.mark.parametrize("cut", [True, False])
def test_a_second_job_is_refused_while_most_gateways_hear_the_first(tmp_path, cut):
    """A second job must be refused while the first one runs and is being steered, whichever gateway it asks."""
    with (
        closing(Network()) as network,
        LocalCluster(tmp_path / "run", nodes=2, ranks=1, gateways=3, command=SOLVER, route=network.route) as cluster,
        network.cut(("gateway0", "station"), ("station", "gateway0")) if cut else nullcontext(),
        cluster.connect(timeout=60) as run,
    ):
        if run["tally"].note(number=1).wait().status != "applied":
            raise RuntimeError("the first job is not being steered")
        cluster.start_command([*SOLVER, "--last", "20"], name="second", node="node1")
        until(lambda: not cluster.simulation_running("second"), "the second job to end")
        assert "is still running" in cluster.output("second")


@pytest.mark.parametrize("agent_is_down", [True, False])
def test_a_second_job_is_refused_while_the_first_is_busy(tmp_path, agent_is_down):
    """A second job must be refused while the first one is only busy, even if one of its agents is down."""
    command = [sys.executable, SOLVERS / "busy.py"]
    with (
        LocalCluster(tmp_path / "run", nodes=2, ranks=2, mpi=True, command=command) as cluster,
        cluster.connect(timeout=60) as run,
    ):
        until(lambda: run.status().state == "stalled", "the long step")
        if agent_is_down:
            cluster.hold("agent1")
        cluster.start_command([*SOLVER, "--last", "20"], name="second")
        until(lambda: not cluster.simulation_running("second"), "the second job to end")
        assert "is still running" in cluster.output("second")


@pytest.mark.parametrize("exchanges", [pytest.param(True, marks=unmet("bug 408: a hung survivor seems busy")), False])
def test_a_job_that_has_lost_a_node_is_taken_over(tmp_path, exchanges):
    """A job that has lost a node must be taken over, even if its other ranks hang in the solver's own exchange."""
    pid_file = tmp_path / "pid"
    command = [sys.executable, SOLVERS / "hanging_rank.py", str(pid_file), str(exchanges)]
    with (
        LocalCluster(tmp_path / "run", nodes=2, ranks=2, mpi=True, command=command) as cluster,
        cluster.connect(timeout=60) as run,
    ):
        rank = int(until(lambda: pid_file.exists() and pid_file.read_text(), "step 100"))
        cluster.hold("agent1")
        os.kill(rank, signal.SIGSTOP)
        try:
            until(lambda: run.status().state == "stalled", "the job to hang")
            cluster.start_command([*SOLVER, "--last", "20"], name="second")
            until(lambda: not cluster.simulation_running("second"), "the second job to end")
        finally:
            os.kill(rank, signal.SIGKILL)
        assert cluster.exit_code("second") == 0, cluster.output("second")


@pytest.mark.parametrize("wakes", [True, False])
def test_the_last_checkpoint_can_be_resumed_after_a_skip(site, wakes):
    """A job that was taken over must not replace the live job's checkpoint with one that the log contradicts."""
    site.init()
    site.roles()
    old = Job(site, "old", last=100, pauses=[10, 40], checkpoints=[10, 100])
    old.reach(10)
    with connect(site) as run:
        mistake = run["water"].add("level", 1000.0)
        old.leave(10)
        applied(mistake)
    old.reach(40)
    old.process.send_signal(signal.SIGSTOP)
    level = Job(site, "new", last=100, resume="step10", checkpoints=[100], skip=[mistake.index]).state()["level"]
    if wakes:
        old.leave(40)
        old.process.send_signal(signal.SIGCONT)
        old.result()
    assert Job(site, "next", last=110, resume="step100").result() == {"level": level + 10, "rate": None}


# No rank of a job that was taken over may replace its part of the live job's checkpoint, even after `close()`.


def checkpoints(home):
    return [(home / f"checkpoint{rank}").read_bytes() for rank in (0, 1)]


@contextmanager
def frozen(pids, home):
    """Stops the old job's ranks, and afterwards lets them go on."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        (home / "go").touch()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("after_closing", [True, False])
def test_the_live_jobs_checkpoint_is_kept_on_every_rank(tmp_path, after_closing):
    def start(job):
        argv = [sys.executable, SOLVERS / "file_for_each_rank.py", str(tmp_path), job, str(after_closing)]
        cluster.start_command(argv, name=job, ranks=2)

    def pid_of(rank):
        file = tmp_path / f"pid{rank}"
        return int(until(lambda: file.exists() and file.read_text(), "step 40"))

    with LocalCluster(tmp_path / "run", nodes=2, ranks=2, saltmarsh=None) as cluster:
        start("old")
        pids = pid_of(0), pid_of(1)
        with frozen(pids, tmp_path):
            start("new")
            cluster.wait_simulation(name="new")
            live = checkpoints(tmp_path)
        cluster.wait_simulation(name="old")
        assert checkpoints(tmp_path) == live


@pytest.mark.parametrize("hidden", ["nothing", "folder", "agent"])
@pytest.mark.parametrize("wait", ["closed", "open"])
def test_one_sign_of_a_later_attempt_is_enough_for_every_rank(tmp_path, wait, hidden):
    """The old job waits, closed or stopped. Its nodes' agents or the run's folder may not show the takeover."""

    def start(job):
        argv = [sys.executable, SOLVERS / "waits_to_save.py", str(tmp_path), job, wait]
        cluster.start_command(argv, name=job, ranks=2)

    with LocalCluster(tmp_path / "run", nodes=2, ranks=2, saltmarsh=None) as cluster:
        start("old")
        files = [tmp_path / f"pid{rank}" for rank in (0, 1)]
        pids = [int(until(lambda file=file: file.exists() and file.read_text(), "the last step")) for file in files]
        for node in ("node0", "node1") if hidden == "agent" else ():
            mailbox = cluster.cluster.node_dir(node) / "mailbox"
            cluster.signal(node.replace("node", "agent"), signal.SIGKILL)
            mailbox.unlink()
        with frozen(pids, tmp_path):
            start("new")
            cluster.wait_simulation(name="new")
            live = checkpoints(tmp_path)
            for path in cluster.folder.glob("started-*") if hidden == "folder" else ():
                path.write_text("")
        cluster.wait_simulation(name="old")
        assert checkpoints(tmp_path) == live
