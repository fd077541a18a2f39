"""Records and alarms, from a shell."""

from __future__ import annotations

import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_commands import Send, sending
from livesteer.cli.client_options import connected, connected_or_ended
from livesteer.cli.client_replies import out_option, present
from livesteer.cli.client_schedules import read_line
from livesteer.cli.client_words import FreeCommand, parse_arguments
from livesteer.model.errors import BadRequest, Overloaded, Unavailable

if TYPE_CHECKING:
    from livesteer.client import Run
    from livesteer.wire.api import Alarm

_LOOK_S = 0.2
_OUT = click.Path(dir_okay=False, path_type=Path)
order_option = click.option(
    "--order", type=int, help="The index of an earlier one of that name; see `orders --forgotten`."
)


def _named_view(command: Any) -> Any:
    command = click.argument("words", metavar="[ARGUMENT]...", nargs=-1, type=click.UNPROCESSED)(command)
    return click.argument("name")(click.argument("object")(click.argument("view")(command)))


@click.command(cls=FreeCommand)
@_named_view
@click.option("--every", type=int, help="Steps between two replies. [default: 1]")
@click.option("--every-time", type=float, help="Model time between two replies.")
@sending
def record(run: Run, name: str, object: str, view: str, words: Any, **often: Any) -> Send:
    """Keep a view's replies, with no client connected.

    \b
    livesteer record quay water probe depth at=5000,4000
    livesteer record map water window depth shape=200,300 --every 50
    """
    args = parse_arguments(words, run[object].view_params(view))
    return partial(run.record, name, object, view, args, **often)


@click.command(cls=FreeCommand)
@_named_view
@click.option("--above", type=float, help="Fire at the first step whose value is above this.")
@click.option("--below", type=float, help="Or below this.")
@click.option("--then", metavar="'OBJECT COMMAND ...'", multiple=True, help="A command to apply then. It can repeat.")
@sending
def alarm(run: Run, name: str, object: str, view: str, words: Any, **rest: Any) -> Send:
    """Test a view at every step, with no client connected, until it passes a limit.

    \b
    livesteer alarm 'town wet' water max depth region=town --above 0.5 --then 'breach set inflow=0'
    """
    args = parse_arguments(words, run[object].view_params(view))
    rest["then"] = [read_line(run, line) for line in rest["then"]]
    return partial(run.alarm, name, object, view, args, **rest)


@click.command()
@click.argument("name")
@click.option("--since-step", type=int, help="The first step to give.")
@click.option("--until-step", type=int, help="The last.")
@order_option
@click.option("--out", type=_OUT, help="Write or replace a .csv or .nc.")
@connected_or_ended
def series(run: Run, as_json: bool, name: str, out: Path | None, **steps: Any) -> None:
    """Read a record's values over time."""
    from livesteer.cli import client_output as output
    from livesteer.client.display import summary

    found = run.series(name, **steps)
    if out:
        found.save(out, overwrite=True)
    if as_json:
        names = ("attempt", "steps", "times", "values", "gaps", "dropped_before", "unit", "columns", "order", "earlier")
        fields = {it: getattr(found, it) for it in (*names, *output.RUN_IDS)} | {
            "mask": getattr(found.values, "mask", None),
            "ids": found.ids,
        }
        return output.print_json({"type": "Series"} | fields)
    shown = range(len(found))[-output.ROWS_SHOWN_MAX :] if not out else ()
    rows = [(str(found.steps[at]), f"{found.times[at]:.10g}", summary(found.values[at])) for at in shown]
    heading = ", ".join(found.columns) or f"value {found.unit}"
    output.table(rows, ("step", "time", heading) if rows else (), repr(found)[1:-1])
    if not out and len(rows) < len(found):
        click.echo(f"These are the newest {len(rows)}; --json or --out has them all.")
    for first, last in found.gaps[-output.ROWS_SHOWN_MAX :]:
        click.echo(f"Steps {first} to {last} are lacking.")
    if found.dropped_before is not None:
        click.echo(f"The steps before {found.dropped_before} have been dropped, for the store's size.")
    if found.earlier:
        click.echo(f"Earlier records had this name. Read one with --order {', '.join(map(str, found.earlier[-8:]))}.")


@click.command()
@click.argument("name")
@click.option("--at-step", type=int, help="The newest reply at or before this step.")
@click.option("--at-time", type=float, help="Or this model time.")
@order_option
@out_option
@connected_or_ended
def recorded(run: Run, as_json: bool, name: str, out: Path | None, **moment: Any) -> None:
    """Read one of a record's replies, by default the newest."""
    present(run.recorded(name, **moment), allow_partial=True, out=out, as_json=as_json)


@click.command()
@click.argument("names", metavar="[NAME]...", nargs=-1)
@click.option("--wait", is_flag=True, help="End once one has fired. Fail if one is stopped, or the run ends.")
@connected
def alarms(run: Run, as_json: bool, names: tuple[str, ...], wait: bool) -> None:
    """List the alarms, or those that are named.

    \b
    livesteer alarms --wait && mail -s 'An alarm has fired' duty@example.org < /dev/null
    """
    from livesteer.cli import client_output as output

    found = _wait(run, names) if wait else _listed(run, names)
    if as_json:
        return output.print_json({"type": "AlarmList", "alarms": found})
    rows = [
        (
            it.name,
            f"{it.object}.{it.view}({it.args.get('field', '')})",
            f"below {it.below}" if it.above is None else f"above {it.above}",
            _state_of(it),
            str(it.steps_missed),
            str(it.index or ""),
        )
        for it in found
    ]
    output.table(rows, ("alarm", "view", "limit", "state", "steps missed", "action"))
    for it in [it for it in found if it.steps_missed and it.problem]:
        click.echo(f"{it.name} has missed steps: {it.problem}.")


def _state_of(alarm: Alarm) -> str:
    if alarm.fired:
        return f"fired at step {alarm.step}, with {alarm.value}"
    return "armed" if alarm.stopped_step is None else f"stopped at step {alarm.stopped_step}"


def _listed(run: Run, names: tuple[str, ...]) -> list[Alarm]:
    found = [it for it in run.alarms() if it.name in names or not names]
    if unknown := set(names) - {it.name for it in found}:
        raise BadRequest(f"there is no alarm named {min(unknown)!r}")
    return found


def _wait(run: Run, names: tuple[str, ...]) -> list[Alarm]:
    """An outage of any length is waited out."""
    while True:
        with suppress(Unavailable, Overloaded):
            has_ended = run.status().state == "ended"
            listed = _listed(run, names)
            if fired := [it for it in listed if it.fired]:
                return fired
            for it in [it for it in listed if it.stopped_step is not None]:
                raise click.ClickException(f"the alarm {it.name!r} can't fire: {it.problem}")
            if has_ended:
                untested = "".join(
                    [f"; {it.name!r} missed {it.steps_missed} steps" for it in listed if it.steps_missed]
                )
                raise click.ClickException(f"the run has ended, and no alarm has fired{untested}")
        time.sleep(_LOOK_S)


COMMANDS = [record, series, recorded, alarm, alarms]
