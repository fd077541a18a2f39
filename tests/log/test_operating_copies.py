"""Copies and exports of a real run's log, and going back to them."""

from __future__ import annotations

import json
import re
import shutil
import signal
import sys
from contextlib import suppress
from pathlib import Path

import pytest

import livesteer
from livesteer.log import read_script
from tests.support import SOLVERS
from tests.support.deployment import SOLVER, ask_etcd, deployment, free_ports, until
from tests.support.jobs import Job, applied, connect, patiently


@pytest.mark.parametrize("attempts", [9, 10])
def test_the_only_job_can_take_a_checkpoint(tmp_path, attempts):
    """A chain of jobs that goes back to an earlier copy of its log, as docs/how-to/log.md describes."""
    with deployment(tmp_path) as site:
        site.init()
        roles = site.roles()
        site.must(sys.executable, SOLVERS / "chained_attempts.py", 2)
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        older = (site.home / "checkpoint").read_bytes()
        site.must(sys.executable, SOLVERS / "chained_attempts.py", attempts - 2)
        site.end(*roles)

        (log,) = site.folder.glob("runs/*/gateway0/log-*.sqlite")
        shutil.copyfile(site.home / "commands.sqlite", log)
        (site.home / "checkpoint").write_bytes(older)
        for mark in (*site.folder.glob("log-marks/*"), *log.parent.glob("*-mark")):
            mark.unlink()
        site.roles()
        code, said = site.call(sys.executable, SOLVERS / "chained_attempts.py", 1)
        assert code == 0, said


@pytest.mark.parametrize("agent", ["stays", "restarts"])
def test_a_run_resumes_from_an_older_export_once_the_marks_are_deleted(tmp_path, agent):
    """docs/how-to/log.md: lost commands are given up by deleting the marks, and restarting all roles.

    The solver has ended, and its checkpoint is older than the export.
    """
    with deployment(tmp_path) as site:
        site.init()
        gateway, *others = site.roles()
        site.solver("--last", 20, "--save", "checkpoint").wait(90)
        solver = site.solver("--resume", "checkpoint")
        with site.connect(attempt=2) as run:
            run["tally"].note(1).wait()
            site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
            step = run["tally"].note(2).wait().step
        site.end(solver, gateway)

        (log,) = site.folder.glob("runs/*/gateway0/log-*.sqlite")
        shutil.copyfile(site.home / "commands.sqlite", log)
        for mark in (*site.folder.glob("log-marks/*"), *log.parent.glob("*-mark")):
            mark.unlink()
        if agent == "restarts":
            site.end(*others)
        else:
            gateway = site.role("gateway")
            assert site.solver("--resume", "checkpoint", name="refused").wait(120)
            assert "stop all roles, and start them again" in site.output("refused")
            site.end(gateway, *others)
        site.roles()
        code = site.solver("--resume", "checkpoint", "--last", step + 50, name="resumed").wait(120)
        assert code == 0, site.output("resumed")


@pytest.mark.parametrize("second_start", ["forgets --resume", "resumes"])
def test_an_export_keeps_its_commands(tmp_path, second_start):
    """The manual says that an export never replaces one that holds more."""
    with deployment(tmp_path) as site:
        start = ("livesteer", "run", "--dir", site.folder)
        export = ("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        job = site.start("run", *start, "--", *SOLVER, "--save", "checkpoint")
        until((site.folder / "connection.json").exists, "the run to start")
        with site.connect() as run:
            for number in range(3):
                step = run["tally"].command("note", number=number).wait().step
        site.end(job)
        site.must(*export)

        solver = (*SOLVER, "--last", step + 200)
        if second_start == "resumes":
            site.must(*start, "--resume", "--", *solver, "--resume", "checkpoint")
        else:
            site.must(*start, "--", *solver)
        site.call(*export)
        assert len(read_script(site.home / "commands.sqlite").entries) == 3


# What is left over from earlier, be it a job, a disk or a copy of the log, must not pass for the run's newest.


@pytest.mark.parametrize("steered", [True, False])
@pytest.mark.parametrize("old_agent", ["stays", "is gone"])
def test_a_job_that_was_taken_over_writes_no_checkpoint_that_cannot_be_resumed(site, old_agent, steered):
    site.init("--budget", 0.5)
    *_, agent = site.roles()
    old = Job(site, "old", last=200, pauses=[20], checkpoints=[10, 200])
    old.reach(20)
    old.process.send_signal(signal.SIGSTOP)
    if old_agent == "is gone":  # as if the new job were on another node
        site.kill(agent)
        for folder in site.shm.iterdir():
            shutil.rmtree(folder)
        site.role("agent")
    new = Job(site, "new", last=200, resume="step10", pauses=[30], checkpoints=[200])
    new.reach(30)
    with connect(site) as run:
        patiently(lambda: run.status().attempt == 2)
        if steered:
            run["water"].add("level", 1000.0)
    new.leave(30)
    level = new.state()["level"]
    old.leave(20)
    old.process.send_signal(signal.SIGCONT)
    assert "taken the run over" in str(old.result())
    assert Job(site, "next", last=210, resume="step200").result() == {"level": level + 10, "rate": None}


@pytest.mark.parametrize("gateway", ["running", "killed", "ended"])
def test_a_plain_copy_of_the_log_is_replayed_whole_or_refused(site, gateway):
    site.init()
    (role, *_), solver = site.roles(), site.solver()
    with site.connect() as run:
        for number in range(3):
            run["tally"].command("note", number=number).wait()
    site.end(solver)
    if gateway != "running":
        (site.kill if gateway == "killed" else site.end)(role)
    shutil.copy(*site.folder.glob("runs/*/gateway0/*.sqlite"), site.home / "copy.sqlite")
    code, said = site.call(*SOLVER, "--replay", "copy.sqlite", "--last", site.summary()["step"])
    if gateway == "ended":
        assert json.loads(said) == site.summary()
    else:
        assert code and "-wal" in said.splitlines()[-1], said


@pytest.mark.parametrize("gateway", ["stays", "restarts"])
def test_an_existing_etcd_whose_member_returns_on_an_old_disk_is_refused(site, gateway):
    port = free_ports(6)
    peers = ",".join(f"m{it}=http://127.0.0.1:{port + 2 * it + 1}" for it in range(3))
    urls = [f"http://127.0.0.1:{port + 2 * it}" for it in range(3)]
    if not shutil.which("etcd"):
        pytest.skip("etcd is not on the PATH")

    def member(number):
        url, peer = urls[number], f"http://127.0.0.1:{port + 2 * number + 1}"
        return site.start(
            f"m{number}",
            *("etcd", "--name", f"m{number}", "--data-dir", f"m{number}", "--initial-cluster", peers),
            *("--listen-client-urls", url, "--advertise-client-urls", url),
            *("--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer),
        )

    def serves(url):
        with suppress(OSError):
            return ask_etcd(url, "kv/range", key=b"any")

    members = [member(it) for it in range(3)]
    until(lambda: all(map(serves, urls)), "etcd")
    site.init("--etcd", ",".join(urls))
    roles, solver = site.roles(), site.solver()
    with site.connect() as run:
        run["tally"].command("note", number=1).wait()
        site.kill(members[2])
        members[1].send_signal(signal.SIGSTOP)
        shutil.copytree(site.home / "m1", site.home / "backup")
        members[1].send_signal(signal.SIGCONT)
        assert run["tally"].command("note", number=2).wait().status == "applied"
    site.kill(*members, solver, *roles[gateway == "stays" :])
    shutil.rmtree(site.home / "m1")
    (site.home / "backup").rename(site.home / "m1")
    member(1), member(2)
    until(lambda: serves(urls[1]), "etcd")
    if gateway == "restarts":
        site.role("gateway")
    assert site.solver(name="second").wait(120) and "rolled back" in site.output("second")


def test_a_gateway_whose_log_and_marks_have_gone_back_lists_no_stale_schedules(site):
    site.init()
    gateway, *_ = site.roles()
    Job(site, "solver", last=10**6)
    with connect(site) as run:
        applied(plan := run.schedule("tide", "set", {"dt": 2.0}, at_step=10**6))
        site.end(gateway)
        for name in ("runs", "log-marks"):
            shutil.copytree(site.folder / name, site.home / "backup" / name)
        gateway = site.role("gateway")
        applied(patiently(lambda: run.cancel(plan.index)))
    site.end(gateway)
    shutil.copytree(site.home / "backup", site.folder, dirs_exist_ok=True)

    def listed():
        try:
            with livesteer.connect(site.folder, timeout=2) as run:
                return str([it.index for it in run.schedules()])
        except livesteer.SteeringError as error:
            return "rolled back" in str(error) and "refused"

    site.role("gateway")
    assert until(listed, "an answer") == "refused"


# The operator's commands must not pass off a part of the log, or an old copy, for the whole.


@pytest.mark.parametrize("left_out", [("*-wal", "*mark*"), ("*mark*",)], ids=["parted", "whole"])
def test_a_copied_run_folder_is_exported_whole_or_refused(site, left_out):
    site.init()
    (gateway, *_), solver = site.roles(), site.solver()
    with site.connect() as run:
        for number in range(3):
            run["tally"].command("note", number=number).wait()
    site.end(solver)
    site.kill(gateway)
    shutil.copytree(site.folder, site.home / "copy", ignore=shutil.ignore_patterns(*left_out))
    code, said = site.call("livesteer", "history", "--dir", "copy", "--export", "all.sqlite")
    if "*-wal" in left_out:
        assert code and "-wal" in said and not (site.home / "all.sqlite").exists(), said
    else:
        assert not code and len(read_script(site.home / "all.sqlite").steps) == 3, said


def test_a_run_does_not_move_while_a_gateway_with_its_own_disk_is_running(site):
    site.init()
    gateway = site.role("gateway", "--data", site.home / "disk")
    until(lambda: "serving clients" in site.output("gateway"), "the gateway")
    port = free_ports(20)  # which leaves out the gateway's, since those are in use
    move = "livesteer", "init", "--dir", site.folder, "--resume", "--port", port
    code, said = site.call(*move)
    assert code and "still running" in said, said
    site.end(gateway)
    site.must(*move)


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
def test_the_log_that_run_names_after_a_demo_on_etcd_is_up_to_date(site):
    where = "--dir", site.folder, "--shm-dir", site.shm
    small = "--gateways", 3, "--ranks", 1, "--nodes", 1, "--duration", 0.1
    site.must("livesteer", "demo", *where, *small, "--", "--steps", 1)
    script = SOLVERS / "brief.py"
    said = site.must("livesteer", "run", *where, "--resume", "--", SOLVER[0], script)
    log = Path(re.findall(r"The command log is (.*)", said)[0])
    assert read_script(log).attempt == 2


def test_a_gateway_refuses_a_parted_copy_until_the_operator_gives_its_commands_up(site):
    site.init()
    roles, solver = site.roles(), site.solver()
    with site.connect() as run:
        run["tally"].command("note", number=1).wait()
    site.end(solver)
    site.kill(*roles)
    (journal,) = site.folder.glob("runs/*/gateway0/*-wal")
    for path in (journal, *site.folder.glob("log-marks/*"), *journal.parent.glob("*-mark")):
        path.unlink()

    def problems() -> str:
        gateway = site.role("gateway", name=(name := f"gateway{len(site.jobs)}"))
        until(lambda: "serving clients" in site.output(name), "the gateway")
        with livesteer.connect(site.folder, timeout=60) as run:
            found = " ".join(run.status().problems)
        site.end(gateway)
        return found

    assert str(journal) in problems()
    journal.touch()
    assert "-wal" not in problems()
