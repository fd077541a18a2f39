"""What the shell's ways of sending a command have in common: reading its arguments, and telling its outcome."""

from __future__ import annotations

import time
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_options import parse_arguments
from livesteer.model.errors import SteeringError, Unavailable

if TYPE_CHECKING:
    from livesteer.client import Object, Run, Ticket

EXIT_IN_DOUBT = 3

wait_option = click.option(
    "--wait/--no-wait", default=True, help="Wait until it is applied, or only until it is durably logged."
)


def command_arguments(target: Object, command: str, words: tuple[str, ...]) -> dict[str, Any]:
    params = target.command_params(command)
    if (target.kind, command) == ("parameters", "set") and len(words) == 2 and words[0] in params:
        words = ("=".join(words),)
    return parse_arguments(words, params)


def follow(run: Run, send: Callable[[], Ticket], wait: bool, as_json: bool) -> None:
    """Send a command, print what became of it, and exit accordingly."""
    from livesteer.cli import client_output as output

    try:
        ticket = send()
    except Unavailable as error:
        if error.ticket is None:
            raise
        raise _in_doubt(error) from None
    answer: dict[str, Any] = {"type": "Ack", "index": ticket.index}
    try:
        outcome = ticket.wait() if wait else None
    except Unavailable as error:
        if as_json:
            output.print_json(answer | {"outcome": None})
        raise _in_doubt(error) from None
    if as_json:
        output.print_json(answer | ({"outcome": outcome} if wait else {}))
    else:
        click.echo(output.tame(f"Command {ticket.index}: {output.fate(outcome) if wait else 'logged'}"))
    if outcome is not None and outcome.status != "applied":
        raise click.exceptions.Exit(1)
    if outcome is not None:
        _wait_until_shown(run, outcome.step or 0)


def _wait_until_shown(run: Run, step: int) -> None:
    """The shell's next query is a new client's, and would otherwise get a step from before the command."""
    deadline = time.monotonic() + run.timeout
    with suppress(SteeringError):  # the command has applied, whatever happens here
        while (run.status().step or 0) < step and time.monotonic() < deadline:
            time.sleep(0.02)


def _in_doubt(error: Unavailable) -> click.ClickException:
    failure = click.ClickException(f"{error}\nIt may yet apply. See `livesteer history` before you send it again.")
    failure.exit_code = EXIT_IN_DOUBT  # type: ignore[misc]
    return failure
