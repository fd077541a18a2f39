"""No loop of a role spins, and none ends for an error that nobody foresaw."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from unittest.mock import patch

import pytest

import livesteer.aio
from livesteer.agent.reports import Reporter
from livesteer.gateway import status
from livesteer.gateway.recorder import Recorder
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.wire import api
from tests.front.fake import serving
from tests.races.support import outcome
from tests.simulator.loop import Violation
from tests.simulator.seams import watch
from tests.simulator.toy import Toy


async def test_a_subscription_pauses_if_every_query_for_it_is_settled_at_once(tmp_path):
    def refuse(request, respond):
        if waits := getattr(request, "step_min", -1) >= 0:
            respond(api.Failure.of(request.id, Unavailable("a rank has died")))
        return waits

    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token) as run:
        served.gateway.intercept = refuse
        updates = run["water"].subscribe("echo")
        await anext(updates)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(updates), 0.3)
        assert served.gateway.counters["Query"] < 10


class SlowToStart(Toy):
    def declare(self):
        self.process.sleep(15 * bool(self.job.resume))
        super().declare()


def test_a_subscription_to_a_dead_run_asks_nothing_and_goes_on_after_a_resume(boot):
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
    assert counters["queries_answered"] == before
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
