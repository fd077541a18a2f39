"""The helpers that tests/past/test_records.py shares with other tests."""

from __future__ import annotations

from dataclasses import replace

import livesteer
from tests.simulator.toy import MODULUS, Lazy, shown, stirred
from tests.simulator.world import Shape

PROBE = ("row", "probe", {"field": "level", "at": (3.5, 0.5)})
NOTE = [("diary", "note", {})]


class Diarist(Lazy):
    """It fills its arrays only if the library is looking, and notes the step of each action."""

    def declare(self):
        super().declare()
        self.diary = self.steering.parameters("diary", notes=livesteer.Param(""), gain=livesteer.Param(1.5))
        self.diary.view("gain", f"{__name__}:Gain")

        @self.diary.command
        def note(target):
            target["notes"] += f"{self.steering.step} "


class Gain(livesteer.View):
    def evaluate(self, pieces, args):
        return pieces.values["gain"]

    def merge(self, partials, args):
        return max(partials)


SHAPE = Shape(toy=Diarist)
THREE = replace(SHAPE, gateways=3)


def level(world, step, patch=3):
    state = patch
    for it in world.job.ranks[0].applied:
        state = stirred(state, it.number) if it.step <= step and it.first <= patch < it.end else state
    return shown(state, step)


def do(user, method, *args, **named):
    async def act(run):
        return await (await getattr(run, method)(*args, **named)).wait(20)

    outcome = user.call(act)
    assert outcome.status == "applied", outcome
    return outcome


def start(world):
    world.boot()
    world.run(1)
    return world.user("ada").ready()


def read(user, name="quay", **named):
    return user.call(lambda run: run.series(name, **named))


def check_exact(world, series, first, every=1):
    """Each due step up to the last is either there, with the right value, or in a gap that names due steps."""
    lacking = [step for low, high in series.gaps for step in range(low, high + 1, every)]
    steps = sorted([*series.steps.tolist(), *lacking])
    assert steps == list(range(first, steps[-1] + 1, every))
    assert {high for _, high in series.gaps} <= set(lacking)
    assert series.values.tolist() == [level(world, step) for step in series.steps.tolist()]
    assert series.times.tolist() == [step / 10 for step in series.steps.tolist()]


def arm(user, step, name="wet", **named):
    return do(user, "alarm", name, *PROBE, above=step * MODULUS - 0.5, **named)


def alarms(user):
    return user.call(lambda run: run.alarms())


def notes(world):
    return list(map(int, world.job.ranks[0].diary["notes"].split()))


def outage(world, names, seconds):
    for name in names:
        world.kill(name)
    world.run(seconds)
    for name in names:
        world.start(name)
    world.until(world.is_whole, "no recovery")
    world.run(3)


def stop(world, name):
    closing = world.processes[name].create_task(world.roles[name].close())
    world.until(closing.done, "the agent has not closed")
    closing.result()
    world.kill(name)
