"""Commands that apply together, or at a chosen step or time, from a shell."""

from __future__ import annotations

from functools import partial
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_commands import Send, command_arguments, sending
from livesteer.cli.client_options import connected, split_line
from livesteer.cli.client_words import FreeCommand, typed
from livesteer.model.errors import BadRequest

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command("command-all")
@click.argument("lines", metavar="'OBJECT COMMAND [ARGUMENT]...'...", nargs=-1, required=True)
@sending
def command_all(run: Run, lines: tuple[str, ...]) -> Send:
    """Apply several commands at one step and in order, or none of them. Put each in quotes.

    \b
    livesteer command-all 'breach set inflow=900' 'water add level 0.5 region=town'
    """
    calls = [read_line(run, line) for line in lines]
    return partial(run.command_all, calls)


@click.command(cls=FreeCommand)
@click.argument("words", metavar="OBJECT COMMAND [ARGUMENT]...", nargs=-1, required=True, type=click.UNPROCESSED)
@click.option("--at-step", type=int, help="Run it at the first step from this one on.")
@click.option("--at-time", type=float, help="Run it at the first step that reaches this model time.")
@click.option("--all", "together", is_flag=True, help="Schedule several commands, each in quotes as for command-all.")
@sending
def schedule(run: Run, words: tuple[str, ...], together: bool, **moment: Any) -> Send:
    """Have the simulation run a command later, even if no steering process is left by then.

    \b
    livesteer schedule breach set inflow=0 --at-time 3600
    """
    action: Any = [[read_line(run, line) for line in typed(words)]] if together else _read_words(run, list(words))
    return partial(run.schedule, *action, **moment)


@click.command()
@connected
def schedules(run: Run, as_json: bool) -> None:
    """List the schedules whose actions are still to run."""
    from livesteer.cli import client_output as output

    records = run.schedules()
    output.print_json({"type": "Records", "records": records}) if as_json else output.show_history(records)


@click.command()
@click.argument("index", type=click.IntRange(min=1))
@sending
def cancel(run: Run, index: int) -> Send:
    """Cancel a schedule or a `follow`, by the index that `livesteer history` shows."""
    return partial(run.cancel, index)


def read_line(run: Run, line: str) -> tuple[str, str, dict[str, Any]]:
    return _read_words(run, split_line(line))


def _read_words(run: Run, words: list[str]) -> tuple[str, str, dict[str, Any]]:
    if len(words) < 2:
        raise BadRequest(f"{' '.join(words)!r} needs an object and a command, as in 'breach set inflow=900'")
    return words[0], words[1], command_arguments(run[words[0]], words[1], tuple(words[2:]))


COMMANDS = [command_all, schedule, schedules, cancel]
