"""Alarms and tracks never leave a step out. Requests yield first, and then the newest monitor, at a named step."""

from __future__ import annotations

import pytest

import livesteer
from livesteer import Incomplete
from livesteer.gateway.queries import Queries
from livesteer.rank.boundary.presenter import Presenter
from livesteer.views import batch
from tests.past import ponds
from tests.past.ponds import Pond
from tests.simulator.seams import watch
from tests.simulator.traffic import Stream, Team, measure, probe
from tests.support import unmet
from tests.support.past.firm_monitors import STEP_S, ExpensivePond, day, order
from tests.support.past.keeping import collect
from tests.support.past.records import alarms, do, read
from tests.support.simulator import tracks
from tests.support.simulator.budget import BUDGET


def problems(user):
    return str(user.call(lambda run: run.status()).problems)


def test_newer_records_and_floods_of_requests_yield_to_an_alarm_and_a_track_that_fit():
    with day(query_s=1e-3) as (world, user):
        order(user, "alarm", "high", above=1)
        user.call(lambda run: tracks.define(run, ["peak", "wet"]))
        order(user, "record", "quay")
        world.expensive |= {"quay": 0.1, "high": 0.02, "sea": 0.02}
        team = Team(world, "team", 4)
        streams = Stream(team, probe, 30), Stream(team, lambda run, _: run["pond"].set(gate=1.0), 10)
        world.run(15)
        assert measure(world, 30).added < BUDGET and all([it.served for it in streams])
        assert read(user).gaps and not alarms(user)[0].steps_missed
        tracks.check(tracks.read(user, "wet", timeout=60))


def test_fresh_frames_yield_to_an_alarm():
    with day("") as (world, user):
        order(user, "alarm", "high", above=1)
        Stream(Team(world, "team", 1), probe, 1)
        world.expensive |= {"high": 0.035, "sea": 0.02}
        world.run(40)
        assert measure(world, 30).added < BUDGET and not alarms(user)[0].steps_missed


def test_a_track_that_proves_too_expensive_is_whole_up_to_a_named_step_and_costs_no_older_monitor_one():
    with day() as (world, user):
        order(user, "record", "quay")
        order(user, "alarm", "high", above=1)
        user.call(lambda run: tracks.define(run, ["wet"]))
        world.expensive |= {"quay": 0.01, "high": 0.01, "sea": 0.2}
        world.run(8)
        assert measure(world, 5).added < BUDGET
        [stopped] = [it.stopped_step for it in user.call(lambda run: run.orders()) if it.problem]
        assert f"the track 'wet': it was stopped at step {stopped}" in problems(user)
        assert not (read(user).gaps or alarms(user)[0].steps_missed)
        ponds.end(world)
        collect(world, user)
        ponds.leave_only_gateways(world)
        with pytest.raises(Incomplete, match=f"stopped at step {stopped}"):
            tracks.read(user, "wet")
        reply = tracks.read(user, "wet", allow_partial=True)
        tracks.check(reply, range(stopped, world.job.step + 1))
        assert reply.step == stopped - 1 and not reply.forgotten


@pytest.mark.parametrize("is_before", [False, True])
def test_only_a_resume_from_before_a_stop_undoes_it(is_before):
    with day() as (world, user):
        user.call(lambda run: tracks.define(run, ["wet"]))
        order(user, "alarm", "high", above=1)
        world.run(3)
        before = world.job.checkpoints[-1]
        world.expensive |= {"high": 0.2, "sea": 0.2}
        world.run(10)
        stopped = alarms(user)[0].stopped_step
        ponds.end(world)
        world.expensive.clear()
        user = ponds.resume(world, before if is_before else world.job.checkpoints[-1])
        ponds.reach(world, world.jobs[0].step + 5)
        forgotten = do(user, "forget", "wet").step
        ponds.end(world)
        tracks.check(tracks.read(user, "wet", allow_partial=True), () if is_before else range(stopped, forgotten))
        [alarm] = alarms(user)
        expected = (None, 0) if is_before else (stopped, world.job.step + 1 - stopped)
        assert (alarm.stopped_step, alarm.steps_missed) == expected


def test_an_alarm_that_is_too_expensive_is_stopped_and_says_so_and_older_monitors_go_on():
    expensive = "second"
    with day() as (world, user):
        user.call(lambda run: tracks.define(run, ["peak"]))
        for name in ("first", "second"):
            order(user, "alarm", name, above=1)
        world.expensive[expensive] = 0.1
        world.run(10)
        ponds.pour(user, inflow=1)
        world.run(2)
        cheap, stopped = sorted(alarms(user), key=lambda it: it.name == expensive)
        assert cheap.fired and not (cheap.steps_missed or stopped.fired) and stopped.steps_missed
        assert f"stopped at step {stopped.stopped_step}" in stopped.problem and stopped.problem in problems(user)
        assert read(user, expensive).gaps[0][0] == stopped.stopped_step
        tracks.check(tracks.read(user, "peak"))
        do(user, "forget", expensive)
        assert "stopped" not in problems(user)


@pytest.mark.parametrize(("expensive", "stopped"), [("u", ["peak u", "peak v"]), ("v", ["peak v"])])
def test_of_two_tracks_that_are_sampled_together_the_older_does_not_pay_for_the_newer(expensive, stopped):
    with day() as (world, user):
        for field in "uv":
            do(user, "track", "flow", f"peak {field}", field, shape=(2, 2))
        world.expensive[expensive] = 0.3
        world.run(12)
        assert [it.name for it in user.call(lambda run: run.orders()) if it.problem] == stopped


def test_two_slow_trials_do_not_refuse_an_order_that_fits():
    def price(*_):
        world._answer_costs_s.update(dict.fromkeys(world._answer_costs_s, 3e-3 if len(trials) <= 2 else 1e-5))

    trials = []
    counting = watch(Queries, "submit", before=lambda *_: trials.append(1))
    with day() as (world, user), watch(batch, "split", before=price), counting:
        order(user, "record", "quay")
        assert len(trials) == 3


@pytest.mark.parametrize("steps_apart", [1, 12])
def test_a_rank_that_freezes_again_and_again_inside_an_alarms_view_costs_it_no_action(monkeypatch, steps_apart):
    with day() as (world, user):
        order(user, "alarm", "high", above=1, then=[("pond", "set", {"inflow": 0.0})])
        rank, frozen_at = world.job.ranks[0], [-steps_apart]

        def freeze(name):
            is_due = len(frozen_at) <= 8 and rank.step >= frozen_at[-1] + steps_apart
            if is_due and name == "high" and world.scheduler.running is rank.process:
                frozen_at.append(rank.step)
                rank.process.sleep(2)

        monkeypatch.setattr(ExpensivePond, "spend", staticmethod(freeze))
        world.run(30)
        ponds.pour(user, inflow=1)
        world.run(3)
        (alarm,) = alarms(user)
        assert len(frozen_at) == 9 and alarm.fired and not alarm.steps_missed
        assert user.call(lambda run: run["pond"].values()).value["inflow"] == 0


def test_a_later_alarm_makes_way_for_a_track():
    with day() as (world, user):
        user.call(lambda run: tracks.define(run, ["peak"]))
        order(user, "alarm", "high", above=1)
        world.expensive |= {"high": 0.04, "sea": 0.04}
        world.run(20)
        assert "the alarm 'high'" in problems(user)
        tracks.check(tracks.read(user, "peak"))


def test_an_old_gauge_loses_no_step_to_later_records_and_no_more_fit_until_those_are_forgotten():
    with day() as (world, user):
        for name in ["quay", *"abcdefgh"]:
            order(user, "record", name)
        world.expensive |= {"quay": 0.005} | dict.fromkeys("abcdefgh", 0.02)
        world.run(10)
        assert measure(world, 20).added < BUDGET
        assert [name for name in ["quay", *"abcdefgh"] if not read(user, name).gaps] == ["quay", "a"]
        with pytest.raises(livesteer.Overloaded, match="forget another"):
            order(user, "alarm", "high", above=1)
        for name in "bcdefgh":
            do(user, "forget", name)
        order(user, "alarm", "high", above=1)


@pytest.mark.parametrize("checkpoint", [0, -1])
def test_after_a_resume_the_newest_records_yield_again_and_their_elders_lose_nothing(checkpoint):
    with day() as (world, user):
        order(user, "alarm", "high", above=1)
        for name in (names := ["quay", *"abcdefgh"]):
            order(user, "record", name)
        world.expensive |= {"high": 0.002, "quay": 0.005} | dict.fromkeys("abcdefgh", 0.02)
        world.run(10)
        ponds.end(world)
        user = ponds.resume(world, world.job.checkpoints[checkpoint])
        ponds.reach(world, world.jobs[0].step + 100)
        assert measure(world, 10).added < BUDGET
        assert [name for name in names if not read(user, name).gaps] == ["quay", "a"]
        assert (alarms(user)[0].stopped_step, alarms(user)[0].steps_missed) == (None, 0)


def test_an_old_record_that_turns_expensive_skips_no_step_until_a_newer_alarm_has_stopped():
    with day() as (world, user):
        order(user, "record", "quay")
        order(user, "alarm", "high", above=1)
        world.expensive["quay"] = 0.1
        world.run(10)
        assert measure(world, 20).added < BUDGET
        assert read(user).gaps[0][0] >= alarms(user)[0].stopped_step


@pytest.mark.parametrize("steps", range(76, 100, 4))
def test_forgetting_an_expensive_track_just_before_its_stop_does_not_stop_an_alarm_in_its_place(steps):
    with day() as (world, user):
        order(user, "alarm", "high", above=1)
        user.call(lambda run: tracks.define(run, ["peak"]))
        world.expensive |= {"high": 0.005, "sea": 0.2}
        ponds.reach(world, world.job.step + steps - 16)
        do(user, "forget", "peak")
        world.run(3)
        assert not alarms(user)[0].steps_missed


@pytest.mark.parametrize("by_a_client", [False, True])
def test_only_the_solvers_own_upkeep_takes_their_half_of_the_budget_from_firm_orders(by_a_client):
    with day() as (world, user):
        order(user, "alarm", "high", above=1)
        world.expensive["high"] = 0.024
        world.run(2)
        if by_a_client:
            user.call(lambda run: run.schedule("pond", "set", {"gate": 1.0}, at_step=10**6))
        world.expensive["upkeep"] = 0.04
        with watch(Presenter, "announce", before=lambda *_: ExpensivePond.spend("upkeep")):
            world.run(30)
        assert bool(alarms(user)[0].stopped_step) != by_a_client


@unmet("bug 1072: neither an acked schedule nor an alarm that fits its half gives way")
def test_an_alarm_and_the_upkeep_that_a_client_causes_fit_the_budget_together():
    with day() as (world, user):
        order(user, "alarm", "high", above=1)
        world.expensive["high"] = 0.024
        world.run(2)
        user.call(lambda run: run.schedule("pond", "set", {"gate": 1.0}, at_step=10**6))
        world.expensive["upkeep"] = 0.04
        with watch(Presenter, "announce", before=lambda *_: ExpensivePond.spend("upkeep")):
            world.run(20)
            assert measure(world, 10).added < BUDGET


def test_a_wait_that_only_moves_from_the_solvers_reduction_to_a_meeting_stops_nothing(monkeypatch):
    def work(toy):
        toy.process.sleep(STEP_S / 2 * ((toy.step + toy.rank) % 2))
        Pond.between_steps(toy)

    monkeypatch.setattr(ExpensivePond, "between_steps", work)  # It comes between `agree` and `apply`.
    monkeypatch.setattr(ExpensivePond, "nested", True)
    with day() as (world, user):
        do(user, "alarm", "high", "sea", "max", {"field": "h"}, above=99)
        order(user, "record", "quay", every_time=1.0)
        world.run(30)
        assert not (alarms(user)[0].steps_missed or read(user).gaps)


def test_a_record_by_time_is_stopped_if_the_ranks_cannot_afford_to_meet():
    with day(reduces=False, unevenness=0.5) as (world, user):
        world.run(10)
        order(user, "record", "quay", every_time=1.0)
        world.run(20)
        assert max(tracks.overheads(world, user)) < BUDGET
        [stopped], [(first, last)] = user.call(lambda run: run.orders()), read(user).gaps[-1:]
        assert first <= stopped.stopped_step < last


def test_a_stopped_alarm_is_still_called_stopped_once_it_is_forgotten_and_its_file_marks_the_gap(tmp_path):
    with day() as (world, user):
        order(user, "alarm", "high", above=30)
        world.expensive["high"] = 0.2
        world.run(10)
        [stopped], forgotten = alarms(user), do(user, "forget", "high")
        world.run(3)
        [listed] = user.call(lambda run: run.orders(forgotten=True))
        read(user, "high").save(tmp_path / "high.csv")
        marks = (tmp_path / "high.csv").read_text().split()[-2:]
        assert (listed.stopped_step, marks) == (
            stopped.stopped_step,
            [f"{stopped.stopped_step},,", f"{forgotten.step - 1},,"],
        )
