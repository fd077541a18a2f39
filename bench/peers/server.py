"""The process that a peer's clients talk to. It speaks Livesteer's native protocol, so the load uses the same client.

It keeps commands in memory only, and acks them at once: no peer has a durable log.
"""

from __future__ import annotations

import asyncio
import json
import secrets
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import Any

import psutil
from msgspec import Struct

from livesteer.model.entries import Command, Outcome
from livesteer.model.errors import BadRequest, Overloaded, SteeringError
from livesteer.model.release import OURS
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Again, Plan, load_view
from livesteer.views import batch
from livesteer.wire import api, codec
from livesteer.wire.link import MESSAGE_BYTES_MAX, Link

WAITING_MAX = 2048
START_S = 180.0


class Job(Struct, array_like=True, tag=0):
    id: int
    question: bytes


class Steer(Struct, array_like=True, tag=1):
    index: int
    object: str
    name: str
    args: dict[str, Any]


class Server:
    """Subclasses say how work reaches the data, and call `answered` and `applied` with what comes of it."""

    def __init__(self, objects: list[ObjectSpec], holders: int) -> None:
        self.objects, self.holders = objects, holders
        self.waiting: dict[int, tuple[Link, api.Query, str, Plan]] = {}
        self._token, self._ids = secrets.token_hex(16), count(1)
        self._history: list[api.Record] = []
        self._indices: dict[tuple[str, int], int] = {}
        self._awaited: dict[int, list[tuple[Link, int]]] = {}
        self._admitted: set[Link] = set()

    def dispatch(self, work: Job | Steer) -> None:
        raise NotImplementedError

    async def listen(self, connection: Path) -> None:
        decoder = codec.decoder(api.Request)
        self._server = await asyncio.get_running_loop().create_server(
            lambda: Link(decoder, self._receive, self._admitted.discard, accepted=True), "127.0.0.1", 0, backlog=1024
        )
        url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        draft = connection.with_suffix(".new")
        draft.touch(0o600)
        draft.write_text(json.dumps({"gateways": [url], "token": self._token}))
        draft.rename(connection)

    def _receive(self, link: Link, request: Any) -> None:
        if link not in self._admitted:
            if not (isinstance(request, api.Login) and secrets.compare_digest(request.token, self._token)):
                return link.close()
            self._admitted.add(link)
            link.bytes_max = MESSAGE_BYTES_MAX
        try:
            response = self._handle(link, request)
        except SteeringError as error:
            response = api.Failure.of(request.id, error)
        if response is not None:
            link.send(response)

    def _handle(self, link: Link, request: Any) -> Any:
        match request:
            case api.Query():
                if len(self.waiting) >= WAITING_MAX:
                    raise Overloaded(f"{WAITING_MAX} queries are waiting")
                water = self.objects[0]
                path = water.views[request.view].path
                self._ask(link, request, path, load_view(path).plan(water, request.args, self.holders))
            case api.Submit():
                return api.Ack(request.id, self._indices.get((request.client, request.seq)) or self._submit(request))
            case api.Await():
                if outcome := self._history[request.index - 1].outcome:
                    return api.Done(request.id, 1, outcome)
                self._awaited.setdefault(request.index, []).append((link, request.id))
            case api.History():
                after = request.after or 0
                return api.Records(request.id, self._history[after : after + request.limit], len(self._history))
            case api.Describe():
                return api.Catalogue(request.id, self.objects)
            case api.Login():
                return api.Session(request.id, "peer", "bench", True, 0, release=OURS)
            case api.Ping():
                return request
            case api.Inspect():
                raise BadRequest("a peer has no status")
        return None

    def _ask(self, link: Link, query: api.Query, path: str, plan: Plan) -> None:
        id = next(self._ids)
        self.waiting[id] = (link, query, path, plan)
        self.dispatch(Job(id, batch.pack(id, self.objects[0].key, path, plan)))

    def _submit(self, request: api.Submit) -> int:
        index = self._indices[request.client, request.seq] = len(self._history) + 1
        self._history.append(api.Record(index, Command(f"{request.object}#0", request.command, request.args), None))
        self.dispatch(Steer(index, request.object, request.command, request.args))
        return index

    def applied(self, index: int, step: int) -> None:
        outcome = Outcome(index, step)
        self._history[index - 1] = api.Record(index, self._history[index - 1].command, outcome)
        for link, id in self._awaited.pop(index, ()):
            link.send(api.Done(id, 1, outcome))

    def answered(self, id: int, answer: batch.Answer | None, step: int, model_time: float, index: int) -> None:
        link, query, path, plan = self.waiting.pop(id)
        result = batch.finish(self.objects[0], path, plan, answer, True)
        if isinstance(result, Again):
            self._ask(link, query, path, result.plan)
        else:
            link.send(api.Reply(query.id, 1, step, model_time, index, result))


@contextmanager
def running(commands: list[list[str]], folder: Path) -> Iterator[list[int]]:
    """Start a peer's processes, the simulation first. Gives their pids once its server listens, and ends them all."""
    folder.mkdir(mode=0o700)
    with (folder / "output").open("w") as output:
        started = [
            subprocess.Popen(command, stdout=output, stderr=output, cwd=Path(__file__).parents[2])
            for command in commands
        ]
    try:
        deadline = time.monotonic() + START_S
        while not (folder / "connection.json").exists():
            if time.monotonic() > deadline or any(process.poll() is not None for process in started):
                raise ValueError(f"the peer did not start:\n{(folder / 'output').read_text()[-3000:]}")
            time.sleep(0.05)
        yield [process.pid for process in started]
    finally:
        for process in started:
            if process.poll() is None:
                for member in (*psutil.Process(process.pid).children(recursive=True), process):
                    member.kill()
            process.wait()
