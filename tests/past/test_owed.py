"""Steps that are owed and not held are named: by series, by alarms and by tracks."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
import pytest

from livesteer import BadRequest, Field, Incomplete, Param
from livesteer.past import peers
from livesteer.past.owed import Last, Owed, after_last
from livesteer.rank.steering import Steering
from livesteer.views.listing import Values
from tests.past.ponds import DEPTH, POND, SHUT, Pond, end, leave_only_gateways, pour, reach, water
from tests.simulator.world import World
from tests.support import unmet
from tests.support.past.records import PROBE, SHAPE, alarms, arm, do, read, start
from tests.support.simulator import tracks

OFTEN = {"each": {}, "some": {"every": 4}, "rare": {"every": 70}, "timed": {"every_time": 0.4}, "once": {"every": 999}}


@pytest.mark.parametrize("ending", ["none", "clean", "killed"])
def test_the_last_steps_are_a_gap_if_an_agent_is_down(ending):
    with World(SHAPE) as world:
        user = start(world)
        firsts = {name: do(user, "record", name, *PROBE, **often).step for name, often in OFTEN.items()}
        arm(user, 10**6)
        world.run(1)
        world.kill("agent1")
        firsts["late"] = do(user, "record", "late", *PROBE).step
        world.run(5)
        {"none": bool, "clean": lambda: end(world), "killed": world.job.kill}[ending]()
        world.run(4)
        for _ in range(1 + (ending != "none")):
            last = world.job.step - (0 if ending == "clean" else 20)
            for name, first in firsts.items():
                series, apart = read(user, name), {"some": 4, "timed": 4, "rare": 70, "once": 999}.get(name, 1)
                named = {step for low, high in series.gaps for step in range(low, high + 1)}
                assert set(range(first, last + 1, apart)) - set(series.steps.tolist()) <= named
                assert bool(series.gaps) == (name != "once") and max(named, default=0) <= world.job.step
            [alarm], [(low, _)] = alarms(user), read(user, "wet").gaps
            assert last - low < alarm.steps_missed <= world.job.step + 1 - low and str(low) in alarm.problem
            leave_only_gateways(world)


@pytest.mark.parametrize("stride", [1, 5])
def test_a_run_with_no_fault_owes_nothing(stride):
    with World(replace(SHAPE, stride=stride)) as world:
        user = start(world)
        for name, often in (OFTEN | {"slow": {"every_time": 3.3}, "gone": {"every_time": 1.7}}).items():
            do(user, "record", name, *PROBE, **often)
        arm(user, world.job.step + 10, "fired")
        arm(user, 10**6, "never")
        for change in (
            lambda: world.run(3),
            lambda: do(user, "forget", "gone"),
            lambda: (do(user, "pause"), world.run(3)),
            lambda: do(user, "proceed"),
            lambda: end(world),
            lambda: (world.run(2), leave_only_gateways(world)),
        ):
            change()
            assert not [name for name in (*OFTEN, "slow", "gone", "fired") if read(user, name).gaps]
            assert [it.steps_missed for it in alarms(user)] == [0, 0]


def test_an_alarm_with_no_cell_is_refused_or_misses_its_steps():
    with World(SHAPE) as world:
        user = start(world)
        with pytest.raises(BadRequest, match="no cell to test"):
            do(user, "alarm", "far", "row", "max", {"field": "level", "region": (90, 90, 91, 91)}, above=0)
        speck = {"field": "level", "region": (3.001, 0.001, 3.002, 0.002)}
        for name, view, args in (("a", "max", {}), ("b", "sum", {}), ("c", "max", {"where": "level > -1"})):
            try:
                do(user, "alarm", name, "row", view, speck | args, above=0)
            except BadRequest as error:
                assert "no cell to test" in str(error)
        world.run(2)
        assert alarms(user) and all([it.steps_missed > 30 and "no cell" in it.problem for it in alarms(user)])
        assert "no cell" in str(user.call(lambda run: run.status()).problems)


def test_a_condition_that_the_one_cell_of_a_small_region_does_not_meet_is_a_test():
    with World(POND) as world:
        user = start(world)
        dry = {"region": (5.1, 0.1, 5.15, 0.15), "where": "h > 99"}
        do(user, "alarm", "flooded", "sea", "area", dry, above=0)
        do(user, "alarm", "deep", "sea", "max", dry | {"field": "h"}, above=0)
        world.run(1)
        assert [it.steps_missed for it in alarms(user)] == [0, 0]


class Houses(Pond):
    def declare(self):
        super().declare()
        fields, ids = {"h": Field("m", "float32")}, np.arange(12 * (self.rank == 0))
        houses = self.steering.points("houses", domain=(0, 0, 1, 1), fields=fields, ids=True)
        houses.set_rows(ids, np.full((len(ids), 2), 0.5))
        houses["h"] = lambda: np.full(len(ids), 0.001, np.float32)
        self.steering.mesh("globe", domain=(0, -90, 360, 90), cells=(36, 18), fields={"h": "m"}, unit="degrees")


def test_a_listing_that_is_cut_short_is_refused_and_a_whole_one_is_tested_in_its_own_type(monkeypatch):
    monkeypatch.setitem(Values.params, "limit", Param(10, low=1, high=99, type="int"))
    with World(replace(POND, toy=Houses)) as world:
        user, asked = start(world), ("houses", "values")
        with pytest.raises(BadRequest, match="only 10 of the 12"):
            do(user, "record", "all", *asked, {"field": "h"})
        with pytest.raises(BadRequest, match="only 11 of the 12"):
            do(user, "alarm", "most", *asked, {"field": "h", "limit": 11}, above=1)
        do(user, "record", "some", *asked, {"field": "h", "limit": 5})
        do(user, "alarm", "few", *asked, {"field": "h", "limit": 5}, above=1)  # Its view has just been tried.
        do(user, "alarm", "film", *asked, {"field": "h", "limit": 12}, above=0.001)
        do(user, "alarm", "wet", *asked, {"field": "h", "limit": 5}, above=0)
        world.run(1)
        few, film, wet = alarms(user)
        assert wet.fired
        assert few.steps_missed and "only 5 of the 12" in few.problem
        assert not (film.fired or film.steps_missed or read(user, "some").gaps)


def test_a_track_or_an_alarm_on_a_box_across_the_seam_is_refused():
    with World(replace(POND, toy=Houses)) as world:
        user, window = start(world), {"field": "h", "region": (-20, 50, 20, 60), "shape": (2, 4)}
        with pytest.raises(BadRequest, match="would miss 340 to 360"):
            do(user, "track", "globe", "peak", **window)
        with pytest.raises(BadRequest, match="would miss 340 to 360"):
            do(user, "alarm", "high", "globe", "window", window, above=1)


def test_a_dead_runs_last_copy_of_a_track_names_the_steps_after_it():
    with World(POND) as world:
        user = tracks.begin(world, ["peak"])
        world.run(9)
        world.job.kill()
        world.run(3)
        reply, last = tracks.read(user, "peak", last_kept=True), user.call(lambda run: run.status()).step
        assert reply.step < last
        tracks.check(reply, range(reply.step + 1, last + 1))


def test_the_past_can_be_read_while_the_log_cannot():
    with World(replace(POND, gateways=3)) as world:
        user = start(world)
        do(user, "record", "quay", *DEPTH)
        do(user, "alarm", "high", *DEPTH, above=1)
        world.cut("log")
        world.run(3)
        assert read(user).steps[-1] > world.job.step - 30 and not alarms(user)[0].steps_missed


def test_a_sum_over_a_slanted_sliver_with_no_cell_misses_its_steps():
    sliver = {"type": "Polygon", "coordinates": [[[1, 0], [5, 0.99], [5.001, 0.99], [1, 0]]]}
    with World(SHAPE) as world:
        user = start(world)
        do(user, "alarm", "thin", "row", "sum", {"field": "level", "region": sliver}, above=0)
        world.run(1)
        assert alarms(user)[0].steps_missed or alarms(user)[0].fired


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize("memory", [1 << 30, 40_000])
def test_on_a_nearly_full_disk_an_alarm_acts_and_the_past_can_be_read(monkeypatch, gateways, memory):
    monkeypatch.setattr(peers, "UNWRITTEN_BYTES_MAX", memory)
    with World(replace(POND, gateways=gateways)) as world, monkeypatch.context() as patch:
        user = start(world)
        do(user, "record", "quay", *DEPTH)
        do(user, "alarm", "high", *DEPTH, above=100, then=SHUT)
        shown = read(user).steps.tolist()
        world.run(2)
        patch.setattr("livesteer.past.store.FREE_BYTES_MIN", 1 << 62)
        reach(world, (opened := pour(user, inflow=1).step) + 150)
        assert [(it.step, it.steps_missed) for it in alarms(user)] == [(opened + 101, 0)] and water(world.job) < 107
        if gateways == 1:
            series = read(user)
            assert series.steps.tolist()[: len(shown)] == shown and series.gaps[-1][0] == series.steps[-1] + 1


@pytest.mark.parametrize("toy", [Pond, tracks.NestedSea])
def test_a_paused_track_has_the_paused_step_and_counts_it_once(toy, monkeypatch):
    apply = Steering.apply
    monkeypatch.setattr(Steering, "apply", lambda it, step, **named: apply(it, step, step / 10, **named))
    with World(replace(POND, toy=toy)) as world:
        user = tracks.begin(world, ["wet", "peak"])
        paused = do(user, "pause").step
        for name in ("wet", "peak", "arrival"):
            index = do(user, "track", "sea", name + "2", "h").index if name != "arrival" else 0
            if name == "arrival":
                user.call(lambda run: tracks.define(run, ["arrival"]))
            tracks.check(reply := tracks.read(user, name))
            assert reply.step == paused and reply.index >= index
        do(user, "proceed")
        world.run(1)
        for name in ("wet", "peak", "arrival"):
            tracks.check(tracks.read(user, name))


def test_a_track_that_lacks_steps_is_incomplete_and_so_is_its_file():
    with World(replace(POND, toy=type("Faulty", (Pond,), {"deleted": range(20, 24)}))) as world:
        user = tracks.begin(world, ["peak"])
        reach(world, 30)
        with pytest.raises(Incomplete, match="lacks 4 of the track's steps: sea had been deleted"):
            tracks.read(user, "peak")
        reply = tracks.read(user, "peak", allow_partial=True)
        assert not reply.complete and not reply.to_xarray().attrs["complete"] and np.nanmax(reply.value) == 8


@unmet("bug 745: format 4 did not keep the run's last time")
def test_a_record_by_time_of_format_4_owes_nothing_if_the_model_time_then_stood_still():
    owed, last = Owed(last_step=50, every_time=10.0, first_time=0.0), Last(step=40, time=80.0, spacing=5)
    assert not after_last(owed, 0, last)


@pytest.mark.parametrize(("last_step", "lacking"), [(50, []), (55, [55]), (70, [55, 70])])
def test_a_record_of_format_5_keeps_the_spacing_that_counted_only_published_steps(last_step, lacking):
    assert list(after_last(Owed(last_step, every=3), 10, Last(step=40, time=4.0, spacing=15))) == lacking
