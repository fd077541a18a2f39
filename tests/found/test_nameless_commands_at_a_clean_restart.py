"""A nameless HTTP command whose gateway ended without answering is sent to it again, and must not apply twice."""

from __future__ import annotations

import http.client
import json
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import count
from urllib.parse import urlparse

import pytest

from tests.found.deployment_support import deployment

SENDERS, BUSY_S = 12, 25


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_each_applies_once(tmp_path, ending):
    with deployment(tmp_path) as site:
        site.init("--budget", 1)
        gateway, *_ = site.roles()
        solver, run = site.solver(), site.connect(timeout=120)
        given = json.loads((site.folder / "connection.json").read_text())
        url, headers = urlparse(given["gateways"][0]), {"Authorization": f"Bearer {given['token']}"}
        numbers, sent, done = count(), [], threading.Event()

        def is_answered(number: int) -> bool:
            connection = http.client.HTTPConnection(url.hostname, url.port, timeout=120)
            with closing(connection), suppress(ConnectionError, http.client.HTTPException):
                connection.request("POST", f"/api/objects/tally/commands/note?number={number}", headers=headers)
                return connection.getresponse().status in (200, 409)
            return False

        def send() -> None:
            while not done.is_set():
                sent.append(number := next(numbers))
                while not is_answered(number):
                    time.sleep(0.1)

        with run, ThreadPoolExecutor(SENDERS) as threads:
            senders, deadline = [threads.submit(send) for _ in range(SENDERS)], time.monotonic() + BUSY_S
            while time.monotonic() < deadline:
                before = len(sent)
                while len(sent) < before + 3 * SENDERS and time.monotonic() < deadline:
                    time.sleep(0.01)
                gateway.send_signal(ending)
                gateway.wait(90)
                gateway = site.role("gateway")
            done.set()
            for sender in senders:
                sender.result()
            run["plate"].set("heat", 0.0).wait()
        site.end(solver)
        applied = Counter(number for number, _ in site.summary()["notes"])
        assert {number: applied[number] for number in sent if applied[number] != 1} == {}
