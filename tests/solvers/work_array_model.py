"""A solver at rest, with derived fields whose elementwise function saves allocations by keeping a work array."""

from __future__ import annotations

import itertools
import time

import numpy as np

import livesteer
from livesteer import Field

CELLS = 1024
SPEEDS = {"current": 3.0, "wind": 7.0}
_work: dict[tuple[int, ...], np.ndarray] = {}


def speed(u: np.ndarray, v: np.ndarray) -> np.ndarray:
    if u.shape not in _work:
        _work[u.shape] = np.empty(u.shape)
    squares = np.multiply(u, u, out=_work[u.shape])
    squares += v * v
    return np.sqrt(squares)


def main() -> None:
    fields = {"v": Field("m/s")}
    for name in SPEEDS:
        fields[f"{name}_u"] = Field("m/s")
        fields[name] = Field("m/s", derive="tests.solvers.work_array_model:speed", inputs=(f"{name}_u", "v"))
    steering = livesteer.attach()
    sea = steering.mesh("sea", domain=(0, 0, 1, 1), cells=(CELLS, CELLS), fields=fields)
    sea.set_layout(level=0, lo=(0, 0), hi=(CELLS, CELLS))
    sea["v"] = lambda array=np.zeros((CELLS, CELLS)): array
    for name, value in SPEEDS.items():
        sea[f"{name}_u"] = lambda array=np.full((CELLS, CELLS), value): array
    for step in itertools.count(1):
        time.sleep(0.5)
        steering.apply(step)
        steering.publish(step, float(step))


if __name__ == "__main__":
    main()
