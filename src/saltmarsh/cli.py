"""The `saltmarsh` command."""

from __future__ import annotations

import json
import re
from collections.abc import Callable
from typing import Any

import click
from click.core import ParameterSource

from saltmarsh.errors import SaltmarshError
from saltmarsh.loading import collector_off
from saltmarsh.options import FRAMES, Options, flag

_DEFAULTS = Options()
_FILE = click.Path(dir_okay=False)


def _option(name: str, text: str, **settings: Any) -> Callable[[Any], Any]:
    """An option that takes its default, and so its type, from `Options`."""
    default = getattr(_DEFAULTS, name)
    if default is False:
        settings["is_flag"] = True
    return click.option(flag(name), **{"default": default, "show_default": bool(default), "help": text} | settings)


def _cores(_context: click.Context, _option: click.Parameter, text: str | None) -> tuple[int, ...]:
    cores: list[int] = []
    for part in text.split(",") if text else ():
        match = re.fullmatch(r"\s*(\d{1,4})(?:-(\d{1,4}))?\s*", part)
        if not match or int(match[2] or match[1]) < int(match[1]):
            raise click.BadParameter(f"{part!r} is not a core or a range of cores; write a list such as 0,1,4-7")
        cores += range(int(match[1]), int(match[2] or match[1]) + 1)
    return tuple(cores)


@click.command(context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 120})
@_option("ranks", "Ranks in all. Under mpiexec, its count is used instead.")
@_option("patches", "The patch count that regrids keep to.")
@_option("patch_size", "Cells along a patch's side: even, from 4 to 64.")
@_option("steps", "The last step; 0 runs until --duration or a signal.")
@_option("duration", "End after this many seconds of stepping.")
@_option("regrid_every", "Steps from one regrid to the next.")
@_option("move_fraction", "The share of patches that changes rank at a regrid.")
@_option("placement", "Ownership along a curve, or in no spatial order.", type=click.Choice(["curve", "scattered"]))
@_option("work", "Repeat the stencil this many times a step, to set the step time. Fractions count.")
@_option("pace_ms", "With --steps 0, sleep so that a step takes at least this long.", envvar="SALTMARSH_PACE_MS")
@_option("witness", "Add the field `age`, which equals the step in every cell.")
@click.option("--no-steering", "steering", flag_value=False, default=True, help="Run bare, without Livesteer.")
@_option("seed", "Varies the terrain, the swell, the fronts and the gauges.")
@_option("frames", "Compute in borrowed arrays, in private ones, or in our own shared ones.", type=click.Choice(FRAMES))
@_option("in_place", "Update one array for each field late in the step, where otherwise two alternate.")
@click.option("--no-bounds", "bounds", flag_value=False, default=True, help="Give Livesteer no bounds of the speed.")
@_option("gauges", "Gauges at the start.")
@_option("closed", "Put a wall in place of the tide, so that only inflows change the volume.")
@_option("one_field", "Store only `level`, which then just diffuses: the least memory for a large mesh.")
@_option("upheaval_at", "Start an upheaval at the first regrid from this step. Repeatable.", type=int, multiple=True)
@_option("upheaval_every", "Start an upheaval every so many steps.")
@_option("upheaval_fraction", "The share of patches that an upheaval moves at a regrid.")
@_option("upheaval_regrids", "How many regrids in a row an upheaval lasts.")
@_option("checkpoint_dir", "Keep checkpoints here. All ranks must reach it.", type=click.Path(file_okay=False))
@_option("checkpoint_every", "Steps from one checkpoint to the next. A clean end writes one too.")
@_option("checkpoints_kept", "Keep the newest so many regular checkpoints, and as many of clean ends.")
@_option("resume", "Carry on from the newest checkpoint, on any number of ranks.")
@_option("skip_command", "With --replay, leave out the command with this index. Repeatable.", type=int, multiple=True)
@_option("replay", "Apply this log's commands at their saved steps.", type=click.Path(exists=True, dir_okay=False))
@_option("step_log", "Write a line a step: step, Unix time, milliseconds, steered, fraction moved.", type=_FILE)
@_option("warm_up", "Leave this many steps out of the mean step time.")
@_option("alternate", "Turn steering on and off in blocks of this many steps, and report both means.")
@_option("turn", "Turn steering on and off by the clock, this many seconds each; 0 leaves it to a client.", type=float)
@_option("nodes", "Share the ranks out over this many nodes, named node0, node1 and so on.")
@_option("pin", "Pin this machine's i-th rank to the i-th core of a list: 0,1,4-7.", default=None, callback=_cores)
@_option("pid_file", "Write each rank's number, node and process id here, as JSON.", type=_FILE)
@_option("first_rank", "The first rank that this machine starts.")
@_option("local_ranks", "How many ranks this machine starts; by default, all the rest.")
@_option("coordinator", "Where the machine with rank 0 meets the others. Needs SALTMARSH_TOKEN.", metavar="HOST:PORT")
@_option("listen", "The address on which this machine's ranks listen.", metavar="HOST")
@_option("advertise", "The address at which other machines reach this one, if it differs.", metavar="HOST")
@_option("base_port", "This machine's ranks listen on this port and those after it; by default, on free ones.")
def main(**settings: Any) -> None:
    """Run Saltmarsh, a synthetic flood model whose patches split, merge and move between ranks.

    It starts local ranks, or is one rank under mpiexec. Its last line of output is a summary in JSON.
    SIGINT or SIGTERM ends the run cleanly, at a step that all ranks agree on.
    """
    with collector_off():
        from saltmarsh.checkpoint import defaults
        from saltmarsh.launcher import launch, mpi_world, run, under_mpiexec
    try:
        source = click.get_current_context().get_parameter_source
        given = {name: it for name, it in settings.items() if source(name) is not ParameterSource.DEFAULT}
        options = Options(**settings | defaults(settings["resume"], settings["checkpoint_dir"]) | given)
        summary = run(options) if under_mpiexec() else launch(options)
    except (SaltmarshError, OSError) as error:
        raise click.ClickException(str(error)) from None
    if not under_mpiexec() or mpi_world().rank == 0:
        click.echo(json.dumps(summary))
