"""Gauges that have names, and a page on which one item can't be drawn."""

from __future__ import annotations

import json
import re
import sys

import pytest
from playwright.sync_api import expect

from tests.console import valley
from tests.console.support import Console

# JavaScript would put the two that are numbers first, and the lower of them before the other.
GAUGES = {"quay": (15, 15), "8518750": (45, 25), "102": (125, 65)}
BEDS = {"quay": 101, "8518750": 204, "102": 612}
LAST = "figure:last-of-type"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, command=[sys.executable, valley.__file__])


@pytest.fixture
def run(cluster):
    with cluster.connect(timeout=60) as run:
        yield run


def test_each_named_gauge_is_plotted_and_saved_with_its_own_place(cluster, run, page):
    run.record("tides", "valley", "probe", {"field": "bed", "at": GAUGES}).wait()
    console = Console(page, (160, 80)).open(cluster)
    expect(page.locator("figure")).to_have_count(3)
    for figure, (name, (x, y)) in zip(page.locator("figure").all(), GAUGES.items(), strict=True):
        expect(figure.locator("output")).to_have_text(f"{name} bed {BEDS[name]} m")
        expect(figure.locator("b")).to_have_attribute("title", re.compile(f"at {x}, {y}"))
        expect(figure.locator("option")).to_have_text(list(GAUGES))
    assert {row["102 bed at 125 65 (m)"] for row in console.table(LAST)} == {"612"}
    expect(page).to_have_url(re.compile("plots="))
    page.reload()
    expect(page.locator("figure")).to_have_count(3)


def test_an_alarm_on_named_gauges_is_plotted(cluster, run, page):
    run.alarm("high", "valley", "probe", {"field": "bed", "at": GAUGES}, above=1e6).wait()
    console = Console(page, (160, 80)).open(cluster)
    console.press("high")
    console.shows(f"{LAST} output", "quay bed 101 m")


def test_an_answers_csv_says_what_was_asked(cluster, page):
    console = Console(page, (160, 80)).open(cluster)
    for at in (GAUGES, list(GAUGES.values())):
        console.form("valley", "views/probe", field="bed", at=json.dumps(at))
        console.send("Step")
        found = {
            (it.get("name"), int(it["x (m)"]), int(it["y (m)"]), int(it["bed (m)"])) for it in console.table("#answer")
        }
        assert found == {(name if at is GAUGES else None, *place, BEDS[name]) for name, place in GAUGES.items()}
    console.form("valley", "views/max", field="bed", where="bed < 100")
    console.send("Step")
    [row] = console.table("#answer")
    assert (row["field"], row["where"], row["value (m)"]) == ("bed", "bed < 100", "15")


def test_a_form_refuses_a_name_that_is_given_twice(cluster, run, page):
    console = Console(page, (160, 80)).open(cluster)
    console.form("valley", "record/probe", name="tides", field="bed", at='{"quay": [15, 15], "\\u0071uay": [45, 25]}')
    console.send("“quay” is given twice")
    console.fill(at='{"quay": [15, 15], "a \\"quay\\": b": [45, 25]}')
    console.send("applied")
    assert list(run.history()[0].command.args["args"]["at"]) == ["quay", 'a "quay": b']


def test_an_item_that_cannot_be_drawn_is_named_and_breaks_no_other(cluster, run, browser):
    def spoil_one(socket):
        def relay(message):
            if isinstance(message, str) and (answer := json.loads(message)).get("type") == "OrderList":
                answer["orders"][0]["command"]["args"]["args"] = None
                message = json.dumps(answer)
            socket.send(message)

        socket.connect_to_server().on_message(relay)

    for name in ("odd", "sound"):
        run.record(name, "valley", "probe", {"field": "bed", "at": GAUGES["quay"]}).wait()
    with browser.new_page() as page:
        page.route_web_socket("**/api/ws", spoil_one)
        console = Console(page, (160, 80)).open(cluster)
        console.shows("#page-problem", "“odd” can't be shown")
        console.shows("figure output", "bed 101 m")
        console.shows("#kept", "sound")
        expect(page).to_have_url(re.compile("plots=.*sound"))


def test_a_gauge_with_no_value_has_an_empty_cell(cluster, page):
    def mask_the_first(socket):
        def relay(message):
            if isinstance(message, bytes) and b'"names"' in message:
                size = int.from_bytes(message[:4], "little")
                head, arrays = json.loads(message[4 : 4 + size]), message[4 + size :]
                head["result"]["mask"] = {"$array": "bool", "shape": [3], "offset": len(arrays)}
                text = json.dumps(head).encode().ljust(1020)
                message = len(text).to_bytes(4, "little") + text + arrays + b"\1\0\0"
            socket.send(message)

        socket.connect_to_server().on_message(relay)

    page.route_web_socket("**/api/ws", mask_the_first)
    console = Console(page, (160, 80)).open(cluster)
    console.form("valley", "views/probe", field="bed", at=json.dumps(GAUGES))
    console.send("Step")
    shown = page.locator("#answer td:last-child").all_inner_texts()
    assert shown == [it["bed (m)"] for it in console.table("#answer")] and shown.count("") == 1
