"""Tells a signal to a whole job, which the solver has had already, from one to its launcher alone."""

from __future__ import annotations

import signal
import subprocess
import time
from contextlib import suppress

from livesteer.launch import family

_ROUND_S = 0.1  # for a scheduler to get round all of a job's processes


class Sentinel:
    """An idle process in a session of its own, which only such signals reach. It blocks them to keep them in view."""

    def __init__(self, is_apart: bool = True) -> None:
        """Unless it `is_apart`, it stays in its owner's process group, and so also has Ctrl-C."""
        self._heard: set[int] = set()
        self._is_apart = is_apart
        self._process = _start(is_apart)

    def has_had(self, number: int) -> bool:
        """Since this was last asked."""
        time.sleep(_ROUND_S)
        if pending := family.pending(self._process.pid):  # a second of the same kind wouldn't show
            self._heard |= pending
            with suppress(OSError):  # out of processes
                old, self._process = self._process, _start(self._is_apart)
                _end(old)
        had = number in self._heard
        self._heard.discard(number)
        return had

    def close(self) -> None:
        _end(self._process)


def _start(is_apart: bool) -> subprocess.Popen[bytes]:
    """It ends with its input, and so with its owner."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        return subprocess.Popen(
            ["/bin/sh", "-c", "read -r line"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=is_apart,
        )
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _end(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.communicate()
