"""Decides, before anything is written, whether all of a built-in write's input has somewhere to go.

No rank can tell alone whether an id or a place exists, or whether a finer patch hides a cell. So each rank's `survey`
is reduced by a minimum, with the other votes of the command's check, and all ranks read the same `objection` from it.
"""

from __future__ import annotations

import zlib
from collections.abc import Sequence
from typing import Any

import numpy as np

from livesteer.commands.cells import PatchCells, blocks
from livesteer.commands.outlines import Outline, gaps_of_level
from livesteer.commands.resampling import EXTREMES
from livesteer.commands.unstructured import rows_at
from livesteer.model.entries import Blob, Command
from livesteer.model.grid import Grid, grid_of
from livesteer.model.params import lacks_ids
from livesteer.model.parts import Layout
from livesteer.model.region import Line, Region
from livesteer.model.spec import ObjectSpec, name_in
from livesteer.model.staggering import stagger_of

POSITIONS_MAX = 16  # An outcome keeps the positions of so many points that were chosen by id.
_ZERO = 1e-12  # A coordinate that is less than this share of the domain's is rounding.
_WIDE_EDGES_MAX = 256  # A gateway leaves it to the ranks to judge a polygon with more edges.
_SPARE_CELLS = 0.02  # Shapely's buffers are only this exact.
_MITRE_MAX = 5.8  # A corner of 20° reaches so many half cells beyond the last place where it is one cell wide.
_MIXERS, _PRIME = np.array([1, 1 << 32, 0x3779B97F4A7C15]), (1 << 53) - 111


def needs_survey(spec: ObjectSpec, name: str, args: dict[str, Any], uploads: Sequence[Blob] = ()) -> bool:
    """For a gateway, which records the answer in the entry. `args` have passed `prepare`."""
    if not spec.commands[name].builtin or not spec.traits.spatial:
        return False
    if not spec.traits.boxes:
        return any(args.get(it) is not None or any(blob.param == it for blob in uploads) for it in ("ids", "at"))
    can_hide, region, grid = spec.nested and spec.levels > 1, args["region"], grid_of(spec)
    if "patches" in args or any(it.param == "patches" for it in uploads):
        return can_hide
    if args.get("resample") in EXTREMES and "known" not in (*args, *[it.param for it in uploads]):
        return False  # It reaches every cell that the region overlaps.
    if isinstance(region, dict):
        if isinstance(shape := Region.from_wire(region), Line):
            return False  # It reaches every cell that it touches, on each level.
        return (can_hide or not Outline(shape).is_plump) and not _is_wide(grid, shape)
    # A box that is as wide as a coarse cell holds a centre of each level, and some finer cells over each of those.
    sides = zip(region, region[len(region) // 2 :], grid.by_level[0][1], strict=False)
    if spec.levels == 1 or all(high - low >= spacing for low, high, spacing in sides):
        return False
    outline, grid = Outline(Region.from_wire(region)), grid.staggered(stagger_of(spec, args["field"]))
    return can_hide or any(len(gaps_of_level(grid, level, outline)) for level in range(spec.levels))


@np.errstate(all="ignore")
def _is_wide(grid: Grid, region: Region) -> bool:
    """Whether polygons are at least one coarsest cell wide throughout the domain, but for corners of 20° or more.

    No two neighbouring values of any levels are further apart than that. So such a region slips between none, and
    holds finer cells near each coarser one. It is wide if it comes back whole after half a cell has been cut off it.
    """
    import shapely

    if len(region.edges) > _WIDE_EDGES_MAX:
        return False
    low, size = np.array(grid.low[:2]), np.array([grid.thickest(0), grid.thickest(1)])
    parts = [shapely.Polygon((it[0] - low) / size, [(hole - low) / size for hole in it[1:]]) for it in region.polygons]
    try:
        shape = shapely.union_all(parts) & shapely.box(0, 0, *(grid.high[:2] - low) / size)
        core = shape.buffer(-0.5, join_style="mitre")
        is_covered = core.buffer(0.5 + _SPARE_CELLS, join_style="mitre", mitre_limit=_MITRE_MAX).covers(shape)
    except shapely.errors.GEOSException:
        return False
    # The mitred corners of two pieces can cover a neck between them.
    rings = [len(shapely.get_rings(shapely.get_parts(it))) for it in (core, shape.buffer(_SPARE_CELLS, quad_segs=1))]
    return bool(is_covered and rings[0] == rings[1])


def survey(target: Any, command: Command, arrays: Sequence[np.ndarray]) -> np.ndarray:
    """This rank's votes. `target` is None if the rank lacks the object, and all ranks cast equally many."""
    if (ids := _array(command, arrays, "ids", np.int64)) is not None:
        return _places_of(target, ids)
    if (at := _array(command, arrays, "at", np.float64)) is not None:
        lacked = np.ones(len(at))
        if target is not None:
            lacked[rows_at(target, command.args["field"], at)[1]] = 0
        return lacked
    if target is None or not target.spec.nested or is_gather(command):
        return np.ones(2)
    region, stagger = Region.from_wire(command.args["region"]), stagger_of(target.spec, command.args["field"])
    return -np.array(_finest_levels(target.spec, target.layout, region, stagger), np.float64)


def objection(command: Command, arrays: Sequence[np.ndarray], least: np.ndarray) -> str:
    """Why the command must be rejected, or "". `least` is the minimum of all ranks' votes."""
    name = name_in(command.key)
    if (ids := _array(command, arrays, "ids", np.int64)) is not None:
        if not len(unknown := ids[least[: len(ids)] > 0]):
            return ""
        return f"{lacks_ids(name, unknown)}, so nothing was written"
    if (at := _array(command, arrays, "at", np.float64)) is not None:
        if not len(unknown := at[least > 0]):
            return ""
        return (
            f"{name} has no value of its own at {len(unknown)} of the places, such as {unknown[0].tolist()}, so "
            "nothing was written. If the mesh has changed since a gather, scatter a raster instead"
        )
    written, hidden = -least
    if not 0 <= written <= hidden:
        return ""
    return (
        f"the region holds a cell of level {hidden:.0f} that lies under a finer patch of {name}, and none of the finer "
        "cells, so no view would show the write; widen the region"
    )


def reached(command: Command, arrays: Sequence[np.ndarray], least: np.ndarray) -> tuple[int, np.ndarray]:
    """32 bits that stand for where the points with a command's ids are, and if they are few, their positions.

    The bits are 0 if it has no ids, or they are known to last.
    """
    ids = _array(command, arrays, "ids", np.int64)
    if ids is None or not (places := least[: len(ids)]).any():
        return 0, np.zeros((0, 3))
    return zlib.crc32(places.astype("<f8").tobytes()) or 1, least[len(ids) :].reshape(-1, 3)


def may_hide(command: Command) -> bool:
    """Whether it is a write to a mesh that must learn of other ranks' patches: see `rank.objects.hidden`."""
    return command.surveyed and {*command.args, *[it.param for it in command.uploads]}.isdisjoint(["ids", "at"])


def is_gather(command: Command) -> bool:
    return "patches" in command.args or any(it.param == "patches" for it in command.uploads)


def _array(command: Command, arrays: Sequence[np.ndarray], name: str, dtype: type) -> np.ndarray | None:
    uploaded = dict(zip([blob.param for blob in command.uploads], arrays, strict=True))
    found = uploaded.get(name, command.args.get(name))
    return None if found is None else np.asarray(found, dtype)


def _finest_levels(spec: ObjectSpec, layout: Layout, region: Region, stagger: int) -> tuple[int, int]:
    """The finest level with a selected cell here, and the finest whose selected centres a finer patch here covers.

    Each is -1 if there is none. Levels that are coarser than the first can't be the finest written, and are passed by.
    """
    written = max([block.level for block in blocks(spec, layout, region, True, stagger)], default=-1)
    for level in range(int(layout.level.max(initial=0)) - 1, max(written, 0) - 1, -1):
        if shadows(spec, layout, region, stagger, level):
            return written, level
    return written, -1


def shadows(spec: ObjectSpec, layout: Layout, region: Region, stagger: int, level: int) -> list[PatchCells]:
    """A level's cells in a region whose centres lie under these patches. A block's `rows` are the patches' numbers."""
    grid, finer = grid_of(spec), np.flatnonzero(layout.level > level)
    ratio = grid.refinement[layout.level[finer]] // grid.refinement[level]
    lo, hi = [(corner[finer] + (ratio - 1) // 2) // ratio for corner in (layout.lo, layout.hi)]
    some = (lo < hi).all(1)
    return blocks(spec, Layout(np.full(some.sum(), level), lo[some], hi[some], finer[some]), region, True, stagger)


def _places_of(points: Any, ids: np.ndarray) -> np.ndarray:
    """1 for each id that this rank doesn't own. The others get 0 or, unless ids are known to last, a negative number
    that stands for the point's position. That is taken in 32 bits, as a solver's checkpoint may keep it.
    For a few ids, the owners' three coordinates of each follow.
    """
    votes, exact = np.ones(len(ids)), np.full((len(ids) * (len(ids) <= POSITIONS_MAX), 3), np.inf)
    if points is None:
        return np.append(votes, exact)
    table = points.rows
    rows = np.flatnonzero(np.isin(table.ids, ids) & ~table.ghost)
    is_own = np.isin(ids, table.ids[rows])
    votes[is_own] = 0
    if len(rows) and not points.ids_last:
        rows = rows[np.argsort(table.ids[rows])]
        positions = table.positions[rows[table.ids[rows].searchsorted(ids[is_own])]]
        if len(exact):
            exact[is_own] = 0
            exact[is_own, : positions.shape[1]] = positions
        with np.errstate(all="ignore"):
            positions[~(np.abs(positions) > _ZERO * np.abs(points.spec.domain).max())] = 0
            places = positions.astype(np.float32).view(np.int32) @ _MIXERS[: positions.shape[1]] % _PRIME
        votes[is_own] = -1 - places
    return np.append(votes, exact)
