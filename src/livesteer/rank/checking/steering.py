"""The solver's calls, with the checks around them."""

from __future__ import annotations

import logging
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any, TypeVar

import numpy as np

from livesteer._native import without_traps
from livesteer.model.entries import Command
from livesteer.model.errors import UsageError
from livesteer.model.region import brief
from livesteer.model.spec import ObjectSpec
from livesteer.rank.boundary import parting
from livesteer.rank.checking import objects
from livesteer.rank.checking.commands import Handlers, Traces, hooks_around, without_trace
from livesteer.rank.checking.findings import Contract, Findings, calmly
from livesteer.rank.checking.loans import Loans
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.commands.undo import _row_numbers
from livesteer.rank.log.ledger import decode_command
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.rank.objects.objects import Fielded, Mesh, Points, Steerable
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.unstructured import Unstructured
from livesteer.rank.publishing.publisher import Publisher
from livesteer.rank.steering import Steering
from livesteer.wire import codec

logger = logging.getLogger(__name__)
_Object = TypeVar("_Object", bound=Steerable)
_WRITES_FORESEEN = 8  # `on_edit` and the proposal are tested for the writes among so many of the next commands.


class _Publisher(Publisher):
    """Every loan, announcement and edit passes through the publisher, so this one tells the checks of them."""

    loans: Loans
    handlers: Handlers
    traces: Traces

    def empty(self, shape: int | Sequence[int], dtype: Any, in_place: bool = False) -> np.ndarray:
        self.loans.lend(array := super().empty(shape, dtype, in_place), in_place)
        return array

    def release(self, array: np.ndarray) -> None:
        self.loans.release(array)
        super().release(array)

    def writing(self, arrays: Sequence[np.ndarray]) -> None:
        self.loans.announce(arrays)
        super().writing(arrays)

    def withdraw(self, owner: Fielded, field: str, values: Any, rows: Any, began_at: float) -> None:
        flags = None
        if rows is not None:
            flags = np.zeros(len(values), bool)
            flags[_row_numbers(values, list(rows) if isinstance(rows, set | frozenset) else rows)] = True
        if len(values):
            self.loans.announce(*(([values], flags) if isinstance(values, np.ndarray) else (values, None)))
        self.handlers.note_edit(owner, field, values, flags)
        if self.bindings.handling:
            self.traces.note_edit(owner, field)
        super().withdraw(owner, field, values, rows, began_at)

    def watched(self, name: str, handler: Callable[..., Any]) -> Callable[..., Any]:
        return lambda target, /, **arguments: self.handlers.run(name, lambda: handler(target, **arguments))


class CheckedSteering(Steering):
    """What `attach` returns in the checking mode. It tests the solver's contracts at each call."""

    _PUBLISHER = _Publisher
    _MAY_END_PLAINLY = False
    _publisher: _Publisher

    def __init__(self, comm: Communicator, opening: AttemptStart, source: LogSource, node: str) -> None:
        super().__init__(comm, opening, source, node)
        self._findings = findings = Findings(comm)
        history = None
        if source.lookout and opening.cluster:
            history = source.lookout.folder / "runs" / opening.cluster.run_id / "checked-handlers"
        changes = opening.script.skipped, hash(tuple(opening.revise))
        publisher = self._publisher
        publisher.loans = Loans(findings)
        publisher.traces = Traces(findings)
        publisher.handlers = Handlers(
            findings, self._objects.own.values(), lambda: [self.step, self._commands.index, changes], history
        )
        self._ids = objects.LastingIds(findings)
        self._cell_owners = objects.CellOwners(findings, publisher._problems)
        self._forced: set[tuple[str, str]] = set()  # Each rank has read these parameters by its own clock.
        self._deleted_after_saving: dict[str, int] = {}  # The step of each, by name.
        self._on_first_rank: list[str] = []  # The keys of the objects that rank 0 had at the last `publish`.
        self._checked_steps = 0
        self._has_asked = False  # True if the solver has read `looking` since the last `publish`.

    @property
    def looking(self) -> bool:
        self._has_asked = True
        return True

    def writing(self, *arrays: np.ndarray) -> None:
        self._publisher.writing(arrays)

    def delete(self, name: str) -> None:
        super().delete(name)
        if self.step == self._commands.deletions._saved_step and self._begun and not self._commands.applying:
            self._deleted_after_saving[name] = self.step

    def end_step(
        self, step: int, time: float, propose: Callable[[], Any] | None = None, *, last: bool = False
    ) -> tuple[Any, frozenset[str]]:
        if self._is_checking():
            proposes = f"no function{', last=True' * bool(last)}"
            if callable(propose):
                proposes = f"a function that gives {self._check_proposal(step, propose)} values"
            self._findings.meet(f"end_step({step}) with {proposes}")
        return super().end_step(step, time, propose, last=last)

    def _check_proposal(self, step: int, propose: Callable[[], Any]) -> int:
        """Returns how many values it gives. The solver's hooks run before it and after it, and must not tell which."""
        with hooks_around(self._findings, partial(self._run_hooks, step), self._objects.own.values()):
            first, second = np.array(propose()), np.array(propose())
        if repr(first.tolist()) != repr(second.tolist()):
            evidence = f"two calls in a row have proposed {brief(first.tolist())} and {brief(second.tolist())}"
            self._findings.hint(Contract.STEADY_PROPOSALS, "", evidence)
        for command in self._foreseen(step):
            self._try_proposal_on(command, propose)
        return first.size

    def _try_proposal_on(self, command: Command, propose: Callable[[], Any]) -> None:
        """An ordinary run may propose after a write that it then takes back."""
        commands = self._commands
        if not (command.builtin and commands._applier.may_try(command)) or commands.runs_solver(command):
            return
        with without_trace(self._findings, self._own(Fielded)):
            if originals := without_traps(commands._applier.try_out, (command,)).originals:
                with suppress(Exception):  # The command will meet that itself.
                    propose()
                commands.tentative.put_back(originals)
                propose()
                self._publisher.bindings.update_objects()

    def _foreseen(self, step: int) -> list[Command]:
        repeats = self._commands._repeats
        count = repeats.succeeded_at(step, _WRITES_FORESEEN) if repeats.steps else _WRITES_FORESEEN
        return [decode_command(it.body) for it in islice(self._ledger.pending, count)]

    def _run_hooks(self, step: int) -> None:
        """`on_access`, and `on_edit` for each field that a built-in command is about to write."""
        self._publisher.bindings.note_solvers_turn()
        self._publisher.bindings.update_objects()
        for command in self._foreseen(step):
            owner = self._commands.targets.get(command.key)
            if command.builtin and isinstance(owner, Fielded) and not owner.is_empty:
                with suppress(Exception):  # The write will meet that, and be rejected.
                    owner.announce(command.args["field"], None)

    def agree(self, value: float) -> float:
        if not (self._commands.applying or self._closed):
            self._findings.meet("agree")
        return super().agree(value)

    def _reach(self, step: int, time: float | None, call: str, last: bool = False) -> None:
        if self._is_checking():
            self._findings.meet(f"{call}({step}{', last=True' * bool(last)})")
        super()._reach(step, time, call, last)
        if self._is_checking():
            self._boundary.update_objects()
            calmly(self._publisher.traces.check, self._own(Fielded))
            self._publisher.bindings.note_solvers_turn()  # The boundary then calls `on_access` as an ordinary one does.
        self._findings.step = step

    def _apply(self, last: bool) -> frozenset[str]:
        if last and self._has_asked and self._comm.rank == 0:
            evidence = "the solver read `looking` at its last step, where an ordinary run may find it false"
            self._findings.hint(Contract.CURRENT_OBJECTS, "", evidence)
        try:
            return super()._apply(last)
        finally:
            self._publisher.traces.end_commands()

    def publish(self, step: int, time: float, *arguments: Any, **options: Any) -> Any:
        self._has_asked = False
        if self._is_checking():
            self._findings.meet(f"publish({step})")
            if step == self.step:
                self._publisher.bindings.update_objects()
                with self._publisher.bindings:
                    calmly(self._check_step)
                self._findings.raise_any()
        return super().publish(step, time, *arguments, **options)

    def checkpoint(self, *, together: bool = False) -> bytes:
        if together and self._is_checking() and not (self._commands.is_ending or self._commands.applying):
            # The others may be waiting in the solver's own exchange, so a checked run doesn't wait for them for ever.
            with parting.watched(parting.SAVING, others_went_on=lambda: True):
                self._findings.meet("checkpoint(together=True)")
        is_whole = together or self._commands.is_ending or self._commands.applying
        if not is_whole and self._comm.rank == 0 and self._comm.size > 1:
            evidence = "this checkpoint leaves tracks in files, which may be gone or incomplete at a resume"
            self._findings.hint(Contract.SAVING_TOGETHER, "", evidence)
        for owner in [it for it in self._objects.own.values() if it.key not in self._on_first_rank]:
            for name in owner.waiting_calls():
                evidence = f"calls of {owner.spec.name}.{name} are still in their queue, which rank 0 can't save"
                self._findings.hint(Contract.REQUESTS_TAKEN, f"{owner.key} {name}", evidence)
        return super().checkpoint(together=together)

    def _end(self, meets: bool = False) -> None:
        if not self._is_checking():
            super()._end(meets)
            return
        findings = self._findings
        findings.meet("close")
        lacks_last = self._begun and not self._commands.is_ending
        error = sys.exception()  # If a `finally` is closing the run, its error must not be hidden.
        is_failing = error is not None and not (isinstance(error, SystemExit) and not error.code)
        super()._end(meets)
        if lacks_last and not is_failing:
            raise UsageError(findings.describe(Contract.LAST_STEP, f"close follows step {self.step} with no last"))
        if self._comm.rank == 0 and not lacks_last:
            words = "LIVESTEER_CHECK: found no breach in %d steps and %d calls of the solver's handlers"
            logger.warning(words, self._checked_steps, self._publisher.handlers.count)

    def _declare(self, kind: type[_Object], spec: ObjectSpec) -> _Object:
        if (step := self._deleted_after_saving.get(spec.name)) is not None:
            evidence = (
                f"{spec.name!r} was deleted just after the checkpoint of step {step}, and is declared again. A run "
                "that resumes from there must repeat that delete, or it takes the new object for the old"
            )
            self._findings.hint(Contract.DELETE_BEFORE_SAVING, spec.name, evidence)
        return super()._declare(kind, spec)

    def _is_checking(self) -> bool:
        return not (self._findings.is_over or self._closed or self._is_in_a_fork())

    def _own(self, kind: type[_Object]) -> list[_Object]:
        return [it for it in self._objects.own.values() if isinstance(it, kind)]

    def _check_step(self) -> None:
        """Collective."""
        findings, loans = self._findings, self._publisher.loans
        loans.verify()
        for owner in self._own(Fielded):
            for field, array in objects.check_fields(findings, owner).items():
                loans.watch(owner, field, array)
        objects.check_layouts(findings, self._own(Mesh))
        for mesh in self._own(Mesh):
            objects.check_bounds(findings, mesh)
        self._cell_owners.check(self._own(Unstructured))
        self._ids.check(self._own(Points))
        self._forced.update([(it.key, name) for it in self._own(Parameters) for name in it._differing])
        objects.check_parameters(findings, self._own(Parameters), self._forced)
        self._publisher.handlers.compare()
        self._on_first_rank = codec.decode(self._comm.broadcast(codec.encode(list(self._commands.targets)), 0))
        self._checked_steps += 1
