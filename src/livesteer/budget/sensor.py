"""Measures the time that steering takes from one rank, and from the ranks' votes, what that adds to the step.

Steering takes a rank's time in two ways. The rank spends some in the library's calls, computing or blocked, which is
timed from entry to exit, less the waits in collectives. And it waits for its core while the agent, or another rank's
library call, has it. That part is the CPU time that steering has used on the core, but over a period it is never more
than the kernel's count of how long the rank has waited for the core. So neither another rank's solver nor unrelated
load is counted, and nor is an agent that works while the solver sleeps.

A step ends when its slowest rank does. So at each ballot the ranks vote how long they were busy, and how long they
would have been without steering. The difference of the two maxima is what steering added, if ranks wait for each other
only in that reduction. But a late rank also holds up its neighbours, so a part of the greatest time that was taken from
any rank counts whatever its slack.

Once a period they also vote what the time went on, which only divides that total.
"""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from livesteer.budget import clock, cores
from livesteer.budget.controller import RECENT_S
from livesteer.budget.cores import AGENT, ELSEWHERE, QUERIES, RANKS, REPORTS
from livesteer.budget.reading import Reading, Signals, Spent

# The kinds of a rank's own work, as they are placed in `Spent`.
UPKEEP, COMMANDS, FRAMES, COPIES, ANSWERS = _OWN_KINDS = range(5)
NEIGHBOURS = 8  # that a late rank holds up; the slowest rank is among them by chance
# Short calls are timed by the wall clock alone. One that seems to take longer than this has lost its core.
QUICK_S_MAX = 3e-4
_BALLOT_S_MAX = 1e-3  # the same for a boundary's, which may settle the accounts
_BALLOT_S_USUAL = 5e-5


class Sensor:
    """A call with work is timed from `begin` to `end`. A quick one is given to `add_quick`."""

    WIDTH = 7 + len(Spent._fields) + len(Signals._fields)  # of a period's votes

    __slots__ = (
        *("_agent_s", "_aside_until", "_ballots", "_began", "_blocked_s", "_commanded_s", "_core", "_cpu_s"),
        *("_delay_s", "_drift_s", "_elsewhere_s", "_felt", "_first", "_mates_s", "_neighbourly", "_period_s"),
        *("_period_seen", "_queued_s", "_quick_s", "_recent", "_row", "_seen", "_slack_s", "_spent_s", "_stopped"),
        *("_upkeep_s", "_waits", "cast_at", "copy_s", "elapsed_s", "fetch_s", "frame_s", "left_at", "most_s"),
        *("steps", "table", "_busy_s"),
    )

    def __init__(self, rank: int, size: int) -> None:
        self.table: Any = memoryview(bytearray(cores.BYTES)).cast("d")  # private, until the rank has a board
        self._first = float(rank == 0)
        self._neighbourly = min(NEIGHBOURS / size, 1.0)
        self._stopped: tuple[float, tuple[float, ...]] | None = None  # when, and the table's words then

        # The call that is being timed: its start, and its waits in collectives, each by `held_s` and `cpu_s`.
        self._began = (0.0, 0.0)
        self._waits = (0.0, 0.0)
        self._aside_until = 0.0

        # This rank's, since its last ballot.
        self._quick_s = 0.0
        self.cast_at = self.left_at = clock.now_s()  # when it entered that ballot's reduction, and left it
        self._busy_s = 0.0  # before it entered that
        self._cpu_s = 0.0
        self._blocked_s = 0.0
        self._core = clock.core()
        self._row = cores.row_of(self._core)
        self._seen: tuple[float, ...] = self._look()  # as `_look` gave it at that ballot

        # This rank's, in this period.
        self._period_s = 0.0
        self._period_seen = [0.0] * 3  # the agent's totals by what they were for, as it began
        self._queued_s = 0.0  # the kernel's count, as it began
        self._felt = 1.0  # the part of others' work on its core for which it had to wait, in the last period
        self._spent_s = [0.0] * len(_OWN_KINDS)
        self._upkeep_s = 0.0  # in quick calls
        self._mates_s = 0.0  # that other ranks' calls have used of its core
        self._agent_s = 0.0  # that the agent has
        self._elsewhere_s = 0.0
        self._slack_s = 0.0  # that it has waited in the solver's reductions
        self._commanded_s = 0.0  # in commands, with their waits for other ranks
        self._drift_s = 0.0  # in other waits that the solver alone would not have had
        self._recent = (0.0, 0.0)  # time passed and such waits, both fading
        self.frame_s = 0.0
        self.copy_s = 0.0
        self.fetch_s = 0.0

        # The same on all ranks, in this period.
        self.steps = 0
        self._ballots = 0
        self.elapsed_s = 0.0
        self._delay_s = 0.0  # that steering would have added if ranks waited for each other only in ballots
        self.most_s = 0.0  # the sum, over ballots, of the most that was taken from any rank

    @property
    def slack_s(self) -> float:
        """This rank's mean wait in the period's ballots."""
        return self._slack_s / (self._ballots or 1)

    def add_quick(self, began: float) -> None:
        spent_s = clock.now_s() - (began if began > self._aside_until else self._aside_until)
        self._quick_s += spent_s if spent_s < _BALLOT_S_MAX else _BALLOT_S_USUAL

    def begin(self) -> None:
        self._began = clock.held_s(), clock.cpu_s()
        self._waits = 0.0, 0.0

    def peek(self) -> tuple[float, float]:
        """The time since `begin`, by `held_s` and `cpu_s`."""
        return clock.held_s() - self._began[0], clock.cpu_s() - self._began[1]

    def end(self, kind: int) -> float:
        """Returns the rank's own time since `begin`, and begins again."""
        (began_s, began_cpu_s), (waited_s, spun_s) = self._began, self._waits
        self.begin()
        held_s, cpu_s = self._began[0] - began_s, self._began[1] - began_cpu_s
        if kind == COMMANDS:
            self._commanded_s += held_s
        else:
            self._drift_s += waited_s
        return self.add(kind, max(cpu_s - spun_s, 0.0), held_s - waited_s)

    @contextmanager
    def aside(self, kind: int) -> Iterator[None]:
        """Time some work by itself, and leave it out of any call that it is in."""
        (began_s, began_cpu_s), waits = self._began, self._waits
        self.begin()
        from_s, from_cpu_s = self._began
        try:
            yield
        finally:
            self.end(kind)
            self._began = began_s + self._began[0] - from_s, began_cpu_s + self._began[1] - from_cpu_s
            self._waits = waits
            self._aside_until = clock.now_s()

    def add(self, kind: int, cpu_s: float, held_s: float = 0.0) -> float:
        blocked_s = max(held_s - cpu_s, 0.0)
        self._spent_s[kind] += cpu_s + blocked_s
        self._cpu_s += cpu_s
        self._blocked_s += blocked_s
        self.table[self._row + RANKS] += cpu_s
        return cpu_s + blocked_s

    def add_effects(self, held_s: float, cpu_s: float) -> None:
        """For the solver's response to commands, in which its collectives can't be told from its work."""
        self._commanded_s += held_s
        self.add(COMMANDS, cpu_s)

    def note_wait(self, held_s: float, cpu_s: float) -> None:
        """For a collective. MPI spins while it waits."""
        self._waits = self._waits[0] + held_s, self._waits[1] + cpu_s

    def note_frame(self, frame_s: float, afresh: bool = False) -> None:
        """What a fresh frame takes. One slow frame says little."""
        usual_s = self.frame_s
        self.frame_s = frame_s if afresh or not usual_s else usual_s + (min(frame_s, 3 * usual_s) - usual_s) / 6

    def note_fetch(self, fetch_s: float) -> None:
        """What it has taken to get at the solver's arrays for one boundary's answers."""
        self.fetch_s += (min(fetch_s, 3 * self.fetch_s + QUICK_S_MAX) - self.fetch_s) / 2

    def stop(self) -> None:
        if not self._stopped:
            self._stopped = clock.now_s(), self._look()

    def start(self) -> None:
        """Go on as if no time had passed since `stop`, and steering had done nothing."""
        if self._stopped:
            (stopped_at, then), self._stopped = self._stopped, None
            stopped_s = clock.now_s() - stopped_at
            self.cast_at += stopped_s
            self.left_at += stopped_s
            self._seen = tuple([seen + now - it for seen, now, it in zip(self._seen, self._look(), then, strict=True)])

    def cast(self, now: float) -> tuple[float, float, float]:
        """As a rank enters a ballot: the time since the last, its busy time in that, and what steering took of it."""
        self.table[self._row + RANKS] += self._quick_s
        self._upkeep_s += self._quick_s
        taken_s = own_s = self._quick_s + self._cpu_s + self._blocked_s
        self._quick_s = self._cpu_s = self._blocked_s = 0.0
        ranks_before_s, agent_before_s, elsewhere_before_s = self._seen
        ranks_s, agent_s, elsewhere_s = self._seen = self._look()
        # Other ranks may have worked while this one was blocked. A total goes back if the board is a new one.
        if (mates_s := ranks_s - ranks_before_s - own_s) > 0.0:
            self._mates_s += mates_s
            taken_s += self._felt * mates_s
        if agent_s > agent_before_s:
            self._agent_s += agent_s - agent_before_s
            taken_s += self._felt * (agent_s - agent_before_s)
        if elsewhere_s > elsewhere_before_s:
            self._elsewhere_s += elsewhere_s - elsewhere_before_s
            taken_s += elsewhere_s - elsewhere_before_s
        if (core := clock.core()) != self._core:
            self._core = core
            self._row = cores.row_of(core)
            self._seen = self._look()
        since_s = now - self.cast_at
        self.cast_at = now
        self._period_s += since_s
        self._busy_s = now - self.left_at
        return since_s * self._first, self._busy_s, taken_s  # one rank's times add up to the clock

    def count(self, since_s: float, busy_s: float, unsteered_s: float, taken_s: float) -> None:
        """After a ballot, with the greatest of each that any rank has voted."""
        self._ballots += 1
        self.elapsed_s += since_s
        self._delay_s += busy_s - unsteered_s
        self.most_s += taken_s
        ranks_s, agent_s, elsewhere_s = self._seen
        if (used_s := self.table[self._row + AGENT] - agent_s) > 0.0:  # free, while the slowest rank was still at work
            self._seen = ranks_s, agent_s + min(used_s, max(busy_s - self._busy_s, 0.0)), elsewhere_s
        if self.left_at > self.cast_at:
            self._slack_s += self.left_at - self.cast_at

    def cast_period(self, signals: Signals, sharers: float) -> list[float]:
        """Votes, to be combined by minimum. `sharers` is how many ranks take turns on a core."""
        self._spent_s[UPKEEP] += self._upkeep_s
        ballot_s = self._spent_s[UPKEEP] / (self._ballots + 1)
        spent_s = self._take_kinds(sharers)
        kept = RECENT_S / (RECENT_S + self._period_s)
        self._recent = kept * self._recent[0] + self._period_s, kept * self._recent[1] + self._drift_s
        least = [self._commanded_s, self._recent[1] / (self._recent[0] or math.inf), sharers * ballot_s]
        most = [sharers * self.frame_s, sharers * self.copy_s, self.fetch_s, self._drift_s, *spent_s, *signals]
        self._period_s = self._slack_s = self._commanded_s = self._drift_s = 0.0
        return least + [-float(it) for it in most]

    def count_period(self, votes: Sequence[float], in_step: bool) -> Reading:
        """`in_step` says that the ballots were in the solver's own reductions, so that they show its ranks' slack."""
        commanded_s, drift, ballot_s = votes[:3]
        frame_s, copy_s, fetch_s, drift_s_max, *most = [-it for it in votes[3:]]
        kinds_s, signals = most[: len(Spent._fields)], Signals._make(map(bool, most[len(Spent._fields) :]))
        unslackened = self._neighbourly if in_step else 1.0
        added_s = unslackened * self.most_s + (1 - unslackened) * self._delay_s
        spent_s = [added_s * it / (sum(kinds_s) or math.inf) for it in kinds_s]
        # Where ranks must meet, the run loses the time of the one that is held for least.
        spent_s[COMMANDS] = max(spent_s[COMMANDS], commanded_s)
        spent_s[UPKEEP] += min(drift * self.elapsed_s, drift_s_max)
        spent = Spent._make(spent_s)
        times = ballot_s, frame_s, copy_s, fetch_s, drift, drift_s_max
        reading = Reading(self.elapsed_s, self.steps, self._ballots, spent, signals, *times, in_step=in_step)
        self.steps = self._ballots = 0
        self.elapsed_s = self._delay_s = self.most_s = 0.0
        return reading

    def _look(self) -> tuple[float, ...]:
        table = self.table
        return table[self._row + RANKS], table[self._row + AGENT], table[ELSEWHERE]

    def _take_kinds(self, sharers: float) -> list[float]:
        """What has been taken from this rank in the period. Other ranks' calls are taken to be like its own."""
        own_s, felt = self._spent_s, self._felt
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
        self._spent_s = [0.0] * len(_OWN_KINDS)
        self._upkeep_s = self._mates_s = self._agent_s = self._elsewhere_s = 0.0
        return [crowding * it for it in own_s] + [scale * it for it in parts_s]
