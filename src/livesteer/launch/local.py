"""A whole cluster on this machine, as real processes on real sockets, for the demo, tests and benchmarks."""

from __future__ import annotations

import asyncio
import os
import re
import signal
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import KW_ONLY, dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livesteer.front.tokens import digest_of, revoked_digests
from livesteer.launch import process_list
from livesteer.launch.claims import Claims
from livesteer.launch.folder import (
    CONNECTION,
    HOSTS,
    LaunchError,
    check_replaceable,
    issue_owner_token,
    private_folder,
    run_folder,
    sync_files,
    write_cluster,
    write_connection,
    write_json,
)
from livesteer.launch.placement import Pins, crowd_settings
from livesteer.launch.plan import CELL_SIZE_DEFAULT, DIRECT_NODES_MAX, cell_leaders, plan_cluster
from livesteer.launch.process_list import SIMULATION, Process
from livesteer.launch.roles import Role
from livesteer.launch.routes import Route, seen_from
from livesteer.launch.simulation import SALTMARSH, Simulation, Streams
from livesteer.launch.supervisor import GRACE_S, Job, JobState, describe_exit
from livesteer.launch.supervisor_process import Supervision, tail
from livesteer.launch.system import ONE_THREAD, raise_descriptor_limit
from livesteer.log.home import check_is_newest, restored_into
from livesteer.model.cluster import FILE_NAME, STORE_BYTES, Cluster, LogPlace
from livesteer.model.errors import SteeringError, UsageError

if TYPE_CHECKING:
    from livesteer.wire.api import Status

HOST = "127.0.0.1"
SAVED = "local.json"
FAILURES_MAX = 3


class Saved(Struct):
    """What resuming needs to know about the last start."""

    cluster: Cluster
    ranks: int
    cell_size: int | None
    saltmarsh: list[str]
    needs_mpi: bool = True  # for its ranks; Saltmarsh can start its own
    is_new_branch: bool = False  # It has yet to start, so a start in its folder resumes it unasked.


def load_saved(folder: Path, run_id: str | None = None) -> Saved:
    """Of the folder's last run, unless another is named."""
    place = folder / "runs" / run_id if run_id else folder
    try:
        return msgspec.json.decode((place / SAVED).read_bytes(), type=Saved)
    except (OSError, msgspec.DecodeError) as error:
        raise UsageError(f"{place} holds no local run to resume: {error}") from error


@contextmanager
def importing_beside(command: Sequence[str]) -> Iterator[None]:
    """The roles import the simulation's own views and derived fields. Those started here look where its script does."""
    beside = [str(Path(word).resolve().parent) for word in command if word.endswith(".py")][:1]
    if "-m" in command or not beside:
        beside.append(str(Path.cwd()))
    before = os.environ.get("PYTHONPATH")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [before, *beside]))
    try:
        yield
    finally:
        os.environ.pop("PYTHONPATH") if before is None else os.environ.update(PYTHONPATH=before)


def holds_new_branch(folder: Path) -> bool:
    with suppress(UsageError):
        return load_saved(folder).is_new_branch
    return False


@dataclass
class LocalCluster:
    """A context manager that starts the steering processes and a simulation, and ends them all.

    Processes are named gateway0, log0, station0, agent0 (which serves node0), rank0 and simulation. A steering
    process that dies is started again at once, unless it is held down.
    """

    folder: Path
    _: KW_ONLY
    nodes: int = 2
    ranks: int = 4
    cell_size: int | None = None  # by default, a few nodes with one gateway have no station
    gateways: int = 1  # more than one means a log in etcd
    etcd: Sequence[str] | LogPlace = ()  # an existing etcd: its client URLs, or those and credentials
    saltmarsh: Sequence[str] | None = ()  # its extra options; None starts no simulation
    command: Sequence[str] | None = None  # another simulation, instead of Saltmarsh
    mpi: bool = False
    resume: bool = False  # carry on with the folder's last run, and Saltmarsh from its checkpoint
    run_id: str | None = None  # with `resume`: an earlier run of the folder, instead of the last
    keep_checkpoints: bool = True  # whether Saltmarsh writes any
    budget: float = 0.05
    pins: Pins = field(default_factory=Pins)
    held: Sequence[str] = ()  # not started until released
    store_bytes: int = STORE_BYTES
    settings: Mapping[str, Any] = field(default_factory=dict)  # fields of Cluster
    route: Route | None = None
    wait: bool = True  # whether starting waits until queries work
    tentative: bool = False  # this start replaces the folder's last run only once `keep` is called

    def __post_init__(self) -> None:
        self.folder = Path(self.folder).absolute()
        self.connection = self.folder / CONNECTION
        self._claims = Claims()
        self._jobs: dict[str, Job] = {}
        self._held = set(self.held)
        self._simulations: dict[str, Simulation] = {}
        self._attempt_ready = self._attempt_over = 0  # a gateway takes a moment to learn that one is over
        self._etcd = self.etcd if isinstance(self.etcd, LogPlace) else LogPlace(list(self.etcd))
        if min(self.nodes, self.ranks, 1 if self.cell_size is None else self.cell_size, self.gateways) < 1:
            raise UsageError("nodes, ranks, cell_size and gateways must each be at least 1")

    def __enter__(self) -> Self:
        return self.start()

    def __exit__(self, *_: object) -> None:
        self.close()

    def start(self) -> Self:
        try:
            self._prepare()
            self._start_steering()
            if self.command is not None:
                self.start_command(self.command, ranks=self.ranks if self.mpi else None)
            elif self.saltmarsh is not None:
                self.start_saltmarsh(self.saltmarsh, resume=self.resume)
            if self.wait:
                self.wait_ready()
            else:
                self._open_to_clients()
        except BaseException:
            self.close()
            raise
        return self

    def close(self) -> None:
        """End every process, and give back the ports and shared memory. The folder stays."""
        self._claims.close()

    # Starting

    def _prepare(self) -> None:
        check_replaceable(self.folder, SAVED)
        if (self.folder / HOSTS / "agent").exists() and (self.folder / FILE_NAME).exists():
            raise UsageError(f"{self.folder} holds a run made by `livesteer init`; choose another --dir")
        if self.gateways > 1 and not self._etcd.endpoints and not self.resume:
            from livesteer.log.etcd_process import require_etcd

            require_etcd()
        raise_descriptor_limit()
        self._claims.folder(private_folder(self.folder))
        saved = load_saved(self.folder, self.run_id) if self.resume else None
        if saved and not restored_into(self.folder, saved.cluster):  # An ended log is served, but only for reading.
            check_is_newest(self.folder, saved.cluster, doubts_unused=False)
        self.cluster = self._plan(saved.cluster if saved else None)
        self.connection.unlink(missing_ok=True)
        process_list.clear(self.folder)
        private_folder(self.folder / process_list.FOLDER)
        self.run_folder = run_folder(self.folder, self.cluster)
        self.logs = private_folder(self.run_folder / "output")
        self.checkpoints = private_folder(self.run_folder / "checkpoints")
        self.token = issue_owner_token(self.folder, self.resume)
        self.urls = [f"http://{place.public}" for place in self._seen_from("client").gateways]
        self._claims.callback(self._restore_last_run)
        write_cluster(self.folder, self._seen_from("ranks"))
        write_cluster(self.run_folder, self.cluster)  # so that its log can be exported after later runs
        options = saved.saltmarsh if saved and self.saltmarsh is None else list(self.saltmarsh or ())
        self._saved = Saved(self.cluster, self.ranks, self.cell_size, options, self.mpi or self.saltmarsh is None)

    def _open_to_clients(self) -> None:
        if not (self.tentative and (self.folder / SAVED).exists()):
            self.keep()
        write_connection(self.folder, self.urls, self.token)

    def keep(self) -> None:
        """Make this start the one to resume. One that fails sooner, as with a mistyped option, spoils nothing."""
        for folder in (self.run_folder, self.folder):
            write_json(folder / SAVED, self._saved)
            sync_files(folder, SAVED)

    def _restore_last_run(self) -> None:
        """After a new run that was not kept, so that exports find the log of the run that would be resumed."""
        with suppress(UsageError, OSError):
            if (last := load_saved(self.folder).cluster).run_id != self.cluster.run_id:
                write_cluster(self.folder, last)

    def _plan(self, old: Cluster | None) -> Cluster:
        nodes = [f"node{index}" for index in range(self.nodes)]
        direct = not self.cell_size and self.gateways == 1 and self.nodes <= DIRECT_NODES_MAX
        stations = [] if direct else [HOST] * len(cell_leaders(nodes, self.cell_size or CELL_SIZE_DEFAULT))
        crowd = crowd_settings(self.ranks + self.nodes + len(stations), len(os.sched_getaffinity(0)))
        settings = {**crowd, "budget": self.budget, "store_bytes": self.store_bytes, **self.settings}
        if old:
            if len(old.gateways) != self.gateways:
                raise UsageError(f"the run has {len(old.gateways)} gateways, and resumes only with as many")
            members = [*old.log.endpoints, *old.log.peers] if old.log.peers else []
            for place in old.gateways:
                members += [place.public, place.tree]
            for address in members:
                self._claims.same_port(address.rpartition("/")[2])
        gateways = [] if old else [HOST] * self.gateways
        cluster = plan_cluster(nodes, gateways, stations, self._claims.port, self._etcd, **settings)
        if old:
            kept = ("run_id", "secret", "gateways", "log", "restore", "branch")
            cluster = replace(cluster, **{name: getattr(old, name) for name in kept})
        return replace(cluster, shm_dir=str(self._claims.shared_memory(Path(cluster.shm_dir))))

    def _seen_from(self, source: str) -> Cluster:
        return seen_from(source, self.cluster, self.route) if self.route else self.cluster

    def _start_steering(self) -> None:
        cluster = self.cluster
        counts = {"log": len(cluster.log.peers), "gateway": self.gateways, "station": len(cluster.stations)}
        for kind, count in (counts | {"agent": self.nodes}).items():
            for index in range(count):
                self._add_job(Role(kind, index, str(self.folder), cluster.nodes[index] if kind == "agent" else None))
        for name in self._held:
            self._job(name)
        self._main_supervisor = self._new_supervisor([kind for kind, count in counts.items() if count])
        self._agent_supervisor = self._new_supervisor(["agent"])
        self._claims.callback(self._close_simulations)
        for name in self._jobs:
            if name not in self._held:
                self.release(name)

    def _add_job(self, role: Role) -> None:
        if self.route:
            own = self.run_folder / "routes" / role.name
            write_json(own / FILE_NAME, self._seen_from(role.name), lasts=False)
            role = replace(role, cluster_folder=str(own))
        role = replace(role, crowded=self.nodes > CELL_SIZE_DEFAULT)
        cores = self.pins.cores(role.kind, role.index, self.ranks, self.nodes)
        self._jobs[role.name] = Job(role.name, role, cores=cores, output=str(self._output(role.name)), restart=True)

    def _new_supervisor(self, kinds: list[str]) -> Supervision:
        supervisor = Supervision(kinds, self.cluster.shm_dir, self._claims.locks, self._output("supervisor"))
        self._claims.callback(supervisor.close)
        return supervisor

    # The simulation

    def env(self, node: str = "node0") -> dict[str, str]:
        """The environment for a rank on `node`."""
        own = {"LIVESTEER_DIR": str(self.folder), "LIVESTEER_NODE": node}
        if self.cluster.branch and self.cluster.branch.checkpoint:
            own["LIVESTEER_CHECKPOINT"] = str(self.folder / self.cluster.branch.checkpoint)
        return {name: it for name, it in os.environ.items() if name != "LIVESTEER_CHECKPOINT"} | own

    def start_saltmarsh(
        self, options: Sequence[str] = (), ranks: int | None = None, resume: bool = False, name: str = SIMULATION
    ) -> None:
        """It runs until it is ended, unless `options` have --steps."""
        ranks = ranks or self.ranks
        argv = [*SALTMARSH, "--ranks", str(ranks), "--nodes", str(self.nodes), "--steps", "0"]
        argv += ["--pid-file", str(self.folder / process_list.FOLDER / process_list.RANKS)]
        argv += ["--checkpoint-dir", str(self.checkpoints)] if self.keep_checkpoints or resume else []
        argv += ["--resume"] if resume else []
        argv += ["--pin", ",".join(map(str, self.pins.ranks))] if self.pins.ranks else []
        self.start_command([*argv, *options], name, env=ONE_THREAD, ranks=ranks if self.mpi else None)

    def start_command(
        self,
        argv: Sequence[str | Path],
        name: str = SIMULATION,
        node: str = "node0",
        env: Mapping[str, str] | None = None,
        ranks: int | None = None,
        streams: Streams | None = None,
    ) -> None:
        """Run a program once: on `node`, or with `ranks` under mpiexec, spread over all nodes."""
        if self.simulation_running(name):
            raise LaunchError(f"{name} is still running; end it first")
        if name == SIMULATION:
            self._attempt_over = self._attempt_ready
        words, environment = list(map(str, argv)), self.env(node) | dict(env or {})
        mark = f"{self.cluster.shm_dir}/{name}/"
        self._simulations[name] = Simulation(
            words, environment, mark, self.pins.ranks, self._output(name), ranks, self.cluster.nodes, streams
        )
        process_list.register(self.folder, Process(SIMULATION, name, node, self._simulations[name].pid))

    def _close_simulations(self) -> None:
        for simulation in self._simulations.values():
            simulation.close(GRACE_S)

    def simulation_running(self, name: str = SIMULATION) -> bool:
        return name in self._simulations and self._simulations[name].exit_code is None

    def wait_simulation(self, timeout_s: float = 300.0, name: str = SIMULATION) -> dict[str, Any]:
        """Its last line that is a JSON object, or {}. Raises LaunchError, with its output, if it failed."""
        self._wait(lambda: f"{name} is still running" if self._child(name).pid else None, timeout_s, name)
        self._check_exit(name)
        for line in reversed(self.output(name).splitlines()):
            with suppress(msgspec.DecodeError):
                return msgspec.json.decode(line, type=dict[str, Any])
        return {}

    def end_simulation(self, timeout_s: float = 120.0, name: str = SIMULATION) -> dict[str, Any]:
        self.signal_simulation(signal.SIGTERM, name)
        return self.wait_simulation(timeout_s, name)

    def signal_simulation(self, number: int, name: str = SIMULATION) -> None:
        """To each of its ranks. SIGKILL, SIGSTOP and SIGCONT go to all of its processes."""
        if name not in self._simulations:
            raise UsageError(f"no simulation is named {name!r}")
        self._simulations[name].signal(number)

    def exit_code(self, name: str = SIMULATION) -> int | None:
        """Negative for a signal, and None until it has ended."""
        child = self._child(name)
        return None if child.pid else child.exit_code

    def has_attached(self) -> bool:
        """Whether any process of the simulation has called `attach`."""
        return self._simulations[SIMULATION].has_attached

    def early_statuses(self) -> list[int]:
        return self._simulations[SIMULATION].early_statuses()

    def was_refused(self) -> bool:
        """Whether the simulation was ended for being started wrongly."""
        return bool(self._simulations[SIMULATION].refusal)

    def _check_exit(self, name: str) -> None:
        child = self._child(name)
        if child.pid is None and child.exit_code:
            if name in self._simulations and (refusal := self._simulations[name].refusal):
                raise UsageError(refusal)
            raise LaunchError(f"{name} {describe_exit(child.exit_code)}. {tail(self._output(name))}")

    # Clients

    def connect(self, **options: Any) -> Any:
        """A blocking client, which the caller closes."""
        from livesteer.client import connect
        from livesteer.client.places import load_connection

        if digest_of(self.token) in revoked_digests(self.folder):
            self.token = load_connection(self.folder).token or self.token
        return connect(self.urls, token=self.token, **options)

    def wait_ready(self, timeout_s: float | None = None) -> None:
        """Until every gateway that is not held down answers, and reaches every rank that it can be expected to.
        Then write connection.json."""
        timeout_s = timeout_s or 240.0 + 0.25 * self.ranks
        for index, url in enumerate(self.urls):
            if f"gateway{index}" not in self._held:
                self._wait_for_gateway(f"gateway{index}", url, timeout_s)
        self._open_to_clients()

    def has_published(self) -> bool:
        """Whether the first gateway knows of a step."""
        with suppress(SteeringError), self.connect(timeout=1.0) as run:
            return run.status().step is not None
        return False

    def has_past(self) -> bool:
        """Whether the run has had any order."""
        from livesteer.past.store import FOLDER

        return any([(self.data(name) / FOLDER).exists() for name in self.names("gateway")])

    def may_have_run(self) -> bool:
        """News of a step can be held up. False only if nothing has attached, or all ranks are heard and have none."""
        if not any(any(self.cluster.node_dir(node).glob("rank-*")) for node in self.cluster.nodes):
            return False
        with suppress(SteeringError), self.connect(timeout=1.0) as run:
            status = run.status()
            return not (status.ranks_reachable == status.ranks > 0 and status.step is None)
        return True

    def _wait_for_gateway(self, name: str, url: str, timeout_s: float) -> None:
        from livesteer.client import connect

        def obstacle() -> str | None:
            self.check()
            try:
                with connect(url, token=self.token, timeout=max(1.0, self.cluster.silence_s)) as run:
                    return self._lacking(run.status())
            except SteeringError as error:
                return f"{name} does not answer ({error})"

        self._wait(obstacle, timeout_s, name, pause_s=self.cluster.heartbeat_s / 4)

    def _lacking(self, status: Status) -> str | None:
        if not self.simulation_running() or any(name.startswith(("agent", "station")) for name in self._held):
            self.check()
            return None
        if status.step is None or status.state == "waiting":
            return "the simulation has published no step"
        if status.state == "dead" or status.attempt <= self._attempt_over:
            return "the gateway knows only of an attempt that is over"
        if status.ranks_reachable < status.ranks:
            return f"only {status.ranks_reachable} of {status.ranks} ranks are reachable"
        self._attempt_ready = status.attempt
        return None

    def check(self) -> None:
        """Raise LaunchError if the simulation has failed, or a steering process fails each time that it starts."""
        for name, child in (self._main_supervisor.children() | self._agent_supervisor.children()).items():
            if child.failures >= FAILURES_MAX and name not in self._held:
                raise LaunchError(f"{name} fails each time that it starts. {tail(self._output(name))}")
        if SIMULATION in self._simulations:
            self._check_exit(SIMULATION)

    def _wait(self, obstacle: Callable[[], str | None], timeout_s: float, name: str, pause_s: float = 0.01) -> None:
        deadline = time.monotonic() + timeout_s
        while reason := obstacle():
            if time.monotonic() > deadline:
                raise LaunchError(f"after {timeout_s:.0f} s, {reason}. {tail(self._output(name))}")
            time.sleep(pause_s)

    # Processes

    def processes(self) -> list[Process]:
        """The live ones, as `livesteer ps` lists them."""
        return process_list.live_processes(self.folder)

    def names(self, role: str | None = None) -> list[str]:
        """Steering processes, also while they are down, and live ranks."""
        names = [name for name, job in self._jobs.items() if job.role and role in (None, job.role.kind)]
        ranks = self.processes() if role in (None, "rank") else []
        return names + [process.name for process in ranks if process.role == "rank"]

    def pid(self, name: str) -> int | None:
        """None while it is down."""
        if re.fullmatch(r"(rank|log)[0-9]+", name) and name not in self._simulations:
            return next((process.pid for process in self.processes() if process.name == name), None)
        return self._child(name).pid

    def data(self, name: str) -> Path:
        """A gateway's or log member's disk."""
        return self.run_folder / name

    @property
    def log_path(self) -> Path:
        """The log as a SQLite file, for replay. A log in etcd is there only after `export_log`."""
        from livesteer.log import log_path

        return log_path(self.cluster, self.run_folder if self.cluster.log.endpoints else self.data("gateway0"))

    def export_log(self, timeout_s: float = 60.0) -> Path:
        """Bring `log_path` up to date and return it. For a log in etcd, most of its members must be running."""
        from livesteer.log import export_run

        if self.cluster.log.endpoints:
            with ThreadPoolExecutor(1) as thread:  # the caller may be inside an event loop
                copying = export_run(self.folder, self.log_path, arrays=False)  # the gateways' folders are beside it
                thread.submit(asyncio.run, asyncio.wait_for(copying, timeout_s)).result()
        return self.log_path

    def output(self, name: str) -> str:
        """All that it has printed, over all its starts."""
        path = self._output(name)
        return path.read_text(errors="replace") if path.exists() else ""

    def signal(self, name: str, number: int) -> int | None:
        """Returns the pid that got the signal, if any did. A role that this stops is not restarted as frozen."""
        if number in (signal.SIGSTOP, signal.SIGCONT) and name in self._jobs:
            self._supervisor(name).amend(name, may_freeze=number == signal.SIGSTOP)
        if (pid := self.pid(name)) and name in self._simulations:
            self.signal_simulation(number, name)
        elif pid:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        return pid

    def signal_all(self, number: int, role: str | None = None) -> int:
        """Returns how many live processes got the signal."""
        pids = [process.pid for process in self.processes() if role in (None, process.role)]
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        return len(pids)

    def stop(self, name: str) -> None:
        """Freeze it, with its sockets open."""
        self.signal(name, signal.SIGSTOP)

    def cont(self, name: str) -> None:
        self.signal(name, signal.SIGCONT)

    def kill(self, name: str) -> None:
        """Returns when it is dead. By then a steering process that is not held down is starting again."""
        self._wait_gone(name, self.signal(name, signal.SIGKILL))

    def hold(self, name: str) -> None:
        """Kill it and keep it down."""
        self._held.add(self._job(name).name)
        self._end(name, signal.SIGKILL)

    def release(self, name: str) -> None:
        self._held.discard(name)
        self._supervisor(name).start(self._job(name))

    def restart(self, name: str) -> None:
        """End it cleanly and start it again."""
        self._end(name, signal.SIGTERM)
        self.release(name)

    def _end(self, name: str, number: int) -> None:
        pid = self.pid(name)
        self._supervisor(name).end(name, number)
        self.cont(name)
        self._wait(lambda: f"{name} is still running" if self._child(name).pid else None, 60.0, name)
        self._wait(lambda: f"{name} is still running" if pid and process_list.started_at(pid) else None, 60.0, name)

    def _wait_gone(self, name: str, pid: int | None) -> None:
        self._wait(lambda: f"{name} is still running" if pid and self.pid(name) == pid else None, 60.0, name)

    def _job(self, name: str) -> Job:
        if name not in self._jobs:
            raise UsageError(f"no process is named {name!r}; names are like gateway0, station0, agent0 and rank0")
        return self._jobs[name]

    def _supervisor(self, name: str) -> Supervision:
        role = self._job(name).role
        return self._agent_supervisor if role and role.kind == "agent" else self._main_supervisor

    def _child(self, name: str) -> JobState:
        if simulation := self._simulations.get(name):
            code = simulation.exit_code
            return JobState(simulation.pid if code is None else None, code)
        return self._supervisor(name).children(name)[name]

    def _output(self, name: str) -> Path:
        return self.logs / f"{name}.log"
