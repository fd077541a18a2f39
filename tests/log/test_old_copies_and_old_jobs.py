"""What is left over from earlier, be it a job, a disk or a copy of the log, must not pass for the run's newest."""

from __future__ import annotations

import json
import shutil
import signal
from contextlib import suppress

import pytest

import livesteer
from tests.rank.log.test_closings_resumes_and_replays import Job, applied, connect, patiently
from tests.support.deployment import SOLVER, ask_etcd, deployment, free_ports, until


@pytest.fixture
def site(tmp_path):
    with deployment(tmp_path) as made:
        yield made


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
