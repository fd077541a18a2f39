"""Draw what each role uses against nodes, patches and clients, from the lines that `crowd` printed."""

from __future__ import annotations

import json
from collections import defaultdict
from pathlib import Path
from typing import Any

import click

from bench.usage import ROLES

# Each sweep, and what must be alike along it. Ranks and patches grow with the nodes.
SWEEPS = {
    "nodes": lambda run: (run["clients"], round(run["patches"] / run["nodes"], -2), round(run["ranks"] / run["nodes"])),
    "patches": lambda run: (run["clients"], run["nodes"], run["ranks"]),
    "clients": lambda run: (run["patches"], run["nodes"], run["ranks"]),
}
FIGURES = {
    "messages_per_s": "tree messages a second",
    "bytes_per_s": "tree bytes a second",
    "cpu_ms_per_s": "CPU, ms a second",
    "anonymous_mb": "resident MB, less frames",
}


def _longest(runs: list[dict[str, Any]], sweep: str) -> list[dict[str, Any]]:
    alike = defaultdict(dict)
    for run in runs:
        alike[SWEEPS[sweep](run), run["rate"], run["ownership"]][run[sweep]] = run
    return [run for _, run in sorted(max(alike.values(), key=len).items())]


@click.command("crowd-plot")
@click.argument("results", type=click.File(encoding="utf-8-sig"))
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), default="crowd.png")
def crowd_plot(results: Any, out: Path) -> None:
    """Plot a file of the lines that several runs of `crowd` printed."""
    from matplotlib.figure import Figure

    runs = [run for run in map(json.loads, results) if run["phase"] == "load"]
    if not runs:
        raise click.ClickException(f"{results.name} has no load in it; append the output of `crowd` to it")
    figure = Figure((13, 9), layout="constrained")
    for sweep, row in zip(SWEEPS, figure.subplots(len(SWEEPS), len(FIGURES), sharey="col"), strict=True):
        chosen = _longest(runs, sweep)
        sizes = [run[sweep] for run in chosen]
        for (name, title), axes in zip(FIGURES.items(), row, strict=True):
            for number, role in enumerate(ROLES):
                if role != "rank" and name in chosen[0]["roles"][role]:
                    axes.loglog(sizes, [run["roles"][role][name] for run in chosen], f"C{number}o-", label=role)
            axes.set(xlabel=sweep, title=title)
            axes.set_xticks(sizes, [f"{size:,}" for size in sizes])
            axes.set_xticks([], minor=True)
            axes.grid(alpha=0.3)
    figure.axes[0].legend()
    figure.suptitle(f"One process of each role, under {runs[0]['rate']:g} queries a second in all")
    figure.savefig(out, dpi=80)
