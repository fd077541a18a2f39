"""A thin region is written wherever it runs, or its outcome says that it was not. Shapely is the judge."""

import sys
import tracemalloc
from functools import partial
from itertools import count

import numpy as np
import pytest
import shapely
import shapely.affinity
from msgspec.structs import replace

from livesteer import Field, Region
from livesteer.client import put_back
from livesteer.commands.outlines import Outline
from livesteer.rank.objects import hidden
from livesteer.rank.objects.ghosts import pool
from tests.commands.ranks import Ranks
from tests.support.commands.against_a_model import Scene
from tests.support.commands.thin_regions import KINDS, SIDE, Land


def levee(random, width):
    """From the south to the north or from the west to the east, with a bend."""
    line = np.column_stack([random.uniform(3, SIDE - 3, 3), [2, 20, 38]])
    return shapely.LineString(line[:, :: random.choice([1, -1])]).buffer(width / 2)


def ordinary(random):
    middle, size, turn = random.uniform(12, 28, 2), random.uniform(3, 11), random.uniform(0, 360)
    disc, box = shapely.Point(middle).buffer(size), shapely.box(*(middle - size), *(middle + np.array([size, 2.5])))
    spokes = np.linspace(0, 2 * np.pi, 9)[:-1] + turn
    star = middle + np.transpose([np.cos(spokes), np.sin(spokes)]) * random.uniform(0.6, 1, (8, 1)) * size
    wedge = shapely.Polygon(middle + np.array([(-11, 0), (11, -4), (11, 4)]))  # Its tip has 21 degrees.
    halves = [
        shapely.box(*(middle - 4), middle[0], middle[1] + 4),
        shapely.box(middle[0], middle[1] - 4, *(middle + 4)),
    ]
    shapes = [disc, box, shapely.Polygon(star), wedge, shapely.MultiPolygon(halves)]
    shapes += [disc.buffer(2) - shapely.Point(middle).buffer(1), levee(random, 2.0), shapely.Point(middle).buffer(1)]
    return [shapely.affinity.rotate(it, turn * (number != 6)) for number, it in enumerate(shapes)] + [list(box.bounds)]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("method", "value"), [("max", 9.0), ("min", -9.0)])
def test_an_extreme_reaches_exactly_the_cells_that_its_region_overlaps(kind, method, value):
    land, random = Land(kind), np.random.default_rng(1)
    tiny, aligned = shapely.Point(7.3, 7.8).buffer(0.01), shapely.Polygon([(4, 4), (9, 4), (9, 9), (6, 9), (4, 7)])
    for shape in [*[levee(random, it) for it in (0.01, 0.2, 0.9)], *ordinary(random)[:4], tiny, aligned]:
        share = shapely.area(shapely.intersection(land.cells, shape)) / shapely.area(land.cells)
        result, bed = land.write(
            "scatter", shape, values=np.full((3,) * (2 + (kind == "deep")), value), resample=method
        )
        assert result.fate == "applied" and (bed[share > 1e-9] == value).all() and not bed[share == 0].any()
        _, bed = land.write(
            "scatter", shape, old=2 * value, values=np.full((1,) * (2 + (kind == "deep")), value), resample=method
        )
        assert (bed[share > 1 - 1e-12] == value).all() and (bed[share < 1 - 1e-4] == 2 * value).all()


@pytest.mark.parametrize("kind", ["even", "refined", "triangles"])
def test_so_it_does_over_a_thin_box_within_a_larger_array(kind):
    land, box = Land(kind), [3.2, 8.6, 33.3, 8.7]
    share = shapely.area(shapely.intersection(land.cells, shapely.box(*box)))
    result, bed = land.write("scatter", box, values=np.full((4, 4), 9.0), extent=[0, 0, SIDE, SIDE], resample="max")
    assert result.fate == "applied" and ((bed == 9) == (share > 0)).all()


@pytest.mark.parametrize("kind", KINDS)
def test_a_levee_that_is_applied_has_no_hole(kind):
    land, alone, random, fates = Land(kind, 3), Land(kind, 1), np.random.default_rng(2), set()
    for width in (0.05, 0.2, 0.35, 0.5, 0.7, 1.5) * 3:
        result, bed = land.write("set", shape := levee(random, width), value=9)
        fates.add(result.fate)
        built = shapely.union_all(land.cells[(bed == 9) & land.is_shown]).buffer(1e-6)
        pieces = [it for it in shapely.get_parts(built) if it.intersects(shapely.box(7, 7, SIDE - 7, SIDE - 7))]
        assert result.shortfall.gaps if result.fate == "partial" else len(pieces) == 1
        assert alone.write("set", shape, value=9)[0].shortfall == result.shortfall
    assert fates == {"applied", "partial"}


@pytest.mark.parametrize("kind", KINDS)
def test_ordinary_regions_are_applied(kind):
    land, random = Land(kind), np.random.default_rng(3)
    for shape in [it for _ in range(8) for it in ordinary(random)]:
        assert land.write("add", shape, value=1)[0].fate == "applied"


@pytest.mark.parametrize("kind", ["even", "triangles"])
def test_no_triangle_whose_angles_are_20_degrees_or_more_has_a_gap(kind):
    land, random = Land(kind, 1), np.random.default_rng(4)
    for size, (turn, x, y) in zip(random.uniform(2, 6, 300), random.uniform(0, 1, (300, 3)), strict=True):
        wedge = shapely.Polygon(size * np.array([(0, 0), (1, -0.177), (1, 0.177)]) + (15 + x, 15 + y))
        assert land.write("set", shapely.affinity.rotate(wedge, 360 * turn), value=1)[0].fate != "partial"


def test_a_plump_outline_has_no_gap_to_look_for():
    random, centres, plump = np.random.default_rng(5), np.arange(-9.0, 10), 0
    for corners in random.integers(3, 12, 400):
        turns = (np.arange(corners) + random.uniform(0, 0.9, corners)) / corners * 2 * np.pi * random.choice([1, -1, 2])
        ring = np.transpose([np.cos(turns), np.sin(turns)]) * random.uniform(random.uniform(0.1, 1), 1, (corners, 1))
        outline = Outline(Region((*(8 * ring).min(0), *(8 * ring).max(0)), [[8 * ring]]))
        if outline.is_plump:
            plump += 1
            assert shapely.LinearRing(ring).is_simple
            assert not any(len(outline.grid_gaps([centres * it + 0.3, centres * it])) for it in (1, 2, 4))
    assert 50 < plump < 300


@pytest.mark.parametrize("kind", KINDS)
def test_a_thin_or_small_part_of_a_wide_region_is_noticed(kind):
    land, pond = Land(kind), shapely.box(3, 3, 12, 12)
    for part in (shapely.box(5.9, 10, 5.95, 30), shapely.Point(15.05, 15.15).buffer(0.02)):
        for name, args in [
            ("set", {"value": 9}),
            ("scatter", {"values": np.ones((1,) * (2 + (kind == "deep"))), "resample": "sample"}),
        ]:
            result, _ = land.write(name, pond | part, **args)
            assert result.fate == "partial" and "slips between centres" in str(result.shortfall)
            assert land.write(name, pond | part, rules=5, **args)[0].fate == "applied"


@pytest.mark.parametrize("kind", ["refined", "nested"])
def test_a_box_is_judged_by_the_cells_that_are_shown(kind):
    """It holds a row of the fine centres, and none of the coarse ones."""
    land = Land(kind)
    for (west, east), fate, gaps in [((22, 38), "applied", None), ((12, 38), "partial", 8), ((2, 18), "missed", None)]:
        result, _ = land.write("set", [west, 8.2, east, 8.3], value=9)
        assert (result.fate, result.shortfall and result.shortfall.gaps) == (fate, gaps)


def test_an_extreme_of_format_5_still_goes_by_centres():
    land, shape = Land("even"), levee(np.random.default_rng(0), 0.3)
    result, bed = land.write("scatter", shape, rules=5, values=np.full((1, 1), 9.0), resample="max")
    assert result.fate == "applied" and ((bed == 9) == shapely.contains_xy(shape, *land.centres.T)).all()


@pytest.mark.parametrize("association", ["element", "face_x", "vertex"])
def test_a_gather_that_is_put_back_after_coarsening_shows_no_hidden_value(association):
    scene = Scene(
        1, levels=3, nested=True, association=association, masked=False, dtype="float64", memory="listed", holes=0
    )
    for patch in scene.patches:
        at = np.column_stack([it.ravel() for it in scene.places(patch)])[:, None]
        corners = np.reshape([it.lo / 2**it.level for it in scene.patches if it.level == patch.level + 1], (-1, 2))
        is_hidden = ((at >= corners) & (at <= corners + 2 / 2**patch.level)).all(2).any(1)
        patch.cells[...] = np.where(is_hidden, -1, 5).reshape(patch.cells.shape)
    assert max([it.level for it in scene.patches]) == 2
    saved, scene.patches = scene.gather(), [it for it in scene.patches if not it.level]
    for rank, mesh in enumerate(scene.job.targets):
        mesh.set_layout([0] * len(own := scene.of(rank)), [it.lo for it in own], [it.lo + 4 for it in own])
    command = scene.job.command("scatter", **put_back.unwrapped(scene.job.spec, {"field": "u", "values": saved}))
    for patch in scene.patches:
        patch.cells[...] = 7
    fate, values = scene.job.apply(command).fate, {*np.ravel([it.cells for it in scene.patches]).tolist()}
    assert (fate, values - {5}) == (("applied", set()) if association == "element" else ("partial", {7}))
    assert scene.job.apply(replace(command, surveyed=False), rules=5).fate == "applied"  # as format 5 logged it
    assert min([it.cells.min() for it in scene.patches]) == -1


@pytest.mark.parametrize("seed", range(20))
def test_a_part_that_is_put_back_after_a_regrid_needs_only_the_patches_near_it(seed, monkeypatch):
    region, found, pooled = [0.2, 0.3, 2.4, 1.7], [], []
    monkeypatch.setattr(hidden, "pool", lambda comm, own, sizes: pooled.append(own) or pool(comm, own, sizes))
    for part in (None, region):
        scene = Scene(seed, levels=3, nested=True, dtype="float64", memory="listed", ranks=2)
        saved = scene.gather(part)
        scene.regrid()
        pooled.clear()
        scene.put_back(saved)
        found.append(np.concatenate([it.cells[scene.chosen(it, region)] for it in scene.patches]))
    np.testing.assert_allclose(*found)
    table = np.concatenate(pooled).reshape(-1, 5)
    assert (table[:, 1] >> table[:, 0] <= 4).all()


@pytest.mark.parametrize("side", [8, 1024])
@pytest.mark.parametrize("is_listed", [False, True])
def test_a_long_levee_takes_little_memory_and_few_calls_for_each_patch(side, is_listed):
    corners = np.indices((1024 // side,) * 2).reshape(2, -1).T * side
    bed, calls = np.zeros((len(corners), side, side)), count()

    def declare(steering, rank):
        mesh = steering.mesh(
            "land", domain=(0, 0, 1024, 1024), cells=(1024, 1024), fields={"bed": Field(writable=True)}
        )
        mesh.set_layout(0 * corners[:, 0], corners, corners + side)
        mesh["bed"] = lambda: list(bed) if is_listed else bed
        return mesh

    job, line = Ranks(declare), shapely.geometry.mapping(shapely.LineString([(5, 5), (1000, 1015)]).buffer(0.1))
    job._each = lambda function: [function(0)]
    tracemalloc.start()
    sys.setprofile(lambda frame, event, argument: event == "call" and next(calls))
    try:
        assert job.run("set", field="bed", value=1, region=line).fate == "partial"
        assert job.run("scatter", field="bed", values=np.ones((1, 1)), region=line, resample="max").fate == "applied"
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        sys.setprofile(None)
        tracemalloc.stop()
    assert peak_bytes < 6 * bed.nbytes and next(calls) < 10_000 + (40 if is_listed else 10) * len(corners)


@pytest.mark.parametrize("as_box", [False, True])
def test_a_levee_beside_an_unstructured_mesh_ends_alike_on_any_ranks(as_box):
    """Two rows of squares are far apart, and it runs along the first one's shore."""
    at = np.array([(x, y) for y in (0.0, 1.0, 8.0, 9.0) for x in range(21)])
    cells = np.concatenate([np.arange(20), 42 + np.arange(20)])[:, None] + np.array([0, 1, 22, 21])

    def declare(size, steering, rank):
        mesh = steering.unstructured("land", domain=(0, 0, 20, 9), fields={"bed": Field(writable=True)})
        used, own = np.unique(np.split(cells, size)[rank], return_inverse=True)
        mesh.set_topology(at[used], own.reshape(-1, 4), ghost=np.zeros(own.size // 4, bool))
        mesh["bed"] = partial(np.asarray, np.zeros(own.size // 4))
        return mesh

    box = [1, 1.1, 19, 1.2]
    region = box if as_box else shapely.geometry.mapping(shapely.box(*box))
    alone, apart = [Ranks(partial(declare, it), it).run("set", field="bed", value=1, region=region) for it in (1, 2)]
    assert (alone.fate, alone.shortfall) == (apart.fate, apart.shortfall)
