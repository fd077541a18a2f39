"""An HTTP command never applies before a step that its sender has seen."""

from __future__ import annotations

import http.client
import json
import signal
from contextlib import closing
from urllib.parse import urlparse

from tests.support import new_key, wait_until

SET = "breach/commands/set?inflow=7&timeout=100"
VALUES = "breach/views/values?timeout=100"


def test_a_command_is_refused_if_the_run_has_gone_back_behind_its_sender(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=["--patches", "64", "--pace-ms", "1"], keep_checkpoints=False)

    def connect():
        return closing(http.client.HTTPConnection(urlparse(cluster.urls[0]).netloc, timeout=120))

    def post(connection, path, key=None):
        headers = {"Authorization": f"Bearer {cluster.token}"} | (key or new_key())
        connection.request("POST", f"/api/objects/{path}", headers=headers)
        return (response := connection.getresponse()).status, json.load(response)

    with cluster.connect(timeout=120) as run, connect() as kept, connect() as fresh:
        _, reply = post(kept, f"{VALUES}&step_min=1000")
        seen = f"&seen={reply['attempt']},{reply['step']},0"
        cluster.signal_simulation(signal.SIGKILL)
        wait_until(lambda: not cluster.simulation_running())
        assert post(kept, SET, logged := new_key())[0] == 200
        cluster.start_saltmarsh(["--patches", "64", "--pace-ms", "200"])

        def has_gone_back():
            post(kept, "absent/views/values")  # This keeps the connection open, and shows it no step.
            return (status := run.status()).attempt > reply["attempt"] and status.step is not None

        wait_until(has_gone_back)
        for connection, path in ((kept, SET), (fresh, SET + seen)):
            status, refusal = post(connection, path)
            assert (status, refusal["code"], refusal["final"]) == (409, "resumed", True)
        assert post(fresh, SET + seen, logged)[1]["index"] == 1
        post(kept, VALUES)
        assert post(kept, SET)[1]["index"] == 2

        # A step from another run would hold up everybody's commands until this run came to it.
        status, refusal = post(fresh, f"{SET}&seen={run.status().attempt},1000000,0", unlogged := new_key())
        assert (status, refusal.get("code"), refusal.get("final")) == (400, "bad_request", True)
        assert post(fresh, SET, unlogged)[1] == refusal
        assert post(fresh, SET)[1]["index"] == 3
