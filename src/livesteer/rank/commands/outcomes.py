"""Notes what became of each command, and holds that against what earlier attempts have saved in the log.

A command that is repeated must end as the log says. If it doesn't, the attempt has diverged: it raises, and
nothing of it is shown or saved from then on. Only a branch may replace an outcome in the log.
"""

from __future__ import annotations

import logging
from time import perf_counter
from typing import NoReturn

from msgspec.structs import astuple, replace

from livesteer.compat.rules import rules_of
from livesteer.model.entries import (
    GROUP,
    RAN,
    Command,
    Outcome,
    cure_for,
    times_differ,
)
from livesteer.model.errors import UsageError
from livesteer.rank.collectives.comm import Communicator, Counting, anywhere, least_of
from livesteer.rank.commands.timeline import Timeline
from livesteer.rank.commands.verdicts import Result
from livesteer.rank.log.fates import Fates, shared
from livesteer.rank.log.repeats import Repeats
from livesteer.wire.receipts import ACTIONS, Receipt, may_have_raised

_OTHER_POINTS = "finds points with its ids at other places. Give each point an id that doesn't depend on the ranks"
logger = logging.getLogger(__name__)


class Outcomes:
    def __init__(
        self,
        comm: Counting,
        uncounted: Communicator,
        fates: Fates,
        repeats: Repeats,
        timeline: Timeline,
        skipped: set[int],
        is_replay: bool,
    ) -> None:
        self.diverged = ""  # This says why the attempt is not the run's, if it isn't.
        # This batch's repeats stand beside what the log has saved, and whether their losses are measured.
        self.repeated: list[tuple[Receipt, Outcome, bool]] = []
        self.to_retime: list[tuple[Receipt, float]] = []  # These ended as saved, but perhaps not at this model time.
        self.actions_s = 0.0  # This rank has worked so long on actions, in all.
        self._comm = comm
        self._uncounted = uncounted
        self._fates = fates
        self._repeats = repeats
        self._timeline = timeline
        self._skipped = skipped
        self._is_replay = is_replay
        self._actions = 0
        self._lapped_at = 0.0
        self._warned_of: int | None = None  # The closing at this step has had its warning.

    def start_timing(self) -> None:
        self._lapped_at = perf_counter() - self._comm.blocked_s

    def lap_s(self) -> float:
        """The time that this rank has worked since the last lap."""
        lapped_at, self._lapped_at = self._lapped_at, perf_counter() - self._comm.blocked_s
        return max(self._lapped_at - lapped_at, 0.0)

    def note(self, receipt: Receipt, saved: Outcome | None, command: Command | None = None) -> None:
        receipt.cost_s += self.lap_s()
        self._fates.note(receipt)
        if saved:
            self.repeated.append((receipt, saved, command is not None and _is_measured(command)))

    def note_action(self, index: int, result: Result, saved: Outcome | None = None) -> Receipt:
        self._actions += 1
        timeline = self._timeline
        receipt = Receipt(ACTIONS, self._actions, index, 0, int(timeline.step), timeline.time, *astuple(result))
        self.note(receipt, saved)
        self.actions_s += receipt.cost_s
        return receipt

    def note_revision(self, receipt: Receipt) -> None:
        self._actions += 1
        self._fates.note(revision := replace(receipt, series=ACTIONS, number=self._actions, revises=True))
        self._fates.watch(revision)

    def compare_with_log(self) -> None:
        """Compare a batch with the log, and tell it what may be changed. It finds that out by itself for actions."""
        repeated, self.repeated = self.repeated, []
        for receipt, saved, is_measured in repeated:
            now = shared(receipt)
            differs = not saved.ends_like(now) or self._fails_elsewhere(receipt, saved)
            if differs and self._repeats.is_firm(saved):
                if now.status == saved.status and saved.reaches_others(now):
                    self.disagree(saved, _OTHER_POINTS)
                otherwise = " in another way, or on other ranks" * (now.status == saved.status)
                self.disagree(saved, f"ends as {now.status}{otherwise}" + f" ({now.error})" * bool(now.error))
            if differs and self._comm.rank == 0:
                logger.warning(
                    "%s was %s in an earlier attempt, and is %s now", saved.subject, saved.status, now.status
                )
            if saved.action:
                if differs or receipt.step != saved.step:
                    self._fates.watch(receipt)
                continue
            # No rank knows the whole shortfall, so one that a skip may have changed is sent up again.
            may_lose = "partial" in (now.status, saved.status) or (is_measured and now.status == "applied")
            is_recounted = may_lose and not self._repeats.is_firm(saved)
            if differs or receipt.step != saved.step or saved.is_provisional or is_recounted:
                self.note_revision(receipt)
            elif (self._skipped or self._repeats.may_revise(saved.index)) and saved.time is not None:
                self.to_retime.append((receipt, saved.time))
        self.revise_times()

    def revise_times(self) -> None:
        """A skip may have changed the model time of later steps. Collective, and it waits until that is given."""
        if self.to_retime and self._timeline.time is not None:
            waiting, self.to_retime = self.to_retime, []
            (time,) = least_of(self._uncounted, self._timeline.time)
            for receipt, saved_time in waiting:
                if receipt.step == self._timeline.step and times_differ(time, saved_time):
                    self.note_revision(replace(receipt, time=self._timeline.time))

    def diverge(self, why: str) -> NoReturn:
        self._fates.unwritten.clear()
        self.diverged = why
        raise UsageError(why)

    def disagree(self, saved: Outcome, now: str) -> NoReturn:
        reason = f" ({saved.error})" * (saved.status == "failed")
        self.diverge(
            f"{saved.subject} ended as {saved.status} at step {saved.step}{reason}, and in this attempt it {now}. "
            f"No new outcome has been saved. Mend the cause and start again. Or "
            + cure_for([saved.index], self._is_replay)
        )

    def warn_of_closing(self, saved: Outcome, overdue: bool, closing: bool) -> None:
        """Once for each closing that is repeated elsewhere. A replay has no history in which to say so."""
        if saved.moved or saved.status not in RAN or self._comm.rank or self._warned_of == saved.step:
            return
        self._warned_of = saved.step
        which = f"command {saved.index}, which close() applied at step {saved.step},"
        if overdue:
            logger.warning(
                "%s is moved to step %d, as on a resume from before that close()", which, self._timeline.step
            )
        elif not closing:
            logger.warning("%s comes before the solver's work after that step's apply, so results may differ", which)

    def _fails_elsewhere(self, receipt: Receipt, saved: Outcome) -> bool:
        """For two failures that agree about the first rank. Collective."""
        if saved.status != "failed" or saved.pieces is None:
            return False
        if not saved.has_ranks_like(replace(saved, ranks_in_all=self._comm.size, dealt=receipt.dealt)):
            return False
        rank = self._comm.rank
        return anywhere(self._uncounted, (rank in receipt.raised) != may_have_raised(rank, saved.ranks))


def _is_measured(command: Command) -> bool:
    """Whether it writes an array to a mesh, so that only the sum of the ranks' tallies may show it to be partial."""
    writes_array = (command.key or command.name == GROUP) and any(
        [it.builtin and "resample" in it.args for it in command.of_objects]
    )
    return bool(writes_array) and rules_of(command.format).measures_losses
