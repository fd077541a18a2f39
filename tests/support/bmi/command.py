"""The helpers that tests/bmi/test_command.py shares with other tests."""

import os
import subprocess
from contextlib import contextmanager, suppress

import livesteer
from tests.support import ROOT, wait_until


def start(folder, *words):
    (folder / "zoo").touch()
    with open(folder / "said", "w") as said:
        environment = os.environ | {"PYTHONPATH": str(ROOT)}
        return subprocess.Popen(["livesteer", "bmi", *words], cwd=folder, env=environment, stdout=said, stderr=said)


@contextmanager
def steered(folder, *words):
    """A client of the model, which it then stops."""

    def connected():
        assert process.poll() is None, (folder / "said").read_text()
        with suppress(livesteer.SteeringError):
            return livesteer.connect(folder / "run", timeout=60)

    with start(folder, "--pace", "0.02", "--budget", "0.5", *words) as process:
        try:
            with wait_until(connected) as run:
                wait_until(lambda: process.poll() is not None or (run.status().step or 0) > 1)
                yield run
                run["job"].stop()
            assert process.wait(60) == 0
        finally:
            process.terminate()
            print((folder / "said").read_text())
