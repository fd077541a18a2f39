"""`livesteer run` claims no success that it hasn't had, and knows a death whatever its status."""

import re
import socket
import sys

import psutil
import pytest

from livesteer.launch import LocalCluster, family
from livesteer.model.cluster import split_address
from tests.support.deployment import deployment, until

ABORTS_ONCE = """
import livesteer, os
with livesteer.attach() as steering:
    steering.apply(1)
    steering.publish(1, 1.0)
    if os.environ["LIVESTEER_RESTART"] == "0":
        os._exit(143)
"""
SAVES_SLOWLY = """
import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("rank", os.getpid())
signal.sigwait([signal.SIGTERM])
time.sleep(30)
open("saved", "w").close()
"""
LAST_RANK_EXITS = """
import os, signal, time
from mpi4py import MPI
MPI.COMM_WORLD.barrier()
if MPI.COMM_WORLD.rank:
    keeper = os.getppid()
    if not os.fork():  # The keeper is slow to run again, as on a busy machine.
        os.closerange(0, 4096)
        time.sleep(1)
        os.kill(keeper, signal.SIGCONT)
    else:
        os.kill(keeper, signal.SIGSTOP)
    os._exit(3)
MPI.COMM_WORLD.barrier()
"""


def test_an_abort_whose_status_is_like_sigterms_is_a_death(tmp_path):
    with deployment(tmp_path) as site:
        run = "livesteer", "run", "--shm-dir", site.shm, "--restarts", 1
        assert "Restart 1" in site.must(*run, "--", sys.executable, "-c", ABORTS_ONCE)


def test_a_signal_while_the_roles_start_is_no_success(tmp_path):
    with deployment(tmp_path) as site:
        job = site.start("run", "livesteer", "run", "--shm-dir", site.shm, "--", "sleep", 600)
        until((site.folder / "cluster.json").exists, "the start")
        job.terminate()
        assert job.wait(60) == 143


def test_the_status_of_a_rank_that_exits_is_taken_before_mpiexec_kills_all(tmp_path):
    with deployment(tmp_path) as site:
        run = "livesteer", "run", "--shm-dir", site.shm, "--ranks", 2
        assert site.call(*run, "--", sys.executable, "-c", LAST_RANK_EXITS, timeout_s=60)[0] == 3


def test_a_slow_save_outlasts_a_kill_of_run(tmp_path):
    with deployment(tmp_path) as site:
        job = site.start("run", "livesteer", "run", "--shm-dir", site.shm, "--", sys.executable, "-c", SAVES_SLOWLY)
        rank = psutil.Process(int(until(lambda: re.search(r"rank (\d+)\n", site.output("run")), "the rank")[1]))
        job.kill()
        until(lambda: not family.is_alive(rank), "its end")
        (tmp_path / "saved").stat()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug 148: no process of the run is there to hold it"
)
def test_a_port_that_init_has_chosen_cannot_be_taken(tmp_path):
    with deployment(tmp_path) as site, pytest.raises(OSError, match="in use"):
        socket.create_server(split_address(site.init()["gateways"][0]["public"])).close()


def test_revoking_the_owners_token_does_not_blind_a_local_run(tmp_path):
    with deployment(tmp_path) as site, LocalCluster(site.folder, nodes=1, ranks=1, saltmarsh=None) as cluster:
        site.must("livesteer", "token", "revoke", "owner")
        with cluster.connect(timeout=60) as run:
            assert run.status().state == "waiting"
