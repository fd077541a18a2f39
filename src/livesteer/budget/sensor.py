"""Measures the time that steering takes from one rank, and from the ranks' votes, what that adds to the step.

Steering takes a rank's time in two ways. The rank spends some in the library's calls, computing or blocked, which is
timed from entry to exit, less the waits in collectives. Only the solver's own code and devices can block, so any other
time in which the rank stands still, as when it is stopped, is not steering's.

And it waits for its core while the agent, or another rank's library call, has it.
That part is the CPU time that steering has used on the core, but over a period it is never more
than the kernel's count of how long the rank has waited for the core. So neither another rank's solver nor unrelated
load is counted, and nor is an agent that works while the solver sleeps.

CPU time is scaled by the core's *slowness*, which slowness.py finds.

Ranks leave the solver's reduction together, so a meeting that follows it loses what the first to come has waited. Only
the solver's own work before that meeting comes off.

A step ends when its slowest rank does, and halo exchanges pass a rank's delay on to its neighbours. So the step loses
the longest calls of any rank, and then the most that an agent has taken from any. Only the time for which a rank still
waits in the reduction comes off its agent's, and only that for which its whole node does comes off its calls'. With no
reduction there is no such wait. The most that was taken from any rank then counts, unless that rank is ahead of the
last by several times as much.

Where machines are noisy, the last node is often one that has stalled, in a call as likely as anywhere. So on a node
that usually waits long, the calls or the agent's work count beyond their usual time only as far as they have made their
own rank the last.

With no reduction, a rank that waits for the others loses its lead, which would have covered its slow steps later on.
The run has lost as much as the rank that has been held for least, in all. So what a rank has been held beyond that is
carried into the next periods, and counts once the others have been held as long.

Once a period they also vote what the time went on, which only divides that total (causes.py).
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, islice
from operator import neg
from types import SimpleNamespace
from typing import Any

from msgspec import Struct
from msgspec.structs import astuple

from livesteer._native import Sums, without_traps
from livesteer.budget import clock, cores
from livesteer.budget.causes import Causes
from livesteer.budget.controller import RECENT_S
from livesteer.budget.cores import AGENT, ELSEWHERE, QUERIES, RANKS, REPORTS
from livesteer.budget.reading import Reading, Signals, Spent
from livesteer.budget.slowness import Slowness

# The kinds of a rank's own work, as they are placed in `Spent`.
UPKEEP, COMMANDS, FRAMES, COPIES, ANSWERS, ORDERS = _OWN_KINDS = range(6)
# Short calls are timed by the wall clock alone. One that seems to take longer than this has lost its core.
QUICK_S_MAX = 3e-4
EXPENSIVE_FETCH_S = 0.02  # A longer one is not learned bit by bit.
_LAST_IN_TURNS = 2.0  # Ranks that are last in turn may wait so many times as long in all as any one of them does.
# A solver's own exchanges would hold a rank that got further ahead than this, and no lead is kept for ever.
_LEAD_S_MAX, _LEAD_STEPS_MAX = 1.0, 16
_LEAD_KEPT_S, _LEAD_KEPT_STEPS = 60.0, 1000
_STOP_S_MIN, _STOP_STEPS_MIN = 0.5, 8  # A period that takes so much more than twice its usual time has had a stop.
_USUAL_PERIODS = 5
_FREE_STEPS = 3  # A rank that has got so far ahead is not being held by its neighbours.
# A period uses up at most so much of a lead, or this part of its steps. A rank that falls further behind was stopped.
_USED_S_MAX, _USED_STEPS_MAX, _USED_PART_MAX = 0.2, 2, 0.1
_DRIFT_OVER_S, _DRIFT_OVER_PERIODS = 20.0, 8  # Ballots lose time in bursts, so they are charged its mean over so long.
_SHARED_MEETINGS = 2  # A batch needs so many whatever its length. Any more are its handlers' own, and are billed.


class _Least(Struct, gc=False):
    """A period's votes of which the least counts."""

    # How long the rank has been held, as each cause is added, with what it may use of its lead.
    by_drift_s: float
    with_timing_s: float
    with_monitors_s: float
    lost_s: float
    usable_s: float
    # These are as in `Reading`, and in the sensor.
    drift: float
    ballot_s: float
    commanded_s: float


class _Most(Struct, gc=False):
    """Those of which the greatest counts."""

    frame_s: float
    copy_s: float
    fetch_s: float
    drift_s: float
    commanded_s: float
    slack_s: float


class _Meetings(Struct, gc=False):
    """A period's collectives, apart from ballots."""

    count: float = 0.0
    waited_s: float = 0.0
    batches: float = 0.0  # So many were the first after a ballot,
    before_s: float = 0.0  # and the solver had worked for so long in all since those.


_LEAST, _MOST, _MEETINGS = [len(it.__struct_fields__) for it in (_Least, _Most, _Meetings)]


class Sensor(Sums):
    """A call with work is timed from `begin` to `end`. A quick one is given to `add_quick`.

    Those, and its part in each ballot, are in native/sums.c.
    """

    WIDTH = _LEAST + _MOST + _MEETINGS + len(Signals._fields) + Causes.WIDTH  # of a period's votes

    __slots__ = (
        *("_held_s", "_ordered_s", "_period_seen", "_queued_s", "_recent", "_stopped", "_timed_s"),
        *("_drift_lost", "_effects_s", "_fetched_s", "_paces_s", "_longest_s", "_was_commanded"),
        *("_met", "_met_after", "_slowness"),
        *("_cast_steps", "copy_s", "fetch_s", "frame_s", "_step_s", "_step_slack_s"),
        *("_causes", "_copied_s", "_glanced", "receipted_s"),
    )

    # The call that is being timed: its start, and its waits in collectives, each by `held_s` and `cpu_s`.
    _began_s: float
    _began_cpu_s: float
    _waited_s: float
    _spun_s: float
    _asleep_s: float
    # This rank's, in this period.
    _period_s: float
    _upkeep_s: float  # in quick calls
    _mates_s: float  # that other ranks' calls have used of its core
    _agent_s: float  # that the agent has
    _elsewhere_s: float
    slowness: float  # the seconds that its core has lately needed for a second of the job's CPU time
    _slack_s: float  # that it has waited in the solver's reductions
    _commanded_s: float  # in commands, with their waits for other ranks
    _drift_s: float  # in other waits that the solver alone would not have had
    # The same on all ranks, in this period.
    _ballots: int
    elapsed_s: float
    _delay_s: float  # that steering has added, if every step had a ballot in its reduction
    most_s: float  # the sum, over ballots, of the most that was taken from any rank

    def __init__(self, rank: int) -> None:
        self.table = memoryview(bytearray(cores.BYTES)).cast("d")  # private, until the rank has a board
        # Its `solver_s` is the wall time in the solver's functions and handlers, or infinite if any call may block.
        self.solver: Any = SimpleNamespace(solver_s=0.0)
        self._clocks = vars(clock)
        self._first = float(rank == 0)
        self._stopped: tuple[float, tuple[float, ...]] | None = None  # when, and the table's words then
        self.cast_at = self.left_at = clock.now_s()  # when it entered its last ballot's reduction, and left it
        self.busy_from = self.left_at  # when its node did
        self._core = clock.core()
        self._period_seen = [0.0] * (REPORTS + 1 - QUERIES)  # the agent's totals by purpose, as the period began
        self._queued_s = 0.0  # the kernel's count, as it began
        self._felt = 1.0  # the part of others' work on its core for which it had to wait, in the last period
        self.slowness = 1.0
        self._slowness = Slowness()
        self._causes = Causes()
        self._met = _Meetings()  # in this period
        self._met_after = -math.inf  # the `left_at` of the last ballot that one has followed
        self._spent_s: Any = memoryview(bytearray(8 * len(_OWN_KINDS))).cast("d")
        self._recent = (0.0, 0.0)  # time passed and `_drift_s`, both fading
        self._ordered_s = 0.0  # that this rank has waited for others in this period, for the sake of monitors
        self._timed_s = 0.0  # and to compare model times
        self._effects_s = 0.0  # that the solver has spent on commands' effects in this period
        self._held_s = 0.0  # that it has been held for, beyond what the run has been found to lose
        self._longest_s = 0.0  # that it has lately been held for in one period
        self._paces_s = [math.inf] * _USUAL_PERIODS  # the last periods' mean steps, unless they had an `agree`
        self._was_commanded = False  # in the last
        self._drift_lost = 0.0  # the share of its time that the run has lately lost in waits for ballots
        self.frame_s = 0.0
        self.copy_s, self._copied_s = 0.0, math.inf
        self.fetch_s = self._fetched_s = 0.0
        self.asked_s = 0.0  # of its answers' time in this period grows with the number of questions
        self.receipted_s = 0.0  # The same for its commands' time, and their number.
        self.voting_s = 0.0  # of its upkeep in this period has gone on ballots
        self.steps = 0
        self._cast_steps = 0  # `steps` when this rank last voted on a period, which may be a ballot's span before 0
        self._glanced = 0, 0.0  # this period's steps, and this rank's work in them, at the last `take_work_s`
        self._step_s = self._step_slack_s = 0.0  # this rank's means, in the last period

    @property
    def slack_s(self) -> float:
        """This rank's mean wait in the period's ballots."""
        return self._slack_s / (self._ballots or 1)

    def work_s(self, waits_in_ballots: bool) -> float:
        """A step of the last period, less the waits for other ranks that the library can see."""
        return max(self._step_s - self._step_slack_s * waits_in_ballots, 0.0)

    def take_work_s(self) -> float:
        """The same for the steps since the last call, or since this period began."""
        steps, worked_s = self._glanced
        self._glanced = self.steps, self.elapsed_s - self._slack_s * self.steps / self._ballots
        return max(self._glanced[1] - worked_s, 0.0) / (self.steps - steps or 1)

    def wait_for_ballot(self, wait: Callable[[], object]) -> None:
        """Outside any timed call, but perhaps within a quick one."""
        began_s = clock.held_s()
        wait()
        self._drift_s += clock.held_s() - began_s
        self._aside_until = clock.now_s()

    @contextmanager
    def aside(self, kind: int) -> Iterator[None]:
        """Time some work by itself, and leave it out of any call that it is in."""
        outer = self._began_s, self._began_cpu_s, self._waited_s, self._spun_s
        self.begin()
        from_s, from_cpu_s = self._began_s, self._began_cpu_s
        try:
            yield
        finally:
            self.end(kind)
            began_s, began_cpu_s, self._waited_s, self._spun_s = outer
            self._began_s += began_s - from_s
            self._began_cpu_s += began_cpu_s - from_cpu_s

    def end_monitors(self) -> None:
        """As `end`. Longer ballots would not shorten these waits, so they are not taken for drift."""
        self._ordered_s += self._waited_s
        self._end_without_drift(ORDERS)

    def end_timing(self) -> float:
        """The same, where the ranks may have met only to see how far a schedule or a series has come."""
        self._timed_s += self._waited_s
        return self._end_without_drift(UPKEEP)

    def add_effects(self, held_s: float, cpu_s: float) -> float:
        """For the solver's response to commands, in which its collectives can't be told from its work."""
        self._commanded_s += held_s
        self._effects_s += held_s
        self.add(COMMANDS, cpu_s)
        return held_s

    def note_wait(self, held_s: float, cpu_s: float) -> None:
        """For a collective. MPI spins while it waits."""
        self._waited_s += held_s
        self._spun_s += cpu_s
        self._asleep_s += held_s - cpu_s
        met = self._met
        met.count += 1
        met.waited_s += held_s
        if self._met_after != self.left_at:
            self._met_after = self.left_at
            met.batches += 1
            met.before_s += max(self._aside_until - self.left_at - self.quick_s, 0.0)

    def worked_s(self) -> float:
        """A CPU clock for part of a timed call. It stands still while MPI spins."""
        return clock.cpu_s() - self._spun_s

    def note_fetch(self, fetch_s: float) -> None:
        """What getting at the solver's arrays has taken for one boundary's answers. A leap counts if it comes twice."""
        before_s, self._fetched_s = self._fetched_s, fetch_s
        self.fetch_s += (min(fetch_s, 3 * self.fetch_s + QUICK_S_MAX) - self.fetch_s) / 2
        if min(before_s, fetch_s) > EXPENSIVE_FETCH_S:
            self.fetch_s = max(self.fetch_s, min(before_s, fetch_s))

    def note_copy(self, spent_s: float, least_s: float) -> None:
        """What a lasting frame has taken. The lesser of the last two counts, since either may have met a stall."""
        before_s, self._copied_s = self._copied_s, spent_s
        self.copy_s = max(min(before_s, spent_s), least_s)

    def watch_over(self, calm_share: float) -> None:
        """Unless this share of the time is 0, the period that begins ends early if steering runs ahead of it."""
        self._calm_share = calm_share
        self._ahead_s = self._own_ahead_s = 0.0

    def forget_drift(self) -> None:
        """The waits for ballots that blocked say nothing about those that have a span."""
        self._recent = (0.0, 0.0)

    def forget_leads(self) -> None:
        """Ranks that start up wait for each other in turn, which says nothing about their steps."""
        self._held_s = self._longest_s = self._drift_lost = 0.0
        self._paces_s = [math.inf] * _USUAL_PERIODS

    def stop(self) -> None:
        if not self._stopped:
            self._stopped = clock.now_s(), self._look()

    def start(self) -> None:
        """Go on as if no time had passed since `stop`, and steering had done nothing."""
        if self._stopped:
            (stopped_at, then), self._stopped = self._stopped, None
            stopped_s = clock.now_s() - stopped_at
            self.cast_at += stopped_s
            self.busy_from += stopped_s
            ranks_s, agent_s, elsewhere_s = [now - it for now, it in zip(self._look(), then, strict=True)]
            self._seen_ranks_s += ranks_s
            self._seen_agent_s += agent_s
            self._seen_elsewhere_s += elsewhere_s

    def cast_period(self, signals: Signals, sharers: float) -> list[float]:
        """Votes, to be combined by minimum. `sharers` is how many ranks take turns on a core."""
        self._spent_s[UPKEEP] += self._upkeep_s
        ballot_s = self._spent_s[UPKEEP] / (self._ballots + 1)
        self._slowness.cast(self.table, self._core, sharers)
        parts, commanded_s = (
            self._causes.cast(self._take_parts(sharers), self._period_s, self.slowness),
            self._commanded_s,
        )
        self._excuse_a_stop()
        sharers *= self.slowness
        self._shares_python = clock.shares_python()
        kept = RECENT_S / (RECENT_S + self._period_s)
        self._recent = kept * self._recent[0] + self._period_s, kept * self._recent[1] + self._drift_s
        drift = self._recent[1] / (self._recent[0] or math.inf)
        least = _Least(*self._cast_held(), drift=drift, ballot_s=sharers * ballot_s, commanded_s=commanded_s)
        most = _Most(
            frame_s=sharers * self.frame_s,
            copy_s=sharers * self.copy_s,
            fetch_s=self.fetch_s,
            drift_s=self._drift_s,
            commanded_s=self._commanded_s,
            slack_s=self._slack_s,
        )
        met, self._met = self._met, _Meetings()
        if self.steps:
            self._step_s = (self._period_s - self._drift_s) / self.steps
            self._step_slack_s = self._slack_s / min(self._ballots + 1, self.steps)
        self._period_s = self._slack_s = self._commanded_s = self._ordered_s = self._timed_s = self._drift_s = 0.0
        return [*astuple(least), *map(neg, [*astuple(most), *astuple(met), *signals, *parts])]

    def count_period(self, votes: Sequence[float], in_step: bool, skipping: bool = False) -> Reading:
        """`in_step` says that the ballots were in the solver's own reductions.

        They then show its ranks' slack, unless they were `skipping` steps.
        """
        self.slowness = without_traps(self._slowness.count, (self.table, self._core))  # It compares NaNs.
        least, greatest = _Least(*votes[:_LEAST]), map(neg, votes[_LEAST:])
        most, met = _Most(*islice(greatest, _MOST)), _Meetings(*islice(greatest, _MEETINGS))
        signals = Signals._make(map(bool, islice(greatest, len(Signals._fields))))
        elapsed_s = self.elapsed_s
        self._paces_s = [*self._paces_s[1:], math.inf if in_step else elapsed_s / (self.steps or 1)]
        self._held_s = 0.0 if in_step else self._lead_kept_s(self._held_s - least.lost_s)
        added_s = self._delay_s if in_step and not skipping else self.most_s
        parts = self._causes.count(list(greatest), added_s, elapsed_s)
        spent_s = parts.divide(added_s)
        voting_s = spent_s[UPKEEP] * parts.voting / (parts.upkeep or math.inf)
        intake_s = spent_s[COMMANDS] * parts.intake / (parts.intake + parts.receipted or math.inf)
        spent_s[COMMANDS], met_s = _with_meetings(spent_s[COMMANDS], least, most, met, in_step)
        # Ranks that meet at every step anyway lose only what the last at a meeting goes on to wait in the reduction.
        turns = _LAST_IN_TURNS * max(self.steps / (self._ballots or 1), 1.0)
        lost_s_max = turns * most.slack_s if in_step else math.inf
        spent_s[ORDERS] += min(least.with_monitors_s - least.with_timing_s, lost_s_max)
        spent_s[UPKEEP] += min(least.with_timing_s - least.by_drift_s, lost_s_max)
        over_s = max(_DRIFT_OVER_S, _DRIFT_OVER_PERIODS * elapsed_s)
        self._drift_lost += ((0.0 if in_step else least.by_drift_s) - self._drift_lost * elapsed_s) / over_s
        spent_s[UPKEEP] += least.by_drift_s if in_step else self._drift_lost * elapsed_s
        reading = Reading(
            elapsed_s,
            self.steps,
            self._ballots,
            Spent._make([*spent_s, met_s, 0.0]),
            signals,
            ballot_s=least.ballot_s,
            frame_s=most.frame_s,
            copy_s=most.copy_s,
            fetch_s=most.fetch_s,
            drift=least.drift,
            drift_s_max=most.drift_s,
            marginal=parts.marginal,
            in_step=in_step,
            drift_lost=0.0 if in_step else self._drift_lost,
            voting_s=voting_s,
            intake_s=intake_s,
            ahead_s=self._ahead_s if self._calm_share else 0.0,
        )
        self._cast_steps -= self.steps
        self.steps = self._ballots = 0
        self._glanced = 0, 0.0
        self.elapsed_s = self._delay_s = self.most_s = 0.0
        return reading

    def _end_without_drift(self, kind: int) -> float:
        drift_s = self._drift_s
        spent_s = self.end(kind)
        self._drift_s = drift_s
        return spent_s

    def _excuse_a_stop(self) -> None:
        """Waits for a rank that stood still are not steering's, and leave no lead. Commands' work is still charged."""
        step_s = sorted(self._paces_s)[_USUAL_PERIODS // 2]
        steps, self._cast_steps = self.steps - self._cast_steps, self.steps
        if step_s < math.inf and self._period_s > 2 * steps * step_s + max(_STOP_S_MIN, _STOP_STEPS_MIN * step_s):
            self._held_s = self._drift_s = self._timed_s = self._ordered_s = 0.0
            self._commanded_s = self._effects_s
        self._effects_s = 0.0

    def _cast_held(self) -> tuple[float, float, float, float, float]:
        """How long this rank has been held, as each cause is added, and the most that a period can use of a lead."""
        drift_s, timing_s, monitors_s, all_s = accumulate(
            [self._drift_s, self._timed_s, self._ordered_s, self._commanded_s]
        )
        usable_s = max(_USED_S_MAX, max(_USED_STEPS_MAX, _USED_PART_MAX * self.steps) * self._step_s)
        lead_s = min(self._held_s, usable_s)
        self._held_s += all_s
        self._longest_s = max(self._longest_s, all_s)
        self._was_commanded = self._commanded_s > 0
        return lead_s + drift_s, lead_s + timing_s, lead_s + monitors_s, lead_s + all_s, usable_s

    def _lead_kept_s(self, lead_s: float) -> float:
        """Between meetings, halo exchanges may have taken a lead anyway. No clock shows that, so only some is kept."""
        over_s = max(_LEAD_KEPT_S, _LEAD_KEPT_STEPS * self._step_s)
        kept = over_s / (over_s + self.elapsed_s)
        self._longest_s *= kept
        most_s = max(_LEAD_S_MAX, _LEAD_STEPS_MAX * self._step_s)
        if self._was_commanded and self._longest_s < _FREE_STEPS * self._step_s:
            most_s = self._longest_s / 2
        return min(kept * lead_s, most_s)

    def _look(self) -> tuple[float, ...]:
        row = cores.row_of(self._core)
        return self.table[row + RANKS], self.table[row + AGENT], self.table[ELSEWHERE]

    def _take_parts(self, sharers: float) -> list[float]:
        """This rank's `Parts` in the period. Other ranks' calls are taken to be like its own."""
        own_s, felt = self._spent_s.tolist(), self._felt
        asked_s, receipted_s = min(self.asked_s, own_s[ANSWERS]), min(self.receipted_s, own_s[COMMANDS])
        within_s = (
            asked_s,
            own_s[ANSWERS] - asked_s,
            receipted_s,
            own_s[COMMANDS] - receipted_s,
            min(self.voting_s, own_s[UPKEEP]),
        )
        self.asked_s = self.receipted_s = self.voting_s = 0.0
        # A rank with little to do would otherwise pass off the others' frames or answers as its own upkeep.
        crowding = min(1 + felt * self._mates_s / (sum(own_s) or math.inf), sharers)
        agent_s = felt * self._agent_s + self._elsewhere_s
        before, self._period_seen = self._period_seen, self.table[QUERIES : REPORTS + 1].tolist()
        parts_s = [now - then if now > then else 0.0 for now, then in zip(self._period_seen, before, strict=True)]
        scale = agent_s / (sum(parts_s) or math.inf)

        self._felt = 1.0
        if (queued_s := clock.queued_s()) is not None:
            if 0.0 <= queued_s - self._queued_s < self._mates_s + self._agent_s:
                self._felt = (queued_s - self._queued_s) / (self._mates_s + self._agent_s)
            self._queued_s = queued_s
        for kind in _OWN_KINDS:
            self._spent_s[kind] = 0.0
        self._upkeep_s = self._mates_s = self._agent_s = self._elsewhere_s = 0.0
        return [crowding * it for it in own_s] + [scale * it for it in parts_s] + [crowding * it for it in within_s]


def _with_meetings(work_s: float, least: _Least, most: _Most, met: _Meetings, in_step: bool) -> tuple[float, float]:
    """The time of commands whose own work has added `work_s`, and that of the meetings which their batches share."""
    # Where ranks must meet, the run loses at least the time of the one that is held for least.
    met_s = max(least.lost_s - least.with_monitors_s - work_s, 0.0)
    if not in_step:
        met_s = min(met_s, least.usable_s)
        if least.commanded_s <= work_s + 2 * least.usable_s:
            return work_s, met_s
        # A rank was stopped, or handlers were slow on one after another.
        commands_s = max(work_s, min(least.commanded_s, met.count * work_s))
        return commands_s, max(met_s + work_s - commands_s, 0.0)
    # One rank's long commands have held the others only as far as some rank has waited.
    waits_s = max(met_s, min(most.commanded_s - max(met.before_s, work_s), met.waited_s))
    if met.waited_s > met.count * (work_s + 2 * least.usable_s):  # No handler or link explains it: a rank was stopped.
        waits_s = max(waits_s - met.waited_s, 0.0)
    met_s = min(waits_s, met.waited_s) * min(_SHARED_MEETINGS * met.batches / (met.count or math.inf), 1.0)
    return work_s + (waits_s - met_s), met_s
