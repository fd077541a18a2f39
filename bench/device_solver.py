"""A solver on a GPU for bench/device.py. Its fields move along by one cell a step, so every answer can be foreseen.

The rest of a step is a stencil on another array, repeated until the step is long enough. It logs each step's own time
and the time that steering took.
"""

from __future__ import annotations

import itertools
import json
import os
import sys
from functools import partial
from importlib import import_module
from time import perf_counter, time
from typing import Any

import numpy as np

import livesteer
from livesteer import Field, Param

MOVING = ("level", "u", "v")


def first_values(side: int) -> dict[str, np.ndarray]:
    random = np.random.default_rng(1)
    return {name: random.random((side, side)) for name in (*MOVING, "inflow")}


class WholeFields:
    """The best that a solver can do if it must bind NumPy arrays: fetch a field once a step, if it is asked for."""

    def __init__(self, library: str, state: dict[str, Any], upload: Any) -> None:
        self.library, self.state, self.upload = library, state, upload
        self.fresh: dict[str, np.ndarray] = {}
        self.edited: set[str] = set()
        if library == "cupy":
            self.pinned = {name: import_module("cupyx").empty_like_pinned(it) for name, it in state.items()}

    def fetch(self, name: str) -> np.ndarray:
        if name not in self.fresh:
            array = self.state[name]
            if self.library == "cupy":
                self.fresh[name] = array.get(out=self.pinned[name])
            else:
                self.fresh[name] = array.to("cpu", copy=True).numpy() if self.library == "torch" else np.array(array)
        return self.fresh[name]

    def end_boundary(self) -> None:
        while self.edited:
            name = self.edited.pop()
            self.state[name] = self.upload(self.fresh[name])
            float(self.state[name][0, 0])
        self.fresh.clear()


def main(library: str, whole: bool, side: int, step_s: float, step_log: str) -> None:
    os.environ.update(JAX_ENABLE_X64="1", XLA_PYTHON_CLIENT_PREALLOCATE="false")
    xp = import_module("jax.numpy" if library == "jax" else library)
    upload = partial(xp.tensor, device=xp.accelerator.current_accelerator(True)) if library == "torch" else xp.array
    state = {name: upload(it) for name, it in first_values(side).items()}
    work, copies = state["level"] + 0, WholeFields(library, state, upload)

    steering = livesteer.attach()
    fields = dict.fromkeys(state, Field(writable=True)) | {"speed": Field(derive="sqrt(u * u + v * v)")}
    water = steering.mesh("water", domain=(0, 0, side, side), cells=(side, side), fields=fields)
    water.set_layout(0, (0, 0), (side, side))
    steering.parameters("breach", inflow=Param(120.0))
    for name in state:
        get = partial(copies.fetch if whole else state.get, name)
        water[name] = (get, partial(state.__setitem__, name)) if library == "jax" and not whole else get
    if whole:
        water.on_edit = lambda name, rows: copies.edited.add(name)

    with open(step_log, "w", buffering=1) as log:
        for step in itertools.count(1):
            began = perf_counter()
            for name in MOVING:
                state[name] = xp.roll(state[name], 1, 1)
            while float(work[0, 0]) and perf_counter() - began < step_s:  # It waits, as for the next dt.
                work = 0.5 * (xp.roll(work, 1, 0) + work)
            computed = perf_counter()
            steering.agree(1.0)
            steering.apply(step, step)
            steering.publish(step, step)
            copies.end_boundary()
            log.write(f"{time()} {computed - began} {perf_counter() - computed}\n")


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
