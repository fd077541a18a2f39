"""A rank dies between applying a command and saying so, while other nodes' replies show the command."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer import Field
from tests.races.support import restart_ranks
from tests.simulator.toy import Toy


class Mortal(Toy):
    """Each rank has one patch of mud. In the first attempt, the victim never publishes a step that has a command."""

    victim = 0

    def declare(self):
        super().declare()
        mud = self.steering.mesh("mud", domain=(0, 0, 8, 2), cells=(8, 2), fields={"depth": Field("m", writable=True)})
        mud.set_layout(0, (2 * self.rank, 0), (2 * self.rank + 2, 2))
        self.depth = np.zeros((2, 2))
        mud["depth"] = lambda: self.depth

    def _show(self):
        if self.steering.index == 2 and self.rank == self.victim and self.job.attempt == 1:
            self.phase = "dying"
            self.process.sleep(1000)
        super()._show()


def add(user, rank=None):
    region = None if rank is None else (2 * rank, 0, 2 * rank + 2, 2)
    return user.call(lambda run: run["mud"].add("depth", 1.0, region=region))


@pytest.mark.parametrize("is_lost", [False, True], ids=["alone", "with the node that showed it"])
@pytest.mark.parametrize(("victim", "witness", "gateways", "stations"), [(0, 3, 1, 1), (3, 0, 3, 2), (1, 2, 1, 0)])
def test_the_command_keeps_its_step(boot, monkeypatch, victim, witness, gateways, stations, is_lost):
    monkeypatch.setattr(Mortal, "victim", victim)
    world = boot(toy=Mortal, gateways=gateways, stations=stations, like_mpi=True)
    user, ranks = world.user("ann").ready(), world.job.ranks
    first = add(user)
    user.call(lambda _: first.wait())
    ticket = add(user, victim)  # By the others' receipts alone, it has missed.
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
    assert [it.depth.max() for it in world.job.ranks] == [1 + (rank == victim) for rank in range(4)]

    restart_ranks(world)
    world.until(lambda: world.job.step > shown + 5, "the run has not caught up again")
    assert user.call(lambda run: run.history())[1].outcome.step == shown
