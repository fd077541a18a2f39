"""The end of an attempt: sealing the log, and getting every rank the entries that it has acked.

The end is an ordinary boundary. The solver says which one with `apply(last=True)`, and what applies there is saved
like any other command, so a later attempt can repeat it and go on.

A solver that doesn't say so has the log sealed by `close()`, whose commands then follow all of its work at that step.
Their outcomes say `closing`. No call of an attempt that goes on falls at that place, so only `close()` repeats them,
and an attempt that passes the step without them is refused.
"""

from __future__ import annotations

import logging

import numpy as np

from livesteer.frames.mailbox import Mailbox
from livesteer.model.entries import ENTRY_BYTES_MAX, Entry, Outcome
from livesteer.model.errors import UsageError
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.log.ledger import HELD_BYTES_MAX, Ledger
from livesteer.rank.log.opening import Ending, LogSource
from livesteer.rank.log.payloads import Payloads
from livesteer.wire import codec

_RANKS_MAX = 1 << 20
logger = logging.getLogger(__name__)


def cannot_pass(closings: list[Outcome]) -> str:
    """Why an attempt can't go beyond the step of these outcomes, and what to do about it."""
    step, indices = closings[0].step, [it.index for it in closings]
    return (
        f"close() applied the commands {indices} after step {step}, and only close() can repeat them, so this attempt "
        f"can't go past that step. Go on from a checkpoint that was taken after that close(); an attempt that ends at "
        f"step {step} can write one. Or leave them out with `livesteer branch NEW_DIR --take-over --skip "
        f"{','.join(map(str, indices))}`. To avoid this in future, pass last=True to the job's final apply"
    )


class Sealer:
    """One rank's part in ending the log. `sealed` is the same on all ranks."""

    def __init__(
        self,
        comm: Communicator,
        attempt: int,
        source: LogSource,
        ledger: Ledger,
        payloads: Payloads,
        mailbox: Mailbox | None,
    ) -> None:
        self.sealed = False
        self._comm = comm
        self._attempt = attempt
        self._source = source
        self._ledger = ledger
        self._payloads = payloads
        self._mailbox = mailbox
        self._ended_too_late = False  # Some rank knew at the end that another attempt had begun.

    def is_taken_over(self) -> bool:
        """Whether another attempt is known to have begun. Ranks may differ in this until `share_takeover`."""
        box, lookout = self._mailbox, self._source.lookout
        return bool(self._ended_too_late or (box and box.superseded) or (lookout and lookout.is_taken_over()))

    def share_takeover(self) -> None:
        """Make all ranks know of a later attempt if one does, so that all refuse the final checkpoint. Collective."""
        if self._attempt:
            self._ended_too_late = bool(_least(self._comm, -self.is_taken_over())[0])

    def seal(self, step: int, to_repeat: int) -> None:
        """Close the log to new commands. Afterwards all ranks hold the same entries. Collective.

        `to_repeat` entries have saved steps that are still to come. An attempt that has any takes no others.
        """
        if self.sealed or not self._attempt:
            return
        ledger, comm = self._ledger, self._comm
        data = None
        if comm.rank == 0:
            after = None if to_repeat else ledger.applied
            data = codec.encode(self._source.seal(self._attempt, step, after, ledger.applied_hash))
        ending: Ending = codec.decoder(Ending).decode(comm.broadcast(data, 0))
        self.sealed = True
        if ending.cut_short and not to_repeat:
            _hold_alike(comm, ledger, self._mailbox)
            if ledger.have >= ledger.applied + len(ending.entries):
                return
        ledger.forget_after(ledger.applied + to_repeat)
        entries = self._payloads.with_room(ending.entries)
        if len(entries) < len(ending.entries) and comm.rank == 0:
            logger.warning(
                "the run ends without command %d and those after, since the job is too near its memory limit to take "
                "that one's arrays; resume it with more memory to apply them",
                ending.entries[len(entries)].index,
            )
        self._payloads.expect_script(ledger.have + len(entries))
        if not ledger.take(entries):
            raise UsageError("the log does not continue from the commands that this attempt has applied")

    def seal_without_boundary(self, step: int) -> None:
        """A resume that has had no boundary takes no new commands, and only tells the log where it has ended."""
        if self._attempt > 1 and self._comm.rank == 0:
            self._source.seal(self._attempt, step, None)

    def finish(self, outcomes: list[Outcome]) -> None:
        """Wait until the log has these outcomes, even if the agents are dead."""
        if self._source.lookout and self._comm.rank == 0:
            self._source.lookout.note_closing()
        if self.sealed:
            self._source.finish(self._attempt, outcomes)


def _hold_alike(comm: Communicator, ledger: Ledger, box: Mailbox | None) -> None:
    """Make all ranks hold the same entries, and as many as they can. Only committed ones are staged. Collective."""
    if box:
        box.rewind()
        while not ledger.full and (entries := box.read(2 * ENTRY_BYTES_MAX)) and ledger.take(entries):
            pass
    holder = int(-_least(comm, -(ledger.have * _RANKS_MAX + comm.rank))[0]) % _RANKS_MAX
    data = codec.encode(ledger.after(ledger.applied, HELD_BYTES_MAX)) if comm.rank == holder else None
    ledger.take(codec.decoder(list[Entry]).decode(comm.broadcast(data, holder)))
    lowest = int(_least(comm, ledger.have)[0])
    least, most = _least(comm, ledger.short_hash_at(lowest), -ledger.short_hash_at(lowest))
    ledger.forget_after(lowest if least == -most else ledger.applied)


def _least(comm: Communicator, *values: int) -> list[float]:
    votes = np.array(values, np.float64)
    comm.minimum(votes)
    return list(votes.tolist())
