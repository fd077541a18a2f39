"""Where does a load's added step time go? Times each phase of every rank's step, in steered and bare turns.

    python -m experiments.speed.phases --placement shared --load standard --load storm

It is `bench turns` on one node, with timers put round Saltmarsh's functions. Each figure is the steered turns' excess
over their bare neighbours, in percent of a step, with a 95% interval. A phase is CPU time, on the rank that spent most
on it in that step. `queued` is time that a rank was ready while another process had its core. `--field level` makes
the storm write to the water, which changes dt.
"""

from __future__ import annotations

import math
import os
import resource
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import numpy as np

PHASES = ("stencil", "regrid", "copy", "lend", "agree", "apply", "publish", "solver", "messages", "rest")
STEERING = ("copy", "lend", "agree", "apply", "publish", "solver", "queued")
COUNTS = ("faults", "looks", "whole_copies")  # a step
COLUMNS = ("time", "wall", *PHASES, "queued", *COUNTS, "commands")
CYCLE, PERIOD_S = 4, 0.04
FOLDER, FIELD = "PHASES_FOLDER", "PHASES_FIELD"


def run_traced() -> None:
    """Be Saltmarsh, and write a row of COLUMNS for each rank's step. No phase includes another."""
    from livesteer.rank.publishing.editor import Editor
    from livesteer.rank.publishing.publisher import Publisher
    from livesteer.rank.steering import Steering
    from saltmarsh import cli, gauges, patches, regrid, simulation, steered, stencil
    from saltmarsh.comm.sockets import SocketCommunicator

    spent, within, state = dict.fromkeys(PHASES, 0.0), ["rest"], {}
    counts = {"looks": 0, "whole_copies": 0}

    def account() -> None:
        now = time.thread_time()
        spent[within[-1]] += now - state.get("cpu", now)
        state["cpu"] = now

    def timed(phase: str, function: Callable[..., Any]) -> Callable[..., Any]:
        def call(*arguments: Any, **named: Any) -> Any:
            account()
            within.append(phase)
            try:
                return function(*arguments, **named)
            finally:
                account()
                within.pop()

        return call

    for phase, owner, name in (
        ("stencil", stencil, "advance"),
        ("regrid", regrid.Mesh, "regrid"),
        ("copy", Editor, "withdraw"),
        ("agree", Steering, "agree"),
        ("apply", Steering, "apply"),
        ("publish", Steering, "publish"),
        ("lend", Steering, "empty"),
        ("lend", Steering, "release"),
        ("solver", steered.Steered, "apply_and_publish"),
        ("rest", gauges.Gauges, "record"),
        ("messages", SocketCommunicator, "_swap"),
    ):
        setattr(owner, name, timed(phase, getattr(owner, name)))
    looking, empty = Steering.looking.fget, Publisher.empty

    def look(self: Steering) -> bool:
        counts["looks"] += (answer := looking(self))
        return answer

    def take(self: Publisher, *arguments: Any) -> np.ndarray:
        counts["whole_copies"] += within[-1] == "copy"
        return empty(self, *arguments)

    Steering.looking, Publisher.empty = property(look), take
    boundary = simulation.Simulation._boundary

    def logged(self: Any) -> bool:
        going = boundary(self)
        if not self._steered:
            return going
        if "log" not in state:
            state["log"] = os.open(Path(os.environ[FOLDER], f"rank{self.model.comm.rank}"), os.O_WRONLY | os.O_CREAT)
            state["schedule"] = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        account()
        queued_s = int(os.pread(state["schedule"], 100, 0).split()[1]) / 1e9
        faults = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        index, now = self._steered._steering.index, time.time()
        totals = (now, now, *spent.values(), queued_s, faults, *counts.values(), index)
        os.write(state["log"], np.array(totals).tobytes())
        return going

    simulation.Simulation._boundary = logged
    if field := os.environ.get(FIELD):
        # The clients still name `inflow`, whose values they can check. It gets the other field's effects.
        from msgspec.structs import replace

        patches.MEASURED = (*getattr(patches, "MEASURED", ()), "inflow")
        steered._WATER["inflow"] = replace(steered._WATER["inflow"], effects=steered._WATER[field].effects)
    cli.main()


def excesses(folder: Path, row: dict[str, Any]) -> dict[str, str]:
    from bench.desk import interval

    logs = [np.fromfile(path) for path in sorted(folder.glob("rank*"))]
    count = min(map(len, logs)) // len(COLUMNS)
    totals = np.stack([log[: count * len(COLUMNS)].reshape(count, -1) for log in logs])
    steps, ends = np.diff(totals, axis=1), totals[0, 1:, 0]
    columns = {name: steps[:, :, at].max(axis=0) for at, name in enumerate(COLUMNS)} | {"wall": steps[0, :, 1]}
    columns["steering"] = steps[:, :, [COLUMNS.index(name) for name in STEERING]].sum(axis=2).max(axis=0)

    def means(spans: list[tuple[float, float]], column: np.ndarray) -> np.ndarray:
        return np.array([column[(ends > begin) & (ends <= end)].mean() for begin, end in spans])

    found, step_s = {}, row["bare_ms"] / 1e3
    for name in list(columns)[1:]:
        bare = means(row["bare_spans"], columns[name])
        scale = 1 if name in COUNTS else 1 / step_s if name == "commands" else 100 / step_s
        figure = interval(((means(row["spans"], columns[name]) - (bare[1:] + bare[:-1]) / 2) * scale).tolist())
        found[name] = f"{figure['mean']}±{figure['within']}"
    steered = np.any([(ends > begin) & (ends <= end) for begin, end in row["spans"]], axis=0)
    return found | _batches(steps[:, :, COLUMNS.index("apply")], columns, steered, step_s)


def _batches(apply_s: np.ndarray, columns: dict[str, np.ndarray], steered: np.ndarray, step_s: float) -> dict[str, str]:
    """Two costs that no timer in a rank would see.

    `cold` is the stencil's excess in steps that follow a batch, against those a regrid cycle before and after.
    `uneven` is how far the slowest rank's `apply` at each step exceeds the greatest of the ranks' sums over a period.
    """

    def bumps(column: np.ndarray) -> np.ndarray:
        return (column[CYCLE:-CYCLE] - (column[: -2 * CYCLE] + column[2 * CYCLE :]) / 2)[steered[CYCLE:-CYCLE]]

    follows = np.roll(columns["commands"] > 0, 1) * 1.0
    (slope, _), spread = np.polyfit(bumps(follows), bumps(columns["stencil"]), 1, cov=True)
    scale, period = follows[steered].mean() * 100 / step_s, math.ceil(PERIOD_S / step_s)
    periods = apply_s[:, steered][:, : steered.sum() // period * period].reshape(len(apply_s), -1, period)
    uneven_s = periods.max(axis=0).mean() - periods.mean(axis=2).max(axis=0).mean()
    error = 2 * math.sqrt(2 * spread[0, 0])  # bumps share steps, which about doubles the variance
    return {"cold": f"{slope * scale:.2f}±{error * scale:.2f}", "uneven": f"{uneven_s * 100 / step_s:.2f}"}


@click.command()
@click.option("--load", "names", multiple=True, default=["storm"])
@click.option("--placement", type=click.Choice(["spare", "shared"]), default="spare")
@click.option("--frames", type=click.Choice(["lent", "copied"]), default="lent")
@click.option("--field", help="Give the storm's writes this field's effects.")
@click.option("--ranks", default=2)
@click.option("--patches-per-rank", default=1950)
@click.option("--work", default=1.0)
@click.option("--turns", default=8)
@click.option("--turn", default=3.0)
@click.option("--seed", default=1)
def main(names: list[str], field: str | None, ranks: int, patches_per_rank: int, **given: Any) -> None:
    from bench.check import Verdict
    from bench.desk import livesteer_system
    from bench.setting import Setting
    from bench.turns import Plan, local_rows
    from livesteer.launch import local

    class Packed(Setting):
        def cores(self) -> dict[str, list[int]]:
            """Where cores are few, the station gives up its own, so that no rank has to."""
            usable = sorted(os.sched_getaffinity(0))
            own, (agent, gateway, *load) = usable[:ranks], usable[ranks:]
            agents = [agent] * (self.placement == "spare")
            return {"ranks": own, "agents": agents, "stations": [agent], "gateways": [gateway], "load": load}

    shape = {name: given[name] for name in ("placement", "frames", "work")}
    setting = Packed(1, ranks, ranks * patches_per_rank, **shape)
    plan = Plan(given["seed"], setting.regrid_every, given["turns"], 1, given["turn"], rate=200, overload_rate=3000)
    local.SALTMARSH = (sys.executable, "-P", __file__)
    with tempfile.TemporaryDirectory(prefix="phases-") as folder:
        os.environ.update({FOLDER: folder, FIELD: field or ""})
        for row in local_rows(livesteer_system, setting, plan, 25.0, names, Verdict()):
            shares = {name: round(it * 100, 2) for name, it in row.items() if name.endswith("_share")}
            figures = {name: row[name] for name in ("bare_ms", "shown", "served", "query_price")} | shares
            for line in (figures, excesses(Path(folder), row)):
                print(row["load"], *(f"{name}={it}" for name, it in line.items()), flush=True)


if __name__ == "__main__":
    run_traced() if FOLDER in os.environ else main()
