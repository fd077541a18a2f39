"""The command line. Commits are compared through `desk`, so its options and its last two lines stay as they are."""

from __future__ import annotations

import dataclasses
import json
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from bench import desk as benchmark
from bench import report
from bench.awake import kept_awake
from bench.check import Verdict
from bench.check import check as check_record
from bench.crowd import crowd
from bench.crowd_plot import crowd_plot
from bench.flood import flood
from bench.load import run_load
from bench.peers.inband import inband_system
from bench.peers.sst import sst_system
from bench.record import read_record
from bench.setting import Setting, calibrate
from bench.soak import soak
from bench.stage.machine import Stage
from bench.stage.part import play_part
from bench.stage.phases import PHASES
from bench.turns import LOADS, Plan, local_rows
from bench.waits import Steps, Waits
from bench.workload import MIXES, STORM_RATE, Load
from livesteer import SteeringError
from livesteer.launch.hosts import expand_hosts
from livesteer.model.cluster import load_cluster

SYSTEMS = {"livesteer": benchmark.livesteer_system, "in-band": inband_system, "sst": sst_system}
COUNT = click.IntRange(1, 100_000)
POSITIVE = click.FloatRange(0, 1e6, min_open=True)
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)


class Group(click.Group):
    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except (ValueError, SteeringError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=Group, context_settings={"show_default": True, "max_content_width": 120})
def main() -> None:
    """Load, checks and benchmarks for Livesteer."""


for _command in (crowd, crowd_plot, flood, soak):
    main.add_command(_command)


def options(*declared: Callable[..., Any]) -> Callable[..., Any]:
    def decorate(command: Any) -> Any:
        for option in reversed(declared):
            command = option(command)
        return command

    return decorate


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
solver_options = options(
    click.option("--placement", type=click.Choice(["spare", "shared"]), default="spare", help="Agents' cores."),
    click.option("--ownership", type=click.Choice(["curve", "scattered"]), default="curve"),
    click.option("--frames", type=click.Choice(["lent", "copied"]), default="lent"),
    click.option("--ranks-per-node", type=COUNT, default=4),
    click.option("--regrid-every", type=COUNT, default=4),
    click.option("--upheaval-every", type=click.IntRange(0), default=0, help="Steps between upheavals; 0 for none."),
)
setting_options = options(
    click.option("--step-ms", type=POSITIVE, default=25.0, help="The bare step time to calibrate --work to."),
    click.option("--work", type=click.FloatRange(1, 1e6), help="Saltmarsh's --work, in place of calibrating."),
    click.option("--gateways", type=COUNT, default=1),
    click.option("--nodes", type=COUNT, default=4),
    click.option("--patches", type=click.IntRange(32), default=7800),
    click.option("--patch-size", type=COUNT, default=32),
    solver_options,
)
duration_option = click.option(
    "--duration", "duration_s", type=POSITIVE, help="Seconds of load a round: 5, or 16 steps if longer."
)
turn_options = options(
    click.option("--turns", type=click.IntRange(2), default=Plan.turns, help="Steered turns measured, for each load."),
    click.option("--lead-in", type=COUNT, default=Plan.lead_in, help="Steered turns before those, also loaded."),
    click.option("--turn", "turn_s", type=POSITIVE, help="Seconds in a turn: 3, or 8 regrid cycles if longer."),
    click.option("--settle", "settle_s", type=POSITIVE, default=Plan.settle_s, help="Seconds dropped after a switch."),
    click.option("--rate", type=POSITIVE, default=Plan.rate, help="Queries a second of the standard load."),
    click.option("--overload-rate", type=POSITIVE, default=Plan.overload_rate, help="Of tenfold and gathers."),
    click.option("--refine", is_flag=True, help="Send refine commands too, whose work in the solver then counts."),
)
overhead_option = click.option("--overhead/--no-overhead", default=True, help="Time a bare and a replayed run too.")
wait_options = options(
    click.option("--step-log", type=FILE, help="Saltmarsh's, for exact staleness and for waits after upheavals."),
    click.option("--window", "window_s", type=POSITIVE, help="Also give the waits in windows of this many seconds."),
)


def _take(kind: Any, given: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in given.items() if name in kind.__annotations__ and value is not None}


def _load(given: dict[str, Any], **defaults: Any) -> Load:
    defaults["seed"] = benchmark.fresh_seed()
    if given["mix"] == "storm":
        defaults["command_rate"] = STORM_RATE
    return Load(**defaults | _take(Load, given))


def _setting(given: dict[str, Any], seed: int) -> Setting:
    setting = Setting(**_take(Setting, given))
    if given["work"] is None:
        setting = dataclasses.replace(setting, work=calibrate(setting, given["step_ms"], seed))
        if setting.work == 1:
            click.echo("Steps can't be made faster by --work; for that, lower --patches or --patch-size.", err=True)
    return setting


def _conditions(given: dict[str, Any]) -> tuple[Setting, Load]:
    processes = len(Setting(**_take(Setting, given)).cores()["load"])
    load = _load(given, duration_s=max(5.0, 0.016 * given["step_ms"]), processes=processes)
    return _setting(given, load.seed), load


def _conclude(verdicts: list[Verdict], summary: dict[str, Any], **figures: float) -> None:
    verdict = Verdict()
    for one in verdicts:
        verdict.add(one)
    print(verdict)
    report.print_last_lines(summary, wrong=len(verdict.faults), **figures)
    if verdict.faults:
        raise SystemExit(1)


def _report_record(record: Any, verdict: Verdict, step_log: Path | None, window_s: float | None) -> None:
    waits = Waits().add(record, Steps.read(step_log) if step_log else None)
    summary = waits.summary() | {"check": verdict.summary(), "seed": record.header.load.seed}
    report.print_waits(summary)
    if window_s:
        report.print_spreads("queries due from", waits.by_window(window_s))
    _conclude([verdict], summary, p99_ms=waits.p99_ms)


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


@main.command()
@click.option("--rounds", type=COUNT, default=6, help="More rounds narrow the overhead's interval.")
@click.option("--capacity", is_flag=True, help="Search, from --rate, for the most served within 50 ms and 5%.")
@click.option("--keep", type=FOLDER, help="Keep each round's record and logs in this folder.")
@overhead_option
@setting_options
@duration_option
@load_options
def desk(rounds: int, capacity: bool, overhead: bool, keep: Path | None, **given: Any) -> None:
    """Start the Desk size on pinned cores, load it, check every answer, and report waits and overhead."""
    if capacity and not overhead:
        raise click.UsageError("capacity is what can be served within 5% overhead; leave out --no-overhead")
    setting, standard = _conditions(given)

    def measure(load: Load) -> benchmark.Result:
        return benchmark.measure(benchmark.livesteer_system, setting, load, rounds, overhead, keep)

    if not capacity:
        result = measure(standard)
        report.print_desk(summary := result.summary())
        figures = {f"{name}_percent": figure["mean"] for name, figure in result.overhead().items()}
        return _conclude([result.verdict], summary, **figures, p99_ms=result.waits.p99_ms)
    results = benchmark.search_capacity(lambda rate: measure(benchmark.at_rate(standard, rate)), standard.rate)
    best = max((result.load.rate for result in results if result.within_limits()), default=0)
    report.print_series({"livesteer": (tried := [result.summary() for result in results])})
    _conclude([result.verdict for result in results], {"capacity_per_s": best, "tried": tried}, capacity_per_s=best)


@main.command()
@click.option(
    "--system",
    "names",
    multiple=True,
    default=["livesteer", "in-band"],
    type=click.Choice(list(SYSTEMS)),
)
@click.option("--at", "rates", multiple=True, default=[400, 1600, 4000], type=POSITIVE, help="Each rate to try.")
@click.option("--rounds", type=COUNT, default=3)
@click.option("--plot", type=click.Path(dir_okay=False, path_type=Path), default="compare.png")
@overhead_option
@setting_options
@duration_option
@load_options
def compare(names: list[str], rates: list[float], rounds: int, plot: Path, overhead: bool, **given: Any) -> None:
    """Run Livesteer and its peers on the same Saltmarsh, loads and cores. Checks answers, and plots the results."""
    setting, standard = _conditions(given)
    results: dict[str, list[benchmark.Result]] = {name: [] for name in names}
    for rate in rates:
        load = benchmark.at_rate(standard, rate)
        for name, found in results.items():
            click.echo(f"{name}:", err=True)
            found.append(benchmark.measure(SYSTEMS[name], setting, load, rounds, overhead))
    series = {name: [result.summary() for result in found] for name, found in results.items()}
    report.print_series(series)
    title = f"{setting.ranks} ranks, {setting.patches:,} patches, steps of about {given['step_ms']:g} ms"
    report.plot_series(series, title, plot)
    _conclude([result.verdict for found in results.values() for result in found], series)


@main.command()
@click.option("--load", "names", type=click.Choice(list(LOADS)), multiple=True, default=["standard"], help="In order.")
@click.option("--system", type=click.Choice(list(SYSTEMS)), default="livesteer")
@click.option("--out", type=click.File("a"), help="Add each row to this file too, as JSON with more figures.")
@click.option("--keep", type=FOLDER, help="Keep the step log, the records and the roles' output in this new folder.")
@click.option("--seed", type=click.IntRange(0), help="Fresh unless given.")
@click.option("--awake", is_flag=True, help="Keep idle cores from halting: on a VM, wake-ups slow other cores.")
@turn_options
@setting_options
def turns(
    names: list[str], system: str, out: Any, keep: Path | None, seed: int | None, awake: bool, **given: Any
) -> None:
    """Measure added step time in one run that is steered and bare by turns, under each load.

    The load `control` has both kinds of turn bare, and should read 0. Waits are in ms, and rates are a second.
    """
    if system != "livesteer" and (lacking := {"control", "gather", "gathers"}.intersection(names)):
        raise click.UsageError(f"the load {min(lacking)} needs --system livesteer")
    seed = benchmark.fresh_seed() if seed is None else seed
    setting, verdict, rows = _setting(given, seed), Verdict(), []
    cores = setting.cores()
    if awake:
        click.get_current_context().with_resource(kept_awake(os.sched_getaffinity(0) - set(cores["ranks"])))
    if any(set(cores["ranks"]) & set(some) for role, some in cores.items() if role != "ranks"):
        click.echo("There are too few cores: other roles or the load share the ranks', and that will count.", err=True)
    plan = Plan(**_take(Plan, given) | {"seed": seed, "cycle": setting.regrid_every, "peer": system != "livesteer"})
    for row in local_rows(SYSTEMS[system], setting, plan, given["step_ms"], names, verdict, keep):
        report.print_turns(row, heading=not rows)
        rows.append(row)
        if out:
            print(json.dumps(row | {"setting": dataclasses.asdict(setting), "awake": awake}), file=out, flush=True)
    _conclude([verdict], {"rows": rows, "setting": setting, "plan": plan}, added_percent=rows[-1]["added"])


@main.command()
@click.option("--dir", "run", type=FOLDER, required=True, help="From `livesteer init`. Only read, so it can be reused.")
@click.option("--hosts", required=True, help="All machines, such as 'c[001-128],login1'. The last sends the load.")
@click.option("--index", type=click.IntRange(0), required=True, help="This machine's place in --hosts, from 0.")
@click.option("--out", type=FOLDER, required=True, help="For this machine's logs, and the client's results.")
@click.option("--data", type=FOLDER, required=True, help="A local disk, for the command log and the loads' records.")
@click.option("--phase", "names", type=click.Choice(PHASES), multiple=True, default=["standard", "waits"])
@click.option("--duration", "duration_s", type=POSITIVE, default=30.0, help="Seconds of a phase that takes no turns.")
@click.option("--ranks", type=COUNT, help="In all, in place of --ranks-per-node.")
@click.option("--patches-per-rank", type=COUNT, default=488)
@click.option("--patch-size", type=COUNT, default=36)
@click.option("--work", type=click.FloatRange(1, 1e6), default=1.0, help="Saltmarsh's, to set the step time.")
@click.option("--port", type=click.IntRange(1, 65_000), default=7100, help="It takes this port and a few after it.")
@click.option("--seed", type=click.IntRange(0), help="Of the loads. Fresh unless given.")
@solver_options
@turn_options
def stage(
    run: Path, hosts: str, index: int, out: Path, data: Path, names: list[str], seed: int | None, **given: Any
) -> None:
    """Run on separate machines. Start this on each, with the same options but for --index, within ten minutes.

    Each starts the roles that the run's folder gives its host. The last runs the phases, checks the replies, saves
    results.jsonl as it goes and prints a table. Then all end. A phase is a load of `turns`, or one of waits, large,
    upheavals and whole-gather, which keep steering on. Clocks must agree within about 50 ms.
    """
    cluster, machines, setting = load_cluster(run), expand_hosts(hosts, distinct=True), Setting(**_take(Setting, given))
    if index >= len(machines):
        raise click.UsageError(f"--index must be under {len(machines)}, the number of --hosts")
    ranks = given["ranks"] or setting.ranks_per_node * len(cluster.nodes)
    solver = setting.solver(0, patches=ranks * given["patches_per_rank"])
    whole = Stage(cluster, machines, ranks, setting.placement, given["port"], solver)
    own = {"seed": benchmark.fresh_seed() if seed is None else seed, "cycle": setting.regrid_every, "witness": True}
    plan = Plan(**_take(Plan, given) | own, processes=max(1, min(8, len(os.sched_getaffinity(0)) - 1)))
    if client := play_part(whole, index, run, data, out, plan, given["duration_s"], names):
        report.print_stage(client.rows)
        summary = {"ranks": ranks, "nodes": len(cluster.nodes), "plan": client.plan, "check": client.verdict.summary()}
        _conclude([client.verdict], summary, phases=len(client.rows))
