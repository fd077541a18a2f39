"""A local cluster behind proxies and under load: what a scenario acts on, and what it can ask about its health."""

from __future__ import annotations

import asyncio
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import patch

import msgspec

import livesteer
from bench.record import Logged
from bench.waits import Steps
from bench.workload import Grid
from faults.clients import PATIENT_S, Crowd
from faults.network import Network
from faults.record import Attempt, Read, Sent, Trial
from livesteer.launch import LocalCluster, Pins
from livesteer.launch.folder import write_cluster
from livesteer.log import export_run, read_script
from livesteer.log.etcd_client import connect as connect_etcd
from livesteer.log.script import WholeLog
from livesteer.wire.api import Record, Status
from saltmarsh import Options
from saltmarsh.options import flag

ROOT = Path(__file__).parent.parent
RECOVERY_S = 60.0
CHECKPOINT_STEPS = 100
_FRAMES = {"lent": [], "own": ["--frames", "copied"], "in-place": ["--frames", "shared", "--in-place"]}


class Stuck(Exception):
    """The trial can't go on: the cluster did not recover, or went where it must not."""


@dataclass(frozen=True)
class Setting:
    crowd: Crowd
    gateways: int = 3
    nodes: int = 4
    work: float = 10.0
    ranks_per_node: int = 1
    cores: Sequence[int] = ()  # dealt out to the ranks in turn
    stations: bool = True  # without any, agents dial the one gateway
    step_s: float = 0.0  # the least that a step takes
    shared_cores: bool = False  # the budget then turns much of the load away from so small a run
    budget: float = LocalCluster.budget
    lane: str = "chosen"  # by the run itself; or "boundary", or "both" in turn
    memory: str = "lent"  # or "own" or "in-place": what the solver computes in
    agree: bool = True  # whether Abacus has a reduction for the ballot to ride in
    one_call: bool = False  # whether it ends each step with `end_step`, which then has that reduction
    stride: int = 1  # Abacus has a boundary only at every so many steps
    names_last: bool = True  # If not, Abacus never passes `last`, and `close()` applies the last commands.

    @property
    def ranks(self) -> int:
        return self.nodes * self.ranks_per_node

    @property
    def below_gateways(self) -> str:
        return "station" if self.stations else "agent"

    @property
    def problem(self) -> dict[str, Any]:
        """Saltmarsh's options for the run and its replay. No fault lasts less than a few rebalances."""
        mesh = {"patches": 256, "patch_size": 16, "regrid_every": 2, "move_fraction": 0.05, "upheaval_every": 16}
        return mesh | {"seed": self.crowd.seed}

    def replay(self, log: str) -> Options:
        """No step is known for an unsaved command, so the replies that show one are checked otherwise."""
        unsaved = tuple(entry.index for entry in WholeLog.read(log).unsaved())
        return Options(ranks=self.ranks, witness=True, replay=log, skip_command=unsaved, **self.problem)


class Stage:
    MESH, CLIENTS = "water", "faults.clients"

    def __init__(self, folder: Path, setting: Setting, network: Network, cluster: LocalCluster) -> None:
        self.folder, self.setting, self.network, self.cluster = folder, setting, network, cluster
        self.random = Random(setting.crowd.seed)
        self.urls = [f"http://{place.public}" for place in cluster.cluster.gateways]  # with no proxy
        self.launch(setting.ranks)
        cluster.wait_ready()
        with self.connect(timeout=RECOVERY_S) as run:
            spec = run[self.MESH].spec
        self.trial = Trial(Grid(tuple(spec.domain), tuple(spec.cells)), setting.nodes, [Attempt(setting.ranks)])
        self.trial.stride = setting.stride
        self.trial.names_last = setting.names_last

    def saltmarsh_options(self) -> list[str]:
        setting = self.setting
        options = setting.problem | {"work": setting.work, "step_log": self.folder / "steps"}
        options["checkpoint_every"] = CHECKPOINT_STEPS
        options |= {"pace_ms": 1e3 * setting.step_s} if setting.step_s else {}
        named = (word for name, value in options.items() for word in (flag(name), str(value)))
        return ["--witness", *_FRAMES[setting.memory], *named]

    def launch(self, ranks: int, resume: bool = False) -> None:
        self.cluster.start_saltmarsh(self.saltmarsh_options(), ranks=ranks, resume=resume)

    def connect(self, gateway: int | None = None, timeout: float = 2.0) -> Any:
        urls = self.urls if gateway is None else self.urls[gateway]
        return livesteer.connect(urls, token=self.cluster.token, timeout=timeout)

    def status(self, gateway: int | None = None) -> Status:
        with self.connect(gateway) as run:
            return run.status()

    def note(self, what: str, seconds: float) -> None:
        self.trial.timings.setdefault(what, []).append(seconds)

    def expect(self, condition: Any, violation: str) -> None:
        if not condition:
            self.trial.violations.append(violation)

    def wait(self, obstacle: Callable[[], str | None]) -> float:
        """Returns how long it took for the obstacle to go."""
        began = time.monotonic()
        while reason := obstacle():
            if time.monotonic() > began + RECOVERY_S:
                raise Stuck(f"after {RECOVERY_S:.0f} s, {reason}")
            time.sleep(0.05)
        return time.monotonic() - began

    def ailment(self) -> str | None:
        """Why the cluster is not yet as good as new."""
        if self.setting.gateways > 1 and not self.leader():
            return "the log lacks a voter or a leader"
        for index in range(self.setting.gateways):
            try:
                status = self.status(index)
            except livesteer.SteeringError as error:
                return f"gateway{index} does not answer: {error}"
            if status.problems:
                return f"gateway{index} says: {status.problems}"
            if status.attempt != len(self.trial.attempts) or status.state != "running":
                return f"gateway{index} sees attempt {status.attempt} {status.state}"
            stations = set(status.stations.values()) if self.setting.stations else {"ok"}
            if status.ranks_reachable < status.ranks or stations != {"ok"}:
                return f"gateway{index} reaches {status.ranks_reachable} ranks, and stations {status.stations}"
        self.trial.well_at.append(time.time())
        return None

    def leader(self) -> str | None:
        """The log's leader, if every member is a voter that has caught up."""
        return self.network.run(self._leader())

    async def _leader(self) -> str | None:
        etcd, leader = connect_etcd(self.cluster.cluster), None
        with suppress(livesteer.SteeringError, TimeoutError):
            try:
                async with asyncio.timeout(2.0):
                    found = None
                    for index, url in enumerate(etcd.endpoints):
                        await etcd.call_one(url, "kv/range", b'{"key": "AA=="}')  # which a learner refuses
                        status = msgspec.json.decode(await etcd.call_one(url, "maintenance/status", b"{}"))
                        found = f"log{index}" if status["header"]["member_id"] == status.get("leader") else found
                    leader = found
            finally:
                await etcd.close()
        return leader

    def end_attempt(self, during_fault: bool = False) -> None:
        """Keep the log as this attempt left it, since a later fork changes what a replay gives."""
        path = self.folder / f"attempt{len(self.trial.attempts)}.sqlite"
        if path.exists():
            return
        data = self.cluster.data("gateway0") if self.setting.gateways == 1 else None
        asyncio.run(export_run(self.cluster.folder, path, data))
        attempt, steps = self.trial.attempts[-1], read_script(path).steps
        attempt.log = str(path)
        behind = len(self.trial.attempts) > 1 and 0 <= attempt.steps < max(steps, default=0)
        if during_fault or behind:
            attempt.left = len(steps) + 1

    def resume(self, ranks: int, skip: Sequence[int]) -> None:
        self.trial.skipped += skip
        self.trial.attempts.append(Attempt(ranks, list(self.trial.skipped)))
        if skip:  # Later commands may then end differently. Otherwise nothing may change.
            self.take_over(skip)
        self.launch(ranks, True)

    def take_over(self, skip: Sequence[int]) -> None:
        """As an operator does: end the roles, run `livesteer branch --take-over`, and start them in the new folder."""
        parent, folder = self.cluster, self.folder / f"run{len(self.trial.attempts)}"
        parent.close()
        write_cluster(parent.folder, parent.cluster)  # That file named the ranks' proxies, which would still answer.
        options = ["--dir", str(parent.folder), "--take-over", "--skip", " ".join(map(str, skip))]
        subprocess.run([sys.executable, "-m", "livesteer", "branch", folder, *options], check=True)
        self.cluster = replace(parent, folder=folder, resume=True).start()
        shutil.copytree(parent.checkpoints, self.cluster.checkpoints, dirs_exist_ok=True)

    def end_run(self) -> None:
        """While the load goes on."""
        if not (attempt := self.trial.attempts[-1]).checksum:
            began, attempt.stopped = time.monotonic(), time.time()
            summary = self.cluster.end_simulation()
            self.note("end of the run", time.monotonic() - began)
            attempt.steps, attempt.checksum = summary["steps"], summary["checksum"]
            if not self.setting.names_last:
                attempt.finished = float(Steps.read(self.folder / "steps").time.max())

    def expect_last_step(self) -> None:
        """Of a run that has ended with no fault, and whose solver has passed `last`."""
        with self.connect(timeout=RECOVERY_S) as run:
            shown = run[self.MESH].max("age", last_kept=True).step
        last = self.trial.attempts[-1].steps
        self.expect(shown == last, f"the run ended at step {last}, and shows step {shown}")

    def records(self) -> list[Record]:
        """The load may have filled the gateway, which then refuses the harness as it would anybody."""
        deadline = time.monotonic() + RECOVERY_S
        while True:
            try:
                with self.connect(timeout=RECOVERY_S) as run:
                    return run.history(after=0, limit=1 << 30)
            except livesteer.Overloaded as error:
                if time.monotonic() > deadline:
                    raise
                self.note("wait after the history was refused", error.retry_after)
                time.sleep(error.retry_after)

    def history(self) -> list[Logged]:
        return [self.logged(it, it.command.args) for it in self.records()]

    @staticmethod
    def logged(record: Record, args: dict[str, Any]) -> Logged:
        step, status = (record.outcome.step, record.outcome.status) if record.outcome else (None, None)
        return Logged(record.index, record.command.key.partition("#")[0], record.command.name, args, step, status)

    @contextmanager
    def loaded(self) -> Iterator[None]:
        crowd, workers = self.setting.crowd, {}
        with ExitStack() as stack:
            for part in range(crowd.processes):
                out = self.folder / f"clients{part}.msgpack"
                words = [self.cluster.connection, msgspec.json.encode(crowd).decode(), str(part), out, str(os.getpid())]
                argv = [sys.executable, "-m", self.CLIENTS, *words]
                worker = subprocess.Popen(argv, cwd=ROOT, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                workers[out] = stack.enter_context(worker)
                stack.callback(worker.kill)
            for worker in workers.values():
                worker.stdout.readline()
            yield
            for worker in workers.values():
                worker.stdin.close()
            for out, worker in workers.items():
                if worker.wait(3 * PATIENT_S):
                    raise RuntimeError("a client raised something other than a SteeringError; its error is above")
                reads, sent = msgspec.msgpack.decode(out.read_bytes(), type=tuple[list[Read], list[Sent]])
                self.trial.reads += reads
                self.trial.sent += sent
                out.unlink()


def stalls(step_log: Path) -> list[tuple[float, float]]:
    """The manual calls a run stalled after a second with no step, whatever holds it up.

    Steps that a resume repeats count each time, or the time from a checkpoint to a crash would pass for a stall.
    """
    stepped_at = [float(line.split()[1]) for line in step_log.read_text().splitlines()]
    return [(one + 1.0, other) for one, other in pairwise(stepped_at) if other > one + 1.0]


def perform(folder: Path, setting: Setting, scenario: Callable[[Stage], None], kind: type[Stage] = Stage) -> Trial:
    """Play a scenario under load. Every trial then recovers, and ends with commands in flight."""
    with ExitStack() as stack:
        stack.enter_context(patch.dict(os.environ, LIVESTEER_LANE="" if setting.lane == "chosen" else setting.lane))
        network = Network()
        stack.callback(network.close)
        cluster = LocalCluster(
            folder / "run",
            nodes=setting.nodes,
            ranks=setting.ranks,
            cell_size=setting.nodes // 2 if setting.stations else None,
            gateways=setting.gateways,
            saltmarsh=None,
            pins=Pins(setting.cores, agents="ranks" if len(setting.cores) > 1 else ()),
            budget=setting.budget,
            settings={"shared_cores": setting.shared_cores},
            route=network.route,
        )
        stage = kind(folder, setting, network, stack.enter_context(cluster))
        stack.callback(lambda: stage.cluster.close())  # A take-over starts another.
        with stage.loaded():
            stage.wait(stage.ailment)
            time.sleep(1.0)
            scenario(stage)
            if ends_well := not stage.trial.attempts[-1].checksum:
                stage.wait(stage.ailment)
                time.sleep(1.0)
            stage.end_run()
            time.sleep(0.5)
        if ends_well and setting.names_last:
            stage.expect_last_step()
        stage.trial.history = stage.history()
        stage.end_attempt()
    stage.trial.stalls = stalls(folder / "steps")
    (folder / "trial.msgpack").write_bytes(msgspec.msgpack.encode(stage.trial))
    return stage.trial
