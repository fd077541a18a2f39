"""Parameters and commands of every type. Prints what the code saw of them, types included, at every step it reached."""

import hashlib
import json
import sys
import time
from pathlib import Path
from typing import Literal

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Param, Point, Region

np.seterr(all="raise")
world, (voting, saved, how), replay = MPI.COMM_WORLD, sys.argv[1:4], next(iter(sys.argv[4:]), None)
state = Path(saved).read_bytes() if how == "resume" else None
steering = livesteer.attach(world, resume=state, replay=replay)
control = steering.parameters("control", stop=Param(False))
knobs = steering.parameters(
    "knobs",
    gain=Param(1.0),
    count=Param(1),
    label=Param("", nullable=True),
    where=Param(type="region", nullable=True),
    at=Param((0, 0), type="point"),
    size=Param((1, 1), type="shape"),
    weights=Param(np.ones(3, np.float32)),
    table=Param(type="array"),
)
own = steering.parameters(
    "own",
    mass=Param(0.0),
    at=Param(type="point"),
    where=Param(type="region"),
    digest=Param(""),
    bins=Param(type="array"),
)
grid = steering.mesh(
    "grid", domain=(0, 0, 1, 1), cells=(4 * world.size, 4), fields={"u": livesteer.Field("m", writable=True)}
)
grid.set_layout(0, (4 * world.rank, 0), (4 * world.rank + 4, 4))
grid["u"] = lambda array=np.zeros((4, 4)): array


def note(*values):
    digest = hashlib.sha256(own["digest"].encode())
    for value in values:
        if isinstance(value, np.ndarray):
            digest.update(repr((value.dtype, value.shape, value.flags.writeable)).encode() + value.tobytes())
        else:
            digest.update(repr((type(value), value.to_wire() if isinstance(value, Region) else value)).encode())
    own["digest"] = digest.hexdigest()


@grid.command(effects=("save",))
def save(target):
    pass


@grid.command
def poke(
    target, where: Region, at: Point | None = None, mode: Literal["a", "ü"] = "a", values: np.ndarray | None = None
):
    note(where, at, mode, values)
    steering.delete("guest")
    steering.parameters("guest", gain=Param(1.0))


while not control["stop"]:
    time.sleep(0 if replay else 0.02)
    step = steering.step + 1
    note(*knobs.values.values(), own["mass"], own["at"], own["where"], own["bins"])
    knobs["weights"] *= 1.0
    own["mass"], own["at"] = np.float32(step / 10), np.array([step / 3, 1], np.float32)
    own["where"], own["bins"] = (0, 0, 1, step + 1), [step, 2]
    if voting == "agree":
        steering.agree(1.0)
    if "save" in steering.apply(step) and world.rank == 0 and not replay:
        Path(saved).write_bytes(steering.checkpoint())
    steering.publish(step, 0.0)
steering.close()
digests = world.gather(own["digest"])
if world.rank == 0:
    print(json.dumps({"step": steering.step, "digests": sorted(set(digests))}))
