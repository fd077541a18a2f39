"""A pipe or terminal is non-blocking for all who share it once any of them, such as ssh or asyncio, has made it so."""

from __future__ import annotations

import os
import subprocess
import time

import pytest

from tests.support.deployment import deployment, until

LINES = 300_000


@pytest.mark.parametrize("blocking", [False, True])
def test_a_slow_reader_gets_all_the_output(tmp_path, blocking):
    reader, writer = os.pipe()
    os.set_blocking(writer, blocking)
    with deployment(tmp_path) as site, open(reader, "rb") as output:
        command = ("sh", "-c", f"seq -f line%.0f {LINES}; touch printed")
        words = ("livesteer", "run", "--dir", site.folder, "--shm-dir", site.shm, "--", *command)
        site.jobs.append(job := subprocess.Popen(words, cwd=tmp_path, stdout=writer))
        os.close(writer)
        until((tmp_path / "printed").exists, "the output")
        time.sleep(1)
        assert (output.read().count(b"line"), job.wait(90)) == (LINES, 0)
