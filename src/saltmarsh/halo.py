"""What one rank knows of the mesh: its own leaves and those that touch them, and what follows for ghost exchange.

Contact is symmetric and both sides sort by key, so each rank works out what its partners will send it, and in which
order. Nobody asks for anything.
"""

from __future__ import annotations

from collections.abc import Mapping

import numpy as np

from saltmarsh.comm import Communicator
from saltmarsh.quadtree import CORNER, SOUTH, Grid, contacts

Runs = dict[int, slice]


def _runs(owner: np.ndarray) -> Runs:
    """The slice that each rank takes up in a sorted column of owners."""
    ends = [*(np.flatnonzero(owner[1:] != owner[:-1]) + 1).tolist(), len(owner)] if len(owner) else []
    return {int(owner[start]): slice(start, end) for start, end in zip([0, *ends], ends, strict=False)}


def _distinct(codes: np.ndarray) -> np.ndarray:
    ordered = np.sort(codes)
    return ordered[np.diff(ordered, prepend=-1) > 0]


class Halo:
    """A table of leaves in key order: `key`, `level` and `owner`, of which `mine` are this rank's."""

    def __init__(self, grid: Grid, comm: Communicator, key: np.ndarray, level: np.ndarray, owner: np.ndarray) -> None:
        """Build from any sorted table that includes every leaf touching this rank's. The rest is dropped."""
        self._grid = grid
        self._comm = comm
        known = owner == comm.rank
        leaf, side, other = contacts(key, level, np.flatnonzero(known), grid.extent).T
        known[other] = True
        place = np.cumsum(known) - 1
        self.key, self.level, self.owner = key[known], level[known], owner[known]
        self.mine = np.flatnonzero(self.owner == comm.rank)
        self._leaf, self._side, self._other = place[leaf], side.astype(np.int64), place[other]

        across = self.owner[self._other] != comm.rank
        partner = self.owner[self._other[across]] * len(self.key)
        self._told, self._told_runs = self._by_partner(partner + self._leaf[across], 1)
        self._heard, self._heard_runs = self._by_partner(partner + self._other[across], 1)

    def _by_partner(self, codes: np.ndarray, per_leaf: int) -> tuple[np.ndarray, Runs]:
        partner, item = np.divmod(_distinct(codes), max(len(self.key), 1) * per_leaf)
        return item, _runs(partner)

    def around(self, chosen: np.ndarray) -> np.ndarray:
        """Widen a mask of this rank's leaves to all that touch them."""
        wider = chosen.copy()
        wider[self._other[chosen[self._leaf]]] = True
        return wider

    def share(self, column: np.ndarray, notes: Mapping[int, int], noted_by: list[int]) -> dict[int, int]:
        """Fill in an int64 column for other ranks' leaves from their owners. Collective.

        A number for any rank can ride along in `notes`. Those from the ranks in `noted_by` are returned.
        """
        told = column[self._told]
        sends = {rank: told[run] for rank, run in self._told_runs.items()}
        for rank, note in notes.items():
            sends[rank] = np.append(sends.get(rank, told[:0]), note)
        received = self._comm.exchange(sends, {*self._heard_runs, *noted_by})
        for rank, run in self._heard_runs.items():
            column[self._heard[run]] = received[rank].view(np.int64)[: run.stop - run.start]
        return {rank: int(received[rank].view(np.int64)[-1]) for rank in noted_by}

    def plan_ghosts(self, row: np.ndarray) -> None:
        """Work out the stencil's table of faces and the strips to swap, given the rows of this rank's leaves."""
        is_face = self._side < CORNER
        leaf, side, other = self._leaf[is_face], self._side[is_face], self._other[is_face]
        row_of = np.full(len(self.key), -1)
        row_of[self.mine] = row
        source = row_of[other]
        across = source < 0
        partner = self.owner[other[across]] * len(self.key)

        sent, self._sent_runs = self._by_partner((partner + leaf[across]) * 4 + side[across], 4)
        self.sent_rows, self.sent_sides = row_of[sent >> 2], sent & 3
        wanted = (partner + other[across]) * 4 + (side[across] ^ 1)
        source[across] = -1 - np.searchsorted(_distinct(wanted), wanted)

        # Along the face, the finer patch starts `offset` of its own cells after the coarser one.
        first = self._grid.first_cells(self.key, self.level).ravel()
        own, theirs = first[2 * leaf + (side < SOUTH)], first[2 * other + (side < SOUTH)]
        finer = self.level[other] - self.level[leaf]
        offset = np.abs((own << np.maximum(finer, 0)) - (theirs << np.maximum(-finer, 0)))
        self.faces = np.column_stack((side, source, finer, offset))
        self.first_face = np.append(np.searchsorted(leaf, self.mine), len(leaf))

    def swap_strips(self, strips: np.ndarray) -> np.ndarray:
        """Send this rank's packed edge strips, and return its partners' in the order that `faces` uses. Collective."""
        by_strip = strips.reshape(-1, 4 * self._grid.patch_size)
        received = self._comm.exchange({rank: by_strip[run] for rank, run in self._sent_runs.items()}, self._sent_runs)
        return np.concatenate([received[rank] for rank in self._sent_runs]).view(np.float64) if received else strips
