"""A solver under MPI whose level adds up its tide. Its arguments are its options, as JSON. SIGTERM ends it cleanly."""

from __future__ import annotations

import json
import pickle
import signal
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Param

options, comm, signals = json.loads(sys.argv[1]), MPI.COMM_WORLD, []
signal.signal(signal.SIGTERM, lambda *_: signals.append(1))
home = Path(options["home"])
step, height, saved = pickle.loads((home / options["resume"]).read_bytes()) if "resume" in options else (0, 0.0, None)
steering = livesteer.attach(comm, resume=saved, replay=options.get("replay"))
water = steering.mesh(
    "water",
    domain=(0, 0, comm.size, 1),
    cells=(64 * comm.size, 64),
    fields={"level": livesteer.Field("m", writable=True)},
)
water.set_layout([0], [(64 * comm.rank, 0)], [(64 * comm.rank + 64, 64)])
sea = steering.parameters("sea", effects=("dt",), tide=Param(0.0, "m", low=-5, high=5), gates=Param(1))
level, tide, last = steering.empty((64, 64)), sea["tide"], False
level[...] = height
water["level"] = lambda: level

while not last:
    time.sleep(0 if "last" in options else 0.005)
    step += 1
    old, level = level, steering.empty((64, 64))
    level[...] = old
    steering.release(old)
    last = comm.allreduce(bool(signals) or step == options.get("last"), MPI.LOR)
    now = step / 8
    if options.get("agrees", True):  # Only then do clocks that round apart give the ranks the same tide.
        steering.agree(1.0)
        now = np.nextafter(now, np.inf) if comm.rank else now
    if "dt" in steering.apply(step, now if options.get("timed", True) else None, last=last):
        tide = sea["tide"]
    level += 1 + tide  # It may, since this array has yet to be published.
    steering.publish(step, now)
    if "marks" in options:
        (home / f"reached{step}").touch()
    saves = "savers" in options and comm.allreduce((home / "save").exists(), MPI.LAND)
    if saves and options.pop("first_together", False):
        steering.checkpoint()
    if saves and step % 50 == 0:
        state = steering.checkpoint() if comm.rank in options["savers"] else None
        if comm.rank == options["savers"][0]:
            (home / f"saved{step}").write_bytes(pickle.dumps((step, level[0, 0], state)))

steering.close()
(height,) = set(comm.allgather(level[0, 0]))
if comm.rank == 0:
    (home / f"step{step}").write_bytes(pickle.dumps((step, height, steering.checkpoint())))
    print(json.dumps({"steps": step, "level": height}))
