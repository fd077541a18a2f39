"""Abacus itself. It runs under MPI until a rank gets SIGTERM.

Each rank writes down which commands it had applied at each step, as evidence that owes nothing to the log. Arrays hold
NaN whenever nobody may read them: while they are written in place, and at boundaries at which `looking` is false.
"""

from __future__ import annotations

import json
import pickle
import signal
import time
from pathlib import Path
from random import Random
from typing import Any, TextIO

import click
import numpy as np
from mpi4py import MPI

import livesteer
from faults.abacus import shapes
from faults.abacus.shapes import MESHES, NAMES, SIDE

STEP_S = 0.012
CHECKPOINT_STEPS = 100
GHOST_VALUE = 1e30
FIELDS = {"age": livesteer.Field(writable=False), "load": livesteer.Field("1", low=0.0)}


class Abacus:
    def __init__(self, comm: Any, steering: livesteer.Steering, memory: str, step: int, loads: dict) -> None:
        self.step, self.loads = step, loads  # which are right for this rank's own cells
        self._comm, self._steering, self._memory = comm, steering, memory
        self._objects: dict[str, Any] = {}
        self._bound: dict[str, np.ndarray] = {}  # the numbers of the cells that are in the arrays
        self._bound_at = -1  # the step that they are of
        self._arrays: dict[tuple[str, str], np.ndarray] = {}
        self._dial = steering.parameters("dial", value=livesteer.Param(0.0))
        for name in NAMES:
            if name != "brief" or shapes.incarnation(step) is not None:
                self._declare(name)

    def advance(self, step_s: float, pause_s: float) -> None:
        """Agents may read for the first part of a step."""
        time.sleep(pause_s)
        if self._memory == "in-place":
            self._steering.writing()
        if self._memory != "lent":
            for array in self._arrays.values():
                array[...] = np.nan
        time.sleep(step_s - pause_s)
        if (self.step + 1) % shapes.MOVE_STEPS == 0:
            self.share_loads()
        before, self.step = shapes.incarnation(self.step), self.step + 1
        if (now := shapes.incarnation(self.step)) != before:
            if before is not None:
                self._steering.delete("brief")
                del self._objects["brief"]
            self.loads["brief"][:] = 0
            if now is not None:
                self._declare("brief")

    def share_loads(self) -> None:
        for name, load in self.loads.items():
            load[shapes.owners(name, self.step, self._comm.size) != self._comm.rank] = 0
            self._comm.Allreduce(MPI.IN_PLACE, load)

    def end_step(self, stops: bool, last: bool, trace: TextIO) -> bool:
        """In one call. True if any rank `stops`. It raises if the minima are not those of the state that was shown."""

        def propose() -> np.ndarray:
            values = np.full(self._comm.size + 1, np.inf)
            own = self.loads["plate"][shapes.owners("plate", self.step, self._comm.size) == self._comm.rank]
            values[self._comm.rank] = (self._arrays["plate", "load"] if self._bound_at == self.step else own).sum()
            values[-1] = -stops
            return values

        least, _ = self._steering.end_step(self.step, self.step * shapes.STEP_TIME, propose, last=last and stops)
        print(self.step, self._steering.index, file=trace)  # Clients see the step, even if what follows hangs.
        self._comm.Allreduce(MPI.IN_PLACE, right := propose(), MPI.MIN)
        if not np.array_equal(least, right):
            raise AssertionError(f"step {self.step} has ended with {least}, and its state gives {right}")
        return bool(least[-1])

    def bind(self) -> None:
        self._bound_at = self.step
        rank, size = self._comm.rank, self._comm.size
        for name, target in self._objects.items():
            owner = shapes.owners(name, self.step, size)
            numbers, ghost = np.flatnonzero(owner == rank), np.False_
            if name in MESHES:
                numbers = numbers.reshape(-1, SIDE, SIDE)
                level, lo = (column[numbers[:, 0, 0] // SIDE**2] for column in shapes.patches(name, self.step))
                target.set_layout(level, lo, lo + SIDE)
            else:
                numbers = np.flatnonzero((owner == rank) | (owner == (rank + 1) % size))
                ghost, (x, y, _) = owner[numbers] != rank, shapes.cells(name, self.step)
                target.set_rows(numbers, np.column_stack([x, y])[numbers], ghost)
            for field, values in (("age", shapes.age(self.step, numbers)), ("load", self.loads[name][numbers])):
                self._fill(name, field, np.where(ghost, GHOST_VALUE, values))
            self._bound[name] = numbers

    def read_back(self) -> None:
        for name, target in self._objects.items() if self._bound_at == self.step else ():
            self.loads[name][self._bound[name]] = target["load"]

    def summary(self) -> dict[str, Any]:
        return {name: load.tolist() for name, load in self.loads.items()} | {"dial": [self._dial["value"]]}

    def _fill(self, name: str, field: str, values: np.ndarray) -> None:
        array = old = self._arrays.get((name, field))
        if self._memory == "own":
            array = np.empty(values.shape)
        elif old is None or old.shape != values.shape or self._memory == "lent":
            array = self._steering.empty(values.shape, in_place=self._memory == "in-place")
            if old is not None:
                self._steering.release(old)
        array[...] = values
        self._arrays[name, field] = array

    def _declare(self, name: str) -> None:
        steering, comm = self._steering, self._comm
        if name in MESHES:
            size, levels = MESHES[name]
            cells = (shapes.WIDTH // size, shapes.HEIGHT // size)
            target = steering.mesh(
                name, domain=shapes.DOMAIN, cells=cells, fields=FIELDS, levels=levels, nested=levels > 1
            )
        elif name != "lone" or comm.rank == comm.size - 1:
            target = steering.points(name, domain=shapes.DOMAIN, fields=FIELDS, ids=True)
        else:
            return
        self._objects[name] = target
        for field in ("age", "load"):
            target[field] = lambda field=field: self._arrays[name, field]
        if name != "plate":
            return

        def check(target: Any, value: float, region: livesteer.Region) -> None:
            if value % shapes.REJECTED_EVERY == 0 and value % comm.size == comm.rank:
                raise ValueError("one rank objects")

        @target.command(check=check, cost_s=0.01)
        def fold(target: Any, value: float, region: livesteer.Region) -> int:
            """The result depends on the order of the commands, and on how often each has run."""
            chosen, load = shapes.inside(name, self.step, region.bounds)[self._bound[name]], target.edit("load")
            load[chosen] = (3 * load[chosen] + value) % shapes.PRIME
            if value % shapes.FAILED_EVERY == 0 and value % comm.size == comm.rank:
                raise ArithmeticError("one rank raises when it has finished")
            return int(chosen.any((1, 2)).sum())


def _save(abacus: Abacus, steering: livesteer.Steering, path: Path) -> None:
    abacus.share_loads()
    if MPI.COMM_WORLD.rank == 0:
        path.with_suffix(".new").write_bytes(pickle.dumps((abacus.step, abacus.loads, steering.checkpoint())))
        path.with_suffix(".new").replace(path)


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--memory", type=click.Choice(["own", "in-place", "lent"]), default="own")
@click.option("--agree/--no-agree", default=True, help="Whether the ballot rides in a reduction of the solver's.")
@click.option("--one-call", is_flag=True, help="End each step with `end_step`, in place of the three calls.")
@click.option("--step-s", default=STEP_S)
@click.option("--stride", default=1, help="The steps from one boundary to the next.")
@click.option("--last/--no-last", default=True, help="Whether `apply` is told of the last step.")
def main(
    folder: Path,
    memory: str,
    agree: bool,
    one_call: bool,
    step_s: float,
    stride: int,
    last: bool,
) -> None:
    comm, stops, checkpoint = MPI.COMM_WORLD, [], folder / "checkpoint"
    signal.signal(signal.SIGTERM, lambda *_: stops.append(True))
    step, loads, state = 0, {name: np.zeros(len(shapes.cells(name, 0).x)) for name in NAMES}, None
    if checkpoint.exists():
        step, loads, state = pickle.loads(checkpoint.read_bytes())
    steering = livesteer.attach(comm, resume=state)
    abacus, random, going = Abacus(comm, steering, memory, step, loads), Random(comm.rank), True
    trace = (folder / f"trace-{steering.attempt}-{comm.rank}").open("w", buffering=1)
    steps = (folder / "steps").open("a", buffering=1)
    if one_call:
        steering.on_access(abacus.bind)
    while going:
        for _ in range(stride):
            abacus.advance(step_s / stride, random.uniform(0, step_s / stride))
        step = abacus.step
        if one_call:
            going = not abacus.end_step(bool(stops), last, trace)
        else:
            if agree:
                going = bool(steering.agree(not stops))
            elif step % shapes.MOVE_STEPS == 0:
                going = comm.allreduce(not stops, MPI.MIN)
            if not going or steering.looking:
                abacus.bind()
            steering.apply(step, step * shapes.STEP_TIME, last=last and not going)
            print(step, steering.index, file=trace)
            steering.publish(step, step * shapes.STEP_TIME)
        abacus.read_back()
        if comm.rank == 0:
            print(step, time.time(), 0, 0, 0, file=steps)
        if step % CHECKPOINT_STEPS == 0 and going:
            _save(abacus, steering, checkpoint)
    _save(abacus, steering, folder / "before-closing")
    steering.close()
    print(step, steering.index, file=trace)
    abacus.read_back()
    _save(abacus, steering, checkpoint)
    if comm.rank == 0:
        print(json.dumps({"steps": step, "checksum": json.dumps(abacus.summary())}))


if __name__ == "__main__":
    main()
