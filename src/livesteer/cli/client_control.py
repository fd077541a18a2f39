"""Forcing and pausing, from a shell."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_commands import follow, wait_option
from livesteer.cli.client_options import connected
from livesteer.model.entries import PAUSE_S_DEFAULT

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command("follow")
@click.argument("object")
@click.argument("parameter")
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--columns", nargs=2, metavar="TIME VALUE", help="Their headings, or places from 1, if there are more.")
@click.option("--decimal", type=click.Choice([".", ","]), help="The decimal mark, if the numbers leave it open.")
@wait_option
@connected
def follow_series(run: Run, as_json: bool, object: str, parameter: str, file: Path, wait: bool, **given: Any) -> None:
    """Have a parameter follow the series in a CSV file of model times and values. `cancel` ends that.

    \b
    livesteer follow breach inflow hydrograph.csv
    """
    from livesteer.client import forcing
    from livesteer.client.series_file import read_series

    times, values = read_series(file, parameter, given["columns"] or (), given["decimal"])
    specs = [it.spec for it in run.objects().values()]
    forcing.check_units(specs, run[object].spec, parameter, times.unit, values.unit)
    follow(run, lambda: run.follow(object, parameter, times.numbers, values.numbers), wait, as_json)


@click.command()
@click.option("--at-most", type=float, default=PAUSE_S_DEFAULT, metavar="S", help="It goes on by itself after this.")
@wait_option
@connected
def pause(run: Run, as_json: bool, at_most: float, wait: bool) -> None:
    """Have a run that was started with --allow-pause stand at its next step."""
    follow(run, lambda: run.pause(at_most), wait, as_json)


@click.command()
@click.argument("steps", type=click.IntRange(min=1), default=1)
@wait_option
@connected
def advance(run: Run, as_json: bool, steps: int, wait: bool) -> None:
    """Let a paused run take so many steps, and stand again."""
    follow(run, lambda: run.advance(steps), wait, as_json)


@click.command()
@wait_option
@connected
def proceed(run: Run, as_json: bool, wait: bool) -> None:
    """Let a paused run go on."""
    follow(run, run.proceed, wait, as_json)


COMMANDS = [follow_series, pause, advance, proceed]
