"""What machines tell the client: their CPU time and memory, and rank 0's step log.

The links carry figures one way. The client only marks two moments: it sends a byte as the faults begin, and it closes
its half of the link when the run is over. What a machine does then is fixed by its own command line.
"""

from __future__ import annotations

import socket
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from bench.overhead import Span
from bench.timeline.marks import ROW
from bench.waits import Steps
from saltmarsh.comm.sockets import Address, TokenListener, dial

MEET_S = 600.0
STEP_WAIT_S = 120.0
PARTING_S = 45.0


class Report(Struct, array_like=True):
    time: float
    cpu_s: dict[str, float]  # so far, by role; "machine" is all of it, the kernel and other programs included
    memory_mb: dict[str, float]  # of each role's largest process, leaving out what is shared
    steps: str = ""  # the step log's new lines
    ended: list[str] = []  # roles that should still be running
    faults: list[tuple[float, str]] = []  # that it has caused since its last report
    ranks_per_core: float = 0.0
    timeline: bytes = b""  # the rows of the turns that have just ended


def join(client: Address, token: bytes, index: int) -> socket.socket:
    deadline = time.monotonic() + MEET_S
    while True:
        try:
            return dial(client, token, index)
        except OSError as error:
            if time.monotonic() > deadline:
                raise ValueError(f"no client at {client[0]}:{client[1]} after {MEET_S:g} s: {error}") from None
            time.sleep(0.5)


class Reports:
    """The client's end."""

    def __init__(self, hosts: Sequence[str], step_log: Path) -> None:
        self.hosts, self._step_log = hosts, step_log
        self.by_host: dict[str, list[Report]] = {}
        self._links: list[socket.socket] = []
        self._trouble: list[str] = []
        self._timelines: dict[str, bytes] = {}
        self._last_step_at = 0.0
        step_log.write_text("")

    @contextmanager
    def listening(self, address: Address, token: bytes) -> Iterator[None]:
        """Leaving this ends the run on every machine, and waits for that, so that no role meets the next run."""
        door, hearers, done = TokenListener(socket.create_server(address, backlog=4096), token), [], threading.Event()

        def admit() -> None:
            while not done.is_set():
                if caller := door.admit(timeout_s=0.2):
                    self._links.append(caller[1])
                    hearers.append(threading.Thread(target=self._hear, args=caller, daemon=True))
                    hearers[-1].start()

        (thread := threading.Thread(target=admit, daemon=True)).start()
        try:
            yield
        finally:
            done.set()
            thread.join()
            door.close()
            for link in self._links:
                with suppress(OSError):
                    link.shutdown(socket.SHUT_WR)
            deadline = time.monotonic() + PARTING_S
            for hearer in hearers:
                hearer.join(max(deadline - time.monotonic(), 0))
            for link in self._links:
                link.close()

    def begin_faults(self) -> None:
        for link in self._links:
            with suppress(OSError):
                link.send(b"!")

    def faults(self) -> list[tuple[float, str]]:
        return sorted(fault for some in list(self.by_host.values()) for it in list(some) for fault in it.faults)

    def _hear(self, index: int, link: socket.socket) -> None:
        host = self.hosts[index]
        reports = self.by_host[host] = []
        with suppress(OSError, msgspec.DecodeError), link.makefile("rb") as lines:
            for line in lines:
                reports.append(report := msgspec.json.decode(line, type=Report))
                if report.timeline:
                    self._timelines[host], report.timeline = report.timeline, b""
                if report.steps:
                    with self._step_log.open("a") as log:
                        log.write(report.steps)
                    self._last_step_at, report.steps = float(report.steps.splitlines()[-1].split()[1]), ""
                if report.ended and not self._trouble:
                    self._trouble.append(f"{' and '.join(report.ended)} ended on {host}; see that machine's --out")
        if not reports or "ranks" in reports[-1].cpu_s:  # the run can outlive any other machine
            self._trouble.append(f"{host} has gone; see its output")

    def wait_for(self, done: Callable[[], Any], what: str, patience_s: float) -> None:
        deadline = time.monotonic() + patience_s
        while not done():
            if self._trouble:
                raise ValueError(self._trouble[0])
            if time.monotonic() > deadline:
                silent = [host for host in self.hosts if not self.by_host.get(host)]
                raise ValueError(f"waited {patience_s:g} s for {what}" + f"; no word from {silent[:8]}" * bool(silent))
            time.sleep(0.25)

    def steps(self) -> Steps:
        """Every step up to now."""
        now = time.time()
        self.wait_for(lambda: self._last_step_at > now, "rank 0's next step", STEP_WAIT_S)
        return Steps.read(self._step_log)

    def timeline(self, nodes: Sequence[str]) -> np.ndarray:
        """Each node's rows for the turns that have just ended."""
        self.wait_for(lambda: len(self._timelines) == len(nodes), "every node's timeline", STEP_WAIT_S)
        return np.array([np.frombuffer(self._timelines.pop(node), ROW) for node in nodes])

    def cpu_percent(self, spans: Sequence[Span]) -> dict[str, dict[str, float]]:
        """Percent of a core within the spans: the median, the most and the sum over the machines that have each role.

        A whole machine goes by its first role, and includes interrupts, tunnels and this script. Of the ranks, one on
        each machine is watched.
        """
        edges, shares = np.array(spans), defaultdict(list)
        for host, reports in [(host, list(some)) for host, some in list(self.by_host.items()) if some]:
            times, used = [report.time for report in reports], {}
            for role in reports[-1].cpu_s:
                # A role's count starts again if its process does.
                total = np.diff([report.cpu_s[role] for report in reports], prepend=0).clip(0).cumsum()
                used[role] = float(np.diff(np.interp(edges, times, total)).sum() / np.diff(edges).sum() * 100)
            machine, kind = used.pop("machine"), "client" if host == self.hosts[-1] else next(iter(used), "idle")
            for name, share in (used | {f"{kind} machine": machine}).items():
                shares[name].append(share)
        return {
            name: {"median": round(statistics.median(some), 3), "most": round(max(some), 2), "all": round(sum(some), 2)}
            for name, some in sorted(shares.items())
        }

    def ranks_per_core(self) -> float:
        return max(some[-1].ranks_per_core for some in list(self.by_host.values()) if some)

    def memory_mb(self, since: float) -> dict[str, int]:
        peaks: dict[str, int] = defaultdict(int)
        for report in (it for some in list(self.by_host.values()) for it in list(some) if it.time >= since):
            for role, size in report.memory_mb.items():
                peaks[role] = max(peaks[role], round(size))
        return dict(peaks)
