"""Covers: which of 64 x 64 tiles over a domain's x and y something may touch, as the bits of an int.

A node's cover holds every tile that its pieces touch, and a query's every tile that can contribute. When the two
share no tile, the node has nothing to add. Tile (column, row) is bit `row * 64 + column`.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model.parts import Rows
from livesteer.model.spec import ObjectSpec

SIDE = 64
ALL = (1 << SIDE * SIDE) - 1
_STRIPES = [sum(1 << SIDE * row for row in range(rows)) for rows in range(SIDE + 1)]


def rectangle(column0: int, row0: int, column1: int, row1: int) -> int:
    """The tiles from one corner to the other, both included."""
    stripe = _STRIPES[row1 - row0 + 1]
    return ((stripe << column1 + 1) - (stripe << column0)) << SIDE * row0


def of_points(spec: ObjectSpec, rows: Rows) -> int:
    """The tiles that hold a rank's own points. One outside the domain counts in the nearest tile."""
    corners = spec.domain[:2], spec.domain[spec.dim : spec.dim + 2]
    return int.from_bytes(_native.cover_points(rows.ids, rows.positions, ~rows.ghost, *corners), "little")


def to_bytes(tiles: int) -> bytes:
    return tiles.to_bytes(SIDE * SIDE // 8, "little")


def to_array(tiles: int) -> np.ndarray:
    """True for each tile, by row and column."""
    return np.unpackbits(np.frombuffer(to_bytes(tiles), np.uint8), bitorder="little").reshape(SIDE, SIDE).view(bool)


def of_box(spec: ObjectSpec, box: Sequence[float]) -> int:
    """The tiles in which `of_points` can put a position inside the box."""
    dim = len(box) // 2
    low, high = np.array(spec.domain[:2]), np.array(spec.domain[spec.dim : spec.dim + 2])
    return rectangle(*_along(np.array([box[:2], box[dim : dim + 2]]), low, high).ravel().tolist())


def tiles_near(domain: Sequence[float], xs: np.ndarray, ys: np.ndarray, reach: float) -> np.ndarray:
    """Along a new first axis, the numbers of four tiles: all those within a short reach of each position."""
    offsets = np.array([-reach, reach])
    columns, rows = [
        _along(np.add.outer(offsets, at), domain[axis], domain[axis + 2]) for axis, at in enumerate((xs, ys))
    ]
    return np.array([row * SIDE + column for row in rows for column in columns])


def of_tiles(numbers: np.ndarray) -> int:
    flags = np.zeros(SIDE * SIDE, bool)
    flags[numbers] = True
    return int.from_bytes(np.packbits(flags, bitorder="little").tobytes(), "little")


def _along(at: np.ndarray, low: Any, high: Any) -> np.ndarray:
    return np.fmin(np.fmax((at - low) * (SIDE / (high - low)), 0), SIDE - 1).astype(np.int64)


def bounds(spec: ObjectSpec, bits: int) -> tuple[float, ...] | None:
    """A box around the tiles, or None when there are none or the object has no domain."""
    if not bits or not spec.domain:
        return None
    rows, columns = to_array(bits).nonzero()
    box = list(spec.domain)
    for axis, tiles in enumerate((columns, rows)):
        low, high = spec.domain[axis], spec.domain[axis + spec.dim]
        box[axis] = low + (high - low) * int(tiles.min()) / SIDE
        box[axis + spec.dim] = low + (high - low) * (int(tiles.max()) + 1) / SIDE
        if edges := spec.coordset and spec.coordset[axis]:  # Tiles hold equally many cells.
            box[axis :: spec.dim] = np.interp(box[axis :: spec.dim], np.linspace(low, high, len(edges)), edges).tolist()
    return tuple(box)
