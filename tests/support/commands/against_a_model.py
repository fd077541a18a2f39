"""The helpers that tests/commands/test_against_a_model.py shares with other tests."""

from dataclasses import dataclass
from itertools import product

import numpy as np

from livesteer import Field, Region
from livesteer.client import put_back
from livesteer.export.fields import Fields
from tests.commands.ranks import Ranks

SIDE, PATCH = 8, 4  # in cells of level 0, which have sides of 1, and in a patch's own
STAGGERS = {"element": (0, 0), "face_x": (1, 0), "vertex": (1, 1)}


@dataclass(eq=False)
class Patch:
    level: int
    lo: np.ndarray
    rank: int
    cells: np.ndarray  # the solver's
    wet: np.ndarray
    expected: np.ndarray


class Scene:
    def __init__(self, seed, **fixed):
        self.random = random = np.random.default_rng(seed)
        choices = {"levels": [1, 2, 3], "nested": [True, False], "association": list(STAGGERS), "ranks": [1, 2, 3]}
        choices |= {"memory": ["listed", "aliased", "setter"], "masked": [True, False], "dtype": ["float64", "int32"]}
        choices |= {"holes": [0, 0.2]}
        vars(self).update({name: it[random.integers(len(it))] for name, it in choices.items()} | fixed)
        self.extra = np.array(STAGGERS[self.association])
        self.job = Ranks(self._declare, self.ranks)
        self.regrid()

    def _declare(self, steering, rank):
        own = {"association": self.association}
        fields = {
            "u": Field(dtype=self.dtype, valid="wet" * self.masked, **own, writable=True),
            "wet": Field(dtype="bool", **own, writable=True),
        }
        shape = {"domain": (0, 0, SIDE, SIDE), "cells": (SIDE, SIDE), "levels": self.levels, "nested": self.nested}
        mesh = steering.mesh("sea", fields=fields, **shape)

        def get():
            return [it.cells for it in self.of(rank)]

        def put(arrays):
            for patch, array in zip(self.of(rank), arrays, strict=True):
                patch.cells = array

        mesh["u"] = (get, put) if self.memory == "setter" else get
        mesh["wet"] = lambda: [it.wet for it in self.of(rank)]
        return mesh

    def of(self, rank):
        return [it for it in self.patches if it.rank == rank]

    def regrid(self):
        random, self.patches = self.random, []
        corners = [np.array(it) * PATCH for it in product(range(SIDE // PATCH), repeat=2)]
        corners = [corners[0], *[it for it in corners[1:] if random.random() >= self.holes]]
        for level in range(self.levels):
            whole = random.integers(1, 99, shape := ((SIDE << level) + 1,) * 2).astype(self.dtype)
            wet, finer = random.random(shape) >= 0.2 * self.masked, []
            for lo in corners:
                if is_refined := level + 1 < self.levels and random.random() < 0.6:
                    finer += [2 * lo + PATCH * np.array(it) for it in product(range(2), repeat=2)]
                if self.nested or not is_refined:
                    box = tuple(map(slice, lo[::-1], (lo + PATCH + self.extra)[::-1]))
                    cells = whole[box] if self.memory == "aliased" else whole[box].copy()
                    rank = level % self.ranks if self.memory == "aliased" else random.integers(self.ranks)
                    self.patches.append(Patch(level, lo, rank, cells, wet[box], cells.copy()))
            corners = finer
        for rank, mesh in enumerate(self.job.targets):
            own = self.of(rank)
            mesh.set_layout([it.level for it in own], [it.lo for it in own], [it.lo + PATCH for it in own])

    def places(self, patch):
        """The x and y of its values. Those on the domain's far edges count as just within it."""
        along = [patch.lo[it] + np.arange(PATCH + self.extra[it]) + (1 - self.extra[it]) / 2 for it in (0, 1)]
        return np.meshgrid(*[np.minimum(it / 2**patch.level, SIDE - 1e-9) for it in along])

    def chosen(self, patch, region):
        return Region.parse(region).contains(*self.places(patch)) & patch.wet

    def region(self):
        random = self.random
        (x0, y0), (x1, y1) = np.sort(random.uniform(-1, SIDE + 1, (2, 2)), 0).tolist()
        kind, far = random.choice(["box", "thin", "vast", "polygon", "all"]), 10.0 ** random.integers(3, 31)
        if kind == "polygon":
            ring = random.uniform(0, SIDE, (3, 2)).tolist()
            return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
        if kind == "thin":
            y0, y1 = random.integers(SIDE) + 0.5 + random.uniform(0, 0.3, 2) * (-1, 1)
        return {"vast": [x0, -far, x1, far], "all": [0, 0, SIDE, SIDE]}.get(kind, [x0, float(y0), x1, float(y1)])

    def gather(self, region=None):
        table = [(it.level, it.lo, it.lo + PATCH) for it in self.patches]
        table = np.array(table, [("level", "i8"), ("lo", "i8", 2), ("hi", "i8", 2)]).view(np.recarray)
        values = np.stack([np.where(it.wet, it.cells, np.nan) if self.masked else it.cells for it in self.patches])
        return _Gather(self.job.spec, table, {"u": values}, {"u": ""}, region, 1, 0.0, [], int(self.extra @ (1, 2)))

    def put_back(self, gather):
        return self.job.run("scatter", **put_back.unwrapped(self.job.spec, {"field": "u", "values": gather}))

    def check(self):
        for patch in self.patches:
            np.testing.assert_array_equal(patch.cells, patch.expected)


class _Gather(Fields):
    def __getitem__(self, field):
        return self
