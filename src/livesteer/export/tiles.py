"""Map tiles in the usual XYZ scheme, on Web Mercator: where their pixels lie on an object, and their colours."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from livesteer.export.png import png, ramp
from livesteer.model import crs
from livesteer.model.params import SAMPLES_MAX, SIDE_MAX
from livesteer.model.spec import ObjectSpec

MERCATOR = "EPSG:3857"
SIDE = 256  # pixels
ZOOM_MAX = 30
REACH = (9, 6)  # in tiles, across and up: no screen of 1920 by 1080 pixels reaches further from any of its own

_HALF_WORLD_M = math.pi * 6378137
_SMOOTH_ZOOM, _KNOTS = 7, 17  # From this zoom on, so many places along a side are converted, and the rest lie between.
_OVERVIEW_SAMPLES = 1 << 18


class Tile:
    """`x` and `y` are the object's coordinates of each pixel's centre, top row first."""

    @np.errstate(all="ignore")
    def __init__(self, spec: ObjectSpec, zoom: int, column: int, row: int) -> None:
        self.spec = spec
        pixels = np.arange(0.5, SIDE) / SIDE
        knots = np.linspace(0, 1, _KNOTS) if zoom >= _SMOOTH_ZOOM else pixels
        east, south = (_HALF_WORLD_M * (2 * (first + knots) / 2**zoom - 1) for first in (column, row))
        x, y = crs.transformer(MERCATOR, spec.crs).transform(*np.meshgrid(east, -south))
        x0, y0, x1, y1 = crs.outline_of(spec)
        if turn := crs.turn(spec.crs):
            x = x[0, 0] + crs.wrapped(x - x[0, 0], turn)
        if knots is not pixels:
            between = np.maximum(1 - np.abs(pixels[:, None] - knots) * (_KNOTS - 1), 0)
            x, y = (np.einsum("ik,jk->ij", np.einsum("ik,kj->ij", between, it), between) for it in (x, y))
        self.x, self.y = x0 + (x - x0) % turn if turn else x, y
        self.inside = (x0 <= self.x) & (self.x < x1) & (y0 <= y) & (y < y1)

    @np.errstate(all="ignore")
    def windows(self) -> list[dict[str, Any]]:
        """The regions and shapes that serve any screen with this tile, coarsest first. It must meet the domain."""
        at = np.unravel_index(self.inside.argmax(), self.inside.shape)
        row, column = (min(int(it), SIDE - 2) for it in at)
        places = np.stack([self.x, self.y], -1)
        across, down = (abs(it - places[row, column]) for it in (places[row, column + 1], places[row + 1, column]))
        reach, pixel = SIDE * (REACH[0] * across + REACH[1] * down), np.hypot(across, down)
        low, high = np.reshape(crs.outline_of(self.spec), (2, 2))
        near_low, near_high = np.fmax(low, places[at] - reach), np.fmin(high, places[at] + reach)
        pixel = np.fmin(pixel, (high - low) / SIDE)  # At a seam or a horizon, neighbours seem far apart.
        near = _window(near_low, near_high, pixel, SAMPLES_MAX)
        return [near] if near["region"] == [*low, *high] else [_window(low, high, pixel, _OVERVIEW_SAMPLES), near]

    @np.errstate(all="ignore")
    def draw(self, pictures: Sequence[Mapping[str, Any]], low: float, high: float) -> bytes:
        """A PNG from the results of those windows. It is clear wherever no value is above `low`."""
        values = np.full((SIDE, SIDE), np.nan, np.float32)
        for picture in pictures:
            (x0, y0, x1, y1), (rows, columns) = picture["extent"], picture["value"].shape
            row, column = (self.y - y0) * (rows / (y1 - y0)), (self.x - x0) * (columns / (x1 - x0))
            held = (row >= 0) & (row < rows) & (column >= 0) & (column < columns)
            values[held] = picture["value"][row[held].astype(int), column[held].astype(int)]
        shown = values > np.float32(low)
        colours = np.zeros((SIDE, SIDE, 4), np.uint8)
        colours[shown] = np.insert(ramp((values[shown].astype(float) - low) / (high - low)), 3, 255, -1)
        return png(colours)


def _window(low: np.ndarray, high: np.ndarray, pixel: np.ndarray, samples_max: int) -> dict[str, Any]:
    counts = np.ceil((high - low) / pixel).clip(1, SIDE_MAX)
    columns, rows = np.maximum(counts * min(1, math.sqrt(samples_max / counts.prod())), 1).astype(int).tolist()
    return {"region": [*low.tolist(), *high.tolist()], "shape": [rows, columns]}
