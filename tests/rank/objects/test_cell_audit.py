"""The ranks find cells that are folded and cells or vertices with two owners, and object to no sound mesh."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest

from livesteer import BadRequest
from livesteer.model.blueprint import topology_of
from livesteer.model.topology import Verdict
from livesteer.model.view import TooSoon
from livesteer.rank.objects.copies import audit
from tests.support import unmet
from tests.support.rank.misuse import Threads
from tests.support.views.cells.views import drawn
from tests.views.cells.meshes import Run, make_mesh, plane


def audited(topologies, has_vertex_fields=True):
    """Gives each its verdict, and returns what the status would say. One more rank lacks the mesh."""
    slots, faults = [None] * (len(topologies) + 1), []
    barrier = threading.Barrier(len(slots), timeout=60)

    def rank_main(rank):
        mesh = None
        if rank < len(topologies):
            it = topologies[rank]
            it.judge(Verdict.AWAITED)
            mesh = SimpleNamespace(topology=it, is_empty=not len(it.connectivity))
            mesh.is_audit_due = True
            mesh.has_vertex_fields = has_vertex_fields
            mesh.note_audit = lambda verdict, fault: (it.judge(verdict), faults.append(fault))
        audit(Threads(rank, slots, barrier), mesh)

    with ThreadPoolExecutor(len(slots)) as threads:
        list(threads.map(rank_main, range(len(slots))))
    [shared] = {it.verdict for it in topologies}
    assert sum(map(bool, faults)) == (shared is not Verdict.SOUND)
    return "".join(faults)


def verdict(domain, shares, has_vertex_fields=False):
    return audited([topology_of(domain, **it) for it in shares], has_vertex_fields)


def run_with(mesh, owners, mistake):
    """`mistake` may change a rank's arguments to set_topology."""
    share = mesh.share

    def mistaken(owners, rank, random):
        it = share(owners, rank, random)
        mistake(rank, it.described)
        return it

    mesh.share = mistaken
    run = Run(mesh, owners, np.random.default_rng(0))
    return run, audited([it.topology for it in run.parts])


def halves_with(mistake):
    mesh = make_mesh(8, np.random.default_rng(0))
    return run_with(mesh, (mesh.centres[:, 0] > 4).astype(int), mistake)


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


@pytest.mark.parametrize("seed", range(36))
def test_any_one_wrong_vertex_flag_is_found(seed):
    mesh, random = drawn(seed)
    owners = (mesh.centres[:, 0] > mesh.centres[:, 0].mean()) if seed % 2 else random.integers(3, size=len(mesh.cells))
    shares = [mesh.share(owners, rank, random).described for rank in range(3)]
    assert verdict(mesh.domain, shares, True) == ""
    flags = max([it["vertex_ghost"] for it in shares], key=len)
    flags[row := random.integers(len(flags))] ^= True
    assert ("a ghost on every rank" if flags[row] else "mark one as a ghost") in verdict(mesh.domain, shares, True)


@pytest.mark.parametrize("flag", [False, True])
def test_wrong_vertex_flags_spoil_no_value_and_withhold_the_count(flag):
    run, fault = halves_with(lambda rank, given: given.update(vertex_ghost=flag))
    assert "the vertex at" in fault
    mean = run.ask("mean", field="heat")
    assert mean["value"] == pytest.approx(9) and not mean.keys() & {"count", "plain"}
    assert run.ask("max", field="heat")["value"] == plane(np.array([8, 0]))
    assert run.ask("mean", field="depth")["count"] == len(run.owners)


@pytest.mark.parametrize("view", ["sum", "max"])
@pytest.mark.parametrize("found", [Verdict.AWAITED, Verdict.DOUBLED, Verdict.FOLDED])
def test_only_the_extremes_of_a_folded_mesh_are_answered(found, view):
    run, _ = halves_with(lambda rank, given: None)
    right = run.ask(view, field="depth")
    run.parts[1].topology.judge(found)
    if (found, view) == (Verdict.FOLDED, "max"):
        assert run.ask(view, field="depth") == right
    else:
        with pytest.raises(TooSoon if found is Verdict.AWAITED else BadRequest):
            run.ask(view, field="depth")


def disown_a_cell(rank, given):
    given["ghost"][given["ghost"].argmin()] = True


def own_copies_that_are_rounded_otherwise(rank, given):
    given.update(ghost=False, coordset=given["coordset"] * (1 - 1e-9 * rank))


def test_a_flat_cell_on_another_ranks_edge_is_no_copy():
    at = [[0, 0], [2, 0], [0, 2], [1, 1], [2, 2]]
    shares = [{"coordset": at, "connectivity": it} for it in ([[0, 1, 2]], [[1, 3, 2], [1, 4, 3], [3, 4, 2]])]
    assert verdict((0, 0, 2, 2), shares) == ""


@pytest.mark.parametrize(
    "mistake",
    [pytest.param(disown_a_cell, marks=unmet("bug 832: it looks like a halo")), own_copies_that_are_rounded_otherwise],
)
def test_a_cell_with_no_owner_or_an_inexact_copy_spoils_no_area(mistake):
    with suppress(BadRequest):
        assert halves_with(mistake)[0].ask("area")["value"] == pytest.approx(64)


@unmet("bug 832: only the rim is searched")
def test_an_inexact_copy_is_found_deep_within_another_ranks_share():
    mesh = make_mesh(16, np.random.default_rng(0), split=1)
    inner = np.array(mesh.cells)[np.abs(mesh.centres - mesh.centres.mean(0)).max(1) < 2]
    shares = [(mesh.vertices, mesh.cells), (mesh.vertices * (1 - 1e-9), inner)]
    assert "mark one as a ghost" in verdict(mesh.domain, [{"coordset": at, "connectivity": it} for at, it in shares])
