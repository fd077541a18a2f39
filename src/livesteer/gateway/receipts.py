"""Gathers the stations' receipts until they can be saved, and asks again for any that were lost on their way.

A receipt can be saved once every rank that can be heard is in it, and either the ranks have decided its fate or none
is missing. So nothing is ever concluded from a node's silence.

Before the next attempt, one node's receipt is enough, since that node's replies may have shown the command. If the fate
is still open, only the step is saved, and the next attempt gives the fate.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from itertools import takewhile
from typing import TYPE_CHECKING

from livesteer.frames.receipts import KEPT
from livesteer.gateway.run_state import RunState
from livesteer.model.entries import Outcome
from livesteer.tree.children import Children
from livesteer.tree.outcomes import ReceiptSums
from livesteer.wire.receipts import ACTIONS, ENTRIES, Receipt, Receipts, Rewind

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_BATCH_MAX = 2048
_PLANS = ("scheduled", "cancelled")
_PATIENCE_S_MIN, _PATIENCE_S_MAX = 0.01, 0.25


def _outcome(receipt: Receipt, whole: bool) -> Outcome:
    if whole or receipt.decided:
        return receipt.outcome(whole)
    return Outcome(receipt.index, receipt.step, time=receipt.time, undecided=True)


class ReceiptCollector:
    """Merges the ranks' reports of what became of each command, and hands each on once it can be saved."""

    def __init__(self, log: CommandLog, run_state: RunState, children: Children) -> None:
        self.on_whole: Callable[[Receipt], None] = lambda _: None
        self._log = log
        self._run_state = run_state
        self._sums = ReceiptSums(children)
        self._loop = asyncio.get_running_loop()
        self._attempt = self._actions_saved = self._actions_seen = 0
        # True if links have changed since the last rewind, while an action or a revision could have come.
        self._links_changed = False
        self._timer: asyncio.TimerHandle | None = None
        self._patience_s = _PATIENCE_S_MIN

    def take(self, message: Receipts) -> None:
        self._follow_attempt()
        for series, number in self._sums.take(message):
            if self._is_ready(series, number):
                self.on_whole(self._sums.held[series, number][1])
            if series == ACTIONS:
                self._actions_seen = max(self._actions_seen, number)
        self._actions_saved = max(self._actions_saved, self._actions_seen - KEPT[ACTIONS])

    def roster_changed(self) -> None:
        self._follow_attempt()
        self._links_changed = bool(self._log.scheduled) or self._log.attempt > 1

    def ask_for_the_last(self) -> None:
        self._follow_attempt()
        self._sums.rewind(Rewind(self._attempt, self._after(), last=True))

    def ready(self, is_enough: Callable[[Receipt], bool] = lambda _: False) -> tuple[list[Receipt], list[Outcome]]:
        """The receipts that follow those which are saved, with their outcomes: of actions, then of entries.

        One that `is_enough` waits for no more ranks.
        """
        after = self._after()
        held = self._sums.held
        run_state = self._run_state
        for key in [key for key in held if key[1] <= after[key[0]]]:
            del held[key]
        entries = self._in_order(ENTRIES, is_enough)
        # An action waits for its schedule's outcome, without which a resume would take the schedule for new.
        last = after[ENTRIES] + len(entries)
        actions = takewhile(
            lambda it: it[1].index <= last or self._goes_ahead(it[1]), self._in_order(ACTIONS, is_enough)
        )
        batch = [*actions, *entries]
        receipts = [receipt for _, receipt in batch]
        outcomes = [_outcome(receipt, ranks == run_state.everyone) for ranks, receipt in batch]
        if receipts and receipts[-1].series == ENTRIES:
            outcomes += self._plans(receipts[-1].step)
        return receipts, outcomes

    def saved(self, attempt: int, receipts: list[Receipt]) -> None:
        if attempt == self._attempt:
            self._actions_saved = max([self._actions_saved, *[it.number for it in receipts if it.series == ACTIONS]])

    def watch(self) -> None:
        """Call it after any change. If receipts are lacking and still are in a moment, all nodes are asked again."""
        if not self._lacking():
            self._patience_s = _PATIENCE_S_MIN
        elif not self._timer:
            self._timer = self._loop.call_later(self._patience_s, self._ask_again, self._after())

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _follow_attempt(self) -> None:
        self._sums.follow_attempt()
        if self._attempt != self._run_state.attempt:
            self._attempt = self._run_state.attempt
            self._actions_saved = 0
            self._actions_seen = 0

    def _goes_ahead(self, action: Receipt) -> bool:
        """One that runs out of turn has no outcome of its own until the entries before it have been repeated."""
        return action.fate in _PLANS or self._log.may_run_out_of_turn(action.index)

    def _after(self) -> tuple[int, int]:
        return self._log.saved, self._actions_saved

    def _in_order(self, series: int, is_enough: Callable[[Receipt], bool]) -> list[tuple[int, Receipt]]:
        after = self._after()[series]
        held = self._sums.held
        keys = ((series, number) for number in range(after + 1, after + _BATCH_MAX))
        ready = takewhile(lambda key: key in held and (self._is_ready(*key) or is_enough(held[key][1])), keys)
        return [held[key] for key in ready]

    def _plans(self, step: int) -> list[Outcome]:
        """Schedules and cancellations can't wait for earlier actions: a client that is told of one may list them."""
        return [
            receipt.outcome(whole=ranks == self._run_state.everyone)
            for ranks, receipt in self._sums.held.values()
            if receipt.series == ACTIONS and receipt.fate in _PLANS and receipt.step <= step
        ]

    def _is_ready(self, series: int, number: int) -> bool:
        ranks, receipt = self._sums.held.get((series, number), (0, None))
        if receipt is None or self._run_state.heard & ~ranks:
            return False
        return receipt.decided or ranks == self._run_state.everyone

    def _lacking(self) -> bool:
        run_state = self._run_state
        after = self._after()
        if not run_state.heard or run_state.attempt != self._log.attempt:
            return False
        known = (run_state.vitals.applied, self._actions_seen)
        return self._links_changed or any(
            known[series] > after[series] and not self._is_ready(series, after[series] + 1)
            for series in (ENTRIES, ACTIONS)
        )

    def _ask_again(self, after: tuple[int, int]) -> None:
        self._timer = None
        if self._lacking() and after == self._after():
            self._links_changed = False
            self._sums.rewind(Rewind(self._attempt, after))
            self._patience_s = min(3 * self._patience_s, _PATIENCE_S_MAX)
        self.watch()
