"""Tells a frozen role from one that is busy, starved or suspended. journal/watchdog.md has the reasons.

A role's event loop sets a byte that it shares with its supervisor, which looks at the byte and clears it.
Silence is counted in looks, never by the clock, so a job that is suspended as a whole has none counted against it.
A silent role whose threads all sleep or are stopped is frozen after a few looks. One that computes has far longer.
One that waits for a core, a disk or a debugger is left alone, since its successor would wait too.

A role beats only once it serves, since its start may take long, and etcd's keeper never does, since it uses its disk.
Until its first beat, a role counts as frozen only while it or a child of it is stopped.
"""

from __future__ import annotations

import asyncio
import mmap
import time
from contextlib import suppress
from pathlib import Path

import psutil

LOOK_S = 2.0
IDLE_LOOKS_MAX = 4
CPU_S_MAX = 20.0
_WORKING_CPU_S = 0.1  # A process that uses so much between two looks is at work, if only on another thread.
_ROLES_MAX = 1 << 16
_ASKED_FOR_TIME = -1  # All roles share this byte.


class Heartbeat:
    """One role's byte, and what the supervisor has seen of that role since the byte was last set."""

    def __init__(self, shared: mmap.mmap, place: int) -> None:
        self._shared, self._place = shared, place
        self._has_beaten = False
        self._idle_looks = 0
        self._cpu_s: list[float] = []  # The process had used so much at the first and the latest silent look.

    def keep_beating(self) -> None:
        """For the role, on its event loop."""
        self._shared[self._place] = 1
        asyncio.get_running_loop().call_later(LOOK_S, self.keep_beating)

    def ask_for_time(self) -> None:
        """For a role that has been told to end, and is still of use."""
        self._shared[_ASKED_FOR_TIME] = 1

    def reset(self, has_beaten: bool) -> None:
        self._shared[self._place], self._has_beaten, self._idle_looks, self._cpu_s = 0, has_beaten, 0, []

    def is_frozen(self, pid: int) -> bool:
        """Take one look."""
        if self._shared[self._place]:
            self.reset(has_beaten=True)
            return False
        process = psutil.Process(pid)
        if not self._has_beaten:
            is_stopped = any(it.status() == psutil.STATUS_STOPPED for it in (process, *_children(pid)))
            self._idle_looks = self._idle_looks + 1 if is_stopped else 0
            return self._idle_looks >= IDLE_LOOKS_MAX
        cpu_s = sum(process.cpu_times()[:2])
        first_s, last_s = self._cpu_s or (cpu_s, cpu_s)
        self._cpu_s = [first_s, cpu_s]
        states = {psutil.Process(it.id).status() for it in process.threads()}  # The loop may wait for any of them.
        is_idle = states <= {psutil.STATUS_STOPPED, psutil.STATUS_SLEEPING} and cpu_s < last_s + _WORKING_CPU_S
        self._idle_looks = self._idle_looks + 1 if is_idle else 0
        return self._idle_looks >= IDLE_LOOKS_MAX or cpu_s > first_s + CPU_S_MAX


def _children(pid: int) -> list[psutil.Process]:
    """psutil would read every process on the machine, and a crowd has a thousand roles starting at once."""
    with suppress(OSError):
        return [psutil.Process(int(it)) for it in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    return []


class Watchdog:
    """A supervisor's heartbeats, by the names of its roles. They share one mapping, which its children inherit."""

    def __init__(self) -> None:
        self.due_at = 0.0
        self._shared = mmap.mmap(-1, _ROLES_MAX)
        self._heartbeats: dict[str, Heartbeat] = {}

    def watch(self, name: str) -> Heartbeat:
        """Call it before each start of the role."""
        heartbeat = self._heartbeats.setdefault(name, Heartbeat(self._shared, len(self._heartbeats)))
        heartbeat.reset(has_beaten=False)
        return heartbeat

    def put_off(self, *_: object) -> None:
        """After each look, and when the supervisor is continued, since its roles may still be waiting to be."""
        self.due_at = time.monotonic() + LOOK_S

    def was_asked_for_time(self) -> bool:
        """By any role, since the last call."""
        was_asked, self._shared[_ASKED_FOR_TIME] = self._shared[_ASKED_FOR_TIME], 0
        return bool(was_asked)

    def frozen(self, pids: dict[str, int]) -> list[str]:
        """Look at the running roles, which are given by name."""
        self.put_off()
        found = []
        for name, pid in pids.items():
            with suppress(psutil.Error):
                found += [name] * self._heartbeats[name].is_frozen(pid)
        return found
