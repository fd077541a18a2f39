"""A solver whose ending is set by words among its arguments, and by files in its folder."""

import multiprocessing
import os
import signal
import sys
import time
from pathlib import Path

workers = multiprocessing.Pool(1) if "workers" in sys.argv else None
from mpi4py import MPI  # noqa: E402

import livesteer  # noqa: E402

rank, stop = MPI.COMM_WORLD.rank, []
if "deaf" not in sys.argv:
    signal.signal(signal.SIGTERM, lambda *_: stop.append(Path("asked").touch()))
signal.signal(signal.SIGUSR1, lambda *_: Path(f"warned{rank}").touch())
Path(f"env{rank}").write_text(" ".join(os.environ.get(it, "-") for it in ("OMP_NUM_THREADS", "MKL_NUM_THREADS")))
steering, step = livesteer.attach(MPI.COMM_WORLD), 0
knobs = steering.parameters("knobs", gain=livesteer.Param(0.0))
while steering.agree(not stop) and not (step > 3 and "brief" in sys.argv):
    time.sleep(0.02)
    steering.apply(step := step + 1)
    steering.publish(step, step)
    print("step", step, "." * 400)
    while Path("long-step").exists():
        Path("held").touch()
        time.sleep(0.02)
steering.close()
while Path("busy").exists():
    print("saving", flush=True)
    Path("saving").touch()
    time.sleep(0.02)
if workers:
    assert workers.apply(os.getpid) in [it.pid for it in multiprocessing.active_children()]
if "fail" in sys.argv and rank == 0:
    raise OSError("cannot save")
Path(f"state{rank}").write_text(str(knobs["gain"]))
sys.exit(143 if "143" in sys.argv else 0)
