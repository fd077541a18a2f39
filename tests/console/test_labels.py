"""Every number has its own step and its own warning, on the page and in saved files."""

from __future__ import annotations

import re

import pytest
from playwright.sync_api import expect

from tests.console.support import SALTMARSH, Console, words_in_picture
from tests.system.support import wait_for_step

LAST = "figure:last-of-type"
ACROSS = [(500, 500), (11500, 500), (11500, 7500), (500, 7500)]
MAPS = ("water", "window", {"field": "depth", "shape": (4, 6)})


@pytest.fixture
def cluster(start_cluster):
    saltmarsh = [*SALTMARSH, "--witness", "--pace-ms", "20"]
    return start_cluster(nodes=2, ranks=2, saltmarsh=saltmarsh, budget=0.5, settings={"allow_pause": True})


@pytest.fixture
def run(cluster):
    with cluster.connect(timeout=60) as run:
        yield run


@pytest.fixture
def console(cluster, page):
    return Console(page).open(cluster)


def test_pause_and_advance_leave_an_answer_its_step_and_its_missing_node(cluster, console, page):
    cluster.hold("agent1")
    console.form("water", "views/max", field="depth")
    console.send("Missing node1")
    said = re.search(r"Step \d+.*Missing node1", page.inner_text("#steer"))[0]
    console.press("Pause")
    console.shows("body", "pause applied")
    assert said in page.inner_text("#steer")


def test_a_lost_node_is_named_in_the_header(cluster, console):
    cluster.hold("agent1")
    console.shows("header", "node1")


def test_advance_takes_enter_and_answers_in_the_header(console, run, page):
    step = run.pause().wait().step
    page.fill("#steps", "0")
    console.press("Advance")
    console.shows("header", "at least 1")
    page.fill("#steps", "3")
    page.press("#steps", "Enter")
    console.shows("#shown", f"Step {step + 3},")


def test_a_held_map_keeps_its_missing_node_when_a_colleague_defines_a_field(cluster, console, run, page):
    cluster.hold("agent1")
    console.shows("#map-problem", "Missing node1")
    console.press("Hold")
    cluster.release("agent1")
    run["water"].define("q", "depth * 3").wait()
    console.shows("#kept", "depth * 3")
    assert "Missing node1" in page.text_content("#map-problem")


def test_a_recorded_gauge_follows_the_slider_and_names_its_step(console, run, page):
    run.record("pier", "water", "probe", {"field": "age", "at": (4100, 4000)})
    first = run.record("maps", *MAPS).wait().step
    wait_for_step(run, first + 10)
    console.press("pier")
    page.locator("#moment").fill("2")
    series = run.series("pier", since_step=first + 2, until_step=first + 2)
    console.shows(LAST, re.compile(rf"age {series.values.item():g}\D*step {first + 2}\D"))
    assert "water age at 4100, 4000" in words_in_picture(console, LAST)
    run.forget("pier").wait()
    console.shows(LAST, "Forgotten, so no longer updating")


def test_a_fired_alarm_says_so_in_its_plot_and_is_no_command_of_its_owners(console, run):
    run.alarm("old", "water", "max", {"field": "age"}, above=run.status().step + 20).wait()
    console.press("old")
    console.shows("#history li:first-child", re.compile(r"^Alarm “old” fired at step \d+"))
    console.shows(LAST, "Fired, so no longer updating")


@pytest.mark.parametrize("name", ["maps", "worst"])
def test_a_profile_says_when_it_is_not_of_the_map_that_is_shown(console, run, page, name):
    run.record("maps", *MAPS)
    wait_for_step(run, run["water"].track("worst", "depth", shape=(4, 6)).wait().step + 3)
    console.press(name)
    console.shows("#shown", re.compile("recorded|since step"))
    console.draw("Profile", *ACROSS[:2])
    console.shows(LAST, re.compile("along a line.*not of the map shown"))
    page.select_option("#field", "level")
    expect(page.locator(LAST)).not_to_contain_text("not of the map shown")


def test_a_kept_maps_caption_and_contours_have_its_labels(console, run, page):
    window = {"field": "depth", "shape": (4, 6), "tolerance": 0.5}
    wait_for_step(run, run.record("rough", "water", "window", window).wait().step + 3)
    page.locator("#moment").fill("0")
    console.shows("#shown", "to within 0.5 m · recorded")
    assert console.contours("1")["features"][0]["properties"]["note"] == "to within 0.5 m"
    run["water"].track("worst", "depth", shape=(4, 6)).wait()
    page.select_option("#field", "track/worst")
    console.shows("#shown", "since step")
    assert "since step" in console.contours("1")["features"][0]["properties"]["note"]


def test_a_gauge_of_a_field_that_was_defined_anew_says_so(console, run):
    run["water"].define("hazard", "1 + 0 * depth", unit="m").wait()
    wait_for_step(run, run.record("pier", "water", "probe", {"field": "hazard", "at": (9, 9)}).wait().step + 3)
    console.press("pier")
    console.shows(LAST, "1 m")
    run.forget("hazard").wait()
    run["water"].define("hazard", "100 + 0 * depth", unit="cm").wait()
    console.shows(LAST, "earlier definition of hazard")
    assert "earlier definition of hazard" in console.table(LAST)[0]["note"]


@pytest.mark.parametrize(("begin", "end"), [("stop", "cont"), ("hold", "release")])
def test_an_outage_marks_the_map_and_every_plot_as_it_does_the_header(cluster, console, page, begin, end):
    console.shows(LAST, " m")
    getattr(cluster, begin)("gateway0")
    try:
        console.shows("#state", re.compile("not answering|reconnecting"))
        assert page.locator("figure output").all_inner_texts() == ["not updating"] * 3
        console.shows("#map-problem", "Not updating")
    finally:
        getattr(cluster, end)("gateway0")
    console.shows(f"{LAST} output", " m")
    expect(page.locator("#map-problem")).to_be_hidden()


def test_a_discharges_file_has_its_times_its_line_and_the_steps_that_were_missing(cluster, console, page):
    console.draw("Discharge", *ACROSS)
    console.shows(LAST, re.compile(r"discharge.* m3/s.*step \d"))
    start = f"({page.input_value('[name=start]')})"
    console.shows(f"{LAST} b", start)
    cluster.hold("agent1")
    console.shows(f"{LAST} output", "missing")
    first, *_, last = console.table(LAST)
    assert first["line (m)"].startswith(start) and float(last["time (s)"]) >= float(first["time (s)"])
    assert first["discharge (m3/s)"] and not last["discharge (m3/s)"]
    assert (first["complete"], last["complete"]) == ("true", "false")


def test_the_key_is_saved_with_the_map_and_goes_with_it(console, page):
    console.shows("#key", "under")
    assert re.search("under.*patch level", words_in_picture(console, "#saving"))
    console.show_expression("depth * nothing")
    console.shows("#map-problem", "nothing")
    expect(page.locator("#key")).to_be_empty()
    page.locator("#saving").get_by_text("CSV").click()
    console.shows("#saving", "Nothing to save")


def test_another_recorded_field_is_shown_at_the_same_step(console, run, page):
    run.record("levels", "water", "window", {"field": "level", "shape": (4, 6)})
    first = run.record("maps", *MAPS).wait().step
    wait_for_step(run, first + 3)
    console.press("maps")
    console.shows("#shown", "recorded")
    page.select_option("#field", "level")
    console.shows("#shown", re.compile(f"Step {first},.*recorded"))


def test_an_alarm_or_a_track_that_the_budget_has_stopped_says_so(console, run, page):
    run["water"].track("worst", "depth", shape=(600, 900))
    run.alarm("deep", "water", "sum", {"field": "speed ** 1.5"}, above=1e30).wait()
    console.shows("#kept", "armed")
    run.set_budget(0.001)
    for name in ("worst", "deep"):
        expect(page.locator("#kept li", has_text=name)).to_contain_text("stopped at step", timeout=60_000)
    assert "armed" not in page.inner_text("#kept")
