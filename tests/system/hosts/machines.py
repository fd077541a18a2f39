"""A cluster whose hosts are network namespaces on a bridge, so that every link between them is TLS, and can be cut.

Use it in a process that has a network namespace of its own. Ranks and clients stay in that one.
"""

from __future__ import annotations

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil

from tests.support import wait_until
from tests.system.support import LIVESTEER, running

NODES = [f"node{number}" for number in range(6)]
ADDRESSES = {host: f"192.0.2.{number}" for number, host in enumerate(["login", *NODES], 10)}
STATION_HOSTS = ["node0", "node3"]


class Machines(ExitStack):
    def __init__(self, saltmarsh: list[str]) -> None:
        super().__init__()
        self._saltmarsh = saltmarsh
        self._inside: dict[str, list[str]] = {"": []}
        self.agents: dict[str, psutil.Process] = {}

    def start(self) -> None:
        self._top = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.folder, shm = self._top / "run", self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self._ip("", "link set lo up", "link add hub type bridge", "addr add 192.0.2.1/24 dev hub", "link set hub up")
        for host in ADDRESSES:
            self._add_host(host)
        init = ["--dir", self.folder, "--nodes", ",".join(NODES), "--cell-size", "3", "--shm-dir", shm, "--own-cores"]
        init += ["--gateway-hosts", ADDRESSES["login"], "--station-hosts", ",".join(map(ADDRESSES.get, STATION_HOSTS))]
        subprocess.run([*LIVESTEER, "init", *init], check=True)
        self._run("login", "gateway", [*LIVESTEER, "gateway", "--index", 0])
        for number, host in enumerate(STATION_HOSTS):
            self._run(host, f"station{number}", [*LIVESTEER, "station", "--index", number])
        for node in NODES:
            self.agents[node] = psutil.Process(self._run(node, node, [*LIVESTEER, "agent", "--node", node]).pid)
        ranks = ["--ranks", len(NODES), "--nodes", len(NODES), "--steps", 0]
        self._run("", "saltmarsh", [sys.executable, "-m", "saltmarsh", *ranks, *self._saltmarsh])

    @contextmanager
    def cut(self, host: str) -> Iterator[None]:
        """Its packets vanish, both ways."""
        self._ip("", f"link set {host} nomaster")
        yield
        self._ip("", f"link set {host} master hub")

    def forbid(self, host: str, other: str) -> None:
        """As a firewall that rejects connections would."""
        self._ip(host, f"route add prohibit {ADDRESSES[other]}")

    def _add_host(self, host: str) -> None:
        holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        pid = self.enter_context(holder).pid
        wait_until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        self._inside[host] = ["nsenter", "--net", "--target", str(pid)]
        self._ip("", f"link add {host} type veth peer name eth0 netns {pid}", f"link set {host} master hub up")
        self._ip(host, "link set lo up", f"addr add {ADDRESSES[host]}/24 dev eth0", "link set eth0 up")

    def _ip(self, host: str, *commands: str) -> None:
        subprocess.run([*self._inside[host], "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def _run(self, host: str, name: str, argv: list[object]) -> subprocess.Popen:
        env = os.environ | {"LIVESTEER_DIR": str(self.folder)}
        return self.enter_context(running([*self._inside[host], *argv], self._top / name, env=env))
