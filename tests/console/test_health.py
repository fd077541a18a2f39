"""What the console says when things go wrong, and once they are right again."""

from __future__ import annotations

import re
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from tests.console import mortal
from tests.console.support import SALTMARSH, Console
from tests.support import wait_until
from tests.support.console.tabs import Line
from tests.system.support import LIVESTEER


@pytest.fixture
def command(tmp_path):
    return [sys.executable, mortal.__file__, tmp_path / "checkpoint"]


@pytest.fixture
def cluster(start_cluster, command):
    return start_cluster(nodes=1, ranks=1, command=command)


@pytest.fixture
def console(cluster, page):
    return Console(page, (32, 16)).open(cluster)


@pytest.mark.parametrize("victim", [0, 1])
def test_health_names_the_rank_that_died_first(start_cluster, page, victim):
    cluster = start_cluster(nodes=1, ranks=2, saltmarsh=SALTMARSH)
    console = Console(page).open(cluster)
    console.shows("#health", "2 of 2 ranks reachable")
    with cluster.connect(timeout=60) as run:
        step = run.status().step
        wait_until(lambda: run.status().step > step + 3 / run.status().step_s)  # The agent has looked at its ranks.
    cluster.kill(f"rank{victim}")
    console.shows("#health", "2 of 2 ranks dead")
    console.shows("#health", f"Rank {victim}, on node0, died first")
    expect(page.locator("#health")).not_to_contain_text("reachable")
    expect(page.locator("#health .node.bad")).to_have_count(1)
    said = subprocess.run([*LIVESTEER, "status", "--dir", cluster.folder], text=True, capture_output=True)
    assert f"rank {victim} died first" in said.stdout and said.returncode == 3
    metrics = page.request.get(f"{cluster.urls[0]}/metrics", headers={"Authorization": f"Bearer {cluster.token}"})
    assert "livesteer_ranks_dead 2" in metrics.text()


def test_a_frozen_gateway_is_not_called_running(cluster, console, page):
    console.shows("#state", "running")
    cluster.stop("gateway0")
    try:
        console.shows("#state", "not answering")  # The link would say "reconnecting" only once it had given up.
        expect(page.locator("body")).to_have_class("offline")
    finally:
        cluster.cont("gateway0")
    console.shows("#state", "running")


def test_after_a_resume_nothing_says_that_the_run_has_stopped(cluster, command, console, page):
    console.click((4, 4))
    console.shows("figure output", "1 m")
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().step > 150)  # The command will wait for the resumed run to get this far.
    cluster.kill("simulation")
    console.shows("#state", "dead")
    console.form("job", "set", gain=2)
    console.send("the run has stopped")
    cluster.start_command(command)
    wait_until(lambda: page.inner_text("#state") == "running")
    assert "stopped" not in page.inner_text("#fate")
    console.shows("#fate", "#1 applied")
    console.shows("figure small", "Earlier attempts are in the CSV")
    assert {row["attempt"] for row in console.table("figure")} == {"1", "2"}


def test_a_dead_run_can_be_asked_about_its_last_kept_step(start_cluster, command, tmp_path, monkeypatch, page):
    monkeypatch.setenv("LIVESTEER_LANE", "boundary")
    cluster = start_cluster(nodes=1, ranks=1, command=command)
    console = Console(page, (32, 16)).open(cluster)
    console.form("pond", "views/max")

    def has_died():
        """The status lags by some steps, so it is a reply that shows the run to have gone past its last frame."""
        console.send(re.compile("Step|last_kept"))
        for step in re.findall(r"^Step (\d+)", "".join(page.locator("#answered").all_inner_texts())):
            (tmp_path / f"die unkept since {step}").touch()
        return page.wait_for_timeout(200) or page.inner_text("#state") == "dead"

    wait_until(has_died)
    console.send("last_kept")
    page.click("#last-kept")
    with cluster.connect(timeout=60) as run:
        kept = run["pond"].max("depth", last_kept=True).step
        assert kept < run.status().step
    console.shows("#answered", f"Step {kept},")


def test_a_records_plot_outlasts_a_death_and_follows_the_resume(cluster, command, console, page):
    with cluster.connect(timeout=60) as run:
        run.record("pier", "pond", "probe", {"field": "depth", "at": (4, 4)}).wait()
        console.shows("figure output", "depth 1 m")
        wait_until(lambda: run.status().step > 100)
        cluster.kill("simulation")
        console.shows("#state", "dead")
        page.reload()
        console.shows("figure output", "depth 1 m")
        cluster.start_command(command)
        wait_until(lambda: (status := run.status()).attempt == 2 and status.state == "running")
    with cluster.connect(timeout=60) as run:
        run["pond"].set("depth", 2).wait()
    console.shows("figure output", "depth 2 m")
    steps = [int(row["step"]) for row in console.table("figure")]
    assert steps == list(range(steps[0], steps[-1] + 1))


def test_a_command_that_is_overtaken_by_a_resume_is_refused(cluster, command, page):
    line = Line(page, ["Submit"])
    console = Console(page).open(cluster)
    console.shows("#vitals", re.compile(r"step\d{3}"))
    line.is_cut = True
    console.form("job", "set", gain=2)
    console.send("Still trying")
    cluster.kill("simulation")
    command[-1].with_name("slow").touch()
    cluster.start_command(command)
    console.shows("#vitals", "attempt2")
    line.is_cut = False
    console.shows("#fate", "the run has been resumed")
    console.send("#1 applied")


def test_a_plot_outlasts_its_object(console):
    console.click((4, 4))
    console.shows("figure output", "1 m")
    with_pond = console.table("figure")
    console.form("job", "set", has_pond="false")
    console.send("applied")
    console.shows("figure output", "pond was deleted")
    assert console.table("figure")[: len(with_pond)] == with_pond


def test_a_write_that_stops_at_a_limit_is_not_called_applied(console, page):
    console.form("pond", "add", field="depth", value=9.5)
    console.send(re.compile(r"#1 applied only in part at step \d+.*stopped at the field's limit"))
    expect(page.locator("#fate")).to_have_class("bad")
    console.shows("#history", "applied only in part")


def test_colour_limits_in_the_wrong_order_are_refused(console, page):
    plain = console.colours((4, 4))
    page.fill("#low", "2")
    page.fill("#high", "1")
    console.shows("#colour-problem", "low limit must be below")
    wait_until(lambda: console.colours((4, 4)) == plain)
    page.fill("#high", "3")
    expect(page.locator("#colour-problem")).to_be_hidden()
    wait_until(lambda: console.colours((4, 4)) != plain)


def test_a_station_that_keeps_pausing_is_named_everywhere_and_left(start_cluster, page):
    cluster = start_cluster(nodes=2, ranks=2, cell_size=1, saltmarsh=SALTMARSH)
    console, over = Console(page).open(cluster), threading.Event()

    def pulse():
        while not over.wait(0.05):
            cluster.stop("station1")
            over.wait(0.35)
            cluster.cont("station1")

    def metrics():
        return page.request.get(f"{cluster.urls[0]}/metrics", headers={"Authorization": f"Bearer {cluster.token}"})

    def said():
        return subprocess.run([*LIVESTEER, "status", "--dir", cluster.folder], text=True, capture_output=True)

    with ThreadPoolExecutor() as pool, cluster.connect(timeout=60) as run:
        pool.submit(pulse)
        try:
            console.shows("#health", "Slow: station1's pauses add")
            console.shows("#health", "Most work in a step")
            wait_until(lambda: {node.station for node in run.status().nodes} == {"station0"})
            wait_until(lambda: 'livesteer_slow{part="station1"} 1' in metrics().text())
            wait_until(lambda: "station1's pauses add" in (it := said()).stdout and it.returncode == 0)
        finally:
            over.set()
