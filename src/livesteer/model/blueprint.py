"""Checks a mesh that is described in the words of Conduit's Mesh Blueprint, and makes a Topology of a copy of it."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model.cover import SIDE
from livesteer.model.topology import Topology
from livesteer.model.walls import margin_of

ROWS_MAX = 2**31 - 1  # of one rank's cells, and of its vertices


def topology_of(
    domain: Sequence[float],
    coordset: Any,
    connectivity: Any,
    sizes: Any = None,
    ghost: Any = False,
    vertex_ghost: Any = False,
    origin: int = 0,
) -> Topology:
    """`origin` is the number of the first vertex, and in messages of the first cell. Raises ValueError."""
    vertices = _vertices(coordset)
    corners = _corners(connectivity, sizes, len(vertices), origin)
    used = np.zeros(len(vertices), bool)
    used[corners.ravel()] = True
    own_cells = ~_flags("ghost", ghost, len(corners), "cells")
    own_vertices = ~_flags("vertex_ghost", vertex_ghost, len(vertices), "vertices") & used
    if vertices.shape[1] == 3 and len(corners) and np.ptp(vertices[used, 2]) != 0:
        raise ValueError("z varies in coordset, and only flat meshes are supported; give x and y, and make z a field")
    vertices = np.array(vertices[:, :2], np.float64, order="C")
    vertices[~used] = np.nan  # so that no region holds them
    frame = np.array([*_bounds(domain, vertices, used, origin), max(map(abs, domain)), False], np.float64)
    tiles = np.zeros(SIDE, np.uint64)
    covering = own_cells.copy()
    covering[~own_cells] = own_vertices[corners[~own_cells]].any(1)
    if (bent := _native.survey_cells(corners, vertices, covering, tuple(domain), tiles)) >= 0:
        raise ValueError(
            f"cell {bent + origin}, with corners {vertices[corners[bent]].tolist()}, is not convex. Corners must go "
            "round a cell; if they are in tensor order, as in DOLFINx and p4est, swap the last two"
        )
    return Topology(corners, vertices, own_cells, own_vertices, tiles, frame)


def _vertices(coordset: Any) -> np.ndarray:
    vertices = np.asarray(coordset)
    if not vertices.size:
        return np.empty((0, 2))
    if vertices.dtype.kind not in "fiu" or vertices.shape[1:] not in ((2,), (3,)):
        raise ValueError(
            f"coordset must have a row of x and y for each vertex, and is {vertices.dtype} of shape {vertices.shape}"
        )
    return np.where(coordset.mask, np.nan, vertices) if np.ma.is_masked(coordset) else vertices


def _corners(connectivity: Any, sizes: Any, vertices: int, origin: int) -> np.ndarray:
    given = np.asarray(connectivity)
    if not given.size:
        return np.empty((0, 3), np.int32)
    if given.dtype.kind not in "iu":
        raise ValueError(f"connectivity must hold whole numbers, not {given.dtype}")
    if np.ma.is_masked(connectivity):  # as UGRID's files pad their triangles
        given = np.where(connectivity.mask, origin - 1, given)
        if given.shape[1:] == (4,):
            given[:, 3] = np.where(connectivity.mask[:, 3], given[:, 2], given[:, 3])
    if max(len(given), vertices) > ROWS_MAX:
        raise ValueError(f"a rank may have {ROWS_MAX:,} cells and as many vertices at most")
    if sizes is not None:
        given = _mixed(given, np.asarray(sizes))
    elif given.shape[1:] not in ((3,), (4,)):
        raise ValueError(
            f"connectivity has shape {given.shape}. Only triangles and quadrilaterals are supported: give a row of 3 "
            "or 4 corners for each cell, or all corners end to end with sizes"
        )
    if (least := int(given.min())) < origin or int(given.max()) >= vertices + origin:
        raise ValueError(
            f"connectivity names vertices {least} to {given.max()}, and those of coordset are {origin} to "
            f"{vertices + origin - 1}"
        )
    corners = np.array(given, np.int32, order="C")
    for at in (0, 1, 3) if corners.shape[1] == 4 else ():  # Whichever corner a triangle repeats, it is made the last.
        rows = np.flatnonzero(corners[:, at] == corners[:, at - 3])
        corners[rows] = np.roll(corners[rows], 2 - at, 1)
    return corners - origin if origin else corners


def _mixed(flat: np.ndarray, sizes: np.ndarray) -> np.ndarray:
    if sizes.ndim != 1 or sizes.dtype.kind not in "iu" or ((sizes != 3) & (sizes != 4)).any():
        raise ValueError("sizes must be 3 or 4 for each cell, since only triangles and quadrilaterals are supported")
    if flat.shape != (sizes.sum(),):
        raise ValueError(f"sizes add up to {sizes.sum()} corners, and connectivity has shape {flat.shape}")
    ends = sizes.cumsum(dtype=np.int64)
    starts = ends - sizes.astype(np.int64)
    return flat[np.column_stack([starts, starts + 1, starts + 2, ends - 1][: sizes.max()])]


def _flags(name: str, given: Any, count: int, items: str) -> np.ndarray:
    flags = np.asarray(given)
    if flags.shape not in ((), (count,)) or (flags.size and flags.dtype.kind not in "biu"):
        raise ValueError(
            f"{name} must have a flag for each of the {count} {items}, and is {flags.dtype} of shape {flags.shape}"
        )
    if flags.dtype.kind != "b" and flags.size and not -1 <= flags.min() <= flags.max() <= 1:
        raise ValueError(f"{name} must be true or false for each of the {items}, not a count, a row or a rank")
    return np.broadcast_to(flags.astype(bool), count)


def _bounds(domain: Sequence[float], vertices: np.ndarray, used: np.ndarray, origin: int) -> list[float]:
    bounds = list(domain)
    for axis in (0, 1) if used.any() else ():
        low, high = domain[axis::2]
        at, margin = vertices[:, axis][used], margin_of(low, high)
        bounds[axis::2] = least, most = float(at.min()), float(at.max())
        if not (low - margin <= least and most < high + margin):
            stray = np.flatnonzero(used)[np.argmin((low - margin <= at) & (at < high + margin))]
            raise ValueError(
                f"vertex {stray + origin}, at {vertices[stray].tolist()}, is outside the domain {list(domain)}"
            )
    return bounds
