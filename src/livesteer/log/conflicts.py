"""Whether a command would undo another user's work. The log asks this as it appends, so the answer holds everywhere.

A schedule, a forcing and an alarm write later than where they are logged. To other users' commands, each counts until
its last write. A basis from before that write is stale, and one that has a basis itself *holds* its place until then.
What is not known counts as "may have written", and a newer reply settles it.

No I/O and no clock.
"""

from __future__ import annotations

import math
from typing import TYPE_CHECKING, NamedTuple

from msgspec import Struct, msgpack

from livesteer.log.acting import Acting, is_waiting
from livesteer.log.footprints import Row, Search, among, indexed_rows, summary_of
from livesteer.log.records import Refusal
from livesteer.log.state import State
from livesteer.model.deferred import Deferred
from livesteer.model.entries import ALARM, CANCEL, ENTRY_BYTES_MAX, FOLLOW, RAN, SCHEDULE, Command
from livesteer.model.errors import BadRequest, Conflict, Unauthorized
from livesteer.model.footprint import eventual_writes, forced_by, is_among, may_meet_forcings, overlap
from livesteer.model.monitors import not_for

if TYPE_CHECKING:
    from livesteer.log.index import Index

ENTRIES_MAX = 16  # A conflict names so many at most.
_LOOK_AGAIN = "; look again, and then decide"


class Basis(NamedTuple):
    """How far the run had got in the reply that a command is based on."""

    last: int  # entry
    step: int
    time: float | None = None  # If the sender gave none, it is the latest that the run is known to have reached then.

    @property
    def moment(self) -> tuple[int, float]:
        return self.step, -math.inf if self.time is None else self.time


class Guard(Struct, frozen=True, array_like=True):
    """What a user's command is tested against. An alarm's firing has none, since its alarm was tested."""

    based_on: int | None = None  # Its sender has seen the entries up to this one.
    overlooks_own: bool = False
    override: bool = False
    time: float = -math.inf  # The run has reached this model time, so series that end by then force nothing.
    found: tuple[int, ...] = ()  # A search before the round has found these, and has moved `based_on` to its own end.
    step: int = -1  # The run has reached this step.
    basis: Basis | None = None
    vague: int = 0  # Its sender gave this index, with too little to tell which reply it means. `basis` is the earliest.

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

    def judge(self, body: bytes, guard: Guard, before: Refusal | None = None) -> bytes | Refusal:
        """The body as it is to be logged, or why it is not. `before` has refused its client's last command."""
        command = summary_of(body).command
        if not command.key and command.name == CANCEL:
            return self._of_cancelling(command) or body
        forced = None if guard.override else self._of_forcing(command, guard)
        refusal = forced or (None if guard.based_on is None else self._of_overlap(body, guard, guard.based_on))
        verdict = refusal or self._of_dropped(command, guard) or self._among_deferred(body, command, guard)
        return verdict if isinstance(verdict, bytes) else _with_cure(verdict, guard.vague, before)

    def _of_dropped(self, command: Command, guard: Guard) -> Refusal | None:
        if not (basis := guard.basis):
            return None
        later = [it for it in self._now_acting().dropped if it.step > basis.step and it.user != command.user]
        found = {it.index for it in later if overlap(eventual_writes(command), [it.write])}
        return _written_since(sorted(found)) if found else None

    def _among_deferred(self, body: bytes, command: Command, guard: Guard) -> bytes | Refusal:
        acting, basis = self._now_acting(), guard.basis
        if not acting.deferred:
            return body
        step, time = basis.moment if basis else (math.inf, math.inf)
        user, holds, writes = command.user, command.holds, eventual_writes(command)
        others = [it for it in acting.deferred if holds or it.holds or (it.step > step and it.time > time)]
        others = [it for it in others if it.user != user and overlap(writes, it.writes)]
        if basis and (unseen := [it.index for it in others if self._has_written_since(it, basis, guard)]):
            # The sender's next reply waits for the last entry that is named, so it shows what a cancel has done.
            cancels = [at for it in unseen for at in acting.open_cancels(it, self._state.outcome_of, basis.last)]
            return _written_since(unseen, max(cancels, default=0))
        now = (max(guard.step, step), max(guard.time, time)) if basis else (guard.step, guard.time)
        coming = [it for it in others if not it.is_over_at(*now) and acting.will_act(it, self._state.outcome_of)]
        if not guard.override and (held := [it for it in coming if holds or it.holds]):
            why = f"the {held[0].kind} of {held[0].user}, command {held[0].index}, has yet to write to the same place"
            indices = tuple([it.index for it in held[:ENTRIES_MAX]])
            return Refusal(Conflict.code, f"{why}; give override to let the later write stand", None, indices)
        schedules = [it for it in coming if it.kind == SCHEDULE]
        return _preceding(body, schedules) if basis and schedules and not holds else body

    def _has_written_since(self, deferred: Deferred, basis: Basis, guard: Guard) -> bool:
        """A forcing that goes on is left to `_of_forcing`, and an alarm's firing is an entry."""
        acting, amend = self._now_acting(), self._state.outcome_of
        step, time = basis.moment
        if deferred.kind == ALARM or not (move := acting.cancellable(deferred.index)):
            return False
        if deferred.kind == FOLLOW:
            then = acting.forcing(move.parameter, time, amend, basis.last)
            return bool(then and then.index == move.index and not acting.forcing(move.parameter, guard.time, amend))
        if (outcome := amend(move)) and outcome.action and outcome.status in RAN:
            return (outcome.step or 0) > step
        if deferred.is_over_at(step, time) or not is_waiting(move, amend):
            return False
        is_due = deferred.is_over_at(guard.step, guard.time) and acting.will_act(deferred, amend)
        return is_due or bool(acting.open_cancels(move.index, amend, basis.last))  # An outcome is on its way.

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
        found = [it for it in found if it not in self._state.control.skipped]
        return _written_since(found) if found else None

    def _of_forcing(self, command: Command, guard: Guard) -> Refusal | None:
        """The ranks test this again, since a command that is to end a forcing may yet be rejected."""
        if not (places := may_meet_forcings(command, guard.based_on is not None)):
            return None
        acting = self._now_acting()
        parameters = (
            places if all([name for _, name in places]) else [it for it in acting.moves if is_among(it, places)]
        )
        forcings = [acting.forcing(it, guard.time, self._state.outcome_of) for it in parameters]
        if not (others := {it.index: it for it in forcings if it and it.user != command.user}):
            return None
        first = others[min(others)]
        why = forced_by(first.user, first.parameter, first.index)
        return Refusal(Conflict.code, why, None, tuple(sorted(others)[:ENTRIES_MAX]))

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


def _written_since(found: list[int], cancel: int = 0) -> Refusal:
    why = f"command {found[0]} has written to the same place since the reply that this one is based on"
    if cancel:
        why = f"command {found[0]} may write to the same place until its cancel, command {cancel}, has applied"
        found = [*found[: ENTRIES_MAX - 1], cancel]
    return Refusal(Conflict.code, why + _LOOK_AGAIN, None, tuple(found[:ENTRIES_MAX]))


def _with_cure(refusal: Refusal, vague: int, before: Refusal | None) -> Refusal:
    """A newer reply may have the same index, so a loop that looks again would conflict for ever. It gets an error."""
    if not refusal.message.endswith(_LOOK_AGAIN) or refusal.entries[-1] > vague:
        return refusal
    why = (
        f"based_on doesn't tell whether its reply shows what command {refusal.entries[0]} has written to the same "
        f"place, since several replies have the index {vague}. Give the reply itself, or its INDEX@STEP@ATTEMPT"
    )
    if before and before.message == why:
        return Refusal(BadRequest.code, why)
    return Refusal(Conflict.code, why, None, refusal.entries)


def _preceding(body: bytes, schedules: list[Deferred]) -> bytes | Refusal:
    """Only the ranks will know whether one of these acts while the command is on its way, so it names the first."""
    first = {min(schedules, key=lambda it: it.step).index, min(schedules, key=lambda it: it.time).index}
    body = msgpack.encode(msgpack.decode(body) | {"precedes": sorted(first)})
    if len(body) > ENTRY_BYTES_MAX:
        return Refusal(BadRequest.code, f"the command takes {len(body)} bytes, and the limit is {ENTRY_BYTES_MAX}")
    return body
