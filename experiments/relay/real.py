"""One case on real processes: 4 nodes, a station and a gateway on SQLite. The ranks sleep in place of computing."""

from __future__ import annotations

import asyncio
import multiprocessing
import socket
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import numpy as np
import uvloop

import livesteer
from experiments.relay.load import CLIENTS, NETWORKS, STEP_S, Case, Figures, drive
from livesteer import aio
from livesteer.agent import Agent
from livesteer.front import tokens
from livesteer.front.server import Front
from livesteer.gateway import Gateway
from livesteer.log import open_log
from livesteer.model.cluster import FILE_NAME, Cluster, GatewayPlace
from livesteer.station import Station

NODES = 4
_fork = multiprocessing.get_context("fork")


class Pipes:
    """A communicator in which every rank writes to all others, and each collective is then delayed."""

    def __init__(self, rank: int, pipes: dict[tuple[int, int], Any], delay_s: float) -> None:
        self.rank, self.size, self.broadcasts = rank, NODES, 0
        self._peers, self._delay_s = {peer: pipe for (own, peer), pipe in pipes.items() if own == rank}, delay_s

    def minimum(self, values: np.ndarray) -> None:
        for pipe in self._peers.values():
            pipe.send_bytes(values)
        for pipe in self._peers.values():
            np.minimum(values, np.frombuffer(pipe.recv_bytes()), out=values)
        time.sleep(self._delay_s)

    def broadcast(self, data: bytes | None, root: int) -> bytes:
        self.broadcasts += 1
        for pipe in self._peers.values() if self.rank == root else ():
            pipe.send_bytes(data)
        data = data if self.rank == root else self._peers[root].recv_bytes()
        time.sleep(self._delay_s)
        return data


def _rank(comm: Pipes, folder: Path, progress: Any) -> None:
    steering = livesteer.attach(comm, folder=folder, node=f"node{comm.rank}")
    steering.parameters("knobs", gain=livesteer.Param(1.0))
    for step in range(1 << 30):
        time.sleep(STEP_S)
        steering.agree(1.0)
        steering.apply(step)
        steering.publish(step, 0.0)
        if not comm.rank:
            progress[:] = time.monotonic(), step, time.process_time(), comm.broadcasts


async def _role(name: str, cluster: Cluster, folder: Path) -> None:
    if name == "gateway":
        role = Gateway(cluster, 0, await open_log(cluster, folder, 0), folder)
    else:
        role = Station(cluster, 0) if name == "station" else Agent(cluster, name.replace("agent", "node"), folder)
    await role.start()
    if name == "gateway":
        await Front(role, folder, cluster.gateways[0].public).start()
    await asyncio.Event().wait()


def _addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        held = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{it.getsockname()[1]}" for it in held]


async def _load(case: Case, url: str, token: str, processes: dict[str, Any], progress: Any) -> Figures:
    runs = [await aio.connect(url, token, timeout=60) for _ in range(CLIENTS)]
    if case.dead:
        processes[case.dead].kill()
    await asyncio.sleep(1)
    before = progress[:]
    load = asyncio.create_task(drive(runs, case, Random(0)))
    await asyncio.sleep(case.seconds)
    seconds, steps, cpu_s, relays = np.subtract(progress[:], before).tolist()
    acked, latencies = await load
    for run in runs:
        run.session.close()
    return Figures(1e3 * seconds / steps, 1e3 * cpu_s / steps, relays / steps, acked / case.seconds, latencies)


def measure(case: Case) -> Figures:
    with tempfile.TemporaryDirectory() as home, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        folder, (public, tree, station) = Path(home), _addresses(3)
        nodes = [f"node{number}" for number in range(NODES)]
        token = tokens.issue(folder, "user", can_steer=True)
        cluster = Cluster("relay", token, [GatewayPlace(public, tree)], [station], nodes, shm_dir=memory)
        (folder / FILE_NAME).write_bytes(msgspec.json.encode(cluster))
        pipes, progress = {}, _fork.Array("d", 4)
        for first, second in zip(*np.triu_indices(NODES, 1), strict=True):
            pipes[first, second], pipes[second, first] = _fork.Pipe()
        processes = {
            name: _fork.Process(target=lambda name=name: uvloop.run(_role(name, cluster, folder)))
            for name in ("gateway", "station", *(node.replace("node", "agent") for node in nodes))
        }
        for rank in range(NODES):
            comm = Pipes(rank, pipes, NETWORKS[case.network])
            processes[f"rank{rank}"] = _fork.Process(target=_rank, args=(comm, folder, progress))
        for process in processes.values():
            process.start()
        try:
            return uvloop.run(_load(case, f"http://{public}", token, processes, progress))
        finally:
            for process in processes.values():
                process.kill()
                process.join()
