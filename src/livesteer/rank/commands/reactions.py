"""Collects commands' effects for the solver, and calls the functions that it has registered for them.

A reaction runs straight after each command that has its effect. A series only gives a parameter its present value, so
its reactions are *owed*: they run once for all series, before the step's first command.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence

from livesteer.model.entries import STOP
from livesteer.rank.collectives.failures import Failures, describe


class Reactions:
    def __init__(self, failures: Failures, effects: set[str]) -> None:
        self.by_effect: dict[str, Callable[[], str | None]] = {}
        self.each_series: dict[str, bool] = {}  # If so it is never owed, and a failure concerns only one series.
        self.effects = effects  # The solver has yet to be given these.
        self.ignores_stop = False  # True while a command is repeated after which an earlier attempt went on.
        self.owed: list[str] = []
        self.owes = False  # True while series move their parameters.
        self._failures = failures

    def follow(self, declared: Sequence[str]) -> bool:
        """Whether any reaction follows a command with these effects."""
        return not self.by_effect.keys().isdisjoint(("applied", *declared))

    def run(self, declared: Sequence[str]) -> str | None:
        """Note a command's effects. Returns None if no reaction has run, and otherwise why one failed here, or ""."""
        if self.ignores_stop:
            declared = [it for it in declared if it != STOP]
        self.effects.update(effects := ("applied", *declared))
        if self.owes:
            self.owed += [it for it in effects if it in self.by_effect and not self.each_series[it]]
            effects = tuple([it for it in effects if it not in self.owed])
        return self._call(effects) if self.by_effect else None

    def pay(self, but: Sequence[str] = ()) -> str | None:
        """Run those that are owed, as `run` does."""
        return self._call([it for it in self.owed if it not in but])

    def _call(self, effects: Sequence[str]) -> str | None:
        error = None
        if self.owed:
            self.owed = [it for it in self.owed if it not in effects]
        for effect in dict.fromkeys(effects):
            if effect in self.by_effect:
                reaction = self.by_effect[effect]
                error = error or ""
                try:
                    lost = reaction()  # A write that has not reached the solver fails the command, and the job goes on.
                    error = error or lost or ""
                except BaseException as failure:
                    self._failures.hold(failure)
                    self._failures.watch(describe(failure))
                    error = error or f"the reaction to {effect!r} raised {describe(failure)}"
        return error
