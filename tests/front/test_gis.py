"""A GIS's work against a real run, through each interface."""

import asyncio
import json
from urllib.error import HTTPError

import numpy as np
import pyproj
import pytest
import rasterio
import shapely
from PIL import Image

import livesteer.aio
from livesteer import BadRequest
from livesteer.front import tokens
from saltmarsh.steered import CRS
from tests.support import unmet, wait_until
from tests.views.fronts import LANES, fetch, in_a_shell, over_http, saltmarsh

HALF_WORLD = 20037508.342789244
TO_DEGREES, TO_MERCATOR = (pyproj.Transformer.from_crs(CRS, it, always_xy=True).transform for it in (4326, 3857))
MARKED = (3000, 2000, 6000, 4000)
GDAL_LAYER = """<GDAL_WMS><Service name="TMS"><ServerUrl>{url}</ServerUrl></Service><DataWindow>
<UpperLeftX>-{0}</UpperLeftX><UpperLeftY>{0}</UpperLeftY><LowerRightX>{0}</LowerRightX><LowerRightY>-{0}</LowerRightY>
<TileLevel>13</TileLevel><TileCountX>1</TileCountX><TileCountY>1</TileCountY><YOrigin>top</YOrigin></DataWindow>
<Projection>EPSG:3857</Projection><BandsCount>4</BandsCount>
<BlockSizeX>256</BlockSizeX><BlockSizeY>256</BlockSizeY></GDAL_WMS>"""


@pytest.fixture(scope="module", params=LANES)
def marsh(request, tmp_path_factory):
    with saltmarsh(tmp_path_factory.mktemp("run"), request.param) as cluster:
        yield cluster


@pytest.fixture
def run(marsh):
    with marsh.connect(timeout=60) as run:
        run["water"].set("inflow", 0.125, region=MARKED).wait()
        yield run


def tile_at(url, zoom, x, y, east=0):
    x, y = np.multiply(TO_MERCATOR(x, y), (1, -1)) / HALF_WORLD
    return url.format(z=zoom, x=int((x + 1) * 2 ** (zoom - 1)) + east, y=int((y + 1) * 2 ** (zoom - 1)))


def status_of(url, **headers):
    try:
        return fetch(url, None, headers).status
    except HTTPError as error:
        return error.code


def test_hundreds_of_districts_add_up_to_the_whole_at_one_step(marsh, run, tmp_path):
    boxes = [shapely.box(x, y, x + 601, y + 547) for x in range(-7, 12000, 601) for y in range(-7, 8000, 547)]
    features = [
        {"type": "Feature", "properties": {"name": f"Ø{n}", "gap": np.nan}, "geometry": it.__geo_interface__}
        for n, it in enumerate(shapely.transform(boxes, TO_DEGREES, interleaved=False))
    ]
    layer = {"type": "FeatureCollection", "features": features}
    (path := tmp_path / "districts.geojson").write_text(json.dumps(layer), "utf-8-sig")
    asked = {"regions": path, "field": "depth", "by": "name"}
    rows, whole = run.query_all([("water", "totals", asked), ("water", "sum", {"field": "depth"})])
    assert rows.value["value"].sum() == pytest.approx(whole.value, 1e-12) and rows.value["count"].sum() == whole.count
    assert (rows.value["name"][299], rows.units) == ("Ø299", {"value": "m3"})
    rows.save(tmp_path / "rows.nc")
    shown = in_a_shell(marsh, "query", "water", "totals", path, "how=area", "--out", tmp_path / "rows.npz")
    assert sum(shown["result"]["value"]["value"]) == pytest.approx(96e6)
    few = layer | {"features": [it | {"properties": None} for it in features[:3]]}
    deepest = over_http(marsh, "/objects/water/views/totals?timeout=60", {"regions": few, "field": "7", "how": "max"})
    assert deepest["result"]["value"]["value"] == [7, 7, 7]


def test_a_flux_through_each_interface(marsh, run):
    assert run["water"].flux("2", "0", (4000, 3000), (4000, 5000), via=[(5000, 3500)]).value == pytest.approx(4000)
    found = in_a_shell(marsh, "query", "water", "flux", "0", "1", "0,100", "500,300")
    assert found["result"]["value"] == pytest.approx(-500)
    found = over_http(marsh, "/objects/water/views/flux?x=u&y=v&start=100,0&end=100,8000&timeout=60")["result"]
    assert (found["unit"], found["length"]) == ("(m/s) * m", pytest.approx(8000))


def test_a_flux_can_be_recorded(run):
    run.record("section", "water", "flux", {"x": "2", "y": "0", "start": (9, 0), "end": (9, 50)}, every=10).wait()
    assert wait_until(lambda: run.series("section")).values[0] == pytest.approx(100)
    run.forget("section").wait()
    with pytest.raises(BadRequest, match="simplify its polygons"):
        run.record("all", "water", "totals", {"regions": "{" + " " * 300_000 + "}"})


def test_contours_lie_on_the_map_through_each_interface(marsh, run, tmp_path):
    run["water"].window("inflow == 0.125", shape=(80, 120)).contours(0.5).save(tmp_path / "marked.geojson")
    expected = shapely.transform(shapely.box(*MARKED), TO_DEGREES, interleaved=False)
    run["water"].track("ever", "inflow == 0.125", region=(2000, 1000, 7000, 5000), shape=(20, 25)).wait()
    for found in (
        run["water"].tracked("ever").contours([0.5]),
        in_a_shell(marsh, "contours", "water", "ever", "0.5"),
        over_http(marsh, "/objects/water/contours?timeout=60", {"field": "ever", "levels": [0.5]}),
        json.loads((tmp_path / "marked.geojson").read_text()),
        in_a_shell(marsh, "contours", "water", "inflow == 0.125", "0.5", "shape=80,120"),
        over_http(marsh, "/objects/water/contours?field=inflow==0.125&levels=0.5&shape=80,120&timeout=60"),
    ):
        [feature] = found["features"]
        assert (shapely.geometry.shape(feature["geometry"]) ^ expected).area < 0.05 * expected.area
        assert feature["properties"]["level"] == 0.5 and feature["properties"]["step"] > 0


def test_a_forgotten_tracks_name_is_not_taken_for_an_expression(marsh, run):
    run["water"].track("2050", "inflow == 0.125", region=(2000, 1000, 7000, 5000), shape=(20, 25)).wait()
    [expected] = run["water"].tracked("2050").contours([0.5])["features"]
    run.forget("2050").wait()
    for found in (
        in_a_shell(marsh, "contours", "water", "2050", "0.5"),
        over_http(marsh, "/objects/water/contours?timeout=60", {"field": "2050", "levels": [0.5]}),
    ):
        assert shapely.geometry.shape(found["features"][0]["geometry"]) == shapely.geometry.shape(expected["geometry"])


def test_gdal_finds_a_marked_box_in_its_place_among_the_tiles(marsh, run):
    url = in_a_shell(marsh, "tiles", "water", "inflow == 0.125", "0,1")["url"]
    with rasterio.open(GDAL_LAYER.format(HALF_WORLD, url=url.replace("{", "${"))) as layer:
        window = layer.window(*TO_MERCATOR(-4000, -4000), *TO_MERCATOR(14000, 9000)).round_offsets().round_lengths()
        rows, columns = layer.read(4, window=window).nonzero()
        x, y = TO_MERCATOR(*layer.window_transform(window) @ (columns + 0.5, rows + 0.5), direction="INVERSE")
    assert (x.min(), y.min(), x.max(), y.max()) == pytest.approx(MARKED, abs=20)


def test_a_burst_of_tiles_comes_from_one_step_and_a_later_one_from_another(run):
    url = run["water"].tiles("depth", (0.02, 3))
    tiles = [fetch(tile_at(url, 17, 500, 4000, east)) for east in (0, 1, 2, 8, 40)]
    [step] = {it.headers["Livesteer-Step"] for it in tiles}
    assert np.asarray(Image.open(tiles[0]))[..., 3].all()
    wait_until(lambda: run.status().step > int(step) + 200)  # Steps take 20 ms at least.
    assert int(fetch(tile_at(url, 17, 500, 4000)).headers["Livesteer-Step"]) > int(step)


def test_an_address_gives_one_layer_until_it_expires_or_its_token_is_revoked(marsh):
    token = tokens.issue(marsh.folder, "ada", can_steer=True)

    async def addresses():
        async with await livesteer.aio.connect(marsh.connection, token, timeout=60) as run:
            return [await run["water"].tiles(field, (0, 1), hours) for field, hours in (("depth", 1), ("u", 1e-9))]

    url, expired = (it.format(z=0, x=0, y=0) for it in asyncio.run(addresses()))
    key, other = (it.split("/")[4] for it in (url, expired))
    assert token not in url and (status_of(url), status_of(expired)) == (200, 403)
    assert status_of(url.replace(key.split(".")[1], other.split(".")[1])) == 403
    assert status_of(f"{marsh.urls[0]}/api/status", Authorization=f"Bearer {key}") == 401
    assert status_of(url.replace("0/0.png", "1/0.png")) == 400
    tokens.revoke(marsh.folder, "ada")
    wait_until(lambda: status_of(url) == 403)


@unmet("bug 876: the address is the only proof that a GIS can give")
def test_an_address_is_of_no_use_to_a_client_with_no_token(run):
    assert status_of(run["water"].tiles("depth", (0, 1)).format(z=0, x=0, y=0)) in (401, 403)


def test_an_address_opens_nothing_but_its_own_tiles(marsh, run):
    url = run["water"].tiles("depth", (0, 1)).format(z=0, x=0, y=0)
    key, objects = url.split("/")[4], f"{marsh.urls[0]}/api/objects/water"
    assert status_of(url) == 200
    for path in ("views/max?field=depth", "gather?field=depth", "tiles?field=u&limits=0,1"):
        assert status_of(f"{objects}/{path}", Authorization=f"Bearer {key}") == 401
    for at in (0, len(key) // 2):
        forged = key[:at] + ("B" if key[at] == "A" else "A") + key[at + 1 :]
        assert status_of(url.replace(key, forged)) == 403


def test_contours_of_a_track_go_by_what_their_sender_has_seen(marsh, run):
    run["water"].track("wet", "depth", shape=(20, 25)).wait()
    now = run["water"].max("depth")
    found = over_http(
        marsh,
        f"/objects/water/contours?timeout=60&seen={now.attempt},{now.step + 30},0",
        {"field": "wet", "levels": [0]},
    )
    assert found["features"][0]["properties"]["step"] >= now.step + 30


@pytest.mark.parametrize(
    ("name", "field", "limits", "cause"),
    [
        ("gauges", "level", (0, 1), "need a mesh"),
        ("water", "salt", (0, 1), "no field"),
        ("water", "u", (1, 1), "lower"),
    ],
)
def test_a_bad_layer_is_refused_at_once(run, name, field, limits, cause):
    with pytest.raises(BadRequest, match=cause):
        run[name].tiles(field, limits)


def test_a_tile_of_a_dead_run_takes_last_kept_as_its_refusal_advises(tmp_path):
    with saltmarsh(tmp_path, "boundary") as cluster, cluster.connect(timeout=60) as run:
        tile = tile_at(run["water"].tiles("depth", (0, 3)), 17, 500, 4000)
        kept = run["water"].gather("depth").step
        wait_until(lambda: over_http(cluster, "/objects/water/views/max?field=depth&timeout=60")["step"] > kept + 5)
        cluster.kill("rank1")
        wait_until(lambda: run.status().state == "dead")
        assert [status_of(tile + it) for it in ("", "?last_kept=1", "?t=1&last_kept", "")] == [503, 200, 200, 503]
