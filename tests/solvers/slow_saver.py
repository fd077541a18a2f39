"""A rank that notes its signals in files, and takes 6 s to save after SIGTERM."""

import os
import pathlib
import signal
import time

stop = []
signal.signal(signal.SIGTERM, lambda *_: stop.append(True))
signal.signal(signal.SIGUSR2, lambda *_: pathlib.Path(f"warned-{os.getpid()}").touch())
pathlib.Path(f"ready-{os.getpid()}").touch()
while not stop:
    time.sleep(0.01)
time.sleep(6)
pathlib.Path(f"saved-{os.getpid()}").touch()
