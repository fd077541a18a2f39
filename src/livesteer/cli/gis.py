"""The commands that make layers for a GIS."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING

import click

from livesteer.cli.client_options import connected
from livesteer.cli.client_words import FreeCommand, parse_arguments
from livesteer.model.spec import Param

if TYPE_CHECKING:
    from livesteer.client import Run

_FIELD, _NUMBERS = Param(type="field"), Param(type="array")


@click.command(cls=FreeCommand)
@click.argument("name", metavar="OBJECT")
@click.argument("words", metavar="FIELD LEVELS [NAME=VALUE]...", nargs=-1, type=click.UNPROCESSED)
@click.option("--lines", is_flag=True, help="Give the lines at each level, and not the polygons above it.")
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), help="Write or replace this file.")
@connected
def contours(run: Run, as_json: bool, name: str, words: tuple[str, ...], lines: bool, out: Path | None) -> None:
    """Print a field's or a track's contours as GeoJSON. A field also takes a window's region and shape.

    \b
    livesteer contours water depth 0.05,0.5 region=marsh shape=800,360 --out flood.geojson
    """
    import msgspec

    from livesteer.client.tracks import names_track

    args = parse_arguments(words, {"field": _FIELD, "levels": _NUMBERS} | run[name].view_params("window"))
    levels = args.pop("levels", None)
    if args.get("field") not in run[name].spec.fields and any(
        names_track(run.orders(forgotten=it), name, args.get("field")) for it in (False, True)
    ):
        if len(args) > 1:
            raise click.UsageError("a track has its own region and shape, so give only its name and the levels")
        reply = run.tracked(name, args["field"])
    else:
        reply = run[name].query("window", **args)
    found = reply.contours(levels, lines=lines)
    found.save(out, overwrite=True) if out else click.echo(msgspec.json.encode(found))


@click.command(cls=FreeCommand)
@click.argument("name", metavar="OBJECT")
@click.argument("words", metavar="FIELD LOW,HIGH", nargs=-1, type=click.UNPROCESSED)
@click.option("--hours", default=24.0, help="How long the address works.")
@connected
def tiles(run: Run, as_json: bool, name: str, words: tuple[str, ...], hours: float) -> None:
    """Print the address of a live XYZ layer. Whoever has it can see that layer, and nothing else.

    \b
    livesteer tiles water depth 0.02,3
    """
    from livesteer.cli import client_output as output

    if len(args := parse_arguments(words, {"field": _FIELD, "limits": _NUMBERS})) < 2:
        raise click.UsageError("give a field, and the limits of its colours")
    url = run.tiles(name, **args, hours=hours)
    output.print_json({"url": url}) if as_json else click.echo(url)


COMMANDS = [contours, tiles]
