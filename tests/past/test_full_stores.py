"""A store that is full drops no step that an alarm has yet to be tested on."""

from __future__ import annotations

from dataclasses import replace

import pytest

from tests.past.ponds import DEPTH, POND, SHUT, pour
from tests.simulator.world import World
from tests.support.past.records import alarms, do, outage, read, start


@pytest.mark.parametrize("store_bytes", [2_000, 6_000])
def test_an_alarm_fires_at_its_step_though_the_backlog_of_an_outage_is_larger_than_the_store(store_bytes):
    with World(replace(POND, delay_s=0.02)) as world:
        world.cluster.store_bytes = store_bytes
        user = start(world)
        do(user, "record", "quay", *DEPTH)
        do(user, "alarm", "high", *DEPTH, above=400, then=SHUT)
        opened = pour(user, inflow=1).step
        outage(world, ["gateway0"], 40)
        world.run(5)
        [alarm] = alarms(user)
        assert (alarm.step, alarm.steps_missed) == (opened + 401, 0)
        assert read(user).steps[0] > opened + 401
