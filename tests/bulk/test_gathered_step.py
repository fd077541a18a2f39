"""Which step a gather gives."""

from __future__ import annotations

import http.client
import json
import os
import signal
import time
from contextlib import ExitStack, closing
from unittest.mock import create_autospec
from urllib.parse import urlparse

import pytest

from livesteer.client.bulk.remote import Remote
from livesteer.model.errors import Ended, RankDied
from tests.support.deployment import until
from tests.support.still_solver import shell, start_file


@pytest.mark.parametrize("others", [2, 1])
def test_a_gather_is_no_older_than_the_last_answer_on_its_connection(start_cluster, tmp_path, others):
    """A gather over HTTP may share a step that is held for others, but none that is older than its client has seen."""
    cluster = start_file(start_cluster, "long_strip.py")
    url, headers = urlparse(cluster.urls[0]), {"Authorization": f"Bearer {cluster.token}"}
    with ExitStack() as stack:
        run, streams = stack.enter_context(cluster.connect(timeout=60)), []
        for _ in range(others):  # slow readers, each of another step
            streams.append(run["water"].stream("h", chunk_bytes=1 << 17, streams=1))
            next(streams[-1])
            while run["water"].probe("h", (0.5, 0.5)).step < streams[-1].step + 20:
                time.sleep(0.1)
        connection = stack.enter_context(closing(http.client.HTTPConnection(url.hostname, url.port, timeout=90)))
        connection.request("GET", "/api/objects/water/views/probe?field=h&at=0.5,0.5&timeout=60", headers=headers)
        seen = json.load(connection.getresponse())["step"]
        connection.request("GET", "/api/objects/water/gather?field=h&region=0,0,1,0.001&timeout=20", headers=headers)
        answer = connection.getresponse()
        assert answer.status == 429 or int(answer.headers["Livesteer-Step"]) >= seen


@pytest.mark.parametrize("verb", ["gather", "query"])
def test_the_shell_reads_a_last_kept_step_that_lacks_a_command(start_cluster, tmp_path, verb):
    """After a crash, the last kept step is all that is left of a run's fields.

    The field is too large to be copied at every step.
    """
    cluster = start_file(start_cluster, "large_field.py", budget=0.05)
    with cluster.connect(timeout=120) as run:
        pid = run["job"].values().value["pid"]
        run["water"].gather("level", region=(0, 0, 0.1, 0.1))
        run["job"].set(drag=2).wait()
        os.kill(pid, signal.SIGKILL)
        until(lambda: run.status().state == "dead", "the run to be known dead")
    words = ("water", "level", tmp_path / "level.zarr") if verb == "gather" else ("water", "max", "level")
    plain, kept = shell(cluster, verb, *words), shell(cluster, verb, *words, "--last-kept")
    assert kept.returncode == 0, plain.stderr + kept.stderr


@pytest.mark.parametrize(("fate", "error"), [("dead", RankDied), ("ended", Ended)])
def test_a_gather_from_a_run_that_is_over_fails_at_its_first_try(start_cluster, monkeypatch, fate, error):
    cluster = start_file(start_cluster, "large_field.py", budget=0.05)
    with cluster.connect(timeout=120) as run:
        pid = run["job"].values().value["pid"]
        run["job"].set(drag=2).wait()
        os.kill(pid, signal.SIGKILL if fate == "dead" else signal.SIGUSR1)
        until(lambda: run.status().state == fate, f"the run to be known {fate}")
        monkeypatch.setattr(Remote, "_ask_pin", tries := create_autospec(Remote._ask_pin, side_effect=Remote._ask_pin))
        with pytest.raises(error):
            run["water"].gather("level", timeout=10)
        assert tries.call_count == 1
