"""A subscription that the budget holds back says so, and goes on afterwards."""

from __future__ import annotations

import pytest

from livesteer import Overloaded
from livesteer.budget.scheduler import Scheduler
from livesteer.front import outlet
from tests.support.races.subscriptions import LANES, watching


@pytest.fixture
def warnings(monkeypatch):
    said = []
    monkeypatch.setattr("livesteer.client.follow.logger.warning", lambda text, *args: said.append(text % args))
    return said


@pytest.fixture
def broke(monkeypatch):
    """No request has room while this list has something in it."""
    broke, has_room = [], Scheduler.has_room
    monkeypatch.setattr(Scheduler, "has_room", lambda *args, **more: not broke and has_room(*args, **more))
    return broke


@pytest.mark.parametrize("lane", LANES)
def test_each_long_hold_is_logged_once_and_a_short_one_is_not(boot, broke, warnings, lane):
    world = boot(lane=lane)
    replies = watching(world.user("ann").ready(), timeout=3)
    for hold_s, count in ((1, 0), (12, 1), (6, 2)):
        world.run(3)
        broke.append(True)
        world.run(hold_s)
        assert len(warnings) == count
        broke.clear()
        world.run(3)
        assert replies[-1].step > world.job.step - 5
    assert "row.sum is held back: more is being asked" in warnings[0]


def test_a_first_update_waits_out_a_short_hold_and_raises_overloaded_after_a_long_one(boot, broke):
    world = boot()
    user = world.user("ann").ready()
    broke.append(True)
    with pytest.raises(Overloaded):
        user.call(lambda run: anext(run["row"].subscribe("sum", field="level", timeout=3)))
    world.scheduler.later(1, broke.clear)
    assert user.call(lambda run: anext(run["row"].subscribe("sum", field="level", timeout=3))).complete


def test_a_hold_for_want_of_the_gateways_memory_is_logged_too(boot, monkeypatch, warnings):
    world = boot()
    replies = watching(world.user("ann").ready(), timeout=3)
    world.run(2)
    with monkeypatch.context() as patch:
        (topic,) = world.roles["gateway0"].subscriptions.topics.values()
        patch.setattr(topic.subscribers[0].sink._memory, "plenty", 1 << 40)
        patch.setattr(outlet, "UNCOUNTED_BYTES", 0)
        patch.setattr(outlet, "_FOR_QUERIES", 2)
        world.run(5)
    assert len(warnings) == 1 and outlet.NO_ROOM in warnings[0]
    world.run(2)
    assert replies[-1].step > world.job.step - 5
