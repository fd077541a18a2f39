"""Finds the cells that a sum would count twice: copies that aren't flagged as ghosts, and folds in a mesh that moves.

If two ranks own some cells, one of those lies on the rim of either's share. So each rank sends only its rim, and only
to the ranks whose bounds hold it. A centre is the same to the bit in every copy of its cell.
"""

from __future__ import annotations

import numpy as np

from livesteer.budget import clock
from livesteer.model.topology import REACH, Topology, matches
from livesteer.rank.collectives.comm import Communicator, from_first
from livesteer.rank.collectives.exchange import exchange
from livesteer.rank.objects.unstructured import Unstructured


def audit(comm: Communicator, mesh: Unstructured | None) -> None:
    """Collective. `mesh` is None on a rank that lacks it."""
    began_s, bounds, parcels = clock.now_s(), np.full((comm.size, 4), np.inf), {}
    topology = mesh.topology if mesh and not mesh.is_empty else None
    if topology:
        bounds[comm.rank] = topology.bounds
    comm.minimum(bounds.ravel())
    if topology:
        rim, (lows, highs) = topology.centres(rows := topology.rim()), np.hsplit(bounds, 2)
        for rank in np.flatnonzero(((lows <= highs[comm.rank]) & (highs >= lows[comm.rank])).all(1)).tolist():
            if len(within := rim[((lows[rank] <= rim) & (rim <= highs[rank])).all(1)]):
                parcels[rank] = np.append(comm.rank, within).tobytes()
    received = [np.frombuffer(it) for it in exchange(comm, parcels)]
    fault = received and topology and (_copy_among(topology, comm.rank, received) or _fold_among(topology, rows))
    found = from_first(comm, fault.encode() if fault else None)
    if mesh:
        finder, words = found or (0, b"")
        mesh.note_audit(finder, words.decode(), clock.now_s() - began_s if bounds.min() < np.inf else None)


def _copy_among(topology: Topology, rank: int, parcels: list[np.ndarray]) -> str:
    """Names one of these cells that the rank owns too, or twice."""
    senders = np.concatenate([np.full(len(it) // 2, int(it[0])) for it in parcels])
    places, numbers = np.unique(np.concatenate([it[1:] for it in parcels]).view(complex), return_inverse=True)
    rows, found = matches(topology.positions(False), centres := places.view(float).reshape(-1, 2))
    counts = np.bincount(found[topology.owned[False][rows]], minlength=len(places))
    for at in np.flatnonzero(counts[numbers] > (senders == rank)):
        centre = centres[numbers[at]].tolist()
        return f"the cell at {centre} is owned on rank {rank} and on rank {senders[at]}; mark one as a ghost"
    return ""


def _fold_among(topology: Topology, rim: np.ndarray) -> str:
    """Two cells on one side of an edge don't cancel there, so both count as on the rim."""
    starts = topology.connectivity[rim].astype(np.int64)
    ends, at = np.roll(starts, -1, 1), topology.coordset.view(complex)[starts, 0]
    one, other = at[:, 2] - at[:, 0], at[:, -1] - at[:, 1]
    turns = (one.conj() * other).imag
    has_side = (abs(turns) > REACH * abs(at).max(1) * (abs(one) + abs(other)))[:, None] & (starts != ends)
    edges = np.sort(np.where(turns[:, None] > 0, starts << 32 | ends, ends << 32 | starts)[has_side])
    for edge in edges[1:][edges[1:] == edges[:-1]]:
        return f"a cell is folded over its neighbour at {topology.coordset[edge >> 32].tolist()}"
    return ""
