"""Tells a frozen role from one that is busy, starved or suspended. journal/watchdog.md has the reasons.

A role's event loop sets a byte that it shares with its supervisor, which looks at the byte and clears it.
Silence is counted in looks, never by the clock, so a job that is suspended as a whole has none counted against it.
A silent role that is stopped or asleep is frozen after a few looks. One that computes has far longer, in CPU time.
One that waits for a core, a disk or a debugger is left alone, since its successor would wait too.
"""

from __future__ import annotations

import asyncio
import mmap
import time
from contextlib import suppress

import psutil

LOOK_S = 2.0
IDLE_LOOKS_MAX = 4
CPU_S_MAX = 20.0
_WORKING_CPU_S = 0.1  # A process that uses so much between two looks is at work, if only on another thread.
_ROLES_MAX = 1 << 16


class Heartbeat:
    """One role's byte, and what the supervisor has seen of that role since the byte was last set."""

    def __init__(self, shared: mmap.mmap, place: int) -> None:
        self._shared, self._place = shared, place
        self._idle_looks = 0
        self._cpu_s: list[float] = []  # The process had used so much at the first and the latest silent look.

    def keep_beating(self) -> None:
        """For the role, on its event loop."""
        self._shared[self._place] = 1
        asyncio.get_running_loop().call_later(LOOK_S, self.keep_beating)

    def reset(self) -> None:
        self._shared[self._place], self._idle_looks, self._cpu_s = 0, 0, []

    def is_frozen(self, pid: int, keeps_etcd: bool) -> bool:
        """Take one look. etcd's keeper may wait on its disk, so it counts only while it or its etcd is stopped."""
        if self._shared[self._place] and not keeps_etcd:
            self.reset()
            return False
        process = psutil.Process(pid)
        if keeps_etcd:
            is_stopped = any(it.status() == psutil.STATUS_STOPPED for it in (process, *process.children()))
            self._idle_looks = self._idle_looks + 1 if is_stopped else 0
            return self._idle_looks >= IDLE_LOOKS_MAX
        cpu_s = sum(process.cpu_times()[:2])
        first_s, last_s = self._cpu_s or (cpu_s, cpu_s)
        self._cpu_s = [first_s, cpu_s]
        is_idle = (
            process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_SLEEPING) and cpu_s < last_s + _WORKING_CPU_S
        )
        self._idle_looks = self._idle_looks + 1 if is_idle else 0
        return self._idle_looks >= IDLE_LOOKS_MAX or cpu_s > first_s + CPU_S_MAX


class Watchdog:
    """A supervisor's heartbeats, by the names of its roles. They share one mapping, which its children inherit."""

    def __init__(self) -> None:
        self.due_at = 0.0
        self._shared = mmap.mmap(-1, _ROLES_MAX)
        self._heartbeats: dict[str, Heartbeat] = {}

    def watch(self, name: str) -> Heartbeat:
        """Call it before each start of the role."""
        heartbeat = self._heartbeats.setdefault(name, Heartbeat(self._shared, len(self._heartbeats)))
        heartbeat.reset()
        return heartbeat

    def frozen(self, roles: dict[str, tuple[int, str]]) -> list[str]:
        """Look at the running roles, each of which is given with its pid and its kind."""
        self.due_at = time.monotonic() + LOOK_S
        found = []
        for name, (pid, kind) in roles.items():
            with suppress(psutil.Error):
                found += [name] * self._heartbeats[name].is_frozen(pid, kind == "log")
        return found
