"""The client, from a shell. Imports wait until a command runs, so that --help is quick."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

import click

from livesteer.cli import client_control, client_monitors, client_past, client_schedules
from livesteer.cli.client_commands import Send, command_arguments, sending
from livesteer.cli.client_options import (
    connected,
    connection_options,
    last_kept_option,
    open_run_or_files,
    split_line,
)
from livesteer.cli.client_replies import check_out, check_whole, out_option, partial_option, present
from livesteer.cli.client_words import FreeCommand, as_call, parse_arguments
from livesteer.model.errors import BadRequest, SteeringError, UsageError
from livesteer.model.extras import require_full_install

if TYPE_CHECKING:
    from livesteer.client import Object, Run
    from livesteer.client.options import CommandOptions

_STATUS_S = 2.0


def _call(what: str) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    words = click.argument("words", metavar="[VALUE | NAME=VALUE]...", nargs=-1, type=click.UNPROCESSED)
    return lambda function: click.argument("name", metavar="OBJECT")(click.argument(what)(words(function)))


@click.command()
@click.option("--nodes", is_flag=True, help="Also list every node, with its agent's own figures.")
@click.option("--health", is_flag=True, help="Exit with 3 only if users are not being served.")
@connected
def status(run: Run, as_json: bool, nodes: bool, health: bool) -> None:
    """Show the step, steering's overhead, and anything that is slow or wrong. Exits with 3 if a person is needed."""
    from livesteer.cli import client_output as output

    found = run.status(nodes)
    output.print_json(found) if as_json else output.show_status(found, nodes)
    if found.unserved if health else found.needs_person:
        raise SystemExit(3)


@click.command()
@click.argument("names", metavar="[OBJECT]...", nargs=-1)
@connected
def objects(run: Run, as_json: bool, names: tuple[str, ...]) -> None:
    """List the simulation's objects. Name one for its fields, views and commands, with units and ranges."""
    from livesteer.cli import client_output as output

    specs = [run[name].spec for name in names] or [found.spec for found in run.objects().values()]
    output.print_json({"type": "Catalogue", "objects": specs}) if as_json else output.show_objects(specs, bool(names))


@click.command(cls=FreeCommand)
@_call("view")
@partial_option
@last_kept_option
@out_option
@connected
def query(run: Run, as_json: bool, name: str, view: str, words: tuple[str, ...], out: Path | None, **how: bool) -> None:
    """Look at the newest finished step. `livesteer objects OBJECT` lists the views.

    \b
    livesteer query water max speed region=estuary
    livesteer query water probe level at=6000,4000
    livesteer query water window level region=0,0,6000,4000 shape=200,300 --out level.tif
    livesteer query water mean level region=district.geojson
    """
    check_out(out)
    target = run[name]
    values, named = _view_arguments(target, view, words)
    reply = target.query(view, *values, **named, allow_partial=True, last_kept=how["last_kept"])
    present(reply, how["allow_partial"], out, as_json)


@click.command("query-all")
@click.argument("lines", metavar="'OBJECT VIEW [ARGUMENT]...'...", nargs=-1, required=True)
@partial_option
@last_kept_option
@connected
def query_all(run: Run, as_json: bool, lines: tuple[str, ...], allow_partial: bool, last_kept: bool) -> None:
    """Look at several views, all from one step. Put each in quotes.

    \b
    livesteer query-all 'water max speed region=estuary' 'water probe level at=6000,4000'
    """
    from livesteer.cli import client_output as output

    questions = []
    for line in lines:
        if len(words := split_line(line)) < 2:
            raise BadRequest(f"{line!r} needs an object and a view, as in 'water max speed'")
        questions.append((*words[:2], parse_arguments(words[2:], run[words[0]].view_params(words[1]))))
    replies = run.query_all(questions, allow_partial=True, last_kept=last_kept)
    for reply in replies:
        check_whole(reply, allow_partial)
    if as_json:
        return output.print_json({"type": "Replies", "replies": list(map(output.reply_fields, replies))})
    for reply in replies:
        output.show_reply(reply)


@click.command(cls=FreeCommand)
@_call("view")
@click.option("--every", type=click.IntRange(min=1), default=1, metavar="STEPS", help="Steps between updates.")
@click.option("--count", type=click.IntRange(min=1), help="Stop after this many. [default: when the run ends]")
@partial_option
@connected
def watch(
    run: Run, as_json: bool, name: str, view: str, words: tuple[str, ...], every: int, count: Any, allow_partial: bool
) -> None:
    """Print a view again as the run goes on, a line for each update.

    \b
    livesteer watch water max speed --every 10
    """
    from livesteer.cli import client_output as output

    target = run[name]
    values, named = _view_arguments(target, view, words)
    updates = target.subscribe(view, *values, **named, every=every, allow_partial=True)
    with _reporting_deaths(run):
        for reply in islice(updates, count):
            check_whole(reply, allow_partial)
            if as_json:
                output.print_json(output.reply_fields(reply) | {"skipped": reply.skipped})
            else:
                output.show_update(reply)


@click.command(cls=FreeCommand)
@_call("command")
@sending
def command(run: Run, name: str, command: str, words: tuple[str, ...]) -> Send:
    """Change the simulation. `livesteer objects OBJECT` lists the commands.

    \b
    livesteer command breach set inflow=400
    livesteer command water add inflow 25 region=town
    livesteer command water scatter bed @survey.npy region=0,0,3000,2000 resample=max

    Exits with 1 if it was refused or not applied, with 4 if only part of it applied, and with 3 if it may yet apply:
    then look in `livesteer history` before you send it again.
    """
    target = run[name]
    args = command_arguments(target, command, words)
    return lambda **options: target._command(command, args, cast("CommandOptions", options))


@click.command()
@click.option("--after", type=click.IntRange(min=0), metavar="INDEX", help="Start after this. [default: the newest]")
@click.option("--limit", type=click.IntRange(min=1), default=100, help="The most to list.")
@click.option("--region", help="Only writes that overlap this: X0,Y0,X1,Y1, a GeoJSON file, or a name with --object.")
@click.option("--field", help="Only writes to this field or parameter.")
@click.option("--object", help="Only the commands and monitors of this object.")
@click.option("--user", help="Only this user's commands.")
@click.option("--export", type=click.Path(dir_okay=False, path_type=Path), help="Copy the whole log, for replay.")
@click.option("--data", type=click.Path(file_okay=False), help="With --export: the gateway's --data, if it had one.")
@connection_options
def history(as_json: bool, after: int | None, limit: int, export: Path | None, data: str | None, **where: Any) -> None:
    """List who changed what, and at which step.

    \b
    livesteer history --object water --region estuary --field bed

    --export reads the log itself, so it needs the run's folder, and works after the gateway has stopped.
    """
    filters = {name: it for name in ("region", "field", "object", "user") if (it := where.pop(name)) is not None}
    if export is not None:
        if filters:
            raise UsageError(f"--export copies the whole log, so it takes no --{min(filters)}")
        return _export(where["target"], export, data)
    with open_run_or_files(**where) as run:
        if "region" in filters:
            from livesteer.model.spec import Param

            filters |= parse_arguments([f"region={filters['region']}"], {"region": Param(type="region")})
        records = run.history(after, limit, **filters)
    from livesteer.cli import client_output as output

    output.print_json({"type": "Records", "records": records}) if as_json else output.show_history(records)


@click.command()
@click.argument("share", required=False)
@connected
def budget(run: Run, as_json: bool, share: str | None) -> None:
    """Show or set the share of step time that steering may add, as 0.03 or 3%."""
    from livesteer.cli import client_output as output

    found = run.status()
    if share is not None:
        try:
            found.budget = float(share.removesuffix("%")) / (100 if share.endswith("%") else 1)
        except ValueError:
            raise BadRequest(f"{share!r} is not a share; write it as 0.03 or 3%") from None
        run.set_budget(found.budget)
    elif found.step is None and found.problems:  # neither the ranks nor, perhaps, the log can vouch for it
        click.echo("\n".join(found.problems), err=True)
    if as_json:
        output.print_json({"budget": found.budget, "overhead": found.overhead})
    else:
        unit = "" if found.budget is None else " of step time"
        click.echo(f"The budget is {output.budget_text(found.budget)}{unit}. Steering now takes {found.overhead:.1%}.")


@contextmanager
def _reporting_deaths(run: Run) -> Iterator[None]:
    """A subscription waits in silence for a dead run to be resumed."""

    def report() -> None:
        reported = None
        while not done.wait(_STATUS_S):
            with suppress(SteeringError):
                if (found := run.status()).state == "dead" and found.attempt != reported:
                    reported = found.attempt
                    when = "before its first step" if found.step is None else f"after step {found.step}"
                    click.echo(f"A rank has died {when}. Waiting for the run to resume.", err=True)

    done = threading.Event()
    threading.Thread(target=report, daemon=True).start()
    try:
        yield
    finally:
        done.set()


def _view_arguments(target: Object, view: str, words: tuple[str, ...]) -> tuple[list[Any], dict[str, Any]]:
    params = target.view_params(view)
    return as_call(parse_arguments(words, params), params)


def _export(target: str | None, path: Path, data: str | None) -> None:
    require_full_install()
    import asyncio

    from livesteer.client.places import default_target
    from livesteer.launch.last_run import put_last_run_back
    from livesteer.log import export_run

    target = target or default_target()
    if "://" in target:
        raise UsageError("--export reads the log itself; run it on the gateway's machine, with --dir the run's folder")
    folder = Path(target).parent if Path(target).is_file() else Path(target)
    put_last_run_back(Path(folder))
    asyncio.run(export_run(folder, path, data))
    click.echo(f"Wrote {path}")


COMMANDS = [
    status,
    objects,
    query,
    query_all,
    watch,
    command,
    *client_schedules.COMMANDS,
    *client_control.COMMANDS,
    *client_past.COMMANDS,
    *client_monitors.COMMANDS,
    history,
    budget,
]
