"""What each role of a local cluster is using, as the kernel sees it."""

from __future__ import annotations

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
            memory, threads = process.memory_info(), process.num_threads()
            # The scheduler counts nanoseconds, where cpu_times counts ticks of 10 ms.
            tasks = Path(f"/proc/{pid}/task").glob("*/schedstat")
            cpu_s = sum(int(task.read_text().split()[0]) for task in tasks) / 1e9
            return cls(pid, cpu_s, (memory.rss - memory.shared) / 1e6, process.num_fds(), threads)


def pids_by_role(cluster: LocalCluster) -> dict[str, list[int]]:
    pids = defaultdict(list)
    for process in cluster.processes():
        pids[process.role].append(process.pid)
    return pids


def usage_by_role(pids: dict[str, list[int]]) -> dict[str, list[Usage]]:
    return {role: [Usage.of(pid) for pid in some] for role, some in pids.items()}


def shared_segments(cluster: LocalCluster) -> tuple[int, float]:
    """How many files the run has in shared memory, and the megabytes that they occupy."""
    sizes = [path.stat().st_blocks * 512 for path in Path(cluster.cluster.shm_dir).rglob("*") if path.is_file()]
    return len(sizes), sum(sizes) / 1e6
