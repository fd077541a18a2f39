"""What steering adds to a step of Saltmarsh's own Python: `python -m experiments.speed.marginal [WORK]`.

Timers round the library's calls overstate them, since the first call after the stencil warms the interpreter for all
that follow. So one watched rank is steered and bare by turns, and the whole step is timed, less its stencil and regrid.
"""

from __future__ import annotations

import sys
import tempfile
from collections.abc import Callable
from time import perf_counter
from typing import Any

import numpy as np

import livesteer
import saltmarsh
from livesteer.frames import mailbox
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from saltmarsh import regrid, steered, stencil
from saltmarsh.options import Options

TURN_STEPS, TURNS, DROPPED_STEPS = 100, 13, 32


def measure(folder: str, work: float) -> str:
    cluster = Cluster("run", "", [], [], [], shm_dir=folder)
    steering = livesteer.Steering(Alone(), AttemptStart(Script("run"), None, 1, cluster), LogSource(None, None), "n")
    Mailbox(cluster.node_dir("n")).floats[mailbox.WATCHED_UNTIL] = float("inf")
    livesteer.attach, steering.close = lambda *_, **__: steering, lambda: None  # there is no log to seal
    spent_s, rows = [0.0, 0.0], []  # left out, and copying on write

    def timed(call: Callable[..., Any], total: int) -> Callable[..., Any]:
        def run(*arguments: Any) -> Any:
            started = perf_counter()
            result = call(*arguments)
            spent_s[total] += perf_counter() - started
            return result

        return run

    stencil.advance, regrid.Mesh.regrid = timed(stencil.advance, 0), timed(regrid.Mesh.regrid, 0)
    steered._Watched.writable = timed(steered._Watched.writable, 1)

    def note(boundary: saltmarsh.Boundary) -> None:
        now = perf_counter()
        rows.append((now, now - spent_s[0], spent_s[1], steering._voter.published, boundary.bare_turn, boundary.step))

    saltmarsh.run(Options(ranks=1, patches=488, work=work, steps=TURN_STEPS * TURNS, alternate=TURN_STEPS), note)
    table = np.array(rows, float)
    steps, (bare, step) = np.diff(table[:, :4], axis=0), table[1:, 4:].T
    used = (step > 2 * TURN_STEPS) & ((step - 1) % TURN_STEPS >= DROPPED_STEPS)
    python_us, bare_us = steps[:, 1] * 1e6, np.median(steps[used & (bare > 0), 1]) * 1e6
    used &= bare == 0
    kept, text = steps[:, 3] > 0, f"step {steps[used, 0].mean() * 1e3:.1f} ms, of which {bare_us:.0f} us is bare Python"
    for label, chosen in (("quiet", used & ~kept), ("kept", used & kept)):
        if chosen.any():
            text += f"; {label} +{np.median(python_us[chosen]) - bare_us:.0f} us ({chosen.sum() / used.sum():.0%})"
    shares = " ".join(f"{share:.2%}" for share in steering._costs.budget.shares)
    return f"{text}; copy on write +{steps[used, 2].mean() * 1e6:.0f} us; charged {shares}"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        print(measure(scratch, float(sys.argv[1]) if sys.argv[1:] else 1.0))
