"""What `livesteer tend` does between finding hosts lost and replacing them."""

from __future__ import annotations

import asyncio
import os
import shutil
import signal
import socket
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest

from livesteer.launch import family, restarts, tending
from livesteer.launch.folder import write_cluster
from livesteer.launch.losses import ROUND_S, Answer
from livesteer.launch.mpi import find_mpiexec
from livesteer.launch.plan import count_up_from, plan_cluster
from livesteer.model.cluster import Layout, LogPlace
from livesteer.rank.log.takeover import note_attempt
from tests.launch.support import PROGRAMS
from tests.ports import free_ports
from tests.support.deployment import deployment, until
from tests.support.launch.losses import laid_out
from tests.support.launch.tending import BRIEF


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


UNSEEN = pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="bug 560: it may be another program's")


@pytest.mark.parametrize("script", [[], pytest.param(["sh", "-c", '"$@"; exit $?', "sh"], marks=UNSEEN)])
def test_a_death_before_attach_is_noticed_while_the_launcher_waits(tmp_path, script):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        command = [*script, find_mpiexec(), "-n", 2, sys.executable, PROGRAMS / "stillborn.py", "start"]
        tender = site.start("tend", "livesteer", "tend", "--restarts", 1, "--", *command)
        process = psutil.Process(tender.pid)
        try:
            assert tender.wait(15) == 0
        except subprocess.TimeoutExpired:
            family.send([process, *process.children(recursive=True)], signal.SIGKILL)
            raise


@pytest.mark.parametrize(
    ("job", "first", "status"), [("7", "", 0), ("7", "kill $PPID;", 143), ("", "kill $PPID;", 143)]
)
def test_sruns_sigterm_to_the_survivors_of_a_death_is_no_users_signal(tmp_path, job, first, status):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        srun = f'trap "" TERM; [ "$LIVESTEER_RESTART" = 1 ] || {{ {first} exit 143; }}; exec "$@"'
        argv = ["livesteer", "tend", "--restarts", 1, "--", "sh", "-c", srun, "sh", *BRIEF]
        assert site.call(*argv, env={"SLURM_JOB_ID": job})[0] == status


@pytest.mark.parametrize("folder", ["run", "copy"])
@pytest.mark.parametrize("status", [0, 15])
def test_an_attempt_that_has_not_closed_is_a_death_whatever_its_launcher_says(tmp_path, status, folder):
    with deployment(tmp_path) as site:
        site.init()
        shutil.copytree(site.folder, tmp_path / "copy")
        site.roles()
        stop = f"import livesteer, os; it = livesteer.attach(); it.apply(1); it.publish(1, 1.0); os._exit({status})"
        (mpiexec := tmp_path / "mpiexec").write_text(
            f"#!/bin/sh\nexport LIVESTEER_DIR={folder}\n"
            f'[ "$LIVESTEER_RESTART" = 1 ] && exec "$@"\nexec "$1" -c "{stop}"'
        )
        mpiexec.chmod(0o700)
        code, said = site.call("livesteer", "tend", "--restarts", 1, "--", mpiexec, *BRIEF)
        assert code == 0 and "Restart 1 of 1" in said, said


def test_a_close_with_no_step_is_a_clean_end_even_if_the_log_has_gone_back_some_attempts(tmp_path):
    with deployment(tmp_path) as site:
        note_attempt(site.folder, site.init()["run_id"], 9)
        site.roles()
        site.must("livesteer", "ready")
        site.must("livesteer", "tend", "--", *BRIEF)
        site.must("livesteer", "tend", "--", sys.executable, "-c", "import livesteer; livesteer.attach().close()")


async def test_records_that_were_heard_to_be_saved_stay_so_once_the_roles_have_ended(tmp_path):
    write_cluster(tmp_path, laid_out())
    (watch := restarts.StatusWatch(print)).claim(1)
    watch._take(SimpleNamespace(attempt=1, state="ended", unsaved={}))
    watch.status = None
    assert await tending.Tender(tmp_path, watch, ROUND_S, print)._collect() == 0


def test_revoking_the_owners_token_does_not_blind_it(tmp_path):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        site.must("livesteer", "ready")
        shutil.copy(site.folder / "connection.json", tmp_path / "leaked.json")
        site.must("livesteer", "tend", "--", "sh", "-c", 'livesteer token revoke owner && exec "$@"', "sh", *BRIEF)
        assert "revoked" in site.call("livesteer", "status", "--dir", "leaked.json")[1]


def test_a_command_that_never_attaches_is_no_success(tmp_path):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        site.must("livesteer", "tend", "--", *BRIEF)
        code, said = site.call("livesteer", "tend", "--", "true")
        assert code == 1 and "without closing its run" in said


@pytest.mark.parametrize("send", [os.kill, os.killpg])
def test_sigint_ends_tend_and_reaches_its_command_once(tmp_path, send):
    with deployment(tmp_path) as site:
        site.init()
        program = (
            "import signal, time; got = []\n"
            "for it in (2, 15): signal.signal(it, lambda *_: got.append(1))\n"
            "print('ready', flush=True)\n"
            "while not got: time.sleep(0.05)\n"
            "time.sleep(1); print(len(got), 'signals')"
        )
        tender = site.start("tend", "livesteer", "tend", "--restarts", 1, "--", sys.executable, "-c", program)
        until(lambda: "ready" in site.output("tend"), "the command")
        send(tender.pid, signal.SIGINT)
        assert tender.wait(60) == 130 and "1 signals" in site.output("tend")


@pytest.mark.parametrize(
    ("known", "heard", "state"),
    [
        (0, [(1, "running"), (1, "dead")], "dead"),
        (0, [(3, "waiting"), (3, "running"), (3, "dead")], "dead"),
        (0, [(1, "dead")], "waiting"),  # It may be an earlier job's.
        (1, [(1, "waiting"), (1, "stalled"), (1, "dead")], "waiting"),
    ],
)
def test_an_attempt_is_known_for_the_present_starts_though_no_gateway_answered_before(monkeypatch, known, heard, state):
    monkeypatch.setattr(restarts, "ASK_EVERY_S", 0.0)
    watch = restarts.StatusWatch(print)
    watch.expect_attempt(known)
    for attempt, said in heard:
        watch._take(SimpleNamespace(attempt=attempt, state=said))
    assert watch.state == state


async def test_a_host_whose_listener_has_a_full_queue_is_not_silent(tmp_path):
    port = free_ports(4)
    layout = Layout("id", port=port, hosts={"gateway": ["127.0.0.1"], "station": ["127.0.0.1"]})
    write_cluster(tmp_path, plan_cluster(*[["127.0.0.1"]] * 3, count_up_from(port), LogPlace(), layout=layout))
    tender = tending.Tender(tmp_path, SimpleNamespace(status=None), ROUND_S, print)
    with socket.create_server(("127.0.0.1", port), backlog=1):
        assert [await tender._ask("127.0.0.1", port) for _ in range(4)] == [Answer.ACCEPTED] * 4
        assert await tending.Prober().ask("127.0.0.1", port) is Answer.NONE


def test_a_sigterm_to_the_batch_scripts_group_reaches_the_tasks_through_slurm_and_not_through_srun(tmp_path):
    """As from `scancel --full`. The stand-ins answer as Slurm 22.05 does."""
    tools = {
        "srun": "echo $$ > pid; echo ready; until [ -e cancelled ]; do sleep 0.1; done; echo saved",
        "scontrol": 'echo "StepId=7.0 SrunHost:Pid=c0:1"; echo "StepId=7.5 State=RUNNING SrunHost:Pid=c0:$(cat pid)"',
        "scancel": 'echo "$@" > cancelled',
    }
    for name, text in tools.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o700)
    with deployment(tmp_path) as site:
        site.init()
        env = {"SLURM_JOB_ID": "7", "PATH": f"{tmp_path}:{os.environ['PATH']}"}
        tender = site.start("tend", "livesteer", "tend", "--", "setsid", "srun", env=env)
        until(lambda: "ready" in site.output("tend"), "the command")
        os.killpg(tender.pid, signal.SIGTERM)
        tender.wait(60)
        assert "saved" in site.output("tend") and (tmp_path / "cancelled").read_text() == "--signal=TERM 7.5\n"
