"""The helpers that tests/cli/test_demo.py shares with other tests."""

from contextlib import contextmanager

import livesteer
from tests.support import wait_until
from tests.system.support import LIVESTEER, TIMEOUT_S, running


@contextmanager
def demo(folder, *words):
    """Yields the process and a client, as soon as connection.json is there."""
    connection = folder / "connection.json"
    connection.unlink(missing_ok=True)
    with running([*LIVESTEER, "demo", "--dir", folder, "--own-cores", *words], folder.parent / "demo.out") as process:
        wait_until(lambda: connection.exists() or process.poll() is not None, 300.0)
        assert process.poll() is None
        with livesteer.connect(connection, timeout=TIMEOUT_S) as run:
            yield process, run


def printed(folder):
    return (folder.parent / "demo.out").read_text()
