"""An mpi4py solver with a grid that splits and moves, and triangles that are refined. Each rank traces each step."""

from __future__ import annotations

import faulthandler
import os
import pickle
import random
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer
from experiments.final_check import world
from experiments.final_check.world import PATCH, SIDE, SQUARE

comm = MPI.COMM_WORLD
DOMAIN, POISON, FIXED = (0, 0, SIDE, SIDE), 1e15, livesteer.Field(writable=False)


def summed(whole: np.ndarray) -> np.ndarray:
    """The ranks sleep while they wait for each other, since they share cores."""
    request = comm.Iallreduce(MPI.IN_PLACE, whole)
    while not request.Test():
        time.sleep(0.001)
    return whole


class Grid:
    def __init__(self, steering, lends: bool) -> None:
        self.steering, self.lends, self.arrays = steering, lends, {}
        fields = {
            "age": FIXED,
            "wave": FIXED,
            "load": livesteer.Field(writable=True),
            "plan": livesteer.Field(writable=True),
        }
        self.mesh = steering.mesh("grid", domain=DOMAIN, cells=(SIDE, SIDE), levels=2, fields=fields)
        for name in fields:
            self.mesh[name] = lambda name=name: self.arrays[name]

        @self.mesh.command
        def mix(target, field: str, value: float, region: livesteer.Region) -> None:
            """No two of these commute, and none can be repeated unseen."""
            inside, array = region.contains(self.cells % SIDE + 0.5, self.cells // SIDE + 0.5), target.edit(field)
            array[inside] = (3 * array[inside] + value) % world.PRIME

    def deal(self, step: int, wholes: dict[str, np.ndarray]) -> None:
        levels, mine = world.patch_levels(step), np.argwhere(world.patch_owners(step, comm.size) == comm.rank)
        rows = [(n - 1, x * n + i, y * n + j) for y, x in mine for n in [levels[y, x] + 1] for i, j in np.ndindex(n, n)]
        table = np.array(rows, int).reshape(-1, 3)
        level, lo = table[:, 0], PATCH * table[:, 1:]
        x, y = ((lo[:, axis, None] + np.arange(PATCH)) >> level[:, None] for axis in (0, 1))
        self.cells = SIDE * y[:, :, None] + x[:, None, :]
        self.mesh.set_layout(level, lo, lo + PATCH)
        for name, whole in wholes.items():
            self.put(name, whole.take(self.cells))

    def put(self, name: str, values: np.ndarray) -> None:
        old, self.arrays[name] = self.arrays.get(name), (self.steering if self.lends else np).empty(values.shape)
        self.arrays[name][...] = values
        if old is not None and self.lends:
            self.steering.release(old)
        elif old is not None:
            old[...] = POISON

    def own(self, name: str) -> np.ndarray:
        (whole := np.zeros((SIDE, SIDE))).put(self.cells, self.arrays[name])
        return whole

    def collect(self) -> dict[str, np.ndarray]:
        return {name: summed(self.own(name)) for name in ("load", "plan")}

    def advance(self, step: int) -> None:
        for name, values in (self.arrays | {"age": None, "wave": None}).items():
            if values is None:
                values = (world.age("grid", step) if name == "age" else world.wave(step)).take(self.cells)
            self.put(name, values)


class Bay:
    """A rank has the row above each of its own as ghosts, which hold poison."""

    CORNERS = SQUARE * np.array([(x, y) for y, x in np.ndindex(17, 17)], float)
    VERTICES = np.concatenate([CORNERS, SQUARE * (np.array([(x, y) for y, x in np.ndindex(16, 16)]) + 0.5)])

    def __init__(self, steering) -> None:
        self.mesh = steering.unstructured(
            "bay", domain=DOMAIN, fields={"age": FIXED, "load": livesteer.Field(writable=True)}
        )
        self.mesh["age"], self.mesh["load"] = lambda: self.age, lambda: self.load
        self.shape = None

    def own(self) -> np.ndarray:
        (whole := np.zeros((16, 16))).put(self.squares[~self.ghost], self.load[~self.ghost])
        return whole

    def advance(self, step: int, whole: np.ndarray) -> None:
        mine, cuts = world.row_owners(step, comm.size) == comm.rank, world.row_cuts(step)
        rows = [(y, cuts[y], not mine[y]) for y in range(16) if mine[y] or (y and mine[y - 1])]
        if (shape := (rows, comm.rank == 1 and world.forgets_ghosts(step))) != self.shape:
            self.shape = shape
            self.declare(*shape)
        self.age, self.load = (
            np.where(self.ghost, POISON, it.take(self.squares)) for it in (world.age("bay", step), whole)
        )

    def declare(self, rows: list[tuple[int, int, bool]], forgets: bool) -> None:
        found = []
        for y, cuts, is_ghost in rows:
            for x in range(16):
                a, middle = 17 * y + x, 17 * 17 + 16 * y + x
                b, c, d = a + 1, a + 18, a + 17
                fan = [(a, b, middle), (b, c, middle), (c, d, middle), (d, a, middle)]
                cells = {1: [(a, b, c, d)], 2: [(a, b, c), (a, c, d)], 4: fan}[cuts]
                found += [(cell, 16 * y + x, is_ghost) for cell in cells]
        cells, squares, ghost = zip(*found, strict=True)
        self.squares, self.ghost = np.array(squares), np.array(ghost)
        corners, sizes = [corner for cell in cells for corner in cell], list(map(len, cells))
        self.mesh.set_topology(self.VERTICES, corners, sizes=sizes, ghost=self.ghost & (not forgets))


def main(style: str, home: Path) -> None:
    saved, drifts = home / "checkpoint", style == "drifting"
    first = 0, {name: np.zeros((SIDE, SIDE)) for name in ("load", "plan")}, np.zeros((16, 16)), None
    step, wholes, squares, state = pickle.loads(saved.read_bytes()) if saved.exists() else first
    steering = livesteer.attach(comm, resume=state)
    grid, bay = Grid(steering, style == "lending"), Bay(steering)
    dial = steering.parameters("dial", rate=livesteer.Param(0.0))
    grid.deal(step, wholes)
    bay.advance(step, squares)
    Path(f"pid-{comm.rank}").write_text(str(os.getpid()))
    trace, going = (home / f"trace-{steering.attempt}-{comm.rank}-{comm.size}").open("w", buffering=1), True
    while going:
        faulthandler.dump_traceback_later(25)  # It shows where a rank hangs.
        step, squares = step + 1, bay.own()
        if step % world.MOVE_STEPS == 0:
            grid.deal(step, grid.collect())
            summed(squares)
            going = not summed(np.array([float((home / "stop").exists())]))[0]
        grid.advance(step)
        bay.advance(step, squares)
        if drifts:
            is_slow = comm.rank == step // world.MOVE_STEPS % comm.size
            time.sleep(world.STEP_S * (1 if is_slow else random.uniform(0.3, 1)))
        else:
            time.sleep(world.STEP_S - time.time() % world.STEP_S)
            steering.agree(1.0)
        steering.apply(step, world.DT * step, last=not going)
        sums = grid.own("load").sum(), grid.own("plan").sum(), bay.own().sum()
        trace.write(" ".join(map(str, (step, steering.index, *sums, dial["rate"], time.time()))) + "\n")
        steering.publish(step, world.DT * step)
        if step % world.SAVE_STEPS == 0:
            fields = grid.collect(), summed(bay.own())
            if comm.rank % 2 == 0 or not (home / "lone").exists():
                state = steering.checkpoint()
            summed(np.zeros(1))  # A checkpoint counts once every rank has done its part.
            if comm.rank == 0:
                saved.with_suffix(".new").write_bytes(pickle.dumps((step, *fields, state)))
                saved.with_suffix(".new").replace(saved)
    steering.close()


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
