"""Tracks, and the list of all that stays in force, from a shell."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_commands import follow, wait_option
from livesteer.cli.client_options import connected, last_kept_option
from livesteer.cli.client_past import order_option
from livesteer.cli.client_replies import check_out, out_option, partial_option, present
from livesteer.cli.client_words import FreeCommand, parse_arguments

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command(cls=FreeCommand)
@click.argument("object")
@click.argument("name")
@click.argument("words", metavar="FIELD [HOW] [NAME=VALUE]...", nargs=-1, type=click.UNPROCESSED)
@wait_option
@connected
def track(run: Run, as_json: bool, object: str, name: str, words: tuple[str, ...], wait: bool) -> None:
    """Keep a map of a statistic over time. HOW is max, min, first or duration.

    \b
    livesteer track water peak depth max shape=200,300
    livesteer track water arrival 'depth > 0.05' first region=town
    """
    from livesteer.tracks.windows import params_of

    args = parse_arguments(words, params_of(run[object].spec))
    follow(run, lambda: run.track(object, name, **args), wait, as_json)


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


@click.command()
@click.option("--forgotten", is_flag=True, help="List those that have ended, and can still be read.")
@connected
def orders(run: Run, as_json: bool, forgotten: bool) -> None:
    """List the definitions, tracks, records and alarms that are in force."""
    from livesteer.cli import client_output as output

    found = run.orders(forgotten=forgotten)
    output.print_json({"type": "OrderList", "orders": found}) if as_json else output.show_orders(found)


@click.command()
@click.argument("name")
@wait_option
@connected
def forget(run: Run, as_json: bool, name: str, wait: bool) -> None:
    """End a definition, track, record or alarm. What was kept can still be read."""
    follow(run, lambda: run.forget(name), wait, as_json)


COMMANDS = [track, tracked, orders, forget]
