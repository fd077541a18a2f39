"""Steers dolfinx_heat.py on two ranks, and compares the replies with DOLFINx's own values.

Run it in an empty folder, in an environment that has conda-forge's fenics-dolfinx and Livesteer.
"""

import json
import sys
import time
from pathlib import Path

import numpy as np

from livesteer.launch import LocalCluster


def own(reply):
    while len(lines := Path("own0.jsonl").read_text().split("\n")) <= reply.step:
        time.sleep(0.1)
    return json.loads(lines[reply.step - 1])


for shape in ("triangle", "quadrilateral"):
    command = [sys.executable, str(Path(__file__).with_name("dolfinx_heat.py")), shape]
    with LocalCluster(Path(shape), nodes=2, ranks=2, mpi=True, command=command) as cluster, cluster.connect() as run:
        plate = run["plate"]
        print(shape, "mean", (it := plate.mean("T")).value, own(it)["integral"], "count", it.count, own(it)["vertices"])
        print("max", (it := plate.max("T")).value, own(it)["max"])
        it = plate.window("T", shape=(20, 30))
        print("window is off by", np.abs(it.value.ravel() - own(it)["window"]).max(), "masked", it.mask.sum())
        it = plate.add("T", 500, region=(0.5, 0, 1, 1)).wait()
        print("written", it.pieces, own(it)["right"], "ghosts agree", own(it)["ghosts_agree"], "max", own(it)["max"])
        print("sum", (it := plate.sum("T")).value, own(it)["integral"])
