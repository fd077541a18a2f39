"""Keeps a waiting command from reaching the next object of its name, across a resume.

A resumed solver never repeats a `delete` that came between its checkpoint and the next step. What it then declares
looks just like the checkpoint's object. So if such a deletion leaves a schedule or series without its object, and the
run goes on, rank 0 notes that in the run's folder. An attempt from there in which the object is still there stops.
Backups and branches carry the notes (log/settings.py).

    runs/RUN_ID/deletions/STEP-INDEX    the keys of the deleted objects, as JSON
"""

from __future__ import annotations

import json
from collections.abc import Iterable, Mapping
from pathlib import Path

from livesteer.model.entries import Command, Progress, cure_for
from livesteer.model.spec import name_in
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.log.takeover import Lookout

_WRITE_S, _READ_S = 0.25, 10.0


class Deletions:
    __slots__ = ("__dict__", "unwritten")  # native/step.c uses this in place.

    def __init__(self, comm: Communicator, lookout: Lookout | None, resumed: Progress) -> None:
        self._comm = comm
        self._lookout = lookout if comm.rank == 0 else None
        self._resumed = resumed
        self._saved_step = self._saved_index = -2  # No checkpoint has this step.
        self._awaited: set[str] = set()  # The last checkpoint has commands waiting for the objects with these keys.
        self.unwritten: list[str] = []  # The objects with these keys have been deleted since.
        self._written: list[str] = []

    def note_checkpoint(self, step: int, index: int, waiting: Iterable[Command]) -> None:
        if step != self._saved_step:
            self._saved_step = step
            self._saved_index = index
            self._written = []
            self._awaited = {it.key for command in waiting for it in command.of_objects}

    def note_deletion(self, step: int, key: str) -> None:
        if self._lookout and step == self._saved_step and key in self._awaited:
            self.unwritten.append(key)

    def write(self) -> None:
        """Call it at the next boundary or declaration. A solver that has neither may only have tidied up."""
        assert self._lookout
        path = self._path(self._lookout, self._saved_step, self._saved_index)
        self._written += self.unwritten
        self.unwritten = []
        text = json.dumps(self._written)

        def write() -> None:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)

        self._lookout.within(_WRITE_S, write)

    def objection(self, waiting: Mapping[int, Command], incarnations: Mapping[str, int]) -> str:
        """Why a resumed attempt can't pass its first boundary, with these commands by index. Collective."""
        keys = None
        if self._lookout:
            path = self._path(self._lookout, self._resumed.step, self._resumed.index)
            keys = self._lookout.within(_READ_S, lambda: json.loads(path.read_bytes()), ValueError)
        for key in json.loads(self._comm.broadcast(json.dumps(keys or []).encode(), 0)):
            name = name_in(key)
            indices = [index for index, command in waiting.items() if key in [it.key for it in command.of_objects]]
            if indices and key == f"{name}#{incarnations.get(name, 0)}":
                return (
                    f"this attempt has left out a delete of {name!r} that followed its checkpoint, so the commands "
                    f"{indices}, which wait for that object, would reach the next of its name. Delete an object before "
                    f"the checkpoint, or else declare and delete it again when resuming. If it is the same object, "
                    + cure_for(indices)
                )
        return ""

    def _path(self, lookout: Lookout, step: int, index: int) -> Path:
        return lookout.folder / "runs" / self._resumed.run_id / "deletions" / f"{step}-{index}"
