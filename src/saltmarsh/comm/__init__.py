"""One small communicator interface. `sockets` and `mpi` are its two transports.

Every method is collective: all ranks call it, in the same order, even those with nothing to say.
"""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping

import numpy as np

Buffer = bytes | bytearray | memoryview | np.ndarray


class Communicator(ABC):
    """What the model needs from a transport. Arrays must be contiguous."""

    rank: int
    size: int

    @abstractmethod
    def exchange(self, sends: Mapping[int, Buffer], sources: Iterable[int]) -> dict[int, np.ndarray]:
        """Send one message to each rank in `sends`, and return one from each source as an array of bytes."""

    @abstractmethod
    def minimum(self, array: np.ndarray) -> None:
        """Replace the array with its elementwise minimum over all ranks."""

    @abstractmethod
    def sum(self, array: np.ndarray) -> None:
        """Replace the array with its elementwise sum over all ranks."""

    @abstractmethod
    def broadcast(self, data: bytes | None, root: int = 0) -> bytes:
        """Return the root's bytes on every rank."""

    @property
    def native(self) -> object:
        """The communicator as a code on this transport would hand it to a library."""
        return self

    def gather(self, data: bytes) -> list[bytes] | None:
        """Return every rank's bytes on rank 0. It talks to all ranks, so the timestep loop doesn't use it."""
        if self.rank:
            self.exchange({0: data}, ())
            return None
        received = self.exchange({}, range(1, self.size))
        return [bytes(data), *(received[rank].tobytes() for rank in range(1, self.size))]

    def barrier(self) -> None:
        """Return once every rank has called this."""
        self.sum(np.zeros(1))
