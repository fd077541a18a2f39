"""One rank's timestep loop, from the first boundary to the summary."""

from __future__ import annotations

import sys
import time
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from dataclasses import asdict, astuple
from pathlib import Path
from typing import TYPE_CHECKING, Any, TextIO

import numpy as np

from saltmarsh import checkpoint
from saltmarsh.comm import Communicator
from saltmarsh.gauges import Gauges
from saltmarsh.model import Model
from saltmarsh.options import Options
from saltmarsh.patches import Memory
from saltmarsh.quadtree import DOMAIN
from saltmarsh.regrid import Counts
from saltmarsh.turns import Turn

if TYPE_CHECKING:
    from saltmarsh.steered import Steered

TURN_STEPS_MAX = 4096  # whose stencil times are kept

Summary = dict[str, Any]


class Boundary:
    """What a hook sees of one rank between two steps. Its arrays are valid until the hook returns."""

    domain = DOMAIN

    def __init__(self, model: Model, turn: Turn = Turn.STEERED) -> None:
        patches = model.patches
        self.model = model
        self.bare_turn = turn is not Turn.STEERED
        self.step, self.time, self.comm = model.step, model.time, model.comm
        self.cells = model.grid.cells
        self.revision, self.level, self.row = patches.revision, patches.level, patches.row
        self.fields = patches.fields
        self.gauges: Gauges = model.gauges
        self.breach: Mapping[str, float] = model.breach

    @property
    def lo(self) -> np.ndarray:
        """Each patch's first cell (n, 2), x first, in cells of its own level."""
        return self.model.grid.first_cells(self.model.patches.key, self.model.patches.level)

    @property
    def hi(self) -> np.ndarray:
        return self.lo + self.model.grid.patch_size

    @property
    def speed_max(self) -> np.ndarray:
        """For each patch, an upper bound on its speed."""
        return self.model.speed_bounds()[self.model.patches.row]


Hook = Callable[[Boundary], bool | None]


class _Clock:
    """Step times, kept apart for steps with steering off and on."""

    def __init__(self, warm_up: int, log: TextIO | None) -> None:
        self._warm_up = warm_up
        self._log = log
        self._seconds, self._steps = [0.0, 0.0], [0, 0]
        self.restart()

    def restart(self) -> None:
        self._last = time.perf_counter()

    def tick(self, model: Model, steered: bool) -> None:
        began, self._last = self._last, time.perf_counter()
        seconds = self._last - began
        if self._warm_up:
            self._warm_up -= 1
        else:
            self._seconds[steered] += seconds
            self._steps[steered] += 1
        if self._log:
            self._log.write(f"{model.step} {time.time():.6f} {seconds * 1e3:.4f} {steered:d} {model.moved_fraction}\n")

    def pace(self, step_s: float) -> None:
        if (left_s := self._last + step_s - time.perf_counter()) > 0:
            time.sleep(left_s)

    def mean_ms(self, *kinds: bool) -> float | None:
        steps = sum(self._steps[kind] for kind in kinds)
        return round(sum(self._seconds[kind] for kind in kinds) / steps * 1e3, 4) if steps else None


class Simulation:
    """A model, its steering if it has any, and the loop. All of it is collective."""

    def __init__(self, options: Options, comm: Communicator, hook: Hook | None, interrupted: Callable[[], bool]):
        self._options = options
        self._hook = hook
        self._interrupted = interrupted
        self._hook_is_done = False
        self._deadline = float("inf")
        saved = checkpoint.find(options)
        if options.resume and not saved and comm.rank == 0:
            print(f"saltmarsh: no checkpoint in {options.checkpoint_dir} yet; starting at step 0", file=sys.stderr)
        self._steered: Steered | None = None
        if options.steering:
            from saltmarsh import steered  # a bare run must not load the steering library

            self._steered = steered.Steered(options, comm, saved.manifest.steering if saved else None)
        self.model = Model(options, comm, self._steered.memory if self._steered else Memory(), saved)
        if saved:
            saved.restore(self.model)
        self._resumed = saved is not None
        if self._steered:
            self._steered.declare(self.model)
        self._active = self._steered  # None while steering is off
        self._turn = self._next_turn = Turn.STEERED
        self._sweeps_s: deque[float] = deque(maxlen=TURN_STEPS_MAX)
        self._memories = {Turn.STEERED: self.model.patches.memory, Turn.BARE: Memory(), Turn.CONTROL: Memory()}

    def run(self) -> Summary:
        options, model = self._options, self.model
        with ExitStack() as stack:
            log = None
            if options.step_log and model.comm.rank == 0:
                log = stack.enter_context(open(options.step_log, "a" if options.resume else "w", buffering=1))
            going = self._begin()
            if options.duration:
                self._deadline = time.monotonic() + options.duration
            clock = _Clock(options.warm_up, log)
            while going:
                if options.alternate and model.step % options.alternate == 0:
                    self._next_turn = Turn.BARE if model.step // options.alternate % 2 else Turn.STEERED
                if self._next_turn is not self._turn:
                    self._switch(self._next_turn)
                    clock.restart()
                model.advance()
                self._sweeps_s.append(model.sweeping_s)
                if options.pace_ms and not options.steps:
                    clock.pace(options.pace_ms / 1e3)
                going = self._boundary()
                clock.tick(model, self._active is not None)
        if self._steered:
            if not self._active:
                self._switch(Turn.STEERED)
                self._boundary(last=True)
            if self._steered.close() and self._hook:
                self._hook(Boundary(self.model, self._turn))
        self._save()
        return self._summary(clock)

    def _begin(self) -> bool:
        if not self._resumed:
            return self._boundary()
        self.model.refresh_dt()  # a checkpoint is written after its step's commands, so that boundary is over
        return not 0 < self._options.steps <= self.model.step

    def _boundary(self, last: bool = False) -> bool:
        """Agree on dt, apply commands and publish. Returns whether to go on, alike on all ranks."""
        options, model = self._options, self.model
        stopping = self._hook_is_done or self._interrupted() or time.monotonic() > self._deadline
        last = last or stopping or 0 < options.steps <= model.step
        model.dt, last = (self._active or model).end_step(self._propose, last)
        if model.dt < 0:
            self._next_turn, model.dt = Turn(int(model.dt)), model.least(model.stable_dt())
        if self._hook and self._hook(Boundary(model, self._turn)):
            self._hook_is_done = True
        if self._active and self._active.wants_checkpoint:
            self._save(is_asked_for=True)
        elif model.step and model.step % options.checkpoint_every == 0:
            self._save()
        return not last

    def _propose(self) -> float:
        return float(self._turn_due() or self.model.stable_dt())

    def _turn_due(self) -> Turn | None:
        """The turn that rank 0 wants next, if this one is over."""
        if self._options.turn is None or self.model.comm.rank:
            return None
        turn = self.model.timetable.turn_at(time.time())
        return None if turn is self._turn else turn

    def _save(self, is_asked_for: bool = False) -> None:
        steered = self._steered
        if directory := self._options.checkpoint_dir or (is_asked_for and checkpoint.default_directory()):
            folder = checkpoint.save(
                Path(directory), self.model, steered.checkpoint() if steered else None, is_asked_for
            )
            if steered:
                steered.saved(folder)

    def _switch(self, turn: Turn) -> None:
        """Turn steering on or off. Off means ordinary memory too, as in a bare run."""
        self.model.patches.change_memory(self._memories[turn])
        self._turn = self._next_turn = turn
        self._active = self._steered if turn is Turn.STEERED else None
        self._log_sweeps()
        self.model.comm.barrier()

    def _log_sweeps(self) -> None:
        """Beside the step log, note the slowest rank's time in the stencil for each step of the last turn."""
        model, longest_s = self.model, -np.array(self._sweeps_s)
        self._sweeps_s.clear()
        model.comm.minimum(longest_s)
        if self._options.step_log and self._options.turn is not None and model.comm.rank == 0:
            with open(f"{self._options.step_log}.stencil", "a") as log:
                first = model.step + 1 - len(longest_s)
                log.writelines(f"{step} {-it * 1e3:.4f}\n" for step, it in enumerate(longest_s, first))

    def _summary(self, clock: _Clock) -> Summary:
        model = self.model
        high, low = divmod((model.patches.checksum() + model.gauges.checksum()) % 2**64, 2**32)
        totals = np.array([high, low, len(model.patches), *astuple(model.mesh.counts)])
        volume = np.array([model.patches.volume()])
        model.comm.sum(totals)
        model.comm.sum(volume)
        high, low, patches, *counts = totals.tolist()
        summary = {
            "steps": model.step,
            "mean_step_ms": clock.mean_ms(False, True),
            "checksum": f"{(high * 2**32 + low) % 2**64:016x}",
            "time": model.time,
            "ranks": model.comm.size,
            "patches": patches,
            **asdict(Counts(*counts)),
            "volume": float(volume[0]),
        }
        if self._options.alternate or (self._options.turn is not None and self._steered):
            summary |= {"steered_step_ms": clock.mean_ms(True), "bare_step_ms": clock.mean_ms(False)}
        return summary
