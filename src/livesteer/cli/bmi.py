"""`livesteer bmi`: `livesteer run`, with the driver for BMI models as its command."""

from __future__ import annotations

import sys
from typing import Any

import click

from livesteer.bmi.__main__ import main as driver
from livesteer.cli.demo import run

_OF_RUN = [it for it in run.params if it.name not in ("ranks", "nodes", "command")]


@click.command(params=[*_OF_RUN, *driver.params])
@click.pass_context
def bmi(ctx: click.Context, /, model: str, config: str, **given: Any) -> None:
    """Steer a Python model that has the Basic Model Interface, with no code.

    For example: livesteer bmi landlab.bmi.components:OverlandFlowBMI storm.yaml
    """
    own = {it.name: given.pop(it.name) for it in driver.params if it.name in given}
    options = [f"--{name}={value}" for name, value in own.items() if value is not None]
    ctx.invoke(run, command=(sys.executable, "-m", "livesteer.bmi", *options, "--", model, config), **given)


COMMANDS = [bmi]
