"""What-ifs and undoing, as docs/how-to/history.md tells a researcher to."""

from __future__ import annotations

import json

import pytest

import livesteer
from livesteer.launch.local import LocalCluster
from livesteer.model.cluster import load_cluster
from tests.support import wait_until
from tests.support.jobs import Job, connect, replayed
from tests.support.system.backup import add, start, start_roles
from tests.system.support import LIVESTEER, PATIENT, PROBLEM, TIMEOUT_S, running, saltmarsh, wait_for_step


def test_a_demos_branch_undoes_a_command_and_runs_beside_its_parent(site):
    options = [*PROBLEM, "--pace-ms", "10", "--checkpoint-every", "20", "--checkpoints-kept", "10000"]
    folder = site.home / "undone"
    with LocalCluster(site.folder, nodes=1, ranks=2, saltmarsh=options, settings=PATIENT) as parent:
        with parent.connect(timeout=TIMEOUT_S) as run:
            wait_for_step(run, 21)
            wrong = run["water"].add("level", 30.0).wait()
            later = run["breach"].set(inflow=700).wait()
            wait_for_step(run, later.step + 21)
        branching = ["livesteer", "branch", folder, "--dir", site.folder, "--skip", wrong.index]
        said = site.must(*branching, "--checkpoint", parent.checkpoints)
        assert f"of step {(wrong.step - 1) // 20 * 20}" in said
        with running([*LIVESTEER, "demo", "--dir", folder], site.home / "demo.out"):
            wait_until((folder / "connection.json").exists, 180, "the branch")
            with livesteer.connect(folder, timeout=TIMEOUT_S) as other, parent.connect(timeout=TIMEOUT_S) as run:
                assert other.run_id != run.run_id
                assert other["breach"].set(wind=3).wait().index == 3
                assert [it.outcome.status for it in other.history()] == ["skipped", "applied", "applied"]
                assert other.outcome(later.index).step == later.step
                assert [it.outcome.status for it in run.history()] == ["applied", "applied"]
            with pytest.raises(livesteer.Unauthorized):
                livesteer.connect(json.loads((folder / "connection.json").read_text())["gateways"], parent.token)
    summary = site.summary("demo")
    site.must("livesteer", "backup", "backup", "--dir", folder)
    assert saltmarsh("--steps", summary["steps"], "--replay", site.home / "backup")["checksum"] == summary["checksum"]


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_clusters_branch_keeps_its_own_identity_through_a_backup_and_another_branch(site, gateways):
    roles, parent = start(site, gateways), site.folder
    job = Job(site, "first", last=60, checkpoints=[10], pauses=[20, 40])
    job.reach(20)
    with connect(site) as run:
        tickets = [run["water"].add("level", it) for it in (1000.0, 20000.0, 300000.0)]
        job.leave(20)
        add(job, 40, run, 4000000.0)
    assert job.state()["level"] == 4321060

    (site.home / "bytes").write_bytes(bytes.fromhex(json.loads((site.home / "first.json").read_text())["steering"]))
    (site.home / "empty").touch()
    (site.home / "hollow/step20").mkdir(parents=True)
    (site.home / "junk").write_bytes(bytes(range(256)))
    for options, complaint in (
        (["--checkpoint", "junk"], "holds no data"),
        (["--checkpoint", "empty"], "holds no data"),
        (["--checkpoint", "hollow"], "holds no data"),
        (["--checkpoint", "bytes", "--skip", 2], "has applied command 2"),
        (["--skip", 5], "the log holds 4 commands"),
        (["--skip", "two"], "must list commands' indices"),
    ):
        code, said = site.call("livesteer", "branch", "one", "--dir", parent, *options)
        assert code == 2 and complaint in said and not (site.home / "one").exists()
    assert "has not been checked" in site.must("livesteer", "branch", "own", "-d", parent, "--checkpoint", "first.json")
    assert "is not empty" in site.call("livesteer", "branch", parent, "--dir", parent)[1]

    site.must("livesteer", "branch", "one", "--dir", parent, "--skip", tickets[1].index)
    site.folder = site.home / "one"
    roles += start_roles(site)
    assert Job(site, "second", last=70, resume="step10").state()["level"] == 4301070
    site.must("livesteer", "backup", "backup", "--dir", site.folder)
    site.must("livesteer", "branch", "two", "--dir", site.folder, "--skip", "3-4")
    site.kill(*roles)
    assert "give another --dir" in site.call("livesteer", "init", "--dir", parent, "--resume", "--from", "backup")[1]

    site.folder = site.home / "moved"
    roles = start(site, 1, "--resume", "--from", "backup")
    assert Job(site, "third", last=80, resume="second").state()["level"] == 4301080
    site.kill(*roles)
    site.folder = site.home / "two"
    start_roles(site)
    assert Job(site, "fourth", last=80).state()["level"] == replayed(site, last=80)["level"] == 1080
    first, one, moved, two = (load_cluster(site.home / it).run_id for it in ("run", "one", "moved", "two"))
    assert one == moved and len({first, one, two}) == 3
