"""A small stand-in for the tree behind a Front, on the real command log, and a cable that can be cut or frozen."""

from __future__ import annotations

import asyncio
import threading
import time
from collections import Counter
from contextlib import asynccontextmanager, contextmanager
from hashlib import sha256
from queue import SimpleQueue
from types import SimpleNamespace

import numpy as np

from livesteer.front import tokens
from livesteer.front.connections import Limits
from livesteer.front.server import Front
from livesteer.gateway import Caller
from livesteer.gateway.presence import Presence
from livesteer.gateway.shown import Shown
from livesteer.gateway.subscriptions import Subscriptions
from livesteer.gateway.waits import Waits
from livesteer.log import CommandLog, Refused, Submission
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.model.cluster import Cluster, split_address
from livesteer.model.entries import Command, Outcome
from livesteer.model.errors import BadRequest, SteeringError, Unauthorized, Unavailable
from livesteer.model.spec import CommandSpec, Field, ObjectSpec, Param, ViewSpec
from livesteer.wire import api, codec, tree

FIELD, REGION = Param(type="field", required=True), Param(type="region")
WATER = ObjectSpec(
    "water",
    "mesh",
    domain=(0.0, 0.0, 8.0, 4.0),
    fields={"level": Field("m", doc="<script>alert(1)</script>", writable=True)},
    views={
        "window": ViewSpec("", {"field": FIELD, "region": REGION, "shape": Param([2, 4], type="shape")}),
        "echo": ViewSpec("", {"text": Param(type="str"), "region": REGION}, "Gives back its arguments."),
    },
    commands={
        "add": CommandSpec({"field": FIELD, "value": Param(type="float", required=True), "region": REGION}),
        "scatter": CommandSpec({"field": FIELD, "values": Param(type="array", required=True)}),
    },
)


class World:
    """What the gateways of one run share."""

    def __init__(self) -> None:
        self.run_id, self.disk = "run-1", MemoryDisk()
        self.attempt, self.step, self.ended = 1, 0, False
        self.missing: list[api.Gap] = []
        self.applied: int | None = None  # by default, all that is logged


class FakeRunState:
    """The world, as a gateway's subscriptions look at it."""

    is_whole = dead = stuck = False
    is_current = regular = mark = True
    stepped_at = gap_s = 0.0
    undefinings = 0
    attempt = property(lambda self: self._world.attempt)
    step = property(lambda self: self._world.step)
    heard = property(lambda self: 15 - sum(1 << rank for gap in self._world.missing for rank in gap.ranks))
    vitals = property(lambda self: tree.Vitals(ended=self._world.ended))

    def __init__(self, world: World) -> None:
        self._world, self.specs, self.keys = world, {}, {}


class FakeGateway:
    def __init__(self, world: World, log: CommandLog) -> None:
        self.world, self.log, self.cluster = world, log, Cluster(world.run_id, "", [], [], [])
        self.counters: Counter[str] = Counter()
        self.fit, self.run_state = True, FakeRunState(world)
        self.lag_s = self.gap_s = 0.0
        self.presence = Presence(self.cluster, 0)
        self.shown = Shown(self.cluster, 0, None)
        self.subscriptions = Subscriptions(
            self.run_state, SimpleNamespace(is_possible=False, admission=None), self.handle, self.counters
        )
        self.requests: list = []
        self.callers: list[Caller] = []
        self.intercept = lambda request, respond: False  # returns True to take a request over
        self._tasks: set[asyncio.Task] = set()

    def handle(self, caller, request, respond) -> None:
        self.counters[type(request).__name__] += 1
        self.requests.append(request)
        self.callers.append(caller)
        if not self.intercept(request, respond):
            self.serve(caller, request, respond)

    def serve(self, caller, request, respond) -> None:
        async def work():
            try:
                respond(await getattr(self, f"_{type(request).__name__.lower()}")(caller, request))
            except SteeringError as error:
                respond(api.Failure.of(request.id, error, final=isinstance(error, Refused)))

        task = asyncio.create_task(work())
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def close(self) -> None:
        for task in list(self._tasks):
            task.cancel()
        await self.log.close()

    def waits(self) -> dict[str, Waits]:
        return {"query": Waits("queries"), "ack": Waits("commands")}

    def status(self, id: int = 0) -> api.Status:
        nodes = [api.NodeStatus("node0", [0, 1], "station0", "ok"), api.NodeStatus("node1", [2, 3], None, "silent")]
        world, head = self.world, self.log.head
        figures = (0.025, 0.0125, self.log.budget or 0.05, 4, 2, ["node1"], {"station0": "ok"}, nodes, {"water": 64})
        when = (world.attempt, world.step, world.step / 2)
        return api.Status(id, world.run_id, "gateway0", "stalled", *when, *figures, head, head, ["[b]x"], {})

    async def commands(self) -> list[Command]:
        await self.log.refresh()
        return [codec.decoder(Command).decode(entry.body) for entry in await self.log.entries(0, 10**6, 1e9)]

    async def _query(self, caller, query):
        world, loop = self.world, asyncio.get_running_loop()
        deadline = loop.time() + query.timeout_s
        while world.step < query.step_min and not world.ended:
            if loop.time() > deadline:
                raise Unavailable(f"step {query.step_min} has not come")
            await asyncio.sleep(0.005)
        if query.object != "water" or query.args.get("field", "level") != "level":
            raise BadRequest("there is no such object or field")
        result = {"value": query.args}
        if query.view == "window":
            shape = query.args.get("shape", (2, 4))
            value = np.arange(shape[0] * shape[1], dtype=float).reshape(shape)
            value.flat[1:4] = np.nan, np.inf, -np.inf
            result = {"value": value, "unit": "m", "extent": list(query.args.get("region") or WATER.domain)}
            if world.missing:
                value[-1] = np.nan
                result["mask"] = np.arange(value.size).reshape(shape) >= value.size - shape[1]
        when = (world.attempt, world.step, world.step / 2, self.log.head if world.applied is None else world.applied)
        return api.Reply(query.id, *when, result, world.missing, world.ended, world.step + 1)

    async def _queryall(self, caller, request):
        queries = [api.Query(0, it.object, it.view, it.args, request.timeout_s) for it in request.questions]
        return api.Replies(request.id, [await self._query(caller, query) for query in queries])

    async def _submit(self, caller, submit):
        if not caller.can_steer:
            raise Unauthorized("this token may only watch")
        command = Command("water#0", submit.command, submit.args, caller.user, submit.client, submit.seq, time.time())
        refusal = None
        if submit.void or submit.args.get("field") != "level":
            refusal = api.Failure(0, "bad_request", "withdrawn" if submit.void else "there is no such field")
        digest = sha256(codec.encode([submit.command, submit.args])).digest()
        client = f"{caller.user}/{submit.client}"
        submission = Submission(client, submit.born, submit.seq, digest, codec.encode(command), refusal)
        return api.Ack(submit.id, await self.log.submit(submission))

    async def _await(self, caller, request):
        await self.log.refresh()
        if not 0 < request.index <= self.log.head:
            raise BadRequest(f"there is no command {request.index}")
        return api.Done(request.id, self.world.attempt, Outcome(request.index, self.world.step, pieces=3))

    async def _describe(self, caller, request):
        return api.Catalogue(request.id, [WATER])

    async def _history(self, caller, request):
        commands, limit = await self.commands(), min(request.limit, 7)
        records = [api.Record(index, command, Outcome(index, 5)) for index, command in enumerate(commands, 1)]
        wanted = records[request.after : request.before and request.before - 1]
        page = wanted[-limit:] if request.after is None else wanted[:limit]
        return api.Records(request.id, page, len(records), cut=len(page) < min(len(wanted), request.limit))

    async def _inspect(self, caller, request):
        return self.status(request.id)

    async def _setbudget(self, caller, request):
        if not caller.can_steer:
            raise Unauthorized("this token may only watch")
        await self.log.set_budget(request.budget)
        return api.Ack(request.id, 0)


class Cable:
    """A TCP relay in front of a gateway. Clear `up` or `down` to hold the bytes that go that way."""

    def __init__(self, target: str) -> None:
        self.target, self.dials, self.broken, self.delay_s = target, 0, False, 0.0
        self.up, self.down = asyncio.Event(), asyncio.Event()
        self._writers: list[asyncio.StreamWriter] = []
        self.thaw()

    async def start(self) -> Cable:
        self._server = await asyncio.start_server(self._relay, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    def freeze(self) -> None:
        self.up.clear()
        self.down.clear()

    def thaw(self) -> None:
        self.up.set()
        self.down.set()

    def cut(self, stay: bool = False) -> None:
        self.broken = stay
        for writer in self._writers:
            writer.transport.abort()
        self._writers.clear()

    def close(self) -> None:
        self.cut(stay=True)
        self.thaw()
        self._server.close()

    async def _relay(self, reader, writer) -> None:
        self.dials += 1
        if self.broken:
            return writer.transport.abort()
        far_reader, far_writer = await asyncio.open_connection(*split_address(self.target))
        self._writers += [writer, far_writer]
        ways = self._copy(reader, far_writer, self.up), self._copy(far_reader, writer, self.down)
        await asyncio.gather(*ways, return_exceptions=True)

    async def _copy(self, reader, writer, open_) -> None:
        try:
            while data := await reader.read(1 << 16):
                await asyncio.sleep(self.delay_s)
                await open_.wait()
                if not writer.is_closing():
                    writer.write(data)
        finally:
            writer.close()


@asynccontextmanager
async def serving(folder, count=1, tls=None, **limits):
    """Gateways of one run, each with its Front and its cable."""
    world = World()
    gateways = [
        FakeGateway(world, await CommandLog.open(MemoryStore(world.disk), world.run_id, i)) for i in range(count)
    ]
    fronts = [Front(gateway, folder, "127.0.0.1:0", tls, Limits(sweep_s=0.02, **limits)) for gateway in gateways]
    for front in fronts:
        await front.start()
    cables = [await Cable(front.address).start() for front in fronts]
    try:
        yield SimpleNamespace(
            folder=folder,
            world=world,
            gateways=gateways,
            gateway=gateways[0],
            front=fronts[0],
            cables=cables,
            urls=[cable.url for cable in cables],
            url=f"http{'s' if tls else ''}://{fronts[0].address}",
            token=tokens.issue(folder, "ada", True),
        )
    finally:
        for cable, front, gateway in zip(cables, fronts, gateways, strict=True):
            cable.close()
            await front.close()
            await gateway.close()


@contextmanager
def serving_in_thread(folder):
    """The same, for tests that block."""
    ready: SimpleQueue = SimpleQueue()

    async def serve():
        async with serving(folder) as served:
            served.loop, served.stop = asyncio.get_running_loop(), asyncio.Event()
            ready.put(served)
            await served.stop.wait()

    thread = threading.Thread(target=asyncio.run, args=(serve(),), daemon=True)
    thread.start()
    served = ready.get(timeout=60)
    try:
        yield served
    finally:
        served.loop.call_soon_threadsafe(served.stop.set)
        thread.join(60)


async def until(condition, timeout_s: float = 30.0) -> None:
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.005)
