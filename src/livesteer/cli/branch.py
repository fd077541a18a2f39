"""`livesteer branch`."""

from __future__ import annotations

import json
import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from livesteer.cli import launch_options as options
from livesteer.cli.client_options import open_run, target_options
from livesteer.launch.folder import HOSTS
from livesteer.launch.hosts import expand_hosts
from livesteer.model.cluster import FILE_NAME
from livesteer.model.errors import BadRequest, UsageError

if TYPE_CHECKING:
    from livesteer.client import Run


@click.command()
@click.argument("new_dir", type=options.FOLDER)
@target_options
@click.option("--skip", multiple=True, metavar="INDEX", help="Leave out this command, or a range such as 7-20.")
@click.option(
    "--add",
    type=(int, str),
    multiple=True,
    metavar="STEP 'OBJECT COMMAND [ARGUMENT]...'",
    help='Run this at that step. A monitor takes JSON, as in: water track {"name": "peak", "field": "depth"}',
)
@click.option("--until-step", type=int, help="Pause at this step.")
@click.option("--until-time", type=float, help="Pause at the first step that reaches this model time.")
@click.option("--take-over", is_flag=True, help="Take the run's place, with its addresses, tokens and acked commands.")
@click.option("--from", "source", type=options.FILE, help="With --take-over: start from this backup of the run.")
@click.option("--gone", metavar="HOSTS", help="With --take-over: these gateways' hosts are gone for good.")
@click.option("--accept-loss", is_flag=True, help="With --take-over: go on without what can't be read.")
@click.option(
    "--checkpoint",
    type=click.Path(exists=True, path_type=Path, resolve_path=True),
    help="The solver's file or folder to go on from. Default: the newest listed one that fits, or else none.",
)
@click.option("--port", type=click.IntRange(1, 65_535), help="The first port on each host. Default: any free here.")
@options.data
def branch(new_dir: Path, target: str | None, token_file: Path | None, ca: Path | None, **given: Any) -> None:
    """Make a what-if in NEW_DIR: a new run that shares this one's past, and can run beside it.

    It repeats the logged commands at their steps, but for those that it skips. So it is also the undo.
    From the run's folder, it is laid out on the same hosts. From a connection alone, it is for this machine.
    """
    from livesteer.client import branches
    from livesteer.client.places import file_of
    from livesteer.launch.branching import from_folder, take_over
    from livesteer.launch.last_run import put_last_run_back
    from livesteer.launch.what_if import WhatIf
    from livesteer.log.branch import Wish
    from livesteer.rank.log.opening import read_indices

    asked = branches.checked(read_indices("--skip", " ".join(given["skip"])), given["until_step"], given["until_time"])
    own = {name: given[name] for name in ("checkpoint", "data", "port")}
    takes_over, said = given["take_over"], list[str]()
    if takes_over and (given["add"] or given["port"] or {given["until_step"], given["until_time"]} != {None}):
        raise UsageError("--take-over keeps the run's ports and all its commands, so it takes no --add, --port or end")
    if not takes_over and (given["source"] or given["gone"] or given["accept_loss"]):
        raise UsageError("--from, --gone and --accept-loss need --take-over")
    if (parent := file_of(target)) and (parent / FILE_NAME).exists():
        put_last_run_back(parent := parent.absolute())
        added, arrays = [], {}
        if given["add"]:
            with open_run(target, token_file, ca, None) as run:
                added, arrays = run._worker.call(branches.additions, run._inner, _additions(run, given["add"]), None)
        try:
            if takes_over:
                gone = expand_hosts(given["gone"]) if given["gone"] else []
                files = given["checkpoint"], given["data"], given["source"]
                said = take_over(parent, new_dir, asked["skip"], *files, gone, given["accept_loss"])
            else:
                from_folder(parent, new_dir, Wish(additions=added, **asked), arrays, **own)
        except BadRequest as error:
            raise UsageError(str(error)) from None
    elif takes_over or any(own.values()):
        raise UsageError(f"--take-over, --checkpoint, --data and --port need the run's folder, with its {FILE_NAME}")
    else:
        with open_run(target, token_file, ca, None) as run:
            run.branch(new_dir, add=_additions(run, given["add"]), **asked)
    made, place = WhatIf(new_dir), shlex.join(["--dir", str(new_dir)])
    of_step = "" if made.checkpoint_step is None else f", of step {made.checkpoint_step}"
    click.echo(
        f"Run {made.run_id} is in {new_dir}. Its solver is to start from {made.checkpoint or 'the beginning'}{of_step}."
    )
    if made.checkpoint and made.checkpoint_step is None:
        click.echo("That copy has not been checked, since only the solver can read it. `attach` checks that it fits.")
    if not (new_dir / HOSTS).exists():
        resume = f"--resume {place}"  # Without that option, any start but the first would begin another run.
        click.echo(f"Start it with `livesteer run {resume} -- SOLVER`, or a demo's with `livesteer demo {resume}`")
    else:
        variable = f", and {shlex.join([f'LIVESTEER_CHECKPOINT={made.checkpoint}'])}" if made.checkpoint else ""
        click.echo(f"Start its roles and its solver as you did this run's, on the same hosts, with {place}{variable}")
    for line in said:
        click.echo(line)


def _additions(run: Run, given: tuple[tuple[int, str], ...]) -> list[Any]:
    from livesteer.cli.client_schedules import read_line
    from livesteer.model import json_names

    def read(line: str) -> Any:
        if len(words := line.split(maxsplit=2)) < 3 or not words[2].startswith("{"):
            return read_line(run, line)
        try:
            json_names.check(words[2])
            return words[0], words[1], json.loads(words[2])
        except ValueError as error:
            raise UsageError(f"cannot read the arguments in {line!r} as JSON: {error}") from None

    return [(step, read(line)) for step, line in given]
