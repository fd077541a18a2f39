"""A plot loses nothing without saying so."""

from __future__ import annotations

import re
import sys

import pytest
from playwright.sync_api import expect

from tests.console import ticker
from tests.console.support import SALTMARSH, Console
from tests.support import ROOT, wait_until

FIRST = "figure:first-of-type"


@pytest.fixture
def ticking(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT), prepend=":")  # Agents import the solver's view.
    return start_cluster(nodes=1, ranks=1, command=[sys.executable, ticker.__file__])


def test_a_plot_keeps_its_first_sample_for_thousands_of_steps(ticking, page):
    console = Console(page).open(ticking)
    console.shows(f"{FIRST} output", " m")
    first = console.table(FIRST)[0]
    wait_until(lambda: page.wait_for_timeout(1000) or len(console.table(FIRST)) > 4500)
    assert console.table(FIRST)[0] == first
    expect(page.locator(f"{FIRST} small")).to_be_hidden()


def test_a_full_plot_and_its_csv_say_how_much_was_dropped(ticking, page):
    def with_less_room(route):
        script = route.fetch()
        route.fulfill(response=script, body=script.text().replace("SAMPLES_MAX = 500_000", "SAMPLES_MAX = 300"))

    page.route("**/plots.js", with_less_room)
    console = Console(page).open(ticking)
    console.shows(f"{FIRST} small", re.compile(r"The oldest \d+ samples were dropped"))
    rows = console.table(FIRST)
    assert 270 <= len(rows) <= 300 and int(rows[0]["earlier samples dropped"]) >= 30


def test_a_new_plot_never_closes_an_old_one(start_cluster, page):
    console = Console(page).open(start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH))
    headings = page.locator("figure b")
    expect(headings).to_have_count(3)
    gauges = headings.all_inner_texts()
    for number in range(1, 6):
        console.click((700 * number, 500))
        expect(headings).to_have_count(3 + number)
    console.click((9000, 500))
    console.shows("#plots-problem", "Close one")
    assert headings.all_inner_texts()[:3] == gauges
    page.locator("figure:last-of-type").get_by_role("button", name="Close").click()
    expect(page.locator("#plots-problem")).to_be_hidden()
