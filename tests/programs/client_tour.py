"""python client_tour.py CONNECTION_FILE: uses each part of the client on the demo's model, which it leaves paused.

It prints a digest of each answer. Its writes change nothing the second time, so any two clients print the same.
"""

import asyncio
import hashlib
import json
import subprocess
import sys

import numpy as np

import livesteer

BOX = (2000, 1000, 8000, 5000)
SHORE = {"type": "Polygon", "coordinates": [[(1000, 1000), (5000, 1000), (1000, 5000), (1000, 1000)]]}


def show(name, *arrays):
    data = b"".join(np.ma.filled(it, -1).astype(np.float64).tobytes() for it in arrays)
    print(name, len(data), hashlib.sha256(data).hexdigest()[:16])


def shell(*words):
    command = [sys.executable, "-m", "livesteer", *words, "--dir", sys.argv[1], "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


async def many_at_once():
    async with livesteer.aio.connect(sys.argv[1], timeout=60) as run:
        return await asyncio.gather(*(run["water"].probe("level", at=(x, 2000)) for x in range(500, 5000, 500)))


with livesteer.connect(sys.argv[1], timeout=60) as run:
    water = run["water"]
    if not any(it.name == "peak" for it in run.orders()):
        water.track("peak", "level", shape=(30, 40)).wait()
        step = water.max("level").step
        next(it for it in water.subscribe("window", "level") if it.step > step + 1)
        run.pause(at_most_s=600).wait()
    rain = np.random.default_rng(1).uniform(0, 30, (400, 600))
    for ticket in (water.scatter("inflow", rain, resample="sample"), water.set("inflow", 2.0, region=SHORE)):
        assert ticket.wait().status == "applied"
    assert water.scatter("inflow", water.gather("inflow", region=BOX)).wait().status == "applied"
    assert shell("command", "breach", "set", "inflow=120")["outcome"]["status"] == "applied"

    show("max", water.max("speed", region="estuary").value)
    show("window", water.window("inflow", region=SHORE).value)
    show("rounded window", water.window("level", region=BOX, tolerance=0.01, dtype="float32").value)
    show("line", water.line("level", start=(0, 0), end=(9000, 5000)).value)
    show("layout", *water.layout().value.values())
    show("together", *[it.value for it in run.query_all([("water", "window", {"field": "level"})] * 2)])
    show("subscription", next(iter(water.subscribe("window", "level"))).value)
    show("track", water.tracked("peak").value)
    show("asyncio", [it.value for it in asyncio.run(many_at_once())])
    show("shell", shell("query", "water", "window", "level", "shape=4,5")["result"]["value"])
    got = water.gather(["level", "inflow"])
    order = np.lexsort([*got.patches.lo.T, got.patches.level])
    show("gather", got["level"].value[order], got["inflow"].value[order])
    show("stream", sum(it.value.size for it in water.stream("level")))
