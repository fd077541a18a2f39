"""The `livesteer` command. Each family of commands is imported only when one of them is asked for."""

from __future__ import annotations

from importlib import import_module
from importlib.util import find_spec
from typing import Any

import click

from livesteer.model.errors import SteeringError, UsageError
from livesteer.model.release import VERSION

_FAMILIES = (
    "demo",
    "cluster",
    "recovery",
    "backup",
    "client",
    "define",
    "gis",
    "bulk",
    "console",
    "config",
    "bmi",
)  # modules with a list COMMANDS
_LAUNCHING = (
    "demo",
    "run",
    "init",
    "gateway",
    "station",
    "agent",
    "log",
    "ready",
    "ps",
    "replace",
    "spare",
    "tend",
    "backup",
    "branch",
    "adopt",
)


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return [str(command.name) for family in _FAMILIES for command in _commands_of(family)]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        families = _FAMILIES[:4] if cmd_name in _LAUNCHING else _FAMILIES[4:]
        commands = (command for family in families for command in _commands_of(family))
        return next((command for command in commands if command.name == cmd_name), None)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise
        except (SteeringError, OSError) as error:
            failure = click.ClickException(str(error))
            failure.exit_code = 2 if isinstance(error, UsageError) else 1  # type: ignore[misc]
            raise failure from error


def _commands_of(family: str) -> list[click.Command]:
    name = f"{__name__}.{family}"
    return list(import_module(name).COMMANDS) if find_spec(name) else []


@click.group(cls=_Commands, context_settings={"help_option_names": ["-h", "--help"], "show_default": True})
@click.version_option(VERSION)
def main() -> None:
    """Look inside and adjust a parallel simulation while it runs. To try it: livesteer demo"""
