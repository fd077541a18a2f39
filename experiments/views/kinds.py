"""Times each stock view of each kind of object, by each way in: `python -m experiments.views.kinds [OBJECT...]`.

Two ranks on two nodes hold meshes of 8 million cells, dealt out at random, and two sets of points. The fields are
static and the budget is lifted, so agents answer, and the times are the views' and the paths' own. Needs MPI.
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

import livesteer
from livesteer.launch import LocalCluster

MESHES = {"scattered": (2, 16, 176), "listed": (2, 32, 88), "nested": (2, 32, 52), "solid": (3, 16, 12)}
POINTS = {"few": 100, "many": 1_000_000}
CALLS = itertools.count()


def corners(dim, across):
    return np.indices((across,) * dim).reshape(dim, -1).T[:, ::-1]


def simulate():
    from mpi4py import MPI

    comm, random = MPI.COMM_WORLD, np.random.default_rng(0)
    steering, fields = livesteer.attach(comm), {"u": livesteer.Field(static=True)}
    for name, (dim, size, across) in MESHES.items():
        nested, lo = name == "nested", corners(dim, across) * size
        level = np.zeros(len(lo), np.int64)
        if nested:  # each level covers the middle quarter of the one before
            lo, level = (
                np.concatenate([lo + (2**it - 1) * across * size // 2 for it in range(3)]),
                np.arange(3).repeat(len(lo)),
            )
        domain, cells = (0,) * dim + (1,) * dim, (across * size,) * dim
        mesh = steering.mesh(name, domain=domain, cells=cells, levels=1 + 2 * nested, nested=nested, fields=fields)
        mine = random.permutation(len(lo))[comm.rank :: comm.size]
        mesh.set_layout(level[mine], lo[mine], lo[mine] + size)
        values = random.random((len(mine),) + (size,) * dim)
        mesh["u"] = lambda array=([it.copy() for it in values] if name == "listed" else values): array
    for name, count in POINTS.items():
        points = steering.points(name, domain=(0, 0, 1, 1), fields=fields)
        points.set_rows(random.permutation(count) * comm.size + comm.rank, random.random((count, 2)))
        points["u"] = lambda array=random.random(count): array
    for step in itertools.count(1):
        time.sleep(0.1)
        steering.agree(1.0)
        steering.apply(step)
        steering.publish(step, step)


def cases(name):
    dim = MESHES.get(name, (2,))[0]
    regions = {"small": [0.45] * dim + [0.5] * dim, "whole": [0.0] * dim + [1.0] * dim}
    regions["polygon"] = None
    for view in ("max", "sum", "layout", *(("window",) if name in MESHES else ("rows",))):
        for size, region in regions.items():
            field = {} if view in ("layout", "rows") else {"field": "u"}
            yield f"{view}, {size}", view, field | {"region": region}
    if name in MESHES:
        yield "probe", "probe", {"field": "u", "at": [0.5] * dim}
        yield "line", "line", {"field": "u", "start": [0.0] * dim, "end": [1.0] * dim, "samples": 800}
    else:
        yield "values, 5 ids", "values", {"field": "u", "region": regions["whole"], "ids": [1, 2, 3, 5, 8]}


def nudged(args):
    """So that no answer is shared."""
    shift, key = next(CALLS) * 1e-9, next(it for it in ("at", "start", "region") if it in args)
    if args[key] is None:
        ring = [[0.5 + 0.3 * np.cos(it).item() + shift, 0.5 + 0.3 * np.sin(it).item()] for it in np.arange(100) / 16]
        return args | {key: {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}}
    return args | {key: [args[key][0] + shift, *args[key][1:]]}


def median_ms(call, args, repeats=7):
    waits = []
    for given in [nudged(args) for _ in range(repeats)]:
        began = time.perf_counter()
        call(given)
        waits.append(time.perf_counter() - began)
    return statistics.median(waits) * 1e3


def time_object(cluster, runner, run, async_run, name):
    web = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))
    for label, view, args in cases(name):

        def over_http(given, view=view):
            headers = {"Authorization": f"Bearer {cluster.token}"}
            web.request("POST", f"/api/objects/{name}/views/{view}", json.dumps(given).encode(), headers)
            response = web.getresponse()
            assert (text := response.read()) and response.status == 200, text

        def in_shell(given, view=view):
            words = [f"{key}={json.dumps(value)}" for key, value in given.items() if key != "field"]
            line = ["livesteer", "query", "--dir", cluster.folder, name, view, *["u"] * ("field" in given), *words]
            subprocess.run(line, check=True, stdout=subprocess.DEVNULL)

        figures = [
            median_ms(lambda given, view=view: run[name].query(view, **given), args),
            median_ms(lambda given, view=view: runner.run(async_run[name].query(view, **given)), args),
            median_ms(over_http, args),
            median_ms(in_shell, args, 1),
        ]
        print(f"| {name} | {label} | " + " | ".join(f"{ms:.1f}" for ms in figures) + " |", flush=True)


async def connect(cluster):
    return await livesteer.aio.connect(cluster.connection, timeout=60)


def main():
    command, settings = [sys.executable, os.path.abspath(__file__), "simulate"], {"shared_cores": False}
    with (
        tempfile.TemporaryDirectory() as home,
        LocalCluster(Path(home), nodes=2, ranks=2, mpi=True, command=command, budget=1.0, settings=settings) as cluster,
        asyncio.Runner() as runner,
        cluster.connect(timeout=60) as run,
    ):
        async_run = runner.run(connect(cluster))
        print("| Object | Median ms | Blocking | asyncio | HTTP | Command line |\n|---|---|---|---|---|---|")
        for name in sys.argv[1:] or [*MESHES, *POINTS]:
            time_object(cluster, runner, run, async_run, name)
        runner.run(async_run.close())


if __name__ == "__main__":
    simulate() if sys.argv[1:] == ["simulate"] else main()
