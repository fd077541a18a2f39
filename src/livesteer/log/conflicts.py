"""Whether a command would undo another user's work. The log asks this as it appends, so the answer holds everywhere.

No I/O and no clock.
"""

from __future__ import annotations

import math
from typing import TYPE_CHECKING

from msgspec import Struct

from livesteer.log.acting import Acting
from livesteer.log.footprints import Row, Search, among, indexed_rows, summary_of
from livesteer.log.records import Refusal
from livesteer.log.state import State
from livesteer.model.entries import CANCEL, FOLLOW, Command
from livesteer.model.errors import BadRequest, Conflict, Unauthorized
from livesteer.model.footprint import parameters_set_by
from livesteer.model.monitors import not_for
from livesteer.model.spec import name_in

if TYPE_CHECKING:
    from livesteer.log.index import Index

ENTRIES_MAX = 16  # A conflict names so many at most.


class Guard(Struct, frozen=True, array_like=True):
    """What a user's command is tested against. An alarm's firing has none, since its alarm was tested."""

    based_on: int | None = None  # Its sender has seen the entries up to this one.
    overlooks_own: bool = False
    override: bool = False
    time: float = -math.inf  # The run has reached this model time, so series that end by then force nothing.
    found: tuple[int, ...] = ()  # A search before the round has found these, and has moved `based_on` to its own end.

    def search(self, body: bytes) -> Search:
        return Search.for_conflicts(body, self.overlooks_own)


class Referee:
    """Judges the commands of one draft, against the log and the draft's earlier entries."""

    def __init__(self, state: State, index: Index) -> None:
        self._state, self._index = state, index
        self._bodies: list[bytes] = []
        # These two take in the draft's entries only when they are needed.
        self._rows: list[Row] = []
        self._acting, self._acted = state.acting, 0

    def add(self, body: bytes) -> None:
        self._bodies.append(body)

    def refusal(self, body: bytes, guard: Guard) -> Refusal | None:
        command = summary_of(body).command
        if not command.key and command.name == CANCEL:
            return self._of_cancelling(command)
        forced = None if guard.override else self._of_forcing(command, guard.time)
        return forced or (None if guard.based_on is None else self._of_overlap(body, guard, guard.based_on))

    def _of_overlap(self, body: bytes, guard: Guard, based_on: int) -> Refusal | None:
        head = self._state.head
        if based_on > head + len(self._bodies):
            return Refusal(BadRequest.code, f"based_on is {based_on}, and the log has only {head} commands")
        found = list(guard.found)
        if based_on < head + len(self._bodies) and len(found) < ENTRIES_MAX:
            search, rows = guard.search(body), self._rows
            for place in range(int(rows[-1][-1]) - head if rows else 0, len(self._bodies)):
                rows += indexed_rows(head + place + 1, self._bodies[place])
            found += self._index.find_now(search, based_on) if based_on < head else ()
            found += [it for it in among(rows, search) if it > based_on]
        if not found:
            return None
        why = f"command {found[0]} has written to the same place since the reply that this one is based on"
        return Refusal(Conflict.code, f"{why}; look again, and then decide", None, tuple(found[:ENTRIES_MAX]))

    def _of_forcing(self, command: Command, time: float) -> Refusal | None:
        forcings = [self._now_acting().forcing(it, time, self._state.outcome_of) for it in parameters_set_by(command)]
        if not (others := {it.index: it for it in forcings if it and it.user != command.user}):
            return None
        first = others[min(others)]
        why = f"{first.user} is forcing {first.parameter[1]} of {name_in(first.parameter[0])} by command {first.index}"
        return Refusal(Conflict.code, f"{why}; give override to end that", None, tuple(sorted(others)[:ENTRIES_MAX]))

    def _of_cancelling(self, command: Command) -> Refusal | None:
        move = self._now_acting().cancellable(command.args["index"])
        if not move:
            return None
        what = f"the {'forcing' if move.kind == FOLLOW else 'schedule'} of command {move.index}"
        return Refusal(Unauthorized.code, why) if (why := not_for(command.user, what, move.user)) else None

    def _now_acting(self) -> Acting:
        if self._bodies and not self._acted:
            self._acting = self._acting.draft()
        for body in self._bodies[self._acted :]:
            self._acted += 1
            self._acting.add(self._state.head + self._acted, body)
        return self._acting
