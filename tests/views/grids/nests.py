"""Random meshes of three levels whose finer patches lie anywhere, with awkward values, and a plain model of them.

The model has one array for each level of each field, over the whole domain, so copies of a shared face are alike.
"""

import math
from itertools import pairwise, product

import numpy as np

from livesteer import Field
from livesteer.rank.objects import geometry
from livesteer.rank.objects.declare import spatial_spec
from livesteer.rank.objects.objects import Mesh
from livesteer.rank.publishing.publisher import Publisher
from tests.views.grids.worlds import AXES, World

FIELDS = {}
for place in AXES:
    FIELDS |= {
        f"wild_{place}": Field(association=place),
        f"open_{place}": Field(association=place, dtype="bool"),
        f"masked_{place}": Field(association=place, dtype="float32", valid=f"open_{place}"),
        f"label_{place}": Field(association=place, dtype="int64", valid=f"open_{place}"),
    }


class Nest(World):
    def __init__(self, seed, axes=None):
        rng = self.rng = np.random.default_rng(seed)
        axes = self.axes = axes or (2, 2, 1, 3)[seed % 4]
        cells = rng.integers(3, (12, 6, 4)[axes - 1], axes)
        ratios = [tuple(rng.integers(2, 3 if axes == 3 else 5, axes).tolist()) for _ in range(2)]
        widths = [rng.uniform(1, 3, it) if rng.random() < 0.4 else np.full(it, 2.0) for it in cells]
        coarse = [np.append(0, it.cumsum()) + rng.choice([-3, 6e6]) for it in widths]
        refinement = np.cumprod([(1,) * axes, *ratios], 0)
        self.scales = refinement[-1] // refinement
        self.edges = [
            [
                np.interp(np.arange(n * r + 1) / r, np.arange(n + 1), it)
                for it, n, r in zip(coarse, cells, own, strict=True)
            ]
            for own in refinement
        ]
        self.centres = [[(it[1:] + it[:-1]) / 2 for it in level] for level in self.edges]
        self.low, self.high = np.array([(it[0], it[-1]) for it in coarse]).T
        self.patches, lo, hi = [], 0 * cells, cells
        for level in range(3):
            cuts = [sorted({a, b, rng.integers(a, b)}) for a, b in zip(lo, hi, strict=True)]
            self.patches += [(level, *np.transpose(box)) for box in product(*map(pairwise, cuts))]
            lo, hi = np.sort(rng.integers(lo * ratios[level % 2], hi * ratios[level % 2], (2, axes)), 0)
            hi += 1
        self.finest_level = np.zeros(cells * refinement[-1], int)
        for level, lo, hi in self.patches:
            self.finest_level[tuple(map(slice, lo * self.scales[level], hi * self.scales[level]))] = level
        self.values = {name: [self._draw(name, cells * it) for it in refinement] for name in FIELDS}
        shape = geometry.checked(None, None, coarse, None, 3, ratios, 0)
        spec = spatial_spec("sea", "mesh", fields=FIELDS, regions=None, nested=True, **shape)
        self.meshes = [self._mesh(spec, rank) for rank in range(3)]
        self.spec = self.meshes[0].spec

    def more(self, name):
        return np.isin(range(self.axes), AXES[FIELDS[name].association])

    def _draw(self, name, cells):
        rng, shape = self.rng, (cells + self.more(name))[::-1]
        if name.startswith("open"):
            return rng.random(shape) < 0.8
        if name.startswith("label"):
            return 2**60 + rng.integers(1000, size=shape)
        spoilt = rng.random(shape) < rng.choice([0, 0.03, 0.2])
        values = np.where(spoilt, rng.choice([np.nan, np.nan, np.inf, -np.inf]), rng.normal(size=shape))
        return values.astype(FIELDS[name].dtype)

    def _mesh(self, spec, rank):
        mesh, own = Mesh(spec, rank, Publisher(None)), self.patches[rank::3]
        mesh.set_layout(*map(np.array, zip(*own, strict=True)))
        for name in FIELDS:
            arrays = [self.of_patch(name, *it) for it in own]
            mesh[name] = lambda arrays=arrays: arrays
        mesh.arrays()
        return mesh

    def of_patch(self, name, level, lo, hi):
        return self.values[name][level][tuple(map(slice, lo[::-1], (hi + self.more(name))[::-1]))].copy()

    def open_area(self, level, cell, corner):
        """What no finer patch covers of one corner of a cell, added up from the finest cells' corners."""
        scale = self.scales[level]
        halves = [np.arange(it, it + size) for it, size in zip((2 * cell + corner) * scale, scale, strict=True)]
        is_open = self.finest_level[np.ix_(*[it // 2 for it in halves])] <= level
        sides = [np.diff(edges)[it // 2] / 2 for edges, it in zip(self.edges[-1], halves, strict=True)]
        return (is_open * math.prod(np.ix_(*sides))).sum()

    def parts(self):
        """Columns with a row for each corner of each cell, unless finer patches cover all of that corner."""
        rows = []
        for (level, lo, hi), corner in product(self.patches, product((0, 1), repeat=self.axes)):
            cells = lo + np.array(list(np.ndindex(*hi - lo)))
            row = {
                name: it[level][tuple((cells + corner * self.more(name)).T[::-1])] for name, it in self.values.items()
            }
            for key, marks, places in (("centre", self.centres, cells), ("vertex", self.edges, cells + corner)):
                row[key] = np.column_stack([it[at] for it, at in zip(marks[level], places.T, strict=True)])
            row["cell"] = np.insert(cells, 0, level, axis=1)
            rows.append(row | {"weight": np.array([self.open_area(level, it, corner) for it in cells])})
        parts = {key: np.concatenate([row[key] for row in rows]) for key in rows[0]}
        return {key: it[parts["weight"] > 0] for key, it in parts.items()}

    def holds(self, region, positions):
        return super().holds(region, np.minimum(positions, self.high - 1e-6))

    def sample(self, name, points):
        """The nearest value in the finest cell that holds each point."""
        found = np.zeros(len(points), FIELDS[name].dtype)
        for level, lo, hi in self.patches:
            cells, nearest = (
                np.column_stack([it.searchsorted(at) for it, at in zip(marks[level], points.T, strict=True)])
                for marks in (self.edges, self.centres)
            )
            here = ((lo < cells) & (cells <= hi)).all(1)
            found[here] = self.values[name][level][tuple(np.where(self.more(name), nearest, cells - 1)[here].T[::-1])]
        return found
