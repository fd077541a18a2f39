"""A hung run has a step that can be read whole, and status names who holds it up."""

from __future__ import annotations

import pytest

from tests.support.races.hung_runs import Migrating, Plate, Private, assert_readable, start


class Managed(Plate):
    def shares(self):
        return self.rank > 0


def hang(world, after=1):
    world.job.ranks[1].hangs_at = world.job.step + after
    world.run(4 + (after + 70) * world.shape.step_s)  # with no reduction, the other rank goes on until a ballot ends


@pytest.mark.parametrize("stations", [0, 1])
@pytest.mark.parametrize("toy", [Plate, Managed, Migrating, Private])
@pytest.mark.parametrize("reduces", [True, False])
def test_whatever_the_solvers_arrays_and_whenever_it_hangs(boot, toy, reduces, stations):
    world, user = start(boot, toy=toy, reduces=reduces, stations=stations)
    for after in range(3, 12):
        hang(world, after)
        assert_readable(user)
        assert user.call(lambda run: run.status()).holding_up == ["node1"]
        world.job.ranks[1].hangs_at = -1
        world.run(1)


def test_after_an_agent_has_been_paused(boot):
    world, user = start(boot, toy=Plate)
    for _ in range(3):
        thaw = world.freeze("agent0")
        world.run(8.3)
        hang(world)
        thaw()
        world.run(3)
        assert_readable(user)
        world.job.ranks[1].hangs_at = -1


@pytest.mark.parametrize("toy", [Plate, Private])
@pytest.mark.parametrize("reduces", [True, False])
def test_after_all_of_steering_has_restarted(boot, toy, reduces):
    world, user = start(boot, toy=toy, reduces=reduces)
    hang(world, 7)
    for name in world.names:
        world.kill(name)
    for name in world.names:
        world.start(name)
    world.run(5)
    assert_readable(user)
