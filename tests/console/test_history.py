"""docs/how-to/resuming.md: after a resume has changed the past, the history shows the new version."""

from __future__ import annotations

import sys

import pytest
from playwright.sync_api import expect

from livesteer.front import tokens
from tests.console.support import SALTMARSH, Console
from tests.support import SOLVERS
from tests.support.deployment import until
from tests.support.taking_over import take_over


@pytest.mark.parametrize("tab", ["left open", "reloaded"])
def test_history_shows_an_action_that_a_resume_has_revised(start_cluster, tmp_path, page, tab):
    command = [sys.executable, SOLVERS / "revising.py", tmp_path / "checkpoint"]
    cluster = start_cluster(command=command, nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:

        def action_is(status: str) -> bool:
            return run.history()[-1].outcome.status == status

        until((tmp_path / "checkpoint").exists, "the checkpoint")
        step = run["job"].set(gate=True).wait().step + 800
        run.schedule("job", "release", at_step=step).wait()
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        until(lambda: action_is("applied"), "the action")
        cluster.kill("simulation")
        take_over(cluster, [1])
        cluster.start_command(command)
        until(lambda: action_is("rejected"), "the action to be repeated")
        if tab == "reloaded":
            page.reload()
        expect(page.locator("#history")).to_contain_text(f"rejected at step {step}", timeout=20_000)


def test_a_write_along_a_line_is_named_and_drawn_as_a_line_with_its_note(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    crest = {"type": "LineString", "coordinates": [[2000, 2000], [10000, 2000], [10000, 6000]]}
    with cluster.connect(timeout=60) as run:
        run["water"].write("bed", -5.0, region=crest, how="max", where="depth > 0.05", note="<b>a levee").wait()
    console = Console(page).open(cluster)
    for words in ("water.write", "how=max", "where=depth > 0.05", "region=line within x 2000 to 10000", "<b>a levee"):
        expect(page.locator("#history")).to_contain_text(words, timeout=20_000)
    expect(page.locator("#history")).not_to_contain_text("program")
    page.hover("#history li")
    red = (255, 59, 48)
    until(lambda: red in console.colours((6000, 2030), 6), "the line on the map")
    assert red not in console.colours((6000, 4030), 6)  # A closed outline would pass there.


def test_a_conflict_is_shown_and_holds_back_no_later_command(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    with cluster.connect(timeout=60) as run:
        run.follow("breach", "inflow", [0, 1e9], [100, 200]).wait()
    console = Console(page).open(cluster, tokens.issue(cluster.folder, "ann", True))
    console.form("breach", "set", inflow=50)
    console.send("owner is forcing inflow of breach by command 1")
    console.form("breach", "set", inflow="", wind=5)
    console.send("#2 applied")
