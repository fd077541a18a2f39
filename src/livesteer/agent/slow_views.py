"""Runs views in threads, so that a slow one holds up nothing but other slow ones.

The agent meanwhile answers quick views, stages commands and stays in touch with its station. The frame is pinned for
as long as a view is reading it and somebody is waiting for the answer.
"""

from __future__ import annotations

import asyncio
import logging
import threading
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue

from msgspec.structs import replace

from livesteer.agent.answers import Answerer
from livesteer.agent.frames import NodeFrame
from livesteer.agent.meter import Meter
from livesteer.budget import clock
from livesteer.model.view import Abort, blame
from livesteer.tree.fanout import send_up
from livesteer.views import batch as batches
from livesteer.wire import tree
from livesteer.wire.link import Link

_WAITING_MAX = 1024
_PIN_AGAIN_S = 0.1
_RUN_S_MAX = 0.24  # a lease is four times the cost, and must stay shorter than a gather's
_Answer = tuple[bytes, bytes] | None
logger = logging.getLogger(__name__)


class Worker:
    """A thread that doesn't keep the process alive, since a view may never return."""

    def __init__(self) -> None:
        self.timer: asyncio.TimerHandle | None = None  # for its frame's pin
        self.began_at = 0.0
        self._jobs: SimpleQueue[Callable[[], None]] | None = None

    def run(self, job: Callable[[], None]) -> None:
        if self._jobs is None:
            jobs: SimpleQueue[Callable[[], None]] = SimpleQueue()
            threading.Thread(target=self._work, args=(jobs,), name="views", daemon=True).start()
            self._jobs = jobs
        self._jobs.put(job)

    @staticmethod
    def _work(jobs: SimpleQueue[Callable[[], None]]) -> None:
        while True:
            jobs.get()()


class SlowViews:
    """Each batch is one query's."""

    def __init__(self, answerer: Answerer, meter: Meter, threads: int) -> None:
        self._answerer, self._meter = answerer, meter
        self._loop, self._idle = asyncio.get_running_loop(), [Worker() for _ in range(threads)]
        self._waiting: list[tuple[tree.Batch, Link, float]] = []  # with when nobody will want the answer any more

    def take(self, link: Link, batch: tree.Batch) -> None:
        if len(self._waiting) >= _WAITING_MAX:
            return send_up(link, self._answerer.refuse(batch))
        self._waiting.append((batch, link, self._loop.time() + batch.wanted_s))
        self._start_next()

    def _start_next(self, have_waited: bool = False) -> None:
        """The cheapest of those about the oldest frame. One whose frame went while it waited would be wasted work."""
        while self._waiting and self._idle:
            waiting = self._waiting
            batch, link, until = waiting.pop(min(range(len(waiting)), key=lambda at: _order(waiting[at][0])))
            try:
                self._check_wanted(link, until)
                frame = self._answerer.frame_of(batch).apart()
                keys = filter(None, map(frame.keys.get, batch.covers if have_waited else ()))
                if not all([reader.holds(ref) for key in keys for reader, ref in frame.refs(key)]):
                    raise Abort
            except Abort:
                self._send(link, batch, None)
                continue
            worker = self._idle[-1]
            worker.began_at = self._loop.time()
            self._pin(worker, batch, frame, until)  # first, since a field that isn't pinned may be edited in place
            worker.run(partial(self._evaluate, worker, link, batch, frame, until))
            self._idle.pop()

    def _check_wanted(self, link: Link, until: float) -> None:
        if link.closed or self._loop.time() > until:
            raise Abort

    def _pin(self, worker: Worker, batch: tree.Batch, frame: NodeFrame, until: float) -> None:
        if self._loop.time() < until:
            # The loop that renews a pin may be held up, so the more work a lapse would waste, the longer the lease.
            run_s = min(self._loop.time() - worker.began_at, _RUN_S_MAX)
            self._answerer.pin(replace(batch, cost_s=max(batch.cost_s, run_s)), frame)
            worker.timer = self._loop.call_later(_PIN_AGAIN_S, self._pin, worker, batch, frame, until)

    def _evaluate(self, worker: Worker, link: Link, batch: tree.Batch, frame: NodeFrame, until: float) -> None:
        """In the worker's thread, which nothing may end."""
        answer, charge, began_s = None, self._meter.charge_view, clock.cpu_s()
        try:
            charge()
            try:
                records, ranks = self._read(batch, frame, partial(self._check_wanted, link, until))
            finally:
                charge()
            answer = self._answerer.own_errors(records) if batch.ask else records, ranks
        except Abort:
            pass
        except BaseException as error:
            logger.exception("could not answer a query")
            text = blame("the agent could not answer", error)
            answer = (
                b"".join([batches.record(it, None, error=text) for it in batches.numbers(batch.questions)]),
                frame.ranks,
            )
        self._loop.call_soon_threadsafe(self._finish, worker, link, batch, frame, answer, clock.cpu_s() - began_s)

    def _read(self, batch: tree.Batch, frame: NodeFrame, check_wanted: Callable[[], None]) -> tuple[bytes, bytes]:
        """It begins again if an edit moves a pinned array to a copy, which happens once at most to each."""

        def pause() -> None:
            check_wanted()
            if frame.reads.reused():
                raise Abort

        while True:
            try:
                return self._answerer.read(batch, frame, pause, batches.QUERY_BYTES_MAX)
            except Abort:
                if not frame.reads.have_moved():
                    raise
                frame = frame.apart()

    def _finish(
        self, worker: Worker, link: Link, batch: tree.Batch, frame: NodeFrame, answer: _Answer, cpu_s: float
    ) -> None:
        if worker.timer:
            worker.timer.cancel()
        if not self._waiting:  # or each rank would allocate a set of buffers for nothing
            self._answerer.unpin(batch, frame)
        self._idle.append(worker)
        self._send(link, batch, answer, cpu_s)
        if answer is None and batch.ask:
            self._refuse_hopeless(batch.ask.view, cpu_s)
        self._start_next(have_waited=True)

    def _refuse_hopeless(self, view: str, spent_s: float) -> None:
        """A view has been given up after so long. Calls with less time left were admitted before that was known."""
        waiting, self._waiting = self._waiting, []
        for batch, link, until in waiting:
            if batch.ask and batch.ask.view == view and until < self._loop.time() + spent_s:
                self._send(link, batch, None)
            else:
                self._waiting.append((batch, link, until))

    def _send(self, link: Link, batch: tree.Batch, answer: _Answer, cpu_s: float = 0.0) -> None:
        """A view that was given up still says what it took, so that its gateway can charge whoever asked."""
        for message in self._answerer.messages(batch, answer):
            if answer is None and cpu_s:
                message.records = [memoryview(batches.record(batches.numbers(batch.questions)[0], None, cost_s=cpu_s))]
            send_up(link, message)


def _order(batch: tree.Batch) -> tuple[int, float]:
    return batch.serial, batch.cost_s
