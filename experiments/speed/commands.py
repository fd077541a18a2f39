"""What a stock command costs one rank, from its mailbox to its outcome: `python -m experiments.speed.commands`.

"Cold" times one command a step after 100 MB of other work, and "storm" 50 in one step. With `--numba`
the rank has loaded Numba, so its writes are compiled. With `--runs` its agent has made the runs.
"""

from __future__ import annotations

import sys
import tempfile
import time
from importlib import import_module

import numpy as np
from msgspec.structs import astuple

import livesteer
from bench.workload import Grid, Load, Order, Schedule
from livesteer.agent.staging import Stager
from livesteer.frames.mailbox import Mailbox
from livesteer.model.budget import Budget
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.comm import Alone
from livesteer.rank.opening import Opening, Source
from livesteer.wire import codec

SIDE, CELLS = 22, 32
BOXES = {"elsewhere": (30, 30, 34, 34), "1 patch": (0.2, 0.2, 0.7, 0.7), "25": (0.5, 0.5, 4.5, 4.5)}
BOXES["all 484"] = (0, 0, 30, 30)


def main(folder: str) -> None:
    Budget.frame_due = lambda self, news: True
    Budget.commands_affordable = lambda self, batch_s: 1000
    cluster = Cluster("run", "", [], [], [], shm_dir=folder)
    steering = livesteer.Steering(Alone(), Opening(Script("run"), None, 1, cluster), Source(None, None), "n")
    fields = {"inflow": livesteer.Field("mm/h", static=True, low=-1e6, high=1e6)}
    water = steering.mesh("water", domain=(0, 0, 88, 88), cells=(88 * CELLS, 88 * CELLS), fields=fields)
    knobs = steering.parameters("knobs", gain=livesteer.Param(0.0))
    lo = np.indices((SIDE, SIDE)).reshape(2, -1).T * CELLS
    water.set_layout(np.zeros(len(lo)), lo, lo + CELLS)
    water["inflow"] = steering.empty((len(lo), CELLS, CELLS))
    stager, other, random = Stager(Mailbox(cluster.node_dir("n"))), np.zeros(12_000_000), np.random.default_rng(1)
    digest, step = genesis("run"), 0

    def alike(name: str, box: tuple[float, ...], count: int) -> list[Order]:
        shifts = np.tile(random.integers(8, size=(count, 2)), 2) * (box[2] < 30)
        return [Order(name, region, 1.0) for region in (box + shifts).tolist()]

    def cost_us(orders: list[Order]) -> float:
        nonlocal digest, step, other
        entries = []
        for index, (name, region, value) in enumerate(map(astuple, orders), stager.last + 1):
            args = {"field": "inflow", "value": value, "region": list(map(float, region))}
            key, name, args = (knobs.key, "set", {"gain": value}) if name == "knob" else (water.key, name, args)
            body = codec.encode(Command(key, name, args, "user", "client", index, time.time(), stock=True))
            entries.append(Entry(index, body, digest := chain(digest, body)))
        stager.stage(entries, "--runs" in sys.argv)
        step += 1
        other += 1
        steering._voter._called = True  # so that this step's reduction carries a ballot
        started = time.thread_time()
        steering.agree(1.0)
        steering.apply(step)
        spent_s = time.thread_time() - started
        assert steering.index == stager.last
        steering.publish(step, 0.0)
        stager.follow(steering.index)
        return spent_s * 1e6

    idle = np.median([cost_us([]) for _ in range(30)])
    spent = np.median([cost_us(alike("knob", BOXES["25"], 200)) for _ in range(25)]) - idle
    print(f"parameter sets, 200 a step: {spent / 200:.1f} us")
    for name in ("add", "set"):
        for label, box in BOXES.items():
            cold, storm = (np.median([cost_us(alike(name, box, n)) for _ in range(15)]) - idle for n in (1, 50))
            print(f"{name} {label:10} cold {cold:6.0f} us, storm {storm / 50:7.1f} us each")
    for side in (44, 88):  # this rank is one of 4, and one of 16. The hottest place is in its middle.
        schedule = Schedule(Load(1, mix="storm"), Grid((0, 0, side, side), (side * CELLS,) * 2), 0)
        schedule.places[0] = SIDE / 2 / side
        for count in (50, 200):
            spent = np.median([cost_us([schedule._order() for _ in range(count)]) for _ in range(25)]) - idle
            print(
                f"the benchmark's storm on the busiest of {(side // SIDE) ** 2}, {count} a step: {spent / count:.1f} us"
            )


if __name__ == "__main__":
    if "--numba" in sys.argv:
        import_module("numba")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        main(scratch)
