"""Runs commands before the vote on them, so that many share one reduction, and that can be the solver's own.

Only what can be wholly taken back runs so: built-in writes to arrays in this process's memory, and sets of parameters.
A request runs only its check. The list may end with a command that has a handler, whose check then shares the vote.

All ranks are given the same list, and each votes one word for each command. A rank that can't do one, for any reason,
stops there. The commands before the first at which any rank stopped stand. The ranks take back the rest, and the one at
which they stopped then runs alone (applier.py), where its failure is explained. So nothing here decides a failure.

A rank may add to its list some entries that others may lack. They run *ahead*. One of those waits for the next step if
a rank lacks it, or it has changed the solver's proposal. The proposal may mend other fields because of such a write, as
by stopping the water in a cell that is now dry. What it changes in the written cells is taken back with the write.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from livesteer.model.entries import FATES, Command
from livesteer.rank.collectives.failures import Failures
from livesteer.rank.commands.applier import Applier, Tried
from livesteer.rank.commands.side_effects import SideEffects
from livesteer.rank.commands.undo import Originals
from livesteer.rank.commands.verdicts import Result

COMMANDS_MAX = 256  # in one list
_BYTES_MAX = 32 << 20  # A rank that keeps so much of what it has overwritten stops.
# A vote is one of these, or else the place in FATES of how the command has ended here.
UNABLE, STOPPED, _CHECKED = (
    -3.0,
    -2.0,
    -1.0,
)  # A rank has stopped at one that it was unable to do, or for other reasons.
_VOTES = {fate: float(place) for place, fate in enumerate(FATES)}


class Passed(NamedTuple):
    """A command that the vote has let stand. It has no `result` if it has only been checked, and has yet to run."""

    command: Command
    result: Result | None
    hand_over: Callable[[], object] | None  # It gives a request's arguments to the solver.
    cost_s: float


class Tentative:
    """`run` and then `count` fill `passed`, which the batch empties in the log's order with `take`."""

    def __init__(self, applier: Applier, failures: Failures, lap_s: Callable[[], float]) -> None:
        self.index = 0  # The command with this index is running.
        self.stopped_at = 0  # Some rank has stopped at the command with this index, so it is to run alone.
        self.passed: deque[Passed] = deque()
        self._applier = applier
        self._failures = failures
        self._lap_s = lap_s
        self._side_effects = SideEffects()
        self._commands: list[Command] = []
        self._first = 0  # The first of those has this index.
        self._shared = 0  # So many of them are on every rank's list.
        self._may_run = True  # False once this rank has stopped.
        self._done: deque[tuple[Tried, float]] = deque()  # Each one that this rank could take back, with its cost.

    def run(
        self, commands: list[Command], applied: int, may_run: bool, is_harmless: Callable[[], bool] | None = None
    ) -> list[float]:
        """Add to the list, which begins after the entry `applied`. Returns this rank's votes.

        With `is_harmless` they run ahead. It is asked after each that has changed something here.
        """
        if not self._commands:
            self._first, self._shared, self._may_run = applied + 1, 0 if is_harmless else len(commands), may_run
            self._applier.held_back = []
        first = self._first + len(self._commands)
        self._commands += commands
        votes = [STOPPED] * len(commands)
        kept_bytes = 0
        try:
            for place, command in enumerate(commands):
                self.index = first + place
                if not self._may_run:
                    if not (command.builtin or command.queued):  # A handler's check may communicate.
                        self._applier.try_out(command)
                    continue
                tried = self._applier.try_out(command)
                self._done.append((tried, self._lap_s()))
                has_run = tried.result is not None
                if has_run and is_harmless and tried.originals:
                    has_run = self._side_effects.keep(tried.originals, is_harmless)
                if has_run and tried.result:
                    votes[place] = _VOTES[tried.result.fate]
                elif tried.is_checked and not is_harmless:
                    votes[place] = _CHECKED
                elif tried.result is None and not tried.is_checked:
                    votes[place] = UNABLE
                kept_bytes += tried.originals.nbytes if tried.originals else 0
                self._may_run = has_run and kept_bytes < _BYTES_MAX
        finally:
            self.index = 0
        return votes

    def count(self, votes: Sequence[float], frontier: int) -> tuple[bool, bool]:
        """Take back what doesn't stand. All ranks hold the same entries up to `frontier`.

        Returns whether the list that all ranks share has stood whole, and whether this rank had nothing to take back.
        """
        if not self._commands:
            return True, True
        commands, self._commands = self._commands[: frontier + 1 - self._first], []
        for command, vote, (tried, cost_s) in zip(commands, votes, self._done, strict=False):
            if vote <= STOPPED or vote >= _VOTES["deleted"]:
                break
            self._applier.note_declared(command)
            if vote == _CHECKED:
                self.passed.append(Passed(command, None, None, cost_s))
                break
            assert tried.result
            result = replace(tried.result, fate=FATES[int(vote)], decided=True)
            self.passed.append(Passed(command, result, tried.hand_over, cost_s))
        if not (is_whole := len(self.passed) >= self._shared):
            self.stopped_at = self._first + len(self.passed)
        return is_whole, not self._take_back(len(self.passed))

    def take(self) -> Passed:
        """The first of those that have passed. It can no longer be taken back."""
        self._done.popleft()
        return self.passed.popleft()

    def take_back(self) -> None:
        """All that have not been taken."""
        self.passed.clear()
        self._commands = []
        self._take_back(0)

    def _take_back(self, kept: int) -> bool:
        """True if anything had been written."""
        has_written, self._applier.held_back = False, None
        while len(self._done) > kept:
            if originals := self._done.pop()[0].originals:
                has_written = True
                self.put_back(originals)
        return has_written

    def put_back(self, originals: Originals) -> None:
        self._applier.verdicts.note_own_change()
        with suppress(Exception):  # `on_edit` has already let these very rows be written.
            if originals.field_names:
                self._applier.update_tables()
            originals.prepare()
        try:
            originals.put_back_cells()
            originals.put_back_values()
        except Exception as failure:
            self._failures.hold(failure, spoils=True)
