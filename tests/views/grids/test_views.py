"""Views and writes on stretched, staggered and masked meshes, against a list of all the parts of their cells."""

from contextlib import closing

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest
from tests.rank.bindings.device.libraries import LIBRARIES, treat_as_devices
from tests.views.grids.worlds import FIELDS, OWN_GHOSTS, TEXTS, World, under
from tests.views.meshes import ask, on_nodes

SIDES = {"x": 71, "y": 42, "z": 20}
WORLDS = [(seed, None) for seed in range(36)] + [(seed, name) for name in LIBRARIES for seed in (3, 4, 8)]
WORLDS += [(OWN_GHOSTS + seed, name) for seed, name in WORLDS if seed < 12]


@pytest.fixture(params=WORLDS, ids=str)
def world(request, monkeypatch):
    seed, library = request.param
    if library:
        treat_as_devices(monkeypatch.setattr)
    if library and "jax" not in library:  # JAX would compile each reduction.
        monkeypatch.setattr("livesteer.rank.bindings.device.arrays._FETCHED_CELLS_MAX", 0)
    return World(seed, library and LIBRARIES[library]())


def check_samples(result, values, valid):
    np.testing.assert_array_equal(np.ravel(result["value"]), np.where(valid, values, np.nan))
    np.testing.assert_array_equal(np.ravel(result.get("mask", 0 * valid)), ~valid)


def test_a_sample_has_each_fields_nearest_value(world):
    parts = world.parts()
    for text in TEXTS:
        values, valid, places = world.evaluate(parts, text)
        at = under(parts, points := np.array([world.point() for _ in range(5)]))
        check_samples(world.ask("probe", field=text, at=points.tolist()), values[at], valid[at])
        check_samples(probe := world.ask("probe", field=text, at=points[0].tolist()), values[at[:1]], valid[at[:1]])
        assert probe["position"][: world.axes] == pytest.approx(places[at[0]], abs=1e-13)

        at = under(parts, np.linspace(*points[:2], 40))
        line = world.ask("line", field=text, start=points[0].tolist(), end=points[1].tolist(), samples=40)
        check_samples(line, values[at], valid[at])

        low, high = np.sort(points[2:4], 0)
        counts = world.rng.choice([2, 5, 23], world.axes)
        plane = {"axis": "xyz"[through := world.rng.integers(3)]} if world.axes == 3 else {}
        shape = [1, *(np.delete(counts, through) if plane else counts).tolist()[::-1]][-2:]
        if plane:
            counts[through] = 1
        at = under(parts, low + (np.array(list(np.ndindex(*counts[::-1])))[:, ::-1] + 0.5) / counts * (high - low))
        window = world.ask("window", field=text, region=[*low.tolist(), *high.tolist()], shape=shape, **plane)
        check_samples(window, values[at], valid[at])


def test_each_of_many_points_has_each_fields_nearest_value(world):
    parts = world.parts()
    at = under(parts, points := np.array([world.point() for _ in range(70)]))
    for text in TEXTS:
        values, valid, _ = world.evaluate(parts, text)
        check_samples(world.ask("probe", field=text, at=points.tolist()), values[at], valid[at])


@pytest.mark.parametrize("where", [None, "h > 0", "q > -1"])
def test_sums_are_weighted_and_maxima_have_their_true_places(world, where):
    parts = world.parts()
    kept = np.logical_and(*world.evaluate(parts, where)[:2]) if where else True
    assert world.ask("area", where=where)["value"] == pytest.approx((parts["weight"] * kept).sum())
    for text in TEXTS:
        (values, valid, places), region = world.evaluate(parts, text), world.region()
        chosen = valid & kept & world.holds(region, places)
        total, top = (world.ask(view, field=text, region=region, where=where) for view in ("sum", "max"))
        assert total["value"] == pytest.approx((values * parts["weight"])[chosen].sum(), abs=1e-11)
        assert (total["area"], total["nonfinite"]) == (pytest.approx(parts["weight"][chosen].sum()), 0)
        assert top["value"] == max(values[chosen], default=None)
        if chosen.any():
            best = places[chosen & (values == top["value"])]
            assert np.abs(best - top["position"][: world.axes]).max(1).min() < 1e-13


def test_a_write_reaches_every_copy_of_the_valid_values_in_a_region(world):
    for name in ("h", "u", "psi", "salt", "q"):
        before, region = world.stored(name), world.region()
        masks = world.stored(FIELDS[name].valid) if FIELDS[name].valid else [1] * len(before)
        world.write("add", field=name, value=8, region=region)
        for old, new, at, valid in zip(before, world.stored(name), world.places(name), masks, strict=True):
            np.testing.assert_array_equal(new, np.where(world.holds(region, at) & (valid != 0), old + 8, old))


@pytest.mark.parametrize("name", ["h", "u", "psi"])
def test_a_scatter_keeps_its_integral_and_a_thin_dike_is_not_lost(world, name):
    values = world.rng.random((3, 4, 5)[: world.axes])
    world.write("scatter", field=name, values=values, resample="mean")
    if name == "h" or world.levels == 1:  # Where levels meet, a face has a box of each size.
        assert world.ask("mean", field=name)["value"] == pytest.approx(values.mean(), rel=1e-6)
    at = world.point()
    world.write("scatter", field=name, values=0 * values + 7, region=np.ravel([at, at + 1e-6]).tolist(), resample="max")
    assert world.ask("probe", field=name, at=at.tolist())["value"] == 7
    assert max(np.count_nonzero(it == 7) for it in world.stored(name)) == 1


def test_an_array_goes_in_value_for_value_only_if_that_is_asked_for(world):
    values = world.rng.random([len(it) for it in world.edges[0][::-1]]).astype("f4")
    with pytest.raises(BadRequest, match="Say resample='cells'"):
        world.write("scatter", field="psi", values=values)
    with pytest.raises(BadRequest, match="several levels" if world.levels > 1 else "must have shape"):
        world.write("scatter", field="h", values=values, resample="cells")
    if world.levels == 1:
        world.write("scatter", field="psi", values=values, resample="cells")
        for (_, lo, hi), held in zip(world.patches, world.stored("psi"), strict=True):
            np.testing.assert_array_equal(held, values[tuple(map(slice, lo[::-1], hi[::-1] + 1))])


@pytest.mark.parametrize("seed", range(12))
def test_a_flux_is_summed_over_the_parts_that_the_line_crosses(seed):
    world = World(seed, axes=2)
    parts, start, end = world.parts(), world.point(), world.point()
    enters, leaves = np.sort([(parts[side] - start) / (end - start) for side in ("low", "high")], 0)
    shares, (dx, dy) = (leaves.min(1).clip(0, 1) - enters.max(1).clip(0, 1)).clip(0), end - start
    expected = shares @ (parts["q"] * parts["open"] * dy - parts["psi"] * dx)
    found = world.ask("flux", x="q", y="psi", start=start.tolist(), end=end.tolist())
    assert found["value"] == pytest.approx(expected, abs=1e-10)


@pytest.mark.parametrize("stretched", ["", "x", "yz"])
@pytest.mark.parametrize(("association", "on_edges"), [("element", ""), ("face_z", "z"), ("edge_z", "xy")])
def test_a_patch_of_many_tiles_on_a_globe_has_true_volumes(stretched, association, on_edges):
    edges = [80 * np.linspace(0, 1, count) ** (1 + (axis in stretched)) for axis, count in SIDES.items()]
    bounds = [
        np.array([it[0], *(it[1:] + it[:-1]) / 2, it[-1]]) if axis in on_edges else it
        for axis, it in zip(SIDES, edges, strict=True)
    ]
    volumes = np.einsum("i,j,k->kji", *map(np.diff, (np.radians(bounds[0]), np.sin(np.radians(bounds[1])), bounds[2])))
    values = np.random.default_rng(0).random(volumes.shape)
    with closing(livesteer.attach()) as steering:
        fields = {"it": livesteer.Field(association=association, writable=True)}
        mesh = steering.mesh("air", coordset=edges, fields=fields, crs="+proj=longlat +R=1000")
        mesh.set_layout(0, (0, 0, 0), mesh.spec.cells)
        mesh["it"] = lambda: values
        total = ask(on_nodes(mesh.spec, [mesh.part()], 1), "sum", field="it")
    assert total["value"] == pytest.approx(1e6 * (values * volumes).sum(), rel=1e-12)
