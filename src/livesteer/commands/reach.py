"""Decides, before anything is written, whether all of a stock write's input has somewhere to go.

No rank can tell alone whether an id or a place exists, or whether a finer patch hides a cell. So each rank's `survey`
is reduced by a minimum, with the other votes of the command's check, and all ranks read the same `objection` from it.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

from livesteer.commands.cells import blocks
from livesteer.commands.unstructured import rows_at
from livesteer.model.entries import Blob, Command
from livesteer.model.grid import grid_of
from livesteer.model.params import lacks_ids
from livesteer.model.parts import Layout
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, name_in
from livesteer.model.staggering import stagger_of


def needs_survey(spec: ObjectSpec, name: str, args: dict[str, Any], uploads: Sequence[Blob] = ()) -> bool:
    """For a gateway, which records the answer in the entry. `args` have passed `prepare`."""
    if not spec.commands[name].stock or not spec.traits.spatial:
        return False
    if not spec.traits.boxes:
        return any(args.get(it) is not None or any(blob.param == it for blob in uploads) for it in ("ids", "at"))
    if not spec.nested or spec.levels == 1:
        return False
    if isinstance(region := args["region"], dict):
        return True
    # A box that is as wide as a coarse cell holds some of the finer cells over each centre that it holds.
    sides = zip(region, region[len(region) // 2 :], grid_of(spec).by_level[0][1], strict=False)
    return not all(high - low >= spacing for low, high, spacing in sides)


def survey(target: Any, command: Command, arrays: Sequence[np.ndarray]) -> np.ndarray:
    """This rank's votes. `target` is None if the rank lacks the object, and all ranks cast equally many."""
    if (ids := _array(command, arrays, "ids", np.int64)) is not None:
        if target is None:
            return np.ones(len(ids))
        return np.isin(ids, target.rows.ids[~target.rows.ghost], invert=True).astype(np.float64)
    if (at := _array(command, arrays, "at", np.float64)) is not None:
        lacked = np.ones(len(at))
        if target is not None:
            lacked[rows_at(target, command.args["field"], at)[1]] = 0
        return lacked
    if target is None:
        return np.ones(2)
    region, stagger = Region.from_wire(command.args["region"]), stagger_of(target.spec, command.args["field"])
    return -np.array(_finest_levels(target.spec, target.layout, region, stagger), np.float64)


def objection(command: Command, arrays: Sequence[np.ndarray], least: np.ndarray) -> str:
    """Why the command must be rejected, or "". `least` is the minimum of all ranks' votes."""
    name = name_in(command.key)
    if (ids := _array(command, arrays, "ids", np.int64)) is not None:
        if not len(unknown := ids[least > 0]):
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


def _array(command: Command, arrays: Sequence[np.ndarray], name: str, dtype: type) -> np.ndarray | None:
    uploaded = dict(zip([blob.param for blob in command.uploads], arrays, strict=True))
    found = uploaded.get(name, command.args.get(name))
    return None if found is None else np.asarray(found, dtype)


def _finest_levels(spec: ObjectSpec, layout: Layout, region: Region, stagger: int) -> tuple[int, int]:
    """The finest level with a selected cell here, and the finest whose selected centres a finer patch here covers.

    Each is -1 if there is none. Levels that are coarser than the first can't be the finest written, and are passed by.
    """
    grid = grid_of(spec)
    written = max([block.level for block in blocks(spec, layout, region, True, stagger)], default=-1)
    for level in range(int(layout.level.max(initial=0)) - 1, max(written, 0) - 1, -1):
        finer = np.flatnonzero(layout.level > level)
        ratio = grid.refinement[layout.level[finer]] // grid.refinement[level]
        lo, hi = [(corner[finer] + (ratio - 1) // 2) // ratio for corner in (layout.lo, layout.hi)]
        some = (lo < hi).all(1)
        shadows = Layout(np.full(some.sum(), level), lo[some], hi[some], finer[some])
        if blocks(spec, shadows, region, True, stagger):
            return written, level
    return written, -1
