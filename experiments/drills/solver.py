"""An MPI solver whose state is the list of the commands that it has applied. Files beside it tell it what to do."""

import json
import os
import signal
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer

comm, saved_at, told = MPI.COMM_WORLD, Path("saved.json"), []
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
saved = json.loads(saved_at.read_text()) if saved_at.exists() else None
steering = livesteer.attach(comm, resume=saved and bytes.fromhex(saved["steering"]))
notes, step = (saved["notes"], saved["step"]) if saved else ([], 0)
age, count = np.zeros((1, 4, 4)), np.full((1, 4, 4), float(len(notes)))
book = steering.mesh("book", domain=(0, 0, comm.size, 1), cells=(4 * comm.size, 4), fields={"age": "", "count": ""})
book.set_layout([0], [(4 * comm.rank, 0)], [(4 * comm.rank + 4, 4)])
book["age"], book["count"] = lambda: age, lambda: count


@book.command
def note(target, who: str, number: int, load: np.ndarray | None = None) -> int:
    notes.append([who, number, step, None if load is None else float(load.sum())])
    target.edit("count")[...] += 1
    return 1


def save() -> None:
    state = {"notes": notes, "step": step, "steering": steering.checkpoint().hex()}
    assert len(set(comm.allgather(json.dumps(notes)))) == 1
    if not comm.rank:
        (draft := Path(f"saved.{os.getpid()}")).write_text(json.dumps(state))
        draft.rename(saved_at)


last = False
while not last:
    time.sleep(0.04)
    step += 1
    age[...] = step
    last = comm.allreduce(bool(told) or Path("stop").exists(), MPI.LOR)
    steering.apply(step, float(step), last=last)
    steering.publish(step, float(step))
    if step % 50 == 0 and not comm.bcast(Path("unsaved").exists()):
        save()
steering.close()
save()
