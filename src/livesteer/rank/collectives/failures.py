"""An error within a batch waits for its end, so that the ranks stay together and each command has a receipt."""

from __future__ import annotations

import logging
import os
import signal
from collections.abc import Callable
from threading import Timer

from livesteer.model.errors import UsageError
from livesteer.rank.collectives.comm import Communicator, from_first

_ERROR_CHARS_MAX = 1000
_NOTES_MAX = 20
_PATIENCE_S = 60.0
logger = logging.getLogger(__name__)


class Failures:
    __slots__ = ("__dict__", "__weakref__", "held")  # native/step.c uses these in place.

    def __init__(self, comm: Communicator) -> None:
        self.held: BaseException | None = None
        self.spoiled = ""  # Why this rank's state may lack a write that the log has.
        self.report: Callable[[str], object] = str  # It puts a problem in the status, or with no text removes it.
        self._comm = comm
        self._watchdog: Timer | None = None

    def hold(self, failure: BaseException, spoils: bool = False) -> None:
        """The first is raised, except that an exit goes before any error. The others are logged, and are its notes."""
        if self.held is None:
            self.held = failure
        elif failure is not self.held:
            if not (self.is_exit or isinstance(failure, Exception)):
                self.held, failure = failure, self.held
            self._note(self.held, failure)
        if spoils:
            self.spoiled = f"a write broke off on rank {self._comm.rank}, so resume from a checkpoint ({failure!r})"

    @property
    def is_exit(self) -> bool:
        """Whether what is held is such as Ctrl-C, which no pause may put off."""
        return not isinstance(self.held, Exception | None)

    def watch(self, error: str) -> None:
        """The others may be in a solver's collective that this rank has left, and then never come to meet it."""
        if self._comm.size > 1 and not self._watchdog:
            self._watchdog = Timer(_PATIENCE_S, self._say_waiting, [error])
            self._watchdog.daemon = True
            self._watchdog.start()

    def share(self) -> None:
        """Collective, after a command has failed. If any rank holds an error, all will raise."""
        told = from_first(self._comm, None if self.held is None else describe(self.held).encode(errors="replace"))
        if told and self.held is None:
            self.held = UsageError(f"a command's reaction or handler raised on rank {told[0]}: {told[1].decode()}")

    def relax(self) -> None:
        if self._watchdog:
            self._watchdog.cancel()
            self._watchdog.join()
            self._watchdog = None
            self.report("")

    def raise_held(self) -> None:
        if (failure := self.held) is not None:
            self.held = None
            raise failure

    @staticmethod
    def _note(raised: BaseException, other: BaseException) -> None:
        """An error that comes again, as at each command of a long pause, is given once."""
        note, notes = f"a command's code has also raised {describe(other)}", getattr(raised, "__notes__", ())
        if note not in notes:
            logger.warning("%s", note)
            if len(notes) < _NOTES_MAX:
                raised.add_note(note)

    def _say_waiting(self, error: str) -> None:
        """Slow ranks look just like stuck ones from here, so whether to end the job is left to its owner."""
        self.report(
            f"a command's code raised on rank {self._comm.rank} ({error}), and other ranks had not left it "
            f"{_PATIENCE_S:.0f} s later. If they are waiting in a collective call, end the job. A resume would "
            "repeat that command, so leave it out with `livesteer branch NEW_DIR --take-over --skip INDEX`"
        )


def end_job() -> None:
    """Kills this rank. MPICH's launcher can overlook one that only exits, and then leaves the others waiting."""
    os.kill(os.getpid(), signal.SIGKILL)
    os._exit(1)  # A container's first process can't kill itself.


def describe(failure: BaseException) -> str:
    return f"{type(failure).__name__}: {failure}"[:_ERROR_CHARS_MAX]
