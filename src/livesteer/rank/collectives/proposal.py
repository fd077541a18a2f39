"""The numbers that a solver reduces at the end of a step, such as its next dt.

They ride in whichever reduction comes after the step's last change. That is the ballot's, unless a handler or a
reaction runs after it. A minimum over NaN depends on the order of the ranks, so each number has a second word, which
says whether it is one.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from math import nan
from typing import Any

import numpy as np

from livesteer.model.errors import UsageError
from livesteer.model.region import brief
from livesteer.rank.collectives.comm import Communicator, least_of


class Proposal:
    """`least` holds the reduced words, or None while no reduction has seen the present state."""

    __slots__ = ("_is_single", "_run_solver", "function", "is_stale", "least", "width")

    def __init__(self, run_solver: Callable[[Callable[[], Any]], Any]) -> None:
        self.least: Sequence[float] | None = None
        self.is_stale = True  # This rank's state has changed since the solver was last asked.
        self.width = 0  # The ballot has had so many of its words.
        self.function: Any = None  # There is one inside `end_step`.
        self._run_solver = run_solver
        self._is_single = True

    def ask(self) -> list[float]:
        """This rank's words, from within a timed call."""
        return self.words_of(self._run_solver(self.function))

    def words_of(self, given: Any) -> list[float]:
        """For what the function has just returned."""
        self.is_stale = False
        if type(given) is float:
            self._is_single = True
            return [given, 1.0] if given == given else [0.0, 0.0]
        self._is_single = False
        if type(given) is not list or set(map(type, given)) != {float}:  # NumPy is slow with cold caches.
            numbers = np.asarray(given)
            if numbers.dtype.kind not in "fiub" or numbers.ndim > 1:
                raise UsageError(f"end_step's function must return a number or a list of numbers, not {brief(given)}")
            self._is_single, given = not numbers.ndim, numbers.astype(np.float64).ravel().tolist()
        return [it if it == it else 0.0 for it in given] + [float(it == it) for it in given]

    def reduce(self, comm: Communicator) -> None:
        """In a reduction of its own. Collective."""
        self.least = least_of(comm, *self.ask(), 0.0)[:-1]  # A communicator need not take an empty array.

    def value(self) -> Any:
        least = self.least
        assert least is not None
        if self._is_single:
            return least[0] if least[1] else nan
        count = len(least) // 2
        return np.array(least[:count]) if all(least[count:]) else np.where(least[count:], least[:count], nan)
