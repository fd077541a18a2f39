"""Backing a run up, and going on from that on other ports and stores, as docs/how-to/log.md tells an operator to."""

from __future__ import annotations

import json
import shutil

import pytest

import livesteer
from livesteer.log import marks
from livesteer.log.script import WholeLog
from livesteer.model.cluster import load_cluster
from tests.support import wait_until
from tests.support.jobs import Job, connect, patiently, replayed
from tests.support.system.backup import add, start, start_roles


def test_a_run_moves_between_hosts_stores_and_folders_with_every_command(site):
    options, resume = (), None
    for move, (gateways, ending) in enumerate([(3, "a disk is lost"), (1, "killed"), (3, "live"), (1, "ended")]):
        roles, step = start(site, gateways, *options), 30 * move
        job = Job(site, f"job{move}", last=step + 40, resume=resume, checkpoints=[step + 15], pauses=[step + 20])
        job.reach(step + 20)
        with connect(site) as run:
            assert add(job, step + 20, run, 1000.0).index == move + 1
        assert job.state()["level"] == step + 40 + 1000 * (move + 1)
        if ending != "live":
            (site.end if ending == "ended" else site.kill)(*roles)
        if ending == "a disk is lost":
            shutil.rmtree(next(site.folder.glob("runs/*/log0")))
        site.must("livesteer", "backup", "backup", "--dir", site.folder)
        if ending == "live":
            code, said = site.call("livesteer", "init", "--dir", site.folder, "--resume", "--from", "backup")
            assert code == 2 and "still running" in said
            site.kill(*roles)
            site.folder = site.home / "elsewhere"
        options, resume = ("--resume", "--from", "backup"), f"step{step + 15}"
    start(site, 1, "--resume")
    assert Job(site, "last", last=130, resume=resume).state()["level"] == replayed(site, last=130)["level"] == 4130


@pytest.mark.parametrize("killed", [(0, 1), (0,)])
def test_one_command_reopens_a_log_whose_killed_members_wait_for_a_lost_one(site, killed):
    """Bug 38: those two can't show that neither disk has gone back, so they need a person's word."""
    site.init("--budget", 0.5, "--gateway-hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
    roles = start_roles(site)
    job = Job(site, "first", last=10**6, checkpoints=[5], pauses=[10, 30])
    job.reach(10)
    with connect(site) as run:
        add(job, 10, run, 1000.0)
    wait_until(lambda: all("is a voter" in site.output(f"log{it}") for it in range(3)), 120.0)
    site.kill(job.process, roles[2], roles[5], *(roles[at + it] for it in killed for at in (0, 3)))
    for kind in ("log", "gateway"):
        shutil.rmtree(next(site.folder.glob(f"runs/*/{kind}2")))
        for index in killed:
            site.role(kind, "--index", index, name=f"{kind}{index}-again")
    wait_until(lambda: "waits for a quorum" in site.output("log0-again"), 120.0)

    site.must("livesteer", "backup", "backup", "--dir", site.folder)
    assert WholeLog.read(site.home / "backup")._state.head == 1
    spare = ["livesteer", "spare", "--dir", site.folder, "--replace", "127.0.0.3"]
    site.start("spare", *spare, env={"LIVESTEER_NODE": "127.0.0.4"})
    assert Job(site, "second", last=50, resume="step5").state()["level"] == 1050


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_run_goes_on_from_a_checkpoint_that_is_newer_than_its_backup(site, gateways):
    roles = start(site, gateways)
    port = load_cluster(site.folder).layout.port
    job = Job(site, "first", last=10**6, checkpoints=[5, 100], pauses=[10, 40, 70, 100])
    job.reach(10)
    with connect(site) as early, connect(site) as late:
        add(job, 10, early, 1000.0)
        site.must("livesteer", "backup", "backup", "--dir", site.folder)
        add(job, 40, late, 2000.0)
        job.reach(70)
        plan = late.schedule("job", "drain", {}, at_step=250)
        job.leave(70)
        plan.wait()
        job.reach(100)
        site.kill(job.process, *roles)
        shutil.rmtree(site.folder / "runs")

        start(site, gateways, "--resume", "--from", "backup", "--accept-loss", "--port", port)
        job = Job(site, "second", last=250, resume="step100", pauses=[110, 140])
        job.reach(110)
        with connect(site) as new:
            with pytest.raises(livesteer.BadRequest, match="backup that lacks this client's command 3"):
                late["water"].add("level", 1.0)
            assert add(job, 110, new, 4000.0).index == 4
            with pytest.raises(livesteer.BadRequest, match="backup that lacks"):
                late["water"].add("level", 1.0)
            assert add(job, 140, early, 8000.0).index == 5
            assert [it.index for it in new.schedules()] == [3]
            assert job.state()["level"] == 15250 / 2
            history = [(it.index, it.command.name, it.outcome.status) for it in patiently(new.history)]
    assert [name for _, name, _ in history] == ["add", "lost", "lost", "lost", "add", "add"]
    assert {status for _, _, status in history} == {"applied"}
    assert "lacked commands 2 to 3" in Job(site, "older", last=20, resume="step5").result()
    assert "lacked commands 2 to 3" in replayed(site, last=250)
    assert replayed(site, last=250, resume="step100")["level"] == 15250 / 2


def test_going_back_to_the_first_log_tells_of_what_a_restored_one_had_acked(site):
    roles = start(site, 1)
    cluster = load_cluster(site.folder)
    restore = ("--resume", "--from", "backup", "--accept-loss", "--port", cluster.layout.port)
    job = Job(site, "first", last=30, checkpoints=[5], pauses=[10])
    job.reach(10)
    with connect(site) as run:
        site.must("livesteer", "backup", "backup", "--dir", site.folder)
        add(job, 10, run, 1000.0)
    job.state()
    site.end(*roles)

    roles = start(site, 1, *restore)
    job = Job(site, "second", last=30, resume="step5", pauses=[20])
    job.reach(20)
    with connect(site) as run:
        add(job, 20, run, 2000.0)
        job.state()
        site.end(*roles)
        (site.folder / f"cluster-{cluster.run_id}.json").rename(site.folder / "cluster.json")
        site.must("livesteer", "backup", "backup", "--dir", site.folder)
        said = site.call("livesteer", "init", "--dir", site.folder, *restore)[1]
        assert "lacks commands 1 to 1, which were acked after an earlier restore" in said
        start(site, 1, *restore)
        job = Job(site, "third", last=50, resume="step5", pauses=[40])
        job.reach(40)
        with pytest.raises(livesteer.BadRequest, match="backup that lacks this client's command 1"):
            run["water"].add("level", 1.0)
        job.leave(40)
    assert job.state()["level"] == 1050


def test_a_restored_log_that_is_out_of_reach_is_not_backed_up_as_it_began(site):
    """The gateway has a copy of the folder, so nothing in this one shows that the log has grown."""
    site.init()
    gateway = site.role("gateway")
    wait_until(lambda: "serving clients" in site.output("gateway"), 120.0)
    site.end(gateway)
    site.must("livesteer", "backup", "backup", "--dir", site.folder)
    site.init("--resume", "--from", "backup")
    site.start("copied", "livesteer", "gateway", "--dir", shutil.copytree(site.folder, site.home / "copy"))
    wait_until(lambda: "serving clients" in site.output("copied"), 120.0)
    code, said = site.call("livesteer", "backup", "backup", "--dir", site.folder)
    assert code == 2 and "on its machine" in said
    (seed,) = site.folder.glob("restored-*")
    assert str(seed) in said


def test_other_members_disks_in_a_gateways_own_copy_of_the_folder_prove_nothing(site):
    roles = start(site, 3)
    given = json.loads((site.folder / "connection.json").read_text())
    for url in given["gateways"]:
        with livesteer.connect(url, given["token"], timeout=120) as run:
            patiently(lambda: run.set_budget(0.1) or True)
    wait_until(lambda: all("is a voter" in site.output(f"log{it}") for it in range(3)), 120.0)
    site.end(*roles)
    copy, cluster = shutil.copytree(site.folder, site.home / "copy"), load_cluster(site.folder)
    site.must("livesteer", "backup", "backup", "--dir", copy)  # It is whole until some gateway uses it.
    for host in (1, marks.host_code(cluster, 2)):
        marks.name_host(marks.marks_in(copy, cluster)[2:], host)
    code, said = site.call("livesteer", "backup", "backup", "--dir", copy)
    assert code == 2 and "members [0, 1]" in said
