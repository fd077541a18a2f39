"""Charges the agent's CPU time to the ranks' grant, at a fixed price, and tells bulk transfers when to wait.

An agent never holds a query back, since its frames would expire and its bursts would miss those of other nodes.
Gateways do that.
"""

from __future__ import annotations

import threading
from collections import Counter
from time import monotonic, thread_time

from livesteer.agent.cores import Cores
from livesteer.agent.ranks import NodeRanks
from livesteer.frames import board, control, outbox
from livesteer.frames.reader import RankReader
from livesteer.grant import constants


class Meter:
    def __init__(self, ranks: NodeRanks, shared: bool | None) -> None:
        self.shared = shared is not False
        self.price = self._boundary_price = 1.0
        self.free = False  # the step is stuck or the run is over, so there is nothing to slow down
        self._ranks, self._setting = ranks, shared
        self._cores = Cores()
        self._lock = threading.Lock()  # bulk streams charge from threads
        self._thread = threading.local()
        self._bulk = (0, 0.0)  # a ballot, and what bulk transfers have been charged since
        self._bulk_paid_at = 0.0  # when their share of the income will have paid for all that they have done

    def place(self, readers: list[RankReader]) -> None:
        """Work out the price, and which ranks pay in turn because they share cores."""
        cores = self._cores
        affinities = cores.survey([reader.ints[control.PID] for reader in readers])
        self.shared = not cores.spare if self._setting is None else self._setting
        self.price = constants.SPARE_PRICE
        if self.shared:
            self.price = constants.ONE_CORE_PRICE if cores.count == 1 and not cores.spare else constants.SHARED_PRICE
        self._boundary_price = constants.BOUNDARY_PRICE if self.shared and cores.count > 2 else self.price
        sharers = Counter(affinities)
        for reader, affinity in zip(readers, affinities, strict=True):
            group = affinities.index(affinity)
            if (box := self._ranks.outboxes.get(reader.rank)) and group < board.RANKS_MAX:
                box.ints[outbox.CORES], box.ints[outbox.SHARERS] = len(affinity), sharers[affinity]
                box.ints[outbox.GROUP] = group + 1 if sharers[affinity] > len(affinity) else 0

    def charge(self, total: int = board.AGENT_S, boundary: bool = False) -> None:
        """Add this thread's CPU time since its last charge to one of the board's totals."""
        self._add(total, self._spent_s() * (self._boundary_price if boundary else self.price))

    def charge_bulk(self, least_s: float = 0.0) -> None:
        """From any thread: charge its CPU time since its last charge, or `least_s` if that is more."""
        price = self.price if self.shared else constants.SPARE_BULK_PRICE
        cost_s, funds = max(self._spent_s(), least_s) * price, self._ranks.state().funds
        self._add(board.AGENT_S, cost_s)
        if funds.ballot and not self.free:
            with self._lock:
                self._bulk = (funds.ballot, cost_s + self._bulk[1] * (self._bulk[0] == funds.ballot))
                paid_at = max(self._bulk_paid_at, monotonic() - constants.BULK_AHEAD_S)
                self._bulk_paid_at = paid_at + cost_s / (constants.BULK_SHARE * funds.income)

    def bulk_pause_s(self) -> float:
        """How long until bulk transfers may go on. They keep an even pace, and leave queries half of the savings."""
        state = self._ranks.state()
        funds, (ballot, spent_s) = state.funds, self._bulk
        if self.free or not funds.ballot:
            return 0.0
        earned_s = funds.income * min(monotonic() - state.counted_at, state.step_s + constants.FRESH_S)
        spare_s = funds.queries_s + earned_s - spent_s * (ballot == funds.ballot) - funds.full_s / 2
        return max(-spare_s / funds.income, self._bulk_paid_at - monotonic(), 0.0)

    def _spent_s(self) -> float:
        now_s = thread_time()
        spent_s, self._thread.cpu_s = now_s - getattr(self._thread, "cpu_s", now_s), now_s
        self._cores.used(spent_s)
        return spent_s

    def _add(self, total: int, cost_s: float) -> None:
        if not self.free and (shared := self._ranks.board):
            with self._lock:
                shared.floats[total] += cost_s
