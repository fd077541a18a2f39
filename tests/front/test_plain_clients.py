"""What HTTP and WebSocket clients get without keeping any state themselves."""

import pytest

from livesteer.wire import api
from tests.support import new_key
from tests.support.front import websocket as ws
from tests.support.front.http import ADD, ECHO, ONE, ask

socket = ws.socket


async def test_a_connection_is_never_shown_anything_older_than_it_has_seen(served, web, socket):
    served.world.step = 88
    await ask(web, "POST", ADD + "?wait=1", json=ONE, headers=new_key())
    await ws.ask(socket, "Await", index=1)
    for query in (lambda: ask(web, "GET", ECHO), lambda: ws.ask(socket, "Query", object="water", view="echo")):
        await query()
        await query()
        assert served.gateway.requests[-1].seen == api.Seen(1, 88, 1)


@pytest.mark.parametrize("connection", ["keep-alive", "close"])
async def test_nor_is_the_same_senders_next_connection(served, web, connection):
    served.world.step = 88
    for _ in range(2):
        await ask(web, "GET", ECHO, headers={"Connection": connection})
    assert served.gateway.requests[-1].seen.step == 88


async def test_nor_is_a_new_websocket(served, web):
    served.world.step = 88
    await ask(web, "GET", ECHO)
    async with web.ws_connect("/api/ws") as socket:
        await ws.ask(socket, "Login", token=served.token)
        await ws.ask(socket, "Query", object="water", view="echo")
    assert served.gateway.requests[-1].seen.step == 88


@pytest.mark.parametrize(
    ("kind", "fields"),
    [("History", {}), ("Await", {"index": 1}), ("Describe", {}), ("Inspect", {}), ("SetBudget", {"budget": 0.5})],
)
async def test_every_request_refuses_a_field_that_it_does_not_know(socket, kind, fields):
    assert "has no field 'since'" in (await ws.ask(socket, kind, since=2, **fields)).get("message", "")


async def test_a_subscription_with_a_long_interval_hears_of_the_end_at_once(served, socket):
    assert not (await ws.ask(socket, "Subscribe", object="water", view="echo", interval_s=3600))["ended"]
    served.world.step, served.world.ended = 9, True
    last = await ws.receive(socket)
    assert (last["step"], last["ended"]) == (9, True)
