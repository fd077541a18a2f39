"""A simulation that a local cluster has started. It is a child of the cluster's owner, and of no steering process.

1. Each rank announces itself as it attaches. It is refused unless only launchers stand between it and the owner. A
   launcher starts ranks, waits for them and passes their status on, so it needs no signal and can't hide a failure.
2. A signal goes to each rank once, and to nothing else. A program that hasn't attached yet counts as a rank.
3. If a scheduler has signalled the whole job, no rank is told again.
4. A rank may take as long as it needs. What it leaves behind is told only after the last rank has ended.

journal/launch-signals.md gives the reasons.
"""

from __future__ import annotations

import fcntl
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil

from livesteer.launch import family
from livesteer.launch.arrivals import Arrivals
from livesteer.launch.folder import LaunchError
from livesteer.launch.mpi import ON_THIS_MACHINE, under_mpi
from livesteer.launch.output import Outlet
from livesteer.launch.sentinel import Sentinel
from livesteer.launch.system import WARNING_SIGNALS
from livesteer.model.memory import memory_file
from livesteer.wire import launcher
from livesteer.wire.splice import F_SETPIPE_SZ

SALTMARSH = (sys.executable, "-P", "-m", "saltmarsh")
ENDED_BY_SIGTERM = (-signal.SIGTERM, 128 + signal.SIGTERM)  # as the kernel and a shell report it
REFUSED = 2  # the status of a simulation that was started wrongly
STRAGGLE_S = 1.0  # how long a process may outlast the ranks before it is told too
FLUSH_S = 5.0  # the longest wait for a disk to take the last output
_POLL_S = 0.05
_SEARCH_S = 0.5
_PIPE_BYTES = 1 << 20

_INSIDE = (
    "{name} stands between `livesteer run` and the solver, and could cut its last save short or hide its status. "
    "Put scripts, drivers and `timeout` outside: write `livesteer run --` on the solver's own line, or `exec` the "
    "solver. If {name} is a launcher, which only starts the ranks, waits for them and exits with their status, say "
    "so with {variable}={name}; shells and `timeout` never count"
)
_LEFT_BEHIND = (
    "the command has left the solver behind, so its status would be lost. Write `livesteer run --` on the solver's own "
    "line, and put `&` after that"
)
_COPIES = (
    "mpiexec has started separate copies of the solver, each of which attaches as a job of one rank. Give `attach` "
    "the communicator, and use the mpiexec of the MPI that the solver was built with"
)


@dataclass(frozen=True)
class Streams:
    """Where the simulation reads, and where its output is echoed. With one outlet for both, the order is kept."""

    input: int = subprocess.DEVNULL
    out: Outlet | None = None
    errors: Outlet | None = None


def _set_signals(blocked: Collection[int]) -> None:
    """An owner that was started with `&` ignores some signals, and all that it starts would too."""
    for number in (signal.SIGINT, signal.SIGQUIT, signal.SIGTERM):
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, blocked)


class Simulation:
    """The solver's processes. `_attached` has its ranks, and `exit_code` is set once all have ended."""

    def __init__(
        self,
        argv: Sequence[str],
        env: Mapping[str, str],
        mark: str,
        cores: Sequence[int],
        output: Path,
        ranks: int | None,
        nodes: Sequence[str],
        streams: Streams | None = None,
    ) -> None:
        """With `ranks`, the command is started under mpiexec and spread over `nodes`."""
        self.exit_code: int | None = None  # the ranks', once all processes have ended; negative for a signal
        self.refusal = ""  # why it was ended for being started wrongly
        self._mark = mark
        self._rank_count = ranks
        self._streams = streams or Streams()
        self._turn = threading.Lock()
        self._attached: dict[psutil.Process, int] = {}  # each rank, with the size of its communicator
        self._above: set[psutil.Process] = set()  # the launchers of those
        self._told: set[psutil.Process] = set()  # those that have had SIGTERM, from anybody
        self._awaited: set[psutil.Process] = set()  # those that may be saving, and are never killed unasked
        self._ending = False
        self._cut_down = False  # True if no rank handled our SIGTERM, which mpiexec then reports as a crash.
        self._killed = False
        self._reports = open(memory_file("statuses"), "rb")  # noqa: SIM115
        if ranks:
            argv = under_mpi(argv, ranks, nodes, f"/proc/{os.getpid()}/fd/{self._reports.fileno()}")
            env = {**ON_THIS_MACHINE, **env}
        self._log = Outlet(os.open(output, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600))
        self._carriers: list[threading.Thread] = []
        self._arrivals = Arrivals()
        self._process = self._start(argv, {**env, family.MARK: mark, launcher.ADDRESS: self._arrivals.name}, cores)
        self._sentinel = Sentinel()
        self._arrivals.serve(self._admit)
        self._watcher = threading.Thread(target=self._watch, name="simulation", daemon=True)
        self._watcher.start()

    @property
    def pid(self) -> int:
        return self._process.pid

    @property
    def has_attached(self) -> bool:
        return bool(self._attached)

    def early_statuses(self) -> list[int]:
        """Of the ranks that have ended while none has attached. No agent knows of those, and mpiexec may wait on."""
        with self._turn:
            is_early = self.exit_code is None and not self._attached
            return list(map(int, os.pread(self._reports.fileno(), _PIPE_BYTES, 0).split())) if is_early else []

    def signal(self, number: int) -> None:
        """After SIGTERM it may take as long as it needs."""
        with self._turn:
            if self.exit_code is not None:
                return
            if number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT):
                found = self._members()
                self._killed |= number == signal.SIGKILL and bool(found)
                family.send(found, number)
            elif number == signal.SIGTERM:
                self._ask_to_end()
            elif not self._sentinel.has_had(number):
                family.send(self._ranks(self._members()), number)

    def close(self, grace_s: float) -> None:
        self.signal(signal.SIGTERM)
        self._watcher.join(grace_s)
        self.signal(signal.SIGKILL)
        self._watcher.join()

    # Starting

    def _start(self, argv: Sequence[str], env: Mapping[str, str], cores: Sequence[int]) -> subprocess.Popen[bytes]:
        writers = {echo: self._carry_to(echo) for echo in {self._streams.out, self._streams.errors}}
        blocked = (signal.SIGTERM, *WARNING_SIGNALS) if self._rank_count else ()  # keeper.py says why
        own_cores = os.sched_getaffinity(0)
        try:
            os.sched_setaffinity(0, cores or own_cores)  # of this thread, which the child inherits
            return subprocess.Popen(
                argv,
                env=env,
                stdin=self._streams.input,
                stdout=writers[self._streams.out],
                stderr=writers[self._streams.errors],
                start_new_session=True,
                preexec_fn=partial(_set_signals, blocked),
            )
        except OSError as error:
            self._arrivals.close()
            self._reports.close()
            self._log.close()
            raise LaunchError(f"cannot start {argv[0]}: {error}") from error
        finally:
            os.sched_setaffinity(0, own_cores)
            for writer in writers.values():
                os.close(writer)

    def _carry_to(self, echo: Outlet | None) -> int:
        """The end to write to, of a pipe that a thread empties into the log and `echo`."""

        def carry() -> None:
            while data := os.read(reader, _PIPE_BYTES):
                self._log.write(data)
                if echo and not self._cut_down and not self.refusal:
                    echo.write(data)
            os.close(reader)

        reader, writer = os.pipe()
        with suppress(OSError):
            fcntl.fcntl(writer, F_SETPIPE_SZ, _PIPE_BYTES)
        self._carriers.append(threading.Thread(target=carry, name="simulation output", daemon=True))
        self._carriers[-1].start()
        return writer

    def _admit(self, rank: psutil.Process, arrival: launcher.Arrival) -> str:
        with self._turn:
            above = family.ancestors(rank)
            refusal = self._fault_in(rank, above, arrival)
            if not refusal:
                self._remark_on_size(arrival.ranks)
                self._attached[rank] = arrival.ranks
                self._above.update(above)
            elif self._attached.keys().isdisjoint(above):  # A rank's own helper is refused, and the rank runs on.
                self.refusal = self.refusal or refusal
                self._ask_to_end()
            return refusal

    def _fault_in(self, rank: psutil.Process, above: list[psutil.Process], arrival: launcher.Arrival) -> str:
        ends = [at for at, it in enumerate(above) if it.pid == os.getpid() or family.name_of(it) == family.STEP_DAEMON]
        if not ends:
            return _LEFT_BEHIND
        for process in above[: ends[0]]:
            if not family.is_launcher(process, arrival.launchers):
                return _INSIDE.format(name=family.name_of(process), variable=launcher.LAUNCHERS)
        has_twin = any(size == 1 and other != rank for other, size in self._attached.items())
        is_copy = arrival.ranks == 1 and has_twin and any(map(family.is_mpi_launcher, above[: ends[0]]))
        return _COPIES if is_copy else ""

    def _remark_on_size(self, size: int) -> None:
        if self._rank_count and size < self._rank_count and not self._attached and self._streams.errors:
            remark = f"Of {self._rank_count} ranks, the communicator that `attach` was given holds {size}.\n"
            self._streams.errors.write(remark.encode())

    # Ending

    def _members(self) -> list[psutil.Process]:
        return family.members(self._mark, self._process.pid)

    def _ranks(self, found: list[psutil.Process]) -> list[psutil.Process]:
        """Those that have attached, and the command's programs under which none has."""
        others = [it for it in family.programs(found, self.pid) if it not in self._attached and it not in self._above]
        return [*filter(family.is_alive, self._attached), *others]

    def _ask_to_end(self) -> None:
        if self._ending:
            return
        self._ending = True
        self._notice_scheduler()
        found = self._members()
        ranks = self._ranks(found)
        self._cut_down = bool(ranks) and all(
            it not in self._told and family.dies_of(it, signal.SIGTERM) for it in ranks
        )
        self._tell_ranks(found)
        family.send(found, signal.SIGCONT)

    def _notice_scheduler(self) -> None:
        if self._sentinel.has_had(signal.SIGTERM):
            found = self._members()
            self._told.update(found)
            self._awaited.update(found)

    def _tell_ranks(self, found: list[psutil.Process]) -> None:
        """A program that is no rank, and was told before its own ranks attached, passes the signal on itself."""
        family.send(filter(family.is_keeper, found), signal.SIGTERM)
        untold = []
        for rank in set(self._ranks(found)) - self._awaited:
            outer = [it for it in family.ancestors(rank) if it not in self._attached and not family.is_launcher(it)]
            if self._told.isdisjoint([rank, *outer]):
                untold.append(rank)
                self._told.add(rank)
            self._awaited.add(rank)
        family.send(untold, signal.SIGTERM)

    def _end_stragglers(self, found: list[psutil.Process]) -> None:
        """Each is told once. One that handles SIGTERM is waited for, and one that ignores it is killed."""
        if untold := [it for it in found if it not in self._told]:
            self._awaited.update(it for it in untold if family.catches(it, signal.SIGTERM))
            self._told.update(untold)
            family.send(untold, signal.SIGTERM)
        else:
            family.send(found, signal.SIGKILL)

    def _watch(self) -> None:
        needed_at = searched_at = time.monotonic()
        while True:
            time.sleep(_POLL_S)
            with self._turn:
                code = self._process.poll()
                if self._killed or code == -signal.SIGKILL:
                    family.kill(self._mark, self._process.pid)
                if self._ending and time.monotonic() > searched_at + _SEARCH_S:
                    self._tell_ranks(self._members())  # A launcher may have started more.
                    searched_at = time.monotonic()
                if code is None or any(map(family.is_alive, [*self._awaited, *self._attached])):
                    needed_at = time.monotonic()
                elif not self._members():
                    break
                elif time.monotonic() > needed_at + STRAGGLE_S:
                    self._notice_scheduler()
                    self._end_stragglers([it for it in self._members() if it not in self._awaited])
                    needed_at = time.monotonic()
        self._arrivals.close()
        for carrier in self._carriers:
            carrier.join(STRAGGLE_S)
        self._log.close()
        self._log.flush(FLUSH_S)
        with self._turn, self._reports:
            self._sentinel.close()
            self.exit_code = self._status(code)

    def _status(self, command_code: int) -> int:
        """The first failure of a rank counts. An end by SIGTERM hides no other."""
        if self.refusal:
            return REFUSED
        if self._killed:
            return -signal.SIGKILL
        if self._cut_down and command_code:
            return -signal.SIGTERM
        codes = [code for code in map(int, self._reports.read().split()) if code] or [command_code]
        return next((code for code in codes if code not in ENDED_BY_SIGTERM), codes[0])
