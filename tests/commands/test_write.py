"""`write` does just what a plain NumPy model does, and Shapely says which cells a line touches."""

from functools import partial

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from livesteer import BadRequest, Field
from livesteer.commands import prepare
from livesteer.model.definitions import define, with_definitions
from livesteer.model.monitors import Monitors
from livesteer.model.shortfall import Shortfall
from tests.commands.ranks import Ranks
from tests.support.commands.against_a_model import SIDE, Scene
from tests.support.commands.thin_regions import Land
from tests.support.commands.watertight_levees import links_of

MODELS = {"set": lambda old, new: new + 0 * old, "add": np.add, "max": np.maximum, "min": np.minimum}
CONDITIONS = {
    None: lambda u: u == u,
    "u > 50": lambda u: u > 50,
    "abs(u - 40) < 20 or u < 10": lambda u: (abs(u - 40) < 20) | (u < 10),
    "wet and u < 0": lambda u: u < 0,
}
DOMAIN = [0, 0, SIDE, SIDE]


def geojson(shape):
    return shapely.geometry.mapping(shape)


def lines(random, side):
    """Half of them run through corners and along edges, and some begin outside."""
    parts = [random.uniform(-1, side + 1, (random.integers(2, 5), 2)) for _ in range(random.integers(1, 3))]
    return shapely.MultiLineString([np.round(it * 2) / 2 for it in parts] if random.random() < 0.5 else parts)


def touched_by(line, scene, patch):
    (x, y), half = scene.places(patch), 0.5 / 2**patch.level
    return shapely.intersects(line, shapely.box(x - half, y - half, x + half, y + half)) & patch.wet


def draw_write(scene):
    """Its arguments, and a function that gives a patch's selected cells and their values."""
    random = scene.random
    args = {"field": "u", "how": str(random.choice(list(MODELS))), "where": random.choice(list(CONDITIONS))}
    kind, number = random.choice(["number", "array", "line"]), int(random.integers(1, 99))
    if kind == "line" and scene.association == "element":
        line = lines(random, SIDE)
        return args | {"value": number, "region": geojson(line)}, lambda it: (touched_by(line, scene, it), number)
    region = scene.region()
    if kind != "array":
        return args | {"value": number, "region": region}, lambda it: (scene.chosen(it, region), number)
    array = random.integers(1, 99, (SIDE, SIDE))

    def sampled(patch):
        x, y = scene.places(patch)
        return scene.chosen(patch, region), array[y.astype(int), x.astype(int)]

    return args | {"value": array, "region": region, "extent": DOMAIN, "resample": "sample"}, sampled


@pytest.mark.parametrize("seed", range(60))
def test_groups_of_writes_match_a_model_on_nested_regridding_meshes(seed):
    scene, ran = Scene(seed, **({"nested": True, "levels": 3, "association": "element"} if seed % 2 else {})), 0
    for turn in range(16):
        if turn % 4 == 3:
            scene.regrid()
        drawn = [draw_write(scene) for _ in range(scene.random.integers(1, 4))]
        try:
            commands = [scene.job.command("write", **args) for args, _ in drawn]
        except BadRequest as error:
            assert "wholly outside" in str(error) or "2 different" in str(error) or "extent" in str(error)
            continue
        result, reached = scene.job.apply(*commands), []
        for args, selection in drawn if result.fate != "rejected" else ():
            reached.append(False)
            for patch in scene.patches:
                chosen, values = selection(patch)
                reached[-1] |= chosen.any()
                chosen = chosen & CONDITIONS[args["where"]](patch.expected)
                np.copyto(patch.expected, MODELS[args["how"]](patch.expected, values), where=chosen)
        scene.check()
        if result.fate in ("partial", "rejected"):  # Only a thin box or polygon may end so.
            assert any(it.surveyed for it in commands)
        else:
            assert result.fate == ("applied" if all(reached) else "missed")
            ran += 1
    assert ran >= 4


@pytest.mark.parametrize("kind", ["even", "stretched", "refined", "nested"])
def test_a_line_writes_each_cell_that_it_touches_once_and_is_watertight_on_every_level(kind):
    land, random = Land(kind, 3), np.random.default_rng(6)
    a, b, links = links_of(land)
    for _ in range(60):
        line = lines(random, 40)
        result, bed = land.write("write", line, value=1, how="add")
        assert result.fate == "applied" and (bed == shapely.intersects(line, land.cells)).all()  # covered cells too
        crossed = shapely.intersects(line, links)
        assert np.maximum(bed[a[crossed]], bed[b[crossed]]).all()


def pond(values, **field):
    """One row of cells with sides of 1, and a field `depth` that counts them."""
    cells, depth = np.array([values], field.get("dtype", float)), np.arange(len(values), dtype=float)[None]

    def declare(steering, rank):
        fields = {"f": Field(writable=True, **field), "depth": Field(), "deep": Field(derive="depth - 1")}
        fields["flux"] = Field(association="face_x", writable=True)
        mesh = steering.mesh("pond", domain=(0, 0, len(values), 1), cells=(len(values), 1), fields=fields)
        mesh.set_layout(0, (0, 0), (len(values), 1))
        mesh["f"], mesh["depth"] = lambda: cells, lambda: depth
        return mesh

    return Ranks(declare), cells[0]


@pytest.mark.parametrize(("how", "expected"), [("max", [5, np.nan, 9, 5]), ("min", [1, np.nan, 5, -np.inf])])
def test_an_extreme_leaves_a_nan_and_is_then_partial(how, expected):
    job, cells = pond([1, np.nan, 9, -np.inf])
    result = job.run("write", field="f", value=5, how=how)
    assert (result.fate, result.shortfall) == ("partial", Shortfall(nonfinite=1))
    np.testing.assert_array_equal(cells, expected)
    assert job.run("write", field="f", value=5, how=how, where="deep > 0").fate == "applied"


def test_an_array_that_is_added_stops_at_the_limits_and_its_faint_tail_is_no_shortfall():
    job, cells = pond([1, 1, 9, 1], low=0, high=10, dtype="float32")
    assert job.run("write", field="f", value=[[1e-12, 2, 0, 0]], how="add").fate == "applied"
    result = job.run("write", field="f", value=[[-3, 1, 3, 0]], how="add")
    assert (cells.tolist(), result.shortfall) == ([0, 4, 10, 1], Shortfall(clipped=2, asked=0, changed=0))
    assert job.run("write", field="f", value=[[0, 1e-12, 0, 0]], how="add").shortfall.rounded == 1


def test_whole_numbers_of_64_bits_are_added_exactly():
    job, cells = pond([2**60, 5], dtype="int64")
    assert job.run("write", field="f", value=[[1, 2**60]], how="add").fate == "applied"
    assert cells.tolist() == [2**60 + 1, 2**60 + 5]


def test_the_largest_of_an_array_is_added_to_each_cell_that_it_overlaps():
    job, cells = pond([5, 5, 5])
    job.run("write", field="f", value=[[-1, -2, -3, 4]], region=[0.5, 0, 2.5, 1], resample="max", how="add")
    assert cells.tolist() == [5, 3, 9]


def test_where_holds_a_definition_as_it_was_when_the_write_was_logged():
    job, cells = pond([0, 0, 0])
    (monitors := Monitors()).apply(1, define(job.spec, "shallow", "depth < 2", ""), 0)
    args, _ = prepare(
        with_definitions(job.spec, monitors.of("define")), "set", {"field": "f", "value": 1, "where": "shallow"}
    )
    assert job.apply(replace(job.command("set", field="f", value=1), args=args)).fate == "applied"
    assert cells.tolist() == [1, 1, 0]


def test_where_reads_each_field_within_its_own_ghosts():
    f, depth = np.zeros((3, 5)), np.pad([[0.0, 1, 0]], 2)

    def declare(steering, rank):
        fields = {"f": Field(writable=True), "depth": Field(ghosts=2)}
        mesh = steering.mesh("pond", domain=(0, 0, 3, 1), cells=(3, 1), ghosts=1, fields=fields)
        mesh.set_layout(0, (0, 0), (3, 1))
        mesh["f"], mesh["depth"] = lambda: f, lambda: depth
        return mesh

    Ranks(declare).run("write", field="f", value=7, where="depth")
    assert f.sum() == f[1, 2] == 7


def test_a_group_is_taken_back_if_its_where_cannot_be_read():
    job, cells = pond([0, 0])
    job.targets[0]["depth"] = lambda: np.zeros(7)
    result = job.apply(
        job.command("add", field="f", value=1), job.command("add", field="f", value=1, where="depth > 0")
    )
    assert (result.fate, result.undone, cells.tolist()) == ("failed", True, [0, 0])
    assert job.run("add", field="f", value=1, where="depth > 0").fate == "rejected"


def test_points_and_unstructured_cells_take_each_how_and_where():
    flow, head = np.array([[1.0, 9], [1, 9], [1, 9]]), np.array([0.0, 1, 2])

    def declare(steering, rank):
        fields = {"flow": Field(writable=True), "head": Field(writable=True)}
        wells = steering.points("wells", domain=(0, 0, 3, 1), fields=fields, ids=True)
        wells.set_rows([7, 8, 9], [(0, 0), (1, 0), (2, 0)])
        wells["flow"], wells["head"] = lambda: flow, lambda: head
        return wells

    job = Ranks(declare)
    assert job.run("write", field="flow", value=5, how="max", where="head > 0", region=[0, 0, 2, 1]).pieces == 2
    job.run("write", field="flow", value=[[1, 2], [3, 4]], ids=[9, 7], how="add", where="head != 1")
    assert flow.tolist() == [[4, 13], [5, 9], [2, 11]]
    assert job.run("write", field="head", value=1, where="flow > 0").fate == "rejected"
    land = Land("triangles")
    result, bed = land.write("write", [0, 0, 40, 40], old=2.0, value=[[1.0, 3.0]], resample="sample", how="min")
    assert result.fate == "applied" and (bed == np.where(land.centres[:, 0] < 20, 1, 2)).all()
    result, bed = land.write("write", [0, 0, 40, 40], old=2.0, value=1, how="add", where="bed > 2")
    assert result.fate == "applied" and (bed == 2).all()


def test_a_line_in_longitudes_and_latitudes_is_placed_on_the_map():
    pyproj = pytest.importorskip("pyproj")
    system, bed = "EPSG:32631", np.zeros((50, 50))

    def declare(steering, rank):
        space = {"domain": (5e5, 5e6, 5.05e5, 5.005e6), "crs": system, "unit": "m"}
        mesh = steering.mesh("land", cells=(50, 50), fields={"bed": Field(writable=True)}, **space)
        mesh.set_layout(0, (0, 0), (50, 50))
        mesh["bed"] = lambda: bed
        return mesh

    to_degrees = pyproj.Transformer.from_crs(system, "EPSG:4326", always_xy=True).transform
    line = {"type": "LineString", "coordinates": [to_degrees(x, 5002050) for x in (500150, 503950)]}
    layer = {"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": line, "properties": {}}]}
    assert Ranks(declare).run("write", field="bed", value=1, region=layer).fate == "applied"
    assert bed.sum() == bed[20, 1:40].sum() == 39


LINE = {"type": "LineString", "coordinates": [[0, 0], [2, 1]]}


@pytest.mark.parametrize(
    ("args", "words"),
    [
        ({"region": {"type": "LineString", "coordinates": [[-1, 0.5], [0.5, -1]]}}, "wholly outside"),
        ({"region": {"type": "LineString", "coordinates": [[1, 0], [1, 0]]}}, "2 different vertices"),
        ({"region": {"type": "LineString", "coordinates": [[1, 0], [1, float("nan")]]}}, "vertex"),
        ({"region": {"type": "MultiLineString", "coordinates": 3}}, "must be a list"),
        ({"region": {"type": "LineString", "coordinates": [[it % 2, 0] for it in range(5000)]}}, "4096 vertices"),
        ({"region": LINE, "value": [[1.0]]}, "only for writing a number"),
        ({"region": LINE, "field": "flux"}, "only for writing a number to the cells"),
        ({"where": "depth >"}, "where: "),
        ({"where": "dpeth > 1"}, "no field 'dpeth'"),
        ({"where": "flux > 1"}, "which is on face_x"),
        ({"how": "mean"}, "the choices are set, add, max, min"),
        ({"resample": "max"}, "a number to pond takes no resample"),
        ({"value": None}, "value is required"),
        ({"value": [[1.0]], "values": [[1.0]]}, "takes no value"),
        ({"value": 11, "how": "max"}, "at most 10"),
    ],
)
def test_bad_input_is_refused_with_its_cause(args, words):
    with pytest.raises(BadRequest, match=words):
        pond([0, 0], high=10)[0].command("write", **{"field": "f", "value": 1} | args)


@pytest.mark.parametrize("kind", ["deep", "triangles"])
def test_other_meshes_take_no_line(kind):
    with pytest.raises(BadRequest, match="2-D mesh of boxes"):
        Land(kind, 1).job.command("write", field="bed", value=1, region=LINE)


def seamed(association, nested, steering, rank):
    """The middle of 24 by 24 cells is refined, so it has seams on all four sides."""
    fields = {"bed": Field(writable=True, association=association)}
    mesh = steering.mesh("land", domain=(0, 0, 24, 24), cells=(24, 24), levels=2, nested=nested, fields=fields)
    coarse = [(0, x, y) for x in (0, 8, 16) for y in (0, 8, 16) if nested or (x, y) != (8, 8)]
    table = np.array(coarse + [(1, x, y) for x in (16, 24) for y in (16, 24)])
    mesh.set_layout(table[:, 0], table[:, 1:], table[:, 1:] + 8)
    bed = np.zeros((len(table), 8 + (association in ("face_y", "vertex")), 8 + (association in ("face_x", "vertex"))))
    mesh["bed"] = lambda: bed
    return mesh


def links_across_seams(association):
    """From the value that is shown on one side of each place on a seam to that on the other."""
    along = np.arange(8.125, 16, 0.25)
    pairs = [[(edge - 0.1, it), (edge + 0.1, it)] for edge in (8, 16) for it in along]
    at = np.array(pairs + [[it[::-1] for it in pair] for pair in pairs])
    size = np.where(((at > 8) & (at < 16)).all(2, keepdims=True), 0.5, 1.0)
    is_staggered = association in ("face_x", "vertex"), association in ("face_y", "vertex")
    ends = np.where(is_staggered, np.round(at / size), np.floor(at / size) + 0.5) * size
    return ends[(ends[:, 0] != ends[:, 1]).any(1)]


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("association", ["element", "face_x", "face_y", "vertex"])
def test_a_thin_polygon_that_slips_between_two_levels_is_partial_wherever_the_values_lie(association, nested):
    job, ends = Ranks(partial(seamed, association, nested)), links_across_seams(association)
    links, random, leaks, fates = shapely.linestrings(ends), np.random.default_rng(7), 0, set()
    for _ in range(500):
        middle, turn = ends[random.integers(len(ends))].mean(0), random.integers(4) * np.pi / 4 + random.normal(0, 0.03)
        crest = shapely.LineString(middle + random.normal(0, 0.1, 2) + np.outer((-4, 4), (np.cos(turn), np.sin(turn))))
        shape, inner = crest.buffer(random.uniform(0.1, 0.45), cap_style="flat"), crest.centroid.buffer(0.5) & crest
        fate = job.run("set", field="bed", value=1, region=geojson(shape)).fate
        fates.add(fate)
        if (shapely.crosses(inner, links) & ~shapely.intersects_xy(shape, *ends.T).any(0)).any():
            leaks += 1
            assert fate != "applied", shape.wkt
    assert leaks > 5 and "applied" in fates


def test_only_a_polygon_that_is_somewhere_narrower_than_a_coarsest_cell_makes_the_ranks_consult():
    job, crest = Land("nested", 1).job, shapely.LineString([(5, 5), (20, 12), (30, 30)])
    wedges = [shapely.Polygon([(20 - 0.1 * side, 20), (20 + 9 * side, 15), (20 + 9 * side, 25)]) for side in (1, -1)]
    wide = [crest.buffer(0.6), crest.buffer(2, cap_style="flat"), shapely.Point(0, 20).buffer(5), wedges[0], crest]
    thin = [
        crest.buffer(0.45),
        shapely.MultiPolygon(wedges),
        shapely.Point(-4.9, 20).buffer(5),
        shapely.Point(9, 9).buffer(0.3),
    ]
    surveyed = [job.command("set", field="bed", value=1, region=geojson(it)).surveyed for it in wide + thin]
    assert surveyed == [False] * len(wide) + [True] * len(thin)
