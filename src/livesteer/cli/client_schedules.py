"""Commands that apply together, or at a chosen step or time, from a shell."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_commands import command_arguments, follow, wait_option
from livesteer.cli.client_options import connected, split_line
from livesteer.cli.client_words import FreeCommand, typed
from livesteer.model.errors import BadRequest

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command("command-all")
@click.argument("lines", metavar="'OBJECT COMMAND [ARGUMENT]...'...", nargs=-1, required=True)
@wait_option
@connected
def command_all(run: Run, as_json: bool, lines: tuple[str, ...], wait: bool) -> None:
    """Apply several commands at one step and in order, or none of them. Put each in quotes.

    \b
    livesteer command-all 'breach set inflow=900' 'water add level 0.5 region=town'
    """
    calls = [read_line(run, line) for line in lines]
    follow(run, lambda: run.command_all(calls), wait, as_json)


@click.command(cls=FreeCommand)
@click.argument("words", metavar="OBJECT COMMAND [ARGUMENT]...", nargs=-1, required=True, type=click.UNPROCESSED)
@click.option("--at-step", type=int, help="Run it at the first step from this one on.")
@click.option("--at-time", type=float, help="Run it at the first step that reaches this model time.")
@click.option("--all", "together", is_flag=True, help="Schedule several commands, each in quotes as for command-all.")
@wait_option
@connected
def schedule(run: Run, as_json: bool, words: tuple[str, ...], together: bool, wait: bool, **moment: Any) -> None:
    """Have the simulation run a command later, even if no steering process is left by then.

    \b
    livesteer schedule breach set inflow=0 --at-time 3600
    """
    action: Any = [[read_line(run, line) for line in typed(words)]] if together else _read_words(run, list(words))
    follow(run, lambda: run.schedule(*action, **moment), wait, as_json)


@click.command()
@connected
def schedules(run: Run, as_json: bool) -> None:
    """List the schedules whose actions are still to run."""
    from livesteer.cli import client_output as output

    records = run.schedules()
    output.print_json({"type": "Records", "records": records}) if as_json else output.show_history(records)


@click.command()
@click.argument("index", type=click.IntRange(min=1))
@wait_option
@connected
def cancel(run: Run, as_json: bool, index: int, wait: bool) -> None:
    """Cancel a schedule or a `follow`, by the index that `livesteer history` shows."""
    follow(run, lambda: run.cancel(index), wait, as_json)


def read_line(run: Run, line: str) -> tuple[str, str, dict[str, Any]]:
    return _read_words(run, split_line(line))


def _read_words(run: Run, words: list[str]) -> tuple[str, str, dict[str, Any]]:
    if len(words) < 2:
        raise BadRequest(f"{' '.join(words)!r} needs an object and a command, as in 'breach set inflow=900'")
    return words[0], words[1], command_arguments(run[words[0]], words[1], tuple(words[2:]))


COMMANDS = [command_all, schedule, schedules, cancel]
