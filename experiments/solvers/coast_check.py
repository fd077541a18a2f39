"""Steers coast.py on three ranks, and compares every reply with its own values: coast_check.py numpy|jax"""

import subprocess
import sys
from pathlib import Path

import coast
import numpy as np
import pyproj
import rasterio
import shapely
import xarray
from checking import dead_agent, running, same, saved, trying
from coast import WET, X, Y

HALVES = [np.interp(np.arange(2 * len(it) - 1) / 2, range(len(it)), it) for it in (X, Y)]
AREAS = np.outer(np.diff(HALVES[1]), np.diff(HALVES[0]))
WEDGE = shapely.Polygon([(5e5 + 3, -17), (5e5 + 95, -3), (5e5 + 31, 39)])


def quarters(values):
    for axis, cells in enumerate((8, 12)):
        values = values.take((np.arange(2 * cells) + values.shape[axis] - cells) // 2, axis)
    return values


def own(reply):
    found = {name: quarters(it) for name, it in saved("own", reply.step).items() if it.ndim == 2}
    return found | {"h": np.where(found["wet"], found["h"], np.nan)}


def at(values, x, y):
    return values[HALVES[1][1:-1].searchsorted(y, "right"), HALVES[0][1:-1].searchsorted(x, "right")]


solver = sys.executable, "-m", "mpi4py", coast.__file__, sys.argv[1]
with running("run", "--ranks", 3, "--nodes", 2, "--budget", 1, "--stay", "--", *solver, "own") as run:
    sea, reach, shore = run["sea"], run["reach"], run["coast"]
    pixels = np.meshgrid(5e5 + np.arange(0.5, 100), np.arange(-19.5, 40))
    sea.track("peak", "u * v + h", shape=(60, 100)).wait()
    reach.track("surge", "q", shape=(1, 100)).wait()
    run.record("energy", "sea", "sum", {"field": "u*u + v*v"}).wait()
    began = run["save"].now().wait().step
    for name in "huvz":
        with trying():
            shape = saved("own", 1)[name].shape
            places = np.meshgrid(HALVES[0][13 - shape[1] :: 2], HALVES[1][9 - shape[0] :: 2])
            inside = shapely.contains_xy(WEDGE, *places) & (WET if name == "h" else True)
            same(f"window {name}", (it := sea.window(name, shape=(60, 100))).value, at(own(it)[name], *pixels))
            it.save(f"{name}.tif")
            with rasterio.open(f"{name}.tif") as file:
                same("GDAL", file.read(1).ravel(), at(own(it)[name], *file.xy(*np.indices(file.shape).reshape(2, -1))))
            it = sea.probe(name, np.reshape(places, (2, -1)).T)
            same(f"probe {name}", it.value, at(own(it)[name], *places).ravel())
            it = sea.line(name, (X[0], Y[0]), (X[-1], Y[-1]), 77)
            same(f"line {name}", it.value, at(own(it)[name], np.linspace(X[0], X[-1], 77), np.linspace(-20, 40, 77)))
            it = sea.sum(name, region=WEDGE)
            same(f"sum {name}", it.value, (own(it)[name] * AREAS)[quarters(inside)].sum())
            chosen = own(it := sea.mean(name, where="h > 0"))["h"] > 0
            same(f"mean {name}", it.value, np.average(own(it)[name][chosen], weights=AREAS[chosen]))
            values = np.where(inside, saved("own", (it := sea.max(name, region=WEDGE)).step)[name], -np.inf)
            same(f"max {name}", [it.value, *it.position], [each.flat[values.argmax()] for each in (values, *places)])
            (before := sea.gather(name)).save(f"{name}.nc")
            values = np.where(WET if name == "h" else True, saved("own", before.step)[name], np.nan)
            file = xarray.load_dataset(f"{name}.nc")[name.replace("z", "z_value")]
            same(f"NetCDF {name}", [file, *np.meshgrid(file.x, file.y)], [values, *places])
            same(f"set {name}", saved("own", sea.set(name, 7, region=WEDGE).wait().step)[name] == 7, inside)
            done = sea.set(name, 8, region=(X[4], Y[2], X[8], Y[-1])).wait()
            inside = (places[0] >= X[4]) & (places[0] < X[8]) & (places[1] >= Y[2]) & ~np.isnan(values)
            same(f"set {name} between ranks", saved("own", done.step)[name] == 8, inside)
            rain = np.random.default_rng(0).random((130, 170)) ** 30 * (np.arange(170) < 20)
            same(
                f"scatter {name}",
                np.nansum(own(sea.scatter(name, rain).wait())[name] * AREAS),
                rain.mean() * 6000,
                1e-7,
            )
            same(f"put back {name}", saved("own", sea.scatter(name, before).wait().step)[name] + 0 * values, values)
    with trying():
        it = sea.flux("u", "v", (X[4], Y[0]), (X[8], Y[3]), via=[(X[4], Y[3])])
        now = saved("own", it.step)
        same("flux", it.value, now["u"][:3, 4] @ np.diff(Y)[:3] - now["v"][3, 4:8] @ np.diff(X)[4:8])
    with trying():
        same("1-D sum", (it := reach.sum("a")).value, saved("own", it.step)["a"] @ np.diff(X))
        print("its unit:", it.unit)
        same("1-D mean", (it := reach.mean("q")).value, np.trapezoid(saved("own", it.step)["q"], X) / 100)
        same("1-D probe", (it := reach.probe("q", X[4])).value, saved("own", it.step)["q"][4])
        same("1-D set", saved("own", reach.set("q", 5, region=(X[8], X[12])).wait().step)["q"] == 5, X[8] <= X)
        same("1-D scatter", saved("own", reach.scatter("q", X - 5e5, resample="cells").wait().step)["q"], X - 5e5)
        same("1-D line", reach.line("q", X[0], X[-1], 2).value, [0, 100])
        same("1-D gather", reach.gather("q").to_xarray()["q"].squeeze(), X - 5e5)
    for points in (X[:2, None], X[:, None]):
        with trying():
            same("1-D probes", reach.probe("q", points).value, np.ravel(points) - 5e5)
    with trying():
        cells = shapely.polygons(np.stack([coast.LON.ravel(), coast.LAT.ravel()], -1)[coast.CELLS])
        geod = pyproj.Geod(ellps="WGS84")
        areas = np.array([-geod.geometry_area_perimeter(it.segmentize(0.01))[0] for it in cells])
        same("area in degrees", shore.area().value / areas.sum(), 1, 1e-7)
        same("mean in degrees", shore.mean("n").value, np.average(range(len(cells)), weights=areas), 1e-5)
        east = shapely.get_x(shapely.centroid(cells)) > 182
        same("past 180", shore.area(region=shapely.box(-178, -51, -169, -29)).count, east.sum())
        shore.window("n", shape=(37, 43)).save("coast.tif")
        with rasterio.open("coast.tif") as file:
            points, found = shapely.points(*file.xy(*np.indices(file.shape).reshape(2, -1))), file.read(1).ravel()
        same("islands", np.isnan(found), shapely.distance(shapely.union_all(cells), points) > 1e-9)
        same("GDAL in degrees", shapely.distance(cells[found[found >= 0].astype(int)], points[found >= 0]).max(), 0)
    with trying(), dead_agent("run"):
        it = sea.window("u", shape=(60, 100), allow_partial=True)
        lost = it.result.get("mask", np.False_)
        same(f"{lost.sum()} unreachable", it.value, np.where(lost, np.nan, at(own(it)["u"], *pixels)))
    with trying():
        saved("own", it.step + 90)
        it = sea.tracked("peak")
        steps = [own(type("", (), {"step": step})) for step in range(it.since_step, it.step + 1)]
        peak = np.max([each["u"] * each["v"] + each["h"] for each in steps], 0)
        same(f"track, {it.steps_missed} missed", it.value, at(peak, *pixels))
        it = reach.tracked("surge")
        peak = np.max([saved("own", step)["q"] for step in range(it.since_step, it.step + 1)], 0)
        same("1-D track", it.value[0], peak[HALVES[0][1::2].searchsorted(pixels[0][0])])
        it = run.series("energy")
        steps = [own(type("", (), {"step": step})) for step in it.steps]
        same(
            f"record, gaps {it.gaps}", it.values, [((each["u"] ** 2 + each["v"] ** 2) * AREAS).sum() for each in steps]
        )
    end = saved("own", last := run["end"].now().wait().step + 1)
    while (peak := sea.tracked("peak")).step < last:
        pass

with running("run", "--ranks", 2, "--nodes", 2, "--resume", "--stay", "--", *solver, "resumed") as run:
    for step in range(began + 1, last + 1):
        saved("resumed", step)
    while (it := run["sea"].tracked("peak")).step < last:
        pass
    same(f"resumed track, {it.steps_missed} missed", it.value, np.ma.filled(peak.value, np.nan), 0)
subprocess.run([*solver, "replayed", next(Path("run").rglob("log-*.sqlite"))], check=True)
for folder in ("resumed", "replayed"):
    same(folder, *[np.concatenate(list(it.values()), None) for it in (saved(folder, last), end)], 0)
