"""A nameless HTTP command that is sent again to the same gateway, which never answered it, must not apply twice."""

from __future__ import annotations

import http.client
import json
import signal
import time
from typing import Any
from urllib.parse import urlparse

import pytest

from tests.found.deployment_support import until, with_and_without
from tests.found.still_solver_support import start_solver

WATER = 'mesh("water", (0, 0, 1, 1), (1, 1), {"h": "m"})'


def _send(cluster: Any, value: int = 1) -> http.client.HTTPConnection:
    url, headers = urlparse(cluster.urls[0]), {"Authorization": f"Bearer {cluster.token}"}
    connection = http.client.HTTPConnection(url.hostname, url.port, timeout=90)
    body = json.dumps({"field": "h", "value": value})
    connection.request("POST", "/api/objects/water/commands/add?wait=1&timeout=60", body, headers)
    return connection


def _level(run: Any) -> float:
    run["water"].add("h", 0).wait()
    return run["water"].max("h").value


@pytest.mark.parametrize("values", [(1, 1, 1), (1, 2, 3)])
def test_equal_commands_that_were_in_flight_at_a_crash_apply_once_each(start_cluster, tmp_path, values):
    cluster = start_solver(start_cluster, tmp_path, WATER)
    with cluster.connect(timeout=60) as run:
        _level(run)
        cluster.signal_simulation(signal.SIGSTOP)  # a long step
        waiting = [_send(cluster, value) for value in values]
        until(lambda: len(run.history()) == 1 + len(values), "all to be logged")
        cluster.kill("gateway0")
        cluster.signal_simulation(signal.SIGCONT)
        run["water"].max("h")
        for connection, value in zip(waiting, values, strict=True):
            connection.close()
            _send(cluster, value).getresponse().close()
        assert _level(run) == sum(values)


@pytest.mark.parametrize("is_closed", with_and_without(False, True, "bug 362: one that is still waiting is not known"))
def test_a_repeat_that_comes_while_the_first_is_waiting_does_not_apply(start_cluster, tmp_path, is_closed):
    """A tunnel that has dropped, or a proxy that has timed out, leaves the gateway's end of the connection open."""
    cluster = start_solver(start_cluster, tmp_path, WATER)
    with cluster.connect(timeout=60) as run:
        _level(run)
        cluster.signal_simulation(signal.SIGSTOP)
        first = _send(cluster)
        until(lambda: len(run.history()) == 2, "it to be logged")
        if is_closed:
            first.close()
        time.sleep(1)
        second = _send(cluster)
        time.sleep(1)
        cluster.signal_simulation(signal.SIGCONT)
        second.getresponse().close()
        first.close()
        assert _level(run) == 1
