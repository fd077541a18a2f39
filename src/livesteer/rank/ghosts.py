"""Finds out which ghost points a region holds. That is decided by their owners, which may lie elsewhere.

A periodic image is a ghost whose position is shifted, and only the rank that owns the point knows where it is. So the
ranks ask each other: about every ghost if there are few, and otherwise about those on or beyond the domain's edges.
"""

from __future__ import annotations

import numpy as np

from livesteer.commands.handlers import Ghosts
from livesteer.model.parts import Rows
from livesteer.model.region import Region
from livesteer.rank.comm import Communicator

_FEW_GHOSTS = 4096
_NO_ROWS = Rows(np.empty(0, np.int64), np.empty((0, 2)), np.empty(0, bool))


def follow_owners(comm: Communicator, table: Rows | None, domain: tuple[float, ...], region: Region) -> Ghosts | None:
    """Collective. `table` is None on a rank that lacks the points."""
    table = table or _NO_ROWS
    every = outer = np.flatnonzero(table.ghost)
    if len(every):
        (low, high), positions = np.reshape(domain, (2, -1)), table.positions[every]
        outer = every[((positions <= low) | (positions >= high)).any(1)]
    counts = _join(comm, np.array([len(every), len(outer)]), 2 * comm.rank, 2 * comm.size).reshape(-1, 2)
    rows, sizes = (every, counts[:, 0]) if counts[:, 0].sum() <= _FEW_GHOSTS else (outer, counts[:, 1])
    start, total = int(sizes[: comm.rank].sum()), int(sizes.sum())
    if not total:
        return None
    halves = table.ids[rows].view(np.uint32)  # a float64 can't hold a whole id
    asked = _join(comm, halves, 2 * start, 2 * total).astype(np.uint32).view(np.int64)
    held = table.ids[~table.ghost & region.contains(*table.positions.T)]
    outside = np.isin(asked, held, invert=True).astype(np.float64)
    comm.minimum(outside)
    return rows, outside[start : start + len(rows)] == 0


def _join(comm: Communicator, own: np.ndarray, start: int, size: int) -> np.ndarray:
    """Every rank's numbers, end to end."""
    joined = np.full(size, np.inf)
    joined[start : start + len(own)] = own
    comm.minimum(joined)
    return joined
