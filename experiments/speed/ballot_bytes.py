"""What a ballot's length adds to a reduction: python -m experiments.speed.ballot_bytes, alone or under mpirun.

Alone, nine processes use Saltmarsh's sockets, so that one has eight children, as at each level of a large run.
"""

from __future__ import annotations

import os
import socket
import time
from typing import Any

import numpy as np

from livesteer.rank.collectives.comm import Mpi
from saltmarsh.comm.sockets import SocketCommunicator

WORDS = (1, 32, 128, 192, 384)
ROUNDS = 2000


def measure(comm: Any) -> None:
    arrays, times_s = [np.zeros(it) for it in WORDS], np.zeros((ROUNDS, len(WORDS)))
    for row in times_s:
        for at, array in enumerate(arrays):
            comm.minimum(array)
            began = time.perf_counter()
            comm.minimum(array)
            row[at] = time.perf_counter() - began
    if not comm.rank:
        print("words: median us", dict(zip(WORDS, (1e6 * np.median(times_s, 0)).round(1).tolist(), strict=True)))


def with_sockets() -> None:
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(9)]
    rank = next((it for it in range(1, 9) if not os.fork()), 0)
    measure(SocketCommunicator(rank, [it.getsockname() for it in listeners], listeners[rank], bytes(32)))


if __name__ == "__main__":
    if {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE"} & set(os.environ):
        from mpi4py import MPI

        measure(Mpi(MPI.COMM_WORLD))
    else:
        with_sockets()
