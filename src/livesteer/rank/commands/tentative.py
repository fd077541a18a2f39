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
from collections.abc import Callable
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import astuple

from livesteer._native import Trials
from livesteer.model.entries import FATES, FORMAT, Command
from livesteer.rank.collectives.failures import Failures
from livesteer.rank.commands.applier import MISSED, Applier, Trial
from livesteer.rank.commands.side_effects import SideEffects
from livesteer.rank.commands.undo import Originals
from livesteer.rank.commands.verdicts import Result
from livesteer.rank.log.ledger import decode_command, name_in_log
from livesteer.rank.objects.objects import Mesh
from livesteer.rank.phase import CLOSED
from livesteer.wire.receipts import ENTRIES, Receipt

COMMANDS_MAX = 256  # in one list
_BYTES_MAX = 32 << 20  # A rank that keeps so much of what it has overwritten stops.
# A vote is one of these, or else the place in FATES of how the command has ended here.
UNABLE, STOPPED = -3.0, -2.0  # A rank has stopped at one that it was unable to do, or for other reasons.
_CHECKED = -1.0
_VOTES = {fate: float(place) for place, fate in enumerate(FATES)}


class _Terms(Struct):
    """The constants that native/trials.c uses."""

    commands_max: int
    agreed: dict[float, Result | None]  # By each vote that lets a command stand: the result of a rank that it missed.
    format: int = FORMAT
    missed: Result = MISSED
    missed_vote: float = _VOTES["missed"]
    entries: int = ENTRIES
    closed: int = CLOSED


class Tentative(Trials):
    """`run` and then `count` fill `passed`, which the batch empties in the log's order, with `take` or `note_passed`.

    One of those has no `result` if it has only been checked, and has yet to run. The loops are in native/trials.c.
    """

    __slots__ = ("_applier", "_done", "_failures", "_kept_bytes", "_lap_s", "_side_effects", "passed")

    def __init__(
        self, applier: Applier, failures: Failures, lap_s: Callable[[], float], commands_max: int, **parts: object
    ) -> None:
        """`parts` are those of `Commands` that native/trials.c names."""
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
        self._kept_bytes = 0
        self._done: deque[Trial] = deque()  # This rank could take these back.
        agreed = {vote: Result(fate, True) for fate, vote in _VOTES.items() if vote < _VOTES["deleted"]}
        self._bind(parts | {
            "terms": _Terms(commands_max, {_CHECKED: None, **agreed}), "applier": applier, "targets": applier.targets,
            "found": applier.found, "holders": applier.holders, "remote": applier.remote, "passed": self.passed,
            "done": self._done, "lap_s": lap_s, "decode": decode_command, "name_of": name_in_log, "astuple": astuple,
            "Mesh": Mesh, "Trial": Trial, "Receipt": Receipt,
        })  # fmt: skip
        applier.passes_by = self.passes_by

    def run(
        self, commands: list[Command], applied: int, may_run: bool, is_harmless: Callable[[], bool] | None = None
    ) -> list[float]:
        """Add to the list, which begins after the entry `applied`. Returns this rank's votes.

        With `is_harmless` they run ahead. It is asked after each that has changed something here.
        """
        if not self._count:
            self._first, self._shared, self._may_run = applied + 1, 0 if is_harmless else len(commands), may_run
            self._applier.held_back = []
        self._kept_bytes = 0
        return self._run(commands, is_harmless)

    def _try(self, command: Command, is_harmless: Callable[[], bool] | None) -> float:
        if not self._may_run:
            if not (command.builtin or command.queued):  # A handler's check may communicate.
                self._applier.try_out(command)
            return STOPPED
        self._done.append(Trial(command, None, originals := Originals()))  # An interrupt must find what to take back.
        self._done[-1] = trial = self._applier.try_out(command, originals)
        trial.cost_s = self._lap_s()
        if trial.originals:
            self.has_written = True
            self._kept_bytes += trial.originals.nbytes
        if trial.result is None:
            vote = UNABLE if not trial.is_checked else STOPPED if is_harmless else _CHECKED
        elif trial.originals and is_harmless and not self._side_effects.keep(trial.originals, is_harmless):
            vote = STOPPED
        else:
            vote = _VOTES[trial.result.fate]
        self._may_run = vote > _CHECKED and self._kept_bytes < _BYTES_MAX
        return vote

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
            if originals := self._done[-1].originals:
                has_written = True
                self.put_back(originals)
            self._done.pop()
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
