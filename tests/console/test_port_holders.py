"""A listener that takes a gateway's port gets nothing of use from a console or a link."""

from __future__ import annotations

import asyncio
import http.client
import json
import os
import re
import socket
import sys
import threading
from contextlib import closing, contextmanager

import pytest
from aiohttp import web

from livesteer.cli.console import console_link
from livesteer.front import seals, tokens
from livesteer.model.cluster import split_address
from livesteer.model.errors import Unauthorized
from tests.console import cloud
from tests.console.support import Console
from tests.support import unmet, wait_until
from tests.support.deployment import until

COMMAND = [sys.executable, cloud.__file__, "--no-mesh"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, command=COMMAND)


@contextmanager
def listener(cluster, answer):
    """On the port of the first gateway, which is down. Yields all that it is sent on WebSockets."""
    heard, loop = [], asyncio.new_event_loop()

    async def converse(request):
        await (stream := web.WebSocketResponse()).prepare(request)
        async for message in stream:
            heard.append(message.data)
            await answer(stream, json.loads(message.data))
        return stream

    async def serve_page(request):
        return web.Response(text="<title>another's</title>", content_type="text/html")

    app = web.Application()
    app.add_routes([web.get("/api/ws", converse), web.get("/", serve_page)])
    runner, address = web.AppRunner(app, shutdown_timeout=0.1), split_address(cluster.cluster.gateways[0].public)

    async def start():
        await runner.setup()
        await web.TCPSite(runner, *address, reuse_port=True).start()

    (thread := threading.Thread(target=loop.run_forever)).start()
    try:
        asyncio.run_coroutine_threadsafe(start(), loop).result()
        yield heard
    finally:
        asyncio.run_coroutine_threadsafe(runner.cleanup(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


async def hang_up(stream, request):
    await stream.close()


def test_the_port_is_not_free_while_a_supervised_gateway_is_down(cluster):
    address = split_address(cluster.cluster.gateways[0].public)
    for _ in range(2):
        cluster.hold("gateway0")
        with pytest.raises(OSError, match="in use"):
            socket.create_server(address).close()
        with pytest.raises(ConnectionRefusedError):  # so that clients turn to another gateway at once
            socket.create_connection(address).close()
        cluster.release("gateway0")
        cluster.wait_ready()


def opens(cluster, secret):
    headers = {"Authorization": f"Bearer {secret}"}
    with closing(http.client.HTTPConnection(cluster.cluster.gateways[0].public, timeout=60)) as connection:
        connection.request("GET", "/api/session", headers=headers)
        return connection.getresponse().status == 200


@pytest.mark.parametrize("given", ["link", "token"])
def test_what_a_console_tells_the_ports_next_holder_is_of_no_use(start_cluster, page, given):
    """The listener is sent a login, and after a reload its own script can read the browser's storage."""
    cluster = start_cluster(nodes=1, ranks=1, command=COMMAND)
    page.goto(console_link(cluster.connection) if given == "link" else f"{cluster.urls[0]}/#token={cluster.token}")
    Console(page).drawn()
    cluster.close()
    with listener(cluster, hang_up) as heard:
        wait_until(lambda: heard)
        page.reload()
        assert page.title() == "another's"
        stored = page.evaluate("[sessionStorage, localStorage].flatMap(Object.values)")
    learnt = {*stored, *(json.loads(it)["token"] for it in heard)}
    resumed = start_cluster(cluster.folder, nodes=1, ranks=1, command=COMMAND, resume=True)
    assert opens(resumed, cluster.token) and not any(opens(resumed, secret) for secret in learnt)
    page.goto("about:blank")
    page.goto(console_link(resumed.connection))
    Console(page).drawn()


def test_a_link_that_is_opened_at_the_ports_next_holder_is_of_no_use(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, command=COMMAND)
    link = console_link(cluster.connection)
    cluster.close()
    with listener(cluster, hang_up):
        page.goto(link)
        learnt = page.evaluate("location.hash").partition("=")[2]
    resumed = start_cluster(cluster.folder, nodes=1, ranks=1, command=COMMAND, resume=True)
    assert learnt and not opens(resumed, learnt)


def test_a_used_link_opens_again_in_no_browser(cluster, page, browser):
    link = console_link(cluster.connection)
    page.goto(link)
    Console(page).drawn().shows("#user", "owner")
    for other in (page.context.new_page(), browser.new_page()):
        other.goto(link)
        Console(other).shows("#login-problem", "has been used")
        other.fill("#token", console_link(cluster.connection))
        other.press("#token", "Enter")
        Console(other).drawn()
        other.close()


def test_a_console_outlasts_restarts_and_reloads_in_turn(cluster, page):
    console = Console(page).open(cluster)
    for _ in range(2):
        page.reload()
        console.shows("#state", "running")
        cluster.hold("gateway0")
        console.shows("#state", "reconnecting")
        cluster.release("gateway0")
        console.shows("#state", "running")


def test_a_console_outlasts_a_gateway_that_is_long_in_reading_its_tokens(cluster, page):
    console, sockets = Console(page).open(cluster), []
    cluster.hold("gateway0")
    os.mkfifo(stalling := cluster.folder / tokens.FOLDER_NAME / f"{'0' * 64}.json")
    page.on("websocket", lambda it: it.on("framesent", lambda _: it in sockets or sockets.append(it)))
    cluster.release("gateway0")
    while len(sockets) <= 3 and page.inner_text("#state") not in ("signed out", "running"):
        page.wait_for_timeout(200)
    with open(stalling, "w"):
        stalling.unlink()
    assert len(sockets) > 3
    console.shows("#state", "running")


def test_over_https_a_reload_outlasts_a_restart(cluster, browser):
    with browser.new_page(ignore_https_errors=True) as page:
        page.goto(f"{cluster.urls[0].replace('http:', 'https:')}/#token={cluster.token}")
        console = Console(page).drawn()
        cluster.hold("gateway0")
        console.shows("#state", "reconnecting")
        page.goto("about:blank")
        cluster.release("gateway0")
        cluster.wait_ready()
        page.go_back()
        page.reload()
        console.drawn()


def test_a_token_that_is_pasted_into_a_plain_page_is_of_no_use_to_the_ports_next_holder(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, command=COMMAND)
    page.goto(cluster.urls[0])
    page.fill("#token", cluster.token)
    cluster.close()
    with listener(cluster, hang_up) as heard:
        page.press("#token", "Enter")
        until(lambda: heard, "a login")
    resumed = start_cluster(cluster.folder, nodes=1, ranks=1, command=COMMAND, resume=True)
    assert not opens(resumed, json.loads(heard[0])["token"])


def test_a_page_seals_a_token_with_no_key_but_the_one_that_it_came_with(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, command=COMMAND)
    page.goto(cluster.urls[0])
    page.fill("#token", cluster.token)
    cluster.close()
    stranger = b"the stranger's authority", "its address"
    page.route("**/seal", lambda route: route.fulfill(json=seals.offer(*stranger)))
    with listener(cluster, hang_up) as heard:
        page.press("#token", "Enter")
        wait_until(lambda: page.title() and heard)
    assert cluster.token not in heard[0]
    with pytest.raises(Unauthorized):
        seals.opened(json.loads(heard[0])["token"], *stranger)


def test_a_page_seals_no_challenge_that_is_newer_than_its_socket(start_cluster, page):
    """The port's holder could keep the socket, leave the port to the next job, and replay the seal there."""
    cluster, asked = start_cluster(nodes=1, ranks=1, command=COMMAND), []
    page.goto(cluster.urls[0])
    page.fill("#token", cluster.token)
    cluster.close()
    page.route("**/seal", lambda route: asked.append(route.fulfill(json={"challenge": f"job {len(asked)}"})))
    with listener(cluster, hang_up) as heard:
        page.press("#token", "Enter")
        wait_until(lambda: page.title() and len(asked) > 2)
    assert not heard


def test_a_page_that_has_stood_open_through_a_resume_still_takes_a_token(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, command=COMMAND)
    console = Console(page).open(cluster)
    cluster.close()
    start_cluster(cluster.folder, nodes=1, ranks=1, command=COMMAND, resume=True)
    console.shows("#state", "signed out")
    page.fill("#token", cluster.token)
    console.press("Connect")
    console.shows("#state", "running")


def test_a_page_that_was_slow_to_get_its_key_takes_a_token(cluster, page):
    held = []
    page.route("**/seal", lambda route: held.append(route), times=1)
    page.goto(f"{cluster.urls[0]}/#token={cluster.token}", wait_until="commit")
    while not held:
        page.wait_for_timeout(100)
    page.wait_for_timeout(5000)  # A later request for a challenge is given up before this.
    held[0].continue_()
    Console(page).shows("#state", re.compile("running|signed out"))
    assert page.inner_text("#state") == "running"


def test_a_page_that_never_got_its_key_says_to_reload(cluster, page):
    page.route("**/seal", lambda route: route.abort(), times=1)
    page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
    Console(page).shows("#state", "signed out")
    assert "reload it" in page.inner_text("#login-problem")


@unmet("bug 121: the token is in a program's first bytes")
def test_a_token_that_a_program_sends_to_the_ports_next_holder_is_of_no_use(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, command=COMMAND)
    cluster.close()
    address = cluster.cluster.gateways[0].public
    with (
        socket.create_server(split_address(address), reuse_port=True) as holder,
        closing(http.client.HTTPConnection(address, timeout=60)) as program,
    ):
        program.request("GET", "/api/session", headers={"Authorization": f"Bearer {cluster.token}"})
        with holder.accept()[0] as stream:
            learnt = stream.recv(4096).decode().split()[-1]
    assert not opens(start_cluster(cluster.folder, nodes=1, ranks=1, command=COMMAND, resume=True), learnt)
