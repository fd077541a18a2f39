"""Checks the shape that a simulation declares for a mesh of boxes, and puts it in the form of `ObjectSpec`."""

from __future__ import annotations

import math
from collections.abc import Mapping
from typing import Any

import numpy as np

from livesteer.model.errors import UsageError

STRETCHED_CELLS_MAX = 1 << 14  # along one axis at level 0, since every line and window carries the coordinates
STRETCHED_FINEST_MAX = 1 << 20  # Every process keeps each level's coordinates.
_CELLS_BITS_MAX = 61  # Kernels count in halves of the finest cells, as int64.
_EVEN = 2.0**-50  # Coordinates are even if they are off by no more than this share of the greatest.
_THINNEST = 2.0**-44  # of the greatest coordinate; rounding would move samples out of a thinner half of a cell


def checked(
    domain: Any, cells: Any, coordset: Any, centres: Any, levels: Any, ratio: Any, ghosts: Any
) -> dict[str, Any]:
    """A 1-D mesh becomes one row of cells, a unit wide, so that its areas are lengths."""
    if (coordset is None) != (domain is not None) or (domain is None) != (cells is None):
        raise UsageError("give either domain and cells, or coordset")
    edges: list[np.ndarray] = []
    if coordset is not None:
        edges = [_edges(name, it) for name, it in _by_axis("coordset", coordset, len(coordset)).items()]
        domain, cells = [it[side] for side in (0, -1) for it in edges], [len(it) - 1 for it in edges]
    elif centres is not None:
        raise UsageError("centres go with a coordset, in place of domain and cells")
    if len(domain) not in (2, 4, 6):
        raise UsageError(f"its domain must be a low corner then a high one, with 1 to 3 axes, not {tuple(domain)}")
    axes = len(domain) // 2
    if np.shape(cells) != (axes,) or any(count < 1 or count % 1 for count in cells):
        raise UsageError(f"it needs a positive whole number of cells along each of its {axes} axes, not {cells}")
    if not isinstance(levels, int | np.integer) or levels < 1:
        raise UsageError(f"levels must be a whole number, 1 or more, not {levels!r}")
    cells = tuple(map(int, cells))
    ratios, ghosts = _ratios(ratio, int(levels), axes), checked_ghosts(ghosts, axes)
    finer = [math.prod([it[axis] for it in ratios[: levels - 1]]) for axis in range(axes)]
    if max([count * it for count, it in zip(cells, finer, strict=True)]) > 1 << _CELLS_BITS_MAX:
        raise UsageError(f"its finest level is over 2^{_CELLS_BITS_MAX} cells across; declare fewer levels")
    middles = _by_axis("centres", {} if centres is None else centres, axes)
    marks = [_marks(name, its, middles[name], factor) for name, its, factor in zip("xyz", edges, finer, strict=False)]
    if axes == 1:
        domain, cells = (domain[0], -0.5, domain[1], 0.5), (*cells, 1)
        ratios, marks = [(*it, 1) for it in ratios], [*marks, ((), ())]
    shape = {"domain": domain, "cells": cells, "levels": int(levels), "ghosts": ghosts, "is_row": axes == 1}
    each = tuple(map(_one, ratios))
    shape["ratio"] = each[: levels - 1] if isinstance(each[0], tuple) else _one(each)
    if any([its for its, _ in marks]):
        shape["coordset"], shape["centres"] = zip(*marks, strict=True)
    return shape


def checked_ghosts(given: Any, axes: int) -> Any:
    """A mesh's or a field's. The row of a 1-D mesh has none above or below it."""
    return _one(_wholes("ghosts", given, axes, 0) + (0,) * (axes == 1))


def _one(numbers: tuple[Any, ...]) -> Any:
    return numbers[0] if len(set(numbers)) == 1 else numbers


def _wholes(what: str, given: Any, axes: int, least: int) -> tuple[int, ...]:
    each = list(given) if np.iterable(given) else [given] * axes
    if len(each) != axes or not all(isinstance(it, int | np.integer) and it >= least for it in each):
        raise UsageError(f"{what} must be a whole number, {least} or more, or one for each axis, not {given!r}")
    return tuple(map(int, each))


def _ratios(given: Any, levels: int, axes: int) -> list[tuple[int, ...]]:
    """For each level above 0, or for one if there is none."""
    listed = list(given) if np.iterable(given) else [given] * min(max(levels - 1, 1), _CELLS_BITS_MAX + 1)
    if not all(np.asarray(it).dtype.kind in "iu" and np.max(it) >= 2 for it in listed):
        raise UsageError(
            f"ratio must be a whole number, 2 or more, or one for each level above 0: {given!r}. If axes differ, give "
            "a tuple for each level above 0, as in [(2, 2, 1)]"
        )
    if np.iterable(given) and len(listed) != levels - 1:
        raise UsageError(f"it has {levels} levels, so it needs one ratio or {levels - 1}, not {len(listed)}")
    return [_wholes("a level's ratio", it, axes, 1) for it in listed or [2]]


def _by_axis(what: str, given: Any, axes: int) -> dict[str, Any]:
    names = "xyz"[:axes]
    if isinstance(given, Mapping) and given.keys() <= set(names) and 0 < axes <= 3:
        return {name: given.get(name) for name in names}
    if isinstance(given, Mapping) or not 0 < len(given) == len(names):
        raise UsageError(f"{what} must have an array for each of 1 to 3 axes, as (x, y) or as {{'x': x, 'y': y}}")
    return dict(zip(names, given, strict=True))


def _edges(name: str, given: Any) -> np.ndarray:
    edges = np.array(np.where(given.mask, np.nan, given) if np.ma.is_masked(given) else given, np.float64)
    if edges.ndim > 1:
        raise UsageError(
            f"the coordset's {name} has shape {edges.shape}, and a mesh of boxes takes one row of edges for each axis. "
            "Declare a flat curvilinear grid with steering.unstructured; one in 3-D can't be described"
        )
    if not 2 <= edges.size <= STRETCHED_CELLS_MAX + 1:
        raise UsageError(f"the coordset's {name} must have the edges of 1 to {STRETCHED_CELLS_MAX} cells")
    if not (np.isfinite(edges).all() and (np.diff(edges) > 0).all()):
        raise UsageError(
            f"the coordset's {name} must be finite and rise. If it falls, negate it, as a depth, or reverse both it "
            "and the fields' arrays"
        )
    return edges


def _marks(name: str, edges: np.ndarray, given: Any, finer: int) -> tuple[tuple[float, ...], tuple[float, ...]]:
    """An axis's edges unless they are even, and its centres unless they are midway."""
    midway, size = (edges[:-1] + edges[1:]) / 2, np.abs(edges).max()
    centres = midway if given is None else np.array(given, np.float64)
    if centres.shape != midway.shape or not ((edges[:-1] < centres) & (centres < edges[1:])).all():
        raise UsageError(f"centres must have a number within each of the {len(midway)} cells along {name}")
    is_midway = np.abs(centres - midway).max() <= _EVEN * size
    if is_midway and np.abs(edges - np.linspace(edges[0], edges[-1], len(edges))).max() <= _EVEN * size:
        return (), ()
    if finer > 1 and not is_midway:
        raise UsageError(f"{name} is refined, so its centres must be midway: nothing says where finer ones would be")
    if len(midway) * finer > STRETCHED_FINEST_MAX:
        raise UsageError(f"{name} is stretched, so its finest level may have {STRETCHED_FINEST_MAX} cells at most")
    if np.minimum(centres - edges[:-1], edges[1:] - centres).min() < _THINNEST * size * finer:
        raise UsageError(f"some cells along {name} are too thin for 64-bit coordinates of that size")
    return tuple(edges.tolist()), () if is_midway else tuple(centres.tolist())
