"""The flood model on one rank: its step, its timestep and what commands can do to it. It knows nothing of steering."""

from __future__ import annotations

import math
from collections.abc import Iterator, Mapping
from typing import Protocol

import numpy as np

from saltmarsh import stencil
from saltmarsh.coast import BREACH_DEFAULTS, BREACH_X, BREACH_Y, Coast
from saltmarsh.comm import Communicator
from saltmarsh.options import Options
from saltmarsh.origin import Origin, Scenario, deal
from saltmarsh.patches import STATIC, Memory
from saltmarsh.quadtree import FINEST, ROOT_SIDE, Grid

FOR_EVER = 2**62
WAVE_SPEED_MIN = 5.0  # bounds dt when everything is dry


class Area(Protocol):
    """A region of the domain, in metres."""

    @property
    def bounds(self) -> tuple[float, ...]: ...

    def contains(self, x: np.ndarray, y: np.ndarray) -> np.ndarray: ...


class Model:
    """The state at the boundary after `step`. `dt` is that of the next step."""

    def __init__(self, options: Options, comm: Communicator, memory: Memory, origin: Origin | None = None) -> None:
        self.options = options
        self.comm = comm
        self.grid = Grid.holding(options.patches, options.patch_size)
        self.coast = Coast(options, self.grid)
        origin = origin or Scenario(options, self.grid, self.coast, comm)
        self.mesh = deal(origin, options, self.grid, self.coast, comm, memory)
        self.patches, self.gauges = self.mesh.patches, self.mesh.gauges
        self.breach: Mapping[str, float] = dict(BREACH_DEFAULTS)
        self.step, self.time, self.dt = 0, 0.0, 0.0
        self.upheaval = (0.0, 0)  # the fraction to move, and at how many more regrids
        self.moved_fraction = 0.0  # what this step's regrid aimed to move
        self._scratch = np.zeros(stencil.SCRATCH)

    def advance(self) -> None:
        """Take one step, and regrid if it is due. Collective."""
        self._run_stencil()
        self.step += 1
        self.time += self.dt
        options = self.options
        if self.step in options.upheaval_at or (options.upheaval_every and self.step % options.upheaval_every == 0):
            self.upheaval = (options.upheaval_fraction, options.upheaval_regrids)
        self.moved_fraction = 0.0
        if self.step % options.regrid_every == 0:
            fraction, regrids = self.upheaval
            self.moved_fraction = fraction if regrids else options.move_fraction
            self.upheaval = (fraction, max(regrids - 1, 0))
            self.mesh.regrid(self.step, options.patches, self.moved_fraction)

    def _run_stencil(self) -> None:
        patches, halo, n = self.patches, self.mesh.halo, self.grid.patch_size
        state, inflow = patches.state, patches.flat("inflow")
        strips = halo.swap_strips(stencil.pack_strips(state, patches.full, n, halo.sent_rows, halo.sent_sides))
        before = {name: array for name, array in patches.fields.items() if name not in STATIC}
        patches.fields.update({name: patches.memory.take(array.shape) for name, array in before.items()})

        stress = self.coast.wind_stress(patches.corner, patches.side, self.step, self.breach["wind"])
        tide = math.nan if self.options.closed else self.coast.tide(self.time, self.breach["tide"])
        width = float(self.breach["width"])
        forcing = (self.dt, tide, (BREACH_X - width / 2, BREACH_Y - width / 2, width, float(self.breach["inflow"])))
        faces = (halo.first_face, halo.faces, strips)
        work = round(self.options.work * len(patches))
        for done in range(0, work, max(len(patches), 1)):
            sweep = (patches.row[: work - done], patches.corner, patches.side, stress)
            stencil.advance(
                state, patches.state, inflow, patches.full, n, sweep, faces, forcing, patches.measured, self._scratch
            )
        if "age" in before:
            stencil.grow_older(before["age"].reshape(-1), patches.flat("age"), n, patches.row)
        for array in before.values():
            patches.memory.give_back(array)

    def stable_dt(self) -> float:
        """The longest step that this rank's water allows, were it next to cells of the finest level."""
        measured = self.patches.measured[self.patches.row]
        wave = np.sqrt(measured[:, stencil.SPEED_SQUARED]) + np.sqrt(stencil.GRAVITY * measured[:, stencil.DEEPEST])
        finest_m = self.grid.root_m / ROOT_SIDE / self.grid.patch_size
        return stencil.COURANT * finest_m / float(wave.max(initial=WAVE_SPEED_MIN))

    def speed_bounds(self) -> np.ndarray:
        """For each row, a number that no speed in it exceeds, however the square root's argument is rounded."""
        return np.sqrt(self.patches.measured[:, stencil.SPEED_SQUARED]) * (1 + 1e-15)

    def least(self, dt: float) -> float:
        """The minimum over all ranks. Collective."""
        value = np.array([dt])
        self.comm.minimum(value)
        return float(value[0])

    def refresh_dt(self, noted: bool = False) -> None:
        """Call after changing the level, the velocity or the bed. Collective.

        `noted` says that `patches.note_change` was told of every change, so no other patch need be read.
        """
        (self.patches.measure_changed if noted else self.patches.measure)()
        self.dt = self.least(self.stable_dt())

    def _cells_in(self, region: Area) -> Iterator[tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]]:
        """Blocks of the patches with a cell's centre in the region: their indices, and each cell's mask, x and y."""
        patches, bounds = self.patches, np.array(region.bounds)
        near = ((patches.corner <= bounds[2:]) & (patches.corner + patches.side[:, None] >= bounds[:2])).all(axis=1)
        for block in patches.blocks(np.flatnonzero(near)):
            x, y = self.grid.centres(patches.key[block], patches.level[block])
            inside = region.contains(x, y)
            hit = inside.any(axis=(1, 2))
            yield block[hit], inside[hit], x[hit], y[hit]

    def _patches_in(self, region: Area) -> np.ndarray:
        return np.concatenate([np.zeros(0, np.int64), *(block for block, *_ in self._cells_in(region))])

    def hold(self, region: Area, hold_steps: int | None) -> int:
        """Ask the next regrid to make the region one level finer, and keep it so. Returns the patches touched here."""
        table, which = self.patches.table, self._patches_in(region)
        table["floor"][which] = np.minimum(table["level"][which] + 1, FINEST)
        until = FOR_EVER if hold_steps is None else self.step + hold_steps
        table["until"][which] = np.maximum(table["until"][which], until)
        return len(which)

    def deepen(self, region: Area, levels: int, hold_steps: int | None) -> None:
        """Carry out a `hold`, and repeat it until the region is `levels` finer. Collective."""
        self.patches.measure()  # an earlier command at this step may have changed the water
        for done in range(levels):
            if done:
                self.hold(region, hold_steps)
            self.mesh.regrid(self.step, self.options.patches, 0.0)

    def refine(self, region: Area, levels: int = 1, hold_steps: int | None = None) -> int:
        """Make the region finer now, until the hold expires or is released. Collective."""
        touched = self.hold(region, hold_steps)
        self.deepen(region, levels, hold_steps)
        self.refresh_dt()
        return touched

    def release(self, region: Area) -> int:
        """Let later regrids coarsen the region again."""
        which = self._patches_in(region)
        self.patches.table["until"][which] = 0
        return len(which)

    def reset(self, region: Area) -> int:
        """Put the level and the velocity back to their initial values. It leaves dt to be refreshed."""
        patches, touched = self.patches, 0
        for block, inside, x, y in self._cells_in(region):
            rows = patches.row[block]
            bed, surface = self.coast.terrain(x, y)
            initial = {"level": np.maximum(surface, patches.fields["bed"][rows] if patches.full else bed)}
            for name in ("level", "u", "v") if patches.full else ("level",):
                array = patches.edit(name, rows)
                array[rows] = np.where(inside, initial.get(name, 0.0), array[rows])
            touched += len(block)
        return touched
