"""The simulation that `livesteer bmi` starts."""

from __future__ import annotations

import itertools
import math
import os
import signal
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from pkgutil import resolve_name
from typing import Any

import click

from livesteer.bmi import checkpoints
from livesteer.bmi.calls import optional
from livesteer.bmi.clock import Clock
from livesteer.bmi.variables import ModelRefused, Scalars, declare, unit_from
from livesteer.model.cluster import load_cluster
from livesteer.model.entries import CHECKPOINT
from livesteer.model.errors import UsageError
from livesteer.rank.attaching import attach
from livesteer.rank.steering import Steering


def _updates_of_run(given: int | None, attempt: int) -> int:
    """The log names steps, so every attempt must make them alike. The run's folder remembers how."""
    if not (folder := os.environ.get("LIVESTEER_DIR")):
        return given or 1
    path, kept = Path(folder, f"bmi-updates-{load_cluster(folder).run_id}"), 0
    with suppress(FileNotFoundError, ValueError):
        kept = int(path.read_text()) if attempt > 1 else 0
    if kept and given and given != kept:
        raise UsageError(f"this run has --updates {kept}, and with {given} its commands would apply at other times")
    if attempt == 1:
        path.write_text(str(given or 1))
    return kept or given or 1


class Sigterm:
    """Its handler exits, so that the model closes its files. Within `end_step` that would lose a paused step."""

    def __init__(self) -> None:
        self.may_wait = self.is_waiting = False  # One that waits makes the next step the last.

    def handle(self, number: int, _: object) -> None:
        if self.is_waiting or not self.may_wait:
            sys.exit(128 + number)
        self.is_waiting = True


def steer(
    model: Any,
    until: float | None,
    updates: int | None,
    pace: float | None,
    crs: str | None,
    resume: bytes | None = None,
    sigterm: Sigterm | None = None,
) -> None:
    """Run a model that has been initialised, or loaded with the steering state `resume`, to its end."""
    clock = Clock(model, float(optional(model, "get_end_time", math.inf)) if until is None else until)
    if clock.is_over:
        raise UsageError(f"the model starts at {clock.now} and ends at {clock.end}; give a later --until")
    say, sigterm = partial(click.echo, err=True), sigterm or Sigterm()
    with attach(resume=resume) as steering:
        updates = _updates_of_run(updates, steering.attempt)
        stops = steering.parameters("job").request(lambda target: None, name="stop", effects=("stop",))
        is_stopping = False  # It follows the effect, since a resume queues a logged stop again but gives no effect.
        scalars: list[Scalars] = []
        used_at = 0  # Steering has last used the model at this step, and its commands may have changed any variable.

        @steering.on_access
        def refresh() -> None:
            nonlocal used_at
            used_at = steering.step
            for it in scalars:
                it.fetch()

        def finish() -> float:
            if used_at == steering.step:
                refresh()
            for it in scalars:
                it.report()
            return 0.0

        first = max(steering.step, 0) + 1
        for step in itertools.count(first):
            began = time.monotonic()
            for _ in range(updates):
                clock.advance()
                if clock.is_over:
                    break
            if pace and not sigterm.is_waiting:
                time.sleep(max(began + pace - time.monotonic(), 0.0))
            if step == first:  # Some models give their variables their sizes only now.
                scalars = declare(steering, model, say, crs=crs, time_unit=unit_from(model, "get_time_units"))
            is_last, sigterm.may_wait = clock.is_over or is_stopping or sigterm.is_waiting, True
            with suppress(ModelRefused):  # That command has failed, and the run goes on.
                effects = steering.end_step(step, clock.now, finish, last=is_last)[1]
                is_stopping = "stop" in effects
                stops.clear()
                if CHECKPOINT in effects:
                    _save(steering, model, updates)
            sigterm.may_wait = False
            if clock.is_over and not math.isclose(clock.now, clock.end):
                say(f"the model has stopped at {clock.now:.15g}, since it can't be updated to {clock.end:.15g}")
            if is_last:
                return


def _save(steering: Steering, model: Any, updates: int) -> None:
    saved = checkpoints.Saved(model, steering.checkpoint(), updates)
    try:
        steering.saved(checkpoints.write(saved, steering.step))
    except Exception as error:  # The run goes on, and a branch of it starts from the beginning.
        click.echo(f"the model can't be saved at step {steering.step}: {error!r}", err=True)


@click.command()
@click.option("--until", type=float, metavar="TIME", help="End at this model time, and not at the model's own end.")
@click.option("--updates", type=click.IntRange(1), metavar="N", help="Calls of update in each step. A resume keeps it.")
@click.option("--pace", type=click.FloatRange(0, 3600), metavar="S", help="Make each step last at least this long.")
@click.option("--crs", help="The grids' coordinate system, such as EPSG:27700.")
@click.argument("model", metavar="MODULE:CLASS")
@click.argument("config", type=click.Path(exists=True))
def main(model: str, config: str, **options: Any) -> None:
    """Run a Python BMI model from its configuration file, as the simulation of a run."""
    try:
        made = resolve_name(model)()
        initialize, finalize = made.initialize, made.finalize
    except (ImportError, AttributeError, TypeError, ValueError) as error:
        raise click.ClickException(f"cannot make a BMI model of {model!r}: {error}; name it as MODULE:CLASS") from error
    try:
        saved = checkpoints.of_branch(type(made))
    except UsageError as error:
        raise click.ClickException(str(error)) from error
    if saved:
        made, finalize = saved.model, saved.model.finalize
        options |= {"updates": saved.updates, "resume": saved.steering}
    else:
        initialize(config)
    signal.signal(signal.SIGTERM, (sigterm := Sigterm()).handle)
    try:
        steer(made, **options, sigterm=sigterm)
        if sigterm.is_waiting:
            sys.exit(128 + signal.SIGTERM)
    except UsageError as error:
        raise click.ClickException(str(error)) from error
    finally:
        finalize()


if __name__ == "__main__":
    main(prog_name="python -m livesteer.bmi")
