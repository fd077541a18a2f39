"""A client that ignores refusals doesn't pass its flood on to the gateway."""

from __future__ import annotations

import asyncio
from unittest.mock import patch

import pytest

import livesteer.aio
from livesteer import Overloaded
from livesteer.client.session import HOLD_S_MAX
from livesteer.wire import api
from tests.front.fake import serving


def refuse_queries(gateway, retry_after_s: float) -> None:
    def intercept(request, respond):
        if taken := isinstance(request, api.Query):
            respond(api.Failure.of(request.id, Overloaded("busy", retry_after_s)))
        return taken

    gateway.intercept = intercept


async def test_a_flood_is_refused_in_the_client_while_commands_pass_and_service_comes_back(tmp_path):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=30) as run:
        refuse_queries(served.gateway, 60.0)
        loop = asyncio.get_running_loop()
        # The test moves the clock, since a client that loses its core for a moment is rightly not taken for a flood.
        with patch.object(loop, "time", return_value=loop.time()) as clock:
            for _ in range(500):
                clock.return_value += 0.0004
                with pytest.raises(Overloaded, match="busy") as refusal:
                    await run["water"].echo()
                assert 0 < refusal.value.retry_after <= 60 + 1e-9
        assert served.gateway.counters["Query"] <= 2
        assert (await run["water"].add("level", 1.0)).index == 1
        served.gateway.intercept = lambda request, respond: False
        await asyncio.sleep(HOLD_S_MAX + 0.01)
        assert (await run["water"].echo("back")).value == {"text": "back"}


async def test_one_refusal_does_not_stop_the_next_query(tmp_path):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=30) as run:
        refuse_queries(served.gateway, 60.0)
        with pytest.raises(Overloaded):
            await run["water"].echo()
        served.gateway.intercept = lambda request, respond: False
        assert (await run["water"].echo("cheaper")).value == {"text": "cheaper"}
