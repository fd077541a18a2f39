"""Subscriptions as each front writes them."""

import asyncio
import json

import numpy as np
import pytest

import livesteer.aio
from livesteer import Overloaded
from livesteer.front import text, tokens
from livesteer.wire import api, link
from tests.front.fake import until
from tests.support.front import websocket as ws
from tests.support.front.websocket import socket  # noqa: F401

UPDATES = "/api/objects/water/views/{}/updates"


async def test_http_gives_a_line_for_each_update_and_ends_with_the_run(served, web):
    async with web.get(UPDATES.format("window") + "?field=level&every=2") as response:
        lines = []
        for step, ended in ((6, False), (7, True), (7, True)):
            lines.append(json.loads(await response.content.readline()))
            served.world.step, served.world.ended = step, ended
        assert await response.read() == b""
    assert [(it["step"], it["skipped"], it["ended"]) for it in lines] == [(0, 0, False), (6, 2, False), (7, 0, True)]
    assert lines[1]["result"]["value"] == [[0, "NaN", "Infinity", "-Infinity"], [4, 5, 6, 7]] and lines[1]["complete"]
    assert (await web.get("/api/session")).status == 200


@pytest.mark.parametrize("options", ["field=depth", "field=level&every=0", "field=level&interval_s=-1"])
async def test_a_mistake_over_http_has_its_status(served, web, options):
    assert (await web.get(f"{UPDATES.format('window')}?{options}")).status == 400


async def test_an_update_that_is_too_large_for_a_line_ends_the_subscription(web):
    response = await web.get(UPDATES.format("window") + "?field=level&shape=500,500")
    assert "WebSocket" in (failure := json.loads(await response.read()))["message"] and failure["final"]


async def test_an_http_subscriber_that_leaves_is_forgotten(served, web):
    response = await web.get(UPDATES.format("echo"))
    await until(lambda: served.gateway.subscriptions.topics)
    response.close()
    await until(lambda: not served.gateway.subscriptions.topics)
    assert (memory := served.front.connections.subscription_memory).free == memory.bytes_max


@pytest.mark.parametrize("shape", [[2, 4], [100, 100]])
async def test_an_update_is_encoded_once_for_each_front(served, socket, monkeypatch, shape):  # noqa: F811
    args, ids, encoded = {"field": "level", "shape": shape}, [3, -(2**63), 2**63 - 1], []
    async with livesteer.aio.connect(served.urls, served.token) as run:
        natives = [run["water"].subscribe("window", **args) for _ in range(3)]
        for id, native in zip(ids, natives, strict=True):
            await anext(native)
            await ws.ask(socket, "Subscribe", id, object="water", view="window", args=args, interval_s=0)
        for module, name in ((link, "frame_response"), (text, "to_update_frame")):
            encode = getattr(module, name)
            monkeypatch.setattr(module, name, lambda *it, by=encode: encoded.append(by.__name__) or by(*it))
        served.world.step = 1
        replies = await asyncio.gather(*map(anext, natives))
        frames = [await ws.receive(socket) for _ in ids]
    assert sorted(encoded) == ["frame_response", "to_update_frame"] and [it["id"] for it in frames] == ids
    for reply, frame in zip(replies, frames, strict=True):
        assert reply.step == frame["step"] == 1 and np.array_equal(reply.value, frame["result"]["value"], True)


async def test_a_client_whose_echoes_are_overdue_is_sent_no_more_and_then_the_newest(served):
    async with livesteer.aio.connect(served.urls, served.token) as run:
        updates = run["water"].subscribe("window", "level", shape=(150, 150))
        await anext(updates)
        (topic,) = served.gateway.subscriptions.topics.values()
        await until(lambda: not topic.subscribers[0].sink._echoes)
        served.cables[0].up.clear()
        while not topic.subscribers[0].is_owed:
            served.world.step += 1
            await until(lambda: topic.newest.step == served.world.step)
        served.world.step = 1000
        served.cables[0].thaw()
        steps = [(await anext(updates)).step]
        while steps[-1] < 1000:
            steps.append((await anext(updates)).step)
        assert steps == sorted(set(steps))


async def test_a_program_that_has_blocked_its_loop_gets_the_newest_step(served):
    async with livesteer.aio.connect(served.urls, served.token) as run:
        updates = run["water"].subscribe("echo")
        await anext(updates)
        updates._follower._left_at -= 5
        served.world.step = 50
        assert (await anext(updates)).step == 50 and served.gateway.counters["subscriptions_opened"] == 2


async def test_one_subscription_too_many_is_refused_and_closing_makes_room(served):
    served.front.limits.subscriptions_max = 1
    async with livesteer.aio.connect(served.urls, served.token) as run:
        first, second = run["water"].subscribe("echo"), run["water"].subscribe("echo")
        await anext(first)
        with pytest.raises(Overloaded, match="cancel one"):
            await anext(second)
        await first.aclose()
        assert (await anext(second)).step == 0 and [it async for it in first] == []


async def confirm_a_command(socket):  # noqa: F811
    command = {"object": "water", "command": "add", "args": {"field": "level", "value": 1}}
    ack = await ws.ask(socket, "Submit", 2, client="ada", born=0, seq=1, **command)
    assert (await ws.ask(socket, "Await", 3, index=ack["index"]))["type"] == "Done"


async def evaluate(served, step, index, ended=False):
    """Have the one topic evaluated at this step of a resumed run."""
    (topic,), world = served.gateway.subscriptions.topics.values(), served.world
    world.attempt, world.step, world.applied, world.ended = 2, step, index, ended
    await until(lambda: (topic.newest.attempt, topic.newest.step) == (2, step))


async def test_no_update_lacks_a_command_that_its_socket_has_had_confirmed(served, socket):  # noqa: F811
    await ws.ask(socket, "Subscribe", object="water", view="echo", interval_s=0)
    await confirm_a_command(socket)
    await evaluate(served, 5, index=0)
    await evaluate(served, 6, index=1)
    assert ((update := await ws.receive(socket))["step"], update["index"]) == (6, 1)


async def test_a_first_update_that_a_confirmed_command_overtakes_is_asked_for_again(served, socket):  # noqa: F811
    held = []
    served.gateway.intercept = lambda it, respond: type(it) is api.Query and not held and not held.append(respond)
    await socket.send_json({"type": "Subscribe", "id": 1, "object": "water", "view": "echo", "every": 1000})
    await confirm_a_command(socket)
    held[0](api.Reply(0, 1, 0, 0.0, 0, {}))
    assert (await ws.receive(socket))["index"] == 1


async def test_an_update_is_no_older_than_what_its_socket_had_seen_at_the_one_before(served, socket):  # noqa: F811
    await ws.ask(socket, "Subscribe", object="water", view="echo", interval_s=0)
    served.gateway.intercept = lambda it, respond: it.id == 2 and not respond(api.Reply(2, 2, 9, 0.0, 0, {}))
    assert (await ws.ask(socket, "Query", 2, object="water", view="echo"))["step"] == 9
    for step in (5, 6, 9):
        await evaluate(served, step, index=0)
    assert [(await ws.receive(socket))["step"] for _ in range(2)] == [5, 9]


async def test_a_subscription_fails_if_a_resumed_run_ends_short_of_its_clients_command(served, web):
    served.world.applied = 1
    async with web.get(UPDATES.format("echo") + "?seen=1,0,1") as response, asyncio.timeout(30):
        await response.content.readline()
        await evaluate(served, 5, index=0, ended=True)
        failure = json.loads(await response.read())
    assert failure["final"] and failure["code"] == "unavailable" and "command 1" in failure["message"]


async def test_only_the_runs_last_update_may_lack_the_cause_of_a_conflict(served, web):
    served.world.applied = 1
    async with web.get(UPDATES.format("echo") + "?seen=1,0,0,1") as response, asyncio.timeout(30):
        await response.content.readline()
        await evaluate(served, 4, index=0)
        await evaluate(served, 5, index=0, ended=True)
        assert json.loads(await response.read())["step"] == 5


@pytest.mark.parametrize(
    ("holder", "mebibytes", "goes_on"), [("bob", 40, True), ("bob", 57, False), ("ann", 40, False)]
)
async def test_a_map_goes_on_beside_another_users_large_download(served, tmp_path, holder, mebibytes, goes_on):
    ann, bob = (tokens.issue(tmp_path, it, False) for it in ("ann", "bob"))
    async with (
        livesteer.aio.connect(served.urls, ann) as run,
        livesteer.aio.connect(served.urls, bob if holder == "bob" else ann) as other,
    ):
        await anext(updates := run["water"].subscribe("window", "level", shape=(50, 50)))
        await other.status()
        (topic,) = served.gateway.subscriptions.topics.values()
        download = next(it for it in served.front.connections.open if it is not topic.subscribers[0].sink._connection)
        download.hold(mebibytes << 20)
        served.world.step = 1
        await until(lambda: topic.subscribers[0].is_owed or topic.subscribers[0].last.step == 1)
        assert topic.subscribers[0].is_owed != goes_on
        download.release(mebibytes << 20)
        assert (await anext(updates)).step == 1
