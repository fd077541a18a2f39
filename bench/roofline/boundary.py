"""The CPU time of a cold boundary: all that one rank of Saltmarsh does between its stencil and its next step.

That is the ballot, binding its arrays and bounds, `apply` and `publish`. Steps are long enough that each has a ballot,
and the stencil has emptied the core's caches. With lent memory a light load keeps frames wanted. With its own memory
and no clients, a rank has only the ballot to see to. Under the standard load it answers the questions, holding the
corner of a mesh sixteen times its size, as on the Desk. A command's time is what its boundary takes beyond the median.
"""

from __future__ import annotations

import json
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from bench.desk import confined, fresh_seed, local_cluster, scratch
from bench.load import run_load
from bench.setting import Setting, warm_up
from bench.workload import Load

RANK = Setting(nodes=1, ranks_per_node=1, patches=488, work=8.0)
WIDER = 4  # the mesh, than what this rank holds of it


def cold_boundaries(seconds: float) -> dict[str, dict[str, float]]:
    """The median and the mean in microseconds, regrids included."""
    warm_up()
    return {
        "lent frame": _measure("lent", seconds, rate=40),
        "ballot only": _measure("copied", seconds, rate=0),
        "answers": _measure("copied", seconds, rate=400, clients=16),
        "a command": _measure("copied", seconds, rate=40, command_rate=8, refine=False),
    }


def _measure(frames: str, seconds: float, **asked: Any) -> dict[str, float]:
    with scratch(None) as folder:
        options = json.dumps(RANK.solver(0, frames=frames, steps=0))
        command = ["env", "-C", str(Path(__file__).parents[2]), sys.executable, "-m", __spec__.name, options]
        load = Load(fresh_seed(), seconds, processes=1, **{"clients": 4, "command_rate": 0} | asked)
        with local_cluster(RANK, folder / "run", command=command, mpi=False) as cluster, confined(RANK.cores()["load"]):
            begin, end = run_load(cluster.connection, load, folder / "load", meanwhile=_wait_out).header.measured
            times = cluster.end_simulation()["boundaries"]
    used_us = [used_s * 1e6 for at, used_s, commands in times if begin <= at < end and not commands]
    if load.command_rate:
        usual_us = statistics.median(used_us)
        used_us = [used_s * 1e6 - usual_us for at, used_s, commands in times if begin <= at < end and commands] or [0]
    return {"median": round(statistics.median(used_us)), "mean": round(statistics.fmean(used_us))}


def _wait_out(header: Any) -> None:
    time.sleep(max(header.measured[1] - time.time(), 0))


def _be_rank(options: dict[str, Any]) -> None:
    import livesteer
    import saltmarsh
    from saltmarsh.steered import Steered

    boundaries, spent_s, applied, mesh = [], [0.0], [int, 0], livesteer.Steering.mesh

    def larger_mesh(steering: Any, name: str, cells: Any, domain: Any, **rest: Any) -> Any:
        applied[0] = lambda: steering.index
        return mesh(steering, name, cells=[WIDER * it for it in cells], domain=[WIDER * it for it in domain], **rest)

    def timed(call: Callable[..., Any]) -> Callable[..., Any]:
        def timing(*args: Any, **named: Any) -> Any:
            began = time.thread_time()
            result = call(*args, **named)
            spent_s[0] += time.thread_time() - began
            return result

        return timing

    class Timed(Steered):
        def declare(self, model: Any) -> None:
            super().declare(model)
            for name in {"agree", "apply_and_publish", "end_step"} & set(dir(self)):
                setattr(self, name, timed(getattr(self, name)))

    def note(_boundary: Any) -> None:
        boundaries.append((time.time(), spent_s[0], applied[0]() - applied[1]))
        spent_s[0], applied[1] = 0.0, applied[0]()

    saltmarsh.steered.Steered, livesteer.Steering.mesh = Timed, larger_mesh
    saltmarsh.run(saltmarsh.Options(**options | {"gauges": 0}), note)
    print(json.dumps({"boundaries": boundaries}))


def line(found: dict[str, dict[str, float]]) -> str:
    each = (f"{name}: median {it['median']} us, mean {it['mean']}" for name, it in found.items())
    return f"A cold boundary's CPU. {'; '.join(each)}."


@click.command(help=__doc__)
@click.option("--seconds", type=click.FloatRange(1), default=6.0, help="For each case.")
def boundary(seconds: float) -> None:
    print(line(cold_boundaries(seconds)))


if __name__ == "__main__":
    _be_rank(json.loads(sys.argv[1]))
