"""Tables."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import msgspec
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

WAIT_COLUMNS = ("count", "failed", "p50_ms", "p90_ms", "p99_ms", "max_ms")
STOLEN_CORES_MAX = 0.15  # on average, from a virtual machine. A step waits for any rank that is held up
_ROW = "{:<11} {:<13} {:>5} {:>6} {:>11} {:>9} {:>6} {:>7} {:>7} {:>13} {:>11} {:>5}"
HEADING = _ROW.format(
    "case",
    "load",
    "step",
    "served",
    "p50/p99",
    "added",
    "status",
    "ack",
    "confirm",
    "CPU us g/s/a",
    "MB g/s/a",
    "wrong",
)
_EXTRAS = {
    "planted": "planted {}%",
    "native_steps": "{}% of steered steps took the native step",
    "gather_gb_s": "gathered {} GB/s",
    "expensive_views": "{} expensive views were answered",
    "runaway_per_s": "the runaway got {}/s",
    "gauge_values": "{} gauge values",
    "gaps": "{} gaps",
    "steps_missed": "{} steps missed by tracks",
    "orders_refused": "{} monitors refused",
    "refusal": "refused: {}",
    "field_copies": "{} fields of memory over bare",
}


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


def brief(figure: float | None) -> str:
    return "-" if figure is None else f"{figure:.{(figure < 20) + (figure < 0.3)}f}"


def _charged(row: dict[str, Any]) -> str:
    """The percentage of step time that the run's status says steering takes."""
    shares = row.get("status", {}).get("shares")
    return f"{100 * sum(shares.values()):.1f}" if shares else "-"


def row_line(row: dict[str, Any]) -> str:
    """Times are the median and the p99, in ms. CPU a query and memory are by gateway, station and agent."""

    def pair(label: str) -> str:
        return f"{brief(row.get(label + 'p50'))}/{brief(row.get(label + 'p99'))}"

    def roles(figures: dict[str, float]) -> str:
        return "/".join(str(figures.get(role, "-")) for role in ("gateway", "station", "agent"))

    return _ROW.format(
        row["case"],
        row["load"],
        brief(row.get("bare_ms", row.get("step_ms"))),
        "-" if row.get("served") is None else f"{row['served']:g}",
        pair(""),
        f"{row['added']:+.1f}±{row['within']:.1f}" if "added" in row else "-",
        _charged(row),
        pair("ack_"),
        pair("confirm_"),
        roles(row.get("cpu_us", {})),
        roles(row.get("memory_mb", {})),
        row["check"]["wrong"],
    )


def row_notes(row: dict[str, Any]) -> list[str]:
    """What `row_line` leaves out."""
    notes = [text.format(row[name]) for name, text in _EXTRAS.items() if name in row]
    if row.get("cores_stolen", 0) > STOLEN_CORES_MAX:
        notes.insert(0, f"UNSOUND: the host kept back {row['cores_stolen']:g} cores")
    if "plain" in row:
        notes.append(f"plain {row['plain']:+.1f}±{row['plain_within']:.1f}")
    if "whole_added" in row:
        notes.append(f"whole runs added {row['whole_added']:+.1f}±{brief(row['whole_within'])}")
    if "shares" in (status := row.get("status", {})):
        shares = " ".join(f"{name} {share * 100:.1f}" for name, share in status["shares"].items())
        notes.append(f"{status.get('lane')} lane, charged {shares}")
    if "collectives" in row:
        causes = ", ".join(f"{cause} {count:.2f}" for cause, count in row["collectives"].items())
        notes.append(f"{row['collectives_added']:.2f} collectives added to a step ({causes})")
    if row.get("failures"):
        notes.append(f"served {row['served_per_s']:g}/s at a p99 of {brief(row['served_p99'])}")
        notes += [f"{count} x {cause[:50]}" for cause, count in list(row["failures"].items())[:2]]
    if (steady := row.get("steady", {})).get("served") is not None:
        waits = f"{brief(steady['p50'])}/{brief(steady['p99'])}"
        notes.append(f"steady: served {steady['served']:g}, waits {waits}, status {_charged(steady)}")
    if (late_ms := row.get("p99_by_kind", {}).get("late send") or 0) > max(2, (row.get("served_p99") or 0) / 2):
        notes.append(f"the load was sent up to {late_ms:.0f} ms late")
    return notes + [f"MISS: {miss}" for miss in row.get("misses", ())] + [f"WRONG: {it}" for it in row["faults"][:2]]


def print_row(row: dict[str, Any], notes: bool = True) -> None:
    print(row_line(row), flush=True)
    if notes and (some := row_notes(row)):
        print("    " + "; ".join(some), flush=True)


def as_json(value: Any) -> str:
    """An infinite wait becomes null."""
    return msgspec.json.encode(value, enc_hook=str).decode()


def print_last_lines(summary: dict[str, Any], **figures: float) -> None:
    """For scripts: a line of JSON, and then name=value pairs."""
    print(as_json(summary))
    print(" ".join(f"{name}={value:g}" for name, value in figures.items()))
