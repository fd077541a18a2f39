"""Notices that a solver takes turns between arrays, of which it has bound only one.

Nothing is dropped by `h, h_new = h_new, h`, so this looks at the places that held the array. Those that the binding
named, or that are called what the field is, speak for the solver. If there are none, all of them do together. A place
is *away* if it now holds a *twin*: other memory of the same shape. The field is then in error, and stays so
unless the solver shows that it still uses the array, by fetching it or by writing to it while the place stays away.
A place that comes back and lets its twin be freed has only held a temporary, since a ring keeps its arrays. Its
temporaries count as one twin for `Turns`, in case they hold the state at the steps that leave the array alone.

With `u[step % 2]` no place changes, and a compiled solver's places can't be seen. `Turns` finds those by contents.

A binding that is made during a step is trusted for that step, unless its variable is then swapped for the array that
the step has written, and that is what the next step binds.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from typing import Any
from weakref import ref

import numpy as np

from livesteer.rank.places import Key, Place, Solver
from livesteer.rank.turns import RING_MAX, Turns, address, contents, overlap, twins_of

_CLOSE_STEPS = 10  # every boundary is looked at for so long after the first binding, or after a place has gone away
_VISITS, _VISITS_MID_RUN = 3000, 100  # places that a search looks at, in about a microsecond each
_BINDINGS = (
    3  # a solver that has bound so often, and was never in error when the field was used, is trusted from then on
)
_SEARCHES, _DIGESTS = 6, 48  # for the life of the field
_EARLY_STEPS = 2  # in a row, that show that a solver binds before its swap

_CURE = ". Bind the current array at every step, or a function that returns it: {} = lambda: u"
RHYTHM = (
    "changes at only every other step, as it would if the solver swapped two arrays and had bound only one. Bind the "
    "current array at every step, even if it is always the same one"
)
IsBound = Callable[[np.ndarray], bool]  # whether some other field shows this memory


class Rhythm:
    """Of one field of a compiled solver, through all its bindings."""

    def __init__(self, ghosts: int) -> None:
        self._ghosts, self.turns = ghosts, Turns()

    def pass_boundary(self, bound: Any) -> None:
        def own() -> int:
            if isinstance(bound, np.ndarray):
                return contents(bound, self._ghosts, True)
            return hash(tuple([contents(it, self._ghosts, False) for it in bound if it is not None]))

        self.turns.pass_boundary(own, None)


class Swaps:
    """Of one field of a Python solver. Each method takes what is bound to it. One `row` stands for a list."""

    def __init__(
        self,
        field: str,
        bound: Any,
        row: int,
        ghosts: int,
        others: Iterable[tuple[Swaps, Any]],
        restarts: int,
        mid_run: bool,
    ) -> None:
        self._visits = _VISITS_MID_RUN if mid_run else _VISITS
        self.restarts, self.problem, self.ended = restarts, "", False
        self._steps_left = _CLOSE_STEPS
        self._field, self._ghosts, self._solver = field, ghosts, Solver()
        self._steps = 0
        self._searches_left, self._digests_left = _SEARCHES, _DIGESTS
        self._bindings, self._in_step = 1, False
        self._met = False  # something has used the field while it was in error
        self._fetched = self._fetches = False  # during this step, and during any
        self._known: dict[Place, tuple[int, ...] | None] = {}  # the shape of what each held
        self._scratch: set[Place] = set()
        self._temporaries: dict[Place, int] = {}  # of those, the ones that have held some: the last one's digest
        self._heirs: dict[Place, int] = {}  # of named places in a function that has returned, and the address in each
        self._turns: Turns | None = Turns()  # while it may be one of a ring
        self._early_steps: int | None = 0  # in a row; None once a binding that came before a swap has proved right
        self._pair: dict[int, int] = {}  # at the last such step: the digests of the array and its successor, by address
        self._order_wake = 0  # while the model is at rest: the step at which to compare them again
        self._begin(bound, row)
        self._search(self._one(bound))
        self._givers = list(filter(self._is_named, self._known))
        for other, theirs in others:
            if not other._steps:  # a solver that is still binding its fields may use one variable for each in turn
                holding = [it for it in other._known if isinstance(other._solver.read(it), np.ndarray)]
                other._forget([it for it in holding if not other._is_home(it, other._one(theirs))])
                self._forget([it for it in self._known if it in other._scratch])

    def _begin(self, bound: Any, row: int) -> None:
        self._stacked, self._row = isinstance(bound, np.ndarray), row
        self._speakers: list[Place] | None = None  # until a boundary has looked
        self._steady: list[tuple[Place, Callable[[Any], bool]]] = []  # and whether each still holds what it did
        self._away: dict[Place, int] = {}  # for how many boundaries
        self._digest_away: int | None = None
        self._twins: dict[Place, ref[np.ndarray]] = {}  # the memory that each first held, if NumPy owns it
        self._absence_wake = 0  # after the close watch: the step at which to read the array again
        self.problem, self._certain = "", False

    def rebind(self, bound: Any, row: int) -> None:
        self._begin(bound, row)
        self._steps_left, self._turns = 1, None
        self._visits = _VISITS_MID_RUN
        self._bindings += 1
        self.ended = self._bindings >= _BINDINGS and not self._met and not self._pair
        self._givers = [it for it in list(self._known) if self._is_named(it) and self._is_home(it, self._one(bound))]

    @property
    def due(self) -> bool:
        """Whether the next boundary must call `pass_boundary`."""
        return not self._certain and bool(self._steps_left or self._turns or (self._away and self._met))

    @property
    def is_closely_watched(self) -> bool:
        """If not, a run of boundaries at which the array can't be read need only call it at the first."""
        return self._steps_left > 0

    @property
    def setting_up(self) -> bool:
        """Whether a new binding should be watched as if it were the first."""
        return not self._steps and self.restarts < _BINDINGS

    @property
    def names(self) -> set[Key]:
        """What the solver has called the array."""
        return {self._field, *[it.name for it in self._known if self._is_named(it)]}

    def note_fetch(self) -> None:
        self._fetches = bool(self._steps)
        self._fetched = self._fetches and bool(self._steps_left)

    def interrupt(self) -> None:
        """Something other than the solver's step may have written to its arrays."""
        self._pair = dict.fromkeys(self._pair, -1)
        if self._turns:
            self._turns.interrupt()

    def look(self, bound: Any) -> None:
        """At a boundary, before the array is used. It brings `problem` and `ended` up to date."""
        self._look(bound)
        if self.problem:
            self._met = True

    def _look(self, bound: Any) -> None:
        if self._certain:
            return
        for place, is_kept in self._steady:
            if not is_kept(self._solver.read(place)):
                break
        else:
            if self._steady or self._speakers == []:
                return
        array = self._one(bound)
        self._judge(array)
        self._steady = self._steady if self._stacked else []  # a list's patches may change
        if (self._early_steps or 0) >= _EARLY_STEPS and (giver := self._swapped_giver(array)):
            self._certain, self.problem = True, f"was bound to the array in `{giver}` before the solver swapped that"

    def pass_boundary(self, bound: Any, readable: bool, is_bound: IsBound) -> None:
        """A solver that binds during its steps may do so only when it is looked at, so its arrays are not read."""
        self._look(bound)
        array = self._one(bound)
        if self._in_step:
            self._turns = None
        if not readable or array is None:
            self.interrupt()
        elif not self._certain:
            if self._away and not (self._steps_left or self._turns):
                self._weigh_long_absences(array)
            elif self._away and (self._met or not self._in_step):
                self._weigh_absences(array)
            if self._in_step:
                self._weigh_order(array, is_bound)
            if self._turns:
                self._weigh_turns(self._turns, array, is_bound)
        self._steps, self._fetched, self._givers = self._steps + 1, False, []
        self._steps_left = max(self._steps_left - 1, 0)

    def cure(self) -> str:
        return self.problem + _CURE

    def _judge(self, array: np.ndarray | None) -> None:
        if self._speakers is None:
            self._speakers = self._choose_speakers(array)
        speakers, read = self._speakers, self._solver.read
        home = [it for it in speakers if self._is_home(it, array)]
        away = [it for it in speakers if it not in home and self._is_twin(it, read(it))]
        if away and not self._is_named(away[0]) and (home or self._fetches):
            away = []
        if back := [it for it in home if it in self._away and it in self._twins and self._twins[it]() is None]:
            self._forget(back)
            self._temporaries |= dict.fromkeys(back, 0)
            self._turns = None if self._in_step else Turns()
        home = [it for it in home if it in self._known]
        if any(it in self._away for it in home):
            self._certain = True
        elif self._fetched:
            self._forget([*away, *self._away])
        elif new := [it for it in away if it not in self._away]:
            self._away |= dict.fromkeys(new, 0)
            self._twins |= {it: ref(root) for it in new if (root := _owner_of(read(it))) is not None}
            self._steps_left = _CLOSE_STEPS
            name = min(map(str, new), key=len)
            self.problem = f"is bound to the array that was in `{name}`, and the solver has swapped it for another"
        self._steady = [] if self._away or self._fetched else [(it, _recognise(read(it))) for it in home]

    def _choose_speakers(self, array: np.ndarray | None) -> list[Place]:
        solver = self._solver
        in_step = self._in_step = bool(self._steps) or solver.was_in_time_loop()
        if not in_step:
            self._forget([it for it in self._known if solver.is_left_over(it)])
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
        if any([it.name == self._field for it in found]):
            return []
        tails, namesakes = [it.keys[1:] or it.keys for it in lost], []
        if self._solver.alias:
            tails.append((self._solver.alias,))
        for place in found:
            for tail in tails:
                namesake = Place(place.scope, place.keys[: -len(tail)] + tail)
                possible = isinstance(namesake.keys[0], str) and namesake not in self._scratch
                if possible and self._is_twin(place, self._solver.read(namesake)):
                    self._known[namesake] = self._known[place]
                    namesakes.append(namesake)
        self._heirs |= {it: address(self._solver.read(it)) for it in namesakes}
        return namesakes

    def _weigh_absences(self, array: np.ndarray) -> None:
        """In a ring of three a place is away twice in a row, and the array may be touched in those steps."""
        self._away = {place: steps + 1 for place, steps in self._away.items()}
        self._forget([it for it, steps in self._away.items() if steps == 2 and self._is_settled_heir(it)])
        if max(self._away.values(), default=0) >= 2 and self._digests_left > 0:
            before, self._digest_away = self._digest_away, self._digest(array)
            if before is not None and before != self._digest_away:
                self._forget([place for place, steps in self._away.items() if steps >= 3])

    def _weigh_long_absences(self, array: np.ndarray) -> None:
        """A model that was at rest shows that it keeps its state in the array by copying its twins' new values in."""
        if self._steps >= self._absence_wake:
            before, self._digest_away = self._digest_away, contents(array, self._ghosts, self._stacked)
            self._absence_wake = self._steps + self._steps // 4
            if before not in (None, self._digest_away):
                self._forget([it for it in self._away if _is_copy(self._solver.read(it), array)])

    def _is_settled_heir(self, place: Place) -> bool:
        """It was never seen with the bound array, and a step has not moved it, so it only shares a name."""
        value = self._solver.read(place)
        return isinstance(value, np.ndarray) and address(value) == self._heirs.get(place)

    def _weigh_order(self, array: np.ndarray, is_bound: IsBound) -> None:
        """`mesh["h"] = new` before a swap is right, and `mesh["h"] = h` is not. Only the contents tell them apart."""
        if self._steps < self._order_wake:
            return
        before, self._pair = self._pair, {}
        if self._early_steps is None or not (giver := self._swapped_giver(array)):
            return
        successor = self._solver.read(giver)
        if is_bound(successor) or not (twins := twins_of(array, [successor, *self._nearby()])):
            return
        twin = next((it for it in twins.values() if overlap(successor, it)), None)
        if twin is None:
            return
        own, theirs = address(array), address(twin)
        pair = self._pair = {address(it): contents(it, self._ghosts, self._stacked) for it in (array, twin)}
        if min(before.values(), default=-1) < 0:
            return
        if own != list(before)[1] or before[own] != pair[own]:
            self._early_steps, self._pair = None, {}
        elif pair[theirs] not in (before.get(theirs), pair[own]):
            self._early_steps += 1
        else:
            self._pair, self._order_wake = dict.fromkeys(pair, -1), self._steps + self._steps // 4

    def _swapped_giver(self, array: np.ndarray | None) -> Place | None:
        givers = [it for it in self._givers if it in self._known and not self._is_home(it, array)]
        return next((it for it in givers if self._is_twin(it, self._solver.read(it))), None)

    def _weigh_turns(self, turns: Turns, array: np.ndarray, is_bound: IsBound) -> None:
        def twins() -> dict[int, np.ndarray]:
            return {at: it for at, it in twins_of(array, self._nearby()).items() if not is_bound(it)}

        def digests() -> dict[int, int]:
            for place in self._temporaries:
                value = self._solver.read(place)
                alike = _kind(value) in (array.shape, array.shape[1:])
                if alike and not (overlap(value, array) or is_bound(value) or _is_cast(value, array)):
                    self._temporaries[place] = contents(value, 0, True)
            found = {at: contents(it, self._ghosts, self._stacked) for at, it in twins().items()}
            return found | {-number: it for number, it in enumerate(self._temporaries.values(), 1)}

        if 0 < self._steps < RING_MAX and not all(self._is_home(it, array) for it in self._known):
            self._search(array)
        if self._steps <= RING_MAX and not (self._temporaries or twins()):
            self._turns = turns if self._steps < RING_MAX else None
            return turns.interrupt()
        turns.pass_boundary(lambda: contents(array, self._ghosts, self._stacked), digests)
        if turns.found:
            self._certain, self.problem = True, "is bound to one of several arrays that are written in turns"
        elif turns.cleared:
            self._turns = None

    def _nearby(self) -> list[Any]:
        """What is where the array has been, or in the same short list."""
        found, read = [], self._solver.read
        for place in self._known:
            found.append(read(place))
            if isinstance(place.keys[-1], int) and self._stacked:
                found += [read(Place(place.scope, (*place.keys[:-1], at))) for at in range(RING_MAX + 1)]
        return found

    def _one(self, bound: Any) -> np.ndarray | None:
        one = bound if isinstance(bound, np.ndarray) else bound[self._row] if self._row < len(bound) else None
        return one if isinstance(one, np.ndarray) else None

    def _search(self, array: np.ndarray | None) -> list[Place]:
        if array is None or not array.size or not self._searches_left:
            return []
        self._searches_left -= 1
        found = [it for it in self._solver.find(lambda it: overlap(it, array), self._visits) if it not in self._scratch]
        self._known |= {it: _kind(self._solver.read(it)) for it in found}
        return found

    def _digest(self, array: np.ndarray) -> int:
        self._digests_left -= 1
        return contents(array, self._ghosts, self._stacked)

    def _forget(self, places: Iterable[Place]) -> None:
        for place in places:
            self._scratch.add(place)
            self._known.pop(place, None)
            self._away.pop(place, None)
            self._twins.pop(place, None)
        if self._speakers:
            self._speakers = [it for it in self._speakers if it in self._known]
        if not self._away:
            self.problem, self._digest_away = "", None

    def _is_named(self, place: Place) -> bool:
        mentioned = self._solver.mentioned
        return place.name == self._field or place in self._heirs or {place.keys[0], place.name} <= mentioned

    def _is_home(self, place: Place, array: np.ndarray | None) -> bool:
        value = self._solver.read(place)
        if not overlap(value, array):
            return False
        if place in self._known:
            self._known[place] = _kind(value)
        return True

    def _is_twin(self, place: Place, value: Any) -> bool:
        return isinstance(value, np.ndarray) and _kind(value) == self._known[place]


def _kind(value: Any) -> tuple[int, ...] | None:
    """Not its type, which a step may widen."""
    return value.shape if isinstance(value, np.ndarray) else None


def _owner_of(array: np.ndarray) -> np.ndarray | None:
    root = array if array.base is None else array.base
    return root if isinstance(root, np.ndarray) and root.flags.owndata else None


def _is_copy(value: Any, array: np.ndarray) -> bool:
    alike = isinstance(value, np.ndarray) and (value.size, value.dtype) == (array.size, array.dtype)
    return alike and np.asarray(value).tobytes() == np.asarray(array).tobytes()


def _is_cast(value: np.ndarray, array: np.ndarray) -> bool:
    with np.errstate(all="ignore"):
        return np.can_cast(array.dtype, value.dtype, "same_kind") and _is_copy(value, array.astype(value.dtype))


def _recognise(array: np.ndarray) -> Callable[[Any], bool]:
    """It keeps nothing alive. NumPy won't resize an array with a weak reference, but the binding keeps such a one."""
    if array.base is None:
        identity = id(array)
        return lambda it: id(it) == identity
    weak = ref(array)
    return lambda it: it is weak() and it is not None
