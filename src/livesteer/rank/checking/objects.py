"""Checks the objects as a step is published. It runs the ranks' ordinary audits on every cell, and compares ranks."""

from __future__ import annotations

from collections.abc import Collection, Container, Mapping
from typing import Any

import numpy as np

from livesteer.model import outlines
from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.grid import grid_of
from livesteer.model.spec import ObjectSpec, name_in
from livesteer.model.topology import Topology, Verdict
from livesteer.rank.bindings.storage import is_writable
from livesteer.rank.checking.findings import Contract, Findings
from livesteer.rank.objects import copies
from livesteer.rank.objects.audit import Audit
from livesteer.rank.objects.declare import check_layout
from livesteer.rank.objects.objects import Fielded, Mesh, Points
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.unstructured import Unstructured
from livesteer.wire import codec

_LONG_JUMP = 0.1  # of the domain's side, in one step


def check_fields(findings: Findings, owner: Fielded) -> dict[str, Any]:
    """Returns the arrays that can be read."""
    arrays = {} if owner.is_empty else owner.arrays()
    for field, values in list(arrays.items()):
        if isinstance(values, UsageError):
            findings.note(Contract.FITTING_ARRAYS, str(arrays.pop(field)))
        elif owner.stored[field].writable and not owner.on_edit:  # `on_edit` may bind another array for the write.
            try:
                owner.check_writable(field)
                if not is_writable(values, owner.owned_rows):
                    raise owner.misfit(field, "is bound to a read-only array")
            except UsageError as error:
                findings.note(Contract.OWN_MEMORY, str(error))
    return arrays


def check_bounds(findings: Findings, mesh: Mesh) -> None:
    """A new audit reads every cell. The bounds of a field on a device are never used."""
    for field, sides in () if mesh.has_remote or mesh.is_empty else mesh.bounds.items():
        for side in [side for side, given in enumerate(sides) if given is not None]:
            try:
                bounds = mesh._checked_bounds(field, sides[side])
                if fault := Audit(mesh.spec, field, side).find_fault(0.0, mesh.part(), bounds):
                    raise mesh.misfit(field, fault)
            except Exception as error:
                findings.note(Contract.TRUE_BOUNDS, str(error))


def check_layouts(findings: Findings, meshes: Collection[Mesh]) -> None:
    """Rank 0 compares the outlines of all ranks' patches. Collective."""
    own = {}
    for mesh in meshes:
        try:
            check_layout(mesh.spec, mesh.layout, ())
            own[mesh.key] = codec.encode(mesh.spec), outlines.of_layouts(grid_of(mesh.spec), [mesh.layout])
        except UsageError as error:
            findings.note(Contract.FITTING_ARRAYS, str(error))
    for shares in findings.gather(own).values():
        specs, boxes = zip(*shares.values(), strict=True)
        spec = codec.decoder(ObjectSpec).decode(specs[0])
        joined = np.frombuffer(b"".join(boxes), np.int64).reshape(-1, 7).copy()
        if not spec.nested:  # Then no two patches may overlap, whatever their levels.
            joined[:, -1] = 0
        try:
            outlines.checked(spec, [joined.tobytes()])
        except BadRequest as error:
            findings.note(Contract.ONE_OWNER, str(error))


def check_parameters(findings: Findings, objects: Collection[Parameters], forced: Container[tuple[str, str]]) -> None:
    """Those that are `forced` follow each rank's own time. Collective."""
    own = {
        f"{it.spec.name}[{name!r}]": it.digest_of(name)
        for it in objects
        for name in it.values
        if (it.key, name) not in forced
    }
    for name, digests in findings.gather(own).items():
        if others := [rank for rank, it in digests.items() if it != digests[min(digests)]]:
            findings.note(Contract.EQUAL_PARAMETERS, f"{name} differs between ranks {min(digests)} and {others[0]}")


class LastingIds:
    """Follows the points of the sets that were declared with ids=True, on rank 0."""

    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._before: dict[str, tuple[np.ndarray, np.ndarray]] = {}

    def check(self, sets: Collection[Points]) -> None:
        """Collective."""
        own = {
            it.key: (it.rows.ids[~it.rows.ghost], it.rows.positions[~it.rows.ghost], it.spec.domain)
            for it in sets
            if it.ids_last and not it.is_empty
        }
        before, self._before = self._before, {}
        for key, shares in self._findings.gather(own).items():
            all_ids, all_positions, domains = zip(*shares.values(), strict=True)
            ids, first, counts = np.unique(np.concatenate(all_ids), return_index=True, return_counts=True)
            if (counts > 1).any():
                twice = ids[counts.argmax()]
                self._findings.note(Contract.ONE_OWNER, f"{name_in(key)} has two points with the id {twice}")
            self._before[key] = ids, np.concatenate(all_positions)[first]
            if key in before:
                self._hint_at_jumps(key, *before[key], np.ptp(np.reshape(domains[0], (2, -1)), axis=0))

    def _hint_at_jumps(self, key: str, old_ids: np.ndarray, old: np.ndarray, sides: np.ndarray) -> None:
        ids, new = self._before[key]
        ids, among_old, among_new = np.intersect1d(old_ids, ids, assume_unique=True, return_indices=True)
        jumps = np.nan_to_num(abs(new[among_new] - old[among_old]) / sides % 1)
        jumps = np.minimum(jumps, 1 - jumps).max(1)  # A point may have crossed a periodic edge.
        if jumps.max(initial=0) > _LONG_JUMP:
            evidence = f"point {ids[jumps.argmax()]} of {name_in(key)} has jumped by {jumps.max():.0%} of the domain"
            self._findings.hint(Contract.LASTING_IDS, key, evidence)


class CellOwners:
    """Audits an unstructured mesh whenever any rank has set its cells. The ordinary audit compares only the rims."""

    def __init__(self, findings: Findings, problems: Mapping[str, str]) -> None:
        self._findings = findings
        self._problems = problems
        self._audited: dict[str, Topology] = {}

    def check(self, meshes: Collection[Unstructured]) -> None:
        """Collective."""
        findings, own = self._findings, {it.key: it for it in meshes}
        for key in findings.union([key for key, it in own.items() if it.topology is not self._audited.get(key)]):
            copies.audit(findings.comm, mesh := own.get(key))
            verdict = mesh.topology.verdict if mesh else Verdict.SOUND
            fault = self._problems.get(f"{name_in(key)}'s cells")
            if fault and verdict in (Verdict.DOUBLED, Verdict.MISFLAGGED):
                findings.note(Contract.ONE_OWNER, fault)
            # In a folded mesh, which is allowed, cells lie over others without being copies.
            self._search(key, mesh.topology if mesh and verdict is Verdict.SOUND and not mesh.is_empty else None)
        self._audited = {key: it.topology for key, it in own.items()}

    def _search(self, key: str, topology: Topology | None) -> None:
        """Each rank in turn shows the centres of all its cells, and the others look for them in their own."""
        findings, comm = self._findings, self._findings.comm
        own = (topology.positions(False), topology.owned[False]) if topology else None
        for root in range(comm.size):
            if not (shown := codec.decode(comm.broadcast(codec.encode(own) if root == comm.rank else None, root))):
                continue
            centres, is_owned = shown
            owned, ghosts = centres[is_owned], centres[~is_owned]
            if topology and root != comm.rank and len(twice := owned[copies.amid(topology, owned)]):
                evidence = f"the cell at {twice[0].tolist()} is owned on rank {root} and on rank {comm.rank}"
                findings.note(Contract.ONE_OWNER, f"in {name_in(key)}, {evidence}")
            if len(ghosts):
                is_free = copies.cells_at(topology, ghosts) < 0 if topology else np.ones(len(ghosts))
                comm.minimum(is_free := is_free.astype(np.float64))
                if root == comm.rank and is_free.any():  # It may be a periodic image, or lie behind a wall.
                    evidence = f"no rank owns the cell at {ghosts[is_free.argmax()].tolist()}, so replies leave it out"
                    findings.hint(Contract.ONE_OWNER, key, f"in {name_in(key)}, {evidence}")
