"""The forest of quadtrees, as arithmetic on keys.

A patch is a key and a level. Its key interleaves the bits of its lower corner, counted in patches of the finest level.
Sorting by key walks the Morton curve, puts siblings side by side, and turns "which leaf holds this point?" into a
binary search. Neighbouring leaves may differ by any number of levels.
"""

from __future__ import annotations

import math
from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np
from numba import njit

LEVELS = 5
FINEST = LEVELS - 1
ROOT_SIDE = 1 << FINEST  # in finest patches
ROOT_BITS = 2 * FINEST
DOMAIN = (0.0, 0.0, 12000.0, 8000.0)
LEAVES_PER_ROOT = 24  # on average: enough for all levels, with most of the domain coarse
WEST, EAST, SOUTH, NORTH, CORNER = range(5)


@njit(cache=True, inline="always")
def _spread(bits: int) -> int:
    bits = (bits | bits << 8) & 0x00FF00FF
    bits = (bits | bits << 4) & 0x0F0F0F0F
    bits = (bits | bits << 2) & 0x33333333
    return (bits | bits << 1) & 0x55555555


@njit(cache=True, inline="always")
def _squeeze(bits: int) -> int:
    bits &= 0x55555555
    bits = (bits | bits >> 1) & 0x33333333
    bits = (bits | bits >> 2) & 0x0F0F0F0F
    bits = (bits | bits >> 4) & 0x00FF00FF
    return (bits | bits >> 8) & 0xFFFF


@njit(cache=True)
def keys_of(corner: np.ndarray) -> np.ndarray:
    """The keys of corners (n, 2), in finest patches."""
    key = np.empty(len(corner), np.int64)
    for i in range(len(key)):
        key[i] = _spread(corner[i, 0]) | _spread(corner[i, 1]) << 1
    return key


@njit(cache=True)
def corners_of(key: np.ndarray) -> np.ndarray:
    """The lower corners (n, 2) of keys, in finest patches."""
    corner = np.empty((len(key), 2), np.int64)
    for i in range(len(key)):
        corner[i, 0] = _squeeze(key[i])
        corner[i, 1] = _squeeze(key[i] >> 1)
    return corner


@njit(cache=True)
def _find_first_cells(key: np.ndarray, level: np.ndarray, size: int, first: np.ndarray) -> None:
    for i in range(len(key)):
        first[i, 0] = (_squeeze(key[i]) >> (FINEST - level[i])) * size
        first[i, 1] = (_squeeze(key[i] >> 1) >> (FINEST - level[i])) * size


def span(level: np.ndarray) -> np.ndarray:
    """How many keys a patch of each level covers."""
    return 1 << 2 * (FINEST - level)


def children(key: np.ndarray, level: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The keys and levels of the four children of each patch, in key order."""
    return (key[:, None] + np.arange(4) * span(level + 1)[:, None]).ravel(), np.repeat(level + 1, 4)


def scramble(values: np.ndarray, salt: int) -> np.ndarray:
    """A fixed pseudo-random number in [0, 1) for each integer: SplitMix64's finaliser."""
    bits = values.astype(np.uint64) + np.uint64((salt + 1) * 0x9E3779B97F4A7C15 % 2**64)
    bits = (bits ^ bits >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> 27) * np.uint64(0x94D049BB133111EB)
    return (bits >> 11) * 2.0**-53


@dataclass(frozen=True)
class Grid:
    """The roots that tile the domain, and the size of a patch in cells."""

    roots_x: int
    roots_y: int
    patch_size: int

    @staticmethod
    @lru_cache(maxsize=4)  # forked ranks share their parent's, with its list of roots
    def holding(patches: int, patch_size: int) -> Grid:
        scale = max(1, round(math.sqrt(patches / (6 * LEAVES_PER_ROOT))))
        return Grid(3 * scale, 2 * scale, patch_size)

    @property
    def cells(self) -> tuple[int, int]:
        """The domain's cells at level 0."""
        return self.roots_x * self.patch_size, self.roots_y * self.patch_size

    @property
    def extent(self) -> tuple[int, int]:
        """The domain in finest patches."""
        return self.roots_x * ROOT_SIDE, self.roots_y * ROOT_SIDE

    @property
    def root_m(self) -> float:
        return DOMAIN[2] / self.roots_x

    @cached_property
    def root_keys(self) -> np.ndarray:
        """The roots' keys in order. A root's place in this list is its number."""
        return np.sort(keys_of(np.indices((self.roots_x, self.roots_y)).reshape(2, -1).T.copy() * ROOT_SIDE))

    def root_of(self, key: np.ndarray) -> np.ndarray:
        return np.searchsorted(self.root_keys, key, "right") - 1

    def along_curve(self, key: np.ndarray) -> np.ndarray:
        """Keys with the gaps closed that the curve leaves outside the domain, as a fraction of the whole curve."""
        return (self.root_of(key) + key % (1 << ROOT_BITS) / (1 << ROOT_BITS)) / len(self.root_keys)

    def with_neighbours(self, roots: np.ndarray) -> np.ndarray:
        """The given roots and all that touch them, in order."""
        around = (np.indices((3, 3)).reshape(2, -1).T - 1) * ROOT_SIDE
        corner = (corners_of(self.root_keys[roots])[:, None] + around).reshape(-1, 2)
        return np.unique(self.root_of(keys_of(np.clip(corner, 0, np.array(self.extent) - 1))))

    def boxes(self, key: np.ndarray, level: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each patch's lower corner (n, 2) and side (n,), in metres."""
        return corners_of(key) * (self.root_m / ROOT_SIDE), self.root_m / (1 << level)

    def first_cells(self, key: np.ndarray, level: np.ndarray) -> np.ndarray:
        """Each patch's lower corner (n, 2), in cells of its own level."""
        first = np.empty((len(key), 2), np.int64)
        _find_first_cells(key, level, self.patch_size, first)
        return first

    def axes(self, key: np.ndarray, level: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The x of each patch's columns of cells and the y of its rows, each shaped (n, size)."""
        width = self.root_m / self.patch_size / (1 << level)
        along = (self.first_cells(key, level).T[:, :, None] + np.arange(self.patch_size) + 0.5) * width[:, None]
        return along[0], along[1]

    def centres(self, key: np.ndarray, level: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The x and y of every cell's centre, each shaped (n, size, size)."""
        x, y = self.axes(key, level)
        x, y = np.broadcast_arrays(x[:, None, :], y[:, :, None])
        return x, y

    def locate(self, key: np.ndarray, level: np.ndarray, points: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """For each point, which of these sorted leaves holds it (-1 for none), and its cell (n, 2) in that leaf."""
        last = np.array(self.extent) * self.patch_size - 1
        cell = np.clip((points / (self.root_m / ROOT_SIDE / self.patch_size)).astype(np.int64), 0, last)
        if not len(key):
            return np.full(len(points), -1), cell
        target = keys_of(cell // self.patch_size)
        leaf = np.searchsorted(key, target, "right") - 1
        inside = (leaf >= 0) & (target < key[leaf] + span(level[leaf]))
        return np.where(inside, leaf, -1), (cell >> (FINEST - level[leaf])[:, None]) % self.patch_size


@njit(cache=True, inline="always")
def _leaf_at(key: np.ndarray, x: int, y: int) -> int:
    target = _spread(x) | _spread(y) << 1
    low, count = 0, len(key)
    while count > 1:
        half = count >> 1
        low += half * (key[low + half] <= target)
        count -= half
    return low


@njit(cache=True)
def contacts(key: np.ndarray, level: np.ndarray, mine: np.ndarray, extent: tuple[int, int]) -> np.ndarray:
    """Rows (leaf, side, other) for every leaf that touches one of `mine`, by leaf and then side.

    The sorted table must hold all of those leaves. Contact is symmetric, corners included.
    """
    found = np.empty((len(mine) * (4 * ROOT_SIDE + 4), 3), np.int32)
    count = 0
    for leaf in mine:
        left, bottom = _squeeze(key[leaf]), _squeeze(key[leaf] >> 1)
        size = ROOT_SIDE >> level[leaf]
        for side in range(8):
            if side >= CORNER:
                x, y = left + (size if side & 1 else -1), bottom + (size if side & 2 else -1)
            elif side < SOUTH:
                x, y = left + (size if side == EAST else -1), bottom
            else:
                x, y = left, bottom + (size if side == NORTH else -1)
            if not (0 <= x < extent[0] and 0 <= y < extent[1]):
                continue
            walked = 0
            while walked < (size if side < CORNER else 1):
                other = _leaf_at(key, x, y + walked) if side < SOUTH else _leaf_at(key, x + walked, y)
                found[count, 0] = leaf
                found[count, 1] = min(side, CORNER)
                found[count, 2] = other
                count += 1
                walked += ROOT_SIDE >> level[other]
    return found[:count]
