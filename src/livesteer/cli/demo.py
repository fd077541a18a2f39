"""A local cluster: `livesteer demo` with Saltmarsh, and `livesteer run` with the user's own code."""

from __future__ import annotations

import json
import math
import os
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NoReturn

import click
from click.core import ParameterSource

from livesteer.cli import launch_options as options
from livesteer.launch import LaunchError, LocalCluster, Pins
from livesteer.launch.hosts import expand_numbers
from livesteer.launch.local import load_saved
from livesteer.launch.placement import Cores
from livesteer.launch.roster import SIMULATION
from livesteer.model.errors import SteeringError, UsageError

SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
ENDING_S = 15.0  # for the simulation to finish its step and close the run
EXPORT_S = 10.0
POLL_S = 0.1


class _Interrupted(BaseException):
    """A signal came while the cluster was starting."""


def _cores(ctx: click.Context, param: click.Parameter, text: str | None) -> Cores:
    if text == "ranks" and param.name != "pin_ranks":
        return "ranks"
    return [int(core) for core in expand_numbers(text)] if text else []


def _pin(role: str, text: str) -> Any:
    return click.option(f"--pin-{role}", metavar="CORES", callback=_cores, help=text)


@click.command()
@click.option("--nodes", type=options.COUNT, default=2, help="Local nodes, each with an agent.")
@click.option("--ranks", type=options.COUNT, default=4, help="Ranks in all.")
@options.cell_size
@click.option("--gateways", type=options.COUNT, default=1, help="More than one means a log replicated by etcd.")
@options.etcd
@options.folder
@click.option("--duration", type=options.Number(min=0), metavar="S", help="End this long after queries first work.")
@click.option("--resume", is_flag=True, help="Carry on with the folder's last run, from Saltmarsh's checkpoint.")
@click.option(
    "--checkpoints/--no-checkpoints", "keep_checkpoints", default=True, help="Whether Saltmarsh writes checkpoints."
)
@options.budget
@click.option("--mpi", is_flag=True, help="Run the ranks under mpiexec.")
@_pin("ranks", "One core for each rank, such as 0-15.")
@_pin("agents", "One core for each agent, or 'ranks' for those of its node's ranks.")
@_pin("stations", "One core for each station, or 'ranks'.")
@_pin("gateways", "One core for each gateway, or 'ranks'.")
@options.shared_cores
@options.shm_dir
@click.argument("saltmarsh", nargs=-1, metavar="[-- SALTMARSH OPTIONS]")
def demo(folder: Path, duration: float | None, shared_cores: bool | None, shm_dir: Path, **given: Any) -> None:
    """Run a flood model and all the steering processes on this machine, until Ctrl-C."""
    pins = Pins(*(given.pop(f"pin_{role}") for role in ("ranks", "agents", "stations", "gateways")))
    settings = {"shm_dir": str(shm_dir)} | ({} if shared_cores is None else {"shared_cores": shared_cores})
    if given["resume"]:
        given |= _as_last_time(folder, given["saltmarsh"])
    cluster = LocalCluster(folder, pins=pins, settings=settings, **given)
    click.echo(f"Starting {cluster.ranks} ranks on {cluster.nodes} nodes. The first start compiles the kernels.")
    with suppress(_Interrupted), _started(cluster) as signals:
        _announce(cluster)
        _watch(cluster, math.inf if duration is None else duration, signals)
        _finish(cluster)


@click.command(context_settings={"allow_interspersed_args": False})
@click.option("--ranks", "-n", type=options.COUNT, default=1, help="More than one starts the command under mpiexec.")
@click.option("--nodes", type=options.COUNT, default=1, help="Local nodes, each with an agent.")
@options.folder
@click.option("--resume", is_flag=True, help="Carry on with the folder's last run, and apply its commands again.")
@click.option("--stay", is_flag=True, help="Go on serving the last step after the command has finished.")
@options.budget
@options.shm_dir
@click.argument("command", nargs=-1, required=True)
def run(folder: Path, command: tuple[str, ...], stay: bool, shm_dir: Path, **given: Any) -> None:
    """Run your own simulation and all the steering processes on this machine, until it ends or Ctrl-C.

    For example: livesteer run --ranks 4 -- python model.py
    """
    if not shutil.which(command[0]):
        raise UsageError(f"{command[0]!r} is not a program that can be run; start a script as: python SCRIPT")
    if given["resume"]:
        given |= _as_last_time(folder, ())
    # Agents import the simulation's own views and derived fields, so they look where its script does.
    beside = [str(Path(word).resolve().parent) for word in command if word.endswith(".py")][:1]
    if "-m" in command or not beside:
        beside.append(str(Path.cwd()))
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), *beside]))
    given["saltmarsh"] = None
    cluster = LocalCluster(folder, settings={"shm_dir": str(shm_dir)}, **given)
    click.echo("Starting the steering processes. The first start compiles the kernels.")
    with suppress(_Interrupted), _started(cluster) as signals:
        _follow(cluster, command, signals)
        click.echo(f"The command log is {cluster.log_path}")
        while stay and not signals:
            time.sleep(POLL_S)


def _follow(cluster: LocalCluster, command: tuple[str, ...], signals: list[int]) -> None:
    """Start the command, and echo it until it ends. After a signal it gets SIGTERM, and can then end as it likes."""
    deadline, running, ranks = math.inf, True, cluster.ranks if cluster.ranks > 1 else None
    with (cluster.logs / f"{SIMULATION}.log").open("a+b") as output:  # opened at the end of earlier attempts
        cluster.start_command(command, env={"PYTHONUNBUFFERED": "1"}, ranks=ranks)
        _announce(cluster)
        while running and time.monotonic() < deadline:
            time.sleep(POLL_S)
            if signals and deadline == math.inf:
                deadline = time.monotonic() + ENDING_S
                cluster.signal(SIMULATION, signal.SIGTERM)
            running = cluster.simulation_running()
            if not (signals and ranks):  # mpiexec would report the end that was asked for as a crash
                click.echo(output.read(), nl=False)
    if not signals:
        cluster.wait_simulation()


@contextmanager
def _started(cluster: LocalCluster) -> Iterator[list[int]]:
    """A signal interrupts the start. Later ones are put in the list."""
    _on_signals(_interrupt)
    with cluster:
        signals: list[int] = []
        _on_signals(lambda number, _: signals.append(number))
        yield signals


def _on_signals(handler: Any) -> None:
    for number in SIGNALS:
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # nohup keeps its effect
            signal.signal(number, handler)


def _interrupt(*_: object) -> NoReturn:
    _on_signals(lambda *_: None)
    raise _Interrupted


def _as_last_time(folder: Path, saltmarsh: tuple[str, ...]) -> dict[str, Any]:
    """Options that aren't given keep the values that the run had. Of Saltmarsh's, the last one given wins."""
    saved, source = load_saved(folder), click.get_current_context().get_parameter_source
    last = {
        "nodes": len(saved.cluster.nodes),
        "gateways": len(saved.cluster.gateways),
        "budget": saved.cluster.budget,
        "ranks": saved.ranks,
        "cell_size": saved.cell_size,
    }
    kept = {name: value for name, value in last.items() if source(name) is ParameterSource.DEFAULT}
    return kept | {"saltmarsh": [*saved.saltmarsh, *saltmarsh]}


def _announce(cluster: LocalCluster) -> None:
    click.echo(f"Run {cluster.cluster.run_id} is ready. Ctrl-C ends it.")
    click.echo(f"  Console  {cluster.urls[0]}/#token={cluster.token}")
    click.echo(f"  Python   livesteer.connect({json.dumps(str(cluster.connection), ensure_ascii=False)})")
    click.echo(f"  Output   {cluster.logs}")


def _watch(cluster: LocalCluster, duration_s: float, signals: list[int]) -> None:
    deadline, running = time.monotonic() + duration_s, True
    with (cluster.logs / "supervisor.log").open(errors="replace") as restarts:
        restarts.read()
        while not signals and time.monotonic() < deadline:
            time.sleep(POLL_S)
            click.echo(restarts.read(), nl=False, err=True)
            cluster.pid("agent0")  # raises if the agents' parent has died
            was_running, running = running, cluster.simulation_running()
            if was_running and not running:
                _report_end(cluster)


def _report_end(cluster: LocalCluster) -> None:
    try:
        cluster.wait_simulation()
        click.echo("Saltmarsh has finished. The steering processes go on serving.")
    except LaunchError as error:
        click.echo(f"{error}\nEnd the demo and start it with --resume to carry on.", err=True)


def _finish(cluster: LocalCluster) -> None:
    """Let the run close, so that every acked command has an outcome. Saltmarsh's summary is the last line."""
    cluster.signal_all(signal.SIGCONT)
    try:
        summary = cluster.end_simulation(ENDING_S + 10 * cluster.cluster.silence_s)
    finally:
        try:
            click.echo(f"The command log is {cluster.export_log(EXPORT_S)}")
        except (SteeringError, TimeoutError) as error:
            click.echo(f"The command log stays in etcd, which gave no copy: {error or 'no answer'}", err=True)
    click.echo(json.dumps(summary))


COMMANDS = [demo, run]
