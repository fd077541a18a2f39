"""Made format4.tar.gz, with commit cdf9a99a installed. That file stands for users' stored runs: never make it again."""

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


def steer(run, out: Path) -> None:
    land, floats = run["land"], run["floats"]
    (series := run["gate"].follow("width", times=[0, 16], values=[1, 2])).wait()
    run.schedule("sound", "add", {"field": "u", "value": 4.0}, at_step=120).wait()
    assert not (out / "middle1.json").exists()
    wait_for((out / "middle1.json").exists)
    run.cancel(series).wait()
    land.set("bed", 9.0, region=(0, 2.9, 64, 4.1)).wait()
    land.scatter("bed", land.gather("bed")).wait()
    land.scatter("bed", np.full((2, 2), 3.0), region=(8, 40, 39.9, 56)).wait()
    land.scatter("bed", np.full((1, 1), 2.0**40), region=(48, 40, 56, 48)).wait()
    land.add("bed", 0.1, region=(48, 40, 56, 48)).wait()
    land.command("stumble").wait()
    run["sound"].add("u", 1.0).wait()
    floats.command("renew").wait()
    floats.command("launch").wait()
    floats.add("age", 8.0, ids=[9]).wait()
    run.command_all([("gate", "set", {"width": 5.0}), ("gate", "resize", {})]).wait()
    run.command_all([("gate", "set", {"width": 3.0}), ("land", "stumble", {})]).wait()
    wait_for(lambda: run.status().step > 130)


def disown(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


with tempfile.TemporaryDirectory() as name, tarfile.open(HERE / "format4.tar.gz", "w:gz") as archive:
    out = Path(name)
    solver = [sys.executable, HERE / "awkward.py", out, ""]
    with LocalCluster(out / "run", command=solver, nodes=1, ranks=1, budget=1.0) as cluster, cluster.connect() as run:
        steer(run, out)
        (out / "stop").touch()
        cluster.wait_simulation()
        rows = [(it.index, it.command.name, it.outcome.status, it.outcome.step) for it in run.history(after=0)]
    (out / "history.json").write_text(json.dumps(rows))
    shutil.rmtree(cluster.logs)
    shutil.rmtree(out / "run" / "processes")
    for path in (cluster.connection, out / "stop", *out.rglob("*.pem")):
        path.unlink()
    archive.add(out, "whole", filter=disown)
