"""Looking after a run on a cluster: spares take the places of lost hosts, and the simulation is started again.

1. A host is lost when its kernel, which had answered, has been silent for LOST_S. A refused connection is an answer.
2. Steering never ends a simulation that works. So a node is kept for as long as the run is seen to take steps.
3. A host that answers, but whose roles don't, is lost too. A node is judged so only while no simulation is running.
"""

from __future__ import annotations

import asyncio
import os
import signal
import subprocess
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from livesteer.launch import family, topology
from livesteer.launch.claims import Claims
from livesteer.launch.folder import LaunchError
from livesteer.launch.restarts import Restarts, StatusWatch, is_a_death
from livesteer.launch.sentinel import Sentinel
from livesteer.launch.supervisor import describe_exit
from livesteer.launch.system import WARNING_SIGNALS
from livesteer.model.cluster import Cluster, load_cluster, split_address
from livesteer.model.errors import SteeringError

LOST_S_DEFAULT = 5.0
PROBE_S = 0.5  # between rounds, and the wait for each answer
END_S = 1.0  # for a launcher to end its ranks, before it is killed
_POLL_S = 0.05


def ports_to_probe(cluster: Cluster) -> dict[str, tuple[str, int, bool]]:
    """For each host: its address, a port, and whether a role should be listening there."""
    layout, hosts = cluster.layout, topology.hosts_by_kind(cluster)
    found = {it: (layout.addresses.get(it, it), layout.port, False) for it in (*cluster.nodes, *layout.spares)}
    for kind in ("station", "gateway"):
        for index, host in enumerate(hosts[kind]):
            found[host] = (*split_address(topology.address_of(cluster, kind, index)), True)
    return found


async def probe(address: str, port: int, has_role: bool) -> str:
    """Gives up, empty or silent."""
    try:
        async with asyncio.timeout(PROBE_S):
            transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, address, port)
    except ConnectionRefusedError:
        return "empty" if has_role else "up"
    except OSError:
        return "silent"
    transport.abort()
    return "up"


class Tender:
    def __init__(self, folder: Path, watch: StatusWatch, lost_s: float, say: Callable[[str], None]) -> None:
        self._folder = folder
        self._cluster = load_cluster(folder)
        self._watch = watch
        self._lost_s = lost_s
        self._say = say
        self._said: set[str] = set()
        self._now = asyncio.get_running_loop().time
        self._ending = False
        self._solver: subprocess.Popen[bytes] | None = None
        self._states: dict[str, str] = {}  # of the hosts that have ever been up
        self._down_s: dict[str, float] = {}

    async def serve(self, command: Sequence[str], restarts: Restarts) -> int:
        """The command's last status. With no command, it replaces hosts until a signal."""
        sentinel = Sentinel()
        for number in (signal.SIGINT, signal.SIGTERM, *WARNING_SIGNALS):
            asyncio.get_running_loop().add_signal_handler(number, self._signalled, number, sentinel)
        try:
            await self._look()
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
            if code is not None and (self._ending or not is_a_death(code)):
                break
            cause = "a rank has died" if code is None else f"the simulation {describe_exit(code)}"
            await _end(solver)
            self._solver, code = None, solver.returncode
            restarts.take(await mending or cause)
            await self._mend_between_attempts()
        return code

    async def _mend_until_a_node_is_lost(self) -> str:
        while self._solver:
            if lost := await self._mend(is_idle=False):
                return f"{lost[0]} is lost"
        return ""

    async def _mend_between_attempts(self) -> None:
        while not self._ending:
            lacking = [it for it in await self._mend(is_idle=True) if it in self._cluster.nodes]
            if lacking and not self._spare():
                raise LaunchError(f"{lacking[0]} is lost, and no spare is left; resume the run on other hosts")
            if self._down_s.keys().isdisjoint(self._cluster.nodes):
                return

    async def _mend(self, is_idle: bool) -> list[str]:
        """One round. Returns the nodes that were found to be lost, whether they could be replaced or not."""
        await asyncio.gather(self._look(), asyncio.sleep(PROBE_S))
        cluster, status = self._cluster, self._watch.status
        lost = [host for host, down_s in self._down_s.items() if down_s >= self._lost_s and not self._ending]
        if not is_idle:
            works = status is not None and status.state in ("running", "paused", "ended")
            lost = [it for it in lost if it not in cluster.nodes or (self._states[it] == "silent" and not works)]
        for host in sorted(lost, key=lambda it: it not in cluster.layout.hosts["gateway"]):  # Gateways log the rest.
            await self._replace(host)
        return [host for host in lost if host in cluster.nodes]

    async def _look(self) -> None:
        """Time is counted in rounds, so that a pause of this process makes no host seem lost."""
        with suppress(SteeringError):
            self._cluster = load_cluster(self._folder)  # A person may have replaced a host.
        ports, status = ports_to_probe(self._cluster), self._watch.status
        states = dict(zip(ports, await asyncio.gather(*(probe(*it) for it in ports.values())), strict=True))
        for node in status.nodes if status and "ok" in status.stations.values() else ():
            if node.state in ("lost", "silent") and states.get(node.name) == "up":
                states[node.name] = "empty"
        self._states = {host: state for host, state in states.items() if state == "up" or host in self._states}
        down = [it for it, state in self._states.items() if state != "up" and it not in self._cluster.layout.spares]
        self._down_s = {host: self._down_s.get(host, 0.0) + PROBE_S for host in down}

    def _spare(self) -> str | None:
        return next((it for it in self._cluster.layout.spares if self._states.get(it) == "up"), None)

    async def _replace(self, host: str) -> None:
        if not (spare := self._spare()):
            return self._say_once(f"{host} is lost, and no spare is left.")
        try:
            with Claims() as claims:
                claims.folder(self._folder)
                await topology.replace_host(self._folder, host, spare, with_node=True)
            self._cluster = load_cluster(self._folder)
        except (SteeringError, OSError) as error:
            return self._say_once(f"{host} is lost, and can't be replaced yet: {error}")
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
