"""The schedules and forcings that are still acting, and whose they are. They follow from entries and outcomes alone.

Each entry that may begin or end one is a *move*, and is kept under its subject. Nothing is marked as in force: that is
worked out from a subject's moves when it is asked, so a resume or a skip that changes an outcome needs no repair here.
A move whose outcome is not saved yet is taken to apply. That lets nothing unsafe pass: the ranks have the last word on
forcings, and a `cancel` or a `forget` counts only if its user may give it.

Of monitors it only lists the entries, since they are large. `gateway/past/book.py` reads those. But an alarm that has
an action writes later, as a schedule does, so it has moves too.
"""

from __future__ import annotations

import math
import re
from collections import ChainMap
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from livesteer.log.footprints import summary_of
from livesteer.model.deferred import Deferred, InForce, end_of_series
from livesteer.model.entries import (
    ALARM,
    BACKLOG_MAX,
    CANCEL,
    FOLLOW,
    FORGET,
    MONITOR_KINDS,
    RAN,
    SCHEDULE,
    Command,
    Outcome,
    parts_done,
)
from livesteer.model.footprint import Write, box_round, parameters_set_by
from livesteer.model.monitors import not_for

SET = "set"
_WRITES_KEPT = 64  # Of one parameter. A forcing comes back if a branch skips all the later writes, up to half so many.
_AWAITED_MAX = 2 * BACKLOG_MAX  # Beyond this, the oldest schedules that have ended are dropped.
_BOXES_MAX = 16 * _AWAITED_MAX  # The same holds beyond so many writes of all deferred entries.
_OF_THE_RUN = re.compile(rb".{1,3}\xa3key\xa0", re.DOTALL)  # The body of one of the run's own commands begins so.

# It is (object key, name) for a parameter, (CANCEL, index) for a schedule or a `follow`, and (ALARM, index).
Subject = tuple[str, str]
# It gives a move's outcome as it stands after the forks, or None if that is still to come.
Amend = Callable[["Move"], Outcome | None]


class Move(Struct, array_like=True, gc=False):
    """This is a stored format. A schedule's `outcome` is replaced by its action's."""

    index: int
    kind: str
    user: str
    parameter: Subject = ("", "")  # A forcing moves this one.
    until: float = math.inf  # A forcing's series ends at this model time.
    outcome: Outcome | None = None
    part: int = 1  # This is the place in its group of the first command that sets the parameter.


class Dropped(Struct, frozen=True, array_like=True, gc=False):
    """It stands for one user's schedules and forcings of one field that are no longer listed. A stored format."""

    index: int  # This one of them was the last to write,
    step: int  # at this step at the latest.
    user: str
    write: Write  # Its box goes round all of theirs.


class Acting(Struct):
    moves: dict[Subject, tuple[Move, ...]] = {}  # They are in the order of the log.
    awaited: dict[int, list[Subject]] = {}  # These entries' outcomes, or those of their actions, may yet come.
    with_monitors: list[int] = []  # These entries may begin, fire or end a monitor.
    is_whole: bool = False  # It is false if it stands in for what an earlier release's snapshot lacks.
    deferred: tuple[Deferred, ...] = ()  # They stay after they have acted, since a basis may be older.
    dropped: tuple[Dropped, ...] = ()

    def draft(self) -> Acting:
        """One that can be added to, without changing this."""
        moves: Any = ChainMap({}, self.moves)
        return Acting(moves, deferred=self.deferred, dropped=self.dropped)

    def add(self, index: int, body: bytes, amend: Amend | None = None) -> None:
        """With `amend`, it also drops what can no longer matter."""
        if not (self.moves or _OF_THE_RUN.match(body)):
            return
        command = summary_of(body).command
        if not command.key and (command.name in MONITOR_KINDS or "alarm" in command.args):
            self.with_monitors.append(index)
        if not command.key and command.name in (SCHEDULE, FOLLOW, ALARM) and command.parts:
            if amend:
                self._drop_old_deferred(amend, command.name == ALARM)
            self.deferred += (Deferred.of(index, command),)
        for subject, move in self._moves_of(index, command):
            self.moves[subject] = moves = (*self.moves.get(subject, ()), move)
            self.awaited.setdefault(index, []).append(subject)
            if amend and subject[0] not in (CANCEL, ALARM) and len(moves) % _WRITES_KEPT == 0:
                self._drop_old_writes(subject, amend)
        if amend and len(self.awaited) > _AWAITED_MAX:
            self._drop_old_schedules(amend)

    def take_up(self, now: InForce) -> None:
        """Ends the forcings and alarms that the lost commands have ended, and lists what they have begun."""
        known, forced = {it.index: it for it in self.deferred}, {}
        for it in now.deferred:
            user = known.get(it.index, it).user  # A checkpoint from before format 7 lacks a forcing's.
            parameters = [(write.key, write.name or "") for write in it.writes if write.box is None]
            if it.kind == FOLLOW:
                forced[parameters[0]] = Move(
                    it.index, FOLLOW, user, parameters[0], it.time, Outcome(it.index, now.step)
                )
                self.moves[CANCEL, str(it.index)] = (forced[parameters[0]],)
            elif it.kind == ALARM:
                self.moves[ALARM, str(it.index)] = (Move(it.index, ALARM, user, outcome=Outcome(it.index, now.step)),)
            elif it.index not in known:
                self.awaited[it.index] = [*dict.fromkeys(parameters), (CANCEL, str(it.index))]
                for subject in self.awaited[it.index]:
                    self.moves[subject] = (*self.moves.get(subject, ()), Move(it.index, SCHEDULE, user))
        self.deferred += tuple([it for it in now.deferred if it.index not in known])

        lost, alive = Outcome(0, now.step + 1), {str(it.index) for it in now.deferred}
        for subject in dict.fromkeys([*self.moves, *forced]):
            moves = self.moves.get(subject, ())
            if forcing := forced.get(subject):
                self.moves[subject] = (*[it for it in moves if it.index != forcing.index], forcing)
            elif subject[0] != CANCEL and not (subject[0] == ALARM and subject[1] in alive):
                self.moves[subject] = (*moves, Move(0, FORGET if subject[0] == ALARM else SET, "", outcome=lost))

    def note(self, outcomes: Iterable[Outcome]) -> None:
        """Takes in the outcomes of entries and of actions. What runs out of turn has both, and its action is first."""
        for outcome in sorted([it for it in outcomes if it.index in self.awaited], key=lambda it: not it.action):
            if (subjects := self.awaited.get(index := outcome.index)) is None:
                continue
            moves = [next((it for it in self.moves.get(at, ())[::-1] if it.index == index), None) for at in subjects]
            is_schedule = any([it.kind == SCHEDULE for it in moves if it])
            for move in filter(None, moves):
                if (is_schedule and outcome.action) or not move.outcome:
                    move.outcome = outcome
            if not (is_schedule or outcome.action):
                del self.awaited[index]

    def forcing(self, parameter: Subject, time: float, amend: Amend, last: float = math.inf) -> Move | None:
        """The `follow` that is moving this parameter at that model time, unless an entry up to `last` cancels it."""
        moves = self.moves.get(parameter, ())
        if not any([it.kind == FOLLOW and it.until > time for it in moves]):
            return None
        writes = _in_order(moves, amend)
        is_forced = writes and writes[-1].kind == FOLLOW and writes[-1].until > time
        return writes[-1] if is_forced and not self._is_cancelled(writes[-1], amend, last) else None

    def will_act(self, deferred: Deferred, amend: Amend) -> bool:
        """Whether it is a schedule or an alarm that can still act after the last entry has applied."""
        if deferred.kind != ALARM:
            move = self.cancellable(deferred.index)
            return move is not None and is_waiting(move, amend) and not self._is_cancelled(move, amend)
        alarm, *ends = self.moves[ALARM, str(deferred.index)]
        has_ended = [_applies(amend(it)) if it.kind == FORGET else _is_kept(amend(it)) for it in ends]
        return _applies(amend(alarm)) and not any(has_ended)

    def open_cancels(self, index: int, amend: Amend, after: int) -> list[int]:
        """Its cancels that are logged after `after` and have no outcome yet. It may act before they apply."""
        cancels = self.moves.get((CANCEL, str(index)), ())[1:]
        return [it.index for it in cancels if it.index > after and amend(it) is None]

    def cancellable(self, index: int) -> Move | None:
        """The schedule or `follow` that has this index, unless it ended long ago."""
        return next(iter(self.moves.get((CANCEL, str(index)), ())), None)

    def listed(self, time: float, amend: Amend) -> list[Move]:
        """The schedules that wait, and the forcings at that model time."""
        found: list[Move | None] = []
        for subject, moves in self.moves.items():
            if subject[0] != CANCEL:
                found.append(self.forcing(subject, time, amend))
            elif is_waiting(moves[0], amend) and not any([amend(it) is None for it in moves[1:]]):
                found.append(moves[0])
        return list(filter(None, found))

    def _is_cancelled(self, move: Move, amend: Amend, last: float = math.inf) -> bool:
        cancels = self.moves.get((CANCEL, str(move.index)), ())[1:]
        return any([it.index <= last and _applies(amend(it)) for it in cancels])

    def _moves_of(self, index: int, command: Command) -> Iterator[tuple[Subject, Move]]:
        kind, user, args = SET if command.key else command.name, command.user, command.args
        if kind == CANCEL:
            if self.cancellable(args["index"]):
                yield (CANCEL, str(args["index"])), Move(index, kind, user)
        elif kind == FOLLOW:
            (parameter,) = parameters_set_by(command)
            for subject in (parameter, (CANCEL, str(index))):
                yield subject, Move(index, kind, user, parameter, end_of_series(args))
        elif kind == SCHEDULE:
            for subject, part in _first_sets(command).items():
                yield subject, Move(index, kind, user, part=part)
            yield (CANCEL, str(index)), Move(index, kind, user)
        elif kind == ALARM:  # Its action is logged again when it fires.
            if command.parts:
                yield (ALARM, str(index)), Move(index, kind, user)
        elif kind == FORGET:
            for alarm in [it for it in self.deferred if it.kind == ALARM and it.name == args["name"]]:
                if not not_for(user, alarm.name, alarm.user):  # The ranks reject anybody else's.
                    yield (ALARM, str(alarm.index)), Move(index, kind, user)
        else:
            if not command.key and (subject := (ALARM, str(args.get("order")))) in self.moves:
                yield subject, Move(index, kind, user)
            for subject, part in _first_sets(command).items():
                if subject in self.moves:
                    yield subject, Move(index, SET, user, part=part)

    def _drop_old_writes(self, parameter: Subject, amend: Amend) -> None:
        moves = self.moves[parameter]
        done = [it for it in _in_order(moves, amend) if it.outcome]
        older, newest = done[: -_WRITES_KEPT // 2], done[-_WRITES_KEPT // 2 :]
        self._note_dropped({it.index: amend(then) for it, then in pairwise(older + newest[:1]) if it.kind == FOLLOW})
        kept = {it.index for it in newest} | {it.index for it in moves if not it.outcome or is_waiting(it, amend)}
        self.moves[parameter] = tuple([it for it in moves if it.index in kept])
        for move in moves:
            if move.kind == FOLLOW and move.index not in kept:
                del self.moves[CANCEL, str(move.index)]

    def _drop_old_schedules(self, amend: Amend) -> None:
        ends = {}
        for index in list(self.awaited)[:BACKLOG_MAX]:
            if (move := self.cancellable(index)) and move.kind == SCHEDULE and not is_waiting(move, amend):
                ends[index] = amend(move)
                del self.moves[CANCEL, str(index)], self.awaited[index]
        self._note_dropped(ends)

    def _note_dropped(self, ends: dict[int, Outcome | None]) -> None:
        """Each of these entries has the outcome of its action, or of the write that has ended its forcing."""
        if not ends:
            return
        dropped = {(it.user, *it.write[:2]): it for it in self.dropped}
        for deferred in self.deferred:
            if (end := ends.get(deferred.index)) and end.status in RAN:
                for write in deferred.writes:
                    new = Dropped(deferred.index, end.step or 0, deferred.user, write)
                    old = dropped.get(place := (deferred.user, *write[:2]), new)
                    box = write.box and old.write.box and box_round([write.box, old.write.box])
                    dropped[place] = replace(max(new, old, key=lambda it: it.step), write=write._replace(box=box))
        self.dropped = tuple(dropped.values())

    def _drop_old_deferred(self, amend: Amend, of_alarms: bool) -> None:
        """An alarm that has ended is of no more use, since its firing is an entry. The others go with their moves."""
        for alarm in [it for it in self.deferred if it.kind == ALARM] if of_alarms else ():
            subject = (ALARM, str(alarm.index))
            if not self.will_act(alarm, amend) and all(map(amend, self.moves[subject])):
                del self.moves[subject]
        if of_alarms or len(self.deferred) % _WRITES_KEPT == _WRITES_KEPT - 1:
            if sum([len(it.writes) for it in self.deferred]) > _BOXES_MAX:
                self._drop_old_schedules(amend)
            subjects = [(it, ALARM if it.kind == ALARM else CANCEL) for it in self.deferred]
            self.deferred = tuple([it for it, kind in subjects if (kind, str(it.index)) in self.moves])


def _first_sets(command: Command) -> dict[Subject, int]:
    """Each parameter that it sets, with the place of the first of its commands that does."""
    found: dict[Subject, int] = {}
    for place, part in enumerate(command.of_objects, 1):
        for parameter in parameters_set_by(part):
            found.setdefault(parameter, place)
    return found


def _applies(outcome: Outcome | None) -> bool:
    return outcome is None or outcome.status == "applied"


def _is_kept(outcome: Outcome | None) -> bool:
    return outcome is None or outcome.status != "skipped"


def is_waiting(move: Move, amend: Amend) -> bool:
    """Whether it is a schedule whose action is still to run."""
    if move.kind != SCHEDULE:
        return False
    outcome = amend(move)
    return outcome is None or outcome.status == ("scheduled" if outcome.action else "applied")


def _in_order(moves: Iterable[Move], amend: Amend) -> list[Move]:
    """Those that have set their parameter, or are about to, in the order in which the ranks do that."""
    timed = []
    for move in moves:
        if is_waiting(move, amend):
            continue
        if (outcome := amend(move)) is None:
            timed.append((math.inf, move.index, move))
        elif outcome.status in RAN and (move.kind == FOLLOW or _has_written(move, outcome)):
            timed.append((outcome.step or 0, move.index, move))
    return [move for *_, move in sorted(timed, key=lambda it: it[:2])]


def _has_written(move: Move, outcome: Outcome) -> bool:
    return outcome.status != "failed" or move.part <= parts_done(outcome.cause, outcome.part, outcome.undone)
