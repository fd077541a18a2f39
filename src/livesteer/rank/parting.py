"""All ranks must end alike: with `last` at one step, or with `close()` alone.

A rank that ends says so in the very reduction that it would have entered next had it gone on. So it meets the others
whichever they do, and all are refused together. Ranks that go on may wait for it in the solver's own messages instead,
where no call of the library's can raise. If its node's board shows one that has gone on, it then ends the job.
"""

from __future__ import annotations

import logging
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from threading import Event, Thread

from livesteer.model.errors import UsageError

GOING_ON, CLOSING, LAST = range(3)  # A rank's vote. LAST is added to its step.
_PATIENCE_S = 10.0
_CURE = "pass last=True on all ranks at the same step, deciding it from a value that they share"
logger = logging.getLogger(__name__)


def refusal(least: float, most: float) -> UsageError:
    return UsageError(f"some ranks {_deed(most)}, and others {_deed(least)}; {_CURE}")


def _deed(vote: float) -> str:
    if vote >= LAST:
        return f"have passed last=True at step {vote - LAST:.0f}"
    return "have called close() with no last step" if vote == CLOSING else "have gone on"


@contextmanager
def watched(step: int, others_went_on: Callable[[], bool]) -> Iterator[None]:
    """Around the wait for the other ranks at the last step. A long wait proves nothing, since one may be slow."""
    met = Event()

    def watch() -> None:
        if not met.wait(_PATIENCE_S) and not others_went_on():
            logger.warning("apply(%d, last=True) is waiting for other ranks. If the job hangs here, %s", step, _CURE)
        while not met.is_set():
            if others_went_on():
                logger.critical("ending the job, since only some ranks passed last=True at step %d; %s", step, _CURE)
                os._exit(1)
            met.wait(_PATIENCE_S)

    Thread(target=watch, daemon=True).start()
    try:
        yield
    finally:
        met.set()
