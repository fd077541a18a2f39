"""Whether indexing and locating stay within the budget: budget.py frames|boundary LOAD [CELLS].

One rank holds the triangles and works for 100 ms a step, and its agent has a core to spare. A client asks for windows
as fast as it is let, for 30 s after a quiet 8 s. Run it from the repository's root, with that on PYTHONPATH.

LOAD is same, new, or remeshed, which has a new mesh every 50 steps. With refined, the client asks for means of such a
mesh, and with moving, of one that is declared whenever steering is looking.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import livesteer
from bench.cells import triangles
from livesteer.launch import LocalCluster

lane, load, count = sys.argv[1], sys.argv[2], float(sys.argv[3]) if len(sys.argv) > 3 else 1e6
random, core = np.random.default_rng(), {max(os.sched_getaffinity(0))}


def solve(log):
    coordset, connectivity = triangles(round((count / 2) ** 0.5), False, random)
    steering = livesteer.attach()
    mesh = steering.unstructured("bay", domain=(0, 0, 1, 1), fields={"depth": "m"})
    mesh.set_topology(coordset, connectivity)
    depth = steering.empty(len(connectivity), in_place=True) if lane == "frames" else np.empty(len(connectivity))
    depth[:] = 1
    mesh["depth"] = lambda: depth
    for step in range(1, 10**6):
        began = time.thread_time()
        while time.thread_time() < began + 0.1:
            pass
        steering.writing(depth)
        if load in ("remeshed", "refined") and step % 50 == 0:
            mesh.set_topology(coordset, connectivity := np.roll(connectivity, 1, 0))
        steering.agree(1.0)
        if load == "moving" and steering.looking:
            mesh.set_topology(coordset, connectivity)
        steering.apply(step, step)
        steering.publish(step, step)
        print(time.time(), time.thread_time(), file=log)


def ask(folder):
    os.environ |= {"LIVESTEER_LANE": lane, "STEPS_LOG": str(folder / "steps")}
    command = ["taskset", "-c", str(*core), sys.executable, *sys.argv]
    with LocalCluster(folder / "run", nodes=1, command=command) as cluster, cluster.connect() as run:
        os.sched_setaffinity(0, os.sched_getaffinity(0) - core)
        time.sleep(8)
        began, waits, refused = time.time(), [], 0
        while (asked := time.time()) < began + 30:
            shift = random.uniform(0, 0.01) if load == "new" else 0
            try:
                if load in ("refined", "moving"):
                    assert abs(run["bay"].mean("depth").area - 1) < 1e-9
                else:
                    assert run["bay"].window("depth", (shift, shift, 0.99, 0.99)).value.min() == 1
                waits.append(time.time() - asked)
            except (livesteer.Overloaded, livesteer.Unavailable):
                refused += 1
                time.sleep(0.1)
    ends, cpu = np.loadtxt(folder / "steps").T
    quiet, busy = (np.diff(cpu[(ends > began + a) & (ends < began + b)]).mean() for a, b in ((-6, 0), (0, 30)))
    print(
        f"{lane} {load}: steps {1e3 * quiet:.1f} CPU ms quiet, {1e3 * busy:.1f} busy; {len(waits) / 30:.1f} replies a "
        f"second, {refused} refused; first {waits[0]:.2f} s, median {np.median(waits):.2f}, most {max(waits):.2f}"
    )


if "STEPS_LOG" in os.environ:
    with open(os.environ["STEPS_LOG"], "w", buffering=1) as steps:
        solve(steps)
else:
    with tempfile.TemporaryDirectory() as scratch:
        ask(Path(scratch))
