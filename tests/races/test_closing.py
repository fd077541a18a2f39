"""How long `close()` waits for a gateway, and what it applies without one."""

from __future__ import annotations

import asyncio
from unittest.mock import patch

import pytest

from livesteer.log import CommandLog
from livesteer.rank.log.log_client import CLOSE_S
from tests.races.support import acked, outcome
from tests.simulator.checks import history
from tests.support.races.resumes import Lingering, close_with


def test_closing_waits_for_a_gateway_that_is_starting_again(boot):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()

    def send():
        for number in range(2):
            world.cut("gateway0", f"station{number}", one_way=True)
        sent = acked(world, user.send())
        world.kill("gateway0")
        world.scheduler.later(CLOSE_S - 2, lambda: world.start("gateway0"))
        return sent

    sent, before, _ = close_with(world, send)
    assert [it.step for it in history(world.job)] == [outcome(world, sent).step] == [before.step]


@pytest.mark.parametrize("trouble", ["dead", "frozen", "its disk hangs"])
def test_closing_gives_up_in_time_and_applies_what_has_reached_any_node(boot, trouble):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()
    world.kill("agent1")

    def send():
        sent = acked(world, user.send())
        world.run(0.2)
        if trouble != "its disk hangs":
            (world.kill if trouble == "dead" else world.freeze)("gateway0")
        return sent

    with patch.object(CommandLog, "seal", lambda *_: asyncio.sleep(100)):
        sent, before, _ = close_with(world, send)
    assert all(CLOSE_S - 0.1 < rank.closing_s < CLOSE_S + 0.2 for rank in world.job.ranks)
    assert all([it.step for it in rank.applied] == [before.step] for rank in world.job.ranks)
    if trouble != "dead":
        world.kill("gateway0")
    world.start("gateway0")
    assert outcome(world, sent).step == before.step


@pytest.mark.parametrize("odd", range(5))
@pytest.mark.parametrize("trouble", ["the others are frozen", "its disk hangs"])
def test_closing_gets_to_a_gateway_that_works(boot, trouble, odd):
    world, seal = boot(toy=Lingering, gateways=5), CommandLog.seal
    hung = world.roles[f"gateway{odd}"].log if trouble == "its disk hangs" else None
    user = world.user("ann", gateways=(odd,)).ready()

    def send():
        for number in range(2):
            world.cut(f"station{number}")
        for number in () if hung else {*range(5)} - {odd}:
            world.freeze(f"gateway{number}")
        return acked(world, user.send())

    with patch.object(CommandLog, "seal", lambda log, *args: asyncio.sleep(100) if log is hung else seal(log, *args)):
        sent, before, _ = close_with(world, send)
    assert [it.step for it in history(world.job)] == [outcome(world, sent).step] == [before.step]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 30: no closing can apply a command that has reached no node"
)
def test_a_command_that_only_an_absent_gateway_knows_applies_at_the_end(boot):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()

    def send():
        for number in range(2):
            world.cut("gateway0", f"station{number}", one_way=True)
        acked(world, user.send())
        world.kill("gateway0")

    close_with(world, send)
    assert history(world.job)
