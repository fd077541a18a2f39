"""No loop of a role spins, and none ends for an error that nobody foresaw."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from unittest.mock import patch

import pytest

from livesteer.agent.reports import Reporter
from livesteer.client.follow import Follower
from livesteer.gateway import status
from livesteer.gateway.recorder import Recorder
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.wire import api
from tests.races.support import outcome
from tests.simulator.loop import Violation
from tests.simulator.seams import watch
from tests.simulator.toy import Toy


async def test_a_subscription_pauses_if_every_poll_is_settled_at_once():
    polls = []

    async def ask(step_min, timeout_s):
        polls.append(step_min)
        assert len(polls) < 10
        if step_min >= 0:
            raise Unavailable("a rank has died")
        return api.Reply(1, 1, 7, 0.0, 0, {"value": None})

    follower = Follower(ask, 1, 5.0)
    await follower.next()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(follower.next(), 0.3)


class SlowToStart(Toy):
    def declare(self):
        self.process.sleep(15 * bool(self.job.resume))
        super().declare()


def test_a_subscription_to_a_dead_run_polls_slowly_and_goes_on_after_a_resume(boot):
    world, steps = boot(toy=SlowToStart), []
    user, counters = world.user("ann").ready(), world.roles["gateway0"].counters

    async def follow():
        async for reply in user.run["row"].subscribe("sum", field="level"):
            steps.append(reply.attempt)

    user.process.create_task(follow())
    world.run(2)
    world.job.kill()
    world.run(5)
    before = counters["queries_answered"]
    world.run(5)
    assert 0 < counters["queries_answered"] - before <= 25
    world.launch(world.job.checkpoints[-1])
    world.until(lambda: steps[-1] == 2, "the subscription has not gone on", 30)


def test_a_link_that_ends_as_soon_as_it_opens_is_not_dialled_flat_out(boot):
    world = boot(nodes=1, stations=1)
    uplink = world.roles["agent0"]._uplink
    dials = uplink.dials
    with patch.object(uplink, "_on_open", lambda link: world.processes["agent0"].call_later(1e-3, link.close)):
        world.processes["agent0"].call_soon(uplink.link.close)
        world.run(2)
    assert 2 < uplink.dials - dials <= 25


def test_an_agents_timer_outlives_an_error(boot):
    world, ticks = boot(nodes=1, stations=1), []
    with patch.object(Reporter, "watch", side_effect=ZeroDivisionError), pytest.raises(Violation):
        world.run(2)
    world.scheduler.failure = None
    with watch(Reporter, "watch", before=lambda *_: ticks.append(1)):
        world.run(2)
    assert ticks


def test_outcomes_are_still_saved_after_an_error_that_nobody_foresaw(boot):
    world = boot(nodes=1, stations=1)
    user = world.user("ann").ready()
    with patch.object(Recorder, "_catch_up", side_effect=ZeroDivisionError), suppress(Violation):
        user.send()
        world.run(1)
    assert "ZeroDivisionError" in str(world.scheduler.failure)
    world.scheduler.failure = None
    assert outcome(world, user.send()).status == "applied"


def test_a_request_is_answered_whatever_goes_wrong_with_it(boot):
    world = boot(nodes=1, stations=1)
    user = world.user("ann").ready()
    with patch.object(status, "describe", side_effect=ZeroDivisionError), patch("livesteer.gateway.gateway.logger"):  # noqa: SIM117
        with pytest.raises(BadRequest, match="ZeroDivisionError"):
            user.call(lambda run: run.status())
