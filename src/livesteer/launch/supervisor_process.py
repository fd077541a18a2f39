"""The owner's end of a supervisor. The supervisor is a fresh interpreter, so it inherits no threads and no modules."""

from __future__ import annotations

import socket
import subprocess
import sys
import threading
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from livesteer.launch.folder import LaunchError
from livesteer.launch.supervisor import Answer, End, Instruction, Job, JobState, ListProcesses, Setup, Start

# The collector stays off until the imports are done, since they leave no garbage.
_PROGRAM = "import gc; gc.disable(); from livesteer.launch.supervisor import main; main()"


class SupervisorDied(LaunchError):
    pass


class SupervisorProcess:
    def __init__(self, kinds: list[str], shm_dir: str, locks: list[int], output: Path) -> None:
        self._output = output
        self._turn = threading.Lock()
        self._control, theirs = socket.socketpair()
        self._answers = self._control.makefile("rb")
        setup = msgspec.json.encode(Setup(theirs.fileno(), locks, kinds, shm_dir)).decode()
        with theirs, output.open("ab") as file:
            # In its own session, it survives a signal to the owner's whole process group, and cleans up.
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", _PROGRAM, setup],
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                pass_fds=[theirs.fileno(), *locks],
                start_new_session=True,
            )

    def ask(self, order: Instruction) -> dict[str, JobState]:
        line = b""
        with self._turn, suppress(ConnectionError):
            self._control.sendall(msgspec.json.encode(order) + b"\n")
            line = self._answers.readline()
        if not line:
            raise SupervisorDied(f"the supervisor has died, and its processes with it.\n{tail(self._output)}")
        answer: Answer = msgspec.json.decode(line, type=Answer)
        if isinstance(answer, str):
            raise LaunchError(answer)
        return answer

    def close(self) -> None:
        """Returns when the supervisor and all its descendants have ended."""
        with suppress(OSError):
            self._control.shutdown(socket.SHUT_RDWR)  # which reaches it even if we have forked since
        self._process.terminate()  # it doesn't read the socket until its imports are done
        self._process.wait()
        self._answers.close()
        self._control.close()


class Supervision:
    """Keeps jobs running under a supervisor, and under a new one if that is killed."""

    def __init__(self, kinds: list[str], shm_dir: str, locks: list[int], output: Path) -> None:
        self._new = partial(SupervisorProcess, kinds, shm_dir, locks, output)
        self._supervisor = self._new()
        self._wanted: dict[str, Job] = {}
        self._turn = threading.Lock()
        self._closed = False

    def start(self, job: Job) -> None:
        self._ask(Start(job))
        self._wanted[job.name] = job

    def amend(self, name: str, may_freeze: bool) -> None:
        if (job := self._wanted.get(name)) and job.may_freeze != may_freeze:
            self.start(replace(job, may_freeze=may_freeze))

    def end(self, name: str, number: int) -> None:
        self._wanted.pop(name, None)
        self._ask(End(name, number))

    def children(self, name: str | None = None) -> dict[str, JobState]:
        return self._ask(ListProcesses(name))

    def close(self) -> None:
        self._closed = True
        self._supervisor.close()

    def _ask(self, order: Instruction) -> dict[str, JobState]:
        with self._turn:
            try:
                return self._supervisor.ask(order)
            except SupervisorDied:
                if self._closed:
                    raise
            self._supervisor.close()
            self._supervisor = self._new()
            for job in list(self._wanted.values()):
                self._supervisor.ask(Start(job))
            return self._supervisor.ask(order)


def tail(path: Path, lines: int = 25) -> str:
    """The end of a process's output, for an error message. Another rank's traceback may have cut in after an error."""
    try:
        with path.open("rb") as file:
            file.seek(max(0, path.stat().st_size - 16_384))
            text = file.read().decode(errors="replace")
    except FileNotFoundError:
        text = ""
    found = text.splitlines()
    errors = [it for it in found if it.startswith("livesteer.model.errors.") and it not in found[-lines:]]
    return "\n".join([f"The end of {path}:", *[f"{it}\n..." for it in errors[-1:]], *found[-lines:]])
