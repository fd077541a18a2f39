"""Says what a result covers. Held and stored maps of tracks, and lists of monitors, all pass this one test.

A result is of an attempt and a step, and holds the commands up to an index. The log says which steps of which attempts
lead to the run as it is now (`RunPosition.lineage`). Series are read along that same lineage, and name their own gaps.
"""

from __future__ import annotations

import math
from enum import Enum
from typing import TYPE_CHECKING

from livesteer.gateway.past.run_position import RunPosition
from livesteer.gateway.run_state import RunState
from livesteer.model.entries import BACKLOG_MAX, Outcome
from livesteer.past.store import STEP_MAX
from livesteer.wire import codec
from livesteer.wire.api import Seen

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_CHANGING = ("applied", "partial", "failed")


class Cover(Enum):
    WHOLE = "it has all that is wanted"
    BEHIND = "it is true of its own step, and lacks a later step or command"
    OTHER_PAST = "a resume or a skip has undone its step"


class Coverage:
    def __init__(self, log: CommandLog, run_state: RunState, run_position: RunPosition) -> None:
        self._log, self._run_state, self._run_position = log, run_state, run_position

    def of(self, result: Seen, wanted: Seen) -> Cover:
        """An attempt of 0, in both, stands for the run as it is now."""
        if result.attempt and result.step > dict(self._run_position.lineage).get(result.attempt, -math.inf):
            return Cover.OTHER_PAST
        is_whole = (result.attempt, result.step) >= (wanted.attempt, wanted.step) and result.index >= wanted.index
        return Cover.WHOLE if is_whole else Cover.BEHIND

    @property
    def run(self) -> Seen:
        """How far the run has come with the commands of earlier attempts. Only one of step and index may be known."""
        log, run_state = self._log, self._run_state
        if run_state.is_current:
            return Seen(0, STEP_MAX, run_state.applied)
        if log.last_step is not None and self._run_position.attempt == log.attempt:
            return Seen(0, log.last_step, STEP_MAX)
        return Seen(0, STEP_MAX, STEP_MAX)

    async def first_lacking(self, result: Seen, seen: Seen) -> int:
        """The first confirmed command that may have changed an object since that result, or 0.

        A scheduled action is confirmed long before it runs, so it is placed by its step.
        """
        log, after = self._log, result.index
        if seen.index > log.saved:  # Another gateway has confirmed it.
            await log.refresh()
        for index, action in sorted(log.actions_from(result.step).items()):
            if (action.step != result.step or action.closing) and await self._has_changed(index, action):
                return index
        while outcomes := await log.outcomes(after, BACKLOG_MAX):
            for outcome in [it for it in outcomes if not log.action_of(it.index)]:
                if await self._has_changed(outcome.index, outcome):
                    return outcome.index
            after += len(outcomes)
        return 0

    async def _has_changed(self, index: int, outcome: Outcome) -> bool:
        if outcome.status not in _CHANGING:
            return False
        commands = [codec.decode_command(it.body) for it in await self._log.entries(index - 1, 1)]
        return any([it.key for command in commands for it in (command, *command.parts)])
