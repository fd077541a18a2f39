"""Who answers queries: the agents, from a frame at every step, or the ranks, between steps.

Frames give far shorter waits, so they are kept whenever they fit. What they cost is known only while they are kept.
So after they have proved too expensive, the ranks answer for a while before trying again, and twice as long each time.
It is pure, and every rank holds an equal copy. See journal/frames-every-step.md.
"""

from __future__ import annotations

from livesteer.budget.controller import RECENT_S, Controller
from livesteer.budget.reading import Reading

# Shares of the budget.
FRAMES_SHARE = 0.5  # Frames begin if they would take no more than this.
UNWATCHED_SHARE = 0.04  # For frames that nobody has asked for, so that a hung or dead run can be inspected.
_LIGHT_SHARE = 0.2  # Queries that take the ranks less than this may fit an agent that shares their cores.

_HYSTERESIS = 1.4  # Frames end once they take so many times their share.
_PATIENCE_S = 0.75  # This is over one period, so that a single slow one changes nothing.
_REST_S_MIN = 4.0
_REST_S_MAX = 512.0


class LaneChoice:
    def __init__(self) -> None:
        self.keeps_frames = True
        self._crowded = False  # The agents took too much of the ranks' cores, and the load has not eased.
        self._too_expensive_s = 0.0  # For how long frames have been.
        self._rest_s = 0.0  # Until they may be tried again.
        self._next_rest_s = _REST_S_MIN
        self._acted_s = RECENT_S  # Since scheduled actions, which can't wait, last took more than the frames.

    def settle(self, reading: Reading, controller: Controller, frames_apart_s: float) -> None:
        """End a period, after the controller has."""
        signals, budget = reading.signals, controller.allowance.budget
        share = reading.frame_s / frames_apart_s / budget
        self._rest_s -= reading.elapsed_s
        self._acted_s = 0.0 if reading.actions_s > reading.spent.frames else self._acted_s + reading.elapsed_s
        self._crowded &= controller.recent.quick > _LIGHT_SHARE * budget
        if signals.frameless:
            self.keeps_frames = False
        elif not signals.watched:
            self.keeps_frames = share <= UNWATCHED_SHARE * (_HYSTERESIS if self.keeps_frames else 1)
        elif self.keeps_frames:
            self._judge(reading, controller, share)
        else:
            self.keeps_frames = share <= FRAMES_SHARE and self._rest_s <= 0 and not self._crowded

    def _judge(self, reading: Reading, controller: Controller, share: float) -> None:
        """The sensor leaves out what fits into the ranks' slack, so this follows that too."""
        recent, budget = controller.recent, controller.allowance.budget
        felt = reading.spent.frames / (reading.elapsed_s or 1.0) / budget
        share = min(share, max(felt, share / 2))
        in_lane = (recent.frames + recent.agents + recent.reports) / budget
        crowded = reading.signals.sharing and controller.pressure > 1 and in_lane > FRAMES_SHARE
        is_needed = controller.orders.needs_frames_time or (self._acted_s < RECENT_S and sum(recent) > budget)
        if share <= _HYSTERESIS * FRAMES_SHARE and not (crowded or is_needed):
            self._too_expensive_s = max(self._too_expensive_s - reading.elapsed_s / 4, 0.0)
            self._next_rest_s = max(self._next_rest_s - reading.elapsed_s / 4, _REST_S_MIN)
            return
        self._too_expensive_s += reading.elapsed_s
        if self._too_expensive_s > _PATIENCE_S or share > 1:
            self.keeps_frames = False
            self._crowded = crowded
            self._too_expensive_s = 0.0
            self._rest_s = self._next_rest_s
            self._next_rest_s = min(2 * self._next_rest_s, _REST_S_MAX)
