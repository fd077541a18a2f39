"""Made format5.tar.gz, with commit f1502234 installed. That file stands for users' stored runs: never make it again."""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np
from readings import read_past

from livesteer.launch import LocalCluster

HERE = Path(__file__).parent


def wait_for(condition) -> None:
    while not condition():
        time.sleep(0.05)


def steer(run) -> dict:
    """Returns what the resume skips and keeps."""
    land, water, gate = run["land"], run["water"], run["gate"]
    water.track("peak", "h", shape=(4, 8)).wait()
    water.track("wet", "h > 0.125", how="duration", shape=(4, 8)).wait()
    run["sea"].track("crest", "wave", shape=(1, 4)).wait()
    run["sea"].track("rough", "wave > 50", how="duration", shape=(1, 4)).wait()
    run.record("quay", "water", "probe", {"field": "h", "at": (7.5, 3.5)}).wait()
    run.record("map", "land", "window", {"field": "bed", "shape": (2, 2)}, every=20).wait()
    run.record("ages", "floats", "values", {"field": "age"}, every=10).wait()
    run.alarm("never", "water", "max", {"field": "h"}, below=-1).wait()
    shut = [("gate", "set", {"inflow": 0.5})]
    run.alarm("high", "water", "max", {"field": "h"}, above=32, then=shut).wait()
    step = gate.follow("width", times=[0, 64], values=[1, 2]).wait().step
    run.schedule("water", "splash", at_step=step + 100).wait()
    gate.command("plain").wait()

    unrelated = land.add("bed", 2.0, region=(48, 48, 64, 64)).wait()
    land.set("bed", 9.0, region=(0, 13.9, 64, 14.1)).wait()
    box = 38, 34, 58, 42
    land.scatter("bed", np.full((1, 2), 5.0), region=box, extent=box, resample="max").wait()
    saved = land.gather("bed")
    land.command("coarsen").wait()
    land.add("bed", 0.5).wait()
    land.scatter("bed", saved).wait()
    water.command("splash").wait()
    water.add("h", 64.0, region=(4, 1, 5, 2)).wait()
    wait_for(lambda: any(it.index for it in run.alarms()))
    run.forget("wet").wait()
    wait_for(lambda: run.status().step > step + 105)
    return {"skip": [unrelated.index], "keep": [it.index for it in run.alarms() if it.fired]}


def steer_again(run) -> None:
    run["gate"].command("together").wait()
    run.forget("map").wait()
    run.record("more ages", "floats", "values", {"field": "age", "ids": [9, 7]}, every=5).wait()
    run["floats"].command("launch").wait()
    run["gate"].command("plain").wait()
    step = run["gate"].set(width=3.0).wait().step
    run["gate"].follow("inflow", times=[0, 1024], values=[1, 2]).wait()
    run.schedule("water", "add", {"field": "h", "value": 4.0}, at_step=step + 100).wait()
    wait_for(lambda: run.status().step > step + 20)


def stop(cluster: LocalCluster, out: Path) -> None:
    (out / "stop").touch()
    cluster.wait_simulation()
    (out / "stop").unlink()


def disown(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


with tempfile.TemporaryDirectory() as name, tarfile.open(HERE / "format5.tar.gz", "w:gz") as archive:
    out = Path(name)
    solver, size = [sys.executable, HERE / "tidal.py", out], {"nodes": 1, "ranks": 2, "mpi": True, "budget": 1.0}
    with LocalCluster(out / "run", command=[*solver, ""], **size) as cluster, cluster.connect() as run:
        changes = steer(run)
        stop(cluster, out)
    solver += ["plain1.json", json.dumps(changes)]
    with LocalCluster(out / "run", command=solver, resume=True, **size) as cluster, cluster.connect() as run:
        wait_for(lambda: run.status().step > json.loads((out / "closed1.json").read_text())["step"])
        steer_again(run)
        stop(cluster, out)
        time.sleep(3)
        (out / "past.json").write_text(json.dumps(read_past(run, run.status().step)))
    subprocess.run([sys.executable, "-m", "livesteer", "backup", out / "backup", "--dir", out / "run"], check=True)
    shutil.rmtree(cluster.logs)
    shutil.rmtree(out / "run" / "processes")
    for path in (cluster.connection, out / "closed1.json", *out.rglob("*.pem")):
        path.unlink()
    archive.add(out, "whole", filter=disown)
