"""One machine of a stage. It starts the roles that the run's folder gives its host, as docs/operating.md says to."""

from __future__ import annotations

import hashlib
import os
import select
import shutil
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec
import psutil

from bench.setting import flags
from bench.stage.reports import Report, join
from livesteer.model.cluster import Cluster, split_address

REPORT_EVERY_S, FAMILY_EVERY_S = 1.0, 10.0
END_S, LINGER_S = 30.0, 3.0


@dataclass(frozen=True)
class Stage:
    """Alike on all machines. The last host is the client."""

    cluster: Cluster
    hosts: list[str]
    ranks: int
    placement: str
    port: int  # the client's; Saltmarsh's coordinator and each machine's ranks have those after it
    solver: dict[str, Any]

    def __post_init__(self) -> None:
        placed = {host for hosts in self.role_hosts().values() for host in hosts}
        if absent := sorted(placed - set(self.hosts)):
            raise ValueError(f"the run's folder has a role on {absent[0]}, which is not among --hosts")
        if self.hosts[-1] in self.cluster.nodes:
            raise ValueError(f"the last of --hosts sends the load, so {self.hosts[-1]} can't be a compute node too")
        if self.ranks < len(self.cluster.nodes):
            raise ValueError(f"{self.ranks} ranks are too few for {len(self.cluster.nodes)} nodes")

    @property
    def token(self) -> bytes:
        return hashlib.sha256(f"stage {self.cluster.secret}".encode()).digest()

    @property
    def client(self) -> tuple[str, int]:
        return self.hosts[-1], self.port

    def role_hosts(self) -> dict[str, list[str]]:
        cluster = self.cluster
        return {
            "agent": cluster.nodes,
            "gateway": [split_address(place.public)[0] for place in cluster.gateways],
            "log": [urlsplit(peer).hostname or "" for peer in cluster.log.peers],
            "station": [split_address(address)[0] for address in cluster.stations],
        }


class Machine:
    def __init__(self, stage: Stage, index: int, run: Path, data: Path, out: Path) -> None:
        """`run` is this machine's own copy of the run's folder."""
        self.stage, self.index, self.host = stage, index, stage.hosts[index]
        self._run, self._data, self._out = run, data, out
        self._started: dict[str, subprocess.Popen[bytes]] = {}
        self._families: dict[str, list[psutil.Process]] = {}
        self._families_at = 0.0
        self._step_log, self._steps_sent = data / "steps", 0

    def serve(self) -> None:
        """Until the client closes its link."""
        with ExitStack() as stack:
            link = stack.enter_context(join(self.stage.client, self.stage.token, self.index))
            stack.callback(self._end)
            self._start()
            self._report_until_closed(link)

    def _start(self) -> None:
        # Compiled here, the kernels are in the cache, and no role carries the compiler's memory.
        subprocess.run([sys.executable, "-c", "from livesteer import views; views.warm()"], check=True)
        if self.host in self.stage.cluster.nodes:
            self._start_ranks()
        for role, hosts in self.stage.role_hosts().items():
            if self.host in hosts:
                words = ["--node", self.host] if role == "agent" else ["--index", str(hosts.index(self.host))]
                words += ["--data", str(self._data)] * (role in ("gateway", "log"))
                self._spawn(role, "livesteer", role, "--dir", str(self._run), "--supervise", *words)

    def _start_ranks(self) -> None:
        stage, cores = self.stage, sorted(os.sched_getaffinity(0))
        nodes = stage.cluster.nodes
        first, end = (stage.ranks * (nodes.index(self.host) + more) // len(nodes) for more in (0, 1))
        pin = cores[: len(cores) - (stage.placement == "spare")][: end - first]
        if not pin:
            raise ValueError(f"{self.host} has one core, so none to spare; use --placement shared")
        os.sched_setaffinity(0, cores[len(pin) :] if stage.placement == "spare" else pin)  # which the agent inherits
        place = {"ranks": stage.ranks, "first_rank": first, "local_ranks": end - first, "pin": tuple(pin)}
        links = {"coordinator": f"{nodes[0]}:{stage.port + 1}", "listen": self.host, "base_port": stage.port + 2}
        run = {"steps": 0, "turn": 0, "witness": True, "step_log": self._step_log}
        self._spawn("ranks", "saltmarsh", *flags(stage.solver | place | links | run))

    def _spawn(self, role: str, *words: str) -> None:
        own = {"LIVESTEER_DIR": str(self._run), "LIVESTEER_NODE": self.host, "SALTMARSH_TOKEN": self.stage.token.hex()}
        with (self._out / f"{role}.log").open("w") as log:
            command = [sys.executable, "-m", *words]
            self._started[role] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | own)

    def _report_until_closed(self, link: socket.socket) -> None:
        with suppress(ConnectionError, TimeoutError):
            while not select.select([link], [], [], REPORT_EVERY_S)[0]:
                link.sendall(msgspec.json.encode(self._report()) + b"\n")

    def _report(self) -> Report:
        if time.monotonic() > self._families_at + FAMILY_EVERY_S or not all(self._families.values()):
            self._find_families()
        times = psutil.cpu_times()
        busy_s = times.user + times.nice + times.system + times.irq + times.softirq
        report = Report(time.time(), {"machine": busy_s}, {})
        for role, process in self._started.items():
            report.cpu_s[role] = report.memory_mb[role] = 0.0
            for member in self._families[role]:
                with suppress(psutil.NoSuchProcess):
                    memory = member.memory_info()
                    report.cpu_s[role] += sum(member.cpu_times()[:2])
                    report.memory_mb[role] = max(report.memory_mb[role], (memory.rss - memory.shared) / 1e6)
            if process.poll() is not None:
                report.ended.append(role)
        with suppress(FileNotFoundError), self._step_log.open() as log:
            log.seek(self._steps_sent)
            text = log.read()
            report.steps = text[: text.rfind("\n") + 1]
            self._steps_sent += len(report.steps)
        return report

    def _find_families(self) -> None:
        """Each command is a parent that only watches. Listing its children reads all of /proc, so it is done seldom."""
        self._families_at = time.monotonic()
        for role, process in self._started.items():
            self._families[role] = []
            with suppress(psutil.NoSuchProcess):
                self._families[role] = psutil.Process(process.pid).children(recursive=True)

    def _end(self) -> None:
        for role, process in self._started.items():
            if role == "gateway":
                time.sleep(LINGER_S)  # rank 0 closes the run through it
            process.terminate()
            try:
                process.wait(END_S)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        shutil.rmtree(self.stage.cluster.node_dir(self.host), ignore_errors=True)
