"""Solvers that keep to the manual, in styles that real codes have. They keep their files beside this one.

The arguments are one of the functions below, and its own arguments.
"""

import itertools
import json
import pathlib
import sys
import time
import types

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Field, Param

comm = MPI.COMM_WORLD
rank, here = comm.rank, pathlib.Path(__file__).parent
saved = here / "checkpoint"
steering = livesteer.attach(comm, resume=saved.read_bytes() if saved.exists() else None)
steps = itertools.count(max(steering.step, 0) + 1)


def mesh(**fields):
    """Two patches of 8 by 4 cells on each rank, side by side."""
    width = 8 * comm.size
    fields = {key: Field(it, writable=True) if isinstance(it, str) else it for key, it in fields.items()}
    made = steering.mesh("water", domain=(0, 0, width, 8), cells=(width, 8), fields=fields)
    made.set_layout([0, 0], [(8 * rank, 0), (8 * rank + 4, 0)], [(8 * rank + 4, 8), (8 * rank + 8, 8)])
    return made


def boundary(step):
    time.sleep(0.01)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))


def bounded():
    water = mesh(level=Field("m", effects=("spread",)))
    level = np.zeros((2, 8, 4))
    water["level"] = lambda: level
    for step in steps:
        time.sleep(0.3)
        level[0], level[1] = 1, 0
        water.set_bounds("level", high=level.max((1, 2)))
        steering.agree(1.0)
        if "spread" in steering.apply(step, float(step)) and rank == 1:
            level[1] = 50
        steering.publish(step, float(step))


def free_slot(kind):
    water = mesh(level="m", bed=Field("m", static=True, writable=True))
    level = {"np.array": np.array, "steering.share": steering.share}[kind](np.zeros((2, 8, 4)))
    water["level"] = lambda: level
    water["bed"] = [np.ones((8, 4)), np.ones((8, 4)), None]
    for step in range(1, 21):
        steering.writing(level)
        level += 1
        boundary(step)
    steering.close()
    print(json.dumps({"level": level.max()}))


def one_writer(writer):
    if rank == 0:
        breach = steering.parameters("breach", inflow=Param(1.0))
    for step in steps:
        boundary(step)
        if comm.bcast((here / "stop").exists()):
            break
    steering.close()
    state = steering.checkpoint()
    if rank == int(writer):
        saved.write_bytes(state)
    if rank == 0:
        print(json.dumps({"inflow": breach["inflow"]}))


def strict(errors):
    np.seterr(all=errors)
    water = mesh(dye=Field(dtype="float32", writable=True))
    dye = np.ones((2, 8, 4), np.float32)
    water["dye"] = lambda: dye
    for step in steps:
        boundary(step)


def output():
    water, state = mesh(u="m/s"), types.SimpleNamespace(u=np.zeros((2, 8, 4)))
    water["u"] = lambda: state.u
    for step in steps:
        u = state.u
        u += 1
        if step % 5 == 0:
            single = u.astype(np.float32)
            np.save(here / "output.npy", single)
        boundary(step)


def output_reuses_name():
    water, state = mesh(u="m/s"), types.SimpleNamespace(u=np.zeros((2, 8, 4)))
    water["u"] = lambda: state.u
    for step in steps:
        u = state.u
        u += 1
        if step % 5 == 0:
            u = u.astype(np.float32)
            np.save(here / "output.npy", u)
        boundary(step)


def at_rest():
    water, state = mesh(u="m/s"), types.SimpleNamespace(u=np.zeros((2, 8, 4)))
    water["u"] = lambda: state.u
    for step in steps:
        damped = 0.99 * state.u
        state.u[...] = damped
        boundary(step)


def at_rest_reuses_name():
    water, state = mesh(u="m/s"), types.SimpleNamespace(u=np.zeros((2, 8, 4)))
    water["u"] = lambda: state.u
    for step in steps:
        u = 0.99 * state.u
        state.u[...] = u
        boundary(step)


def coupled(phase=1):
    water, q = mesh(u="m/s"), np.zeros((2, 2, 8, 4))
    water["u"] = lambda: q[0]
    for step in steps:
        if step % 2:
            q[0] += 1
        if step % 2 == phase:
            q[1] += 1
        boundary(step)


def coupled_in_turns():
    coupled(phase=0)


def cycles(declared):
    if not saved.exists():
        steering.delete("cycle")  # as at the start of every cycle
        cycle = steering.parameters("cycle", gain=Param(1.0))
        while cycle["gain"] == 1:
            boundary(next(steps))
        saved.write_bytes(steering.checkpoint())
    elif declared == "True":
        steering.parameters("cycle", gain=Param(1.0))

    steering.delete("cycle")  # the next cycle starts from the defaults
    cycle = steering.parameters("cycle", gain=Param(1.0))
    for step in itertools.islice(steps, 10):
        boundary(step)
    steering.close()
    print(json.dumps({"gain": cycle["gain"]}))


def clock(kind):
    steering.parameters("breach", inflow=Param(0.0))
    ticks = 0
    for step in steps:
        time.sleep(0.01)
        ticks += (here / "go").exists()
        now = getattr(np, kind)(ticks / 10)
        steering.agree(1.0)
        steering.apply(step, now)
        steering.publish(step, now)


globals()[sys.argv[1]](*sys.argv[2:])
