"""What a stock command costs one rank: `python -m experiments.speed.commands`.

Each figure is the CPU time of a boundary with the commands less that of a boundary with none,
in a steered attempt that writes receipts. Each step follows 100 MB of other work, and has a new layout. The mesh has an
`on_edit`, as Saltmarsh's has. Reductions are counted, and cost nothing. With `--wary`, the solver vouches for nothing.
"""

from __future__ import annotations

import sys
import tempfile
import time

import numpy as np
from msgspec.structs import replace

import livesteer
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.comm import Alone
from livesteer.rank.opening import AttemptStart, LogSource
from livesteer.wire import codec

SIDE, CELLS, ROUNDS = 22, 32, 31
BOXES = {"elsewhere": (30, 30, 34, 34), "1 patch": (0.2, 0.2, 0.7, 0.7), "25": (0.5, 0.5, 4.5, 4.5)}
OTHER_WORK = np.zeros(12_000_000)
NEWEST = {"format": 4} if "format" in Command.__struct_fields__ else {}


class Counted(Alone):
    reductions = 0

    def minimum(self, values: np.ndarray) -> None:
        self.reductions += 1


def measure(command: Command, count: int, vouches: bool, folder: str) -> tuple[float, float]:
    """The microseconds and the reductions, for each. Steps with and without `count` commands alternate."""
    digest, comm = genesis("run"), Counted()
    whole = {"region": [0.0, 0.0, 88.0, 88.0]} if "region" in command.args else {}  # A field is trusted once written.
    bodies = map(codec.encode, [replace(command, args=command.args | whole), *[command] * (ROUNDS * count - 1)])
    entries = [Entry(index, body, digest := chain(digest, body)) for index, body in enumerate(bodies, 1)]
    opening = AttemptStart(Script("run"), None, 1, Cluster("run", "", [], [], [], shm_dir=folder))
    steering = livesteer.Steering(comm, opening, LogSource(None, None), "n")
    fields = {"level": livesteer.Field("m", low=-1e6, high=1e6)}
    water = steering.mesh("water", domain=(0, 0, 88, 88), cells=(88 * CELLS, 88 * CELLS), fields=fields)
    steering.parameters("knobs", gain=livesteer.Param(0.0))
    lo = np.indices((SIDE, SIDE)).reshape(2, -1).T * CELLS
    water["level"] = lambda array=np.ones((len(lo), CELLS, CELLS)): array
    water.on_edit = lambda field, rows: None
    if vouches:
        getattr(steering, "vouch_for_writes", int)()
    rhythm = steering._boundary.accounts.rhythm
    rhythm._plan_commands = rhythm._plan_ballots = lambda *_: None  # No batch waits, whatever it costs.
    ledger, spent = steering._commands.ledger, []
    for step in range(2 * ROUNDS):
        water.set_layout(np.zeros(len(lo)), lo, lo + CELLS)
        OTHER_WORK[...] += 1
        reductions, started = comm.reductions, time.thread_time()
        ledger.take(entries[ledger.have : ledger.have + count * (step % 2)])
        steering.agree(1.0)
        steering.apply(step, float(step))
        steering.publish(step, float(step))
        spent.append((1e6 * (time.thread_time() - started), comm.reductions - reductions))
    assert steering.index == len(entries)
    microseconds, reductions = np.median(spent[1::2], 0) - np.median(spent[::2], 0)
    return microseconds / count, reductions / count


def main(*wanted: str) -> None:
    commands = {"parameter": Command("knobs#0", "set", {"gain": 1.0}, stock=True, after_step=0, **NEWEST)}
    for name in ("add", "set"):
        for label, box in BOXES.items():
            args = {"field": "level", "value": 2.0, "region": list(map(float, box))}
            commands[f"{name} {label}"] = Command("water#0", name, args, stock=True, after_step=0, **NEWEST)
    for label in [it for it in wanted if it != "--wary"] or commands:
        figures = []
        for count in (1, 5, 50):
            with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
                spent_us, reductions = measure(commands[label], count, "--wary" not in wanted, folder)
            figures.append(f"{count} a step: {spent_us:4.0f} us, {reductions:.2f} reductions")
        print(f"{label:14}", "; ".join(figures))


if __name__ == "__main__":
    main(*sys.argv[1:])
