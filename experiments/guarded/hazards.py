"""Whether a solver's private array can be read in place safely: `python -m experiments.guarded.hazards`.

The array's pages are swapped for shared ones at the same address. A guard then has to notice any write to them: either
`mprotect` with a signal handler, or the kernel's asynchronous write marks. Each trial does one thing that solvers do,
in a process of its own, and says whether the run survived, kept its values and noticed the write.
"""

from __future__ import annotations

import ctypes
import faulthandler
import os
import resource
import signal
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from fcntl import ioctl
from pathlib import Path

import numpy as np

from experiments.guarded import tripwire
from livesteer._native import guard_forks
from livesteer.frames.arena import Arena, address_of, attach_file, private_memory

BYTES = 1125 * 4096  # one of Saltmarsh's fields, at 488 patches a rank


class Unguarded:
    def __init__(self, memory: memoryview) -> None:
        self.memory = memory

    def arm(self) -> None: ...

    def disarm(self) -> None: ...

    def noticed(self) -> bool:
        return True


class Remapped(Unguarded):
    def __init__(self, memory: memoryview) -> None:
        super().__init__(memory)
        fd = os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR)
        Arena(fd, writable=True).commit(0, 0, BYTES)
        os.pwrite(fd, memory, 0)
        attach_file(memory, fd, 0)
        self._forks = guard_forks(np.array([address_of(memory), BYTES], np.uintp).data)


class Protected(Remapped):
    def __init__(self, memory: memoryview) -> None:
        super().__init__(memory)
        self._library = library = ctypes.CDLL(os.environ["GUARD"])
        library.adopt(ctypes.c_void_p(address_of(memory)), ctypes.c_size_t(BYTES))
        self.arm, self.disarm = library.arm, library.disarm

    def noticed(self) -> bool:
        return ctypes.c_int64.in_dll(self._library, "generation").value > 0


class Marked(Remapped):
    def __init__(self, memory: memoryview) -> None:
        super().__init__(memory)
        self._wire = tripwire.Tripwire.across(np.frombuffer(memory))
        self.noticed = self._wire.is_tripped

    def arm(self, mode: int = 1) -> None:
        ioctl(self._wire._faults, tripwire._UFFDIO_WRITEPROTECT, bytearray(self._wire._range + struct.pack("Q", mode)))

    def disarm(self) -> None:
        self.arm(0)


def store(array: np.ndarray) -> None:
    array[...] = 7


def threads(array: np.ndarray) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(store, np.array_split(array, 8)))


def threads_that_block_signals(array: np.ndarray) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    threads(array)


def fork(array: np.ndarray) -> None:
    if not (child := os.fork()):
        array[...] = 3
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0 and not array.any()
    store(array)


def earlier_handler(array: np.ndarray) -> None:
    store(array)


def later_handler(array: np.ndarray) -> None:
    faulthandler.enable()
    store(array)


def file_read(array: np.ndarray) -> None:
    with tempfile.TemporaryFile() as file:
        os.pwrite(file.fileno(), np.full_like(array, 7), 0)
        os.preadv(file.fileno(), [array], 0)


def mpi_receive(array: np.ndarray, pieces: int = 1) -> None:
    from mpi4py import MPI

    other = 1 - MPI.COMM_WORLD.rank
    for piece in np.array_split(array, pieces):
        MPI.COMM_WORLD.Sendrecv(np.full_like(piece, 7), other, recvbuf=piece, source=other)


def mpi_small_receives(array: np.ndarray) -> None:
    mpi_receive(array, BYTES // 1024)


def pinned_pages(array: np.ndarray) -> None:
    """A pipe was given the first page beforehand, as a network card is when MPI registers memory."""
    store(array)
    array[0] = np.frombuffer(os.read(PIPE[0], 8))[0]


PIPE = os.pipe()
GUARDS = {"none": Unguarded, "mprotect": Protected, "marks": Marked}
TRIALS = [store, threads, fork, earlier_handler, mpi_small_receives]
TRIALS += [mpi_receive, file_read, threads_that_block_signals, later_handler, pinned_pages]


def attempt(guard_name: str, trial: str) -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    array = np.frombuffer(memory := private_memory(BYTES))
    array[...] = 0
    ctypes.CDLL(None).vmsplice(PIPE[1], struct.pack("2Q", address_of(memory), 4096), 1, 0)
    if trial == "earlier_handler":
        faulthandler.enable()
    guard = GUARDS[guard_name](memory)
    guard.arm()
    globals()[trial](array)
    print("WRONG" if (array != 7).any() else "ok" if guard.noticed() else "MISSED", end=" ")


def cost(guard_name: str) -> None:
    """Microseconds with cold caches: to arm, to disarm, and then to fill the array."""
    array, other = np.frombuffer(memory := private_memory(BYTES)), np.zeros(6_000_000)
    guard, times = (GUARDS[guard_name] if guard_name != "none" else Remapped)(memory), []
    for call in [guard.arm, guard.disarm, lambda: store(array)] * 30:
        other += 1
        began = time.perf_counter()
        call()
        times.append((time.perf_counter() - began) * 1e6)
    print("/".join(f"{it:.0f}" for it in np.median(np.reshape(times, (-1, 3)), 0)))


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        library = os.environ["GUARD"] = f"{folder}/guard.so"
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("guard.c"), "-o", library], check=True)
        print(f"{'':28}", *[f"{name:14}" for name in GUARDS])
        for trial in [*[it.__name__ for it in TRIALS], "cost"]:
            launcher = ["mpiexec", "-n", "2"] * trial.startswith("mpi")
            commands = [[*launcher, sys.executable, "-m", __spec__.name, name, trial] for name in GUARDS]
            runs = [subprocess.run(it, capture_output=True, text=True, timeout=60) for it in commands]
            print(f"{trial:28}", *[f"{'RUN ENDS' if it.returncode else it.stdout.split()[0]:14}" for it in runs])


if __name__ == "__main__":
    main() if len(sys.argv) == 1 else cost(sys.argv[1]) if sys.argv[2] == "cost" else attempt(*sys.argv[1:])
