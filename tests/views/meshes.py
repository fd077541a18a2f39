"""Random meshes, a plain NumPy oracle for them, and a stand-in for the tree."""

from __future__ import annotations

import itertools
import math
from dataclasses import dataclass

import numpy as np

from livesteer.model.parts import Layout, MeshPart, Packed, PointsPart, Rows
from livesteer.model.pieces import make_pieces
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import Again, load_view
from livesteer.views import batch, builtin_views
from livesteer.wire import codec

HUGE = 1e30
FIELDS = {
    "level": Field("m", low=-100, high=100, effects=("dt",)),
    "u": Field("m/s", writable=True),
    "v": Field("m/s", dtype="float32", writable=True),
    "kind": Field(dtype="int16", writable=True),
    "wild": Field(writable=True),
    "speed": Field("m/s", derive="numpy:hypot", inputs=("u", "v")),
}
STORED = [name for name, field in FIELDS.items() if field.derive is None]


@dataclass
class Patch:
    level: int
    lo: np.ndarray
    hi: np.ndarray
    fields: dict
    rank: int = 0

    def __getitem__(self, name):
        if name == "speed":
            return np.hypot(self["u"], self["v"])
        return self.fields[name].astype(float)


class Mesh:
    def __init__(self, seed, dim=2, nested=False, uniform=True, ratio=2, levels=4, ghosts=2, side=None):
        self.rng = rng = np.random.default_rng(seed)
        levels = 2 if side else levels if dim == 2 and ratio == 2 else 3
        ratios = ratio if isinstance(ratio, tuple) else (ratio,) * (levels - 1)
        size, roots = side or (4 if dim == 2 else 2) * math.lcm(*ratios), rng.integers(1, 3 if side else 4, dim)
        self.refinement = np.cumprod([1, *ratios])
        low = rng.uniform(-50, 50, dim)
        domain = (*low.tolist(), *(low + rng.uniform(10, 100, dim)).tolist())
        cells = tuple((roots * size).tolist())
        self.spec = ObjectSpec("water", "mesh", 0, domain, cells, levels, ratio, ghosts, nested, FIELDS)
        self.low, self.high, self.patches = low, np.array(domain[dim:]), []
        todo = [(0, np.array(at) * size) for at in np.ndindex(*roots)]
        while todo:
            level, lo = todo.pop()
            ratio = ratios[min(level, levels - 2)]
            children = [(level + 1, lo * ratio + np.array(at) * size) for at in np.ndindex(*[ratio] * dim)]
            if level + 1 < levels and rng.random() < 2 / len(children) + 0.1:
                todo += [child for child in children if not nested or rng.random() < 0.7]
                if not nested:
                    continue
            cuts = [[a, a + size] if uniform else sorted({a, a + size, a + rng.integers(size)}) for a in lo]
            for spans in itertools.product(*map(itertools.pairwise, cuts)):
                self.patches.append(self._patch(level, *np.array(spans).T))
        self.uniform = uniform
        for patch in self.patches if nested else ():
            patch.fields["level"][self.covered(patch)] = HUGE

    def _patch(self, level, lo, hi):
        rng, shape = self.rng, (hi - lo)[::-1]
        fields = {name: (rng.normal(size=shape) * 2).astype(FIELDS[name].dtype) for name in STORED}
        fields["kind"] = fields["kind"].clip(-1, 1)  # many ties
        if rng.random() < 0.3:
            spoilt = rng.random(shape) < rng.choice([0.05, 1.0])
            fields["wild"][spoilt] = rng.choice([np.nan, np.inf, -np.inf], spoilt.sum())
        return Patch(level, lo, hi, fields)

    def spacing(self, level):
        return (self.high - self.low) / (np.array(self.spec.cells) * self.refinement[level])

    def centres(self, patch):
        """(..., dim), shaped like the patch's cells."""
        index = np.moveaxis(np.indices((patch.hi - patch.lo)[::-1])[::-1], 0, -1)
        return self.low + (patch.lo + index + 0.5) * self.spacing(patch.level)

    def covered(self, patch):
        centres = self.centres(patch)
        covered = np.zeros(centres.shape[:-1], bool)
        for other in self.patches if self.spec.nested else ():
            if other.level > patch.level:
                lo, hi = (self.low + (corner - 1e-6) * self.spacing(other.level) for corner in (other.lo, other.hi))
                covered |= ((lo <= centres) & (centres < hi)).all(-1)
        return covered

    def selected(self, patch, region):
        return Region.parse(region or self.spec.domain).contains(*np.moveaxis(self.centres(patch), -1, 0))

    def cells(self, field, region):
        """Values, areas and centres of the cells that count, in order of z, y and x."""
        if not hasattr(self, "_visible"):
            self._visible = [~self.covered(patch) for patch in self.patches]
        found = []
        for patch, visible in zip(self.patches, self._visible, strict=True):
            keep = self.selected(patch, region) & visible
            found.append(
                (patch[field][keep], np.full(keep.sum(), self.spacing(patch.level).prod()), self.centres(patch)[keep])
            )
        values, areas, centres = map(np.concatenate, zip(*found, strict=True))
        order = np.lexsort(centres.round(9).T)
        return values[order], areas[order], centres[order]

    def sample(self, field, points, ranks=None):
        """Values at (..., dim) points, and whether each is missing."""
        spec = self.spec
        count = np.array(spec.cells) * self.refinement[-1]
        finest = np.minimum(np.floor(((points - self.low) * count / (self.high - self.low)).round(9)), count - 1)
        finest = finest.astype(int)
        inside = ((self.low <= points) & (points <= self.high)).all(-1)
        values, missing = np.full(inside.shape, np.nan), np.ones(inside.shape, bool)
        for patch in sorted(self.patches, key=lambda patch: patch.level):
            if ranks is None or patch.rank in ranks:
                cell = finest // (self.refinement[-1] // self.refinement[patch.level])
                here = inside & ((patch.lo <= cell) & (cell < patch.hi)).all(-1)
                values[here], missing[here] = patch[field][tuple((cell[here] - patch.lo).T[::-1])], False
        return values, missing

    def box(self):
        extent = self.high - self.low
        middle = self.low + extent * self.rng.uniform(-0.05, 1.05, len(extent))
        half = extent * self.rng.choice([0.004, 0.05, 0.3, 0.8]) * self.rng.uniform(0.5, 1, len(extent))
        return [*(middle - half).tolist(), *(middle + half).tolist()]

    def polygon(self):
        extent, angles = (self.high - self.low)[:2], np.linspace(0, 2 * np.pi, 9)[:-1]
        middle = self.low[:2] + extent * self.rng.random(2)
        spokes = np.column_stack([np.cos(angles), np.sin(angles)]) * extent * self.rng.uniform(0.2, 0.7, (8, 1))
        return {"type": "Polygon", "coordinates": [(middle + spokes).tolist(), (middle + spokes * 0.3).tolist()]}

    def region(self):
        return [lambda: None, self.box, self.box, self.polygon][self.rng.integers(4)]()

    def deal(self, ranks, bounds=False):
        """Give the patches to ranks at random. Each rank stores them in a way of its own."""
        for patch in self.patches:
            patch.rank = int(self.rng.integers(ranks))
        styles = ["C", "F", "reversed"] if self.uniform else []
        styles += ["list", "packed"] if not self.uniform or self.rng.random() < 0.5 else []
        return [self._part(rank, self.rng.choice(styles), bounds) for rank in range(ranks)]

    def _part(self, rank, style, bounded):
        mine, dim = [patch for patch in self.patches if patch.rank == rank], self.spec.dim
        rows = self.rng.permutation(len(mine) + 2)[: len(mine)]
        corners = (np.array([getattr(p, side) for p in mine], np.int64).reshape(-1, dim) for side in ("lo", "hi"))
        layout = Layout(np.array([patch.level for patch in mine], np.int64), *corners, rows)
        fields = {name: self._store([p.fields[name] for p in mine], rows, style) for name in STORED if mine}
        bounds = {}
        for name in FIELDS if bounded else ():
            low, high = np.zeros((2, len(mine) + 2))
            for patch, row in zip(mine, rows, strict=True):
                slack = self.rng.choice([0, 0.5, 5]) if np.isfinite(patch[name]).all() else np.nan
                low[row], high[row] = patch[name].min() - slack, patch[name].max() + slack
            bounds[name] = (low, high)
        return MeshPart(rank, layout, fields, bounds)

    def _store(self, arrays, rows, style):
        if style == "packed":
            return Packed(np.concatenate([a.ravel() for a in arrays]), np.cumsum([0] + [a.size for a in arrays])[:-1])
        ghost = HUGE if arrays[0].dtype.kind == "f" else 30000
        padded = [np.pad(array, self.spec.ghosts, constant_values=ghost) for array in arrays]
        listed = [np.full_like(padded[0], ghost) for _ in range(len(rows) + 2)]
        for row, array in zip(rows, padded, strict=True):
            listed[row] = np.asfortranarray(array) if row % 2 else array
        if style == "list":
            return listed
        return np.flip(np.flip(np.stack(listed)).copy()) if style == "reversed" else np.array(listed, order=style)


class Cloud:
    """Points in order of id, a few of them outside the domain. Every rank also has ghosts that hold huge values."""

    def __init__(self, count):
        self.rng = rng = np.random.default_rng(count)
        fields = {"level": Field("m", writable=True), "history": Field(dtype="int64", writable=True)}
        fields["squared"] = Field(derive="numpy:square", inputs=("level",))
        self.spec = ObjectSpec("gauges", "points", 0, (0, 0, 10, 5), fields=fields)
        self.ids = np.sort(rng.choice(100 * count, count, replace=False)) - 5000
        self.positions = rng.uniform(-0.1, (10.1, 5.1), (count, 2))
        level = np.where(rng.random(count) < 0.02, np.nan, rng.integers(-9, 9, count))
        self.columns = {"level": level, "history": rng.integers(1000, size=(count, 3))}

    def deal(self, ranks):
        self.owners, parts = self.rng.integers(max(1, ranks - 1), size=len(self.ids)), []
        for rank in range(ranks):
            rows = self.rng.permutation(np.flatnonzero((self.owners == rank) | (self.rng.random(len(self.ids)) < 0.01)))
            ghost, columns = self.owners[rows] != rank, {name: column[rows] for name, column in self.columns.items()}
            for column in columns.values():
                column[ghost] = 10**9
            parts.append(PointsPart(rank, Rows(self.ids[rows], self.positions[rows], ghost), columns))
        return parts


def on_nodes(spec, parts, nodes):
    return [make_pieces(spec, parts[node::nodes], 7, 0.5) for node in range(nodes)]


def carried(value):
    return codec.decode(codec.encode(value))


def ask(nodes, view_name, silent=(), rounds=None, later=(), covers_known=True, **args):
    """Run a query as the tree would, joining in a random order. Also checks the plan's cover and its area proof.

    `silent[n]` is the set of nodes that miss round n, and `later[n]` the nodes as they are in round n + 1 and after.
    Each round's partial answers are added to `rounds`.
    """
    spec, rng = nodes[0].spec, np.random.default_rng(len(nodes))
    path = view_name if ":" in view_name else builtin_views(spec.kind)[view_name].path
    result = Again(load_view(path).plan(spec, carried(args), len(nodes)))
    for number in range(6):
        plan, answers, hidden = result.plan, [], 0
        question, missing = batch.pack(5, spec.key, path, plan), silent[number] if number < len(silent) else ()
        nodes = later[number - 1] if 0 < number <= len(later) else nodes
        for node, pieces in enumerate(nodes):
            if node in missing:
                hidden |= pieces.cover()
                continue
            answers.append(batch.answer(question, {spec.key: pieces}.get))
            own = batch.split(answers[-1:])[5]
            if plan.cover is not None and not own.error and not plan.cover & pieces.cover():
                assert (own.partials, own.area) == ([], 0), "the cover ruled out a node that had something"
        if rounds is not None:
            rounds.append(batch.split(answers)[5].partials if answers else [])
        while len(answers) > 1 and rng.random() < 0.8:
            answers = [answers[index] for index in rng.permutation(len(answers))]
            some = answers[: rng.integers(1, len(answers) + 1)]
            answers[: len(some)] = [batch.join(some) if rng.random() < 0.5 else batch.merge(some, question)]
        found = batch.split(answers).get(5)
        proved = found is not None and plan.needed is not None and found.area >= plan.needed
        result = batch.finish(spec, path, plan, found, proved or not missing, hidden if covers_known else None)
        if plan.needed is not None and spec.kind == "mesh" and not missing and not isinstance(result, Again):
            assert found.area == plan.needed
        if not isinstance(result, Again):
            return carried(result)
    raise AssertionError("the view kept asking again")
