"""Each rank has half of a plate in the arrays of one library. `heat` gains 1 a step, on a stream of its own."""

import itertools
import sys
import time
from functools import partial

import numpy as np

import livesteer
from livesteer import Field, Param
from livesteer.rank.bindings.device.arrays import DeviceArrays
from tests.rank.bindings.device.libraries import LIBRARIES, treat_as_devices

library, ranks = LIBRARIES[sys.argv[1]](), int(sys.argv[2])
treat_as_devices()
if ranks > 1:
    from mpi4py import MPI
steering = livesteer.attach(MPI.COMM_WORLD if ranks > 1 else None)
rank, rows = MPI.COMM_WORLD.rank if ranks > 1 else 0, 1000 // ranks

fields = {"heat": Field("K", writable=True), "bed": Field("m", static=True, writable=False)}
plate = steering.mesh("plate", domain=(0, 0, 1000, 1000), cells=(1000, 1000), fields=fields)
plate.set_layout(0, (0, rank * rows), (1000, (rank + 1) * rows))
wells = steering.points("wells", domain=(0, 0, 9, 9), fields={"flow": Field("m3/s", writable=True)})
wells.set_rows([2 * rank, 2 * rank + 1], [(rank, 0), (rank, 1)])
first = np.arange(1e6).reshape(1000, 1000)[rank * rows :][:rows]
state = {"heat": library.array(first), "flow": library.array(np.zeros(2))}
for owner, name in ((plate, "heat"), (wells, "flow")):
    get = partial(lambda name: library.offered(state[name]), name)
    owner[name] = get if library.is_mutable else (get, partial(state.__setitem__, name))
plate["bed"] = library.offered(library.array(-first))

counts, read_all = steering.parameters("counts", early_fetches=Param(0)), DeviceArrays._read_all


def counted(arrays):
    counts["early_fetches"] += step <= 4 and not arrays.library.is_on_host(arrays._arrays[0])
    return read_all(arrays)


DeviceArrays._read_all = counted
plate.command(lambda target: 1 // 0, name="fail")
stream = library.stream()
for step in itertools.count(1):
    time.sleep(0.02)
    with stream:
        state["heat"] += 1
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
