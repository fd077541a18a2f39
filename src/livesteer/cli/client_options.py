"""What the commands that talk to a run have in common: their options, and finding it."""

from __future__ import annotations

import os
import shlex
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

import livesteer
from livesteer.model.errors import BadRequest, Unavailable

if TYPE_CHECKING:
    from livesteer.client import Run

CONNECT_S = 3.0  # unless --timeout is given: long enough for a gateway to restart, and soon says that none is there
TIMEOUT_S = 10.0
_SQLITE = b"SQLite format 3"  # Every backup begins so.
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, as the HTTP interface gives it.")
last_kept_option = click.option(
    "--last-kept", is_flag=True, help="If the run has hung or died, answer from its last kept step."
)
_TARGET_OPTIONS = (
    click.option(
        "--dir",
        "--connect",
        "-d",
        "target",
        metavar="WHERE",
        help="The run's folder, its connection.json, or gateway URLs with commas between. "
        "[default: $LIVESTEER_CONNECTION, $LIVESTEER_DIR or ./run]",
    ),
    click.option(
        "--token-file",
        type=FILE,
        help="A file holding your token. [default: the one in connection.json, or $LIVESTEER_TOKEN]",
    ),
    click.option("--ca", type=FILE, help="The certificate to trust, for https:// gateways."),
)
_timeout_option = click.option(
    "--timeout", type=float, metavar="SECONDS", help=f"How long to wait. [default: {TIMEOUT_S:g}]"
)


def target_options(function: Callable[..., Any]) -> Callable[..., Any]:
    for option in reversed(_TARGET_OPTIONS):
        function = option(function)
    return function


def connection_options(function: Callable[..., Any]) -> Callable[..., Any]:
    return target_options(_timeout_option(json_option(function)))


def connected(function: Callable[..., Any]) -> Callable[..., Any]:
    """Adds the connection's options to a command, which is then called with `run` and `as_json`."""
    return _opening(open_run, function)


def connected_or_ended(function: Callable[..., Any]) -> Callable[..., Any]:
    """As `connected`, for a command that can also read a backup or a stopped run's folder."""
    return _opening(open_run_or_files, function)


def _opening(opener: Callable[..., Any], function: Callable[..., Any]) -> Callable[..., Any]:
    @connection_options
    @wraps(function)
    def command(target: str | None, token_file: Path | None, ca: Path | None, timeout: Any, **rest: Any) -> Any:
        with opener(target, token_file, ca, timeout) as run:
            return function(run=run, **rest)

    return command


def open_run_or_files(target: str | None, token_file: Path | None, ca: Path | None, timeout: float | None) -> Any:
    """The files are read if the target is a backup, or a folder whose run has stopped."""
    path = Path(target or os.environ.get("LIVESTEER_CONNECTION") or os.environ.get("LIVESTEER_DIR") or "run")
    if os.path.isfile(path):
        with path.open("rb") as file:
            if file.read(len(_SQLITE)) == _SQLITE:
                return livesteer.open(path)
    try:
        return open_run(target, token_file, ca, timeout)
    except Unavailable:
        with suppress(BadRequest, ImportError):
            ended = livesteer.open(path)
            click.echo(f"No gateway answers, so this is read from the files in {path}.", err=True)
            return ended
        raise


def open_run(target: str | None, token_file: Path | None, ca: Path | None, timeout: float | None) -> Run:
    if "numpy" not in sys.modules:  # Its BLAS would start a spinning thread on every core, the ranks' too.
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from livesteer.client import connect

    run = connect(target, read_token(token_file), timeout=CONNECT_S if timeout is None else timeout, ca=ca)
    run.timeout = timeout or TIMEOUT_S
    return run


def read_token(token_file: Path | None) -> str | None:
    try:
        token = token_file.read_text("utf-8-sig") if token_file else None
    except UnicodeDecodeError:
        raise BadRequest(f"{token_file} is not UTF-8 text; save it as UTF-8") from None
    if token is not None and not token.strip():
        raise BadRequest(f"{token_file} is empty; it should hold a token")
    return token


def split_line(line: str) -> list[str]:
    try:
        return shlex.split(line)
    except ValueError as error:
        raise BadRequest(f"cannot read {line!r}: {error}") from None
