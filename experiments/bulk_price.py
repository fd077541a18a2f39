"""What a GB of a gather adds to the step, and how fast a gather is with the budget lifted. It needs 32 cores.

python -m experiments.bulk_price --gb 20 --gateways 1

Gathers run back to back, and at each step a lot says whether the reader takes chunks or rests. So steps with and
without traffic alternate within seconds, under the same pin. The price is the difference in their length over the
difference in their bytes, among steps at one place in the regrid cycle.
"""

import asyncio
import json
import os
import random
import secrets
import tempfile
import time
from contextlib import aclosing, suppress
from pathlib import Path

import click
import numpy as np

import livesteer.aio
from bench.desk import livesteer_system
from bench.gather import cpu_seconds, warm_up
from bench.setting import Setting
from bench.waits import Steps


async def read_by_lot(connection: Path, log: Path, seconds: float, streams: int | None) -> tuple[dict, list]:
    """Whether each step was drawn to have traffic, and the time and size of each chunk."""
    lots, chunks, going = {}, [], asyncio.Event()

    async def draw() -> None:
        with log.open() as lines:
            while True:
                if new := lines.readlines():
                    lots[int(new[-1].split()[0]) + 1] = lot = random.random() < 0.5
                    going.set() if lot else going.clear()
                await asyncio.sleep(0.005)

    async with livesteer.aio.connect(connection, timeout=60) as run:
        drawing = asyncio.create_task(draw())
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                while True:
                    async with aclosing(run["water"].stream("level", progress=False, streams=streams)) as stream:
                        async for chunk in stream:
                            chunks.append((time.time(), chunk.value.nbytes))
                            await going.wait()
        drawing.cancel()
    return lots, chunks


def drift(excess: np.ndarray, rate: np.ndarray) -> np.ndarray:
    """The machine's mood at each step, judged by its neighbours once their own traffic is allowed for."""
    mood = excess - np.polyval(np.polyfit(rate, excess, 1), rate)
    return np.convolve(mood, [1 / 4, 1 / 4, 0, 1 / 4, 1 / 4], "same")


def price(took_s: np.ndarray, gb: np.ndarray, lot: np.ndarray, phase: np.ndarray) -> dict:
    """Each is taken about the mean of its phase. The interval is 95%."""
    centred = [it - np.array([it[phase == one].mean() for one in phase]) for it in (took_s, gb, lot)]
    time_s, size, drawn = centred
    each_s = drawn @ time_s / (drawn @ size)
    within = 2 * np.linalg.norm(drawn * (time_s - each_s * size)) / (drawn @ size)
    return {
        "steps": len(lot),
        "resting_ms": round(took_s[lot == 0].mean() * 1e3),
        "ms_per_gb": round(each_s * 1e3, 1),
        "within": round(within * 1e3, 1),
    }


@click.command(help=__doc__)
@click.option("--gb", default=20.0)
@click.option("--seconds", default=120.0)
@click.option("--streams", type=int)
@click.option("--gateways", default=1)
@click.option("--nodes", default=4)
@click.option("--ranks-per-node", default=4)
@click.option("--work", default=1.0)
def main(gb: float, seconds: float, streams: int | None, **sizes: int) -> None:
    setting = Setting(patches=round(gb * 1e9 / 32768), patch_size=64, **sizes)
    with tempfile.TemporaryDirectory() as folder:
        log = Path(folder, "steps")
        solver = setting.solver(secrets.randbits(31), one_field=True, step_log=log)
        with livesteer_system(setting, solver, Path(folder, "run")) as served:
            os.sched_setaffinity(0, setting.cores()["load"])
            warm_up(served.connection, budget=1.0)
            pids = {role: served.pids[role] for role in ("agent", "gateway")} | {"client": [os.getpid()]}
            before = {role: cpu_seconds(some) for role, some in pids.items()}
            lots, chunks = asyncio.run(read_by_lot(served.connection, log, seconds, streams))
            cpu_s = {role: cpu_seconds(some) - before[role] for role, some in pids.items()}
        steps = Steps.read(log)
    at, sizes_gb = np.array(chunks).T / [[1], [1e9]]
    drawn = np.isin(steps.step[1:], list(lots)[2:-1])
    step, took_s = steps.step[1:][drawn], np.diff(steps.time)[drawn]
    moved_gb = np.histogram(at, steps.time, weights=sizes_gb)[0][drawn]
    lot, phase = np.array([lots[it] for it in step], float), step % setting.regrid_every
    usual_s = np.array([took_s[phase == it].mean() for it in range(setting.regrid_every)])[phase]
    took_s = took_s - usual_s * drift(took_s / usual_s - 1, moved_gb / usual_s)
    kinds = {"all": phase >= 0, "plain": phase > 0, "regrid": phase == 0}
    result = {name: price(took_s[it], moved_gb[it], lot[it], phase[it]) for name, it in kinds.items()}
    result["gb_per_s"] = {f"p{it}": round(np.percentile((moved_gb / took_s)[lot > 0], it), 2) for it in (50, 90)}
    result["cpu_s_per_gb"] = {role: round(spent_s / sizes_gb.sum(), 3) for role, spent_s in cpu_s.items()}
    click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
