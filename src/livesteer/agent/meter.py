"""Charges the agent's CPU time to the ranks' budget, and reads what the ranks allow it."""

from __future__ import annotations

import math
import threading
from time import monotonic, thread_time

from livesteer.agent.cores import Cores
from livesteer.frames import control, mailbox
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.reader import RankReader
from livesteer.model.budget import EARNING_PERIODS, KINDS, PERIOD_S

# How much of an agent's time the step is taken to feel, until the ranks have measured it, when the agent has a core to
# itself. It still shares caches and memory with them.
SPARE_WEIGHT = 0.1
_PAUSE_S_MAX = 30.0
_REST_S_MAX, _SPARE_REST_S_MAX = 0.05, 0.02
_RESTS_FROM, _RESTS_OVER = 0.7, 0.3  # of the most credit: rests grow from nothing as it falls from the first


class Meter:
    """The ranks put the greatest charge on any node into the ballot, and all agents see the credit that is left.

    An agent never holds a query back, since its frames would expire and its bursts would miss those of other nodes.
    It says how long the debt takes to pay, and the gateway waits that long before it sends more. It also
    says what queries earn and have saved, so that the gateway can refuse what would wait too long.
    """

    def __init__(self, box: Mailbox, shared: bool | None) -> None:
        self._floats, self._setting = box.floats, shared
        self.shared = False
        self.stalled = False  # the step is stuck, so there is nothing to slow down
        self._cores = Cores()
        self._readers: list[RankReader] = []
        self._lock = threading.Lock()  # bulk streams charge from threads
        self._thread = threading.local()

    def place(self, readers: list[RankReader]) -> None:
        cores, self._readers = self._cores, readers
        cores.survey(readers)
        self.shared = not cores.spare if self._setting is None else self._setting
        crowding = len(readers) / cores.of_ranks
        # Spread over n cores, its time costs 1/n at best, and all of it if the ranks wait for each other very often.
        self._floats[mailbox.GUESS] = cores.roved**-0.5
        self._floats[mailbox.CORES] = cores.of_ranks
        self._floats[mailbox.CROWDING] = crowding if crowding > 1 else 0
        self._thread.cpu_s = thread_time()

    def charge(self, total: int, least_s: float = 0.0) -> float:
        """Add this thread's CPU time since its last charge to one of the mailbox's totals, and return that time."""
        spent_s = self._add(total, least_s)
        if self._cores.used(spent_s, busy=total in _ALLOWANCES):
            self._add(total, 0.0)  # the move is no part of whatever is timed next
        return spent_s

    def _add(self, total: int, least_s: float) -> float:
        before_s, self._thread.cpu_s = getattr(self._thread, "cpu_s", 0.0), thread_time()
        spent_s = self._thread.cpu_s - before_s
        if not self.stalled:
            with self._lock:
                self._floats[total] += max(spent_s, least_s) * self._weight
        return spent_s

    def charge_bulk(self, least_s: float = 0.0) -> None:
        """From any thread: charge its CPU time since its last charge to bulk data, or `least_s` if that is more."""
        self.charge(mailbox.BULK_S, least_s)

    def bulk_pause_s(self) -> float:
        """From any thread: how long until more bulk data may move."""
        readers, total = self._readers, mailbox.BULK_S
        return _pause_s(readers[0], total, self._saved_s(readers[0], total)) if self._bound(readers) else 0.0

    def income(self, readers: list[RankReader]) -> tuple[float, float]:
        """The share of a core that queries earn, and how many seconds of that they can save."""
        if not self._bound(readers):
            return math.inf, 0.0
        return readers[0].floats[control.QUERIES + control.RATE] / self._weight, _saves_s(readers[0])

    def terms(self, readers: list[RankReader]) -> tuple[float, float, float]:
        """The pause, the rest and the savings that go up with answers.

        Waking is dearer than answering, so as credit runs low the agent asks for fewer and larger batches.
        """
        if not self._bound(readers):
            return 0.0, 0.0, math.inf
        saved_s = self._saved_s(readers[0], mailbox.QUERIES_S)
        longest_s = min(_period_s(readers[0]) / 2, _REST_S_MAX if self.shared else _SPARE_REST_S_MAX)
        rest_s = longest_s * min(max((_RESTS_FROM - saved_s / _saves_s(readers[0])) / _RESTS_OVER, 0.0), 1.0)
        return _pause_s(readers[0], mailbox.QUERIES_S, saved_s), rest_s, saved_s

    def figures(self, readers: list[RankReader]) -> dict[str, float]:
        """The step time that a second of this agent's CPU time is charged, and the shares that the run is charged."""
        words = {"query_price": control.QUERIES + control.PRICE, "bulk_price": control.BULK + control.PRICE}
        prices = {name: self._weight * it.floats[at] for it in readers[:1] for name, at in words.items()}
        shares = enumerate(KINDS, control.SHARES)
        return prices | {f"{kind}_share": it.floats[at] for it in readers[:1] for at, kind in shares}

    @property
    def _weight(self) -> float:
        return 1.0 if self.shared else SPARE_WEIGHT

    def _saved_s(self, reader: RankReader, total: int) -> float:
        floats, at = reader.floats, _ALLOWANCES[total][0]
        credit_s = floats[at + control.LIMIT_S] - self._floats[total]
        # The period that began then may be over and not settled yet.
        earned_s = min(monotonic() - floats[control.COUNTED_AT], (EARNING_PERIODS + 1) * _period_s(reader))
        return max(credit_s / floats[at + control.RATE] + earned_s, -_PAUSE_S_MAX)

    def _bound(self, readers: list[RankReader]) -> bool:
        """Whether there is a step to protect. The ranks write COUNTED_AT after the allowances."""
        if not readers or self.stalled:
            return False
        return readers[0].floats[control.COUNTED_AT] > 0 and not readers[0].ints[control.ENDED]


def _pause_s(reader: RankReader, total: int, saved_s: float) -> float:
    return max(-saved_s, float(reader.floats[_ALLOWANCES[total][1]]) - monotonic(), 0.0)


def _saves_s(reader: RankReader) -> float:
    return float(reader.floats[control.QUERIES + control.FULL_S] / reader.floats[control.QUERIES + control.RATE])


def _period_s(reader: RankReader) -> float:
    return max(float(reader.floats[control.PERIOD_S]), PERIOD_S)


_ALLOWANCES = {
    mailbox.QUERIES_S: (control.QUERIES, control.QUERIES_REST_UNTIL),
    mailbox.BULK_S: (control.BULK, control.BULK_REST_UNTIL),
}
