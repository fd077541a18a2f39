"""Writes at the limits of a field's type, of a gather's form and of a mesh's depth."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer import BadRequest, Field
from livesteer.model.entries import Command
from livesteer.model.footprint import EVERYWHERE, footprint
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import ObjectSpec
from tests.commands.ranks import Ranks
from tests.commands.staging import one_patch, write
from tests.support import unmet


@pytest.mark.parametrize(("more", "beyond"), [(-0.15, 0.0099999), (0.15, 0.2000001)])
def test_a_float32_at_its_limit_can_be_put_back(more, beyond):
    cells = np.full((2, 2), 0.1, np.float32)
    mesh = one_patch(cells, field=Field(dtype="float32", low=0.01, high=0.2))
    write(*mesh, "add", field="f", value=more)
    saved = cells.copy()
    assert not 0.01 <= saved.item(0) <= 0.2
    write(*mesh, "set", field="f", value=0.1)
    write(*mesh, "scatter", field="f", values=saved)
    assert (cells == saved).all()
    with pytest.raises(BadRequest, match="f must be"):
        write(*mesh, "set", field="f", value=beyond)


@pytest.mark.parametrize("patches", [[[0, 0, 0, 2, 1]], [[0, 3, 3, 5, 5]], [[1, 0, 0, 2, 2]]])
def test_a_gather_that_does_not_fit_is_refused_before_its_group_begins(patches):
    cells = np.zeros((4, 4))

    def declare(steering, rank):
        mesh = steering.mesh("m", domain=(0, 0, 4, 4), cells=(4, 4), fields={"f": Field(writable=True)})
        mesh.set_layout(0, (0, 0), (4, 4))
        mesh["f"] = lambda: cells
        return mesh

    ranks, gather = Ranks(declare), {"field": "f", "values": np.ones((1, 4)), "region": (0, 0, 2, 2)}
    with pytest.raises(BadRequest, match="patches ha"):
        ranks.command("scatter", patches=patches, **gather)
    fitting = ranks.command("scatter", patches=[[0, 0, 0, 2, 2]], **gather)
    uploaded = replace(fitting, args=fitting.args | {"patches": np.array(patches)})  # No gateway has read those.
    for _ in range(2):
        ranks.run("set", field="f", value=0)
    result = ranks.apply(ranks.command("set", field="f", value=5), uploaded)
    assert (result.fate, result.part, cells.max()) == ("rejected", 2, 0)


def test_lines_take_memory_only_for_the_cells_that_exist():
    spec = ObjectSpec("m", "mesh", 0, (0, 0, 1, 1), (16, 16), fields={"f": Field(writable=True)}, levels=11)
    corners, cells = np.array([(0, 0), (16368, 16368)]), np.zeros((2, 16, 16))
    part = MeshPart(0, Layout(np.array([10, 10]), corners, corners + 16, np.arange(2)), {"f": cells})
    lines = [[[x, 0], [x, 1]] for x in np.linspace(0.5, 16383.5, 50) / 16384]
    tracemalloc.start()
    try:
        write(spec, [part], "set", field="f", value=1, region={"type": "MultiLineString", "coordinates": lines})
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert (cells[0, :, 0] == 1).all() and (cells[1, :, -1] == 1).all() and cells.sum() == 32
    assert peak < 8 * 50 * 16384, "that is a number for each cell that the lines would cross"


@unmet("bug 1762: a region's shape is judged in the mesh's units, and not in cells")
def test_a_strip_with_holes_is_partial_on_cells_that_are_30_times_as_long_as_wide():
    cells = np.zeros((40, 10))

    def declare(steering, rank):
        mesh = steering.mesh("m", domain=(0, 0, 300, 40), cells=(10, 40), fields={"f": Field(writable=True)})
        mesh.set_layout(0, (0, 0), (10, 40))
        mesh["f"] = lambda: cells
        return mesh

    strip = {"type": "Polygon", "coordinates": [[[90, 5], [117, 5], [162, 35], [135, 35], [90, 5]]]}
    fate = Ranks(declare).run("set", field="f", value=1, region=strip).fate
    assert fate == "partial" or cells[5:35].any(1).all()


def test_an_extreme_that_was_logged_with_no_margin_may_have_written_anywhere():
    old = Command("m#0", "scatter", {"field": "f", "region": [1, 1, 2, 2], "resample": "max"}, builtin=True)
    assert footprint(old)[0].box == EVERYWHERE
    assert footprint(replace(old, margin=(1, 1)))[0].box[:2] == (0, 0)
