"""Solvers on two ranks that never call `agree`.

The arguments are one of the functions below, and its own arguments.
"""

import itertools
import json
import pathlib
import sys
import time

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Field, Param

rank = MPI.COMM_WORLD.rank
steering = livesteer.attach(MPI.COMM_WORLD)


def mesh(**fields):
    made = steering.mesh("water", domain=(0, 0, 16, 8), cells=(16, 8), fields=fields)
    made.set_layout(level=[0], lo=[(8 * rank, 0)], hi=[(8 * rank + 8, 8)])
    return made


def run(advance=lambda step: None):
    for step in itertools.count(1):
        time.sleep(0.01)
        advance(step)
        steering.apply(step, float(step))
        steering.publish(step, float(step))


def uneven(path):
    steering.parameters("clock", gate=Param(0.0))
    with open(path, "w", buffering=1) if rank == 0 else open("/dev/null", "w") as steps:

        def advance(step):
            print(time.monotonic(), file=steps)
            time.sleep(0.04 * (step % 2 == rank))  # each rank has a costly step in turn

        run(advance)


def apart(marks):

    folder, jump = pathlib.Path(marks), float("inf")
    clock = steering.parameters("clock", gate=Param(0.0), go=Param(False))
    for step in itertools.count(1):
        time.sleep(0.002 + 0.006 * (step % 2 == rank))
        jump = min(jump, step + 29) if clock["go"] else jump
        now = (step / (step + 1) if step < jump else 100.0 + step - jump) - 1e-6 * rank
        steering.apply(step, now)
        steering.publish(step, now)
        if clock["gate"]:
            break
        (folder / f"{step}.{rank}").touch()
        while step % 3 == 0 and not (folder / f"{step}.{1 - rank}").exists():  # they wait outside MPI
            time.sleep(0.001)
    (folder / f"opened{rank}").write_text(str(step))
    steering.close()
    (folder / f"closed{rank}").touch()


def array_parameter():
    steering.parameters("breach", times=Param(None, type="array"))
    run()


def unlocking(locked):
    water = mesh(bed=Field("m", static=True, writable=True))
    bed = np.zeros((8, 8))
    bed.flags.writeable = locked != "True"
    water["bed"] = bed

    def unlock(field, rows):
        nonlocal bed
        water["bed"] = bed = np.array(bed)

    water.on_edit = unlock
    run()


def halving(default):
    control = steering.parameters("control", dt=Param(json.loads(default), "s"), rough=Param(False))

    def advance(step):
        if control["rough"] and control["dt"] > 10:
            control["dt"] /= 2

    run(advance)


def failing_reaction(caught):
    steering.parameters("grid", effects=("regrid",), levels=Param(1))
    steering.react("regrid", lambda: 1 / (rank - 1))
    for step in itertools.count(1):
        time.sleep(0.01)
        try:
            steering.apply(step, float(step))
        except Exception:
            if caught != "True":
                raise
        steering.publish(step, float(step))


globals()[sys.argv[1]](*sys.argv[2:])
