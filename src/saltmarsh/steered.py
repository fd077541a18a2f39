"""Saltmarsh's objects and commands, declared through Livesteer's public interface. A bare run never imports this."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import count
from typing import Annotated, Any

import numpy as np

import livesteer
from livesteer import Field, Param, Point, Region
from saltmarsh.coast import REGIONS
from saltmarsh.comm import Communicator
from saltmarsh.errors import SaltmarshError
from saltmarsh.model import Model
from saltmarsh.options import RING_STEPS, TURN_S_MAX, Options
from saltmarsh.patches import Memory
from saltmarsh.quadtree import DOMAIN, FINEST, LEVELS
from saltmarsh.stencil import VELOCITY_MAX
from saltmarsh.turns import FOR_EVER, Timetable
from saltmarsh.views import SPEED

CREATED_GAUGE_IDS = 1_000_000  # plus the command's index, for a gauge that is given no id
COMMAND_S = 0.01  # A small run's command takes so long. A larger run's cost is learned from the first call.
RIDE_STEPS_MAX = 8  # with regrids this close together, a small refine waits for the next and costs none of its own
# The coast is invented. West of Greenwich, no longitude of it can be mistaken for one of its own coordinates.
CRS = "+proj=tmerc +lat_0=53.69 +lon_0=-3.05 +datum=WGS84 +units=m"

_SPACE: dict[str, Any] = {"domain": DOMAIN, "unit": "m", "time_unit": "s", "crs": CRS}
_VELOCITY: dict[str, Any] = {"low": -VELOCITY_MAX, "high": VELOCITY_MAX, "effects": ("dt",)}
_HEIGHT: dict[str, Any] = {"low": -100.0, "high": 100.0}
_WATER = {
    "level": Field("m", **_HEIGHT, effects=("dt",), doc="The water's surface; the bed's height where it is dry."),
    "u": Field("m/s", **_VELOCITY, doc="Eastward velocity."),
    "v": Field("m/s", **_VELOCITY, doc="Northward velocity."),
    "bed": Field("m", static=True, **_HEIGHT, effects=("dt", "ground"), doc="The height of the ground."),
    "inflow": Field("mm/h", static=True, low=-1e6, high=1e6, doc="Water added per unit area; negative drains it."),
    "age": Field("steps", writable=False, doc="A witness: equals the step in every cell."),
}
_DERIVED = {
    "speed": Field("m/s", derive=SPEED, doc="The water's speed."),
    "depth": Field("m", derive="level - bed", doc="The water's depth; 0 where it is dry."),
}
_GAUGES = {
    "level": Field("m", writable=False, doc="The level now."),
    "peak": Field("m", writable=False, doc="The highest level at any step."),
    "peak_step": Field("steps", writable=False, doc="When the peak was first reached."),
    "since": Field("steps", writable=False, doc="When the gauge was created."),
    "history": Field("m", writable=False, doc=f"The level at recent steps; step s is in column s % {RING_STEPS}."),
}
_BREACH = {
    "inflow": ("m3/s", 0.0, 5000.0, "The discharge poured in at the breach."),
    "width": ("m", 20.0, 2000.0, "The side of the square over which it is poured."),
    "tide": ("m", 0.0, 5.0, "The tide's amplitude at the western edge."),
    "wind": ("m/s", 0.0, 60.0, "The wind along the squall lines."),
}


class _Lent(Memory):
    """Arrays from Livesteer's pool, which agents read in place. So it must hear of every write to one."""

    water: livesteer.Mesh

    def __init__(self, steering: livesteer.Steering) -> None:
        super().__init__()
        self.take, self.give_back = steering.empty, steering.release  # type: ignore[method-assign]

    def writable(self, name: str, array: np.ndarray, rows: np.ndarray | None) -> np.ndarray:
        return self.water.edit(name, rows)


class _Shared(Memory):
    """The solver's own arrays, in shared memory. Agents may read one until the solver says that it will write to it."""

    def __init__(self, steering: livesteer.Steering) -> None:
        super().__init__()
        self._steering = steering

    def take(self, shape: tuple[int, ...]) -> np.ndarray:
        while self._spare:
            if (array := self._spare.pop()).shape == shape:
                self._steering.writing(array)
                return array
            self._steering.release(array)
        return self._steering.empty(shape, in_place=True)

    def writable(self, name: str, array: np.ndarray, rows: np.ndarray | None) -> np.ndarray:
        self._steering.writing(array)
        return array


_MEMORIES = {"lent": _Lent, "shared": _Shared}


class Steered:
    """The model's side of a boundary. `memory` is where the model must take its field arrays from."""

    def __init__(self, options: Options, comm: Communicator, resume: bytes | None) -> None:
        try:
            self._steering = livesteer.attach(
                comm.native, resume=resume, replay=options.replay, skip=options.skip_command
            )
        except livesteer.SteeringError as error:
            raise SaltmarshError(str(error)) from error
        self.memory = Memory() if options.frames == "copied" else _MEMORIES[options.frames](self._steering)
        self._bounded = options.bounds and not options.one_field
        self._turns: livesteer.Parameters | None = None
        self.checkpoint = partial(self._steering.checkpoint, together=True)
        self.saved = self._steering.saved
        self.wants_checkpoint = False  # True if a client has asked for one at this step.
        self._shown_patches = self._shown_gauges = 0  # the revisions that Livesteer has been given
        self._is_changed = False  # True if a command has changed the water since it was last measured.
        self._is_commanded = False  # True while any edit of a field is a built-in command's.
        self._old_bed: tuple[np.ndarray, np.ndarray] | None = None  # the rows that one is writing, and their values

    def declare(self, model: Model) -> None:
        self._model = model
        steering = self._steering
        fields = {name: _WATER[name] for name in model.patches.fields} | (_DERIVED if model.patches.full else {})
        self._water = steering.mesh(
            "water", cells=model.grid.cells, levels=LEVELS, fields=fields, regions=REGIONS, **_SPACE
        )
        if isinstance(self.memory, _Lent):
            self.memory.water = self._water
        self._water.on_edit = self._note_edit
        if model.patches.full:
            self._water.view("volume", "saltmarsh.views:Volume")
        self._gauges = steering.points("gauges", fields=_GAUGES, ids=True, **_SPACE)
        self._gauges.view("series", "saltmarsh.views:Series")
        params = {
            name: Param(model.breach[name], unit, low=low, high=high, doc=doc)
            for name, (unit, low, high, doc) in _BREACH.items()
        }
        self._breach = steering.parameters("breach", effects=(), **params)
        if model.options.turn is not None:
            self._declare_turns(float(model.options.turn))
        for name in model.patches.fields:
            self._water[name] = partial(self._water_field, name)
        for name in _GAUGES:
            self._gauges[name] = partial(self._gauge_column, name)
        self._declare_water_commands(model)
        self._declare_gauge_commands(model)
        steering.react("ground", self._follow_bed, cost_s=0.005)
        steering.on_access(self._show)
        self._show()

    def _water_field(self, name: str) -> np.ndarray:
        return self._model.patches.fields[name]

    def _gauge_column(self, name: str) -> np.ndarray:
        return self._model.gauges.table[name]

    def _declare_turns(self, seconds: float) -> None:
        self._turns = self._steering.parameters(
            "turns",
            seconds=Param(seconds, "s", low=0.0, high=TURN_S_MAX, doc="The length of a turn; 0 for no turns."),
            until=Param(FOR_EVER, "s", low=0.0, doc="The Unix time from which steering stays on."),
            control=Param(False, doc="Make the steered turns bare too, until then."),
        )

    def _declare_water_commands(self, model: Model) -> None:
        def refine(
            target: livesteer.Mesh,
            region: Region,
            levels: Annotated[int, Param(low=1, high=FINEST)] = 1,
            hold_steps: Annotated[int | None, Param(unit="steps", low=1, high=10**12)] = None,
            now: bool = False,
        ) -> int | Callable[[], int]:
            """Make a region finer, and keep it so until `hold_steps` have passed or it is released.

            One level is left to the next regular regrid if that is only a few steps away, unless it is wanted `now`.
            """
            apart = model.options.regrid_every
            rides = levels == 1 and apart <= RIDE_STEPS_MAX and (hold_steps is None or hold_steps > apart)
            if now or not rides or self._steering.log_format < 4:  # earlier releases always regridded at once
                return partial(self._refine_now, region, levels, hold_steps)
            return len(model.patches_in(region))

        self._refines = self._water.request(refine, effects=("regrid",), cost_s=COMMAND_S)

        @self._water.command(cost_s=COMMAND_S)
        def release(target: livesteer.Mesh, region: Region) -> int:
            """Let a refined region coarsen again."""
            self._take_refines()
            return model.release(region, with_siblings=self._steering.log_format >= 4)

        @self._water.command(effects=("dt",), cost_s=COMMAND_S)
        def reset(target: livesteer.Mesh, region: Region) -> int:
            """Put the level and the velocity in a region back to their initial values."""
            with self._changing():
                return model.reset(region, target.edit)

        @self._water.command(cost_s=0)
        def upheaval(
            target: livesteer.Mesh,
            fraction: Annotated[float, Param(low=0, high=1)] = 0.15,
            regrids: Annotated[int, Param(low=1, high=1000)] = 1,
        ) -> None:
            """Move this fraction of the patches to other ranks, at each of the next regrids."""
            model.upheaval = (fraction, regrids)

    def _declare_gauge_commands(self, model: Model) -> None:
        def id_for(id: int | None) -> int:
            """The commands of a group share an index, and a scheduled action has that of the command before it."""
            if self._steering.log_format < 3:  # as it ran then
                return CREATED_GAUGE_IDS + self._steering.index if id is None else id
            free = (it for it in count(CREATED_GAUGE_IDS + self._steering.index) if it not in model.gauges.all_ids)
            return next(free) if id is None else id

        def check_new(target: livesteer.Points, at: Point, id: int | None = None) -> None:
            model.gauges.check_new(at, id_for(id))

        def check_known(target: livesteer.Points, id: int) -> None:
            if id not in model.gauges.all_ids:
                raise ValueError(f"there is no gauge {id}; the view `layout` lists them")

        @self._gauges.command(check=check_new, cost_s=COMMAND_S)
        def create(
            target: livesteer.Points, at: Point, id: Annotated[int | None, Param(low=0, high=2**53)] = None
        ) -> int:
            """Add a gauge. Its id is the first free one from 1000000 plus the command's index, unless one is given."""
            if self._steering.log_format >= 3:
                check_new(target, at, id)  # an earlier command of its group may have taken the id
            with self._changing():
                return model.gauges.create(at, id_for(id), model.step)

        @self._gauges.command(check=check_known, cost_s=COMMAND_S)
        def delete(target: livesteer.Points, id: int) -> int:
            """Remove a gauge and its record."""
            with self._changing():
                return model.gauges.delete(id)

    def _refine_now(self, region: Region, levels: int, hold_steps: int | None) -> int:
        with self._changing():
            touched = self._model.hold(region, hold_steps)
            self._model.deepen(region, levels, hold_steps)
        return touched

    def _take_refines(self) -> None:
        """Leave those that have been accepted to the next regrid."""
        while self._refines:
            asked = self._refines.popleft()
            self._model.hold(asked["region"], asked["hold_steps"])

    def _note_edit(self, name: str, rows: np.ndarray | None) -> None:
        """A write of the bed from before log format 4 has no effect "ground", and so is replayed as it ran."""
        patches = self._model.patches
        patches.note_change(name, rows)
        self._is_changed |= self._is_commanded
        if name == "bed" and rows is not None and self._is_commanded and self._steering.log_format >= 4:
            self._old_bed = rows, patches.fields["bed"][rows]

    def _follow_bed(self) -> None:
        if self._old_bed:
            self._model.follow_bed(*self._old_bed)
            self._is_changed = True
        self._old_bed = None

    def end_step(self, propose: Callable[[], float], last: bool) -> tuple[float, bool]:
        """As `Model.end_step`, with commands and queries. Collective."""
        model = self._model

        def measure() -> float:
            if self._is_changed:
                self._is_changed = False
                model.patches.measure_changed()
            model.gauges.record(model.step)
            self._give_bounds()
            return propose()

        self._is_commanded = True
        dt, effects = self._steering.end_step(model.step, model.time, measure, last=last)
        self._is_commanded = False
        self.wants_checkpoint = "checkpoint" in effects
        if effects:
            self._read_back()
        return dt, "last" in effects

    def close(self) -> bool:
        """End the run. Returns whether it repeated commands that an earlier release applied as it closed."""
        self._is_commanded = True
        effects = self._steering.close()
        self._read_back()
        self._model.gauges.record(self._model.step)
        return bool(effects)

    @contextmanager
    def _changing(self) -> Iterator[None]:
        """Change the model in the middle of a batch of commands."""
        self._read_back()
        self._is_commanded = False
        try:
            yield
        finally:
            self._is_commanded = self._is_changed = True
            self._show()

    def _read_back(self) -> None:
        """Built-in commands may have put new values in place of the model's, and refines may be waiting."""
        self._take_refines()
        self._model.breach = {name: self._breach[name] for name in _BREACH}
        if self._turns:
            self._model.timetable = Timetable(*(self._turns[name] for name in Timetable._fields))

    def _give_bounds(self) -> None:
        if self._bounded:
            self._water.set_bounds("speed", high=self._model.speed_bounds)

    def _show(self) -> None:
        """Give Livesteer whatever has changed."""
        model, water = self._model, self._water
        patches, gauges = model.patches, model.gauges
        if self._shown_patches != patches.revision:
            self._shown_patches = patches.revision
            lo = model.grid.first_cells(patches.key, patches.level)
            water.set_layout(patches.level, lo, lo + model.grid.patch_size, row=patches.row)
            if not self._is_changed:  # A new layout ends them.
                self._give_bounds()
        if self._shown_gauges != gauges.revision:
            self._shown_gauges = gauges.revision
            self._gauges.set_rows(gauges.ids, gauges.positions)
