"""Has the ranks steer at every few steps, so that commands gather between them."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from livesteer.budget.cadence import Cadence
from livesteer.budget.reading import Spent
from livesteer.rank.boundary.accounts import Accounts

NEAR = Spent(upkeep=0.025, commands=0.02)  # what a run near its budget has lately spent


@contextmanager
def cadence_of(steps: int) -> Iterator[None]:
    def settle(cadence: Cadence, *_: object) -> float:
        cadence.steps = steps
        return 1.0

    with patch.object(Cadence, "settle", settle), patch.object(Accounts, "_keeps_no_frames", lambda *_: True):
        yield
