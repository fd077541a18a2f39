"""A handler raises on rank 1 before the collective in which rank 0 waits for it. With "slow", there is none."""

import subprocess
import sys
import time

from mpi4py import MPI

import livesteer
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives import failures
from livesteer.rank.collectives.comm import adapt
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec

failures._PATIENCE_S = 0.5
world, body = MPI.COMM_WORLD, codec.encode(Command("knobs#0", "dredge", {}))
script = Script("run", [Entry(1, body, chain(genesis("run"), body))], [0])
steering = livesteer.Steering(adapt(world), AttemptStart(script), LogSource(None, None), "node")


@steering.parameters("knobs").command
def dredge(target):
    if world.rank == 1:
        if "survived" in sys.argv:  # A child keeps the rank's socket to the launcher open until the rank is reaped.
            subprocess.Popen("while kill -0 $PPID; do echo; sleep 0.05; done", shell=True, close_fds=False)
        raise ValueError("there is no dredger")
    time.sleep(30) if "slow" in sys.argv else world.Barrier()


steering.apply(0)
