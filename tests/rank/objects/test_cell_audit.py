"""The ranks find any cell that has two owners or is folded, and object to no sound mesh."""

import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from livesteer.model.blueprint import topology_of
from livesteer.rank.objects.copies import audit
from tests.rank.test_misuse import Threads
from tests.views.cells.meshes import make_mesh
from tests.views.cells.test_views import drawn


def verdict(domain, shares):
    """One more rank lacks the mesh."""
    slots, barrier, verdicts = [None] * (len(shares) + 1), threading.Barrier(len(shares) + 1, timeout=60), set()

    def rank_main(rank):
        mesh = None
        if rank < len(shares):
            topology = topology_of(domain, **shares[rank])
            mesh = SimpleNamespace(topology=topology, is_empty=not len(topology.connectivity))
            mesh.note_audit = lambda finder, fault, took_s: verdicts.add(fault)
        audit(Threads(rank, slots, barrier), mesh)

    with ThreadPoolExecutor(len(slots)) as threads:
        list(threads.map(rank_main, range(len(slots))))
    [shared] = verdicts
    return shared


@pytest.mark.parametrize("seed", range(36))
def test_any_forgotten_ghosts_are_found(seed):
    mesh, random = drawn(seed)
    away = np.hypot(*((mesh.centres - mesh.centres.mean(0)) / np.ptp(mesh.vertices, axis=0)).T)
    owners = (away * 4).astype(int) if seed % 2 else random.integers(3, size=len(away))  # Rings' rims never cross.
    shares = [mesh.share(owners, rank, random).described for rank in range(3)]
    assert verdict(mesh.domain, shares) == ""
    ghosts = [(it["ghost"], row) for it in shares for row in it["ghost"].nonzero()[0]]
    for at in random.permutation(len(ghosts))[: [1, None][seed % 4 // 2]]:
        ghosts[at][0][ghosts[at][1]] = False
    assert ("mark one as a ghost" in verdict(mesh.domain, shares)) == bool(ghosts)


def test_a_cell_that_is_listed_twice_or_folded_is_found_within_a_rank():
    mesh = make_mesh(8, np.random.default_rng(0), split=1)
    twice = {"coordset": mesh.vertices, "connectivity": [*mesh.cells, mesh.cells[70][::-1]]}
    assert "on rank 0 and on rank 0" in verdict(mesh.domain, [twice])
    mesh.vertices[40] += 1.3, 0.1
    assert "is folded" in verdict(mesh.domain, [{"coordset": mesh.vertices, "connectivity": mesh.cells}])
