"""What page size and the number of rotating buffers cost Saltmarsh's stencil.

One bare run changes its memory every few steps, so that all kinds see the same machine. Run it as
`python -m experiments.speed.pages [RANKS [STEPS]]`.
"""

from __future__ import annotations

import mmap
import sys
import time
from collections import deque

import numpy as np

import saltmarsh
from saltmarsh import stencil
from saltmarsh.patches import Memory

BLOCK, SKIPPED, FIELDS, HUGE = 8, 2, 3, 2 << 20


class Rotating(Memory):
    """`buffers` arrays a field take turns. Each starts `stagger` bytes further into a huge page than the last."""

    def __init__(self, huge: bool, buffers: int, stagger: int) -> None:
        self.name = f"{'huge' if huge else 'small'} pages, {buffers} buffers, staggered by {stagger}"
        self._huge, self._resting, self._stagger = huge, (buffers - 2) * FIELDS, stagger
        self._free: deque[np.ndarray] = deque()
        self._made = 0

    def take(self, shape: tuple[int, ...]) -> np.ndarray:
        self._free = deque(array for array in self._free if array.shape == shape)
        while len(self._free) <= self._resting:
            memory = mmap.mmap(-1, 8 * int(np.prod(shape)) + 2 * HUGE, mmap.MAP_PRIVATE)
            memory.madvise(mmap.MADV_HUGEPAGE if self._huge else mmap.MADV_NOHUGEPAGE)
            start = -np.frombuffer(memory, "u1").ctypes.data % HUGE + self._made % 32 * self._stagger
            self._free.append(np.ndarray(shape, np.float64, memory, start))
            self._free[-1][...] = 0
            self._made += 1
        array = self._free[-1 - self._resting]
        del self._free[-1 - self._resting]
        return array

    def give_back(self, array: np.ndarray) -> None:
        if isinstance(array.base, mmap.mmap):
            self._free.append(array)


def main(ranks: int = 16, steps: int = 2000) -> None:
    kinds = [Rotating(huge, buffers, 0) for huge in (True, False) for buffers in (2, 3)]
    kinds += [Rotating(True, 3, 4416), Rotating(False, 3, 4416)]
    spent, advance = np.zeros(steps + 2), stencil.advance
    now = [0]

    def timed(*args: object) -> None:
        started = time.thread_time()
        advance(*args)
        spent[now[0]] += time.thread_time() - started

    def hook(boundary: saltmarsh.Boundary) -> None:
        stencil.advance, step = timed, boundary.step
        now[0] = step
        if step % BLOCK == 0:
            boundary.model.patches.change_memory(kinds[step // BLOCK % len(kinds)])
            boundary.comm.barrier()
        if step == steps:
            boundary.comm.sum(spent)
            cycle = BLOCK * len(kinds)
            table = spent[cycle : steps // cycle * cycle].reshape(-1, len(kinds), BLOCK)[:, :, SKIPPED:].mean(2)
            for kind, column in zip(kinds, table.T, strict=True) if boundary.comm.rank == 0 else ():
                ratios = (column / table[:, 0] - 1) * 100
                error = 2 * ratios.std() / len(ratios) ** 0.5
                print(f"{kind.name}: {column.mean() / ranks * 1e3:.2f} ms, {ratios.mean():+.1f}% ± {error:.1f}")
            sys.stdout.flush()

    options = {"ranks": ranks, "patches": 488 * ranks, "steps": steps, "work": 2.5, "pin": tuple(range(ranks))}
    saltmarsh.launch(saltmarsh.Options(**options, steering=False), hook)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
