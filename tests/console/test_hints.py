"""The page says what would otherwise be misread: an overridden forcing, a cut list, a search that can't match."""

from __future__ import annotations

import json
import sys

import pytest
from playwright.sync_api import expect

import livesteer
from livesteer.front import tokens
from tests.console import valley
from tests.console.support import SALTMARSH, Console
from tests.support import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)


@pytest.fixture
def rex(cluster):
    with livesteer.connect(cluster.urls, tokens.issue(cluster.folder, "rex", True), timeout=60) as run:
        yield run


def test_a_forcings_row_says_who_overrode_it(cluster, rex, page):
    for times in ([0, 1e-3], [0, 1e9], [0, 1e9]):
        forcing = rex.follow("breach", "inflow", times, [1, 2]).wait()
        if forcing.index == 2:
            rex.cancel(2).wait()
    console = Console(page).open(cluster)
    console.form("breach", "set", inflow=50)
    console.send("Not applied")
    page.click("#override")
    console.shows("#history li[title^='#4,']", "by #5 owner")
    assert page.inner_text("#history").count("Overridden") == 1


def test_a_conflict_with_too_many_writes_to_list_says_so(cluster, rex, page):
    console = Console(page).open(cluster)
    console.form("breach", "set", wind=1)
    [rex["breach"].set(wind=it) for it in range(17)][-1].wait()
    console.send("rex got there first")
    console.shows("#conflict", "the oldest 16")
    console.send("with #17")
    console.shows("#conflict", "press Send, yours goes on top")


def test_the_search_takes_any_objects_region_and_says_why_it_may_find_nothing(cluster, rex, page):
    rex["water"].add("bed", 0.0, region="estuary").wait()
    console = Console(page).open(cluster)
    console.shows("#history", "rex")
    page.select_option("#object", "gauges")
    console.drawn()
    page.fill("#by-place", "estuary")
    console.shows("#history-problem", "Only the commands that match")
    page.fill("#by-user", "Rex")
    console.shows("#history-problem", "there is a user “rex”")
    page.fill("#by-field", "depth")
    console.shows("#history-problem", "depth is computed")


def test_a_forgotten_alarms_row_still_says_when_it_fired(cluster, rex, page):
    console = Console(page).open(cluster)
    rex.alarm("wet", "water", "max", {"field": "depth"}, above=0).wait()
    console.shows("#kept", "fired at step")
    rex.forget("wet").wait()
    console.shows("#kept .forgotten", "fired at step")


def test_contours_stay_at_a_record_of_their_own_field(cluster, rex, page):
    rex.record("maps", "water", "window", {"field": "depth", "shape": (4, 6)}).wait()
    console = Console(page).open(cluster)
    console.press("Contours")
    page.fill("#levels", "1, 2")
    console.press("Draw on the map")
    console.press("maps")
    console.shows("#shown", "recorded")
    console.shows("#key", "contours at 1, 2")


def test_a_live_plot_beside_a_tracks_map_says_that_it_is_of_the_present(cluster, rex, page):
    rex["water"].track("wet", "depth > 0.05", how="duration", shape=(8, 12)).wait()
    console = Console(page).open(cluster)
    console.press("wet")
    console.shows("#shown", "since step")
    console.click((1500, 2500))
    console.shows("figure:last-of-type", "depth > 0.05 at")
    console.shows("figure:last-of-type small", "Of the present")


def test_a_thinned_track_has_each_value_at_its_own_place(start_cluster, page):
    def with_less_room(route):
        script = route.fetch()
        route.fulfill(response=script, body=script.text().replace("1 << 18", "32"))

    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, valley.__file__])
    with cluster.connect(timeout=60) as run:
        run["valley"].track("top", "bed", shape=(8, 16)).wait()
    page.route("**/stored.js", with_less_room)
    console = Console(page, (160, 80)).open(cluster)
    console.press("top")
    console.shows("#shown", "1 in 2 rows")
    rows = [[float(it[name]) for name in ("x (m)", "y (m)", "greatest bed (m)")] for it in console.table("#saving")]
    assert len(rows) == 32 and all(bed == (x - 5) / 10 + 10 * (y - 5) for x, y, bed in rows)


def test_a_recorded_map_does_not_wait_with_a_live_one_that_was_refused(cluster, rex, page):
    is_refusing = False

    def refuse_live_maps(socket):
        def relay(text):
            if is_refusing and (request := json.loads(text))["type"] == "QueryAll":
                refusal = {"code": "overloaded", "message": "it is expensive", "retry_after_s": 3600}
                return socket.send(json.dumps({"type": "Failure", "id": request["id"], **refusal}))
            server.send(text)

        server = socket.connect_to_server()
        socket.on_message(relay)

    rex.record("maps", "water", "window", {"field": "depth", "shape": (4, 6)}).wait()
    page.route_web_socket("**/api/ws", refuse_live_maps)
    console = Console(page).open(cluster)
    wait_until(lambda: int(page.get_attribute("#moment", "max") or 0) > 1)
    is_refusing = True
    page.select_option("#outlines", "none")
    console.shows("#map-problem", "it is expensive")
    page.fill("#moment", "0")
    console.shows("#shown", "recorded")
    expect(page.locator("#map-problem")).to_be_hidden()


def test_a_forcing_that_began_during_the_typing_takes_one_override(cluster, rex, page):
    console = Console(page).open(cluster)
    console.form("breach", "set", inflow=50)
    rex.follow("breach", "inflow", [0, 1e9], [1, 2]).wait()
    console.send("rex is forcing")
    page.click("#override")
    console.shows("#fate", "#2 applied")


def test_an_override_stops_at_a_write_that_was_hidden_behind_the_forcing(cluster, rex, page):
    console = Console(page).open(cluster)
    console.form("breach", "set", inflow=50, wind=1)
    rex["breach"].set(wind=2)
    rex.follow("breach", "inflow", [0, 1e9], [1, 2]).wait()
    console.send("rex is forcing")
    page.click("#override")
    console.shows("#conflict", "wind=2")
    assert len(rex.history()) == 2
