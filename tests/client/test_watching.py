"""Clients that go on watching while a run pauses, changes its objects, ends or resumes."""

from __future__ import annotations

import asyncio
import json
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from contextlib import suppress

import aiohttp
import numpy as np
import pytest

import livesteer.aio
from livesteer.launch import LocalCluster
from tests.support import SOLVERS, wait_until
from tests.support.slow_links import model, until
from tests.support.still_solver import start_file

# Subscriptions and waits for a step across a pause or a resume, repeats over HTTP, and large arrays in handlers.


def http(cluster, route, method="GET"):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    request = urllib.request.Request(f"{cluster.urls[0]}/api/{route}", headers=headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=120) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as refusal:
        with refusal:
            return json.load(refusal)


@pytest.mark.parametrize("pause_s", [0.5, 15])
def test_a_subscription_outlasts_a_solver_that_stops_to_write(start_cluster, tmp_path, pause_s):
    with start_file(start_cluster, "slow_checkpoint.py", pause_s, budget=0.05).connect(timeout=60) as run:
        while run.status().lane != "boundary":
            run["water"].probe("level", (1, 1))
        updates = run["water"].subscribe("probe", "level", (1, 1), every=5, timeout=10)
        for _ in range(3):
            next(updates)
        paused_at = run["job"].checkpoint().wait().step
        assert any(update.step > paused_at + 10 for update in updates)


@pytest.mark.parametrize("passes_seen", [False, True])
def test_step_min_waits_for_its_step_after_a_resume(start_cluster, passes_seen):
    cluster, route = start_cluster(nodes=1, ranks=1), "objects/breach/views/values"
    first = http(cluster, f"{route}?timeout=60")
    cluster.end_simulation()
    cluster.start_saltmarsh(resume=True)
    cluster.wait_ready()
    seen = f"&seen={first['attempt']},{first['step']},{first['index']}" if passes_seen else ""
    answer = http(cluster, f"{route}?step_min=1000000&timeout=3{seen}")
    assert answer.get("code") == "unavailable", f"it answered from step {answer.get('step')}"


@pytest.mark.parametrize("label", ["final", "2027"])
def test_an_http_repeat_gets_the_first_answer_after_its_object_has_gone(start_cluster, tmp_path, label):
    cluster = start_file(start_cluster, "retiring_nest.py")
    route = f"objects/nest/commands/retire?client=script&seq=1&wait=1&timeout=60&label={label}"
    first = http(cluster, route, "POST")
    assert first["outcome"]["status"] == "applied"
    while len(http(cluster, "objects?timeout=60")["objects"]) > 1:
        time.sleep(0.05)
    assert http(cluster, route, "POST") == first
    assert http(cluster, f"{route}&void=1", "POST") == first


@pytest.mark.parametrize("side", [100, 200])
def test_a_solver_may_write_to_an_array_that_a_command_gave_it(start_cluster, tmp_path, side):
    cluster = start_file(start_cluster, "dying_storm.py")
    with cluster.connect(timeout=60) as run:
        run["weather"].storm(np.ones((side, side)))
        while cluster.simulation_running() and not run.status().applied:
            time.sleep(0.05)
        step = run.status().step
        while cluster.simulation_running() and run.status().step < step + 10:
            time.sleep(0.05)
    assert cluster.simulation_running()


@pytest.mark.parametrize("steered", [False, True])
def test_a_client_that_sent_no_command_can_watch_a_resumed_run_catch_up(start_cluster, tmp_path, steered):
    command = [sys.executable, SOLVERS / "slow_catch_up.py", tmp_path / "checkpoint"]
    cluster = start_cluster(command=command, nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as watcher, cluster.connect(timeout=60) as other:
        breach = watcher["breach"]
        next(it for it in breach.subscribe("values", every=100) if it.step > 1000)
        step = other["breach"].set(inflow=2).wait().step if steered else 0
        next(it for it in breach.subscribe("values") if it.step > step)
        cluster.kill("simulation")
        cluster.start_command(command)
        cluster.wait_ready()
        assert breach.values(timeout=20).attempt == 2


@pytest.mark.parametrize("unit", ["ft", "m"])
def test_a_websocket_subscription_ends_when_its_object_is_declared_in_another_way(start_cluster, tmp_path, unit):
    """What a client has been given never passes for another object's."""
    cluster = start_file(start_cluster, "nest_in_another_unit.py", unit)

    async def follow(run):
        async with aiohttp.ClientSession() as session, session.ws_connect(f"{cluster.urls[0]}/api/ws") as socket:
            await socket.send_json({"type": "Login", "id": 1, "token": cluster.token})
            await socket.receive_json(timeout=60)
            asked = {"object": "nest", "view": "max", "args": {"field": "level"}}
            await socket.send_json({"type": "Subscribe", "id": 2, "interval_s": 1, **asked})
            await socket.receive_json(timeout=60)
            run["job"].move().wait()
            while not (update := await socket.receive_json(timeout=60)).get("final"):
                if update["type"] == "Reply" and update["result"]["value"] == 5:
                    return update["result"]["unit"]

    with cluster.connect(timeout=60) as run:
        assert asyncio.run(follow(run)) in ("m", None)


# A subscription ends with its run, even if shared memory had no room for the last step.


@pytest.mark.parametrize("full", [True, False])
def test_a_subscription_ends(start_cluster, tmp_path, full):
    program = SOLVERS / "swelling_end.py"
    cluster = start_cluster(command=[sys.executable, str(program), str(tmp_path / "end"), str(full)], nodes=1, ranks=1)

    async def ends() -> bool:
        async with livesteer.aio.connect(cluster.connection, timeout=30) as run:
            updates = run["water"].subscribe("max", "level")
            await anext(updates)
            (tmp_path / "end").touch()
            await asyncio.to_thread(cluster.wait_simulation, 60)
            try:
                async with asyncio.timeout(10):
                    with suppress(livesteer.SteeringError):
                        async for _ in updates:
                            pass
            except TimeoutError:
                return False
            return True

    assert asyncio.run(ends())


def test_a_websocket_subscription_ends_if_no_step_as_new_as_its_last_was_kept(start_cluster, tmp_path):
    cluster = start_file(start_cluster, "sudden_close.py", tmp_path / "end", budget=0.05)
    connection = json.loads((cluster.folder / "connection.json").read_text())
    asked = {"object": "water", "view": "probe", "args": {"field": "level", "at": [0.5, 0.5]}, "timeout_s": 1}

    async def follow() -> None:
        async with aiohttp.ClientSession() as http, http.ws_connect(f"{connection['gateways'][0]}/api/ws") as socket:
            await socket.send_json({"type": "Login", "id": 1, "token": connection["token"]})
            await socket.receive()
            await socket.send_json({"type": "Subscribe", "id": 2, **asked})
            for _ in range(30):
                while (answer := await socket.receive_json())["type"] != "Reply":
                    assert not answer["final"], answer
            (tmp_path / "end").touch()
            await asyncio.to_thread(cluster.wait_simulation, 60)
            async with asyncio.timeout(40):
                while not (answer.get("ended") or answer.get("final")):
                    answer = await socket.receive_json()

    asyncio.run(follow())


def test_a_websocket_subscription_to_an_ended_run_outlasts_a_silent_node(start_cluster, tmp_path):
    program = SOLVERS / "swelling_end.py"
    cluster = start_cluster(command=[sys.executable, str(program), str(tmp_path / "end"), "False"], nodes=1, ranks=1)
    (tmp_path / "end").touch()
    cluster.wait_simulation(60)
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().state == "ended")
    connection = json.loads((cluster.folder / "connection.json").read_text())
    asked = {"object": "water", "view": "probe", "args": {"field": "level", "at": [0.5, 0.5]}}

    async def follow() -> None:
        async with aiohttp.ClientSession() as http, http.ws_connect(f"{connection['gateways'][0]}/api/ws") as socket:
            await socket.send_json({"type": "Login", "id": 1, "token": connection["token"]})
            await socket.receive()
            cluster.stop("agent0")
            try:
                await socket.send_json({"type": "Subscribe", "id": 2, **asked})
                answer = await socket.receive_json(timeout=60)
            finally:
                cluster.cont("agent0")
            while not answer.get("ended"):
                assert not answer.get("final"), answer
                answer = await socket.receive_json(timeout=60)

    asyncio.run(follow())


# What a client that only watches is shown when a run ends or resumes. Each test has a control.


Start = Callable[..., LocalCluster]


@pytest.mark.parametrize("has_looked", [False, True])
def test_a_watcher_is_served_while_a_resumed_run_catches_up(start_cluster: Start, has_looked: bool) -> None:
    """Only a client's own confirmed commands may hold its queries back. The second attempt is much slower."""
    cluster = start_cluster(nodes=1, ranks=1, mpi=True, command=model(8, 0.005))
    with cluster.connect() as steerer, cluster.connect() as watcher:
        until(lambda: steerer.status().step > 600, "step 600")
        steerer["water"].add("level", 1.0).wait()
        if has_looked:
            until(lambda: watcher["water"].max("level").index == 1, "the watcher to see the command")
        cluster.end_simulation()
        cluster.start_command(model(8, 0.5))
        until(lambda: (status := watcher.status()).attempt == 2 and status.state == "running", "the second attempt")
        assert watcher["water"].max("level").attempt == 2


@pytest.mark.parametrize("down", [False, True])
def test_the_last_step_outlasts_an_agents_restart(start_cluster: Start, down: bool) -> None:
    """One agent is down while the run closes, and is started again at once. The other is up throughout."""
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=model(8, 0.02))
    if down:
        cluster.hold("agent1")
    cluster.end_simulation()
    if down:
        cluster.release("agent1")
    with cluster.connect() as run:
        until(lambda: run.status().state == "ended", "the end")
        until(lambda: cluster.output("agent1").count("is linked") == 1 + down, "the agent to be back")
        assert run["water"].sum("level", allow_partial=True).missing == []


def test_watch_says_that_a_rank_has_died_and_goes_on_after_a_resume(start_cluster, tmp_path):
    """A subscription outlasts a crash, so `watch` must say why nothing comes."""
    cluster, out, err = start_cluster(nodes=1, ranks=1, command=model(8, 0.05)), tmp_path / "out", tmp_path / "err"
    words = ["watch", "water", "max", "level", "--every", "100000", "--json", "--dir", cluster.connection]
    with out.open("w") as stdout, err.open("w") as stderr:
        watch = subprocess.Popen([sys.executable, "-m", "livesteer", *words], stdout=stdout, stderr=stderr)
    try:
        until(out.read_text, "the first update")
        with cluster.connect() as run:
            later = run.status().step + 60
            until(lambda: run.status().step > later, "a later step to be kept")
        assert not err.read_text()
        cluster.signal_simulation(signal.SIGKILL)
        until(lambda: "has died" in err.read_text(), "watch to report the death", 20)
        until(lambda: not cluster.simulation_running(), "the simulation to be gone")
        cluster.start_command(model(8, 0.05))
        until(lambda: '"attempt":2' in out.read_text(), "an update from the second attempt")
        assert err.read_text().count("has died") == 1 and "has died" not in out.read_text()
    finally:
        watch.kill()
        watch.wait()
