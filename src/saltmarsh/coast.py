"""The scenario: a shelving sea in the west, a breached dike, a marsh behind it, and squall lines crossing it all.

The kernels here are scalar loops on purpose: NumPy's vector and scalar sines may differ in the last bit, which would
make a cell's value depend on which patches share its rank.
"""

from __future__ import annotations

import math
import random

import numpy as np
from numba import njit

from saltmarsh.options import DRY_M, Options
from saltmarsh.quadtree import Grid, scramble

SEA_LEVEL_M = 0.8
TIDE_PERIOD_S = 1800.0
DIKE_OFFSET_M = 150.0  # from the coastline to the crest
BREACH_X, BREACH_Y = 3750.0, 4010.0
FLOODED_RADIUS_M = 900.0
SQUALL_HEADING = (0.94, 0.34)
SQUALL_SPACING = 4.0  # in roots: about one rank's share, so every rank meets a front at any scale
BINS = 2048  # priorities are whole numbers below this, so that a histogram can rank them over all ranks

REGIONS = {
    "sea": (0.0, 0.0, 2600.0, 8000.0),
    "estuary": (3000.0, 3000.0, 6000.0, 5000.0),
    "marsh": (4400.0, 0.0, 8000.0, 8000.0),
    "town": (8000.0, 3000.0, 10000.0, 5000.0),
}
BREACH_DEFAULTS = {"inflow": 120.0, "width": 200.0, "tide": 1.0, "wind": 20.0}


@njit(cache=True)
def _coastline(y: float) -> float:
    north = y - BREACH_Y
    return BREACH_X - DIKE_OFFSET_M + 450 * math.sin(north / 830) + 160 * math.sin(north / 300)


@njit(cache=True)
def _surface(x: float, y: float, inland: float, phase: float) -> float:
    if inland < DIKE_OFFSET_M:
        return SEA_LEVEL_M + 0.2 * math.sin(x / 190 + y / 640 + phase)
    return SEA_LEVEL_M if (x - BREACH_X) ** 2 + (y - BREACH_Y) ** 2 < FLOODED_RADIUS_M**2 else -np.inf


@njit(cache=True)
def _refill(
    state: tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray],
    rows: np.ndarray,
    inside: np.ndarray,
    x: np.ndarray,
    y: np.ndarray,
    phase: float,
) -> None:
    level, u, v, bed = state
    for patch, row in enumerate(rows):
        for j in range(y.shape[1]):
            coastline = _coastline(y[patch, j])
            for i in range(x.shape[1]):
                if inside[patch, j, i]:
                    surface = _surface(x[patch, i], y[patch, j], x[patch, i] - coastline, phase)
                    level[row, j, i] = np.maximum(surface, bed[row, j, i])
                    u[row, j, i] = v[row, j, i] = 0.0


@njit(cache=True)
def _terrain(x: np.ndarray, y: np.ndarray, phase: tuple[float, float, float]) -> tuple[np.ndarray, np.ndarray]:
    bed, surface = np.empty(len(x)), np.empty(len(x))
    for i in range(len(x)):
        north, inland = y[i] - BREACH_Y, x[i] - _coastline(y[i])
        crest = (inland - DIKE_OFFSET_M) / 130
        dike = 3.6 / (1 + crest**4) * (1 - 1 / (1 + (north / 170) ** 4))
        if inland < 0:
            ground = -0.5 + inland / 450
        else:
            hills = math.sin(x[i] / 410 + phase[0]) * math.sin(y[i] / 530 + phase[1])
            creek = (north - 350 * math.sin(inland / 700)) / 180
            ground = -0.5 + inland / 2400 + min(inland / 900, 1.0) * (0.45 * hills - 1.3 / (1 + creek * creek))
        bed[i], surface[i] = ground + dike, _surface(x[i], y[i], inland, phase[2])
    return bed, surface


class Coast:
    """The scenario for one seed and grid. Everything here is a pure function of position and step."""

    def __init__(self, options: Options, grid: Grid) -> None:
        self._grid = grid
        self._seed = options.seed
        draw = random.Random(options.seed).random
        self._phase = (draw() * math.tau, draw() * math.tau, draw() * math.tau)
        self._squall_start = draw()
        # Small meshes get faster fronts, so that they too split and merge at most regrids.
        self._squall_period = options.regrid_every * min(max(options.patches / 8, 16), 256)
        cells, line = np.zeros((0, 1, 1)), np.zeros((0, 1))
        self.refill((cells,) * 4, np.zeros(0, np.int64), cells > 0, line, line)  # compiles it before any command comes

    def terrain(self, x: np.ndarray, y: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The bed, and the water's surface at the start: minus infinity where there is none."""
        bed, surface = _terrain(np.array(x).ravel(), np.array(y).ravel(), self._phase)
        return bed.reshape(x.shape), surface.reshape(x.shape)

    def refill(
        self, state: tuple[np.ndarray, ...], rows: np.ndarray, inside: np.ndarray, x: np.ndarray, y: np.ndarray
    ) -> None:
        """Put the first water back in the cells that `inside` marks. `state` is level, u, v and bed.

        `x` and `y` are the centres along each patch's sides.
        """
        _refill(state, rows, inside, x, y, self._phase[2])  # type: ignore[arg-type]

    def initial_shore(self, key: np.ndarray, level: np.ndarray) -> np.ndarray:
        """Whether each patch starts with the water's edge in it, judged from nine samples."""
        corner, side = self._grid.boxes(key, level)
        x, y = corner.T[:, :, None] + np.indices((3, 3)).reshape(2, 1, 9) * side[:, None] / 2
        bed, surface = self.terrain(x, y)
        wet = surface - bed > DRY_M
        return wet.any(axis=1) & ~wet.all(axis=1)

    def squall_distance(self, corner: np.ndarray, side: np.ndarray, step: int) -> np.ndarray:
        """Metres from each box to the nearest squall line."""
        east, north = SQUALL_HEADING
        spacing = SQUALL_SPACING * self._grid.root_m
        reach = side * ((east + north) / 2)
        lines = (corner[:, 0] * east + corner[:, 1] * north + reach) / spacing
        lines -= self._squall_start + step / self._squall_period
        return np.maximum(np.abs(lines - np.rint(lines)) * spacing - reach, 0)

    def priority(self, key: np.ndarray, level: np.ndarray, shore: np.ndarray, step: int) -> np.ndarray:
        """How much each patch wants to be split, from 0 to BINS - 1: most at the breach, then at any front."""
        corner, side = self._grid.boxes(key, level)
        nearness = np.where(shore, 1.0, side / (side + self.squall_distance(corner, side, step)))
        # The scramble breaks ties without ever putting a child above its parent.
        score = 0.2 + 0.75 * nearness - 0.05 * level + 0.04 * scramble(key + level, self._seed)
        offset = (BREACH_X, BREACH_Y) - corner
        at_breach = ((offset >= 0) & (offset < side[:, None])).all(axis=1)
        return np.where(at_breach, BINS - 1, (score * BINS).astype(np.int64))

    def wind_stress(self, corner: np.ndarray, side: np.ndarray, step: int, wind: float) -> np.ndarray:
        """The squalls' eastward push on each patch, in m2/s2."""
        calm = self.squall_distance(corner, side, step) * (2 / self._grid.root_m)
        return np.maximum(1 - calm, 0) * (3e-6 * wind * wind)

    @staticmethod
    def tide(time: float, amplitude: float) -> float:
        """The level at the open western edge."""
        return SEA_LEVEL_M + amplitude * math.sin(math.tau * time / TIDE_PERIOD_S)
