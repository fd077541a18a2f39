"""A whole cluster in one thread: the real roles, by name, with the means to hurt them.

Processes are `gateway0`, `station0`, `agent0` and `rank0`. Hosts are `gateway0`, `station0`, `node0`, each user's
name, and `log`, which a gateway can be cut off from. The ranks' own network never fails.
"""

from __future__ import annotations

import asyncio
import contextlib
import gc
import os
import tempfile
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import patch

import msgspec

from livesteer.agent import Agent
from livesteer.front import tokens
from livesteer.front.server import Front
from livesteer.gateway import Gateway
from livesteer.log import CommandLog
from livesteer.log.branch import Wish
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.log.records import Damaged
from livesteer.log.script import WholeLog
from livesteer.model.cluster import FILE_NAME, Cluster, GatewayPlace
from livesteer.model.entries import Progress
from livesteer.model.errors import BadRequest, Unavailable, UsageError
from livesteer.rank.boundary.presenter import Presenter
from livesteer.station import Station
from livesteer.wire import codec
from tests.simulator import seams
from tests.simulator.loop import Process, Scheduler, Violation
from tests.simulator.network import Network
from tests.simulator.toy import Checkpoint, Job, Toy
from tests.simulator.users import User
from tests.support.taking_over import branch_record

_MEMORY = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None


@dataclass(frozen=True)
class Shape:
    gateways: int = 1
    stations: int = 2
    nodes: int = 3
    ranks: int = 4
    step_s: float = 0.05
    unevenness: float = 0.2  # a rank's step may be shorter by this fraction
    stride: int = 1  # between the numbers of two steps
    move_every: int = 1
    checkpoint_every: int = 10
    lends: bool = True
    reduces: bool = True  # False for a solver that never calls `agree`
    overlaps: bool = True  # whether the communicator has `start_minimum`
    like_mpi: bool = False  # and if so, whether only votes may use it
    shared_cores: bool = False
    cpu_s: float = 2e-6  # between two readings of a CPU clock
    collective_s: float = 5e-5
    delay_s: float = 5e-4
    splitting: float = 0.1
    log_s: float = 1e-3
    toy: type[Toy] = Toy
    lane: str = ""  # "boundary", or "both" to change lanes often; otherwise the grant chooses

    def step_after(self, step: int) -> int:
        return (step // self.stride + 1) * self.stride


class World(contextlib.ExitStack):
    """A context manager. Nothing runs until `run` or `until` is called."""

    def __init__(self, shape: Shape, seed: int = 0) -> None:
        super().__init__()
        self.shape, self.random = shape, Random(seed)
        self.scheduler = Scheduler()
        self.network = Network(self.scheduler, Random(self.random.random()), shape.delay_s, shape.splitting)
        self.disk = MemoryDisk()
        self.log_loss = 0.0  # the chance that a request to the log, or its answer, is lost
        self.rolled_back = False
        self.epoch_s = 1.7e9  # what the time of day is ahead of `now`
        self.answer_s = 2e-5  # what each answer is said to have cost
        self.processes: dict[str, Process] = {}  # the newest of each name
        self.roles: dict[str, Any] = {}
        self.jobs: list[Job] = []
        self.users: list[User] = []
        self.marks: set[str] = set()
        self.story: list[str] = []
        counts = {"gateway": shape.gateways, "station": shape.stations, "agent": shape.nodes}
        self.names = [f"{role}{number}" for role, count in counts.items() for number in range(count)]
        self._all: list[Process] = []

    def __enter__(self) -> World:
        shape = self.shape
        if gc.isenabled():  # a collection in mid-run could close a coroutine at a moment that no seed fixes
            gc.disable()
            self.callback(gc.enable)
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="simulator-", dir=_MEMORY)))
        self.cluster = Cluster(
            "sim",
            "secret",
            [GatewayPlace(f"gateway{number}:80", f"gateway{number}:81") for number in range(shape.gateways)],
            [f"station{number}:82" for number in range(shape.stations)],
            [f"node{number}" for number in range(shape.nodes)],
            shared_cores=shape.shared_cores,
            shm_dir=str(self.folder),
            allow_pause=True,
        )
        (self.folder / FILE_NAME).write_bytes(msgspec.json.encode(self.cluster))
        self.token = tokens.issue(self.folder, "user", can_steer=True)
        self.enter_context(seams.installed(self))
        self.callback(self._dispose)
        return self

    def _dispose(self) -> None:
        self.enter_context(patch.object(Presenter, "end_pause"))  # A rank that was killed in a pause has no bell.
        for process in self._all:
            process.dispose()

    @property
    def now(self) -> float:
        return self.scheduler.now

    @property
    def job(self) -> Job:
        return self.jobs[-1]

    def say(self, text: str) -> None:
        running = self.scheduler.running
        self.story.append(f"{self.now:9.4f} {running.name if running else '*':9} {text}")

    def mark(self, name: str, reached: Any = True) -> None:
        if reached and name not in self.marks:
            self.marks.add(name)
            self.say(f"mark: {name}")

    def note_waiting(self) -> None:
        """A process is about to block on something that isn't another rank."""
        running = self.scheduler.running
        if not any(rank.process is running and rank.phase != "stepping" for job in self.jobs for rank in job.ranks):
            self.scheduler.fail("waiting", f"{running.name} blocks in its timestep loop")

    def run(self, seconds: float) -> None:
        self.scheduler.run(seconds)

    def until(self, condition: Callable[[], Any], what: str, timeout_s: float = 20.0) -> None:
        if not self.scheduler.run(timeout_s, condition):
            raise Violation("stuck", f"{what}, after {timeout_s} s")

    def new_process(self, name: str, host: str) -> Process:
        self.processes[name] = Process(self.scheduler, self.network, name, host)
        self._all.append(self.processes[name])
        return self.processes[name]

    def start(self, name: str, host: str = "") -> None:
        """Start a role, unless it is running."""
        if name in self.processes and not self.processes[name].dead:
            return
        self.say(f"start {name}")
        process = self.new_process(name, host or name.replace("agent", "node"))
        cluster = msgspec.structs.replace(self.cluster)  # Each process has its own.
        process.create_task(self._start_role(name, process, cluster))

    def launch(
        self,
        resume: Checkpoint | None = None,
        ranks: int = 0,
        skip: tuple[int, ...] = (),
        revise: Iterable[int] = (),
    ) -> Job:
        """Start an attempt. Its ranks are dealt out over the nodes. A branch takes over for `skip` or `revise`."""
        self.say(f"launch ranks, from step {resume.step if resume else None}")
        nodes, revise = self.cluster.nodes, tuple(revise)
        refusal = self._take_over(skip, resume) if skip or revise else ""
        self.jobs.append(
            Job(
                self,
                [nodes[rank % len(nodes)] for rank in range(ranks or self.shape.ranks)],
                resume,
                skip,
                False,
                revise,
            )
        )
        if refusal:
            self.job.kill()
            self.job.refusal = refusal
            for rank in self.job.ranks:
                rank.phase = "ended"
        return self.job

    def _take_over(self, skip: Sequence[int], resume: Checkpoint | None) -> str:
        """Within the same log and roles. As with `livesteer branch`, a checkpoint that doesn't fit changes nothing."""
        run_id, records = self.cluster.run_id, self.disk.records
        try:
            record = branch_record(WholeLog(run_id, records), Wish(skip, takes_over=True), run_id)
            progress = resume and codec.decoder(Progress).decode(resume.steering)
            WholeLog(run_id, [*records, record]).replay(progress)
        except (BadRequest, UsageError) as error:
            return str(error)
        records.append(record)
        for wake in self.disk.watchers.values():
            wake(len(records), None)
        return ""

    def replay(
        self,
        last_step: int,
        resume: Checkpoint | None = None,
        skip: tuple[int, ...] = (),
        revise: Iterable[int] = (),
        ranks: int = 0,
    ) -> Job:
        """Run a replay of the log as it is now, to its end. It is not among `jobs`."""
        self.say(f"replay, from step {resume.step if resume else None}")
        with patch.object(WholeLog, "read", lambda _: WholeLog(self.cluster.run_id, list(self.disk.records))):
            nodes = self.cluster.nodes[:1] * ranks or self.cluster.nodes[:2]
            job = Job(self, nodes, resume, skip, replays=True, revise=revise)
            job.last_step = last_step
            self.until(lambda: job.ended, "the replay has not ended", 20 + 2 * last_step * self.shape.step_s)
        return job

    def boot(self) -> None:
        """Start everything, and wait until every gateway can reach every rank."""
        for name in self.names:
            self.start(name)
        self.launch()
        self.until(self.is_whole, "the gateways have not heard from all ranks")

    def is_whole(self) -> bool:
        gateways = [self.roles.get(f"gateway{number}") for number in range(self.shape.gateways)]
        run_states = [gateway and gateway.run_state for gateway in gateways]
        return all(it and it.mark and it.heard == it.everyone and it.attempt == self.job.attempt for it in run_states)

    def owner(self, gateways: tuple[int, ...] = ()) -> User:
        """The only user who may lower the budget."""
        return self.user("owner", gateways, tokens.issue(self.folder, "owner", can_steer=True)).ready()

    def user(self, name: str, gateways: tuple[int, ...] = (), token: str = "") -> User:
        """A new client, which knows the given gateways or else all."""
        self.users.append(User(self, name, gateways or tuple(range(self.shape.gateways)), token or self.token))
        return self.users[-1]

    def kill(self, name: str, quietly: bool = False) -> None:
        self.say(f"kill {name}{' quietly' if quietly else ''}")
        self.processes[name].kill(quietly)
        self.roles.pop(name, None)

    def freeze(self, name: str) -> Callable[[], None]:
        """Returns the function that undoes it, as `cut` does."""
        process = self.processes[name]
        process.frozen = True
        return self._undoable(f"freeze {name}", process.thaw)

    def cut(self, host: str, other: str = "*", one_way: bool = False) -> Callable[[], None]:
        cuts = [(host, other)] if one_way else [(host, other), (other, host)]
        self.network.cuts += cuts
        return self._undoable(f"cut {host} {'->' if one_way else '<->'} {other}", lambda: self.network.mend(*cuts))

    def roll_back(self, position: int) -> None:
        """Put an older copy of the log in place. Its gateway must be down."""
        self.say(f"roll the log back from record {len(self.disk.records)} to {position}")
        self.rolled_back |= position < len(self.disk.records)
        del self.disk.records[position:]
        self.disk.snapshot = None

    def damage(self, position: int, cut: bool) -> Callable[[], None]:
        """Change a bit of a stored record, or cut it short. Returns the function that puts the sound one back."""
        records, sound = self.disk.records, self.disk.records[position - 1]
        at = self.random.randrange(len(sound))
        records[position - 1] = sound[:at] + (b"" if cut else bytes([sound[at] ^ 1]) + sound[at + 1 :])
        return self._undoable(f"damage record {position}", lambda: records.__setitem__(position - 1, sound))

    def _undoable(self, what: str, undo: Callable[[], None]) -> Callable[[], None]:
        self.say(what)
        return lambda: (self.say(f"undo: {what}"), undo())[1]

    async def _start_role(self, name: str, process: Process, cluster: Cluster) -> None:
        number = int(name.lstrip("abcdefghijklmnopqrstuvwxyz"))
        if name.startswith("agent"):
            role = Agent(cluster, process.host, self.folder)
        elif name.startswith("station"):
            role = Station(cluster, number)
        else:
            role = Gateway(cluster, number, await self._open_log(process, number), self.folder)
        await role.start()
        if name.startswith("gateway"):
            await Front(role, self.folder, cluster.gateways[number].public).start()
        self.roles[name] = role

    async def _open_log(self, process: Process, number: int) -> CommandLog:
        shared = self.shape.gateways > 1

        def delay() -> float:
            if shared and (self.network.is_cut(process.host, "log") or self.random.random() < self.log_loss):
                raise Unavailable("the log did not answer")
            return self.shape.log_s * self.random.expovariate(1)

        while True:
            store = MemoryStore(self.disk, delay)
            store.shared = shared
            try:
                return await CommandLog.open(store, self.cluster.run_id, number)
            except Damaged as error:
                self.mark("log refused")
                return CommandLog.refused(self.cluster.run_id, str(error))
            except Unavailable:
                await asyncio.sleep(0.1)
