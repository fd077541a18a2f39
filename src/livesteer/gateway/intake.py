"""Keeps each client's commands in the order in which they came, though some must wait before they are checked.

The log turns away a command that overtakes its predecessor. So while one waits, later ones of its client wait behind
it. Other clients don't, and nor does a void, since its sender has run out of time.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.commands import Commands
from livesteer.model.errors import Overloaded, SteeringError
from livesteer.wire import api

HELD_MAX = 1024  # of one client. Their bytes count against their connections.
_RETRY_AFTER_S = 0.05

Preparation = Coroutine[Any, Any, None]


class _Held(NamedTuple):
    caller: Caller
    request: api.Submit
    respond: Respond
    prepared: asyncio.Task[None] | None
    is_long: bool


class Intake:
    def __init__(
        self,
        commands: Commands,
        spawn: Callable[[Coroutine[Any, Any, None]], None],
        unforeseen: Callable[[api.Submit, Exception], api.Failure],
    ) -> None:
        self._unforeseen = unforeseen
        self._commands = commands
        self._spawn = spawn
        self._lines: dict[tuple[str, str], deque[_Held]] = {}

    def submit(self, caller: Caller, request: api.Submit, respond: Respond, first: Preparation | None) -> None:
        """`first` begins at once, beside those of the commands ahead, and must end by itself."""
        name = caller.user, request.client
        line = self._lines.get(name)
        is_long = caller.can_steer and self._commands.bodies.is_long_group(request)
        if request.void or not (line or first or is_long):
            return self._commands.submit(caller, request, respond)
        if line is None:
            line = self._lines[name] = deque()
            self._spawn(self._work_off(name, line))
        elif len(line) >= HELD_MAX:
            if first:
                first.close()
            raise Overloaded(f"{HELD_MAX} commands of this client are waiting to be checked", _RETRY_AFTER_S)
        line.append(_Held(caller, request, respond, asyncio.create_task(first) if first else None, is_long))

    async def _work_off(self, name: tuple[str, str], line: deque[_Held]) -> None:
        try:
            while line:
                await self._submit_when_ready(*line[0])
                line.popleft()
        finally:
            del self._lines[name]
            for held in line:  # The gateway is closing.
                if held.prepared:
                    held.prepared.cancel()

    async def _submit_when_ready(
        self, caller: Caller, request: api.Submit, respond: Respond, prepared: asyncio.Task[None] | None, is_long: bool
    ) -> None:
        try:
            if prepared:
                await prepared
            if is_long:
                await self._commands.bodies.check_ahead(request)
            self._commands.submit(caller, request, respond)
        except SteeringError as error:
            respond(api.Failure.of(request.id, error))
        except Exception as error:
            respond(self._unforeseen(request, error))
