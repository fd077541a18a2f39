"""Charges the agent's CPU time to the ranks' grant, and tells bulk transfers when to wait.

An agent never holds a query back, since its frames would expire and its bursts would miss those of other nodes.
Gateways do that.
"""

from __future__ import annotations

import math
import struct
import threading
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from socket import IPPROTO_TCP, TCP_INFO
from time import monotonic, thread_time

from livesteer.agent.cores import Cores, ranks_in
from livesteer.agent.ranks import NodeRanks
from livesteer.agent.slack import Slack, move
from livesteer.agent.traffic import Traffic
from livesteer.frames import board, life, outbox
from livesteer.frames.reader import RankReader
from livesteer.grant import constants
from livesteer.grant.handover import hands_over
from livesteer.grant.prices import slow_price
from livesteer.wire.link import Link

_HALO_STEP_S_MIN = 0.005
_SEGMENTS = struct.Struct("136x2I")  # out and in, in Linux's tcp_info
_HANDED_OVER_S = 10.0


class Meter:
    """`price` is what a second of the agent's time has lately cost the step."""

    def __init__(self, ranks: NodeRanks, shared: bool | None, other_folders: Sequence[Path] = ()) -> None:
        self.shared = shared is not False
        self.price = self._fixed_price = 1.0
        self.spares_halos = False  # ranks with cores to themselves would be held up by a wake just after a boundary
        self.free = False  # none of the node's ranks is computing, so there is nothing to slow down
        self._ranks, self._setting, self._other_folders = ranks, shared, other_folders
        self._turns = 1.0  # how many agents take turns on each of the ranks' cores
        self._cores, self._crowded = Cores(), False
        self._traffic, self._ranks_cores = Traffic(), frozenset[int]()
        self._slack: Slack | None = None
        self._heard_at = self._recent_s = self._recent_cost_s = 0.0
        self._handed_over_until = -math.inf
        self._other_work_at = -math.inf  # when it last did what the ranks could not take over
        self._lock = threading.Lock()  # bulk streams charge from threads
        self._thread = threading.local()
        self._bulk = (0, 0.0)  # a ballot, and what bulk transfers have been charged since
        self._bulk_paid_at = 0.0  # when their share of the income will have paid for all that they have done
        self._upload_paid_at = 0.0  # the same for commands' large arrays

    def place(self, readers: list[RankReader]) -> None:
        """Work out the price, and which ranks pay in turn because they share cores."""
        cores, neighbours = self._cores, ranks_in(self._other_folders) if self._setting is None else []
        affinities = cores.survey([life.holder(reader.fd) or 0 for reader in readers], neighbours)
        self.shared = not cores.spare if self._setting is None else self._setting
        self._turns = max(cores.rival_agents / len(cores.own), 1.0) if self.shared else 1.0
        if self.shared and len(cores.own) > 1:
            self._slack, self._fixed_price = self._slack or Slack(cores.own), constants.SLACK_PRICE
        else:
            if self._slack:
                move(cores.own)
            self._slack, self.spares_halos = None, False
            self.price = self._fixed_price = constants.ONE_CORE_PRICE if self.shared else constants.SPARE_PRICE
        sharers, self._ranks_cores = Counter(affinities), frozenset().union(*affinities)
        self._crowded = any(count > len(affinity) for affinity, count in sharers.items())
        for reader, affinity in zip(readers, affinities, strict=True):
            group = affinities.index(affinity)
            if (box := self._ranks.outboxes.get(reader.rank)) and group < board.RANKS_MAX:
                box.ints[outbox.CORES], box.ints[outbox.SHARERS] = len(affinity), sharers[affinity]
                box.ints[outbox.GROUP] = group + 1 if sharers[affinity] > len(affinity) else 0

    def choose_who_answers(self) -> None:
        if (shared := self._ranks.board) and (state := self._ranks.state()).shares:
            handed_over = bool(shared.ints[board.HANDED_OVER])
            may = self.shared and (handed_over or monotonic() > self._other_work_at + 2 * constants.RECENT_S)
            chosen = may and hands_over(handed_over, state.shares, state.funds, state.step_s)
            shared.ints[board.HANDED_OVER] = chosen or monotonic() < self._handed_over_until

    def hand_over(self) -> None:
        """Have the ranks answer for a while, so that each frame that they keep lasts longer."""
        self._handed_over_until = monotonic() + _HANDED_OVER_S
        self.choose_who_answers()

    def charge_view(self, own: bool) -> None:
        """As `charge`, from one view's thread. It is lent if no savings could pay for it, and its gateway can tell."""
        if own:
            self._other_work_at = monotonic()
        cpu_s = self._spent_s()
        cost_s, seen_s = self._cost_s(cpu_s, self._fixed_price), cpu_s * slow_price(self.price, self.shared)
        lent = min(cost_s * self._turns, seen_s) > self._ranks.state().funds.full_s > 0
        self._add(board.AGENT_LENT_S if lent else board.AGENT_S, cost_s)

    def charge(self, total: int = board.AGENT_S) -> None:
        """Add this thread's CPU time since its last charge to one of the board's totals."""
        self._add(total, self._cost_s(self._spent_s(), self._fixed_price))

    def charge_traffic(self, link: Link) -> None:
        """For a link to another machine. Within one, the sender's thread does the kernel's work, and is charged."""
        if link.transport.get_extra_info("sslcontext"):
            with suppress(OSError):  # the link has just closed, or a sandbox hides the kernel's counts
                info = link.transport.get_extra_info("socket").getsockopt(IPPROTO_TCP, TCP_INFO, _SEGMENTS.size)
                self._add(board.AGENT_S, self._traffic.take_s(sum(_SEGMENTS.unpack(info)), self._ranks_cores))

    def charge_bulk(self, least_s: float = 0.0) -> None:
        """From any thread: charge its CPU time since its last charge, or `least_s` if that is more."""
        price, self._other_work_at = self._fixed_price + constants.BULK_SURCHARGE, monotonic()
        cost_s, funds = self._cost_s(max(self._spent_s(), least_s), price), self._ranks.state().funds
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
        earned_s = funds.income * (monotonic() - state.counted_at)
        spare_s = funds.queries_s + earned_s - spent_s * (ballot == funds.ballot) - funds.full_s / 2
        return max(-spare_s / funds.income, self._bulk_paid_at - monotonic(), 0.0)

    def charge_upload(self, least_s: float = 0.0) -> None:
        """As `charge_bulk`, for a command's large array. Later commands wait for that, so it waits for no query."""
        funds, price = self._ranks.state().funds, self._fixed_price + constants.BULK_SURCHARGE
        self._add(board.AGENT_COMMANDS_S, cost_s := self._cost_s(max(self._spent_s(), least_s), price))
        if funds.ballot and not self.free:
            share = constants.BULK_SHARE if 2 * funds.queries_s > funds.full_s else constants.UPLOAD_SHARE
            with self._lock:
                paid_at = max(self._upload_paid_at, monotonic() - constants.BULK_AHEAD_S)
                self._upload_paid_at = paid_at + cost_s / (share * funds.income)

    def upload_pause_s(self) -> float:
        return 0.0 if self.free else max(self._upload_paid_at - monotonic(), 0.0)

    def _spent_s(self) -> float:
        now_s = thread_time()
        spent_s, self._thread.cpu_s = now_s - getattr(self._thread, "cpu_s", now_s), now_s
        return spent_s

    def _cost_s(self, cpu_s: float, price: float) -> float:
        if not (slack := self._slack):
            return cpu_s * price
        if (now := monotonic()) > self._heard_at + constants.PERIOD_S:
            self._heard_at = now
            self._hear(slack)
        cost_s = cpu_s * price + slack.use(cpu_s)
        self._recent_s, self._recent_cost_s = self._recent_s + cpu_s, self._recent_cost_s + cost_s
        return cost_s

    def _hear(self, slack: Slack) -> None:
        step_s, boxes = self._ranks.state().step_s, list(self._ranks.outboxes.values())
        slack.hear([(it.ints[outbox.CORE], it.ints[outbox.SLACK_US] / 1e6) for it in boxes], step_s)
        self.spares_halos = step_s > _HALO_STEP_S_MIN and not self._crowded
        if self._recent_s:
            self.price = round(self._recent_cost_s / self._recent_s * 20) / 20  # each change is reported
        self._recent_s, self._recent_cost_s = self._recent_s * 0.75, self._recent_cost_s * 0.75

    def _add(self, total: int, cost_s: float) -> None:
        if not self.free and (shared := self._ranks.board):
            with self._lock:
                shared.floats[total] += cost_s * self._turns
