"""The solver's checkpoints: which one `saved` is about, and what those that clients asked for have cost."""

from __future__ import annotations

import os
from collections.abc import Callable

from msgspec.structs import replace

from livesteer.budget.extra_work import ExtraWork
from livesteer.budget.sensor import Sensor
from livesteer.model.entries import Checkpoint
from livesteer.model.errors import UsageError

PATH_CHARS_MAX = 1024


class Saves:
    """A save's receipt is written before the solver acts on it. So each save is billed for the one before it."""

    def __init__(self, send: Callable[[Checkpoint], None]) -> None:
        self.due_s = 0.0  # This boundary's receipts are to be billed for so much.
        self._send = send
        self._taken: Checkpoint | None = None  # This is the last, without its path.
        self._asked_at: int | None = None  # A client last asked for one at this step.
        self._work = ExtraWork()
        self._unbilled_s = 0.0

    def ask(self, step: int) -> None:
        self.due_s, self._unbilled_s, self._asked_at = self.due_s + self._unbilled_s, 0.0, step

    def note_taken(self, step: int, time: float | None, index: int) -> None:
        self._taken = Checkpoint(step, time, "", index)
        self._work.begin(step == self._asked_at, sampled=False)

    def note_whole(self, path: str | os.PathLike[str], step: int, sensor: Sensor) -> None:
        """A solver that has gone on to later steps has written the files beside its work, and is not charged."""
        if not self._taken:
            raise UsageError("saved(path) must follow checkpoint(), whose bytes are to be among those files")
        text = os.path.abspath(path) if isinstance(path, str | os.PathLike) and os.fspath(path) else None
        if not (isinstance(text, str) and text.isprintable() and len(text) <= PATH_CHARS_MAX):
            raise UsageError(
                f"saved takes the path of a file or folder, in up to {PATH_CHARS_MAX} printable characters"
            )
        if step == self._asked_at:
            self._unbilled_s += sensor.add_effects(*self._work.end())
        self._send(replace(self._taken, path=text))
