"""Where a rank is among the solver's calls. It is the same on all ranks, and only the moves in `_MOVES` change it.

STARTING ─apply─► APPLIED ◄─apply / publish─► PUBLISHED        Each may be closed, and CLOSED is final.
   └──────────────────┴─────apply(last)───────────┴─► LAST ─seal─► SEALED ─publish─► FINISHED
"""

from __future__ import annotations

from enum import IntEnum, auto

from livesteer.model.errors import UsageError


class Phase(IntEnum):
    """They are in order, so `phase >= LAST` says that no further step will come."""

    STARTING = auto()  # The solver has attached, and has reached no boundary.
    APPLIED = auto()  # A step's commands are running or have run, and the step has not been published.
    PUBLISHED = auto()
    LAST = auto()  # The last step's own commands are running. The log is still open.
    SEALED = auto()  # The log takes no more commands, and no batch stops short of its end.
    FINISHED = auto()  # The last step has been published.
    CLOSED = auto()


class Move(IntEnum):
    APPLY = auto()
    END = auto()  # This step turns out to be the last.
    SEAL = auto()
    GO_ON = auto()  # The last step can't be kept, so it counts as an ordinary one.
    PUBLISH = auto()
    CLOSE = auto()


STARTING, APPLIED, PUBLISHED, LAST, SEALED, FINISHED, CLOSED = Phase
APPLY, END, SEAL, GO_ON, PUBLISH, CLOSE = Move

_MOVES: dict[Move, dict[Phase, Phase]] = {
    APPLY: {STARTING: APPLIED, APPLIED: APPLIED, PUBLISHED: APPLIED},  # A solver may leave a step unpublished.
    END: {APPLIED: LAST},
    SEAL: {LAST: SEALED},
    GO_ON: {LAST: APPLIED},
    PUBLISH: {APPLIED: PUBLISHED, LAST: FINISHED, SEALED: FINISHED},
    CLOSE: dict.fromkeys(Phase, CLOSED),
}


def after(phase: Phase, move: Move, step: int) -> Phase:
    """Raises UsageError if the solver may not make this move. `step` is the last that it has reached."""
    if moved := _MOVES[move].get(phase):
        return moved
    if phase is CLOSED:
        raise UsageError(f"{move.name.lower()} was called after close")
    if move is APPLY:
        raise UsageError(f"a step follows step {step}, which had last=True; pass last only at the final step")
    raise UsageError(
        f"publish({step}) was called twice, and tracks, records and alarms take a step only once. To show a "
        "substep, give it the next whole number, with its own apply and publish. Otherwise publish only once"
    )
