"""Expressions and definitions through real processes."""

import asyncio

import numpy as np
import pytest
import xarray

import livesteer
import livesteer.aio
from livesteer import BadRequest
from tests.views.fronts import LANES, in_a_shell, over_http, saltmarsh

HAZARD = "depth * (speed + 0.5)"


@pytest.fixture(scope="module", params=LANES)
def marsh(request, tmp_path_factory):
    with saltmarsh(tmp_path_factory.mktemp("run"), request.param) as cluster:
        yield cluster


@pytest.fixture
def run(marsh):
    with marsh.connect(timeout=60) as run:
        yield run


def windows(run, *fields):
    return [it.value for it in run.query_all([("water", "window", {"field": it, "shape": (40, 60)}) for it in fields])]


def test_a_definition_is_a_field_for_every_client_until_it_is_forgotten(marsh, run):
    water = run["water"]
    water.define("hazard", HAZARD, unit="m2/s")
    assert water.define("at risk", "hazard > 0.5").wait().status == "applied"
    level, bed, u, v, hazard = windows(run, "level", "bed", "u", "v", "hazard")
    assert hazard.any() and np.array_equal(hazard, (level - bed) * (np.sqrt(u * u + v * v) + 0.5))
    assert in_a_shell(marsh, "query", "water", "max", "hazard", "where=`at risk`")["result"]["unit"] == "m2/s"
    listed = next(it for it in over_http(marsh, "/objects")["objects"] if it["name"] == "water")
    assert listed["fields"]["hazard"]["derive"] == HAZARD
    assert run.objects()["water"].gather("hazard").units == {"hazard": "m2/s"}
    with pytest.raises(BadRequest, match="is a definition"):
        water.set("hazard", 1)

    updates = water.subscribe("max", "hazard")
    assert all(next(updates).value > 0 for _ in range(10))
    run.forget("hazard").wait()
    with pytest.raises(BadRequest, match="no field 'hazard'"):
        list(updates)
    assert np.array_equal(*windows(run, "at risk", f"{HAZARD} > 0.5"))


def test_a_name_has_its_newest_meaning_even_at_a_gateway_that_has_restarted(marsh, run):
    for number in range(5):
        if number:
            run.forget("number")
        run["water"].define("number", f"{number}").wait()
        assert run["water"].max("number").value == number
    marsh.restart("gateway0")
    assert run["water"].probe("number", (10, 10)).value == 4


def test_every_interface_can_define(marsh, run):
    async def define():
        async with await livesteer.aio.connect(marsh.connection, timeout=60) as run:
            await (await run["water"].define("one", "1")).wait()

    asyncio.run(define())
    over_http(marsh, "/objects/water/definitions?wait=1&timeout=60", {"name": "two", "expression": "one + one"})
    in_a_shell(marsh, "define", "water", "minus", "-two", "--unit", "m")
    assert run["water"].max("minus").value == -2
    assert in_a_shell(marsh, "query", "water", "min", "two==2")["result"]["value"] == 1
    run["gauges"].define("fall", "peak - level").wait()
    rows = run["gauges"].rows().value
    assert np.array_equal(rows["fall"], rows["peak"] - rows["level"])


def test_a_bad_definition_is_refused(run):
    for name, text, cause in [("depth", "1", "taken by a field"), ("x", "x + 1", "no field 'x'"), ("`", "1", "quote")]:
        with pytest.raises(BadRequest, match=cause):
            run["water"].define(name, text)
    run["water"].define("long", "+".join("u" * 200)).wait()
    with pytest.raises(BadRequest, match="written out in full"):
        run["water"].define("longer", "long" + "+v" * 100)
    assert np.allclose(*windows(run, "long", "200 * u"))  # which is expensive enough to go to the agents


def test_an_expression_can_be_gathered_and_saved(marsh, run, tmp_path):
    text = "max(u, v) / 2"
    got = run["water"].gather(["u", "v", text], region="estuary")
    assert np.array_equal(got[text].value, np.maximum(got["u"].value, got["v"].value) / 2)
    for suffix in (".zarr", ".nc", ".tif", ".vtkhdf"):
        assert in_a_shell(marsh, "gather", "water", f"depth,-{text}", tmp_path / f"two{suffix}")["patches"]
    (window := run["water"].window(f"-{text}")).save(tmp_path / "window.nc")
    with xarray.open_dataset(tmp_path / "window.nc") as saved:
        [values] = saved.filter_by_attrs(long_name=f"-{text}").values()
        assert np.array_equal(values, window.value)
