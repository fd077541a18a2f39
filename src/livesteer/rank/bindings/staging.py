"""Finds read-only fields whose functions fill one buffer, as when each downloads from a GPU into the same host array.

Asking one of those changes another's answer, so each answer is copied at once. Fields may also share memory because
they are views of the same cells, and those must not be copied. Addresses can't tell the two apart, and nor can values
while the fields are equal, as they may be for any time. So fields that share cells are tested before each use until
it is clear. Until then they hold the same values either way.
"""

from __future__ import annotations

from contextlib import suppress
from time import perf_counter
from typing import Any, Protocol

import numpy as np

from livesteer._native import digest, spans

_BYTES_PER_S_MAX = 1e11  # A function that returns faster than this has filled nothing.


class Source(Protocol):
    """An object's side of this."""

    @property
    def is_empty(self) -> bool: ...

    def ask_read_only(self, field: str) -> Any:
        """What the field's function gives, unchecked."""

    def copy_answers(self, field: str) -> None: ...


_Overlap = list[tuple[Source, str]]


class Staging:
    def __init__(self) -> None:
        self.has_work = False
        self._fields: dict[tuple[Source, str], None] = {}
        self._is_surveyed = True
        self._overlaps: list[_Overlap] = []

    def add(self, owner: Source, field: str) -> None:
        if (owner, field) not in self._fields:
            self._fields[owner, field] = None
            self.has_work, self._is_surveyed = True, False

    def remove(self, owner: object) -> None:
        self._fields = {it: None for it in self._fields if it[0] is not owner}

    def test(self) -> None:
        """Call it if it `has_work`, before any field is used."""
        self._fields = {it: None for it in self._fields if not it[0].is_empty}  # It adds them again with its next rows.
        if not self._is_surveyed:
            self._is_surveyed, self._overlaps = True, self._survey()
        self._overlaps = [it for it in self._overlaps if not self._settle(it)]
        self.has_work = bool(self._overlaps)

    def _survey(self) -> list[_Overlap]:
        """Components of one array lie between each other, and share no cell."""
        fields = list(self._fields) if len(self._fields) > 1 else []
        answers = {it: arrays[0] for it in fields if (arrays := _arrays(_ask(*it)))}
        bounds = np.frombuffer(spans(list(answers.values())), np.int64).reshape(-1, 2).tolist()
        runs: list[_Overlap] = []
        furthest = 0
        for (start, end), field in sorted(zip(bounds, answers, strict=True), key=lambda it: it[0]):
            if start >= furthest:
                runs.append([])
            runs[-1].append(field)
            furthest = max(furthest, end)
        overlaps = [
            [it for it in run if any(np.shares_memory(answers[it], answers[other]) for other in run if other != it)]
            for run in runs
        ]
        return [it for it in overlaps if it]

    def _settle(self, overlap: _Overlap) -> bool:
        """True once it is clear whether these fields fill one buffer."""
        answers, digests, may_fill = [], [], False
        for field in [it for it in overlap if it in self._fields]:
            began_s = perf_counter()
            given = _ask(*field)
            took_s = perf_counter() - began_s
            if arrays := _arrays(given):
                may_fill |= took_s > sum([it.nbytes for it in arrays]) / _BYTES_PER_S_MAX
                answers.append(arrays)
                digests.append(_digests(arrays))
        if digests != list(map(_digests, answers)):
            for owner, name in overlap:
                owner.copy_answers(name)
            return True
        return not may_fill or len(answers) < 2


def copy_of(given: Any) -> Any:
    if isinstance(given, list | tuple):
        return [copy_of(it) for it in given]
    return given.copy("K") if isinstance(given, np.ndarray) else given


def _ask(owner: Source, field: str) -> Any:
    with suppress(Exception):  # Whatever reads the field will meet that too.
        return owner.ask_read_only(field)


def _arrays(given: Any) -> list[np.ndarray]:
    """A field's stack of numbers, or its patches."""
    parts = given if isinstance(given, list | tuple) else [given]
    return [it.view(np.ndarray) for it in parts if isinstance(it, np.ndarray) and it.size and it.dtype.kind in "fiub"]


def _digests(arrays: list[np.ndarray]) -> list[int]:
    return [digest(it, b"") for it in arrays]
