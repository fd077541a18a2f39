"""Records and alarms in the simulator. Each cell of its toy shows the step and every command so far."""

from __future__ import annotations

from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Overloaded
from livesteer.agent import backlog
from livesteer.budget.monitors import MonitorsPace
from livesteer.client.past import Series
from livesteer.past import series as reading
from livesteer.past.store import path_of
from livesteer.tracks.spill import Spill
from livesteer.wire import api
from tests.simulator.toy import PATCHES
from tests.simulator.world import World
from tests.support.past.records import (
    NOTE,
    PROBE,
    SHAPE,
    THREE,
    Diarist,
    alarms,
    arm,
    check_exact,
    do,
    level,
    notes,
    outage,
    read,
    start,
)


@pytest.mark.parametrize(
    "shape",
    [SHAPE, replace(SHAPE, lane="boundary", stations=0), replace(SHAPE, reduces=False), replace(THREE, stride=5)],
)
def test_records_have_every_due_step_from_their_outcome_on(shape):
    with World(shape) as world:
        user = start(world)
        first = do(user, "record", "quay", *PROBE, every=3 * shape.stride).step
        points = [(patch + 0.5, 0.5) for patch in (7, 0, 11)]
        do(user, "record", "gauges", "row", "probe", {"field": "level", "at": points})
        window = {"field": "level", "shape": (1, PATCHES)}
        mapped = do(user, "record", "map", "row", "window", window, every=10 * shape.stride).step
        do(user, "record", "own", "row", "census", every=7 * shape.stride)
        do(user, "record", "knobs", "diary", "values")
        user.send()
        world.run(4)
        series = read(user)
        assert len(series) > 25 and not series.gaps and series.dropped_before is None
        check_exact(world, series, first, 3 * shape.stride)
        some = read(user, since_step=int(series.steps[4]) + 1, until_step=int(series.steps[20]))
        assert some.steps.tolist() == series.steps[5:21].tolist() and not some.gaps
        gauges = read(user, "gauges")
        assert gauges.values.tolist() == [[level(world, it, at) for at in (7, 0, 11)] for it in gauges.steps.tolist()]
        step = mapped + 20 * shape.stride
        for moment in ({"at_step": step}, {"at_step": step + 9}, {"at_time": step / 10}):
            reply = user.call(lambda run, moment=moment: run.recorded("map", **moment))
            assert (reply.step, reply.unit) == (step, "m")
            assert reply.value.tolist() == [[level(world, step, at) for at in range(PATCHES)]]
        own = user.call(lambda run: run.recorded("own"))
        assert sorted(own.value) == [[at, level(world, own.step, at)] for at in range(PATCHES)]
        assert ((knobs := read(user, "knobs")).columns, knobs.values[-1].tolist()) == (("gain",), [1.5])
        with pytest.raises(BadRequest, match="no reply that early"):
            user.call(lambda run: run.recorded("map", at_step=mapped - 1))
        assert not user.call(lambda run: run.status()).problems


def test_a_record_by_time_and_one_that_is_forgotten():
    with World(SHAPE) as world:
        user = start(world)
        first = do(user, "record", "quay", *PROBE, every_time=0.25).step
        world.run(2)
        end = do(user, "forget", "quay").step
        world.run(1)
        assert read(user).steps.tolist() == [it for it in range(first, end) if (it - first) % 5 in (0, 3)]
        again = do(user, "record", "quay", *PROBE).step
        assert read(user).steps[0] == again


@pytest.mark.parametrize("names", [["gateway0"], ["station0"], ["station0", "station1", "gateway0"]])
def test_the_nodes_make_good_what_an_outage_above_them_has_lost(names):
    with World(SHAPE) as world:
        user = start(world)
        first = do(user, "record", "quay", *PROBE).step
        arm(user, step := world.job.step + 40, then=NOTE)
        outage(world, names, 10)
        series = read(user)
        assert not series.gaps and series.steps[-1] >= world.job.step - 2
        check_exact(world, series, first)
        [alarm] = alarms(user)
        assert (alarm.fired, alarm.step, alarm.value, alarm.steps_missed) == (True, step, level(world, step), 0)
        [record] = [it for it in user.call(lambda run: run.history()) if it.index == alarm.index]
        assert notes(world) == [record.outcome.step]


@pytest.mark.parametrize("names", [["agent0"], ["agent1"], ["gateway0"]])
def test_steps_that_nobody_has_kept_are_exact_gaps_and_count_as_missed(names, monkeypatch):
    """The nodes' disk is full, and their memory has room for about two seconds."""
    monkeypatch.setattr(backlog, "KEPT_BYTES", 40_000)
    monkeypatch.setattr(backlog, "UNSAVED_BYTES_MAX", 40_000)
    monkeypatch.setattr(Spill, "prepare", Mock(side_effect=OSError("the disk is full")))
    with World(SHAPE) as world:
        user = start(world)
        first = do(user, "record", "quay", *PROBE).step
        sparse = do(user, "record", "sparse", *PROBE, every=4).step
        arm(user, world.job.step + 80)
        arm(user, 10**6, "never")
        world.run(1)
        outage(world, names, 8)
        check_exact(world, series := read(user), first)
        check_exact(world, read(user, "sparse"), sparse, 4)
        [(low, high)] = series.gaps
        assert read(user, since_step=low + 3, until_step=low + 4).gaps == [(low, high)]
        assert [(it.step, it.index, it.steps_missed) for it in alarms(user)] == [
            (high + 1, None, high + 1 - low),
            (None, None, high + 1 - low),
        ]


def test_what_was_shown_survives_the_loss_of_a_gateway_and_any_other_serves_it(monkeypatch):
    monkeypatch.setattr(backlog, "KEPT_S", 0.1)
    with World(THREE) as world:
        start(world)
        user = world.user("ben", (0,)).ready()
        first = do(user, "record", "quay", *PROBE).step
        world.kill("gateway2")
        mends = [world.cut("gateway1", f"station{it}") for it in range(2)]
        world.run(3.3)
        seen = read(user)
        world.kill("gateway0")
        path_of(world.folder, "sim", 0).unlink()
        for mend in mends:
            mend()
        world.start("gateway0")
        world.start("gateway2")
        for gateway in (2, 0, 1):
            series = read(world.user(f"reader{gateway}", (gateway,)), until_step=int(seen.steps[-1]))
            assert series.steps.tolist() == seen.steps.tolist() == list(range(first, seen.steps[-1] + 1))
            check_exact(world, series, first)


def test_a_new_disk_is_no_witness_that_a_step_was_never_shown(monkeypatch):
    monkeypatch.setattr(backlog, "KEPT_S", 0.1)
    with World(THREE) as world:
        start(world)
        user = world.user("ben", (0,)).ready()
        do(user, "record", "quay", *PROBE)
        world.run(1)
        world.kill("gateway2")
        world.run(3)
        seen = read(user).steps.tolist()
        world.kill("gateway0")
        world.kill("gateway1")
        path_of(world.folder, "sim", 0).unlink()
        world.start("gateway0")
        world.start("gateway2")
        world.run(3)
        readers = [world.user(f"reader{gateway}", (gateway,)) for gateway in (0, 2)]
        for reader in readers:
            with pytest.raises(livesteer.Unavailable, match="only on gateway1"):
                read(reader, timeout=2)
        world.start("gateway1")
        world.run(3)
        world.kill("gateway1")
        for reader in readers:
            assert read(reader, until_step=seen[-1]).steps.tolist() == seen


def test_a_gateway_that_is_alone_of_three_shows_nothing():
    with World(THREE) as world:
        user = start(world)
        do(user, "record", "quay", *PROBE)
        world.kill("gateway1")
        world.kill("gateway2")
        with pytest.raises(livesteer.Unavailable, match="majority"):
            read(world.user("ben", (0,)), timeout=2)


def test_after_a_resume_a_series_follows_the_living_attempt_and_an_alarm_stays_fired():
    with World(SHAPE) as world:
        user = start(world)
        first = do(user, "record", "quay", *PROBE, every=3).step
        arm(user, step := world.job.step + 40, then=NOTE)
        world.run(1)
        checkpoint = world.job.checkpoints[-1]
        world.run(3)
        sent = user.send()  # It follows the firing, so it can't have caused that.
        world.run(3)
        before, [fired], acted = read(user), alarms(user), notes(world)
        assert fired.step == step > checkpoint.step and len(acted) == 1
        world.job.kill()
        world.run(1)
        world.launch(checkpoint, ranks=3, skip=(sent.index,))
        world.until(world.is_whole, "no resume")
        assert read(user).steps[-1] <= world.job.step < before.steps[-1]
        assert alarms(user) == [fired]
        world.run(8)
        check_exact(world, after := read(user), first, 3)
        assert not after.gaps and after.values[len(before) - 1] != before.values[-1]
        assert (alarms(user), notes(world)) == ([fired], acted)
        assert world.replay(acted[0] + 5).ranks[0].diary["notes"] == f"{acted[0]} "


@pytest.mark.parametrize("skips_its_cause", [False, True])
def test_an_alarm_whose_firing_is_skipped_goes_by_the_new_past(skips_its_cause):
    with World(SHAPE) as world:
        user = start(world)
        do(user, "alarm", "high", "diary", "gain", above=2, then=NOTE)
        world.run(1)
        checkpoint = world.job.checkpoints[-1]
        cause = do(user, "command_all", [("diary", "set", {"gain": 3.0})])
        world.run(2)
        [fired], reached = alarms(user), world.job.step
        world.job.kill()
        world.run(1)
        world.launch(checkpoint, skip=(cause.index, fired.index) if skips_its_cause else (fired.index,))
        world.until(lambda: world.is_whole() and world.job.step > reached + 20, "no resume")
        assert fired.step == cause.step and [it == fired for it in alarms(user)] == [not skips_its_cause]
        later = do(user, "command_all", [("diary", "set", {"gain": 4.0})])
        world.run(2)
        assert [it.step for it in alarms(user)] == [later.step if skips_its_cause else cause.step]
        assert len(notes(world)) == skips_its_cause


@pytest.mark.parametrize("firm", [False, True])
def test_only_records_leave_steps_out_and_such_a_step_takes_no_turn_of_its_own(monkeypatch, firm):
    paces, firsts = [1.0], [0]
    monkeypatch.setattr(Diarist, "may_track", True)
    monkeypatch.setattr(MonitorsPace, "pace", property(lambda _: paces[-1], lambda *_: None), raising=False)
    monkeypatch.setattr(MonitorsPace, "is_thinned", lambda _, it: it.kind == "record")
    monkeypatch.setattr(MonitorsPace, "thinned_from", property(lambda _: firsts[-1], lambda *_: None), raising=False)
    with World(SHAPE) as world:
        user = start(world)
        if firm:
            arm(user, 10**6)
            do(user, "track", "row", "peak", "level", shape=(200, 600))
        first = (outcome := do(user, "record", "quay", *PROBE)).step
        firsts.append(outcome.index)
        paces.append(1 / 16)
        world.run(3)
        for _ in range(20):
            [problem] = user.call(lambda run: run.status()).problems
            assert user.call(lambda run: run.status()).needs_person == [problem]
            assert "'quay' can't be kept: the budget was short" in problem
            world.run(world.shape.step_s)
        paces.append(1.0)
        world.run(2)
        check_exact(world, series := read(user), first)
        assert sum([high + 1 - low for low, high in series.gaps]) > 20
        if firm:
            assert user.call(lambda run: run["row"].tracked("peak")).complete and not alarms(user)[0].steps_missed
        else:
            [(_, turns)] = world.roles["gateway0"].past.copies.holdings.turns[1]
            assert turns == len(series)
        assert not user.call(lambda run: run.status()).problems


def test_steps_too_short_for_any_turn_refuse_a_record_of_each_but_not_its_end():
    with World(SHAPE) as world:
        user = start(world)
        do(user, "record", "early", *PROBE)
        world.owner().call(lambda run: run.set_budget(0.001))
        world.run(2)
        do(user, "forget", "early")
        with pytest.raises(Overloaded, match="less often"):
            do(user, "record", "quay", *PROBE)
        do(user, "record", "quay", *PROBE, every=10)


def test_the_oldest_go_first_and_a_long_series_comes_in_pages(monkeypatch):
    monkeypatch.setattr(reading, "PAGE_BYTES_MAX", 500)
    with World(THREE) as world:
        world.cluster.store_bytes = 10_000
        user = start(world)
        first = do(user, "record", "quay", *PROBE).step
        outage(world, ["gateway2"], 14)
        for gateway in range(3):
            series = read(world.user(f"reader{gateway}", (gateway,)), since_step=0)
            assert first < series.dropped_before == series.steps[0] and len(series) > 50 and not series.gaps
            check_exact(world, series, series.dropped_before)
        with pytest.raises(BadRequest, match="dropped"):
            user.call(lambda run: run.recorded("quay", at_step=first))


def test_alarms_are_strict_skip_nothingness_and_say_when_they_are_not_tested():
    with World(SHAPE) as world:
        user = start(world)
        step = world.job.step + 30
        do(user, "alarm", "equal", *PROBE, above=level(world, step))
        do(user, "alarm", "below", "row", "min", {"field": "-level"}, below=-level(world, step, PATCHES - 1))
        do(user, "alarm", "none", "row", "max", {"field": "level", "where": "level < 0"}, below=1e300)
        do(user, "alarm", "nan", "row", "probe", PROBE[2] | {"field": "sqrt(-level)"}, below=1e300)
        arm(user, step, "forgotten", then=NOTE)
        do(user, "forget", "forgotten")
        world.run(3)
        states = [(it.name, it.step, it.steps_missed) for it in alarms(user)]
        assert states == [("equal", step + 1, 0), ("below", step + 1, 0), ("none", None, 0), ("nan", None, 0)]
        assert not notes(world)
        world.kill("agent1")
        world.run(3)
        [problem] = [it for it in user.call(lambda run: run.status()).problems if "can't be tested" in it]
        assert "'none', 'nan'" in problem and "equal" not in problem


def test_an_alarm_fires_at_the_last_step():
    with World(SHAPE) as world:
        user = start(world)
        world.job.last_step = step = world.job.step + 20
        first = do(user, "record", "quay", *PROBE).step
        arm(user, step)
        world.until(lambda: world.job.ended, "no end")
        assert [it.step for it in alarms(user)] == [step]
        assert read(user).steps.tolist() == list(range(first, step + 1))


REFUSED = [
    ("record", ("level", *PROBE), {}, "taken by a field"),
    ("record", ("a", "row", "nothing", {}), {}, "no view"),
    ("record", ("a", "row", "probe", {"field": "level", "at": [(1, 0.5), (99, 0.5)]}), {}, "outside the domain"),
    ("record", ("a", *PROBE), {"every": 0}, "every"),
    ("record", ("a", *PROBE), {"every": 1.5}, "whole number"),
    ("record", ("a", *PROBE), {"every": 2, "every_time": 1}, "either"),
    ("record", ("a", *PROBE), {"every_time": -1}, "above 0"),
    ("record", ("a", "row", "window", {"field": "level", "shape": (2000, 2000)}), {}, "limit"),
    ("alarm", ("a", *PROBE), {}, "either above or below"),
    ("alarm", ("a", *PROBE), {"above": 1, "below": 2}, "either above or below"),
    ("alarm", ("a", *PROBE), {"above": np.nan}, "finite"),
    ("alarm", ("a", "row", "layout"), {"above": 1}, "number"),
    ("alarm", ("a", *PROBE), {"above": 1, "then": [("diary", "set", {"gain": "much"})]}, "gain"),
    ("series", ("a",), {}, "no record"),
]


def test_bad_input_is_refused_and_nothing_is_logged():
    with World(SHAPE) as world:
        user = start(world)
        for method, args, named, words in REFUSED:
            with pytest.raises(BadRequest, match=words):
                do(user, method, *args, **named)
        with pytest.raises(Overloaded):
            do(user, "record", "a", "row", "window", {"field": "level", "shape": (1000, 1000)})
        assert not user.call(lambda run: run.history())


class Nested(Diarist):
    """Rank 0 has a coarse patch. Rank 1 has a finer one, which moves over it, and a mesh that has holes."""

    def declare(self):
        super().declare()
        named = {"domain": (0, 0, 4, 1), "cells": (4, 1), "levels": 2, "fields": {"u": "m"}}
        self.meshes = [self.steering.mesh("nest", nested=True, **named), self.steering.mesh("holes", **named)]
        for mesh in self.meshes:
            mesh["u"] = lambda mesh=mesh: self.arrays[mesh]
            mesh.view("total", f"{__name__}:Total")
        self.arrays = {}

    def _show(self):
        super()._show()
        for mesh, is_nested in zip(self.meshes, (True, False), strict=True):
            at = 2 * (self.step // 3 % 4)
            level, low, high, array = [1], [(at, 0)], [(at + 2, 2)], np.full((1, 2, 2), 100.0)
            if self.rank == 0 and is_nested:
                level, low, high, array = [0], [(0, 0)], [(4, 1)], np.arange(4.0).reshape(1, 1, 4)
            elif self.rank != 1:
                level, low, high, array = [], np.empty((0, 2), int), np.empty((0, 2), int), array[:0]
            mesh.set_layout(level, low, high)
            self.arrays[mesh] = array


class Total(livesteer.View):
    def evaluate(self, pieces, args):
        if pieces.step % 10 == 0:
            raise ValueError("not now")
        return sum(float(it["u"].sum(where=it.mask)) * it.cell_area for it in pieces.stacks())

    def merge(self, partials, args):
        return sum(partials)


def test_views_that_take_a_query_two_rounds_are_recorded_and_a_failing_one_leaves_gaps():
    with World(replace(SHAPE, toy=Nested, lends=False)) as world:
        user = start(world)
        do(user, "record", "builtin", "nest", "sum", {"field": "u"})
        do(user, "record", "holes", "holes", "sum", {"field": "u"})
        first = do(user, "record", "own", "nest", "total").step
        world.run(3)
        for name in ("builtin", "own"):
            series = read(user, name)
            assert len(series) > 40 and series.values.tolist() == (106 - series.steps // 3 % 4).tolist()
        assert series.gaps[:4] == [(it, it) for it in range(first, first + 40) if it % 10 == 0]
        assert set(read(user, "holes").values) == {100} and not read(user, "builtin").gaps
        world.until(lambda: "not now" in str(world.roles["gateway0"].past.problems()), "no problem is named")


def test_a_full_disk_is_named_and_costs_no_step_once_it_has_room(monkeypatch):
    with World(SHAPE) as world:
        user = start(world)
        first = do(user, "record", "quay", *PROBE).step
        with monkeypatch.context() as patch:
            patch.setattr("livesteer.past.store.FREE_BYTES_MIN", 1 << 62)
            world.run(2)
            assert "nearly full" in str(user.call(lambda run: run.status()).problems)
            check_exact(world, unkept := read(user), first)
            assert unkept.gaps[-1][1] >= world.job.step - 5 and len(unkept) < 5
            world.run(1)
        check_exact(world, series := read(user), first)
        assert len(series) > 60 and not series.gaps


def test_a_resume_waits_for_the_steps_that_only_the_nodes_have():
    with World(SHAPE) as world:
        user = start(world)
        first = do(user, "record", "quay", *PROBE).step
        arm(user, step := world.job.step + 20, then=NOTE)
        world.kill("gateway0")
        world.run(10)
        world.job.kill()
        world.launch(world.job.checkpoints[-1])
        world.start("gateway0")
        world.until(world.is_whole, "no resume")
        world.run(3)
        check_exact(world, series := read(user), first)
        assert not series.gaps and len(notes(world)) == 1
        assert [(it.step, it.steps_missed) for it in alarms(user)] == [(step, 0)]


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_record_is_judged_by_a_budget_that_has_only_just_been_raised(is_paused):
    large = "row", "window", {"field": "level", "shape": (1000, 1000)}
    with World(SHAPE) as world:
        user = start(world)
        with pytest.raises(Overloaded, match="raise the budget"):
            do(user, "record", "map", *large)
        if is_paused:  # The ranks then judge it too, by a budget that they can't settle anew.
            do(user, "record", "small", "row", "window", {"field": "level", "shape": (50, 50)})
            do(user, "pause")
        user.call(lambda run: run.set_budget(1.0))
        do(user, "record", "map", *large)
        if is_paused:
            do(user, "proceed")
            world.run(1)


class Drifting(Diarist):
    """Every twenty steps, another point takes the place of its only one."""

    def declare(self):
        super().declare()
        self.floats = self.steering.points("floats", domain=(0, 0, 1, 1), fields={"u": "m"}, ids=True)
        self.floats["u"] = lambda: self.speeds

    def _show(self):
        super()._show()
        self.speeds = np.full(int(self.rank == 0), float(self.step // 20))
        self.floats.set_rows(self.speeds.astype(int), np.full((len(self.speeds), 2), 0.5))


def test_a_series_never_puts_two_points_in_one_column():
    with World(replace(SHAPE, toy=Drifting, lends=False)) as world:
        user = start(world)
        first = do(user, "record", "quay", "floats", "values", {"field": "u"}).step // 20 + 1
        world.run(4)
        assert read(user, since_step=20 * first, until_step=20 * first + 19).values.tolist() == [[first]] * 20
        whole = read(user)
        assert len(whole.ids) > 1 and whole.columns == tuple(map(str, whole.ids))
        assert whole.values.tolist() == [[it if it == step // 20 else None for it in whole.ids] for step in whole.steps]


def test_pages_of_a_series_are_joined_by_their_points_ids(monkeypatch):
    with World(replace(SHAPE, toy=Drifting, lends=False)) as world:
        user = start(world)
        do(user, "record", "quay", "floats", "values", {"field": "u"})
        world.run(4)
        whole = read(user)
        monkeypatch.setattr("livesteer.past.series._NEW_IDS_BYTES", 1 << 30)  # Each point then has its own page.
        paged = read(user, until_step=int(whole.steps[-1]))
        assert len(whole.ids) > 1 and (paged.columns, paged.values.tolist()) == (whole.columns, whole.values.tolist())


def test_pages_whose_points_all_differ_are_refused_before_their_table_fills_the_memory():
    def page(number, points):
        steps, ids = np.arange(100) + 100 * number, np.arange(points) + points * number
        values = np.broadcast_to(1.0, (len(steps), points))
        return api.Series(0, 1, 1, steps, steps * 1.0, [], values=values, ids=ids)

    assert Series("floats", [page(it, 10) for it in range(40)], None).values.count() == 40_000
    with pytest.raises(BadRequest, match="too many points come and go"):
        Series("floats", [page(it, 1000) for it in range(40)], None)  # It would be 1.3 GB, for 32 MB of values.
