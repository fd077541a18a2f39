"""What a stock command costs one rank: `python -m experiments.speed.commands`. It also runs at 8e48277.

Each figure is the time of `apply` and `publish` with the command, less that of a boundary with none, in a steered
attempt that writes receipts. "Cold" is one command a step after 100 MB of other work, with a new layout. "Warm" is one
a step with nothing in between. The mesh has an `on_edit`, as Saltmarsh's has. Reductions are counted, and cost nothing.
"""

from __future__ import annotations

import sys
import tempfile
import time

import numpy as np

import livesteer
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.comm import Alone
from livesteer.rank.opening import AttemptStart, LogSource
from livesteer.wire import codec

SIDE, CELLS, ROUNDS = 22, 32, 101
BOXES = {"elsewhere": (30, 30, 34, 34), "1 patch": (0.2, 0.2, 0.7, 0.7), "25": (0.5, 0.5, 4.5, 4.5)}
OTHER_WORK = np.zeros(12_000_000)
NEWEST = {"format": 4} if "format" in Command.__struct_fields__ else {}


class Counted(Alone):
    reductions = 0

    def minimum(self, values: np.ndarray) -> None:
        self.reductions += 1


def measure(command: Command, cold: bool, folder: str) -> tuple[float, float]:
    """The microseconds and the reductions. Steps with and without the command alternate."""
    digest, body, comm = genesis("run"), codec.encode(command), Counted()
    entries = [Entry(index + 1, body, digest := chain(digest, body)) for index in range(ROUNDS)]
    opening = AttemptStart(Script("run"), None, 1, Cluster("run", "", [], [], [], shm_dir=folder))
    steering = livesteer.Steering(comm, opening, LogSource(None, None), "n")
    fields = {"level": livesteer.Field("m", low=-1e6, high=1e6)}
    water = steering.mesh("water", domain=(0, 0, 88, 88), cells=(88 * CELLS, 88 * CELLS), fields=fields)
    steering.parameters("knobs", gain=livesteer.Param(0.0))
    lo = np.indices((SIDE, SIDE)).reshape(2, -1).T * CELLS
    water["level"] = lambda array=np.ones((len(lo), CELLS, CELLS)): array
    water.on_edit = lambda field, rows: None
    ledger, boundary, spent = steering._commands.ledger, steering._boundary, []
    for step in range(2 * ROUNDS):
        water.set_layout(np.zeros(len(lo)), lo, lo + CELLS)
        if cold:
            OTHER_WORK[...] += 1
        steering.agree(1.0)
        if step % 2:
            ledger.take(entries[ledger.have : ledger.have + 1])
            boundary._last, boundary._commanding = ledger.have, True
        reductions, started = comm.reductions, time.perf_counter()
        steering.apply(step, float(step))
        steering.publish(step, float(step))
        spent.append((1e6 * (time.perf_counter() - started), comm.reductions - reductions))
    assert steering.index == len(entries)
    microseconds, reductions = np.median(spent[1::2], 0) - np.median(spent[::2], 0)
    return microseconds, reductions


def main(*wanted: str) -> None:
    commands = {"parameter": Command("knobs#0", "set", {"gain": 1.0}, stock=True, after_step=0, **NEWEST)}
    for name in ("add", "set"):
        for label, box in BOXES.items():
            args = {"field": "level", "value": 2.0, "region": list(map(float, box))}
            commands[f"{name} {label}"] = Command("water#0", name, args, stock=True, after_step=0, **NEWEST)
    for label in wanted or commands:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as one, tempfile.TemporaryDirectory(dir="/dev/shm") as other:
            cold_us, reductions = measure(commands[label], True, one)
            warm_us, _ = measure(commands[label], False, other)
        print(f"{label:14} cold {cold_us:5.0f} us, warm {warm_us:4.0f} us, {reductions:.0f} reductions")


if __name__ == "__main__":
    main(*sys.argv[1:])
