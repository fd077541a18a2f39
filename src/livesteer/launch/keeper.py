"""Stands between mpiexec and one rank, and reports the rank's own status. Usage: keeper.py NODE REPORTS COMMAND...

It runs as a file under `python -I -S`, so it must import nothing of Livesteer's.

`livesteer run` starts mpiexec with SIGTERM and the schedulers' warnings blocked. Otherwise mpiexec would repeat a
signal that was sent to the whole job, or take it as an order to kill the ranks. Only the rank has them unblocked.
"""

import os
import resource
import signal
import sys
from contextlib import suppress


def main(node: str, reports: str, *command: str) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - {signal.SIGCHLD})
    environment = {**os.environ, "LIVESTEER_NODE": node}
    ignored_by_python = (signal.SIGPIPE, signal.SIGXFSZ)
    try:
        rank = os.posix_spawnp(command[0], command, environment, setsigmask=(), setsigdef=ignored_by_python)
    except OSError as error:
        sys.exit(f"cannot start {command[0]}: {error.strerror}")
    code = os.waitstatus_to_exitcode(os.waitpid(rank, 0)[1])
    with suppress(OSError), open(reports, "a") as file:
        file.write(f"{code}\n")
    # mpiexec sees a rank's end by its connection closing, and may then kill this process at once.
    os.closerange(3, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    if signal.SIGTERM in signal.sigpending() and (code >= 0 or code == -signal.SIGTERM):
        return  # After any other status than 0, mpiexec may kill the ranks that are still saving.
    if code < 0:
        die_of(-code)
    sys.exit(code)


def die_of(number: int) -> None:
    """MPICH may leave the other ranks waiting for ever, unless it sees that a signal ended this one."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with suppress(OSError):  # SIGKILL has no handler to reset.
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [number])
    os.kill(os.getpid(), number)


if __name__ == "__main__":
    main(*sys.argv[1:])
