"""All that a run has kept is listed and can be opened: forgotten, in a pause, and after its end."""

from __future__ import annotations

import re
import sys

import pytest
from playwright.sync_api import expect

from tests.console import mortal
from tests.console.support import SALTMARSH, Console
from tests.support import wait_until
from tests.system.support import wait_for_step

LAST = "figure:last-of-type"
MAPS = ("water", "window", {"field": "depth", "shape": (4, 6)})


@pytest.fixture
def cluster(start_cluster):
    saltmarsh = [*SALTMARSH, "--witness", "--pace-ms", "20"]
    return start_cluster(nodes=1, ranks=1, saltmarsh=saltmarsh, budget=0.5, settings={"allow_pause": True})


@pytest.fixture
def run(cluster):
    with cluster.connect(timeout=60) as run:
        yield run


def test_a_forgotten_record_opens_though_its_name_is_used_again_and_that_is_not_suggested(cluster, run, page):
    first = run.record("depth gauge", "water", "probe", {"field": "depth", "at": (500, 500)}).wait().step
    wait_for_step(run, first + 5)
    end = run.forget("depth gauge").wait().step
    console = Console(page).open(cluster)
    console.shows("#kept", "forgotten")
    console.press("+ Gauge")
    assert page.input_value("#own-0") == "depth gauge 2"
    console.click((9000, 500))
    console.fill(name="depth gauge")
    console.send("record applied")
    expect(page.locator("#kept li")).to_have_count(2)
    page.click("#kept .forgotten .name")
    console.shows(LAST, f"step {end - 1}")
    assert [int(it["step"]) for it in console.table(LAST)] == list(range(first, end))


@pytest.mark.parametrize(("name", "label"), [("maps", "recorded"), ("worst", "since step")])
def test_a_colleague_stays_at_a_map_that_is_forgotten(cluster, run, page, name, label):
    run.record("maps", *MAPS)
    wait_for_step(run, run["water"].track("worst", "depth", shape=(4, 6)).wait().step + 5)
    console = Console(page).open(cluster)
    console.press(name)
    console.shows("#shown", label)
    expect(page).to_have_url(re.compile(name))
    earlier_address = page.url
    run.forget(name).wait()
    expect(page).to_have_url(re.compile(f"{name}\\+%23"))
    for address in (None, page.url, earlier_address):
        if address:
            page.goto("about:blank")
            page.goto(address)
        console.shows("#viewer", re.compile("no longer being recorded|forgotten"))
        console.shows("#shown", label)


def test_an_ended_run_shows_what_it_kept(start_cluster, cluster, page):
    with cluster.connect(timeout=60) as run:
        first = run.record("maps", *MAPS).wait().step
        run.alarm("deep", "water", "max", {"field": "depth"}, above=1).wait()
        wait_until(lambda: run.alarms()[0].fired)
    cluster.close()
    ended = start_cluster(cluster.folder, nodes=1, ranks=1, resume=True, saltmarsh=None)
    page.goto(f"{ended.urls[0]}/#token={ended.token}")
    console = Console(page)
    console.shows("#alarms", re.compile(r"“deep” fired at step \d+, with [\d.]+ m"))
    console.press("maps")
    console.shows("#shown", f"Step {first},")


def test_what_is_begun_in_a_pause_says_what_it_waits_for(cluster, run, page):
    step = run.pause().wait().step
    run.record("maps", *MAPS)
    run.alarm("deep", "water", "max", {"field": "depth"}, above=1)
    run["water"].track("worst", "depth", shape=(4, 6)).wait()
    console = Console(page).open(cluster)
    console.shows("#kept", "next tested when the run goes on")
    console.press("worst")
    console.shows("#shown", re.compile(rf"Step {step}, time \d.*since step"))
    console.press("maps")
    console.shows("#map-problem", "has no map yet")
    run.proceed().wait()
    console.shows("#shown", re.compile(f"Step {step},.*recorded"))


def test_an_alarm_is_shown_while_a_resume_has_yet_to_come_to_it(start_cluster, tmp_path, page):
    command = [sys.executable, mortal.__file__, tmp_path / "checkpoint"]
    cluster = start_cluster(nodes=1, ranks=1, command=command, budget=1.0)
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().step > 150)
        run.alarm("deep", "pond", "max", {"field": "depth"}, above=0).wait()
        wait_until(lambda: run.alarms()[0].fired)
    cluster.kill("simulation")
    (tmp_path / "slow").touch()
    cluster.start_command(command)
    console = Console(page).open(cluster)
    console.shows("#vitals", "attempt2")
    page.reload()
    console.shows("#alarms", "“deep” fired")


def test_a_track_says_what_it_lacks_after_a_death_and_stays_on_the_map_through_the_resume(
    start_cluster, tmp_path, page
):
    command = [sys.executable, mortal.__file__, tmp_path / "checkpoint"]
    cluster = start_cluster(nodes=1, ranks=1, command=command, budget=1.0)
    console = Console(page).open(cluster)
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().step > 250)
        first = run["pond"].track("worst", "depth", shape=(2, 4)).wait().step
        console.press("worst")
        wait_until(lambda: run.status().step > first + 750)  # The gateway has taken its first copy.
    cluster.kill("simulation")
    console.shows("#map-problem", "Missing the steps after")
    assert console.table("#saving")[0]["complete"] == "false"
    cluster.start_command(command)
    console.shows("#vitals", "attempt2")
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: (run.status().step or 0) > first)
    assert page.input_value("#field") == "track/worst"
