"""Whether a GPU that has registered a lent array sees an `applied` write, and a write after `close`. It needs CuPy.

    python -m experiments.registered_gpu

The solver registers its bed with `cudaHostRegister`, and reads it with a kernel and with a copy. As a control, it ends
by mapping other pages behind the array, as an edit used to, and then the GPU should go on with the old values.
"""

import ctypes
import mmap
import subprocess
import sys
import tempfile
import time

import numpy as np

import livesteer

SIDE = 1024
_MAPPED, _MAP_FIXED = 2, 0x10


def solve() -> None:
    import cupy

    steering, runtime = livesteer.attach(), cupy.cuda.runtime
    bed = steering.empty((SIDE, SIDE))
    bed[...] = 1
    runtime.hostRegister(bed.ctypes.data, bed.nbytes, _MAPPED)
    address = runtime.pointerGetAttributes(bed.ctypes.data).devicePointer
    memory = cupy.cuda.MemoryPointer(cupy.cuda.UnownedMemory(address, bed.nbytes, bed, 0), 0)
    on_gpu = cupy.ndarray(bed.shape, bed.dtype, memory)

    def show(when: str) -> None:
        copied = cupy.empty(bed.shape)
        runtime.memcpy(copied.data.ptr, bed.ctypes.data, bed.nbytes, runtime.memcpyHostToDevice)
        print(f"{when}: solver {bed.mean()}, kernel {on_gpu.mean()}, copy {copied.mean()}", flush=True)

    fields = {"bed": livesteer.Field("m", static=True, effects=("halo",))}
    land = steering.mesh("land", domain=(0, 0, SIDE, SIDE), cells=(SIDE, SIDE), fields=fields)
    land.set_layout(0, (0, 0), (SIDE, SIDE))
    land["bed"] = lambda: bed
    show("registered")
    for step in range(1, 2000):
        time.sleep(0.05)
        steering.agree(1.0)
        is_last = bool(bed[0, 0] == 7)
        if "halo" in steering.apply(step, float(step), last=is_last):
            show("after a command")
        steering.publish(step, float(step))
        if is_last:
            break
    steering.close()
    bed[...] = 9
    show("after close and a write by the solver")
    on_gpu[...] = 11
    runtime.deviceSynchronize()
    show("after a write by the GPU")
    flags, size = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED, ctypes.c_size_t(bed.nbytes)
    ctypes.CDLL(None).mmap(ctypes.c_void_p(bed.ctypes.data), size, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0)
    bed[...] = 13
    show("control, after a remapping")
    runtime.hostUnregister(bed.ctypes.data)


def steer(folder: str) -> None:
    for _ in range(300):
        try:
            land = (run := livesteer.connect(folder))["land"]
            break
        except Exception:
            time.sleep(0.2)
    for value in (5, 7):
        status = land.set("bed", value).wait(60).status
        print(f"set to {value}: {status}, and a gather has {np.mean(land.gather('bed').value)}", flush=True)
    time.sleep(5)
    print(f"the run is {run.status().state}, and a gather has {np.mean(land.gather('bed').value)}", flush=True)


if __name__ == "__main__":
    if sys.argv[1:] == ["solve"]:
        sys.exit(solve())
    with tempfile.TemporaryDirectory() as folder:
        solver = [sys.executable, "-m", "experiments.registered_gpu", "solve"]
        job = subprocess.Popen([sys.executable, "-m", "livesteer", "run", "--stay", "-d", folder, "--", *solver])
        try:
            steer(folder)
        finally:
            job.terminate()
            job.wait()
