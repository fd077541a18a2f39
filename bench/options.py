"""Options that several commands share."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

COUNT = click.IntRange(1, 100_000)
POSITIVE = click.FloatRange(0, 1e6, min_open=True)
SECONDS = click.FloatRange(0, 1e6)
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)


def options(*declared: Callable[..., Any]) -> Callable[..., Any]:
    def decorate(command: Any) -> Any:
        for option in reversed(declared):
            command = option(command)
        return command

    return decorate


def take(kind: Any, given: dict[str, Any]) -> dict[str, Any]:
    """The given options that are fields of this class."""
    return {name: value for name, value in given.items() if name in kind.__annotations__ and value is not None}


solver_options = options(
    click.option("--ownership", type=click.Choice(["curve", "scattered"]), default="curve"),
    click.option("--bounds/--no-bounds", default=True, help="Whether the solver hands over bounds of the speed."),
    click.option("--in-place", is_flag=True, help="The solver updates one array for each field. Needs its own memory."),
    click.option("--share", "frames", flag_value="shared", help="A solver with its own memory lets agents read it."),
    click.option("--regrid-every", type=COUNT, default=4),
)
size_options = options(
    click.option("--nodes", type=COUNT, default=4),
    click.option("--ranks-per-node", type=COUNT, default=4),
    click.option("--cores-per-node", type=COUNT, help="That a node's ranks share, over sockets. Or one each."),
    click.option("--patches", type=click.IntRange(32), default=7800),
    click.option("--patch-size", type=COUNT, default=32),
    click.option("--gateways", type=COUNT, default=1),
    click.option(
        "--budget", type=click.FloatRange(0, 1, min_open=True), default=0.05, help="Raise it to time all of a load."
    ),
    click.option("--upheaval-every", type=click.IntRange(0), default=128, help="Steps between upheavals; 0 for none."),
    click.option("--work", type=click.FloatRange(1, 1e4), help="Saltmarsh's --work, in place of calibrating."),
)
