"""What each role of a local cluster is using, as the kernel sees it."""

from __future__ import annotations

import re
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import psutil

from livesteer.launch import LocalCluster

ROLES = ("rank", "agent", "station", "gateway")


@dataclass(frozen=True)
class Usage:
    pid: int
    cpu_s: float
    anonymous_mb: float  # resident, including what it still shares with the parent that forked it
    descriptors: int
    threads: int

    @classmethod
    def of(cls, pid: int) -> Usage:
        process = psutil.Process(pid)
        with process.oneshot():
            # The scheduler counts nanoseconds, where cpu_times counts ticks of 10 ms.
            tasks = Path(f"/proc/{pid}/task").glob("*/schedstat")
            cpu_s = sum(int(task.read_text().split()[0]) for task in tasks) / 1e9
            return cls(pid, cpu_s, private_mb(pid), process.num_fds(), process.num_threads())


def cpu_clock_s(pid: int) -> float:
    """All threads' CPU time, to the nanosecond. Raises OSError once the process has ended."""
    return time.clock_gettime(~pid << 3 | 2)  # as clock_getcpuclockid(3) makes it


def private_mb(pid: int) -> float:
    """Resident and not backed by a file; 0 once the process has ended."""
    try:
        memory = psutil.Process(pid).memory_info()
    except psutil.NoSuchProcess:
        return 0.0
    return (memory.rss - memory.shared) / 1e6


def folder_mb(folder: Path) -> float:
    return sum(path.stat().st_blocks for path in folder.rglob("*") if path.is_file()) * 512 / 1e6


def unlink_mpi_memory(ranks: list[int]) -> None:
    """MPICH leaves a file behind if its ranks are killed. Those that run have mapped it, and need its name no more."""
    for pid in ranks[:1]:
        for path in set(re.findall(r"(?m)/dev/shm/mpich_\w+$", Path(f"/proc/{pid}/maps").read_text())):
            Path(path).unlink(missing_ok=True)


def pids_by_role(cluster: LocalCluster) -> dict[str, list[int]]:
    pids = defaultdict(list)
    for process in cluster.processes():
        pids[process.role].append(process.pid)
    return pids


def usage_by_role(pids: dict[str, list[int]]) -> dict[str, list[Usage]]:
    return {role: [Usage.of(pid) for pid in some] for role, some in pids.items()}


def shared_segments(cluster: LocalCluster) -> tuple[int, float]:
    """How many files the run has in shared memory, and the megabytes that they occupy."""
    folder = Path(cluster.cluster.shm_dir)
    return sum(path.is_file() for path in folder.rglob("*")), folder_mb(folder)
