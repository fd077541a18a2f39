"""A client stays with its run and its object, and is shown what was confirmed, on real runs."""

import json
import sys
import time
import urllib.error
import urllib.request

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Unavailable
from tests.support import SOLVERS


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, command=[sys.executable, SOLVERS / "renewed_nests.py"])


@pytest.fixture
def run(cluster):
    with livesteer.connect(cluster.connection, timeout=60) as run:
        yield run


def get(cluster, path):
    connection = json.loads((cluster.folder / "connection.json").read_text())
    request = urllib.request.Request(
        connection["gateways"][0] + path, None, {"Authorization": f"Bearer {connection['token']}"}
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=100) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as error:
        return json.load(error)


def wait_for(condition):
    deadline = time.monotonic() + 100
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_a_hung_run_shows_a_step_from_before_a_confirmed_command_only_with_last_kept(cluster, run):
    wait_for(lambda: run["water"].max("level").step > 20)
    told = run["job"].set(inflow=400, hang=True).wait()
    wait_for(lambda: run.status().state == "stalled")
    for name, ask in (
        ("job", lambda it, **how: it.values(**how)),
        ("water", lambda it, **how: it.gather("level", **how)),
    ):
        with livesteer.connect(cluster.connection, timeout=60) as new:
            try:
                assert ask(new[name], timeout=2).step >= told.step
            except Unavailable as error:
                assert "last_kept" in str(error)
        assert ask(run[name], last_kept=True).step <= told.step


def test_an_old_handle_never_reaches_an_object_that_is_declared_otherwise(run):
    old = run["nest"]
    updates = old.subscribe("max", "n")
    assert next(updates).value == 1
    run["job"].set(nests=2).wait()
    wait_for(lambda: next(updates).value == 2)  # declared alike
    assert old.gather("n").value.max() == 2
    run["job"].set(nests=3).wait()
    wait_for(lambda: getattr(run.objects().get("nest"), "spec", old.spec).crs != old.spec.crs)
    for ask in (lambda: old.max("n"), lambda: old.gather("n"), lambda: next(updates)):
        with pytest.raises(BadRequest, match="declared in another way"):
            ask()
    assert run["nest"].max("n").value == run.query_all([("nest", "max", {"field": "n"})])[0].value == 3


def test_a_connection_never_gathers_from_another_run(run):
    session = run._inner.session
    assert run["nest"].gather("n").value.max() == 1
    session.welcome.run_id = "an earlier run"
    with pytest.raises(BadRequest, match="not an earlier run; connect again"):
        run["nest"].gather("n")


def test_a_history_that_is_too_large_keeps_its_newest(cluster, run):
    run.set_budget(1)
    for _ in range(70):
        run["job"].take(np.zeros(15_625))
    last = run["job"].set(inflow=1).index
    body = get(cluster, "/api/history?timeout=60")
    indices = [record["index"] for record in body["records"]]
    assert indices == list(range(indices[0], last + 1)) and len(indices) > 50 and body["cut"]
    assert len(run.history()) == last


def test_a_list_of_schedules_is_whole_or_refused(cluster, run):
    run.set_budget(1)
    for _ in range(70):
        ticket = run.schedule("job", "take", {"values": np.zeros(15_625)}, at_step=10**9)
    ticket.wait()
    assert "after=0" in get(cluster, "/api/schedules?timeout=60").get("message", "")
    assert len(run.schedules()) == 70
