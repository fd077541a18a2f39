"""A kept map's views, against the ranks' own kernels on a mesh whose cells are the same samples."""

from __future__ import annotations

import itertools
import json

import numpy as np
import pytest

from livesteer import BadRequest
from livesteer.client.kept import Kept
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.model.programs import Program
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import load_view
from livesteer.views import batch, builtin_views
from livesteer.wire import api
from tests.simulator.seams import watch


def kept(values, extent, spec=None, **more):
    result = {"name": "peak", "field": "h", "how": "max", "unit": "m", "value": values, "extent": list(extent)}
    spec = spec or ObjectSpec("water", "mesh", domain=tuple(extent), unit="m", time_unit="s")
    return Kept(api.Reply(0, 1, 7, 3.5, 2, result | {"when": np.ones(values.shape)} | more), spec)


def by_kernels(spec, fields, view, args):
    layout = Layout(np.zeros(1, np.int64), np.zeros((1, 2), np.int64), np.array([spec.cells]), np.zeros(1, np.int64))
    pieces = make_pieces(spec, [MeshPart(0, layout, {name: it[None] for name, it in fields.items()}, {})], 7, 3.5)
    plan = load_view(path := builtin_views("mesh")[view].path).plan(spec, args, 1)
    answers = batch.split([batch.answer(batch.pack(1, "", path, plan), lambda _: pieces)])
    return batch.finish(spec, path, plan, answers.get(1), True)


def polygon(random, low, high):
    corners = random.uniform(low, high, (3, 2)).tolist()
    return {"type": "Polygon", "coordinates": [[*corners, corners[0]]]}


def assert_alike(ours, theirs):
    for key in theirs.keys() - {"rank"}:
        if isinstance(it := theirs[key], dict):
            assert_alike(ours[key], it)
        elif it is None or np.asarray(it).dtype.kind == "U":
            assert ours[key] == it, key
        else:
            np.testing.assert_allclose(ours[key], it, rtol=1e-9, atol=1e-9, err_msg=key)


@pytest.mark.parametrize("seed", range(24))
def test_every_view_gives_what_the_ranks_would(seed):
    random = np.random.default_rng(seed)
    shape, low = random.integers(1, 40, 2), random.uniform(-50, 20, 2)
    high, dtype = low + random.uniform(1, 50, 2), ["float64", "float32", "float64"][seed % 3]
    values = (random.integers(-3, 8, shape) / 10).astype(dtype).astype(float)  # with many ties
    values[random.random(shape) < 0.1] = [np.nan, np.nan, np.inf, 0.3][seed % 4]
    values = values.astype(dtype).astype(float)
    mask = random.random(shape) < 0.2 * (seed % 2)
    place = {"domain": (*low.tolist(), *high.tolist()), "unit": "degrees" if seed % 5 == 0 else "m"}
    place |= {"regions": {"town": [*low.tolist(), *((low + high) / 2).tolist()]}, "cells": tuple(shape[::-1].tolist())}
    fields = {"value": Field("m", dtype, valid="land"), "land": Field()}
    spec = ObjectSpec("water", "mesh", fields=fields, **place)
    own = ObjectSpec("water", "mesh", fields={"h": Field("m", dtype)}, **place)
    ours = kept(np.where(mask, np.nan, values), place["domain"], own, **({"mask": mask} if mask.any() else {}))
    arrays = {"value": values.astype(dtype), "land": 1.0 - mask}
    points = random.uniform(low, high, (5, 2)).tolist()
    layer = {"type": "FeatureCollection", "features": [{"geometry": polygon(random, low, high)} for _ in range(4)]}
    asked = [("probe", {"at": it}) for it in (points, points[0], dict(zip("edcba", points, strict=True)))]
    asked += [("line", {"start": (low - 1).tolist(), "end": points[1], "via": points[2:], "samples": 37})]
    asked += [("totals", {"regions": layer, "how": it, "where": "value > 0"}) for it in (None, "max", "mean", "area")]
    for region in (None, "town", polygon(random, low - 5, high + 5), [*(high + 1).tolist(), *(high + 2).tolist()]):
        asked += [("window", {"region": region, "shape": [13, 17], "field": "2 * value"})]
        for where in (None, "value > 0.3", "value == 0.3 or value < 0"):
            asked += [(it, {"region": region, "where": where}) for it in ("max", "min", "sum", "mean", "area")]
        asked += [("sum", {"region": region, "field": "value * value"})]
    for view, args in asked:
        field = {} if "area" in (view, args.get("how")) else {"field": "value"}
        reply = ours.query(view, **args)
        assert (reply.step, reply.time) == (7, 3.5)
        unmasked = {"where": args["where"] or "land"} if view == "area" else {}  # A mesh's area reads no field's mask.
        assert_alike(reply.result, by_kernels(spec, arrays, view, field | args | unmasked))


def test_an_extreme_has_its_times_as_a_field():
    values = np.arange(6.0).reshape(2, 3)
    peak = kept(values, (0, 0, 3, 2), when=100 - values)
    earliest = peak.min("when", where="value < 4")
    assert (earliest.value, earliest.unit, earliest.position) == (97, "s", [0.5, 1.5])


def test_a_probe_takes_far_more_points_than_a_live_one():
    points = np.random.default_rng(0).uniform(0, 2, (30_000, 2))
    values = np.arange(4.0).reshape(2, 2)
    assert (kept(values, (0, 0, 2, 2)).probe(at=points).value == values[*points.astype(int).T[::-1]]).all()


def test_an_upright_plane_is_a_mesh_of_its_own_two_axes():
    spec = ObjectSpec("sea", "mesh", domain=(0, 0, 0, 4, 9, 2), unit="m", regions={"deep": [0, 0, 0, 4, 9, 1]})
    plane = kept(np.arange(8.0).reshape(2, 4), (0, 0, 4, 2), spec, axis="y", offset=3.0)
    assert (plane.max(region="deep").value, plane.area().value) == (3, 8)


@pytest.mark.parametrize(
    ("view", "args", "message"),
    [
        ("flux", {}, "no view 'flux'"),
        ("max", {"field": "depth"}, "the fields are value, when"),
        ("max", {"region": "town"}, "no region 'town'"),
        ("probe", {"at": (5, 1)}, "outside the domain"),
        ("probe", {"at": {}}, "1 to"),
        ("probe", {"at": {3: (1, 1)}}, "a point's name"),
        ("probe", {"at": {"x": 1, "y": 1}}, "each point"),
    ],
)
def test_a_mistake_is_named(view, args, message):
    with pytest.raises(BadRequest, match=message):
        kept(np.ones((2, 2)), (0, 0, 2, 2)).query(view, **args)


def test_an_expression_is_worked_out_a_block_at_a_time_to_the_same_values():
    values, sizes = np.random.default_rng(0).random((300, 401)), []
    with watch(Program, "evaluate", before=lambda _, arrays, xp: sizes.append(arrays[0].size)):
        found = kept(values, (0, 0, 4, 3)).window("2 * min(max(value - 0.25, 0), 0.5) + when")
    assert np.array_equal(found.value, 2 * np.minimum(np.maximum(values - 0.25, 0), 0.5) + 1)
    assert sum(sizes) == values.size and max(sizes) < values.size / 10


def test_totals_can_be_stopped_between_features():
    def check():
        if next(checks) == 3:
            raise TimeoutError

    random, checks = np.random.default_rng(0), itertools.count()
    features = [{"type": "Feature", "properties": {}, "geometry": polygon(random, 0, 3)} for _ in range(9)]
    with pytest.raises(TimeoutError):
        regions = json.dumps({"type": "FeatureCollection", "features": features})
        kept(np.ones((3, 4)), (0, 0, 4, 3)).answer("totals", {"regions": regions}, check)
