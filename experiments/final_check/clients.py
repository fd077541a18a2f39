"""Clients that write down what they send and get. They judge nothing."""

from __future__ import annotations

import asyncio
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from itertools import count
from random import Random
from types import SimpleNamespace as Note
from typing import Any

import numpy as np

import livesteer
from experiments.final_check.world import DT, SIDE, SQUARE

FIELDS = ("age", "load", "age + 2 * load", "where(load > 500, age, -load)")
DEFINED = "blend", "age - load"
TRACKS = {"max": "wave", "first": "wave > 0.999", "duration": "wave > 0.5"}
RECORDS = {
    "map": (("grid", "window", {"field": FIELDS[2], "region": [8, 8, 24, 24], "shape": [16, 16]}), 3),
    "total": (("bay", "sum", {"field": FIELDS[2]}), 5),
}
WHOLE = "grid", "window", {"field": FIELDS[2], "shape": [SIDE, SIDE]}
numbers = count(1)


@dataclass
class Record:
    replies: list[Note] = field(default_factory=list)
    commands: list[Note] = field(default_factory=list)  # in the order of the calls
    tracks: list[Note] = field(default_factory=list)
    series: list[Note] = field(default_factory=list)
    alarms: list[Note] = field(default_factory=list)
    pauses: list[Note] = field(default_factory=list)
    faults: list[Note] = field(default_factory=list)
    history: list[Note] = field(default_factory=list)
    traces: dict[tuple[int, ...], np.ndarray] = field(default_factory=dict)  # by attempt, rank and ranks
    errors: Counter[tuple[str, str, str]] = field(default_factory=Counter)
    overlaps: list[Note] = field(default_factory=list)  # the errors that blame the solver's ghost flags
    streams: list[int] = field(default_factory=list)
    branch: Note | None = None
    lone_attempt: int = 1 << 30  # the first to resume from a checkpoint that only some ranks took
    last_step: int | None = None
    stuck: str = ""


class Client:
    def __init__(self, record: Record, run: Any, seed: int) -> None:
        self.record, self.run, self.name = record, run, next(numbers)
        self.random = Random(f"{seed} {self.name}")
        self.seen, self.confirmed = (0, 0), 0

    @contextmanager
    def trying(self, what: str) -> Iterator[Note]:
        """Gives what this client knew when it asked."""
        asked = Note(seen=self.seen, confirmed=self.confirmed, asked=time.time(), request=next(numbers), stream=None)
        try:
            yield asked
        except livesteer.SteeringError as error:
            if "overlap" in str(error):
                self.record.overlaps.append(Note(**vars(asked), got=time.time(), what=what, words=str(error)))
            self.record.errors[what, error.code, str(error)] += 1

    def note(self, asked: Note, question: tuple, reply: Any, value: Any) -> Note:
        it = Note(**vars(asked), question=question, value=value, got=time.time())
        vars(it).update({name: getattr(reply, name) for name in ("attempt", "step", "time", "index")})
        it.missing = [rank for gap in reply.missing for rank in gap.ranks]
        self.seen = max(self.seen, (it.attempt, it.step))
        self.record.replies.append(it)
        return it

    def box(self, side: int) -> list[int]:
        x, y = (self.random.randrange(0, SIDE - side + 1, SQUARE) for _ in "xy")
        return [x, y, x + side, y + side]

    def question(self) -> tuple:
        choose = self.random.choice
        mesh, view, side = choose(("grid", "bay")), choose(("window", "sum", "max", "min", "mean")), choose((8, 32, 64))
        args = {"field": choose(FIELDS + ("age + plan", DEFINED[0]) * (mesh == "grid")), "region": self.box(side)}
        if view == "window":
            args["shape"] = [side, side]
        elif view == "sum" and choose((0, 1)):
            args["where"] = "load > 500"
        return ("dial", "values", {}) if self.random.random() < 0.05 else (mesh, view, args)

    async def ask(self, question: tuple | None = None) -> Note | None:
        mesh, view, args = question = question or self.question()
        with self.trying("query") as asked:
            reply = await self.run[mesh].query(view, **args, allow_partial=self.random.random() < 0.7, timeout=5)
            return self.note(asked, question, reply, reply.value)
        return None

    async def ask_several(self) -> None:
        questions = [self.question() for _ in range(3)]
        with self.trying("query") as asked:
            for question, reply in zip(questions, await self.run.query_all(questions, 5), strict=True):
                self.note(asked, question, reply, reply.value)

    async def gather(self) -> None:
        mesh, name = self.random.choice(("grid", "bay")), self.random.choice(FIELDS[::2])
        with self.trying("gather") as asked:
            got = await self.run[mesh].gather(name, chunk_bytes=8192, progress=False, timeout=5)
            places = (np.array(got.patches.level), np.array(got.patches.lo)) if mesh == "grid" else ()
            self.note(asked, (mesh, "gather", {"field": name}), got, (np.array(got.value), *places))

    async def subscribe(self, question: tuple, every: int) -> None:
        self.record.streams.append(stream := next(numbers))
        updates = self.run[question[0]].subscribe(question[1], **question[2], every=every, allow_partial=True)
        with suppress(StopAsyncIteration):
            while True:
                with self.trying("subscription") as asked:
                    asked.stream, reply = stream, await anext(updates)
                    self.note(asked, question, reply, reply.value)
                await asyncio.sleep(0.02)

    async def read_tracks(self) -> None:
        for how in TRACKS:
            with self.trying("track") as asked:
                it = await self.run["grid"].tracked(how, timeout=5, allow_partial=True)
                if any(gap.ranks for gap in it.missing):  # One that lacks only steps is still judged.
                    continue
                facts = {name: it.result.get(name) for name in ("when", "since_step", "steps_missed", "problem")}
                facts |= {"order": it.result["order"], "index": it.index, "seen": asked.seen}
                self.record.tracks.append(Note(how=how, attempt=it.attempt, step=it.step, value=it.value, **facts))

    async def read_series(self, since: int | None = None) -> None:
        since = max(self.seen[1] - 100, 0) if since is None else since
        for name in RECORDS:
            with self.trying("series"):
                it = await self.run.series(name, since)
                rows = dict(zip(it.steps.tolist(), it.values if len(it.steps) else [], strict=True))
                self.record.series.append(Note(name=name, attempt=it.attempt, rows=rows, gaps=it.gaps, since=since))

    def draft(self, kind: str, **more: Any) -> Note:
        """The tag is the value of each call, by which the history is matched with what was sent."""
        sent = Note(kind=kind, client=self.name, tag=next(numbers), seen=self.seen, asked=time.time(), calls=[])
        vars(sent).update(index=None, acked=None, refused=False, status=None, step=None, **more)
        self.record.commands.append(sent)
        return sent

    def call(self, sent: Note, mesh: str, name: str, field: str = "load") -> None:
        sent.calls.append((mesh, name, {"field": field, "value": sent.tag, "region": self.box(32)}))

    async def see_through(self, sent: Note, sending: Any) -> Note:
        ticket = None
        with self.trying("command"):
            try:
                ticket = await sending
            except livesteer.SteeringError as error:
                ticket, sent.refused = error.ticket, not error.ticket
                raise
        while ticket and not sent.refused and not sent.status:
            with self.trying("ticket"):
                await self.follow_up(sent, ticket)
            await asyncio.sleep(0 if sent.status else 0.1)
        return sent

    async def follow_up(self, sent: Note, ticket: Any) -> None:
        try:
            if ticket.index is None and self.random.random() < 0.5 and await ticket.withdraw():
                sent.refused = "withdrawn"
                return
            sent.index = await ticket.settle()
        except livesteer.SteeringError as error:
            sent.refused = not error.ticket
            raise
        sent.acked = sent.acked or time.time()
        outcome = await ticket.wait()
        sent.status, sent.step = outcome.status, outcome.step
        self.confirmed = max(self.confirmed, sent.index)

    async def write(self, timeout: float = 20) -> Note:
        sent, draw = self.draft("write"), self.random.random()
        if draw < 0.04:  # This array is large enough to travel apart from the log.
            values = np.full((256, 256), float(sent.tag))
            args = {"field": "load", "values": values, "region": self.box(16), "resample": "sample"}
            sent.calls.append(("grid", "scatter", args))
        if draw < 0.4:
            self.call(sent, "bay", self.random.choice(("add", "add", "set")))
        self.call(sent, "grid", self.random.choice(("add", "mix", "mix", "set")))
        mesh, name, args = sent.calls[0]
        if len(sent.calls) == 1:
            return await self.see_through(sent, self.run[mesh].command(name, **args, timeout=timeout))
        return await self.see_through(sent, self.run.command_all(sent.calls, timeout))

    async def write_burst(self) -> None:
        """The short timeout leaves commands in doubt."""
        await asyncio.gather(*[self.write(self.random.choice((0.4, 20))) for _ in range(self.random.choice((1, 4)))])
        await self.ask()

    async def schedule(self) -> None:
        self.call(sent := self.draft("schedule", at=self.seen[1] + 40), "grid", "add", "plan")
        await self.see_through(sent, self.run.schedule(*sent.calls[0], at_step=sent.at))

    async def force(self) -> None:
        times = DT * (self.seen[1] + np.array([10.0, 30, 55]))
        sent = self.draft("follow", times=times, values=[self.random.random() for _ in times])
        await self.see_through(sent, self.run["dial"].follow("rate", times, sent.values))

    async def order(self, kind: str, sending: Any) -> Note:
        return await self.see_through(self.draft(kind), sending)

    async def repeat(self, act: Any, rest_s: float) -> None:
        while True:
            await asyncio.sleep(self.random.uniform(0, 2 * rest_s))
            await act()

    def habits(self, number: int) -> list[Any]:
        followed = [WHOLE, RECORDS["total"][0], RECORDS["map"][0], ("grid", "max", {"field": FIELDS[2]})]
        own = [(self.gather, 1.5), (self.read_tracks, 3), (self.read_series, 2), (self.ask_several, 0.3)]
        acts = [(self.ask, 0.1), (self.ask, 0.1), (self.write_burst, 2), own[number]]
        acts.append((self.force if number % 2 else self.schedule, 8))
        return [self.subscribe(followed[number], 4 - number), *[self.repeat(*it) for it in acts]]
