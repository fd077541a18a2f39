"""A program may end with its connections open."""

import subprocess
import sys

# The C library's exit handler keeps the process alive after Python has been finalised, until the loop's timer is due.
PROGRAM = """
import atexit, ctypes

atexit.register(lambda: worker.call(worker._loop.call_later, 0.5, int) and print("still connected"))
from livesteer.client.blocking import Worker

worker, library = Worker(), ctypes.CDLL(None)
library["__cxa_atexit"](library.sleep, ctypes.c_void_p(1), None)
"""


def test_a_connection_serves_exit_handlers_and_does_not_wake_after_them():
    done = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, timeout=60)
    assert (done.returncode, done.stdout, done.stderr) == (0, "still connected\n", "")
