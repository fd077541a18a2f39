"""A local cluster: `livesteer demo` with Saltmarsh, and `livesteer run` with the user's own code."""

from __future__ import annotations

import json
import math
import os
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NoReturn

import click

from livesteer.cli import demo_past
from livesteer.cli import launch_options as options
from livesteer.cli.console import console_link, for_the_browser
from livesteer.launch import LaunchError, LocalCluster, Pins
from livesteer.launch.collecting import wait_until_saved
from livesteer.launch.hosts import expand_numbers
from livesteer.launch.local import holds_new_branch, importing_beside, load_saved
from livesteer.launch.mpi import find_mpiexec
from livesteer.launch.output import Outlet
from livesteer.launch.placement import Cores
from livesteer.launch.restarts import SURVIVORS_S, Restarts, StatusWatch, is_a_death, is_left_open
from livesteer.launch.simulation import ENDED_BY_SIGTERM, Streams
from livesteer.launch.supervisor import describe_exit
from livesteer.launch.system import WARNING_SIGNALS, hide_last_arguments
from livesteer.model.errors import SteeringError, UsageError

END_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
SLOW_END_S = 5.0  # after which the user is told what the wait is for
SLOW_ATTACH_S = 60.0  # after which the user is told that nothing has attached
EXPORT_S = 10.0
POLL_S = 0.1
PROGRESS_S = 2.0


class _Interrupted(BaseException):
    """A signal came while the cluster was starting."""


class _Terminal:
    """Passes signals on to the simulation, which may take as long as it needs to end. Another Ctrl-C kills it.

    All output goes through it, since Ctrl-C also ends a `tee` behind us, and a terminal may be closed.
    """

    def __init__(self, cluster: LocalCluster, wraps_a_command: bool) -> None:
        """Around a user's command, standard output is the command's alone, and a hangup doesn't end it."""
        self.ending = self.is_impatient = False
        self.out = Outlet(os.dup(sys.stdout.fileno()))
        is_one_file = os.path.sameopenfile(sys.stdout.fileno(), sys.stderr.fileno())
        self.errors = self.out if is_one_file else Outlet(os.dup(sys.stderr.fileno()))
        self._remarks = self.errors if wraps_a_command else self.out
        self.is_a_screen = (sys.stderr if wraps_a_command else sys.stdout).isatty()  # where `say` writes
        self._cluster, self._caught = cluster, deque[int](maxlen=64)
        self._ended_at = self._remark_at = math.inf
        branch = cluster.cluster.branch
        has_end = branch and (branch.until_step is not None or branch.until_time is not None)
        self._progress_at = 0.0 if has_end else math.inf  # It next says how far a branch has come at this time.
        _on_signals((*END_SIGNALS, *WARNING_SIGNALS), lambda number, _: self._caught.append(number))
        if wraps_a_command:
            _on_signals([signal.SIGHUP], lambda *_: None)

    def say(self, text: str, err: bool = False) -> None:
        (self.errors if err else self._remarks).write(os.fsencode(f"{text}\n"))

    def pause(self) -> None:
        time.sleep(POLL_S)
        with suppress(LaunchError, OSError):
            self._cluster.check()  # which replaces a supervisor that has been killed
        while self._caught:
            number = self._caught.popleft()
            if number in WARNING_SIGNALS:
                self._cluster.signal_simulation(number)
            elif number == signal.SIGINT and time.monotonic() > self._ended_at + 1.0:  # wrappers may double a signal
                self.is_impatient = True
                self._cluster.signal_simulation(signal.SIGKILL)
            else:
                self.end()
        if time.monotonic() > self._progress_at and (branch := self._cluster.cluster.branch):
            from livesteer.launch.what_if import describe

            with suppress(SteeringError), self._cluster.connect(timeout=1.0) as run:
                self.say(describe(status := run.status(), branch.end))
                self._progress_at = math.inf if status.state in ("paused", "ended", "dead") else self._progress_at
            self._progress_at = max(self._progress_at, time.monotonic() + PROGRESS_S)
        if time.monotonic() > self._remark_at:
            self._remark_at = math.inf
            self.say("Waiting for the simulation to end. Ctrl-C kills it.", err=True)

    def end(self) -> None:
        if not self.ending:
            self.ending, self._ended_at = True, time.monotonic()
            self._remark_at = self._ended_at + SLOW_END_S
            self._cluster.signal_simulation(signal.SIGTERM)
            with suppress(OSError):
                for role in ("gateway", "log", "station", "agent"):
                    self._cluster.signal_all(signal.SIGCONT, role)


def _cores(ctx: click.Context, param: click.Parameter, text: str | None) -> Cores:
    if text == "ranks" and param.name != "pin_ranks":
        return "ranks"
    return [int(core) for core in expand_numbers(text)] if text else []


def _pin(role: str, text: str) -> Any:
    return click.option(f"--pin-{role}", metavar="CORES", callback=_cores, help=text)


_run_id = click.option("--run", "run_id", metavar="ID", help="Resume this earlier run of the folder, not the last.")


@click.command()
@click.option("--nodes", type=options.COUNT, default=2, help="Local nodes, each with an agent.")
@click.option("--ranks", type=options.COUNT, default=4, help="Ranks in all.")
@click.option(
    "--cell-size", type=options.COUNT, help="Nodes to a station. Default: 32, and no station for a few nodes."
)
@click.option("--gateways", type=options.COUNT, default=1, help="More than one means a log replicated by etcd.")
@options.etcd
@options.folder
@click.option("--duration", type=options.Number(min=0), metavar="S", help="End this long after queries first work.")
@click.option("--resume", is_flag=True, help="Carry on with the folder's last run, from Saltmarsh's checkpoint.")
@_run_id
@click.option(
    "--checkpoints/--no-checkpoints", "keep_checkpoints", default=True, help="Whether Saltmarsh writes checkpoints."
)
@click.option(
    "--past/--no-past",
    default=None,
    help="Start with gauges, recorded maps and tracks. Default: unless --duration or Saltmarsh's options are given.",
)
@options.budget
@options.store_size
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
    past = given.pop("past")
    if past is None:  # A run that is set up for a measurement should do no other work, and start with an empty log.
        past = duration is None and not given["saltmarsh"]
    settings = {"shm_dir": str(shm_dir), "allow_pause": True}
    settings |= {} if shared_cores is None else {"shared_cores": shared_cores}
    if given["resume"] or given["run_id"] or holds_new_branch(folder):
        given |= _as_last_time(folder, given["run_id"], given["saltmarsh"])
        del given["allow_pause"]
        past = False  # Its log says what it keeps.
    if past:
        given["saltmarsh"] = (*demo_past.PACE, *given["saltmarsh"])
    cluster = LocalCluster(folder, pins=pins, settings=settings | given.pop("settings", {}), **given)
    click.echo(f"Starting {cluster.ranks} ranks on {cluster.nodes} nodes.")
    with suppress(_Interrupted), _started(cluster) as terminal:
        if past:
            demo_past.begin(cluster, terminal.say)
        _announce(cluster, terminal)
        _watch(cluster, math.inf if duration is None else duration, terminal)
        _finish(cluster, terminal)


@click.command(context_settings={"allow_interspersed_args": False})
@click.option("--ranks", "-n", type=options.COUNT, default=1, help="More than one starts the command under mpiexec.")
@click.option("--nodes", type=options.COUNT, default=1, help="Local nodes, each with an agent.")
@options.folder
@click.option("--resume", is_flag=True, help="Carry on with the folder's last run, and apply its commands again.")
@_run_id
@click.option("--stay", is_flag=True, help="Go on serving the last step after the command has ended or crashed.")
@click.option(
    "--restarts", type=click.IntRange(min=0), metavar="N", help="After a rank dies, end the others and start again."
)
@options.budget
@options.store_size
@options.shm_dir
@options.gather_dir
@options.allow_pause
@click.argument("command", nargs=-1, required=True)
def run(folder: Path, command: tuple[str, ...], stay: bool, restarts: int | None, shm_dir: Path, **given: Any) -> None:
    """Run your own simulation and all the steering processes on this machine, until it ends or Ctrl-C.

    For example: livesteer run --ranks 4 -- python model.py

    The command is the solver itself: scripts go outside. The exit status is that of the ranks.
    """
    if not shutil.which(command[0]):
        raise UsageError(f"{command[0]!r} is not a program that can be run; start a script as: python SCRIPT")
    hide_last_arguments(command)  # or a signal to the solver by its name would come here too, and be passed on
    if given["resume"] or given["run_id"] or holds_new_branch(folder):
        ranks = given["ranks"]
        given |= _as_last_time(folder, given["run_id"], ())
        if not (load_saved(folder, given["run_id"]).needs_mpi or find_mpiexec()):
            given["ranks"] = ranks  # a demo's history can be read with no MPI
    click.get_current_context().with_resource(importing_beside(command))
    given["saltmarsh"] = None
    settings = {"shm_dir": str(shm_dir), "gather_dir": given.pop("gather_dir"), "allow_pause": given.pop("allow_pause")}
    cluster = LocalCluster(folder, settings=settings | given.pop("settings", {}), tentative=True, **given)
    click.echo("Starting the steering processes.", err=True)
    status = 128 + signal.SIGTERM  # if a signal cuts the start short
    with suppress(_Interrupted), _started(cluster, wraps_a_command=True) as terminal:
        _announce(cluster, terminal)
        if restarts is None:
            code = _follow(cluster, command, terminal)
        else:
            code = _follow_with_restarts(cluster, command, terminal, Restarts(restarts, terminal.say))
        is_saved = _collect(cluster, terminal)
        _name_log(cluster, terminal)
        if not code and not stay and not cluster.has_attached():
            terminal.say("The command never called `attach`, so it was not steered.")
        if stay and not terminal.ending:
            terminal.say(f"The simulation has {'failed' if code else 'ended'}. Its last step is served until Ctrl-C.")
            while not terminal.ending:
                terminal.pause()
        if code and not (terminal.ending and code in ENDED_BY_SIGTERM):
            try:
                cluster.wait_simulation()
            except LaunchError as error:
                terminal.say(f"Error: {error}")
        status = 128 - code if code < 0 else code or int(not is_saved)
    raise click.exceptions.Exit(status)


def _follow_with_restarts(
    cluster: LocalCluster, command: tuple[str, ...], terminal: _Terminal, restarts: Restarts
) -> int:
    with StatusWatch(cluster.connect) as watch:
        while True:
            watch.expect_attempt()
            code = _follow(cluster, command, terminal, restarts.env, watch)
            has_aborted = code > 0 and cluster.has_attached() and is_left_open(cluster.folder, cluster.cluster.run_id)
            if terminal.ending or cluster.was_refused() or not (has_aborted or is_a_death(code)):
                return code
            try:
                restarts.take(f"the simulation {describe_exit(code)}")
            except LaunchError as error:
                terminal.say(f"Error: {error}")
                return 1


def _follow(
    cluster: LocalCluster,
    command: tuple[str, ...],
    terminal: _Terminal,
    env: dict[str, str] | None = None,
    watch: StatusWatch | None = None,
) -> int:
    """Start the command, and echo it until it ends. It is the run to resume once it has published a step."""
    running, kept, ranks = True, False, cluster.ranks if cluster.ranks > 1 else None
    # The command is in a session of its own, where it would take a terminal's input even from the background.
    source = subprocess.DEVNULL if sys.stdin is None or sys.stdin.isatty() else sys.stdin.fileno()
    streams = Streams(source, terminal.out, terminal.errors)
    cluster.start_command(command, env={"PYTHONUNBUFFERED": "1", **(env or {})}, ranks=ranks, streams=streams)
    remark_at, whole_at = time.monotonic() + SLOW_ATTACH_S, time.monotonic()
    while running:
        terminal.pause()
        if time.monotonic() > remark_at and not cluster.has_attached():
            remark_at = math.inf
            terminal.say("The command has not called `attach` yet, so it can't be steered.")
        if not any(map(is_a_death, cluster.early_statuses())):
            whole_at = time.monotonic()
        if watch and (watch.survivors_hang or time.monotonic() > whole_at + SURVIVORS_S) and not terminal.ending:
            cluster.signal_simulation(signal.SIGKILL)
        code = cluster.exit_code()
        running = code is None
        with suppress(OSError):  # a full disk must not end the simulation
            if not kept and (cluster.has_published() or (code == 0 and not cluster.resume and cluster.may_have_run())):
                cluster.keep()
                kept = True
    return code or 0


@contextmanager
def _started(cluster: LocalCluster, wraps_a_command: bool = False) -> Iterator[_Terminal]:
    """A signal to end interrupts the start."""
    _on_signals(WARNING_SIGNALS, lambda *_: None)
    _on_signals(END_SIGNALS, _interrupt)
    terminal = None
    try:
        with cluster:
            yield (terminal := _Terminal(cluster, wraps_a_command))
    finally:
        _on_signals(END_SIGNALS, _interrupt)
        for outlet in (terminal.errors, terminal.out) if terminal else ():
            with suppress(_Interrupted):
                outlet.flush()


def _on_signals(numbers: Sequence[int], handler: Any) -> None:
    for number in numbers:
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # nohup keeps its effect
            signal.signal(number, handler)


def _interrupt(*_: object) -> NoReturn:
    _on_signals(END_SIGNALS, lambda *_: None)
    raise _Interrupted


def _as_last_time(folder: Path, run_id: str | None, saltmarsh: tuple[str, ...]) -> dict[str, Any]:
    """Options that aren't given keep the values that the run had. Of Saltmarsh's, the last one given wins."""
    saved = load_saved(folder, run_id)
    last = {
        "nodes": len(saved.cluster.nodes),
        "gateways": len(saved.cluster.gateways),
        "budget": saved.cluster.budget,
        "store_bytes": saved.cluster.store_bytes,
        "ranks": saved.ranks,
        "allow_pause": saved.cluster.allow_pause,
        "cell_size": saved.cell_size,
    }
    kept = {name: value for name, value in last.items() if not options.is_given(name)}
    return kept | {
        "resume": True,
        "saltmarsh": [*saved.saltmarsh, *saltmarsh],
        "settings": {"budget_id": options.budget_id(saved.cluster)},
    }


def _announce(cluster: LocalCluster, terminal: _Terminal) -> None:
    terminal.say(f"Run {cluster.cluster.run_id} is ready. Ctrl-C ends it.")
    terminal.say(f"  Console  {_way_to_console(cluster, terminal)}")
    terminal.say(f"  Python   livesteer.connect({json.dumps(str(cluster.connection), ensure_ascii=False)})")
    terminal.say(f"  Output   {cluster.logs}")


def _way_to_console(cluster: LocalCluster, terminal: _Terminal) -> str:
    """Only a terminal is given a link, since other output may be kept where others can read it."""
    command = shlex.join(["livesteer", "console", "--dir", str(cluster.folder)])
    if terminal.is_a_screen:
        with suppress(SteeringError):
            link = for_the_browser(console_link(cluster.connection))
            return f"{link}\n           That link works once. For another: {command}"
    return f"For a link, run: {command}"


def _watch(cluster: LocalCluster, duration_s: float, terminal: _Terminal) -> None:
    deadline, running = time.monotonic() + duration_s, True
    with (cluster.logs / "supervisor.log").open("rb") as restarts:
        restarts.read()
        while not terminal.ending and time.monotonic() < deadline:
            terminal.pause()
            with suppress(OSError):
                terminal.errors.write(restarts.read())
            was_running, running = running, cluster.simulation_running()
            if was_running and not running and not terminal.ending:
                _report_end(cluster, terminal)


def _report_end(cluster: LocalCluster, terminal: _Terminal) -> None:
    try:
        cluster.wait_simulation()
        terminal.say("Saltmarsh has finished. The steering processes go on serving.")
    except LaunchError as error:
        terminal.say(f"{error}\nEnd the demo and start it with --resume to carry on.", err=True)


def _finish(cluster: LocalCluster, terminal: _Terminal) -> None:
    """Let the run close, so that every acked command has an outcome. Saltmarsh's summary is the last line."""
    terminal.end()
    while cluster.simulation_running():
        terminal.pause()
    is_saved = _collect(cluster, terminal)
    try:
        summary = cluster.wait_simulation()
    finally:
        _name_log(cluster, terminal)
    terminal.say(json.dumps(summary))
    if not is_saved:
        raise click.exceptions.Exit(1)


def _collect(cluster: LocalCluster, terminal: _Terminal) -> bool:
    """Wait until the gateways have the final maps and the last records. False if they can't get them all."""
    if not (cluster.has_past() and cluster.has_attached()):
        return True

    def pause() -> bool:
        terminal.pause()
        return terminal.is_impatient

    for loss in (losses := wait_until_saved(cluster.connect, pause)):
        terminal.say(f"Error: {loss}", err=True)
    return not losses


def _name_log(cluster: LocalCluster, terminal: _Terminal) -> None:
    try:
        terminal.say(f"The command log is {cluster.export_log(EXPORT_S)}")
    except (SteeringError, TimeoutError) as error:
        terminal.say(f"The command log stays in etcd, which gave no copy: {str(error) or 'no answer'}", err=True)


COMMANDS = [demo, run]
