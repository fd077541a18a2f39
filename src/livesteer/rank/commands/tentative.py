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

from msgspec.structs import replace

from livesteer.model.entries import FATES, Command
from livesteer.rank.collectives.failures import Failures
from livesteer.rank.commands.applier import MISSED, Applier, Trial
from livesteer.rank.commands.side_effects import SideEffects
from livesteer.rank.commands.undo import Originals
from livesteer.rank.commands.verdicts import Result

COMMANDS_MAX = 256  # in one list
_BYTES_MAX = 32 << 20  # A rank that keeps so much of what it has overwritten stops.
# A vote is one of these, or else the place in FATES of how the command has ended here.
UNABLE, STOPPED = -3.0, -2.0  # A rank has stopped at one that it was unable to do, or for other reasons.
_CHECKED = -1.0
_VOTES = {fate: float(place) for place, fate in enumerate(FATES)}
_DELETED = _VOTES["deleted"]
_AGREED = {vote: Result(fate, True) for fate, vote in _VOTES.items()}  # for a rank that has had no part in a command


class Tentative:
    """`run` and then `count` fill `passed`, which the batch empties in the log's order with `take`.

    One of those has no `result` if it has only been checked, and has yet to run.
    """

    __slots__ = (
        *("_applier", "_count", "_done", "_failures", "_first", "_lap_s", "_may_run", "_shared", "_side_effects"),
        *("has_written", "index", "passed", "stopped_at"),
    )

    def __init__(self, applier: Applier, failures: Failures, lap_s: Callable[[], float]) -> None:
        self.index = 0  # The command with this index is running.
        self.stopped_at = 0  # Some rank has stopped at the command with this index, so it is to run alone.
        self.passed: deque[Trial] = deque()
        self.has_written = False  # True if the list that awaits its vote has changed a cell or a parameter here.
        self._applier = applier
        self._failures = failures
        self._lap_s = lap_s
        self._side_effects = SideEffects()
        self._count = 0  # That list has so many commands.
        self._first = 0  # The first of them has this index.
        self._shared = 0  # So many of them are on every rank's list.
        self._may_run = True  # False once this rank has stopped.
        self._done: deque[Trial] = deque()  # This rank could take these back.

    def run(
        self, commands: list[Command], applied: int, may_run: bool, is_harmless: Callable[[], bool] | None = None
    ) -> list[float]:
        """Add to the list, which begins after the entry `applied`. Returns this rank's votes.

        With `is_harmless` they run ahead. It is asked after each that has changed something here.
        """
        applier, votes, kept_bytes = self._applier, [], 0
        if not self._count:
            self._first, self._shared, self._may_run = applied + 1, 0 if is_harmless else len(commands), may_run
            applier.held_back = []
        try:
            for command in commands:
                self.index = self._first + self._count
                self._count += 1
                if not self._may_run:
                    if not (command.builtin or command.queued):  # A handler's check may communicate.
                        applier.try_out(command)
                    votes.append(STOPPED)
                    continue
                self._done.append(trial := applier.try_out(command))
                trial.cost_s = self._lap_s()
                if trial.result is None:
                    vote = UNABLE if not trial.is_checked else STOPPED if is_harmless else _CHECKED
                elif trial.originals and is_harmless and not self._side_effects.keep(trial.originals, is_harmless):
                    vote = STOPPED
                else:
                    vote = _VOTES[trial.result.fate]
                votes.append(vote)
                if trial.originals:
                    self.has_written = True
                    kept_bytes += trial.originals.nbytes
                self._may_run = vote > _CHECKED and kept_bytes < _BYTES_MAX
        finally:
            self.index = 0
        return votes

    def count(self, votes: Sequence[float], frontier: int) -> tuple[bool, bool]:
        """Take back what doesn't stand. All ranks hold the same entries up to `frontier`.

        Returns whether the list that all ranks share has stood whole, and whether this rank had nothing to take back.
        """
        if not self._count:
            return True, True
        passed, self._count, self.has_written = self.passed, 0, False
        for trial in self._done:
            vote = votes[len(passed)]
            if not STOPPED < vote < _DELETED or self._first + len(passed) > frontier:
                break
            passed.append(trial)
            self._applier.note_declared(trial.command)
            if vote == _CHECKED:
                trial.result = trial.hand_over = None
                break
            assert trial.result
            agreed = _AGREED[vote]
            trial.result = agreed if trial.result is MISSED else replace(trial.result, fate=agreed.fate, decided=True)
        if not (is_whole := len(passed) >= self._shared):
            self.stopped_at = self._first + len(passed)
        return is_whole, not self._take_back(len(passed))

    def take(self) -> Trial:
        """The first of those that have passed. It can no longer be taken back."""
        self._done.popleft()
        return self.passed.popleft()

    def take_back(self) -> None:
        """All that have not been taken."""
        self.passed.clear()
        self._count, self.has_written = 0, False
        self._take_back(0)

    def _take_back(self, kept: int) -> bool:
        """True if anything had been written."""
        has_written, self._applier.held_back = False, None
        while len(self._done) > kept:
            if originals := self._done.pop().originals:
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
