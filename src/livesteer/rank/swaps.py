"""Notices that a solver takes turns between arrays, of which it has bound only one.

Nothing is dropped by `h, h_new = h_new, h`, so this looks at the places that held the array. Those that the binding
named, or that are called what the field is, speak for the solver. If there are none, all of them do together. A place
is *away* if it now holds a *twin*: other memory of the same shape and type. The field is then in error, and stays so
unless the solver shows that it still uses the array, by fetching it or by writing to it while the place stays away.

With `u[step % 2]` no place changes. So for the first few steps the array's contents are also compared with those of
the twins beside it, to see whether they are written in turns.

A compiled solver's variables can't be seen, nor its other array. One that changes at only every other step may just
as well be a diagnostic, so that gives a `doubt`, which fails nothing.

A binding that is made during a step is trusted for that step, whatever the solver then does with its variables.
"""

from __future__ import annotations

from collections.abc import Iterable
from itertools import pairwise
from typing import Any
from weakref import ref

import numpy as np

from livesteer._native import digest
from livesteer.rank.places import Place, Solver
from livesteer.rank.sweep import interior

_CLOSE_STEPS = 10  # every boundary is looked at for so long after the first binding, or after a place has gone away
_RING_MAX = 4
_OVERLAP_WORK: Any = 1000  # enough to tell interleaved arrays apart
_VISITS, _VISITS_MID_RUN = 3000, 100  # places that a search looks at, in about a microsecond each
_BINDINGS = (
    3  # a solver that has bound so often, and was never in error when the field was used, is trusted from then on
)
_SEARCHES, _DIGESTS = 6, 48  # for the life of the field

_DOUBT = (
    "changes at only every other step. If the solver swaps two arrays, then half of the replies are stale. Bind the "
    "current array at every step, which also ends this warning"
)


class Swaps:
    """Of one field. Each method takes what is bound to it. `steps_left` boundaries must still call `pass_boundary`."""

    def __init__(
        self, field: str, bound: Any, ghosts: int, others: Iterable[tuple[Swaps, Any]], restarts: int, mid_run: bool
    ) -> None:
        self._visits = _VISITS_MID_RUN if mid_run else _VISITS
        self.restarts, self.doubt = restarts, ""
        self.steps_left, self.problem, self.ended = _CLOSE_STEPS, "", False
        self._field, self._ghosts, self._solver = field, ghosts, Solver()
        self._steps = 0
        self._searches_left, self._digests_left = _SEARCHES, _DIGESTS
        self._bindings, self._in_step = 1, False
        self._met = False  # something has used the field while it was in error
        self._fetched = self._fetches = False  # during this step, and during any
        self._known: dict[Place, tuple[Any, ...]] = {}  # the shape and type of what each held
        self._scratch: set[Place] = set()
        self._heirs: set[Place] = set()  # of named places in a function that has returned
        self._digests: list[dict[int, int]] | None = []  # by address, at each boundary while it may be one of a ring
        self._begin(bound)
        self._search(_first(bound))
        for other, theirs in others:
            if not other._steps:  # a solver that is still binding its fields may use one variable for each in turn
                holding = [it for it in other._known if isinstance(other._solver.read(it), np.ndarray)]
                other._forget([it for it in holding if not other._is_home(it, _first(theirs))])
                self._forget([it for it in self._known if it in other._scratch])

    def _begin(self, bound: Any) -> None:
        self._bound = ref(bound) if isinstance(bound, np.ndarray) else None
        self._speakers: list[Place] | None = None  # until a boundary has looked
        self._steady: list[tuple[Place, ref[np.ndarray]]] = []  # what they held when none was away
        self._away: dict[Place, int] = {}  # for how many boundaries
        self._digest_away: int | None = None
        self.problem, self._certain = "", False

    def rebind(self, bound: Any) -> None:
        self._begin(bound)
        self.steps_left, self._digests, self.doubt = 1, None, ""
        self._visits = _VISITS_MID_RUN
        self._bindings += 1
        self.ended = (self._bindings >= _BINDINGS and not self._met) or not self._solver.in_python

    @property
    def setting_up(self) -> bool:
        """Whether a new binding should be watched as if it were the first."""
        return not self._steps and self.restarts < _BINDINGS

    def note_fetch(self) -> None:
        self._fetches = bool(self._steps)
        self._fetched = self._fetches and bool(self.steps_left)

    def look(self, bound: Any) -> None:
        """At a boundary, before the array is used. It brings `problem` and `ended` up to date."""
        self._look(bound)
        if self.problem:
            self._met = True

    def _look(self, bound: Any) -> None:
        if not self._solver.in_python:
            self.ended = self._digests is None and not self.doubt
        elif self._bound and self._bound() is not bound:  # `edit` has replaced a lent array
            self.ended, self.problem = True, ""
        elif not self._certain:
            for place, held in self._steady:
                if self._solver.read(place) is not held() or held() is None:
                    break
            else:
                if self._steady or self._speakers == []:
                    return
            self._judge(_first(bound))
            self._steady = self._steady if self._bound else []  # a list's patches may change

    def pass_boundary(self, bound: Any) -> None:
        """A solver that binds during its steps may do so only when it is looked at, so its arrays are not read."""
        self._look(bound)
        array = _first(bound)
        if self._in_step:
            self._digests = None
        if self._away and not self._certain and array is not None and (self._met or not self._in_step):
            self._weigh_absences(array)
        if self._digests is not None and not self._certain and array is not None:
            weigh = self._weigh_turns if self._solver.in_python else self._weigh_rhythm
            weigh(array, self._bound is not None)
        self._steps, self._fetched = self._steps + 1, False
        self.steps_left = 0 if self._certain else self.steps_left - 1

    def _judge(self, array: np.ndarray | None) -> None:
        if self._speakers is None:
            self._speakers = self._choose_speakers(array)
        speakers, read = self._speakers, self._solver.read
        home = [it for it in speakers if self._is_home(it, array)]
        away = [it for it in speakers if it not in home and self._is_twin(it, read(it))]
        if away and not self._is_named(away[0]) and (home or self._fetches):
            away = []
        if any(it in self._away for it in home):
            self._certain = True
        elif self._fetched:
            self._forget([*away, *self._away])
        elif new := [it for it in away if it not in self._away]:
            self._away |= dict.fromkeys(new, 0)
            self.steps_left = _CLOSE_STEPS
            name = min(map(str, new), key=len)
            self.problem = f"is bound to the array that was in `{name}`, and the solver has swapped it for another"
        self._steady = [] if self._away or self._fetched else [(it, ref(read(it))) for it in home]

    def _choose_speakers(self, array: np.ndarray | None) -> list[Place]:
        solver = self._solver
        in_step = self._in_step = bool(self._steps) or solver.was_in_time_loop()
        lost = [it for it in self._known if self._is_named(it)]
        places = [
            it for it in self._known if self._is_home(it, array) or (not in_step and self._is_twin(it, solver.read(it)))
        ]
        if not self._steps or not places:
            found = self._search(array)
            if not any(map(self._is_named, places)):
                named = [*([] if in_step else self._namesakes(found, lost)), *filter(self._is_named, found)]
                places = list(dict.fromkeys(named)) or places or found
        return [it for it in places if self._is_named(it)] or places

    def _namesakes(self, found: list[Place], lost: list[Place]) -> list[Place]:
        """The function that bound it has returned, and the first step may have moved it. Its old name may live on."""
        tails = [it.keys[1:] or it.keys for it in lost] + [(name,) for name in self._solver.assigned]
        namesakes = []
        for place in found:
            for tail in tails:
                namesake = Place(place.scope, place.keys[: -len(tail)] + tail)
                possible = isinstance(namesake.keys[0], str) and namesake not in self._scratch
                if possible and self._is_twin(place, self._solver.read(namesake)):
                    self._known[namesake] = self._known[place]
                    namesakes.append(namesake)
        self._heirs.update(namesakes)
        return namesakes

    def _weigh_absences(self, array: np.ndarray) -> None:
        """In a ring of three a place is away twice in a row, and the array may be touched in those steps."""
        self._away = {place: steps + 1 for place, steps in self._away.items()}
        if max(self._away.values()) >= 2 and self._digests_left > 0:
            before, self._digest_away = self._digest_away, self._digest(array, self._bound is not None)
            if before is not None and before != self._digest_away:
                self._forget([place for place, steps in self._away.items() if steps >= 3])

    def _weigh_turns(self, array: np.ndarray, stacked: bool) -> None:
        assert self._digests is not None
        if 0 < self._steps < _RING_MAX and not all(self._is_home(it, array) for it in self._known):
            self._search(array)
        ring = {_address(it): it for it in (array, *self._neighbours(array))}
        if not 1 < len(ring) <= _RING_MAX:
            self._digests = [] if self._steps < _RING_MAX else None
            return
        if self._digests and self._digests[-1].keys() != ring.keys():
            self._digests.clear()
        self._digests.append({address: self._digest(it, stacked) for address, it in ring.items()})
        turns = [[it for it in ring if old[it] != new[it]] for old, new in pairwise(self._digests)]
        if any(len(it) != 1 for it in turns) or any(old == new for old, new in pairwise(turns)):
            self._digests = None
        elif [_address(array)] in turns and turns[-1] in turns[:-1]:
            self._certain, self.problem = True, "is bound to one of several arrays that are written in turns"
        elif self.steps_left == 1:
            self._digests = None

    def _weigh_rhythm(self, array: np.ndarray, stacked: bool) -> None:
        assert self._digests is not None
        self._digests.append({0: self._digest(array, stacked)})
        changes = [old != new for old, new in pairwise(self._digests)]
        if any(old == new for old, new in pairwise(changes)):
            self._digests = None
        elif self.steps_left == 1:
            self._digests, self.doubt = None, _DOUBT

    def _neighbours(self, array: np.ndarray) -> list[np.ndarray]:
        """Twins that are where it has been, in the same short list, or in the same array with one more axis."""
        found, read, shape = [], self._solver.read, np.squeeze(array).shape
        for place in self._known:
            found.append(read(place))
            if isinstance(place.keys[-1], int) and self._bound:
                found += [read(Place(place.scope, (*place.keys[:-1], at))) for at in range(_RING_MAX + 1)]
        for whole in [it for it in (*found, array.base) if isinstance(it, np.ndarray) and _overlap(it, array)]:
            whole = np.squeeze(whole)
            if whole.ndim == len(shape) + 1:
                axes = [axis for axis in (0, -1) if whole.shape[axis] <= _RING_MAX]
                found += [it for axis in axes for it in np.moveaxis(whole, axis, 0)]
        alike = [np.squeeze(it) for it in found if isinstance(it, np.ndarray) and it.dtype == array.dtype]
        alike = [it.T if array.flags.fnc != it.flags.fnc or it.shape != shape else it for it in alike]
        return [it.reshape(array.shape) for it in alike if it.shape == shape and not _overlap(it, array)]

    def _search(self, array: np.ndarray | None) -> list[Place]:
        if array is None or not array.size or not self._searches_left:
            return []
        self._searches_left -= 1
        found = [
            it for it in self._solver.find(lambda it: _overlap(it, array), self._visits) if it not in self._scratch
        ]
        self._known |= {it: _kind(self._solver.read(it)) for it in found}
        return found

    def _digest(self, array: np.ndarray, stacked: bool) -> int:
        self._digests_left -= 1
        return digest(interior(array, self._ghosts, stacked), b"") if array.ndim else 0

    def _forget(self, places: Iterable[Place]) -> None:
        for place in places:
            self._scratch.add(place)
            self._known.pop(place, None)
            self._away.pop(place, None)
        if self._speakers:
            self._speakers = [it for it in self._speakers if it in self._known]
        if not self._away:
            self.problem, self._digest_away = "", None

    def _is_named(self, place: Place) -> bool:
        mentioned = self._solver.mentioned
        return place.name == self._field or place in self._heirs or {place.keys[0], place.name} <= mentioned

    def _is_home(self, place: Place, array: np.ndarray | None) -> bool:
        value = self._solver.read(place)
        if not _overlap(value, array):
            return False
        if place in self._known:
            self._known[place] = _kind(value)
        return True

    def _is_twin(self, place: Place, value: Any) -> bool:
        return isinstance(value, np.ndarray) and _kind(value) == self._known[place]


def _first(bound: Any) -> np.ndarray | None:
    """One patch stands for a list."""
    first = bound if isinstance(bound, np.ndarray) else next(iter(bound), None)
    return first if isinstance(first, np.ndarray) else None


def _kind(value: Any) -> tuple[Any, ...]:
    return (value.shape, value.dtype) if isinstance(value, np.ndarray) else ()


def _address(array: np.ndarray) -> int:
    return int(array.__array_interface__["data"][0])


def _overlap(value: Any, array: np.ndarray | None) -> bool:
    if not issubclass(type(value), np.ndarray) or array is None:
        return False
    return value is array or bool(np.may_share_memory(np.asarray(value), np.asarray(array), max_work=_OVERLAP_WORK))
