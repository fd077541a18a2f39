"""Saltmarsh as the benchmarks run it: able to take turns, and to pad its ranks to equal work.

    python -m bench.solver FOLLOWER PAD_MS [SALTMARSH'S OPTIONS]

It changes Saltmarsh from outside, so that earlier releases of it can be timed in the same way.
"""

from __future__ import annotations

import sys
from typing import Any

from bench.turns import TurnTaker, plan_params, spin


def pad_stencil(pad_s: float) -> None:
    """Make the stencil take each rank this much CPU time. No rank then has slack in which steering could hide."""
    from saltmarsh.model import Model

    run_stencil = Model._run_stencil

    def padded(model: Model) -> None:
        run_stencil(model)
        spin(pad_s - model.sweeping_s)

    if pad_s:
        Model._run_stencil = padded


def take_turns(follower: str) -> None:
    from saltmarsh import steered

    class Turning(steered.Steered):
        def declare(self, model: Any) -> None:
            super().declare(model)
            self._plan = self._steering.parameters("turns", **plan_params())
            self._taker = TurnTaker(follower, model.comm.rank)
            self._agree = self.agree

        def apply_and_publish(self, *given: Any, **named: Any) -> None:
            model = self._model
            if self._taker.steers:
                super().apply_and_publish(*given, **named)
            else:
                model.gauges.record(model.step)
            self._taker.passed(model.step, self._plan, self._steering)
            self.agree = self._agree if self._taker.steers else model.least

    steered.Steered = Turning


if __name__ == "__main__":
    sys.modules["scipy.linalg.cython_blas"] = None  # as `python -m saltmarsh` does, to start sooner
    from saltmarsh.cli import main

    pad_stencil(float(sys.argv[2]) / 1e3)
    take_turns(sys.argv[1])
    main(sys.argv[3:], "saltmarsh")
