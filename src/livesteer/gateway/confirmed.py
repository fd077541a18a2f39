"""The commands and actions that a client may know to be applied.

Without `last_kept`, nobody is shown a step before them. An action has its schedule's index, so it counts by its step.
"""

from __future__ import annotations

from typing import TYPE_CHECKING

from livesteer.gateway.run_state import RunState
from livesteer.wire import api

if TYPE_CHECKING:
    from livesteer.log import CommandLog


class Confirmed:
    def __init__(self, log: CommandLog, run_state: RunState) -> None:
        self._log, self._run_state = log, run_state
        self._attempt, self._inherited = log.attempt, log.saved  # those that an earlier attempt may have applied
        self._inherited_step = log.acted_step  # and the latest at which one may have run an action

    def log_changed(self) -> None:
        if self._log.attempt != self._attempt:
            self._attempt, self._inherited = self._log.attempt, self._log.saved
            self._inherited_step = self._log.acted_step
        self._inherited_step = min(self._inherited_step, self._log.acted_step)  # A fork undoes actions.

    def added_to(self, seen: api.Seen) -> api.Seen:
        """A resumed run repeats steps that lacked some of them. It may be watched, as far as it has come."""
        log, run_state = self._log, self._run_state
        index = run_state.applied if log.is_unread else log.saved
        if run_state.published and (run_state.attempt != log.attempt or (log.attempt > 1 and index <= self._inherited)):
            index = min(index, run_state.applied)
        if seen.awaited > index:
            index = max(index, seen.index_due(log.sealed and run_state.has_no_ranks))
        if index > seen.index:
            seen = api.Seen(seen.attempt, seen.step, index)
        step = log.acted_step
        if step <= seen.step or run_state.attempt != log.attempt:
            return seen
        is_yet_to_repeat = log.attempt > 1 and run_state.step < step <= self._inherited_step
        return seen if is_yet_to_repeat else seen.then(log.attempt, step, 0)
