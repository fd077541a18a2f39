"""All the processes of one simulation, wherever its wrappers and MPI have put them, and which of them to signal.

They are known by a mark in their environment, which also finds those that have lost their parents.
"""

from __future__ import annotations

import os
import re
import signal
import stat
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from getopt import GetoptError, getopt
from itertools import chain
from pathlib import Path

import psutil

MARK = "LIVESTEER_SIMULATION"
RANK_SHELL = "livesteer-rank"  # the name of the shell that stands between mpiexec and a rank
TIMER = "timeout"  # it passes a signal to its whole group, and waits only for its own child

_TIMER_OPTIONS = ["foreground", "kill-after=", "preserve-status", "signal=", "verbose"]
_FILTERS = (
    "gzip",
    "pigz",
    "unpigz",
    "bzip2",
    "bzcat",
    "xz",
    "xzcat",
    "zstd",
    "zstdcat",
    "sort",
)  # they catch it to die
_SHELLS = {"sh", "ash", "bash", "dash", "ksh", "zsh", "csh", "tcsh", "fish", "busybox"}
_MPI_LAUNCHERS = {
    "mpiexec",
    "mpirun",
    "hydra_pmi_proxy",
    "hydra_bstrap_proxy",
    "orterun",
    "orted",
    "prterun",
    "prte",
    "prted",
    "srun",
}
_TRAP = re.compile(  # the signals that follow a trap's action, outside comments
    r"""(?<!\S)#.*|\btrap[ \t]+(?:--[ \t]+)?(?!-\s)(?:'[^']*'|"(?:\\[\s\S]|[^"\\])*"|\\.|[^\s'"\\])+"""
    r"""((?:(?:[ \t]|\\\n)+["']?\w+["']?)+)"""
)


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


def descendants(process: psutil.Process) -> list[psutil.Process]:
    with suppress(psutil.Error):
        return process.children(recursive=True)
    return []


def is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def kind_of(process: psutil.Process) -> str:
    """A `launcher` takes most signals as an order to abort."""
    with suppress(psutil.Error):
        program = Path(process.exe()).name
        if program.partition(".")[0] in _MPI_LAUNCHERS:
            return "launcher"
        if program.split("-")[0].rstrip("0123456789.") in _SHELLS:
            return RANK_SHELL if RANK_SHELL in process.cmdline()[3:4] else "shell"
    return "program"


@dataclass
class Recipients:
    handlers: list[psutil.Process] = field(default_factory=list)  # the outermost
    in_the_way: list[psutil.Process] = field(default_factory=list)  # must die before a script's trap can run
    # Scripts that must not have SIGTERM yet, each with those of its commands that handle it.
    scripts: dict[psutil.Process, list[psutil.Process]] = field(default_factory=dict)


def recipients(processes: list[psutil.Process], number: int) -> Recipients:
    """A handler looks after its own children: a second signal could cut their saving short, or end needed workers."""
    children: dict[int, list[psutil.Process]] = {}
    for process in processes:
        with suppress(psutil.Error):
            children.setdefault(process.ppid(), []).append(process)
    found = Recipients()

    def handlers_from(process: psutil.Process, may_die: bool) -> list[psutil.Process]:
        """MPI kills all ranks if a signal ends one, unless our own shell stands between."""
        kind, below = kind_of(process), children.get(process.pid, [])
        catches = _has(process, "SigCgt", number)
        if kind == "program" and catches and name_of(process) not in (TIMER, *_FILTERS):
            return [process]
        may_die = kind == RANK_SHELL or (may_die and kind != "launcher")

        def within(commands: list[psutil.Process]) -> dict[psutil.Process, list[psutil.Process]]:
            return {it: handlers for it in commands if (handlers := handlers_from(it, may_die))}

        if kind != "shell":
            inner = within(below)
            if inner and number == signal.SIGTERM and may_die and _is_waiting_driver(process):
                found.scripts[process] = list(inner)
            return [*chain(*inner.values())]
        foreground = [child for child in below if _is_foreground(child, process)]  # a trap waits for these
        first = within(foreground)
        can_wait = number == signal.SIGTERM and may_die
        # A trap on EXIT makes bash catch every fatal signal, if only to run that trap and die.
        in_doubt = catches and _has(process, "SigCgt", signal.SIGVTALRM)
        traps = _names_trap(process, number) and not (first and can_wait) if in_doubt else catches
        later = {} if traps else within([child for child in below if child not in foreground])
        handlers = [*chain(*first.values(), *later.values())]
        if not catches or (handlers and not traps):
            if handlers and can_wait:
                found.scripts[process] = list(first or later)
            return handlers
        if not handlers and not (foreground != below and all(map(_is_sleep, foreground))):
            for child in foreground:  # which grows
                foreground += children.get(child.pid, [])
            found.in_the_way += foreground
        # Once a `timeout` has passed SIGTERM on, it ignores another, as from the trap.
        # But it may pass it on twice, and starts the clock of -k, so one that no trap can signal is left out.
        timers = [it for it in foreground if name_of(it) == TIMER and _may_be_a_job(it, process, below)]
        timed = {it: timer for timer in timers for it in children.get(timer.pid, [])}
        return [process, *[timed.get(it, it) if number == signal.SIGTERM else it for it in handlers]]

    for parent in children.keys() - {process.pid for process in processes}:
        for process in children[parent]:
            found.handlers += handlers_from(process, True)
    return found


def handling(processes: list[psutil.Process], number: int) -> list[psutil.Process]:
    return [it for it in processes if _has(it, "SigCgt", number)]


def left_to_trap(script: psutil.Process) -> dict[psutil.Process, psutil.Process]:
    """The handlers of SIGTERM that a script's trap may tell, each with the command that it is a part of.

    Other process groups of its session are left out. One that was stopped as its parent ended would get SIGHUP.
    """
    found: dict[psutil.Process, psutil.Process] = {}
    with suppress(psutil.Error):
        session = _session_of(script)
        for command in script.children() if kind_of(script) == "shell" else ():
            parts = [
                it
                for it in (command, *descendants(command))
                if group_of(it) == group_of(script) or _session_of(it) != session
            ]
            found |= {it: command for it in handling(parts, signal.SIGTERM) if kind_of(it) in ("program", "shell")}
    return found


def statuses_at_limit(timer: psutil.Process) -> tuple[int, ...]:
    """Those by which a `timeout` shows that it has sent SIGTERM to its whole group."""
    words = []
    with suppress(psutil.Error):
        words = timer.cmdline()[1:]
    try:
        options = dict(getopt(words, "fk:ps:v", _TIMER_OPTIONS)[0])
    except GetoptError:
        return ()
    name = (options.get("-s") or options.get("--signal") or "TERM").upper().removeprefix("SIG")
    if name not in ("TERM", str(int(signal.SIGTERM))) or options.keys() & {"-f", "--foreground"}:
        return ()
    return (128 + signal.SIGTERM, -signal.SIGTERM) if options.keys() & {"-p", "--preserve-status"} else (124,)


def ancestors(process: psutil.Process) -> list[psutil.Process]:
    with suppress(psutil.Error):
        return process.parents()
    return []


def _session_of(process: psutil.Process) -> int | None:
    with suppress(OSError):
        return os.getsid(process.pid)
    return None


def group_of(process: psutil.Process) -> int | None:
    with suppress(OSError):
        return os.getpgid(process.pid)
    return None


def _names_trap(shell: psutil.Process, number: int) -> bool:
    """Whether the script's text sets one. bash keeps its script open as descriptor 255."""
    with suppress(OSError, psutil.Error):
        script = Path(f"/proc/{shell.pid}/fd/255")
        text = script.read_text("latin-1") if script.is_file() else "\n".join(shell.cmdline())
        name = signal.Signals(number).name
        named = {word.upper() for words in _TRAP.findall(text) for word in re.findall(r"\w+", words)}
        return bool(named & {name, name.removeprefix("SIG"), str(int(number))})
    return False


def open_what_it_reads(shell: psutil.Process) -> list[int]:
    """The pipes by which it reads its commands' output, as in `result=$(solver)`. Nothing else empties them."""
    below = descendants(shell)
    written = {_pipe(it, number) for it in below for number in (1, 2)} - {None, _pipe(shell, 1), _pipe(shell, 2)}
    written -= {pipe for it in below for pipe in _read_by(it).keys() - {_pipe(it, 1), _pipe(it, 2)}}
    opened = []
    for pipe, path in _read_by(shell).items():
        if pipe in written:
            with suppress(OSError):
                opened.append(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
                os.set_blocking(opened[-1], True)
    return opened


def _read_by(process: psutil.Process) -> dict[tuple[int, int], Path]:
    found = {}
    with suppress(OSError):
        for path in Path(f"/proc/{process.pid}/fd").iterdir():
            if (pipe := _pipe(process, int(path.name))) and path.lstat().st_mode & stat.S_IRUSR:
                found[pipe] = path
    return found


def _pipe(process: psutil.Process, descriptor: int) -> tuple[int, int] | None:
    with suppress(OSError):
        status = os.stat(f"/proc/{process.pid}/fd/{descriptor}")
        return (status.st_dev, status.st_ino) if stat.S_ISFIFO(status.st_mode) else None
    return None


def _is_waiting_driver(process: psutil.Process) -> bool:
    """A Python script that does nothing until its command has ended. One that feeds or serves it must run on."""
    with suppress(OSError, psutil.Error):
        is_waiting = Path(f"/proc/{process.pid}/wchan").read_text() == "do_wait" and process.num_threads() == 1
        return is_waiting and Path(process.exe()).name.startswith("python")
    return False


def _is_sleep(process: psutil.Process) -> bool:
    """With which a script watches a command in the background. `set -e` would take its death for a failure."""
    return name_of(process) == "sleep"


def name_of(process: psutil.Process) -> str:
    with suppress(psutil.Error):
        return process.name()
    return ""


def pause(processes: Iterable[psutil.Process]) -> None:
    deadline = time.monotonic() + 1.0
    for process in processes:
        with suppress(psutil.Error):
            process.suspend()
            while process.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE) and time.monotonic() < deadline:
                time.sleep(0.001)


def exit_code(process: psutil.Process) -> int:
    """Of one whose parent has not yet asked for it, or else 0."""
    with suppress(OSError, psutil.Error):
        if process.is_running() and process.status() == psutil.STATUS_ZOMBIE:
            return os.waitstatus_to_exitcode(int(Path(f"/proc/{process.pid}/stat").read_bytes().split()[-1]))
    return 0


def pending(pid: int) -> set[int]:
    """The signals that wait for a process because it is stopped, or blocks them."""
    return _signals(pid, "ShdPnd")


def _has(process: psutil.Process, mask: str, number: int) -> bool:
    return number in _signals(process.pid, mask)


def _signals(pid: int, mask: str) -> set[int]:
    with suppress(OSError):
        bits = int(Path(f"/proc/{pid}/status").read_bytes().partition(f"\n{mask}:".encode())[2].split()[0], 16)
        return {bit + 1 for bit in range(bits.bit_length()) if bits >> bit & 1}
    return set()


def _is_foreground(child: psutil.Process, shell: psutil.Process) -> bool:
    """A script's `&` takes a command's input away, and makes it ignore SIGINT and SIGQUIT. Either sign can be lost."""
    source = _file(child, 0)
    if source != os.devnull and source in (_file(shell, 1), _file(shell, 2)):  # as in `exec > >(tee log)`
        return False
    if source == _file(shell, 0) != os.devnull:
        return True
    if source == os.devnull and (_is_deaf(child) or _has(child, "SigCgt", signal.SIGQUIT)):
        return False
    return not all(map(_is_deaf, [child, *descendants(child)]))  # `time` ignores them only for itself


def _may_be_a_job(timer: psutil.Process, shell: psutil.Process, commands: list[psutil.Process]) -> bool:
    """`timeout` hides the signs of `&`, but what reads its output keeps them, or under `set -m` shares its group.

    In a loop that reads a file, `&` leaves no sign at all.
    """
    if not _pipe(shell, 0) or _file(timer, 0) != _file(shell, 0):
        return True
    outputs = {_file(timer, 1), _file(timer, 2)} - {_file(shell, 1), _file(shell, 2)}
    readers = [it for it in commands if _file(it, 0) in outputs]
    return any(_has(it, "SigIgn", signal.SIGQUIT) or group_of(it) == timer.pid for it in readers)


def _is_deaf(process: psutil.Process) -> bool:
    """To the keyboard. bash ignores SIGQUIT in any case."""
    return _has(process, "SigIgn", signal.SIGINT) or (
        kind_of(process) != "shell" and _has(process, "SigIgn", signal.SIGQUIT)
    )


def _file(process: psutil.Process, descriptor: int) -> str:
    with suppress(OSError):
        return os.readlink(f"/proc/{process.pid}/fd/{descriptor}")
    return os.devnull


def send(processes: Iterable[psutil.Process], *numbers: int) -> None:
    for process in processes:
        with suppress(psutil.Error):
            for number in numbers:
                process.send_signal(number)


def end(mark: str, grace_s: float) -> None:
    """SIGTERM, and SIGKILL for all that are left after `grace_s`."""
    found, deadline = members(mark), time.monotonic() + grace_s
    first = recipients(found, signal.SIGTERM)
    send(first.handlers + first.in_the_way or found, signal.SIGTERM)
    send(found, signal.SIGCONT)
    while any(map(is_alive, found)) and time.monotonic() < deadline:
        time.sleep(0.01)
    kill(mark)


def kill(mark: str, session: int | None = None) -> None:
    while found := members(mark, session):
        send(found, signal.SIGKILL)
        time.sleep(0.01)
