"""How a rank learns from the run's folder that another job has taken the run over.

Each attempt leaves its number there. So a job finds out though its agents are frozen or gone. Every rank looks for
itself, since each may write a checkpoint file alone.
"""

from __future__ import annotations

import logging
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Thread
from typing import TypeVar

from livesteer.log.disk import sync_folder
from livesteer.model.errors import SteeringError

T = TypeVar("T")
_GLANCE_S = 0.25
logger = logging.getLogger(__name__)


def started_file(folder: Path, run_id: str) -> Path:
    return folder / f"started-{run_id}"


def closed_file(folder: Path, run_id: str) -> Path:
    """It holds the number of the last attempt to have closed, by which `tend` tells an end from a death."""
    return folder / f"closed-{run_id}"


def attempt_in(path: Path) -> int:
    with suppress(OSError, ValueError):
        return int(path.read_bytes() or path.name.startswith("started"))  # The first attempt leaves that empty.
    return 0


def note_attempt(folder: Path, run_id: str, attempt: int, file_of: Callable[[Path, str], Path] = started_file) -> None:
    """It is written in place, where NFS clients look. It is never emptied first, as a kill would leave it so."""
    if file_of is started_file:  # Numbers recur if the log has gone back.
        closed_file(folder, run_id).unlink(missing_ok=True)
    with open(os.open(file_of(folder, run_id), os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
        file.write(str(attempt))
        file.truncate()
    sync_folder(folder)


class Lookout:
    """A folder that hangs is waited for only briefly."""

    def __init__(self, folder: Path, run_id: str, attempt: int) -> None:
        self.folder, self._run_id = folder.absolute(), run_id
        self._started, self._attempt = started_file(self.folder, run_id), attempt
        self._looking: Thread | None = None

    def is_taken_over(self) -> bool:
        return bool(self.within(_GLANCE_S, self.finds_later_attempt))

    def note_closing(self) -> None:
        self.within(_GLANCE_S, lambda: note_attempt(self.folder, self._run_id, self._attempt, closed_file))

    def finds_later_attempt(self) -> bool:
        """However long that takes."""
        with suppress(FileNotFoundError, ValueError):  # the first attempt leaves it empty
            return int(self._started.read_bytes()) > self._attempt
        return False

    def within(self, limit_s: float, work: Callable[[], T], *errors: type[Exception]) -> T | None:
        """None if it takes longer, or fails as reading does or with one of `errors`."""
        found: list[T] = []
        expected: tuple[type[Exception], ...] = (OSError, SteeringError, *errors)

        def look() -> None:
            try:
                found.append(work())
            except expected as error:
                logger.debug("cannot read the run's folder or its log: %s", error)

        if not (self._looking and self._looking.is_alive()):
            self._looking = Thread(target=look, daemon=True)
            try:
                self._looking.start()
            except RuntimeError:  # at the limit of threads, or as Python 3.12.2 exits
                look()
            else:
                self._looking.join(limit_s)
        return found[0] if found else None
