"""Overload a small cluster with a generator that is cheap enough to offer ten times its capacity.

python -m experiments.admission spare|shared|station|agent MIX:RATE:CLIENTS[:RUNAWAY_RATE]...

It needs 8 cores. $PATCHES, $NODES, $GATEWAYS, $BUDGET and $SPAN_S change the run. $MEANWHILE is a command, such as
a profiler, in which {gateway0} stands for that process's id. Times are p50/p99/longest, in ms.
"""

import asyncio
import gc
import multiprocessing
import os
import sys
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import uvloop

import livesteer.aio
from bench.waits import Steps
from bench.workload import Grid, Load, Schedule
from livesteer.launch import LocalCluster, Pins
from livesteer.wire import api

CORES = sorted(os.sched_getaffinity(0))
NODES, GATEWAYS = int(os.environ.get("NODES", 2)), int(os.environ.get("GATEWAYS", 1))
WARM_S, SPAN_S, POOL = 2.0, float(os.environ.get("SPAN_S", 4)), 6000


def arguments(it):
    if it.kind == "window":
        return {"field": it.field, "region": it.box, "shape": it.shape, "packed": True}
    if it.kind == "line":
        return {"field": it.field, "start": it.box[:2], "end": it.box[2:], "samples": it.shape[0]}
    if it.kind == "probe":
        return {"field": it.field, "at": it.box[:2]}
    return {"limit": it.shape[0], "region": it.box} if it.kind == "layout" else {"field": it.field, "region": it.box}


async def send(connection, load, clients, start):
    runs = {client: await livesteer.aio.connect(connection, timeout=30) for client in clients}
    spec = runs[clients[0]]["water"].spec
    grid, rows, timed = Grid(tuple(spec.domain), tuple(spec.cells)), [], []
    for client in clients:
        schedule = Schedule(load, grid, client)
        times = sorted(schedule._bursts(load.runaway_rate if schedule.floods else load.rate / load.clients))
        pool = [(it.kind, arguments(it)) for it in (schedule._question() for _ in times[: POOL // len(clients)])]
        timed += [(at, client, *pool[number % len(pool)]) for number, at in enumerate(times)]
    timed.sort(key=lambda it: it[0])
    gc.disable()
    start.wait(), start.wait()
    began, left = time.time(), len(timed)

    def done(client, due, sent, future):
        nonlocal left
        left, error = left - 1, future.exception()
        step = -1 if error else future.result().step
        rows.append((client, due, sent, time.time(), step, f"{error.code}: {error}"[12:34] if error else ""))

    for at, client, kind, args in timed:
        if (early := began + at - time.time()) > 0.0005:
            await asyncio.sleep(early)
        elif len(rows) % 16 == 0 or early < -0.002:
            await asyncio.sleep(0)
        future = runs[client].session.request(api.Query(0, "water", kind, args), 5.0)
        future.add_done_callback(partial(done, client, began + at, time.time()))
    while left:
        await asyncio.sleep(0.02)
    return [row for row in rows if row[1] > began + WARM_S]


def work(core, out, *given):
    os.sched_setaffinity(0, {core})
    out.put(uvloop.run(send(*given)))


def spread(values):
    return "/".join(f"{it * 1e3:.1f}" for it in np.percentile(values, (50, 99, 100))) if len(values) else "-"


def report(name, rows, steps):
    served = [it[3] - it[1] for it in rows if not it[5] and not steps.stale(it[4], it[3])]
    stale = sum(not it[5] for it in rows) - len(served)
    waits, refusals = [it[3] - it[1] for it in rows if not it[5]], [it[3] - it[2] for it in rows if it[5]]
    print(
        f"  {name}: offered {len(rows) / SPAN_S:.0f} fresh {len(served) / SPAN_S:.0f} stale {stale / SPAN_S:.0f}",
        f"wait {spread(waits)} refusal {spread(refusals)} late {spread([it[2] - it[1] for it in rows])}",
        dict(Counter(it[5] for it in rows if it[5])),
    )


def run_load(cluster, text):
    mix, rate, clients, *more = text.split(":")
    load = Load(1, SPAN_S, WARM_S, float(rate), int(clients), 0, mix, float(more[0]) if more else 0)
    groups = [list(range(first, load.clients, 3)) for first in range(3)] + [[load.runaway]] * bool(more)
    context = multiprocessing.get_context("fork")
    out, start = context.Queue(), context.Barrier(len(groups) + 1)
    for number, group in enumerate(groups):
        context.Process(target=work, args=(CORES[5 + number % 3], out, cluster.connection, load, group, start)).start()
    roles = {name: psutil.Process(cluster.pid(name)) for name in ("gateway0", "station0", "agent0", "agent1")}
    start.wait()
    acks, applied = [], []
    with cluster.connect(timeout=10) as run:
        start.wait()
        time.sleep(WARM_S)
        if command := os.environ.get("MEANWHILE"):
            os.system(command.format(**{name: it.pid for name, it in roles.items()}) + " &")
        before, began = {name: sum(it.cpu_times()[:2]) for name, it in roles.items()}, time.time()
        while (now := time.time()) < began + SPAN_S - 0.3:
            ticket = run["breach"].set(width=200.0)
            acks.append(time.time() - now)
            ticket.wait()
            applied.append(time.time() - now)
            time.sleep(0.25)
        took = time.time() - began
        cpu = {name: round((sum(it.cpu_times()[:2]) - before[name]) / took * 100) for name, it in roles.items()}
    rows = [row for _ in groups for row in out.get()]
    memory = [round((it.memory_info().rss - it.memory_info().shared) / 1e6) for it in roles.values()]
    print(text, "cpu", list(cpu.values()), "MB", memory, "ack", spread(acks), "applied", spread(applied))
    steps = Steps.read(cluster.folder / "steps")
    report("clients", [it for it in rows if it[0] != load.runaway], steps)
    if more:
        report("runaway", [it for it in rows if it[0] == load.runaway], steps)
    sys.stdout.flush()


def main(placement, *loads):
    ranks, agents, station, gateway = CORES[:1], CORES[1:3], CORES[3:4], CORES[4:5]
    if placement == "shared":
        ranks, agents = CORES[:2], "ranks"
    if placement == "station":  # it shares a core with the ranks, and is the limit
        station = ranks
    if GATEWAYS > 1:
        gateway = CORES[4:7]
    if placement == "agent":
        agents = agents[:1]
    pins = Pins(ranks=ranks, agents=agents, stations=station, gateways=gateway)
    with tempfile.TemporaryDirectory() as scratch:
        patches = os.environ.get("PATCHES", "1000")
        options = ["--patches", patches, "--patch-size", "32", "--regrid-every", "4", "--step-log", f"{scratch}/steps"]
        size = {
            "nodes": NODES,
            "ranks": NODES,
            "gateways": GATEWAYS,
            "keep_checkpoints": False,
            "settings": {"shared_cores": placement == "shared"},
        }
        with LocalCluster(
            Path(scratch), saltmarsh=options, pins=pins, budget=float(os.environ.get("BUDGET", 0.05)), **size
        ) as cluster:
            for text in loads:
                run_load(cluster, text)
            print(f"steps of {np.diff(Steps.read(cluster.folder / 'steps').time).mean() * 1e3:.0f} ms")


if __name__ == "__main__":
    main(*sys.argv[1:])
