"""What a stock command costs one rank: `python -m experiments.speed.commands`. It also runs at 61162b4.

The commands are due as in a replay, so the budget plays no part. Each figure is the CPU time of taking them, `apply`
and `publish`, less that of a boundary with no command. "Cold" is one command a step after 100 MB of other work, with a
new layout, and "warm" is 50 in one step.
"""

from __future__ import annotations

import time

import numpy as np

import livesteer
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.comm import Alone
from livesteer.rank.opening import AttemptStart, LogSource
from livesteer.wire import codec

SIDE, CELLS, ROUNDS = 22, 32, 41
BOXES = {"elsewhere": (30, 30, 34, 34), "1 patch": (0.2, 0.2, 0.7, 0.7), "25": (0.5, 0.5, 4.5, 4.5)}
BOXES["all 484"] = (0, 0, 30, 30)
OTHER_WORK = np.zeros(12_000_000)


def cost_us(command: Command, count: int) -> float:
    """Steps with and without commands alternate."""
    digest, body = genesis("run"), codec.encode(command)
    entries = [Entry(index + 1, body, digest := chain(digest, body)) for index in range(ROUNDS * count)]
    steering = livesteer.Steering(Alone(), AttemptStart(Script("run")), LogSource(None, None), "n")
    owner = getattr(steering, "_commands", None) or steering._applier
    due = owner.due if hasattr(owner, "due") else owner._saved_steps
    fields = {"level": livesteer.Field("m", low=-1e6, high=1e6)}
    water = steering.mesh("water", domain=(0, 0, 88, 88), cells=(88 * CELLS, 88 * CELLS), fields=fields)
    steering.parameters("knobs", gain=livesteer.Param(0.0))
    lo, spent_s = np.indices((SIDE, SIDE)).reshape(2, -1).T * CELLS, []
    water["level"] = lambda array=np.ones((len(lo), CELLS, CELLS)): array
    for step in range(2 * ROUNDS):
        water.set_layout(np.zeros(len(lo)), lo, lo + CELLS)
        OTHER_WORK[...] += 1
        steering.agree(1.0)
        started = time.thread_time()
        if step % 2:
            owner.ledger.take(entries[owner.ledger.have : owner.ledger.have + count])
            due.extend([step] * count)
            if hasattr(steering, "_boundary"):
                steering._boundary._commanding = True
        steering.apply(step)
        steering.publish(step, 0.0)
        spent_s.append(time.thread_time() - started)
    assert steering.index == len(entries)
    return float(np.median(spent_s[1::2]) - np.median(spent_s[::2])) * 1e6 / count


def main() -> None:
    commands = {"parameter": Command("knobs#0", "set", {"gain": 1.0}, stock=True)}
    for name in ("add", "set"):
        for label, box in BOXES.items():
            args = {"field": "level", "value": 1.0, "region": list(map(float, box))}
            commands[f"{name} {label}"] = Command("water#0", name, args, stock=True)
    for label, command in commands.items():
        print(f"{label:14} cold {cost_us(command, 1):6.0f} us, warm {cost_us(command, 50):7.1f} us")


if __name__ == "__main__":
    main()
