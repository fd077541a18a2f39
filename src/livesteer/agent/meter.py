"""Charges the agent's CPU time to the ranks' budget, and reads what the ranks allow it."""

from __future__ import annotations

import threading
from time import monotonic, thread_time

from livesteer.agent.cores import Cores
from livesteer.frames import control, mailbox
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.reader import RankReader
from livesteer.model.budget import KINDS, PERIOD_S

# How much of an agent's time the step is taken to feel, until the ranks have measured it, when the agent has a core to
# itself. It still shares caches and memory with them.
SPARE_WEIGHT = 0.1
_PAUSE_S_MAX = 30.0
_REST_S_MAX = 0.05


class Meter:
    """The ranks put the greatest charge on any node into the ballot, and all agents see the credit that is left.

    An agent never holds a query back, since its frames would expire and its bursts would miss those of other nodes.
    It says how long the debt takes to pay, and the gateway waits that long before it sends more.
    """

    def __init__(self, box: Mailbox, shared: bool | None) -> None:
        self._floats, self._setting = box.floats, shared
        self.shared = False
        self.stalled = False  # the step is stuck, so there is nothing to slow down
        self._cores = Cores()
        self._lock = threading.Lock()  # bulk streams charge from threads
        self._thread = threading.local()

    def place(self, readers: list[RankReader]) -> None:
        cores = self._cores
        cores.survey(readers)
        self.shared = not cores.spare if self._setting is None else self._setting
        crowding = len(readers) / cores.of_ranks
        # Spread over n cores, its time costs 1/n at best, and all of it if the ranks wait for each other very often.
        self._floats[mailbox.GUESS] = cores.roved**-0.5
        self._floats[mailbox.CORES] = cores.of_ranks
        self._floats[mailbox.CROWDING] = crowding if crowding > 1 else 0
        self._thread.cpu_s = thread_time()

    def charge(self, total: int, least_s: float = 0.0) -> None:
        """Add this thread's CPU time since its last charge to one of the mailbox's totals."""
        before_s, self._thread.cpu_s = getattr(self._thread, "cpu_s", 0.0), thread_time()
        spent_s = self._thread.cpu_s - before_s
        if not self.stalled:
            with self._lock:
                self._floats[total] += max(spent_s, least_s) * self._weight
        self._cores.used(spent_s)

    def pause_s(self, readers: list[RankReader], total: int) -> float:
        """How long until the work behind QUERIES_S or BULK_S may go on."""
        if not self._bound(readers):
            return 0.0
        floats, now = readers[0].floats, monotonic()
        at, rest = _ALLOWANCES[total]
        debt_s = self._floats[total] - floats[at + control.LIMIT_S]
        until = max(floats[control.COUNTED_AT] + debt_s / floats[at + control.RATE], floats[rest])
        return min(max(until - now, 0.0), _PAUSE_S_MAX)

    def rest_s(self, readers: list[RankReader]) -> float:
        """Waking is dearer than answering, so as credit runs low the agent asks for fewer and larger batches."""
        if not self.shared or not self._bound(readers):
            return 0.0
        floats = readers[0].floats
        limit_s, rate, full_s = floats[control.QUERIES : control.QUERIES + control.PRICE]
        credit_s = limit_s + rate * (monotonic() - floats[control.COUNTED_AT]) - self._floats[mailbox.QUERIES_S]
        longest_s = min(max(floats[control.STEP_S], PERIOD_S) / 2, _REST_S_MAX)
        return longest_s * min(max(2 * (1 - credit_s / full_s) - 0.2, 0.0), 1.0)

    def figures(self, readers: list[RankReader]) -> dict[str, float]:
        """The step time that a second of this agent's CPU time is charged, and the shares that the run is charged."""
        words = {"query_price": control.QUERIES + control.PRICE, "bulk_price": control.BULK + control.PRICE}
        prices = {name: self._weight * it.floats[at] for it in readers[:1] for name, at in words.items()}
        shares = enumerate(KINDS, control.SHARES)
        return prices | {f"{kind}_share": it.floats[at] for it in readers[:1] for at, kind in shares}

    @property
    def _weight(self) -> float:
        return 1.0 if self.shared else SPARE_WEIGHT

    def _bound(self, readers: list[RankReader]) -> bool:
        """Whether there is a step to protect. The ranks write COUNTED_AT after the allowances."""
        if not readers or self.stalled:
            return False
        return readers[0].floats[control.COUNTED_AT] > 0 and not readers[0].ints[control.ENDED]


_ALLOWANCES = {
    mailbox.QUERIES_S: (control.QUERIES, control.QUERIES_REST_UNTIL),
    mailbox.BULK_S: (control.BULK, control.BULK_REST_UNTIL),
}
