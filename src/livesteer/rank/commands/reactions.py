"""Collects commands' effects for the solver, and calls the functions that it has registered for them.

A reaction has so many *turns* in a step, and an entry whose reaction has none left waits for the next step. A series
would take one at every step. But it only gives a parameter its present value, so its reactions are *owed*: they run
once for all series, and share that turn with the step's first command if that sets parameters too. One that has
turns enough for all series is never owed, so that its failure concerns only the series that has caused it.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence

from livesteer.model.entries import (
    STOP,
)
from livesteer.rank.collectives.failures import Failures, describe
from livesteer.rank.commands.plans import RUNNING_MAX


class Reactions:
    def __init__(self, failures: Failures, effects: set[str]) -> None:
        self.by_effect: dict[str, tuple[Callable[[], str | None], int]] = {}  # Each has so many turns in a step.
        self.effects = effects  # The solver has yet to be given these.
        self.is_exhausted = False  # True if some reaction has had all its turns in this batch.
        self.ignores_stop = False  # True while a command is repeated after which an earlier attempt went on.
        self.owed: list[str] = []
        self.owes = False  # True while series move their parameters.
        self._failures = failures
        self._turns: dict[str, int] = {}

    def begin_batch(self) -> None:
        self._turns.clear()
        self.is_exhausted = False

    def lacks_turn(self, declared: Sequence[str]) -> bool:
        return any([self._turns[it] >= self.by_effect[it][1] for it in ("applied", *declared) if it in self._turns])

    def are_owed(self, declared: Sequence[str]) -> bool:
        """Whether all the reactions to such a command are to run anyway."""
        return bool(self.owed) and all([it in self.owed for it in ("applied", *declared) if it in self.by_effect])

    @property
    def has_run(self) -> bool:
        return bool(self._turns)

    def run(self, declared: Sequence[str]) -> str | None:
        """Note a command's effects. Returns None if no reaction has run, and otherwise why one failed here, or ""."""
        if self.ignores_stop:
            declared = [it for it in declared if it != STOP]
        self.effects.update(effects := ("applied", *declared))
        if self.owes:
            self.owed += [it for it in effects if it in self.by_effect and self.by_effect[it][1] <= RUNNING_MAX]
            effects = tuple([it for it in effects if it not in self.owed])
        return self._call(effects) if self.by_effect else None

    def pay(self, but: Sequence[str] = ()) -> str | None:
        """Run those that are owed, as `run` does. That ends no batch."""
        was_exhausted = self.is_exhausted
        error = self._call([it for it in self.owed if it not in but])
        self.is_exhausted = was_exhausted
        return error

    def _call(self, effects: Sequence[str]) -> str | None:
        error = None
        if self.owed:
            self.owed = [it for it in self.owed if it not in effects]
        for effect in dict.fromkeys(effects):
            if effect in self.by_effect:
                reaction, per_step = self.by_effect[effect]
                error = error or ""
                try:
                    lost = reaction()  # A write that has not reached the solver fails the command, and the job goes on.
                    error = error or lost or ""
                except BaseException as failure:
                    self._failures.hold(failure)
                    self._failures.watch(describe(failure))
                    error = error or f"the reaction to {effect!r} raised {describe(failure)}"
                self._turns[effect] = self._turns.get(effect, 0) + 1
                self.is_exhausted |= self._turns[effect] >= per_step
        return error
