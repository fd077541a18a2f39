"""Conflicts, notes and owners through each interface, and through backups, restores and branches."""

from __future__ import annotations

import json
import shutil
from urllib.parse import urlencode

import numpy as np
import pytest
import shapely

import livesteer
from livesteer.front import tokens
from livesteer.launch.local import LocalCluster
from livesteer.model.cluster import load_cluster
from tests.support import wait_until
from tests.support.jobs import Job, connect
from tests.support.system.backup import start, start_roles
from tests.support.system.names_after_a_restore import POUR, http, restored
from tests.system.support import PATIENT, PROBLEM, TIMEOUT_S

NOTE = "=HYPERLINK(1) <b>[red]é\x1b[2J\n" + "é" * 4000


@pytest.fixture(scope="module")
def shared_run(tmp_path_factory):
    options = [*PROBLEM, "--pace-ms", "10"]
    with LocalCluster(tmp_path_factory.mktemp("run"), nodes=1, ranks=2, saltmarsh=options, settings=PATIENT) as cluster:
        token = tokens.issue(cluster.folder, "ann", can_steer=True)
        known = json.loads((cluster.folder / "connection.json").read_text())
        with (
            cluster.connect(timeout=TIMEOUT_S) as owner,
            livesteer.connect(known["gateways"], token, timeout=TIMEOUT_S) as ann,
        ):
            owner.set_budget(1.0)
            yield cluster.folder, known, owner, ann


def indices(records):
    return [it.index for it in records]


def test_a_gather_that_is_put_back_erases_no_wall_of_anothers(shared_run, tmp_path):
    *_, owner, ann = shared_run
    water, (x0, y0, x1, y1) = ann["water"], ann["water"].domain
    west, east = (x0, y0, (x0 + x1) / 2, y1), ((x0 + x1) / 2, y0, x1, y1)
    saved = water.gather("bed", region=west)
    stored = water.gather("bed", region=west, out=tmp_path / "bed.zarr")
    water.add("bed", 0.5, region=west).wait()
    owner["water"].add("bed", 0.5, region=east).wait()
    own = water.scatter("bed", saved)  # Her own writes don't count, nor do those elsewhere.
    with pytest.raises(livesteer.Conflict):
        water.scatter("bed", saved, based_on=saved)
    wall = owner["water"].add("bed", 1.0, region=west)
    for gather in (saved, stored):
        group = [("water", "scatter", {"field": "bed", "values": gather})]
        for send in (
            lambda: water.scatter("bed", gather),  # noqa: B023
            lambda: ann.command_all(group),  # noqa: B023
            lambda: ann.schedule(group, at_step=10**9),  # noqa: B023
        ):
            with pytest.raises(livesteer.Conflict) as conflict:
                send()
            assert indices(conflict.value.entries) == [wall.index]
    with pytest.raises(livesteer.Conflict):
        small = [("water", "scatter", {"field": "bed", "values": saved})]
        ann.alarm("undo", "water", "max", {"field": "depth"}, above=1e9, then=small)
    assert water.max("bed").index >= wall.index > own.index
    assert water.scatter("bed", saved, based_on=None).wait().status == "applied"
    saved.run_id = "another"
    assert water.scatter("bed", saved).wait().status == "applied"


def test_a_gather_that_is_put_back_erases_no_wall_that_was_scheduled_before_it(shared_run, site):
    folder, _, owner, ann = shared_run
    water, step = owner["water"], owner.status().step + 400
    wall = ann.schedule("water", "add", {"field": "bed", "value": 1.0}, at_step=step)
    wall.wait()
    saved = water.gather("bed")
    assert saved.step < step and saved.index == wall.index
    wait_until(lambda: water.max("bed").step > step)
    with pytest.raises(livesteer.Conflict) as conflict:
        water.scatter("bed", saved)
    assert indices(conflict.value.entries) == [wall.index]
    shell = ("livesteer", "command", "water", "add", "bed", "0", "--dir", folder, "--based-on")
    code, said = site.call(*shell, f"{saved.index}@{saved.step}")
    assert code == 1 and f"command {wall.index} has written" in said
    assert site.call(*shell, "1@")[0] == 2 and site.call(*shell, f"{saved.index}@{step}")[0] == 0
    assert water.scatter("bed", water.gather("bed")).wait().status == "applied"


def test_a_line_reaches_one_coarsest_cell_and_only_a_gather_that_is_set_is_its_own_basis(shared_run):
    *_, owner, ann = shared_run
    water, (x0, y0, x1, y1) = ann["water"], ann["water"].domain
    cell, x = (x1 - x0) / water.spec.cells[0], (x0 + x1) / 2
    crest, saved = {"type": "LineString", "coordinates": [[x, y0], [x, y1]]}, water.gather("bed")
    levee = owner["water"].write("bed", -5.0, region=crest, how="max").index
    with pytest.raises(livesteer.Conflict):
        water.add("bed", 0.0, region=(x + 0.9 * cell, y0, x1, y1), based_on=saved)
    beside = water.add("bed", 0.0, region=(x + 1.1 * cell, y0, x1, y1), based_on=saved).index
    assert indices(ann.history(saved.index, region=crest)) == [levee] == [beside - 1]
    with pytest.raises(livesteer.Conflict):
        water.write("bed", saved)
    assert water.write("bed", saved, how="max").wait().status == "applied"


def test_a_polygons_ring_is_a_line(shared_run):
    *_, ann = shared_run
    ring = shapely.box(*ann["water"].domain).buffer(-1000.0).exterior
    dike = ann["water"].write("bed", -5.0, region=ring, how="max")
    assert dike.wait().status == "applied"
    assert ann.history(limit=1)[0].command.args["region"]["type"] == "LineString"


def test_the_history_is_searched_by_a_named_region_or_an_outline(shared_run):
    *_, owner, ann = shared_run
    after = owner.status().logged
    town, estuary = [ann["water"].add("level", 0.0, region=it).index for it in ("town", "estuary")]
    outline = owner["water"].spec.regions["town"]
    for filters in ({"region": "town", "object": "water"}, {"region": outline}):
        assert town in indices(owner.history(after, field="level", user="ann", **filters))
    assert indices(owner.history(after, region=np.array([-9.0, -9.0, -8.0, -8.0]))) == []
    assert indices(owner.history(after, user="ann")) == [town, estuary]


def test_over_http(shared_run, site):
    _, known, owner, ann = shared_run

    def http(path, *options, key="", **query):
        named = ["--header", f"Idempotency-Key: {key}"] if key else []
        url = f"{known['gateways'][0]}/api/{path}?{urlencode(query)}"
        said = site.must("curl", "-s", "-w", " %{http_code}", "--oauth2-bearer", known["token"], *named, *options, url)
        return int(said[-3:]), json.loads(said[:-3])

    def wind(key, body=None, **query):
        return http("objects/breach/commands/set", "--json", json.dumps({"wind": 1} | (body or {})), key=key, **query)

    seen = owner["breach"].values().index
    first = ann["breach"].set(wind=2, note=NOTE)
    for _ in range(2):  # A repeat gets the same answer.
        status, body = wind("a", based_on=seen)
        assert (status, body["code"], body["final"]) == (409, "conflict", True)
        assert [(it["index"], it["command"]["note"]) for it in body["entries"]] == [(first.index, NOTE)]
    assert "never reuse" in wind("a", based_on=first.index)[1]["message"]
    assert wind("b", {"option.note": NOTE + "é" * 100})[0] == wind("c", {"option.note": 5})[0] == 400
    assert wind("d", {"option.note": NOTE}, based_on=first.index)[1]["index"] == first.index + 1
    follow = ann.follow("breach", "wind", np.arange(100_000.0) * 1e3, np.ones(100_000))
    item = {"index": follow.index, "kind": "follow", "name": "wind", "user": "ann", "object": "breach"}
    assert http("active")[1]["items"] == [item]
    assert wind("e")[0] == 409
    assert wind("f", override="", note="007")[0] == 200
    records = http("history", field="wind", user="owner", after=seen)[1]["records"]
    assert [it["command"]["note"] for it in records] == [NOTE, "007"]
    assert indices(owner.history(user="ann", limit=1)) == [follow.index]
    page = http("history", "--json", '{"field": "wind"}', before=follow.index, limit=1)[1]
    assert [it["index"] for it in page["records"]] == [first.index + 1]
    assert http("history", region="1,2,3")[0] == http("history", colour="red")[0] == 400


def test_from_the_shell(shared_run, site):
    folder, _, owner, ann = shared_run

    def shell(*words):
        return site.call("livesteer", *words, "--dir", folder)

    seen = owner["breach"].values().index
    follow = ann.follow("breach", "inflow", [0, 1e9], [100, 200], note=NOTE)
    assert [it.split() for it in shell("active")[1].splitlines()[1:]] == [
        [str(follow.index), "follow", "inflow", "breach", "ann"]
    ]
    code, said = shell("command", "breach", "set", "inflow=1")
    assert code == 1 and "ann is forcing inflow of breach" in said and "<b>[red]é\\x1b[2J\\n" in said
    assert shell("command", "breach", "set", "inflow=1", "--override", "--based-on", seen)[0] == 1
    assert shell("command", "breach", "set", "inflow=1", "--override", "--note", "enough")[0] == 0
    assert shell("schedule", "water", "add", "level", "0", "region=town", "--at-step", 10**9, "--note", "later")[0] == 0
    for filters, note in (
        (["--field", "inflow", "--user", "owner"], "enough"),
        (["--object", "water", "--region", "town"], "later"),
    ):
        records = json.loads(shell("history", "--json", "--after", seen, *filters)[1])["records"]
        assert {it["command"]["note"] for it in records} == {note}
    assert shell("cancel", follow.index + 2, "--note", "no longer")[0] == 0


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_backup_and_a_branch_keep_notes_conflicts_and_owners(site, gateways):
    roles, parent = start(site, gateways), site.folder
    job = Job(site, "first", last=60, checkpoints=[10], pauses=[20, 40])
    job.reach(20)
    with connect(site) as run:
        wall = run["water"].add("level", 1000.0, note="a wall")
        plan = run.schedule("job", "drain", {}, at_step=10**5, note="later")
        with pytest.raises(livesteer.Conflict):
            run["water"].add("level", 1.0, based_on=0)
        job.leave(20)
        job.reach(40)
        cancel = run.cancel(plan)
        job.leave(40)
        cancel.wait()
        assert run.active() == []
    job.state()
    site.must("livesteer", "backup", "backup", "--dir", parent)
    site.must("livesteer", "branch", "one", "--dir", parent, "--skip", cancel.index)
    site.kill(*roles)
    for name, waiting in (("one", [plan.index]), ("moved", [])):
        site.folder = site.home / name
        roles = start_roles(site) if waiting else start(site, 1, "--resume", "--from", "backup")
        job = Job(site, name, last=100, resume="step10", pauses=[80])
        job.reach(80)
        with connect(site) as run:
            assert [it.command.note for it in run.history(field="level", object="water")] == ["a wall"]
            assert indices(run.active()) == waiting
            with pytest.raises(livesteer.Conflict) as conflict:
                run["water"].add("level", 1.0, based_on=0)
            assert indices(conflict.value.entries) == [wall.index]
            assert load_cluster(site.folder).run_id == run.run_id
        site.kill(job.process, *roles)


def test_a_command_that_a_restore_has_lost_may_have_written_anything(site):
    with restored(site, "step100") as it:
        with pytest.raises(livesteer.Conflict) as conflict:
            it.new["water"].add("level", 1.0, based_on=1)
        assert [record.command.name for record in conflict.value.entries] == ["lost"] * 2
        assert it.new.history(field="level") == []


def test_a_schedule_that_a_restore_has_lost_is_listed_until_it_is_cancelled(site):
    with restored(site, "step100") as it:
        it.job.leave(110)
        wait_until(it.new.schedules)
        assert [(item.index, item.kind, item.user) for item in it.new.active()] == [
            (it.plan.index, "schedule", "owner")
        ]
        assert it.new.cancel(it.plan.index).wait().status == "applied"
        wait_until(lambda: not it.new.active())


def test_a_reply_that_shows_a_dropped_command_is_no_basis(site):
    class Old:
        attempt, step, index = 1, 70, 1

    with restored(site, "step5") as it:
        Old.run_id = it.new.run_id
        assert it.new["water"].add("level", 1.0).index == 1
        with pytest.raises(livesteer.BadRequest, match="restored from a backup that lacks it"):
            it.new["water"].add("level", 1.0, based_on=Old)


def test_a_basis_with_no_attempt_is_tested_against_all_writes_since_a_restore(site):
    shell = ("livesteer", "command", "water", "add", "level", "1", "--no-wait", "--dir", site.folder, "--based-on")
    with restored(site, "step5") as it:
        assert it.new["water"].add("level", 1.0).index == 1
        for basis in ("1", "1@200"):  # A reply from before the restore had these too.
            code, said = site.call(*shell, basis)
            assert code == 1 and "INDEX@STEP@ATTEMPT" in said
        assert http(site, f"{POUR}?based_on=1@200", key="old")["code"] == "conflict"
        assert "backup that lacks it" in http(site, f"{POUR}?based_on=1@200@1", key="older")["message"]
        assert http(site, f"{POUR}?based_on=1@200@2", key="new")["index"] == 2
        assert site.call(*shell, "2@200@2")[0] == 0


def test_a_forcing_that_a_restore_has_lost_is_still_its_users(site):
    roles = start(site, 1)
    job = Job(site, "first", last=10**6, checkpoints=[30], pauses=[10, 40])
    job.reach(10)
    with connect(site) as old:
        site.must("livesteer", "backup", "backup", "--dir", site.folder)
        forcing = old.follow("tide", "dt", [0, 1e9], [1, 2])
        job.leave(10)
        assert forcing.wait().step < 30
        job.reach(40)
    site.kill(job.process, *roles)
    shutil.rmtree(site.folder / "runs")
    start(site, 1, "--resume", "--from", "backup", "--accept-loss")
    Job(site, "second", last=10**6, resume="step30", pauses=[40]).reach(40)
    with connect(site) as new:
        assert [(it.index, it.kind, it.user) for it in new.active()] == [(forcing.index, "follow", "owner")]
