"""What the page has already shown follows a pause's commands, a new definition and a resume."""

from __future__ import annotations

import re

import pytest
from playwright.sync_api import expect

from tests.console.support import SALTMARSH, Console
from tests.system.support import wait_for_step

SEA = (1000, 500)
LAST = "figure:last-of-type"


@pytest.fixture
def cluster(start_cluster):
    saltmarsh = [*SALTMARSH, "--witness", "--pace-ms", "20"]
    return start_cluster(nodes=1, ranks=1, saltmarsh=saltmarsh, budget=0.5, settings={"allow_pause": True})


def test_a_live_plot_takes_a_command_in_a_pause_and_the_address_keeps_a_profile(cluster, page):
    console = Console(page).open(cluster)
    page.select_option("#field", "level")
    with cluster.connect(timeout=60) as run:
        step = run.pause().wait().step
        console.drawn().click(SEA)
        console.shows(LAST, re.compile(r"level at .*\d m"))
        time = run["water"].set("level", 7).wait().time
    console.shows(f"{LAST} output", re.compile("^7 m"))
    [row] = console.table(LAST)
    assert float(row.pop("time (s)")) == time and row == {"step": str(step), "level (m)": "7"}

    console.press("Profile")
    for corner in (SEA, (5000, 500), (5000, 500)):
        console.click(corner)
    expect(page).to_have_url(re.compile("%22line%22"))
    page.reload()
    console.shows(LAST, re.compile(f"level along a line.*step {step}"))


def test_a_name_that_is_defined_anew_is_not_mixed_with_its_old_meaning(cluster, page):
    with cluster.connect(timeout=60) as run:
        run["water"].define("hazard", "1 + 0 * depth", unit="m").wait()
        run.record("maps", "water", "window", {"field": "2 * hazard", "shape": (4, 6)}).wait()
        console = Console(page).open(cluster)
        page.select_option("#field", "2 * hazard")
        console.drawn().click(SEA)
        expect(page.locator(f"{LAST} output")).to_have_text("2")
        page.locator("#moment").fill("0")
        console.shows("#shown", re.compile("recorded$"))
        run.forget("hazard").wait()
        run["water"].define("hazard", "100 + 0 * depth", unit="cm").wait()
    console.shows("#shown", "by an earlier definition of hazard")
    console.shows(LAST, re.compile("200.*hazard was defined anew"))
    assert {row["2 * hazard"] for row in console.table(LAST)} == {"200"}
    assert console.contours("1")["features"][0]["properties"]["note"] == "by an earlier definition of hazard"


def test_a_moment_that_the_run_has_yet_to_reach_is_shown_once_it_is_recorded(cluster, page):
    with cluster.connect(timeout=60) as run:
        wait_for_step(run, run.record("maps", "water", "window", {"field": "depth", "shape": (4, 6)}).wait().step + 2)
        step = run.pause().wait().step + 5
        console = Console(page).open(cluster)
        page.goto(f"{cluster.urls[0]}/#object=water&field=depth&record=maps&step={step}")
        console.shows("#shown", "recorded")
        run.proceed().wait()
    console.shows("#shown", re.compile(f"Step {step},.*recorded"))


def test_the_shallowest_water_is_painted_as_land_only_at_zero_or_the_users_own_limit(cluster, page):
    console = Console(page).open(cluster)
    console.shows("#key", "under")
    with cluster.connect(timeout=60) as run:
        run.pause().wait()
        run["water"].set("bed", -2).wait()
        run["water"].set("level", 7).wait()
    expect(page.locator("#key")).not_to_contain_text("under")
    page.fill("#low", "1")
    console.shows("#key", "under 1")
