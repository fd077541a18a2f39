"""The load: one process of clients, which sends until its input is closed and then writes down what it got.

Most clients send the benchmark's standard load, half of them about witness fields. A few more are writers. They
pipeline commands, some with deadlines so short that any fault leaves them in doubt; they settle or withdraw those,
and read back what they wrote. So every fault meets commands at each stage of their way. Stormers, if there are any,
are writers that send more than can apply, and viewers ask for large windows. The last client gathers fields, reads a
stream slowly, scatters arrays that are too large for the log, and keeps a subscription.
"""

from __future__ import annotations

import asyncio
import gc
import itertools
import math
import sys
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import aclosing, suppress
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import numpy as np
import uvloop
from msgspec import Struct

import livesteer
import livesteer.aio
from bench.answers import compact, digest
from bench.load import ask, send
from bench.workload import Action, Grid, Load, Question, Schedule
from faults import gathers
from faults.record import Read, Sent
from livesteer.launch.system import die_with

ROUND_S = 2.0  # of schedule made at a time
QUERY_S = 4.0
PATIENT_S = 90.0
WRITER_DEADLINES_S = (0.1, 0.4, PATIENT_S, PATIENT_S)
STORMER_DEADLINES_S = (0.1, 0.4, 1.0, 3.0)
WITHDRAWN_SHARE = 0.3
READ_BACK_RATE = 8.0  # a second, by each stormer
GATHERED_FIELDS = ("age", "inflow", "age", "level")
ALMOST_ALL = (1e-7, 2e-7, 1 - 3e-7, 1 - 5e-7)  # of the domain, so that no sample falls on a cell's edge
GATHERED_SAMPLES = (200, 300)
STREAM_CHUNK_BYTES, STREAM_PAUSE_S = 32 << 10, 0.08
WATCHED_EVERY = 8
VIEWER_RATE, VIEWED_SAMPLES = 12.0, (256, 384)


class Crowd(Struct, frozen=True):
    seed: int
    rate: float = 400.0
    clients: int = 40
    command_rate: float = 4.0
    writers: int = 4
    writer_rate: float = 8.0  # commands a second from each
    processes: int = 2
    stormers: int = 0
    stormer_rate: float = 250.0
    scattered_side: int = 150  # of a square array
    viewers: int = 0


class Tasks:
    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        """A task that raises is kept, so that `finish` raises too."""
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(lambda done: done.exception() or self._tasks.discard(done))

    async def finish(self) -> None:
        while self._tasks:
            await asyncio.gather(*self._tasks)


class Client:
    _deadlines_s: tuple[float, ...] = WRITER_DEADLINES_S

    def __init__(self, crowd: Crowd, number: int, run: Any) -> None:
        self.reads: list[Read] = []
        self.sent: list[Sent] = []
        self._number, self._run, self._writes = number, run, number >= crowd.clients
        self._crowd = crowd
        self._random = Random(f"{crowd.seed} {number}")
        self._tasks = Tasks()
        load = Load(crowd.seed, ROUND_S, 0.0, crowd.rate, crowd.clients, crowd.command_rate, witness=number % 2 == 1)
        if self._writes:
            load = Load(crowd.seed, ROUND_S, 0.0, 0.0, 1, self._command_rate(), "storm")
        spec = run["water"].spec
        self._grid = Grid(tuple(spec.domain), tuple(spec.cells))
        self._schedule = Schedule(load, self._grid, number)

    async def keep_sending(self) -> None:
        start = time.time() + self._random.random() * ROUND_S / 4
        while True:
            await asyncio.sleep(start - time.time())
            for at, what in self._schedule.requests():
                await asyncio.sleep(start + at - time.time())
                self._tasks.spawn((self._ask if isinstance(what, Question) else self._order)(what, start + at))
            start += ROUND_S

    async def finish(self) -> None:
        await self._tasks.finish()
        await self._run.close()

    def _command_rate(self) -> float:
        return self._crowd.writer_rate

    def _reads_back(self) -> bool:
        return self._writes

    async def _ask(self, question: Question, due: float) -> None:
        await self._record(Read(self._number, question, due, time.time()), ask(self._run["water"], question, QUERY_S))

    async def _record(self, read: Read, asking: Awaitable[Any]) -> None:
        question = read.question
        try:
            reply = await asking
        except livesteer.SteeringError as error:
            read.status, read.error, reply = error.code, str(error)[:300], getattr(error, "reply", None)
            read.flaw = flaw_in_refusal(error)
        read.done = time.time()
        self.reads.append(read)
        if reply is not None:
            read.attempt, read.step, read.index, read.missing = reply.attempt, reply.step, reply.index, reply.missing
            if reply.complete:
                read.answer = compact(question.kind, reply)
            else:
                read.flaw = flaw_in_part(question, reply)

    async def _order(self, order: Action, due: float) -> None:
        sent = Sent(self._number, len(self.sent) + 1, order, due)
        self.sent.append(sent)
        deadline_s = self._random.choice(self._deadlines_s) if self._writes else PATIENT_S
        try:
            ticket = await self._until_logged(sent, deadline_s)
            if ticket is None:
                sent.status = "refused"
                return
            sent.acked, sent.status, sent.index = time.time(), "acked", ticket.index
            outcome = await outcome_of(sent, ticket)
        except livesteer.SteeringError as error:
            sent.code, sent.error, sent.flaw = error.code, str(error)[:300], flaw_in_refusal(error)
            if sent.acked is None and error.ticket is None:
                sent.status = "refused"
            return
        sent.confirmed, sent.status, sent.step = time.time(), outcome.status, outcome.step
        if self._reads_back():
            await self._ask(Question("window", "inflow", inset(order), (7, 11)), time.time())

    def _send(self, order: Action, deadline_s: float) -> Awaitable[Any]:
        return send(self._run, order, deadline_s)

    async def _until_logged(self, sent: Sent, deadline_s: float) -> Any:
        """The ticket, or None if the command was withdrawn."""
        try:
            return await self._send(sent.order, deadline_s)
        except livesteer.SteeringError as error:
            if (ticket := error.ticket) is None:
                raise
        sent.doubted = True
        if self._random.random() < WITHDRAWN_SHARE and await ticket.withdraw(timeout=PATIENT_S):
            return None
        await ticket.settle(timeout=PATIENT_S)
        return ticket


class Stormer(Client):
    _deadlines_s = STORMER_DEADLINES_S

    def _command_rate(self) -> float:
        return self._crowd.stormer_rate

    def _reads_back(self) -> bool:
        return self._random.random() < READ_BACK_RATE / self._crowd.stormer_rate

    async def _order(self, order: Action, due: float) -> None:
        """So many random marks would now and then repeat, so the fraction is the command's own."""
        mark = math.floor(order.mark) + (len(self.sent) << 10 | self._number) / 2**30
        await super()._order(Action(order.kind, order.box, mark), due)


class Viewer(Client):
    async def keep_sending(self) -> None:
        """No two windows are equal, or a gateway would ask for them once."""
        while True:
            await asyncio.sleep(self._random.expovariate(VIEWER_RATE))
            x0, y0, x1, y1 = (self._random.uniform(0.001, 0.05) for _ in range(4))
            box, field = self._grid.box([x0, y0, 1 - x1, 1 - y1]), self._random.choice(GATHERED_FIELDS)
            self._tasks.spawn(self._ask(Question("window", field, box, VIEWED_SAMPLES), time.time()))


class BulkClient(Client):
    async def keep_sending(self) -> None:
        await asyncio.gather(self._keep_moving(), self._keep_watching(), self._keep_streaming())

    async def _keep_streaming(self) -> None:
        while True:
            await asyncio.sleep(ROUND_S)
            read = Read(self._number, Question("gather", "age", self._grid.domain), time.time(), time.time())
            try:
                read.status, read.flaw = "streamed", await self._stream_slowly()
            except livesteer.SteeringError as error:
                read.status, read.error, read.flaw = error.code, str(error)[:300], flaw_in_refusal(error)
            read.done = time.time()
            self.reads.append(read)

    async def _stream_slowly(self) -> str:
        """Sockets hold the ranks' own pages, while the ranks go on for many steps."""
        chunks = []
        options = {"timeout": QUERY_S, "progress": False, "chunk_bytes": STREAM_CHUNK_BYTES, "streams": 1}
        async with aclosing(self._run["water"].stream("age", **options)) as stream:
            async for chunk in stream:
                chunks.append((chunk.step, chunk.patches.copy(), chunk.value.copy()))
                await asyncio.sleep(STREAM_PAUSE_S)
        steps, patches, ages = zip(*chunks, strict=True)
        if len(set(steps)) > 1:
            return f"its chunks name steps {sorted(set(steps))}"
        mixed = gathers.flaw_in_ages(np.concatenate(ages), steps[0])
        return mixed or gathers.flaw_in_cover(self._grid, np.concatenate(patches))

    async def _keep_watching(self) -> None:
        box = self._grid.box([0.1 + 1e-7, 0.2 + 2e-7, 0.9 - 3e-7, 0.8 - 5e-7])
        question = Question("window", "age", box, (12, 18))
        options = {"region": box, "shape": question.shape, "every": WATCHED_EVERY, "timeout": QUERY_S}
        while True:
            updates = self._run["water"].subscribe("window", "age", **options)
            with suppress(StopAsyncIteration):
                while True:
                    read = Read(self._number, question, time.time(), time.time(), watched=True)
                    await self._record(read, anext(updates))
                    await asyncio.sleep(0.0 if read.status == "ok" else 0.05)
            await asyncio.sleep(ROUND_S / 4)  # the run has ended, and may resume

    async def _keep_moving(self) -> None:
        """Every other box cuts through cells. The rest lie on their edges, but for a hair that tells them apart."""
        self._resampling: dict[tuple[float, ...], str | None] = {}
        for is_cut in itertools.cycle((True, False)):
            fractions, cells = np.array([self._random.uniform(0.1, 0.3), 0.4, 0.5, 0.6]), 2 * self._grid.cells
            box = self._grid.box(fractions if is_cut else np.round(fractions * cells) / cells + 1e-9 * fractions)
            self._resampling[box] = "surface" if is_cut else None
            self._tasks.spawn(self._order(Action("scatter", box, box[0]), time.time()))
            for field in GATHERED_FIELDS:
                self._tasks.spawn(self._gather(field))
                await asyncio.sleep(ROUND_S / len(GATHERED_FIELDS))

    def _send(self, order: Action, deadline_s: float) -> Awaitable[Any]:
        shape = (self._crowd.scattered_side,) * 2
        values = np.random.default_rng(self._random.getrandbits(64)).uniform(-0.1, 0.1, shape)
        resample = self._resampling[order.box]  # By default, a box that cuts through cells is rightly partial.
        timeout_s = max(deadline_s, QUERY_S)
        return self._run["water"].scatter("u", values, region=order.box, resample=resample, timeout=timeout_s)

    async def _gather(self, field: str) -> None:
        read = Read(self._number, Question("gather", field, self._grid.domain), time.time(), time.time())
        self.reads.append(read)
        try:
            got = await self._run["water"].gather(field, timeout=QUERY_S, progress=False)
        except livesteer.SteeringError as error:
            read.status, read.error, read.flaw = error.code, str(error)[:300], flaw_in_refusal(error)
            read.done = time.time()
            return
        read.done, read.status = time.time(), "gathered"
        read.attempt, read.step, read.index = got.attempt, got.step, got.index
        mixed = field == "age" and gathers.flaw_in_ages(got.value, got.step)
        read.flaw = mixed or gathers.flaw_in_cover(self._grid, got.patches)
        question = Question("window", field, self._grid.box(ALMOST_ALL), GATHERED_SAMPLES)
        sampled = {"question": question, "status": "ok", "answer": gathers.window_of(got, question), "gathered": True}
        self.reads.append(msgspec.structs.replace(read, **sampled))


async def outcome_of(sent: Sent, ticket: Any) -> Any:
    """A rank's death ends a wait early, and the run will be resumed."""
    deadline = time.monotonic() + PATIENT_S
    while True:
        try:
            return await ticket.wait(timeout=max(deadline - time.monotonic(), 0.1))
        except livesteer.Unavailable as error:
            if error.code != "rank_died" or time.monotonic() > deadline:
                raise
        sent.told_of_deaths.append(time.time())
        await asyncio.sleep(0.1)


def flaw_in_refusal(error: livesteer.SteeringError) -> str:
    if isinstance(error, livesteer.Overloaded) and not 0 < error.retry_after < math.inf:
        return f"it says to retry after {error.retry_after}"
    return ""


def inset(order: Action) -> tuple[float, float, float, float]:
    """The command's box, moved in a little so that no sample falls on a cell's edge."""
    x0, y0, x1, y1 = order.box
    return x0 + 0.0131, y0 + 0.0173, x1 - 0.0057, y1 - 0.0031


def flaw_in_part(question: Question, reply: Any) -> str:
    """What arrived must still come from the reply's step, and what didn't must not look like a value."""
    if question.kind == "layout" or reply.value is None:
        return ""
    values, mask = np.asarray(np.ma.getdata(reply.value), float), np.asarray(reply.mask, bool)
    if not np.isnan(values[mask]).all():
        return "a missing sample is not NaN"
    if question.kind in ("window", "line") and np.isnan(values[~mask]).any():
        return "a sample is NaN but not masked"
    if question.field == "age" and (values[~mask] != reply.step).any():
        return f"its pieces come from steps {np.unique(values[~mask]).tolist()}"
    return ""


async def make(connection: Path, crowd: Crowd, part: int) -> list[Client]:
    kinds, clients = [Client] * (crowd.clients + crowd.writers), []
    kinds += [Stormer] * crowd.stormers + [Viewer] * crowd.viewers + [BulkClient]
    for number in range(part, len(kinds), crowd.processes):
        run = await livesteer.aio.connect(connection, timeout=PATIENT_S)
        clients.append(kinds[number](crowd, number, run))
    digest([0.0])  # makes its table now
    return clients


async def _serve(making: Awaitable[list[Any]], out: Path) -> None:
    clients = await making
    gc.freeze()
    print("ready", flush=True)
    senders = [asyncio.create_task(client.keep_sending()) for client in clients]
    await asyncio.to_thread(sys.stdin.read)
    for sender in senders:
        if not sender.cancel():
            sender.result()
    await asyncio.gather(*(client.finish() for client in clients))
    got = [read for client in clients for read in client.reads], [sent for client in clients for sent in client.sent]
    out.write_bytes(msgspec.msgpack.encode(got))


def main(make: Callable[[Path, Crowd, int], Awaitable[list[Any]]]) -> None:
    connection, crowd, part, out, parent = sys.argv[1:]
    die_with(int(parent))
    uvloop.run(_serve(make(Path(connection), msgspec.json.decode(crowd, type=Crowd), int(part)), Path(out)))


if __name__ == "__main__":
    main(make)
