"""What steering adds to the C and Fortran examples.

    python experiments/embedding/overhead.py [ROUNDS [WORK [explain]]]

One rank shares a core with its agent; the other processes have a second core. Bare, idle and watched runs take turns.
A watched run gets 20 windows, 20 maxima and 2 commands a second.

A machine's speed drifts between runs, so each run's step time is divided by the CPU time of the solver's own code in
that run. That counts the library's calls and the time lost to the agent, but not their harm to the solver's cache.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import livesteer
from livesteer.embed import flags
from livesteer.launch import LocalCluster, Pins

HERE = Path(__file__).parent
EXAMPLES = HERE.parents[1] / "examples"
WRAP = [f"-Wl,--wrap=livesteer_{it}" for it in ("agree", "apply", "publish", "get", "set_layout")]
CASES = {
    "C": (["mpicc", EXAMPLES / "c/lamp.c"], "plate", "heat"),
    "Fortran": (["mpifort", *sorted(flags.FORTRAN.glob("*.f90")), EXAMPLES / "fortran/pond.f90"], "water", "level"),
}


def steered(folder, program, cores, mesh, field, watched, explain):
    pins = Pins(agents=cores[:1], stations=cores[1:], gateways=cores[1:])
    with LocalCluster(folder, nodes=1, command=program, pins=pins) as cluster, cluster.connect(timeout=2) as run:
        asked, started, charged = 0, time.monotonic(), None
        while cluster.simulation_running():
            time.sleep(max(0.0, started + (asked := asked + 1) / 40 - time.monotonic()))
            with suppress(livesteer.SteeringError):
                if watched:
                    run[mesh].query("window" if asked % 2 else "max", field)
                if watched and asked % 20 == 0:
                    run[mesh].add(field, 0.001, region=[0.5, 0.5, 0.7, 0.7])
                if explain and asked == 200:
                    charged = (
                        (it := run.status()).lane,
                        {kind: round(100 * part, 2) for kind, part in it.shares.items()},
                    )
        result = json.loads(cluster.output("simulation").splitlines()[-1])
        if explain:
            print(f"  us a step: {result['calls']}; charged: {charged}")
        return result


def stretch(result):
    return result["step_ms"] / result["solver_ms"]


def main(rounds="5", work="0", explain=""):
    cores = tuple(sorted(os.sched_getaffinity(0))[:2])
    os.sched_setaffinity(0, cores[1:])
    os.environ["WORK"] = work
    for name, (build, mesh, field) in CASES.items():
        with tempfile.TemporaryDirectory() as folder:
            rest = [HERE / "timer.c", *flags.compiler_flags(), *flags.linker_flags(), *WRAP]
            subprocess.run([*build, "-O2", *rest, "-o", "program"], cwd=folder, check=True)
            program, results = ["taskset", "-c", str(cores[0]), f"{folder}/program"], {"idle": [], "watched": []}
            for _ in range(int(rounds)):
                bare = json.loads(subprocess.check_output(program, env=os.environ | {"BARE": "1"}))
                for load, found in results.items():
                    it = steered(f"{folder}/run", program, cores, mesh, field, load == "watched", explain)
                    found.append((bare["step_ms"], 100 * (stretch(it) / stretch(bare) - 1), 1e3 * it["inside_ms"]))
            for load, found in results.items():
                spans = [
                    f"{statistics.median(it):.1f} ({min(it):.1f} to {max(it):.1f})" for it in zip(*found, strict=True)
                ]
                print("{}, {}: bare step {} ms, added {} %, in the library {} us a step".format(name, load, *spans))


if __name__ == "__main__":
    main(*sys.argv[1:])
