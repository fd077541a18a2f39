"""What a gateway that has just started lists as still acting."""

import pytest

from tests.support import unmet
from tests.support.races.history import Plant
from tests.support.races.schedules import done, run_to


@pytest.mark.parametrize("lasts_s", [1, 1e5])
def test_a_forcing_is_listed_only_while_its_series_lasts(boot, lasts_s):
    world = boot(toy=Plant, gateways=3)
    user = world.user("ann", (0,)).ready()
    end = world.job.step / Plant.clock + 1 + lasts_s
    forcing = done(user, lambda run: run.follow("inlet", "flow", [0, end], [0, 3]))
    run_to(world, forcing.step + 60)
    thaws = [world.freeze(f"station{number}") for number in range(2)]
    world.kill("gateway0")
    world.start("gateway0")
    listing = user.process.create_task(user.run.active())
    world.run(0.5)
    for thaw in thaws:
        thaw()
    world.until(listing.done, "the list has not come")
    assert [it.index for it in listing.result()] == ([forcing.index] if lasts_s > 1 else [])


@unmet("bug 2101: the log has only the model time of its last command")
def test_nor_is_a_finished_one_listed_when_no_node_is_left(boot):
    world = boot(toy=Plant)
    end = world.job.step / Plant.clock + 2
    forcing = done(user := world.user("ann").ready(), lambda run: run.follow("inlet", "flow", [0, end], [0, 3]))
    run_to(world, forcing.step + 60)
    world.job.kill()
    for name in world.names:
        world.kill(name)
    world.start("gateway0")
    world.run(5)
    assert not user.call(lambda run: run.active())
