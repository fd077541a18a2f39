"""Summarises boxes of cells on a device, as native/tallies.c does on the host. Only a few numbers for each come back.

Each job is laid in a row as long as a whole tile, so one program serves any region, mesh and library.
"""

from __future__ import annotations

import math
from functools import lru_cache
from typing import Any

import numpy as np

from livesteer.model.remote import SUMMARY, Reduction
from livesteer.model.stacks import quietly
from livesteer.rank.bindings.device import cuda
from livesteer.rank.bindings.device.libraries import Library
from livesteer.rank.bindings.device.recipes import evaluate, inputs_of

_CELLS_MAX = 1 << 22  # in one pass, whose temporaries then take a few hundred MB of the device's memory
_WEIGHT_USUAL = 8  # A longer expression has more temporaries, and so smaller passes.
_JOBS_MIN = 64


def summarise(
    library: Library,
    reduction: Reduction,
    numbers: list[float],
    arrays: list[Any],
    firsts: list[np.ndarray],
    jobs: np.ndarray,
) -> np.ndarray:
    """For each of the reduction's inputs there is an array, and each job's first place in that."""
    tile = _tile(tuple(jobs["sides"][0].tolist()), tuple(jobs["pitch"][0].tolist()))
    table = np.column_stack([jobs["size"], *firsts])
    if library.module == "cupy" and all([it.flags.c_contiguous for it in arrays]):
        rows = cuda.reduce(library.xp, reduction, numbers, arrays, jobs[0], library.upload(table, arrays[0])).get()
    else:
        rows = _in_passes(library, reduction, numbers, arrays, tile, table)
    count, bad, bad_at, *found = rows
    summaries = np.zeros(len(jobs), SUMMARY)
    summaries["count"] = count
    summaries["bad"] = bad
    if bad.any():
        summaries["bad_at"] = _within(jobs, tile, bad_at)
    if not reduction.sign:
        summaries["value"] = found[0] if found else 0.0
    else:  # The host derives each winner again, so that it has the bits that a probe gives.
        summaries["at"] = _within(jobs, tile, found[0])
        known = dict(zip(inputs_of(reduction.field), found[1:], strict=True)) | dict(enumerate(numbers))
        values = quietly(evaluate, reduction.field, lambda it: np.full(len(jobs), known[it]), None)
        summaries["value"] = reduction.sign * values
    return summaries


def _in_passes(
    library: Library, reduction: Reduction, numbers: list[float], arrays: list[Any], tile: np.ndarray, table: np.ndarray
) -> np.ndarray:
    step = max(_CELLS_MAX // math.ceil(reduction.weight / _WEIGHT_USUAL) // tile.shape[1], 1)
    run, there = library.compiled(_reduce), library.upload(tile, arrays[0])
    passes = [
        run(library, reduction, numbers, arrays, there, library.upload(library.padded(some, _JOBS_MIN), arrays[0]))
        for some in np.split(table, range(step, len(table), step))
    ]
    return np.concatenate([library.download(it)[:, :step] for it in passes], 1)[:, : len(table)]


@lru_cache(16)
def _tile(sides: tuple[int, ...], pitch: tuple[int, ...]) -> np.ndarray:
    """For each cell of a tile: its number, its place counted from the first, and its x, y and perhaps z."""
    z, y, x = np.unravel_index(numbers := np.arange(math.prod(sides)), sides[::-1])
    return np.stack([numbers, x + y * pitch[0] + z * pitch[1], x, y, *[z] * (sides[2] > 1)])


def _within(jobs: np.ndarray, tile: np.ndarray, numbers: np.ndarray) -> np.ndarray:
    """Cells' numbers in their jobs, from those in a tile."""
    x, y, *z = tile[2:, numbers.astype(np.int64)]
    return x + jobs["size"][:, 0] * (y + jobs["size"][:, 1] * sum(z))


def _reduce(
    library: Library, reduction: Reduction, numbers: list[Any], arrays: list[Any], tile: Any, table: Any
) -> Any:
    """Runs on the device. Its rows are the count, the bad cells and the first of those.

    Then comes the sum, or else the winner and each input's value there.
    """
    xp, order, offsets = library.xp, tile[0], tile[1]
    kept = tile[2] < table[:, :1]
    for axis in range(1, len(tile) - 2):
        kept = kept & (tile[2 + axis] < table[:, axis : axis + 1])
    inside = offsets * kept

    def read(name: str, places: Any) -> Any:
        at = reduction.inputs.index(name)
        return library.widen(library.gather(arrays[at], places + table[:, 3 + at : 4 + at]))

    def first_of(chosen: Any) -> Any:
        return xp.amin(xp.where(chosen, order, len(order)), 1) % len(order)

    given: dict[Any, Any] = {name: read(name, inside) for name in reduction.inputs}
    given.update(enumerate([library.number(it, arrays[0]) for it in numbers]))
    counted, found = kept, []
    if reduction.where:
        holds = evaluate(reduction.where, given.get, library)
        kept = kept & (holds != 0)
        counted = kept & (holds == holds)
    good = counted
    if reduction.field:
        values = evaluate(reduction.field, given.get, library)
        counted, good = counted & (values == values), good & xp.isfinite(values)
        if reduction.sign:
            best = (xp.amax if reduction.sign > 0 else xp.amin)(xp.where(counted, values, -reduction.sign * np.inf), 1)
            at = first_of(counted & (values == best[:, None]))
            winners = offsets[at][:, None]
            found = [at, *[read(name, winners)[:, 0] for name in inputs_of(reduction.field)]]
        else:
            found = [xp.where(counted, values, 0.0).sum(1)]
    bad = kept ^ good
    return xp.stack([library.widen(it) for it in (counted.sum(1), bad.sum(1), first_of(bad), *found)])
