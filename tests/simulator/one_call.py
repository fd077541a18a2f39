"""Generated solvers that end a step with `end_step`, or with the three calls, and compute the same either way.

Their next time step depends on every value that a command can write, so one from before a write changes all that
follows. reference.py runs them on the three calls alone.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Any, Literal

import numpy as np

from tests.simulator.checks import require
from tests.simulator.programs import FLOATS, PLANNED, Exchange, Program, Solver, State
from tests.simulator.toy import PATCHES

Form = Literal["one call", "three calls", "mixed"]
FORMS: tuple[Form, ...] = ("one call", "one call", "three calls", "mixed")


@dataclass(frozen=True)
class OneCallProgram(Program):
    proposes_vector: bool  # Its length changes from step to step.
    has_requests: bool  # Some commands have a check and no handler.
    ends_on_one_rank: bool  # Only the last rank passes `last`.
    mirrors_gain: bool  # A reaction copies that parameter, and nothing of the solver's may run before it has.

    @classmethod
    def draw(cls, random: Random) -> OneCallProgram:
        habits = vars(Program.draw(random))
        own = {name: random.random() < 0.6 for name in ("proposes_vector", "has_requests", "ends_on_one_rank")}
        own["mirrors_gain"] = random.random() < 0.25
        return cls(**habits | {"lazy": random.random() < 0.6, "agrees": random.random() < 0.85}, **own)

    def solver(self, *arguments: Any, form: Form = "three calls") -> Solver:
        return OneCallSolver(self, *arguments, form)


class OneCallSolver(Solver):
    program: OneCallProgram

    def __init__(
        self, program: OneCallProgram, steering: Any, rank: int, size: int, exchange: Exchange, saved: State, form: Form
    ) -> None:
        self._form = form
        self._handling = -1, 0
        self._queues: list[Any] = []
        super().__init__(program, steering, rank, size, exchange, saved)
        if program.lazy:
            steering.on_access(self._lay_out)
        self._mirror_gain()
        if program.mirrors_gain and program.agrees:
            steering.react("dt", self._mirror_gain)

    def boundary(self, step: int, last: bool) -> None:
        if not self.program.lazy:
            self._lay_out()
        is_one_call = self._form == "one call" or (self._form == "mixed" and Random(step).random() < 0.5)
        least, effects = (self._end_in_one_call if is_one_call else self._end_in_three_calls)(step, last)
        self._take_requests()
        self._respond(effects)
        if self.program.agrees:
            for value in np.ravel(least).tolist():
                self._mix(value)
            self._dt = 1 + self._mixed % 3
        if self.program.renews_after_apply:
            self._age()
        self._mix(self._knobs["gain"] + (0 if self._gone_steps else self._tally["count"]))

    def end(self) -> None:
        super().end()
        self._take_requests()

    def _end_in_one_call(self, step: int, last: bool) -> tuple[Any, frozenset[str]]:
        program, ended = self.program, []
        is_told = self._rank == self._size - 1 or not (program.agrees and program.ends_on_one_rank)
        propose = self._propose if program.agrees else None
        self._catching(lambda: ended.extend(self.steering.end_step(step, self.time, propose, last=last and is_told)))
        if not ended:
            return self._least(), frozenset()
        require(("last" in ended[1]) == last, "last step", f"step {step} has the effects {ended[1]}")
        return ended[0], ended[1] - {"last"}

    def _end_in_three_calls(self, step: int, last: bool) -> tuple[Any, frozenset[str]]:
        if self.program.agrees:
            self.steering.agree(1.0)
        effects = self._catching(lambda: self.steering.apply(step, self.time, last=last))
        least = self._least()
        self.steering.publish(step, self.time)
        return least, effects

    def _mirror_gain(self) -> None:
        self._gain = self._knobs["gain"]

    def _least(self) -> Any:
        if self.program.agrees:
            return np.min(list(self._exchange({self._rank: self._propose()}).values()), 0)

    def _propose(self) -> Any:
        """A number for each patch and point, and infinity for those of other ranks."""
        is_mirrored = self._gain == self._knobs["gain"] or not self.program.mirrors_gain
        require(is_mirrored, "reaction", "the solver was asked for its proposal between a command and its reaction")
        cells, knobs = self._cells(), self._knobs["gain"] + int(self._knobs["tide"])
        values = [cells.get(("level", it), np.inf) + 7 * cells.get(("bed", it), 0) + knobs for it in range(PATCHES)]
        masses = dict(zip(self._ids, self._mass.tolist(), strict=True))
        values += [masses.get(it, np.inf) for it in range(FLOATS)] + [0.0] * (self.steps % 3)
        return (
            values
            if self.program.proposes_vector
            else min([it * 7919 % 1009 for it in values if 0 < it < np.inf] + [1009])
        )

    def _hear_edit(self, field: str, rows: Any) -> None:
        """Only one rank refuses, so the others must take back what they have written."""
        command = self.steering.step, self.steering.index
        if rows is None:  # A handler's edit is never refused, and nor is its undoing.
            self._handling = command
        elif command != self._handling and self.steps % 2 and PATCHES // 2 in np.array(self._patches, int)[rows]:
            raise RuntimeError(f"the middle is busy {PLANNED}")

    def _declare_stirring(self, row: Any) -> None:
        if not self.program.has_requests:
            return super()._declare_stirring(row)
        self._queues += [
            row.request(self._check_fit, name="stir_if_fit"),
            row.request(self._stir_at_times, name="stir"),
        ]

    def _stir_at_times(self, target: Any, number: int, patch: int) -> Callable[[], None] | None:
        """A check that makes a third of its calls run a handler."""
        return None if number % 3 else partial(self._stir, target, number, patch)

    def _stir(self, target: Any, number: int, patch: int) -> None:
        """It shows whether the requests before it, and no others, have been handed over."""
        super()._stir(target, number + sum(map(len, self._queues)), patch)

    def _take_requests(self) -> None:
        for queue in self._queues:
            while queue:
                self._mix(sum(queue.popleft().values()))
