"""Saltmarsh's commands and views, through a real cluster and through a replay of its log."""

import asyncio

import numpy as np
import pytest

import livesteer
from livesteer.log import Submission, export, open_log
from livesteer.model.cluster import Cluster
from livesteer.model.entries import GROUP, Command, Outcome
from livesteer.wire import codec
from saltmarsh import launch
from tests.saltmarsh.helpers import COMMAND, result, small
from tests.support import wait_until

TOWN = (8000, 2000, 10000, 4000)


def applied(ticket):
    outcome = ticket.wait(timeout=60)
    assert outcome.status == "applied"
    return outcome


def steer_water(water):
    """Returns the outcome of a refinement by two levels, and the town's coarsest level after it."""
    applied(water.command("refine", region=TOWN))
    refined = applied(water.command("refine", region=TOWN, levels=2))
    level = water.layout(region=TOWN).value["level"].min()
    applied(water.command("release", region=TOWN))
    applied(water.command("upheaval", fraction=0.5, regrids=3))

    applied(water.add("inflow", 25.0, region="marsh"))
    applied(water.set("bed", -3.0, region="town"))
    applied(water.set("level", 20.0, region="town"))
    applied(water.command("reset", region="estuary"))
    assert water.query("volume", region="town").value > 0
    assert water.max("speed").value > 0
    age = water.window("age", shape=(20, 30))
    assert (age.value == age.step).all()
    return refined, level


def level_without(outcome, log, note):
    """The town's coarsest level at a command's step, in a replay that skips it. Regrids change it at every step."""

    def look(boundary):
        if boundary.model.step == outcome.step:
            in_town = boundary.model.patches_in(livesteer.Region.parse(TOWN))
            note.write_text(str(boundary.model.patches.table["level"][in_town].min()))

    launch(small(steps=outcome.step, steering=True, replay=log, skip_command=(outcome.index,)), look)
    return int(note.read_text())


def steer_gauges(gauges):
    made = applied(gauges.command("create", at=(1000.0, 1000.0), id=77))
    assert made.pieces == 1
    wait_until(lambda: gauges.query("series", id=77).step > made.step + 3)
    series = gauges.query("series", id=77)
    assert np.isfinite(series.value).all()
    assert len(series.value) == min(series.step - made.step + 1, 256)
    assert series.peak >= series.value.max()

    unnamed = gauges.command("create", at=(5.0, 5.0))
    applied(unnamed)
    assert len(gauges.query("series", id=1_000_000 + unnamed.index, steps=1).value) == 1
    applied(gauges.command("delete", id=3))
    with pytest.raises(livesteer.BadRequest, match="no gauge 3"):
        gauges.query("series", id=3)


def test_gauges_that_are_made_together_or_later_get_ids_of_their_own(start_cluster):
    with start_cluster(nodes=1, ranks=1, saltmarsh=COMMAND[3:]).connect() as client:
        create, named = ("gauges", "create", {"at": (5.0, 5.0)}), ("gauges", "create", {"at": (5.0, 5.0), "id": 9999})
        step, ahead = applied(client.command_all([create, create])).step, 20
        while client.schedule([create, create], at_step=step + ahead).wait(timeout=60).status == "rejected":
            ahead *= 2
        wait_until(lambda: not client.schedules())
        assert client.command_all([named, named]).wait(timeout=60).status == "failed"
        ids = [it for it in client["gauges"].layout().value["id"].tolist() if it >= 9999]
        assert len(ids) == len(set(ids)) == 5


def measurements_are_current(boundary):
    """After commands, only the patches that they wrote to have been measured again."""
    model, patches = boundary.model, boundary.model.patches
    measured, dt = patches.measured[patches.row], model.dt
    model.refresh_dt()
    assert (patches.measured[patches.row] == measured).all() and model.dt == dt


@pytest.mark.parametrize("frames", ["lent", "copied"])
def test_a_replay_on_other_ranks_reproduces_a_steered_run(start_cluster, frames, tmp_path):
    cluster = start_cluster(nodes=2, ranks=3, saltmarsh=[*COMMAND[3:], f"--frames={frames}"])
    with cluster.connect() as client:
        refined, level = steer_water(client["water"])
        steer_gauges(client["gauges"])
        flood = [("breach", "set", {"inflow": 900.0, "wind": 5.0}), ("water", "add", {"field": "level", "value": 0.1})]
        step, ahead = applied(client.command_all(flood)).step, 20
        while client.schedule(flood, at_step=step + ahead).wait(timeout=60).status == "rejected":  # it came too late
            ahead *= 2
        wait_until(lambda: not client.schedules())
        assert client["gauges"].command("create", at=(5.0, 5.0), id=77).wait(timeout=60).status == "rejected"
        assert client["gauges"].command("create", at=(-5.0, 5.0)).wait(timeout=60).status == "rejected"
    steered = cluster.end_simulation()
    log = cluster.export_log()
    assert level >= min(level_without(refined, log, tmp_path / "level") + 2, 4)
    replay = small(ranks=2, placement="scattered", steps=steered["steps"], steering=True, replay=log)
    assert result(launch(replay, measurements_are_current)) == result(steered)
    assert launch(small(steps=steered["steps"]))["checksum"] != steered["checksum"]


def test_a_resumed_run_has_every_command_once(start_cluster):
    options = [*COMMAND[3:], "--checkpoint-every=100"]
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=options)
    with cluster.connect() as client:
        water = client["water"]
        applied(client["breach"].command("set", inflow=900.0))
        first = applied(water.add("inflow", 1.0))
        wait_until(lambda: water.max("age").step > first.step + 101)
        applied(water.add("inflow", 2.0))
        cluster.kill("rank1")
        wait_until(lambda: not cluster.simulation_running())
        cluster.start_saltmarsh(options, ranks=3, resume=True)
        wait_until(lambda: (status := client.status()).attempt == 2 and status.state == "running")
        applied(water.add("inflow", 4.0))
        assert water.min("inflow").value == water.max("inflow").value == 7.0
    steered = cluster.end_simulation()
    assert result(launch(small(steps=steered["steps"], steering=True, replay=cluster.export_log()))) == result(steered)


@pytest.mark.parametrize(("after_step", "ids"), [(None, [1000001, 1000001]), (0, [1000001, 1000002])])
def test_gauges_that_an_earlier_release_made_together_are_replayed_with_the_ids_that_it_gave(tmp_path, after_step, ids):
    async def write_log():
        parts = tuple(Command("gauges#0", "create", {"at": [x, 1e3], "id": None}, checked=True) for x in (1e3, 2e3))
        log = await open_log(Cluster("run", "", [], [], []), tmp_path)
        body = codec.encode(Command("", GROUP, {}, parts=parts, after_step=after_step))
        await log.submit(Submission("client", 0, 1, b"", body))
        await log.save_outcomes(1, [Outcome(1, 2)])
        await export(log, tmp_path / "commands.sqlite")
        await log.close()

    def look(boundary):
        (tmp_path / "ids").write_text(str(sorted(int(it) for it in boundary.model.gauges.table["id"] if it >= 10**6)))

    asyncio.run(write_log())
    launch(small(ranks=1, steps=3, steering=True, replay=str(tmp_path / "commands.sqlite")), look)
    assert (tmp_path / "ids").read_text() == str(ids)
