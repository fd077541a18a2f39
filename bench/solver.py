"""Saltmarsh as the benchmarks run it: able to take turns, to pad its ranks, and to slow its collectives.

    python -m bench.solver FOLLOWER PAD_MS COLLECTIVE_MS [--three-calls] [SALTMARSH'S OPTIONS]

It changes Saltmarsh from outside, so that earlier releases of it can be timed in the same way.
"""

from __future__ import annotations

import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from bench.collectives import Collectives
from bench.sweeps import Sweeps
from bench.timeline.marks import FOLDER_NAME, Marks
from bench.turns import TurnTaker, plan_params


def by_three_calls(steering: Any, model: Any) -> Callable[..., Any]:
    """A stand-in for `end_step`, as a solver that calls `agree`, `apply` and `publish` would end its step."""

    def least(value: Any, reduce: Callable[[float], float]) -> Any:
        return np.array(list(map(reduce, value))) if np.ndim(value) else reduce(value)

    def end_step(step: int, time: float, propose: Callable[[], Any], *, last: bool = False) -> Any:
        own = propose()
        value = least(np.full(np.shape(own), -np.inf)[()] if last else own, steering.agree)
        last, revision = bool(np.any(value == -np.inf)), model.patches.revision
        effects = steering.apply(step, time, last=last)
        own = propose() if effects else own
        if last or "dt" in effects or model.patches.revision != revision:
            value = least(own, model.least)
        steering.publish(step, time)
        return value, effects | {"last"} if last else effects

    return end_step


def take_turns(follower: str, sweeps: Sweeps, collectives: Collectives, three_calls: bool = False) -> None:
    from saltmarsh import steered

    marks = Marks(Path(os.environ[FOLDER_NAME])) if FOLDER_NAME in os.environ else None

    class Turning(steered.Steered):
        def declare(self, model: Any) -> None:
            self._taker, self._fetched_step = TurnTaker(follower, model.comm, sweeps, marks), -1
            super().declare(model)
            self._plan = self._steering.parameters("turns", **plan_params())
            self._agree = getattr(self, "agree", None)
            if three_calls:
                self._steering.end_step = by_three_calls(self._steering, model)

        def _water_field(self, name: str) -> Any:
            if (step := self._model.step) != self._fetched_step:
                self._fetched_step = step
                if fetch_s := self._taker.fetch_s(step):
                    time.sleep(fetch_s)
            return self._model.patches.fields[name]

        def end_step(self, *given: Any, **named: Any) -> Any:
            result = (super() if self._taker.steers else self._model).end_step(*given, **named)
            self._taker.passed(self._model.step, self._plan, self._steering, collectives.take())
            return result

        def apply_and_publish(self, *given: Any, **named: Any) -> None:
            """Earlier releases end a step with this and `agree`."""
            model = self._model
            if self._taker.steers:
                super().apply_and_publish(*given, **named)
            else:
                model.gauges.record(model.step)
            self._taker.passed(model.step, self._plan, self._steering, collectives.take())
            self.agree = self._agree if self._taker.steers else model.least

    steered.Steered = Turning


if __name__ == "__main__":
    sys.modules["scipy.linalg.cython_blas"] = None  # as `python -m saltmarsh` does, to start sooner
    from saltmarsh.cli import main

    follower, pad_ms, collective_ms, *rest = sys.argv[1:]
    take_turns(follower, Sweeps(float(pad_ms) / 1e3), Collectives(float(collective_ms) / 1e3), "--three-calls" in rest)
    main([it for it in rest if it != "--three-calls"], "saltmarsh")
