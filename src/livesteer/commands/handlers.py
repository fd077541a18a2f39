"""What the built-in commands do inside a rank.

A cell's new value depends only on its old one and its place, so results are the same for any placement. Arguments
have passed `prepare`. A handler changes nothing: it finds out what the write will do on this rank, and returns that
with the function that writes, which has nothing left to work out. It announces the edit before it reads any value.
Its docstring is what clients are shown.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np

from livesteer import _native
from livesteer.commands.cells import CUT_WORDS, PatchCells, blocks, cuts, may_share_memory, overlapping
from livesteer.commands.outlines import Crossed, Outline
from livesteer.commands.polygons import InPolygon
from livesteer.commands.resampling import CELLS, EXTREMES, MEAN, MIN, SAMPLE, Stretched
from livesteer.commands.saved import SavedPatches, Taken
from livesteer.commands.values import Change, Target, add, adds_plainly, put, shortfall_of_add
from livesteer.model.entries import EXACT_FORMAT, WHOLE_FORMAT
from livesteer.model.grid import grid_of
from livesteer.model.parts import Layout
from livesteer.model.region import Region
from livesteer.model.remote import Remote
from livesteer.model.shortfall import Shortfall
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import stagger_of

_READ, _SET, _ADD = range(3)  # what `_native.sweep` does
_SWEPT = {name: np.dtype(name) for name in ("float32", "float64")}
Ghosts = tuple[np.ndarray, np.ndarray]  # some ghost rows, and whether the region holds each one's owner


class Staged(NamedTuple):
    """A write on one rank. `shortfall` is true of the values that the field had when it was staged."""

    pieces: int
    shortfall: Shortfall | None
    commit: Callable[[], object]
    rows: np.ndarray | None = None  # that it writes to
    blocks: Callable[[], list[PatchCells] | None] = lambda: None  # finds its cells, unless it writes whole rows

    @property
    def writes(self) -> bool:
        return self.commit is not UNTOUCHED.commit


UNTOUCHED = Staged(0, None, lambda: None)


def _stage_cells(
    target: Target,
    field: str,
    found: list[PatchCells],
    change: Change,
    values: Callable[[PatchCells], Any],
    shortfall: Shortfall | None = None,
    announced: bool = False,
) -> Staged:
    if not found:
        return UNTOUCHED._replace(shortfall=shortfall) if shortfall else UNTOUCHED
    rows = np.array([row for block in found for row in block.rows])
    if not announced:
        target.announce(field, rows)
    new = list(map(values, found))

    def commit() -> None:
        storage = target.edit(field, rows, announced=True)
        for block, own in zip(found, new, strict=True):
            if change is put and block.mask is True and block.is_copied(storage):
                block.write(storage, own)  # with no need to read them
                continue
            cells = block.read(storage)
            change(target.spec.fields[field], cells, own, block.mask)
            block.write(storage, cells)

    return Staged(len(rows), shortfall, commit, rows, lambda: found)


def _find(target: Target, field: str, region: Region, finder: Callable[..., Any] = blocks) -> list[PatchCells]:
    """The field's values in a region, less those that are not valid."""
    if not len(target.layout.level):
        return []
    spec, valid = target.spec, target.spec.fields[field].valid
    storages = [target.array(name) for name in (field, valid) if name]
    stacked = all([not it.is_listed if isinstance(it, Remote) else isinstance(it, np.ndarray) for it in storages])
    found = finder(spec, target.layout, region, stacked, stagger_of(spec, field))
    for block in found if valid else ():
        block.keep(block.within(spec.ghosts_of(valid)).read(storages[1]) != 0)
    ghosts = spec.ghosts_of(field)
    return [block.within(ghosts) for block in found if block.rows]


def _stage_number(target: Target, field: str, change: Change, value: float, region: Region) -> Staged:
    spec, layout = target.spec, target.layout
    if not len(layout.level):
        return UNTOUCHED
    is_plain = not isinstance(target.array(field), Remote) and region.is_box and not spec.fields[field].valid
    dtype = _SWEPT.get(spec.fields[field].dtype) if is_plain else None
    stagger = stagger_of(spec, field)
    # Patches that have values at one place may keep them in one memory. So all sums are made before any is stored.
    sums_first = change is add and (stagger or spec.nested) and target.rules >= WHOLE_FORMAT
    if dtype is not None:
        if not (inside := cuts(spec, layout, region.bounds, stagger)):
            return UNTOUCHED
        rows = layout.row.take(np.frombuffer(inside, np.int64)[::CUT_WORDS])
        target.announce(field, rows)
        cells, action = (rows, inside, spec.ghosts_of(field)), _SET if change is put else _ADD
        if change is put or (
            not (sums_first and may_share_memory(target.array(field), rows))
            and adds_plainly(spec.fields[field], dtype, *_native.sweep(target.array(field), *cells, _READ, 0), value)
        ):

            def commit() -> None:
                _native.sweep(target.edit(field, rows, announced=True), *cells, action, value)

            return Staged(len(rows), None, commit, rows, lambda: _find(target, field, region))

    def sums(block: PatchCells) -> np.ndarray:
        add(spec.fields[field], new := block.read(present()).copy(), value, True)
        return new

    found, shortfall, present = _find(target, field, region), None, cache(partial(target.array, field))
    how: Any = (put, sums) if sums_first else (change, lambda block: value)
    staged = _stage_cells(target, field, found, how[0], how[1], announced=dtype is not None)
    if change is add and found:
        storage = present()  # Announcing the edit may have changed it.
        for block in found:
            if short := shortfall_of_add(spec.fields[field], block.read(storage), value, block.mask):
                shortfall += short
    return staged._replace(shortfall=shortfall) if shortfall else staged


def set_cells(target: Target, field: str, value: float, region: Region) -> Staged:
    """Set a field in a region."""
    return _stage_number(target, field, put, value, region)


def add_to_cells(target: Target, field: str, value: float, region: Region) -> Staged:
    """Add to a field in a region, stopping at the field's limits."""
    return _stage_number(target, field, add, value, region)


def scatter_cells(
    target: Target,
    field: str,
    values: np.ndarray,
    region: Region,
    resample: str = SAMPLE,
    extent: np.ndarray | None = None,
    radians: float = 0.0,
    patches: np.ndarray | None = None,
    known: np.ndarray | None = None,
    finer: np.ndarray | None = None,
) -> Staged:
    """Stretch an array over a region's bounds, lowest y first. By default each cell takes its mean over that cell."""
    # Log formats 1 to 3 state no `resample`, and sampled. `radians` is the unit of y, if that is a latitude.
    grid = grid_of(target.spec).staggered(stagger_of(target.spec, field))
    if patches is not None:
        saved = SavedPatches(grid, target.layout, patches, values, known, resample, radians, finer)
        return _stage_known(target, field, region, saved.take)
    box = grid.box(region.bounds if extent is None else extent.tolist())
    array = Stretched(grid, values, box, radians)
    if known is not None:
        mask = Stretched(grid, known.reshape(values.shape), box)
        return _stage_known(target, field, region, partial(_take_known, array, mask, resample))
    if resample in EXTREMES and (target.rules >= EXACT_FORMAT or (region.is_box and extent is None)):
        return _stage_extremes(target, field, region, array, resample, fills_region=extent is None)
    found, shortfall = _find(target, field, region), None
    if resample == CELLS:
        array.check_one_each()
        return _stage_cells(target, field, found, put, array.one_each)
    if resample == SAMPLE:
        return _stage_cells(target, field, found, put, partial(array.sample, forgives_rounding=target.rules > 2))
    is_whole = region.is_box and (extent is None or array.lies_in(region))
    is_checked = resample == MEAN and (is_whole or target.rules >= WHOLE_FORMAT)
    if is_checked and region.is_box and not is_whole:  # One that holds no centre has missed.
        is_checked = any(np.diff(grid.span(region.bounds, it), axis=0).all() for it in range(len(grid.scales)))
    if is_checked and region.is_box:
        asked = array if is_whole else Stretched(grid, values, box, radians, grid.box(region.bounds))
        for block in _find(target, field, region, overlapping):
            if short := asked.straddled(block, region):
                shortfall += short
    elif is_checked:
        corners, walls = np.reshape(box, (2, 3)), np.array([grid.low, grid.high])
        shortfall = InPolygon(values, corners, region, walls).straddled(grid, target.layout)
    return _stage_cells(target, field, found, put, partial(array.reduce, method=resample), shortfall)


def _take_known(array: Stretched, known: Stretched, method: str, block: PatchCells) -> Taken:
    """A cell has a value only if every element that it is made of has one."""
    if method == SAMPLE:
        return array.sample(block, True), known.sample(block, True) != 0
    return array.reduce(block, method), known.reduce(block, MIN) != 0


def _stage_known(target: Target, field: str, region: Region, take: Callable[[PatchCells], Taken]) -> Staged:
    """Cells that have no value are left alone. They fall short, unless they still hold no number."""
    found, new, lacking = _find(target, field, region), {}, 0
    for block in found:
        new[block], known = take(block)
        if not known.all():
            lacking += int((block.mask & ~known & np.isfinite(block.read(target.array(field)))).sum())
            block.mask = block.mask & known
    return _stage_cells(target, field, found, put, new.__getitem__, Shortfall(lacking=lacking) if lacking else None)


def _stage_extremes(
    target: Target, field: str, region: Region, array: Stretched, method: str, fills_region: bool
) -> Staged:
    """It writes to every cell that the region overlaps."""
    crossed: dict[int, Crossed] = {}  # by level

    def reached(spec: ObjectSpec, layout: Layout, region: Region, stacked: bool, stagger: int) -> list[PatchCells]:
        found, grid = overlapping(spec, layout, Region(region.bounds), True, stagger), grid_of(spec).staggered(stagger)
        for level in {it.level for it in found}:
            crossed[level] = Crossed(Outline(region), grid, [it for it in found if it.level == level])
        for block in found:
            x, y, *z = block.centres()
            is_reached = crossed[block.level].of(block, False) | region.contains(x, y)
            block.keep(is_reached.repeat(z[0].shape[1], 1) if z else is_reached)
        return [it for it in found if it.rows] if stacked else [it for block in found for it in block.apart()]

    def reduced(block: PatchCells) -> tuple[np.ndarray, np.ndarray]:
        coverage = array.coverage(block)  # Only whether it is 0 or 1 matters.
        if crossed:
            np.multiply(coverage, 0.5, out=coverage, where=crossed[block.level].of(block, True))
        return array.reduce(block, method), coverage

    found = _find(target, field, region, overlapping if region.is_box and fills_region else reached)
    return _stage_cells(target, field, found, partial(_put_extremes, method), reduced)


def _put_extremes(method: str, field: Any, cells: np.ndarray, reduced: tuple[np.ndarray, ...], where: Any) -> None:
    """A dike must reach every cell that it touches. Where the array covers part of a cell, the old value competes."""
    new, coverage = reduced[0].astype(cells.dtype), reduced[1]
    np.copyto(cells, np.where(coverage < 1, EXTREMES[method](cells, new), new), where=(coverage > 0) & where)


def _rows(target: Target, region: Region | None, ids: np.ndarray | None, ghosts: Ghosts | None = None) -> np.ndarray:
    table = target.part().rows
    chosen = np.ones(len(table.ids), bool) if region is None else region.contains(*table.positions.T)
    if ghosts:
        chosen[ghosts[0]] = ghosts[1]
    return np.flatnonzero(chosen if ids is None else chosen & np.isin(table.ids, ids))


def check_components(field: str, values: Any, stored: np.ndarray) -> None:
    if np.ndim(values) > 1 and values.shape[1:] != stored.shape[1:]:
        raise ValueError(f"values has the shape {values.shape[1:]} for each point, and {field} has {stored.shape[1:]}")


def _stage_points(target: Target, field: str, rows: np.ndarray, change: Change, values: Any) -> Staged:
    return stage_rows(target, field, rows, rows[~target.part().rows.ghost[rows]], change, values)


def stage_rows(target: Target, field: str, rows: np.ndarray, owned: np.ndarray, change: Change, values: Any) -> Staged:
    """Ghost rows are written too, so that they go on agreeing with their owners, but only owned ones count."""
    if not len(rows):
        return UNTOUCHED
    target.announce(field, rows)
    stored, declared = target.array(field), target.spec.fields[field]
    check_components(field, values, stored)

    def commit() -> None:
        new = stored[rows]
        change(declared, new.T, np.transpose(values) if np.ndim(values) else values, True)
        target.edit(field, rows, announced=True)[rows] = new

    shortfall = shortfall_of_add(declared, stored[owned], values, True) if change is add and len(owned) else None
    return Staged(len(owned), shortfall, commit, rows)


def set_points(
    target: Target,
    field: str,
    value: float,
    region: Region | None,
    ids: np.ndarray | None,
    ghosts: Ghosts | None = None,
) -> Staged:
    """Set a field at the points in a region, or with the given ids."""
    return _stage_points(target, field, _rows(target, region, ids, ghosts), put, value)


def add_to_points(
    target: Target,
    field: str,
    value: float,
    region: Region | None,
    ids: np.ndarray | None,
    ghosts: Ghosts | None = None,
) -> Staged:
    """Add to a field at the points in a region, or with the given ids, stopping at the field's limits."""
    return _stage_points(target, field, _rows(target, region, ids, ghosts), add, value)


def scatter_points(target: Target, field: str, values: np.ndarray, ids: np.ndarray) -> Staged:
    """Give each of some points its own value, or its own row of a field with several components."""
    rows, order = _rows(target, None, ids), np.argsort(ids)
    mine = values[order[np.searchsorted(ids, target.part().rows.ids[rows], sorter=order)]]
    return _stage_points(target, field, rows, put, mine)


def set_parameters(target: Target, /, **values: Any) -> Staged:
    """Set the parameters that are named, and keep the others."""

    def commit() -> None:
        for name, value in values.items():
            target[name] = value

    return Staged(1, None, commit)
