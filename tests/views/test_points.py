"""Views of point sets and parameters."""

from typing import ClassVar

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.model import params
from livesteer.model.errors import BadRequest
from livesteer.model.parts import ParametersPart, PointsPart, Rows
from livesteer.model.pieces import make_pieces
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.view import View
from livesteer.views.points import matching
from tests.views.meshes import Cloud, ask, on_nodes

REGIONS = [None, [2, 1, 7.5, 4], [20, 20, 30, 30], {"type": "Polygon", "coordinates": [[[0, 0], [10, 1], [3, 5]]]}]


@pytest.fixture(params=[1, 4, 60])
def world(request):
    cloud = Cloud(3000)
    return cloud, on_nodes(cloud.spec, cloud.deal(2 * request.param), request.param)


def inside(cloud, region):
    return (
        np.arange(len(cloud.ids)) if region is None else Region.parse(region).contains(*cloud.positions.T).nonzero()[0]
    )


@pytest.mark.parametrize("region", REGIONS)
def test_reductions_leave_out_ghosts(world, region):
    cloud, nodes = world
    rows = inside(cloud, region)
    good = rows[np.isfinite(cloud.columns["level"][rows])]
    values = cloud.columns["level"][good]
    total = ask(nodes, "sum", field="level", region=region)
    assert (total["value"], total["count"], total["nonfinite"]) == (values.sum(), len(good), len(rows) - len(good))
    assert ask(nodes, "mean", field="level", region=region)["value"] == (values.mean() if len(good) else None)
    for name, pick in (("max", np.argmax), ("min", np.argmin)):
        result = ask(nodes, name, field="level", region=region)
        row = good[pick(values)] if len(good) else None
        expected = (
            [None] * 3 if row is None else [cloud.columns["level"][row], cloud.ids[row], list(cloud.positions[row])]
        )
        assert [result["value"], result["id"], result["position"]] == expected


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("seed", range(8))
def test_points_on_edges_and_corners_are_chosen_as_the_region_itself_chooses(seed, dim):
    random = np.random.default_rng(seed)
    positions = random.integers(-2, 26, (5000, dim)) / 2
    positions[:3, 0], positions[3:6, -1] = (np.nan, np.inf, -np.inf), np.nan
    rings = [random.integers(0, 12, (count, 2)).tolist() for count in (3 + 3 * seed, 4)]
    for region in map(
        Region.parse, ([1, 2, 7, 9], [1, 2, 3][:dim] + [7] * dim, {"type": "Polygon", "coordinates": rings})
    ):
        rows = Rows(np.arange(5000), positions, random.random(5000) < 0.1)
        spec = ObjectSpec("cloud", "points", 0, (0,) * dim + (12,) * dim)
        [mask], _ = matching(make_pieces(spec, [PointsPart(0, rows, {})], 0, 0.0), {"region": region.to_wire()})
        assert mask.any() and (mask == region.contains(*positions.T) & ~rows.ghost).all()


@pytest.mark.parametrize("region", REGIONS)
@pytest.mark.parametrize("limit", [40, 10_000])
def test_rows_come_in_order_of_id(world, region, limit):
    cloud, nodes = world
    rows = inside(cloud, region)[:limit]
    result = ask(nodes, "rows", region=region, limit=limit)
    assert result["total"] == len(inside(cloud, region))
    expected = {"id": cloud.ids, "position": cloud.positions, "rank": cloud.owners}
    expected |= {"level": cloud.columns["level"], "squared": np.square(cloud.columns["level"])}
    for name, column in expected.items():
        np.testing.assert_array_equal(result["value"][name], column[rows])
    assert not len(rows) or "history" not in result["value"]
    assert list(ask(nodes, "layout", region=region, limit=limit)["value"]) == ["id", "position", "rank"]


@pytest.mark.parametrize("name", ["id", "position", "rank"])
def test_a_field_never_takes_the_place_of_a_points_id_position_or_rank(name):
    cloud = Cloud(50)
    cloud.columns[name] = np.full(50, -77.0)
    nodes = on_nodes(replace(cloud.spec, fields=cloud.spec.fields | {name: Field()}), cloud.deal(4), 2)
    np.testing.assert_array_equal(ask(nodes, "rows")["value"][name], ask(nodes, "layout")["value"][name])
    np.testing.assert_array_equal(ask(nodes, "values", field=name)["value"], cloud.columns[name])
    with pytest.raises(BadRequest, match="with values"):
        ask(nodes, "rows", fields=f"level,{name}")


@pytest.mark.parametrize("view", ["rows", "values", "max", "min", "sum", "mean"])
@pytest.mark.parametrize("region", REGIONS)
def test_a_query_for_an_id_that_names_no_point_is_refused(world, view, region):
    cloud, nodes = world
    args = {"region": region} | ({} if view == "rows" else {"field": "level"})
    args |= {"limit": 40} if view in ("rows", "values") else {"where": "level > 0"}
    known = cloud.ids[::7].tolist()
    assert "unknown_ids" not in ask(nodes, view, ids=known, **args), "a point that is merely left out is no error"
    for ids in ([*known, 1 << 40, -5], [-5, 1 << 40]):
        with pytest.raises(BadRequest, match=f"no point with the ids -5, {1 << 40}; .* allow_unknown"):
            ask(nodes, view, ids=ids, **args)
        assert ask(nodes, view, ids=ids, allow_unknown=True, **args)["unknown_ids"].tolist() == [-5, 1 << 40]


@pytest.mark.parametrize(("view", "only"), [("min", np.inf), ("max", -np.inf)])
def test_the_extreme_of_nothing_but_infinities_is_infinite(view, only):
    cloud = Cloud(50)
    cloud.columns["level"][:] = [np.nan] * 3 + [only] * 47
    result = ask(on_nodes(cloud.spec, cloud.deal(4), 2), view, field="level")
    assert (result["value"], result["id"]) == (only, cloud.ids[3])


def test_values_by_id(world):
    cloud, nodes = world
    result = ask(nodes, "values", field="history", ids=[*cloud.ids[[9, 2]].tolist(), 1 << 40], allow_unknown=True)
    assert result["ids"].tolist() == cloud.ids[[2, 9]].tolist()
    assert result["value"].tolist() == cloud.columns["history"][[2, 9]].tolist()
    with pytest.raises(BadRequest, match="whole numbers"):
        ask(nodes, "values", field="level", ids=[1.5])
    with pytest.raises(BadRequest, match="no field 'depth'"):
        ask(nodes, "rows", fields="level, depth")


def test_a_reply_that_would_be_too_large_is_refused(monkeypatch):
    monkeypatch.setattr("livesteer.views.listing.REPLY_BYTES_MAX", 10_000)
    cloud = Cloud(3000)
    with pytest.raises(BadRequest, match="lower the limit"):
        ask(on_nodes(cloud.spec, cloud.deal(2), 2), "values", field="history")


def test_any_one_node_answers_for_parameters():
    spec = ObjectSpec("breach", "parameters", params={"inflow": Param(1.0, "m3/s")})
    nodes = on_nodes(spec, [ParametersPart(rank, {"inflow": 5.0}) for rank in range(4)], 2)
    assert ask(nodes, "values", silent=[{0}]) == {"value": {"inflow": 5.0}, "units": {"inflow": "m3/s"}}


def test_a_vectors_components_are_never_pooled(world):
    cloud, nodes = world
    for component, column in enumerate(cloud.columns["history"].T):
        assert ask(nodes, "max", field="history", component=component)["value"] == column.max()
        assert ask(nodes, "mean", field="history", component=component)["value"] == column.mean()
    for args, cause in [
        ({"field": "history"}, "has 3 components.*component=0"),
        ({"field": "history", "component": 3}, "must be below 3"),
        ({"field": "level", "where": "history > 1"}, "where can't test it"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            ask(nodes, "sum", **args)


def test_a_condition_narrows_a_reduction_and_its_nans_are_counted(world):
    cloud, nodes = world
    level, first = cloud.columns["level"], cloud.columns["history"][:, 0]
    result = ask(nodes, "sum", field="history", component=0, where="level >= 2 and squared != 9")
    assert result["value"] == first[(level >= 2) & (level != 3)].sum()
    assert result["nonfinite"] == np.isnan(level).sum() > 0


@pytest.mark.parametrize(("dtype", "base"), [("int64", -(2**57)), ("uint64", 2**57)])
def test_large_integers_stay_exact(dtype, base):
    cloud = Cloud(50)
    values = [base + 2 * number + 1 for number in cloud.rng.permutation(50).tolist()]
    cloud.columns["tag"] = np.array(values, dtype)
    nodes = on_nodes(replace(cloud.spec, fields=cloud.spec.fields | {"tag": Field(dtype=dtype)}), cloud.deal(4), 2)
    for view, expected in (("max", max(values)), ("min", min(values)), ("sum", sum(values))):
        assert ask(nodes, view, field="tag")["value"] == expected
    assert ask(nodes, "sum", field="tag", where=f"tag == {values[7]}")["count"] == 1


def test_a_list_is_of_the_last_rounds_step_though_points_have_gone():
    before, after, rounds = Cloud(3000), Cloud(3000), []
    after.ids = after.ids + 200_000
    nodes, later = (on_nodes(it.spec, it.deal(60), 60) for it in (before, after))
    result = ask(nodes, "layout", limit=40, later=[later], rounds=rounds)
    assert (result["value"]["id"].tolist(), len(rounds)) == (after.ids[:40].tolist(), 3)


def test_builtin_views_never_sort_all_the_points(world):
    _, nodes = world
    ask(nodes, "max", field="squared", region=REGIONS[3])
    ask(nodes, "rows", limit=40)
    assert not any("_index" in vars(pieces) for pieces in nodes)


class Count(View):
    params: ClassVar = {"region": Param(type="region")}

    def evaluate(self, pieces, args):
        return len(pieces.select(args["region"]))

    def merge(self, partials, args):
        return sum(partials)


def test_with_no_region_a_simulations_own_views_and_commands_get_every_point():
    cloud = Cloud(500)
    cloud.positions[:3] = [(10, 5), (10, 0), (11, -1)]
    nodes = on_nodes(cloud.spec, cloud.deal(4), 2)
    assert ask(nodes, f"{__name__}:Count")["value"] == 500
    assert ask(nodes, f"{__name__}:Count", region=[2, 1, 7.5, 4])["value"] == len(inside(cloud, [2, 1, 7.5, 4]))
    region = params.bind(cloud.spec, Count.params, params.check(cloud.spec, Count.params, {}))["region"]
    assert (region.contains(*cloud.positions.T).tolist(), region.bounds) == ([True] * 500, cloud.spec.domain)
