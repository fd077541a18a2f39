"""One client's connection, as the gateway accounts for it."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable

from livesteer.gateway.memory import Allowance, Memory
from livesteer.wire import api

Respond = Callable[[api.Response], None]


class Caller:
    def __init__(self, user: str, can_steer: bool, memory: Allowance | None = None) -> None:
        self.user = user
        self.can_steer = can_steer
        self.memory = memory or Allowance(Memory())
        self.gone = False
        self.has_waited = False  # in a line of queries
        self.pressed_at = -math.inf  # It last asked as one of an overload's crowd then.
        self.is_patient = False  # It asks for subscriptions, which get what other queries leave.
        self.is_revoked: Callable[[], bool] = bool  # A request asks this if it has waited since its token was checked.
        self.reading = asyncio.Lock()  # It is held to read old parts of the log, so that callers take turns at that.
