"""What the shell's ways of sending a command have in common: reading its arguments, and telling its outcome."""

from __future__ import annotations

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial, wraps
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli.client_options import connected
from livesteer.cli.client_words import parse_arguments
from livesteer.model.errors import BadRequest, Conflict, SteeringError

if TYPE_CHECKING:
    from livesteer.client import Object, Run, Ticket
    from livesteer.model.entries import Outcome

Send = Callable[..., "Ticket"]  # It takes the options of a command.
EXIT_IN_DOUBT = 3
EXIT_RAN_IN_PART = 4
_ENDINGS = [it for it in signal.Signals if it.name in ("SIGINT", "SIGTERM", "SIGHUP")]  # Windows lacks the last.

_OPTIONS = (
    click.option(
        "--based-on",
        metavar="INDEX[@STEP[@ATTEMPT]]",
        help="Refuse it if a write that this reply doesn't show overlaps it. A query's --json prints all three.",
    ),
    click.option("--note", help="Say why, for the history."),
    click.option("--override", is_flag=True, help="End another user's forcing, or write to a place that is held."),
    click.option(
        "--wait/--no-wait", default=True, help="Wait until it is applied, or only until it is durably logged."
    ),
)


def sending(function: Callable[..., Send]) -> Callable[..., Any]:
    """Makes a shell command of a function that takes the `run`, and returns the call that sends a command."""

    @wraps(function)
    def command(run: Run, as_json: bool, wait: bool, based_on: Any, note: Any, override: bool, **rest: Any) -> None:
        given = {"based_on": _basis(run, based_on), "note": note, "override": override or None}
        options = {name: it for name, it in given.items() if it is not None}
        _follow(run, partial(function(run=run, **rest), **options), wait, as_json)

    made = connected(command)
    for option in reversed(_OPTIONS):
        made = option(made)
    return made


def _basis(run: Run, text: str | None) -> Any:
    if text is None:
        return None
    from livesteer.client.options import read_basis

    try:
        index, step, attempt = read_basis(text)
    except BadRequest as error:
        raise click.BadParameter(str(error), param_hint="--based-on") from None
    return index if step is None else SimpleNamespace(run_id=run.run_id, attempt=attempt, index=index, step=step)


def command_arguments(target: Object, command: str, words: tuple[str, ...]) -> dict[str, Any]:
    return parse_arguments(
        words, target.command_params(command), pairs=command == "set" and not target.spec.traits.spatial
    )


def _follow(run: Run, send: Callable[[], Ticket], wait: bool, as_json: bool) -> None:
    """Send a command, print what became of it, and exit accordingly, however the wait ends."""
    ticket, outcome, trouble = None, None, ""
    interrupts = click.get_current_context().with_resource(_catching_endings())
    try:
        ticket = send()
        outcome = ticket.wait() if wait else None
        if outcome is not None and outcome.status in ("applied", "partial"):
            _wait_until_shown(run, outcome.step or 0)
        interrupts.clear()
    except KeyboardInterrupt:
        trouble = f"interrupted {f'after it was logged as {ticket.index}' if ticket else 'while it was being sent'}"
    except Conflict as conflict:
        interrupts.clear()
        from livesteer.cli import client_output as output

        told = {"type": "Failure", "code": conflict.code, "message": str(conflict), "entries": conflict.entries}
        output.print_json(told) if as_json else output.show_history(conflict.entries)
        raise
    except SteeringError as error:
        interrupts.clear()
        if ticket is None and error.ticket is None:
            raise
        trouble = str(error)
    if ticket is not None:
        with suppress(OSError):  # such as a closed pipe. The exit status must still be the command's
            _report(ticket, outcome, wait, as_json)
    if ticket is None or (wait and outcome is None):
        failure = click.ClickException(
            f"{trouble}\nIt may yet apply. See `livesteer history` before you send it again."
        )
        failure.exit_code = EXIT_IN_DOUBT  # type: ignore[misc]
        raise failure
    if outcome is not None and _ran_in_part(outcome):
        raise click.exceptions.Exit(EXIT_RAN_IN_PART)
    if outcome is not None and outcome.status != "applied":
        raise click.exceptions.Exit(EXIT_IN_DOUBT if outcome.status == "not_applied" else 1)


def _ran_in_part(outcome: Outcome) -> bool:
    """Some of its input has arrived, so it must not be sent again. If a group has missed, its other commands have."""
    if outcome.status == "failed":
        return bool(outcome.changed) or outcome.cause == "reaction" or (outcome.part > 1 and not outcome.undone)
    return outcome.status == "partial" or (outcome.status == "missed" and bool(outcome.part or outcome.pieces))


@contextmanager
def _catching_endings() -> Iterator[list[int]]:
    """The first signal to end raises KeyboardInterrupt. Later ones, or any once the list is cleared, do nothing."""
    interrupts = [1]

    def interrupt(*_: object) -> None:
        if interrupts:
            interrupts.clear()
            raise KeyboardInterrupt

    before = {it: signal.signal(it, interrupt) for it in _ENDINGS if signal.getsignal(it) != signal.SIG_IGN}
    try:
        yield interrupts
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)


def _report(ticket: Ticket, outcome: Outcome | None, wait: bool, as_json: bool) -> None:
    from livesteer.cli import client_output as output

    if as_json:
        output.print_json({"type": "Ack", "index": ticket.index} | ({"outcome": outcome} if wait else {}))
    elif outcome or not wait:
        click.echo(output.tame(f"Command {ticket.index}: {output.fate(outcome) if wait else 'logged'}"))


def _wait_until_shown(run: Run, step: int) -> None:
    """The shell's next query is a new client's, and may go to a gateway that has not yet heard of the command."""
    deadline = time.monotonic() + run.timeout
    with suppress(SteeringError):  # the command has applied, whatever happens here
        while (run.status().step or 0) < step and time.monotonic() < deadline:
            time.sleep(0.02)
