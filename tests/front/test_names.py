"""Every HTTP command has a name, so sending it again never applies it twice."""

from __future__ import annotations

import asyncio
import http.client
import json
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import count
from urllib.parse import urlparse

import pytest

from livesteer.front import tokens
from livesteer.launch import LocalCluster
from livesteer.log import state
from tests.support import new_key, unmet, wait_until
from tests.support.deployment import deployment
from tests.support.front.http import ADD, ONE, ask

CALL = {"object": "water", "command": "add", "args": ONE}


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("POST", ADD, ONE),
        ("POST", "/api/command_all", [CALL]),
        ("POST", "/api/schedules", CALL | {"at_step": 9}),
        ("DELETE", "/api/schedules/1", None),
    ],
)
async def test_a_nameless_command_is_refused_with_a_name_to_use(served, web, method, path, body):
    answers = [await ask(web, method, path, json=body) for _ in range(2)]
    assert [status for status, _ in answers] == [400, 400] and not served.gateway.requests
    first, second = (refusal["idempotency_key"] for _, refusal in answers)
    assert first != second and f"Idempotency-Key: {first}" in answers[0][1]["message"]
    await ask(web, method, path, json=body, headers={"Idempotency-Key": first})
    assert len(served.gateway.requests) == 1


async def test_a_repeat_that_names_its_run_does_not_apply_in_the_next(served, web):
    status, refusal = await ask(web, "POST", ADD, json=ONE, headers={"Idempotency-Key": "a", "Livesteer-Run": "run-0"})
    assert status == 400 and "serves run run-1" in refusal["message"] and not served.gateway.requests
    assert (await ask(web, "POST", ADD, json=ONE, headers={"Idempotency-Key": "a", "Livesteer-Run": "run-1"}))[0] == 200


@unmet("bug 1092: it has the same bytes as a repeat")
async def test_an_equal_command_under_a_name_that_has_been_answered_is_a_new_one(served, web):
    for _ in range(2):
        await ask(web, "POST", ADD, json=ONE, headers={"Idempotency-Key": "a"})
    assert served.gateway.log.head == 2


async def test_an_equal_command_under_a_used_name_applies_once_and_is_told_that_it_is_a_repeat(served, web):
    first, second = [await web.post(ADD, json=ONE, headers={"Idempotency-Key": "a"}) for _ in range(2)]
    assert [it.headers.get("Idempotent-Replayed") for it in (first, second)] == [None, "true"]
    assert (await first.json())["index"] == (await second.json())["index"] == served.gateway.log.head == 1


@pytest.mark.parametrize(
    ("query", "keys"),
    [("", [""]), ("", ["a b"]), ("", ['"a']), ("", ["a" * 121]), ("", ["a", "b"]), ("?client=me&seq=1", ["a"])],
)
async def test_an_unclear_name_is_refused(served, web, query, keys):
    status, body = await ask(web, "POST", ADD + query, json=ONE, headers=[("Idempotency-Key", key) for key in keys])
    assert status == 400 and "Idempotency-Key" in body["message"] and not served.gateway.requests


async def test_a_key_names_one_command(served, web):
    async def post(key, body):
        async with web.post(ADD, json=body, headers={"Idempotency-Key": key}) as response:
            return response.status, await response.json(), response.headers.get("Idempotent-Replayed")

    status, ack, replayed = await post("a", ONE)
    assert (status, ack["index"], replayed) == (200, 1, None)
    assert await post("a", ONE) == await post('"a"', ONE) == (200, ack, "true")
    status, refusal, _ = await post("a", ONE | {"value": 2})
    assert (status, refusal["final"]) == (400, True) and "another command has this name" in refusal["message"]
    assert (await post("b", ONE))[1]["index"] == 2
    assert (await ask(web, "POST", f"{ADD}?client=a&seq=1", json=ONE))[1]["index"] == 3


async def test_a_repeat_that_comes_while_the_first_is_waiting_is_logged_once(served, web):
    """A tunnel that has dropped, or a proxy that has timed out, leaves the gateway's end of the connection open."""
    key = new_key()
    answers = await asyncio.gather(*(ask(web, "POST", ADD, json=ONE, headers=key) for _ in range(8)))
    assert {body["index"] for _, body in answers} == {1} and served.gateway.log.head == 1


async def test_new_keys_are_taken_after_the_log_has_forgotten_old_ones(served, web, monkeypatch):
    monkeypatch.setattr(state, "CLIENTS_MAX", 3)
    keys = [new_key() for _ in range(9)]
    assert [(await ask(web, "POST", ADD, json=ONE, headers=key))[0] for key in keys] == [200] * 9
    status, body = await ask(web, "POST", ADD, json=ONE, headers=keys[0])
    assert (status, body["code"], served.gateway.log.head) == (409, "forgotten", 9)


def post(url: str, token: str, path: str, key: dict[str, str]) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(urlparse(url).netloc, timeout=120)
    connection.request("POST", f"/api/objects/{path}", headers={"Authorization": f"Bearer {token}"} | key)
    return connection


def test_a_repeat_that_names_no_run_does_not_apply_in_the_next(tmp_path):
    def status(token, headers):
        with closing(post(cluster.urls[0], token, "breach/commands/set?inflow=7&timeout=100", headers)) as sent:
            return (response := sent.getresponse()).status, b"Livesteer-Run" in response.read()

    key, token, answers, logged = new_key(), None, [], []
    for _ in range(2):
        with LocalCluster(tmp_path, nodes=1, ranks=1) as cluster, cluster.connect(timeout=60) as run:
            token = token or tokens.issue(tmp_path, "ann", True)
            answers.append(status(token, key))
            logged.append(len(run.history()))
            assert status(token, new_key() | {"Livesteer-Run": cluster.cluster.run_id}) == (200, False)
            assert status(cluster.token, new_key()) == (200, False)
            assert status(tokens.issue(tmp_path, "ben", True), new_key()) == (200, False)
    assert logged == [1, 0] and answers == [(200, False), (400, True)]


def test_a_token_needs_no_header_in_its_first_run_and_needs_one_in_every_other(tmp_path):
    """The folder goes back to its first run, after a second in which a command was sent."""

    def statuses(*users):
        sent = [post(cluster.urls[0], it, "breach/commands/set?inflow=7&timeout=100", new_key()) for it in users]
        with closing(sent[0]), closing(sent[1]), closing(sent[2]):
            return [it.getresponse().status for it in sent]

    ann = tokens.issue(tmp_path, "ann", True)
    with LocalCluster(tmp_path, nodes=1, ranks=1) as cluster:
        first, ben = cluster.cluster.run_id, tokens.issue(tmp_path, "ben", True)
        assert statuses(ann, ben, cluster.token) == [200, 200, 200]
    with LocalCluster(tmp_path, nodes=1, ranks=1) as cluster:
        cy, second_owner = tokens.issue(tmp_path, "cy", True), cluster.token
        assert statuses(ann, ben, cy) == [400, 400, 200]
    with LocalCluster(tmp_path, nodes=1, ranks=1, resume=True, run_id=first) as cluster:
        assert statuses(cy, second_owner, ann) == [400, 400, 200]
        assert statuses(ben, cluster.token, tokens.issue(tmp_path, "di", True)) == [200, 200, 200]


def test_a_key_gets_the_same_answer_at_every_gateway_and_after_a_crash(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, gateways=3)
    path = "breach/commands/set?inflow=7&wait&timeout=100"
    key = new_key()
    with cluster.connect(timeout=60) as run:
        cluster.signal_simulation(signal.SIGSTOP)
        with closing(post(cluster.urls[0], cluster.token, path, key)):
            wait_until(run.history)
            cluster.kill("gateway0")
        cluster.signal_simulation(signal.SIGCONT)
        cluster.wait_ready()
        answers = []
        for url in cluster.urls:
            with closing(post(url, cluster.token, path, key)) as connection:
                answers.append(json.load(connection.getresponse()))
        assert answers == answers[:1] * 3 and answers[0]["outcome"]["status"] == "applied"
        assert len(run.history()) == 1


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_commands_that_are_retried_through_restarts_apply_once_each(tmp_path, ending):
    senders_count, busy_s = 12, 25
    with deployment(tmp_path) as site:
        site.init("--budget", 1)
        gateway, *_ = site.roles()
        solver, run = site.solver(), site.connect(timeout=120)
        given = json.loads((site.folder / "connection.json").read_text())
        numbers, sent, done = count(), [], threading.Event()

        def is_acked(number: int, key: dict[str, str]) -> bool:
            path = f"tally/commands/note?number={number}"
            with (
                suppress(ConnectionError, http.client.HTTPException),
                closing(post(given["gateways"][0], given["token"], path, key)) as connection,
            ):
                return connection.getresponse().status == 200
            return False

        def send() -> None:
            while not done.is_set():
                sent.append(number := next(numbers))
                key = new_key()
                while not is_acked(number, key):
                    time.sleep(0.1)

        with run, ThreadPoolExecutor(senders_count) as threads:
            senders = [threads.submit(send) for _ in range(senders_count)]
            deadline = time.monotonic() + busy_s
            while time.monotonic() < deadline:
                before = len(sent)
                while len(sent) < before + 3 * senders_count and time.monotonic() < deadline:
                    time.sleep(0.01)
                gateway.send_signal(ending)
                gateway.wait(90)
                gateway = site.role("gateway")
            done.set()
            for sender in senders:
                sender.result()
            run["plate"].set("heat", 0.0).wait()
        site.end(solver)
        applied = Counter(number for number, _ in site.summary()["notes"])
        assert {number: applied[number] for number in sent if applied[number] != 1} == {}
