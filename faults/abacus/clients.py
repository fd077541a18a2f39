"""Abacus's load: one process of clients, a third by each front, which sends until its input is closed."""

from __future__ import annotations

import asyncio
import time
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Any

import msgspec

from bench.workload import Action, Question
from faults.abacus import shapes
from faults.abacus.fronts import FRONTS, Json, Refusal
from faults.abacus.shapes import DOMAIN, HEIGHT, MESHES, NAMES, POINTS, WIDTH
from faults.clients import Crowd, Tasks, main
from faults.record import Read, Sent
from livesteer.wire.api import Gap

COMMANDS_PER_QUERY, GATHERS_PER_QUERY = 0.1, 0.02
NEVER = 10**9  # a step
SUBTRACTED_EVERY = 3  # of the marks of `add`. A load can't go below zero, so some of these are `partial`.
_RESULTS = ("value", "mask", "ids", "count", "plain")


class Client:
    def __init__(self, crowd: Crowd, number: int) -> None:
        self.reads: list[Read] = []
        self.sent: list[Sent] = []
        self._number, self._rate, self._random = number, crowd.rate / crowd.clients, Random(f"{crowd.seed} {number}")
        self.front = FRONTS[number % len(FRONTS)](self._random)
        self._tasks, self._step, self._marks = Tasks(), 0, 0

    async def keep_sending(self) -> None:
        await asyncio.gather(self._keep_asking(), self.front.keep_watching(self._on_update))

    async def finish(self) -> None:
        await self._tasks.finish()
        await self.front.close()

    async def _keep_asking(self) -> None:
        while True:
            await asyncio.sleep(self._random.expovariate(self._rate))
            self._tasks.spawn(self._look())
            if self._random.random() < COMMANDS_PER_QUERY:
                self._tasks.spawn(self._steer())

    async def _look(self) -> None:
        questions = [self._question() for _ in range(self._random.choice((1, 1, 1, 1, 1, 2, 4)))]
        if gathers := self.front.name == "native" and self._random.random() < GATHERS_PER_QUERY:
            questions = [(self._name(*NAMES), "gather", {"field": self._random.choice(("age", "load"))})]
        read = self._read(questions, time.time())
        read.last_kept, read.gathered = self._random.random() < 0.1 and not gathers, gathers
        try:
            self._note(read, await self.front.look(questions, read.last_kept))
        except Refusal as refusal:
            read.status, read.error, read.done = refusal.code, str(refusal)[:300], time.time()

    def _on_update(self, question: Any, reply: Json, began: float) -> None:
        read = self._read([question], began)
        read.watched = True
        self._note(read, [reply])

    def _read(self, questions: list[Any], sent: float) -> Read:
        what = Question("+".join(f"{name}.{view}" for name, view, _ in questions), "", DOMAIN)
        self.reads.append(read := Read(self._number, what, sent, sent, front=self.front.name, questions=questions))
        return read

    def _note(self, read: Read, replies: list[Json]) -> None:
        read.done, moments = time.time(), {(it["attempt"], it["step"], it["index"], it["time"]) for it in replies}
        read.attempt, read.step, read.index, model_time = min(moments)
        if len(moments) > 1 or model_time != read.step * shapes.STEP_TIME:
            read.flaw = f"its replies are of (attempt, step, index, time) {moments}"
        for reply in replies:
            gaps = msgspec.convert(reply["missing"], list[Gap])
            result = {name: value for name, value in reply["result"].items() if name in _RESULTS}
            read.results.append(msgspec.msgpack.encode((result, [rank for gap in gaps for rank in gap.ranks])))
            read.missing += gaps
        read.status, self._step = "incomplete" if read.missing else "ok", read.step

    async def _steer(self) -> None:
        random, kind = self._random, self._random.choice(("one", "one", "one", "group", "schedule"))
        action = self._group() if kind == "group" or (kind == "schedule" and random.random() < 0.3) else self._call()
        if kind != "schedule":
            await self._submit(action)
            return
        step = random.choice((NEVER, self._step + random.randint(0, 8), self._step + random.randint(0, 200)))
        moment = random.choice(({"at_step": step}, {"at_time": (step - random.choice((0, 0.5))) * shapes.STEP_TIME}))
        plan = await self._submit(("", "schedule", {"action": _fields(action), **moment}))
        if plan.status == "applied" and (step == NEVER or random.random() < 0.3):
            await self._check_listing(plan, step == NEVER)
            cancel = await self._submit(("", "cancel", {"index": plan.index}))
            if cancel.status in ("applied", "rejected") and step == NEVER:
                await self._check_listing(plan, False, certain=True)

    async def _check_listing(self, plan: Sent, waits: bool, certain: bool = False) -> None:
        if waits or certain:
            with suppress(Refusal):
                if (plan.index in await self.front.schedules()) != waits:
                    plan.listing = "is not listed" if waits else "is listed after its cancellation"

    async def _submit(self, call: Any) -> Sent:
        order = Action(call[1], DOMAIN, mark_of(_fields(call)))
        sent = Sent(self._number, len(self.sent) + 1, order, time.time(), front=self.front.name, call=call)
        self.sent.append(sent)
        try:
            sent.index, waiting = await self.front.submit(sent, call)
            sent.acked, sent.status = time.time(), "acked"
            outcome = await waiting
            sent.confirmed, sent.status, sent.step = time.time(), outcome["status"], outcome["step"]
        except Refusal as refusal:
            sent.code, sent.error = refusal.code, str(refusal)[:300]
            if not sent.acked and refusal.code != "unknown":
                sent.status = "refused"
        return sent

    def _name(self, *names: str) -> str:
        return self._random.choice([name for name in names if name != "brief" or self.front.knows(name)])

    def _box(self, offset: float) -> list[float]:
        random = self._random
        x, y = random.randrange(WIDTH - 2), random.randrange(HEIGHT - 2)
        far = random.randint(x + 2, WIDTH), random.randint(y + 1, HEIGHT)
        return [edge + offset for edge in random.choice(((x, y, *far), (x, y, *far), (x, y, x + 2, y + 1), DOMAIN))]

    def _question(self) -> Any:
        random, name = self._random, self._name(*NAMES, "nest", "dial")
        if name == "dial":
            return name, "values", {}
        view = random.choice(("probe", "line", "window", "max", "sum") if name in MESHES else ("values", "max", "sum"))
        x0, y0, x1, y1 = box = self._box(0)
        args = {
            "probe": {"at": [x0 + 0.5, y0 + 0.5]},
            "line": {"start": [x0 + 0.5, y0 + 0.5], "end": [x1 - 0.5, y0 + 0.5], "samples": x1 - x0},
            "window": {"region": box, "shape": [y1 - y0, x1 - x0]},
        }.get(view) or {"region": self._box(0.25)}
        return name, view, {"field": random.choice(("age", "load")), **args}

    def _call(self) -> Any:
        random, name = self._random, self._name(*NAMES, "plate", "plate", "dial")
        self._marks += 1
        value = float(self._marks * 256 + self._number)
        if name == "dial":
            return name, "set", {"value": value}
        if name == "plate" and random.random() < 0.7:
            return name, "fold", {"value": value, "region": self._box(0.25)}
        by_id = name in POINTS and random.random() < 0.5
        where = {"ids": random.sample(range(POINTS[name]), 3)} if by_id else {"region": self._box(0.25)}
        command = random.choice(("add", "add", "set"))
        if command == "add" and self._marks % SUBTRACTED_EVERY == 0:
            value = -value - 0.5  # The half tells its mark from a cancellation's.
        return name, command, {"field": "load", "value": value, **where}

    def _group(self) -> Any:
        return "", "all", {"commands": [_fields(self._call()) for _ in range(self._random.randint(2, 4))]}


def _fields(call: Any) -> Json:
    return dict(zip(("object", "command", "args"), call, strict=True))


def mark_of(call: Json) -> float:
    """No two commands have the same. A cancellation goes by its schedule, and the others by their first value."""
    args = call["args"]
    if "index" in args:
        return -args["index"]
    return args["value"] if call["object"] else mark_of(args.get("action") or args["commands"][0])


async def make(connection: Path, crowd: Crowd, part: int) -> list[Client]:
    clients = [Client(crowd, number) for number in range(part, crowd.clients, crowd.processes)]
    for client in clients:
        await client.front.open(connection)
    return clients


if __name__ == "__main__":
    main(make)
