"""The budget among real roles, with solvers that call the library in unusual ways."""

from __future__ import annotations

from collections import defaultdict

import pytest

from tests.races.support import answered, outcome
from tests.simulator.toy import PATCHES, Knobbed, Toy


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


def test_commands_that_wait_for_credit_do_not_make_the_solver_bind_its_arrays(boot):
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
        user.send()
    world.until(lambda: looks[-1][1] >= 50, "commands are not applied", 60)
    waiting = [looking for looking, index in looks if 0 < index < 50]
    assert len(waiting) > 200 and sum(waiting) < len(waiting) / 2


def test_a_flood_on_shared_cores_rests_in_some_steps_and_every_answer_is_whole(boot):
    world = boot(shared_cores=True, cpu_s=6e-5)
    user, rests = world.user("ann").ready(), set()
    for _ in range(1500):
        user.ask("sum", len(user.asked) % 6, 7 + len(user.asked) % 5)
        world.run(0.004)
        budgets = [rank.steering._costs.budget for rank in world.job.ranks]
        if len({budget.now_s for budget in budgets}) == 1:
            rests.add(frozenset(budget.queries.price.resting for budget in budgets))
    world.until(lambda: all(asked.finished for asked in user.asked), "queries have not ended", 30)
    assert rests == {frozenset([True]), frozenset([False])}
    replies = [asked.reply for asked in user.asked if asked.reply]
    assert len(replies) > 100 and all(reply.complete for reply in replies)
