"""A solver whose every value follows from the step and the log. It edits static arrays."""

from __future__ import annotations

import json
import pickle
import signal
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Field

LO = np.array([(16 * (patch % 4), 16 * (patch // 4)) for patch in range(16)])
CELLS = np.arange(4096.0).reshape(4, 16, 4, 16).swapaxes(1, 2).reshape(16, 16, 16)
MOVE_STEPS, SAVE_STEPS, BRIEF_STEPS = 10, 100, 200
FIELDS = {
    "age": Field(writable=False),
    "load": Field(writable=True),
    "bank": Field(static=True, writable=True),
    "mark": Field(static=True, writable=True),
}


def main(folder: Path, memory: str, agree: bool, step_s: float) -> None:
    comm, stops, saved = MPI.COMM_WORLD, [], folder / "checkpoint"
    signal.signal(signal.SIGTERM, lambda *_: stops.append(True))
    step, whole, state = 0, {name: np.zeros_like(CELLS) for name in FIELDS}, None
    if saved.exists():
        step, whole, state = pickle.loads(saved.read_bytes())
    steering = livesteer.attach(comm, resume=state)
    grid = steering.mesh("grid", domain=(0, 0, 64, 64), cells=(64, 64), fields=FIELDS)
    steering.parameters("dial", value=livesteer.Param(0.0))
    arrays: dict[str, np.ndarray] = {}
    for name in FIELDS:
        grid[name] = lambda name=name: arrays[name]

    def renew(name: str, values: np.ndarray) -> None:
        old, in_place = arrays.get(name), memory == "in-place" and not FIELDS[name].static
        arrays[name] = np.empty(values.shape) if memory == "own" else steering.empty(values.shape, in_place=in_place)
        arrays[name][...] = values
        if old is not None and memory != "own":
            steering.release(old)

    def deal() -> np.ndarray:
        mine = np.flatnonzero((np.arange(16) + step // MOVE_STEPS) % comm.size == comm.rank)
        grid.set_layout(np.zeros(len(mine), int), LO[mine], LO[mine] + 16)
        for name in FIELDS:
            renew(name, whole[name][mine])
        return mine

    def collect() -> None:
        for name, values in whole.items():
            values[...] = 0
            values[mine] = arrays[name]
            comm.Allreduce(MPI.IN_PLACE, values)

    mine, going, has_brief = deal(), True, False
    trace = (folder / f"trace-{steering.attempt}-{comm.rank}").open("w", buffering=1)
    steps = (folder / "steps").open("a", buffering=1)
    while going:
        time.sleep(0.7 * step_s)
        step += 1
        load = arrays["load"].copy()
        if memory == "in-place":
            steering.writing()
        if memory != "lent":
            arrays["age"][...] = arrays["load"][...] = np.nan
        time.sleep(0.3 * step_s)
        for name, values in (("age", 4096 * step + CELLS[mine]), ("load", load)):
            if memory == "lent":
                renew(name, values)
            else:
                arrays[name][...] = values
        if step % MOVE_STEPS == 0:
            collect()
            mine = deal()
        if len(rows := np.flatnonzero(mine == step % 16)):
            grid.edit("mark", rows)[rows] = step
        if has_brief != (has_brief := step % BRIEF_STEPS < BRIEF_STEPS - 30):
            if has_brief:
                steering.parameters("brief", **{f"born{step // BRIEF_STEPS}": livesteer.Param(1.0)})
            else:
                steering.delete("brief")
        if agree:
            going = bool(steering.agree(not stops))
        elif step % MOVE_STEPS == 0:
            going = comm.allreduce(not stops, MPI.MIN)
        steering.apply(step, 0.5 * step, last=not going)
        print(step, steering.index, file=trace)
        steering.publish(step, 0.5 * step)
        if comm.rank == 0:
            print(step, time.time(), 0, 0, 0, file=steps)
        if step % SAVE_STEPS == 0:
            collect()
            state = steering.checkpoint()
            if comm.rank == 0:
                saved.with_suffix(".new").write_bytes(pickle.dumps((step, whole, state)))
                saved.with_suffix(".new").replace(saved)
    steering.close()
    if comm.rank == 0:
        print(json.dumps({"steps": step, "checksum": "none"}))


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], sys.argv[3] == "True", float(sys.argv[4]))
