"""Reading the past after the job, with nothing but a gateway up."""

from __future__ import annotations

import pytest

import livesteer
from tests.past.ponds import DEPTH, POND
from tests.past.test_records import do, read, start
from tests.simulator.world import World


@pytest.mark.xfail(strict=True, raises=livesteer.SteeringError, reason="bug 1208: it waits to hear from a station")
def test_orders_are_listed_with_no_station():
    with World(POND) as world:
        do(user := start(world), "record", "quay", *DEPTH)
        world.job.kill()
        for name in world.names:
            world.kill(name)
        world.start("gateway0")
        if read(user).name != "quay":
            pytest.fail("the series is not read")
        assert [it.name for it in user.call(lambda run: run.orders(timeout=5))] == ["quay"]
