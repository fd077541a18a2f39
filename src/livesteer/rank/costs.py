"""One rank's part in the budget: it times steering's work on its node, votes that, and tells its agent what is left.

A period ends at the ballot which shows that it is old enough. Each rank then notes what the period cost it, and the
next ballot combines those notes.
"""

from __future__ import annotations

import operator
from time import monotonic

from livesteer.frames import control, mailbox
from livesteer.frames.writer import FrameWriter
from livesteer.model.budget import Budget, Period

_AGE, _WAIT, _AFTERMATH, _BUDGET, _NOTES = range(5)
_BLANK = (0.0,) * (_NOTES - _BUDGET + len(Period._fields) - 1)
_REGRIDS = Period._fields.index("regrids")
_GUESS_LEAST = 0.1  # for a rank that has no agent yet
_GAIN, _JUMP = 1 / 8, 4.0
_UNUSUAL = 6  # the first readings include setting up, and are not remembered
_CALL_S_MAX = 3e-4  # a call that seems to take longer lost its core, or made a buffer that will be used for good


class _Usual:
    """A cost that is much the same on all ranks. Its greatest reading anywhere would mostly be a hiccup."""

    value, _taken = 0.0, 0

    def take(self, reading: float) -> float:
        self._taken += 1
        if self._taken > _UNUSUAL and self.value:
            reading = self.value + _GAIN * (min(reading, _JUMP * self.value) - self.value)
        self.value = reading
        return self.value


class Aftermath:
    """What a solver does about a batch's effects, such as working out dt again: its extra time up to `publish`.

    The ranks charge the least on any of them, since the others' includes their wait for the batch to end there.
    It is charged no more than commands can save, so that one costly effect can't hold the next command up for long.
    """

    def __init__(self) -> None:
        self.own_s = self.agreed_s = 0.0
        self.batches = 0  # with effects, in this period
        self.expected = False  # the last batch had effects
        self.started_at: float | None = None  # as `apply` returned, on the steps that are timed
        self._with, self._without, self._effects = _Usual(), _Usual(), False

    def start(self, effects: bool) -> None:
        self.started_at, self._effects = monotonic(), effects

    def stop(self, most_s: float) -> None:
        if self.started_at is None:
            return
        seconds, self.started_at = monotonic() - self.started_at, None
        if self._effects:
            self._with.take(min(seconds, self._without.value + most_s))
            self.batches += 1
        else:
            self._without.take(seconds)
        self.own_s = max(self._with.value - self._without.value, 0.0)


class Costs:
    WIDTH = _BUDGET + len(_BLANK)

    def __init__(self, writer: FrameWriter | None, budget: float, first: bool) -> None:
        self.budget = Budget(budget)
        self.commands_s = self.frames_s = 0.0  # CPU time since the last ballot
        self.collectives = 0  # that commands and relays have added in this period
        self.collective_s = 0.0  # the least wait of any rank in a ballot, which is what one takes
        self.aftermath = Aftermath()
        self.steps = self._regrids = 0  # in this period
        self.short_period = True  # it is likely to end at its first step
        self._upkeep, self._frame = _Usual(), _Usual()
        self._unframed_s = 0.0  # what frames have cost since the last one was kept
        self._writer, self._first = writer, first
        self._floats = writer.mailbox.floats if writer else memoryview(bytearray(256)).cast("d")
        self._began_at = self.ending_at = monotonic()  # from the second on, the next step is likely to end the period
        self._calls_s = self._wait_s = self._own_commands_s = self._own_frames_s = 0.0
        self._seen = self._floats[mailbox.TOTALS].tolist()
        self._queries_seen_s = self._floats[mailbox.QUERIES_S]
        self.queries_s = 0.0  # charged on this node between the last two reductions
        self._queries_sum_s = self._batches_s = 0.0
        self._noted_queries_s: float | None = None  # of the period that has ended, from the reduction after its last
        self._notes: list[float] | None = None

    @property
    def batch_s(self) -> float:
        """What the next batch of commands is likely to cost, whatever its size."""
        return self.collective_s + self.aftermath.agreed_s * self.aftermath.expected

    def time_call(self, seconds: float) -> None:
        """Count a call that every step makes."""
        self._calls_s += seconds if seconds < _CALL_S_MAX else _CALL_S_MAX

    def count_regrid(self, ended: bool) -> None:
        """A solver shows the layout of a period's last step only after the ballot that has `ended` it."""
        if self._notes and ended:
            self._notes[_REGRIDS] -= 1
        else:
            self._regrids += 1

    def cast(self, now: float) -> tuple[float, ...]:
        """Votes, to be combined by minimum."""
        if self.commands_s or self.frames_s:
            self._own_commands_s += self.commands_s
            self._own_frames_s += self.frames_s
            if self._floats[mailbox.CROWDING]:
                self._floats[mailbox.RANKS_COMMANDS_S] += self.commands_s
                self._floats[mailbox.RANKS_FRAMES_S] += self.frames_s
            self.commands_s = self.frames_s = 0.0
        votes = (self._began_at - now, self._wait_s, self.aftermath.own_s)
        if self._notes is None:
            return votes + _BLANK
        return (*votes, self._floats[mailbox.BUDGET] or float("inf"), *self._notes)

    def count_queries(self, greatest_s: float) -> None:
        """At every reduction: each step waits for the node that was busiest in it, which may be another each time."""
        self._queries_sum_s += greatest_s
        if self._noted_queries_s is None:
            self._noted_queries_s, self._queries_sum_s = self._queries_sum_s, 0.0
        total_s = self._floats[mailbox.QUERIES_S]
        self.queries_s, self._queries_seen_s = total_s - self._queries_seen_s, total_s

    def count(self, votes: list[float], now: float, wait_s: float, spans_s: float) -> bool:
        """True if a period ends. `spans_s` is how long the steps since these votes were cast usually take."""
        self._wait_s, self.collective_s, self.aftermath.agreed_s = wait_s, votes[_WAIT], votes[_AFTERMATH]
        if self._notes is not None:
            self._settle(votes)
        self.budget.age_s = age_s = spans_s - votes[_AGE]
        if ends := (age_s >= self.budget.length_s and self.steps > 0) or not self.budget.period_s:
            self._end_period(now, age_s / max(self.steps, 1))
        return ends

    def _end_period(self, now: float, step_s: float) -> None:
        floats, budget = self._floats, self.budget
        totals = floats[mailbox.TOTALS].tolist()
        _, bulk_s, reports_s, upkeep_s, entries_s, commands_s, frames_s = map(operator.sub, totals, self._seen)
        crowding, cores = floats[mailbox.CROWDING] or 1.0, floats[mailbox.CORES] or 1.0
        price, frames = budget.queries.price.value, budget.frames.unsettled[-1]
        self._unframed_s += max(self._own_frames_s, frames_s / cores) + reports_s * price
        if frames:
            self._frame.take(self._unframed_s / frames)
            self._unframed_s = 0.0
        self._notes = [
            (self._began_at - now) * self._first,  # one rank's periods add up to the clock; the longest would not
            -self.steps,
            -self._regrids,
            -(floats[mailbox.WATCHED_UNTIL] > now) - (floats[mailbox.RATIONED_UNTIL] > self._began_at),
            -(floats[mailbox.GUESS] or _GUESS_LEAST),
            -self._upkeep.take(self._calls_s * crowding + upkeep_s * price),
            -max(self._own_commands_s, commands_s / cores) - entries_s * price,
            -self._frame.value * frames,
            -bulk_s,
        ]
        self._batches_s = self.collectives * self.collective_s + self.aftermath.batches * self.aftermath.agreed_s
        self.collectives = self.aftermath.batches = 0
        self._seen, self._began_at, self.steps, self._regrids = totals, now, 0, 0
        self._calls_s = self._own_commands_s = self._own_frames_s = 0.0
        self._noted_queries_s = None
        budget.next_period()
        self.ending_at = now + budget.length_s - step_s
        self.short_period = step_s >= budget.length_s or not budget.period_s
        if writer := self._writer:
            writer.floats[control.QUERIES_REST_UNTIL] = now + budget.period_s * budget.queries.price.resting
            writer.floats[control.BULK_REST_UNTIL] = now + 2 * budget.period_s * budget.bulk.price.resting

    def _settle(self, votes: list[float]) -> None:
        budget = self.budget
        if votes[_BUDGET] < float("inf"):
            budget.budget = votes[_BUDGET]
        budget.settle(Period(*[-vote for vote in votes[_NOTES:]], self._noted_queries_s), self._batches_s)  # type: ignore[call-arg]
        self._notes = None
        if writer := self._writer:
            floats = writer.floats
            for account, at, seen_s in zip((budget.queries, budget.bulk), control.ALLOWANCES, self._seen, strict=False):
                price = account.price.value
                floats[at + control.LIMIT_S] = seen_s + account.credit_s / price
                floats[at + control.RATE] = account.income / price
                floats[at + control.FULL_S] = account.full_s / price
                floats[at + control.PRICE] = price
            floats[control.COUNTED_AT], floats[control.STEP_S] = self._began_at, budget.step_s
            floats[control.OVERHEAD], floats[control.PERIOD_S] = budget.overhead, budget.period_s
            for at, share in enumerate(budget.shares, control.SHARES):
                floats[at] = share
