"""A supervisor forks processes from itself, and starts them again when they die.

A child has its imports from the first moment, and shares their pages with its siblings. So a dead agent is back in
milliseconds, and a thousand fit on one machine. The supervisor has one thread, which makes forking safe.

Nothing outlives its owner. The owner holds one end of a socket; when that closes, however the owner died, the
supervisor ends the owner's simulations, then its own descendants, and removes their shared memory. If the supervisor is
killed, the kernel kills its children. A role that has frozen is killed and started again; see watchdog.py.
"""

from __future__ import annotations

import logging
import os
import selectors
import shutil
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
import psutil
from msgspec import Struct
from msgspec.structs import replace

from livesteer.launch import collecting, family, process_list, roles, system
from livesteer.launch.watchdog import Heartbeat, Watchdog
from livesteer.model.errors import SteeringError, UsageError

GRACE_S = 3.0  # from SIGTERM to SIGKILL
SAVE_S = 60.0  # the same for a simulation whose owner has been killed, since it may write a checkpoint
SETTLED_S = 2.0  # a child that fails sooner than this waits before its next start
PAUSE_S_MAX = 5.0
EXIT_USAGE = 2  # starting again won't help
_ASK_S = 0.25

logger = logging.getLogger(__name__)


class Job(Struct, frozen=True):
    """A steering role, or any other program."""

    name: str
    role: roles.Role | None = None
    argv: list[str] = []
    env: dict[str, str] = {}
    cores: list[int] = []
    output: str | None = None  # a file for both stdout and stderr
    restart: bool = False
    may_freeze: bool = False  # A role that is stopped on purpose is left so.


class JobState(Struct):
    pid: int | None = None
    exit_code: int | None = None  # of the last to end; negative for a signal
    failures: int = 0  # in a row, each soon after its start


class Start(Struct, tag=True):
    job: Job


class End(Struct, tag=True):
    """Signal a child, and don't start it again."""

    name: str
    number: int


class ListProcesses(Struct, tag=True):
    name: str | None = None  # None for all


Instruction = Start | End | ListProcesses
Answer = dict[str, JobState] | str  # the children concerned, or what went wrong


class Supervisor:
    """Runs jobs as forked children. `_running` has the live ones, and `_due` says when the others start again."""

    def __init__(
        self, control: socket.socket | None = None, private: Sequence[int] = (), mark: str = "", tells: bool = True
    ) -> None:
        """`private` are descriptors that children must not keep open. `mark` is that of the owner's simulations.

        Of an owner's supervisors only one `tells` those to end, so that no rank is signalled twice.
        """
        self._mark = mark
        self._tells = tells
        self.children: dict[str, JobState] = {}
        self.gave_up = False
        self._control = control
        self._jobs: dict[str, Job] = {}
        self._running: dict[int, tuple[str, float]] = {}
        self._due: dict[str, float] = {}
        self._watchdog = Watchdog()
        self._ending = False
        self._lingering = False  # it is ending, and its roles may still be serving the simulation
        self._unread = b""
        self._woken, wake = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._private = [*private, self._woken, wake, *([control.fileno()] if control else [])]
        signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.signal(signal.SIGCONT, self._watchdog.put_off)
        for number in roles.END_SIGNALS:
            signal.signal(number, self._signalled)
        system.adopt_orphans()

    def _signalled(self, number: int, _: object) -> None:
        """A scheduler signals the whole job. An owner then decides how long the simulation may take to end."""
        if not self._control:
            self._lingering = number == signal.SIGTERM and (self._lingering or not self._ending)
            self._ending = True
            for pid in self._running:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

    def serve(self, wanted: Callable[[], list[Job]] | None = None) -> None:
        """Until the owner's end. With no owner, until a signal or until nothing is left to run.

        It keeps asking what is `wanted`, and starts any job that it has never had.
        """
        selector = selectors.PollSelector()  # which has no descriptor for children to inherit
        selector.register(self._woken, selectors.EVENT_READ)
        if self._control:
            selector.register(self._control, selectors.EVENT_READ)
        try:
            while not self._ending and (self._control or self._running or self._due):
                wait_s = min([self._watchdog.due_at, *self._due.values()]) - time.monotonic()
                ready = [key.fileobj for key, _ in selector.select(min(wait_s, _ASK_S) if wanted else wait_s)]
                if self._woken in ready:
                    os.read(self._woken, 4096)
                self._reap()
                if time.monotonic() >= self._watchdog.due_at:
                    self._kill_the_frozen()
                for job in wanted() if wanted else ():
                    if job.name not in self._jobs and not self._ending:
                        self.start(job)
                if not self._ending:
                    self._start_those_due()
                if self._control and self._control in ready:
                    self._take_monitors(self._control)
        finally:
            self._end_all()

    def start(self, job: Job) -> None:
        child = self.children.setdefault(job.name, JobState())
        self._jobs[job.name] = job
        self._due.pop(job.name, None)
        if child.pid is not None:
            return
        if job.role:
            roles.hold_port(job.role)
        parent, heartbeat = os.getpid(), self._watchdog.watch(job.name)
        # Blocked across the fork, so that a signal meant for the child never runs the supervisor's handler there.
        signal.pthread_sigmask(signal.SIG_BLOCK, roles.END_SIGNALS)
        try:
            child.pid = os.fork() or self._become(job, parent, heartbeat)
        finally:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, roles.END_SIGNALS)
        self._running[child.pid] = (job.name, time.monotonic())
        if job.role:
            process_list.register(Path(job.role.folder), job.role.process(child.pid))

    def _kill_the_frozen(self) -> None:
        jobs = [(job, pid) for pid, (name, _) in self._running.items() if not (job := self._jobs[name]).may_freeze]
        watched = {job.name: pid for job, pid in jobs if job.role and job.restart}
        for name in self._watchdog.frozen(watched):
            os.kill(watched[name], signal.SIGKILL)
            logger.warning("%s was frozen, and has been killed", name)

    def _start_those_due(self) -> None:
        for name in [name for name, due in self._due.items() if due <= time.monotonic()]:
            self._start_again(name)

    def _start_again(self, name: str) -> None:
        job = self._jobs[name]
        try:
            self.start(replace(job, role=job.role and replace(job.role, restarted=True, asked_to_end=self._ending)))
        except OSError as error:
            logger.error("cannot start %s: %s", name, error)
            self._due[name] = time.monotonic() + PAUSE_S_MAX

    def _become(self, job: Job, parent: int, heartbeat: Heartbeat) -> NoReturn:
        code = 1
        try:
            system.die_with(parent)
            os.setsid()
            signal.set_wakeup_fd(-1)
            for number in (signal.SIGCHLD, signal.SIGCONT, *roles.END_SIGNALS):
                signal.signal(number, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, roles.END_SIGNALS)
            for descriptor in self._private:
                os.close(descriptor)
            _run(job, heartbeat)
            code = 0
        except (SteeringError, OSError) as error:
            print(f"{job.name}: {error}", file=sys.stderr)
            # A file that could be read at an earlier start may be on a file system that is away for a moment.
            passing = isinstance(error.__cause__, OSError) and self.children[job.name].exit_code is not None
            code = EXIT_USAGE if isinstance(error, UsageError) and not passing else 1
        except BaseException:
            traceback.print_exc()
        finally:
            with suppress(OSError):
                sys.stdout.flush()
                sys.stderr.flush()
            os._exit(code)

    def _reap(self) -> None:
        with suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if ended[0] in self._running:
                    self._ended(ended[0], os.waitstatus_to_exitcode(ended[1]))

    def _ended(self, pid: int, code: int) -> None:
        name, started = self._running.pop(pid)
        with suppress(ProcessLookupError, PermissionError):
            os.killpg(pid, signal.SIGKILL)  # whatever it left behind
        child, now = self.children[name], time.monotonic()
        failed = code not in (0, -signal.SIGKILL, -signal.SIGTERM) and now - started < SETTLED_S
        child.pid, child.exit_code, child.failures = None, code, child.failures + 1 if failed else 0
        self.gave_up = code == EXIT_USAGE and not self._control
        job = self._jobs[name]
        is_missed = self._lingering and code < 0 and job.role and job.role.linger_s  # the ranks may be closing
        if (self._ending and not is_missed) or self.gave_up or not job.restart:
            return
        pause_s = min(PAUSE_S_MAX, 0.05 * 2 ** min(child.failures, 10)) if failed else 0.0
        logger.warning("%s %s; starting it again in %.1f s", name, describe_exit(code), pause_s)
        self._due[name] = now + pause_s

    def _take_monitors(self, control: socket.socket) -> None:
        try:
            data = control.recv(1 << 16)
            *lines, self._unread = (self._unread + data).split(b"\n")
            for line in lines:
                control.sendall(msgspec.json.encode(self._obey(msgspec.json.decode(line, type=Instruction))) + b"\n")
        except ConnectionError:
            data = b""
        self._ending |= not data

    def _obey(self, order: Instruction) -> Answer:
        if isinstance(order, Start):
            try:
                self.start(order.job)
            except OSError as error:
                return f"cannot start {order.job.name}: {error}; check `ulimit -u`, kernel.pid_max and free memory"
        name = order.job.name if isinstance(order, Start) else order.name
        if name is None:
            return self.children
        child = self.children.get(name, JobState())
        if isinstance(order, End) and name in self._jobs:
            self._jobs[name] = replace(self._jobs[name], restart=False)
            self._due.pop(name, None)
            if child.pid is not None:
                os.kill(child.pid, order.number)
        return {name: child}

    def _end_all(self) -> None:
        self._ending = True
        if self._mark:
            family.end(self._mark, SAVE_S, self._tells)
        for pid in self._running:
            os.kill(pid, signal.SIGTERM)
            os.kill(pid, signal.SIGCONT)
        linger_s = max((job.role.linger_s for job in self._jobs.values() if job.role), default=0.0)
        deadline = time.monotonic() + linger_s + GRACE_S
        self._due = {name: due for name, due in self._due.items() if linger_s and not self.children[name].failures}
        while (self._running or (self._lingering and self._due)) and time.monotonic() < deadline:
            time.sleep(0.01)
            self._reap()
            if self._watchdog.was_asked_for_time():
                deadline = max(deadline, time.monotonic() + collecting.ASK_S + GRACE_S)
            if self._lingering:
                self._start_those_due()
        self._lingering = False
        while descendants := psutil.Process().children(recursive=True):
            for process in descendants:
                with suppress(psutil.NoSuchProcess):
                    process.kill()
            time.sleep(0.01)
            self._reap()


def _run(job: Job, heartbeat: Heartbeat) -> None:
    if job.output:
        output = os.open(job.output, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        os.dup2(output, 1)
        os.dup2(output, 2)
        os.close(output)
    if job.cores:
        os.sched_setaffinity(0, job.cores)
    if job.role is None:
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        os.execvpe(job.argv[0], job.argv, job.env)
    system.name_process(job.name)
    roles.run(job.role, heartbeat.keep_beating, heartbeat.ask_for_time)


def describe_exit(code: int) -> str:
    return f"was ended by signal {-code} ({signal.strsignal(-code)})" if code < 0 else f"exited with code {code}"


class Setup(Struct):
    """What an owner tells a new supervisor."""

    control: int
    locks: list[int]
    kinds: list[str]  # the roles whose modules to import
    shm_dir: str


def main() -> None:
    setup = msgspec.json.decode(sys.argv[1], type=Setup)
    try:
        system.prepare()
        roles.log_as("supervisor")
        for kind in setup.kinds:
            roles.preload(kind)
        Supervisor(
            socket.socket(fileno=setup.control), setup.locks, f"{setup.shm_dir}/", "agent" in setup.kinds
        ).serve()
    finally:
        shutil.rmtree(setup.shm_dir, ignore_errors=True)
