"""A run with each role's host in a network namespace. Ranks have hosts apart from their agents', to be cut alone."""

from __future__ import annotations

import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from random import Random

import psutil

import livesteer
from experiments.promises.world import NODES
from faults.site import LIVESTEER, Site
from faults.stage import ROOT, Stuck
from livesteer.launch import family
from livesteer.model.cluster import load_cluster

KINDS = ("kill", "freeze", "cut", "starve", "throttle")
ROLES = ("gateway", "station", "agent", "log", "rank")
FAULTS = [(kind, role) for kind in KINDS for role in ROLES if (kind, role) != ("throttle", "log")]  # its gateway's does
FAULTS += [("freeze", "all"), ("kill", "all"), ("wipe", "log")]
RECOVERY_S = 30.0


class Hosts(Site):
    def __init__(self, top: Path, shm: str, lane: str, seed: int, lies: bool) -> None:
        super().__init__(top)
        self.options, self.random, self.attempt = (lane, lies, seed % 4 > 0), Random(seed), 0
        self.env |= {"PYTHONPATH": str(ROOT), "MPIR_CVAR_ENABLE_HEAVY_YIELD": "1", "PYTHONFAULTHANDLER": "1"}
        self.env["LIVESTEER_LANE"] = "" if lane == "frames" else lane
        counts = {"agent": ("c", NODES), "rank": ("r", NODES), "gateway": ("gw", 3), "station": ("st", 2)}
        self.of = {role: [self.add_host(f"{stem}{it}") for it in range(n)] for role, (stem, n) in counts.items()}
        self.of["log"] = self.of["gateway"]
        options = {"nodes": "agent", "gateway-hosts": "gateway", "station-hosts": "station"}
        words = [f"--{option}={','.join(self.of[role])}" for option, role in options.items()]
        self.livesteer("init", *words, "--cell-size=2", "--own-cores", "--addresses=addresses", "--shm-dir", shm)
        self.connection = self.folder / "connection.json"
        self.roles: dict[tuple[str, str], subprocess.Popen[bytes]] = {}
        for role in ROLES[:-1]:
            for host in self.of[role]:
                self.start_role(role, host)
        self.livesteer("ready")
        self.start_ranks()

    def start_role(self, role: str, host: str) -> None:
        program = [sys.executable, "-m", "experiments.promises.agent"] if role == "agent" else LIVESTEER
        disk = ["--data", self.disk(host)] if role in ("log", "gateway") else []
        self.roles[role, host] = self.start(host, role, [*program, role, *disk])

    def start_ranks(self) -> None:
        self.attempt += 1
        launcher = [*self.mpiexec, "-hosts", ",".join(self.of["rank"]), "-n", 5 + self.attempt % 2]
        solver = [sys.executable, "-m", "mpi4py", "-m", "experiments.promises.solver", *self.options]
        self.job = self.start("", "ranks", [*launcher, *solver])

    def inflict(self, kind: str, role: str) -> None:
        """It is over on return. To starve is to stop a process nine tenths of the time."""
        host, seconds = self.random.choice(self.of.get(role, [""])), self.random.choice((1.2, 1.6, 2.8))
        if role == "agent" and kind in ("kill", "freeze"):
            seconds = 2.8  # so that some replies are partial
        slots = [it for it in self.roles if role == "all" or it == (role, host)]
        pids = [self.roles[it].pid for it in slots] or [int((self.top / f"pid-{host[1:]}").read_text())]
        victims = [it for top in map(psutil.Process, pids) for it in (top, *top.children(recursive=True))]
        if kind in ("kill", "wipe"):
            family.send(victims, signal.SIGKILL)
            time.sleep(seconds)
            if kind == "wipe":
                shutil.rmtree(next(self.disk(host).glob(f"*/log{host[-1]}")))
            for slot in slots:
                self.start_role(*slot)
            if role == "rank":
                family.send([it for host in self.of["rank"] for it in self.processes(host)], signal.SIGKILL)
                self.job.kill()
                self.start_ranks()
        elif kind in ("freeze", "starve"):
            for _ in range(turns := 1 if kind == "freeze" else 10):
                family.send(victims, signal.SIGSTOP)
                time.sleep(seconds / turns)
                family.send(victims, signal.SIGCONT)
                time.sleep(0.02)
        else:
            self._hinder(kind, role, host, "add")
            time.sleep(seconds)
            self._hinder(kind, role, host, "del")

    def _hinder(self, kind: str, role: str, host: str, verb: str) -> None:
        if kind == "throttle":
            for where, device in (("", host), (host, "eth0")):
                words = f"tc qdisc {verb} dev {device} root tbf rate 4mbit burst 64k latency 400ms".split()
                subprocess.run([*self._enter(where), *words], env=self.env, check=True)
        elif role == "log":
            for port in {it.rpartition(":")[2] for it in load_cluster(self.folder).log.peers}:
                self._ip(host, *(f"rule {verb} ipproto tcp {end} {port} blackhole" for end in ("sport", "dport")))
        else:
            (self.cut if verb == "add" else self.mend)(host)

    def await_health(self) -> None:
        deadline = time.monotonic() + RECOVERY_S
        while ailment := self._ailment():
            if time.monotonic() > deadline:
                raise Stuck(ailment)
            time.sleep(0.1)

    def _ailment(self) -> str | None:
        if dead := [slot for slot, process in self.roles.items() if process.poll() is not None]:
            raise Stuck(f"these ended by themselves: {dead}")
        known = json.loads(self.connection.read_text())
        for url in known["gateways"]:
            try:
                with livesteer.connect(url, token=known["token"], timeout=2) as run:
                    it = run.status()
            except livesteer.SteeringError as error:
                return f"{url}: {error}"
            links = {*it.stations.values(), *it.gateways.values()}
            if (it.attempt, it.state, it.ranks_reachable, links) != (self.attempt, "running", it.ranks, {"ok"}):
                return str(it)
        return None
