"""Hostile values and damaged bytes, sent to every protocol on the public port of a real cluster.

Each request gets an answer or an error that names the cause. Only acked commands reach the log, and no process ends
or prints a traceback. FUZZ_EXAMPLES=2000 makes a longer run, on fresh random examples.
"""

from __future__ import annotations

import asyncio
import contextlib
import hashlib
import http.client
import json
import os
import secrets
import socket
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote, urlencode

import aiohttp
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from livesteer.front import tokens
from livesteer.launch import LocalCluster
from livesteer.model.entries import Blob
from livesteer.model.release import OURS
from livesteer.wire import api, bulk, codec, link, secure
from tests.front.fuzz import values
from tests.front.fuzz.values import floats, integers, mostly, texts
from tests.support import new_key
from tests.system.support import PATIENT, PROBLEM, TIMEOUT_S, wait_for_step

LONG = os.environ.get("FUZZ_EXAMPLES")
fuzz = settings(
    max_examples=int(LONG or 100),
    derandomize=not LONG,
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
    phases=["generate"],
)
WAIT_S = 0.02  # for requests that may rightly wait for a step or a command that never comes
MESSAGE_CHARS_MAX = 1000
SOUND = [
    api.Query(1, "water", "max", {"field": "level", "region": [0.0, 0.0, 900.0, 900.0]}, WAIT_S),
    api.Submit(1, "me", 0, 1, "water", "add", {"field": "level", "value": 0.5}),
    api.History(1, 0, 5),
    api.SetBudget(1, 0.5),
]


class Target:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster, self.run = cluster, cluster.connect(timeout=TIMEOUT_S)
        self.address = cluster.urls[0].removeprefix("http://")
        self.steerer, self.watcher = cluster.token, tokens.issue(cluster.folder, "watcher", False)
        self.specs = self.ask(api.Describe(1)).objects
        self.acked = 0

    @contextlib.contextmanager
    def native(self, token: str) -> Iterator[socket.socket]:
        with secure.connect_blocking(secure.Keys(), self.address, TIMEOUT_S) as stream:
            stream.sendall(link.MAGIC + link.frame(api.Login(0, token, OURS)))
            assert isinstance(receive(stream), api.Session)
            yield stream

    def ask(self, request: api.Message) -> api.Response:
        with self.native(self.steerer) as stream:
            stream.sendall(link.frame(request))
            answer = receive(stream)
        assert answer.id == request.id
        if isinstance(answer, api.Failure):
            check_error(answer.code, answer.message)
        return answer

    def http(self, method: str, path: str, body: bytes | None, token: str) -> tuple[int, bytes]:
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=TIMEOUT_S)) as connection:
            connection.request(method, path, body, {"Authorization": f"Bearer {token}"} | new_key())
            response = connection.getresponse()
            data = response.read()
        if response.status >= 400:
            failure = json.loads(data)
            check_error(failure["code"], failure["message"])
        return response.status, data

    def position(self) -> int:
        return self.ask(api.Login(1, self.steerer, OURS)).position

    def applied(self, index: int) -> None:
        self.acked += 1
        done = self.ask(api.Await(1, index, TIMEOUT_S))
        assert done.outcome.status in ("applied", "partial", "missed", "rejected"), done
        assert done.outcome.status != "missed" or done.outcome.pieces == 0, done


def receive(stream: socket.socket, kind: Any = api.Response) -> Any:
    size = bytearray(link.LENGTH.size)
    bulk.receive_into(stream, memoryview(size))
    data = bytearray(link.LENGTH.unpack(size)[0])
    bulk.receive_into(stream, memoryview(data))
    return codec.decoder(kind).decode(data)


def check_error(code: str, message: str) -> None:
    """A Python exception's name in a message means that no check foresaw the request."""
    assert code in ("bad_request", "unauthorized", "overloaded", "unavailable", "forgotten"), (code, message)
    assert 0 < len(message) <= MESSAGE_CHARS_MAX and "Error" not in message, message[:200]


@pytest.fixture(scope="module")
def started(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Target]:
    folder = tmp_path_factory.mktemp("fuzz") / "run"
    options = {"nodes": 2, "ranks": 2, "budget": 1.0, "keep_checkpoints": False, "settings": PATIENT}
    with LocalCluster(folder, saltmarsh=PROBLEM, **options) as cluster:
        target = Target(cluster)
        with target.run:
            yield target


@pytest.fixture
def target(started: Target) -> Iterator[Target]:
    cluster = started.cluster
    pids = {name: cluster.pid(name) for name in cluster.names()}
    printed = {name: len(cluster.output(name)) for name in pids}
    yield started
    for name in pids:
        assert "Traceback" not in (output := cluster.output(name)[printed[name] :]), f"{name}: {output[-3000:]}"
    wait_for_step(started.run, wait_for_step(started.run) + 1)
    assert {name: cluster.pid(name) for name in pids} == pids
    assert started.ask(api.Inspect(1)).logged == started.acked


def test_hostile_arguments_to_views(target):
    answered = set()

    @settings(fuzz, max_examples=4 * fuzz.max_examples)
    @given(values.calls(target.specs, "views"))
    def ask(call):
        answer = target.ask(api.Query(1, *call, TIMEOUT_S))
        answered.add(type(answer))
        assert isinstance(answer, api.Failure) or not answer.missing

    ask()
    assert answered == {api.Reply, api.Failure}


def test_hostile_arguments_to_commands(target):
    answered = set()

    @fuzz
    @given(values.calls(target.specs, "commands"))
    def submit(call):
        answer = target.ask(api.Submit(1, secrets.token_hex(8), target.position(), 1, *call))
        answered.add(type(answer))
        if isinstance(answer, api.Ack):
            target.applied(answer.index)

    submit()
    assert answered == {api.Ack, api.Failure}


seen = st.builds(api.Seen, integers, integers, integers)
waits = st.sampled_from([WAIT_S, WAIT_S, WAIT_S, 5e-324, 0.0, -1.0, 301.0, float("nan"), float("inf")])
blobs = st.builds(
    Blob,
    mostly(st.just("values"), texts),
    mostly(st.just(hashlib.sha256(bytes(8)).hexdigest()), texts),
    mostly(st.sampled_from(["<f8", ">f8", "f8", "O", "U2", "V8", "c8", "f8,", "(2,)f4", "(", "M8[s]"]), texts),
    st.lists(integers, max_size=5).map(tuple),
)
level = st.just({"field": "level"})
envelopes = st.one_of(
    st.builds(api.Query, integers, st.just("water"), st.just("max"), level, waits, seen, integers),
    st.builds(api.Await, integers, integers, waits, texts, integers),
    st.builds(api.History, integers, st.none() | integers, integers),
    st.builds(api.Describe, integers, waits),
    st.builds(api.SetBudget, integers, floats.filter(lambda budget: not 0 < budget <= 1)),
    st.builds(
        api.Submit,
        *(integers, texts, integers, st.just(1) | integers, st.just("water"), st.just("scatter"), level),
        *(st.none() | integers, st.lists(blobs, max_size=2), mostly(st.just(0), integers), st.booleans()),
    ),
)


def test_hostile_numbers_and_names_around_the_arguments(target):
    @settings(fuzz, max_examples=2 * fuzz.max_examples)
    @given(envelopes)
    def ask(request):
        assert not isinstance(target.ask(request), api.Ack)

    ask()


def test_damaged_bytes_on_a_native_link(target):
    @fuzz
    @given(values.damaged([codec.encode(request) for request in SOUND]))
    def send(data):
        with target.native(target.watcher) as stream:
            stream.sendall(link.LENGTH.pack(len(data)) + data)
            answer = receive(stream)
        assert not isinstance(answer, api.Ack)
        if isinstance(answer, api.Failure):
            check_error(answer.code, answer.message)

    send()


def test_hostile_http_requests(target):
    names = ["timeout", "after", "limit", "seen", "step_min", "client", "seq", "born", "void", "field", "region"]
    paths = ["session", "status", "objects", "history", "budget", "commands/0", "objects/water/gather", "%ff", "ws"]
    words = st.one_of(integers, floats, texts, values.boxes).map(str)

    @fuzz
    @given(values.calls(target.specs, "views"), st.booleans())
    def view(call, in_body):
        path = f"/api/objects/{quote(call[0], safe='')}/views/{quote(call[1], safe='')}"
        query = urlencode({name: json.dumps(value, default=values.jsonable) for name, value in call[2].items()})
        body = json.dumps(call[2], default=values.jsonable).encode()
        if in_body or len(path + query) < 8000:
            target.http("POST", *((path, body) if in_body else (f"{path}?{query}", None)), target.watcher)

    @fuzz
    @given(st.sampled_from(["GET", "GET", "PUT", "POST"]), st.sampled_from(paths), st.sampled_from(names), words)
    def option(method, path, name, value):
        target.http(method, f"/api/{path}?{urlencode({name: value})}", None, target.watcher)

    @fuzz
    @given(values.damaged([b'{"field": "nothing at all", "value": 1e3, "region": [0, 0, 9, 9]}']))
    def body(data):
        assert target.http("POST", "/api/objects/water/commands/add", data, target.steerer)[0] == 400

    view()
    option()
    body()


def test_damaged_http(target):
    head = f"Host: x\r\nConnection: close\r\nAuthorization: Bearer {target.watcher}\r\n"
    line = "POST /api/objects/water/views/max?field=level HTTP/1.1\r\n"
    tails = ["Content-Length: 2\r\n\r\n{}", "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"]

    @fuzz
    @given(values.damaged([(line + head + tail).encode() for tail in tails]))
    def send(data):
        with (
            secure.connect_blocking(secure.Keys(), target.address, TIMEOUT_S) as stream,
            contextlib.suppress(ConnectionError),
        ):
            stream.sendall(data)
            stream.shutdown(socket.SHUT_WR)
            assert stream.recv(100)[9:12] != b"500"

    send()


def test_hostile_websocket_messages(target):
    async def exchange(data):
        async with aiohttp.ClientSession() as session, session.ws_connect(f"http://{target.address}/api/ws") as ws:
            await ws.send_json({"type": "Login", "id": 0, "token": target.watcher})
            await ws.receive_json()
            await ws.send_bytes(data)
            message = await ws.receive(TIMEOUT_S)
        assert message.type in (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY), message
        if message.type == aiohttp.WSMsgType.TEXT and (answer := json.loads(message.data))["type"] == "Failure":
            check_error(answer["code"], answer["message"])

    def message(kind, call, more):
        fields = {"type": kind, "id": 1, "object": call[0], "view": call[1], "args": call[2]} | more
        return json.dumps(fields, default=values.jsonable).encode()

    large = integers | st.just(10**30) | st.just(10**400)
    more = st.fixed_dictionaries({}, optional={"id": mostly(large), "every": mostly(large), "interval_s": floats})
    hostile = st.builds(message, st.sampled_from(["Query", "Subscribe"]), values.calls(target.specs, "views"), more)
    sound = [message(kind, ("water", "max", {"field": "level"}), {}) for kind in ("Query", "Subscribe")]

    @fuzz
    @given(hostile | values.damaged(sound))
    def send(data):
        asyncio.run(exchange(data))

    send()


def test_hostile_bulk_requests(target):
    objects, nodes = st.sampled_from(["water", "gauges", "breach"]), st.just("node0")
    requests = st.one_of(
        st.builds(
            bulk.Pin,
            *(
                mostly(objects, texts),
                st.lists(mostly(st.just("level"), texts), min_size=1, max_size=2),
                mostly(values.regions),
            ),
            *(mostly(st.just(api.Seen()), seen), mostly(st.just(0.2), waits), mostly(st.just(2.0), floats)),
            mostly(st.just(4096), integers),
        ),
        st.builds(bulk.Keep, texts, st.just(1) | integers, integers, st.booleans()),
        st.builds(bulk.Read, texts, integers, mostly(nodes, texts), integers, integers),
        st.builds(bulk.Upload, blobs),
        st.builds(bulk.Fetch, blobs),
    )
    answers = bulk.Manifest | bulk.Ready | bulk.Done | api.Failure
    sound = [codec.encode(bulk.Opening(target.steerer, bulk.Read("none", 1, "node0", 0, 1)))]

    @settings(fuzz, max_examples=2 * fuzz.max_examples)
    @given(mostly(requests.map(lambda it: codec.encode(bulk.Opening(target.steerer, it))), values.damaged(sound)))
    def send(data):
        with secure.connect_blocking(secure.Keys(), target.address, TIMEOUT_S) as stream:
            stream.sendall(bulk.MAGIC + link.LENGTH.pack(len(data)) + data)
            if isinstance(answer := receive(stream, answers), bulk.Ready) and b"Upload" in data:
                return stream.sendall(bytes(8))
            while isinstance(answer, bulk.Ready):
                answer = receive(stream, answers)
        if isinstance(answer, api.Failure):
            check_error(answer.code, answer.message)

    send()
