"""The schedules and forcings that are still acting, and whose they are. They follow from entries and outcomes alone.

Each entry that may begin or end one is a *move*, and is kept under its subject. Nothing is marked as in force: that is
worked out from a subject's moves when it is asked, so a resume or a skip that changes an outcome needs no repair here.
A move whose outcome is not saved yet is taken to apply.

Of monitors it only lists the entries, since they are large. `gateway/past/book.py` reads those.
"""

from __future__ import annotations

import math
import re
from collections import ChainMap
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from msgspec import Struct

from livesteer.log.footprints import summary_of
from livesteer.model.entries import (
    ALARM,
    BACKLOG_MAX,
    CANCEL,
    FOLLOW,
    MONITOR_KINDS,
    RAN,
    SCHEDULE,
    Cause,
    Command,
    Outcome,
)
from livesteer.model.footprint import parameters_set_by

SET = "set"
_WRITES_KEPT = 64  # Of one parameter. A forcing comes back if a branch skips all the later writes, up to half so many.
_AWAITED_MAX = 2 * BACKLOG_MAX  # Beyond this, the oldest schedules that have ended are dropped.
_OF_THE_RUN = re.compile(rb".{1,3}\xa3key\xa0", re.DOTALL)  # The body of one of the run's own commands begins so.

# It is (object key, name) for a parameter, and (CANCEL, index) for a schedule or a `follow`.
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


class Acting(Struct):
    moves: dict[Subject, tuple[Move, ...]] = {}  # They are in the order of the log.
    awaited: dict[int, list[Subject]] = {}  # These entries' outcomes, or those of their actions, may yet come.
    with_monitors: list[int] = []  # These entries may begin, fire or end a monitor.
    is_whole: bool = False  # It is false if it stands in for what an earlier release's snapshot lacks.

    def draft(self) -> Acting:
        """One that can be added to, without changing this."""
        moves: Any = ChainMap({}, self.moves)
        return Acting(moves)

    def add(self, index: int, body: bytes, amend: Amend | None = None) -> None:
        """With `amend`, it also drops what can no longer matter."""
        if not (self.moves or _OF_THE_RUN.match(body)):
            return
        command = summary_of(body).command
        if not command.key and (command.name in MONITOR_KINDS or "alarm" in command.args):
            self.with_monitors.append(index)
        for subject, move in self._moves_of(index, command):
            self.moves[subject] = moves = (*self.moves.get(subject, ()), move)
            self.awaited.setdefault(index, []).append(subject)
            if amend and subject[0] != CANCEL and len(moves) % _WRITES_KEPT == 0:
                self._drop_old_writes(subject, amend)
        if amend and len(self.awaited) > _AWAITED_MAX:
            self._drop_old_schedules(amend)

    def note(self, outcomes: Iterable[Outcome]) -> None:
        """Takes in the outcomes of entries and of actions."""
        for outcome in [it for it in outcomes if it.index in self.awaited]:
            index, subjects = outcome.index, self.awaited[outcome.index]
            moves = [next((it for it in self.moves.get(at, ())[::-1] if it.index == index), None) for at in subjects]
            is_schedule = any([it.kind == SCHEDULE for it in moves if it])
            for move in filter(None, moves):
                if (is_schedule and outcome.action) or not move.outcome:
                    move.outcome = outcome
            if not (is_schedule or outcome.action):
                del self.awaited[index]

    def forcing(self, parameter: Subject, time: float, amend: Amend) -> Move | None:
        """The `follow` that is moving this parameter, at that model time."""
        moves = self.moves.get(parameter, ())
        if not any([it.kind == FOLLOW and it.until > time for it in moves]):
            return None
        writes = _in_order(moves, amend)
        is_forced = writes and writes[-1].kind == FOLLOW and writes[-1].until > time
        return writes[-1] if is_forced and not self._is_cancelled(writes[-1], amend) else None

    def cancellable(self, index: int) -> Move | None:
        """The schedule or `follow` that has this index, unless it ended long ago."""
        return next(iter(self.moves.get((CANCEL, str(index)), ())), None)

    def listed(self, time: float, amend: Amend) -> list[Move]:
        """The schedules that wait, and the forcings at that model time."""
        found: list[Move | None] = []
        for subject, moves in self.moves.items():
            if subject[0] != CANCEL:
                found.append(self.forcing(subject, time, amend))
            elif _is_waiting(moves[0], amend) and not any([amend(it) is None for it in moves[1:]]):
                found.append(moves[0])
        return list(filter(None, found))

    def _is_cancelled(self, follow: Move, amend: Amend) -> bool:
        outcomes = map(amend, self.moves.get((CANCEL, str(follow.index)), ())[1:])
        return any([it is None or it.status == "applied" for it in outcomes])

    def _moves_of(self, index: int, command: Command) -> Iterator[tuple[Subject, Move]]:
        kind, user, args = SET if command.key else command.name, command.user, command.args
        if kind == CANCEL:
            if self.cancellable(args["index"]):
                yield (CANCEL, str(args["index"])), Move(index, kind, user)
        elif kind == FOLLOW:
            (parameter,) = parameters_set_by(command)
            until = args["times"][-1] if isinstance(args.get("times"), list) else args.get("until", math.inf)
            for subject in (parameter, (CANCEL, str(index))):
                yield subject, Move(index, kind, user, parameter, until)
        elif kind == SCHEDULE:
            for subject in (*dict.fromkeys(parameters_set_by(command)), (CANCEL, str(index))):
                yield subject, Move(index, kind, user)
        elif kind != ALARM:  # Its action is logged again when it fires.
            for subject in dict.fromkeys(parameters_set_by(command)):
                if subject in self.moves:
                    yield subject, Move(index, SET, user)

    def _drop_old_writes(self, parameter: Subject, amend: Amend) -> None:
        moves = self.moves[parameter]
        newest = {it.index for it in [it for it in _in_order(moves, amend) if it.outcome][-_WRITES_KEPT // 2 :]}
        kept = newest | {it.index for it in moves if not it.outcome or _is_waiting(it, amend)}
        self.moves[parameter] = tuple([it for it in moves if it.index in kept])
        for move in moves:
            if move.kind == FOLLOW and move.index not in kept:
                del self.moves[CANCEL, str(move.index)]

    def _drop_old_schedules(self, amend: Amend) -> None:
        for index in list(self.awaited)[:BACKLOG_MAX]:
            if (move := self.cancellable(index)) and move.kind == SCHEDULE and not _is_waiting(move, amend):
                del self.moves[CANCEL, str(index)], self.awaited[index]


def _is_waiting(move: Move, amend: Amend) -> bool:
    """Whether it is a schedule whose action is still to run."""
    if move.kind != SCHEDULE:
        return False
    outcome = amend(move)
    return outcome is None or outcome.status == ("scheduled" if outcome.action else "applied")


def _in_order(moves: Iterable[Move], amend: Amend) -> list[Move]:
    """Those that have set their parameter, or are about to, in the order in which the ranks do that."""
    timed = []
    for move in moves:
        if _is_waiting(move, amend):
            continue
        if (outcome := amend(move)) is None:
            timed.append((math.inf, move.index, move))
        elif outcome.status in RAN and (move.kind == FOLLOW or _has_written(outcome)):
            timed.append((outcome.step or 0, move.index, move))
    return [move for *_, move in sorted(timed, key=lambda it: it[:2])]


def _has_written(outcome: Outcome) -> bool:
    """A command that failed leaves its parameters set if only a reaction, or a later command of its group, raised."""
    return outcome.status != "failed" or (not outcome.undone and (outcome.cause is Cause.REACTION or outcome.part > 1))
