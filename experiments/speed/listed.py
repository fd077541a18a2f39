"""What it takes to get at one field of 488 patches at a boundary, with cold caches, by how the solver holds it.

python -m experiments.speed.listed
"""

from functools import partial

import numpy as np

import livesteer
from experiments.speed.scans import cold_us
from livesteer.embed.arrays import POINTER, ROW, Arrays
from livesteer.embed.memory import Allocations

COUNT = 488
mesh = livesteer.attach().mesh("it", domain=(0, 0, 1, 1), cells=(32 * COUNT, 32), fields={"u": "m"})
lo = np.array([(32 * at, 0) for at in range(COUNT)])
regrid = partial(mesh.set_layout, np.zeros(COUNT, int), lo, lo + 32)
stack, patches = np.zeros((COUNT, 32, 32)), [np.zeros((32, 32)) for _ in range(COUNT)]


def report(name, reset=tuple):
    regrid()
    steady_us = cold_us(lambda: mesh.array("u"))
    print(f"{name:12}{steady_us:5} us; with a new layout {cold_us(lambda: (regrid(), reset(), mesh.array('u')))}")


mesh["u"] = lambda: stack
report("a stack")
mesh["u"] = lambda: patches
report("a list")
rows = np.zeros(COUNT, ROW)
rows["form"], rows["patch"], rows["address"] = POINTER, range(COUNT), [it.ctypes.data for it in patches]
arrays = Arrays(mesh, Allocations())
arrays.set_binder(lambda *_: rows.tobytes())
report("C pointers", arrays.reset)
