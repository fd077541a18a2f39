"""What steering adds to the step time of ANUGA, and of a code whose ranks drift.

    python -m tests.examples.measure anuga|drifting|drifting-own RANKS ROUNDS [OPTIONS OF THE SIMULATION]

Bare and steered runs alternate. One client sends 50 queries and 5 commands a second to each steered run. The
commands are built-in ones, or with drifting-own the simulation's own.
"""

import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time

import livesteer
from livesteer.launch import LocalCluster
from livesteer.launch.mpi import under_mpi
from livesteer.launch.system import ONE_THREAD
from tests.examples.support import EXAMPLES, simulation


def request(run, name, turn):
    if name == "anuga":
        if turn % 10 == 0:
            return run["inlet"].set(flow=20.0)
        return run["triangles"].max("speed") if turn % 2 else run["triangles"].window("stage", (0, 90, 100, 110))
    if turn % 10 == 0 and name == "drifting-own":
        return run["grid"].note("")
    if turn % 10 == 0:
        return run["grid"].add("count", 1, region=(0.9, 0.4, 1.1, 0.6))
    return run["grid"].max("age") if turn % 2 else run["grid"].window("count")


def steered(name, command, ranks):
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, nodes=min(ranks, 2), ranks=ranks, mpi=True, command=command) as cluster,
        cluster.connect() as run,
    ):
        started = time.monotonic()
        for turn in itertools.count():
            time.sleep(max(0.0, started + turn / 50 - time.monotonic()))
            try:
                if getattr(request(run, name, turn), "ended", False):
                    break
            except livesteer.BadRequest:  # the run has closed
                break
        rate = turn / (time.monotonic() - started)
        return cluster.wait_simulation() | {"requests_s": rate}


def main(name, ranks, rounds, *options):
    paths = filter(None, [os.environ.get("PYTHONPATH"), str(EXAMPLES / "anuga")])
    os.environ.update(ONE_THREAD, PYTHONPATH=os.pathsep.join(paths))
    command = simulation("river_timed" if name == "anuga" else "drifting", *options)
    results = []
    for _ in range(int(rounds)):
        output = subprocess.check_output(under_mpi([*command, "--bare"], int(ranks), ["bare"]))
        bare, result = json.loads(output.splitlines()[-1]), steered(name, command, int(ranks))
        result["added_percent"] = 100 * (result["step_ms"] / bare["step_ms"] - 1)
        results.append({f"bare_{key}": value for key, value in bare.items()} | result)
    for key in results[0]:
        if isinstance(results[0][key], float):
            values = [result[key] for result in results]
            print(f"{key:20} {statistics.median(values):8.2f}  ({min(values):.2f} to {max(values):.2f})")


if __name__ == "__main__":
    main(*sys.argv[1:])
