"""Notices that a solver has moved on to a new array, and left the library with the only reference to the old one.

An array that nothing else refers to may also be one that the solver never meant to keep: a constant, or one that it
fetches from the object when it needs it. So an array counts as dropped only if the solver never fetches it, and either
held it at a boundary, or let go of it after its last binding in a function that is still running. If that function has
deleted its variable and is yet to fetch the array, or has returned, the first step may have dropped the array. That
shows in a *successor*: an array of its shape, under one of its names, which no field shows and which steps change.
"""

from __future__ import annotations

import sys
from collections import Counter
from collections.abc import Callable, Iterable
from sys import getrefcount
from types import FrameType
from typing import Any

import numpy as np

from livesteer.rank.places import Key, Place, Solver, is_left_to_the_object
from livesteer.rank.turns import address, contents

_VISITS, _SUCCESSOR_STEPS = 3000, 10


class _Probe:
    def __setitem__(self, field: str, array: Any) -> None:
        self.count = getrefcount(array)


_probe = _Probe()
_probe[""] = np.empty(0)
UNHELD_COUNT = _probe.count  # what `__setitem__` finds for an array that nothing else refers to


class Watch:
    """Of one bound array. It keeps no reference to that, nor to the frame that bound it."""

    __slots__ = ("_binder", "_offset", "_solver", "_steps", "_successors", "counts", "names", "orphaned")

    def __init__(self, binder: FrameType, names: set[Key]) -> None:
        self.names, self.orphaned = names, False
        self._solver: Solver | None = None
        self._successors: dict[Place, tuple[int, int] | None] = {}  # the address and digest of what each last held
        self._steps = 0
        self._binder: tuple[int, Any] | None = (id(binder), binder.f_code)
        self._offset = binder.f_lasti
        self.counts = (0, 0)  # of references to the array and to its base, when it was last found held

    @staticmethod
    def suits(array: np.ndarray, held: bool) -> bool:
        """Whether the solver holds this array's memory, and does so through NumPy. `held` is for the array itself."""
        if array.base is None:
            return held
        return isinstance(array.base, np.ndarray) and array.base.base is None and (held or getrefcount(array.base) > 2)

    @property
    def new(self) -> bool:
        """No boundary has looked at it yet."""
        return self.counts == (0, 0)

    def passed_boundary(self) -> None:
        self._binder = None

    def blames_solver(self) -> bool:
        """For an array that is no longer held."""
        frame: FrameType | None = sys._getframe()
        while frame and self._binder and (id(frame), frame.f_code) != self._binder:
            frame = frame.f_back
        return frame is not None and not (self._binder and is_left_to_the_object(frame, self._offset, self.names))

    def finds_successor(self, array: np.ndarray, is_bound: Callable[[np.ndarray], bool]) -> bool | None:
        """At a boundary, for an array that no boundary has seen held. None while it is too early to say."""

        def is_like(it: Any) -> bool:
            return isinstance(it, np.ndarray) and it.shape in (array.shape, array.shape[1:]) and not is_bound(it)

        if not self._solver:
            self._solver = Solver()
            self._successors = dict.fromkeys(self._solver.find(is_like, _VISITS, self.names))
        self._steps, before = self._steps + 1, self._successors
        held = {place: self._solver.read(place) for place in before}
        self._successors = {place: (address(it), contents(it, 0, True)) for place, it in held.items() if is_like(it)}
        if any([before[place] not in (None, now) for place, now in self._successors.items()]):
            return True
        return None if self._successors and self._steps < _SUCCESSOR_STEPS else False


class Rival:
    """An array that a handler has replaced while the solver still had it. If steps go on changing it, and not the new
    one, the solver computes in it, and fetches the field only to look. They are read at steps that grow further apart.
    """

    def __init__(self, old: Any, new: Any) -> None:
        self.old, self._steps = old, 0
        self._digests: tuple[int, int] | None = digest_of(old), digest_of(new)

    def interrupt(self) -> None:
        self._digests = None

    def has_won(self, new: Any, is_shown: Callable[[Any], bool]) -> bool | None:
        """At a boundary. None while it is too early to say."""
        self._steps += 1
        if self._digests and self._steps & (self._steps - 1):
            return None
        if self._steps > 1 and not is_shown(self.old):
            return False
        before, self._digests = self._digests, (digest_of(self.old), digest_of(new))
        copied = self._digests[0] == self._digests[1]  # the old one may be where a model at rest keeps its last state
        return None if before is None or before == self._digests or copied else before[1] == self._digests[1]


def patches_of(storage: Any) -> list[np.ndarray]:
    return [storage] if isinstance(storage, np.ndarray) else [it for it in storage if isinstance(it, np.ndarray)]


def digest_of(storage: Any) -> int:
    return hash(tuple([contents(it, 0, True) for it in patches_of(storage)]))


def is_held(arrays: dict[str, Any], field: str, everyones: Iterable[dict[str, Any]]) -> bool:
    """Whether anything but these bindings refers to the memory of one of them."""
    root = _root(arrays[field])
    if not isinstance(root, np.ndarray) or root.base is not None:  # NumPy doesn't own it, so there is no telling
        return True
    places = [(it, name) for it in everyones for name in it if isinstance(it[name], np.ndarray)]
    views = {id(it[name]): (it, name) for it, name in places if it[name].base is root}
    ours = Counter([id(it[name]) for it, name in places])
    if any([getrefcount(it[name]) - 1 > ours[view] for view, (it, name) in views.items()]):
        return True
    held = [root]
    del root
    return getrefcount(held[0]) - 2 > ours[id(held[0])] + len(views)


def is_list_held(arrays: dict[str, Any], field: str, rows: Iterable[int]) -> bool:
    """Whether anything but its binding refers to a list of patches, or to the memory of any in these rows."""
    if getrefcount(arrays[field]) > 2:
        return True
    patches = {id(it): it for it in map(arrays[field].__getitem__, rows) if it is not None}
    slots = Counter([id(it) for it in arrays[field]])
    views = Counter([id(it.base) for it in patches.values()])
    for at in patches:
        if getrefcount(patches[at]) - 2 > slots[at]:
            return True
        if patches[at].base is not None and getrefcount(patches[at].base) - 1 > views[id(patches[at].base)]:
            return True
    return not patches


def _root(array: np.ndarray) -> Any:
    return array if array.base is None else array.base
