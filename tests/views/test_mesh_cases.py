"""Mesh views when nodes are silent or many, tables are wrong, or the simulation brings its own view."""

import runpy
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.model.errors import UsageError
from livesteer.model.parts import Layout, MeshPart, Packed
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.views import reductions
from livesteer.views.window import unpack
from tests.views.meshes import Mesh, ask, on_nodes
from tests.views.test_mesh_views import same_samples, window_points


def plain(cells, size, ranks, levels=1):
    """A one-level square whose value is x + y * cells, in blocks dealt to ranks in order."""
    spec = ObjectSpec("water", "mesh", 0, (0, 0, cells, cells), (cells, cells), levels, fields={"level": Field()})
    lo = np.indices((cells // size,) * 2).reshape(2, -1).T[:, ::-1] * size
    values = lo[:, :1, None] + np.arange(size) + (lo[:, 1:, None] + np.arange(size)[:, None]) * float(cells)
    parts = []
    for rank, mine in enumerate(np.array_split(np.arange(len(lo)), ranks)):
        layout = Layout(np.zeros_like(mine), lo[mine], lo[mine] + size, np.arange(len(mine)))
        parts.append(MeshPart(rank, layout, {"level": values[mine]}))
    return spec, parts


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("nodes", [2, 30])
def test_large_windows_mask_exactly_a_silent_nodes_samples(seed, nodes):
    mesh = Mesh(seed, levels=5, ghosts=1)
    pieces, region = on_nodes(mesh.spec, mesh.deal(nodes), nodes), [None, mesh.box()][seed % 2]
    args = {"field": "wild", "region": region, "shape": [333, 411]}
    expected = mesh.sample("wild", window_points(mesh, region, args["shape"]), ranks=range(1, nodes))
    same_samples(ask(pieces, "window", silent=[{0}], **args), *expected)
    same_samples(unpack(mesh.spec, ask(pieces, "window", silent=[{0}], packed=True, **args)), *expected)


def test_a_packed_window_is_right_for_a_client_that_knows_an_earlier_mesh_of_its_name():
    (earlier, _), (spec, parts) = plain(8, 4, 1), plain(16, 4, 3)
    packed = ask(on_nodes(spec, parts, 3), "window", field="level", shape=[32, 32], packed=True)
    expected = np.arange(256.0).reshape(16, 16).repeat(2, 0).repeat(2, 1)
    np.testing.assert_array_equal(unpack(earlier, packed)["value"], expected)


def test_zoomed_in_each_cell_is_sent_once():
    spec, parts = plain(16, 4, 3, levels=6)
    rounds = []
    result = ask(on_nodes(spec, parts, 3), "window", rounds=rounds, field="level", shape=[256, 256])
    np.testing.assert_array_equal(result["value"], np.arange(256.0).reshape(16, 16).repeat(16, 0).repeat(16, 1))
    assert sum(map(len, rounds[0])) < 256 * 8 + 200


def test_centres_on_a_regions_edge_count_on_its_low_side_only():
    spec, parts = plain(8, 4, 2)
    corners = [[0.5, 0.5], [4.5, 0.5], [4.5, 2.5], [0.5, 2.5]]
    for region in ([0.5, 0.5, 4.5, 2.5], {"type": "Polygon", "coordinates": [corners]}):
        result = ask(on_nodes(spec, parts, 2), "sum", field="level", region=region)
        assert (result["count"], result["value"]) == (8, 0 + 1 + 2 + 3 + 8 + 9 + 10 + 11)


def test_a_layout_of_many_nodes_ships_few_patches():
    spec, parts = plain(512, 2, 256)
    rounds = []
    result = ask(on_nodes(spec, parts, 256), "layout", rounds=rounds, limit=1000)
    assert result["total"] == 65536
    assert result["value"]["lo"].tolist() == [[2 * (n % 256), 2 * (n // 256)] for n in range(1000)]
    assert sum(len(partial) for partials in rounds for partial in partials) < 65536 * 56 / 12


def test_a_layout_starts_over_if_a_node_misses_its_first_round():
    spec, parts = plain(512, 2, 256)
    nodes = on_nodes(spec, parts, 256)
    late = ask(nodes, "layout", silent=[{0, 1}], limit=1000)
    np.testing.assert_equal(late, ask(nodes, "layout", limit=1000))


@pytest.mark.parametrize("limit", [33, 1000, 20_000])
def test_a_layouts_second_round_needs_only_the_nodes_that_have_rows_for_it(limit):
    spec, parts = plain(256, 2, 128)
    nodes, rounds = on_nodes(spec, parts, 128), []
    region, holding = [0, 100, 256, 256], min(78, -(-limit // 128))
    result = ask(nodes, "layout", rounds=rounds, region=region, limit=limit)
    assert result["total"] == 78 * 128
    assert result["value"]["lo"].tolist() == [[n % 128 * 2, 100 + n // 128 * 2] for n in range(min(limit, 78 * 128))]
    assert len(rounds) == 1 + (limit < 20_000)
    assert holding <= len(rounds[-1]) <= 2 * holding


def test_a_maximum_goes_on_to_patches_whose_bounds_are_not_the_highest():
    spec, [part] = plain(128, 4, 1)
    level = part.fields["level"].copy()
    level[500, 0, 0], level[7, 1, 1] = 1e5, np.nan
    high = level.max((1, 2))
    high[:200] += 1e6
    [pieces] = on_nodes(spec, [replace(part, fields={"level": level}, bounds={"level": (None, high)})], 1)
    for _ in range(2):  # the second time from what the first has remembered
        result = ask([pieces], "max", field="level")
        assert (result["value"], result["position"], result["nonfinite"]) == (1e5, [80.5, 60.5], 1)


def test_a_node_that_misses_the_outline_does_not_uncover_coarse_cells():
    mesh, rounds = Mesh(3, nested=True), []
    nodes = on_nodes(mesh.spec, mesh.deal(3), 3)
    assert ask(nodes, "max", silent=[{0}], rounds=rounds, field="level")["value"] == mesh.cells("level", None)[0].max()
    assert len(rounds) == 4


def test_sums_are_the_same_bit_for_bit_for_any_placement():
    mesh = Mesh(5)
    region = mesh.polygon()
    results = [ask(on_nodes(mesh.spec, mesh.deal(n), n), "sum", field="speed", region=region) for n in (1, 2, 7, 31)]
    assert results[0]["count"] > 100
    assert results == results[:1] * 4


def test_a_sum_that_overflows_says_so():
    spec, parts = plain(8, 4, 4)
    for part in parts:
        part.fields["level"][:] = 1e308
    nodes = on_nodes(spec, parts, 2)
    assert ask(nodes, "sum", field="level")["value"] == np.inf
    assert ask(nodes, "max", field="level")["value"] == 1e308


def test_a_maximum_reads_only_patches_that_could_win(monkeypatch):
    spec, [part] = plain(128, 4, 1)
    read, measure = [], reductions._Scan._measure
    monkeypatch.setattr(reductions._Scan, "_measure", lambda scan, chosen: read.extend(chosen) or measure(scan, chosen))
    for values, position in [(part.fields["level"], [127.5, 127.5]), (part.fields["level"] * 0, [0.5, 0.5])]:
        bounded = replace(part, fields={"level": values}, bounds={"level": (None, values.max((1, 2)))})
        assert ask(on_nodes(spec, [bounded], 1), "max", field="level")["position"] == position
    assert len(read) <= 6


def test_a_table_outlives_its_step_but_summaries_do_not():
    spec, [part] = plain(8, 4, 1)
    first = make_pieces(spec, [part], 0, 0.0)
    assert ask([first], "max", field="level")["value"] == 63
    second = make_pieces(spec, [replace(part, fields={"level": -part.fields["level"]})], 1, 0.1, first)
    assert second.table is first.table
    assert ask([second], "max", field="level")["value"] == 0
    assert make_pieces(spec, plain(8, 2, 1)[1], 2, 0.2, second).table is not first.table


@pytest.mark.parametrize(
    ("columns", "storage", "cause"),
    [
        ({}, np.zeros((3, 4, 4)), "4 or more rows"),
        ({}, np.zeros((4, 4, 3)), "does not fit"),
        ({}, np.zeros((4, 4, 4), ">f8"), "native"),
        ({}, [np.zeros((4, 4))] * 3, "lists 3 arrays"),
        ({}, [np.zeros((4, 3))] * 4, "array 0 has shape"),
        ({}, Packed(np.zeros(63), np.arange(4) * 16), "outside its packed array"),
        ({"row": np.array([0, 1, 2, -1])}, None, "negative row"),
        ({"level": np.array([0, 0, 0, 1])}, None, "level outside"),
        ({"hi": np.full((4, 2), 9)}, None, "outside the domain"),
        ({"hi": np.full((4, 2), 4)}, None, "is empty"),
    ],
)
def test_a_table_that_does_not_fit_its_arrays_is_never_read(columns, storage, cause):
    spec, [part] = plain(8, 4, 1)
    part = MeshPart(0, replace(part.layout, **columns), part.fields if storage is None else {"level": storage})
    with pytest.raises(UsageError, match=cause):
        ask(on_nodes(spec, [part], 1), "max", field="level")


@pytest.mark.parametrize("shape", [{}, {"uniform": False}, {"dim": 3}])
def test_the_manuals_own_view(shape, monkeypatch, tmp_path):
    manual = (Path(__file__).parents[2] / "docs/views.md").read_text("utf-8")
    example = manual.split("```python")[1].split("```")[0]
    (tmp_path / "example.py").write_text(example.replace('"bed"', '"speed"'))
    view = runpy.run_path(str(tmp_path / "example.py"))["WetArea"]()
    monkeypatch.setattr("tests.views.meshes.load_view", lambda path: view)
    mesh = Mesh(2, **shape)
    nodes = on_nodes(mesh.spec, mesh.deal(5), 2)
    for region in (None, mesh.box(), mesh.polygon()):
        (level, areas, _), speed = mesh.cells("level", region), mesh.cells("speed", region)[0]
        assert ask(nodes, "own:WetArea", region=region)["value"] == pytest.approx(areas[level - speed > 0.01].sum())
