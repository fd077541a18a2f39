"""What users type: connecting, arguments, replies, subscriptions, and the blocking client's ways."""

import asyncio
import gc
import inspect
import json
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Incomplete, Region, Unauthorized, Unavailable
from livesteer.front import tokens
from livesteer.wire import api
from tests.front.fake import serving_in_thread

TRIANGLE = {"type": "Polygon", "coordinates": [[[0, 0], [4, 0], [0, 4], [0, 0]]]}


@pytest.fixture
def served(tmp_path):
    with serving_in_thread(tmp_path) as served:
        yield served


@pytest.fixture
def run(served):
    with livesteer.connect(served.urls, served.token, timeout=30) as run:
        yield run


def test_every_way_to_name_a_run(served, tmp_path, monkeypatch):
    connection = {"gateways": [served.url], "token": served.token}
    (tmp_path / "connection.json").write_text(json.dumps(connection, indent=1), "utf-8-sig", newline="\r\n")
    monkeypatch.setenv("LIVESTEER_DIR", str(tmp_path))
    for target in (None, tmp_path, f"{tmp_path}/connection.json", connection, f"{served.url}/#token={served.token}"):
        with livesteer.connect(target) as run:
            assert (run.user, list(run)) == ("ada", ["water"])
    monkeypatch.setenv("LIVESTEER_TOKEN", f"{served.token}\r\n")
    livesteer.connect(served.url).close()


@pytest.mark.parametrize(
    ("target", "token", "error", "words"),
    [
        ("{url}", "wrong", Unauthorized, "wrong"),
        ("{url}", None, Unauthorized, "no token"),
        ("{folder}/nowhere", None, Unavailable, "does not exist"),
        ("ftp://127.0.0.1:1/#token=hush", None, BadRequest, "'ftp://127.0.0.1:1/' is not"),
        ("http://127.0.0.1:x", "t", BadRequest, "HOST:PORT"),
    ],
)
def test_connecting_says_what_is_wrong(served, target, token, error, words):
    with pytest.raises(error, match=words):
        livesteer.connect(target.format(url=served.url, folder=served.folder), token)


def test_declared_views_and_commands_are_methods(run):
    water = run["water"]
    assert water.domain == (0, 0, 8, 4) and {"window", "add"} <= set(dir(water))
    assert list(inspect.signature(water.add).parameters) == [
        "field",
        "value",
        "region",
        "timeout",
        "based_on",
        "note",
        "override",
    ]
    assert water.echo("a").value == water.query("echo", text="a").value == {"text": "a"}
    ticket = water.add("level", np.float32(2), region=np.arange(4))
    assert (ticket.index, ticket.wait(timeout=30).pieces, water.command("add", "level", 1).index) == (1, 3, 2)
    assert run.history()[0].command.args == {"field": "level", "value": 2.0, "region": [0, 1, 2, 3]}
    assert not hasattr(water, "nothing")


@pytest.mark.parametrize(
    ("call", "words"),
    [
        (lambda run: run["fire"], "the run has water"),
        (lambda run: run["water"].burn(), "views: window, echo"),
        (lambda run: run["water"].command("window"), "has no command"),
        (lambda run: run["water"].echo(1, 2, 3), "at most 2"),
        (lambda run: run["water"].echo("a", text="b"), "text twice"),
        (lambda run: run["water"].echo(object()), "cannot be sent"),
        (lambda run: run["water"].echo("\ud800"), "cannot be sent"),
        (lambda run: run["water"].echo("x" * (5 << 20)), "over the limit"),
        (lambda run: run["water"].echo(timeout=float("nan")), "timeout"),
        (lambda run: run["water"].echo(region="missing.geojson"), "missing.geojson"),
        (lambda run: run["water"].add("level", 10**30), "cannot be sent"),
        (lambda run: run["water"].scatter("level", [[1], [2, 3]]), "not an array"),
        (lambda run: run["water"].scatter("level", np.ma.masked_equal([1, 2], 2)), "masked"),
        (lambda run: run["water"].subscribe("echo", every=0), "every"),
        (lambda run: run.history(limit="all"), "whole number"),
    ],
)
def test_a_mistake_is_named_and_costs_nothing(served, run, call, words):
    with pytest.raises(BadRequest, match=words):
        call(run)
    assert run["water"].add("level", 1.0).index == 1 and served.cables[0].dials == 1


def test_every_kind_of_region(run, tmp_path):
    path = tmp_path / "Area.GeoJSON"
    path.write_text(json.dumps(TRIANGLE, indent=1), "utf-8-sig", newline="\r\n")
    shape = type("Shape", (), {"__geo_interface__": TRIANGLE})()
    for region in (TRIANGLE, Region.parse(TRIANGLE), path, str(path), shape):
        assert Region.parse(run["water"].echo(region=region).value["region"]) == Region.parse(TRIANGLE)
    assert run["water"].echo(region="estuary").value["region"] == "estuary"


def test_missing_samples_are_masked_and_the_simulations_own_nan_is_not(served, run):
    served.world.missing = [api.Gap("<i>node1", [2, 3], "silent")]
    with pytest.raises(Incomplete, match=r"node1 \(ranks 2-3: silent") as error:
        run["water"].window("level")
    for reply in (error.value.reply, run["water"].window("level", allow_partial=True)):
        assert not reply.complete and reply.missing[0].ranks == [2, 3]
        assert reply.value.mask.tolist() == [[False] * 4, [True] * 4] and np.isnan(reply.value.data[1]).all()
    assert "3 not finite, 4 missing" in repr(reply) and "INCOMPLETE" in repr(reply)
    assert "<i>" not in reply._repr_html_() and "image/png" in reply._repr_html_()
    assert "<script>" not in run["water"]._repr_html_() and "&lt;script&gt;" in run["water"]._repr_html_()


def test_a_window_converts_to_xarray(served, run):
    served.world.step = 6
    array = run["water"].window("level", region=(4, 0, 8, 4)).to_xarray()
    assert (array.name, array.dims, array.units, int(array.step), float(array.time)) == ("level", ("y", "x"), "m", 6, 3)
    assert array.x.values.tolist() == [4.5, 5.5, 6.5, 7.5] and array.sel(x=7.5, y=3) == 7


def test_a_subscription_skips_survives_a_restart_and_ends_with_the_run(served, run):
    world, seen = served.world, []
    future = iter([(1, 5, False), (1, 22, False), (2, 3, False), (2, 4, True)])
    for reply in run["water"].subscribe("echo", every=5):
        seen.append((reply.attempt, reply.step, reply.skipped))
        world.attempt, world.step, world.ended = next(future, (2, 4, True))
    assert seen == [(1, 0, 0), (1, 5, 0), (1, 22, 2), (2, 3, 0), (2, 4, 0)]


def test_a_subscriber_hears_of_a_lost_node_and_its_return_while_the_step_is_stuck(served, run):
    updates = run["water"].subscribe("echo", allow_partial=True)
    for served.world.missing in ([], [api.Gap("node1", [2], "silent")], []):
        reply = next(updates)
        assert (reply.step, reply.skipped, reply.missing) == (0, 0, served.world.missing)


def test_a_poll_that_runs_out_while_it_is_answered_is_not_taken_for_a_lost_node(served, run):
    def cut_short(request, respond):
        served.world.missing = [api.Gap("node1", [2], "late")] if request.step_min >= 0 else []

    updates = run["water"].subscribe("echo")
    next(updates)
    served.gateway.intercept, served.world.step = cut_short, 1
    assert next(updates).complete


def test_history_is_fetched_in_pages(run):
    for n in range(20):
        run["water"].add("level", n)
    assert [record.index for record in run.history(limit=12)] == list(range(9, 21))
    assert [record.index for record in run.history(after=3)] == list(range(4, 21))


def test_a_watcher_cannot_steer(served):
    with livesteer.connect(served.url, tokens.issue(served.folder, "bo", False)) as run:
        for change in (lambda: run["water"].add("level", 1), lambda: run.set_budget(0.5)):
            with pytest.raises(Unauthorized, match="only watch"):
                change()
        assert run.status().logged == 0


def test_threads_share_a_connection(run):
    def work(n):
        return run["water"].echo(str(n)).value["text"], run["water"].add("level", n).index

    with ThreadPoolExecutor(8) as pool:
        texts, indices = zip(*pool.map(work, range(200)), strict=True)
    assert texts == tuple(map(str, range(200))) and sorted(indices) == list(range(1, 201))


async def test_the_blocking_client_works_inside_a_running_loop(served):
    with livesteer.connect(served.url, served.token) as run:
        assert asyncio.get_running_loop() and run["water"].echo("x").value == {"text": "x"}


def test_a_blocking_error_carries_a_blocking_ticket(served, run):
    water, cable = run["water"], served.cables[0]
    served.loop.call_soon_threadsafe(cable.freeze)
    with pytest.raises(Unavailable) as doubt:
        water.add("level", 1.0, timeout=0.2)
    served.loop.call_soon_threadsafe(cable.thaw)
    assert doubt.value.ticket.wait().index == doubt.value.ticket.index == 1


def test_closing_wakes_other_threads(served, run):
    updates = run["water"].subscribe("echo")
    next(updates)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(next, updates)
        while served.gateway.counters["Query"] < 2:
            threading.Event().wait(0.01)
        run.close()
        assert isinstance(waiting.exception(30), Unavailable)


def test_a_forgotten_connection_leaves_no_thread(served):
    before = set(threading.enumerate())
    water = livesteer.connect(served.url, served.token)["water"]
    gc.collect()
    assert water.echo().complete
    (thread,) = set(threading.enumerate()) - before
    del water
    gc.collect()
    thread.join(30)
    assert not thread.is_alive()


def test_connecting_loads_nothing_heavy(served):
    script = "import sys, livesteer; livesteer.connect(*sys.stdin.read().split())['water'].echo(); print(*sys.modules)"
    given = f"{served.url} {served.token}"
    loaded = subprocess.run([sys.executable, "-c", script], input=given, capture_output=True, text=True, check=True)
    assert not {"numba", "aiohttp", "xarray", "rich", "livesteer.rank"} & set(loaded.stdout.split())


def test_checking_the_number_of_a_first_write_waits_for_no_import():
    script = "import sys; from livesteer.client.meanings import check; before = set(sys.modules)"
    script += "; check('value', 1.0, 'm'); print(*set(sys.modules) - before)"
    assert not subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout.split()


def test_query_all_gives_replies_in_order_or_one_error(served, run):
    questions = [("water", "echo", {"text": "hi"}), ["water", "window", {"field": "level"}], ("water", "echo")]
    served.world.step = 4
    first, window, bare = run.query_all(iter(questions), last_kept=True)
    assert (first.value, window.value[1, 3], window.view, bare.value) == ({"text": "hi"}, 7, "window", {})
    assert served.gateway.requests[-1].last_kept
    run["water"].echo()
    assert served.gateway.requests[-1].seen.step == 4 and not served.gateway.requests[-1].last_kept
    for wrong in (
        [],
        "water",
        questions[0],
        questions * 22,
        [("water", "nope")],
        [("air", "echo")],
        [("water", "echo", 1)],
    ):
        with pytest.raises(BadRequest):
            run.query_all(wrong)
    served.world.missing = [api.Gap("node1", [2, 3], "silent")]
    with pytest.raises(Incomplete, match="node1"):
        run.query_all(questions)
    assert [reply.complete for reply in run.query_all(questions, allow_partial=True)] == [False] * 3


ADD = ("water", "add", {"field": "level", "value": 1})


@pytest.mark.parametrize(
    "send",
    [
        lambda run: run.command_all(iter([ADD]), note="why"),
        lambda run: run.schedule(*ADD, at_step=9, note="why"),
        lambda run: run.record("log", "water", "echo", every=2, note="why"),
        lambda run: run.alarm("high", "water", "echo", above=1, then=iter([ADD]), note="why"),
    ],
)
def test_a_run_lists_the_objects_that_its_command_names(served, run, send):
    def ack(request, respond):
        return isinstance(request, api.Submit) and (respond(api.Ack(request.id, 7)) or True)

    served.gateway.intercept = ack
    assert send(run).index == 7
    described, submit = [it for it in served.gateway.requests if isinstance(it, api.Describe | api.Submit)]
    assert isinstance(described, api.Describe) and submit.note == "why"
    assert str(submit.args).count("'water'") == 1 + (submit.command == "alarm")
