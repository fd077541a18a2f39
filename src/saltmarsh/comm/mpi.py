"""The transport under `mpiexec`. Importing this module starts MPI."""

from __future__ import annotations

from collections.abc import Iterable, Mapping

import numpy as np
from mpi4py import MPI

from saltmarsh.comm import Buffer, Communicator


class MpiCommunicator(Communicator):
    """The communicator interface on MPI_COMM_WORLD."""

    def __init__(self) -> None:
        self._world = MPI.COMM_WORLD
        self.rank = self._world.rank
        self.size = self._world.size

    @property
    def native(self) -> object:
        return self._world

    def exchange(self, sends: Mapping[int, Buffer], sources: Iterable[int]) -> dict[int, np.ndarray]:
        requests = [self._world.Isend([data, MPI.BYTE], rank) for rank, data in sends.items()]
        status = MPI.Status()
        received = {}
        for rank in sources:
            message = self._world.Mprobe(rank, status=status)
            received[rank] = np.empty(status.Get_count(MPI.BYTE), np.uint8)
            requests.append(message.Irecv([received[rank], MPI.BYTE]))
        MPI.Request.Waitall(requests)
        return received

    def minimum(self, array: np.ndarray) -> None:
        self._world.Allreduce(MPI.IN_PLACE, array, MPI.MIN)

    def sum(self, array: np.ndarray) -> None:
        self._world.Allreduce(MPI.IN_PLACE, array, MPI.SUM)

    def broadcast(self, data: bytes | None, root: int = 0) -> bytes:
        length = np.array([len(data or b"")], np.int64)
        self._world.Bcast(length, root)
        buffer = bytearray(data or b"") if self.rank == root else bytearray(int(length[0]))
        self._world.Bcast(buffer, root)
        return bytes(buffer)

    def abort(self) -> None:
        """End all ranks, since the others would wait for this one for ever."""
        self._world.Abort(1)
