"""Builds strip.c and strip.f90 as the manual says, and steers each on three ranks."""

import re
import subprocess
import time
from pathlib import Path

import numpy as np
from checking import running, same, trying

import livesteer

HERE = Path(__file__).parent
for name, build in (
    ("c", f"mpicc -Werror {HERE}/strip.c $(livesteer config)"),
    ("f", f"mpifort $(livesteer config --fortran-mpi) {HERE}/strip.f90 $(livesteer config --libs)"),
):
    subprocess.run(f"{build} -o {name}.exe", shell=True, check=True)
    with trying(), running(name, "--ranks", 3, "--nodes", 2, "--budget", 1, "--", f"./{name}.exe") as run:
        bay, sea = run["bay"], run["sea"]
        bay.track("peak", "depth", region=(-0.5, -0.5, 3.5, 1.5), shape=(2, 4))
        bay.scatter("depth", [[0, 4, 6, 0, 3, 5.0]])
        bay.set("level", 6, region=(2, 0, 3, 1))
        step = sea.add("u", 2, region=(3, 0, 4, 1)).wait().step
        same("sums", [bay.sum("depth").value, bay.sum("level").value, sea.sum("u").value], [9, 9, 6])
        same("track", bay.tracked("peak").value, [[2, 3, 4, 4]] * 2)
        time.sleep(0.5)
        own = sorted(it.split() for it in re.findall(rf"own +{step} (.*)", Path(f"{name}.log").read_text()))
        same("written", np.array(own, float)[:, 1:], [[2, 3, 0, 0, 0], [3, 4, 6, 0, 2], [4, 1, 6, 2, 0]])
    with running(f"{name}-slip", "--ranks", 3, "--", f"./{name}.exe", "with no ghosts") as run:
        try:
            print("WRONG", run["bay"].area())
        except livesteer.BadRequest as error:
            print("ok", error)
