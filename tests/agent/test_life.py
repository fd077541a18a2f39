"""An agent tells a live rank from a dead one, whatever their process ids mean to each other."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from livesteer.agent.frames import NodeFrames
from livesteer.agent.processes import count_running, rank_state
from tests.support import ROOT, wait_until

CONTAINER = ["unshare", "--pid", "--fork", "--kill-child", *["--map-root-user"] * bool(os.geteuid())]


@pytest.mark.parametrize("around", [[], CONTAINER], ids=["beside", "in a container"])
def test_a_rank_is_seen_to_work_stop_and_die(tmp_path, around):
    if subprocess.run([*around, "true"]).returncode:
        pytest.skip("this user may not make namespaces")
    argv = [*around, sys.executable, "-m", "tests.programs.forking_rank", tmp_path]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=ROOT) as job:
        assert job.stdout.readline()
        rank = psutil.Process(job.pid).children()[0] if around else psutil.Process(job.pid)
        try:
            frames = NodeFrames(tmp_path / "node")
            frames.scan()
            assert rank_state(frames.readers[0]) == "working" and count_running(frames.readers) == 1
            rank.send_signal(signal.SIGSTOP)
            wait_until(lambda: rank_state(frames.readers[0]) == "stopped", 20)
        finally:
            rank.kill()
        wait_until(lambda: rank_state(frames.readers[0]) == "dead", 20)
