"""`curl --retry` sends a nameless command again if its gateway dies before answering."""

import json
import sys
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from tests.support import wait_until

SOLVER = """
import os, time, livesteer
steering, step = livesteer.attach(), 0
steering.parameters("knobs", gain=livesteer.Param(0.0))
while steering.agree(1.0):
    time.sleep(0.02)
    steering.apply(step := step + 1)
    steering.publish(step, step)
    while os.path.exists(hold := os.environ["LIVESTEER_DIR"] + "/hold"):
        open(hold + "ing", "w").close()
        time.sleep(0.02)
"""


def post(cluster, gain):
    url, body = f"{cluster.urls[0]}/api/objects/knobs/commands/set?wait=1&timeout=100", json.dumps({"gain": gain})
    request = urllib.request.Request(url, body.encode(), {"Authorization": f"Bearer {cluster.token}"})
    with suppress(OSError):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
                return response.status
        except urllib.error.HTTPError as error:
            return error.code


def test_only_the_command_that_was_never_answered_is_refused(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, "-c", SOLVER])
    with cluster.connect(timeout=60) as run, ThreadPoolExecutor(1) as thread:
        assert post(cluster, 1) == 200
        (cluster.folder / "hold").touch()
        wait_until((cluster.folder / "holding").exists)
        waiting = thread.submit(post, cluster, 2)
        wait_until(lambda: len(run.history()) == 2)
        cluster.kill("gateway0")
        assert waiting.result() is None
        (cluster.folder / "hold").unlink()
        cluster.wait_ready()
        assert [post(cluster, gain) for gain in (2, 1, 2)] == [409, 200, 200]
        assert len(run.history()) == 4
