"""Finds what a sum would count twice: copies that aren't flagged as ghosts, and folds in a mesh that moves.

If two ranks own some cells, one of those lies on the rim of either's share. So each rank sends only its rim, and only
to the ranks whose bounds hold it. A centre is the same to the bit in every exact copy of its cell, and a copy that is
rounded otherwise is found where the two rims meet. Likewise a rank sends only those of its vertices that its own
cells don't surround.
"""

from __future__ import annotations

from contextlib import suppress
from typing import NamedTuple

import numpy as np

from livesteer.model.errors import BadRequest
from livesteer.model.topology import REACH, Topology, Verdict, matches
from livesteer.rank.collectives.comm import Communicator, from_first
from livesteer.rank.collectives.exchange import exchange, is_so_anywhere
from livesteer.rank.objects.unstructured import Unstructured

_NOWHERE = np.empty((0, 2))


def audit(comm: Communicator, mesh: Unstructured | None) -> Verdict | None:
    """Gives the mesh a new verdict if any rank awaits one, and returns that. Collective.

    `mesh` is None on a rank that lacks it.
    """
    is_awaited = bool(mesh and mesh.is_audit_due)
    is_due, has_vertex_fields = is_so_anywhere(comm, [is_awaited, bool(mesh and mesh.has_vertex_fields)])
    if not is_due:
        return None
    topology = mesh.topology if mesh and not mesh.is_empty else None
    bounds = np.full((comm.size, 4), np.inf)
    if topology:
        bounds[comm.rank] = topology.bounds
    comm.minimum(bounds.ravel())
    checks = [(Verdict.DOUBLED, _doubled_cell), (Verdict.FOLDED, _folded_cell)]
    if has_vertex_fields:
        checks.append((Verdict.MISFLAGGED, _misflagged_vertex))
    verdict, fault = Verdict.SOUND, ""
    for finding, check in checks:
        if found := from_first(comm, check(comm, topology, bounds).encode() or None):
            verdict = finding
            fault = found[1].decode() if found[0] == comm.rank else ""
            break
    if mesh:
        mesh.note_audit(verdict, fault)
    return verdict


class _Received(NamedTuple):
    places: np.ndarray  # (n, 2), all different
    numbers: np.ndarray  # Which of them each item is, since several may be at one place.
    senders: np.ndarray  # Each item's rank.

    def count_in(self, positions: np.ndarray) -> np.ndarray:
        """For each item, how many of the positions are at its place."""
        return np.bincount(matches(positions, self.places)[1], minlength=len(self.places))[self.numbers]

    def name_copy(self, is_copy: np.ndarray, noun: str, rank: int) -> str:
        for at in np.flatnonzero(is_copy):
            place = self.places[self.numbers[at]].tolist()
            return f"the {noun} at {place} is owned on rank {rank} and on rank {self.senders[at]}; mark one as a ghost"
        return ""


def _trade(comm: Communicator, places: np.ndarray, bounds: np.ndarray) -> _Received | None:
    """Sends each place to the ranks whose bounds hold it, which include this one. Collective."""
    lows, highs = np.hsplit(bounds, 2)
    parcels = {}
    is_near = ((lows <= highs[comm.rank]) & (highs >= lows[comm.rank])).all(1)
    for rank in np.flatnonzero(is_near).tolist() if len(places) else ():
        if len(within := places[((lows[rank] <= places) & (places <= highs[rank])).all(1)]):
            parcels[rank] = np.append(comm.rank, within).tobytes()
    if not (received := [np.frombuffer(it) for it in exchange(comm, parcels)]):
        return None
    senders = np.concatenate([np.full(len(it) // 2, int(it[0])) for it in received])
    unique, numbers = np.unique(np.concatenate([it[1:] for it in received]).view(complex), return_inverse=True)
    return _Received(unique.view(float).reshape(-1, 2), numbers, senders)


def _doubled_cell(comm: Communicator, topology: Topology | None, bounds: np.ndarray) -> str:
    """Names a cell that this rank owns as well as another, or twice. Collective."""
    received = _trade(comm, topology.centres(topology.rim()[0]) if topology else _NOWHERE, bounds)
    if not (received and topology):
        return ""
    counts = received.count_in(topology.own_centres_near(received.places))
    is_own = received.senders == comm.rank
    is_overlaid = _amid_rim(topology, received.places)[received.numbers] & ~is_own if not is_own.all() else False
    return received.name_copy((counts > is_own) | is_overlaid, "cell", comm.rank)


def _amid_rim(topology: Topology, places: np.ndarray) -> np.ndarray:
    rows = topology.rim()[0]
    rim = Topology(topology.connectivity[rows], topology.coordset, np.ones(len(rows), bool), *topology.columns[3:])
    return amid(rim, places)


def amid(topology: Topology, places: np.ndarray) -> np.ndarray:
    """Which places are in the inner half of an owned cell. The centre of a flat cell may lie on another's edge."""
    is_amid = (cells := cells_at(topology, places)) >= 0
    held = cells[is_amid]
    is_amid[is_amid] = cells_at(topology, 2 * places[is_amid] - topology.centres(held)) == held
    return is_amid


def cells_at(topology: Topology, places: np.ndarray) -> np.ndarray:
    """The row of the owned cell at each place, or -1."""
    cells = np.full(len(places), -1)
    with suppress(BadRequest):  # Its own cells overlap, which the other checks name.
        located = topology.locate(places[:, 0].copy(), places[:, 1].copy(), False)
        cells[located.samples()] = located.rows
    return cells


def _misflagged_vertex(comm: Communicator, topology: Topology | None, bounds: np.ndarray) -> str:
    """Names a vertex that this rank owns as well as another, or a corner of its cells that none owns. Collective."""
    if not topology:
        _trade(comm, _NOWHERE, bounds)
        return ""
    at, is_owned, is_corner = topology.coordset, topology.owned[True], topology.own_corners()
    ghosts = at[is_corner & ~is_owned]
    if received := _trade(comm, at[is_owned & (topology.rim()[1] | ~is_corner)], bounds):
        is_copy = (received.count_in(at.compress(is_owned, 0)) > 0) & (received.senders != comm.rank)
        if fault := received.name_copy(is_copy, "vertex", comm.rank):
            return fault
        ghosts = np.delete(ghosts, matches(ghosts, received.places)[0], 0)
    return f"the vertex at {ghosts[0].tolist()} is a ghost on every rank; let one own it" if len(ghosts) else ""


def _folded_cell(comm: Communicator, topology: Topology | None, bounds: np.ndarray) -> str:
    """Two cells on one side of an edge don't cancel there, so both count as on the rim."""
    if not topology:
        return ""
    starts = topology.connectivity[topology.rim()[0]].astype(np.int64)
    ends, at = np.roll(starts, -1, 1), topology.coordset.view(complex)[starts, 0]
    one, other = at[:, 2] - at[:, 0], at[:, -1] - at[:, 1]
    turns = (one.conj() * other).imag
    has_side = (abs(turns) > REACH * abs(at).max(1) * (abs(one) + abs(other)))[:, None] & (starts != ends)
    edges = np.sort(np.where(turns[:, None] > 0, starts << 32 | ends, ends << 32 | starts)[has_side])
    for edge in edges[1:][edges[1:] == edges[:-1]]:
        return f"a cell is folded over its neighbour at {topology.coordset[edge >> 32].tolist()}"
    return ""
