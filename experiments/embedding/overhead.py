"""The thread time that the end of a step takes in C and Fortran, on few and on thousands of boxes.

    python experiments/embedding/overhead.py [SECONDS [STEP_MS]]

One rank has a core to itself, and steps with cold caches. A loaded run gets 100 small windows and 4 writes a second.
The budget is raised, so that all of that is served and the figures are costs, not limits. They leave out the agent.
"""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count, product
from pathlib import Path

import livesteer
from livesteer.embed import flags
from livesteer.launch import LocalCluster

HERE = Path(__file__).parent
BUILDS = {
    "C": ["cc", HERE / "boxes.c"],
    "Fortran": ["gfortran", "-DCLOCKS_ONLY", flags.FORTRAN / "livesteer.f90", HERE / "boxes.f90", HERE / "boxes.c"],
}


def steered(folder, program, is_loaded):
    def ask(number):
        with suppress(livesteer.SteeringError):
            if number % 25 == 0:
                mesh.add("u", 0.001, region=[0, 0, 0.02, 0.01])
            mesh.window("u", region=[0, 0, 0.05 + number % 50 / 1000, 0.01], shape=(8, 32))

    with (
        LocalCluster(folder, nodes=1, command=program, budget=1.0) as cluster,
        cluster.connect(timeout=20) as run,
        ThreadPoolExecutor(32) as pool,
    ):
        mesh, started = run["mesh"], time.monotonic()
        for number in count():
            if not cluster.simulation_running():
                return cluster.output("simulation").split()[-1]
            time.sleep(max(0.0, started + number / 100 - time.monotonic()))
            if is_loaded:
                pool.submit(ask, number)


def main(seconds="4", step_ms="50"):
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    for (name, build), boxes in product(BUILDS.items(), ("4", "3500")):
        with tempfile.TemporaryDirectory() as folder:
            words = [*build, "-O2", *flags.compiler_flags(), *flags.linker_flags(), "-o", "boxes"]
            subprocess.run(words, cwd=folder, check=True)
            program = ["taskset", "-c", str(first), f"{folder}/boxes", boxes, step_ms, seconds]
            unsteered = subprocess.check_output(program, text=True).strip()
            quiet, loaded = [steered(f"{folder}/run{it}", program, it) for it in (False, True)]
            print(f"{name}, {boxes} boxes: unsteered {unsteered}, quiet {quiet}, loaded {loaded} us a step", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
