"""Finer patches that end inside coarser cells. Each point of the domain must count once, with its finest value."""

from itertools import pairwise

import numpy as np
import pytest

from livesteer import View
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import Field, ObjectSpec
from tests.views.meshes import ask, on_nodes

FINEST = 2


class Integral(View):
    def evaluate(self, pieces, args):
        return float(sum([(it["h"] * it.true_area).sum(where=it.mask) for it in pieces.stacks()]))

    def merge(self, partials, args):
        return sum(partials)


def mesh(seed, ratio, **declared):
    """Two nodes with a patch of each level, which lie anywhere, and one node with the same values on the finest."""
    rng, cells = np.random.default_rng(seed), np.array([8, 4])
    spec = ObjectSpec("sea", "mesh", 0, (0, 20, 8, 60), (8, 4), 3, ratio, 0, True, {"h": Field("m")}, **declared)
    whole, parts = np.zeros(cells[::-1] * ratio**FINEST), []
    for level in range(FINEST + 1):
        lo, hi = np.sort(rng.integers(0, cells * ratio**level, (2, 2)), 0) if level else (0 * cells, cells - 1)
        hi, scale = hi + 1, ratio ** (FINEST - level)
        values = rng.uniform(1, 2, (hi - lo)[::-1])
        whole[tuple(map(slice, lo[::-1] * scale, hi[::-1] * scale))] = np.kron(values, np.ones((scale, scale)))
        parts.append(MeshPart(level, Layout(*map(np.array, ([level], [lo], [hi], [0]))), {"h": values[None]}))
    layout = Layout(*map(np.array, ([FINEST], [(0, 0)], [whole.shape[::-1]], [0])))
    return on_nodes(spec, parts, 2), on_nodes(spec, [MeshPart(0, layout, {"h": whole[None]})], 1)


@pytest.mark.parametrize("declared", [{}, {"crs": "EPSG:4326"}], ids=["flat", "globe"])
@pytest.mark.parametrize("ratio", [2, 3])
@pytest.mark.parametrize("seed", range(8))
def test_totals_are_those_of_the_finest_value_at_each_point(seed, ratio, declared):
    nested, plain = mesh(seed, ratio, **declared)
    for view in ("max", "min", "mean", "sum"):
        for args in ({}, {"where": "h > 1.5"}, {"region": [2, 30, 7, 50]}):
            expected = ask(plain, view, field="h", **args)["value"]
            assert ask(nested, view, field="h", **args)["value"] == pytest.approx(expected, rel=1e-10)
    total = ask(plain, "sum", field="h")["value"]
    assert ask(nested, f"{__name__}:Integral")["value"] == pytest.approx(total, rel=1e-10)


@pytest.mark.parametrize("seed", range(8))
def test_regions_that_cut_cells_too_add_up_to_the_whole(seed):
    nested, plain = mesh(seed, 3)
    edges = [0, *np.sort(np.random.default_rng(seed).uniform(0, 8, 12)).tolist(), 8]
    strips = [ask(nested, "sum", field="h", region=[a, 20, b, 60]) for a, b in pairwise(edges)]
    assert sum([it["value"] for it in strips]) == pytest.approx(ask(plain, "sum", field="h")["value"], rel=1e-10)
