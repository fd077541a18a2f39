"""Unstructured meshes, cut up among ranks as a solver would, and asked through the real views in one process."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from livesteer.model.blueprint import topology_of
from livesteer.model.parts import CellsPart
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import load_view
from livesteer.views import batch, builtin_views
from livesteer.wire import codec


def plane(at):
    """Both triangles and quadrilaterals interpolate this exactly."""
    return 3 + 2 * at[..., 0] - 0.5 * at[..., 1]


@dataclass
class Share:
    rows: np.ndarray  # of the whole mesh's cells
    vertex_rows: np.ndarray
    described: dict  # the arguments of set_topology


@dataclass
class Mesh:
    domain: tuple
    vertices: np.ndarray
    cells: list

    @property
    def centres(self):
        return np.array([self.vertices[cell].mean(0) for cell in self.cells])

    def share(self, owners, rank, random):
        """With a layer of ghosts, in a shuffled order, and with each cell's corners turned or reversed."""
        vertex_owners = np.full(len(self.vertices), -1)
        for cell, owner in zip(self.cells, owners, strict=True):
            vertex_owners[cell] = owner
        touched = {it for cell, owner in zip(self.cells, owners, strict=True) if owner == rank for it in cell}
        rows = random.permutation([at for at, cell in enumerate(self.cells) if touched.intersection(cell)]).astype(int)
        used = random.permutation(sorted({it for row in rows for it in self.cells[row]})).astype(int)
        local = dict(zip(used.tolist(), range(len(used)), strict=True))
        turned = [np.roll(self.cells[row], random.integers(4))[:: random.choice([1, -1])] for row in rows]
        described = {
            "coordset": self.vertices[used],
            "connectivity": np.array([local[it] for cell in turned for it in cell], int),
            "sizes": np.array([len(cell) for cell in turned], int),
            "ghost": np.asarray(owners)[rows] != rank,
            "vertex_ghost": vertex_owners[used] != rank,
        }
        return Share(rows, used, described)


def make_mesh(side, random, domain=(0, 0, 8, 8), jitter=0.0, grading=1.0, split=0.5, hole=False):
    """Squares, of which a share is `split` into triangles. The hole is the middle quarter of each side."""
    at = np.stack(np.meshgrid(np.arange(side + 1.0), np.arange(side + 1.0)), -1)
    at[1:-1, 1:-1] += random.uniform(-jitter, jitter, at[1:-1, 1:-1].shape)
    low, high = np.reshape(domain, (2, 2))
    cells = []
    for j, i in np.ndindex(side, side):
        if hole and max(abs(i + 0.5 - side / 2), abs(j + 0.5 - side / 2)) < side / 8:
            continue
        first = j * (side + 1) + i
        a, b, c, d = np.roll([first, first + 1, first + side + 2, first + side + 1], random.integers(2)).tolist()
        cells += [[a, b, c], [a, c, d]] if random.random() < split else [[a, b, c, d]]
    return Mesh(tuple(map(float, domain)), low + (high - low) * (at.reshape(-1, 2) / side) ** grading, cells)


MESHES = [make_mesh(side, np.random.default_rng(side), hole=True) for side in (8, 16)]  # of bay.py
FIELDS = {
    "number": Field(dtype="int64", writable=True),
    "depth": Field("m", writable=True),
    "heat": Field("K", association="vertex", writable=True),
    "label": Field(dtype="int32", association="vertex", writable=True),
}


def fields_of(mesh, share):
    return {
        "number": share.rows.astype(np.int64),
        "depth": plane(mesh.centres)[share.rows],
        "heat": plane(mesh.vertices)[share.vertex_rows],
        "label": share.vertex_rows.astype(np.int32),
    }


class Run:
    """Each rank is a node of its own. Ghost cells hold nonsense, which no reply may show."""

    def __init__(self, mesh, ranks, random, **declared):
        views = builtin_views("unstructured")
        self.spec = ObjectSpec("bay", "unstructured", domain=mesh.domain, fields=FIELDS, views=views, **declared)
        self.owners = random.integers(ranks, size=len(mesh.cells)) if np.isscalar(ranks) else ranks
        self.parts = []
        for rank in range(max(self.owners) + 1):
            share = mesh.share(self.owners, rank, random)
            fields = fields_of(mesh, share)
            fields["number"][share.described["ghost"]], fields["depth"][share.described["ghost"]] = -99, 1e30
            self.parts.append(CellsPart(rank, topology_of(mesh.domain, **share.described), fields))

    def ask(self, view, silent=(), **args):
        path, answers, doubted = self.spec.views[view].path, [], 0
        plan = load_view(path).plan(self.spec, args, len(self.parts))
        for part in self.parts:
            pieces = make_pieces(self.spec, [part], 1, 0.0)
            if part.rank in silent:
                doubted |= pieces.cover()
            elif pieces.cover() & plan.cover:
                answers.append(batch.answer(batch.pack(1, "bay", path, plan), lambda key, it=pieces: it))
        answer = batch.split([batch.join(answers)]).get(1)
        proved = bool(answer) and plan.needed is not None and answer.area >= plan.needed
        result = codec.decode(codec.encode(batch.finish(self.spec, path, plan, answer, proved or not silent, doubted)))
        return load_view(path).unpack(result) if "packed" in result else result
