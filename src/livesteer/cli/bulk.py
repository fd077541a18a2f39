"""The command that fetches a whole field."""

from __future__ import annotations

import json
import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING

import click

from livesteer.cli.client_options import connected, last_kept_option
from livesteer.cli.client_words import parse_arguments
from livesteer.model import syntax
from livesteer.model.spec import Param

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command()
@click.argument("name", metavar="OBJECT")
@click.argument("field", metavar="FIELD[,FIELD...]")
@click.argument("target_path", metavar="[OUT]", required=False, type=click.Path(path_type=Path))
@click.option("--out", "-o", type=click.Path(path_type=Path), help="Where to save it. [default: FIELD.zarr]")
@click.option("--region", help="X0,Y0,X1,Y1, a region's name, or a GeoJSON file. [default: the whole domain]")
@click.option("--max-level", type=click.IntRange(min=0), help="The finest level, for a preview. [default: all]")
@click.option("--overwrite", is_flag=True, help="Replace an earlier gather of the same name.")
@click.option("--by-nodes", is_flag=True, help="Have the nodes write the Zarr store, within the run's --gather-dir.")
@click.option("--streams", type=int, help="How many connections to read at once. [default: by the cluster's size]")
@click.option("--progress/--no-progress", default=None, help="Show a progress bar. [default: on a terminal]")
@last_kept_option
@connected
def gather(
    run: Run,
    as_json: bool,
    name: str,
    field: str,
    target_path: Path | None,
    out: Path | None,
    region: str | None,
    **options: object,
) -> None:
    """Save whole fields, all from one step, as Zarr, GeoTIFF (.tif), NetCDF (.nc) or for ParaView (.vtkhdf).

    \b
    livesteer gather water level
    livesteer gather water level,speed estuary.tif --region estuary
    """
    if out and target_path:
        raise click.UsageError("give OUT or --out, not both")
    out, started = out or target_path or Path(f"{field}.zarr".replace("/", "_")), time.monotonic()
    where = parse_arguments((f"region={region}",), {"region": Param(type="region")}) if region else {}
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that a job's time limit leaves no half store
    target = run[name]
    got = target.gather(field if field in target.spec.fields else syntax.listed(field), out=out, **where, **options)
    seconds = time.monotonic() - started
    if as_json:
        facts = {"out": str(out), "step": got.step, "time": got.time, "patches": len(got), "bytes": got.nbytes}
        click.echo(json.dumps(facts | {"seconds": round(seconds, 3)}))
    else:
        items = f"{len(got):,} {got.spec.traits.items}"
        click.echo(f"{out}: {name}.{field} at step {got.step}, {items}, {got.nbytes / 1e6:,.1f} MB in {seconds:.1f} s")


COMMANDS = [gather]
