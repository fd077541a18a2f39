"""Forcing, pausing and saving, from a shell."""

from __future__ import annotations

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_commands import Send, sending
from livesteer.cli.client_options import connected_or_ended
from livesteer.model.entries import PAUSE_S_DEFAULT

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command("follow")
@click.argument("object")
@click.argument("parameter")
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--columns", nargs=2, metavar="TIME VALUE", help="Their headings, or places from 1, if there are more.")
@click.option("--decimal", type=click.Choice([".", ","]), help="The decimal mark, if the numbers leave it open.")
@sending
def follow_series(run: Run, object: str, parameter: str, file: Path, **given: Any) -> Send:
    """Have a parameter follow the series in a CSV file of model times and values. `cancel` ends that.

    \b
    livesteer follow breach inflow hydrograph.csv
    """
    from livesteer.client import forcing
    from livesteer.client.series_file import read_series

    specs = [it.spec for it in run.objects().values()]
    takes = forcing.units_taken(specs, run[object].spec, parameter)
    times, values = read_series(file, parameter, given["columns"] or (), given["decimal"], takes)
    forcing.check_units(specs, run[object].spec, parameter, times.unit, values.unit)
    return partial(run.follow, object, parameter, times.numbers, values.numbers)


@click.command()
@click.option("--at-most", type=float, default=PAUSE_S_DEFAULT, metavar="S", help="It goes on by itself after this.")
@sending
def pause(run: Run, at_most: float) -> Send:
    """Pause the run at its next step. It must have been started with --allow-pause."""
    return partial(run.pause, at_most)


@click.command()
@click.argument("steps", type=click.IntRange(min=1), default=1)
@sending
def advance(run: Run, steps: int) -> Send:
    """Let a paused run take so many steps, and pause again."""
    return partial(run.advance, steps)


@click.command()
@sending
def proceed(run: Run) -> Send:
    """Let a paused run go on."""
    return run.proceed


@click.command()
@sending
def save(run: Run) -> Send:
    """Ask the solver for a checkpoint, from which a branch can start."""
    return run.save


@click.command()
@connected_or_ended
def checkpoints(run: Run, as_json: bool) -> None:
    """List the solver's checkpoints."""
    from livesteer.cli import client_output as output

    found = run.checkpoints()
    if as_json:
        return output.print_json({"type": "CheckpointList", "checkpoints": found})
    rows = [(str(it.step), "" if it.time is None else f"{it.time:g}", it.path) for it in found]
    output.table(rows, ("step", "time", "path"))


COMMANDS = [follow_series, pause, advance, proceed, save, checkpoints]
