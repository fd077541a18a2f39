"""Random faults while views stand on the nodes. Every update is checked as a query's reply is."""

import os
from dataclasses import replace
from random import Random

import pytest

from tests.simulator.toy import InPlace, Lazy, Toy
from tests.simulator.trial import HEALED_S, Trial, random_shape
from tests.simulator.world import World

SEEDS = range(int(os.environ.get("WATCHED_SEEDS", "24")))


class WatchedTrial(Trial):
    _watches = ()

    def _kinds(self):
        return [it for it in super()._kinds() if it not in (self._roll_back, self._split_history)]

    def _inject(self, kind):
        world, pick = self.world, self.random.choice
        if not self.faults:
            world.until(lambda: world.is_whole() and all(it.run and it.run.known for it in world.users), "no start")
            views = [("sum",), ("sum", 2, 7), ("probe", 3, 4), ("census",)]
            self._watches = [it.watch(*pick(views), every=pick((1, 1, 2, 5))) for it in world.users * 2]
            self._watcher = world.user("watcher").ready()
            self._watches.append(self._watcher.watch("sum"))
            world.run(3)
        super()._inject(kind)
        world.run(self.random.choice((0, 0, 2)))

    def _prove_life(self):
        since = self.world.now

        def is_updated():
            return any(it.began > since and it.reply.complete for it in self._watcher.asked[-3:])

        if self._watches:
            self._until(is_updated, "a subscription has not gone on", since + HEALED_S)
        for watch in self._watches:
            watch.cancel()
        self._watches = ()
        super()._prove_life()


@pytest.mark.parametrize("seed", SEEDS)
def test_subscriptions_keep_every_promise_through_random_faults(seed):
    random = Random(seed)
    lane, toy = random.choice(("", "boundary", "boundary", "both")), random.choice((Toy, Lazy, InPlace))
    with World(replace(random_shape(random), lane=lane, toy=toy), seed) as world:
        try:
            WatchedTrial(world, random, Random(-seed)).run()
        finally:
            print(world.shape, *world.story[-100:], sep="\n")
