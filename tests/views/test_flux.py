"""The flux through a line is the exact integral over the cells that it crosses."""

from itertools import pairwise

import numpy as np
import pyproj
import pytest
import shapely
from msgspec.structs import replace

from livesteer.model.errors import BadRequest
from tests.support.views.mesh_cases import plain
from tests.views.meshes import Mesh, ask, on_nodes


def integral(mesh, vertices):
    """Cuts the line at every edge of the finest cells, and reads the middle of each piece."""
    counts, flows = np.array(mesh.spec.cells) * mesh.refinement[-1], []
    for start, end in pairwise(vertices):
        way = end - start
        edges = map(np.linspace, mesh.low, mesh.high, counts + 1)
        cuts = [(it - start[axis]) / way[axis] for axis, it in enumerate(edges) if way[axis]]
        cuts = np.unique(np.concatenate([[0, 1], *cuts]).clip(0, 1))
        middles = start + (cuts[1:] + cuts[:-1])[:, None] / 2 * way
        (u, _), (v, _), (level, _) = (mesh.sample(it, middles) for it in ("u", "v", "level"))
        flows.append(np.diff(cuts) * (level * u * way[1] - v * way[0]))
    return np.nansum(np.concatenate(flows))


@pytest.mark.parametrize("seed", range(8))
def test_any_polyline(seed):
    mesh = Mesh(seed, nested=seed % 2 == 1, uniform=seed % 4 < 2, ratio=3 if seed == 7 else 2)
    nodes, rng = on_nodes(mesh.spec, mesh.deal(4), 3), mesh.rng
    for turn in range(20):
        vertices = mesh.low + (mesh.high - mesh.low) * rng.uniform(-0.3, 1.3, (rng.integers(2, 6), 2))
        if turn % 2:  # along edges and walls, and through corners
            vertices = mesh.low + mesh.spacing(0) * rng.integers(-1, 5, (6, 2))
        for sign in (1, -1):
            start, *via, end = vertices[::sign].tolist()
            try:
                found = ask(nodes, "flux", x="level * u", y="v", start=start, end=end, via=via)
            except BadRequest:
                assert (shapely.LineString(vertices) & shapely.box(*mesh.spec.domain)).length < 1e-9
                continue
            assert found["value"] == pytest.approx(sign * integral(mesh, vertices), abs=1e-8)


def test_it_counts_towards_the_right_and_says_what_it_left_out():
    nodes = on_nodes(*plain(8, 2, 2), 2)
    found = ask(
        nodes, "flux", x="where(level < 8, 0 / 0, where(level < 24, -1, 2))", y="0 / 0", start=[4, -5], end=[4, 20]
    )
    assert found == pytest.approx({"value": 8, "forward": 10, "length": 8, "nonfinite": 1, "unit": ""})


def test_lengths_on_a_globe_are_in_metres():
    spec, parts = plain(8, 2, 2)
    nodes = on_nodes(replace(spec, domain=(10, 60, 10.08, 60.08), crs="EPSG:4326"), parts, 2)
    found = ask(nodes, "flux", x="1", y="0", start=[10, 60], end=[10.07, 60.05])
    distance = pyproj.Geod(ellps="WGS84").line_length
    assert found["length"] == pytest.approx(distance([10, 10.07], [60, 60.05]))
    assert found["value"] == pytest.approx(distance([10, 10], [60, 60.05]))


@pytest.mark.parametrize(
    ("change", "end", "message"),
    [({}, [0, 0], "no length"), ({"levels": 30}, [8, 8], "split it"), ({"fields": {}}, [8, 8], "no field 'level'")],
)
def test_refusals(change, end, message):
    spec, parts = plain(8, 2, 2)
    with pytest.raises(BadRequest, match=message):
        ask(on_nodes(replace(spec, **change), parts, 1), "flux", x="level", y="level", start=[0, 0], end=end)


@pytest.mark.parametrize("origin", [(0, 0), (500_000, 6_000_000), (-2e7, -1e7)], ids=str)
def test_lines_through_corners_read_the_same_cells_at_any_origin(origin):
    (spec, parts), rng = plain(64, 2, 2), np.random.default_rng(0)
    whole = on_nodes(spec, parts, 2)
    small = on_nodes(replace(spec, domain=(*origin, *np.add(origin, 6.4).tolist())), parts, 2)
    for way in [(1, -1), (-1, -1), (1, 1), (20, -1), (-20, -1), (-1, 20), (-1, -20), (3, -2), (0, -5), (-5, 0)]:
        start = np.where(np.less(way, 0), 61, 0) + rng.integers(3, size=2)
        end = start + np.multiply(way, 60 // np.abs(way).max())
        expected = ask(whole, "flux", x="level", y="level ** 0.5", start=start.tolist(), end=end.tolist())["value"]
        start, end = (origin + 0.1 * np.array([start, end])).tolist()
        found = ask(small, "flux", x="level", y="level ** 0.5", start=start, end=end)["value"]
        assert found == pytest.approx(0.1 * expected, rel=1e-6)


def test_a_line_that_misses_the_domain_is_refused():
    with pytest.raises(BadRequest, match="the line is outside the domain"):
        ask(on_nodes(*plain(8, 2, 2), 1), "flux", x="level", y="level", start=[-3, 1], end=[1, -3])


def test_a_line_is_not_cut_short_at_a_globes_seam():
    spec, parts = plain(8, 2, 2)
    nodes = on_nodes(replace(spec, domain=(0, -80, 360, 80), crs="EPSG:4326"), parts, 1)
    assert ask(nodes, "flux", x="0", y="1", start=[360, 0], end=[0, 0])["value"] == pytest.approx(40_075_017)
    with pytest.raises(BadRequest, match="longitude"):
        ask(nodes, "flux", x="0", y="1", start=[-80, 50], end=[20, 50])


@pytest.mark.parametrize(
    ("end", "flow", "components"), [([0.5, 200], 200, 1), ([200.5, 0], -400, 1), ([0.6, 200], 199.8, 2)]
)
def test_only_a_component_that_crosses_the_line_is_sent(end, flow, components):
    nodes, rounds = on_nodes(*plain(256, 256, 1), 1), []
    found = ask(nodes, "flux", x="1 + 0 * level", y="2 + 0 * level", start=[0.5, 0], end=end, rounds=rounds)
    assert found["value"] == pytest.approx(flow) and sum(map(len, rounds[0])) // (8 * 200) == components
