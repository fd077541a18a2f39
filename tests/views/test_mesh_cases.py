"""Mesh views when nodes are silent or many, tables are wrong, or the simulation brings its own view."""

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.model.errors import BadRequest
from livesteer.model.parts import MeshPart, Packed
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.stacks import read_field
from livesteer.views.window import Window
from tests.support import ROOT
from tests.support.views.mesh_cases import plain
from tests.support.views.mesh_views import same_samples, window_points
from tests.views.meshes import Mesh, ask, on_nodes

READ = []  # how many cells each call of `counted` was given


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("nodes", [2, 30])
def test_large_windows_mask_exactly_a_silent_nodes_samples(seed, nodes):
    mesh = Mesh(seed, levels=5, ghosts=1)
    pieces, region = on_nodes(mesh.spec, mesh.deal(nodes), nodes), [None, mesh.box()][seed % 2]
    args = {"field": "wild", "region": region, "shape": [333, 411]}
    expected = mesh.sample("wild", window_points(mesh, region, args["shape"]), ranks=range(1, nodes))
    same_samples(ask(pieces, "window", silent=[{0}], **args), *expected)
    same_samples(Window().unpack(ask(pieces, "window", silent=[{0}], packed=True, **args)), *expected)


def test_a_packed_window_needs_nothing_that_the_client_knows_of_the_mesh():
    spec, parts = plain(16, 4, 3)
    packed = ask(on_nodes(spec, parts, 3), "window", field="level", shape=[32, 32], packed=True)
    expected = np.arange(256.0).reshape(16, 16).repeat(2, 0).repeat(2, 1)
    np.testing.assert_array_equal(Window().unpack(packed)["value"], expected)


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


@pytest.mark.parametrize("limit", [1, 33, 1000, 20_000])
@pytest.mark.parametrize("nodes", [1, 128])
def test_a_layout_takes_one_round_and_a_few_bytes_for_a_patch(limit, nodes):
    spec, parts = plain(256, 2, 128)
    rounds = []
    result = ask(on_nodes(spec, parts, nodes), "layout", rounds=rounds, region=[0, 100, 256, 256], limit=limit)
    assert result["total"] == 78 * 128
    assert result["value"]["lo"].tolist() == [[n % 128 * 2, 100 + n // 128 * 2] for n in range(min(limit, 78 * 128))]
    [partials] = rounds
    assert sum(map(len, partials)) < 3 * min(nodes * limit, 78 * 128) + 50 * nodes


def test_a_layout_that_is_asked_again_of_many_nodes_sends_little_more_than_its_limit():
    def bytes_by_round(size):
        rounds, across = [], 256 // size
        result = ask(on_nodes(*plain(256, size, 128), 128), "layout", rounds=rounds, limit=101)
        assert result["total"] == across**2
        assert result["value"]["lo"].tolist() == [[n % across * size, n // across * size] for n in range(101)]
        return [sum(map(len, partials)) for partials in rounds]

    [unbounded], [bounded] = bytes_by_round(2), bytes_by_round(2)
    assert bounded < 128 * 40 + 1000 < unbounded / 4
    assert [len(bytes_by_round(size)) for size in (4, 4, 2)] == [2, 1, 1]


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


@pytest.mark.parametrize(("view", "only"), [("min", np.inf), ("max", -np.inf)])
def test_the_extreme_of_nothing_but_infinities_is_infinite(view, only):
    spec, parts = plain(8, 4, 4)
    for part in parts:
        part.fields["level"][:] = only if part.rank else np.nan
        part.fields["level"][:, 0] = np.nan
    result = ask(on_nodes(spec, parts, 2), view, field="level")
    assert (result["value"], result["position"]) == (only, [4.5, 1.5])


def counted(level):
    READ.append(level.size)
    return level


def with_counted(spec):
    READ.clear()
    return replace(spec, fields=spec.fields | {"counted": Field(derive=f"{__name__}:counted", inputs=("level",))})


def test_a_maximum_reads_only_patches_that_could_win():
    spec, [part] = plain(128, 4, 1)
    spec = with_counted(spec)
    for values, position in [(part.fields["level"], [127.5, 127.5]), (part.fields["level"] * 0, [0.5, 0.5])]:
        bounded = replace(part, fields={"level": values}, bounds={"counted": (None, values.max((1, 2)))})
        assert ask(on_nodes(spec, [bounded], 1), "max", field="counted")["position"] == position
    assert 0 < sum(READ) <= 6 * 16


@pytest.mark.parametrize("size", [4, 512])
def test_with_no_bounds_a_steps_maxima_share_one_scan(size):
    spec, parts = plain(512, size, 1)
    nodes = on_nodes(with_counted(spec), parts, 1)
    for end in (512, 511, 400, 512):
        assert ask(nodes, "max", field="counted", region=[1, 1, end, end] if READ else None)["value"] == 513 * (end - 1)
    assert 512**2 <= sum(READ) < 1.2 * 512**2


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
        ({}, np.zeros((3, 4, 4)), "has 3 rows"),
        ({}, np.zeros((4, 4, 3)), "does not fit"),
        ({}, np.zeros((4, 4, 4), ">f8"), "native"),
        ({}, [np.zeros((4, 4))] * 3, "lists 3 arrays"),
        ({}, [np.zeros((4, 3))] * 4, "row 0 has 3 cells along x"),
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
    with pytest.raises(BadRequest, match=cause):
        ask(on_nodes(spec, [part], 1), "max", field="level")


@pytest.mark.parametrize("shape", [{}, {"uniform": False}, {"dim": 3}, {"nested": True}, {"nested": True, "dim": 3}])
def test_the_manuals_own_view(shape, monkeypatch, tmp_path):
    manual = (ROOT / "docs/how-to/extending.md").read_text("utf-8")
    example = manual.split("## Your own view")[1].split("```python")[1].split("```")[0]
    (tmp_path / "manuals_view.py").write_text(example.replace('"bed"', '"speed"'))
    monkeypatch.syspath_prepend(tmp_path)
    mesh = Mesh(2, **shape)
    nodes = on_nodes(mesh.spec, mesh.deal(5), 2)
    for region in (None, mesh.box(), mesh.polygon()):
        (level, areas, _), speed = mesh.cells("level", region), mesh.cells("speed", region)[0]
        expected = areas[level - speed > 0.01].sum()
        assert ask(nodes, "manuals_view:WetArea", region=region)["value"] == pytest.approx(expected)


@pytest.mark.parametrize(("dtype", "base"), [("int64", -(2**57)), ("uint64", 2**57)])
@pytest.mark.parametrize("bounded", [False, True])
def test_large_integers_stay_exact(dtype, base, bounded):
    spec, parts = plain(8, 2, 2)
    spec, expected = replace(spec, fields={"level": Field(dtype=dtype)}), np.arange(64, dtype=dtype) + base
    for part in parts:
        level = part.fields["level"] = part.fields["level"].astype(dtype) + base
        part.bounds.update({"level": (level.min((1, 2)), level.max((1, 2)))} if bounded else {})
    nodes = on_nodes(spec, parts, 2)
    for view, value in (("max", base + 63), ("min", base)):
        assert ask(nodes, view, field="level")["value"] == value
    assert ask(nodes, "probe", field="level", at=[3.5, 0.5])["value"] == base + 3
    assert ask(nodes, "sum", field="level", region=[0, 0, 3, 1])["plain"] == 3 * base + 3
    assert ask(nodes, "area", where=f"level > {base + 60}")["count"] == 3
    assert ask(nodes, "window", field="level", shape=[8, 8])["value"].ravel().tolist() == expected.tolist()
    line = ask(nodes, "line", field="level", start=[0.5, 0.5], end=[8.5, 0.5], samples=9)
    assert (line["value"].tolist(), line["mask"].tolist()) == ([*expected[:8].tolist(), 0], [False] * 8 + [True])


@pytest.mark.parametrize("marker", ["-3.4028235e+38", "-3.40282346639e+38", "3.4028235e+38", "-1.70141e+38"])
def test_where_leaves_out_the_no_data_values_of_float32(marker):
    spec, parts = plain(8, 2, 1)
    spec = replace(spec, fields={"level": Field(dtype="float32")})
    parts[0].fields["level"] = np.where(parts[0].fields["level"] < 5, np.float32(marker), np.float32(1))
    assert ask(on_nodes(spec, parts, 1), "area", where=f"level != {marker}")["count"] == 59


@pytest.mark.parametrize("name", ["level", "water depth", "a-b"])
def test_a_number_beside_float32_values_is_a_float32_however_that_is_spelled(name):
    spec, parts = plain(8, 2, 1)
    spec = replace(spec, fields={name: Field(dtype="float32")})
    parts[0].fields[name] = np.full_like(parts[0].fields.pop("level"), 0.1, np.float32)
    nodes = on_nodes(spec, parts, 1)
    assert ask(nodes, "area", where=f"{name} <= 0.1 and {name}!=-1e3")["count"] == 64
    spellings = ["@ <= 0.1 or 0", "(@ == 0.1)", "0.1 >= @", "not @ > 0.1", "0 < @ <= 0.1", "-@ >= -0.1"]
    for spelling in [*spellings, "abs(@) <= 0.1", "max(@, 0) <= 0.1", "where(@ > 0, @, 0) <= 0.1", "@ > 1e-50"]:
        text = spelling.replace("@", f"`{name}`")
        assert ask(nodes, "area", where=text)["count"] == ask(nodes, "sum", field=text)["plain"] == 64
        assert ask(nodes, "window", field=text, shape=[8, 8])["value"].all()


def test_a_whole_threshold_is_exact_however_it_is_written():
    spec = ObjectSpec("p", "points", domain=(0, 0, 1, 1), fields={"n": Field(dtype="int64")})
    assert read_field(spec, "n > 1e18", lambda _: np.array([10**18, 10**18 + 1])).tolist() == [False, True]


@pytest.mark.parametrize(
    ("length", "unit", "expected"),
    [("m", "m", "m3"), ("m", "m/s", "(m/s) * m2"), ("km", "m", "m * km2"), ("m", "", "m2"), ("", "m", "m * area")],
)
def test_a_sum_has_the_unit_of_an_integral(length, unit, expected):
    spec, parts = plain(8, 4, 1)
    nodes = on_nodes(replace(spec, unit=length, fields={"level": Field(unit)}), parts, 1)
    assert [ask(nodes, view, field="level")["unit"] for view in ("sum", "mean")] == [expected, unit]
