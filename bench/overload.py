"""A client beside an overload, to show whether a light user's commands get through."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from livesteer import SteeringError

PATIENCE_S = 6.0  # after which the bystander's command counts as an infinite wait


@contextmanager
def _repeating(action: Callable[[], None], pause_s: float) -> Iterator[None]:
    done = threading.Event()

    def repeat() -> None:
        while not done.wait(pause_s):
            action()

    (thread := threading.Thread(target=repeat, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


class Bystander:
    """One more client, which sends a command now and then."""

    def __init__(self, run: Any) -> None:
        self._run = run
        self.acks: list[float] = []
        self.applied: list[float] = []

    def command(self) -> None:
        began, acked, applied = time.time(), math.inf, math.inf
        with suppress(SteeringError):
            ticket = self._run["breach"].set(width=200.0)
            acked = time.time()
            ticket.wait(timeout=PATIENCE_S)
            applied = time.time()
        self.acks.append(acked - began)
        self.applied.append(applied - began)
