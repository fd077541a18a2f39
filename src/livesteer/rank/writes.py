"""Collects a run of stock writes to boxes of meshes, so that each field's can be made together."""

from __future__ import annotations

import logging
from typing import NamedTuple

from livesteer.commands import handlers
from livesteer.commands.batch import Batch, Write, compile_if_numba_is_loaded
from livesteer.model.entries import Command, Entry
from livesteer.rank.objects import Mesh, Steerable

_ADDS: dict[object, bool] = {handlers.set_cells: False, handlers.add_to_cells: True}
logger = logging.getLogger(__name__)
compile_if_numba_is_loaded()  # ranks that are forked after this share the kernels

Done = tuple[Entry, int, Exception | None]  # with the pieces that it touched here, or why it couldn't


class _Group(NamedTuple):
    batch: Batch
    entries: list[Entry]
    writes: list[Write]


class Writes:
    """Call `finish` before anything else looks at a mesh or changes it."""

    def __init__(self) -> None:
        compile_if_numba_is_loaded()
        self._groups: dict[tuple[Mesh, str], _Group] = {}
        self._done: list[Done] = []

    def take(self, entry: Entry, command: Command, target: Steerable | None) -> bool:
        """False if the command is not such a write, and must be run by its handler."""
        if not isinstance(target, Mesh) or not (handler := target.handlers.get(command.name)):
            return False
        args, adds = command.args, _ADDS.get(handler.apply)
        if adds is None or type(box := args.get("region")) is not list:
            return False
        name = (target, args["field"])
        batch, entries, writes = self._groups.get(name) or self._groups.setdefault(name, _Group(Batch(*name), [], []))
        if batch.misses(box):
            self._done.append((entry, 0, None))
        elif batch.possible:
            entries.append(entry)
            writes.append(Write(box, adds, args["value"]))
        else:
            return False
        return True

    def finish(self) -> list[Done]:
        groups, done, self._groups, self._done = self._groups, self._done, {}, []
        for (target, field), (batch, entries, writes) in groups.items():
            try:
                done += [(entry, pieces, None) for entry, pieces in zip(entries, batch.write(writes), strict=True)]
            except Exception as failure:
                logger.exception("writing to %s[%r] raised", target.spec.name, field)
                target.touched()
                done += [(entry, 0, failure) for entry in entries]
        return done
