"""Random built-in commands on random meshes do just what a plain NumPy model does, on real ranks.

The meshes are nested, staggered, masked, holed, aliased or behind setters, and the regions thin, ragged or vast. An
outcome is `applied` only if all of the write arrived, a gather goes back with no value invented, and no rank raises.
"""

from dataclasses import dataclass
from itertools import product

import numpy as np
import pytest
import shapely

from livesteer import BadRequest, Field, Region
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


def holding(patches, x, y):
    """Each patch that has a cell at a place, the coarsest first, with that cell's index."""
    cells = [(it, (np.array([x, y]) * 2**it.level).astype(int) - it.lo) for it in patches]
    return [(it, tuple(cell[::-1])) for it, cell in cells if cell.min() >= 0 and cell.max() < PATCH]


def has_gap(scene, region):
    """Whether a chosen cell lies under a finer level, of which the region holds no cell anywhere near it."""
    for patch in scene.patches:
        for x, y in np.transpose([it[scene.chosen(patch, region)] for it in scene.places(patch)]):
            side = 0.5 ** holding(scene.patches, x, y)[-1][0].level
            near = [((it // side + np.arange(-3, 4) + 0.5) * side).clip(side / 2, SIDE - side / 2) for it in (x, y)]
            if not Region.parse(region).contains(*np.meshgrid(*near)).any():
                return True
    return False


def slips_through(scene, region):
    """Whether it passes between two neighbouring centres of some level, and holds neither."""
    shape = shapely.geometry.shape(region) if isinstance(region, dict) else shapely.box(*np.clip(region, -9, 99))
    for level in {it.level for it in scene.patches}:
        xs, ys = [(np.arange(-1, (SIDE << level) + 1) + (1 - it) / 2) / 2**level for it in scene.extra]
        at = np.stack(np.meshgrid(xs, ys), -1)
        for links in (np.stack([at[1:], at[:-1]], 2), np.stack([at[:, 1:], at[:, :-1]], 2)):
            is_out = ~Region.parse(region).contains(links[..., 0], links[..., 1]).any(2)
            if shape.intersects(shapely.linestrings(links[is_out])).any():
                return True
    return False


@pytest.mark.parametrize("seed", range(60))
def test_a_write_reaches_each_of_its_cells_once_or_says_that_it_has_not(seed):
    scene = Scene(seed, **({"nested": True, "levels": 3, "association": "element"} if seed % 3 == 0 else {}))
    for _ in range(12):
        region, value = scene.region(), int(scene.random.integers(1, 9))
        name = str(scene.random.choice(["set", "add", "scatter"]))
        args = {"value": value}
        if name == "scatter":
            methods = ["sample", "surface"][: 1 + (scene.dtype == "float64")]
            args = {"values": np.full(scene.random.integers(1, 3, 2), value), "resample": methods[seed % len(methods)]}
        try:
            command = scene.job.command(name, field="u", region=region, **args)
        except BadRequest:
            continue
        times = scene.random.integers(1, 3)
        result = scene.job.apply(*[command] * times)
        for patch in scene.patches if result.fate != "rejected" else ():
            chosen = scene.chosen(patch, region)
            patch.expected[chosen] = patch.expected[chosen] + times * value if name == "add" else value
        scene.check()
        hidden, gaps = (result.shortfall.hidden, result.shortfall.gaps) if result.fate == "partial" else (0, 0)
        if gaps:
            assert slips_through(scene, region)
            assert any(Region.parse(region).contains(*scene.places(it)).any() for it in scene.patches)
        if result.fate in ("rejected", "partial"):
            assert gaps or hidden or "finer patch" in result.error
            assert scene.nested or not (hidden or result.error)
        else:
            assert result.fate == (
                "applied" if any(scene.chosen(it, region).any() for it in scene.patches) else "missed"
            )
        if scene.association == "element" and not scene.masked and result.fate != "rejected":
            assert bool(hidden) == has_gap(scene, region)


@pytest.mark.parametrize("seed", range(40))
def test_no_scatter_over_any_box_fails_on_a_rank_or_writes_what_it_was_not_given(seed):
    scene = Scene(seed, dtype="float64")
    for method in ("mean", "surface", "max", "min", "sample") * 3:
        sizes = 10.0 ** scene.random.choice([-320, -17, -13, -6, 0, 0, 0, 1, 6, 17, 30], (2, 2))
        box = (scene.random.integers(0, 4, 2) + sizes * [[-1], [1]]).ravel().tolist()
        values = np.full(scene.random.choice([1, 1, 3], 2), 200.0)
        try:
            result = scene.job.run("scatter", field="u", values=values, region=box, resample=method)
        except BadRequest:
            continue
        assert result.fate in ("applied", "partial", "missed") or "finer patch" in result.error
        assert all(((it.cells == it.expected) | (it.cells == 200)).all() for it in scene.patches)


@pytest.mark.parametrize("seed", range(60))
def test_a_gather_that_is_put_back_restores_its_cells_and_no_others(seed):
    scene = Scene(seed)
    region = [1.7, 0.7, 6.4, 5.2] if seed % 2 else [0, 0, SIDE, SIDE]
    saved = scene.gather(region)
    assert scene.put_back(saved).fate == "applied"
    scene.check()
    lacking = 0
    for patch in scene.patches:
        patch.cells[...] = 0
        patch.expected[~scene.chosen(patch, region)] = 0
        lacking -= scene.chosen(patch, region).sum()
        patch.wet = np.ones_like(patch.wet)
        lacking += scene.chosen(patch, region).sum()
    result = scene.put_back(saved)
    assert (result.fate, result.shortfall and result.shortfall.lacking) == (
        ("partial", lacking) if lacking else ("applied", None)
    )
    scene.check()


@pytest.mark.parametrize("seed", range(30))
def test_after_a_regrid_a_cell_takes_only_what_covered_it(seed):
    scene = Scene(seed, association="element", dtype="float64")
    saved, old = scene.gather(), scene.patches
    scene.regrid()
    finest, lacking = 2 ** (scene.levels - 1), 0
    rasters = np.full((scene.levels, 2, SIDE * finest, SIDE * finest), np.nan)  # of values, and of being covered
    for patch in old:
        scale = finest >> patch.level
        box = tuple(map(slice, patch.lo[::-1] * scale, (patch.lo[::-1] + PATCH) * scale))
        rasters[(patch.level, 0, *box)] = np.kron(np.where(patch.wet, patch.cells, np.nan), np.ones((scale, scale)))
        rasters[(patch.level, 1, *box)] = 1
    for patch in scene.patches:
        scale, pictures = finest >> patch.level, [rasters[0, 0]]
        for values, covered in rasters[1:]:
            pictures.append(np.where(covered == 1, values, pictures[-1]))
        (x, y), width = patch.lo * scale, PATCH * scale
        means = np.array(pictures)[:, y : y + width, x : x + width].reshape(-1, PATCH, scale, PATCH, scale).mean((2, 4))
        # A cell that is hidden now gets its own value, and any other what the views showed there.
        top_level = np.vectorize(lambda x, y: holding(scene.patches, x, y)[-1][0].level)(*scene.places(patch))
        means = np.where(top_level > patch.level, means[patch.level], means[-1])
        np.copyto(patch.expected, means, where=patch.wet & np.isfinite(means))
        lacking += (patch.wet & np.isnan(means)).sum()
    result = scene.put_back(saved)
    assert (result.shortfall.lacking if result.fate == "partial" else 0) == lacking
    scene.check()


@pytest.mark.parametrize("seed", range(6))
def test_a_gather_of_another_mesh_fills_no_gap_either(seed):
    alike = {"association": "element", "nested": False, "dtype": ["float64", "int32"][seed % 2]}
    source, scene = Scene(seed, levels=1, masked=True, **alike), Scene(seed + 1, levels=2, **alike)
    for patch in scene.patches:
        for cell in zip(*patch.wet.nonzero(), strict=True):
            for old, index in holding(source.patches, *[it[cell] for it in scene.places(patch)]):
                patch.expected[cell] = old.cells[index] if old.wet[index] else patch.expected[cell]
    assert scene.put_back(source.gather()).fate == "partial"
    scene.check()
