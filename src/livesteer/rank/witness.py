"""Finds a cell that steps change, where a sample has come upon none, as in a small flood on a large dry plain."""

from __future__ import annotations

from collections.abc import Callable, Generator, Iterator, Mapping
from itertools import count, takewhile
from typing import Any, TypeVar

import numpy as np

from livesteer._native import digest
from livesteer.rank.objects import Fielded
from livesteer.rank.sweep import Index, interior, stretch

_Key = TypeVar("_Key")
Source = tuple[Fielded, Callable[[], Any]]  # an object, and what gives the present storage of one of its fields
Cell = tuple[int, ...]  # a row, then its place in the patch, ghosts included


def find_witness(sources: Mapping[_Key, Source]) -> Generator[None, None, tuple[_Key, Cell] | None]:
    """It is resumed at two more boundaries, and holds none of the solver's arrays meanwhile."""
    tables = {key: owner.table for key, (owner, _) in sources.items()}
    digests = {key: [digest(*it[2:]) for it in _stretches(*source)] for key, source in sources.items()}
    yield
    for key, source in sources.items():
        if source[0].table is tables[key] and (changed := _first_change(source, digests[key])):
            yield
            cell = _largest_change(source, *changed) if source[0].table is tables[key] else None
            return (key, cell) if cell else None
    return None


def _first_change(source: Source, digests: list[int]) -> tuple[int, np.ndarray] | None:
    for number, (before, (_, _, cells, owned)) in enumerate(zip(digests, _stretches(*source), strict=False)):
        if digest(cells, owned) != before:
            return number, cells.copy()
    return None


def _largest_change(source: Source, number: int, before: np.ndarray) -> Cell | None:
    first_row, index, cells, owned = next(it for at, it in enumerate(_stretches(*source)) if at == number)
    with np.errstate(all="ignore"):
        changes = np.nan_to_num(abs(np.subtract(cells, before, dtype=np.result_type(cells, float))))
    changes[~np.frombuffer(owned, bool)] = 0
    place = np.unravel_index(changes.argmax(), changes.shape)
    row, *rest = [int(at) + it.start for at, it in zip(place, index, strict=True)]
    return (first_row + row, *[it + source[0].spec.ghosts for it in rest]) if changes[place] else None


def _stretches(owner: Fielded, storage_of: Callable[[], Any]) -> Iterator[tuple[int, Index, np.ndarray, bytes]]:
    """Each with the row at which its stack begins, its index in that, and a flag for each of its rows that is owned."""
    storage, rows = storage_of(), owner.owned_rows()
    if isinstance(storage, np.ndarray):
        flags = np.zeros(len(storage), bool)
        flags[rows] = True
        stacks = [(0, storage, flags.tobytes())]
    else:
        stacks = [(row, storage[row][None], b"\1") for row in rows.tolist()]
    for first_row, stack, owned in stacks:
        cells = interior(stack, owner.spec.ghosts)
        for index in takewhile(bool, (stretch(cells, number) for number in count())):
            assert index
            yield first_row, index, cells[index], owned[index[0]]
