"""What `livesteer tend` does between finding hosts lost and replacing them."""

from __future__ import annotations

import asyncio
import signal
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest

from livesteer.launch import family, tending
from livesteer.launch.folder import write_cluster
from livesteer.launch.losses import ROUND_S, Answer
from livesteer.launch.mpi import find_mpiexec
from tests.launch.support import PROGRAMS
from tests.launch.test_losses import laid_out
from tests.support.deployment import deployment


async def test_a_host_that_returns_while_another_waits_for_a_quorum_keeps_its_place(tmp_path, monkeypatch):
    silent, replaced = set(), []

    async def ask(_, host, port):
        return Answer.NONE if host in silent else Answer.ACCEPTED

    async def replace_host(folder, old, new, with_node):
        await asyncio.sleep(2 * ROUND_S)
        silent.discard("g2")
        replaced.append(old)

    monkeypatch.setattr(tending.Prober, "ask", ask)
    monkeypatch.setattr(tending.topology, "replace_host", replace_host)
    write_cluster(tmp_path, laid_out())
    tender = tending.Tender(tmp_path, SimpleNamespace(status=None), ROUND_S, print)
    await tender._mend(is_idle=False)
    silent.update(["g1", "g2"])
    await tender._mend(is_idle=False)
    assert replaced == ["g1"]


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="bug 560: no agent knows of that rank yet")
def test_a_death_before_attach_is_noticed_while_the_launcher_waits(tmp_path):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        command = [find_mpiexec(), "-n", 2, sys.executable, PROGRAMS / "stillborn.py", "start"]
        tender = site.start("tend", "livesteer", "tend", "--restarts", 1, "--", *command)
        process = psutil.Process(tender.pid)
        try:
            assert tender.wait(15) == 0
        except subprocess.TimeoutExpired:
            family.send([process, *process.children(recursive=True)], signal.SIGKILL)
            raise


@pytest.mark.parametrize(("job", "first", "status"), [("7", "", 0), ("7", "kill $PPID;", 143), ("", "", 143)])
def test_sruns_sigterm_to_the_survivors_of_a_death_is_no_users_signal(tmp_path, job, first, status):
    with deployment(tmp_path) as site:
        site.init()
        srun = f'trap "" TERM; [ "$LIVESTEER_RESTART" = 1 ] || {{ {first} exit 143; }}'
        argv = ["livesteer", "tend", "--restarts", 1, "--", "sh", "-c", srun]
        assert site.call(*argv, env={"SLURM_JOB_ID": job})[0] == status
