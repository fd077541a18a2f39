"""Finds by its contents that a bound array is one of several that are written in turns, as in `u[step % 2]`.

The array then changes once in every few steps, and at each step between, one *twin* does: other memory of its shape.
A compiled solver shows no twins, so there the rhythm alone must do. An array that changes at two steps in a row is
cleared for good. Any other is watched in short spells that grow further apart, since a model may long be at rest.
They do so faster for an array that keeps changing to another beat, which is a field with a longer step.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from types import SimpleNamespace
from typing import Any

import numpy as np

from livesteer._native import digest, spans
from livesteer.rank.sweep import interior

RING_MAX = 4
_SPELL_STEPS, _TWINS_MAX = 14, 8
_LONE_TURNS = 7  # that must alternate, where no twin can be seen
_OVERLAP_WORK: Any = 1000  # enough to tell interleaved arrays apart
_OWN = 0  # among the twins' addresses


class Turns:
    def __init__(self) -> None:
        self.found = self.cleared = False
        self._steps = self._wake = self._spell = 0
        self._misses = 0  # spells in a row that have found no ring, with no rest between
        self._at_rest: int | None = None  # the array's digest as the last spell ended
        self._last: dict[int, int] = {}  # the digests at the boundary before
        self._changes: list[set[int]] = []  # at each step since

    def interrupt(self) -> None:
        """The next step's changes can't be told, or are not all the solver's."""
        self._last, self._changes = {}, []

    def pass_boundary(self, own: Callable[[], int], twins: Callable[[], dict[int, int]] | None) -> None:
        """Both give digests, and are called only during a spell."""
        self._steps += 1
        if self._steps < self._wake:
            return
        now = {_OWN: own()}
        if now[_OWN] == self._at_rest:
            return self._rest(now[_OWN], 0)
        now |= twins() if twins else {}
        if self._last:
            self._changes.append({it for it in now if now[it] != self._last.get(it, now[it])})
        self._last, self._at_rest, self._spell = now, None, self._spell + 1
        beats = [_OWN in it for it in self._changes]
        quiet = RING_MAX if twins else 2  # steps that no ring which could be found would leave it alone for
        if beats[-2:] == [True, True]:
            self.found, self.cleared = False, True
        elif any(map(self._is_ring, range(2, RING_MAX + 1))) if twins else _has_period(beats, 2, _LONE_TURNS):
            self.found = True
            self._rest(now[_OWN], 0)
        elif self._spell == _SPELL_STEPS or beats[-quiet:] == [False] * quiet:
            self._rest(now[_OWN], self._misses + 1)

    def _is_ring(self, size: int) -> bool:
        """From a run's start one round is enough. Later there must be two, since chance has had more tries."""
        length = size + 1 if self._steps == size + 2 else 2 * size + 1
        beats = {it: [it in changes for changes in self._changes] for it in self._last}
        phases = {it: beats[it][-size:].index(True) for it in beats if _has_period(beats[it], size, length)}
        return _OWN in phases and len(set(phases.values())) == size

    def _rest(self, own: int, misses: int) -> None:
        self._at_rest, self._spell, self._misses = own, 0, misses
        self._wake = self._steps + self._steps * min(max(misses, 1), 4) // 4
        self.interrupt()


def _has_period(beats: list[bool], period: int, length: int) -> bool:
    """Whether the last so many have just one beat in each period."""
    last = beats[-length:]
    return len(last) == length and sum(last[:period]) == 1 and last[period:] == last[:-period]


def contents(array: np.ndarray, ghosts: int, stacked: bool) -> int:
    return digest(interior(array, ghosts, stacked), b"") if array.ndim else 0


def twins_of(array: np.ndarray, nearby: Iterable[Any]) -> dict[int, np.ndarray]:
    """By address: the same cells of each array, or slice across a short axis, that is like one which holds these."""
    if not array.size:
        return {}
    wholes = [it for it in (array, array.base, *nearby) if isinstance(it, np.ndarray)]
    parts = [*wholes, *[part for it in wholes if overlap(it, array) for part in _slices(np.asarray(it))]]
    holders = {_form(it): it for it in parts if overlap(it, array) and _reaches_over(it, array)}
    shifts = [address(it) - address(holders[_form(it)]) for it in parts if _form(it) in holders]
    twins = [_shifted(array, shift, parts) for shift in dict.fromkeys(shifts)]
    return {address(it): it for it in [it for it in twins if not overlap(it, array)][:_TWINS_MAX]}


def address(array: np.ndarray) -> int:
    return int(array.__array_interface__["data"][0])


def overlap(value: Any, array: np.ndarray | None) -> bool:
    if not issubclass(type(value), np.ndarray) or array is None:
        return False
    return value is array or bool(np.may_share_memory(np.asarray(value), np.asarray(array), max_work=_OVERLAP_WORK))


def _slices(whole: np.ndarray) -> Iterator[np.ndarray]:
    for axis, size in enumerate(whole.shape):
        if 1 < size <= RING_MAX and whole.ndim > 1:
            yield from np.moveaxis(whole, axis, 0)


def _form(array: np.ndarray) -> tuple[Any, ...]:
    return array.dtype, *[it for it in zip(array.shape, array.strides, strict=True) if it[0] != 1]


def _reaches_over(whole: np.ndarray, part: np.ndarray) -> bool:
    start, end, first, last = memoryview(spans([whole, part])).cast("q")
    return start <= first and last <= end


def _shifted(array: np.ndarray, shift: int, owners: Any) -> np.ndarray:
    interface = {**array.__array_interface__, "data": (address(array) + shift, True)}
    return np.asarray(SimpleNamespace(__array_interface__=interface, owners=owners))
