"""Collects commands' effects for the solver, and calls the functions that it has registered for them."""

from __future__ import annotations

from collections.abc import Callable, Sequence

from livesteer.model.entries import (
    STOP,
)
from livesteer.rank.collectives.failures import Failures, describe


class Reactions:
    def __init__(self, failures: Failures, effects: set[str]) -> None:
        self.by_effect: dict[str, tuple[Callable[[], None], int]] = {}  # Each has so many turns in a step.
        self.effects = effects  # The solver has yet to be given these.
        self.is_exhausted = False  # True if some reaction has had all its turns in this batch.
        self.ignores_stop = False  # True while a command is repeated after which an earlier attempt went on.
        self._failures = failures
        self._turns: dict[str, int] = {}

    def begin_batch(self) -> None:
        self._turns.clear()
        self.is_exhausted = False

    def run(self, declared: Sequence[str]) -> str | None:
        """Note a command's effects. Returns None if no reaction has run, and otherwise why one failed here, or ""."""
        error = None
        if self.ignores_stop:
            declared = [it for it in declared if it != STOP]
        self.effects.update(effects := ("applied", *declared))
        for effect in dict.fromkeys(effects) if self.by_effect else ():
            if effect in self.by_effect:
                reaction, per_step = self.by_effect[effect]
                error = error or ""
                try:
                    reaction()
                except BaseException as failure:
                    self._failures.hold(failure)
                    self._failures.watch(describe(failure))
                    error = error or f"the reaction to {effect!r} raised {describe(failure)}"
                self._turns[effect] = self._turns.get(effect, 0) + 1
                self.is_exhausted |= self._turns[effect] >= per_step
        return error
