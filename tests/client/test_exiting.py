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


# This destructor runs straight after the client's own. It has a daemon thread call, and then calls itself.
LATE_CALLS = """
import atexit, threading, time
from livesteer.client.blocking import Worker

class Late:
    def __del__(self):
        may_call.set()
        time.sleep(0.3)
        try:
            worker.call(int)
        except Exception as error:
            print(type(error).__name__, worker.running)

worker, may_call = Worker(), threading.Event()
threading.Thread(target=lambda: may_call.wait() and worker.call(int), daemon=True).start()
atexit.register(id, Late())
"""


def test_after_exit_handlers_a_destructor_is_refused_and_a_daemon_thread_just_waits():
    done = subprocess.run([sys.executable, "-c", LATE_CALLS], capture_output=True, text=True, timeout=60)
    assert (done.returncode, done.stdout, done.stderr) == (0, "Unavailable False\n", "")
