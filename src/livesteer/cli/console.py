"""`livesteer console`: a link that opens the console once."""

from __future__ import annotations

import os
import stat
import sys
from pathlib import Path

import click

from livesteer.cli.client_options import CONNECT_S, read_token, target_options
from livesteer.model.errors import Unavailable, UsageError


@click.command()
@target_options
@click.option("--gateway", type=click.IntRange(min=0), metavar="N", help="[default: the first that answers]")
def console(target: str | None, token_file: Path | None, ca: Path | None, gateway: int | None) -> None:
    """Print a link that opens the web console with your rights. It works once, within ten minutes."""
    refuse_shared_output("run this in a terminal")
    click.echo(for_the_browser(console_link(target, read_token(token_file), ca, gateway)))


def for_the_browser(link: str) -> str:
    """Under SSH the browser comes through a tunnel, which a gateway can't detect if it keeps the port's number."""
    is_remote = "SSH_CONNECTION" in os.environ and link.startswith("http:")
    return "https:" + link.removeprefix("http:") if is_remote else link


def console_link(
    target: str | Path | None, token: str | None = None, ca: Path | None = None, gateway: int | None = None
) -> str:
    from livesteer.client.places import load_connection, locate
    from livesteer.front.sessions import AskTicket, NewTicket
    from livesteer.wire import api, codec, link

    places, token = locate(target, token, ca)
    urls = load_connection(target).gateways
    if gateway is not None and gateway >= len(urls):
        raise UsageError(f"there is no gateway {gateway}; they are numbered 0 to {len(urls) - 1}")
    decoder = codec.decoder(NewTicket | api.Failure)
    troubles = []
    for number in range(len(urls)) if gateway is None else [gateway]:
        address, keys = places[number]
        try:
            answer = link.exchange(address, [AskTicket(0, token)], decoder, CONNECT_S, keys)
        except OSError as error:
            troubles.append(f"gateway {address}: {error}")
            continue
        if isinstance(answer, NewTicket):
            return f"{urls[number].strip().partition('#')[0].rstrip('/')}/#ticket={answer.ticket}"
        troubles.append(f"gateway {address}: {answer.message}")
    raise Unavailable(f"no gateway gave a link; {'; '.join(troubles)}")


def refuse_shared_output(cure: str) -> None:
    """Called before a secret is made and printed. A batch job's output is often a file that anybody can read."""
    try:
        mode = os.fstat(sys.stdout.fileno()).st_mode
    except OSError:  # The output is kept in memory, as when another program calls the command.
        return
    if stat.S_ISREG(mode) and mode & (stat.S_IRGRP | stat.S_IROTH):
        raise UsageError(f"this would print a secret into a file that others can read; {cure}")


COMMANDS = [console]
