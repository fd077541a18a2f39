"""Runs a simulation's own views in a thread, one at a time, so that a slow one holds up nothing but other such views.

The agent meanwhile answers stock views, stages commands and stays in touch with its station. The frame is pinned for
as long as a view is reading it and somebody is waiting for the answer.
"""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue

from livesteer.agent.answers import Answerer
from livesteer.agent.frames import NodeFrame
from livesteer.agent.meter import Meter
from livesteer.model.view import Abort
from livesteer.tree.fanout import send_up
from livesteer.wire import tree
from livesteer.wire.link import Link

_WAITING_MAX = 1024
_PIN_AFTER_S, _PIN_AGAIN_S = 0.005, 0.1


class Worker:
    """A thread that doesn't keep the process alive, since a view may never return."""

    def __init__(self) -> None:
        self._jobs: SimpleQueue[Callable[[], None]] | None = None

    def run(self, job: Callable[[], None]) -> None:
        if self._jobs is None:
            self._jobs = SimpleQueue()
            threading.Thread(target=self._work, args=(self._jobs,), name="own views", daemon=True).start()
        self._jobs.put(job)

    @staticmethod
    def _work(jobs: SimpleQueue[Callable[[], None]]) -> None:
        while True:
            jobs.get()()


class OwnViews:
    def __init__(self, answerer: Answerer, meter: Meter) -> None:
        self._answerer, self._meter = answerer, meter
        self._loop, self._worker = asyncio.get_running_loop(), Worker()
        self._waiting: list[tuple[tree.Batch, Link, float]] = []  # with when nobody will want the answer any more
        self._running = False
        self._timer: asyncio.TimerHandle | None = None

    def take(self, link: Link, batch: tree.Batch, timeout_s: float) -> None:
        if len(self._waiting) >= _WAITING_MAX:
            return send_up(link, self._answerer.refuse(batch))
        self._waiting.append((batch, link, self._loop.time() + timeout_s))
        self._start_next()

    def _start_next(self) -> None:
        """The cheapest of those about the oldest frame."""
        while self._waiting and not self._running:
            waiting = self._waiting
            batch, link, until = waiting.pop(min(range(len(waiting)), key=lambda at: _order(waiting[at][0])))
            try:
                if link.closed or self._loop.time() > until:
                    raise Abort
                frame = self._answerer.frame_of(batch).apart()
            except Abort:
                self._send(link, batch, None)
                continue
            self._running = True
            self._timer = self._loop.call_later(_PIN_AFTER_S, self._pin, batch, frame, until)
            self._worker.run(partial(self._evaluate, link, batch, frame))

    def _pin(self, batch: tree.Batch, frame: NodeFrame, until: float) -> None:
        if self._loop.time() < until:
            self._answerer.pin(batch, frame)
            self._timer = self._loop.call_later(_PIN_AGAIN_S, self._pin, batch, frame, until)

    def _evaluate(self, link: Link, batch: tree.Batch, frame: NodeFrame) -> None:
        """In the worker's thread."""
        answer = None
        self._meter.charge_own_view()
        try:
            records, ranks = self._answerer.read(batch, frame)
            answer = self._answerer.own_errors(records), ranks
        except Abort:
            pass
        finally:
            self._meter.charge_own_view()
            self._loop.call_soon_threadsafe(self._finish, link, batch, answer)

    def _finish(self, link: Link, batch: tree.Batch, answer: tuple[bytes, bytes] | None) -> None:
        assert self._timer
        self._timer.cancel()
        self._running = False
        self._send(link, batch, answer)
        self._start_next()

    def _send(self, link: Link, batch: tree.Batch, answer: tuple[bytes, bytes] | None) -> None:
        for message in self._answerer.messages(batch, answer):
            send_up(link, message)


def _order(batch: tree.Batch) -> tuple[int, float]:
    return batch.serial, batch.cost_s
