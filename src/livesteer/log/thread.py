"""The thread in which a store uses its disk, so that a disk which hangs holds up no query.

Most syncs are over within a millisecond, so the event loop stands still for those. On a busy loop, the thread would
otherwise wait for the interpreter's lock after each system call, and its answer behind all that the loop has read.
journal/commands-latency.md has the figures.
"""

from __future__ import annotations

import asyncio
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from time import monotonic
from typing import Any, TypeVar

T = TypeVar("T")
HOLD_S_MAX = 0.003  # the longest that the loop stands still
_HOLD_SHARE, _SAVED_S = 0.1, 0.1  # of its time, at most; and how far ahead of that share it may get
_IN_VAIN = 10  # a wait that ends with no answer counts so many times, so a slow disk is seldom waited for


class _Job:
    __slots__ = ("done", "error", "result", "waiter", "work")

    def __init__(self, work: Callable[[], Any]) -> None:
        self.work, self.done = work, threading.Lock()
        self.result: Any = None
        self.error: BaseException | None = None
        self.waiter: asyncio.Future[None] | None = None
        self.done.acquire()

    def wait(self, timeout_s: float) -> None:
        if not self.done.acquire(timeout=max(timeout_s, 0.0)):
            raise TimeoutError
        self.done.release()


class DiskThread:
    """Jobs run in order, and each runs even if its caller is cancelled."""

    def __init__(self) -> None:
        self._jobs: SimpleQueue[_Job | None] = SimpleQueue()
        self._paid_at = 0.0  # when the share will have paid for all the waits so far
        self._called: tuple[_Job, float] | None = None  # The latest job of `call`, and when it was due.
        self.end = weakref.finalize(self, self._jobs.put, None)  # after the jobs so far
        threading.Thread(target=_work, args=(self._jobs,), name="log", daemon=True).start()

    async def run(self, work: Callable[[], T], hold: bool = False) -> T:
        """With `hold`, the loop may stand still for a moment."""
        if not self.end.alive:
            raise RuntimeError("the log's thread has ended")
        self._jobs.put(job := _Job(work))
        if not (hold and self._hold_for(job)):
            job.waiter = asyncio.get_running_loop().create_future()
            if job.done.locked():  # or the thread may have looked for a waiter already
                await job.waiter
        if job.error:
            raise job.error
        return job.result

    def call(self, work: Callable[[], T], due_s: float, wait_s: float | None = None) -> T:
        """For code that can't await. It raises TimeoutError after `wait_s`, which is `due_s` by default.

        Once a job is overdue, all further calls raise that at once, until the job has returned.
        """
        wait_s = due_s if wait_s is None else wait_s
        if self._called:
            self._called[0].wait(min(wait_s, self._called[1] - monotonic()))
        self._jobs.put(job := _Job(work))
        self._called = job, monotonic() + due_s
        job.wait(wait_s)
        if job.error:
            raise job.error
        return job.result

    def _hold_for(self, job: _Job) -> bool:
        began = monotonic()
        if self._paid_at > began + _SAVED_S:
            return False
        done = job.done.acquire(timeout=HOLD_S_MAX)
        held_s = min(monotonic() - began, HOLD_S_MAX) if done else _IN_VAIN * HOLD_S_MAX
        self._paid_at = max(self._paid_at, began) + held_s / _HOLD_SHARE
        return done


def _work(jobs: SimpleQueue[_Job | None]) -> None:
    while job := jobs.get():
        try:
            job.result = job.work()
        except BaseException as error:
            job.error = error
        job.done.release()
        if job.waiter:
            with suppress(RuntimeError):  # the loop has closed
                job.waiter.get_loop().call_soon_threadsafe(_wake, job.waiter)
        del job  # which refers to the store


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)
