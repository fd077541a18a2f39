"""Which of a node's ranks have died, and when.

One rank's death usually takes the others with it within milliseconds, and the user needs to know the first. So each
rank's end is noted as the kernel reports it. The time only orders them: `rank_state` says who is dead.
"""

from __future__ import annotations

import asyncio
import ctypes
import os
import time
from collections.abc import Callable

from livesteer.agent.processes import rank_state
from livesteer.frames import life
from livesteer.frames.reader import RankReader
from livesteer.wire import tree

_PIDFD_OPEN = 434  # This is the system call's number on every architecture. conda-forge's Python has no os.pidfd_open.
_LIBC = ctypes.CDLL(None)


class Deaths:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self.on_death: Callable[[], None] = lambda: None
        self._attempt = 0
        self._ended_at: dict[int, float | None] = {}  # Every rank that has been looked at is here.
        self._pidfds: dict[int, int] = {}

    def follow(self, attempt: int, readers: list[RankReader]) -> None:
        """A rank that is out of this process's sight, or on a kernel before 5.3, gets no time."""
        if attempt != self._attempt:
            self.close()
            self._attempt = attempt
        for reader in readers:
            if reader.rank not in self._ended_at:
                self._ended_at[reader.rank] = None
                if (pid := life.holder(reader.fd)) and (pidfd := _LIBC.syscall(_PIDFD_OPEN, pid, 0)) >= 0:
                    self._pidfds[reader.rank] = pidfd
                    self._loop.add_reader(pidfd, self._note, reader.rank)

    def among(self, readers: list[RankReader]) -> tuple[tree.Death, ...]:
        return tuple(tree.Death(it.rank, self._ended_at.get(it.rank)) for it in readers if rank_state(it) == "dead")

    def close(self) -> None:
        for rank in list(self._pidfds):
            self._release(rank)
        self._ended_at.clear()

    def _note(self, rank: int) -> None:
        self._ended_at[rank] = time.time()
        self._release(rank)
        self.on_death()

    def _release(self, rank: int) -> None:
        pidfd = self._pidfds.pop(rank)
        self._loop.remove_reader(pidfd)
        os.close(pidfd)
