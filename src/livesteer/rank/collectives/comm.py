"""The little that the library needs from the simulation's communicator."""

from __future__ import annotations

import atexit
import ctypes
from collections.abc import Callable
from typing import Any, Protocol

import numpy as np

from livesteer.budget import clock
from livesteer.budget.sensor import Sensor
from livesteer.model.errors import UsageError

# MPI writes to a request's array even if steering has been dropped. A request that has ended is false.
_unfinished: list[tuple[Any, np.ndarray]] = []
# It does so up to MPI_Finalize, after Python has freed its modules. Waiting could hang a job that has failed.
atexit.register(ctypes.pythonapi.Py_IncRef, ctypes.py_object(_unfinished))


def _keep(started: list[tuple[Any, np.ndarray]]) -> list[Any]:
    _unfinished[:] = [*[it for it in _unfinished if it[0]], *started]
    return [request for request, _ in started]


class Communicator(Protocol):
    """One may also offer `start_minimum(values)`, returning a request with MPI's `Test` and `Wait`.

    Only if its `overlaps` is true are several under way at once. If it is
    `independent`, as MPI is, several may be under way too, and a rank may wait for one while others only test it.
    It may offer `send_parcels` too, as `Mpi` does. Otherwise all parcels are broadcast.
    """

    @property
    def rank(self) -> int: ...

    @property
    def size(self) -> int: ...

    def minimum(self, values: np.ndarray) -> Any:
        """Replace each float64 with its minimum over all ranks."""

    def broadcast(self, data: bytes | None, root: int) -> bytes: ...


def minimum_by_messages(
    comm: Communicator, post: Callable[[np.ndarray, int, bool], Any], values: np.ndarray, waits: bool
) -> list[Any]:
    """A rank that waits gets the minimum of all ranks, or else of some, among which is one that has not waited.

    MPI's own reduction would need the ranks that have left to pass on what comes later. Here they send all their
    messages at once. `post` starts a send or a receive. Returns the requests that are still under way.
    """
    started = []
    for distance in [1 << it for it in range((comm.size - 1).bit_length())]:
        to, source, theirs = (comm.rank + distance) % comm.size, (comm.rank - distance) % comm.size, values.copy()
        started += [post(values, to, True), post(theirs, source, False)]
        if waits:
            while started:
                started.pop().Wait()
            np.minimum(values, theirs, out=values)
    return started


class Alone:
    rank, size = 0, 1

    def minimum(self, values: np.ndarray) -> None:
        pass

    def broadcast(self, data: bytes | None, root: int) -> bytes:
        return data or b""


class Mpi:
    """Works on a duplicate, so that its messages never meet the solver's."""

    independent = True

    def __init__(self, comm: Any) -> None:
        from mpi4py import MPI

        self._comm, self._solvers = comm.Dup(), comm
        self._in_place, self._min, self._byte = MPI.IN_PLACE, MPI.MIN, MPI.BYTE
        self.rank, self.size = comm.Get_rank(), comm.Get_size()

    def minimum(self, values: np.ndarray) -> None:
        self._comm.Allreduce(self._in_place, values, self._min)

    def start_minimum(self, values: np.ndarray) -> Any:
        return _keep([(self._comm.Iallreduce(self._in_place, values, self._min), values)])[0]

    def minimum_or_leave(self, values: np.ndarray, waits: bool) -> list[Any]:
        return minimum_by_messages(self, self._post, values, waits)

    def _post(self, values: np.ndarray, rank: int, sends: bool) -> Any:
        """Its length is its tag, here and in the compiled bindings."""
        return _keep([((self._comm.Isend if sends else self._comm.Irecv)(values, rank, len(values)), values)])[0]

    def broadcast(self, data: bytes | None, root: int) -> bytes:
        size = np.array([len(data or b"")])
        self._comm.Bcast([size, self._byte], root)  # as compiled ranks of the same job do
        buffer = bytearray(data or b"") if self.rank == root else bytearray(int(size[0]))
        self._comm.Bcast([buffer, self._byte], root)
        return bytes(buffer)

    def send_parcels(self, parcels: dict[int, bytes]) -> list[memoryview]:
        """See `exchange.py`."""
        sizes, coming = np.zeros((2, self.size), np.int32)
        sizes[list(parcels)] = list(map(len, parcels.values()))
        self._comm.Alltoall(sizes, coming)
        received = memoryview(bytearray(int(coming.sum())))
        self._comm.Alltoallv([b"".join([parcels[it] for it in sorted(parcels)]), sizes], [received, coming])
        return [received[end - size : end] for end, size in zip(coming.cumsum(), coming, strict=True) if size]

    def free(self) -> None:
        """MPI has few communicators. Any later call is a blocking collective, which the solver's own can carry."""
        from mpi4py import MPI

        if self._comm is not self._solvers and not MPI.Is_finalized():
            self._comm.Free()
            self._comm = self._solvers


class Timed:
    """Tells the sensor how long each blocking collective waits. It offers whatever else the communicator does."""

    def __init__(self, comm: Communicator) -> None:
        self.rank, self.size = comm.rank, comm.size
        self.untimed = comm
        self.sensor = Sensor(comm.rank)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.untimed, name)

    def minimum(self, values: np.ndarray) -> None:
        held_s, cpu_s = clock.held_s(), clock.cpu_s()
        self.untimed.minimum(values)
        self.sensor.note_wait(clock.held_s() - held_s, clock.cpu_s() - cpu_s)

    def broadcast(self, data: bytes | None, root: int) -> bytes:
        held_s, cpu_s = clock.held_s(), clock.cpu_s()
        data = self.untimed.broadcast(data, root)
        self.sensor.note_wait(clock.held_s() - held_s, clock.cpu_s() - cpu_s)
        return data


class Counting:
    """Adds up the time of the reductions that go through it."""

    def __init__(self, comm: Communicator) -> None:
        self.rank, self.size, self.broadcast = comm.rank, comm.size, comm.broadcast
        self.blocked_s = 0.0
        self._comm = comm

    def minimum(self, values: np.ndarray) -> None:
        blocked_at = clock.now_s()
        self._comm.minimum(values)
        self.blocked_s += clock.now_s() - blocked_at


def adapt(comm: Any) -> Communicator:
    if comm is None:
        return Alone()
    if hasattr(comm, "Allreduce"):
        return Mpi(comm)
    if lacking := [name for name in ("rank", "size", "minimum", "broadcast") if not hasattr(comm, name)]:
        raise UsageError(f"attach needs an mpi4py communicator or None; a {type(comm).__name__} lacks {lacking[0]}")
    return comm


def release(comm: Communicator) -> None:
    """Give back what `adapt` has taken."""
    if isinstance(comm, Mpi):
        comm.free()


def least_of(comm: Communicator, *votes: float) -> list[float]:
    """The minimum of each over all ranks. Collective."""
    comm.minimum(values := np.array(votes, np.float64))
    return list(values.tolist())


def anywhere(comm: Communicator, here: bool) -> bool:
    """Whether it is so on any rank. Collective."""
    return least_of(comm, -bool(here))[0] < 0


def from_first(comm: Communicator, data: bytes | None) -> tuple[int, bytes] | None:
    """The lowest rank that has data, and its data, or None if no rank has any. Collective."""
    root = int(least_of(comm, comm.size if data is None else comm.rank)[0])
    return (root, comm.broadcast(data if comm.rank == root else None, root)) if root < comm.size else None
