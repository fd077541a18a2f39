"""A solver may work its diagnostics out in the function that proposes, however often that is called."""

from __future__ import annotations

from collections import Counter

import numpy as np
import pytest

from livesteer import Param
from livesteer.budget.sensor import COMMANDS, Sensor
from tests.support.races.end_step import LEFT, Basin, _done, add, basin, check_same_states, together  # noqa: F401

# ruff: noqa: F811


class Diagnosing(Basin):
    """Its field `alias` is a diagnostic: the step, plus the silt."""

    def declare(self):
        super().declare()
        self.diagnostic = np.zeros((2, self.part))
        self.mud["alias"] = lambda: self.diagnostic

    def _propose(self):
        self.diagnostic[...] = self.step + self.silt
        return super()._propose()


@pytest.mark.parametrize("when", ["first", "ahead", "grouped", "scheduled", "paused"])
def test_where_sees_the_diagnostics_of_the_present_state_in_a_run_and_its_replay(basin, when):
    world, user = basin(toy=Diagnosing, step_s=0.3, unevenness=0.0)
    world.run(3)
    rank = world.job.ranks[0]
    world.until(lambda: len(rank.trace) == 20, "the run is stuck")
    if when == "paused":
        user.call(lambda run: _done(run.pause()))
    step = {"first": 21, "scheduled": 24}.get(when, 21 - (when == "ahead"))
    calls = [("mud", "add", {"field": "silt", "value": 1, "where": f"alias == {step + it}"}) for it in range(2)]
    if when == "scheduled":
        user.call(lambda run: run.schedule(calls, at_step=step))
    elif when == "grouped":
        user.call(lambda run: run.command_all(calls))
    else:
        for name, command, args in [("mud", "add", {"field": "depth", "value": 1})] * (when == "first") + calls:
            user.call(lambda run: run[name].command(command, **args))  # noqa: B023
    if when == "paused":
        world.run(1)
        user.call(lambda run: run.proceed())
    world.run(3)
    assert {it.trace[step][4].mean() for it in world.job.ranks} == {2}
    check_same_states(world.job, world.replay(step + 2, ranks=4))


def test_a_solver_that_proposes_no_number_shows_no_trace_of_a_write_that_was_taken_back(basin):
    class Silent(Diagnosing):
        def _advance(self):
            self.process.sleep(self.shape.step_s)
            self.steering.end_step(self.step, self.time(), lambda: [self._propose()][1:])
            self.trace[self.step] = self.diagnostic.mean()

    world, user = basin(toy=Silent, step_s=0.3, unevenness=0.0)
    world.run(3)
    late = world.job.ranks[0]
    world.until(lambda: len(late.trace) == 20, "the run is stuck")
    thaw = world.freeze("rank0")
    world.run(0.5)  # The others have voted.
    ticket = user.call(lambda run: run["mud"].add("silt", 5))
    world.run(0.1)
    thaw()
    assert user.call(lambda run: ticket.wait()).step == 21
    assert late.asked[20] > 1 and (late.trace[20], late.trace[21]) == (20, 26)


class Reading(Diagnosing):
    """Each kind of its code notes the diagnostic in `read`. A check may run again, so its last reading counts."""

    def declare(self):
        super().declare()
        self.read = {}
        self.mud.command(self._reader("handler"), name="handler", cost_s=0.0)
        self.mud.command(lambda target: 1, name="check", check=self._reader("check"), cost_s=0.0)
        self.mud.request(self._reader("request"), name="request")
        self.mud.command(self._spill, name="spill", cost_s=0.0)
        self.steering.react("ground", lambda: self._reader("reaction")(None) and None)

    def _reader(self, kind):
        def read(target):
            self.read[kind] = self.diagnostic.mean()
            return 1

        return read

    def _spill(self, target):
        target.edit("silt")[...] += 7
        if self.rank == 1:
            raise ValueError("a leak")
        return 1


def reading(kind):
    return add(1, LEFT, "bed") if kind == "reaction" else ("mud", kind, {})


def check_readings(world, step, kind, silt):
    assert [it.read for it in world.job.ranks] == [{kind: step + silt}] * len(world.job.ranks)
    assert [it.read for it in world.replay(step + 2, ranks=4).ranks] == [{kind: step + silt}] * 4


KINDS = ["handler", "check", "request", "reaction"]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("when", ["alone", "after a write", "grouped", "scheduled", "paused"])
def test_the_solvers_code_sees_the_diagnostics_of_the_state_before_its_command(basin, when, kind):
    world, user = basin(toy=Reading, step_s=0.3, unevenness=0.0)
    world.run(3)
    calls = [add(100, field="silt")] * (when != "alone") + [reading(kind)]
    if when == "paused":
        user.call(lambda run: _done(run.pause()))
    if when == "scheduled":
        step = world.job.step + 4
        user.call(lambda run: run.schedule(calls, at_step=step))
    else:
        if when == "grouped":
            tickets = [user.call(lambda run: run.command_all(calls))]
        else:
            tickets = [user.call(lambda run, it=it: run[it[0]].command(it[1], **it[2])) for it in calls]
        step = user.call(lambda run: tickets[-1].wait()).step
    if when == "paused":
        user.call(lambda run: run.proceed())
    world.run(3)
    is_checked_first = when in ("grouped", "scheduled") and kind in ("check", "request")
    check_readings(world, step, kind, 0 if when == "alone" or is_checked_first else 100)


@pytest.mark.parametrize("kind", KINDS)
def test_the_solvers_code_sees_no_trace_of_a_failed_command(basin, kind):
    world, user = basin(toy=Reading, step_s=0.3, unevenness=0.0)
    user.call(lambda run: _done(run.pause()))
    user.call(lambda run: run["mud"].command("spill"))
    world.run(1)
    name, command, args = reading(kind)
    ticket = user.call(lambda run: run[name].command(command, **args))
    step = user.call(lambda run: ticket.wait()).step
    user.call(lambda run: run.proceed())
    world.run(3)
    check_readings(world, step, kind, world.job.ranks[0].trace[step][4].mean())


@pytest.mark.parametrize("kind", KINDS)
def test_the_further_proposal_is_charged_to_commands(basin, monkeypatch, kind):
    class Slow(Reading):
        def _propose(self):
            self.process.cpu_s += 0.01
            return super()._propose()

    def end(sensor, purpose, real=Sensor.end):
        took_s = real(sensor, purpose)
        charged_s[sensor] += took_s * (purpose == COMMANDS)
        return took_s

    charged_s = Counter()
    world, user = basin(toy=Slow, step_s=0.3, unevenness=0.0)
    world.run(3)
    monkeypatch.setattr(Sensor, "end", end)
    (outcome,), _ = together(world, user, reading(kind))
    asked = {it.asked[outcome.step] for it in world.job.ranks}
    # The solver would have made one of them anyway, but it is charged too if it follows a handler or a reaction.
    assert asked == {2} and len(charged_s) == 4
    assert list(charged_s.values()) == pytest.approx([0.01 if kind == "request" else 0.02] * 4, abs=0.002)


@pytest.mark.parametrize("how", ["sets", "group", "series"])
def test_the_solver_proposes_before_a_change_that_has_a_reaction_and_never_between_the_two(basin, how):
    class Tidal(Basin):
        def declare(self):
            super().declare()
            self.tide = self.steering.parameters("tide", effects=("tide",), east=Param(0.0), west=Param(0.0))
            self.reacted, self.proposed, self.lapses = [(0.0, 0.0)], None, 0
            self.steering.react("tide", self._follow_tide, cost_s=0.0)

        def _follow_tide(self):
            self.lapses += self.proposed != (self.step, self.reacted[-1])
            self.reacted.append((self.tide["east"], self.tide["west"]))

        def _propose(self):
            self.proposed = self.step, (self.tide["east"], self.tide["west"])
            self.lapses += self.proposed[1] != self.reacted[-1]
            return super()._propose()

    world, user = basin(toy=Tidal)
    sets = [("tide", "set", {"east": 1.0}), ("tide", "set", {"west": 2.0})]
    if how == "sets":
        together(world, user, *sets)
    elif how == "group":
        user.call(lambda run: run.command_all(sets))
    else:
        for name in ("east", "west"):
            user.call(lambda run, name=name: run["tide"].follow(name, [0, 100], [1, 2]))
    world.run(1)
    assert all([len(it.reacted) > 2 and not it.lapses for it in world.job.ranks])


@pytest.mark.parametrize("drift", [0.0, 1e-9])
def test_the_status_names_a_proposal_that_differs_when_it_is_made_again(basin, drift):
    class Drifting(Basin):
        def _propose(self):
            return super()._propose() + drift * self.asked[self.step]

    world, user = basin(toy=Drifting, step_s=0.3, unevenness=0.0)
    world.run(3)
    user.call(lambda run: _done(run["knobs"].set(gain=2.0)))  # It runs ahead, changes the proposal, and is taken back.
    world.run(2)
    assert max(world.job.ranks[0].asked.values()) == 3
    problems = user.call(lambda run: run.status()).problems
    assert any("proposed two values from one state" in it for it in problems) == bool(drift)
