"""Who owns which patch. None of this affects the result.

At a regrid each rank gives some patches to one rank and takes some from one other, so migration needs no global
knowledge. It gives the requested share of the mean load, and more or less by how much more it holds than the taker,
which evens the load out.
"""

from __future__ import annotations

import numpy as np

from saltmarsh.options import Options
from saltmarsh.quadtree import Grid, scramble

GROUP_RANKS = 32
LEVELLING = 0.45  # above a half, the load would oscillate


def after_widest_gap(position: np.ndarray) -> int:
    """Where sorted positions on a ring of length 1 begin, read as one stretch of it."""
    return int(np.argmax(position - np.roll(position, 1) + (np.arange(len(position)) == 0)))


class Curve:
    """Each rank owns a stretch of the Morton curve, and gives its far end to the next: ownership creeps round."""

    def __init__(self, options: Options, grid: Grid, rank: int, size: int) -> None:
        self._grid = grid
        self._seed = options.seed
        self._rank = rank
        self._size = size

    def first_share(self, total: int) -> range:
        """The places along the curve of the leaves that may be dealt to this rank."""
        return range(-(-self._rank * total // self._size), -(-(self._rank + 1) * total // self._size))

    def first_owners(self, place: np.ndarray, total: int) -> np.ndarray:
        """The owners of the leaves at these places along the curve, when a run starts or resumes."""
        return place * self._size // total

    def partners(self, regrid: int) -> tuple[int, int]:
        """The rank that this one takes from at a regrid, and the rank that it gives to."""
        return (self._rank - 1) % self._size, (self._rank + 1) % self._size

    def keenest(self, key: np.ndarray, regrid: int) -> np.ndarray:
        """Indices into this rank's sorted keys, with the first to leave first."""
        return np.roll(np.arange(len(key)), -after_widest_gap(self._grid.along_curve(key)))[::-1]

    def quota(self, fraction: float, total: int, held: int, taker_holds: int, regrid: int) -> int:
        """How many patches to give."""
        mean = total / self._size
        wanted = min(max(fraction * mean + LEVELLING * (held - taker_holds), 0), 2 * fraction * max(mean, held))
        return int(wanted + scramble(np.array([self._rank]), regrid)[0])


class Scattered(Curve):
    """A group of ranks owns a stretch, and deals it out in no order. Rank r is in group r % groups, so that the
    ranks of one node are in different groups."""

    def __init__(self, options: Options, grid: Grid, rank: int, size: int) -> None:
        super().__init__(options, grid, rank, size)
        self._groups = -(-size // GROUP_RANKS)
        self._members = (size - np.arange(self._groups) - 1) // self._groups + 1
        self._ranks_before = np.append(0, np.cumsum(self._members))

    def first_share(self, total: int) -> range:
        group = self._rank % self._groups
        return range(*(-(-self._ranks_before[group : group + 2] * total // self._size)))

    def first_owners(self, place: np.ndarray, total: int) -> np.ndarray:
        group = np.searchsorted(self._ranks_before, super().first_owners(place, total), "right") - 1
        members = self._members[group]
        # Each round of the deal starts at a random member, so the shares come out equal.
        start = (scramble(place // members, self._seed) * members).astype(np.int64)
        return (place + start) % members * self._groups + group

    def partners(self, regrid: int) -> tuple[int, int]:
        member, group = divmod(self._rank, self._groups)
        members = int(self._members[group])
        shift = 1 + regrid % max(members - 1, 1)
        return (member - shift) % members * self._groups + group, (member + shift) % members * self._groups + group

    def keenest(self, key: np.ndarray, regrid: int) -> np.ndarray:
        return np.argsort(scramble(key, self._seed + regrid))


PLACEMENTS = {"curve": Curve, "scattered": Scattered}
