"""Saltmarsh as the benchmarks run it: able to take turns, to pad its ranks, and to slow its collectives.

    python -m bench.solver FOLLOWER PAD_MS COLLECTIVE_MS [SALTMARSH'S OPTIONS]

It changes Saltmarsh from outside, so that earlier releases of it can be timed in the same way.
"""

from __future__ import annotations

import sys
import time
from typing import Any

from bench.collectives import Collectives
from bench.sweeps import Sweeps
from bench.turns import TurnTaker, plan_params


def take_turns(follower: str, sweeps: Sweeps, collectives: Collectives) -> None:
    from saltmarsh import steered

    class Turning(steered.Steered):
        def declare(self, model: Any) -> None:
            self._taker, self._fetched_step = TurnTaker(follower, model.comm, sweeps), -1
            super().declare(model)
            self._plan = self._steering.parameters("turns", **plan_params())
            self._agree = self.agree

        def _water_field(self, name: str) -> Any:
            if (step := self._model.step) != self._fetched_step:
                self._fetched_step = step
                if fetch_s := self._taker.fetch_s(step):
                    time.sleep(fetch_s)
            return self._model.patches.fields[name]

        def apply_and_publish(self, *given: Any, **named: Any) -> None:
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

    take_turns(sys.argv[1], Sweeps(float(sys.argv[2]) / 1e3), Collectives(float(sys.argv[3]) / 1e3))
    main(sys.argv[4:], "saltmarsh")
