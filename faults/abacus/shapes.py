"""Where Abacus has its cells at each step, and which rank owns them. The simulation and its checker share only this.

plate: a mesh whose patches change rank. nest: three nested levels, whose fine patches also move. brief: a mesh that is
deleted and made again. floats: points that move and change rank. lone: points that only the last rank declares.

An object's cells are numbered once and for all. Each has an `age`, which tells its step and its number, and a `load`,
which only commands change.
"""

from __future__ import annotations

from functools import lru_cache
from typing import NamedTuple

import numpy as np

WIDTH, HEIGHT = 64, 32
DOMAIN = (0, 0, WIDTH, HEIGHT)
SIDE = 4  # of every patch, in cells
MESHES = {"plate": (2, 1), "nest": (4, 3), "brief": (8, 1)}  # the size of a coarsest cell, and the levels
POINTS = {"floats": 60, "lone": 6}
NAMES = (*MESHES, *POINTS)
STEP_TIME = 0.25
MOVE_STEPS = 5
PRIME = 1_000_003
REJECTED_EVERY, FAILED_EVERY = 7, 11  # of the marks of `fold`
_AGE_STRIDE = 1000
_CYCLE, _REMADE_EVERY, _ABSENT_FROM = 300, 30, 270


class Cells(NamedTuple):
    """Each is flat, by cell number. A point has no size."""

    x: np.ndarray
    y: np.ndarray
    size: np.ndarray


def age(step: int, numbers: np.ndarray) -> np.ndarray:
    return (step * _AGE_STRIDE + numbers).astype(float)


def incarnation(step: int) -> int | None:
    """How often `brief` has been deleted, or None while it is absent. Mostly it is made again within the step."""
    cycle, within = divmod(step, _CYCLE)
    return None if within >= _ABSENT_FROM else (cycle * _ABSENT_FROM + within) // _REMADE_EVERY


def patches(name: str, step: int) -> tuple[np.ndarray, np.ndarray]:
    """Levels, and low corners in cells of those levels."""
    span = MESHES[name][0] * SIDE
    found = [(0, x * SIDE, y * SIDE) for y in range(HEIGHT // span) for x in range(WIDTH // span)]
    if name == "nest":
        turn = step // MOVE_STEPS
        for row in range(4):
            x = (turn * (row + 1) + 3 * row) % 8
            found += [(1, x * SIDE, row * SIDE), (2, (2 * x + turn % 2) * SIDE, (2 * row + row % 2) * SIDE)]
    table = np.array(found)
    return table[:, 0], table[:, 1:]


def cells(name: str, step: int) -> Cells:
    return _cells(name, step if name in POINTS else step - step % MOVE_STEPS)


@lru_cache(4096)
def _cells(name: str, step: int) -> Cells:
    if name in POINTS:
        ids = np.arange(POINTS[name])
        return Cells((ids * 11 + step) % WIDTH + 0.5, (ids * 5 + step // 3) % HEIGHT + 0.5, np.zeros(len(ids)))
    level, lo = patches(name, step)
    size = MESHES[name][0] / 2.0 ** level[:, None]
    row, column = divmod(np.arange(SIDE * SIDE), SIDE)
    x, y = (lo[:, :1] + column + 0.5) * size, (lo[:, 1:] + row + 0.5) * size
    return Cells(x.ravel(), y.ravel(), np.repeat(size, SIDE * SIDE))


def owners(name: str, step: int, ranks: int) -> np.ndarray:
    """The rank of each cell. Now and then all of an object lies on two ranks, and the others hold nothing."""
    count, turn = len(cells(name, step).x), step // MOVE_STEPS
    if name == "lone":
        return np.full(count, ranks - 1)
    piece = np.arange(count) // (SIDE * SIDE if name in MESHES else 1)
    return (piece // (1 + turn % 3) % (2 if turn % 7 == 0 else ranks) + turn) % ranks


def inside(name: str, step: int, box: tuple[float, ...]) -> np.ndarray:
    x, y, _ = cells(name, step)
    return (box[0] <= x) & (x < box[2]) & (box[1] <= y) & (y < box[3])
