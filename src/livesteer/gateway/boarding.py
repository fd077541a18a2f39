"""Puts queries that have been let in into batches, one for each lane, and says when those go.

Each batch wakes nodes, and a wake costs more than most answers. So batches for the ranks keep to a timetable, which
sends them just before a boundary. Those for the agents are spaced out where there are many nodes, or agents share the
ranks' cores.

A fault at a departure costs its queries that boundary. So where boundaries are far apart, a query whose deadline comes
before the one after leaves early, and is on the nodes by then.
"""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable, Hashable

from livesteer.budget.window import BoundaryWindow
from livesteer.gateway.flight import Flight
from livesteer.gateway.run_state import RunState
from livesteer.tree.timetable import frame_gap_s
from livesteer.wire import tree

AGENTS, RANKS = LANES = (0, 1)
_GAP_S_PER_NODE = 2e-5
_GAP_S_LARGE = 0.01
_GAP_S_MIN = 0.001
_SHARED_GAP_S = 0.004
_GAP_S_MAX = 0.125
_BOUNDARY_BATCHES = 4  # With no timetable, batches are spaced out to so many in a step.
_BATCH_BYTES = 1 << 20
_SAVED_TURNS = 3  # Turns that weren't used lately let so many batches for the agents go at once.
_EARLY_GAP_S = 1.0  # Early departures are this far apart.
_BOUNDARY_BATCHES_MAX = 256  # So many in a step are well within what a node's board holds.


class Boarding:
    """Batches admitted queries. For each lane it holds those that wait, and the timer that will send them."""

    def __init__(
        self, run_state: RunState, nodes: int, window: BoundaryWindow, send: Callable[[int, list[Flight]], None]
    ) -> None:
        self._run_state = run_state
        self._window = window
        self._send = send
        self._nodes_gap_s = min(nodes * _GAP_S_PER_NODE, _GAP_S_LARGE)
        self._loop = asyncio.get_running_loop()
        self._flights: list[list[Flight]] = [[] for _ in LANES]
        self._sent_at = [-math.inf for _ in LANES]
        self._timers: list[asyncio.Handle | None] = [None for _ in LANES]
        self._boundary = (0, 0)  # The next boundary has this attempt and ordinal.
        self._departures: list[float] = []
        self._is_frequent = False  # True while departures are evenly spaced.
        self.paced_s = 0.0  # While a batch for the agents leaves with those of the other gateways, this is their gap.
        self._awaited_at = 0.0  # This is the latest moment for which a batch for the ranks has been held.

    @property
    def aim(self) -> int:
        """For a batch that is leaving for the ranks."""
        return self._boundary[1] if self._departures[:1] == [self._awaited_at] else 0

    @property
    def any_waiting(self) -> bool:
        return any(self._flights)

    @property
    def is_prompt(self) -> bool:
        """Whether a query for the agents would have neither company nor a gap to wait for."""
        return not (self._timers[AGENTS] or self._frame_gap_s())

    def add(self, lane: int, flight: Flight) -> None:
        self._flights[lane].append(flight)
        if not self._timers[lane]:
            self._time_batch(lane)

    def follow(self, departures: tree.Departures) -> None:
        """Each station has its own timetable. All gateways keep to the earliest, and so send together."""
        boundary = (departures.attempt, departures.ordinal)
        now = self._loop.time()
        times = [now + it for it in departures.waits_s]
        if boundary > self._boundary or (boundary == self._boundary and times < self._departures):
            if boundary > self._boundary:
                stride, last = self._run_state.allowance.answer_steps, (departures.attempt, departures.ordinal - 1)
                self._window.follow(now, self._run_state.vitals.step_s, last, stride)
            self._boundary = boundary
            self._departures = times
            self._is_frequent = departures.gap_s > 0
            if timer := self._timers[RANKS]:
                timer.cancel()
                self._time_batch(RANKS)

    def take_late(self, now: float) -> list[Flight]:
        """Take out those whose deadlines have passed. The ranks' next batch may be a whole long step away."""
        flights = self._flights[RANKS]
        if late := [it for it in flights if now > it.deadline]:
            self._flights[RANKS] = [it for it in flights if now <= it.deadline]
        return late

    def close(self) -> None:
        for timer in filter(None, self._timers):
            timer.cancel()

    def _frame_gap_s(self) -> float:
        gap_s = max(self._nodes_gap_s, frame_gap_s(self._run_state.vitals))
        return gap_s if gap_s >= _GAP_S_MIN else 0.0

    def _frame_due_at(self) -> float:
        """On shared cores all gateways count gaps from the news of the last step, so one wake serves all of them."""
        gap_s, stepped_at = self._frame_gap_s(), self._run_state.stepped_at
        due_at = self._sent_at[AGENTS] + gap_s
        if not self._run_state.vitals.shared or gap_s <= _SHARED_GAP_S or due_at < self._loop.time():
            return due_at
        return stepped_at + gap_s * round((due_at - stepped_at) / gap_s)

    def _boundary_due_at(self) -> float:
        """The first departure that has not been used. With none, batches are spread over the step.

        Where they are frequent, one that has passed is lost. A batch that took it would wake every node by itself.
        """
        sent_at = self._sent_at[RANKS]
        if (early := self._early_departures(max(self._loop.time() - _GAP_S_MIN, sent_at + _GAP_S_MIN))) > 0:
            return self._departures[0] - early * _EARLY_GAP_S
        step_s = self._run_state.vitals.step_s
        lost_until = self._loop.time() - _GAP_S_MIN if self._is_frequent else -math.inf
        for at in self._departures:
            if at > sent_at + _GAP_S_MIN / 2 and (at >= lost_until or at == self._awaited_at):
                return at
        gap_s = min(max(step_s / _BOUNDARY_BATCHES, _SHARED_GAP_S), _GAP_S_MAX)
        return sent_at + max(gap_s, step_s / _BOUNDARY_BATCHES_MAX)

    def _early_departures(self, after: float) -> int:
        return math.floor((self._departures[0] - after) / _EARLY_GAP_S) if self._departures else 0

    def _leaves_early(self, flight: Flight) -> bool:
        """One that will have expired by the next boundary stays, or it would be answered in vain."""
        return 0 < flight.deadline - self._departures[0] < 2 * self._run_state.gap_s

    def _time_batch(self, lane: int, was_held: bool = False) -> None:
        due_at = self._boundary_due_at() if lane == RANKS else self._frame_due_at()
        if due_at < self._loop.time() + _GAP_S_MIN / 2:
            self._timers[lane] = self._loop.call_soon(self._send_batch, lane, was_held)
        else:
            self._timers[lane] = self._loop.call_at(due_at, self._time_batch, lane, True)
            if lane == RANKS:
                self._awaited_at = due_at

    def _send_batch(self, lane: int, was_held: bool) -> None:
        flights = self._flights[lane]
        now = self._loop.time()
        self._flights[lane] = []
        self._timers[lane] = None
        if lane == AGENTS:
            gap_s = self._frame_gap_s()
            self._sent_at[lane] = min(max(self._sent_at[lane] + gap_s, now - _SAVED_TURNS * gap_s), now)
            self.paced_s = gap_s if was_held and gap_s > _GAP_S_LARGE else 0.0
            self._send(lane, flights)
            self.paced_s = 0.0
            return
        self._sent_at[lane] = now
        if self._early_departures(now - _EARLY_GAP_S / 2) > 0:
            self._flights[lane] = [it for it in flights if not self._leaves_early(it)]
            flights = list(filter(self._leaves_early, flights))
        for batch in _in_batches(flights):
            self._send(lane, batch)
        self._awaited_at = 0.0
        if self._flights[lane] and not self._timers[lane]:
            self._time_batch(lane)


def _in_batches(flights: list[Flight]) -> list[list[Flight]]:
    """Nodes send large answers batch by batch. So users who ask for little go first, and then each user's oldest."""
    asked: dict[Hashable, float] = {}
    places: dict[Flight, float] = {}  # A query's place is the bytes that its user has asked for up to it.
    for it in flights:
        places[it] = asked[it.caller.user] = asked.get(it.caller.user, 0.0) + it.bill.likely_bytes
    batch_bytes = max(sum(asked.values()) / _BOUNDARY_BATCHES, _BATCH_BYTES)
    batches: list[list[Flight]] = [[]]
    room = _BATCH_BYTES if len(asked) > 1 else batch_bytes
    for it in sorted(flights, key=places.__getitem__):
        if room < it.bill.likely_bytes / 2 and batches[-1]:
            batches.append([])
            room = batch_bytes
        batches[-1].append(it)
        room -= it.bill.likely_bytes
    return batches
