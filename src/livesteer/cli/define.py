"""`livesteer define`."""

from __future__ import annotations

from functools import partial
from typing import TYPE_CHECKING

import click

from livesteer.cli.client_commands import Send, sending
from livesteer.cli.client_words import FreeCommand, typed

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command(cls=FreeCommand)
@click.argument("words", metavar="OBJECT NAME EXPRESSION", nargs=-1, type=click.UNPROCESSED)
@click.option("--unit", default="", help="What replies give as its unit.")
@sending
def define(run: Run, words: tuple[str, ...], unit: str) -> Send:
    """Name an expression, so that everybody can use it as a field. `livesteer forget` ends it.

    \b
    livesteer define water hazard 'depth * (speed + 0.5)' --unit m2/s
    """
    if len(given := typed(words)) != 3:
        raise click.UsageError("give an object, a name, and an expression in quotes")
    owner, name, expression = given
    return partial(run.define, owner, name, expression, unit)


COMMANDS = [define]
