"""A form sends what was drawn or typed, whatever other forms and colleagues do."""

from __future__ import annotations

import json

import pytest
from playwright.sync_api import expect

from livesteer.launch import LocalCluster
from tests.console.support import SALTMARSH, Console

BENT = [(2000, 1000), (4000, 4000), (2000, 7000)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    saltmarsh = [*SALTMARSH, "--pace-ms", "20"]
    with LocalCluster(tmp_path_factory.mktemp("forms"), nodes=1, ranks=1, saltmarsh=saltmarsh, budget=0.5) as cluster:
        yield cluster


@pytest.fixture
def console(cluster, page):
    return Console(page).open(cluster)


@pytest.fixture
def run(cluster):
    with cluster.connect(timeout=60) as run:
        yield run


def last_sent(run):
    return run.history()[-1].command.args


def test_discharge_is_a_discharge_and_goes_to_a_record_with_every_corner(console, run, page):
    console.form("water", "views/flux")
    console.draw("Discharge", *BENT)
    expect(page.locator("#answer dl")).to_be_visible()
    assert [it.input_value() for it in page.locator("#arguments").get_by_label("Expression").all()] == [
        "depth * u",
        "depth * v",
    ]
    via = page.input_value("[name=via]")
    for action in ("views/line", "alarm/flux", "record/flux"):
        console.form("water", action)
        assert page.input_value("[name=via]") == via
    console.fill(name="bent")
    console.send("record applied")
    sent = last_sent(run)["args"]
    assert (sent["x"], sent["y"]) == ("depth * u", "depth * v")
    assert [list(it) for it in sent["via"]] == json.loads(via)


def test_a_straight_line_is_recorded_without_the_corners_of_a_later_one(console, page):
    for count, corners in enumerate((BENT[:2], BENT), page.locator("figure:has-text('discharge')").count() + 1):
        console.draw("Discharge", *corners)
        expect(page.locator("figure:has-text('discharge')")).to_have_count(count)
    page.locator("figure:has-text('discharge')").first.get_by_text("Record…").click()
    assert page.input_value("[name=via]") == ""
    end = page.input_value("[name=end]")
    console.form("water", "alarm/flux")
    assert (page.input_value("[name=via]"), page.input_value("[name=end]")) == ("", end)


def define(console, run, name):
    run["water"].define(name, "depth * 3").wait()
    console.shows("#kept", name)


def test_a_colleagues_definition_interrupts_neither_typing_nor_drawing(console, run, page):
    console.form("water", "add", field="inflow")
    console.type("value", "15")
    define(console, run, "q1")
    page.keyboard.type("00")
    console.press("Polygon")
    console.click(BENT[0])
    console.click(BENT[1])
    define(console, run, "q2")
    console.click(BENT[2])
    console.click(BENT[0])
    console.send("applied at step")
    sent = last_sent(run)
    assert sent["value"] == 1500 and len(sent["region"]["coordinates"][0][0]) == 4


@pytest.mark.parametrize(("select", "name"), [("#arguments [name=field]", "q3"), ("#field", "q4")])
def test_a_colleagues_definition_is_offered_while_an_expression_is_being_typed(console, run, page, select, name):
    console.form("water", "views/max")
    page.select_option(select, label="an expression…")
    page.keyboard.type("depth")
    define(console, run, name)
    page.keyboard.type(" * 2")
    assert page.evaluate("document.activeElement.value") == "depth * 2"
    page.select_option(select, name)


def test_a_value_can_be_put_back_while_commands_wait(cluster, console, run):
    cluster.stop("rank0")
    try:
        for inflow in (701, 702, 701):
            console.form("breach", "set", inflow=inflow)
            console.send("logged")
    finally:
        cluster.cont("rank0")
    console.shows("#fate", "applied at step")
    assert run["breach"].values().value["inflow"] == 701


def test_an_interval_of_nought_is_refused_in_plain_words(console):
    console.form("water", "record/max", name="never", every=0)
    console.send("every must be above 0")


def test_a_button_that_fills_in_a_form_leaves_a_commands_field(console, page):
    console.form("water", "add", field="inflow")
    console.press("+ Peaks")
    console.form("water", "add")
    assert page.input_value("[name=field]") == "inflow"
