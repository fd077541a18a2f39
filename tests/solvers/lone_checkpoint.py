"""Rank 0 takes a checkpoint just after a handler raised on the last rank. Others wait in MPI, or for its file."""

import sys
import time
from pathlib import Path

from mpi4py import MPI

import livesteer
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives.comm import adapt
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec

world, path, waiting = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[2]
first, second = (codec.encode(Command("knobs#0", "poke", {"fails_on": rank})) for rank in (0, world.size - 1))
digest = chain(genesis("run"), first)
script = Script("run", [Entry(1, first, digest), Entry(2, second, chain(digest, second))], [0, 0])
steering = livesteer.Steering(adapt(world), AttemptStart(script, revise=[1, 2]), LogSource(None, None), "node")


@steering.parameters("knobs").command
def poke(target, fails_on: int):
    if world.rank == fails_on == world.size - 1:
        time.sleep(0.1)  # so that the others have left MPI by the time it reports
    if world.rank == fails_on:
        raise ValueError


steering.agree(1.0)
steering.apply(0)
if world.rank == 0:
    path.write_bytes(steering.checkpoint())
if waiting == "barrier":
    world.Barrier()
while not path.exists():
    time.sleep(0.01)
steering.close()
