"""What a kept frame costs a rank and its agent, with cold caches: `python -m experiments.speed.frames`.

The ranks are Saltmarsh's in outline: three moving fields and two static ones of 488 patches, bounds, five gauge columns
and parameters. The ballot is left out. "Cold" passes over 96 MB before each timed call, as a stencil would. The script
also runs against release 0.1.0, which has no reading in place.
"""

from __future__ import annotations

import inspect
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from livesteer import Field, Param
from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.frames.writer import FrameWriter
from livesteer.model.params import typed
from livesteer.model.spec import ObjectSpec
from livesteer.rank.objects.objects import Mesh, Parameters, Points
from livesteer.rank.publishing.publisher import Publisher

PATCHES, SIDE, STEPS = 488, 128, 160
MOVING, STATIC, GAUGES = ("level", "u", "v"), ("bed", "inflow"), "abcde"
RELEASED = "thrifty" in inspect.signature(Publisher.publish).parameters
FIELDS = dict.fromkeys(MOVING, Field()) | dict.fromkeys(STATIC, Field(static=True))
_sweep = np.ones(12_000_000)


class Rank:
    def __init__(self, folder: Path, rank: int, size: int, memory: str, cells: int) -> None:
        self.writer = FrameWriter(folder, 1, rank, size)
        self.writer.appear(0, 0)
        self.publisher = publisher = Publisher(self.writer)
        self.release = self.writer.pool.give_back if RELEASED else publisher.release
        self.memory, self.shape, self.dtype = memory, (PATCHES, cells, cells), np.dtype(float)
        spec = ObjectSpec("water", "mesh", domain=(0, 0, 1, 1), cells=(SIDE * cells,) * 2, fields=FIELDS)
        self.water, self.bounds = Mesh(spec, rank, publisher), np.zeros(PATCHES)
        self.lo = np.stack(np.divmod(rank * PATCHES + np.arange(PATCHES), SIDE), 1) * cells
        self.level, self.hi, self.rows = np.zeros(PATCHES, int), self.lo + cells, np.arange(PATCHES)
        self.water.set_layout(self.level, self.lo, self.hi)
        self.arrays = {name: self._array() for name in FIELDS}
        for name, array in self.arrays.items():
            self.water[name] = lambda array=array: array
        spec = ObjectSpec("gauges", "points", domain=(0, 0, 1, 1), fields=dict.fromkeys(GAUGES, Field()))
        gauges, self.columns = Points(spec, rank, publisher), {name: np.zeros(4) for name in GAUGES}
        gauges.set_rows(4 * rank + np.arange(4), np.full((4, 2), 0.5))
        for name, column in self.columns.items():
            gauges[name] = lambda column=column: column
        breach = Parameters(ObjectSpec("breach", "parameters", params={"inflow": typed(Param(1.0))}), rank, publisher)
        self.objects = [self.water, gauges, breach]

    def _array(self) -> np.ndarray:
        if self.memory == "own":
            return np.ones(self.shape)
        array = self.publisher.empty(self.shape, self.dtype, *[True] * (self.memory == "in place"))
        array[...] = 1
        return array

    def swap(self) -> None:
        if self.memory == "in place":
            self.publisher.writing([self.arrays[name] for name in MOVING])
        elif self.memory == "lent":
            old = [self.arrays[name] for name in MOVING]
            for name in MOVING:
                self.arrays[name] = self.publisher.empty(self.shape, self.dtype)
            for array in old:
                self.release(array)

    def publish(self, serial: int) -> None:
        if not serial % 4:
            self.rows = self.rows[::-1]
            self.water.set_layout(self.level, self.lo, self.hi, self.rows)
        for name in MOVING:
            self.water[name] = lambda array=self.arrays[name]: array
        self.water.set_bounds("level", high=self.bounds)
        self.writer.ints[control.PROVED] = serial - 1
        self.publisher.publish(serial, serial, 0.0, 0, self.objects, False)
        self.publisher.bindings.end_bounds()


def cold_us(call: Callable[..., Any], *arguments: Any) -> float:
    _sweep.sum()
    started = time.perf_counter()
    call(*arguments)
    return (time.perf_counter() - started) * 1e6


def time_rank(folder: Path, memory: str, times: dict[str, list[float]]) -> None:
    rank = Rank(folder, 0, 1, memory, 32)
    for serial in range(1, STEPS):
        swap_us = cold_us(rank.swap)
        times[f"rank, {memory}: before the step"].append(swap_us)
        times[f"rank, {memory}: frame{' and new layout' * (not serial % 4)}"].append(cold_us(rank.publish, serial))


def time_agent(folder: Path, size: int, times: dict[str, list[float]]) -> None:
    ranks, frames = [Rank(folder, rank, size, "lent", 4) for rank in range(size)], NodeFrames(folder)

    frames.scan()

    def report(serial: int) -> None:
        frames.summary(frames.frame(1, serial))

    def find(serial: int) -> None:
        frame = frames.frame(1, serial)
        for part in frame.pieces("water#0").parts:
            part.fields["u"], part.fields["v"]
        frame.intact()

    for serial in range(1, STEPS):
        for rank in ranks:
            rank.swap()
            rank.publish(serial)
        times[f"agent, {size} ranks: report{' of new layouts' * (not serial % 4)}"].append(cold_us(report, serial))
        times[f"agent, {size} ranks: first use of two fields"].append(cold_us(find, serial))


if __name__ == "__main__":
    spent: dict[str, list[float]] = defaultdict(list)
    cases = [(time_rank, it) for it in ("lent", "own", "in place")[: 3 - RELEASED]]
    for measure, case in [*cases, (time_agent, 4), (time_agent, 32)]:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
            measure(Path(scratch, "node"), case, spent)
    for what, all_us in spent.items():
        print(f"{what:48} median {np.median(all_us[5:]):6.0f} us")
