"""Finds the entries that must not wait through a cadence's rests: firings, cancels, and schedules that are nearly due.

Each rank goes by the entries that it holds itself, and says so in a rest's reduction. So nothing here need be alike on
all ranks. An entry is urgent only for as long as it would have waited anyway, so one that can't apply yet, as behind a
large array, doesn't take the cadence away for good.
"""

from __future__ import annotations

import math
from itertools import islice

from livesteer.model.entries import CANCEL, SCHEDULE, Command, is_firing, may_be_urgent
from livesteer.rank.commands.timeline import Timeline
from livesteer.rank.log.ledger import Ledger, decode_command


class Urgency:
    def __init__(self, ledger: Ledger, timeline: Timeline) -> None:
        self._ledger = ledger
        self._timeline = timeline
        self._searched = ledger.have
        self._entries: dict[int, Command] = {}  # These may become urgent, by index.
        self._steps_left: dict[int, int] = {}  # Each that has may end so many more rests.

    def is_any(self, wait_steps: int) -> bool:
        """Call it once at a rest. An entry waits up to `wait_steps` boundaries to apply."""
        ledger = self._ledger
        first = max(min(self._searched, ledger.have) - ledger.applied, 0)
        for entry in islice(ledger.pending, first, None):
            if may_be_urgent(entry.body) and not (command := decode_command(entry.body)).key:
                self._entries[entry.index] = command
        self._searched = ledger.have
        self._entries = {index: it for index, it in self._entries.items() if ledger.applied < index <= ledger.have}
        self._steps_left = {
            index: self._steps_left.get(index, wait_steps // 2) - 1
            for index, command in self._entries.items()
            if self._steps_until(command) <= wait_steps
        }
        return max(self._steps_left.values(), default=-1) >= 0

    def _steps_until(self, command: Command) -> float:
        """How many boundaries may pass before it is too late, if they go on as the last has."""
        if command.name != SCHEDULE:
            return 0.0 if command.name == CANCEL or is_firing(command) else math.inf
        timeline, (step, time, *_) = self._timeline, self._timeline.before
        if "at_step" in command.args:
            return float((command.args["at_step"] - timeline.step) / max(timeline.step - step, 1))
        if time is None or timeline.time is None or not timeline.time > time:
            return 0.0  # Nothing shows when that is.
        return float((command.args["at_time"] - timeline.time) / (timeline.time - time))
