"""How much a gateway may have on its way to the agents at once, whatever the budget.

With more, a modest query would wait behind the rest at a node or on a link, and frames would expire before they were
read. So queries wait in the gateway instead, where they can't go stale. `Ledger`'s rule shares the window between
users. It turns over so quickly that a user's connections need only take turns.

Others still wait behind whatever a user has in flight. So while they are asking, a user who keeps the agents busy gets
a smaller window.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Hashable
from statistics import median

from livesteer.budget.fading import Fading
from livesteer.budget.ledger import Ledger
from livesteer.budget.lines import BACKLOG, PATIENCE_S_MAX

# One user may have this much work in flight, and these bytes, or what the links have lately carried in so long.
_WORK_S = 0.03
_BYTES_MIN, _BYTES_AHEAD_S = 2 << 20, 0.05
_RATE_S, _BLOCKED_S = 0.25, 0.1
# Beyond so many seconds of work a second, a user's window shrinks steeply, down to this part of it.
_BUSY, _PART_MIN = 0.25, 1 / 64
_COMPANY_S = 2.0  # Another user counts as asking for this long after a query.
_SHARE_MAX = 0.5  # One slow query leaves room for its user's others.
_STEP_S_MIN = 0.1  # No reply is stale sooner.
_FALL = 0.7
_FRESH_STEPS = 1.5  # Answers that take longer than so many ordinary steps risk being stale.
_WAY_S = 0.02  # News of a boundary takes about so long to reach a client by way of the gateway.
_LONG_STEPS = 3  # A step that takes longer than so many is a hold-up.
_TRIAL_STEPS = 12  # A backlog is watched for so long before it counts as an overload.


class Window:
    """A query takes a share of the window, for its work or for its bytes, whichever is greater."""

    def __init__(self) -> None:
        self.shares = Ledger(2.0)
        self.gap_s = 0.0  # Queries gather for so long before they leave, so there is room for those too.
        self._landed_bytes = Fading(_RATE_S)
        self._landed_at = 0.0
        self._works: dict[Hashable, Fading] = {}  # of the users who are asking, the latest last

    def take(self, user: Hashable, person: Hashable, work_s: float, size: float, now: float) -> float:
        """Returns the share, for `free`. One `person` may be several users of the window."""
        share = work_s / _WORK_S
        if size > share * _BYTES_MIN:
            share = max(share, size / max(self._landed_bytes.per_s(now) * _BYTES_AHEAD_S, _BYTES_MIN))
        share = min(share / self._part(person, work_s, now) / (1 + self.gap_s / _BYTES_AHEAD_S), _SHARE_MAX)
        self.shares.add(user, None, share)
        return share

    def free(self, user: Hashable, share: float) -> None:
        self.shares.add(user, None, -share)

    def is_blocked(self, now: float) -> bool:
        """Whether it is full and nothing lands, as in a failover. That is no overload."""
        return self.shares.total >= _SHARE_MAX and now > self._landed_at + _BLOCKED_S

    def note_landed(self, size: int, now: float) -> None:
        self._landed_bytes.add(size, now)
        self._landed_at = now

    def _part(self, person: Hashable, work_s: float, now: float) -> float:
        works = self._works
        works[person] = work = works.pop(person) if person in works else Fading(_RATE_S)
        work.add(work_s, now)
        while now > works[oldest := next(iter(works))].added_at + _COMPANY_S:
            del works[oldest]
        if len(works) == 1 or (busy := work.per_s(now)) <= _BUSY:
            return 1.0
        return max((_BUSY / busy) ** 6, _PART_MIN)


class BoundaryWindow(Window):
    """The ranks' answers come all at once. One user may await as many bytes as the links can carry in a step."""

    def __init__(self) -> None:
        super().__init__()
        self._bytes_per_s = 0.0
        self._limit = math.inf
        self._step_s = _STEP_S_MIN
        self._burst_at = self._received_at = 0.0
        self._burst_bytes = 0
        self._steps_s: deque[float] = deque(maxlen=_TRIAL_STEPS)
        self._boundaries: deque[tuple[float, tuple[int, int]]] = deque(maxlen=256)
        self._grace_s = math.inf
        self._old = (0, 0)  # Boundaries before this one have been superseded for too long.
        self._share = 0.0  # of a query, on average
        self._full_at = self.shed_at = -math.inf
        self._backlogs: deque[tuple[float, int]] = deque()  # of the trial so far, with their times

    def follow(self, now: float, step_s: float, boundary: tuple[int, int], stride: int = 1) -> None:
        """Call it when a boundary's answers begin to come, with its attempt and ordinal. They are `stride` apart."""
        self._boundaries.append((now, boundary))
        # A small burst shows only the way's length, and one slow burst may have met a fault.
        if self._burst_bytes >= _BYTES_MIN:
            bytes_per_s = self._burst_bytes / max(self._received_at - self._burst_at, 1e-3)
            self._bytes_per_s = max(bytes_per_s, _FALL * self._bytes_per_s)
        self._steps_s.append(now - self._burst_at)
        self._burst_at = now
        self._burst_bytes = 0
        self._step_s = max(stride * step_s, _STEP_S_MIN)
        # No boundary is heard of in a rest, so the clock alone then says when the answers of this one turn stale.
        grace_s = median(self._steps_s) if stride == 1 else max(_FRESH_STEPS * step_s, step_s + _STEP_S_MIN)
        self._grace_s = max(grace_s, _STEP_S_MIN) - _WAY_S
        if self._bytes_per_s:  # A pause raises the mean step, and yet the steps after it are as short as ever.
            fresh_s = max(min(min(stride, 2) * step_s, _FRESH_STEPS * median(self._steps_s)), _STEP_S_MIN)
            self._limit = max(self._bytes_per_s * fresh_s, 2 * _BYTES_MIN)

    def take(self, user: Hashable, person: Hashable, work_s: float, size: float, now: float) -> float:
        share = min(size / self._limit, _SHARE_MAX)
        self._share += (share - self._share) / 64
        self.shares.add(user, None, share)
        return share

    def is_blocked(self, now: float) -> bool:
        return super().is_blocked(now - self._step_s)

    def is_worth_asking_again(self, boundary: tuple[int, int], now: float) -> bool:
        """Whether its answers would reach a client over a step and 100 ms behind, and there is no overload."""
        while self._boundaries and now > self._boundaries[0][0] + self._grace_s:
            self._old = self._boundaries.popleft()[1]
        return boundary < self._old and now > self.shed_at + PATIENCE_S_MAX

    def may_catch_up(self, now: float, backlog: int) -> bool:
        """Whether those that wait for this window may be only what a long step or a fault has left. Call it often.

        They are an overload once they have grown by more than a long step could leave, or in both halves of a trial.
        An overload that has lately cost requests gets no new trial.
        """
        backlogs, long_s = self._backlogs, _LONG_STEPS * self._step_s
        if self.shares.total >= 1:
            self._full_at = now
        if backlog <= BACKLOG or super().is_blocked(now - long_s):
            backlogs.clear()
        backlogs.append((now, backlog))
        trial_s = min(_TRIAL_STEPS * self._step_s, max(PATIENCE_S_MAX, long_s))
        while len(backlogs) > 1 and backlogs[1][0] <= now - trial_s:
            backlogs.popleft()
        (began_at, first), (_, middle) = backlogs[0], backlogs[len(backlogs) // 2]
        if now > self._full_at + long_s or now < self.shed_at + trial_s:
            return False
        if (backlog - first) * self._share > _LONG_STEPS + 1:
            return False
        return now < began_at + trial_s or not first < middle < backlog

    def note_received(self, size: int, now: float) -> None:
        """Any answers from the ranks show the links' rate, even if a fault keeps their queries from landing."""
        self._burst_bytes += size
        self._received_at = now
