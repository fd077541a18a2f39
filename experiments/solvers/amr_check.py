"""Steers amr.py, with the same arguments, and compares every reply with its own values."""

import sys
from pathlib import Path

import numpy as np
import shapely
from checking import running, same, saved, trying

WEDGE = shapely.Polygon([(4, 2), (50, 2), (50, 10), (20, 10), (20, 28), (4, 28)])
INSIDE = shapely.contains_xy(WEDGE, *np.meshgrid(np.arange(0.5, 64), np.arange(0.5, 32)))
SOLVER = sys.executable, "-m", "mpi4py", Path(__file__).with_name("amr.py"), *sys.argv[1:]

with running("run", "--ranks", 2, "--nodes", 2, "--budget", 1, "--", *SOLVER) as run:
    sea = run["sea"]
    sea.track("peak", "u * wet", shape=(32, 64)).wait()
    run.record("total", "sea", "sum", {"field": "k"}).wait()
    for view, args, own in [
        ("window", {"field": "u", "shape": (32, 64)}, lambda u, **_: u),
        ("probe", {"field": "k", "at": [(3.2, 7.7), (64, 32)]}, lambda k, **_: k[[7, 31], [3, 63]]),
        ("line", {"field": "wet", "start": (0.5, 3), "end": (63.5, 3), "samples": 64}, lambda wet, **_: wet[3]),
        ("max", {"field": "u"}, lambda u, **_: np.nanmax(u)),
        ("min", {"field": "k", "region": WEDGE}, lambda k, **_: k[INSIDE].min()),
        ("sum", {"field": "k"}, lambda k, **_: k.sum()),
        ("sum", {"field": "k * k"}, lambda k, **_: (k * k).sum()),
        ("sum", {"field": "wet + wet"}, lambda wet, **_: 2 * wet.sum()),
        ("max", {"field": "(u + 1e9) - 1e9"}, lambda u, **_: np.nanmax(u + 1e9 - 1e9)),
        ("mean", {"field": "u", "region": WEDGE, "where": "k > 7"}, lambda u, k, **_: np.nanmean(u[INSIDE & (k > 7)])),
        ("area", {"where": "not wet and sqrt(-u) > 1"}, lambda u, wet, **_: ((wet == 0) & (u < -1)).sum()),
        ("flux", {"x": "k", "y": "wet", "start": (9, 0), "end": (9, 32)}, lambda k, **_: k[:, 9].sum()),
    ]:
        with trying():
            replies = [sea.query(view, **args) for _ in range(3)]
            same(
                f"{view} {args.get('field')}",
                [it.value for it in replies],
                [own(**saved("own", it.step)) for it in replies],
            )
    with trying():
        own = saved("own", (done := sea.add("u", 49, region=WEDGE).wait()).step)
        same(f"add, {done.status}", own["u"], np.minimum(own["before"] + 49 * INSIDE, 50), 1e-7)
        same("set", saved("own", sea.set("k", 2**31 - 1, region=WEDGE).wait().step)["k"] == 2**31 - 1, INSIDE)
        rain = np.random.default_rng(0).random((77, 131))
        same("scatter", saved("own", sea.scatter("u", rain).wait().step)["u"].mean(), rain.mean(), 1e-7)
        group = [
            ("sea", "set", {"field": "u", "value": 1}),
            ("sea", "add", {"field": "u", "value": 2, "region": WEDGE}),
        ]
        same("group", saved("own", run.command_all(group).wait().step)["u"], 1 + 2 * INSIDE)
    with trying():
        raster = (it := sea.gather("u")).to_xarray()["u"].values  # Some steps have no finer level.
        same("gather", np.kron(raster, np.ones((32 // len(raster),) * 2)), saved("own", it.step)["u"])
        it = sea.tracked("peak")
        own = [saved("own", step) for step in range(it.since_step, it.step + 1)]
        same(
            f"track, {it.steps_missed} missed {it.problem}", it.value, np.nanmax([it["u"] * it["wet"] for it in own], 0)
        )
        it = run.series("total")
        same(f"record, with gaps {it.gaps}", it.values, [saved("own", step)["k"].sum() for step in it.steps])
