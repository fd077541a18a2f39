"""Send a load through the public asyncio client, from several processes, and record it.

The loop is open: a request is sent when it is due, whatever has become of those before it. Each client has its own
connection. Replies are compacted after their time is taken.
"""

from __future__ import annotations

import asyncio
import gc
import multiprocessing
import os
import time
from collections.abc import Awaitable, Callable, Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import uvloop

import livesteer
import livesteer.aio
from bench.answers import compact, digest
from bench.record import Asked, Header, Logged, Ordered, Planned, Record, Writer, read_record
from bench.turns import LoadClock
from bench.workload import Action, Grid, Load, Question, Schedule

SAVE_EVERY_S = 0.25
CONNECT_S = 120.0
CONFIRM_S = 30.0
HOLD_STEPS = 20
# A runaway client goes on sending when nothing comes back, so the generator needs a bound of its own.
IN_FLIGHT_MAX = 20_000


def ask(water: Any, question: Question, timeout_s: float) -> Awaitable[Any]:
    kind, field, box, shape = question.kind, question.field, question.box, question.shape
    if kind == "window":
        return water.window(field, region=box, shape=shape, timeout=timeout_s)
    if kind == "line":
        return water.line(field, start=box[:2], end=box[2:], samples=shape[0], timeout=timeout_s)
    if kind == "probe":
        return water.probe(field, at=box[:2], timeout=timeout_s)
    region = {} if question.whole else {"region": box}
    if kind == "layout":
        return water.layout(limit=shape[0], timeout=timeout_s, **region)
    return getattr(water, kind)(field, timeout=timeout_s, **region)


def send(run: Any, order: Action, timeout_s: float, solver: str = "saltmarsh") -> Awaitable[Any]:
    if solver == "stencil":
        if order.kind == "breach":
            return run["burner"].set(power=order.mark, timeout=timeout_s)
        return getattr(run["plate"], order.kind)("temperature", order.mark, region=order.box, timeout=timeout_s)
    if order.kind == "reset":
        return run["water"].reset(region=order.box, timeout=timeout_s)
    if order.kind == "breach":
        return run["breach"].set(inflow=order.mark, timeout=timeout_s)
    if order.kind == "refine":
        return run["water"].refine(region=order.box, hold_steps=HOLD_STEPS, timeout=timeout_s)
    return getattr(run["water"], order.kind)("inflow", order.mark, region=order.box, timeout=timeout_s)


class Sender:
    """One process's clients."""

    def __init__(self, load: Load, grid: Grid, clients: Sequence[int], writer: Writer, clock: LoadClock) -> None:
        self.load, self.grid, self.writer, self.clock = load, grid, writer, clock
        self.runs: dict[int, Any] = {}
        self.numbers = dict.fromkeys(clients, 0)
        self.in_flight: set[asyncio.Task[None]] = set()
        timed = [(at, client, what) for client in clients for at, what in Schedule(load, grid, client).requests()]
        self.timed = sorted(timed, key=lambda item: item[0])
        measured = [type(what) for at, client, what in timed if at >= load.warm_up_s and client != load.runaway]
        writer.add(Planned(measured.count(Question), measured.count(Action)))
        writer.flush()

    async def run(self, connection: Path, parent: Connection) -> None:
        for client in self.numbers:
            self.runs[client] = await livesteer.aio.connect(connection, timeout=CONNECT_S)
        digest([0.0])  # makes its table now
        gc.collect()
        gc.freeze()  # or each full collection would walk the schedule, and show up as a wait
        parent.send(None)
        start = await asyncio.to_thread(parent.recv)
        saver = asyncio.create_task(self._save())
        if self.load.mix == "subscriptions":
            await self.clock.until(start)
            self.in_flight |= {asyncio.create_task(self._follow(client, start)) for client in self.runs}
        for at, client, what in self.timed:
            due = await self.clock.until(start + at, self.load.exact)
            if len(self.in_flight) >= IN_FLIGHT_MAX:
                await asyncio.wait(self.in_flight, return_when=asyncio.FIRST_COMPLETED)
            job = self._ask(client, what, due) if isinstance(what, Question) else self._order(client, what, due)
            task = asyncio.create_task(job)
            self.in_flight.add(task)
            task.add_done_callback(self.in_flight.discard)
        await asyncio.gather(*self.in_flight)
        saver.cancel()
        for run in self.runs.values():
            await run.close()

    async def _save(self) -> None:
        while True:
            await asyncio.sleep(SAVE_EVERY_S)
            self.writer.flush()

    async def _ask(self, client: int, question: Question, due: float) -> None:
        asked = Asked(client, question, due, time.time())
        try:
            reply = await ask(self.runs[client][self.load.mesh], question, self.load.timeout_s)
        except livesteer.SteeringError as error:
            asked.done, asked.status, asked.error = time.time(), error.code, str(error)[:200]
        else:
            asked.done, asked.attempt, asked.step, asked.index = time.time(), reply.attempt, reply.step, reply.index
            asked.answer = compact(question.kind, reply)
        self.writer.add(asked)

    async def _follow(self, client: int, start: float) -> None:
        question, asked_at = Schedule(self.load, self.grid, client).followed(), time.time()
        mesh, end = self.runs[client][self.load.mesh], Header(self.load, self.grid, start).measured[1]
        async for reply in mesh.subscribe("window", question.field, region=question.box, shape=question.shape):
            asked = Asked(client, question, asked_at, asked_at, time.time(), "ok", "", reply.attempt, reply.step)
            asked.index, asked.answer, asked_at = reply.index, compact("window", reply), asked.done
            self.writer.add(asked)
            if self.clock.now() > end:
                break

    async def _order(self, client: int, order: Action, due: float) -> None:
        self.numbers[client] += 1
        ordered = Ordered(client, self.numbers[client], order, due)
        try:
            ticket = await send(self.runs[client], order, CONFIRM_S, self.load.solver)
            ordered.acked, ordered.status, ordered.index = time.time(), "acked", ticket.index
            outcome = await ticket.wait(timeout=CONFIRM_S)
            ordered.confirmed, ordered.status, ordered.step = time.time(), outcome.status, outcome.step
        except livesteer.SteeringError as error:
            ordered.error = str(error)[:200]
            if ordered.acked is None and error.ticket is None:
                ordered.status = "refused"
        self.writer.add(ordered)


def _work(
    connection: Path, path: Path, header: Header, clients: list[int], core: int | None, clock: LoadClock, parent: Any
) -> None:
    if core is not None:
        os.sched_setaffinity(0, {core})
    writer = Writer(path)
    try:
        uvloop.run(Sender(header.load, header.grid, clients, writer, clock).run(connection, parent))
    finally:
        writer.close()


async def _read_grid(connection: Path, load: Load) -> Grid:
    async with livesteer.aio.connect(connection, timeout=CONNECT_S) as run:
        spec = run[load.mesh].spec
    if load.witness and "age" not in spec.fields:
        raise ValueError("this run has no field 'age'; start Saltmarsh with --witness")
    return Grid(tuple(spec.domain), tuple(spec.cells))


async def _save_history(connection: Path, writer: Writer) -> None:
    async with livesteer.aio.connect(connection, timeout=CONNECT_S) as run:
        after = 0
        while records := await run.history(after=after, limit=500):
            for entry in records:
                command, outcome = entry.command, entry.outcome
                step, status = (outcome.step, outcome.status) if outcome else (None, None)
                writer.add(Logged(entry.index, command.key.partition("#")[0], command.name, command.args, step, status))
            after = records[-1].index


def _groups(load: Load) -> list[list[int]]:
    count = min(load.processes, load.clients)
    groups = [list(range(first, load.clients, count)) for first in range(count)]
    return groups if load.runaway is None else [*groups, [load.runaway]]


def run_load(
    connection: Path,
    load: Load,
    folder: Path,
    cores: Sequence[int] = (),
    meanwhile: Callable[[Header], None] | None = None,
    connected: Callable[[], None] | None = None,
    clock: LoadClock | None = None,
) -> Record:
    """Send the load, record it in a new folder, and return the record.

    `connected` is called once all clients are ready, and holds up the start. `meanwhile` is then called.
    """
    if any(folder.glob("*.record")):
        raise ValueError(f"{folder} already holds a record; name another folder")
    folder.mkdir(parents=True, exist_ok=True)
    clock = clock or LoadClock()
    header = Header(load, uvloop.run(_read_grid(connection, load)), 0.0)
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__])
    workers, pipes, writer = [], [], Writer(folder / "load.record")
    try:
        for number, clients in enumerate(_groups(load)):
            ours, theirs = context.Pipe()
            core = cores[number % len(cores)] if cores else None
            arguments = (connection, folder / f"clients{number}.record", header, clients, core, clock, theirs)
            workers.append(context.Process(target=_work, args=arguments, daemon=True))
            workers[-1].start()
            theirs.close()
            pipes.append(ours)
        for pipe in pipes:
            pipe.recv()
        if connected:
            connected()
        header.start = clock.now() + 0.05
        writer.add(header)
        writer.flush()
        for pipe in pipes:
            pipe.send(header.start)
        if meanwhile:
            meanwhile(header)
        for worker in workers:
            worker.join()
        uvloop.run(_save_history(connection, writer))
    except EOFError:
        raise ValueError("a load process ended before the load began; its error is above") from None
    finally:
        writer.close()
        for worker in workers:
            worker.kill()
    return read_record(folder)
