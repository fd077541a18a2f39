"""The budget among real roles, with solvers that call the library in unusual ways."""

from __future__ import annotations

from collections import defaultdict

import numpy as np
import pytest

import livesteer
from tests.races.support import answered, outcome
from tests.simulator.toy import PATCHES, Knobbed, Toy
from tests.support import unmet
from tests.support.races.accounts import Binding, allowance_of, share_of_binding


def test_looking_is_alike_on_all_ranks_and_nothing_is_used_without_it(boot):
    seen = defaultdict(set)

    class Lazy(Toy):
        def between_steps(self):
            self.looking, self.handled = self.steering.looking, len(self.applied)
            seen[self.step].add(self.looking)

        def _show(self):
            assert self.looking or self.phase == "closing" or len(self.applied) == self.handled
            if self.looking or self.phase == "closing":
                super()._show()

    world = boot(toy=Lazy, step_s=0.004)
    user = world.user("ann").ready()
    world.kill("agent1")  # so that ranks hold entries at different steps
    for _ in range(10):
        outcome(world, user.send())
        world.run(0.1)
    world.start("agent1")
    assert answered(world, user.ask()).reply.complete
    assert all(len(answers) == 1 for answers in seen.values())
    assert sum(answers == {False} for answers in seen.values()) > len(seen) / 2


def test_many_trial_steps_count_as_one_step(boot):
    class Rejecting(Toy):
        def _advance(self):
            for _ in range(9):
                self.process.sleep(self.shape.step_s)
                self.steering.agree(0.0)
            super()._advance()

    world = boot(toy=Rejecting, step_s=0.05, unevenness=0)
    user = world.user("ann").ready()
    world.run(10)
    assert user.call(lambda run: run.status()).step_s == pytest.approx(0.5, rel=0.1)


def test_commands_that_wait_for_credit_are_charged_nothing_meanwhile(boot):
    world = boot(toy=Knobbed, step_s=0.001, cpu_s=3e-5, nodes=1, ranks=1, stations=1)
    user, began = world.user("ann").ready(), world.now
    tickets = [user.call(lambda run, number=number: run["knobs"].set(gain=number)) for number in range(50)]
    assert user.call(lambda run: tickets[-1].wait(5)).status == "applied"
    assert world.now - began < 2


def test_commands_that_wait_for_credit_cause_no_binding_of_arrays(boot):
    looks = []

    class Costly(Toy):
        def between_steps(self):
            looks.append((self.steering.looking, self.steering.index))

        def _stir(self, target, number: int, first: int = 0, end: int = PATCHES):
            self.process.cpu_s += 2e-3
            return super()._stir(target, number, first, end)

    world = boot(toy=Costly, step_s=0.004, nodes=1, ranks=1, stations=1)
    user = world.user("ann").ready()
    for _ in range(50):
        outcome(world, user.send())
    waiting = [looking for looking, index in looks if 0 < index < 50]
    assert len(waiting) > 100 and sum(waiting) < len(waiting) / 2


def test_under_load_on_shared_cores_the_ranks_allowances_stay_equal_and_every_answer_is_whole(boot):
    world = boot(shared_cores=True, cpu_s=6e-5)
    user, balances = world.user("ann").ready(), set()
    for _ in range(1500):
        user.ask("sum", len(user.asked) % 6, 7 + len(user.asked) % 5)
        world.run(0.004)
        balances.update(allowance_of(rank) for rank in world.job.ranks)
    world.until(lambda: all(asked.finished for asked in user.asked), "queries have not ended", 30)
    assert len({it.period for it in balances}) == len(balances) > 10
    replies = [asked.reply for asked in user.asked if asked.reply]
    assert len(replies) > 100 and all(reply.complete for reply in replies)


class Reacting(Toy):
    """Between `apply` and `publish` it always does some work, and more after a command."""

    usual_s, extra_s, _reacted = 0.004, 0.006, 0

    def declare(self):
        super().declare()
        self.steering.parameters("knobs", effects=("dt",), gain=livesteer.Param(1.0))

    def _show(self):
        self.process.sleep(self.usual_s + self.extra_s * (self.steering.index > self._reacted))
        self._reacted = self.steering.index
        super()._show()


def turn_knob(world, user, seconds):
    """A hundred times a second. Returns the time that a step took meanwhile, and the last command's wait."""
    world.run(1)
    began, first = world.now, world.job.step
    while world.now < began + seconds:
        ticket = user.call(lambda run: run["knobs"].set(gain=world.now))
        world.run(0.01)
    step_s, ended = (world.now - began) / (world.job.step - first), world.now
    assert user.call(lambda run: ticket.wait(30)).status == "applied"
    return step_s, world.now - ended


def test_what_a_solver_does_about_effects_is_held_to_the_budget_and_shared_by_many_commands(boot):
    world = boot(toy=Reacting, step_s=0.026, unevenness=0, collective_s=0.0, checkpoint_every=10**6)
    step_s, wait_s = turn_knob(world, world.user("ann").ready(), 8)
    assert step_s < 1.05 * 0.03 and wait_s < 1


def test_what_a_solver_always_does_before_publishing_is_not_charged_to_commands(boot):
    class Busy(Reacting):
        usual_s, extra_s = 0.02, 0.0

    world = boot(toy=Busy, step_s=0.01, unevenness=0, collective_s=0.0, checkpoint_every=10**6)
    assert turn_knob(world, world.user("ann").ready(), 3)[1] < 0.12


@pytest.mark.parametrize("waits", [False, True])
def test_a_very_costly_effect_does_not_hold_the_next_command_up_but_cannot_be_had_again_and_again(boot, waits):
    class Remeshing(Reacting):
        extra_s = float(waits)

        def _show(self):
            self.process.cpu_s += self.steering.index > self._reacted and not waits
            super()._show()

    world = boot(toy=Remeshing, step_s=0.026, checkpoint_every=10**6)
    user = world.user("ann").ready()
    for gain in range(2):
        ticket = user.call(lambda run, gain=gain: run["knobs"].set(gain=gain))
        assert user.call(lambda run, ticket=ticket: ticket.wait(3)).status == "applied"
    world.run(1)
    with pytest.raises(livesteer.Overloaded, match="budget"):
        user.call(lambda run: run["knobs"].set(gain=2))
    assert answered(world, user.ask("sum")).reply.complete


def test_a_raised_budget_holds_while_an_agent_is_lost(boot):
    world = boot()
    user = world.owner()
    for budget in (0.001, 0.2, 0.01):
        user.call(lambda run, budget=budget: run.set_budget(budget))
        world.run(2)
        assert {allowance_of(rank).budget for rank in world.job.ranks} == {budget}
        if "agent1" in world.roles:
            world.kill("agent1")
    world.start("agent1")


@pytest.mark.parametrize("least", [0.019, pytest.param(0.02, marks=unmet("bug 1522: the looks get 1.975%"))])
def test_binding_for_the_sake_of_queries_is_held_to_the_budget(boot, least):
    world = boot(toy=Binding, step_s=0.025, nodes=1, ranks=1, stations=1)
    user, replies = world.user("ann").ready(), []

    async def ask():
        while True:
            replies.append(await user.run["knobs"].query("values"))

    user.process.create_task(ask())
    world.run(5)
    assert least < share_of_binding(world, 20) < 0.05 and len(replies) > 100


class Describing(Toy):
    """It always works between `agree` and `apply`, and for 10 ms more if the library is looking."""

    described = 0

    def between_steps(self):
        is_looking = self.steering.looking
        self.process.cpu_s += 0.002 + 0.01 * is_looking
        self.described += is_looking


def test_the_solvers_own_work_while_looking_is_charged_and_held_to_the_budget(boot):
    world = boot(toy=Describing, step_s=0.025, nodes=1, ranks=1, stations=1)
    user, rank = world.user("ann").ready(), world.job.ranks[0]

    async def ask():
        while True:
            await user.run["row"].sum("level")

    user.process.create_task(ask())
    world.run(8)
    described, shown = rank.described, []
    for _ in range(20):
        world.run(1)
        shown.append(allowance_of(rank).share)
    share = 0.01 * (rank.described - described) / 20
    assert 0.01 < share < 0.05
    assert np.mean(shown) == pytest.approx(share, abs=0.01)


def test_binding_that_no_request_causes_shows_as_upkeep(boot):
    world = boot(toy=type("Eager", (Binding,), {"eager": True}), step_s=0.025, nodes=1, ranks=1, stations=1)
    share = share_of_binding(world, 20)
    status = world.user("ann").call(lambda run: run.status())
    assert status.shares["upkeep"] == pytest.approx(share / (1 - share), rel=0.1) and "fewer steps" in status.advice


ANY_STEP = unmet("bugs 157 and 265: the next step may be any, so the solver must bind")


@pytest.mark.parametrize(
    "action",
    [("knobs", "set", {"gain": 2}), pytest.param(("row", "add", {"field": "level", "value": 0}), marks=ANY_STEP)],
)
def test_a_distant_schedule_causes_no_binding(boot, action):
    world = boot(toy=Binding, step_s=0.025, nodes=1, ranks=1, stations=1)
    world.user("ann").call(lambda run: run.schedule(*action, at_step=10**9))
    world.run(5)
    assert share_of_binding(world, 10) < 0.05


def test_binding_for_a_distant_schedule_shows_in_status_and_requests_are_still_served(boot):
    """The next step may be any, so the solver is told to bind at each."""
    world = boot(toy=Binding, step_s=0.025, nodes=1, ranks=1, stations=1)
    user = world.user("ann").ready()
    user.call(lambda run: run.schedule("row", "add", {"field": "level", "value": 0}, at_step=10**9))
    world.run(10)
    assert user.call(lambda run: run.status()).overhead > 0.15
    for _ in range(10):
        sent = user.send()
        assert outcome(world, sent).status == "applied" and sent.confirmed_at - sent.began < 0.3
        assert answered(world, user.ask("sum")).reply.complete
