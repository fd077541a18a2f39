"""A reaction raises on one rank, and waits in a barrier on the other."""

from mpi4py import MPI

import livesteer
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives import failures
from livesteer.rank.collectives.comm import Mpi
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec


def regrid():
    if MPI.COMM_WORLD.rank:
        raise MemoryError("no room")
    MPI.COMM_WORLD.Barrier()


failures._PATIENCE_S = 0.5
body = codec.encode(Command("job#0", "refine", {}, effects=("regrid",), after_step=0))
script = Script("run", [Entry(1, body, chain(genesis("run"), body))], [1])
steering = livesteer.Steering(Mpi(MPI.COMM_WORLD), AttemptStart(script), LogSource(None, None), "node")
steering.parameters("job").command(lambda target: None, name="refine", effects=("regrid",))
steering.react("regrid", regrid)
steering.apply(1)
