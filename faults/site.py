"""Machines that are network namespaces on one bridge, and share a file system. They can be cut off, or lost for good.

Use it in a process that has network and process namespaces of its own, as `APART` gives, so that nothing outlives it.
"""

from __future__ import annotations

import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from livesteer.launch import family
from livesteer.launch.mpi import find_mpiexec

APART = [
    "unshare",
    "--net",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
    *["--map-root-user"] * bool(os.geteuid()),
]
LIVESTEER = [sys.executable, "-m", "livesteer"]
NETWORK = "192.0.2"  # a range that is reserved for examples, and here leads nowhere else
END_S = 60.0

# What it starts is no child of its own, as with a real remote shell. So ranks on a host that is cut off live on.
_REMOTE_SHELL = """#!/bin/sh
host=$1
shift
LIVESTEER_NODE=$host setsid --fork nsenter --net="{top}/networks/$host" sh -c "exec $*" | cat
"""


def _skip_some_pids() -> None:
    """MPICH names a job's shared memory by the second and its launcher's pid. Sites share /dev/shm, but not pids."""
    for _ in range(secrets.randbelow(2000)):
        (thread := threading.Thread()).start()
        thread.join()


class Site:
    """This process is on the login node."""

    def __init__(self, top: Path) -> None:
        _skip_some_pids()
        self.top = top
        self.folder = top / "run"
        self.addresses: dict[str, str] = {}
        self._holders: dict[str, subprocess.Popen[bytes]] = {}
        for name in ("networks", "output", "disks"):
            (top / name).mkdir()
        (top / "rsh").write_text(_REMOTE_SHELL.format(top=top))
        (top / "rsh").chmod(0o700)
        self.env = os.environ | {"LIVESTEER_DIR": str(self.folder), "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}
        self.env |= {
            "HYDRA_LAUNCHER": "rsh",
            "HYDRA_LAUNCHER_EXEC": str(top / "rsh"),
            "FI_PROVIDER": "tcp",
            "UCX_TLS": "tcp,self",
        }
        self.mpiexec = [str(find_mpiexec()), "-localhost", f"{NETWORK}.1"]
        self._ip("", "link set lo up", "link add hub type bridge", f"addr add {NETWORK}.1/24 dev hub")
        self._ip("", "link set hub address 02:00:00:00:00:01 up")  # or it would change as hosts are added

    def new_hosts(self, stem: str, count: int) -> list[str]:
        """No name or address is used twice."""
        return [self.add_host(f"{stem}{len(self.addresses)}") for _ in range(count)]

    def hosts(self, kind: str) -> list[str]:
        return (self.folder / "hosts" / kind).read_text().split()

    def livesteer(self, *words: object) -> str:
        argv = [*LIVESTEER, *map(str, words)]
        return subprocess.run(argv, env=self.env, cwd=self.top, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, host: str, name: str, argv: Sequence[object]) -> subprocess.Popen[bytes]:
        env = self.env | ({"LIVESTEER_NODE": host} if host else {})
        with self.output(host, name).open("ab") as output:
            words = [*self._enter(host), *map(str, argv)]
            return subprocess.Popen(
                words, env=env, cwd=self.top, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )

    def output(self, host: str, name: str) -> Path:
        return self.top / "output" / f"{host or 'login'}-{name}.log"

    def disk(self, host: str) -> Path:
        return self.top / "disks" / host

    def cut(self, host: str) -> None:
        """Its packets vanish, both ways."""
        self._ip("", f"link set {host} nomaster")

    def mend(self, host: str) -> None:
        self._ip("", f"link set {host} master hub")

    def lose(self, host: str) -> None:
        """Nobody hears of it, since the link goes first."""
        self.cut(host)
        while found := self.processes(host):
            family.send(found, signal.SIGSTOP)
            family.send(found, signal.SIGKILL)

    def processes(self, host: str) -> list[psutil.Process]:
        holder, found = self._holders[host].pid, []
        network = os.readlink(f"/proc/{holder}/ns/net")
        for process in psutil.Process().children(recursive=True):
            with suppress(OSError):
                if process.pid != holder and os.readlink(f"/proc/{process.pid}/ns/net") == network:
                    found.append(process)
        return found

    def add_host(self, host: str) -> str:
        address = self.addresses[host] = f"{NETWORK}.{len(self.addresses) + 2}"
        holder = self._holders[host] = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        (self.top / "networks" / host).symlink_to(f"/proc/{holder.pid}/ns/net")
        (self.top / "addresses").write_text("".join(f"{name} {it}\n" for name, it in self.addresses.items()))
        self._ip("", f"link add {host} type veth peer name eth0 netns {holder.pid}", f"link set {host} master hub up")
        self._ip(host, "link set lo up", f"addr add {address}/24 dev eth0", "link set eth0 up")
        return host

    def _enter(self, host: str) -> list[str]:
        return ["nsenter", f"--net={self.top / 'networks' / host}"] if host else []

    def _ip(self, host: str, *commands: str) -> None:
        argv = [*self._enter(host), "ip", "-batch", "-"]
        subprocess.run(argv, input="\n".join(commands), env=self.env, text=True, check=True)
