"""A solver that saves after SIGTERM until the file `release` exists, and notes each event. Its words are options."""

import multiprocessing
import os
import signal
import sys
import time
from pathlib import Path

import livesteer

LINES = 2000
WORDS = sys.argv[1:]


def note(event: str) -> None:
    with open("events", "a") as file:
        file.write(f"{event}\n")


def stop(*_: object) -> None:
    """A second SIGTERM cuts the save short, as it does for most solvers."""
    note("TERM")
    if "ignore" in WORDS:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    sys.exit(0)


def wait_for(name: str) -> None:
    while not Path(name).exists():
        time.sleep(0.01)


def main() -> int:
    workers = multiprocessing.get_context("fork").Pool(1) if "workers" in WORDS else None
    if "deaf" not in WORDS:
        signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGUSR2, lambda *_: note("USR2"))
    comm = None
    if "mpi" in WORDS:
        from mpi4py import MPI

        comm = MPI.COMM_WORLD
    if "forks" in WORDS:
        sys.path.append(str(Path(__file__).parents[2] / "views"))
        from nested_simulation import Pair

        pipes = multiprocessing.Pipe()
        is_child = os.fork() == 0
        comm = Pair(int(is_child), pipes[is_child])
    rank = comm.rank if comm else 0
    steering = None if "unattached" in WORDS else livesteer.attach(comm)
    try:
        note("ready")
        wait_for("finish")
    except SystemExit:
        pass
    if steering:
        steering.close()
    wait_for(f"release{rank}" if "in-turn" in WORDS else "release")
    if workers:
        workers.apply(os.getpid)
    print("state\n" * LINES, end="", flush=True)
    note("saved")
    statuses = [int(word) for word in WORDS if word.isdigit()]
    return statuses[rank % len(statuses)] if statuses else 0


if __name__ == "__main__":
    sys.exit(main())
