"""One machine in one run of a stage. It starts the roles that the run's folder gives its host."""

from __future__ import annotations

import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import psutil

from bench.roofline import tree
from bench.setting import flags
from bench.stage.reports import Report, join
from bench.stage.script import FREEZE_S, Fault, Script
from bench.timeline import marks
from bench.usage import cpu_clock_s, private_mb

REPORT_EVERY_S, FAMILY_EVERY_S = 1.0, 10.0
END_S, LINGER_S = 10.0, 1.5
FIRST_RANK_PORT = 10  # after the client's


class Machine:
    def __init__(self, script: Script, number: int, index: int, data: Path, out: Path) -> None:
        """`data` holds this machine's own copy of the run's folder."""
        self.script, self.index, self.host = script, index, script.hosts[index]
        self._run, self._token = script.runs[number], script.token(number)
        self._data, self._out = data, out
        self._started: dict[str, subprocess.Popen[bytes]] = {}
        self._families: dict[str, list[psutil.Process]] = {}
        self._families_at = 0.0
        self._steps_sent = 0
        self._ranks_per_core = 0.0
        self._due: list[tuple[float, Fault, bool]] = []  # when, and whether to undo it
        self._caused: list[tuple[float, str]] = []

    def serve(self) -> None:
        """Until the client closes its link."""
        with ExitStack() as stack:
            link = stack.enter_context(join(self.script.client, self._token, self.index))
            stack.callback(self._end)
            self._start()
            with suppress(ConnectionError, TimeoutError):
                self._report_until_closed(link)

    def _start(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        if self.host in self.script.cluster.nodes:
            cores = self._start_ranks(cores)
        run = self._data / "run"
        for role, hosts in self.script.role_hosts().items():
            if self.host in hosts:
                words = ["--node", self.host] if role == "agent" else ["--index", str(hosts.index(self.host))]
                words += ["--data", str(self._data)] * (role in ("gateway", "log"))
                self._spawn(role, cores, "livesteer", role, "--dir", str(run), "--supervise", *words)
        if any(step.kind == "roofline" for step in self._run.steps):
            for role, words in self.script.bare_roles(self.host).items():
                self._spawn(role, cores, tree.__name__, *words)

    def _start_ranks(self, cores: list[int]) -> list[int]:
        """Returns the cores for this machine's other roles."""
        script, setting, nodes = self.script, self._run.setting, self.script.cluster.nodes
        ranks = script.ranks_on(self.host)
        pin = cores[: len(cores) - (setting.placement == "spare")][: len(ranks)]
        if not pin:
            raise ValueError(f"{self.host} has one core, so none to spare; use the cases that share cores")
        self._ranks_per_core = len(ranks) / len(pin)
        port = script.port + FIRST_RANK_PORT
        place = {"ranks": script.ranks, "first_rank": ranks[0], "local_ranks": len(ranks), "pin": tuple(pin)}
        links = {"coordinator": f"{nodes[0]}:{port - 1}", "listen": self.host, "base_port": port}
        run = {"steps": 0, "witness": True, "step_log": self._data / "steps", "three_calls": setting.three_calls}
        own = "{}:{}".format(*script.follower), str(setting.pad_ms), str(setting.collective_ms)
        self._spawn("ranks", cores, "bench.solver", *own, *flags(setting.solver(0) | place | links | run))
        return cores[len(pin) :] if setting.placement == "spare" else pin

    def _spawn(self, role: str, cores: list[int], *words: str) -> None:
        run = self._data / "run"
        own = {"LIVESTEER_DIR": str(run), "LIVESTEER_NODE": self.host, "SALTMARSH_TOKEN": self._token.hex()}
        own |= {tree.TOKEN_NAME: self.script.bare_token, marks.FOLDER_NAME: str(self._data / "timeline")}
        own["XDG_STATE_HOME"] = str(self._data / "state")  # An earlier run's witness would find this log rolled back.
        with (self._out / f"{role}.log").open("a") as log:
            command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", *words]
            self._started[role] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | own)

    def _report_until_closed(self, link: socket.socket) -> None:
        while True:
            wait_s = min([REPORT_EVERY_S, *(at - time.time() for at, *_ in self._due)])
            if select.select([link], [], [], max(wait_s, 0))[0]:
                if not link.recv(1):
                    return
                self._plan_faults(time.time())
            while self._due and self._due[0][0] <= time.time():
                self._cause(*self._due.pop(0)[1:])
            link.sendall(msgspec.json.encode(self._report()) + b"\n")

    def _plan_faults(self, begin: float) -> None:
        for fault in self.script.faults():
            if fault.host == self.host:
                self._due.append((begin + fault.at_s, fault, False))
                self._due += [(begin + fault.at_s + FREEZE_S, fault, True)] * (fault.action == "freeze")

    def _cause(self, fault: Fault, undo: bool) -> None:
        """The role's supervisor is left alone, so it starts a killed one again."""
        self._find_families()
        number = signal.SIGCONT if undo else signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP
        self._signal(number, *(("agent", "ranks") if fault.role == "node" else (fault.role,)))
        self._caused += [(time.time(), str(fault))] * (not undo and not (fault.cell and fault.role == "agent"))
        self._families_at = time.monotonic() - FAMILY_EVERY_S + 2 * REPORT_EVERY_S

    def _signal(self, number: int, *roles: str) -> None:
        for member in (member for role in roles for member in self._families[role]):
            with suppress(psutil.NoSuchProcess):
                member.send_signal(number)

    def _report(self) -> Report:
        if time.monotonic() > self._families_at + FAMILY_EVERY_S or not all(self._families.values()):
            self._find_families()
        times = psutil.cpu_times()
        busy_s = times.user + times.nice + times.system + times.irq + times.softirq
        report, self._caused = Report(time.time(), {"machine": busy_s}, {}, "", [], self._caused), []
        report.ranks_per_core = self._ranks_per_core
        if self._ranks_per_core:
            ranks, cores = len(self.script.ranks_on(self.host)), len(os.sched_getaffinity(0))
            report.timeline = marks.join(self._data / "timeline", ranks, cores)
        for role, process in self._started.items():
            report.cpu_s[role] = report.memory_mb[role] = 0.0
            # Reading every rank each second would itself take a share of a small machine.
            for member in self._families[role][: 1 if role == "ranks" else None]:
                with suppress(OSError):
                    report.cpu_s[role] += cpu_clock_s(member.pid)
                    report.memory_mb[role] = max(report.memory_mb[role], private_mb(member.pid))
            if process.poll() is not None:
                report.ended.append(role)
            elif role == "agent":  # Its supervisor runs on the ranks' cores too.
                report.cpu_s[role] += cpu_clock_s(process.pid)
        with suppress(FileNotFoundError), (self._data / "steps").open() as log:
            log.seek(self._steps_sent)
            text = log.read()
            report.steps = text[: text.rfind("\n") + 1]
            self._steps_sent += len(report.steps)
        return report

    def _find_families(self) -> None:
        """Most commands are parents that only watch. Listing children reads all of /proc, so it is done seldom."""
        self._families_at = time.monotonic()
        for role, process in self._started.items():
            self._families[role] = []
            with suppress(psutil.NoSuchProcess):
                parent = psutil.Process(process.pid)
                self._families[role] = [parent] if role.startswith("bare") else parent.children(recursive=True)

    def _end(self) -> None:
        self._find_families()
        self._signal(signal.SIGCONT, *self._started)
        for role, process in self._started.items():
            if role == "gateway":
                time.sleep(LINGER_S)  # rank 0 closes the run through it
            process.terminate()
            try:
                process.wait(END_S)
            except subprocess.TimeoutExpired:
                self._signal(signal.SIGKILL, role)
                process.kill()
                process.wait()
        shutil.rmtree(self.script.cluster.node_dir(self.host), ignore_errors=True)
