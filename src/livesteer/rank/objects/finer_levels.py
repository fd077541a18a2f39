"""Where levels are nested, a rank must know which of its cells other ranks' patches cover.

A query learns that in a first round through the gateway. A record has no gateway, so the ranks tell each other.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model import outlines
from livesteer.rank.collectives.comm import Communicator


class FinerLevels:
    def __init__(self, comm: Communicator) -> None:
        self._comm = comm
        self._known: dict[str, tuple[Any, bytes]] = {}  # by mesh: this rank's table, and all ranks' boxes

    def of(self, name: str, pieces: Any) -> bytes:
        """The outline of the levels above the coarsest. Collective: one reduction, and two more after a regrid."""
        comm, table = self._comm, getattr(pieces, "table", None)
        known = self._known.get(name)
        comm.minimum(is_same := np.array([float(known is not None and known[0] is table)]))
        if known and is_same[0]:
            return known[1]
        own = outlines.finer_boxes(outlines.of_layouts(pieces.grid, pieces.layouts) if table else b"").ravel()
        sizes = np.full(comm.size, np.inf)
        sizes[comm.rank] = len(own)
        comm.minimum(sizes)
        boxes, start = np.full(int(sizes.sum()) + 1, np.inf), int(sizes[: comm.rank].sum())
        boxes[start : start + len(own)] = own
        comm.minimum(boxes)
        self._known[name] = table, boxes[:-1].astype(np.int64).tobytes()
        return self._known[name][1]
