"""The helpers that tests/races/test_expensive_commands.py shares with other tests."""

from __future__ import annotations

import asyncio
from collections import Counter
from functools import partial

import livesteer
from livesteer.front import tokens
from tests.simulator.toy import Toy

SMALL = {"nodes": 2, "ranks": 2, "stations": 1, "step_s": 0.025, "unevenness": 0, "checkpoint_every": 10**6}


class Toiling(Toy):
    """Each of its commands takes `cost_s` in another way. `spent` has the seconds, by step."""

    cost_s, declared_s = 0.015, 0.01

    def declare(self):
        super().declare()
        self.spent, self.effects, self.pauses, apply = Counter(), frozenset(), [], self.steering.apply
        knobs = self.steering.parameters("knobs", gain=livesteer.Param(1.0))
        command = partial(knobs.command, cost_s=self.declared_s)
        command(lambda target: self._spend(computing=True), name="compute")
        command(lambda target: self._spend(computing=False), name="wait")
        command(self._sweep, name="sweep")
        for name in ("react", "respond", "respond_on_one", "redo"):
            command(lambda target: None, name=name, effects=(name,))
        self.steering.react("react", lambda: self._spend(computing=True))
        self.steering.apply = lambda step, **last: setattr(self, "effects", apply(step, step / 10, **last))

    def _sweep(self, target, times: int):
        for _ in range(times):
            self._spend(computing=True)

    def _spend(self, computing):
        self.spent[self.step] += self.cost_s
        if computing:
            self.process.cpu_s += self.cost_s
        else:
            self.process.sleep(self.cost_s)

    def _show(self):
        effects, self.effects = self.effects, frozenset()
        if "respond" in effects or ("respond_on_one" in effects and self.rank):
            self._spend(computing=True)
        if "redo" in effects:
            self.process.sleep(self.pauses.pop() if self.pauses else 0.0)
        super()._show()


def other_user(world, name):
    return world.user(name, token=tokens.issue(world.folder, name, can_steer=True)).ready()


def applied(user, name, timeout_s=10.0, **args):
    async def send(run):
        return await (await run["knobs"].command(name, timeout=timeout_s, **args)).wait(10)

    return user.call(send).status == "applied"


def time_as_cheap(world, user, name, **args):
    """Have the command timed while it takes next to nothing, so that its schedules are accepted."""
    for rank in world.job.ranks:
        rank.cost_s = 1e-5
    assert applied(user, name, **args)
    for rank in world.job.ranks:
        del rank.cost_s
        rank.spent.clear()


def schedule(user, name, steps, **args):
    """Returns the outcomes."""

    async def send(run):
        tickets = await asyncio.gather(*[run.schedule("knobs", name, args, at_step=it, timeout=30) for it in steps])
        return [await it.wait() for it in tickets]

    return user.call(send)
