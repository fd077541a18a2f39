"""Finds out which ghost points a region holds. That is decided by their owners, which may lie elsewhere.

A periodic image is a ghost whose position is shifted, and only the rank that owns the point knows where it is. So the
ranks pool either the ids of their ghosts or those of their own points in the region, whichever are fewer.
"""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np

from livesteer.commands.handlers import Ghosts
from livesteer.model.region import Region
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.objects.objects import Points

_PORTION_IDS = 1 << 20
_FEW_GHOSTS = 4096  # beyond these, format 2 asked only about those on or beyond the domain's edges
_NONE = np.empty(0, np.int64)


def follow_owners(comm: Communicator, points: Points | None, region: Any, as_format_2: bool) -> Ghosts:
    """Collective. Ghosts that it leaves out go by their own positions, as all do that have no ids."""
    rows = outer = ids = held = _NONE
    if points and (points.spec.ids or as_format_2):
        table = points.rows
        rows, ids = np.flatnonzero(table.ghost), table.ids
        held = ids[~table.ghost & Region.from_wire(region).contains(*table.positions.T)]
        if as_format_2:
            (low, high), positions = np.reshape(points.spec.domain, (2, -1)), table.positions[rows]
            outer = rows[((positions <= low) | (positions >= high)).any(1)]
    counts = np.full(3 * comm.size, np.inf)
    counts[comm.rank :: comm.size] = len(rows), len(outer), len(held)
    comm.minimum(counts)
    ghost_counts, outer_counts, held_counts = counts.astype(np.int64).reshape(3, -1)
    if as_format_2 and ghost_counts.sum() > _FEW_GHOSTS:
        rows, ghost_counts = outer, outer_counts
    ghosts, inside = ids[rows], np.zeros(len(rows), bool)
    if held_counts.sum() <= ghost_counts.sum():
        for pooled, _, _ in pool(comm, held, held_counts):
            inside |= np.isin(ghosts, pooled)
    else:
        for pooled, there, here in pool(comm, ghosts, ghost_counts):
            comm.minimum(outside := np.isin(pooled, held, invert=True).astype(np.float64))
            inside[here] = outside[there] == 0
    return rows, inside


def pool(comm: Communicator, own: np.ndarray, counts: np.ndarray) -> Iterator[tuple[np.ndarray, slice, slice]]:
    """All ranks' ids end to end, in portions, each with where this rank's are in it, and which of `own` they are."""
    start, total = int(counts[: comm.rank].sum()), int(counts.sum())
    for first in range(0, total, _PORTION_IDS):
        end = min(first + _PORTION_IDS, total)
        low, high = np.clip([start, start + len(own)], first, end).tolist()
        there, here = slice(low - first, high - first), slice(low - start, high - start)
        halves = np.full(2 * (end - first), np.inf)  # a float64 can't hold a whole id
        halves[2 * there.start : 2 * there.stop] = own[here].view(np.uint32)
        comm.minimum(halves)
        yield halves.astype(np.uint32).view(np.int64), there, here
