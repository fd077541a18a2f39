"""Waits, cost and memory for a C solver with thousands of small boxes, and with fields that nobody reads.

Forty clients ask for 400 views of the first fields a second, on time whatever has become of earlier ones. Every answer
is checked. The solver has the first core that this command may use, and all else has the others.
"""

from __future__ import annotations

import argparse
import asyncio
import math
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

import livesteer

CLIENTS, RATE, SETTLING_S = 40, 400, 8.0


async def ask(mesh: Any, dice: random.Random, options: argparse.Namespace, due_at: float) -> float:
    """The wait, which is infinite if the query is refused."""
    view = dice.choices(["window", "max", "probe", "layout"], [4, 3, 2, 1])[0]
    field, x, y = dice.randrange(options.read), dice.uniform(0, 0.5), dice.uniform(0, 0.5)
    args = {"at": (x, y)} if view == "probe" else {"region": (x, y, x + 0.5, y + 0.5)}
    try:
        reply = await mesh.query(view, **args, **{"field": f"c{field}"} if view != "layout" else {})
    except livesteer.SteeringError:
        return math.inf
    wait_s = time.monotonic() - due_at
    assert view == "layout" or np.all(np.asarray(reply.value) == 100 * reply.step + field), "a wrong answer"
    return wait_s


async def load(folder: Path, options: argparse.Namespace) -> str:
    async with asyncio.timeout(30):
        while not ((folder / "out").exists() and (folder / "out").read_text().count("\n") > 3):
            await asyncio.sleep(0.2)
        runs = [await livesteer.aio.connect(folder / "run") for _ in range(CLIENTS)]
        meshes = [(await it.objects())["amr"] for it in runs]
    dice, asked, began = random.Random(), [], time.monotonic()
    shared, megabytes, first = Path("/proc", str(options.solver()), "fd"), [], 0
    for number in range(int(RATE * (SETTLING_S + options.seconds))):
        await asyncio.sleep((due_at := began + number / RATE) - time.monotonic())
        asked.append(asyncio.ensure_future(ask(meshes[number % CLIENTS], dice, options, due_at)))
        if not number % (RATE // 4):
            files = [it for it in shared.iterdir() if "/rank-" in os.readlink(it)]
            megabytes.append(sum([it.stat().st_blocks for it in files]) * 512 / 1e6)
        if number == RATE * SETTLING_S:
            first = len((folder / "out").read_text().splitlines())
    status, waits = await runs[0].status(), np.array(await asyncio.gather(*asked))[int(RATE * SETTLING_S) :]
    for run in runs:
        await run.close()
    boundary_s = np.mean([float(it.split()[1]) for it in (folder / "out").read_text().splitlines()[first:-1]])
    median, p99 = 1e3 * np.quantile(waits, [0.5, 0.99], method="higher")
    return (
        f"served {np.isfinite(waits).mean():.1%}, p50/p99 {median:.0f}/{p99:.0f} ms, {status.lane} lane, in calls "
        f"{boundary_s / options.step_s:.2%}, status {status.overhead:.2%}, "
        f"MB {megabytes[-1]:.0f} (peak {max(megabytes):.0f})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--across", type=int, default=59, help="boxes along each side")
    parser.add_argument("--fields", type=int, default=1)
    parser.add_argument("--read", type=int, default=1, help="how many of the fields clients read")
    parser.add_argument("--ghosts", type=int, default=0)
    parser.add_argument("--step-s", type=float, default=0.25)
    parser.add_argument("--seconds", type=float, default=15)
    options, (core, *others) = parser.parse_args(), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    with tempfile.TemporaryDirectory() as name:
        folder, source = Path(name), Path(__file__).with_suffix(".c")
        subprocess.run(f"cc -O2 {source} $(livesteer config) -o solver", shell=True, cwd=folder, check=True)
        sizes = f"{options.across} {options.fields} {options.ghosts} {options.step_s}"
        solver = f"echo $$ > pid; exec taskset -c {core} ./solver {sizes} > out"
        options.solver = lambda: int((folder / "pid").read_text())
        quiet: Any = dict.fromkeys(("stdout", "stderr"), subprocess.DEVNULL)
        with subprocess.Popen(["livesteer", "run", "--", "sh", "-c", solver], cwd=folder, **quiet) as job:
            try:
                print(asyncio.run(load(folder, options)))
            finally:
                job.terminate()


if __name__ == "__main__":
    main()
