"""Times every view and command through each way in: asyncio, blocking, HTTP and the command line.

    python experiments/client_paths.py [--failover | --wide]

One request at a time against a small local cluster, so the differences are the paths' own. Positions are nudged at
each call, so that the gateway has to ask the agents. With --wide one node has 32 ranks. With --failover it instead
kills and freezes the gateway in use, out of three, under a query every 5 ms.
"""

import asyncio
import http.client
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

import livesteer
from livesteer.launch import LocalCluster, Pins

BOX = [3000, 2000, 4000, 3000]
ALL = [0, 0, 12000, 8000]
LINE = {"field": "level", "start": [0, 4000], "end": [12000, 4000]}
CASES = [
    ("probe", "water", "probe", {"field": "level", "at": [6000, 4000]}),
    ("line 800", "water", "line", LINE | {"samples": 800}),
    ("line 60,000", "water", "line", LINE | {"samples": 60_000}),
    ("window 20x32", "water", "window", {"field": "level", "region": BOX, "shape": [20, 32]}),
    ("window 200x320", "water", "window", {"field": "level", "region": BOX}),
    ("window 1000x1600", "water", "window", {"field": "level", "region": ALL, "shape": [1000, 1600]}),
    *((f"{view}, box", "water", view, {"field": "speed", "region": BOX}) for view in ("max", "min", "sum", "mean")),
    ("max, domain", "water", "max", {"field": "speed", "region": ALL}),
    ("sum, domain", "water", "sum", {"field": "speed", "region": ALL}),
    ("layout", "water", "layout", {"region": ALL}),
    ("volume", "water", "volume", {"region": ALL}),
    ("gauge rows", "gauges", "rows", {"region": ALL}),
    ("gauge histories", "gauges", "values", {"field": "history", "region": ALL}),
    ("parameters", "breach", "values", {}),
    ("set parameter", "breach", "set", {"inflow": 120}),
    ("set", "water", "set", {"field": "inflow", "value": 0, "region": BOX}),
    ("add", "water", "add", {"field": "inflow", "value": 0, "region": BOX}),
    ("scatter 8x8", "water", "scatter", {"field": "inflow", "values": np.full((8, 8), 1 / 3), "region": BOX}),
    ("scatter 100x100", "water", "scatter", {"field": "inflow", "values": np.full((100, 100), 1 / 3), "region": BOX}),
    ("refine", "water", "refine", {"region": BOX, "hold_steps": 1}),
    ("release", "water", "release", {"region": BOX}),
    ("reset", "water", "reset", {"region": BOX}),
]


CALLS = itertools.count()


def nudged(args):
    shift = next(CALLS) * 1e-6
    return args | {key: [args[key][0] + shift, *args[key][1:]] for key in ("at", "start", "region") if key in args}


def median_ms(call, repeats):
    waits = []
    for _ in range(repeats):
        began = time.perf_counter()
        call()
        waits.append(time.perf_counter() - began)
    return statistics.median(waits) * 1e3


async def median_async_ms(method, args, repeats):
    waits = []
    for _ in range(repeats):
        began = time.perf_counter()
        await method(**nudged(args))
        waits.append(time.perf_counter() - began)
    return statistics.median(waits) * 1e3


def time_case(cluster, runner, async_run, run, web, case):
    label, name, call, args = case
    is_view = call in run[name].spec.views
    repeats = 5 if "1000x" in label or not is_view else 31
    bodies = [json.dumps(nudged(args), default=np.ndarray.tolist) for _ in range(2 * repeats)]

    def over_http(accept):
        path = f"/api/objects/{name}/{'views' if is_view else 'commands'}/{call}"
        web.request("POST", path, bodies.pop().encode(), {"Authorization": f"Bearer {cluster.token}", "Accept": accept})
        response = web.getresponse()
        text = response.read()
        assert response.status == 200, text

    words = [f"{key}={json.dumps(value)}".replace('"', "") for key, value in args.items() if key != "values"]
    if "values" in args:
        np.save(cluster.folder / "values.npy", args["values"])
        words.append(f"values=@{cluster.folder}/values.npy")
    verb = ["query"] if is_view else ["command", "--no-wait"]
    argv = [sys.executable, "-m", "livesteer", *verb, "--dir", cluster.folder, name, call, *words]
    method = getattr(run[name], call)
    paths = (
        lambda: runner.run(median_async_ms(getattr(async_run[name], call), args, repeats)),
        lambda: median_ms(lambda: method(**nudged(args)), repeats),
        lambda: median_ms(lambda: over_http("application/json"), repeats),
        lambda: median_ms(lambda: over_http("application/octet-stream"), repeats),
        lambda: median_ms(lambda: subprocess.run(argv, check=True, stdout=subprocess.DEVNULL), 3),
    )
    figures = []
    for path in paths:
        first = method(**args)
        if not is_view:  # so that each path starts with no commands waiting
            first.wait(60)
        figures.append(path())
    print(f"| {label} | " + " | ".join(f"{ms:.2f}" if ms < 10 else f"{ms:.0f}" for ms in figures) + " |", flush=True)


def time_paths(cluster):
    async def connect():
        return await livesteer.aio.connect(cluster.connection)

    web = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner, cluster.connect() as run:
        async_run = runner.run(connect())
        print("| Median ms | asyncio | blocking | HTTP | HTTP, binary | command line |\n|---|---|---|---|---|---|")
        for case in CASES:
            time_case(cluster, runner, async_run, run, web, case)
        print(f"Step time {run.status().step_s * 1e3:.1f} ms")
        runner.run(async_run.close())


async def longest_wait_ms(cluster, fault, undo):
    async def timed(ask):
        began = time.perf_counter()
        await ask()
        return time.perf_counter() - began

    async with livesteer.aio.connect(cluster.connection) as run:
        water, queries, commands = run["water"], [], []
        for tick in range(300):
            if tick == 50:
                name = (await run.status()).gateway
                fault(name)
            queries.append(asyncio.create_task(timed(lambda: water.probe("level", (6000, 4000)))))
            if tick % 10 == 0:
                commands.append(asyncio.create_task(timed(lambda: water.add("inflow", 0, BOX))))
            await asyncio.sleep(0.005)
        longest = [round(max(await asyncio.gather(*tasks)) * 1e3) for tasks in (queries, commands)]
    undo(name)
    await asyncio.sleep(2)
    return tuple(longest)


def time_failover(cluster):
    for label, fault, undo in (("killed", cluster.hold, cluster.release), ("frozen", cluster.stop, cluster.cont)):
        waits = [uvloop.run(longest_wait_ms(cluster, fault, undo)) for _ in range(5)]
        print(f"Gateway {label}: longest (query, command) wait in ms: {waits}", flush=True)


if __name__ == "__main__":
    failover = "--failover" in sys.argv
    options = {"nodes": 2, "ranks": 4, "gateways": 3 if failover else 1, "saltmarsh": ["--patches", "1024"]}
    if "--wide" in sys.argv:
        options |= {"nodes": 1, "ranks": 32}
    if not failover and len(cores := sorted(os.sched_getaffinity(0))) >= 6:
        options["pins"] = Pins(ranks=cores[:2], agents=cores[2:4], stations=cores[4:5], gateways=cores[4:5])
        options["settings"] = {"shared_cores": False}
        os.sched_setaffinity(0, cores[5:])
    with tempfile.TemporaryDirectory() as scratch, LocalCluster(Path(scratch) / "run", **options) as started:
        (time_failover if failover else time_paths)(started)
