"""Adds the agent's CPU time to its node's table of cores, for the ranks' sensors, and paces its bulk transfers.

An agent never holds a query back, since its frames would expire and its bursts would miss those of other nodes.
Gateways do that.
"""

from __future__ import annotations

import math
import threading
from collections import Counter
from collections.abc import Callable

from livesteer.agent.cores import Cores
from livesteer.agent.ranks import NodeRanks
from livesteer.agent.slack import Slack, move
from livesteer.budget import clock, cores
from livesteer.budget.cores import AGENT, ELSEWHERE, QUERIES, REPORTS, TRANSFERS, VIEWS
from livesteer.budget.rhythm import PERIOD_S
from livesteer.frames import board, life, outbox
from livesteer.frames.reader import RankReader

# On a core of its own an agent still shares caches and memory with the ranks. This much of its time counts as theirs.
SPARE_SHARE = 0.03
_AHEAD_S = 0.5  # bulk transfers may have so many seconds of their pace in hand
_AHEAD_S_MIN = 0.03  # longer than a nap
_SPELL_S_MAX = 0.02  # a longer one is charged only as it ends, and may have been on any core and in several steps
_HALO_STEP_S_MIN = 0.005


class Meter:
    """Charges the agent's CPU time to the cores that it used, and says how fast bulk data may go."""

    def __init__(self, ranks: NodeRanks, shared: bool | None, neighbours: Callable[[], list[list[int]]] = list) -> None:
        self.shared = shared is not False  # the agent has no core of its own
        self.spares_halos = False  # ranks with cores to themselves would be held up by a wake just after a boundary
        self.free = False  # none of the node's ranks is computing, so there is nothing to slow down
        self._ranks = ranks
        self._setting = shared
        self._neighbours = neighbours  # It finds the ranks of each other node on this machine.
        self._cores = Cores()
        self._crowded = False
        self._ranks_cores: frozenset[int] = frozenset()  # on which their main threads have last been seen
        self._slack: Slack | None = None
        self._heard_at = 0.0
        self._lock = threading.Lock()  # views and bulk streams charge from threads
        self._thread = threading.local()
        # What gathers and uploads owe, by whether they are uploads, and when the pace last paid some of it off.
        self._owed_s = {False: 0.0, True: 0.0}
        self._paid_at = 0.0

    def place(self, readers: list[RankReader]) -> None:
        """Work out whether the agent has a core of its own, and how many ranks take turns on each of theirs."""
        survey, neighbours = self._cores, self._neighbours() if self._setting is None else []
        affinities = survey.survey([life.holder(reader.fd) or 0 for reader in readers], neighbours)
        self.shared = not survey.spare if self._setting is None else self._setting
        if self.shared and len(survey.own) > 1:
            self._slack = self._slack or Slack(survey.own)
        elif self._slack:
            move(survey.own)
            self._slack = None
            self.spares_halos = False
        sharers = Counter(affinities)
        self._crowded = any(count > len(affinity) for affinity, count in sharers.items())
        for reader, affinity in zip(readers, affinities, strict=True):
            if box := self._ranks.outboxes.get(reader.rank):
                box.ints[outbox.CORES] = len(affinity)
                box.ints[outbox.SHARERS] = sharers[affinity]
                box.ints[outbox.SPARE] = not self.shared

    def charge(self, kind: int = QUERIES, evenly: bool = False) -> float:
        """Add the calling thread's CPU time since its last charge. Returns the most that it can have cost the step."""
        now_s = clock.cpu_s()
        cpu_s = now_s - getattr(self._thread, "cpu_s", now_s)
        self._thread.cpu_s = now_s
        if self.free or not (shared := self._ranks.board):
            return 0.0
        word, cost_s = ELSEWHERE, SPARE_SHARE * cpu_s
        if self.shared:
            if clock.now_s() > self._heard_at + PERIOD_S:
                self._hear_ranks()
            # On any other core it may hold up a rank's other threads, or use up the job's quota.
            core, cost_s = clock.core(), cpu_s
            if core in self._ranks_cores and cpu_s < _SPELL_S_MAX:
                word = cores.row_of(core) + AGENT
            if self._slack and evenly:
                self._slack.deal(core, cpu_s, self._ranks_cores, self.bulk_step_s / 2)
            elif self._slack:
                self._slack.use(core, cpu_s)
        with self._lock:
            shared.cores[word] += cost_s
            shared.cores[kind] += cost_s
        return cost_s

    def terms(self) -> tuple[dict[str, float], float, dict[int, int]]:
        """What the fast path needs to charge as `charge` does: this thread's record and share, and the cores' words."""
        words = {core: cores.row_of(core) + AGENT for core in self._ranks_cores} if self.shared else {}
        return vars(self._thread), 0.0 if self.free else 1.0 if self.shared else SPARE_SHARE, words

    def charge_reports(self) -> None:
        """For work that no query has caused."""
        self.charge(REPORTS)

    def charge_view(self) -> None:
        """From the thread of a slow view."""
        self.charge(VIEWS)

    def charge_bulk(self, upload: bool) -> None:
        """From the thread of a transfer. Later commands wait for an upload, so that never waits for a gather."""
        cost_s = self.charge(TRANSFERS, evenly=True)
        if slack := self._slack:
            cost_s /= slack.count_among(self._ranks_cores)
        if self._pay():
            with self._lock:
                self._owed_s[upload] += cost_s

    @property
    def bulk_step_s(self) -> float:
        """What transfers may take from each core in one step."""
        state = self._ranks.state()
        return math.inf if self.free else state.allowance.pace * state.step_s

    def bulk_pause_s(self, upload: bool) -> float:
        """How long until transfers may go on, if the pace stays as it is."""
        pace = self._pay()
        if self.free or not pace or self._owed_s[upload] <= 0:
            return 0.0
        pause_s = self._owed_s[upload] / pace
        if shared := self._ranks.board:
            shared.signal(board.PRESSED_UNTIL, clock.now_s(), pause_s + PERIOD_S + self._ranks.state().step_s)
        return pause_s

    def _pay(self) -> float:
        """Returns the pace, which is 0 until the ranks have set one."""
        state = self._ranks.state()
        pace = state.allowance.pace
        with self._lock:
            before, self._paid_at = self._paid_at, clock.now_s()
            for upload, owed_s in self._owed_s.items():
                # A gather's nodes begin at different times, so their first bursts would each hold up a step.
                ahead_s = _AHEAD_S if upload else min(max(state.step_s / 2, _AHEAD_S_MIN), _AHEAD_S)
                self._owed_s[upload] = max(owed_s - pace * (self._paid_at - before), -pace * ahead_s)
        return pace

    def _hear_ranks(self) -> None:
        self._heard_at = clock.now_s()
        state = self._ranks.state()
        step_s = state.step_s
        waits = [(it.ints[outbox.CORE], it.ints[outbox.SLACK_US] / 1e6) for it in list(self._ranks.outboxes.values())]
        self._ranks_cores = frozenset([core for core, _ in waits])
        if slack := self._slack:
            # Answering from frames takes as much as the slack varies by, so on one core it would often be felt in full.
            slack.hear([] if self._crowded and state.regular_from else waits, step_s, self._crowded)
            self.spares_halos = step_s > _HALO_STEP_S_MIN and not self._crowded
