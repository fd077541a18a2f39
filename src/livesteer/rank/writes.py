"""Collects runs of stock writes to boxes of meshes, so that each field's can be made and recorded together."""

from __future__ import annotations

import logging

import numpy as np

from livesteer.commands import handlers
from livesteer.commands.batch import Batch, compile_if_numba_is_loaded
from livesteer.frames.control import FATES, OUTCOME_RING
from livesteer.rank.objects import Handler, Mesh, Steerable
from livesteer.wire.runs import HASH_BYTES, Run

_STOCK = {"set": Handler(handlers.set_cells), "add": Handler(handlers.add_to_cells)}
_SHORT_HASH = (1 << 48) - 1
logger = logging.getLogger(__name__)
compile_if_numba_is_loaded()  # ranks that are forked after this share the kernels

Done = tuple[list[Run], list[int] | Exception]  # with the pieces that each write touched here, or why they couldn't


class Writes:
    """Call `finish` before anything else looks at a mesh or changes it."""

    def __init__(self) -> None:
        compile_if_numba_is_loaded()
        self._groups: dict[tuple[Mesh, str], tuple[Batch, list[Run]]] = {}

    def take(self, target: Steerable | None, field: str, run: Run, first: int, last: int) -> int:
        """Take these writes of a run, or those before one that must go to its handler. Returns how many."""
        if not isinstance(target, Mesh) or not _STOCK.items() <= target.handlers.items():
            return 0
        name = (target, field)
        if name not in self._groups:
            batch = Batch(target, field)
            if any(batch.overlaps(other) for other, _ in self._groups.values()):
                return 0  # the other field's writes must come first
            self._groups[name] = (batch, [])
        batch, runs = self._groups[name]
        if not batch.possible:
            last = next((at - 1 for at in range(first, last + 1) if not batch.misses(run.box_at(at))), last)
        if first <= last:
            runs.append(run.part(first, last))
        return last + 1 - first

    def finish(self) -> list[Done]:
        groups, self._groups = self._groups, {}
        done: list[Done] = []
        for (target, field), (batch, runs) in groups.items():
            try:
                if runs:
                    done.append((runs, batch.write(b"".join([run.writes for run in runs]))))
            except Exception as failure:
                logger.exception("writing to %s[%r] raised", target.spec.name, field)
                target.touched()
                for run in runs:
                    for at in range(run.first, run.last + 1):
                        done.append(([run.part(at, at)], [0] if batch.misses(run.box_at(at)) else failure))
        return done


def record_applied(ring: np.ndarray, runs: list[Run], step: int, pieces: list[int]) -> None:
    """Fill in a rank's ring of outcomes for whole runs."""
    rows = np.empty(len(pieces), ring.dtype)
    rows["hash"] = np.frombuffer(b"".join([run.hashes for run in runs]), "<i8")[:: HASH_BYTES // 8] & _SHORT_HASH
    rows["step"], rows["pieces"], rows["fate"] = step, pieces, FATES.index("applied")
    ring.put([index % OUTCOME_RING for run in runs for index in range(run.first, run.last + 1)], rows)
