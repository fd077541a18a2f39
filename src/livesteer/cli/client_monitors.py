"""Tracks, and the list of all that stays in force, from a shell."""

from __future__ import annotations

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_commands import Send, sending
from livesteer.cli.client_options import connected, connected_or_ended, last_kept_option
from livesteer.cli.client_past import order_option
from livesteer.cli.client_replies import check_out, out_option, partial_option, present
from livesteer.cli.client_words import FreeCommand, parse_arguments, typed

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command(cls=FreeCommand)
@click.argument("object")
@click.argument("name")
@click.argument("words", metavar="FIELD [HOW] [NAME=VALUE]...", nargs=-1, type=click.UNPROCESSED)
@sending
def track(run: Run, object: str, name: str, words: tuple[str, ...]) -> Send:
    """Keep a map of a statistic over time. HOW is max, min, first or duration.

    \b
    livesteer track water peak depth max shape=200,300
    livesteer track water arrival 'depth > 0.05' first region=town
    """
    from livesteer.tracks.windows import params_of

    args = parse_arguments(words, params_of(run[object].spec))
    return partial(run.track, object, name, **args)


@click.command()
@click.argument("object")
@click.argument("name")
@click.option("--stride", type=click.IntRange(min=1), default=1, help="Take one in so many rows and columns.")
@order_option
@partial_option
@last_kept_option
@out_option
@connected
def tracked(run: Run, as_json: bool, object: str, name: str, out: Path | None, allow_partial: bool, **how: Any) -> None:
    """Read a track.

    \b
    livesteer tracked water peak --out peak.tif
    """
    check_out(out)
    present(run.tracked(object, name, allow_partial=True, **how), allow_partial, out, as_json)


@click.command(cls=FreeCommand)
@click.argument("object")
@click.argument("name")
@click.argument("words", metavar="[VIEW [VALUE | NAME=VALUE]...]", nargs=-1, type=click.UNPROCESSED)
@click.option("--at-step", type=int, help="The newest stored map at or before this step.")
@click.option("--at-time", type=float, help="Or this model time.")
@order_option
@partial_option
@last_kept_option
@out_option
@connected_or_ended
def kept(
    run: Run, as_json: bool, object: str, name: str, words: Any, out: Path | None, allow_partial: bool, **how: Any
) -> None:
    """Read the map of a track, or of a record of a window, or a built-in view of that map.

    \b
    livesteer kept water peak --at-time 440 --out peak.tif
    livesteer kept water peak max region=town
    livesteer kept water peak totals districts.geojson how=max by=name
    """
    from livesteer.client.kept import params_of

    check_out(out)
    view = next(iter(typed(words)), None)
    args = parse_arguments(words[words.index(view) + 1 :], params_of(view)) if view else {}
    found = run.kept(object, name, allow_partial=True, **how)
    present(found.query(view, **args) if view else found, allow_partial, out, as_json)


@click.command()
@click.option("--forgotten", is_flag=True, help="List those that have ended, and can still be read.")
@connected
def orders(run: Run, as_json: bool, forgotten: bool) -> None:
    """List the definitions, tracks, records and alarms that are in force."""
    from livesteer.cli import client_output as output

    found = run.orders(forgotten=forgotten)
    output.print_json({"type": "OrderList", "orders": found}) if as_json else output.show_orders(found)


@click.command()
@connected
def active(run: Run, as_json: bool) -> None:
    """List the schedules, forcings and monitors that are still acting, and whose they are."""
    from livesteer.cli import client_output as output

    found = run.active()
    if as_json:
        return output.print_json({"type": "ActiveList", "items": found})
    rows = [(str(it.index), it.kind, it.name, it.object, it.user) for it in found]
    output.table(rows, ("index", "kind", "name", "object", "by"))


@click.command()
@click.argument("name")
@sending
def forget(run: Run, name: str) -> Send:
    """End a definition, track, record or alarm. What was kept can still be read."""
    return partial(run.forget, name)


COMMANDS = [track, tracked, kept, orders, active, forget]
