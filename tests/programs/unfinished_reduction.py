"""Prints the name of each reduction whose buffer is freed."""

import os

import numpy as np
from mpi4py import MPI

from livesteer.rank.collectives.comm import Mpi


class Votes(np.ndarray):
    def __del__(self, write=os.write):
        write(1, self.name)


for name in (b"finished ", b"under way "):
    votes = Votes(4)
    votes.name = name
    request = Mpi(MPI.COMM_WORLD).start_minimum(votes)
    if name == b"finished ":
        request.Wait()
del votes, request
