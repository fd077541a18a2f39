"""Collects commands' effects for the solver, and calls the functions that it has registered for them.

A reaction runs straight after each command that has its effect. A series only gives a parameter its present value, so
its reactions are *owed*: they run once for all series, before the step's first command.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence

import numpy as np

from livesteer.budget import clock
from livesteer.model.entries import STOP
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.failures import Failures, describe

_UNTIMED_S = (
    0.25  # A schedule can't be taken back, so a reaction that has never run is taken to be as slow as a regrid.
)


class Reactions:
    __slots__ = ("__dict__", "effects", "ignores_stop")  # native/trials.c uses these in place.

    def __init__(self, failures: Failures, effects: set[str]) -> None:
        self.by_effect: dict[str, Callable[[], str | None]] = {}
        self.each_series: dict[str, bool] = {}  # If so it is never owed, and a failure concerns only one series.
        self.effects = effects  # The solver has yet to be given these.
        self.ignores_stop = False  # True while a command is repeated after which an earlier attempt went on.
        self.owed: list[str] = []
        self.owes = False  # True while series move their parameters.
        self._failures = failures
        self._took_s: dict[str, tuple[float, float]] = {}  # by effect: its last two calls on this rank
        self._prices_s: dict[str, float] = {}  # These are alike on all ranks, and last until the next call.

    def declare_cost(self, effect: str, cost_s: float | None) -> None:
        self._took_s[effect] = (_UNTIMED_S, math.inf) if cost_s is None else (cost_s, math.inf)
        self._prices_s.pop(effect, None)

    def price_s(self, declared: Sequence[str], comm: Communicator) -> float:
        """What the reactions to these effects take of the slowest rank, one stall apart. Collective."""
        effects = [it for it in dict.fromkeys(("applied", *declared)) if it in self.by_effect]
        if unpriced := [it for it in effects if it not in self._prices_s]:
            comm.minimum(votes := -np.array([min(self._took_s[it]) for it in unpriced]))
            self._prices_s.update(zip(unpriced, (-votes).tolist(), strict=True))
        return sum([self._prices_s[it] for it in effects])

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
                error, began_s = error or "", clock.held_s()
                try:
                    lost = reaction()  # A write that has not reached the solver fails the command, and the job goes on.
                    error = error or lost or ""
                except BaseException as failure:
                    self._failures.hold(failure)
                    self._failures.watch(describe(failure))
                    error = error or f"the reaction to {effect!r} raised {describe(failure)}"
                self._took_s[effect] = self._took_s[effect][1], clock.held_s() - began_s
                self._prices_s.pop(effect, None)
        return error
