"""Run variants of the real roles under the standard load, a line for each.

    python -m experiments.speed.trade rate=400,4000 variant=,ask_all,tick:2,merge:1 nodes=128 cell=8,32

Every combination of the values is run. A key is one of OWN or a field of `Setting`; variants are in variants/. With
`twin=1` the line gives added step time against a bare twin, and otherwise waits and CPU. Replies are checked against
the promises, but not replayed.
"""

from __future__ import annotations

import itertools
import os
import statistics
import sys
import tempfile
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from bench import desk
from bench.check import check
from bench.cli import SYSTEMS
from bench.load import run_load
from bench.setting import Setting
from bench.waits import Steps
from bench.workload import Load
from experiments.speed.twin import twin_round

OWN = {"system": "livesteer", "variant": "", "rate": 400.0, "commands": 4.0, "mix": "standard", "seconds": 5.0}
OWN |= {"cell": 32, "twin": 0, "turn": 0.25, "senders": 4, "rounds": 1}


@dataclass(frozen=True)
class Packed(Setting):
    """Beyond Desk's 4 nodes and 16 ranks, each role shares a fixed set of the 32 cores."""

    def cores(self) -> dict[str, list[int]]:
        if self.nodes <= 4 and self.ranks <= 16:
            return super().cores()
        ranks = [rank * 16 // self.ranks for rank in range(self.ranks)]
        if self.nodes <= 16:
            return {
                "ranks": ranks,
                "agents": [16, 17, 18, 19],
                "stations": [20],
                "gateways": [21],
                "load": [*range(22, 30)],
            }
        ranks = [core // 2 for core in ranks]
        return {
            "ranks": ranks,
            "agents": [*range(8, 23)],
            "stations": [23, 24, 25, 26],
            "gateways": [27],
            "load": [28, 29, 30, 31],
        }


def waits(system: desk.System, setting: Setting, load: Load, folder: Path) -> str:
    result = desk.Result(setting, load)
    with system(setting, setting.solver(load.seed, step_log=folder / "steps"), folder / "run") as served:
        watch = partial(desk._watch, served.pids, result=result)
        record = run_load(served.connection, load, folder / "record", setting.cores()["load"], watch)
    steps = Steps.read(folder / "steps")
    summary = result.waits.add(record, steps).summary()
    queries, step_ms = summary["waits"]["queries"], steps.mean_ms(*steps.between(*record.header.measured))
    roles = [role for role in ("gateway", "station", "agent") if result.roles.get(role)]
    cpu = "/".join(f"{statistics.fmean(row[0] for row in result.roles[role]):.0f}" for role in roles)
    line = f"{summary['served_per_s']:.0f}/s p50 {queries['p50_ms']:.1f} p99 {queries['p99_ms']:.1f}"
    if load.mix == "storm":
        applied = [order for order in record.ordered if order.confirmed and order.status == "applied"]
        begin, end = record.header.measured
        line += f" applied {sum(begin < order.confirmed < end for order in applied) / load.duration_s:.0f}/s"
    return f"{line} cpu {cpu} step {step_ms:.1f} faults {len(check(record).faults)}"


def run(given: dict[str, str]) -> str:
    own = {key: type(default)(given.get(key, default)) for key, default in OWN.items()}
    setting = Packed(**{key: type(getattr(Setting, key))(text) for key, text in given.items() if key not in OWN})
    load = Load(0, own["seconds"], command_rate=own["commands"], mix=own["mix"], processes=own["senders"])
    path = os.pathsep.join([str(Path(__file__).parent / "variants"), os.environ.get("PYTHONPATH", "")])
    environment = {"PYTHONPATH": path, "LIVESTEER_VARIANT": own["variant"]} if own["variant"] else {}
    cluster = partial(desk.LocalCluster, cell_size=own["cell"])
    system, lines = SYSTEMS[own["system"]], []
    for _ in range(own["rounds"]):
        load = desk.at_rate(load, own["rate"])
        with (
            tempfile.TemporaryDirectory() as folder,
            patch.dict(os.environ, environment),
            patch.object(desk, "LocalCluster", cluster),
        ):
            if own["twin"]:
                steered, bare, _ = twin_round(system, setting, replace(load, turn_s=own["turn"]), Path(folder))
                lines.append(f"{(steered / bare - 1) * 100:+.1f}% of {bare:.1f}")
            else:
                lines.append(waits(system, setting, load, Path(folder)))
    return "; ".join(lines)


def main(words: list[str]) -> None:
    choices = {key: values.split(",") for key, _, values in (word.partition("=") for word in words)}
    for values in itertools.product(*choices.values()):
        given = dict(zip(choices, values, strict=True))
        label = " ".join(given[key] or "default" for key in given if len(choices[key]) > 1)
        print(f"{label}: {run(given)}", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
