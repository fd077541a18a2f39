"""The contracts, and how a breach that one rank has found is raised on all of them."""

from __future__ import annotations

import logging
from collections.abc import Callable
from enum import Enum
from typing import Any

from livesteer._native import without_traps
from livesteer.model.errors import UsageError
from livesteer.model.stacks import quietly
from livesteer.rank.collectives.comm import Communicator, from_first
from livesteer.rank.collectives.exchange import exchange
from livesteer.wire import codec

logger = logging.getLogger(__name__)


class Contract(Enum):
    """Each value is the cure. The manual's table has a row for each name."""

    SAME_CALLS = "Make each collective call on every rank, in the same order and with the same step"
    LAST_STEP = "Pass last=True to the final end_step, or to the final apply on all ranks"
    STEADY_PROPOSALS = (
        "The function that end_step is given may run many times in a step, and on a write that is then taken back. So "
        "it must only read the state, and replace its diagnostics whole. Mend the state in the step, or in a reaction"
    )
    INDEPENDENT_HOOKS = (
        "on_access, on_edit and a writable field's function may be called before the function that proposes, so they "
        "must not use what it works out. Bind a field to the diagnostic itself, or have that function fill the field"
    )
    REQUESTS_TAKEN = "Declare the object on rank 0 too, or take each request's calls from its queue before a checkpoint"
    FITTING_ARRAYS = "At each step's end, each field's function must give an array that fits the layout"
    OWN_MEMORY = "Bind the memory that the solver computes from, give the field a setter, or declare it read-only"
    ANNOUNCED_WRITES = (
        "Call steering.writing(array) before any write to a shared array, and edit(field, rows) before any write to a "
        "lent one that has been published"
    )
    TRUE_BOUNDS = "Give set_bounds the extremes of the values as they are at the step's end, or give it none"
    ONE_OWNER = "Give each patch, cell and point to one rank, and flag every other copy as a ghost"
    LASTING_IDS = "If the solver renumbers its points, declare them with ids=False"
    EQUAL_PARAMETERS = "Assign a parameter the same value on every rank"
    WRITES_THROUGH_EDIT = (
        "In a handler, call target.edit(field), or livesteer_edit in C and Fortran, for every row that it writes, so "
        "that the write can be put back if the command fails"
    )
    REPEATABLE_HANDLERS = (
        "A handler may depend only on its arguments and on what a checkpoint restores. Send a file's contents or a "
        "random seed as an argument"
    )
    CURRENT_OBJECTS = "At the last step, bring the objects up to date without asking: if last or steering.looking"
    SAVING_TOGETHER = (
        "If all ranks can save at one point of the program, call checkpoint(together=True), which is "
        "livesteer_checkpoint_together in C"
    )
    DELETE_BEFORE_SAVING = "If it would not, delete the object before the checkpoint, or give the new one another name"

    @property
    def title(self) -> str:
        return self.name.lower().replace("_", " ")


class Findings:
    """Any rank may note a breach at any time. The next meeting raises it on all ranks, and ends the checks."""

    def __init__(self, comm: Communicator) -> None:
        self.comm = comm
        self.is_over = False
        self.step = -1
        self.hinted: set[tuple[Contract, str]] = set()
        self._breach = ""

    def note(self, contract: Contract, evidence: str) -> None:
        self._breach = self._breach or self.describe(contract, evidence)

    def describe(self, contract: Contract, evidence: str) -> str:
        return f'LIVESTEER_CHECK: the contract "{contract.title}" is broken: {evidence}. {contract.value}'

    def hint(self, contract: Contract, subject: str, evidence: str) -> None:
        """Warn, once for each subject, of something that a sound solver might do too."""
        if (contract, subject) not in self.hinted:
            self.hinted.add((contract, subject))
            words = 'LIVESTEER_CHECK: the contract "%s" may be broken at step %s: %s. %s'
            logger.warning(words, contract.title, self.step, evidence, contract.value)

    def meet(self, call: str) -> None:
        """Collective. Every wrapped call begins here, so ranks whose calls differ never get to unlike collectives."""
        if self.is_over:
            return
        first = from_first(self.comm, call.encode())
        if first and first[1] != call.encode():
            self.note(Contract.SAME_CALLS, f"rank {self.comm.rank} calls {call}, and rank 0 {first[1].decode()}")
        self.raise_any()

    def raise_any(self) -> None:
        """Collective."""
        if found := from_first(self.comm, self._breach.encode(errors="replace") or None):
            self.is_over = True
            raise UsageError(found[1].decode() + f" (found after step {self.step})" * (self.step >= 0))

    def gather(self, own: dict[str, Any]) -> dict[str, dict[int, Any]]:
        """Rank 0 gets all ranks' items, by key and then by rank. The other ranks get none. Collective."""
        gathered: dict[str, dict[int, Any]] = {}
        for parcel in exchange(self.comm, {0: codec.encode([self.comm.rank, own])} if own else {}):
            rank, items = codec.decode(parcel)
            for key, item in items.items():
                gathered.setdefault(key, {})[rank] = item
        return gathered

    def union(self, own: list[str]) -> list[str]:
        """All ranks' names, sorted. Collective."""
        names = sorted(self.gather(dict.fromkeys(own)))
        return list(codec.decode(self.comm.broadcast(codec.encode(names), 0)))


def calmly(check: Callable[..., None], *arguments: Any) -> None:
    """A solver may trap floating-point errors, which a check of its NaNs must not set off."""
    without_traps(quietly, (check, *arguments))
