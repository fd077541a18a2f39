"""An exception ends steering with a reduction under way, and the program goes on using MPI and memory."""

import contextlib
import gc
import time

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.comm import adapt
from livesteer.rank.opening import Opening, Source
from livesteer.wire import codec

world, body = MPI.COMM_WORLD, codec.encode(Command("knobs#0", "poke", {}))
opening = Opening(Script("run", [Entry(1, body, chain(genesis("run"), body))], [0]), None, 0, None)


def solve():
    with livesteer.Steering(adapt(world), opening, Source(None, None), "node") as steering:
        steering.parameters("knobs").command(lambda target: time.sleep(0.1 * world.rank), name="poke")
        steering.agree(1.0)
        steering.apply(0)
        raise ArithmeticError


with contextlib.suppress(ArithmeticError):
    solve()
gc.collect()
arrays = [np.array([7.0]) for _ in range(5000)]
for _ in range(10):
    world.Barrier()
assert (np.concatenate(arrays) == 7).all()
