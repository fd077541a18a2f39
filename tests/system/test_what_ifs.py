"""Branches through a connection, with Saltmarsh as real processes, and take-overs."""

from __future__ import annotations

import json
import re
import shutil
import sys
import urllib.request

import numpy as np
import pytest

import livesteer
from livesteer.front import tokens
from livesteer.launch import LaunchError, LocalCluster
from livesteer.launch.supervisor_process import tail
from livesteer.model.cluster import load_cluster
from livesteer.wire import secure
from tests.support import wait_until
from tests.support.jobs import Job, connect, patiently
from tests.support.system.backup import start, start_roles
from tests.system.support import PATIENT, PROBLEM, TIMEOUT_S, wait_for_step

SALTMARSH = ["saltmarsh", "--resume"]
FIELDS = ["level", "u", "v", "bed"]
# This `livesteer` is killed while it fills a branch's folder.
DYING = """
import os, runpy
from livesteer.launch import branching
branching.unpack_shares = lambda *_: os._exit(9)
runpy.run_module("livesteer", run_name="__main__")
"""


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    """It stands, after a save, a levee, a later command and a pause."""
    folder, settings = tmp_path_factory.mktemp("parent") / "run", PATIENT | {"allow_pause": True}
    options = [*PROBLEM, "--pace-ms", "20"]
    with LocalCluster(folder, nodes=1, ranks=2, saltmarsh=options, settings=settings, budget=0.5) as cluster:
        with cluster.connect(timeout=TIMEOUT_S) as run:
            wait_for_step(run, 20)
            run.record("sea", "water", "max", {"field": "level"}).wait()
            saved = run.save().wait()
            wait_for_step(run, saved.step + 10)
            levee = run["water"].write("bed", 9.0, region="town", how="max").wait()
            run["gauges"].create(at=(500, 500)).wait()
            wait_for_step(run, levee.step + 10)
            end = run.pause(3600).wait().step
            state = whole(run)
            run.advance(5).wait()
            run["breach"].set(inflow=700).wait()
        with livesteer.connect(cluster.urls, tokens.issue(folder, "ada", True), timeout=TIMEOUT_S) as run:
            yield cluster, run, saved, levee, end, state


def whole(run):
    """Every patch's bytes, whichever rank has it, and the gauges."""
    found = {}
    for chunk in run["water"].stream(FIELDS):
        for place, patch in enumerate(chunk.patches):
            found[int(patch["level"]), *patch["lo"].tolist()] = [chunk.values[it][place].tobytes() for it in FIELDS]
    return found, sorted(run["gauges"].values("level").ids.tolist())


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_look_back_equals_its_parent_bit_for_bit(parent, tmp_path, ranks):
    _, run, saved, _, end, state = parent
    what_if, steps = run.branch(tmp_path / "back", until_step=end), []
    assert what_if.checkpoint_step == saved.step
    with what_if.start(
        [*SALTMARSH, "--ranks", "1"], ranks, timeout=TIMEOUT_S, progress=lambda it: steps.append(it.step)
    ) as other:
        assert (other.status().state, other.status().ranks, steps[-1]) == ("paused", ranks, end)
        assert whole(other) == state and other.run_id != run.run_id
        left_out = [it.command.name for it in other.history() if it.outcome.status != "applied"]
        assert left_out == ["save", "pause", "advance"] and len(other.history()) == 6
        ours, theirs = other.series("sea"), run.series("sea", until_step=end - 1)
        assert np.array_equal(ours.steps, theirs.steps) and np.array_equal(ours.values, theirs.values)
        assert [it.path for it in other.checkpoints()] == [str(what_if.checkpoint)]
    with pytest.raises(livesteer.Unavailable):
        livesteer.connect(tmp_path / "back", timeout=0.5)


async def test_skipping_a_command_and_adding_it_back_changes_nothing(parent, tmp_path):
    cluster, _, _, levee, end, state = parent
    again = levee.step, ("water", "write", {"field": "bed", "value": 9.0, "region": "town", "how": "max"})
    peak = levee.step - 3, ("water", "track", {"name": "peak", "field": "depth", "shape": (8, 8)})
    zeros = end, ("water", "write", {"field": "level", "value": np.zeros((400, 400)), "how": "add"})  # a large array
    async with livesteer.aio.connect(cluster.folder, timeout=TIMEOUT_S) as run:
        what_if = await run.branch(tmp_path / "same", skip=[levee.index], add=[again, peak, zeros], until_step=end)
    async with what_if.start(SALTMARSH, timeout=TIMEOUT_S) as other:
        added = (await other.history())[-3:]
        assert [(it.outcome.status, it.outcome.step) for it in added] == [
            ("applied", it[0]) for it in (again, peak, zeros)
        ]
        assert (await other["water"].tracked("peak")).since_step == peak[0]
        with livesteer.connect(tmp_path / "same", timeout=TIMEOUT_S) as blocking:
            assert whole(blocking) == state


def test_one_with_an_earlier_addition_starts_from_the_beginning_and_stands_at_a_time(parent, site):
    cluster, _, _, levee, _, _ = parent
    options = ["--skip", levee.index, "--add", 2, "breach set wind=3", "--until-time", levee.time]
    options += ["--add", 3, 'water record {"name": "crest", "view": "max", "args": {"field": "bed", "region": "town"}}']
    assert "from the beginning" in site.must("livesteer", "branch", "early", "-d", cluster.connection, *options)
    with livesteer.WhatIf(site.home / "early").start([*SALTMARSH, *PROBLEM], timeout=TIMEOUT_S) as other:
        bed, status = other.series("crest"), other.status()
        assert bed.steps[0] == 3 and bed.values.max() < 9 and bed.times[-1] < levee.time <= status.time
        assert other["breach"].values().value["wind"] == 3 and other["breach"].set(wind=4).wait().step == status.step


@pytest.mark.parametrize(
    ("asked", "complaint"),
    [
        ({"skip": [99]}, "cannot skip command 99"),
        ({"skip": "3"}, "takes a list"),
        ({"add": [("water", "write")]}, "is not an addition"),
        ({"add": [(5, ("water", "write", {"field": "age", "value": 1}))]}, "age"),
        ({"add": [(5, ("water", "track", {"field": "depth"}))]}, "name"),
        (
            {"add": [(5, ("water", "record", {"name": "sea", "view": "max", "args": {"field": "u"}}))]},
            "used by command 1",
        ),
        ({"add": [(50, ("breach", "set", {"wind": 1}))], "until_step": 40}, "ends at step 40"),
        ({"until_step": 40, "until_time": 4.0}, "either until_step"),
    ],
)
def test_what_is_asked_wrongly_leaves_no_folder(parent, tmp_path, asked, complaint):
    with pytest.raises(livesteer.BadRequest, match=complaint):
        parent[1].branch(tmp_path / "new" / "bad", **asked)
    assert not any(tmp_path.iterdir())


def test_a_watcher_may_not_branch_and_a_solver_that_ends_first_is_quoted(parent, tmp_path):
    cluster, run = parent[:2]
    token = tokens.issue(cluster.folder, "bob", False)
    with livesteer.connect(cluster.urls, token) as watcher, pytest.raises(livesteer.Unauthorized):
        watcher.branch(tmp_path / "watched")
    what_if = run.branch(tmp_path / "failing", until_step=parent[4])
    for code in (0, 3):
        with pytest.raises(LaunchError, match="no such mesh"):
            what_if.start([sys.executable, "-c", f"print('no such mesh'); exit({code})"])


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_branch_takes_over_with_the_addresses_tokens_and_numbering(site, gateways):
    roles, parent = start(site, gateways), site.folder
    job = Job(site, "first", last=60, checkpoints=[10], pauses=[20, 40])
    job.reach(20)
    url, token = f"http://{load_cluster(parent).gateways[-1].public}", tokens.issue(parent, "ada", True)

    def http(path, body=None):
        request = urllib.request.Request(
            url + path, body and json.dumps(body).encode(), {"Authorization": f"Bearer {token}"}
        )
        return json.load(urllib.request.urlopen(request))

    def add(seq, value):
        return http(
            f"/api/objects/water/commands/add?client=c&seq={seq}&born={born}", {"field": "level", "value": value}
        )["index"]

    with connect(site) as run:
        born = wait_until(lambda: run["water"].add("level", 1000.0) and http("/api/session")["position"])
        wrong = run["water"].add("level", 20000.0)
        job.leave(20)
        job.reach(40)
        assert wrong.wait().status == "applied" and add(1, 300000.0) == 3  # It is acked, and never applied here.
        code, said = site.call("livesteer", "branch", "new", "--dir", parent, "--take-over")
        assert code == 2 and "still running" in said and not (site.home / "new").exists()
        site.kill(job.process, *roles)

        assert site.call(sys.executable, "-c", DYING, "branch", "cut", "--dir", parent, "--take-over")[0] == 9
        roles = start_roles(site)
        assert "has not finished" in Job(site, "too soon", last=80, resume="step10").result()
        site.kill(*roles)
        site.must("livesteer", "branch", "new", "--dir", parent, "--take-over", "--skip", wrong.index)
        site.folder = site.home / "new"
        roles = start_roles(site)
        job = Job(site, "second", last=80, resume="step10", pauses=[60])
        job.reach(60)
        wait_until(lambda: patiently(run.status).step == 59 or run.status().step == 60)
        assert (add(1, 300000.0), add(2, 4000000.0), run["water"].add("level", 50000000.0).index) == (3, 4, 5)
        job.leave(60)
        assert job.state()["level"] == 54301080
    site.kill(*roles)

    site.folder = parent
    assert "has taken this run over" in site.call("livesteer", "branch", "again", "--dir", parent, "--take-over")[1]
    start_roles(site)
    assert "has taken this run over" in Job(site, "third", last=80, resume="step10").result()
    with livesteer.connect(parent, timeout=TIMEOUT_S) as run:
        assert [it.outcome and it.outcome.status for it in patiently(run.history)] == ["applied", "applied", None]


@pytest.mark.parametrize("given", [{"skip": [1]}, {"revise": [1]}, {"keep": [1]}])
def test_a_resume_names_the_cure_for_the_arguments_that_it_no_longer_takes(site, given):
    site.init()
    with pytest.raises(livesteer.UsageError, match="livesteer branch NEW_DIR --take-over"):
        livesteer.attach(folder=site.folder, **given)


def test_one_whose_end_is_its_solvers_last_step_is_served_there(parent, tmp_path):
    _, run, _, _, end, state = parent
    with run.branch(tmp_path / "last", until_step=end).start(
        [*SALTMARSH, "--steps", str(end)], timeout=TIMEOUT_S
    ) as other:
        assert (other.status().state, other.series("sea").steps[-1]) == ("ended", end) and whole(other) == state


def test_a_second_start_from_beyond_the_end_is_refused_and_one_from_the_copy_stands_there(parent, tmp_path):
    _, run, _, _, end, state = parent
    what_if, solver = run.branch(tmp_path / "twice", until_step=end), [*SALTMARSH, "--steps", str(end + 50)]
    what_if.start(solver, timeout=TIMEOUT_S).close()  # Saltmarsh saves its next step as it ends.
    with pytest.raises(LaunchError, match="Make the branch again"), what_if.start(solver):
        pass
    shutil.rmtree(tmp_path / "twice/saltmarsh-checkpoints")
    with what_if.start(solver, timeout=TIMEOUT_S) as other:
        assert other.status().step == end and whole(other) == state


def test_one_from_three_gateways_over_tls_has_the_large_arrays_and_every_record(start_cluster, tmp_path, monkeypatch):
    options = [*PROBLEM, "--pace-ms", "20"]
    cluster = start_cluster(nodes=1, ranks=1, gateways=3, saltmarsh=options, settings=PATIENT, budget=0.5)
    monkeypatch.setattr(secure, "_dial_local", lambda keys, address: None)
    with cluster.connect(timeout=TIMEOUT_S) as run:
        wait_for_step(run, 20)
        first = run.record("sea", "water", "max", {"field": "level"}).wait().step
        saved = run.save().wait()
        written = run["water"].write("level", np.full((400, 400), 0.25), how="add").wait()
        what_if = run.branch(tmp_path / "remote", until_step=written.step + 2)
        with what_if.start([*SALTMARSH, "--ranks", "1"], timeout=TIMEOUT_S) as other:
            ours, theirs = other.series("sea"), run.series("sea", until_step=written.step + 1)
    assert what_if.checkpoint_step == saved.step and ours.steps.tolist() == list(range(first, written.step + 2))
    assert np.array_equal(ours.values, theirs.values)


@pytest.mark.parametrize("by_folder", [False, True])
def test_one_from_the_beginning_is_refused_with_another_mesh_and_runs_with_its_parents(parent, site, by_folder):
    cluster, run = parent[:2]
    site.must(
        "livesteer", "branch", "first", "-d", cluster.folder if by_folder else cluster.connection, "--until-step", 5
    )
    what_if, cells = livesteer.WhatIf(site.home / "first"), list(run["water"].spec.cells)
    complaint = f"the parent declared 'water' with cells={cells}"
    with pytest.raises(LaunchError, match=re.escape(complaint)), what_if.start([*SALTMARSH, "--steps", "9"], 2):
        pass
    with what_if.start([*SALTMARSH, *PROBLEM], 3, timeout=TIMEOUT_S) as other:
        assert other.status().step == 5
        second = other.branch(site.home / "second", until_step=3)
    with pytest.raises(LaunchError, match=re.escape(complaint)), second.start([*SALTMARSH, "--steps", "9"]):
        pass


def test_the_large_arrays_of_additions_are_checked_and_never_reach_the_parent(parent, tmp_path):
    cluster, run, _, _, end, _ = parent
    times = np.arange(100_000.0)
    wind = end, ("breach", "follow", {"parameter": "wind", "times": times, "values": 2 + times / 100_000})

    def bed(value):
        return end, ("water", "write", {"field": "bed", "value": np.full((400, 400), value)})

    for value, complaint in ((np.nan, "must be finite"), (1e30, "bed")):
        with pytest.raises(livesteer.BadRequest, match=complaint):
            run.branch(tmp_path / "bad", add=[wind, bed(value)])
    what_if = run.branch(tmp_path / "large", add=[wind, bed(3.0)], until_step=end)
    assert not list(cluster.folder.rglob("[0-9a-f]" * 64)) and not (tmp_path / "bad").exists()
    with what_if.start(SALTMARSH, timeout=TIMEOUT_S) as other:
        assert other["water"].max("bed").value == 3
        other.advance().wait()
        wait_until(lambda: other.status().step == end + 1)
        assert other["breach"].values().value["wind"] == pytest.approx(2 + other.status().time / 100_000, abs=1e-9)


def test_one_from_the_beginning_is_refused_with_another_seed_until_its_note_is_emptied(parent, tmp_path):
    what_if, solver = parent[1].branch(tmp_path / "seeded", until_step=5), [*SALTMARSH, *PROBLEM, "--seed", "77"]
    note = next(what_if.folder.glob("problem-*"))
    with pytest.raises(LaunchError, match=f"differs from the parent in .*water.* to {note}"), what_if.start(solver):
        pass
    note.unlink()
    with pytest.raises(LaunchError, match="can't be compared with its parent"), what_if.start(solver):
        pass
    note.write_text("{}")
    with what_if.start(solver, timeout=TIMEOUT_S) as other:
        assert other.status().step == 5


def test_a_refusal_is_quoted_though_another_ranks_traceback_is_cut_short_after_it(tmp_path):
    (log := tmp_path / "log").write_text("livesteer.model.errors.UsageError: it differs\n" + "  File\n" * 40)
    assert "it differs" in tail(log)
