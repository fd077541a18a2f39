"""Collects runs of stock writes to boxes of meshes, so that each field's can be made together."""

from __future__ import annotations

import logging
from collections.abc import Iterable
from itertools import takewhile

from livesteer.commands import handlers
from livesteer.commands.batch import Batch, compile_if_numba_is_loaded
from livesteer.model.entries import Staged
from livesteer.rank.objects import Handler, Mesh, Steerable

_STOCK = {"set": Handler(handlers.set_cells), "add": Handler(handlers.add_to_cells)}
logger = logging.getLogger(__name__)
compile_if_numba_is_loaded()  # ranks that are forked after this share the kernels

Done = tuple[list[Staged], list[int] | Exception]  # with the pieces that each touched here, or why they couldn't


class Writes:
    """Call `finish` before anything else looks at a mesh or changes it."""

    def __init__(self) -> None:
        compile_if_numba_is_loaded()
        self._groups: dict[tuple[Mesh, str], tuple[Batch, list[Staged]]] = {}

    def take(self, entries: Iterable[Staged], target: Steerable | None, field: str) -> list[Staged]:
        """Returns the first of these writes, up to one that must be run by its handler."""
        if not isinstance(target, Mesh) or not _STOCK.items() <= target.handlers.items():
            return []
        name = (target, field)
        batch, taken = self._groups.get(name) or self._groups.setdefault(name, (Batch(*name), []))
        run = list(entries if batch.possible else takewhile(lambda it: batch.misses(it.write), entries))
        taken += run
        return run

    def finish(self) -> list[Done]:
        groups, self._groups = self._groups, {}
        done: list[Done] = []
        for (target, field), (batch, entries) in groups.items():
            try:
                done.append((entries, batch.write(b"".join([it.write for it in entries]))))
            except Exception as failure:
                logger.exception("writing to %s[%r] raised", target.spec.name, field)
                target.touched()
                done.append((entries, failure))
        return done
