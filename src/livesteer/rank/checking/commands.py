"""Checks what commands write: that a handler announces it, that a repeat writes the same, and that it lasts."""

from __future__ import annotations

import hashlib
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.model.errors import UsageError
from livesteer.model.remote import Remote
from livesteer.rank.bindings.binding import is_same
from livesteer.rank.checking.findings import Contract, Findings, calmly
from livesteer.rank.objects.objects import Fielded, Mesh, Steerable
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.sweep import interior
from livesteer.wire import codec

_Edit = tuple[Fielded, str, Any, np.ndarray | None]  # It ends with the values, and a flag for each edited row.
_TRACE = 0.02  # A write is gone if no more than this share of it is left in any cell.


class Snapshot:
    """A copy of the cells that this rank owns in one field, end to end. It has none if the field can't be read."""

    def __init__(self, owner: Fielded, field: str) -> None:
        self.owner = owner
        self.field = field
        self.values = values = None if owner.is_empty or owner.is_deleted else owner.arrays([field])[field]
        self.keys = b"".join([it.tobytes() for it in owner.row_keys()])
        self.cells, self.rows = np.empty(0), np.empty(0, np.int64)  # `rows` has each cell's row.
        if values is None or isinstance(values, UsageError):
            return
        values = values.fetch() if isinstance(values, Remote) else values
        if isinstance(owner, Mesh):
            rows = owner.layout.row
            patches = [interior(values[row], owner.spec.ghosts_of(field)).ravel() for row in rows.tolist()]
            self.cells, self.rows = np.concatenate(patches), np.repeat(rows, list(map(len, patches)))
        else:
            rows = np.flatnonzero(owner.owned_flags(len(values)))
            self.cells, self.rows = values[rows].ravel(), np.repeat(rows, values[0].size if len(values) else 0)

    def again(self) -> Snapshot | None:
        """The same cells now, unless the solver has rearranged them."""
        later = Snapshot(self.owner, self.field)
        return later if later.keys == self.keys and later.cells.shape == self.cells.shape else None

    def differs_from(self, other: Snapshot) -> np.ndarray:
        return (self.cells != other.cells) & ((self.cells == self.cells) | (other.cells == other.cells))


@contextmanager
def hooks_around(findings: Findings, run_hooks: Callable[[], None], objects: Collection[Steerable]) -> Iterator[None]:
    """Around a step's first proposal. An ordinary run calls the hooks on either side of it, as its commands arrive."""
    run_hooks()
    owners = [it for it in objects if isinstance(it, Fielded)]
    early = [Snapshot(it, field) for it in owners for field in it.stored if it.stored[field].writable]
    yield
    for before in early:
        after = before.again()
        if after and not is_same(before.values, after.values) and before.cells.tobytes() != after.cells.tobytes():
            evidence = "is bound to a function that gives another array once the solver has proposed"
            findings.note(Contract.INDEPENDENT_HOOKS, str(before.owner.misfit(before.field, evidence)))
    proposed = [Snapshot(it, field) for it in owners for field in it.stored]
    run_hooks()
    for before in proposed:
        if not (after := before.again()) or before.cells.tobytes() != after.cells.tobytes():
            evidence = "changes when on_access or on_edit is called again, once the solver has proposed"
            findings.note(Contract.INDEPENDENT_HOOKS, str(before.owner.misfit(before.field, evidence)))


@contextmanager
def without_trace(findings: Findings, owners: Collection[Fielded]) -> Iterator[None]:
    """Around a write that is proposed on and taken back. The solver proposes just before it, and just after."""
    snapshots = [Snapshot(it, field) for it in owners for field in it.stored]
    yield
    for before in snapshots:
        if (after := before.again()) and before.differs_from(after).any():
            evidence = "stays changed after the solver has proposed on a write that was then taken back"
            findings.note(Contract.STEADY_PROPOSALS, str(before.owner.misfit(before.field, evidence)))


class Handlers:
    """Compares the objects before and after each of the solver's handlers.

    Rank 0 keeps a digest of the state before each, and one of what it has edited, in the file `history`. A later
    attempt that comes to the same command in the same state must make the same edits. With another number of ranks,
    or a solver that doesn't repeat to the bit, the state is not the same, and nothing is compared. Nor is it between
    attempts that skip or revise different commands, since those change the past on purpose.
    """

    def __init__(
        self, findings: Findings, objects: Collection[Steerable], place: Callable[[], Any], history: Path | None
    ) -> None:
        self.count = 0
        self._findings = findings
        self._objects = objects
        self._place = place  # It names the running command, and the past that has led to it.
        self._history = history
        self._earlier: dict[str, str] = {}
        self._edits: list[_Edit] | None = None  # of the running handler
        self._runs: dict[str, tuple[str, str, str]] = {}  # Each handler's name and two digests, since `compare`.
        if history and findings.comm.rank == 0:
            with suppress(OSError):
                self._earlier = {it[:32]: it[32:] for it in history.read_text().splitlines() if len(it) == 64}

    def note_edit(self, owner: Fielded, field: str, values: Any, rows: np.ndarray | None) -> None:
        if self._edits is not None:
            self._edits.append((owner, field, values, rows))

    def run(self, name: str, handler: Callable[[], Any]) -> Any:
        owners = [it for it in self._objects if isinstance(it, Fielded)]
        before = [Snapshot(owner, field) for owner in owners for field in owner.stored]
        state = _digest([self._parameters(), *[it.keys + it.cells.tobytes() for it in before]])
        self.count += 1
        edits: list[_Edit] = []
        self._edits = edits
        has_failed = True
        try:
            result = handler()
            has_failed = False
        finally:
            self._edits = None
            for snapshot in before:
                calmly(self._check_edits, name, snapshot, edits, has_failed)
        edited = [Snapshot(*it).cells.tobytes() for it in dict.fromkeys([it[:2] for it in edits])]
        place = f"{name} {self._place()}"
        key = f"{place} {sum([it.startswith(place) for it in self._runs])}"
        self._runs[key] = name, state, _digest([self._parameters(), *edited])
        return result

    def compare(self) -> None:
        """Collective."""
        runs, self._runs = self._runs, {}
        for place, shares in self._findings.gather(runs).items() if self._history else ():
            names, states, edits = zip(*[shares[rank] for rank in sorted(shares)], strict=True)
            state, edited = _digest([codec.encode([place, states])]), _digest([codec.encode(edits)])
            if state not in self._earlier:
                self._remember(state + edited)
            elif self._earlier[state] != edited:
                evidence = f"{names[0]} has written other values than in an earlier attempt, from the same state"
                self._findings.note(Contract.REPEATABLE_HANDLERS, evidence)

    def _remember(self, line: str) -> None:
        assert self._history
        try:
            self._history.parent.mkdir(parents=True, exist_ok=True)
            with self._history.open("a") as file:
                print(line, file=file)
        except OSError as error:
            self._findings.hint(Contract.REPEATABLE_HANDLERS, "history", f"a resume can't be checked ({error})")

    def _parameters(self) -> bytes:
        owners = [it for it in self._objects if isinstance(it, Parameters)]
        return codec.encode([it.digest_of(name) for it in owners for name in it.values])

    def _check_edits(self, name: str, before: Snapshot, edits: list[_Edit], has_failed: bool) -> None:
        """A getter may refill a read-only field from others, or from the solver's own variables, which is sound."""
        owner, field = before.owner, before.field
        may_follow = not (owner.stored[field].writable or field in owner.static)
        if (may_follow and edits) or isinstance(before.values, Remote):
            return
        if not (after := before.again()) or not is_same(before.values, after.values):
            return
        rows = before.rows[before.differs_from(after)]
        for other, its_field, values, flags in edits if len(rows) else ():
            if other is owner and its_field == field and flags is not None and not owner.on_edit:
                rows = rows[~np.isin(rows, np.flatnonzero(flags))]
            elif (other is owner and (its_field == field or owner.on_edit)) or _may_overlap(values, after.values):
                return
        if len(rows):
            evidence = owner.misfit(field, f"was written by the handler of {name} with no edit of row {rows[0]}")
            if may_follow and not has_failed:
                self._findings.hint(Contract.WRITES_THROUGH_EDIT, name, str(evidence))
            else:
                self._findings.note(Contract.WRITES_THROUGH_EDIT, str(evidence))


class Traces:
    """Sees whether anything is left of a step's writes in either of the next two steps.

    A leapfrog scheme works each step out from the last but one, so a write to it shows only in the second.
    A sound solver overwrites some cells, as on a boundary. So it is a breach only if most of the field was written.
    """

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._before: dict[tuple[Fielded, str], Snapshot] = {}
        self._written: list[tuple[Snapshot, Snapshot | None]] = []
        self._older: list[tuple[Snapshot, Snapshot | None, int]] = []  # with how many cells showed it a step later

    def note_edit(self, owner: Fielded, field: str) -> None:
        if (owner, field) not in self._before:
            self._before[owner, field] = Snapshot(owner, field)

    def end_commands(self) -> None:
        self._written = [(it, it.again()) for it in self._before.values()]
        self._before = {}

    def check(self, owners: Iterable[Fielded]) -> None:
        """Call it before the next step's commands. Collective."""
        own = {_label(it.owner, it.field): _trace(it, after, shown) for it, after, shown in self._older}
        self._older, self._written = [(*it, _trace(*it)[2]) for it in self._written], []
        labels = self._findings.union(list(own))
        sizes = {_label(it, field): (it, field) for it in owners for field in it.stored}
        for label in [it for it in labels if it in sizes and it not in own]:
            own[label] = len(Snapshot(*sizes[label]).cells), 0, 0
        for label, shares in self._findings.gather(own).items() if labels else ():
            cells, changed, lasting = np.sum(list(shares.values()), 0)
            evidence = (
                f"a command wrote to {changed} of the {cells} values of {label}, and the next two steps lack that"
            )
            if changed and not lasting and 2 * changed > cells:
                self._findings.note(Contract.OWN_MEMORY, evidence)
            elif changed and not lasting:
                self._findings.hint(Contract.OWN_MEMORY, label, evidence)


def _trace(before: Snapshot, after: Snapshot | None, shown: int = 0) -> tuple[int, int, int]:
    """How many cells there are, how many were changed, and `shown` plus how many of those may still show it."""
    if not after or not (now := after.again()):
        return 0, 0, 1
    changed = before.differs_from(after)
    old, new, present = [it.cells[changed].astype(np.float64) for it in (before, after, now)]
    is_gone = abs(present - old) <= _TRACE * abs(new - old)
    return len(changed), int(changed.sum()), shown + int((~is_gone).sum())


def _label(owner: Fielded, field: str) -> str:
    return f"{owner.spec.name}[{field!r}]"


def _may_overlap(one: Any, other: Any) -> bool:
    arrays, others = [it if isinstance(it, list) else [it] for it in (one, other)]
    return any(np.may_share_memory(it, that) for it in arrays for that in others)


def _digest(parts: Iterable[bytes]) -> str:
    return hashlib.blake2b(b"".join(parts), digest_size=16).hexdigest()
