"""All ranks must end alike: with `last` at one step, or with `close()` alone. The same holds for a checkpoint
that is taken `together`.

A rank that ends or saves says so in the very reduction that it would otherwise have entered next. So it meets the rest
whichever they do, and all are refused together. Ranks that go on may wait for it in the solver's own messages instead,
where no call of the library's can raise. If its node's board shows one that has gone on, it then ends the job.
"""

from __future__ import annotations

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from threading import Event, Thread

from livesteer.model.errors import UsageError
from livesteer.rank.collectives.failures import end_job

GOING_ON, SAVING, CLOSING, LAST = range(4)  # A rank's vote. LAST is added to its step.
_PATIENCE_S = 10.0
_CURES = {
    SAVING: "call checkpoint(together=True) on all ranks at the same step, or leave out together",
    LAST: "pass last=True on all ranks at the same step, deciding it from a value that they share",
}
logger = logging.getLogger(__name__)


def refusal(least: float, most: float) -> UsageError:
    cure = _CURES[SAVING if SAVING in (least, most) else LAST]
    return UsageError(f"some ranks have {_deed(most)}, and others have {_deed(least)}; {cure}")


def _deed(vote: float) -> str:
    if vote >= LAST:
        return f"passed last=True at step {vote - LAST:.0f}"
    return ("gone on", "called checkpoint()", "called close() with no last step")[int(vote)]


@contextmanager
def watched(vote: int, others_went_on: Callable[[], bool]) -> Iterator[None]:
    """Around the wait for the other ranks. A long wait proves nothing, since one may be slow."""
    met, deed, cure = Event(), _deed(vote), _CURES[min(vote, LAST)]

    def watch() -> None:
        if not met.wait(_PATIENCE_S) and not others_went_on():
            logger.warning("this rank has %s, and is waiting for the others. If the job hangs here, %s", deed, cure)
        while not met.is_set():
            went_on = others_went_on()  # After a checkpoint, one may just have left the meeting first.
            if not met.wait(_PATIENCE_S) and went_on:
                logger.critical("ending the job, since only some ranks %s; %s", deed, cure)
                end_job()

    with suppress(RuntimeError):  # No thread starts in an `atexit` function, from Python 3.12.
        Thread(target=watch, daemon=True).start()
    try:
        yield
    finally:
        met.set()
