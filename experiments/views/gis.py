"""Expressions and the calls for a GIS against a live Saltmarsh: `python -m experiments.views.gis`.

For each: milliseconds at its first call and the median of five more, and the longest wait meanwhile of another
process that keeps asking the gateway for its list of orders.
"""

from __future__ import annotations

import json
import multiprocessing
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import shapely

import livesteer
from livesteer.launch import LocalCluster
from tests.front.test_gis import TO_DEGREES, tile_at
from tests.views.fronts import fetch, in_a_shell, over_http


def bystander(connection, longest):
    with livesteer.connect(connection) as run:
        while True:
            began = time.monotonic()
            run.orders()
            longest.value = max(longest.value, time.monotonic() - began)
            time.sleep(0.005)


def districts(folder, count, vertices):
    centres = shapely.points(np.random.default_rng(0).random((count, 2)) * (12000, 8000))
    shapes = shapely.buffer(centres, 5500 / count**0.5, quad_segs=vertices // 4)
    shapes = shapely.transform(shapes, TO_DEGREES, interleaved=False)
    features = [{"type": "Feature", "geometry": it.__geo_interface__} for it in shapes]
    (path := Path(folder, f"{count}-{vertices}.geojson")).write_text(json.dumps({"features": features}))
    return path


def screen(water, zoom):
    url, side = water.tiles("depth", (0.02, 3)), 23.7e6 / 2**zoom
    tiles = [fetch(tile_at(url, zoom, 3000 + x * side, 4000 + y * side)) for x in range(-4, 4) for y in range(-2, 3)]
    assert len({it.headers["Livesteer-Step"] for it in tiles} - {None}) == 1


def calls(cluster, water):
    yield "flux, 2 km", partial(water.flux, "depth * u", "depth * v", (4000, 3000), (4000, 5000))
    yield "flux, 500 bends", partial(water.flux, "u", "v", (0, 0), (9e3, 0), [(x, x % 77) for x in range(0, 9000, 18)])
    for size in ((12, 16), (300, 32), (300, 200), (2000, 32)):
        yield f"totals, {size}", partial(water.totals, districts(cluster.folder, *size), "depth")
    for shape in ((200, 300), (1000, 1500)):
        yield f"contours, {shape}", lambda shape=shape: water.window("depth", shape=shape).contours([0.05, 0.5])
        asked = {"field": "depth", "levels": [0.05, 0.5], "shape": shape}
        yield "  over HTTP", partial(over_http, cluster, "/objects/water/contours", asked)
    yield "contours in a shell", partial(in_a_shell, cluster, "contours", "water", "depth", "0.05")
    for zoom in (12, 14, 17):
        yield f"40 tiles at zoom {zoom}", partial(screen, water, zoom)
    for text in ("level", "depth", "depth * (speed + 0.5)"):
        yield f"sum of {text[:21]}", partial(water.sum, text)


def main(frames="lent"):
    command = [sys.executable, "-m", "saltmarsh", "--patches", "1000", "--steps", "0", "--pace-ms", "25"]
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, nodes=2, ranks=2, command=[*command, "--frames", frames]) as cluster,
        cluster.connect(timeout=60) as run,
    ):
        context = multiprocessing.get_context("spawn")
        longest = context.Value("d")
        other = context.Process(target=bystander, args=(cluster.connection, longest), daemon=True)
        other.start()
        time.sleep(3)
        for name, call in calls(cluster, run["water"]):
            longest.value, times = 0, []
            for _ in range(6):
                began = time.monotonic()
                call()
                times.append(1e3 * (time.monotonic() - began))
            print(f"{name:30}{times[0]:8.0f}{np.median(times[1:]):8.0f}{1e3 * longest.value:8.0f}", flush=True)
        other.terminate()


if __name__ == "__main__":
    main(*sys.argv[1:])
