"""Who may use the console, and from which page."""

from __future__ import annotations

import json
import os
import pty
import re
import subprocess
import sys
import threading
from contextlib import suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from playwright.sync_api import expect

from livesteer.front import tokens
from tests.console import cloud
from tests.console.support import SALTMARSH, Console
from tests.support import wait_until
from tests.system.support import LIVESTEER

CLOUD = [sys.executable, cloud.__file__, "--no-mesh"]

# Each of the ways in which a script can send a command. It resolves to whether each seemed to be let in.
SEND = """async ([url, token]) => {
    const post = (options) => fetch(`${url}/api/objects/physics/commands/set`, {
        method: "POST", body: '{"gravity": 1}', ...options,
        headers: { Authorization: `Bearer ${token}`, "Idempotency-Key": crypto.randomUUID() },
    }).then((response) => response.ok, () => false);
    const socket = new WebSocket(`${url.replace("http", "ws")}/api/ws`);
    const command = { object: "physics", command: "set", args: { gravity: 2 } };
    const acked = new Promise((resolve) => {
        socket.onopen = () => [
            { type: "Login", id: 0, token },
            { type: "Submit", id: 1, client: "page", born: 0, seq: 1, ...command },
        ].forEach((request) => socket.send(JSON.stringify(request)));
        socket.onmessage = ({ data }) => JSON.parse(data).id === 1 && resolve(JSON.parse(data).type === "Ack");
        socket.onclose = () => resolve(false);
    });
    return [await acked, await post({}), await post({ mode: "no-cors" })];
}"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, command=CLOUD)


@pytest.fixture
def other_origin(tmp_path):
    (tmp_path / "site").mkdir()
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path / "site")) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{site.server_port}"
        site.shutdown()


def test_a_page_from_another_origin_cannot_steer_even_with_the_token(cluster, other_origin, page):
    page.goto(other_origin)
    assert page.evaluate(SEND, [cluster.urls[0], cluster.token]) == [False, False, False]
    with cluster.connect() as run:
        assert run.history() == []
        page.goto(cluster.urls[0])
        assert page.evaluate(SEND, [cluster.urls[0], cluster.token])[:2] == [True, True]
        wait_until(lambda: run["physics"].values().value["gravity"] == 1)


def test_a_watcher_signs_in_looks_and_is_signed_out_when_revoked(cluster, page):
    console = Console(page, (16, 8))
    page.goto(cluster.urls[0])
    page.fill("#token", "wrong")
    console.press("Connect")
    console.shows("#login-problem", "token")
    page.fill("#token", tokens.issue(cluster.folder, "visitor", False))
    console.press("Connect")
    console.drawn().shows("#user", "visitor (watching)")

    console.form("physics", "set")
    expect(page.locator("#send")).to_be_disabled()
    expect(page.locator("[name=gravity]")).to_be_disabled()
    console.shows("#fate", "may only watch")
    console.form("drifters", "max", field="mass")
    console.send("Step")
    console.shows("#answer", str(cloud.LARGE_ID))

    tokens.revoke(cluster.folder, "visitor")
    console.shows("#login-problem", "revoked")
    expect(page.locator("main")).to_be_hidden()


@pytest.mark.parametrize("words", [("demo", "--nodes", "1", "--ranks", "1", "--", *SALTMARSH), ("run", "--", *CLOUD)])
def test_the_link_that_is_printed_to_a_terminal_opens_the_console(tmp_path, page, words):
    screen, terminal = pty.openpty()
    with subprocess.Popen([*LIVESTEER, *words], cwd=tmp_path, stdin=terminal, stdout=terminal, stderr=terminal) as job:
        os.close(terminal)
        try:
            printed = ""
            while "Output" not in printed:
                printed += os.read(screen, 4096).decode()
            assert json.loads((tmp_path / "run/connection.json").read_text())["token"] not in printed
            page.goto(re.search(r"Console +(http\S+)", printed)[1])
            Console(page).drawn().shows("#user", "owner")
            assert "ticket" not in page.url and "lst_" not in page.url
        finally:
            job.terminate()
            with suppress(OSError):  # The terminal is read until the job has let go of it.
                while os.read(screen, 4096):
                    pass
            os.close(screen)
