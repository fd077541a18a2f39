"""What HTTP and WebSocket clients get without keeping any state themselves."""

import asyncio

import aiohttp
import pytest

from livesteer.wire import api
from tests.front import test_websocket as ws
from tests.front.fake import until
from tests.front.test_http import ADD, ECHO, ONE, ask

socket = ws.socket


async def give_up_on(served, web, kind, logged):
    """Send a nameless command, and hang up once the gateway has a request of this kind."""
    gateway, held = served.gateway, []

    def hold(request, respond):
        if isinstance(request, kind):
            held.append(request)
            return not logged or not gateway.serve(gateway.callers[-1], request, lambda _: None)

    gateway.intercept = hold
    post = asyncio.ensure_future(web.post(ADD + "?wait=1&timeout=200", json=ONE))
    await until(lambda: held)
    post.cancel()
    await until(lambda: gateway.callers[-1].gone and served.front.connections.unanswered._names)
    gateway.intercept = lambda request, respond: False


@pytest.mark.parametrize("kind", [api.Submit, api.Await])
async def test_a_nameless_command_that_is_sent_again_for_want_of_an_answer_is_not_logged_again(served, web, kind):
    await give_up_on(served, web, kind, logged=True)
    status, body = await ask(web, "POST", ADD + "?wait=1", json=ONE)
    assert (status, body["code"], body["index"], len(await served.gateway.commands())) == (409, "repeated", 1, 1)
    assert [(await ask(web, "POST", ADD, json=ONE))[1]["index"] for _ in range(2)] == [2, 3]


async def test_the_repeat_of_a_nameless_command_that_was_not_logged_takes_its_place(served, web):
    await give_up_on(served, web, api.Submit, logged=False)
    late = next(it for it in served.gateway.requests if isinstance(it, api.Submit))
    assert (await ask(web, "POST", ADD, json=ONE))[1]["index"] == 1
    answers = []
    served.gateway.serve(served.gateway.callers[0], late, answers.append)
    await until(lambda: answers)
    assert answers[0].final and len(await served.gateway.commands()) == 1


async def test_a_nameless_command_that_was_in_doubt_is_not_logged_again(served, web):
    def doubt(request, respond):
        served.gateway.serve(served.gateway.callers[-1], request, lambda _: respond(api.Failure(0, "unavailable", "?")))
        return True

    served.gateway.intercept = doubt
    assert [(await ask(web, "POST", ADD, json=ONE))[0] for _ in range(3)] == [503] * 3
    served.gateway.intercept = lambda request, respond: False
    assert (await ask(web, "POST", ADD, json=ONE))[0] == 409 and len(await served.gateway.commands()) == 1


async def test_a_connection_is_never_shown_anything_older_than_it_has_seen(served, web, socket):
    served.world.step = 88
    await ask(web, "POST", ADD + "?wait=1", json=ONE)
    await ws.ask(socket, "Await", index=1)
    for query in (lambda: ask(web, "GET", ECHO), lambda: ws.ask(socket, "Query", object="water", view="echo")):
        await query()
        await query()
        assert served.gateway.requests[-1].seen == api.Seen(1, 88, 1)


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


@pytest.mark.xfail(strict=True, reason="bug 110: nothing tells a nameless repeat from a second command")
async def test_a_nameless_command_whose_answer_was_lost_on_the_way_is_not_logged_again(served, web):
    for _ in range(2):
        await web.post(ADD, json=ONE)  # and its answer is never read
    assert len(await served.gateway.commands()) == 1


async def test_a_request_that_got_no_answer_is_remembered_however_long_ago(served, web, monkeypatch):
    await give_up_on(served, web, api.Submit, logged=True)
    clock = served.front.connections.clock
    monkeypatch.setattr(served.front.connections, "clock", lambda: clock() + 3600)
    assert (await ask(web, "POST", ADD, json=ONE))[0] == 409


async def test_an_answer_that_is_ready_just_as_its_connection_is_dropped_counts_as_none(served, web):
    gateway = served.gateway

    def answer_and_drop(request, respond):
        def both(response):
            respond(response)
            for connection in list(served.front.connections.open):
                connection.drop()

        gateway.serve(gateway.callers[-1], request, both)
        return True

    gateway.intercept = answer_and_drop
    with pytest.raises(aiohttp.ClientError):
        await web.post(ADD, json=ONE)
    gateway.intercept = lambda request, respond: False
    assert (await ask(web, "POST", ADD, json=ONE))[0] == 409 and len(await gateway.commands()) == 1


async def test_a_repeat_is_known_behind_an_equal_command_that_was_never_logged(served, web):
    gateway, held = served.gateway, []

    def log_the_second(request, respond):
        held.append(request)
        return len(held) == 1 or not gateway.serve(gateway.callers[-1], request, lambda _: None)

    gateway.intercept = log_the_second
    posts = []
    for count in (1, 2):
        posts.append(asyncio.ensure_future(web.post(ADD + "?timeout=200", json=ONE)))
        await until(lambda count=count: len(held) == count)
    for count, post in enumerate(posts, 1):
        post.cancel()
        await until(lambda count=count: len(served.front.connections.unanswered._names) == count)
    gateway.intercept = lambda request, respond: False
    assert (await ask(web, "POST", ADD, json=ONE))[0] == 409 and len(await gateway.commands()) == 1
