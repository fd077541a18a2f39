"""What a GB of a gather or a scatter costs each process, in CPU seconds and page faults. It needs six cores.

python experiments/bulk_cost.py stream memory zarr
python experiments/bulk_cost.py scatter --nodes 4

Each figure is the growth over an idle span of the same run, so that the agents' work on frames is left out.
"""

import os
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import psutil

import livesteer
from livesteer.launch import LocalCluster, Pins


def spent(pids: list[int]) -> np.ndarray:
    faults = sum(int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[7]) for pid in pids)
    return np.array([sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids), faults])


def measure(roles: dict[str, list[int]], water, work) -> tuple[float, float, int, dict[str, np.ndarray]]:
    """Seconds, steps a second, bytes, and what each role spent."""
    step, before, began = water.layout(region=(0, 0, 1, 1)).step, {it: spent(roles[it]) for it in roles}, time.time()
    size = work()
    took_s, costs = time.time() - began, {it: spent(roles[it]) - before[it] for it in roles}
    return took_s, (water.layout(region=(0, 0, 1, 1)).step - step) / took_s, size, costs


def move(kind: str, water, folder: Path, array: np.ndarray, options: dict) -> int:
    if kind == "scatter":
        array[0, 0] += 1e-6
        assert water.scatter("level", array).wait(timeout=300).status == "applied"
        return array.nbytes
    if kind == "stream":
        return sum(chunk.value.nbytes for _ in range(5) for chunk in water.stream("level", **options))
    out = folder / "level.zarr" if kind == "zarr" else None
    return sum(water.gather("level", out=out, overwrite=True, **options).nbytes for _ in range(2))


@click.command(help=__doc__)
@click.argument("kinds", nargs=-1, type=click.Choice(["stream", "memory", "zarr", "scatter"]))
@click.option("--gb", default=1.0)
@click.option("--nodes", default=2)
@click.option("--rounds", default=3)
@click.option("--shared", is_flag=True, help="Agents run on the ranks' cores.")
@click.option("--chunk-bytes", type=int)
@click.option("--streams", type=int)
def main(kinds: list[str], gb: float, nodes: int, rounds: int, shared: bool, **options: int | None) -> None:
    cores, options = sorted(os.sched_getaffinity(0)), {name: value for name, value in options.items() if value}
    ranks = cores[:nodes] if shared else cores[:2]
    pins = Pins(ranks, "ranks" if shared else cores[2:3], stations=cores[-1:], gateways=cores[-3:-2])
    solver = ["--patches", str(round(gb * 1e9 / 32768)), "--patch-size", "64", "--one-field", "--regrid-every", "4"]
    sizes = {"nodes": nodes, "ranks": nodes, "saltmarsh": solver, "keep_checkpoints": False}
    array = np.random.default_rng().uniform(0, 1, (4096, 8192) if "scatter" in kinds else 1)
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder, "run"), pins=pins, settings={"shared_cores": shared}, **sizes) as cluster,
        livesteer.connect(cluster.connection, timeout=60) as run,
    ):
        os.sched_setaffinity(0, cores[-2:])
        roles = {role: [cluster.pid(name) for name in cluster.names(role)] for role in ("agent", "gateway")}
        roles["client"], water = [os.getpid()], run["water"]
        for kind in list(kinds) * rounds:
            idle_s, idle_pace, _, idle = measure(roles, water, lambda: time.sleep(2))
            took_s, pace, size, costs = measure(roles, water, lambda: move(kind, water, Path(folder), array, options))  # noqa: B023
            each = {role: (costs[role] - idle[role] * took_s / idle_s) / size * 1e9 for role in roles}
            each["agent"] /= nodes if kind == "scatter" else 1
            words = [f"{role} {cpu_s:.3f} s {faults:6.0f} faults" for role, (cpu_s, faults) in each.items()]
            steps = f"steps/s {idle_pace:.1f} then {pace:.1f}"
            print(f"{kind:7} {took_s:5.1f} s {size / took_s / 1e9:.2f} GB/s", *words, steps, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
