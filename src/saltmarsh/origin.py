"""Where a run's first mesh comes from, and how it is dealt out without any rank seeing all of it.

An origin knows how many leaves each root has, and can list the leaves of any roots. That gives every leaf its place
along the curve, and so its owner. Each rank lists only the roots of its own share and those that touch them.
"""

from __future__ import annotations

from abc import ABC, abstractmethod

import numpy as np

from saltmarsh.coast import BINS, Coast
from saltmarsh.comm import Communicator
from saltmarsh.gauges import Gauges, first_gauges
from saltmarsh.halo import Halo
from saltmarsh.options import Options
from saltmarsh.patches import PATCH, Memory, Patches
from saltmarsh.placement import PLACEMENTS
from saltmarsh.quadtree import FINEST, Grid, children
from saltmarsh.regrid import Mesh, at_or_above


class Origin(ABC):
    """A mesh and its contents, readable a few roots at a time."""

    leaves_per_root: np.ndarray

    @abstractmethod
    def leaves(self, roots: np.ndarray) -> np.ndarray:
        """The table of the leaves in these roots, in key order."""

    @abstractmethod
    def fill(self, patches: Patches) -> Gauges:
        """Write the values of some of the leaves that were listed last, and return the gauges on them."""


class Scenario(Origin):
    """The state at step 0. Making one is collective."""

    def __init__(self, options: Options, grid: Grid, coast: Coast, comm: Communicator) -> None:
        self._options = options
        self._grid = grid
        self._coast = coast
        count = len(grid.root_keys)
        share = np.arange(comm.rank * count // comm.size, (comm.rank + 1) * count // comm.size)
        histogram = np.bincount(self._descend(share, 0)[1], minlength=BINS)
        comm.sum(histogram)
        self._threshold = int(np.argmin(np.abs(count + 3 * at_or_above(histogram) - options.patches)))
        self.leaves_per_root = np.bincount(grid.root_of(self.leaves(share)["key"]), minlength=count).astype(np.int16)
        comm.sum(self.leaves_per_root)

    def _descend(self, roots: np.ndarray, threshold: int) -> tuple[np.ndarray, np.ndarray]:
        """Split what reaches the threshold. Returns the leaves' keys and levels, and the priority of each split."""
        key, level = self._grid.root_keys[roots], np.zeros(len(roots), np.int64)
        ceiling = np.full(len(roots), BINS)
        leaves, splits = [], []
        for _ in range(FINEST):
            priority = self._coast.priority(key, level, self._coast.initial_shore(key, level), 0)
            priority = np.minimum(priority, ceiling)
            split = priority >= threshold
            leaves.append((key[~split], level[~split]))
            splits.append(priority[split])
            key, level = children(key[split], level[split])
            ceiling = np.repeat(priority[split], 4)
        return np.hstack([*leaves, (key, level)]), np.concatenate(splits)

    def leaves(self, roots: np.ndarray) -> np.ndarray:
        found = self._descend(roots, self._threshold)[0]
        table = np.zeros(found.shape[1], PATCH)
        table["key"], table["level"] = found[:, np.argsort(found[0])]
        return table

    def fill(self, patches: Patches) -> Gauges:
        for block in patches.blocks():
            bed, surface = self._coast.terrain(*self._grid.centres(patches.key[block], patches.level[block]))
            values = {"bed": bed, "level": np.maximum(surface, bed)}
            for name, array in patches.fields.items():
                array[patches.row[block]] = values.get(name, 0.0)
        return Gauges(patches, first_gauges(self._options), set(range(self._options.gauges)))


def deal(origin: Origin, options: Options, grid: Grid, coast: Coast, comm: Communicator, memory: Memory) -> Mesh:
    """This rank's share of an origin. It sends no messages."""
    placement = PLACEMENTS[options.placement](options, grid, comm.rank, comm.size)
    ends = np.cumsum(origin.leaves_per_root, dtype=np.int64)
    total = int(ends[-1])
    share = placement.first_share(total)
    first, last = np.searchsorted(ends, [share.start, share.stop - 1], "right")
    roots = grid.with_neighbours(np.arange(first, last + 1 if share else first))
    table = origin.leaves(roots)
    counts = origin.leaves_per_root[roots].astype(np.int64)
    place = np.arange(len(table)) + np.repeat(ends[roots] - np.cumsum(counts), counts)
    owner = placement.first_owners(place, total)
    patches = Patches(options, grid, memory, table[owner == comm.rank])
    gauges = origin.fill(patches)
    patches.measure()
    halo = Halo(grid, comm, table["key"].copy(), table["level"].copy(), owner)
    return Mesh(comm, coast, placement, halo, patches, gauges)
