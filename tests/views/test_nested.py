"""Nested 2-D and 3-D meshes on three nodes and two stations, against plain NumPy at each reply's step."""

import numpy as np
import pytest

from livesteer.launch import LocalCluster
from tests.examples.support import finish, simulation
from tests.solvers import nested
from tests.solvers.nested import CELLS, LEVELS, LOW, SIDE

RANKS = 4


class Truth:
    """One step, as whole arrays indexed x first."""

    def __init__(self, dim, step, values=None):
        self.dim, self.present = dim, nested.levels_of(dim, False)
        self.values = values or [nested.wave(dim, step, level) for level in range(LEVELS)]
        self.leaf = nested.levels_of(dim, False)
        for level, lo, hi in nested.boxes(dim, step):
            self.present[level][nested.span(lo, hi)] = self.leaf[level][nested.span(lo, hi)] = True
            if level:
                self.leaf[level - 1][nested.span(lo // 2, hi // 2)] = False

    def centres(self, level):
        index = np.moveaxis(np.indices(self.leaf[level].shape), 0, -1)
        return LOW[: self.dim] + (index + 0.5) * SIDE[: self.dim] / 2**level

    def inside(self, level, box):
        centres = self.centres(level)
        return ((centres >= box[: self.dim]) & (centres < box[self.dim :])).all(-1)

    def cells(self, box):
        """The values, centres and volumes of the finest cells in a box."""
        found = []
        for level in range(LEVELS):
            chosen = self.leaf[level] & self.inside(level, box)
            volumes = np.full(chosen.sum(), np.prod(SIDE[: self.dim] / 2**level))
            found.append((self.values[level][chosen], self.centres(level)[chosen], volumes))
        return map(np.concatenate, zip(*found, strict=True))

    def finest(self):
        whole = self.values[0]
        for level in range(1, LEVELS):
            whole = np.where(self.present[level], self.values[level], np.kron(whole, np.ones((2,) * self.dim)))
        return whole


@pytest.fixture(scope="module", params=[2, 3], ids="{}-D".format)
def world(request, tmp_path_factory):
    options = {"nodes": 3, "ranks": RANKS, "cell_size": 2, "mpi": True, "command": simulation("nested", request.param)}
    with LocalCluster(tmp_path_factory.mktemp("nested"), **options) as cluster, cluster.connect(timeout=60) as run:
        yield request.param, run["mesh"]
        finish(cluster, run)


def some_boxes(dim, count):
    """Each holds at least one coarse cell."""
    random, size = np.random.default_rng(dim), (CELLS * SIDE)[:dim]
    for _ in range(count):
        yield np.tile(LOW[:dim], 2) + np.ravel([random.uniform(*ends, dim) * size for ends in ((0, 0.3), (0.7, 1))])


def test_slices_show_the_finest_cells(world):
    dim, mesh = world
    for axis, plane in [(2, 0)] if dim == 2 else [(0, 21), (1, 13), (2, 9), (2, 23)]:
        shape = np.delete(4 * CELLS, axis)[::-1].tolist()
        where = {"axis": "xyz"[axis], "offset": LOW[axis] + (plane + 0.5) * SIDE[axis] / 4} if dim == 3 else {}
        reply = mesh.window("wave", shape=shape, **where)
        whole = Truth(dim, reply.step).finest()
        np.testing.assert_array_equal(reply.value, (whole.take(plane, axis) if dim == 3 else whole).T)
        assert reply.time == reply.step / 8


def test_reductions_leave_out_ghosts_and_covered_cells(world):
    dim, mesh = world
    for box in some_boxes(dim, 8):
        for view, pick in ((mesh.max, np.argmax), (mesh.min, np.argmin)):
            reply = view("wave", region=box.tolist())
            values, centres, _ = Truth(dim, reply.step).cells(box)
            assert (reply.value, reply.position) == (values[pick(values)], centres[pick(values)].tolist())
        reply = mesh.sum("wave", region=box.tolist())
        values, _, volumes = Truth(dim, reply.step).cells(box)
        assert (reply.value, reply.count) == (pytest.approx(values @ volumes, abs=1e-10), len(values))


def test_the_layout_lists_each_patch_with_its_owner(world):
    dim, mesh = world
    for box in some_boxes(dim, 4):
        reply = mesh.layout(region=box.tolist())
        truth, owners = Truth(dim, reply.step), nested.owners(dim, reply.step, RANKS)
        expected = [
            [level, *lo, *hi, rank]
            for (level, lo, hi), rank in zip(nested.boxes(dim, reply.step), owners, strict=True)
            if truth.inside(level, box)[nested.span(lo, hi)].any()
        ]
        listed = np.column_stack([reply.value[name] for name in ("level", "lo", "hi", "rank")])
        assert sorted(listed.tolist()) == sorted(expected)


def test_commands_write_every_level_at_their_step(world):
    dim, mesh = world
    paint = nested.levels_of(dim, 0.0)
    orders = [("set" if at % 3 == 0 else "add", at + 1.0, box) for at, box in enumerate(some_boxes(dim, 6))]
    tickets = [mesh.command(name, field="paint", value=value, region=box.tolist()) for name, value, box in orders]
    for (name, value, box), ticket in zip(orders, tickets, strict=True):
        outcome = ticket.wait()
        truth = Truth(dim, outcome.step)
        chosen = [truth.present[level] & truth.inside(level, box) for level in range(LEVELS)]
        for cells, where in zip(paint, chosen, strict=True):
            cells[where] = value + (cells[where] if name == "add" else 0)
        touched = sum(chosen[level][nested.span(lo, hi)].any() for level, lo, hi in nested.boxes(dim, outcome.step))
        assert (outcome.status, outcome.pieces) == ("applied", touched)
    for box in some_boxes(dim, 8):
        reply = mesh.sum("paint", region=box.tolist())
        values, _, volumes = Truth(dim, reply.step, paint).cells(box)
        assert reply.value == values @ volumes > 0
