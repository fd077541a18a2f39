"""A solver may work its diagnostics out in the function that proposes, however often that is called."""

from __future__ import annotations

import numpy as np
import pytest

from tests.races.test_end_step import Basin, _done, basin, check_same_states  # noqa: F401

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
