"""The command line."""

from __future__ import annotations

import os
import subprocess
import sys
import tempfile
from importlib import import_module
from pathlib import Path
from typing import Any

import click

from bench import report
from bench import table as desk_table
from bench.awake import kept_awake
from bench.check import Verdict
from bench.check import check as check_record
from bench.desk import Trial, fresh_seed
from bench.load import run_load
from bench.options import COUNT, FILE, FOLDER, POSITIVE, SECONDS, options, size_options, solver_options, take
from bench.phases import CONTROLS, LOADS, load_named
from bench.record import read_record
from bench.setting import Setting
from bench.waits import Steps, Waits
from bench.workload import MIXES, STORM_RATE, Load
from livesteer import SteeringError

ROOT = Path(__file__).parents[1]
# Imported when they are run, so that `versus` can use `table` with an older Livesteer.
ELSEWHERE = {
    "apart": "apart",
    "cells": "cells",
    "crowd": "crowd",
    "crowd-plot": "crowd_plot",
    "device": "device",
    "flood": "flood",
    "roofline": "roofline.cli",
    "boundary": "roofline.boundary",
    "scale-plot": "scale_plot",
    "soak": "soak",
    "stage": "stage.cli",
}


class Group(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted([*self.commands, *ELSEWHERE])

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if module := ELSEWHERE.get(cmd_name):
            return getattr(import_module(f"bench.{module}"), cmd_name.replace("-", "_"))
        return super().get_command(ctx, cmd_name)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except (ValueError, SteeringError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=Group, context_settings={"show_default": True, "max_content_width": 120})
def main() -> None:
    """Load, checks and benchmarks for Livesteer."""


load_options = options(
    click.option("--rate", type=POSITIVE, default=400.0, help="Queries a second, from all clients together."),
    click.option("--clients", type=COUNT, default=40),
    click.option("--command-rate", type=click.FloatRange(0, 1e6), help="Commands a second: 4, or 2,000 in a storm."),
    click.option(
        "--mix", type=click.Choice(MIXES), default="standard", help="Add commands, cost or a flooding client."
    ),
    click.option("--runaway-rate", type=POSITIVE, default=4000.0, help="Of the flooding client."),
    click.option("--warm-up", "warm_up_s", type=click.FloatRange(0, 1e6), default=1.0, help="Seconds left unmeasured."),
    click.option("--timeout", "timeout_s", type=POSITIVE, default=5.0, help="Seconds after which a query is lost."),
    click.option("--seed", type=click.IntRange(0), help="Fresh unless given."),
)
wait_options = options(
    click.option("--step-log", type=FILE, help="Saltmarsh's, for exact staleness and for waits after upheavals."),
    click.option("--window", "window_s", type=POSITIVE, help="Also give the waits in windows of this many seconds."),
)


def _load(given: dict[str, Any], **defaults: Any) -> Load:
    defaults["seed"] = fresh_seed()
    if given["mix"] == "storm":
        defaults["command_rate"] = STORM_RATE
    return Load(**defaults | take(Load, given))


def _report_record(record: Any, verdict: Verdict, step_log: Path | None, window_s: float | None) -> None:
    waits = Waits().add(record, Steps.read(step_log) if step_log else None)
    summary = waits.summary() | {"check": verdict.summary(), "seed": record.header.load.seed}
    report.print_waits(summary)
    if window_s:
        report.print_spreads("queries due from", waits.by_window(window_s))
    print(verdict)
    report.print_last_lines(summary, wrong=len(verdict.faults), p99_ms=waits.p99_ms)
    if verdict.faults:
        raise SystemExit(1)


@main.command()
@click.argument("connection", type=click.Path(exists=True, path_type=Path))
@click.option("--out", type=FOLDER, required=True, help="A new folder for the record.")
@click.option("--duration", "duration_s", type=POSITIVE, default=10.0, help="Seconds, after the warm-up.")
@click.option("--processes", type=COUNT, default=4)
@click.option("--witness", is_flag=True, help="Sample fields that need no replay. Needs saltmarsh --witness.")
@load_options
@wait_options
def load(connection: Path, out: Path, step_log: Path | None, window_s: float | None, **given: Any) -> None:
    """Send a load to a running Saltmarsh, record it, and check all that needs no replay."""
    record = run_load(connection, _load(given), out)
    _report_record(record, check_record(record), step_log, window_s)


@main.command()
@click.argument("folder", type=FOLDER)
@click.argument("saltmarsh_options", nargs=-1)
@click.option("--owners/--no-owners", default=True, help="Check layouts' ranks: needs the run's ranks and placement.")
@wait_options
def check(
    folder: Path, saltmarsh_options: tuple[str, ...], owners: bool, step_log: Path | None, window_s: float | None
) -> None:
    """Check a record. To check every answer against a replay, give the run's own options and its log:

    python -m bench check RECORD -- --ranks 4 --patches 512 --replay LOG
    """
    record = read_record(folder)
    replay = None
    if saltmarsh_options:
        from saltmarsh import Options, cli

        replay = Options(**cli.main.make_context("saltmarsh", list(saltmarsh_options)).params)
    _report_record(record, check_record(record, replay, owners), step_log, window_s)


CASE = click.Choice([*desk_table.CASES, *desk_table.ALIASES, *desk_table.PEERS])


@main.command(epilog=f"Loads: {', '.join(LOADS)}. NAME:RATE changes the queries a second, as in standard:4000.")
@click.option("--case", "cases", type=CASE, multiple=True, default=["in-band", "tuned", "ordinary", "lockstep"])
@click.option("--step-ms", "steps_ms", type=POSITIVE, multiple=True, default=[25, 100, 800], help="Bare step times.")
@click.option("--load", "loads", multiple=True, default=["standard"], help="Each is sent to the same run, in order.")
@click.option(
    "--steady", "steady_s", type=SECONDS, help="Seconds with steering on, for CPU and memory: 10. 0 for none."
)
@click.option("--turns", "turns_s", type=SECONDS, help="Seconds of turns, for service and added time: 60. 0 for none.")
@click.option("--quick", is_flag=True, help="For tuning: no steady phase, 15 s of turns, and no replay.")
@click.option("--replay/--no-replay", default=None, help="Check every answer against a replay, or only foreseen ones.")
@click.option("--whole-runs", "rounds", type=click.IntRange(0), default=0, help="Also time so many pairs of runs.")
@click.option("--lockstep", is_flag=True, help="Pad the ranks to equal work in every case, peers included.")
@click.option("--stencil", is_flag=True, help="Run examples/stencil.py in place of Saltmarsh, at its own step time.")
@click.option("--plate-size", type=click.FloatRange(0.1, 100), help="That example's --size, which sets its step time.")
@click.option("--awake", is_flag=True, help="Keep idle cores from halting: on a VM, wake-ups slow other cores.")
@click.option("--json", "out", type=click.File("a"), help="Add each row to this file, with more figures.")
@click.option("--keep", type=FOLDER, help="Keep step logs, records and the roles' output in this folder.")
@click.option("--heading/--no-heading", default=True)
@size_options
@solver_options
def table(cases: list[str], steps_ms: list[float], loads: list[str], quick: bool, out: Any, **given: Any) -> None:
    """Measure each case at each step time on this machine, beside the in-band peer, under MPI with pinned ranks.

    Waits are the median and p99 in ms, and served and added are percentages. CPU for a query, and memory, are those of
    the gateway, the station and the agents. The default size needs 24 cores or more.
    """
    for name in loads:
        load_named(name, Load(0))
    usual = {"steady_s": 0.0, "turns_s": 15.0, "replay": False} if quick else {"steady_s": 10.0, "turns_s": 60.0}
    trial = Trial(loads, **usual | take(Trial, given), solver="stencil" if given["stencil"] else "saltmarsh")
    if not (trial.steady_s and set(loads) - set(CONTROLS)) and not trial.turns_s:
        raise click.UsageError("with no turns and no steady load there is nothing to measure")
    setting, wrong = Setting(**take(Setting, given)), 0
    if setting.in_place or given["stencil"]:
        cases = [case for case in cases if not desk_table.ALIASES.get(case, case).startswith("lent")]
    if given["stencil"]:
        cases, steps_ms = [case for case in cases if case not in (*desk_table.PEERS, "lockstep")], [1.0]
    cores = setting.cores()
    if len({core for some in cores.values() for core in some}) < sum(len(set(some)) for some in cores.values()):
        click.echo("There are too few cores for each role to have its own, so waits will be longer.", err=True)
    if given["awake"]:
        click.get_current_context().with_resource(kept_awake(os.sched_getaffinity(0) - set(cores["ranks"])))
    if given["heading"]:
        print(report.HEADING, flush=True)
    for row in desk_table.measure(setting, trial, cases, steps_ms, given["work"], given["rounds"], given["lockstep"]):
        report.print_row(row)
        wrong += row["check"]["wrong"]
        if out:
            print(report.as_json(row), file=out, flush=True)
    if wrong:
        raise SystemExit(1)


@main.command(context_settings={"ignore_unknown_options": True})
@click.option("--source", "sources", multiple=True, required=True, help="A commit, or a checkout's folder such as '.'.")
@click.option("--rounds", type=COUNT, default=3)
@click.argument("table_options", nargs=-1, type=click.UNPROCESSED)
def versus(sources: list[str], rounds: int, table_options: tuple[str, ...]) -> None:
    """Run `table` with the Livesteer and Saltmarsh of each source in turn, and this checkout's load and checks.

    It runs commits from 8e7a9b2 on. For earlier ones, use their own benchmarks.

    Give --work, so that all do the same work, and name the cases: peers fit only this checkout. Up to 8e48277 the
    budget earns in bare turns too, so take those commits' share served from the steady phase.
    """
    with tempfile.TemporaryDirectory(prefix="versus-") as scratch:
        folders = [Path(it) if Path(it, "src").is_dir() else _check_out(it, Path(scratch)) for it in sources]
        print(report.HEADING)
        for _ in range(rounds):
            for source, folder in zip(sources, folders, strict=True):
                print(f"{source}:", flush=True)
                command = [sys.executable, "-m", "bench", "table", "--no-heading", *table_options]
                paths = {"PYTHONPATH": os.pathsep.join(map(str, [folder.absolute() / "src", ROOT]))}
                if subprocess.run(command, env=os.environ | paths, check=False).returncode:
                    raise click.ClickException(f"the run of {source} failed")


def _check_out(commit: str, scratch: Path) -> Path:
    """A folder whose `src` holds that commit's packages, with their compiled kernels."""
    tree = Path(tempfile.mkdtemp(dir=scratch))
    archive = subprocess.run(["git", "archive", "--end-of-options", commit], cwd=ROOT, capture_output=True)
    if archive.returncode:
        raise ValueError(f"{commit} is neither a checkout's folder nor a commit: {archive.stderr.decode().strip()}")
    subprocess.run(["tar", "-x", "-C", tree], input=archive.stdout, check=True)
    install = [sys.executable, "-m", "pip", "install", "--quiet", "--quiet", "--no-deps", "--target"]
    subprocess.run([*install, tree / "installed" / "src", tree], check=True)
    return tree / "installed"
