"""A lone gateway restarts while its stations are waiting for the next entry, and no agent has cause to ask again."""

from __future__ import annotations

from unittest.mock import Mock

import pytest

from livesteer.model.entries import Entry
from livesteer.station.feed import Feed
from livesteer.wire import tree
from tests.races.support import outcome
from tests.simulator.checks import Violation


@pytest.fixture
def restart_and_steer(boot):
    world = boot(gateways=1)
    user = world.user("ann").ready()
    outcome(world, user.send())

    def act() -> str:
        world.kill("gateway0")
        world.start("gateway0")
        return outcome(world, user.send()).status

    return act


def test_a_station_asks_a_new_gateway_for_what_its_agents_want(restart_and_steer):
    assert restart_and_steer() == "applied"


def test_a_station_that_forgets_to_is_caught(restart_and_steer, monkeypatch):
    monkeypatch.setattr(Feed, "add_source", lambda it, gateway: it._asked.update({gateway: set()}))
    with pytest.raises(Violation, match=r"stuck: command \d+ has no outcome"):
        restart_and_steer()


@pytest.mark.parametrize(("count", "ahead"), [(4, 0), (8, 1)])
def test_in_a_large_cell_each_agent_in_turn_gets_an_entry_ahead_of_the_step_batcher(count, ahead):
    feed, gateway, agents = Feed(along := Mock()), Mock(), [Mock() for _ in range(count)]
    feed.add_source(gateway)
    for agent in agents:
        feed.want(agent, 0)
    for after in range(count):
        feed.take(gateway, tree.Entries(after, [Entry(after + 1, b"", b"")], False))
    assert [it.send.call_count for it in agents] == [ahead] * count
    assert along.call_count == count * (count - ahead)
