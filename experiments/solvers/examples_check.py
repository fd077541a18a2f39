"""Runs the BMI model of models.py and the manual's examples, and compares replies with each code's own values."""

import re
import sys
import time
from pathlib import Path

import models
import numpy as np
from checking import running, same, saved, trying

EXAMPLES = Path(__file__).parents[2] / "examples"
Path("models.py").write_text(Path(models.__file__).read_text())
with running("every", "--budget", 1, "--pace", 0.03, "models:Every", "models.py", verb="bmi") as run:
    for number, grid in enumerate(models.GRIDS):
        with trying():
            it, name, nodes = run[f"grid{number}"], f"v{number}", models.nodes_of(grid)
            values = models.code_of(nodes)
            print("ok", number, it.spec.kind)
            for view, best in (("max", values.argmax()), ("min", values.argmin())):
                reply = it.query(view, name)
                same(f"{view} {name}", [reply.value, *reply.position[: nodes.shape[1]]], [values[best], *nodes[best]])
            if "probe" in it.spec.views:
                same(f"probe {name}", it.probe(name, nodes).value, values)
            at = np.append(nodes[1], 0)[: max(nodes.shape[1], 2)]
            done = it.set(name, -5, region=[*at - 0.1, *at + 0.1]).wait()
            same(f"set {name}", saved("own", done.step)[name] == -5, np.arange(len(nodes)) == 1)

Path("watched.py").write_text("""
import pickle, pathlib
from landlab.bmi.components import OverlandFlowBMI
def save(name, it):
    pathlib.Path("draft").write_bytes(pickle.dumps(it)), pathlib.Path("draft").rename(f"own/{name}")
class Flow(OverlandFlowBMI):
    step = 0
    def update(self):
        grid = self._base.grid
        save(f"flow{self.step}", (grid.at_node["surface_water__depth"], grid.xy_of_node, grid.cell_area_at_node))
        self.step += 1
        super().update()
""")
with trying(), running("flow", "--pace", 0.05, "watched:Flow", EXAMPLES / "landlab/storm.yaml", verb="bmi") as run:
    grid, name = run["grid0"], "surface_water__depth"
    depth, at, areas = saved("own", f"flow{grid.add(name, 0.5, region=(100, 100, 200, 200)).wait().step}")
    same("Landlab's add", depth > 0.4, ((at >= 100) & (at < 200)).all(1))
    same("its volume", (it := grid.sum(name, region=(5, 5, 585, 385))).value, saved("own", f"flow{it.step}")[0] @ areas)
    same("its window", (it := grid.window(name, shape=(40, 60))).value.ravel(), saved("own", f"flow{it.step}")[0])

with trying(), running("river", "--ranks", 2, "--", sys.executable, EXAMPLES / "anuga/river.py") as run:
    cells = run["triangles"]
    cells.add("stage", 0.5, region=(100, 80, 140, 120)).wait()
    same("ANUGA's put back", cells.scatter("xmomentum", cells.gather("xmomentum")).wait().pieces, 20_000)
    it, lines = cells.sum("depth"), []
    while not lines or float(lines[-1][0]) < it.time:
        time.sleep(1)
        lines = re.findall(r"(\d+) s +([\d.]+) m3", Path("river.log").read_text())
    same("its volume", it.value + 20 * (float(lines[-1][0]) - it.time), float(lines[-1][1]), 1e-5)
    same("what was added", it.value - 20 * it.time - float(lines[0][1]), 800, 1e-4)

Path("ocean.py").write_text(f"""
import runpy, pickle, pathlib, numpy as np
def save(step, state):
    vs = state.variables
    it = [vs.temp[..., vs.tau], vs.u[..., vs.tau], vs.maskT * vs.area_t[..., None] * vs.dzt]
    it = [np.array(each[2:-2, 2:-2]) for each in it], [np.array(each) for each in (vs.xu[2:], vs.yt[2:], vs.zt)]
    pathlib.Path("draft").write_bytes(pickle.dumps(it)), pathlib.Path("draft").rename(f"own/ocean{{step}}")
example = runpy.run_path("{EXAMPLES}/veros/channel.py")
model = example["ACCBasicSetup"]()
model.setup()
steering = example["steer"](model.state)
for step in range(1, 10_001):
    model.step(model.state)
    steering.apply(step, float(model.state.variables.time))
    steering.publish(step, float(model.state.variables.time))
    save(step, model.state)
""")
with trying(), running("run", "--", sys.executable, "ocean.py") as run:
    ocean = run["ocean"]
    done = ocean.set("temp", 33, region=(10, -10, -300, 30, 10, 0)).wait()
    (temp, _, _), (_, y, z) = saved("own", f"ocean{done.step}")
    same("Veros's set", (temp == 33).sum(), 10 * ((y >= -10) & (y < 10)).sum() * (z >= -300).sum())
    (temp, _, volumes), _ = saved("own", f"ocean{(it := ocean.mean('temp')).step}")
    same("its mean", it.value, np.average(temp, weights=volumes))
    (_, u, _), axes = saved("own", f"ocean{(it := ocean.max('u')).step}")
    at = [axis[index] for axis, index in zip(axes, np.unravel_index(u.argmax(), u.shape), strict=True)]
    same("its fastest", [it.value, *it.position], [u.max(), *at])
