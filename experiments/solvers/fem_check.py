"""Steers fem.py, and compares every reply with scikit-fem's own values. Run it in an empty folder: fem_check.py jax"""

import subprocess
import sys
from pathlib import Path

import numpy as np
import rasterio
import shapely
import skfem
from checking import dead_agent, running, same, saved, trying
from matplotlib.tri import LinearTriInterpolator, Triangulation
from vtkmodules.vtkFiltersParallel import vtkIntegrateAttributes
from vtkmodules.vtkIOHDF import vtkHDFReader

SOLVER, LIBRARY = [sys.executable, "-m", "mpi4py", str(Path(__file__).with_name("fem.py"))], sys.argv[1]
WALLS = {"region": [-1 / 32, -1 / 32, 33 / 32, 33 / 32], "shape": (17, 17)}
GRID = np.meshgrid(np.linspace(0, 1, 17), np.linspace(0, 1, 17))
WEDGE = shapely.Polygon([(0.03, 0.11), (0.93, 0.21), (0.41, 0.97)])


class Own:
    def __init__(self, step, folder="first"):
        _, self.p, self.t, self.heat, self.source, _ = saved(folder, step)
        self.basis = skfem.Basis(skfem.MeshTri(self.p, self.t), skfem.ElementTriP1())
        self.areas, self.centres = self.basis.dx.sum(1), self.p[:, self.t].mean(1)
        self.integral = skfem.Functional(lambda w: w.u).assemble(self.basis, u=self.heat)

    def at(self, x, y):
        return LinearTriInterpolator(Triangulation(*self.p, self.t.T), self.heat)(x, y).filled(np.nan)


def check_track(reply):
    own = np.max([Own(it).at(*GRID) for it in range(reply.since_step, reply.step + 1)], 0)
    same(f"track, {reply.step - reply.since_step} steps with {reply.steps_missed} missed", reply.value, own)


with running("run", "--ranks", 3, "--nodes", 2, "--budget", 0.9, "--stay", "--", *SOLVER, "first", LIBRARY) as run:
    plate = run["plate"]
    began = plate.track("peak", "heat", **WALLS).wait().step
    run.record("total", "plate", "sum", {"field": "heat"}).wait()
    with trying():
        rain = np.random.default_rng(0).random((400, 400)) ** 40
        own = Own((done := plate.scatter("source", rain).wait()).step)
        rain[150:250, 150:250] = 0
        same(f"scatter, {done.status}", own.source @ own.areas, rain.mean(), 1e-7)
        own = Own((done := plate.set("heat", 2, region=WEDGE).wait()).step)
        same("set in a polygon", own.heat == 2, shapely.contains_xy(WEDGE, *own.p))
        same("its pieces", done.pieces, (own.heat == 2).sum())
        own = Own(plate.set("heat", -3, region=(0.99, 0, 1, 1)).wait().step)
        same("set on a wall", own.heat == -3, own.p[0] >= 0.99)
    with trying():
        it = plate.probe("heat", (0.21, 0.77))
        same("probe", [it.value], Own(it.step).basis.probes(np.array([[0.21], [0.77]])) @ Own(it.step).heat)
        it = plate.line("heat", (0, 0.1), (1, 0.83), 50)
        same("line", it.value, Own(it.step).at(*np.linspace((0, 0.1), (1, 0.83), 50).T))
        it = plate.window("heat ** 2", **WALLS)
        same("window", it.value, Own(it.step).at(*GRID) ** 2)
        own = Own((it := plate.mean("heat")).step)
        same("mean", [it.value, it.count], [own.integral / own.areas.sum(), len(own.heat)])
        own = Own((it := plate.min("heat")).step)
        same("min", [it.value, *it.position], [own.heat.min(), *own.p[:, own.heat.argmin()]])
        own = Own((it := plate.sum("source * heat", region=WEDGE, where="source > 0.02")).step)
        chosen = shapely.contains_xy(WEDGE, *own.centres) & (own.source > 0.02)
        same("mixed sum", it.value, (own.source * own.heat[own.t].mean(0) * own.areas)[chosen].sum())
    with trying():
        own = Own((it := plate.gather(["heat", "source"])).step)
        it.save("plate.vtkhdf"), it.save("plate.tif")
        reader, totals = vtkHDFReader(file_name="plate.vtkhdf"), vtkIntegrateAttributes()
        totals.SetInputConnection(reader.GetOutputPort())
        totals.Update()
        same("VTK", totals.GetOutput().GetPointData().GetArray("heat").GetValue(0), own.integral)
        with rasterio.open("plate.tif") as file:
            at = np.round(file.xy(*np.indices(file.shape).reshape(2, -1)), 14)
            same("GDAL", file.read(1).ravel(), own.at(*at))
    with trying(), dead_agent("run"):
        for _ in range(3):
            it = plate.window("heat", **WALLS, allow_partial=True)
            lost = it.result.get("unreachable", np.False_)
            same(f"{lost.sum()} unreachable", it.value, np.where(lost, np.nan, Own(it.step).at(*GRID)))
    saved("first", began + 45)
    plate.add("heat", 4, region=(0, 0, 0.3, 1)).wait()
    plate.scatter("source", rain, region=(0.1, 0.1, 0.3, 0.9), resample="max").wait()
    check_track(plate.tracked("peak"))
    it = run.series("total")
    same(f"record, with gaps {it.gaps}", it.values, [Own(step).integral for step in it.steps])
    saved("first", last := run["job"].end().wait().step + 1)

again = "second", LIBRARY, "resume", f"first/{began // 20 * 20 + 20}"
with running("run", "--ranks", 2, "--nodes", 2, "--resume", "--stay", "--", *SOLVER, *again) as run:
    for step in range(began + 21, last):
        saved("second", step)
    same("resume on two ranks", Own(last, "second").heat, Own(last).heat, 0)
    check_track(run["plate"].tracked("peak", last_kept=True))
subprocess.run([*SOLVER, "third", LIBRARY, "replay", next(Path("run").rglob("log-*.sqlite"))], timeout=60)
same("replay on one", Own(last, "third").heat, Own(last).heat, 0)
