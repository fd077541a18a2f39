"""Who is running. Each process has a small file in the run's folder, which counts only while that process lives."""

from __future__ import annotations

import socket
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
from msgspec import Struct

from livesteer.frames import life
from livesteer.launch.folder import write_json
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import UsageError

FOLDER = "processes"
RANKS = "ranks.json"  # written by Saltmarsh
SIMULATION = "simulation"
ROLES = ("gateway", "log", "station", "agent", "rank")


class Process(Struct, frozen=True):
    role: str
    name: str
    node: str
    pid: int


class _Record(Struct):
    process: Process
    host: str
    started: int  # tells the process from a later one with the same pid


class _Rank(Struct):
    rank: int
    node: str
    pid: int


def register(folder: Path, process: Process) -> None:
    """A second start by mistake doesn't hide the first. A folder that can't be written to costs only the listing."""
    path = folder / FOLDER / f"{process.name}.process"
    with suppress(OSError):
        if _read_if_live(path) is None:
            write_json(path, _Record(process, socket.gethostname(), started_at(process.pid) or -1), lasts=False)


def live_pid(folder: Path, name: str) -> int | None:
    with suppress(OSError):
        if record := _read_if_live(folder / FOLDER / f"{name}.process"):
            return record.process.pid
    return None


def clear(folder: Path) -> None:
    """Only our own files: the user may have given a folder that has `processes` in it already."""
    for path in [*(folder / FOLDER).glob("*.process"), folder / FOLDER / RANKS]:
        path.unlink(missing_ok=True)


def _read_if_live(path: Path) -> _Record | None:
    try:
        record = msgspec.json.decode(path.read_bytes(), type=_Record)
    except (FileNotFoundError, msgspec.DecodeError):
        return None
    return record if record.host == socket.gethostname() and record.started == started_at(record.process.pid) else None


def started_at(pid: int) -> int | None:
    """Clock ticks since boot, or None if the process is dead."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return None
    return None if fields[0] in b"ZX" else int(fields[19])


def live_processes(folder: Path) -> list[Process]:
    """Those on this machine, stopped ones included."""
    found = []
    for record in filter(None, map(_read_if_live, (folder / FOLDER).glob("*.process"))):
        if record.process.role == "log":
            found += _live_etcd(record.process)
        elif record.process.role in ROLES:
            found.append(record.process)
        elif record.process.name == SIMULATION:
            with suppress(FileNotFoundError):
                found += _live_ranks(folder, record.started)
    if not any(process.role == "rank" for process in found):
        with suppress(UsageError):
            found += _attached_ranks(load_cluster(folder))
    return sorted(found, key=lambda process: (ROLES.index(process.role), len(process.name), process.name))


def _live_etcd(member: Process) -> list[Process]:
    """The process that matters is etcd itself, not the one that looks after it."""
    try:
        children = psutil.Process(member.pid).children()
    except psutil.NoSuchProcess:
        return []
    return [msgspec.structs.replace(member, pid=child.pid) for child in children if started_at(child.pid)][:1]


def _live_ranks(folder: Path, since: int) -> list[Process]:
    ranks = msgspec.json.decode((folder / FOLDER / RANKS).read_bytes(), type=list[_Rank])
    return [Process("rank", f"rank{r.rank}", r.node, r.pid) for r in ranks if (started_at(r.pid) or -1) >= since]


def _attached_ranks(cluster: Cluster) -> list[Process]:
    """Those of any simulation, found by their files in shared memory."""
    found = {}
    for node in cluster.nodes:
        for path in sorted(cluster.node_dir(node).glob("rank-*-*"), key=lambda path: int(path.name.split("-")[1])):
            if pid := life.holder_of(path):
                name = f"rank{path.name.split('-')[2]}"
                found[name] = Process("rank", name, node, pid)
    return list(found.values())
