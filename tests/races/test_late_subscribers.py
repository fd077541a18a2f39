"""A subscriber who joins others passes over their turns for one interval, and must not be left behind by that."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer.front.outlet import Outlet
from livesteer.wire import api
from tests.simulator.seams import watch
from tests.support.races.schedules import done
from tests.support.races.subscriptions import LANES


@pytest.mark.parametrize("lane", LANES)
def test_it_gets_the_step_at_which_the_run_pauses_and_keeps_its_interval(boot, lane):
    world = boot(lane=lane)
    first, late = world.user("ann").ready(), world.user("bob").ready()
    request, pushes = api.Subscribe(99, "row", "sum", {"field": "level"}, interval_s=4.0), {}

    def note(outlet, _, update):
        pushes.setdefault(outlet, []).append((world.now, update.shown.step))

    with watch(Outlet, "push", before=note):
        for user in (first, late):
            user.process.call_soon(user.run.session.gateways.link.send, request)
            world.run(1.2)
        done(first, lambda run: run.pause())
        paused_at = first.call(lambda run: run.status()).step
        world.run(7)
        assert [it[-1][1] for it in pushes.values()] == [paused_at] * 2
        done(first, lambda run: run.proceed())
        world.run(15)
    assert [len(it) >= 4 and min(np.diff([at for at, _ in it])) > 3.9 for it in pushes.values()] == [True, True]
