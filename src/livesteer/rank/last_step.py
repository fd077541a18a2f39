"""Decides whether the objects that `close` finds are still those of the last boundary.

A solver may have gone on since, or have put off binding while the library was not looking. Where the last boundary
kept a frame, that settles it. Otherwise there are only the traces that each boundary leaves here: its tables, the
solver's habit of binding, and checksums of a few cells, which move on until they are cells that steps change.
If they come upon none, the fields are searched for one now and then.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Iterator, Set
from functools import partial
from itertools import compress
from time import perf_counter
from typing import Any, NamedTuple

import numpy as np

from livesteer._native import checksum, recounted
from livesteer.rank.comm import Communicator
from livesteer.rank.objects import Fielded
from livesteer.rank.turns import address
from livesteer.rank.watch import Watch
from livesteer.rank.witness import Cell, find_witness

_STEP_S_A_SAMPLE = 1e-3  # a boundary takes one sample, and one more for so much of its step
_CALL_S, _CALL_SHARE = 1e-5, 0.01  # a function that keeps taking longer than both is left alone
_SLOW_CALLS_MAX = 3
_SAMPLE_BYTES = 512
_ROUNDING, _SCALE_MAX = 1e-14, 1e3  # a larger value may only mark cells as empty
_HABIT_BOUNDARIES = 2
_FIRST_SEARCH, _SEARCH_SHARE = 4, 0.002  # later ones come as the boundaries double, if they take so little of the time
_NONE: Set[str] = frozenset()
_ARRAY = np.ndarray  # NumPy has a `__getattr__`, so Python looks its names up afresh each time
_TABLE = ""  # among the fields that a solver brings up to date
_NO_TABLE = (
    "was given new rows or a new layout whenever steering.looking was true, but not before close, so it may hold an "
    "earlier step. Bring them up to date before close"
)
_NOT_BOUND = (
    "was bound whenever steering.looking was true, but not before close, so it may hold an earlier step. Bind the "
    "current array before close, or a function that returns it: {} = lambda: u"
)
MOVED_ON = (
    "the solver changed its objects between publish({}) and close, so that step can't be shown. Call apply and "
    "publish for the solver's last step before close"
)


class _Trail:
    """Of one mesh or point set."""

    __slots__ = (
        "_addresses",
        "_alone",
        "_columns",
        "_counting",
        "_owed",
        "_shown",
        "fields",
        "habit",
        "owner",
        "rows",
        "table",
    )

    def __init__(self, owner: Fielded) -> None:
        self.owner, self.fields = owner, [it for it in owner.stored if it not in owner.static]
        self.rows = b""  # to be sampled
        self.table: Any = None  # at the last boundary at which the objects were up to date
        self._columns: list[np.ndarray] = []
        self.habit = {_TABLE, *self.fields}  # renewed at each boundary that was looking
        self._shown = dict.fromkeys(self.habit, 0)  # how often that can't have been for the sake of a regrid alone
        self._alone: set[str] = set()  # bound with no table; any other loses its habit if it is renewed unasked
        self._counting = True  # until there is no more to learn of its habits, which can only end
        self._addresses: dict[str, int] = {}
        self._owed: tuple[int, Set[str]] = (0, _NONE)  # at that boundary, those of them that were left as they were

    def pass_boundary(self, number: int, readable: bool) -> None:
        """It needn't hear of one before which nothing was renewed, unless that is `readable` and ends a habit."""
        owner = self.owner
        retabled = owner.table is not self.table
        if not readable:
            self._owed = number, (owed := self._left())
            if owed != self.habit and self.table is not None:
                self.habit &= owed | self._alone
            return
        if self.habit:
            self.habit &= owner.rebound | {_TABLE} if retabled else owner.rebound
            if self.table is not None and self._counting:
                self._count_habits(retabled)
        if retabled:
            self.table, self._columns, self.rows = owner.table, owner.columns(), owner.sampled_rows()

    def close(self, unread: int | None) -> None:
        """`unread` is the number of the last boundary, if the objects were not up to date there."""
        owner = self.owner
        owner.watches.clear()  # a function that has returned since has dropped its arrays, which are still the last
        left = _NONE if unread is None else self._owed[1] if self._owed[0] == unread else self.habit
        owed = {it for it in left & self._left() if self._shown[it] >= _HABIT_BOUNDARIES}
        for field in owner.stored if _TABLE in owed else ():
            owner.disown(field, _NO_TABLE)
        for field in owed - {_TABLE} - owner.functions.keys():
            owner.disown(field, _NOT_BOUND)

    def has_new_table(self) -> bool:
        owner = self.owner
        pairs = zip(owner.columns(), self._columns, strict=True)
        return owner.table is not self.table and any([new.tobytes() != old.tobytes() for new, old in pairs])

    def _left(self) -> set[str]:
        """What the solver has not renewed."""
        return self.habit - self.owner.rebound - ({_TABLE} if self.owner.table is not self.table else set())

    def _count_habits(self, retabled: bool) -> None:
        """A table counts if it differs. So does a binding that comes with no table, or that is to other memory."""
        if not retabled:
            self._alone |= self.habit
        for it in [it for it in self.habit if self._shown[it] < _HABIT_BOUNDARIES]:
            if it == _TABLE:
                self._shown[it] += self.has_new_table()
                continue
            array = self.owner.arrays.get(it, ())
            parts = [array] if isinstance(array, np.ndarray) else [part for part in array if part is not None]
            before, self._addresses[it] = self._addresses.get(it), address(parts[0]) if parts else 0
            self._shown[it] += not retabled or before not in (None, self._addresses[it])
        shown = all([self._shown[it] >= _HABIT_BOUNDARIES for it in self.habit])
        self._counting = not (shown and self.habit <= self._alone)


class _Spot:
    """Some cells of one field."""

    __slots__ = (
        *("_aim", "_arrays", "_at_rest", "_cells", "_field", "_functions", "_ghosts", "_seed", "_slow_calls"),
        *("checksum", "moves", "trail"),
    )

    def __init__(self, trail: _Trail, field: str) -> None:
        self.trail, self._field = trail, field
        self._arrays, self._functions, self._ghosts = trail.owner.arrays, trail.owner.functions, trail.owner.spec.ghosts
        self.checksum: int | None = None
        self._seed = self._slow_calls = 0
        self._at_rest, self._cells = False, bytearray(_SAMPLE_BYTES)
        self._aim: tuple[Cell, Any] | None = None  # one cell that is known to change, and the table that it is in
        self.moves = False  # the cells changed in the last step

    def renew(self, step_s: float) -> bool:
        """Whether they may be cells that steps change. If not, others are taken next time."""
        before = self.checksum
        if self._at_rest:
            before, self._seed = None, self._seed + 1
        self.checksum = found = self._sample(step_s) if self.trail.rows else None
        if found is None or found == before:
            self._at_rest, self.moves, self._aim = True, False, None
            return False
        self._at_rest, self.moves = False, before is not None
        return True

    def aim_at(self, cell: Cell) -> None:
        self._aim, self.checksum, self._at_rest = (cell, self.trail.table), None, False

    def storage(self, step_s: float) -> Any:
        if self._field not in self._functions:
            return self._arrays[self._field]
        array = self._call(step_s)
        return array[None] if isinstance(array, np.ndarray) and array.ndim == self.trail.owner.lone_ndim else array

    def has_changed(self) -> bool:
        """Since the last boundary, by more than the rounding with which a solver may tidy its state for output."""
        owner, before = self.trail.owner, np.frombuffer(bytes(self._cells))
        if self.checksum is None or (found := self._sample(math.inf)) in (self.checksum, None):
            return False
        if not found:  # its array no longer has those cells
            return True
        if owner.dtypes[self._field] != np.float64 or (self._field in owner.functions and not owner.ask(self._field)):
            return True
        stored = owner.arrays[self._field]
        arrays = [it for it in ([stored] if isinstance(stored, np.ndarray) else stored) if isinstance(it, np.ndarray)]
        scale = max([abs(end.reduce(it, None, initial=0.0)) for it in arrays for end in (np.fmin, np.fmax)], default=0)
        with np.errstate(all="ignore"):
            return not np.allclose(np.frombuffer(self._cells), before, 0, _ROUNDING * min(scale, _SCALE_MAX), True)

    def _sample(self, step_s: float) -> int | None:
        seed, rows = self._seed, self.trail.rows
        try:  # a solver's function may raise or return anything, which a query will report
            array = self.storage(step_s) if self._functions else self._arrays[self._field]
            if self._aim and self._aim[1] is self.trail.table:
                cell = self._aim[0]
                return checksum(np.array([array[cell[0]][cell[1:]]]), bytes(8), 0, 0, self._cells)
            if not isinstance(array, _ARRAY):
                places = memoryview(rows).cast("q")
                array, rows = array[places[seed % len(places)]][None], bytes(8)
            return checksum(array, rows, self._ghosts, seed, self._cells)
        except Exception:
            return None

    def _call(self, step_s: float) -> Any:
        if self._slow_calls >= _SLOW_CALLS_MAX:
            return None
        started = perf_counter()
        array = self._functions[self._field]()
        slow = perf_counter() - started > max(_CALL_S, _CALL_SHARE * step_s)
        self._slow_calls = self._slow_calls + 1 if slow else 0
        return array


class Findings(NamedTuple):
    """The same on all ranks."""

    kept: bool  # the last frame is whole, and still has every object
    new_cells: bool
    new_tables: bool


class Trails:
    """Of all of a rank's objects. Each boundary samples what its step can pay for, and first the fields that change.

    It visits only the objects that are stirred: by a call, by a change in who holds their arrays, or by a habit.
    """

    def __init__(self) -> None:
        self._trails: dict[Fielded, _Trail] = {}
        self._stirred: dict[Fielded, None] = {}
        self._habitual: dict[Fielded, None] = {}  # for the next boundary that is readable
        self._watches: list[dict[str, Watch]] = []  # of each object
        self._arrays: list[dict[str, Any]] = []
        self._spots: deque[_Spot] = deque()
        self._sampled: list[_Spot] = []  # at the last boundary
        self._passed_at, self._passed = perf_counter(), 0
        self._step: int | None = None  # of the last boundary, unless the objects were not up to date there
        self._search: Iterator[None] = iter(())
        self._search_at, self._search_after_s, self._searching = _FIRST_SEARCH, 0.0, False

    def add(self, owner: Fielded) -> None:
        trail = self._trails[owner] = _Trail(owner)
        owner.stirred, self._stirred[owner] = self._stirred, None
        self._watches.append(owner.watches)
        self._arrays.append(owner.arrays)
        self._spots += [_Spot(trail, it) for it in trail.fields]

    def remove(self, owner: Fielded) -> None:
        place = list(self._trails).index(owner)
        gone, owner.stirred = self._trails.pop(owner), {}
        del self._watches[place], self._arrays[place]
        self._stirred.pop(owner, None)
        self._habitual.pop(owner, None)
        self._search, self._searching = iter(()), False  # its memory may be freed
        self._spots = deque([it for it in self._spots if it.trail is not gone])
        self._sampled = [it for it in self._sampled if it.trail is not gone]

    def pass_boundary(self, step: int, readable: bool, steered: bool) -> None:
        self._passed += 1
        self._step = step if readable else None
        if any(map(recounted, self._watches, self._arrays)):
            self._stirred |= dict.fromkeys(compress(self._trails, map(recounted, self._watches, self._arrays)))
        if self._stirred or (readable and self._habitual):
            self._visit(readable, steered)
        spots, now = self._spots, perf_counter()
        step_s, self._passed_at = now - self._passed_at, now
        if not (steered and readable and spots):
            self._sampled = []
        elif step_s < _STEP_S_A_SAMPLE:  # the same, for steps in which every microsecond counts
            self._sampled = [spots[0]]
            if not spots[0].renew(step_s):
                spots.rotate(-1)
        else:
            if self._searching or self._passed >= self._search_at:
                self._go_on_searching(step_s)
            self._sampled = [spots.popleft() for _ in range(min(1 + int(step_s / _STEP_S_A_SAMPLE), len(spots)))]
            for spot in reversed(self._sampled):
                (spots.appendleft if spot.renew(step_s) else spots.append)(spot)

    def examine(self, comm: Communicator, step: int, kept: bool) -> Findings:
        """Collective, before the last commands. `step` is that of the last `apply`."""
        for trail in self._trails.values():
            trail.close(self._passed if self._step is None else None)
        traced = [it for it in self._trails.values() if it.table is not None and self._step == step]
        new_tables = any([it.has_new_table() for it in traced])
        new_cells = new_tables or any([it.has_changed() for it in self._sampled if self._step == step])
        votes = np.array([kept, not new_cells, not new_tables], np.float64)
        comm.minimum(votes)
        return Findings(bool(votes[0]), not votes[1], not votes[2])

    def _visit(self, readable: bool, steered: bool) -> None:
        stirred, habitual = self._stirred, self._habitual
        if readable and habitual:
            stirred |= habitual
            habitual.clear()
        for owner in list(stirred):
            trail = self._trails[owner]
            if steered and (owner.rebound or owner.table is not trail.table or (readable and trail.habit)):
                trail.pass_boundary(self._passed, readable)
            if not (owner.touched(readable) or (steered and owner.table is not trail.table)):
                del stirred[owner]
                if owner.reads_on or (steered and trail.habit):
                    habitual[owner] = None

    def _go_on_searching(self, step_s: float) -> None:
        """A step waits for its slowest rank, so all search at the same boundaries."""
        started = perf_counter()
        if not self._searching:
            self._search_at = 1 << self._passed.bit_length()
            if started < self._search_after_s or any([it.moves for it in self._spots]):
                return
            self._search, self._search_after_s = self._seek_witness(step_s), started
        try:  # as for a sample
            self._searching = next(self._search, False) is None
        except Exception:
            self._searching = False
        self._search_after_s += (perf_counter() - started) / _SEARCH_SHARE

    def _seek_witness(self, step_s: float) -> Iterator[None]:
        spots = [it for it in self._spots if it.checksum is not None]
        found = yield from find_witness({it: (it.trail.owner, partial(it.storage, step_s)) for it in spots})
        if found and found[0] in self._spots:
            found[0].aim_at(found[1])
            self._spots.rotate(-self._spots.index(found[0]))
