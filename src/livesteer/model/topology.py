"""A rank's triangles and quadrilaterals, and all that is worked out from them when a question first needs it.

A point on an edge or a vertex belongs to one cell, however the mesh is cut up. It is nudged a hair towards greater x
and y, and the cell that it then lies in has a *firm* claim, as the cell that starts there has among boxes. On the
mesh's rim there may be no such cell. Those that it touches then have *near* claims, and the one whose centre has the
greatest y, and then x, wins. Only a firm claim proves that no other rank has a better one.
"""

from __future__ import annotations

import math
import struct
import threading
from collections.abc import Callable, Hashable
from enum import IntEnum
from functools import reduce
from typing import Any, NamedTuple, TypeVar

import numpy as np

from livesteer import _native
from livesteer.model.errors import BadRequest
from livesteer.model.region import Region

OVERLAP = "cells of the mesh overlap, so a point has two values; the solver must mark every copy of a cell as a ghost"
KEPT_BYTES, KEPT_BYTES_A_CELL = 16 << 20, 64  # Together they limit what is kept for questions that may come again.

_ENTRY_BYTES = 1024
_ON_TRIAL_BYTES = 4 << 20  # Most questions never come again, and fresh pages cost about as much as their search.
_FAN = 8  # as in native/cell_index.c
REACH = 2.0**-38  # No cell claims a point that is further off than this share of the domain's largest coordinate.
_BLOCK = 256  # Rows that share a bounding box, since solvers tend to keep neighbours together.

Kept = TypeVar("Kept", bound=tuple[Any, ...])


class Verdict(IntEnum):
    """What the ranks' audit has found in the whole mesh, with this rank's cells as they are now."""

    SOUND = 0
    AWAITED = 1  # These cells were declared after the last audit.
    DOUBLED = 2  # Some cell has two owners.
    FOLDED = 3  # Some cell lies over its neighbour.
    MISFLAGGED = 4  # The cells are sound, but some vertex has two owners, or none.


class Located(NamedTuple):
    """The samples that one rank's cells claim: first the firm ones, in rising order, and then the near ones."""

    runs: np.ndarray  # uint32 (n, 2): the first number and the end of each run of firm ones
    near: np.ndarray  # uint32: the numbers of the near ones
    rows: np.ndarray  # int32: the cells of both

    @property
    def firm(self) -> int:
        return len(self.rows) - len(self.near)

    def of(self, values: Any) -> np.ndarray:
        """A field on cells, at each sample."""
        if type(values) is not np.ndarray or values.dtype != np.float64:
            return values[self.rows.astype(np.intp)]
        _native.take_rows(values, self.rows, taken := np.empty(len(self.rows)))
        return taken

    def samples(self) -> np.ndarray:
        """The numbers of all."""
        return np.concatenate([numbers_in(self.runs), self.near])


class Blend(NamedTuple):
    """How the value at each of some points is made from those at its cell's corners."""

    corners: np.ndarray  # int32 (n, k), beginning with the one that has the greatest share
    shares: np.ndarray  # (n, k - 1), of the others

    def of(self, values: Any) -> np.ndarray:
        """Whole numbers, such as flags, are not interpolated."""
        if values.dtype.kind != "f":
            return values[self.corners[:, 0]]
        if not isinstance(values, np.ndarray):  # Only the corners are fetched from a device.
            numbers = np.arange(self.corners.size, dtype=np.int32).reshape(self.corners.shape)
            return Blend(numbers, self.shares).of(values[self.corners.ravel()])
        blended = np.empty(len(self.corners))
        _native.blend(values if values.itemsize in (4, 8) else values.astype(np.float64), *self, blended)
        return blended


class Runs(NamedTuple):
    """Of so many cells in a row: the box of their centres, and how far a corner is from its centre at most."""

    size: int
    middles: np.ndarray
    halves: np.ndarray
    radii: np.ndarray
    radius: np.ndarray  # the greatest of those, along x and y


class Topology:
    """Only its verdict ever changes, so its identity can key a cache. Any thread may use it."""

    def __init__(
        self,
        connectivity: np.ndarray,  # int32 (cells, 3 or 4). A triangle among quadrilaterals repeats its last corner.
        coordset: np.ndarray,  # float64 (vertices, 2)
        own_cells: np.ndarray,  # bool
        own_vertices: np.ndarray,  # bool
        tiles: np.ndarray,  # uint64 (64,): the cover of what it owns
        frame: np.ndarray,  # float64 (6,): its cells' bounds, the domain's largest coordinate, and `verdict`
    ) -> None:
        self.columns = [connectivity, coordset, own_cells, own_vertices, tiles, frame]
        self.connectivity, self.coordset = connectivity, coordset
        self.owned = own_cells, own_vertices  # Index it by `on_vertices`.
        self.cover = int.from_bytes(tiles.tobytes(), "little")
        *self.bounds, self._scale, verdict = frame.tolist()
        self.verdict = Verdict(verdict)
        self.made: dict[Hashable, Any] = {}  # what serves every question
        self._kept: dict[Hashable, tuple[Any, int]] = {}  # with each one's bytes, and the latest used last
        self._kept_bytes = 0
        self._on_trial: dict[Hashable, int] = {}  # The bytes of those that have been asked for once, oldest first.
        self._on_trial_bytes = 0
        self._lock = threading.Lock()

    def kept(self, key: tuple[Any, ...], make: Callable[[], Kept]) -> Kept:
        """What `make` gives, or gave for an equal key not long ago.

        Unless it is soon asked for again, only its key is kept. If that comes again, it is made anew and stays.
        """
        with self._lock:
            if found := self._kept.pop(key, None):
                self._kept[key] = found
                self._on_trial_bytes -= self._on_trial.pop(key, 0)
                if found[0] is not None:
                    return found[0]
            while self._on_trial_bytes > _ON_TRIAL_BYTES:
                self._on_trial_bytes -= self._on_trial.pop(oldest := next(iter(self._on_trial)))
                self._keep(oldest, None)
        made = make()
        with self._lock:
            size = self._keep(key, made)
            if not found and key not in self._on_trial:
                self._on_trial[key] = size
                self._on_trial_bytes += size
        return made

    def _keep(self, key: Hashable, made: Any) -> int:
        size = _ENTRY_BYTES + _bytes_in((key, made))
        self._kept_bytes += size - self._kept.get(key, (None, 0))[1]
        self._kept[key] = made, size
        while self._kept_bytes > KEPT_BYTES + KEPT_BYTES_A_CELL * len(self.connectivity):
            self._kept_bytes -= self._kept.pop(next(iter(self._kept)))[1]
        return size

    def judge(self, verdict: Verdict) -> None:
        self.verdict = self.columns[-1][-1] = verdict

    def rim(self) -> tuple[np.ndarray, np.ndarray]:
        """The rows of its own cells that touch the outline of them all, and a flag for each vertex on that outline."""

        def find() -> tuple[np.ndarray, np.ndarray]:
            sums = np.zeros(len(self.coordset), np.uint64)
            _native.sum_edges(self.connectivity, self.coordset, chosen := self.owned[False].copy(), sums)
            return np.flatnonzero(chosen), sums != 0

        return self._once("rim", find)

    def own_centres_near(self, places: np.ndarray) -> np.ndarray:
        """The centres of its own cells that are exactly at any of these places, and of a few others."""
        _native.sift_centres(self.connectivity, self.coordset, chosen := self.owned[False].copy(), places)
        return self.centres(np.flatnonzero(chosen))

    def own_corners(self) -> np.ndarray:
        """A flag for each vertex that is a corner of one of its own cells."""

        def flag() -> np.ndarray:
            flags = np.zeros(len(self.coordset), bool)
            flags[self.connectivity.compress(self.owned[False], 0).ravel()] = True
            return flags

        return self._once("own corners", flag)

    def near(self, low: np.ndarray, high: np.ndarray) -> np.ndarray:
        """The rows of the cells whose bounds overlap a box."""
        (x, y), (x0, y0), (x1, y1) = self.coordset.T, low, high
        sides = [it.view(np.uint8) << bit for bit, it in enumerate((x <= x0, x >= x1, y <= y0, y >= y1))]
        return np.flatnonzero(self._by_corners(np.bitwise_and, reduce(np.bitwise_or, sides)) == 0)

    def _by_corners(self, combine: np.ufunc, flags: np.ndarray) -> np.ndarray:
        return reduce(combine, flags.take(self.connectivity).T)

    def centres(self, rows: np.ndarray | slice) -> np.ndarray:
        """The mean of each one's corners."""
        corners = self.connectivity[rows]
        _native.centre_cells(corners, self.coordset, centres := np.empty((len(corners), 2)))
        return centres

    def runs(self) -> Runs:
        """For passing by most cells at once."""

        def measure() -> Runs:
            centres, starts = self.positions(False), np.arange(0, len(self.connectivity), _BLOCK)
            lows, highs = self._once(("blocks", False), lambda: _blocks(centres))
            radii = np.empty_like(lows)
            for axis, along in enumerate(map(np.ascontiguousarray, self.coordset.T)):
                apart = np.abs(along.take(self.connectivity) - centres[:, axis, None])
                radii[:, axis] = np.maximum.reduceat(apart.ravel(), starts * apart.shape[1])
            return Runs(_BLOCK, (lows + highs) / 2, (highs - lows) / 2, radii, radii.max(0))

        return self._once("runs", measure)

    def positions(self, on_vertices: bool) -> np.ndarray:
        return self.coordset if on_vertices else self._once("centres", lambda: self.centres(slice(None)))

    def weights(self, on_vertices: bool, globe: tuple[float, ...] | None = None) -> np.ndarray:
        """The area of this rank's own cells that each cell or vertex stands for. A ghost vertex may have some."""

        def weigh() -> np.ndarray:
            weights = np.zeros(len(self.owned[on_vertices]))
            coordset = equal_area(self.coordset, *globe) if globe else self.coordset
            _native.weigh_cells(self.connectivity, coordset, self.owned[False], on_vertices, weights)
            return weights

        return self._once(("weights", on_vertices, globe), weigh)

    def select(self, region: Region, on_vertices: bool) -> np.ndarray:
        """The rows of the vertices in a region, or of the cells whose centres are. Ghosts are among them."""
        low, high = region.bounds[:2], region.bounds[2:]
        if not self.meets(*low, *high):
            return np.empty(0, np.int64)
        positions = self.positions(on_vertices)
        lows, highs = self._once(("blocks", on_vertices), lambda: _blocks(positions))
        blocks = np.flatnonzero(((lows < high) & (highs >= low)).all(1))
        rows = (blocks[:, None] * _BLOCK + np.arange(_BLOCK)).ravel()
        rows = rows[: rows.searchsorted(len(positions))]
        inside, bounds = np.ones(len(rows), bool), struct.pack("4d", *region.bounds)
        _native.match_points(rows, positions.take(rows, 0), inside, bounds, region.edges.tobytes())
        return rows[inside]

    def meets(self, x0: float, y0: float, x1: float, y1: float) -> bool:
        """Whether any cell may claim a point of this box."""
        (left, bottom, right, top), reach = self.bounds, REACH * self._scale
        across, up = x0 <= right + reach and x1 >= left - reach, y0 <= top + reach and y1 >= bottom - reach
        return across and up and len(self.connectivity) > 0

    def locate(self, xs: np.ndarray, ys: np.ndarray, is_grid: bool) -> Located:
        """The samples are each x with its y, or a grid, row by row, whose axes rise evenly. Raises BadRequest."""
        columns, reach = len(xs), REACH * self._scale
        left = bottom = 0
        if is_grid:
            left, right = xs.searchsorted((self.bounds[0] - reach, self.bounds[2] + reach)).tolist()
            bottom, top = ys.searchsorted((self.bounds[1] - reach, self.bounds[3] + reach)).tolist()
            xs, ys = xs[left:right], ys[bottom:top]
        count = len(xs) * len(ys) if is_grid else len(xs)
        rows = np.empty(count + _FAN, np.int32)
        index = self._once("index", self._make_index) if count else None
        first = bottom * columns + left
        if not (found := _native.locate(index, xs, ys, is_grid, first, columns, rows) if index else (0, b"", b"")):
            raise BadRequest(OVERLAP)
        runs, near = [np.frombuffer(it, np.uint32).reshape(-1, 2) for it in found[1:]]
        rows = rows[:count] if found[0] == count else np.concatenate([rows[: found[0]], near[:, 1].astype(np.int32)])
        return Located(runs, near[:, 0], rows)

    def blend(self, located: Located, xs: np.ndarray, ys: np.ndarray, is_grid: bool) -> Blend:
        """For the samples that `locate` found among these."""
        corners = np.empty((len(located.rows), self.connectivity.shape[1]), np.int32)
        shares = np.empty((len(corners), corners.shape[1] - 1))
        runs = np.concatenate([located.runs, located.near[:, None] + np.arange(2, dtype=np.uint32)])
        _native.share_corners(self.connectivity, self.coordset, runs, located.rows, xs, ys, is_grid, corners, shares)
        return Blend(corners, shares)

    def corner_means(self, values: np.ndarray, rows: np.ndarray | slice) -> np.ndarray:
        """What a field on vertices is taken to be in some cells."""
        corners = self.connectivity[rows]
        at = values[corners].astype(np.float64, copy=False)
        three = at[:, 0] + at[:, 1] + at[:, 2]
        return np.where(corners[:, -1] == corners[:, 2], three / 3, (three + at[:, -1]) / 4)

    def _once(self, key: Hashable, make: Callable[[], Any]) -> Any:
        if key not in self.made:
            self.made[key] = make()
        return self.made[key]

    def _make_index(self) -> tuple[Any, ...] | None:
        keys = self.owned[False].nonzero()[0].astype(np.uint64)
        if not len(keys):
            return None
        x0, y0, x1, y1 = self.bounds
        square = x0, y0, max(x1 - x0, y1 - y0, REACH * self._scale)
        bits = len(self.connectivity).bit_length()
        _native.key_cells(self.connectivity, self.coordset, square, bits, keys)
        keys.sort()
        keys &= np.uint64((1 << bits) - 1)
        sketches = _aligned_zeros((-(-len(keys) // _FAN), self.connectivity.shape[1], _FAN), np.int32)
        levels = [-(-len(sketches) // _FAN)]
        while levels[-1] > 1:
            levels.append(-(-levels[-1] // _FAN))
        nodes = _aligned_zeros((sum(levels), 4, _FAN), np.float32)
        index = self.connectivity, self.coordset, square, self._scale, keys.astype(np.int32), sketches, nodes
        _native.index_cells(*index)
        return index


def numbers_in(runs: np.ndarray) -> np.ndarray:
    firsts, ends = runs.astype(np.int64).T
    shifts = np.repeat(ends - (ends - firsts).cumsum(), ends - firsts)
    return shifts + np.arange(len(shifts))


def matches(positions: np.ndarray, wanted: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The rows of `positions` that equal one of `wanted`, and which. Both have x and y side by side."""
    own, others = [np.ascontiguousarray(it, np.float64).view(complex).ravel() + 0 for it in (positions, wanted)]
    bits = min(len(own), len(others)).bit_length() + 4
    slots, sieves = [_hashes(it, bits) for it in (own, others)], np.zeros((2, 1 << bits), bool)
    sieves[1, slots[0]] = sieves[0, slots[1]] = True  # They spare most of the longer list from the search.
    rows, numbers = [sieve[it].nonzero()[0] for sieve, it in zip(sieves, slots, strict=True)]
    numbers = numbers[others[numbers].argsort(kind="stable")]
    numbers = numbers[others[numbers[:-1]].searchsorted(own[rows])]
    is_equal = others[numbers] == own[rows]
    return rows[is_equal], numbers[is_equal]


def _hashes(places: np.ndarray, bits: int) -> np.ndarray:
    x, y = places.real.view(np.uint64), places.imag.view(np.uint64)
    return ((x ^ (y << 32 | y >> 32)) * np.uint64(0x9E3779B97F4A7C15) >> (64 - bits)).view(np.int64)


def _aligned_zeros(shape: tuple[int, ...], dtype: Any) -> np.ndarray:
    """Its items have 4 bytes, and it starts a cache line, so that a leaf or a node takes two lines and not three."""
    spare = np.zeros((count := math.prod(shape)) + 16, dtype)
    return spare[-spare.ctypes.data % 64 // 4 :][:count].reshape(shape)


def _bytes_in(it: Any) -> int:
    if isinstance(it, tuple):
        return sum(map(_bytes_in, it))
    return len(it) if isinstance(it, bytes) else getattr(it, "nbytes", 0)


def _blocks(positions: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    starts = np.arange(0, len(positions), _BLOCK)
    return np.fmin.reduceat(positions, starts), np.fmax.reduceat(positions, starts)


def equal_area(coordset: np.ndarray, radians: float, radius: float, eccentricity: float) -> np.ndarray:
    """Longitudes and latitudes in Lambert's cylindrical projection, where areas are the ellipsoid's."""
    sine, e = np.sin((coordset[:, 1] * radians).clip(-np.pi / 2, np.pi / 2)), eccentricity
    shape = sine / (1 - (e * sine) ** 2) + (np.arctanh(e * sine) / e if e else sine)
    return np.column_stack([coordset[:, 0] * radians * radius, radius * (1 - e * e) * shape / 2])
