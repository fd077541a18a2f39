"""The WebSocket interface, as a browser sees it."""

import asyncio

import aiohttp
import numpy as np
import pytest

from livesteer.front import tokens
from livesteer.wire import api
from tests.front.fake import until
from tests.support.front.websocket import (
    ask,
    receive,
    socket,  # noqa: F401
)

# ruff: noqa: F811


@pytest.mark.parametrize("first", ['{"type": "Login", "id": 0, "token": "x"}', '{"type": "Inspect", "id": 0}', "?"])
async def test_the_first_message_must_be_a_good_login(served, web, first):
    async with web.ws_connect("/api/ws") as socket:
        await socket.send_str(first)
        assert (await receive(socket))["type"] == "Failure"
        assert (await socket.receive(timeout=30)).type is aiohttp.WSMsgType.CLOSE
    assert not served.gateway.requests


async def test_arrays_travel_as_aligned_bytes(served, socket):
    served.world.missing = [{"node": "node1"}]
    reply = await ask(socket, "Query", 7, object="water", view="window", args={"shape": [3, 5]})
    assert reply["id"] == 7 and reply["result"]["mask"].sum() == 5
    np.testing.assert_array_equal(reply["result"]["value"][0], [0, np.nan, np.inf, -np.inf, 4])


async def test_commands_are_acked_and_a_bad_message_does_not_end_the_socket(socket):
    assert (await ask(socket, "Query", 5, object=3))["id"] == 5
    command = {"client": "c", "born": 0, "seq": 1, "object": "water", "command": "add", "args": {"field": "level"}}
    assert (await ask(socket, "Submit", **command))["index"] == 1
    assert (await ask(socket, "Await", index=1))["outcome"]["status"] == "applied"


async def test_a_subscription_skips_and_says_so_until_the_run_ends(served, socket):
    first = await ask(socket, "Subscribe", 3, object="water", view="window", every=2, interval_s=0, float32=True)
    assert (first["step"], first["skipped"], first["result"]["value"].dtype) == (0, 0, np.float32)
    served.world.step = 7
    assert (await receive(socket))["skipped"] == 2
    served.world.step, served.world.ended = 8, True
    assert (await receive(socket))["ended"]
    assert (await ask(socket, "Ping"))["type"] == "Ping"


@pytest.mark.parametrize("kind", ["Subscribe", "SubscribeAll"])
async def test_float32_adds_no_error_to_a_tolerance(socket, kind):
    question = {"object": "water", "view": "window", "args": {"tolerance": 1e-9}}
    asked = question if kind == "Subscribe" else {"questions": [question]}
    update = await ask(socket, kind, float32=True, **asked)
    assert update.get("replies", [update])[0]["result"]["value"].dtype == np.float64


async def test_a_subscriber_that_has_seen_the_last_step_is_told_of_the_end(served, socket):
    assert not (await ask(socket, "Subscribe", object="water", view="echo"))["ended"]
    served.world.ended = True
    last = await receive(socket)
    assert (last["step"], last["ended"], last["skipped"]) == (0, True, 0)


async def test_a_subscription_whose_answer_cannot_be_sent_ends_with_a_failure(served, socket):
    served.gateway.intercept = lambda query, respond: not respond(api.Reply(query.id, 1, 0, 0.0, 0, {"value": 1j}))
    answer = await ask(socket, "Subscribe", 4, object="water", view="echo")
    assert (answer["id"], answer["code"], answer["final"]) == (4, "bad_request", True)


async def test_several_views_come_in_one_message(socket):
    questions = [{"object": "water", "view": "window"}, {"object": "water", "view": "echo", "args": {"text": "hi"}}]
    window, echo = (await ask(socket, "QueryAll", questions=questions))["replies"]
    assert (window["result"]["value"][1, 3], echo["result"]["value"]) == (7, {"text": "hi"})
    misplaced = await ask(socket, "QueryAll", questions=[questions[0] | {"region": "town"}])
    assert misplaced["code"] == "bad_request" and "region" in misplaced["message"]


async def test_subscriptions_can_be_cancelled_and_are_bounded(served, socket):
    served.front.limits.subscriptions_max = 2
    answers = [await ask(socket, "Subscribe", id, object="water", view="echo") for id in (1, 2, 3)]
    assert [answer.get("code") for answer in answers] == [None, None, "overloaded"]
    await socket.send_json({"type": "Cancel", "id": 1})
    assert (await ask(socket, "Subscribe", 4, object="water", view="echo", every=0))["code"] == "bad_request"
    served.world.step = 1
    assert (await receive(socket))["id"] == 2
    assert (await ask(socket, "Ping"))["type"] == "Ping"


async def test_a_subscriber_that_does_not_read_is_not_queued_for(served, socket):
    args = {"shape": [1000, 2000]}
    await socket.send_json({"type": "Subscribe", "id": 1, "object": "water", "view": "window", "args": args})
    await until(lambda: served.gateway.counters["Query"])
    for served.world.step in range(1, 20):
        await asyncio.sleep(0.06)
    assert served.gateway.counters["Query"] < 8
    replies = [await receive(socket)]
    while replies[-1]["step"] < 19:
        replies.append(await receive(socket))
    assert sum(1 + reply["skipped"] for reply in replies[1:]) == 19 - replies[0]["step"]


async def test_revocation_closes_the_socket(served, socket):
    await ask(socket, "Subscribe", object="water", view="echo")
    tokens.revoke(served.folder, "ada")
    assert (await receive(socket))["code"] == "unauthorized"
    await until(lambda: not served.front.connections.open)
    assert served.gateway.callers[-1].gone


async def test_a_misplaced_argument_is_refused_and_not_left_out(served, socket):
    command = {"client": "me", "born": 0, "seq": 1, "object": "water", "command": "add"}
    answer = await ask(socket, "Submit", 3, **command, args={"field": "level", "value": 1}, region=[0, 0, 1, 1])
    assert (answer["id"], answer.get("code"), served.gateway.log.head) == (3, "bad_request", 0)
    assert "no field 'region'" in answer["message"] and "args" in answer["message"]


@pytest.mark.parametrize(("kind", "answer"), [("Describe", "Catalogue"), ("History", "Records"), ("Inspect", "Status")])
async def test_a_request_may_have_the_options_of_its_route(served, socket, kind, answer):
    assert (await ask(socket, kind, 3, timeout=5))["type"] == answer
    assert served.gateway.requests[-1].timeout_s == 5
