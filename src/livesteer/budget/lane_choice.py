"""Who answers queries: the agents, from a frame at every step, or the ranks, between steps.

Frames give far shorter waits, so they are kept whenever they fit beside the load. A change of lane waits until its
reason has lasted for a few periods. What the agents would cost is only a prediction while the ranks answer. So after
frames have proved too expensive, the ranks answer for a while, and twice as long each time, unless the prediction
halves. It is pure, and every rank holds an equal copy. See journal/answering-during-the-step.md.
"""

from __future__ import annotations

from livesteer.budget.controller import COMMANDS_FLOOR, RECENT_S, TARGET, Controller, shares_of
from livesteer.budget.reading import Reading

# Shares of the budget.
FRAMES_SHARE = 0.6  # Frames begin if they would take no more than this,
_FRAMES_SHARE_MAX = 0.7  # and end if they take more than this.
UNWATCHED_SHARE = 0.04  # For frames that nobody has asked for, so that a hung or dead run can be inspected.
_UNWATCHED_HYSTERESIS = 1.4
_AT_ONCE_SHARE = 0.25  # Frames that take so little begin before a new load's cost has been seen.
_AGENTS_PART = 0.9  # of what the ranks' answers take with their sending. An agent binds no arrays, and copies less.
_CROWDING_SHARE = 0.5  # An agent on the ranks' cores that takes less, with its frames, is not what uses the budget up.
_DEBT_PART = 0.25  # Frames end once queries owe this part of their credit, which is long before any is refused.

# A reason to change lanes must last for so many periods. Towards beginning frames, a period of one step counts as a
# half, so one long step is no reason.
_PERIODS_TO_CHANGE = 2
_REST_S_MIN, _REST_S_MAX, _REST_PERIODS_MIN = 4.0, 512.0, 8
_WARY_S = 120.0  # After agents have crowded the ranks, their answers are predicted to cost double for so long.


class LaneChoice:
    def __init__(self) -> None:
        self.keeps_frames = True
        self._was_watched = False  # in the period before
        self._doubts = 0.0  # For so many periods the other lane has seemed the right one.
        self._rest_s = 0.0  # Frames are not tried again for so long,
        self._rest_share = 0.0  # unless their predicted share falls to half of this, which it was as the rest began.
        self._next_rest_s = _REST_S_MIN
        self._wary_s = 0.0  # So much is left of _WARY_S.
        self._owed_s = 0.0  # by queries, after the period before
        self._acted_s = RECENT_S  # Since scheduled actions, which can't wait, last took more than the frames.

    @property
    def is_in_doubt(self) -> bool:
        return self._doubts > 0

    def settle(self, reading: Reading, controller: Controller, frames_apart_s: float) -> None:
        """End a period, after the controller has."""
        signals, elapsed_s = reading.signals, reading.elapsed_s
        share = reading.frame_s / frames_apart_s / controller.allowance.budget
        was_watched, self._was_watched = self._was_watched, signals.watched
        self._rest_s -= elapsed_s
        self._wary_s -= elapsed_s
        self._acted_s = 0.0 if reading.actions_s > reading.spent.frames else self._acted_s + elapsed_s
        if signals.frameless:
            self.keeps_frames = False
        elif not signals.watched:
            self.keeps_frames = share <= UNWATCHED_SHARE * (_UNWATCHED_HYSTERESIS if self.keeps_frames else 1)
            self._doubts = 0.0
        elif self.keeps_frames:
            self._judge_frames(reading, controller, share)
        else:
            self._rest_share = self._rest_share or share
            is_rested = self._rest_s <= 0 or share < self._rest_share / 2
            would_fit = self._would_fit(reading, controller, share)
            # A new load need not wait, unless the agents are on the ranks' cores. Then its cost has to be seen first.
            is_doubtful = signals.sharing and share > _AT_ONCE_SHARE
            reason = min(reading.steps / 2, 1) if was_watched else _PERIODS_TO_CHANGE - is_doubtful
            self._doubts = self._doubts + reason if would_fit else 0.0
            if is_rested and self._doubts >= _PERIODS_TO_CHANGE:
                self.keeps_frames, self._doubts = True, 0.0
        self._owed_s = controller.queries.account.owed_s

    def _judge_frames(self, reading: Reading, controller: Controller, share: float) -> None:
        """The sensor leaves out what fits into the ranks' slack, so this follows that too."""
        recent, budget, elapsed_s = controller.recent, controller.allowance.budget, reading.elapsed_s
        felt = reading.spent.frames / (elapsed_s or 1.0) / budget
        share = min(share, max(felt, share / 2))
        in_lane = (recent.frames + recent.agents + recent.reports) / budget
        account = controller.queries.account
        is_short = reading.signals.short or account.owed_s > max(_DEBT_PART * account.credit_s, self._owed_s)
        is_crowded = reading.signals.sharing and is_short and in_lane > _CROWDING_SHARE
        is_needed = controller.orders.needs_frames_time or (self._acted_s < RECENT_S and sum(recent) > budget)
        if share <= _FRAMES_SHARE_MAX and not (is_crowded or is_needed):
            self._doubts = max(self._doubts - 1 / 4, 0.0)
            self._next_rest_s = max(self._next_rest_s - elapsed_s / 4, _REST_S_MIN)
            return
        self._doubts += 1
        if self._doubts >= _PERIODS_TO_CHANGE or share > 1:
            self.keeps_frames = False
            self._rest_s = max(self._next_rest_s, _REST_PERIODS_MIN * elapsed_s)
            self._next_rest_s = min(2 * self._rest_s, _REST_S_MAX)
            self._doubts = self._rest_share = 0.0
            self._wary_s = _WARY_S * is_crowded

    def _would_fit(self, reading: Reading, controller: Controller, share: float) -> bool:
        """Work that can wait is left out."""
        if not reading.signals.sharing:  # Slack may hide a part of the frames, which is worth one trial.
            return share <= (1 if self._next_rest_s == _REST_S_MIN else FRAMES_SHARE)
        recent, budget = controller.recent, controller.allowance.budget
        quick = max(recent.quick, shares_of(reading.spent, reading.elapsed_s).quick)
        # A frame's time has the binding of the solver's arrays too.
        fetching = controller.allowance.crowding * reading.fetch_s * reading.steps / (reading.elapsed_s or 1.0)
        answers = max(quick - fetching, 0.0) * (2 if self._wary_s > 0 else _AGENTS_PART)
        others = recent.fixed - recent.frames + min(recent.commands + recent.meetings, COMMANDS_FLOOR * budget)
        total = share * budget + answers + others
        is_held = reading.signals.short or controller.cadence.steps > 1
        return share <= FRAMES_SHARE and total <= TARGET * budget and not is_held
