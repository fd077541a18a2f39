"""Draw the share served, the p99 and the added step time against the number of machines."""

from __future__ import annotations

import csv
from collections import defaultdict
from pathlib import Path
from typing import Any

import click

# Each panel's column, title and target.
PANELS = (
    ("served", "Served whole and fresh, %", 99.9),
    ("p99_steps", "p99 of those served, in steps", 2.0),
    ("added", "Added step time, %", 5.0),
)
COLUMNS = ("machines", "step_ms", "served", "p99_ms", "added", "within")


@click.command("scale-plot")
@click.argument("results", type=click.File(encoding="utf-8-sig"))
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), default="scale.png")
def scale_plot(results: Any, out: Path) -> None:
    """Plot a CSV file with one run in each row, such as docs/images/scale.csv."""
    from matplotlib.figure import Figure

    cases = defaultdict(list)
    try:
        for row in csv.DictReader(results):
            run = {name: float(row[name]) for name in COLUMNS}
            cases[row["case"]].append(run | {"p99_steps": run["p99_ms"] / run["step_ms"]})
    except (KeyError, TypeError, ValueError) as error:
        raise click.ClickException(f"each row needs a case, and numbers for {', '.join(COLUMNS)}: {error}") from None
    sizes = sorted({int(run["machines"]) for runs in cases.values() for run in runs})
    figure = Figure((12, 4), layout="constrained")
    for (name, title, target), axes in zip(PANELS, figure.subplots(1, len(PANELS)), strict=True):
        for number, (case, runs) in enumerate(cases.items()):
            places = [sizes.index(run["machines"]) + 0.12 * (number - (len(cases) - 1) / 2) for run in runs]
            errors = [run["within"] for run in runs] if name == "added" else None
            axes.errorbar(places, [run[name] for run in runs], errors, fmt="o", capsize=3, label=case)
        axes.axhline(target, color="grey", linestyle="--", label="Target")
        axes.set(xlabel="Machines", title=title, xlim=(-0.5, len(sizes) - 0.5), ylim=(0, None))
        axes.set_xticks(range(len(sizes)), map(str, sizes))
    figure.axes[0].legend(loc="lower left")
    figure.savefig(out, dpi=80)
