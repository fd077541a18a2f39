"""A solver that sleeps through its steps, moves every patch, and leaves a trace of each boundary on each rank."""

from __future__ import annotations

import os
import pickle
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer
from experiments.promises.world import CELLS, MOVE_STEPS, NODES, PATCH, SAVE_STEPS, SIDE, STEP_S, owners

LO = PATCH * np.array([(patch % 4, patch // 4) for patch in range(16)])
ROWS = CELLS.reshape(4, PATCH, 4, PATCH).swapaxes(1, 2).reshape(16, PATCH, PATCH)


def main(lends: bool, lies: bool, agrees: bool) -> None:
    comm, saved = MPI.COMM_WORLD, Path("checkpoint")
    Path(f"pid-{comm.rank}").write_text(str(os.getpid()))
    step, whole, state = pickle.loads(saved.read_bytes()) if saved.exists() else (0, np.zeros_like(ROWS), None)
    steering = livesteer.attach(comm, resume=state, node=f"c{comm.rank % NODES}")
    fields = {"age": livesteer.Field(writable=False), "load": livesteer.Field(writable=True)}
    grid = steering.mesh("grid", domain=(0, 0, SIDE, SIDE), cells=(SIDE, SIDE), fields=fields)
    arrays: dict[str, np.ndarray] = {}
    for name in fields:
        grid[name] = lambda name=name: arrays[name]

    @grid.command(effects=("poured",))
    def pour(target, field: str, value: float, region: livesteer.Region) -> None:
        """As `add`, by the path of Saltmarsh's refine: a handler with a reaction."""
        y, x = np.divmod(ROWS[mine], SIDE)
        target.edit(field)[region.contains(x + 0.5, y + 0.5)] += value

    steering.react("poured", lambda: None)

    def put(name: str, values: np.ndarray) -> None:
        old, arrays[name] = arrays.get(name), steering.empty(values.shape) if lends else np.empty(values.shape)
        arrays[name][...] = values
        if old is not None and lends:
            steering.release(old)
        elif old is not None:
            old[...] = np.nan

    def deal() -> np.ndarray:
        mine = np.flatnonzero(owners(step, comm.size) == comm.rank)
        grid.set_layout(np.zeros(len(mine), int), LO[mine], LO[mine] + PATCH)
        put("load", whole[mine])
        return mine

    mine, going = deal(), True
    trace = Path(f"trace-{steering.attempt}-{comm.rank}").open("w", buffering=1)  # noqa: SIM115
    while going:
        step += 1
        put("load", arrays["load"])
        if step % MOVE_STEPS == 0:
            collect(comm, whole, mine, arrays["load"])
            mine = deal()
        put("age", CELLS.size * (step - (lies and comm.rank == 1 and step % 50 == 0)) + ROWS[mine])
        time.sleep(STEP_S - time.time() % STEP_S)  # so that all wake together, and none spins for long
        if agrees:
            going = bool(steering.agree(not Path("stop").exists()))
        elif step % MOVE_STEPS == 0:
            going = comm.allreduce(not Path("stop").exists(), MPI.MIN)
        began = time.thread_time()
        steering.apply(step, 0.5 * step, last=not going)
        steering.publish(step, 0.5 * step)
        used_s = time.thread_time() - began
        print(step, steering.index, arrays["load"].sum(), used_s, time.time(), file=trace)
        if step % SAVE_STEPS == 0:
            collect(comm, whole, mine, arrays["load"])
            state = steering.checkpoint()
            if comm.rank == 0:
                saved.with_suffix(".new").write_bytes(pickle.dumps((step, whole, state)))
                saved.with_suffix(".new").replace(saved)
    steering.close()


def collect(comm: MPI.Comm, whole: np.ndarray, mine: np.ndarray, load: np.ndarray) -> None:
    whole[...] = 0
    whole[mine] = load
    comm.Allreduce(MPI.IN_PLACE, whole)


if __name__ == "__main__":
    main(sys.argv[1] == "frames", sys.argv[2] == "True", sys.argv[3] == "True")
