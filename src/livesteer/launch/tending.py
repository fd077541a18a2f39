"""Looking after a run on a cluster: spares take the places of lost hosts, and the simulation is started again."""

from __future__ import annotations

import asyncio
import os
import signal
import subprocess
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING

import psutil

from livesteer.launch import family, topology
from livesteer.launch.claims import Claims
from livesteer.launch.folder import LaunchError
from livesteer.launch.losses import ROUND_S, Losses, Prober, to_probe
from livesteer.launch.restarts import Restarts, StatusWatch, is_a_death
from livesteer.launch.sentinel import Sentinel
from livesteer.launch.supervisor import describe_exit
from livesteer.launch.system import WARNING_SIGNALS
from livesteer.model.cluster import load_cluster
from livesteer.model.errors import SteeringError

if TYPE_CHECKING:
    from livesteer.wire.api import Status

END_S = 1.0  # for a launcher to end its ranks, before it is killed
_NEWS_S = 2.0  # for the status to name a node that has just fallen silent
_POLL_S = 0.05


class Tender:
    def __init__(self, folder: Path, watch: StatusWatch, lost_s: float, say: Callable[[str], None]) -> None:
        self._folder = folder
        self._cluster = load_cluster(folder)
        self._watch = watch
        self._losses = Losses(lost_s)
        self._prober = Prober()
        self._say = say
        self._said: set[str] = set()
        self._ending = False
        self._solver: subprocess.Popen[bytes] | None = None

    async def serve(self, command: Sequence[str], restarts: Restarts) -> int:
        """The command's last status. With no command, it replaces hosts until a signal."""
        sentinel = Sentinel()
        for number in (signal.SIGINT, signal.SIGTERM, *WARNING_SIGNALS):
            asyncio.get_running_loop().add_signal_handler(number, self._signalled, number, sentinel)
        try:
            await self._look(None)
            while not command and not self._ending:
                await self._mend(is_idle=False)
            return await self._keep_running(command, restarts)
        finally:
            sentinel.close()

    def _signalled(self, number: int, sentinel: Sentinel) -> None:
        """Ctrl-C, and a scheduler's signal to the whole job, have reached the command already."""
        self._ending |= number not in WARNING_SIGNALS
        if self._solver and number != signal.SIGINT and not sentinel.has_had(number):
            self._solver.send_signal(number)

    async def _keep_running(self, command: Sequence[str], restarts: Restarts) -> int:
        code = 0
        while not self._ending:
            self._watch.expect_attempt()
            environment = os.environ | restarts.env | {"LIVESTEER_DIR": str(self._folder)}
            solver = self._solver = subprocess.Popen(command, env=environment)
            mending = asyncio.create_task(self._mend_until_a_node_is_lost())
            while solver.poll() is None and (self._ending or not (mending.done() or self._watch.survivors_hang)):
                await asyncio.sleep(_POLL_S)
            code = solver.returncode
            if code == signal.SIGTERM and Path(command[0]).name.startswith(("mpiexec", "mpirun")):
                code = -code  # MPICH's gives the bare number of the signal that ended a rank.
            # srun sends SIGTERM to a dead rank's survivors, and gives the highest status. A job's end signals us too.
            if is_sruns := code == 128 + signal.SIGTERM and bool(os.environ.get("SLURM_JOB_ID")) and not self._ending:
                await asyncio.sleep(_NEWS_S)
            if code is not None and (self._ending or not (is_sruns or is_a_death(code))):
                break
            cause = "a rank has died" if code is None else f"the simulation {describe_exit(code)}"
            await _end(solver)
            self._solver, code = None, solver.returncode
            loss = await mending
            restarts.take(loss or cause)
            await self._mend_between_attempts(0.0 if loss else _NEWS_S)
        return code

    async def _mend_until_a_node_is_lost(self) -> str:
        while self._solver:
            if lost := await self._mend(is_idle=False):
                return f"{lost[0]} is lost"
        return ""

    async def _mend_between_attempts(self, least_s: float) -> None:
        """Until every node is sound, so that no restart is spent on one that is about to be found lost."""
        for rounds in count(1):
            lacking = await self._mend(is_idle=True)
            if lacking and lacking[-1] in self._cluster.nodes and not self._losses.spare(self._cluster):
                raise LaunchError(f"{lacking[-1]} is lost, and no spare is left; resume the run on other hosts")
            is_sound = rounds * ROUND_S >= least_s and not any(map(self._losses.is_in_doubt, self._cluster.nodes))
            if is_sound or self._ending:
                return

    async def _mend(self, is_idle: bool) -> list[str]:
        """One round. Returns the nodes that were found to be lost, whether they could be replaced or not."""
        await asyncio.gather(self._look(self._watch.status), asyncio.sleep(ROUND_S))
        cluster = self._cluster
        lost = [] if self._ending else self._losses.lost(cluster, self._watch.status, is_idle)
        now = asyncio.get_running_loop().time
        for host in list(lost):
            began = now()
            if host in lost:
                await self._replace(host)
            if now() > began + ROUND_S:  # It waited for a quorum, so other hosts may have returned.
                await self._look(self._watch.status)
                lost = [it for it in lost if self._losses.is_in_doubt(it) or not topology.slots_on(self._cluster, it)]
        return [host for host in lost if host in cluster.nodes]

    async def _look(self, status: Status | None) -> None:
        with suppress(SteeringError):
            self._cluster = load_cluster(self._folder)  # A person may have replaced a host.
        ports = to_probe(self._cluster, status)
        answers = await asyncio.gather(*(self._prober.ask(*it) for it in ports.values()))
        self._losses.take_round(self._cluster, status, dict(zip(ports, answers, strict=True)))

    async def _replace(self, host: str) -> None:
        if not (spare := self._losses.spare(self._cluster)):
            return self._say_once(f"{host} is lost, and no spare is left.")
        try:
            with Claims() as claims:
                claims.folder(self._folder)
                await topology.replace_host(self._folder, host, spare, with_node=True)
            self._cluster = load_cluster(self._folder)
        except (SteeringError, OSError) as error:
            return self._say_once(f"{host} is lost, and can't be replaced yet: {error}")
        self._losses.expect_roles(spare)
        self._say(f"{host} is lost, and {spare} has taken its place.")

    def _say_once(self, text: str) -> None:
        if text not in self._said:
            self._said.add(text)
            self._say(text)


async def _end(solver: subprocess.Popen[bytes]) -> None:
    """srun answers SIGTERM by killing its ranks. An mpiexec's helpers kill theirs when they lose it."""
    if solver.poll() is not None:
        return
    launcher = psutil.Process(solver.pid)
    processes = [launcher, *launcher.children(recursive=True)]
    solver.terminate()
    for _ in range(round(END_S / _POLL_S)):
        if solver.poll() is None:
            await asyncio.sleep(_POLL_S)
    family.send(processes, signal.SIGKILL)
    solver.wait()
