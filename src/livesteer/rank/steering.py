"""What a simulation calls once it has attached: `end_step` at each boundary, and then `close`."""

from __future__ import annotations

import logging
import math
import os
import signal
import sys
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from operator import attrgetter
from typing import Any, ClassVar, TypeVar
from weakref import ref

import numpy as np
from msgspec.structs import replace

from livesteer import _native
from livesteer.budget import clock
from livesteer.frames.folder import sweep
from livesteer.frames.pool import ToDisk
from livesteer.frames.writer import FrameWriter
from livesteer.model import params
from livesteer.model.errors import UsageError
from livesteer.model.spec import Field, ObjectSpec, name_in
from livesteer.model.units import changed_unit, units_of_values
from livesteer.rank.boundary.boundary import Boundary
from livesteer.rank.collectives.comm import Communicator, Timed, anywhere, least_of, release
from livesteer.rank.commands.commands import NOTHING, Commands
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.rank.objects import geometry
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.objects.declare import declaring, model_time, spatial_spec
from livesteer.rank.objects.objects import Mesh, Points, Steerable
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.unstructured import Unstructured
from livesteer.rank.phase import CLOSE, CLOSED, END, GO_ON
from livesteer.rank.publishing.publisher import Publisher
from livesteer.tracks.shares import Shelf
from livesteer.tracks.spill import Spill

logger = logging.getLogger(__name__)
_LAST = frozenset(["last"])
_Object = TypeVar("_Object", bound=Steerable)


def _whole_step(step: Any, call: str) -> int:
    with suppress(TypeError, ValueError, OverflowError):
        if int(step) == step:
            return int(step)
    raise UsageError(
        f"{call}({step!r}): a step must be a whole number. To show substeps, count them 1, 2, 3 and so on, and give "
        "the model time as `time`"
    )


class Steering:
    """`step` is the last boundary, and `index` the command whose handler, check or reaction is running.

    An action has the index of its schedule. Between commands, `index` is only for reports, as a replay may refuse it.
    """

    _PUBLISHER: ClassVar[type[Publisher]] = Publisher
    _MAY_END_PLAINLY: ClassVar[bool] = True  # False where every step must pass through `_apply` and `publish`.

    step: int = property(attrgetter("_timeline.step"))  # type: ignore[assignment]

    def __init__(self, comm: Communicator, opening: AttemptStart, source: LogSource, node: str) -> None:
        self._comm = comm
        self._source = source
        self._writer = self._open_writer(opening, node)
        self._publisher = self._PUBLISHER(self._writer)
        self._to_disk: ToDisk | None = None
        if self._writer and source.lookout and opening.cluster:
            spill = Spill(self._writer.folder.path, source.lookout.folder, opening.cluster.run_id)
            self._to_disk = partial(spill.keep_last, opening.attempt, comm.rank)
        self._objects = Objects(comm.rank)
        timed = Timed(comm)
        self._sensor = timed.sensor
        self._commands = Commands(timed, opening, source, self._writer, self._publisher.bindings)
        self._commands.failures.report = partial(self._publisher.report, "deserted")
        self._ledger = self._commands.ledger
        progress = self._commands.resumed
        self._shelf = None
        if source.lookout and opening.cluster:
            self._shelf = Shelf(source.lookout.folder, opening.cluster.run_id, opening.attempt, comm.rank, comm.size)
        self._boundary = Boundary(
            timed, opening, self._writer, self._publisher, self._commands, self._objects, self._shelf
        )
        self._boundary.may_end_plainly = self._MAY_END_PLAINLY
        self._timeline = self._commands.timeline
        self.attempt = opening.attempt
        self._incarnations = self._commands.incarnations
        # These are the values of parameters objects that have not been declared again yet.
        self._saved_values = dict(progress.values)
        self._saved_calls = dict(progress.calls)  # The same for the calls in the queues of requests.
        self._resuming = opening.progress is not None
        self._declared: set[str] = set()  # The names that this rank has declared before the first step.
        self._closing_ran = False  # `close` has run commands.
        self._unsaved = opening.unsaved
        self._pid = os.getpid()
        self._upgraded = opening.script.upgraded
        if self._writer:
            self._writer.appear(self._ledger.have, self._ledger.applied)

    def __enter__(self) -> Steering:
        return self

    def __exit__(self, kind: type | None, error: BaseException | None, _: object) -> None:
        # Closing is collective, and the other ranks may not have failed.
        if kind is None or (isinstance(error, SystemExit) and not error.code):
            self._end()
        elif not self._is_in_a_fork():
            self._source.abandoned = True
            release(self._comm)
        _native.release_sigterm()

    @property
    def index(self) -> int:
        return self._commands.index_for_solver()

    @property
    def log_format(self) -> int:
        """In a handler or a check: the format in which the command was logged, so that an old one can run as it did."""
        return self._commands.log_format

    @property
    def looking(self) -> bool:
        """After `agree`: whether `apply` or `publish` may use the objects now. If not, they needn't be up to date.

        It is the same on all ranks. The last step always uses them, so test `last or looking`. The other order works
        too, if the solver then sets the same layouts and fields at each look. If it may not have, the step isn't kept.
        """
        return self._boundary.tell_looking()

    def mesh(
        self,
        name: str,
        *,
        domain: Sequence[float] | None = None,
        cells: Sequence[int] | None = None,
        coordset: Any = None,
        centres: Any = None,
        fields: Mapping[str, str | Field],
        levels: int = 1,
        ratio: int | Sequence[int | Sequence[int]] = 2,
        ghosts: int | Sequence[int] = 0,
        nested: bool = False,
        regions: Mapping[str, Any] | None = None,
        crs: Any = None,
        unit: str = "",
        time_unit: str = "",
    ) -> Mesh:
        """Declare a mesh of boxes. `domain` is the low corner then the high one, and `cells` spans it at level 0.

        A stretched one gives `coordset` in their place: the edges of its cells along each axis, x first.
        """
        with declaring(f"the mesh {name!r}"), self._boundary.upkeep():
            shape = geometry.checked(domain, cells, coordset, centres, levels, ratio, ghosts)
            spec = spatial_spec(name, "mesh", fields=fields, regions=regions, crs=crs, nested=nested, **shape)
            return self._declare(Mesh, replace(spec, unit=unit, time_unit=time_unit))

    def unstructured(
        self,
        name: str,
        *,
        domain: Sequence[float],
        fields: Mapping[str, str | Field],
        regions: Mapping[str, Any] | None = None,
        crs: Any = None,
        unit: str = "",
        time_unit: str = "",
    ) -> Unstructured:
        """Declare a flat mesh of triangles and quadrilaterals. `domain` is a box that will always hold it."""
        with declaring(f"the mesh {name!r}"), self._boundary.upkeep():
            spec = spatial_spec(name, "unstructured", domain, fields, regions, crs)
            if spec.dim != 2:
                raise UsageError(
                    "only flat meshes of triangles and quadrilaterals are supported, and its domain is 3-D"
                )
            made = self._declare(Unstructured, replace(spec, unit=unit, time_unit=time_unit))
            made.is_shared = self._comm.size > 1
            return made

    def points(
        self,
        name: str,
        *,
        domain: Sequence[float],
        fields: Mapping[str, str | Field],
        regions: Mapping[str, Any] | None = None,
        crs: Any = None,
        unit: str = "",
        time_unit: str = "",
        ids: bool | None = None,
    ) -> Points:
        """Declare a set of points, such as gauges or particles. See `Points.set_rows` for `ids`."""
        with declaring(f"the points {name!r}"), self._boundary.upkeep():
            spec = spatial_spec(name, "points", domain, fields, regions, crs)
            made = self._declare(Points, replace(spec, unit=unit, time_unit=time_unit, ids=ids is None or bool(ids)))
            made.ids_last = bool(ids)
            return made

    def parameters(self, name: str, /, effects: Sequence[str] = (), **declared: Any) -> Parameters:
        """Declare values that clients may set. They start from a checkpoint's, or those that commands have set.

        Each is a `Param`. A model with no mesh or points gives the unit of its time here, as in `time_unit="s"`.
        """
        time_unit = declared.pop("time_unit") if isinstance(declared.get("time_unit"), str) else ""
        typed = {}
        for key, param in declared.items():
            with declaring(f"{name}[{key!r}]"):
                typed[key] = params.typed(param)
        spec = ObjectSpec(name, "parameters", params=typed, effects=effects, time_unit=time_unit)  # type: ignore[arg-type]
        with declaring(f"the parameters {name!r}"), self._boundary.upkeep():
            self._check_units(spec)
            made = self._declare(Parameters, spec)
            steering = ref(self)
            made.is_running = lambda: (it := steering()) is not None and it.step >= 0
            made.keeps_chosen_types = not self._upgraded
            made.restore(self._saved_values.pop(made.key, {}) | self._commands.values_elsewhere.pop(made.key, {}))
        return made

    def delete(self, name: str) -> None:
        """Delete an object. Call it on every rank, even those that never had the object."""
        if not isinstance(name, str):
            raise UsageError(f"delete takes an object's name, not a {type(name).__name__}")
        if self._resuming and not self._begun and not anywhere(self._comm, name in self._declared):
            raise UsageError(
                f"this resumed run deletes {name!r} before declaring it, so it is unclear whether the checkpoint's "
                "object is meant. If this only clears the name at the start, leave it out when resuming, as with "
                f"`if steering.step < 0`. If the object is to go, declare {name!r} before deleting it"
            )
        self._saved_values = {key: it for key, it in self._saved_values.items() if name_in(key) != name}
        key = f"{name}#{self._incarnations.get(name, 0)}"
        self._commands.values_elsewhere.pop(key, None)
        self._saved_calls.pop(key, None)
        if not self._commands.applying:  # A command is repeated, and its deletion with it.
            self._commands.deletions.note_deletion(self.step, key)
        self._incarnations[name] = self._incarnations.get(name, 0) + 1
        with self._boundary.upkeep():
            if gone := self._objects.remove(name):
                del self._commands.targets[gone.key]
                self._publisher.forget(gone.key)
                self._publisher.bindings.staging.remove(gone)

    def react(
        self,
        effect: str,
        reaction: Callable[[], Any],
        per_step: int | None = None,
        *,
        each_series: bool = False,
        cost_s: float | None = None,
    ) -> None:
        """Run `reaction` on all ranks straight after each command with this effect. It may run many times in a step.

        Series share one call of it, unless it is to run for `each_series`. `per_step` has been removed, and is refused.
        `cost_s` is about how long it takes. Without that, schedules of its commands must be far apart until it has run.
        """
        if cost_s is not None and not 0 <= cost_s < math.inf:
            raise UsageError(f"a reaction's cost_s is a number of seconds, and not {cost_s!r}")
        if per_step is not None:
            raise UsageError(
                "react no longer takes per_step: a reaction runs after each command, and the budget paces them. Delete "
                "the argument, and make the reaction safe to repeat. If it was over 256, pass each_series=True in its "
                "place, so that the series of earlier logs repeat as they ran"
            )
        self._commands.react(effect, partial(self._publisher.bindings.react, reaction), each_series, cost_s)

    def empty(self, shape: int | Sequence[int], dtype: Any = np.float64, *, in_place: bool = False) -> np.ndarray:
        """Borrow an array that can be published with no copy.

        Once it is published its interiors must not change, unless it is `in_place`: see `writing`.
        """
        return self._publisher.empty(shape, dtype, in_place)

    def share(self, array: np.ndarray) -> np.ndarray:
        """A copy to compute in instead of `array`, which clients can read in place: see `writing`."""
        return self._publisher.share(array)

    def writing(self, *arrays: np.ndarray) -> None:
        """Say that these arrays from `share`, or else all of them, are about to be written to. It never waits."""
        if self._publisher.may_name_lent:
            self._publisher.writing(arrays)

    def release(self, array: np.ndarray) -> None:
        """Give back an array from `empty` or `share`. It is reused only when no kept frame names it."""
        self._publisher.release(array)

    def on_access(self, update: Callable[[], object]) -> Callable[[], object]:
        """Have `update` set the layouts and rows, at a boundary that is about to use the objects, and at no other.

        It is called again if a command then changes anything, and can't undo that command's writes or sets.
        It must not communicate. Its time counts against the budget.
        """
        self._publisher.bindings.on_access = update
        return update

    def end_step(
        self, step: int, time: float, propose: Callable[[], Any] | None = None, *, last: bool = False
    ) -> tuple[Any, frozenset[str]]:
        """Apply commands and show the step. Returns the minimum of what the ranks propose, and the effects. Collective.

        Call it once a step, when the step is accepted and can't be rolled back. `step` is a whole number that rises.
        `propose` returns this rank's number, such as its stable dt, or a list of numbers. It is called after the
        step's writes, and again if anything changes after that, so it must be safe to repeat. It must not communicate.
        If any rank passes `last`, this step is the last, and the effects include "last". The log then takes no more
        commands, all that it has acked apply here, and the step is kept for clients. That waits 8 s at most.
        A solver with no reduction leaves out `propose`, and must then pass `last` alike on all ranks.
        """
        boundary = self._boundary
        if not boundary.reach_as_usual(step, time, propose):
            self._check_proposing(propose)
            self._reach(step, time if type(time) is float else model_time(time), "end_step")
        try:
            if ended := boundary.walk(propose, last):
                return ended
            last, proposal = boundary.is_last, self._commands.verdicts.proposal
            effects = self._apply(last)
            if proposal and proposal.least is None:
                boundary.propose_again(proposal)
        except BaseException:
            boundary.abandon_step()
            raise
        finally:
            boundary.leave()
        self.publish(self.step, boundary.situation.time)
        if self._commands.failures.held:
            self._commands.raise_held()
        return proposal and proposal.value(), effects | _LAST if last else effects

    def agree(self, value: float) -> float:
        """The minimum of `value` over all ranks, in the one reduction that also carries the ballot. Collective."""
        if self._commands.applying:
            return self._commands.verdicts.agree(value)
        if not self._commands.is_ending and not math.isnan(least := self._boundary.agree(value, self.step)):
            return least
        # No ballot is cast after the last boundary, and a ballot can't tell NaN from minus infinity.
        least, is_number = least_of(self._comm, *([value, 1.0] if value == value else [0.0, 0.0]))
        return least if is_number else math.nan

    def apply(self, step: int, time: float | None = None, *, last: bool = False) -> frozenset[str]:
        """Apply the commands that all ranks hold, and return their effects. Collective.

        Call it once a step, when the step is accepted and can't be rolled back. `step` is a whole number that rises
        at each call, and `time` is the model time that `publish` will be given. The answer is the same on all ranks,
        and includes "applied" if any command ran.
        Pass `last` on all ranks at the step with which the job ends. The log then takes no more commands, all that it
        has acked apply here, and `publish` keeps this step for clients. That waits 8 s at most for a gateway.
        """
        began = clock.now_s()
        self._reach(step, time if time is None or type(time) is float else model_time(time), "apply", last)
        self._sensor.add_quick(began)
        try:
            return self._apply(last)
        finally:
            self._publisher.bindings.note_solvers_turn()

    def publish(self, step: int, time: float) -> None:
        """Show the objects as they are now, to queries, tracks, records and alarms. Call it once after each `apply`."""
        if step != self.step or not self._begun:
            raise UsageError(f"publish({step}) must follow apply({step})")
        time = self._boundary.situation.time = time if type(time) is float else model_time(time)
        self._boundary.publish(self.step, time)
        if self._boundary.is_terminated:
            self._pass_sigterm_on()

    def checkpoint(self, *, together: bool = False) -> bytes:
        """What to store with the simulation's own checkpoint, taken after `publish` or `close`. Save rank 0's.

        With `together` the call is collective, and rank 0's result holds the tracks whole. Otherwise it waits for no
        other rank, and each leaves its part of the tracks in the run's folder, so all must call it to keep them.
        One that is taken between `apply` and `publish` is completed by that `publish`, through the run's folder.
        """
        if self._comm.rank == 0 and (lacking := self._objects.parameters_elsewhere()):
            raise UsageError(
                f"rank 0 lacks the parameters {lacking[0]!r}, so it can't save them; declare them there too"
            )
        values = self._saved_values | {
            it.key: it.saved() for it in self._objects.own.values() if isinstance(it, Parameters)
        }
        for key, commanded in self._commands.values_elsewhere.items():
            values[key] = values.get(key, {}) | commanded
        units = {key: it for key, it in self._commands.resumed.units.items() if key in self._saved_values}
        units |= {it.key: own for it in self._objects.own.values() if (own := units_of_values(it.spec))}
        calls = self._saved_calls | {
            key: left for key, it in self._commands.targets.items() if (left := it.waiting_calls())
        }
        self._commands.is_called_together = together
        if self._commands.saves_together:
            self._boundary.meet_to_save(self.step)
        return self._commands.checkpoint(values, units, self._boundary.save_duties, calls)

    def saved(self, path: str | os.PathLike[str]) -> None:
        """Say that the file or folder which holds the last `checkpoint` is whole, so that a branch can start from it.

        Call it on all ranks. Rank 0's path is listed. It never waits, except briefly for a gateway after `close`.
        """
        self._commands.saves.note_whole(path, self.step, self._sensor)
        if self._shelf:
            self._shelf.note_listed(path)

    def close(self) -> frozenset[str]:
        """End the run, and wait until the log has every outcome. Collective.

        If no `apply` was given `last`, it applies the commands that have been acked and returns their effects. It keeps
        no step for clients, and no later attempt can pass those commands without a checkpoint from after this call.
        """
        if sys.is_finalizing():  # No thread starts by now, and the modules that closing needs may be gone.
            if not self._closed:
                logger.warning("Python is exiting, so close() has come too late to end the run; call it in the program")
            return NOTHING
        self._end()
        _native.release_sigterm()
        # Other effects stay in the checkpoint, since an attempt that passes this step gets them from its next `apply`.
        return self._commands.take_effects() if self._closing_ran else NOTHING

    def _check_proposing(self, propose: Any) -> None:
        if not (propose is None or callable(propose)):
            raise UsageError(
                f"end_step takes a function that works out the value, not a {type(propose).__name__}, since commands "
                "may change it. If they can't, pass lambda: value"
            )
        if propose and self._boundary.looking.has_asked:
            raise UsageError("steering.looking can't tell what end_step will use; set the layouts in on_access")

    def _reach(self, step: int, time: float | None, call: str, last: bool = False) -> None:
        """Begin a boundary. The checking mode compares `call` and `last` between the ranks."""
        if type(step) is not int:
            step = _whole_step(step, call)
        if step <= self.step and not self._commands.is_ending:
            raise UsageError(f"{call}({step}) follows step {self.step}; call it once a step, outside any rollback")
        if self._commands.applying:
            raise UsageError(f"{call} was called inside a command")
        if os.getpid() != self._pid and self._is_in_a_fork():
            raise UsageError(f"{call} was called in a child of the process that attached; attach after the fork")
        self._commands.reach(step)
        self._boundary.reach(step, time)

    def _apply(self, last: bool) -> frozenset[str]:
        boundary, time = self._boundary, self._commands.timeline.time
        if boundary.is_terminated:  # The solver has not published the paused step.
            self._pass_sigterm_on()
        if not last:
            effects = boundary.apply(self.step, time)
            if not (boundary.is_terminated and anywhere(self._comm, _native.sigterm_will_kill())):
                return effects
        self._commands.move(END)
        if not (boundary.apply_last(self.step, time) if last else boundary.make_last(self.step)):
            return self._go_on_unkept()
        with self._publisher.bindings:
            return self._commands.apply_rest()

    @property
    def _begun(self) -> bool:
        return self.step > self._commands.resumed.step

    @property
    def _closed(self) -> bool:
        return self._commands.phase is CLOSED

    def _end(self, meets: bool = False) -> None:
        if self._closed or self._is_in_a_fork():
            return
        self._commands.move(CLOSE)
        self._publisher.bindings.note_solvers_turn()
        changes = self._commands.changes
        self._boundary.close(self.step, self._boundary.situation.time)
        self._closing_ran = self._commands.changes != changes
        self._commands.finish()
        self._publisher.close(self._to_disk)
        if self._writer:
            self._writer.close()
        if meets:  # mpiexec may kill the other ranks as soon as one has died.
            anywhere(self._comm, True)
        release(self._comm)
        self._commands.failures.raise_held()
        if self._unsaved and not self._ledger.pending:
            self._unsaved.check(self.step)

    def _pass_sigterm_on(self) -> None:
        """One came in a pause, and has been held back until the monitors had the paused step. Collective."""
        self._boundary.is_terminated = False
        if self._commands.is_ending:  # The solver has no handler, so that step was made the last.
            try:
                self._end(meets=True)
            finally:
                _native.release_sigterm()
                os.kill(self._pid, signal.SIGTERM)  # It may have come only to another rank.
            return
        self._boundary.leave_tracks()  # The handler may never return.
        anywhere(self._comm, True)  # mpiexec may kill the other ranks as soon as one has exited.
        goes_on = True
        try:
            _native.release_sigterm()
        except SystemExit:
            goes_on = False
            raise
        finally:
            if not anywhere(self._comm, goes_on):  # Closing gives the tracks their final maps.
                self._end(meets=True)

    def _go_on_unkept(self) -> frozenset[str]:
        if self._comm.rank == 0:
            logger.warning(
                "step %d is not kept, since steering.looking was false there, and the solver was not seen to set its "
                "objects again. At the last step, bring them up to date without asking: if last or steering.looking",
                self.step,
            )
        self._commands.move(GO_ON)
        return self._commands.apply_rest()

    def _is_in_a_fork(self) -> bool:
        """A child that exits through the solver's `with` or `finally` must leave the run and its ranks alone."""
        return os.getpid() != self._pid and bool(self.attempt or self._comm.size > 1)

    def charge_binding(self, spent_s: Callable[[], float]) -> None:
        """For a binding to another language: `spent_s` gives the seconds it has used, which count as upkeep."""
        self._boundary.presenter.follow_binding(spent_s)

    def stop_clock(self) -> None:
        """Leave what follows out of the budget, as steps that a benchmark runs unsteered. Call it on every rank."""
        self._boundary.stop_clock()

    def start_clock(self) -> None:
        """End what `stop_clock` began, before the next `agree` or `apply`."""
        self._boundary.start_clock()

    def _check_units(self, spec: ObjectSpec) -> None:
        key = f"{spec.name}#{self._incarnations.get(spec.name, 0)}"
        saved = self._commands.resumed.units.get(key, {}) if key in self._saved_values else {}
        if change := changed_unit(saved, units_of_values(spec)):
            raise UsageError(
                f"{spec.name} can't take the checkpoint's values, since {change}. Declare it as it was. To change the "
                "unit, then read its values, delete it, and declare it again"
            )

    def _declare(self, kind: type[_Object], spec: ObjectSpec) -> _Object:
        if spec.name in self._objects.own:
            raise UsageError(f"an object named {spec.name!r} exists already; delete it first")
        if self._commands.deletions.unwritten:
            self._commands.deletions.write()
        if not self._begun:
            self._declared.add(spec.name)
        spec = replace(spec, incarnation=self._incarnations.get(spec.name, 0))
        made = self._commands.targets[spec.key] = kind(spec, self._comm.rank, self._publisher)
        made.resumed_calls = dict(self._saved_calls.pop(spec.key, {}))
        self._objects.add(made)
        self._publisher.redeclare()
        return made

    def _open_writer(self, opening: AttemptStart, node: str) -> FrameWriter | None:
        if not opening.cluster:
            return None
        if self._comm.rank == 0:
            sweep(opening.cluster.shm_dir, opening.cluster.run_id)
        try:
            return FrameWriter(opening.cluster.node_dir(node), opening.attempt, self._comm.rank, self._comm.size)
        except OSError as error:
            logger.warning("rank %d can't use shared memory (%s), so clients won't see it", self._comm.rank, error)
            return None
