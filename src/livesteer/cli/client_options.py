"""What the commands that talk to a run have in common: finding it, and reading arguments."""

from __future__ import annotations

import os
import shlex
import sys
from collections.abc import Callable, Mapping
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from livesteer.model.errors import BadRequest

if TYPE_CHECKING:
    from livesteer.client import Run
    from livesteer.model.spec import Param

CONNECT_S = 3.0  # unless --timeout is given: long enough for a gateway to restart, and soon says that none is there
TIMEOUT_S = 10.0
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

# So that -2.5 is a value, and --region is an argument of the view.
FREE_ARGUMENTS = {"ignore_unknown_options": True}

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, as the HTTP interface gives it.")
_OPTIONS = (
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
    click.option("--timeout", type=float, metavar="SECONDS", help=f"How long to wait. [default: {TIMEOUT_S:g}]"),
    json_option,
)


def connection_options(function: Callable[..., Any]) -> Callable[..., Any]:
    for option in reversed(_OPTIONS):
        function = option(function)
    return function


def connected(function: Callable[..., Any]) -> Callable[..., Any]:
    """Adds the connection's options to a command, which is then called with `run` and `as_json`."""

    @connection_options
    @wraps(function)
    def command(target: str | None, token_file: Path | None, ca: Path | None, timeout: Any, **rest: Any) -> Any:
        with open_run(target, token_file, ca, timeout) as run:
            return function(run=run, **rest)

    return command


def open_run(target: str | None, token_file: Path | None, ca: Path | None, timeout: float | None) -> Run:
    if "numpy" not in sys.modules:  # Its BLAS would start a spinning thread on every core, the ranks' too.
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from livesteer.client import connect

    try:
        token = token_file.read_text("utf-8-sig") if token_file else None
    except UnicodeDecodeError:
        raise BadRequest(f"{token_file} is not UTF-8 text; save it as UTF-8") from None
    run = connect(target, token, timeout=CONNECT_S if timeout is None else timeout, ca=ca)
    run.timeout = timeout or TIMEOUT_S
    return run


def split_line(line: str) -> list[str]:
    try:
        return shlex.split(line)
    except ValueError as error:
        raise BadRequest(f"cannot read {line!r}: {error}") from None


def parse_arguments(words: tuple[str, ...], params: Mapping[str, Param]) -> dict[str, Any]:
    """Values in the declared order, and NAME=VALUE or --NAME VALUE in any order."""
    texts: dict[str, str] = {}
    unnamed: list[str] = []
    rest = list(words)
    while rest:
        word = rest.pop(0)
        name, equals, text = word.removeprefix("--").partition("=")
        name = name.replace("-", "_")
        if word.startswith("--") and not equals:
            if name in params and params[name].type == "bool" and not (rest and rest[0].lower() in ("true", "false")):
                rest.insert(0, "true")
            text = rest.pop(0) if rest else ""
        elif not (equals and name.isidentifier()):
            unnamed.append(word)
            continue
        if name not in params:
            raise BadRequest(
                f"there is no argument or option {name!r}; the arguments are {', '.join(params) or 'none'}"
            )
        if name in texts:
            raise BadRequest(f"{name} was given twice")
        texts[name] = text
    free = [name for name in params if name not in texts]
    if len(unnamed) > len(free):
        raise BadRequest(f"{unnamed[len(free)]!r} is one value too many; write a list with commas, as in at=10,20")
    texts |= zip(free, unnamed, strict=False)
    return {name: _value(text, params[name]) for name, text in texts.items()}


def as_call(args: dict[str, Any], params: Mapping[str, Param]) -> tuple[list[Any], dict[str, Any]]:
    """Positional and named arguments for the client, which would take some names for its own options."""
    if args.keys().isdisjoint(("timeout", "allow_partial", "last_kept", "every")):
        return [], args
    return [args.get(name, param.default) for name, param in params.items()], {}


def _value(text: str, param: Param) -> Any:
    from livesteer.client.arguments import from_text

    if param.type == "array" and text.startswith("@"):
        return _load_array(Path(text[1:]))
    value = from_text(text, param)
    if param.type == "array" and isinstance(value, str):
        raise BadRequest(f"{text!r} is not an array; write numbers with commas between, or @FILE.npy")
    return [value] if param.type == "array" and isinstance(value, int | float) else value


def _load_array(path: Path) -> Any:
    import numpy as np

    try:
        return np.lib.format.open_memmap(path.expanduser(), "r")
    except (OSError, ValueError) as error:
        raise BadRequest(f"cannot read {path} as an array saved by numpy.save: {error}") from None
