"""What a stock command costs one rank: `python -m experiments.speed.commands`.

Each figure is the CPU time of a boundary with the commands less that of a boundary with none,
in a steered attempt that writes receipts. Each step follows 100 MB of other work, and has a new layout. The mesh has an
`on_edit`, as Saltmarsh's has. Reductions are counted, and cost nothing.
`--account` says where the time goes.
"""

from __future__ import annotations

import sys
import tempfile
import time
from collections import Counter, defaultdict
from itertools import pairwise
from typing import Any

import numpy as np
from msgspec.structs import replace

import livesteer
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.boundary import carry
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec

SIDE, CELLS, ROUNDS = 22, 32, 61
WEIGHTS = (-2, 1, 1)  # of a step with no commands, one with them, and the next
BOXES = {
    "elsewhere": (30, 30, 34, 34),
    "1 patch": (0.2, 0.2, 0.7, 0.7),
    "25": (0.5, 0.5, 4.5, 4.5),
    "all": (0, 0, 30, 30),
}
OTHER_WORK = np.zeros(12_000_000)
NEWEST = {"format": 4} if "format" in Command.__struct_fields__ else {}


class Counted(Alone):
    reductions = 0

    def minimum(self, values: np.ndarray) -> None:
        self.reductions += 1


def measure(command: Command, count: int, folder: str, watch: Any = None) -> tuple[float, float]:
    """The microseconds and the reductions, for each. Every third step has `count`, and the next one their fates."""
    digest, comm = genesis("run"), Counted()
    whole = {"region": [0.0, 0.0, 88.0, 88.0]} if "region" in command.args else {}  # A binding is proved once written.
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
    rhythm = steering._boundary.accounts.rhythm
    rhythm._plan_commands = rhythm._plan_ballots = lambda *_: None  # No batch waits, whatever it costs.
    box, staged, spent = Mailbox(steering._boundary._writer.folder.path), 0, []
    for step in range(3 * ROUNDS):
        water.set_layout(np.zeros(len(lo)), lo, lo + CELLS)
        if step % 3 == 1:
            box.append(entries[staged : (staged := staged + count)])
        OTHER_WORK[...] += 1
        reductions, started = comm.reductions, time.thread_time()
        steering._boundary._voter._called &= step < 9  # The accounts would fall on some kinds of step more often.
        if watch:
            watch(step)
        steering.agree(1.0)
        steering.apply(step, float(step))
        steering.publish(step, float(step))
        sys.settrace(None)
        sys.setprofile(None)
        spent.append((1e6 * (time.thread_time() - started), comm.reductions - reductions))
    assert steering.index == len(entries)
    microseconds, reductions = WEIGHTS @ np.median(np.reshape(spent, (-1, 3, 2)), 0)
    return microseconds / count, reductions / count


def account(command: Command) -> None:
    """Each function's own bytecodes and median microseconds, beyond those of steps with no commands."""
    bytecodes: Counter[str] = Counter()
    spent_s: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(3 * ROUNDS))
    events: list[tuple[int, float, str, Any]] = []

    def watch(step: int) -> None:
        def trace(frame: Any, event: str, _: object) -> Any:
            frame.f_trace_opcodes = True
            bytecodes[frame.f_code.co_qualname] += (event == "opcode") * WEIGHTS[step % 3]
            return trace

        if step >= 3 * ROUNDS - 3:
            return sys.settrace(trace)
        sys.setprofile(
            lambda frame, event, it: events.append((step, now(), event, it if event == "c_call" else frame.f_code))
        )

    now, stack = time.perf_counter, [""]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        measure(command, 1, folder, watch)
    for (step, at, event, it), after in pairwise(events):
        name = it.__qualname__ + " in " + stack[-1] if event == "c_call" else it.co_qualname
        stack = [*stack, name] if event.endswith("call") else stack[:-1] or [""]
        spent_s[stack[-1]][step] += (after[1] - at) * (after[0] == step)
    spent_us = {name: 1e6 * np.median(it.reshape(-1, 3), 0) @ WEIGHTS for name, it in spent_s.items()}
    print(*[f"{it:4.0f} us {bytecodes[name]:4} {name}" for name, it in spent_us.items() if it > 1.5], sep="\n")
    print(f"{sum(spent_us.values()):4.0f} us {bytecodes.total():4} bytecodes in all")


def main(*wanted: str) -> None:
    carry.room = lambda step_s: carry.WORDS_MAX  # as if steps were long
    commands = {"parameter": Command("knobs#0", "set", {"gain": 1.0}, stock=True, after_step=0, **NEWEST)}
    for name in ("add", "set"):
        for label, box in BOXES.items():
            args = {"field": "level", "value": 2.0, "region": list(map(float, box))}
            commands[f"{name} {label}"] = Command("water#0", name, args, stock=True, after_step=0, **NEWEST)
    for label in [it for it in wanted if it[0] != "-"] or commands:
        if "--account" in wanted:
            account(commands[label])
            continue
        figures = []
        for count in (1, 5, 50):
            with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
                spent_us, reductions = measure(commands[label], count, folder)
            figures.append(f"{count} a step: {spent_us:4.0f} us, {reductions:.2f} reductions")
        print(f"{label:14}", "; ".join(figures))


if __name__ == "__main__":
    main(*sys.argv[1:])
