"""The `livesteer` command. Each family of commands is imported only when one of them is asked for."""

from __future__ import annotations

from importlib import import_module
from typing import Any

import click

from livesteer.model.errors import SteeringError, UsageError
from livesteer.model.extras import IS_LIGHT, require_full_install
from livesteer.model.release import VERSION

# Modules with a list COMMANDS. The light client has only the first row.
_FOR_CLIENTS = ("client", "define", "gis", "bulk", "console")
_FOR_OWNERS = ("demo", "cluster", "recovery", "backup", "client_tokens", "config", "bmi")
# The latter's commands, so that neither row's are found by importing the other.
_OWNERS_COMMANDS = {"demo", "run", "init", "gateway", "station", "agent", "log", "ready", "ps", "replace", "spare"}
_OWNERS_COMMANDS |= {"tend", "backup", "branch", "adopt", "token", "config", "bmi"}


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        families = _FOR_CLIENTS if IS_LIGHT else _FOR_OWNERS + _FOR_CLIENTS
        return [str(command.name) for family in families for command in _commands_of(family)]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if is_owners := cmd_name in _OWNERS_COMMANDS:
            require_full_install()
        commands = (it for family in (_FOR_OWNERS if is_owners else _FOR_CLIENTS) for it in _commands_of(family))
        return next((command for command in commands if command.name == cmd_name), None)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise
        except (SteeringError, OSError, ImportError) as error:
            failure = click.ClickException(str(error))
            failure.exit_code = 2 if isinstance(error, UsageError) else 1  # type: ignore[misc]
            raise failure from error


def _commands_of(family: str) -> list[click.Command]:
    return list(import_module(f"{__name__}.{family}").COMMANDS)


@click.group(cls=_Commands, context_settings={"help_option_names": ["-h", "--help"], "show_default": True})
@click.version_option(VERSION)
def main() -> None:
    """Look inside and adjust a parallel simulation while it runs. To try it: livesteer demo"""
