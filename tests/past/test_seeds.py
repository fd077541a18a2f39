"""Records and alarms among a trial's random faults. `PAST_SEEDS=300` runs more."""

from __future__ import annotations

import asyncio
import os
from contextlib import suppress
from dataclasses import replace
from random import Random

import pytest

from livesteer import SteeringError
from tests.simulator.trial import Trial, random_shape
from tests.simulator.world import World
from tests.support.past.records import NOTE as ACTION
from tests.support.past.records import PROBE, Diarist, alarms, arm, check_exact, do, level, notes, read


class Recording(Trial):
    _reader = None

    def _kinds(self):
        return [it for it in super()._kinds() if it not in (self._roll_back, self._split_history)]

    def _inject(self, kind):
        world = self.world
        if not self._reader:
            world.until(lambda: world.is_whole() and world.job.step > 8, "no start")
            self._reader, self._every, self._seen = world.user("reader").ready(), self.random.choice((2, 5)), []
            self._first = do(self._reader, "record", "quay", *PROBE).step
            self._sparse = do(self._reader, "record", "sparse", *PROBE, every=self._every).step
            self._limit = world.job.step + self.random.randint(10, 40)
            self._armed = arm(self._reader, self._limit, then=ACTION).step
            self._reader.process.create_task(self._keep_reading())
        super()._inject(kind)
        world.run(self.random.choice((0, 0, 2)))

    async def _keep_reading(self):
        while self._loaded:
            with suppress(SteeringError):
                self._seen.append(await self._reader.run.series("quay"))
            await asyncio.sleep(0.3)

    def _prove_life(self):
        super()._prove_life()
        world, user = self.world, self._reader
        world.until(lambda: notes(world), "the alarm has not acted", 60)
        world.run(5)
        reached, series, [alarm] = world.job.step, read(user), alarms(user)
        assert series.steps[-1] >= reached - 3 - 0.1 / world.shape.step_s
        check_exact(world, series, self._first)
        check_exact(world, read(user, "sparse"), self._sparse, self._every)
        held = set(series.steps.tolist())
        for seen in self._seen:
            later = [job.resume.step if job.resume else -1 for job in world.jobs if job.attempt > seen.attempt]
            assert {it for it in seen.steps.tolist() if it <= min(later, default=it)} <= held
        due = max(self._limit, self._armed)
        assert alarm.value == level(world, alarm.step) and due <= alarm.step <= due + alarm.steps_missed
        assert len(notes(world)) == 1 and notes(world)[0] > alarm.step
        has_hurt_nodes = any("agent" in it.partition("*")[2] for it in world.story if "kill" in it or "freeze" in it)
        assert has_hurt_nodes or len(world.jobs) > 1 or not (series.gaps or alarm.steps_missed)


@pytest.mark.parametrize("seed", range(int(os.environ.get("PAST_SEEDS", "16"))))
def test_records_and_alarms_keep_their_promises_through_random_faults(seed):
    random = Random(seed)
    with World(replace(random_shape(random), lane=random.choice(("", "boundary")), toy=Diarist), seed) as world:
        try:
            Recording(world, random).run()
        finally:
            print(world.shape, *[it for it in world.story if " * " in it], sep="\n")
