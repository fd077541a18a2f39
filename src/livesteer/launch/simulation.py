"""A simulation that a local cluster has started. It is a child of the cluster's owner, and of no steering process.

A signal goes to the outermost processes that handle it. The rest, such as a script, a `tee` or the solver's workers,
would die of it while the solver still needs them. They get SIGTERM only if they outlast the handlers. Meanwhile
a script is kept stopped, so that it starts no next stage. If a scheduler has signalled them all, none is told again.
Nor is one that a script's trap has told. It is held for a moment, so that the signal stays pending, and two are one.
"""

from __future__ import annotations

import fcntl
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from pathlib import Path

import psutil

from livesteer.launch import family
from livesteer.launch.folder import LaunchError
from livesteer.launch.output import Outlet
from livesteer.launch.sentinel import Sentinel
from livesteer.wire.splice import F_SETPIPE_SZ

SALTMARSH = (sys.executable, "-P", "-m", "saltmarsh")
ENDED_AS_ASKED = (0, -signal.SIGTERM, 128 + signal.SIGTERM)  # as we and a shell report it
STRAGGLE_S = 1.0  # how long a process may outlast the handlers before it is told too
FLUSH_S = 5.0  # the longest wait for a disk to take the last output
_POLL_S = 0.05
_CENSUS_S = 0.5
_PIPE_BYTES = 1 << 20
_HEARD = (signal.SIGINT, signal.SIGQUIT, signal.SIGTERM)


def _hear() -> None:
    """An owner that was started with `&` ignores some of these, and all that it starts would too."""
    for number in _HEARD:
        signal.signal(number, signal.SIG_DFL)


class Simulation:
    def __init__(
        self,
        argv: Sequence[str],
        env: Mapping[str, str],
        mark: str,
        cores: Sequence[int],
        output: Path,
        new_ranks: Callable[[], Iterable[psutil.Process]],
        echo: Outlet | None = None,
    ) -> None:
        self.exit_code: int | None = None  # once all its processes have ended; negative for a signal
        self._mark, self._echo, self._new_ranks = mark, echo, new_ranks
        self._timed_ranks: set[tuple[psutil.Process, psutil.Process]] = set()  # each with an inner `timeout` above it
        self._turn = threading.Lock()
        self._present: set[psutil.Process] | None = None  # when it was asked to end
        self._told: set[psutil.Process] = set()
        self._awaited: set[psutil.Process] = set()  # those of the told that handle SIGTERM
        self._paused: dict[psutil.Process, list[psutil.Process]] = {}  # scripts, and their commands that were told
        self._failure = 0  # of such a command, which its script had no chance to pass on
        self._held: dict[psutil.Process, tuple[psutil.Process, float]] = {}  # with its command, and until when
        self._told_by_trap: set[psutil.Process] = set()  # commands, which their scripts may not wait for
        self._job_is_ending = False  # all its processes have had SIGTERM from outside
        self._aborted = False  # ranks under mpiexec were asked to end, and none handled that
        self._killed = False
        self._log = Outlet(os.open(output, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600))
        reader, writer = os.pipe()
        with suppress(OSError):
            fcntl.fcntl(writer, F_SETPIPE_SZ, _PIPE_BYTES)
        self._carrier = threading.Thread(target=self._carry, args=(reader,), name="simulation output", daemon=True)
        self._carrier.start()
        own_cores = os.sched_getaffinity(0)
        try:
            os.sched_setaffinity(0, cores or own_cores)  # of this thread, which the child inherits
            self._process = subprocess.Popen(
                argv,
                env={**env, family.MARK: mark},
                stdin=subprocess.PIPE,  # empty, but not the /dev/null by which a background command is known
                stdout=writer,
                stderr=writer,
                start_new_session=True,
                preexec_fn=_hear if signal.SIG_IGN in map(signal.getsignal, _HEARD) else None,
            )
        except OSError as error:
            raise LaunchError(f"cannot start {argv[0]}: {error}") from error
        finally:
            os.sched_setaffinity(0, own_cores)
            os.close(writer)
        assert self._process.stdin
        self._process.stdin.close()
        self._timed_out: tuple[int, ...] | None = None  # the statuses that mean so, if the command is a `timeout`
        self._sentinel = Sentinel()
        self._watcher = threading.Thread(target=self._watch, name="simulation", daemon=True)
        self._watcher.start()

    @property
    def pid(self) -> int:
        return self._process.pid

    @property
    def ended_as_asked(self) -> bool:
        """Not if a scheduler's signal killed the command: nobody saw how a script's solver then fared."""
        return self.exit_code in ENDED_AS_ASKED and not (self._job_is_ending and self.exit_code == -signal.SIGTERM)

    def signal(self, number: int) -> None:
        """After SIGTERM it may take as long as it needs."""
        with self._turn:
            found = self._members()
            if number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT):
                self._killed |= number == signal.SIGKILL and bool(found)
                family.send(found, number)
            elif number == signal.SIGTERM:
                self._ask_to_end(found)
            elif found and not self._sentinel.has_had(number):
                programs = [process for process in found if family.kind_of(process) == "program"]
                family.send(family.recipients(found, number).handlers or programs, number)

    def close(self, grace_s: float) -> None:
        self.signal(signal.SIGTERM)
        self._watcher.join(grace_s)
        self.signal(signal.SIGKILL)
        self._watcher.join()

    def _members(self) -> list[psutil.Process]:
        return family.members(self._mark, self._process.pid) if self.exit_code is None else []

    def _ask_to_end(self, found: list[psutil.Process]) -> None:
        if found and (told := self._told_already(found)):
            self._present = {*found, *(self._present or ())}
            self._told.update(told)
            self._awaited.update(told)
            family.send(found, signal.SIGCONT)
            reached = {*told, *chain(*map(family.descendants, told))}
            found = [it for it in found if it not in reached]
        first = family.recipients(found, signal.SIGTERM)
        handlers, in_the_way = first.handlers, first.in_the_way
        self._pause({it: commands for it, commands in first.scripts.items() if it not in self._told})
        kinds = {it: family.kind_of(it) for it in found}
        if self._present is None:
            self._present = set(found)
            self._aborted = not handlers and any(it.pid == self.pid and kinds[it] == "launcher" for it in found)
        family.send([it for it in found if kinds[it] == family.RANK_SHELL], signal.SIGTERM)
        self._tell(handlers + in_the_way or [it for it in found if kinds[it] != "launcher"] or found, handlers)
        family.send([it for it in found if it not in self._paused and it not in self._held], signal.SIGCONT)

    def _told_already(self, found: list[psutil.Process]) -> list[psutil.Process]:
        """Those to wait for, if a scheduler or `timeout` has ended it. A saving solver may have no handler left."""
        if self._sentinel.has_had(signal.SIGTERM):
            self._job_is_ending = True
            return found
        if self._present is not None or self._process.returncode is None:
            return []
        # Only its script knows whether an inner one ran out. A rank that outlasts it is the sign.
        groups = {timer.pid for rank, timer in self._timed_ranks if rank in found and timer not in found}
        if self._process.returncode in (self._timed_out or ()):
            groups.add(self.pid)
        return [it for it in found if family.group_of(it) in groups]

    def _pause(self, scripts: dict[psutil.Process, list[psutil.Process]]) -> None:
        """What they would have read from their commands goes to the run's output."""
        fresh = scripts.keys() - self._paused.keys()
        self._paused |= scripts
        family.pause(self._paused)
        for script in fresh:
            for reader in family.open_what_it_reads(script):
                threading.Thread(target=self._copy, args=(reader,), name="a script's input", daemon=True).start()

    def _tell_scripts(self, overdue: bool) -> bool:
        """The innermost ones, once all that they started has ended, such as the rest of a pipe."""
        due = [
            script
            for script in self._paused
            if not any(it in self._paused or (family.is_alive(it) and not overdue) for it in family.descendants(script))
        ]
        for script in due:
            self._note_failures(self._paused.pop(script))
        self._tell(due, due)
        family.send(due, signal.SIGCONT)
        return bool(due)

    def _note_failures(self, commands: Iterable[psutil.Process]) -> None:
        for code in map(family.exit_code, commands):
            self._failure = self._failure if code in ENDED_AS_ASKED else code

    def _tell(self, processes: list[psutil.Process], handlers: list[psutil.Process]) -> None:
        self._told.update(processes)
        self._awaited.update(handlers)
        for script in handlers:  # the outer ones first
            left = {it: command for it, command in family.left_to_trap(script).items() if it not in self._paused}
            family.pause(left)
            until = (self._held[script][1] if script in self._held else time.monotonic()) + STRAGGLE_S
            self._held |= {it: (command, until) for it, command in left.items()}
        family.send(processes, signal.SIGTERM)

    def _release_held(self) -> None:
        """As soon as a trap has told one. If we have, a signal from the trap may yet come, and must merge with ours."""
        for process, (command, until) in list(self._held.items()):
            is_due = time.monotonic() >= until
            if signal.SIGTERM in family.pending(process.pid):
                is_due |= process not in self._told
                self._told.add(process)
                self._awaited.add(process)
                self._told_by_trap.add(command)
            if is_due:
                family.send([process], signal.SIGCONT)
                del self._held[process]

    def _reap_orphans(self) -> None:
        """Those that the owner has adopted. To a script that waits for one to end, a zombie is still there."""
        for process in self._present or ():
            with suppress(psutil.Error, OSError):
                if (
                    process.pid != self.pid
                    and process.status() == psutil.STATUS_ZOMBIE
                    and process.ppid() == os.getpid()
                ):
                    self._note_failures({process} & self._told_by_trap)
                    os.waitpid(process.pid, os.WNOHANG)

    def _notice_timer(self, command: psutil.Process) -> None:
        """`env` or a script may become one."""
        if self._timed_out is None and family.name_of(command) == family.TIMER:
            self._timed_out = family.statuses_at_limit(command)

    def _notice_inner_timers(self) -> None:
        for rank in self._new_ranks():
            timers = [it for it in family.ancestors(rank) if it.pid != self.pid and family.name_of(it) == family.TIMER]
            self._timed_ranks.update((rank, it) for it in timers if family.statuses_at_limit(it))

    def _watch(self) -> None:
        needed_at, counted_at, command = time.monotonic(), time.monotonic(), psutil.Process(self.pid)
        while True:
            self._notice_timer(command)
            time.sleep(_POLL_S)
            self._notice_timer(command)  # before it is reaped
            with self._turn:
                code, overdue = self._process.poll(), time.monotonic() > needed_at + STRAGGLE_S
                if self._killed or code == -signal.SIGKILL:
                    family.kill(self._mark, self._process.pid)
                if time.monotonic() > counted_at + _CENSUS_S:
                    self._notice_inner_timers()
                    counted_at = time.monotonic()
                self._release_held()
                self._reap_orphans()
                awaited = self._awaited.difference(*map(family.ancestors, self._paused))  # those wait for the paused
                needed = (code is None and self._present is None) or any(map(family.is_alive, awaited))
                if needed or self._tell_scripts(overdue):
                    needed_at = time.monotonic()
                elif code is not None and not self._members():
                    break
                elif overdue:
                    self._end_stragglers(self._members(), orphans=code is not None)
                    needed_at = time.monotonic()
        with self._turn:
            self._job_is_ending |= code == -signal.SIGTERM and self._sentinel.has_had(signal.SIGTERM)
            self._sentinel.close()
        self._note_failures(self._told_by_trap)
        self._carrier.join(STRAGGLE_S)
        self._log.flush(FLUSH_S)
        if self._failure and code in ENDED_AS_ASKED:
            code = self._failure
        self.exit_code = -signal.SIGKILL if self._killed else -signal.SIGTERM if self._aborted else code

    def _end_stragglers(self, found: list[psutil.Process], orphans: bool) -> None:
        """A program that has been started since it was asked, such as a copy of the results, is left to finish."""
        if self._present is None:
            return self._ask_to_end(found)
        first = family.recipients(found, signal.SIGTERM)
        handlers, in_the_way = first.handlers, first.in_the_way
        spared = {it for handler in handlers for it in family.descendants(handler)}
        own = [it for it in self._present.intersection(found) - spared if family.kind_of(it) in ("program", "shell")]
        own = [it for it in own if not (handlers and family.name_of(it) == family.TIMER)]  # it would tell them again
        own += self._present.intersection(in_the_way)
        if untold := [it for it in (found if self._aborted else {*handlers, *own}) if it not in self._told]:
            self._tell(untold, handlers)
        elif orphans:
            family.send([it for it in found if it in self._present], signal.SIGKILL)  # they ignore SIGTERM

    def _carry(self, reader: int) -> None:
        self._copy(reader)
        self._log.close()

    def _copy(self, reader: int) -> None:
        while data := os.read(reader, _PIPE_BYTES):
            self._log.write(data)
            if self._echo and not self._aborted:  # mpiexec reports the end that was asked for as a crash
                self._echo.write(data)
        os.close(reader)
