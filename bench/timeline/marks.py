"""A rank's notes of when each phase of its steps ended, and their sums for a machine."""

from __future__ import annotations

import functools
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from bench.usage import cpu_clock_s

FOLDER_NAME = "BENCH_TIMELINE"  # of the environment variable
# A step's phases, in order. `before` and `after` are the parts of `end_step` on either side of its first reduction.
PHASES = ("halo", "stencil", "regrid", "before", "reduction", "after")
COUNTERS = ("idle_s", "disk_s", "stolen_s", "agent_s", "bytes_in", "packets_in", "bytes_out", "packets_out")
# A row is one step. `at` has the Unix time at which each phase ended, and all else is what that step alone took.
ROW = np.dtype(
    [("step", "i8"), ("steered", "?"), ("at", "f8", len(PHASES)), ("cpu_s", "f4", len(PHASES))]
    + [("first_released", "f8"), ("cores", "i2")]
    + [(name, "f4") for name in COUNTERS]
)


class Marks:
    """Notes this rank's steps between `begin` and `end`, and then saves them in the folder that `join` reads."""

    def __init__(self, folder: Path) -> None:
        from saltmarsh.comm.sockets import SocketCommunicator
        from saltmarsh.halo import Halo
        from saltmarsh.model import Model

        self._folder = folder
        self._rows: list[tuple[Any, ...]] | None = None
        self._at: list[float] = []  # of this step's phases so far, as is the next
        self._cpu_s: list[float] = []
        self._counters: _Counters | None = None  # One rank reads them for the whole machine.
        Halo.swap_strips = self._marking(Halo.swap_strips, "", "halo")
        Model._run_stencil = self._marking(Model._run_stencil, "", "stencil")
        Model.advance = self._marking(Model.advance, "", "regrid")
        SocketCommunicator._reduce = self._marking(SocketCommunicator._reduce, "before", "reduction")

    def begin(self) -> None:
        self._folder.mkdir(exist_ok=True)
        with suppress(FileExistsError):
            (self._folder / "counting").touch(exist_ok=False)
            self._counters = _Counters()
        if self._counters:
            self._counters.find_agent()
        self._rows = []

    def passed(self, step: int, steered: bool) -> None:
        self._mark("after")
        if self._rows is not None and len(self._at) == len(PHASES):
            counts = self._counters.read() if self._counters else (0.0,) * len(COUNTERS)
            self._rows.append((step, steered, self._at, self._cpu_s, counts))
        self._at, self._cpu_s = [], []

    def end(self, rank: int) -> None:
        noted, self._rows = self._rows or [], None
        step, steered, at, cpu_s, counters = (np.array(column) for column in zip(*noted, strict=True))
        rows = np.zeros(len(noted) - 1, ROW)
        rows["step"], rows["steered"], rows["at"] = step[1:], steered[1:], at[1:]
        rows["cpu_s"] = np.diff(cpu_s.ravel())[len(PHASES) - 1 :].reshape(-1, len(PHASES))
        rows["first_released"] = rows["at"][:, PHASES.index("reduction")]
        for name, column in zip(COUNTERS, np.diff(counters, axis=0).T, strict=True):
            rows[name] = column
        rows.tofile(self._folder / f"{rank}.part")
        (self._folder / f"{rank}.part").rename(self._folder / f"{rank}.rows")

    def _marking(self, call: Callable[..., Any], before: str, after: str) -> Callable[..., Any]:
        @functools.wraps(call)
        def marked(*given: Any, **named: Any) -> Any:
            self._mark(before)
            result = call(*given, **named)
            self._mark(after)
            return result

        return marked

    def _mark(self, phase: str) -> None:
        """Only the phase that is due ends, so a regrid's own reductions are part of the regrid."""
        if PHASES[len(self._at) : len(self._at) + 1] == (phase,):
            self._at.append(time.time())
            self._cpu_s.append(time.process_time())


def join(folder: Path, ranks: int, cores: int) -> bytes:
    """A machine's rows, once all of its ranks have saved theirs: the last rank's times, and all ranks' CPU time."""
    if len(files := list(folder.glob("*.rows"))) < ranks:
        return b""
    each = np.array([np.fromfile(file, ROW) for file in files])
    rows = each[0].copy()
    rows["at"], rows["first_released"] = each["at"].max(axis=0), each["first_released"].min(axis=0)
    rows["cores"] = cores
    for name in ("cpu_s", *COUNTERS):
        rows[name] = each[name].sum(axis=0)
    for file in files:
        file.unlink()
    return rows.tobytes()


class _Counters:
    """Reads `COUNTERS` for the machine whose stage started this process: its cores, its agent, and its links."""

    def __init__(self) -> None:
        self._stage = next(it for it in psutil.Process().parents() if "stage" in it.cmdline())
        self._cores = {f"cpu{core}".encode() for core in self._stage.cpu_affinity()}
        self._files = [os.open(path, os.O_RDONLY) for path in ("/proc/stat", "/proc/net/dev")]
        self._agent_s: dict[int, float] = {}  # by process: the last reading, which stays if it is killed

    def find_agent(self) -> None:
        for process in self._stage.children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                if "agent" in process.cmdline():
                    self._agent_s[process.pid] = 0.0

    def read(self) -> tuple[float, ...]:
        stat, links = (os.pread(file, 1 << 16, 0).splitlines() for file in self._files)
        ticks = [words for line in stat if line.startswith(b"cpu") and (words := line.split())[0] in self._cores]
        devices = [line.split() for line in links[2:] if b"lo:" not in line]
        for pid in self._agent_s:
            with suppress(OSError):
                self._agent_s[pid] = cpu_clock_s(pid)
        return (
            *(sum(int(it[column]) for it in ticks) / os.sysconf("SC_CLK_TCK") for column in (4, 5, 8)),
            sum(self._agent_s.values()),
            # Traffic through a tunnel passes two devices, so this takes the busiest.
            *(max((int(it[column]) for it in devices), default=0) for column in (1, 2, 9, 10)),
        )
