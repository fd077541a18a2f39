"""Several people steer one run from the console: nobody overwrites unseen work, and all can find who did what."""

from __future__ import annotations

import json
import re

import pytest
from playwright.sync_api import expect

import livesteer
from livesteer.front import tokens
from tests.console.support import SALTMARSH, Console
from tests.support import wait_until

MARK = (142, 59, 181)
WEST, EAST = (1000, 1000, 3000, 3000), (8000, 5000, 10000, 7000)
FOREVER = [0, 1e9], [100, 200]


@pytest.fixture
def cluster(start_cluster):
    saltmarsh = [*SALTMARSH, "--pace-ms", "20"]
    return start_cluster(nodes=1, ranks=1, saltmarsh=saltmarsh, budget=0.5, settings={"allow_pause": True})


@pytest.fixture
def bob(cluster):
    with livesteer.connect(cluster.urls, tokens.issue(cluster.folder, "bob", True), timeout=60) as run:
        yield run


@pytest.fixture
def ann(cluster, page):
    return Console(page).open(cluster, tokens.issue(cluster.folder, "ann", True))


def has_near(colours, wanted):
    """Thin lines are blended with what is beside them."""
    return any(max(abs(a - b) for a, b in zip(it, wanted, strict=True)) < 70 for it in colours)


def listed(page):
    return page.locator("#history li").evaluate_all("items => items.map(it => parseInt(it.title.slice(1)))")


def test_a_levee_is_drawn_as_a_line_and_has_its_note(ann, bob, page):
    ann.draw("Levee", (7000, 2000), (9000, 2000), (9000, 5000))
    ann.send("Fill in value")
    ann.fill(value=40)
    page.fill("#note", "<b>the east levee")
    ann.send("#1 applied")
    (entry,) = bob.history()
    args = entry.command.args
    assert (args["field"], args["how"], args["region"]["type"]) == ("bed", "max", "LineString")
    assert (entry.command.user, entry.command.note, page.input_value("#note")) == ("ann", "<b>the east levee", "")
    corner = args["region"]["coordinates"][1]
    assert corner == pytest.approx([9000, 2000], abs=30)
    assert bob["water"].probe("bed", at=corner).value == 40 > bob["water"].probe("bed", at=(8000, 4000)).value
    ann.form("water", "write", field="inflow", value="[[1, 2]]", region="0, 0, 12000, 8000", how="add")
    ann.send("#2 applied")
    assert [bob["water"].probe("inflow", at=(x, 4000)).value for x in (1000, 11000)] == [1, 2]


def test_a_value_that_changed_while_another_was_being_typed_is_not_overwritten(ann, bob, page):
    ann.form("breach", "set")
    expect(page.locator("[name=inflow]")).to_have_attribute("placeholder", re.compile("now"))
    ann.fill(inflow=1200)
    bob["breach"].set(inflow=1000, note="<i>second breach").wait()
    expect(page.locator("[name=inflow]")).to_have_attribute("placeholder", "now 1000")  # Her text hides that.
    ann.send("Not applied: bob got there first, with #1")
    ann.shows("#conflict", re.compile("bob breach.set.*inflow=1000.*<i>second breach"))
    expect(page.locator("#override")).to_be_hidden()
    bob["breach"].set(inflow=1100).wait()
    ann.fill(inflow=1300)
    ann.send("bob got there first, with #2")
    assert bob["breach"].values().value["inflow"] == 1100
    ann.send("#3 applied")
    expect(page.locator("#conflict")).to_be_hidden()
    ann.fill(inflow=1400)
    bob["breach"].set(wind=3).wait()
    ann.send("#5 applied")
    assert bob["breach"].values().value["inflow"] == 1400


def test_a_write_is_based_on_the_map_that_is_shown(ann, bob, page):
    ann.press("Hold")
    bob["water"].add("bed", 1.0, region=WEST).wait()
    ann.shows("#history", "bob")
    ann.form("water", "set", field="bed", value=0, region="2000, 2000, 4000, 4000")
    ann.send("bob got there first")
    ann.form("water", "add", field="bed", value=1, region="3000, 1000, 4000, 4000")
    ann.send("#2 applied")
    ann.send("#3 applied")  # Her own is not in her way.
    ann.press("Hold")
    step = bob["water"].max("bed").step
    wait_until(lambda: int(page.inner_text("#shown").split()[1].strip(",")) >= step)
    ann.form("water", "set", field="bed", value=0, region="2000, 2000, 4000, 4000")
    ann.send("#4 applied")


def test_a_forcing_is_based_on_the_map_that_is_held(ann, bob, page, tmp_path):
    (series := tmp_path / "surge.csv").write_text("0,100\n1000000,200\n")
    ann.press("Hold")
    bob["breach"].set(inflow=1000).wait()
    ann.shows("#history", "bob")
    ann.form("breach", "follow", parameter="inflow")
    page.set_input_files("#arguments [name=file]", series)
    ann.send("bob got there first, with #1")
    assert bob["breach"].values().value["inflow"] == 1000
    ann.send("#2 follow applied")


def wait_for_map(page, step):
    wait_until(lambda: int(page.inner_text("#shown").split()[1].strip(",")) > step)


@pytest.mark.parametrize("is_drawn", [False, True])
def test_a_region_keeps_its_basis_in_another_form(ann, bob, page, is_drawn):
    ann.form("water", "add", field="bed")
    if is_drawn:
        ann.press("Box")
        ann.drag(EAST[:2], EAST[2:])
    else:
        ann.fill(region="8000, 5000, 10000, 7000")
    bob["water"].set("bed", 30.0, region=EAST)
    wait_for_map(page, bob["water"].set("bed", 20.0, region=WEST).wait().step)
    ann.form("breach", "set", inflow=5)
    ann.send("#3 applied")
    ann.form("water", "set", value=0)
    ann.send("bob got there first, with #1")
    ann.form("water", "add", value=0, region="1000, 1000, 3000, 3000")  # She has chosen this since she saw his write.
    ann.send("#4 applied")


def test_a_schedule_is_in_the_way_once_it_has_acted_or_if_it_holds_its_place(ann, bob, page):
    wall = {"field": "bed", "value": 30.0, "region": EAST}
    step = bob.status().step + 250
    wait_for_map(page, bob.schedule("water", "set", wall, at_step=step).wait().step)
    ann.press("Hold")
    wait_until(lambda: bob.status().step > step + 100)
    ann.form("water", "set", field="bed", value=0, region="8000, 5000, 10000, 7000")
    ann.send("bob got there first, with #1")
    ann.send("#2 applied")
    bob.schedule("breach", "set", {"inflow": 9}, at_step=10**9, based_on=2).wait()
    ann.form("breach", "set")
    expect(page.locator("[name=inflow]")).to_have_attribute("placeholder", re.compile("now"))
    ann.fill(inflow=5)
    ann.send("Not applied: the schedule of bob, command 3, has yet to write to the same place")
    ann.press("Override, and let the later write stand")
    ann.shows("#fate", "#4 applied")


def test_a_conflict_in_one_place_does_not_excuse_unseen_work_in_another(ann, bob, page):
    ann.press("Hold")
    bob["water"].set("bed", 30.0, region=EAST)
    bob["water"].set("bed", 20.0, region=WEST).wait()
    ann.form("water", "set", field="bed", value=0, region="1000, 1000, 3000, 3000")
    ann.send(re.compile("bob got there first, with #2$"))
    ann.fill(region="8000, 5000, 10000, 7000")
    ann.send(re.compile("bob got there first, with #1$"))
    assert bob["water"].probe("bed", at=(9000, 6000)).value == 30
    ann.fill(value=1)
    ann.send("#3 applied")


def test_a_write_that_came_while_the_note_was_being_typed_is_not_overwritten(ann, bob, page):
    ann.form("water", "set", field="bed", value=0, region="8000, 5000, 10000, 7000")
    ann.send("#1 applied")
    page.fill("#note", "level again")
    step = bob["water"].set("bed", 30.0, region=EAST).wait().step
    wait_until(lambda: int(page.inner_text("#shown").split()[1].strip(",")) > step)
    ann.send("bob got there first, with #2")


def test_override_is_not_offered_for_other_input_than_was_refused(cluster, ann, bob, page):
    bob.follow("breach", "inflow", *FOREVER).wait()
    ann.form("breach", "set", inflow=50)
    cluster.hold("gateway0")
    ann.send("Still trying")
    ann.fill(inflow="", wind=3)  # Somebody else may be forcing that.
    cluster.release("gateway0")
    ann.shows("#conflict", "bob forces breach.inflow")
    assert page.is_hidden("#override")


def test_anothers_items_show_their_user_and_a_forcing_takes_an_override(ann, bob, page):
    bob.follow("breach", "inflow", *FOREVER, note="a surge")
    bob.record("quay", "water", "probe", {"field": "depth", "at": (500, 500)}).wait()
    ann.shows("#history li:first-child", re.compile("bob forces breach.inflow.*a surge.*Only bob or the run's owner"))
    ann.shows("#kept .user", "bob")
    expect(page.locator("#history button, #kept .steering")).to_have_count(0)
    ann.form("breach", "set", inflow=50)
    ann.send("bob is forcing inflow of breach")
    ann.send("bob is forcing inflow of breach")
    ann.shows("#conflict", "a surge")
    ann.press("Override, and end the forcing of bob")
    ann.shows("#fate", "#3 applied")
    assert ([it.kind for it in bob.active()], bob["breach"].values().value["inflow"]) == (["record"], 50)
    expect(page.locator("#history .acting")).to_have_count(0)
    bob.pause().wait()
    ann.shows("#paused-by", "by bob")


def test_a_forcing_whose_series_is_over_is_no_longer_shown_as_acting(ann, bob, page):
    stood = bob.pause().wait()
    bob.follow("breach", "inflow", [0, stood.time + 1e-3], [1, 2]).wait()
    expect(page.locator("#history .acting")).to_have_count(1)
    bob.proceed()
    expect(page.locator("#history .acting")).to_have_count(0)


def test_the_history_is_searched_and_paged(cluster, ann, bob, page):
    bob["water"].add("bed", 0.0, region="estuary")
    with cluster.connect(timeout=60) as owner:
        owner["water"].add("level", 0.0, region=EAST)
        for inflow in range(205):
            last = owner["breach"].set(inflow=inflow)
        last.wait()
    wait_until(lambda: listed(page) == list(range(207, 107, -1)))
    assert page.locator("#history").bounding_box()["height"] > 500
    ann.press("Older")
    wait_until(lambda: listed(page) == list(range(107, 7, -1)))
    ann.press("Older")
    wait_until(lambda: listed(page) == list(range(7, 0, -1)))
    expect(page.locator("#older")).to_be_hidden()
    ann.press("Newer")
    wait_until(lambda: listed(page)[:1] == [107])

    page.fill("#by-user", "bob")
    wait_until(lambda: listed(page) == [1])
    ann.shows("#history", "region=estuary")
    page.fill("#by-field", "level")
    ann.shows("#history-problem", "No commands match")
    ann.press("Clear")
    wait_until(lambda: len(listed(page)) == 100)
    page.fill("#by-place", "estuary")
    wait_until(lambda: listed(page)[-1:] == [1])
    ann.press("Search in a box")
    ann.drag((9000, 6500), (11000, 7500))
    wait_until(lambda: listed(page) == [2])
    page.fill("#by-place", "nowhere")
    ann.shows("#search-problem", "one of sea, estuary")
    page.fill("#by-place", "1, 2, 3")
    ann.shows("#history-problem", "Not searched")


def test_the_historys_csv_has_all_that_match_and_keeps_text_as_text(ann, bob, page):
    formulas = ["=1+1", " =cmd|' /c calc'!A0", "-Infinity", "@a", "007", "1/2", "1e5", "TRUE"]
    plain = ['a "wall", then;=1\nmore', "2 m higher", "é<b>"]
    for note in (*formulas, *plain, *[""] * 100):
        last = bob["breach"].set(wind=1, note=note)
    last.wait()
    page.fill("#by-user", "bob")
    rows = ann.table("#paging")
    assert [it["index"] for it in rows] == [str(it + 1) for it in range(last.index)]
    assert [it["note"] for it in rows[:11]] == [f"'{it}" for it in formulas] + plain
    told = rows[-1]["user"], rows[-1]["command"], rows[-1]["arguments"], rows[-1]["status"], int(rows[-1]["step"])
    assert told == ("bob", "breach.set", "wind=1", "applied", last.wait().step)


def test_commands_are_marked_on_the_map_and_the_plots(ann, bob, page):
    def flags():
        script = "it => [...it.getContext('2d').getImageData(0, 0, it.width, it.height).data]"
        data = page.locator("figure:last-of-type canvas").evaluate(script)
        return MARK in set(zip(data[::4], data[1::4], data[2::4], strict=True))

    page.select_option("#outlines", "none")
    for _ in range(page.locator("figure").count()):
        page.get_by_role("button", name="Close the plot").first.click()
    bob.record("quay", "water", "probe", {"field": "depth", "at": (500, 500)}).wait()
    ann.press("quay")
    ann.shows("figure:last-of-type output", "depth")
    assert not flags() and not has_near(ann.colours((9000, 5060), 8), MARK)
    bob["water"].add("bed", 0.0, region=EAST).wait()
    wait_until(lambda: flags() and has_near(ann.colours((9000, 5060), 8), MARK))
    page.uncheck("#marked")
    wait_until(lambda: not flags() and not has_near(ann.colours((9000, 5060), 8), MARK))


def test_contours_are_drawn_on_the_map_and_kept_in_its_address(ann, bob, page):
    def is_drawn(at):
        """The field has two values, and so two colours. A line has a light edge on each side."""
        return len(ann.colours(at, 12)) > 2

    ann.press("Contours")
    assert page.input_value("#levels").startswith("0.05, 0.2, 0.5, ")
    page.fill("#levels", "[[1, 2]]")
    ann.press("Draw on the map")
    ann.shows("#gis-problem", "1 to 64 numbers")
    ann.press("Close")
    bob["water"].set("inflow", 10.0, region=(3000, 0, 12000, 8000)).wait()
    page.select_option("#outlines", "none")
    page.uncheck("#marks")
    page.uncheck("#marked")
    page.select_option("#field", "inflow")
    ann.drawn()
    assert not is_drawn((2900, 1000))
    ann.press("Contours")
    page.fill("#levels", "5")
    ann.press("Draw on the map")
    wait_until(lambda: is_drawn((2900, 1000)))
    assert not is_drawn((6000, 1000))
    expect(page).to_have_url(re.compile("contours=5"))
    page.reload()
    ann.shows("#key", "contours at 5")
    page.select_option("#field", "bed")
    expect(ann.drawn().page.locator("#key")).not_to_contain_text("contours")


def test_what_the_user_had_is_not_lost_by_looking_elsewhere(ann, page):
    ann.form("water", "set", field="inflow", value=1, region="sea")
    ann.press("Box")
    ann.form("water", "reset")
    ann.send("unfinished box")
    page.keyboard.press("Escape")
    expect(page.locator("[name=region]")).to_have_value("sea")
    page.select_option("#field", "bed")
    page.select_option("#object", "gauges")
    page.select_option("#object", "water")
    expect(page.locator("#field")).to_have_value("bed")
    ann.form("water", "views/max", field="bed", region="town")
    ann.send("Step")
    assert ann.table("#answer")[0]["region"] == "town"
    ann.form("water", "record/max", name="peak", every=2.5)
    ann.send("every must be a whole number, not 2.5")


def test_hold_stops_a_playing_at_the_map_that_is_shown(ann, bob, page):
    first = bob.record("maps", "water", "window", {"field": "depth", "shape": (4, 6)}).wait().step
    wait_until(lambda: bob.status().step > first + 150)
    wait_until(lambda: int(page.get_attribute("#moment", "max") or 0) > 100)
    ann.press("Play")
    ann.shows("#shown", "recorded")
    ann.press("Hold")
    expect(page.locator("#play")).to_have_text("Play")
    step = page.inner_text("#shown").split()[1].strip(",")
    expect(page).to_have_url(re.compile(f"step={step}&"))


def test_connect_says_that_the_gateway_is_down(cluster, page):
    page.goto(cluster.urls[0])
    page.wait_for_selector("#token")
    cluster.hold("gateway0")
    page.fill("#token", cluster.token)
    Console(page).press("Connect")
    Console(page).shows("#connecting", "can't be reached")
    cluster.release("gateway0")
    Console(page).drawn()


@pytest.mark.parametrize("is_begun", [False, True])
def test_a_write_on_a_recorded_map_is_based_on_that_maps_step(ann, bob, page, is_begun):
    bob["water"].add("bed", 0.0, region=WEST).wait()
    bob.record("maps", "water", "window", {"field": "depth", "shape": (4, 6)}).wait()
    wait_until(lambda: int(page.get_attribute("#moment", "max") or 0) > 1)
    later = bob["water"].add("bed", 0.0, region=WEST).wait().index
    if is_begun:
        wait_for_map(page, bob["water"].max("bed").step)
        ann.form("water", "set", field="bed")
        page.focus("#arguments [name=value]")
    page.fill("#moment", "0")
    ann.shows("#shown", "recorded")
    if not is_begun:
        ann.form("water", "set", field="bed")
    ann.fill(value=0, region="")
    ann.send(re.compile(f"bob got there first, with #{later}$"))


def test_a_records_csv_gives_its_line_or_region(ann, bob, page):
    line = {"x": "depth * u", "y": "depth * v", "start": (4000, 3000), "end": (4000, 5000)}
    bob.record("mouth", "water", "flux", line)
    bob.record("deepest", "water", "max", {"field": "depth", "region": WEST}).wait()
    for name, column, numbers in (("mouth", "line", [[4000, 3000], [4000, 5000]]), ("deepest", "region", [*WEST])):
        ann.press(name)
        ann.shows("figure:last-of-type time", "step")
        assert json.loads(ann.table("figure:last-of-type")[0][column]) == numbers


def test_the_contours_dialog_warns_of_a_missing_node(start_cluster, page):
    cluster = start_cluster(ranks=2, saltmarsh=SALTMARSH)
    console = Console(page).open(cluster)
    cluster.hold("agent1")
    console.shows("#map-problem", "Missing node1")
    console.press("Contours")
    console.shows("#gis-problem", "Missing node1")
