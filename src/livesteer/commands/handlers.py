"""Stages the built-in write on a rank, for meshes of boxes and for point sets.

A cell's new value depends only on its place and on the old values there, so results are the same for any placement.
Arguments have passed `prepare`. A stager changes nothing: it finds out what the write will do on this rank, and returns
that with the function that writes, which has nothing left to work out. It announces the edit before it reads any value.
A number comes as `value`, and an array as `values`.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np

from livesteer.commands import edge_losses, swept
from livesteer.commands.cells import CUT_WORDS, PatchCells, blocks, cuts, may_share_memory, overlapping
from livesteer.commands.cut_cells import CutCells
from livesteer.commands.outlines import Crossed, Outline, touched
from livesteer.commands.polygons import InPolygon
from livesteer.commands.resampling import CELLS, EXTREMES, MEAN, MIN, SAMPLE, Stretched
from livesteer.commands.saved import SavedPatches, Taken
from livesteer.commands.values import ADD, CHANGES, SET, Target, Write, adds_plainly, may_round, put
from livesteer.model.grid import grid_of
from livesteer.model.parts import Layout
from livesteer.model.region import Line, Region
from livesteer.model.remote import Remote
from livesteer.model.shortfall import Shortfall, Tally
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import stagger_of

ONE_CONDITION = "where must give one number for each point, and it reads a field with several components"
_ACTIONS = {SET: swept.SET, ADD: swept.ADD}
_SWEPT = {name: np.dtype(name) for name in ("float32", "float64")}
Ghosts = tuple[np.ndarray, np.ndarray]  # some ghost rows, and whether the region holds each one's owner


class Staged(NamedTuple):
    """A write on one rank. `shortfall` is true of the values that the field had when it was staged."""

    pieces: int
    shortfall: Shortfall | None
    commit: Callable[[], object]
    rows: np.ndarray | None = None  # that it writes to
    blocks: Callable[[], Sequence[PatchCells | swept.Swept] | None] = lambda: (
        None
    )  # finds its cells, unless it writes whole rows
    tally: Tally | None = None

    @property
    def writes(self) -> bool:
        return self.commit is not UNTOUCHED.commit


UNTOUCHED = Staged(0, None, lambda: None)


def _untouched(write: Write) -> Staged:
    """A rank that has no cell in the region may have some on its edge."""
    if write.shortfall or write.tally:
        return UNTOUCHED._replace(shortfall=write.shortfall, tally=write.tally)
    return UNTOUCHED


def write_cells(
    target: Target,
    field: str,
    value: float | None = None,
    region: Any = None,
    how: str = SET,
    program: str = "",
    values: Any = None,
    **placing: Any,
) -> Staged:
    if value is None:
        return _stage_array(Write(target, field, values, how, program), values, region, **placing)
    return _stage_number(Write(target, field, value, how, program), value, region)


def _stage_cells(
    write: Write, found: list[PatchCells], values: Callable[[PatchCells], Any], announced: bool = False
) -> Staged:
    """`values` gives a block's, and may narrow its mask. A block that is left with no cell still counts as a piece."""
    if not found:
        return _untouched(write)
    target, field, change = write.target, write.field, CHANGES[write.how]
    rows = np.array([row for block in found for row in block.rows])
    if not announced:
        target.announce(field, rows)
    present, sums_first, new = cache(target.array), _sums_first(write), []  # Announcing may have bound them again.

    def read(block: PatchCells, name: str) -> np.ndarray:
        return block.within(target.spec.ghosts_of(name)).read(present(name))

    for block in found:
        if write.condition:
            block.mask = block.mask & write.allowed(partial(read, block))
            block.within(target.spec.ghosts_of(field))
        own = values(block)
        if write.how != SET:
            write.foresee(cells := block.read(present(field)), own, block.mask, block.volumes)
        if sums_first:
            change(write.declared, cells := cells.copy(), own, True)
        new.append(cells if sums_first else own)
    change = put if sums_first else change

    def commit() -> None:
        storage = target.edit(field, rows, announced=True)
        for block, own in zip(found, new, strict=True):
            if change is put and block.mask is True and block.is_copied(storage):
                block.write(storage, own)  # with no need to read them
                continue
            cells = block.read(storage)
            change(write.declared, cells, own, block.mask)
            block.write(storage, cells)

    return Staged(len(rows), write.shortfall, commit, rows, lambda: found, write.tally)


def _sums_first(write: Write) -> bool:
    """Patches that have values at one place may keep them in one memory. So all sums are made before any is stored."""
    spec, rules = write.target.spec, write.target.rules
    return write.how == ADD and (spec.nested or stagger_of(spec, write.field) > 0) and rules.accounts_for_cells


def _find(write: Write, region: Region, finder: Callable[..., Any] = blocks) -> list[PatchCells]:
    """The field's values in a region, less those that are not valid."""
    target, valid = write.target, write.declared.valid
    if not len(target.layout.level):
        return []
    tested = write.condition.stored if write.condition else ()
    storages = [target.array(name) for name in (write.field, valid, *tested) if name]
    stacked = all([not it.is_listed if isinstance(it, Remote) else isinstance(it, np.ndarray) for it in storages])
    found = finder(target.spec, target.layout, region, stacked, stagger_of(target.spec, write.field))
    for block in found if valid else ():
        block.keep(block.within(target.spec.ghosts_of(valid)).read(storages[1]) != 0)
    ghosts = target.spec.ghosts_of(write.field)
    return [block.within(ghosts) for block in found if block.rows]


def _stage_number(write: Write, value: float, region: Region) -> Staged:
    """A plain set or add in a box is swept by a kernel, since most writes are such."""
    target, field = write.target, write.field
    spec, layout = target.spec, target.layout
    if not len(layout.level):
        return UNTOUCHED
    is_plain = write.how in _ACTIONS and region.is_box and not (write.condition or write.declared.valid)
    dtype = _SWEPT.get(write.declared.dtype) if is_plain and not isinstance(target.array(field), Remote) else None
    if dtype is not None:
        if not (inside := cuts(spec, layout, region.bounds, stagger_of(spec, field))):
            return UNTOUCHED
        rows = layout.row.take(np.frombuffer(inside, np.int64)[::CUT_WORDS])
        target.announce(field, rows)
        box = swept.Swept(rows, inside, spec.ghosts_of(field), dtype)
        if write.how == SET or _adds_in_a_sweep(write, box, value):

            def commit() -> None:
                box.sweep(target.edit(field, rows, announced=True), _ACTIONS[write.how], value)

            return Staged(len(rows), None, commit, rows, lambda: [box], write.tally)
    found = _find(write, region, touched if isinstance(region, Line) else blocks)
    return _stage_cells(write, found, lambda block: value, announced=dtype is not None)


def _adds_in_a_sweep(write: Write, box: swept.Swept, value: float) -> bool:
    """Whether the kernel can do it. If so, this counts what its sums will round."""
    storage = write.target.array(write.field)
    if _sums_first(write) and may_share_memory(storage, box.rows):
        return False
    least, most = box.sweep(storage, swept.READ)
    is_plain = adds_plainly(write.declared, box.dtype, least, most, value)
    if is_plain and may_round(box.dtype, least, most, value):
        write.count_rounding(box.read(storage), value)
    return is_plain


def _stage_array(
    write: Write,
    values: np.ndarray,
    region: Region,
    resample: str = SAMPLE,
    extent: np.ndarray | None = None,
    radians: float = 0.0,
    patches: np.ndarray | None = None,
    known: np.ndarray | None = None,
    finer: np.ndarray | None = None,
) -> Staged:
    """Log formats 1 to 3 state no `resample`, and sampled. `radians` is the unit of y, if that is a latitude."""
    target = write.target
    grid = grid_of(target.spec).staggered(stagger_of(target.spec, write.field))
    if patches is not None:
        saved = SavedPatches(grid, target.layout, patches, values, known, resample, radians, finer)
        return _stage_known(write, _find(write, region), saved.take)
    box = grid.box(region.bounds if extent is None else extent.tolist())
    array = Stretched(grid, values, box, radians)
    if known is not None:
        mask = Stretched(grid, known.reshape(values.shape), box)
        found = mask.lay_over(array.lay_over(_find(write, region)))
        return _stage_known(write, found, partial(_take_known, array, mask, resample))
    if resample in EXTREMES and (target.rules.reaches_thin_regions or (region.is_box and extent is None)):
        return _stage_extremes(write, region, array, resample, fills_region=extent is None)
    found = _find(write, region)
    if resample == CELLS:
        array.check_one_each()
        return _stage_cells(write, found, array.one_each)
    if resample == SAMPLE:
        return _stage_cells(write, found, partial(array.sample, forgives_rounding=target.rules.forgives_rounding))
    is_whole = region.is_box and (extent is None or array.lies_in(region))
    is_checked = resample == MEAN and write.keeps_integral and (is_whole or target.rules.accounts_for_cells)
    if is_checked and region.is_box and not is_whole:  # One that holds no centre has missed.
        is_checked = any(np.diff(grid.span(region.bounds, it), axis=0).all() for it in range(len(grid.scales)))
    # An estimate follows the whole edge, and can't tell where that lies over cells that are not valid.
    is_estimated = not (write.declared.valid and target.rules.measures_losses)
    if is_checked and region.is_box:
        asked = array if is_whole else Stretched(grid, values, box, radians, grid.box(region.bounds))
        on_edge = _find(write, region, overlapping) if is_estimated and not asked.covers_domain else []
        for block in asked.lay_over(on_edge) if on_edge else ():
            write.fall_short(asked.straddled(block, region))
        if target.rules.measures_losses:
            write.count(edge_losses.of_box(write, _find, grid, asked, region, radians))
    elif is_checked:
        corners, walls = np.reshape(box, (2, 3)), np.array([grid.low, grid.high])
        if is_estimated:
            write.fall_short(InPolygon(values, corners, region, walls).straddled(grid, target.layout))
        if target.rules.measures_losses:
            write.count(edge_losses.of_polygon(write, _find, grid, values, corners, region, radians))
    return _stage_cells(write, array.lay_over(found), partial(array.reduce, method=resample))


def _take_known(array: Stretched, known: Stretched, method: str, block: PatchCells) -> Taken:
    """A cell has a value only if every element that it is made of has one."""
    if method == SAMPLE:
        return array.sample(block, True), known.sample(block, True) != 0
    return array.reduce(block, method), known.reduce(block, MIN) != 0


def _stage_known(write: Write, found: list[PatchCells], take: Callable[[PatchCells], Taken]) -> Staged:
    """Cells that have no value are left alone. They fall short, unless they still hold no number."""

    def values(block: PatchCells) -> np.ndarray:
        new, known = take(block)
        if not known.all():
            lacking = int((block.mask & ~known & np.isfinite(block.read(write.target.array(write.field)))).sum())
            write.fall_short(Shortfall(lacking=lacking) if lacking else None)
            block.mask = block.mask & known
        return new

    return _stage_cells(write, found, values)


def _stage_extremes(write: Write, region: Region, array: Stretched, method: str, fills_region: bool) -> Staged:
    """A dike must reach every cell that it touches, so this writes to every cell that the region overlaps."""
    present = cache(write.target.array)
    cut: dict[int, Crossed] = {}  # By level, these cells are only partly in the region.

    def reached(spec: ObjectSpec, layout: Layout, region: Region, stacked: bool, stagger: int) -> list[PatchCells]:
        found, grid = overlapping(spec, layout, Region(region.bounds), True, stagger), grid_of(spec).staggered(stagger)
        outline, crossed = Outline(region), {}
        for level in {it.level for it in found}:
            cut[level] = crossed[level] = own = Crossed(outline, grid, [it for it in found if it.level == level])
            if len(outline.bounds) > 1 and write.target.rules.unites_polygons:
                lows, highs = own.boxes()
                cut[level] = own.among(CutCells.of_boxes(lows, highs, outline).has_part(inside=False))
        for block in found:
            x, y, *z = block.centres()
            is_reached = crossed[block.level].of(block, False) | region.contains(x, y)
            block.keep(is_reached.repeat(z[0].shape[1], 1) if z else is_reached)
        return [it for it in found if it.rows] if stacked else [it for block in found for it in block.apart()]

    def values(block: PatchCells) -> np.ndarray:
        coverage, cells = array.coverage(block), block.read(present(write.field))
        is_partly = (coverage < 1) | (cut[block.level].of(block, True) if cut else False)
        block.mask = block.mask & (coverage > 0)
        return write.competed(EXTREMES[method], cells, array.reduce(block, method), is_partly)

    found = _find(write, region, overlapping if region.is_box and fills_region else reached)
    return _stage_cells(write, array.lay_over(found), values)


def check_components(field: str, values: Any, stored: np.ndarray) -> None:
    if np.ndim(values) > 1 and values.shape[1:] != stored.shape[1:]:
        raise ValueError(f"values has the shape {values.shape[1:]} for each point, and {field} has {stored.shape[1:]}")


def stage_rows(
    write: Write, rows: np.ndarray, is_owned: np.ndarray, values: Any, areas: Callable[[], Any] = lambda: 1.0
) -> Staged:
    """`values` is a number, an array with an item for each of `rows`, or a function of their old values that gives one.

    Ghost rows are written too, so that they go on agreeing with their owners, but only owned ones count.
    """
    if not len(rows):
        return _untouched(write)
    target, field = write.target, write.field
    target.announce(field, rows)
    stored, allowed = target.array(field), write.allowed(lambda name: target.array(name)[rows])
    if np.size(allowed) > len(rows):
        raise ValueError(ONE_CONDITION)
    values = values(stored[rows]) if callable(values) else values
    check_components(field, values, stored)
    # With the rows along the last axis, a number for each of them holds for all of its components.
    values, allowed = np.transpose(values) if np.ndim(values) else values, np.ravel(allowed)

    def commit() -> None:
        new = stored[rows]
        CHANGES[write.how](write.declared, new.T, values, allowed)
        target.edit(field, rows, announced=True)[rows] = new

    if write.how != SET:
        write.foresee(stored[rows].T, values, allowed & is_owned, areas)
    return Staged(int(is_owned.sum()), write.shortfall, commit, rows, tally=write.tally)


def write_points(
    target: Target,
    field: str,
    value: float | None = None,
    region: Region | None = None,
    ids: Any = None,
    how: str = SET,
    program: str = "",
    values: Any = None,
    ghosts: Ghosts | None = None,
) -> Staged:
    table, write = target.part().rows, Write(target, field, values if value is None else value, how, program)
    chosen = np.ones(len(table.ids), bool) if region is None else region.contains(*table.positions.T)
    if ghosts:
        chosen[ghosts[0]] = ghosts[1]
    rows = np.flatnonzero(chosen if ids is None else chosen & np.isin(table.ids, ids))
    if value is None:
        order = np.argsort(ids)
        values = values[order[np.searchsorted(ids, table.ids[rows], sorter=order)]]
    return stage_rows(write, rows, ~table.ghost[rows], values if value is None else value)


def set_parameters(target: Target, /, **values: Any) -> Staged:
    """Set the parameters that are named, and keep the others."""

    def commit() -> None:
        for name, value in values.items():
            target[name] = value

    return Staged(1, None, commit)
