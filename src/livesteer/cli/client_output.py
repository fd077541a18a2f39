"""What the client's commands print. Text from the run or its users is never taken for markup or escape codes."""

from __future__ import annotations

import time
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from statistics import median_low
from typing import Any

import click
import numpy as np

from livesteer.client import Reply, display
from livesteer.client.declared import outline
from livesteer.client.display import spans
from livesteer.model.entries import LOST, Command, Outcome
from livesteer.model.monitors import Monitor
from livesteer.model.spec import ObjectSpec, name_in
from livesteer.wire import api

ROWS_SHOWN_MAX = 40
RUN_IDS = ("run_id", "parent_run_id")
_WORKED_OUT = ("program", "extent", "form", "reads", "calls", "space", "witness", "budget", "until")  # by a gateway
NAMES_SHOWN_MAX = 8
PIPE_COLUMNS = 10_000  # so that a line is never folded for grep
_LANES = {"frames": "by the agents, from kept steps", "boundary": "by the ranks, between steps"}
_COLOURS = {
    "ok": "green",
    "running": "green",
    "ended": "cyan",
    "paused": "cyan",
    "waiting": "yellow",
    "silent": "yellow",
    "slow": "yellow",
}
_COLOURS |= dict.fromkeys(
    ("stalled", "dead", "unreachable", "lost", "never seen", "problem", "held up by", "needs a person", "INCOMPLETE"),
    "bold red",
)


def print_json(value: Any) -> None:
    from livesteer.front.text import fields, to_json

    click.echo(to_json(fields(value) if isinstance(value, api.Message) else value))


def reply_fields(reply: Reply) -> dict[str, Any]:
    names = ("attempt", "step", "time", "index", "result", "missing", "ended", "complete", *RUN_IDS)
    return {"type": "Reply"} | {name: getattr(reply, name) for name in names}


def tame(text: str) -> str:
    return "".join(letter if letter.isprintable() else ascii(letter)[1:-1] for letter in text)


def table(rows: Iterable[Sequence[str]], headings: Sequence[str] = (), title: str = "") -> None:
    from rich.console import Console
    from rich.table import Table
    from rich.text import Text

    grid = Table(box=None, show_header=bool(headings), pad_edge=False)
    rows = list(rows)
    for heading in headings or [""] * len(rows[0] if rows else ()):
        grid.add_column(Text(tame(heading)), overflow="fold")
    for row in rows:
        grid.add_row(*(Text(tame(cell), _COLOURS.get(cell, "")) for cell in row))
    console = Console()
    if not console.is_terminal:
        console.width = PIPE_COLUMNS
    with console.capture() as captured:
        if title:
            console.print(Text(tame(title), "bold"))
        console.print(grid)
    click.echo("\n".join(line.rstrip() for line in captured.get().splitlines()), color=True)


def budget_text(budget: float | None) -> str:
    return "not known yet" if budget is None else f"{budget:.1%}"


def show_status(status: api.Status, nodes: bool) -> None:
    rows = [("run", f"{status.run_id}, attempt {status.attempt}, through {status.gateway}"), ("state", status.state)]
    if status.holding_up:
        rows.append(("held up by", _some(status.holding_up)))
    if status.step is not None:
        rows.append(("step", f"{status.step}, time {status.time or 0:g}, {status.step_s * 1e3:.3g} ms a step"))
    slow = [name for name, text in status.slow.items() if text not in status.problems]
    reasons = dict.fromkeys("see the problems" if it in status.problems else it for it in status.needs_person)
    rows += [
        ("overhead", f"{status.overhead:.1%} of step time; the budget is {budget_text(status.budget)}"),
        ("made of", ", ".join(f"{name} {share:.1%}" for name, share in status.shares.items())),
        ("answered", _LANES.get(status.lane, "")),
        ("ranks", _ranks(status)),
        ("nodes", _tally({node.name: node.state for node in status.nodes})),
        ("stations", _tally(status.stations)),
        ("gateways", _tally(status.gateways) if len(status.gateways) > 1 else ""),
        ("versions", _versions(status.versions)),
        ("nodes' work", _spread({node.name: node.work_s for node in status.nodes})),
        ("delays", _spread({node.name: node.link_s for node in status.nodes} | status.delay_s)),
        ("log syncs", _spread(status.log_sync_s)),
        ("pieces", _pieces(status)),
        ("commands", f"{status.logged} logged, {status.applied} applied"),
        ("connected", _connected(status.connected) if status.connected else ""),
        *(("problem", problem) for problem in status.problems),
        *(("slow", status.slow[name]) for name in slow[:NAMES_SHOWN_MAX]),
        ("slow", _some(slow[NAMES_SHOWN_MAX:])),
        ("advice", status.advice),
        ("not served", _some([it for it in status.unserved if it not in (*status.problems, *reasons)])),
        ("needs a person", _some(list(reasons))),
    ]
    table(row for row in rows if row[1])
    if nodes:
        click.echo()
        listed = [
            (n.name, n.state, n.station or "-", spans(n.ranks), _ms(n.work_s), _ms(n.link_s), _arguments(n.detail))
            for n in status.nodes
        ]
        table(listed, ("node", "state", "station", "ranks", "work", "delay", "figures"))


def _versions(versions: dict[str, str]) -> str:
    parts = {version: [name for name, it in versions.items() if it == version] for version in {*versions.values()}}
    return "; ".join(version + f" on {_some(names)}" * (len(parts) > 1) for version, names in sorted(parts.items()))


def _connected(connected: api.Connected) -> str:
    users = connected.users[:NAMES_SHOWN_MAX]
    words = [
        it.name + " (watching)" * (not it.can_steer) + f" x{it.connections}" * (it.connections > 1) for it in users
    ]
    if others := connected.connections - sum([it.connections for it in users]):
        words.append(f"and {others:,} more")
    uncounted = f"; not counting {', '.join(connected.uncounted)}" if connected.uncounted else ""
    return ", ".join(words) + uncounted


def _ms(seconds: float | None) -> str:
    return "-" if seconds is None else f"{1e3 * seconds:.{int(seconds < 0.01)}f} ms"


def _spread(times_s: Mapping[str, float | None]) -> str:
    """One line, however many there are."""
    known = {name: it for name, it in times_s.items() if it is not None}
    if len(known) < 2:
        return "".join(map(_ms, known.values()))
    worst = max(known, key=known.__getitem__)
    return f"median {_ms(median_low(known.values()))}, most {_ms(known[worst])} ({worst})"


def _ranks(status: api.Status) -> str:
    if not status.dead_ranks:
        return f"{status.ranks_reachable} of {status.ranks} reachable"
    first = "" if status.first_dead is None else f"; rank {status.first_dead} died first"
    return f"{len(status.dead_ranks)} of {status.ranks} dead ({spans(status.dead_ranks)}){first}"


def show_objects(specs: Sequence[ObjectSpec], in_full: bool) -> None:
    if in_full:
        for spec in specs:
            where = f" over {display.summary(spec.domain)}" if spec.domain else ""
            table(outline(spec), title=f"{spec.name}: {spec.kind}{where}")
        return
    rows = [
        (spec.name, spec.kind, *(", ".join(names) for names in (spec.fields or spec.params, spec.views, spec.commands)))
        for spec in specs
    ]
    table(rows, ("object", "kind", "holds", "views", "commands"))


def show_reply(reply: Reply) -> None:
    columns = reply.value if isinstance(reply.value, dict) else {}
    lengths = {len(it) if isinstance(it, list) or getattr(it, "ndim", False) else -1 for it in columns.values()}
    if len(lengths) != 1 or (count := lengths.pop()) < 0:
        return table(display.rows(reply), title=reply.title)
    rows = zip(*(map(display.summary, column[:ROWS_SHOWN_MAX]) for column in columns.values()), strict=True)
    table(rows, list(map(str, columns)), reply.title)
    more = [("shown", f"{ROWS_SHOWN_MAX} of {count} rows; --json or --out has them all")] * (count > ROWS_SHOWN_MAX)
    if rest := display.rows(reply)[len(columns) :] + more:
        table(rest)


def show_update(reply: Reply) -> None:
    results = "  ".join(text if name == "value" else f"{name} {text}" for name, text in display.rows(reply))
    click.echo(tame(f"step {reply.step}  time {reply.time:g}  {results}"))


def show_history(records: Sequence[api.Record]) -> None:
    rows = [
        (
            str(record.index),
            time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(at)) if (at := record.command.logged_at) else "",
            record.command.user,
            _call(record.command) + (f"  # {record.command.note}" if record.command.note else ""),
            fate(record.outcome),
        )
        for record in records
    ]
    table(rows, ("index", "logged", "by", "command", "outcome"))


def show_orders(orders: Sequence[Monitor]) -> None:
    rows = [(it.name, str(it.index), it.command.user, str(it.step), _call(it.command)) for it in orders]
    table(rows, ("name", "index", "by", "since step", "command"))
    for it in [it for it in orders if it.problem]:
        click.echo(f"{it.name}: {it.problem}.")


def _call(command: Command) -> str:
    if not command.key and command.name == LOST:
        return "(lost: the backup that the log was restored from lacked it)"
    args = {name: it for name, it in command.args.items() if command.key or name not in _WORKED_OUT}
    head = f"{name_in(command.key)}.{command.name} {_arguments(args)}".lstrip(".").rstrip()
    return f"{head} ({'; '.join(map(_call, command.parts))})" if command.parts else head


def fate(outcome: Outcome | None) -> str:
    if outcome is None:
        return "waiting"
    words = {
        "partial": "applied only in part",
        "deleted": "not applied: its object was deleted",
        "not_applied": "not applied: the run ended first",
    }
    text = words.get(outcome.status, outcome.status) + ("" if outcome.step is None else f" at step {outcome.step}")
    if outcome.status == "applied" and outcome.pieces:
        text += f" to {outcome.pieces} piece{'s' * (outcome.pieces != 1)}"
    if outcome.time is not None:
        text += f" (time {outcome.time:.10g})"
    ranks = f" on ranks {spans(list(outcome.ranks))}" if outcome.ranks else ""
    return text + ranks + (f": {outcome.error}" if outcome.error else "")


def save(reply: Reply, path: Path) -> None:
    """Every result under its own name, with the columns of a table as `value.NAME`.

    One whose name is taken, by the reply or by NumPy, is `result.NAME`.
    """
    from livesteer.export.files import same_numbers, write_whole

    arrays = {"step": reply.step, "time": reply.time, "attempt": reply.attempt, "complete": reply.complete}
    arrays |= {name: getattr(reply, name) for name in RUN_IDS}
    taken = {*arrays, "file", "allow_pickle"}
    for name, item in reply.result.items():
        parts = {f"{name}.{key}": part for key, part in item.items()} if isinstance(item, dict) else {name: item}
        parts = {f"result.{key}" if key in taken else key: part for key, part in parts.items()}
        if twice := parts.keys() & arrays.keys():
            raise click.ClickException(f"two results would be named {min(twice)} in the file; use --json")
        arrays |= parts
    try:
        kept: dict[str, Any] = {name: _without_objects(name, item) for name, item in arrays.items() if item is not None}
    except ValueError as error:
        raise click.ClickException(f"this reply doesn't fit in arrays ({error}); use --json") from None

    def write(draft: Path) -> None:
        with draft.open("wb") as file:
            np.savez(file, **kept)

    def reads_back(draft: Path) -> bool:
        with np.load(draft) as file:
            return all(same_numbers(array, file[name]) for name, array in kept.items())

    write_whole(path, True, write, reads_back)


def _without_objects(name: str, item: Any) -> np.ndarray:
    array = np.asarray(item)
    if array.dtype.hasobject:
        raise ValueError(f"{name} is not made of numbers or text")
    return array


def _arguments(args: dict[str, Any]) -> str:
    return " ".join(
        f"{name}={value.get('type') if isinstance(value, dict) and 'coordinates' in value else display.summary(value)}"
        for name, value in args.items()
        if value is not None and not isinstance(value, bytes)
    )


def _some(names: Sequence[str]) -> str:
    more = len(names) - NAMES_SHOWN_MAX
    return ", ".join(names[:NAMES_SHOWN_MAX]) + (f" and {more} more" if more > 0 else "")


def _tally(states: dict[str, str]) -> str:
    return ", ".join(
        f"{count} {state}" + ("" if state == "ok" else f" ({_some([n for n in states if states[n] == state])})")
        for state, count in Counter(states.values()).most_common()
    )


def _pieces(status: api.Status) -> str:
    counts = ", ".join(f"{name} {count:,}" for name, count in status.pieces.items())
    return f"{counts}, at step {status.pieces_step}" if status.pieces_step not in (None, status.step) else counts
