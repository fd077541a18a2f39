"""Made format3.tar.gz, with commit 8e48277 installed. That file stands for users' stored runs: never make it again.

The run has three attempts. The second skips a command, which revises a later one. The third resumes from before the
second's `close()`, which moves a command. A timed action is still waiting at the end.
"""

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
    water, river, gauges = run["water"], run["river"], run["gauges"]
    run.schedule("river", "count", {}, at_step=170).wait()
    run.schedule("river", "set", {"inflow": 2.0}, at_time=45.0).wait()
    run.schedule("river", "set", {"inflow": 3.0}, at_time=150.0).wait()
    river.command("take", who=1).wait()
    assert not (out / "middle1.json").exists()
    wait_for((out / "middle1.json").exists)
    write = ("gauges", "add", {"field": "level", "value": 1.0})
    for after_writing in (False, True):
        run.command_all([write, ("water", "stumble", {"after_writing": after_writing}), write]).wait()
    water.command("stumble", after_writing=True).wait()
    water.add("level", 64.0, region=(0, 0, 20, 20)).wait()
    water.scatter("level", np.arange(1024.0).reshape(32, 32) / 32, region=(20, 0, 60, 40)).wait()
    gauges.add("level", 2.0, ids=[7, 8]).wait()
    gauges.add("level", 2.0, ids=[8]).wait()
    (unwanted := river.set(owner=0)).wait()
    river.command("take", who=2).wait()
    wait_for(lambda: run.status().step > 200)
    return unwanted.index


def end(cluster, run, out: Path, attempt: int, inflow: float) -> None:
    (out / "stop").touch()
    wait_for((out / f"published{attempt}.json").exists)
    run["river"].set(inflow=inflow)
    (out / "stop").unlink()
    cluster.wait_simulation()


def disown(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


with tempfile.TemporaryDirectory() as name, tarfile.open(HERE / "format3.tar.gz", "w:gz") as archive:
    out = Path(name)
    solver = [sys.executable, HERE / "varied.py", out]
    options = {"nodes": 1, "ranks": 1, "budget": 1.0}
    with LocalCluster(out / "run", command=[*solver, ""], **options) as cluster, cluster.connect() as run:
        skip = first_attempt(run, out)
        last = run.status().step
        cluster.kill("simulation")
        cluster.start_command([*solver, "middle1.json", skip])
        wait_for(lambda: (status := run.status()).attempt == 2 and (status.step or 0) > last)
        end(cluster, run, out, 2, 5.0)
        cluster.start_command([*solver, "published2.json"])
        wait_for(lambda: (status := run.status()).attempt == 3 and status.state == "running")
        run["gauges"].add("level", 1.0).wait()
        end(cluster, run, out, 3, 6.0)
        outcomes = [(it.command.name, it.outcome) for it in run.history(after=0)]
    rows = [(it.index, name, it.status, it.step, it.revised, it.moved, it.error) for name, it in outcomes]
    (out / "history.json").write_text(json.dumps(rows))
    shutil.rmtree(cluster.logs)
    shutil.rmtree(out / "run" / "processes")
    for path in (cluster.connection, *out.rglob("*.pem")):
        path.unlink()
    archive.add(out, "whole", filter=disown)
