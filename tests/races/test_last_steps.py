"""A rank dies between applying a command and saying so, while other nodes' replies show the command."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer import Field
from tests.races.support import restart_ranks
from tests.simulator.toy import Toy


class Mortal(Toy):
    """Each rank has one patch of mud. In the first attempt, the victim never publishes a step that has a command."""

    victim, fatal_index = 0, 2

    def declare(self):
        super().declare()
        mud = self.steering.mesh("mud", domain=(0, 0, 8, 2), cells=(8, 2), fields={"depth": Field("m", writable=True)})
        mud.set_layout(0, (2 * self.rank, 0), (2 * self.rank + 2, 2))
        self.depth = np.zeros((2, 2))
        mud["depth"] = lambda: self.depth

    def _show(self):
        if self.steering.index == self.fatal_index and self.rank == self.victim and self.job.attempt == 1:
            self.phase = "dying"
            self.process.sleep(1000)
        super()._show()


def add(user, rank=None, value=1.0):
    region = None if rank is None else (2 * rank, 0, 2 * rank + 2, 2)
    return user.call(lambda run: run["mud"].add("depth", value, region=region))


@pytest.mark.parametrize("is_lost", [False, True], ids=["alone", "with the node that showed it"])
@pytest.mark.parametrize("is_second", [False, True], ids=["decided", "undecided"])
@pytest.mark.parametrize(("victim", "witness", "gateways", "stations"), [(0, 3, 1, 1), (3, 0, 3, 2), (1, 2, 1, 0)])
def test_the_command_keeps_its_step(boot, monkeypatch, victim, witness, gateways, stations, is_second, is_lost):
    """Ranks vote on a batch's first write to a field, and not on its second."""
    monkeypatch.setattr(Mortal, "victim", victim)
    monkeypatch.setattr(Mortal, "fatal_index", 2 + is_second)
    world = boot(toy=Mortal, gateways=gateways, stations=stations, like_mpi=True)
    user, ranks = world.user("ann").ready(), world.job.ranks
    first = add(user, value=0.5 if is_second else 1.0)
    user.call(lambda _: first.wait())
    if is_second:
        thaw = world.freeze("rank0")
        first = add(user, value=0.5)
    ticket = add(user, victim)  # By the others' receipts alone, it has missed.
    if is_second:
        world.run(0.1)
        thaw()
    world.until(lambda: ranks[victim].phase == "dying", "the command has not applied")
    ranks[victim].process.kill()
    world.run(0.3)
    shown = ranks[victim].step
    if is_lost:
        world.kill(f"agent{world.cluster.nodes.index(world.job.nodes[witness])}")
    world.job.kill()
    world.launch()
    world.until(lambda: world.job.step > shown + 5, "the run has not caught up")
    told = user.call(lambda _: ticket.wait())
    assert (told.step, told.status) == (shown, "applied")
    assert (user.call(lambda _: first.wait()).step == shown) == is_second
    assert [it.depth.max() for it in world.job.ranks] == [1 + (rank == victim) for rank in range(4)]

    restart_ranks(world)
    world.until(lambda: world.job.step > shown + 5, "the run has not caught up again")
    assert user.call(lambda run: run.history())[-1].outcome.step == shown
