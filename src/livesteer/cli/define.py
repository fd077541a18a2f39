"""`livesteer define`."""

from __future__ import annotations

from typing import TYPE_CHECKING

import click

from livesteer.cli.client_commands import follow, wait_option
from livesteer.cli.client_options import connected
from livesteer.cli.client_words import FreeCommand, typed

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command(cls=FreeCommand)
@click.argument("words", metavar="OBJECT NAME EXPRESSION", nargs=-1, type=click.UNPROCESSED)
@click.option("--unit", default="", help="What replies give as its unit.")
@wait_option
@connected
def define(run: Run, as_json: bool, words: tuple[str, ...], unit: str, wait: bool) -> None:
    """Name an expression, so that everybody can use it as a field. `livesteer forget` ends it.

    \b
    livesteer define water hazard 'depth * (speed + 0.5)' --unit m2/s
    """
    if len(given := typed(words)) != 3:
        raise click.UsageError("give an object, a name, and an expression in quotes")
    owner, name, expression = given
    follow(run, lambda: run.define(owner, name, expression, unit), wait, as_json)


COMMANDS = [define]
