"""What the page shows is what the run has, or the page says what is left out."""

from __future__ import annotations

import csv
import re
import sys

import numpy as np
import pytest
from playwright.sync_api import expect

from tests.console import gauges
from tests.console.support import SALTMARSH, Console
from tests.support import wait_until

LAST = "figure:last-of-type"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, command=[sys.executable, gauges.__file__], budget=0.5)


@pytest.fixture
def run(cluster):
    with cluster.connect(timeout=60) as run:
        yield run


def wait_for_step(run, step):
    wait_until(lambda: run.status().step >= step)


def flood(start_cluster, *options, **more):
    saltmarsh = [*SALTMARSH, "--pace-ms", "20", *options]
    return start_cluster(**{"nodes": 1, "ranks": 1, "saltmarsh": saltmarsh, "budget": 0.5} | more)


def test_history_says_that_it_is_cut_short_and_keeps_a_running_forcing_on_top(cluster, run, page):
    river, series = run["river"], ([0, 1e6], [0, 1e6])
    river.follow("wind", *series)
    kept = river.follow("inflow", *series).wait().index
    step = run.schedule("river", "set", {"wind": 2}, at_step=run.status().step + 50).wait().step
    wait_until(lambda: not run.schedules())
    for number in range(110):
        last = river.set(wind=number) if number == 109 else run["gauges"].toggle(number=1)
        if number == 0:  # Only the schedule has ended the wind's series.
            console = Console(page).open(cluster)
            console.shows("#history", "toggle")
            expect(page.locator("#history button")).to_have_count(1)
    assert last.wait().step > step
    page.reload()
    console.shows("#history-problem", "Older commands are left out: 12 of 113")
    console.shows("#history li:first-child", "forces river.inflow")
    expect(page.locator("#history button")).to_have_count(1)
    console.press(f"Cancel #{kept}")
    console.send("cancel applied")
    expect(page.locator("#history button")).to_have_count(0)


def test_a_record_of_gauges_names_them_and_outlasts_their_coming_and_going(cluster, run, page, tmp_path):
    first = run.record("all", "gauges", "values", {"field": "level"}).wait().step
    run.record("flows", "gauges", "values", {"field": "flow"}).wait()
    console = Console(page).open(cluster)
    console.press("all")
    expect(page.locator(f"{LAST} option")).to_have_text(["id 3", "id 8", "id 10"])
    page.select_option(f"{LAST} select", label="id 8")
    steps = []
    for number in (5, 8, 3, 5, 10, 8):  # For a while there is no gauge at all.
        steps.append(run["gauges"].toggle(number=number).wait().step)
        wait_for_step(run, steps[-1] + 3)
    expect(page.locator(f"{LAST} option")).to_have_count(4)
    wait_until(lambda: run.series("all").steps[-1] > steps[-1])

    def level(id, step):
        is_there = {3: step < steps[2], 5: steps[0] <= step < steps[3], 8: not steps[1] <= step < steps[5]}
        return 100.0 * id + step if is_there.get(id, step < steps[4]) else None

    for _ in range(2):
        console.shows(f"{LAST} output", "id 8 level")
        rows = [(int(it["step"]), it["id 8 level (m)"]) for it in console.table(LAST) if it["time"]]
        assert rows[0][0] == first and rows[-1][0] > steps[-1]
        assert [float(cell) if cell else None for _, cell in rows] == [level(8, step) for step, _ in rows]
        expect(page).to_have_url(re.compile("%22id%22%3A%228"))
        page.reload()
    console.press("flows")
    page.select_option(f"{LAST} select", label="id 8, component 1")
    console.shows(f"{LAST} output", "id 8, component 1 flow -8 m/s")

    series = run.series("all")
    assert series.ids.tolist() == series.to_xarray()["id"].values.tolist() == [3, 5, 8, 10]
    assert series.values.tolist() == [[level(id, step) for id in series.ids] for step in series.steps]
    series.save(tmp_path / "all.csv")
    with open(tmp_path / "all.csv", newline="") as file:
        assert next(csv.reader(file)) == ["step", "time", *series.columns] == ["step", "time", "3", "5", "8", "10"]
    flows = run.series("flows")
    assert flows.columns[:3] == ("3_0", "3_1", "5_0") and np.array_equal(flows.values[-1, 2], [8, -8])


def test_an_alarm_shows_its_action_and_what_became_of_it(cluster, run, page):
    for name, above, then in (
        ("later", 1e9, ("river", "set", {"wind": 7})),
        ("jams", 0, ("gauges", "close_gate", {"by": "<i>ann</i>"})),
        ("acts", 0, ("river", "set", {"inflow": 0})),
    ):
        run.alarm(name, "gauges", "max", {"field": "level"}, above=above, then=[then]).wait()
    console = Console(page).open(cluster)
    console.shows("#kept li:has-text('later')", "then river.set wind=7")
    console.shows("#kept li:has-text('jams')", "by=<i>ann</i>")
    console.shows("#alarms", re.compile(r"“jams”[^“]*sent #\d: rejected at step \d+: [^“]*<b>jammed</b>"))
    console.shows("#alarms", re.compile(r"“acts”[^“]*sent #\d: applied at step"))


def test_a_link_to_a_past_map_opens_that_record_or_says_why_not(start_cluster, page):
    def record(shape):
        outcome = run.record("maps", "water", "window", {"field": "depth", "shape": shape}).wait()
        wait_for_step(run, outcome.step + 5)
        return outcome.step

    def visit(address):
        page.goto("about:blank")
        page.goto(address)

    cluster = flood(start_cluster)
    with cluster.connect(timeout=60) as run:
        step, console = record((4, 6)), Console(page).open(cluster)
        console.press("maps")
        expect(page).to_have_url(re.compile("record=maps"))
        address = page.url
        run.forget("maps").wait()
        record((2, 2))
    for link in (address, f"{cluster.urls[0]}/#object=water&field=depth&record=maps&step={step}"):
        visit(link)
        console.shows("#shown", f"Step {step},")
        assert len(console.table("#saving")) == 24 and not page.is_visible("#address-problem")
    visit(address.replace("record=maps", "record=<b>other"))
    console.drawn().shows("#address-problem", "“<b>other #1”, which this run doesn't list")
    assert "recorded" not in page.inner_text("#shown")
    visit(address.replace("run=", "run=1"))
    console.shows("#address-problem", "was made for run 1")


def test_a_resumed_run_says_that_it_is_catching_up(start_cluster, page):
    cluster = flood(start_cluster, "--checkpoint-every", "100000")
    with cluster.connect(timeout=60) as run:
        wait_for_step(run, 400)
        run.alarm("wet", "water", "max", {"field": "depth"}, above=-1, then=[("breach", "set", {"inflow": 5})]).wait()
        wait_until(lambda: len(run.history()) == 2 and run.history()[1].outcome)
        console = Console(page).open(cluster)
        console.shows("#alarms", "applied at step")
        cluster.kill("simulation")
        cluster.start_saltmarsh([*SALTMARSH, "--pace-ms", "20"])
        expect(page.locator("#catching-up")).to_be_in_viewport()
        console.shows("#catching-up", "new ones apply after them")
        for panel in ("#alarms", "#history"):
            console.shows(panel, "has yet to reach that step")
        expect(page.locator("#catching-up")).to_be_hidden()
        expect(page.get_by_text("has yet to reach")).to_have_count(0)


def test_steps_that_the_store_has_dropped_are_not_offered_and_are_marked_in_files(start_cluster, page, tmp_path):
    cluster = flood(start_cluster, settings={"store_bytes": 10 << 20})
    with cluster.connect(timeout=60) as run:
        first = run.record("quay", "water", "probe", {"field": "depth", "at": (500, 500)}).wait().step
        run.record("maps", "water", "window", {"field": "depth", "shape": (4, 6)}).wait()
        console = Console(page).open(cluster)
        console.press("maps")
        console.shows("#shown", "recorded")
        oldest = page.inner_text("#first-moment")
        run.record("large", "water", "window", {"field": "bed", "shape": (200, 200)}).wait()
        wait_until(lambda: (run.series("quay").dropped_before or 0) > first + 20)
        run.forget("large").wait()
        console.shows("#past-note", "is before the oldest map")
        assert page.inner_text("#first-moment") != oldest
        assert page.locator("#past-note").evaluate("it => it.scrollWidth <= it.clientWidth")
        rows = [(int(it["step"]), it["depth (m)"]) for it in console.table("figure:has-text('quay')")]
        assert rows[:2] == [(first, ""), (rows[2][0] - 1, "")] and rows[2][1]
        (series := run.series("quay")).save(tmp_path / "quay.csv")
        assert (tmp_path / "quay.csv").read_text().split()[1] == f"{series.dropped_before - 1},,"


def test_a_record_that_leaves_out_steps_says_so_where_it_is_listed(cluster, run, page):
    run.record("all", "gauges", "values", {"field": "level"}).wait()
    console = Console(page).open(cluster)
    console.shows("#kept", "every step")
    assert "left out" not in page.inner_text("#kept")
    run.set_budget(0.001)
    console.shows("#kept", "has left out steps, as the budget was short")
    assert run.series("all").gaps


def test_answers_have_their_own_file_names_and_a_partial_one_is_marked_on_the_map(start_cluster, page):
    page.add_init_script(
        """const draw = CanvasRenderingContext2D.prototype.fillText;
        window.drawn = new Set();
        CanvasRenderingContext2D.prototype.fillText = function (...all) {
            drawn.add(all[0]);
            draw.apply(this, all);
        };"""
    )
    cluster = flood(start_cluster, "--regrid-every", "1000000", nodes=2, ranks=2)
    console, names = Console(page).open(cluster), set()
    for y in (1000, 2000):
        console.form("water", "views/line", field="depth", start=f"0, {y}", end=f"9000, {y}")
        console.send("Step")
        with page.expect_download() as download:
            page.locator("#answer").get_by_role("button", name="CSV").click()
        names.add(download.value.suggested_filename.partition("-step-")[0])
    assert len(names) == 2
    cluster.hold("agent1")
    console.shows("#map-problem", "Missing node1")
    console.form("water", "views/max", field="depth")
    console.send("Missing node1")
    page.wait_for_function("() => [...drawn].some((text) => /^max .* \\(partial\\)$/.test(text))")


def test_a_plot_says_when_its_record_has_more_values_than_it_offers(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, gauges.__file__, "1100"], budget=0.5)
    with cluster.connect(timeout=60) as run:
        for field in ("level", "flow"):
            run.record(f"{field}s", "gauges", "values", {"field": field}, every=10).wait()
    console = Console(page).open(cluster)
    console.press("levels")
    expect(page.locator(f"{LAST} option")).to_have_count(1103)
    assert "offered" not in page.inner_text(LAST)
    console.press("flows")
    expect(page.locator(f"{LAST} option")).to_have_count(2048)
    console.shows(LAST, "Only the first 2048 values are offered")
