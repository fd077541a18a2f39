"""Made format6.tar.gz, with commit a398f9ad installed. That file stands for users' stored runs: never make it again.

It holds a run, a what-if of it, and a branch that has taken it over. Each has the solver's files beside its folder.
"parent" is the run's folder as that take-over left it.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from readings import read_past

from livesteer.launch import LocalCluster

HERE = Path(__file__).parent


def wait_for(condition) -> None:
    while not condition():
        time.sleep(0.05)


def steer(run) -> tuple[int, int, int]:
    """Returns a command for the what-if to skip, one for the take-over, and a step for an addition."""
    land, water, gate = run["land"], run["water"], run["gate"]
    water.track("peak", "h", shape=(4, 8), keep_every=50).wait()
    run["sea"].track("crest", "wave", shape=(1, 4)).wait()
    run.record("quay", "water", "probe", {"field": "h", "at": (7.5, 3.5)}).wait()
    run.record("map", "land", "window", {"field": "bed", "shape": (2, 2)}, every=20).wait()
    run.alarm("high", "water", "max", {"field": "h"}, above=32, then=[("gate", "set", {"inflow": 0.5})]).wait()
    step = gate.follow("width", times=[0, 64], values=[1, 2]).wait().step
    run.schedule("water", "splash", at_step=step + 100).wait()
    gate.command("plain").wait()

    levee = land.write("bed", 9.0, how="max", region=(0, 13.9, 64, 14.1), note="a levee").wait()
    land.write("bed", 0.25, how="add", where="bed > 30").wait()
    land.scatter("bed", np.arange(4.0).reshape(2, 2), region=(32, 32, 64, 64), extent=(32, 32, 64, 64)).wait()
    mistake = land.add("bed", 2.0, region=(48, 48, 64, 64), based_on=land.max("bed").index).wait()
    water.command("splash").wait()
    water.add("h", 64.0, region=(4, 1, 5, 2)).wait()
    wait_for(lambda: any(it.index for it in run.alarms()))
    run["floats"].command("launch").wait()
    wait_for(lambda: run.status().step > step + 105)
    return levee.index, mistake.index, step + 90


@contextmanager
def attempt(place: Path, checkpoint: str, **options):
    """The solver ends as the block does, and the past is then noted as the release reads it."""
    solver = [sys.executable, HERE / "tidal.py", place, checkpoint]
    cluster = LocalCluster(place / "run", command=solver, nodes=1, ranks=2, mpi=True, budget=1.0, **options)
    with cluster, cluster.connect() as run:
        yield run
        (place / "stop").touch()
        cluster.wait_simulation()
        (place / "stop").unlink()
        time.sleep(3)
        (place / "past.json").write_text(json.dumps(read_past(run, run.status().step)))
        (place / f"closed{run.status().attempt}.json").rename(place / "last.json")
    shutil.rmtree(cluster.logs)
    shutil.rmtree(place / "run" / "processes")


def branch(parent: Path, place: Path, *options) -> Path:
    livesteer("branch", place / "run", "--dir", parent / "run", "--checkpoint", parent / "plain1.json", *options)
    shutil.copy(parent / "plain1.json", place)
    return place


def livesteer(*words) -> None:
    subprocess.run([sys.executable, "-m", "livesteer", *map(str, words)], check=True)


def keep(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return None if member.name.endswith((".pem", "connection.json")) else member


with tempfile.TemporaryDirectory() as name, tarfile.open(HERE / "format6.tar.gz", "w:gz") as archive:
    (first := Path(name) / "first").mkdir()
    with attempt(first, "") as run:
        levee, mistake, step = steer(run)
        addition = step, 'water write {"field": "h", "value": 0.5, "how": "add"}'
        what_if = branch(first, Path(name) / "what-if", "--skip", levee, "--add", *addition)
    last_step = json.loads((first / "last.json").read_text())["step"]
    livesteer("backup", first / "backup", "--dir", first / "run")
    archive.add(first, "run", filter=keep)

    mended = branch(first, Path(name) / "take-over", "--take-over", "--skip", mistake)
    archive.add(first / "run", "parent", filter=keep)
    for place in (what_if, mended):
        with attempt(place, "plain1.json", resume=True) as run:
            wait_for(lambda run=run: run.status().step > last_step)
            if place is mended:  # The what-if applies no command of its own, so all that it inherited stays revisable.
                run["gate"].set(inflow=3.0).wait()
        archive.add(place, place.name, filter=keep)
