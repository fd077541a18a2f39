"""All the processes of one simulation, wherever MPI has put them, and which of them only start others.

They are known by a mark in their environment, which also finds those that have lost their parents.
"""

from __future__ import annotations

import os
import signal
import time
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

MARK = "LIVESTEER_SIMULATION"
KEEPER = str(Path(__file__).with_name("keeper.py"))
STEP_DAEMON = "slurmstepd"  # It starts srun's ranks, and is not a descendant of srun.

_MPI_LAUNCHERS = {"mpiexec", "mpirun", "hydra_pmi_proxy", "hydra_bstrap_proxy", "srun", STEP_DAEMON}
_MPI_LAUNCHERS |= {"orterun", "orted", "prterun", "prte", "prted"}
_LOCAL_RANKS = ("MPI_LOCALNRANKS", "OMPI_COMM_WORLD_LOCAL_SIZE")  # MPICH's and Open MPI's
_WRAPPERS = {"time", "flock", "strace", "uv"}  # Each runs one command, waits for it, and exits with its status.
_NEVER_LAUNCHERS = {"sh", "bash", "dash", "ksh", "zsh", "csh", "tcsh", "timeout"}


def members(mark: str, session: int | None = None) -> list[psutil.Process]:
    """The live processes whose mark begins so. Their descendants and their session may have cleared the environment."""
    found: list[int] = []
    children: dict[int, list[int]] = {}
    for pid in psutil.pids():
        with suppress(OSError):
            state, parent, _, its_session = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[:4]
            if state in b"ZX":
                continue
            if int(its_session) == session or _is_marked(pid, mark):
                found.append(pid)
            else:
                children.setdefault(int(parent), []).append(pid)
    processes = []
    for pid in found:  # which grows
        found += children.pop(pid, [])
        with suppress(psutil.Error):
            processes.append(psutil.Process(pid))
    return processes


def _is_marked(pid: int, mark: str) -> bool:
    with suppress(OSError):
        if os.stat(f"/proc/{pid}").st_uid == os.getuid():
            return os.fsencode(f"\0{MARK}={mark}") in b"\0" + Path(f"/proc/{pid}/environ").read_bytes()
    return False


def is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def name_of(process: psutil.Process) -> str:
    """A script that was started by its own path has its own name, and not its interpreter's."""
    with suppress(psutil.Error):
        return process.name()
    return ""


def is_keeper(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return process.cmdline()[3:4] == [KEEPER]
    return False


def is_mpi_launcher(process: psutil.Process) -> bool:
    return name_of(process).partition(".")[0] in _MPI_LAUNCHERS or is_keeper(process)


def is_launcher(process: psutil.Process, stated: Collection[str] = ()) -> bool:
    """Whether it only starts ranks and passes their status on. `stated` names programs that the user knows to."""
    return is_mpi_launcher(process) or name_of(process) in (_WRAPPERS | set(stated)) - _NEVER_LAUNCHERS


def ancestors(process: psutil.Process) -> list[psutil.Process]:
    """The nearest comes first."""
    with suppress(psutil.Error):
        return process.parents()
    return []


def programs(processes: Collection[psutil.Process], root: int | None = None) -> list[psutil.Process]:
    """The outermost of these that are not launchers, from `root` down. They are ranks, or become ranks by attaching."""
    children: dict[int, list[psutil.Process]] = {}
    for process in processes:
        with suppress(psutil.Error):
            children.setdefault(process.ppid(), []).append(process)
    if root is None:
        reached = [it for parent in children.keys() - {it.pid for it in processes} for it in children[parent]]
    else:
        reached = [it for it in processes if it.pid == root]
    found = []
    for process in reached:  # The list grows as launchers are met.
        if is_launcher(process):
            reached += children.get(process.pid, [])
        else:
            found.append(process)
    return found


def lacks_a_rank(processes: Sequence[psutil.Process]) -> bool:
    """Whether the first of these is an MPI launcher, which has fewer ranks on this host than it told them it has."""
    if not (processes and is_mpi_launcher(processes[0])):
        return False
    for rank in programs(processes, processes[0].pid):
        with suppress(psutil.Error, ValueError):
            environment = rank.environ()
            starter = next(filter(is_mpi_launcher, ancestors(rank)), None)
            for name in environment.keys() & _LOCAL_RANKS:
                return starter is not None and sum(map(is_alive, starter.children())) < int(environment[name])
    return False


def pending(pid: int) -> set[int]:
    """The signals that wait for a process because it blocks them."""
    return _signals(pid, "ShdPnd")


def catches(process: psutil.Process, number: int) -> bool:
    return number in _signals(process.pid, "SigCgt")


def dies_of(process: psutil.Process, number: int) -> bool:
    return not any(number in _signals(process.pid, mask) for mask in ("SigCgt", "SigIgn", "SigBlk"))


def _signals(pid: int, mask: str) -> set[int]:
    with suppress(OSError):
        bits = int(Path(f"/proc/{pid}/status").read_bytes().partition(f"\n{mask}:".encode())[2].split()[0], 16)
        return {bit + 1 for bit in range(bits.bit_length()) if bits >> bit & 1}
    return set()


def send(processes: Iterable[psutil.Process], number: int) -> None:
    """All at once. One rank can end the others, and a signal that came while they exit would kill them."""
    for pid in [it.pid for it in processes if it.is_running()]:
        with suppress(ProcessLookupError, PermissionError):
            os.kill(pid, number)


def end(mark: str, grace_s: float, tell: bool) -> None:
    """For a simulation whose owner has died. All that is left after `grace_s` is killed."""
    found = members(mark)
    deadline = time.monotonic() + grace_s
    if tell:
        send([*filter(is_keeper, found), *programs(found)], signal.SIGTERM)
    send(found, signal.SIGCONT)
    while any(map(is_alive, found)) and time.monotonic() < deadline:
        time.sleep(0.01)
    kill(mark)


def kill(mark: str, session: int | None = None) -> None:
    while found := members(mark, session):
        send(found, signal.SIGKILL)
        time.sleep(0.01)
