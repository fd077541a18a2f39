"""Made run.tar.gz, with commit 61162b4 on PYTHONPATH. That file stands for users' stored runs: never make it again."""

import json
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np

from livesteer.launch import LocalCluster

HERE = Path(__file__).parent


def wait_for(condition) -> None:
    while not condition():
        time.sleep(0.05)


def first_attempt(run, out: Path) -> int:
    """Returns the command that the next attempt is to skip."""
    water, gauges, river = run["water"], run["gauges"], run["river"]
    river.set(inflow=3.0, name="Wharfe ü").wait()
    water.add("level", 0.5, region=(0, 0, 40, 40)).wait()
    water.command("scale", factor=-1.0).wait()
    water.command("stumble").wait()
    assert not (out / "middle.json").exists()
    wait_for((out / "middle.json").exists)
    water.set("level", 2.0, region={"type": "Polygon", "coordinates": [[[2, 1], [150, 8], [61, 77], [2, 1]]]}).wait()
    unwanted = water.add("level", 1000.0)
    unwanted.wait()
    water.scatter("level", np.arange(8.0).reshape(2, 4), region=(80, 0, 160, 40)).wait()
    water.scatter("level", np.repeat(np.arange(256.0) // 64, 256).reshape(256, 256), region=(0, 0, 40, 80)).wait()
    gauges.scatter("level", [4.0, 5.0], ids=[7, 11]).wait()
    water.command("scale", factor=-2.0).wait()
    water.command("scale", factor=0.5).wait()
    return unwanted.index


with tempfile.TemporaryDirectory() as name:
    out = Path(name)
    solver = [sys.executable, HERE / "solver.py", out]
    with LocalCluster(out / "run", nodes=1, ranks=1, command=solver, budget=1.0) as cluster, cluster.connect() as run:
        skip = first_attempt(run, out)
        last = run.status().step
        cluster.kill("simulation")
        cluster.start_command([*solver, skip])
        wait_for(lambda: (status := run.status()).attempt == 2 and (status.step or 0) > last)
        run["river"].set(inflow=5.0).wait()
        run["gauges"].add("level", 1.0).wait()
        (out / "stop").touch()
        cluster.wait_simulation()
        rows = [(it.index, it.command.name, it.outcome.status, it.outcome.step) for it in run.history(after=0)]
    (out / "history.json").write_text(json.dumps(rows))
    (out / "stop").unlink()
    shutil.rmtree(cluster.logs)
    shutil.rmtree(out / "run" / "processes")
    cluster.connection.unlink()
    with tarfile.open(HERE / "run.tar.gz", "w:gz") as archive:
        archive.add(out, ".", filter=lambda it: it.replace(uid=0, gid=0, uname="", gname="", deep=False))
