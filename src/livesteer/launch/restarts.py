"""When a simulation is started again, on one machine or on a cluster. journal/restarts.md gives the reasons."""

from __future__ import annotations

import math
import os
import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from livesteer.launch.folder import LaunchError
from livesteer.launch.system import WARNING_SIGNALS
from livesteer.model.errors import SteeringError
from livesteer.rank.log.takeover import attempt_in, closed_file, started_file

if TYPE_CHECKING:
    from livesteer.wire.api import Status

COUNT = "LIVESTEER_RESTART"  # tells the command how many starts came before this one
SURVIVORS_S = 3.0  # for the other ranks to end by themselves, once one has died
ASK_EVERY_S = 0.5
_USERS_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT, *WARNING_SIGNALS)


def is_a_death(code: int) -> bool:
    """Whether this status is neither success nor a user's signal, as the kernel or a shell reports one."""
    return code != 0 and -code not in _USERS_SIGNALS and code - 128 not in _USERS_SIGNALS


def is_left_open(folder: Path, run_id: str) -> bool:
    """Whether the newest attempt has not closed. Its status can't tell: MPI's own aborts may give 143, like SIGTERM."""
    return attempt_in(closed_file(folder, run_id)) < attempt_in(started_file(folder, run_id))


class Restarts:
    def __init__(self, count_max: int, say: Callable[[str], None]) -> None:
        self.count = 0
        self.count_max = count_max
        self._say = say
        self._input_at: int | None = None
        with suppress(OSError):  # A pipe can't be read again.
            self._input_at = os.lseek(0, 0, os.SEEK_CUR)

    @property
    def env(self) -> dict[str, str]:
        return {COUNT: str(self.count)}

    def take(self, cause: str) -> None:
        """Raises LaunchError if none is left."""
        if self.count == self.count_max:
            raise LaunchError(f"{cause}, and no restart is left of {self.count_max}")
        self.count += 1
        self._say(f"Restart {self.count} of {self.count_max}, since {cause}.")
        if self._input_at is not None:
            os.lseek(0, self._input_at, os.SEEK_SET)


class StatusWatch:
    """A context manager that follows the run's status on a thread, so that a frozen gateway holds nothing up."""

    def __init__(self, connect: Callable[..., Any]) -> None:
        self.status: Status | None = None  # None while no gateway answers
        self.is_saved = False  # The present start's attempt was last heard to have ended, with all its records stored.
        self._connect = connect
        self._over: int | None = None  # the newest attempt that is not of the present start
        self._known = 0  # That attempt is this one, or a later one.
        self._is_late = False  # No status came before the start, so the first one may be of its attempt.
        self._dead_at = math.inf
        self._closed = threading.Event()
        self._heard = threading.Event()

    def __enter__(self) -> StatusWatch:
        threading.Thread(target=self._watch, name="status", daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()

    def expect_attempt(self, known: int = 0) -> None:
        """Call this just before each start. The run is `known` to have had so many attempts."""
        self._known, self._is_late, self._over = max(self._known, self._over or 0, known), False, None
        self.is_saved = False
        self._heard.clear()
        self._is_late = not self._heard.wait(4 * ASK_EVERY_S)
        self._dead_at = math.inf

    def claim(self, attempt: int) -> None:
        """This attempt is known to be of the present start."""
        self._known = min(self._known, attempt)
        self._over = attempt - 1 if self._over is None else min(self._over, attempt - 1)

    @property
    def state(self) -> str:
        """That of the present start's attempt. It is empty while no gateway answers."""
        status, over = self.status, self._over
        return "" if not status else status.state if over is not None and status.attempt > over else "waiting"

    @property
    def survivors_hang(self) -> bool:
        return time.monotonic() > self._dead_at + SURVIVORS_S

    def _watch(self) -> None:
        while not self._closed.is_set():
            with suppress(SteeringError), self._connect(timeout=2.0) as run:
                while not self._closed.is_set():
                    self._take(run.status())
                    self._closed.wait(ASK_EVERY_S)
            self.status = None
            self._closed.wait(ASK_EVERY_S)

    def _take(self, status: Status) -> None:
        begun = 0 if (status.attempt, status.state) == (1, "waiting") else status.attempt  # 1 is shown beforehand.
        if self._is_late and begun > self._known and status.state in ("running", "paused", "stalled"):
            self.claim(begun)
        if (over := self._over) is None:
            over = self._over = max(begun, self._known)
        if begun > over:
            self._known = begun
        if status.state == "dead" and status.attempt > over:
            self._dead_at = min(self._dead_at, time.monotonic())
        else:
            self._dead_at = math.inf
        self.is_saved = status.state == "ended" and status.attempt > over and not status.unsaved
        self.status = status
        self._heard.set()
