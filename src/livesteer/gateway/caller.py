"""One client's connection, as the gateway accounts for it."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable

from livesteer.wire import api

Respond = Callable[[api.Response], None]


class Caller:
    def __init__(self, user: str, can_steer: bool) -> None:
        self.user, self.can_steer = user, can_steer
        self.gone = False
        self.served_until = 0.0  # in the fair queue's virtual time
        self.costly_flights = 0
        self.queued_at: deque[float] = deque()  # when each of its waiting queries came
        self.committing = 0
        self.unsaved: deque[int] = deque()  # its commands whose steps are not saved yet
        self.saved_at: deque[float] = deque()  # when its latest commands were found to be saved
