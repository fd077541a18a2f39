"""Tables and the plot."""

from __future__ import annotations

import math
import statistics
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

WAIT_COLUMNS = ("count", "failed", "p50_ms", "p90_ms", "p99_ms", "max_ms")
TURN_COLUMNS = ("load", "bare_ms", "steered_ms", "added", "within", "shown", "offered", "served", "stale", "p99")
TURN_COLUMNS += ("served_p99", "refusal_p99", "ack_p99", "applied_p99", "applied", "gather_gb_s")


def print_table(heads: Iterable[str], rows: Iterable[Iterable[Any]]) -> None:
    table = Table(box=box.SIMPLE_HEAD)
    for number, head in enumerate(heads):
        table.add_column(head.replace("_", " "), justify="right" if number else "left")
    for row in rows:
        table.add_row(*(Text(f"{cell:.1f}" if isinstance(cell, float) else str(cell)) for cell in row))
    Console(width=120).print(table)


def print_spreads(head: str, spreads: dict[str, dict[str, float]]) -> None:
    print_table([head, *WAIT_COLUMNS], ([name, *(row[key] for key in WAIT_COLUMNS)] for name, row in spreads.items()))


def print_waits(summary: dict[str, Any]) -> None:
    print_spreads("wait", summary["waits"])
    for cause, count in summary["failures"].items():
        print(f"  failed {count} times: {cause}")


def percent(figure: dict[str, float | None] | None) -> str:
    if not figure:
        return "-"
    return f"{figure['mean']:+.1f}%" + ("" if figure["within"] is None else f" ± {figure['within']:.1f}")


def print_desk(summary: dict[str, Any]) -> None:
    print_waits(summary)
    rows = ([role, *figures.values()] for role, figures in summary["roles"].items())
    print_table(["each process", "CPU, % of a core", "anonymous MB", "PSS MB"], rows)
    times = ", ".join(f"{kind} {statistics.fmean(ms):.2f} ms" for kind, ms in summary["step_ms"].items())
    print(f"Mean step at --work {summary['setting']['work']}, {summary['ranks_per_core']:g} ranks a core: {times}.")
    if overhead := summary["overhead_percent"]:
        print("Step time, with 95% intervals: " + ", ".join(f"{name} {percent(it)}" for name, it in overhead.items()))


def print_series(series: dict[str, list[dict[str, Any]]]) -> None:
    heads = ["system", "asked/s", "served/s", "p50_ms", "p99_ms", "step_ms", "added", "steering", "checked", "wrong"]
    rows = [
        [
            name,
            f"{one['rate']:g}",
            round(one["served_per_s"]),
            one["waits"]["queries"]["p50_ms"],
            one["p99_ms"],
            statistics.fmean(one["step_ms"]["steered"]),
            *(percent(one["overhead_percent"].get(kind)) for kind in ("added", "steering")),
            one["check"]["checked"],
            one["check"]["wrong"],
        ]
        for name, summaries in series.items()
        for one in summaries
    ]
    print_table(heads, rows)


def print_turns(row: dict[str, Any], heading: bool) -> None:
    """One line, as soon as it is known."""
    cells = ["-" if row.get(name) is None else row[name] for name in TURN_COLUMNS]
    for line in [TURN_COLUMNS] * heading + [cells]:
        print(*(f"{cell!s:>{max(len(name), 8)}}" for name, cell in zip(TURN_COLUMNS, line, strict=True)), flush=True)


def print_stage(rows: list[dict[str, Any]]) -> None:
    """What `print_turns` has left out."""
    lines = []
    for row in rows:
        steered, bare = (row["cpu_percent"].get(kind, {}) for kind in ("steered", "bare"))
        for name, figures in steered.items():
            idle = bare.get(name, dict.fromkeys(figures, "-"))
            lines.append([row["load"], name, *figures.values(), *idle.values(), row["memory_mb"].get(name, "-")])
    print_table(["load", "CPU, % of a core", "median", "most", "bare median", "bare most", "most MB"], lines)
    for row in rows:
        if after := row.get("waits", {}).get("waits", {}).get("after upheaval"):
            print(f"{row['load']}: in the second after an upheaval, the p99 was {after['p99_ms']:.1f} ms")
        for gather in row.get("gathers", ()):
            print(f"{row['load']}: {gather['bytes'] / 1e9:.2f} GB in {gather['seconds']:.1f} s")
        for cause, count in row["failures"].items():
            print(f"{row['load']}: failed {count} times: {cause}")


def print_last_lines(summary: dict[str, Any], **figures: float) -> None:
    """For scripts: a line of JSON, in which an infinite wait is null, and then name=value pairs."""
    print(msgspec.json.encode(summary).decode())
    print(" ".join(f"{name}={value:g}" for name, value in figures.items()))


def plot_series(series: dict[str, list[dict[str, Any]]], title: str, path: Path) -> None:
    from matplotlib.figure import Figure
    from matplotlib.ticker import NullFormatter, ScalarFormatter

    figure = Figure(figsize=(10, 4), layout="constrained")
    waits, overheads = figure.subplots(1, 2, sharex=True)
    finite = [one["p99_ms"] for summaries in series.values() for one in summaries if math.isfinite(one["p99_ms"])]
    top = 3 * max([*finite, 50])
    for name, summaries in series.items():
        rates = [one["rate"] for one in summaries]
        p99 = [one["p99_ms"] if math.isfinite(one["p99_ms"]) else math.nan for one in summaries]
        colour = waits.plot(rates, p99, "o-", label=name)[0].get_color()
        failed = [rate for rate, wait in zip(rates, p99, strict=True) if math.isnan(wait)]
        waits.plot(failed, [top] * len(failed), "x", color=colour)
        added = [one["overhead_percent"].get("steering", {"mean": math.nan, "within": None}) for one in summaries]
        errors = [one["within"] or 0 for one in added]
        overheads.errorbar(rates, [one["mean"] for one in added], errors, fmt="o-", color=colour, capsize=3)
    waits.set(xscale="log", yscale="log", ylabel="query p99, ms (x: over 1% failed)")
    overheads.set(ylabel="step time added by steering, %")
    for axes, limit in ((waits, 50), (overheads, 5)):
        axes.axhline(limit, color="grey", linestyle=":")
        axes.set_xlabel("requests a second")
        axes.set_xticks(sorted({one["rate"] for summaries in series.values() for one in summaries}))
        axes.xaxis.set(major_formatter=ScalarFormatter(), minor_formatter=NullFormatter())
    waits.legend()
    figure.suptitle(title)
    figure.savefig(path, dpi=130)
