"""The standard load on a solver whose fields are on a GPU, beside one that fetches whole fields."""

from __future__ import annotations

import json
import sys
import tempfile
from pathlib import Path
from typing import Any

import click
import numpy as np

from bench.answers import Extreme, Samples, digest
from bench.device_solver import first_values
from bench.load import run_load
from bench.record import Asked
from bench.workload import Load, sample_points
from livesteer.launch.local import LocalCluster

PROMPT_S = 0.25


def is_right(asked: Asked, first: dict[str, np.ndarray]) -> bool:
    question, answer = asked.question, asked.answer
    values = first[question.field]

    def under(x: Any, y: Any) -> np.ndarray:
        return values[np.floor(y).astype(int), (np.floor(x).astype(int) - asked.step) % len(values)]

    if isinstance(answer, Samples):
        return answer.digest == digest(under(*sample_points(question)))
    assert isinstance(answer, Extreme)
    i0, j0, i1, j1 = np.searchsorted(np.arange(len(values)) + 0.5, question.box)
    truth = values[j0:j1].max(0).take(np.arange(i0, i1) - asked.step, mode="wrap").max()
    return answer.position is not None and answer.value == truth == under(*answer.position)


def trial(solver: dict[str, Any], load: Load, first: dict[str, np.ndarray]) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        told = json.dumps(solver | {"step_log": str(folder / "steps")})
        command = [sys.executable, "-P", str(Path(__file__).with_name("device_solver.py")), told]
        with LocalCluster(folder / "run", nodes=1, ranks=1, command=command) as cluster:
            record = run_load(cluster.connection, load, folder / "record")
        steps = np.loadtxt((folder / "steps").read_text().splitlines()[:-1])
    start, end = record.header.measured
    _, own_s, added_s = steps[(steps[:, 0] >= start) & (steps[:, 0] < end)].T
    served = [it for it in record.asked if it.status == "ok" and start <= it.done < end]
    waits_s = np.array([it.done - it.due for it in served] or [np.nan])
    checked = [is_right(it, first) for it in served if it.question.field in first]
    return {
        "served/s": len(served) / load.duration_s,
        f"within {PROMPT_S} s": (waits_s <= PROMPT_S).sum() / load.duration_s,
        "median ms": 1e3 * np.median(waits_s),
        "p99 ms": 1e3 * np.quantile(waits_s, 0.99),
        "added %": 100 * added_s.sum() / own_s.sum(),
        "longest boundary ms": 1e3 * added_s.max(),
        "commands": len(record.ordered),
        "applied": sum([it.status == "applied" for it in record.ordered]),
        "checked": len(checked),
        "wrong": checked.count(False),
    }


@click.command()
@click.option("--library", type=click.Choice(["cupy", "torch", "jax"]), default="cupy")
@click.option("--way", "ways", type=click.Choice(["device", "whole"]), multiple=True, default=["device", "whole"])
@click.option("--side", default=8192, help="Each of the four fields has this many float64 cells each way.")
@click.option("--step-ms", default=25.0)
@click.option("--rate", default=400.0, help="Queries a second.")
@click.option("--seconds", default=20.0)
@click.option("--warm-up", default=10.0, help="Seconds of load before those that count.")
@click.option("--seed", default=1)
def device(
    library: str, ways: list[str], side: int, step_ms: float, rate: float, seconds: float, warm_up: float, seed: int
) -> None:
    """The standard load on a GPU solver, beside fetching whole fields."""
    values = first_values(side)
    first = {"level": values["level"], "speed": np.sqrt(values["u"] ** 2 + values["v"] ** 2)}
    load = Load(seed, seconds, warm_up, rate, refine=False, exact=False)
    for way in ways:
        solver = {"library": library, "whole": way == "whole", "side": side, "step_s": step_ms / 1e3}
        found = trial(solver, load, first)
        click.echo(f"{library} {side} {way}: " + ", ".join([f"{name} {it:.4g}" for name, it in found.items()]))
        if found["wrong"]:
            raise click.ClickException("some answers were wrong")
