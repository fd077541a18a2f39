"""How much of the budget tracks, records and alarms may take. Nobody waits for them, so they can't be queued.

A gateway admits them by what they are expected to cost, and the ranks then measure the truth. If they stop fitting,
requests yield down to their floor, and fresh frames are given up. After that the newest monitor yields first:

- A record *skips* steps. All that do so skip the same steps, and they are newer than every monitor that is whole.
- An alarm or a track can't skip a step, so it *stops* for good. That is final, so the requests' floor shrinks first,
  and it takes an overrun of several seconds.

Whatever clients do, monitors keep the half of the budget that they were admitted to. Only the solver's own upkeep can
take that from them. journal/newest-yields.md has the reasons.
"""

from __future__ import annotations

from bisect import bisect_right
from collections.abc import Sequence

from livesteer.budget.account import Account
from livesteer.budget.reading import Reading, Spent
from livesteer.model.entries import RECORD
from livesteer.model.monitors import Monitor

ADMITTED = 0.5  # of the budget
TURN_US = 30.0  # The least that a rank spends on a step at which any monitor is due, whatever it asks for.
_FLOOR = 0.1  # of the budget is left to monitors, whatever upkeep takes
_REQUESTS_MIN = 0.05  # of the budget is left to requests, whatever monitors take
_UNSEEN_S = 3e-5  # of each step is lost where no clock of ours sees it, which matters at steps of a few ms
_CREDIT_S = 4.0  # Monitors may run ahead by the whole budget of so many seconds, so a hiccup costs no step.
_CREDIT_STEPS = 20  # or of so many steps
_MORE_ROOM = 1.25  # Records that skip steps are weighed again at once if their room grows by this factor.
_PACE_MIN = 1 / 1024


def room_us(budget: float, step_s: float, taken_us: float) -> float:
    """What one more may cost at each step."""
    return max(1e6 * ADMITTED * budget * step_s - taken_us, 0.0)


class MonitorsPace:
    """It is pure, and every rank holds an equal copy.

    Once an account is in debt the ranks time each monitor, which is called *weighing*. When `is_choice_due`, they
    compare those times, and `choose` which are to yield. Shares are of the solver's own time.
    """

    def __init__(self) -> None:
        self.thinned_from = 0  # Unless it is 0, the records from this index on skip steps.
        self.pace = 1.0  # the part of their due steps at which those are taken
        self.is_choice_due = self.needs_frames_time = False
        self._skipping, self._stopping = Account(), Account()
        # The shares that monitors may take before records skip, and before others stop.
        self._room = self._room_max = 0.0
        self._spare = self._floor = 0.0  # what upkeep leaves of the target, and `_FLOOR` as a share
        self._lasting = 0.0  # what they take, hiccups apart
        self._plain_upkeep_s = 0.0  # of a step, in the last period that had no commands
        # As the last choice found them: the share of those that can't skip, since a newer one can't, and `_room`.
        self._pinned = self._chosen_room = 0.0
        # Since weighing began, or the last choice: the solver's time, the monitors', and thinned records' steps.
        self._weighed_s = self._spent_s = 0.0
        self._due = self._taken = 0
        self._turn = 0.0

    @property
    def is_weighing(self) -> bool:
        return bool(self.thinned_from or self._skipping.owed_s or self._stopping.owed_s)

    @property
    def affords(self) -> bool:
        """Whether thinned records are taken at the next step at which any is due."""
        return self._turn + self.pace >= 1

    def is_thinned(self, monitor: Monitor) -> bool:
        return 0 < self.thinned_from <= monitor.index and monitor.kind == RECORD

    def note_due_step(self, is_taken: bool) -> None:
        self._turn = min(max(self._turn + self.pace - is_taken, 0.0), 1.0)
        self._due += 1
        self._taken += is_taken

    def note_change(self, served: Sequence[Monitor], has_lost_some: bool) -> None:
        """Call it when the monitors that are served have changed. They come oldest first."""
        newer = [it for it in served if it.index >= self.thinned_from]
        if not (newer and all(map(self.is_thinned, newer))):  # No record skips a step while a newer alarm is served.
            self.thinned_from, self.pace = 0, 1.0
        if has_lost_some:  # What has been measured is no guide to the rest.
            self._pinned = self._chosen_room = 0.0
            self._stopping.restore_half()
            self._begin_weighing()
            self._turn = 1.0

    def settle(self, reading: Reading, now: Spent, recent: Spent, budget: float, target: float, kept: float) -> float:
        """End a period. `now` has its shares of step time, and `recent` those of the last few seconds.

        Steering aims at the share `target`. `kept` is the requests' usual floor. Returns what is left of that.
        """
        elapsed_s, steps = reading.elapsed_s, reading.steps
        ceiling = budget - max((budget - target) / 2, _UNSEEN_S * steps / (elapsed_s or 1.0))
        target = min(target, ceiling - _REQUESTS_MIN * budget)
        own_s = elapsed_s / (1 + sum(now))
        # These two come at every step, so whatever only one of the readings shows is a hiccup, or is over.
        self._lasting = lasting = min(now.orders, recent.orders)
        upkeep = min(now.upkeep + now.reports, recent.upkeep + recent.reports)
        if steps and not (reading.signals.commanded or now.commands):
            self._plain_upkeep_s = upkeep * own_s / steps

        self._spare, self._floor = target - upkeep, _FLOOR * budget
        promised = min(ceiling - self._plain_upkeep_s * steps / (own_s or 1.0), ADMITTED * budget)
        self._room_max = max(ceiling - upkeep, promised, self._floor)
        requests = min(sum(recent) - recent.fixed, kept)
        frames = min(recent.frames, self._floor)  # Frames are given up only if they take more than this.
        assured = min(self._spare - frames, budget - upkeep - requests, ADMITTED * budget)
        self._room = max(assured, target - sum(recent) + recent.orders, self._floor)
        self._keep_accounts(now, budget, ceiling, reading)

        self.needs_frames_time = min(lasting, recent.frames + recent.reports) > self._floor and (
            upkeep + recent.frames + lasting + requests > ceiling or self._stopping.owed_s > 0
        )
        unskipped = lasting if self._stopping.owed_s else min(lasting, self._pinned + self._floor)
        return min(max(ceiling - upkeep - unskipped, kept - self._pinned, _REQUESTS_MIN * budget), kept)

    def choose(self, served: Sequence[Monitor], totals_s: Sequence[float], all_s: float) -> list[Monitor]:
        """Set `thinned_from` and `pace`, and return the monitors that are to stop. `served` come oldest first.

        `totals_s` has what each takes of the busiest rank together with all older ones, by `unthinned_s`.
        `all_s` is what they all did take of it.
        """
        share = self._spent_s / (self._weighed_s or 1.0)
        totals = [share * it / (all_s or 1.0) for it in totals_s]
        fitting, stopped = len(served), []
        if self._stopping.overdrawn_s:
            fitting = bisect_right(totals, self._room_max * max(share / (self._lasting or 1.0), 1.0))
            stopped = [it for it in served[fitting:] if it.kind != RECORD]
            # A record by time makes the ranks meet even at the steps that it skips.
            stopped = stopped or [it for it in served[fitting:] if self.is_thinned(it) and it.args.get("every_time")]
            self._stopping.restore_half()
        pinned = max([place + 1 for place, it in enumerate(served[:fitting]) if it.kind != RECORD], default=0)
        self._pinned = totals[pinned - 1] if pinned else 0.0
        whole = max(pinned, bisect_right(totals, self._allowed))

        first, pace = 0, 1.0
        if whole < len(served):
            taken = totals[whole - 1] if whole else 0.0
            first = served[whole].index
            pace = min(max((self._allowed - taken) / (totals[-1] - taken or 1.0), _PACE_MIN), 1.0)
        if self.thinned_from and not self._taken:  # Nothing new is known of those that are thinned.
            first, pace = min(first or self.thinned_from, self.thinned_from), min(pace, self.pace)
        self.thinned_from, self.pace, self._chosen_room = first, pace, self._room
        self._skipping.restore_half()
        self._begin_weighing()
        return stopped

    def unthinned_s(self, monitor: Monitor, spent_s: float) -> float:
        """What it would have taken with no step skipped."""
        return spent_s * self._due / (self._taken or self._due or 1) if self.is_thinned(monitor) else spent_s

    @property
    def _allowed(self) -> float:
        """Monitors that can't skip may fill the room, and the newer records then get a little of what requests have."""
        return max(self._room, self._pinned, min(self._spare, self._pinned + self._floor))

    def _keep_accounts(self, now: Spent, budget: float, ceiling: float, reading: Reading) -> None:
        elapsed_s, own_s = reading.elapsed_s, reading.elapsed_s / (1 + sum(now))
        credit_s = budget * max(_CREDIT_S, _CREDIT_STEPS * elapsed_s / (reading.steps or 1))
        if self.is_weighing:
            self._weighed_s += own_s
            self._spent_s += now.orders * own_s
        else:
            self._begin_weighing()
        excess = now.orders - self._allowed
        if excess > 0 and now.fixed > ceiling:  # The credit is for swells, and even a slight overrun soon uses it up.
            excess = max(excess, budget)
        # It takes a few short periods to overdraw the first, or two long ones, so one stall costs no record a step.
        most_s = credit_s * min(max(own_s / _CREDIT_S, 0.4), 0.6)
        self._skipping.settle(min(excess * own_s, most_s), credit_s, most_s)
        self._stopping.settle(min(self._lasting - self._room_max, budget) * elapsed_s, credit_s, most_s)

        is_over = (excess > 0 and self._skipping.overdrawn_s) or self._stopping.overdrawn_s
        has_grown = self._room > _MORE_ROOM * self._chosen_room
        if has_grown and self.thinned_from and not self._taken:
            self._turn = 1.0  # One more step shows what they cost now.
        may_ease = self._taken and (has_grown or budget * self._weighed_s > 2 * credit_s)
        self.is_choice_due = bool(self._weighed_s and (is_over or may_ease))

    def _begin_weighing(self) -> None:
        self._weighed_s = self._spent_s = 0.0
        self._due = self._taken = 0
        self.is_choice_due = False
