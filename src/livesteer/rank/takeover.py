"""How a job that was taken for dead finds out that the run has gone on without it.

It may wake with nothing around it that knows, since its agents and gateway were frozen too, or are gone. So rank 0
looks in the run's folder, where each attempt leaves its number and the gateways leave their marks.
"""

from __future__ import annotations

import os
from contextlib import suppress
from pathlib import Path
from threading import Thread

from livesteer.log import marks
from livesteer.log.disk import sync_folder
from livesteer.model.cluster import Cluster

_PATIENCE_S = 0.25  # for a folder that hangs


def started_file(folder: Path, run_id: str) -> Path:
    return folder / f"started-{run_id}"


def note_attempt(folder: Path, run_id: str, attempt: int) -> None:
    with open(os.open(started_file(folder, run_id), os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
        file.write(str(attempt))
    sync_folder(folder)


class Takeover:
    def __init__(self, folder: Path, cluster: Cluster, attempt: int) -> None:
        self._file, self._attempt = started_file(folder, cluster.run_id).absolute(), attempt
        self._marks = [marks.mark_in(self._file.parent, cluster.run_id, it) for it in range(len(cluster.gateways))]
        self._head = 0
        self._looking: Thread | None = None

    def commands_since(self) -> int:
        """How many commands the run has, if a later attempt has begun. Otherwise 0."""
        if not (self._looking and self._looking.is_alive()):
            self._looking = Thread(target=self._look, daemon=True)
            self._looking.start()
            self._looking.join(_PATIENCE_S)
        return self._head

    def _look(self) -> None:
        with suppress(OSError, ValueError):
            if int(self._file.read_bytes()) > self._attempt:
                self._head = max([it.head for it in marks.read_marks(self._marks).values()], default=0)
