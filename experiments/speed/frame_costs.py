"""Where one rank's time goes while it keeps a frame at every step, under the standard load and with cold caches.

    python -m experiments.speed.frame_costs [lent|shared|copied|guarded] [DEPTH]

It prints microseconds a step for each function down to that depth. A timer adds a few to whatever calls it.
"""

from __future__ import annotations

import json
import pkgutil
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from bench.desk import confined, fresh_seed, local_cluster, scratch
from bench.load import run_load
from bench.setting import Setting, warm_up
from bench.workload import Load

RANK = Setting(nodes=1, ranks_per_node=1, patches=488, work=5.0, budget=0.5)
TIMED = [
    "steering:Steering.agree,apply,publish,empty,release,writing objects.fielded:Fielded.edit"
    " objects.objects:Mesh.set_layout,set_bounds objects.objects:Points.set_rows",
    "publishing.publisher:Publisher.publish,withdraw",
    "publishing.showing:Showing.update,verify_stretches objects.sweep:Sweep.advance"
    " ..frames.writer:FrameWriter.begin,publish,prove"
    " node:Node.finish publishing.showing:Showing.stop_watching ..frames.pool:Pool.save_rows",
    "objects.fielded:Fielded.arrays publishing.showing:Showing.verify,_store_table,_name,_copy,_bytes"
    " objects.audit:Audit.find_fault"
    " ..frames.pool:edits.write ..frames.pool:Pool._make_room",
]


def be_rank(options: dict[str, Any], depth: int) -> None:
    import saltmarsh

    steps: list[tuple[float, dict[str, int]]] = []
    spent: dict[str, int] = defaultdict(int)

    def timed(name: str, call: Any) -> Any:
        def timing(*args: Any, **named: Any) -> Any:
            began = time.perf_counter_ns()
            result = call(*args, **named)
            spent[name] += time.perf_counter_ns() - began
            return result

        return timing

    for level, line in enumerate(TIMED[:depth]):
        for group in line.split():
            path, _, names = group.rpartition(".")
            owner = pkgutil.resolve_name(f"livesteer.{path[2:]}" if path[0] == "." else f"livesteer.rank.{path}")
            for name in filter(lambda name: hasattr(owner, name), names.split(",")):
                setattr(owner, name, timed(f"{level} {owner.__name__}.{name}", getattr(owner, name)))

    def note(_boundary: Any) -> None:
        steps.append((time.time(), dict(spent)))
        spent.clear()

    saltmarsh.run(saltmarsh.Options(**options | {"gauges": 1}), note)
    print(json.dumps({"steps": steps}))


def main(frames: str = "lent", depth: str = "2") -> None:
    warm_up()
    with scratch(None) as folder:
        options = json.dumps(RANK.solver(0, frames=frames, steps=0))
        command = ["env", "-C", str(Path(__file__).parents[2]), sys.executable, "-m", __spec__.name, options, depth]
        load = Load(fresh_seed(), 8, processes=1, clients=16, rate=400)
        with local_cluster(RANK, folder / "run", command=command, mpi=False) as cluster, confined(RANK.cores()["load"]):
            record = run_load(
                cluster.connection, load, folder / "load", meanwhile=lambda it: time.sleep(it.measured[1] - time.time())
            )
            begin, end = record.header.measured
            steps = [spent for at, spent in cluster.end_simulation()["steps"] if begin <= at < end]
    print(f"{len(steps)} steps of {(end - begin) / len(steps) * 1e3:.0f} ms{'mean':>22}  median  share of steps")
    for name in sorted({name for spent in steps for name in spent}):
        used = [spent[name] / 1e3 for spent in steps if name in spent]
        print(f"{name:32}{sum(used) / len(steps):8.0f}{statistics.median(used):8.0f}{len(used) / len(steps):8.2f}")


if __name__ == "__main__":
    if sys.argv[1:] and sys.argv[1].startswith("{"):
        be_rank(json.loads(sys.argv[1]), int(sys.argv[2]))
    else:
        main(*sys.argv[1:])
