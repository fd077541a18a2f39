"""The flood model on one rank: its step, its timestep and what commands can do to it. It knows nothing of steering."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Iterator, Mapping
from typing import Protocol

import numpy as np

from saltmarsh import stencil
from saltmarsh.coast import BREACH_DEFAULTS, BREACH_X, BREACH_Y, Coast
from saltmarsh.comm import Communicator
from saltmarsh.options import Options
from saltmarsh.origin import Origin, Scenario, deal
from saltmarsh.patches import STATIC, Memory
from saltmarsh.quadtree import FINEST, ROOT_SIDE, Grid, span
from saltmarsh.turns import Timetable

FOR_EVER = 2**62
UPDATING_SHARE = 0.25  # of a step's work that follows the first write, when the state is updated in place
WAVE_SPEED_MIN = 5.0  # bounds dt when everything is dry


class Area(Protocol):
    """A region of the domain, in metres."""

    @property
    def bounds(self) -> tuple[float, ...]: ...

    def contains(self, x: np.ndarray, y: np.ndarray) -> np.ndarray: ...


Box = tuple[float, ...]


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
        self.holds: dict[Box, int] = {}  # the bounds of each refined region, and the step up to which it is held
        self.moved_fraction = 0.0  # what this step's regrid aimed to move
        self.sweeping_s = 0.0  # the CPU time of this step's stencil
        self.timetable = Timetable(options.turn or 0.0)
        self._scratch = np.zeros(stencil.SCRATCH)
        self._work_arrays = Memory()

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
        strips = halo.swap_strips(stencil.pack_strips(patches.state, patches.full, n, halo.sent_rows, halo.sent_sides))
        stress = self.coast.wind_stress(patches.corner, patches.side, self.step, self.breach["wind"])
        tide = math.nan if self.options.closed else self.coast.tide(self.time, self.breach["tide"])
        width = float(self.breach["width"])
        forcing = (self.dt, tide, (BREACH_X - width / 2, BREACH_Y - width / 2, width, float(self.breach["inflow"])))
        memory = self._work_arrays if self.options.in_place else patches.memory
        after = {name: memory.take(array.shape) for name, array in patches.fields.items() if name not in STATIC}

        def sweep(count: int, measured: np.ndarray) -> None:
            given = (patches.state, patches.state_in(after), patches.flat("inflow"), patches.full, n)
            faces = (halo.first_face, halo.faces, strips)
            self.sweeping_s -= time.thread_time()
            for done in range(0, count, max(len(patches), 1)):
                some = (patches.row[: count - done], patches.corner, patches.side, stress)
                stencil.advance(*given, some, faces, forcing, measured, self._scratch)
            self.sweeping_s += time.thread_time()

        self.sweeping_s = 0.0
        work = round(self.options.work * len(patches))
        late = min(round(work * UPDATING_SHARE), work - len(patches)) if self.options.in_place else 0
        sweep(work - late, patches.measured)
        if "age" in after:
            stencil.grow_older(patches.flat("age"), after["age"].reshape(-1), n, patches.row)
        if self.options.in_place:
            for name, array in after.items():
                np.copyto(patches.edit(name, None), array)
            sweep(late, np.empty_like(patches.measured))  # only for the time that it takes
        else:
            for name in after:
                patches.fields[name], after[name] = after[name], patches.fields[name]
        for array in after.values():
            memory.give_back(array)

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

    def end_step(self, propose: Callable[[], float], last: bool) -> tuple[float, bool]:
        """With no steering: the least that any rank proposes, and whether any has made this the last step."""
        self.gauges.record(self.step)
        self.comm.minimum(votes := np.array([propose(), -float(last)]))
        return float(votes[0]), bool(votes[1])

    def refresh_dt(self, noted: bool = False) -> None:
        """Call after changing the level, the velocity or the bed. Collective.

        `noted` says that `patches.note_change` was told of every change, so no other patch need be read.
        """
        (self.patches.measure_changed if noted else self.patches.measure)()
        self.dt = self.least(self.stable_dt())

    def _near(self, region: Area) -> np.ndarray:
        (x, y), side, (x0, y0, x1, y1) = self.patches.corner.T, self.patches.side, region.bounds
        return ((x <= x1) & (y <= y1) & (x + side >= x0) & (y + side >= y0)).nonzero()[0]

    def _cells_in(self, region: Area, among: np.ndarray) -> Iterator[tuple[np.ndarray, ...]]:
        """Blocks of the patches with a cell's centre in the region: their indices, cells' mask, and `Grid.axes`."""
        patches = self.patches
        for block in patches.blocks(among):
            x, y = self.grid.axes(patches.key[block], patches.level[block])
            inside = region.contains(x[:, None, :], y[:, :, None])
            hit = inside.any(axis=(1, 2))
            yield block[hit], inside[hit], x[hit], y[hit]

    def patches_in(self, region: Area) -> np.ndarray:
        """One cell settles it for all but those on the region's edge."""
        if not len(near := self._near(region)):
            return near
        x, y = self.grid.axes(self.patches.key[near], self.patches.level[near])
        hit = region.contains(x[:, 0], y[:, 0])
        return np.concatenate([near[hit], *(block for block, *_ in self._cells_in(region, near[~hit]))])

    def hold(self, region: Area, hold_steps: int | None) -> int:
        """Ask the next regrid to make the region one level finer, and keep it so. Returns the patches touched here."""
        table, which = self.patches.table, self.patches_in(region)
        until = FOR_EVER if hold_steps is None else self.step + hold_steps
        if len(which):
            table["floor"][which] = np.minimum(table["level"][which] + 1, FINEST)
            table["until"][which] = np.maximum(table["until"][which], until)
        self.holds = {box: end for box, end in self.holds.items() if end > self.step}
        self.holds[tuple(region.bounds)] = max(until, self.holds.get(tuple(region.bounds), 0))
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

    def release(self, region: Area, with_siblings: bool = True) -> int:
        """Let later regrids coarsen the region again. Patches merge in fours, so their siblings must go too."""
        table, which = self.patches.table, self.patches_in(region)
        x0, y0, x1, y1 = region.bounds
        self.holds = {
            box: end
            for box, end in self.holds.items()
            if end > self.step and not (box[0] < x1 and x0 < box[2] and box[1] < y1 and y0 < box[3])
        }
        if with_siblings:
            which = np.union1d(which, self._split_for(region))
        table["until"][which] = 0
        return len(which)

    def _split_for(self, region: Area) -> np.ndarray:
        """The held patches that came of splitting one in the region's bounds, and in those of no other hold."""
        table = self.patches.table
        held = np.flatnonzero((table["floor"] > 0) & (table["until"] > self.step))
        level = np.minimum(table["floor"][held] - 1, table["level"][held])
        corner, side = self.grid.boxes(table["key"][held] & -span(level), level)

        def meeting(box: Box) -> np.ndarray:
            return ((corner < box[2:]) & (corner + side[:, None] > box[:2])).all(axis=1)

        freed = meeting(region.bounds)
        for box in self.holds:
            freed &= ~meeting(box)
        return held[freed]

    def follow_bed(self, rows: np.ndarray, old_bed: np.ndarray) -> None:
        """Call it after changing the bed in some rows. Lowered ground keeps its depth, and raised ground its level.

        Regrids then keep what was built. It leaves dt to be refreshed.
        """
        patches, bed = self.patches, self.patches.fields["bed"][rows]
        level = patches.edit("level", rows)
        before = level[rows]
        dug = (bed < old_bed) & (before >= old_bed)  # A level below the old bed has just been set for the new one.
        level[rows] = np.where(dug, bed + (before - old_bed), np.maximum(before, bed))
        patches.note_change("level", rows)
        patches.table["built"][np.isin(patches.row, rows[(bed != old_bed).any(axis=(1, 2))])] = 1

    def reset(self, region: Area, edit: Callable[[str, np.ndarray], np.ndarray] | None = None) -> int:
        """Put the level and the velocity back to their initial values. It leaves dt to be refreshed.

        A command gives its own `edit`, so that its writes can be put back.
        """
        patches, touched = self.patches, 0
        edit = edit or patches.edit
        for block, inside, x, y in self._cells_in(region, self._near(region)):
            if not len(rows := patches.row[block]):
                continue
            if patches.full:
                state = (*(edit(name, rows) for name in ("level", "u", "v")), patches.fields["bed"])
                self.coast.refill(state, rows, inside, x, y)
            else:
                bed, surface = self.coast.terrain(*np.broadcast_arrays(x[:, None, :], y[:, :, None]))
                level = edit("level", rows)
                level[rows] = np.where(inside, np.maximum(surface, bed), level[rows])
            patches.note_change("level", rows)
            touched += len(block)
        return touched
