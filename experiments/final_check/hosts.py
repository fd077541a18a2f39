"""A run on hosts that are network namespaces, and the faults that befall it."""

from __future__ import annotations

import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from random import Random

import psutil

from faults.site import LIVESTEER, NETWORK, Site
from livesteer.launch import family
from livesteer.model.cluster import load_cluster

ROOT = Path(__file__).parents[2]
RECOVERY_S = 40.0
ROLES = ("log", "gateway", "station", "agent")
Slots = list[tuple[str, str]]  # of a role and its host

FAULTS = [(kind, role, 1) for kind in ("kill", "freeze") for role in ROLES]
FAULTS += [("kill", "log", 2), ("kill", "gateway", 3), ("freeze", "station", 2), ("kill", "", 11), ("freeze", "", 11)]
FAULTS += [("isolate", role) for role in ROLES[1:]]
FAULTS += [("sever", *ends) for ends in (("agent", "station"), ("station", "gateway"), ("gateway", "clients"))]
FAULTS += [("sever_members", False), ("sever_members", True), ("swap_disk", "old"), ("swap_disk", "empty")]
FAULTS += [("replace", role) for role in ROLES[1:]] + [("kill_rank",), ("freeze_rank",)]


def stops_ranks(fault: tuple) -> bool:
    return "rank" in fault[0] or fault in (("isolate", "agent"), ("replace", "agent"), ("restore",))


class Hosts(Site):
    def __init__(self, top: Path, shm: str, style: str, budget: float, seed: int) -> None:
        super().__init__(top)
        self.style, self.random, self.attempt, self.ranks = style, Random(f"{seed} {style}"), 0, 0
        self.env |= {"PYTHONPATH": str(ROOT), "MPIR_CVAR_ENABLE_HEAVY_YIELD": "1"}
        self.roles: dict[tuple[str, str], subprocess.Popen[bytes]] = {}
        self.cuts = ExitStack()  # These last until a command has applied. Other faults are over when they return.
        self.options = ["--cell-size=2", "--own-cores", "--allow-pause", "--addresses=addresses", f"--shm-dir={shm}"]
        self.init(self.new_hosts("c", 3), self.new_hosts("g", 3), self.new_hosts("s", 2), f"--budget={budget}")
        self.start_all(top)

    def init(self, nodes: list[str], gateways: list[str], stations: list[str], *more: str) -> None:
        hosts = {"nodes": nodes, "gateway-hosts": gateways, "station-hosts": stations}
        self.livesteer("init", *[f"--{name}={','.join(it)}" for name, it in hosts.items()], *self.options, *more)

    def start_all(self, home: Path) -> None:
        self.start_roles([(role, host) for role in ROLES for host in self.hosts(role)])
        self.livesteer("ready")
        solver = f"{sys.executable} -m mpi4py -m experiments.final_check.solver {self.style} {home}"
        launcher = f"{' '.join(self.mpiexec)} -f {self.folder}/hosts/agent -n $RANKS"
        (script := self.top / "job").write_text(f"#!/bin/sh\nread RANKS < ranks\nexec {launcher} {solver}\n")
        script.chmod(0o700)
        self.expect_attempt()
        self.job = self.start("", "ranks", [*LIVESTEER, "tend", "--restarts=99", "--lost-after=600", "--", script])

    def expect_attempt(self) -> None:
        """Each has another number of ranks than the last."""
        self.attempt += 1
        self.ranks = self.random.choice([it for it in (3, 4, 5) if it != self.ranks])
        (self.top / "ranks").write_text(f"{self.ranks}\n")

    def start_roles(self, slots: Slots) -> None:
        for role, host in slots:
            disk = ["--data", self.disk(host)] if role in ("log", "gateway") else []
            self.roles[role, host] = self.start(host, role, [*LIVESTEER, role, *disk])

    def send(self, slots: Slots, number: int) -> None:
        family.send([it for slot in slots for it in _tree(self.roles[slot])], number)
        if number == signal.SIGKILL:
            for slot in slots:
                self.roles.pop(slot).wait()

    def some(self, role: str, count: int) -> Slots:
        return self.random.sample(sorted(it for it in self.roles if role in ("", it[0])), count)

    def on(self, host: str) -> Slots:
        return [it for it in self.roles if it[1] == host]

    def linger(self) -> None:
        time.sleep(self.random.choice((0.6, 2.0, 3.0)))

    def kill(self, role: str, count: int) -> None:
        self.send(slots := self.some(role, count), signal.SIGKILL)
        self.linger()
        self.start_roles(slots)

    def freeze(self, role: str, count: int) -> None:
        self.send(slots := self.some(role, count), signal.SIGSTOP)
        time.sleep(3.0)
        self.send(slots, signal.SIGCONT)

    def isolate(self, role: str) -> None:
        self.cut(host := self.random.choice(self.hosts(role)))
        self.linger()
        self.mend(host)

    def sever(self, role: str, other: str) -> None:
        """What one host sends to some others vanishes, while it still hears them."""
        host = self.random.choice(self.hosts(role))
        far = [f"{NETWORK}.1"] if other == "clients" else [self.addresses[it] for _, it in self.some(other, 2)]
        self._ip(host, *[f"neigh replace {it} lladdr 02:00:00:00:00:99 dev eth0 nud permanent" for it in far])
        time.sleep(3.0)
        self._ip(host, *[f"neigh del {it} dev eth0" for it in far])

    def sever_members(self, kills: bool) -> None:
        """Two log members can't reach each other. If it `kills`, all three must then reopen the log."""
        (_, one), (_, other) = self.some("log", 2)
        ports = {it.rpartition(":")[2] for it in load_cluster(self.folder).log.peers}
        rules = [f"to {self.addresses[other]} ipproto tcp {end}port {it} blackhole" for it in ports for end in "sd"]
        self._ip(one, *[f"rule add {it}" for it in rules])
        if kills:
            self.kill("log", 3)
        time.sleep(4.0)
        self.cuts.callback(self._ip, one, *[f"rule del {it}" for it in rules])

    def swap_disk(self, kind: str) -> None:
        """A gateway and its log member crash, and return with an old or an empty disk."""
        slots, copy = self.on(host := self.random.choice(self.hosts("gateway"))), self.top / "old-disk"
        if kind == "old":
            self.send(slots, signal.SIGSTOP)
            time.sleep(0.1)
            subprocess.run(["cp", "-a", "--sparse=always", self.disk(host), copy], check=True)
            self.send(slots, signal.SIGCONT)
            time.sleep(3.0)
        self.send(slots, signal.SIGKILL)
        self.linger()
        shutil.rmtree(self.disk(host))
        if kind == "old":
            copy.rename(self.disk(host))
        self.start_roles(slots)

    def replace(self, role: str) -> None:
        slots, (new,) = self.on(old := self.random.choice(self.hosts(role))), self.new_hosts("x", 1)
        self.lose(old)
        self.send(slots, signal.SIGKILL)
        if role == "agent":
            self.expect_attempt()
            time.sleep(3.0)
        self.livesteer("replace", old, new, "--address", self.addresses[new])
        self.start_roles([(it, new) for it, _ in slots])
        if role == "agent":
            self.signal_rank(signal.SIGKILL, next(n for n, it in enumerate(self.hosts("agent")) if it != new))

    def signal_rank(self, number: int, rank: int) -> None:
        psutil.Process(int((self.top / f"pid-{rank}").read_text())).send_signal(number)

    def kill_rank(self) -> None:
        self.expect_attempt()
        self.signal_rank(signal.SIGKILL, self.random.randrange(3))

    def freeze_rank(self) -> None:
        self.signal_rank(signal.SIGSTOP, rank := self.random.randrange(3))
        self.linger()
        self.signal_rank(signal.SIGCONT, rank)

    def crash(self) -> None:
        family.send(_tree(self.job), signal.SIGKILL)
        self.send(list(self.roles), signal.SIGKILL)
        family.send([it for host in self.addresses for it in self.processes(host)], signal.SIGKILL)
        time.sleep(0.5)

    def restore(self) -> None:
        """Everything crashes in mid-run. Only a backup of the disks and the solver's checkpoint are kept."""
        self.crash()
        (pooled := self.disk("login")).mkdir()
        for host in self.hosts("log"):
            subprocess.run(["cp", "-alf", f"{self.disk(host)}/.", pooled], check=True)
        self.livesteer("backup", "backup", "--data", pooled)
        for disk in (*(self.top / "disks").iterdir(), self.folder / "runs"):
            shutil.rmtree(disk)
        self.init(*map(self.hosts, ("agent", "gateway", "station")), "--resume", "--from=backup")
        self.start_all(self.top)

    def branch(self, checkpoint: Path, skip: int) -> None:
        data, folder = self.disk(self.hosts("gateway")[0]), self.top / "branch"
        self.livesteer("branch", folder, "--checkpoint", checkpoint, "--skip", skip, "--port=7600", "--data", data)
        self.crash()
        self.folder, self.env["LIVESTEER_DIR"] = folder, str(folder)
        self.start_all(folder / "checkpoints")


def _tree(top: subprocess.Popen[bytes]) -> list[psutil.Process]:
    with suppress(psutil.NoSuchProcess):
        if top.poll() is None:
            return [process := psutil.Process(top.pid), *process.children(recursive=True)]
    return []
