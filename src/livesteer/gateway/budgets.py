"""Changes of the budget. Each is numbered, so one that was held up can't undo a later one."""

from __future__ import annotations

import asyncio
from typing import TYPE_CHECKING

from livesteer.gateway.caller import Caller
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, Unauthorized, Unavailable
from livesteer.model.monitors import OWNER
from livesteer.wire import api

if TYPE_CHECKING:
    from livesteer.log import CommandLog

BUDGET_MIN, BUDGET_MAX = 0.001, 1.0
_HEARING_S = 0.02  # for the loop to read that a connection has closed


class Budgets:
    def __init__(self, log: CommandLog, cluster: Cluster) -> None:
        self._log, self._budget_id, self._in_order = log, cluster.budget_id, asyncio.Lock()
        self._first = cluster.budget

    @property
    def chosen(self) -> float | None:
        """By a client, unless the run has since been resumed with a budget of its own."""
        return self._log.budget if self._log.budget_over == self._budget_id else None

    async def change(self, caller: Caller, request: api.SetBudget) -> api.Ack | api.Outdated:
        if not caller.can_steer:
            raise Unauthorized(f"the token of {caller.user} may watch, but not set the budget")
        if not BUDGET_MIN <= request.budget <= BUDGET_MAX:
            raise BadRequest(f"the budget is a share of step time, from {BUDGET_MIN} to {BUDGET_MAX}")
        log = self._log
        async with self._in_order:
            if request.after is None:
                while not await self._set(caller, request.budget, await self._number_for(caller)):
                    pass
            elif not await self._set(caller, request.budget, request.after):
                return api.Outdated(request.id, log.budget_changes)
        return api.Ack(request.id, log.head)

    async def _set(self, caller: Caller, budget: float, after: int) -> bool:
        """False unless there have been `after` changes, so the budget that is checked is the one that is replaced."""
        if caller.user != OWNER:
            await self._log.refresh()
            if self._log.budget_changes != after:
                return False
            if budget < (self.chosen or self._first):
                raise Unauthorized(f"only the user {OWNER!r} may lower the budget, since that can stop monitors")
        return await self._log.set_budget(budget, after, self._budget_id)

    async def _number_for(self, caller: Caller) -> int:
        """The count is read first. If the caller still waits after that, whatever it sends next has a higher one."""
        await self._log.refresh()
        changes = self._log.budget_changes
        await asyncio.sleep(_HEARING_S)
        if caller.gone:
            raise Unavailable("the request was given up")
        return changes
