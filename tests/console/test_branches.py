"""A page, and each file that it saves, says which run it is of."""

from __future__ import annotations

import re

import pytest
from playwright.sync_api import expect

import livesteer
from livesteer.cli.console import console_link
from livesteer.front import tokens
from livesteer.launch import LocalCluster
from tests.console.support import SALTMARSH, Console, words_in_picture
from tests.system.support import wait_for_step


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """A parent that ana has paused and let go on, and its branch without a levee, which stands at its end."""
    home, options = tmp_path_factory.mktemp("branches"), [*SALTMARSH, "--witness", "--pace-ms", "20"]
    settings = {"allow_pause": True}
    with (
        LocalCluster(home / "run", nodes=1, ranks=1, saltmarsh=options, settings=settings) as cluster,
        livesteer.connect(cluster.urls, tokens.issue(cluster.folder, "ana", True), timeout=60) as run,
    ):
        wait_for_step(run, run.save().wait().step + 2)
        levee = run["water"].write("bed", 9.0, region="town", how="max").wait()
        run.pause().wait()
        wait_for_step(run, end := run.proceed().wait().step + 5)
        what_if = run.branch(home / "no-levee", skip=[levee.index], until_step=end)
        with what_if.start(["saltmarsh", "--resume"], timeout=60) as other:
            yield cluster, run.run_id, home / "no-levee", other.run_id, levee.index, end


def test_a_branchs_page_says_what_it_is_and_that_nobody_has_paused_it(runs, page):
    cluster, parent, folder, branch, levee, end = runs
    console = Console(page).open(cluster)
    assert parent in page.title() and page.inner_text("#run") == f"run {parent}"
    expect(page.locator("#branch")).to_be_hidden()
    page.goto(console_link(folder))
    console.drawn()
    assert branch in page.title() and page.inner_text("#run") == f"branch {branch}"
    console.shows("#branch", re.compile(f"what-if.*{parent}.*skips.*#{levee}.*adds nothing.*ends at step {end}"))
    expect(page.locator("#paused-by")).to_have_text("at the branch's end")


@pytest.mark.parametrize("is_branch", [False, True])
def test_saved_files_name_their_run(runs, page, is_branch):
    cluster, parent, folder, branch, *_ = runs
    page.goto(console_link(folder if is_branch else cluster.folder))
    console, names = Console(page).drawn(), []
    page.on("download", lambda it: names.append(it.suggested_filename))
    words = f"branch {branch} of {parent}" if is_branch else f"run {parent}"
    console.table("#saving")
    console.table("#paging")
    assert words in words_in_picture(console, "#saving")
    properties = console.contours("1")["features"][0]["properties"]
    assert (properties["run_id"], properties.get("parent_run_id")) == (
        (branch, parent) if is_branch else (parent, None)
    )
    assert len(names) == 4 and all(it.startswith(words.replace(" ", "-")) for it in names)
