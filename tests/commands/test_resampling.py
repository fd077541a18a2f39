"""A scatter keeps an array's integral, or its extremes, on cells of any size."""

import copy
import math

import numpy as np
import pytest
import shapely

from livesteer import commands
from livesteer.commands import resampling
from livesteer.model.errors import BadRequest
from livesteer.model.pieces import interior
from livesteer.model.region import Region
from livesteer.model.shortfall import Shortfall
from tests.commands.staging import one_patch, write
from tests.support.views.commands import Target, as_bound
from tests.views.meshes import Mesh


def patches_of(mesh, parts):
    for part in parts:
        for index in range(len(part.layout.row)):
            key = (int(part.layout.level[index]), *part.layout.lo[index].tolist())
            yield key, interior(mesh.spec, part.layout, part.fields["u"], index, "u")


@pytest.mark.parametrize("shape", [{}, {"uniform": False}, {"dim": 3}, {"ratio": 3}])
@pytest.mark.parametrize("side", [3, 41, 130])
def test_the_integral_is_kept_on_any_placement(shape, side, monkeypatch):
    mesh = Mesh([side, len(shape)], **shape)
    values = mesh.rng.random((5, side, side + 2)[-mesh.spec.dim :]) ** 8
    results = []
    for ranks, slab in ((1, 1 << 20), (5, 50)):
        monkeypatch.setattr(resampling, "_SLAB_ELEMENTS", slab)
        parts = as_bound(mesh.spec, mesh.deal(ranks))
        assert write(mesh.spec, parts, "scatter", field="u", values=values)[1] is None
        results.append(dict(patches_of(mesh, parts)))
    grid = resampling.Grid(mesh.spec.domain, mesh.spec.cells, mesh.spec.levels, mesh.spec.ratio)
    total = sum(cells.sum() * grid.spacing[key[0]].prod() for key, cells in results[0].items())
    assert total == pytest.approx(values.mean() * np.subtract(grid.high, grid.low).prod(), rel=1e-6)
    for key, cells in results[0].items():
        np.testing.assert_array_equal(cells, results[1][key])


@pytest.mark.parametrize("method", ["mean", "max", "min"])
@pytest.mark.parametrize("seed", range(6))
def test_each_cell_takes_the_elements_that_it_overlaps(method, seed):
    random = np.random.default_rng(seed)
    rows, columns = random.integers(1, 30, 2)
    values, cells = random.normal(size=(rows, columns)), np.zeros((7, 6))
    write(*one_patch(cells, (0.1, 4e6, 0.8, 4e6 + 3)), "scatter", field="f", values=values, resample=method)
    common = values.repeat(7, 0).repeat(6, 1).reshape(7, rows, 6, columns)
    np.testing.assert_allclose(cells, getattr(np, method)(common, axis=(1, 3)), atol=1e-7)


def outfall(at):
    source = np.zeros((50, 50))
    source[at] = 3600.0
    return source


@pytest.mark.parametrize("box", [(0, 0, 500, 500), (130, 170, 630, 670), (-220, 740, 280, 1240)])
def test_a_source_arrives_whole_wherever_its_array_lies(box):
    cells = np.zeros((10, 10))
    assert write(*one_patch(cells), "scatter", field="f", values=outfall((21, 32)), region=box) == (1, None)
    assert cells.sum() * 100**2 == pytest.approx(360_000)
    write(*one_patch(cells), "scatter", field="f", values=np.zeros((50, 50)), region=box)
    assert not cells.any()


def test_a_source_in_a_cell_that_the_array_barely_touches_is_reported():
    cells = np.zeros((10, 10))
    _, short = write(*one_patch(cells), "scatter", field="f", values=outfall((21, 1)), region=(170, 0, 670, 500))
    assert short == Shortfall(straddling=1, asked=pytest.approx(360_000), changed=0.0)


def test_an_array_that_is_spread_over_a_larger_cell_is_reported():
    cells = np.zeros((10, 10))
    _, short = write(*one_patch(cells), "scatter", field="f", values=np.ones((2, 2)), region=(40, 40, 60, 60))
    assert short == Shortfall(straddling=1, asked=pytest.approx(400), changed=pytest.approx(10_000))


@pytest.mark.parametrize("more", [{}, {"extent": (60, 100, 340, 500)}])
def test_an_array_that_is_no_finer_than_the_mesh_is_reported_too(more):
    cells, box = np.zeros((10, 10)), (60, 100, 340, 500)
    _, short = write(*one_patch(cells), "scatter", field="f", values=np.ones((2, 2)), region=box, **more)
    assert short == Shortfall(straddling=8, asked=pytest.approx(0.8 * 4 * 100**2), changed=0.0)


def test_a_surface_gets_the_same_values_and_is_not_reported():
    values, box = np.random.default_rng(2).random((9, 2)), (60, 130, 340, 500)
    source, surface = np.zeros((2, 10, 10))
    assert write(*one_patch(source), "scatter", field="f", values=values, region=box)[1]
    assert write(*one_patch(surface), "scatter", field="f", values=values, region=box, resample="surface") == (1, None)
    np.testing.assert_array_equal(source, surface)


def test_any_array_over_any_box_keeps_its_integral_or_is_reported():
    """Errors that are small in each cell count together."""
    random, reported = np.random.default_rng(527), []
    for _ in range(300):
        side = int(random.choice([10, 40, 400]))
        cells, values = np.zeros((side, side)), random.random(random.integers(1, 60, 2)) ** random.choice([1, 30])
        low, high = np.sort(random.uniform(0, 1000, (2, 2)), axis=0)
        _, short = write(*one_patch(cells), "scatter", field="f", values=values, region=(*low.tolist(), *high.tolist()))
        asked, got = values.mean() * (high - low).prod(), cells.mean() * 1000**2
        assert got - asked == pytest.approx(
            short.changed - short.asked if short else 0, abs=asked * (1e-5 if short else 0.01)
        )
        reported.append(bool(short))
    assert 30 < sum(reported) < 270


def test_a_constant_stays_exact_and_an_array_on_the_meshs_grid_is_copied():
    cells, values = np.zeros((30, 70)), np.random.default_rng(0).random((30, 70))
    mesh = one_patch(cells, (500000.1, 0.3, 500007.1, 3.3))
    write(*mesh, "scatter", field="f", values=np.full((97, 211), 0.1))
    assert (cells == 0.1).all()
    for method in resampling.METHODS:
        write(*mesh, "scatter", field="f", values=values, resample=method)
        np.testing.assert_array_equal(cells, values)


def test_a_dike_reaches_every_cell_that_it_touches_and_lowers_none_that_it_only_touches():
    cells = np.full((10, 10), 1.0)
    cells[4, 2] = 9.0
    write(
        *one_patch(cells), "scatter", field="f", values=np.full((1, 9), 5), region=(200, 410, 520, 420), resample="max"
    )
    assert cells[4].tolist() == [1, 1, 9, 5, 5, 5, 1, 1, 1, 1]
    assert (np.delete(cells, 4, 0) == 1).all()


def test_integers_are_sampled_and_refuse_a_mean():
    cells, classes = np.zeros((1, 2), np.int64), np.array([[1, 2**60 + 1, 3, 4, 5, 2**60 + 3]])
    write(*one_patch(cells), "scatter", field="f", values=classes)
    assert cells.tolist() == [[2**60 + 1, 5]]
    write(*one_patch(cells), "scatter", field="f", values=classes, resample="max")
    assert cells.tolist() == [[2**60 + 1, 2**60 + 3]]
    with pytest.raises(BadRequest, match="can't hold a mean"):
        write(*one_patch(cells), "scatter", field="f", values=classes, resample="mean")


def test_a_mean_over_latitudes_weights_them_by_area():
    cells, north = np.zeros((1, 1)), np.repeat([[0.0], [1.0]], 40, axis=0)
    write(*one_patch(cells, (0, 0, 20, 80), crs="EPSG:4326"), "scatter", field="f", values=north)
    assert cells.item() == pytest.approx(1 - math.sin(math.radians(40)) / math.sin(math.radians(80)), rel=1e-4)


def test_an_entry_that_states_no_rule_samples_as_it_did():
    cells = np.zeros((10, 10))
    spec, (part,) = one_patch(cells)
    values, before = np.random.default_rng(1).random((30, 30)), copy.deepcopy(cells)
    staged = commands.stage(Target(spec, part), "scatter", field="f", values=values, region=Region((0, 0, 1000, 1000)))
    np.testing.assert_array_equal(cells, before)
    staged.commit()
    np.testing.assert_array_equal(cells, values[1::3, 1::3])


@pytest.mark.parametrize("kind", ["box", "polygon", "polygon within extent"])
def test_any_part_of_an_array_keeps_its_integral_or_is_reported(kind):
    random, reported = np.random.default_rng(708), []
    for _ in range(100):
        side = int(random.choice([10, 40, 400]))
        cells, values = np.zeros((side, side)), random.random(random.integers(1, 30, 2)) ** random.choice([1, 5])
        outline = shapely.convex_hull(shapely.multipoints(random.uniform(0, 1000, (4, 2))))
        outline = outline.envelope if kind == "box" else outline
        args = {"region": outline.bounds if kind == "box" else outline.__geo_interface__}
        args |= {} if kind == "polygon" else {"extent": (0, 0, 1000, 1000)}
        _, short = write(*one_patch(cells), "scatter", field="f", values=values, **args)
        box = args.get("extent", outline.bounds)
        xs, ys = [np.linspace(box[it], box[it + 2], values.shape[1 - it] + 1) for it in (0, 1)]
        elements = shapely.box(xs[:-1], ys[:-1, None], xs[1:], ys[1:, None])
        asked, got = (shapely.area(shapely.intersection(elements, outline)) * values).sum(), cells.mean() * 1000**2
        assert got - asked == pytest.approx(short.changed - short.asked if short else 0, abs=asked * 0.011)
        reported.append(bool(short))
    assert 20 < sum(reported) < 90


@pytest.mark.parametrize("region", [(160, 100, 230, 600), shapely.box(160, 100, 230, 600).__geo_interface__])
def test_a_part_that_holds_no_centre_has_missed(region):
    args = {"values": np.ones((4, 4)), "region": region, "extent": (0, 0, 1000, 1000)}
    assert write(*one_patch(np.zeros((10, 10))), "scatter", field="f", **args) == (0, None)
