"""The console keeps up with a run whose steps are slow, or which is resumed."""

from __future__ import annotations

import re

from playwright.sync_api import expect

from tests.console.support import Console
from tests.support import wait_until
from tests.support.slow_links import model


def test_the_map_waits_for_ranks_that_answer_between_slow_steps(start_cluster, page, monkeypatch):
    """The lane is fixed, since whether a copy fits the budget depends on the machine's speed."""
    monkeypatch.setenv("LIVESTEER_LANE", "boundary")
    cluster = start_cluster(nodes=1, ranks=1, mpi=True, command=model(4096, 5), budget=0.005)
    console = Console(page).open(cluster)
    console.shows("#vitals", re.compile(r"per step\d{4}"))
    for _ in range(2):
        expect(page.locator("#shown")).not_to_have_text(page.inner_text("#shown"))
    page.locator("#map-problem").evaluate(
        "it => { problems = []; new MutationObserver(() => problems.push(it.textContent)).observe(it, {childList: 1}) }"
    )
    for _ in range(2):
        expect(page.locator("#shown")).not_to_have_text(page.inner_text("#shown"))
    assert not any(page.evaluate("problems"))
    with cluster.connect() as run:
        assert run.status().lane == "boundary"


def test_a_page_that_sent_nothing_shows_a_resumed_run_catching_up(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, mpi=True, command=model(8, 0.005))
    console = Console(page, (8, 8)).open(cluster)
    with cluster.connect() as run:
        wait_until(lambda: run.status().step > 600)
        step = run["water"].add("level", 1.0).wait().step
    wait_until(lambda: int(re.search(r"\d+", page.inner_text("#shown"))[0]) > step)
    cluster.end_simulation()
    cluster.start_command(model(8, 0.5))
    console.shows("#shown", re.compile(r"^Step \d\d?,"))
    expect(page.locator("#shown")).not_to_have_text(page.inner_text("#shown"))
    expect(page.locator("#map-problem")).to_be_hidden()


def test_a_command_that_outlasts_a_crash_is_followed_until_it_applies(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, mpi=True, command=model(8, 0.05))
    console = Console(page, (8, 8)).open(cluster)
    console.form("water", "add", field="level", value=1)
    cluster.stop("rank0")
    console.send("#1 logged")
    cluster.kill("rank0")
    console.shows("#fate", "a rank has died")
    wait_until(lambda: not cluster.simulation_running())
    cluster.start_command(model(8, 0.05))
    console.shows("#fate", "#1 applied")
