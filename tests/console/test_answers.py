"""Answers can be read, are drawn where they belong, and are saved with the right numbers."""

from __future__ import annotations

import json
import re
import sys

import numpy as np
import pytest
from matplotlib.image import imread
from playwright.sync_api import expect

from livesteer.launch import LocalCluster
from tests.console import valley
from tests.console.support import Console
from tests.support import wait_until

RED, BLUE = (0xFF, 0x3B, 0x30), (0x1F, 0x5F, 0xA8)
# Whether any part of a caption is cut off, or lies outside its panel.
OVERFLOWING = """() => [...document.querySelectorAll(".caption, .caption > *, figcaption, figcaption > *, aside, body")]
    .filter((it) => it.scrollWidth > it.clientWidth + 1 || it.getBoundingClientRect().right > innerWidth + 1)
    .map((it) => it.textContent)"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(
        tmp_path_factory.mktemp("answers"), nodes=1, command=[sys.executable, valley.__file__]
    ) as cluster:
        yield cluster


@pytest.fixture
def console(cluster, page):
    return Console(page, (160, 80)).open(cluster)


def column(rows, heading):
    return [float(row[heading]) for row in rows]


def has_colour(picture, rgb):
    return (np.round(255 * imread(picture, "png")[..., :3]) == rgb).all(-1).sum() > 50


def test_a_line_is_drawn_on_the_map_and_plotted_against_distance(console, page):
    console.form("valley", "line", field="bed", start="5, 15", end="155, 15", samples=16)
    console.send("Step")
    wait_until(lambda: RED in console.colours((100, 16), 12) or BLUE in console.colours((100, 16), 12))
    console.shows("#answer", "greatest sample115 m")
    for place in ("#answer", "figure"):
        console.shows("figure output", "step")
        rows = console.table(place)
        assert column(rows, "distance (m)") == list(range(0, 160, 10))
        assert column(rows, "x (m)") == pytest.approx(range(5, 160, 10))
        assert column(rows, "bed (m)") == list(range(100, 116))
        assert column(rows, "time (s)")[0] == 0.5 * column(rows, "step")[0]
        assert has_colour(console.save(place, "PNG"), BLUE)
    expect(page.locator("figure output")).not_to_have_text(page.inner_text("figure output"))

    page.fill("[name=end]", "155, 25")
    expect(page.locator("#answer")).to_be_empty()
    expect(page.locator("#fate")).to_be_hidden()


def test_a_profile_follows_a_polyline(console, page):
    corners = [(5, 5), (85, 5), (85, 65)]
    console.press("Profile")
    for corner in [*corners, corners[-1]]:
        console.click(corner)
    console.shows("figure output", "step")
    rows = console.table("figure")
    assert column(rows, "distance (m)")[-1] == pytest.approx(140, abs=1)
    assert sorted(set(column(rows, "bed (m)"))) == [*range(9), *range(108, 609, 100)]
    assert column(rows, "bed (m)") == [float(row["x (m)"]) // 10 + 100 * (float(row["y (m)"]) // 10) for row in rows]

    console.form("valley", "line", field="bed")
    console.press("Draw")
    for corner in corners:
        console.click(corner)
    page.keyboard.press("Enter")
    console.send("Step")
    console.shows("#answer", "greatest sample608 m")


def test_a_maximum_is_marked_and_takes_a_condition(console, page):
    console.form("valley", "max", field="bed", where="bed < 404")
    console.send("Step")
    console.shows("#answer", "value403 mposition[35, 45] m")
    wait_until(lambda: RED in console.colours((33, 47), 20))
    (row,) = console.table("#answer")
    assert (row["value (m)"], row["position x (m)"], row["position y (m)"]) == ("403", "35", "45")
    assert console.save("#answer", "PNG").stat().st_size > 1000
    page.select_option("[name=field]", "age")
    wait_until(lambda: RED not in console.colours((33, 47), 20))


def test_windows_and_lists_are_readable_and_saved_whole(console, page):
    console.form("valley", "window", field="bed", shape="8, 16")
    console.send("Step")
    rows = console.table("#answer")
    assert column(rows, "bed (m)") == [x + 100 * y for y in range(8) for x in range(16)]
    assert (rows[17]["x (m)"], rows[17]["y (m)"]) == ("15", "15")
    assert has_colour(console.save("#answer", "PNG"), (0x44, 0x01, 0x54))
    assert has_colour(console.save("#saving", "PNG"), (0x44, 0x01, 0x54))
    console.type("region", "-10, 0, 10, 10")
    console.type("shape", "1, 2")
    console.send("Step")
    assert [row["bed (m)"] for row in console.table("#answer")] == ["", "0"]

    console.form("valley", "layout", region="")
    console.send("Step")
    console.shows("#answer", "level 02 patches")
    expect(page.locator("#answer th")).to_have_text(["level", "lo x", "lo y", "hi x", "hi y", "rank"])
    console.form("gauges", "rows")
    console.send("Step")
    expect(page.locator("#answer th")).to_have_text(["id", "x (m)", "y (m)", "rank", "level (m)"])
    expect(page.locator("#answer tr:last-child td")).to_have_text(["2", "150", "70", "0", "2.5"])
    console.form("gate", "values")
    console.send("Step")
    assert console.table("#answer")[0]["label"] == f"'{valley.FORMULA}"


def test_the_map_is_of_one_step_and_has_every_digit(cluster, page):
    asked, answered = [], []

    def listen(socket):
        socket.on("framesent", lambda text: asked.append(json.loads(text)))
        socket.on("framereceived", answered.append)

    def frames():
        return [json.loads(it[4 : 4 + int.from_bytes(it[:4], "little")]) for it in answered if isinstance(it, bytes)]

    def windows(field, kinds=("QueryAll", "SubscribeAll")):
        ids = {it["id"] for it in asked if it["type"] in kinds and it["questions"][0]["args"]["field"] == field}
        return sum(it["id"] in ids for it in frames())

    page.on("websocket", listen)
    console = Console(page, (160, 80)).open(cluster)
    # Playwright listens only while it is called.
    wait_until(lambda: page.title() and windows("bed", ["SubscribeAll"]) > 5)
    assert {(len(it["replies"]), len({each["step"] for each in it["replies"]})) for it in frames()} == {(4, 1)}
    assert not any(it["type"] == "Query" for it in asked)

    for field, heading, first in (("pressure", "pressure (Pa)", 1e9), ("cell", "cell", 2**40)):
        page.select_option("#field", field)
        wait_until(lambda field=field: page.title() and windows(field) > 2)
        assert set(column(console.table("#saving"), heading)) == {first + x for x in range(16)}


def test_a_point_with_no_lasting_id_shows_none_and_is_not_followed(console):
    console.click((105, 45))
    console.shows("#readout", "· foam · ")
    console.shows("figure output", "410 m")


def test_captions_fit_a_small_screen_and_have_units(console, page):
    page.set_viewport_size({"width": 1024, "height": 768})
    page.select_option("#field", "pressure")
    console.shows("#shown", re.compile(r"time [\d.]+ s"))
    console.shows("#vitals", re.compile(r"time[\d.]+ s"))
    for x in (12.3, 52.7, 92.1, 132.9):
        console.click((x, 43.3))
    expect(page.locator("figure output")).to_have_text([re.compile("Pa")] * 4)
    console.hover((150, 70))
    console.shows("#readout", re.compile(r"x \S+ m, y \S+ m · gauges 2 · patch level 0, rank 0 · pressure = "))
    assert page.evaluate(OVERFLOWING) == []


def test_the_history_shows_groups_schedules_and_model_time(cluster, console):
    with cluster.connect() as run:
        late = run.schedule("gate", "set", {"opening": 2}, at_time=1e6)
        late.wait()
        together = run.command_all([("gate", "set", {"opening": 1}), ("gauges", "add", {"field": "level", "value": 0})])
        step = together.wait().step
        console.shows("#history li:first-child", "schedule for time 1000000 sscheduledgate.set opening=2")
        console.shows("#history li:last-child", f"2 commands togetherapplied at step {step}gate.set opening=1")
        console.shows("#history li:last-child", f"time {step / 2:g} sgauges.add field=level value=0")

        run.cancel(late.index).wait()
        console.shows("#history li:last-child", "cancelled")
        due = run["gate"].values().step + 200
        run.schedule("gate", "set", {"opening": 3}, at_step=due).wait()
        console.shows("#history li:first-child", f"schedule for step {due}applied at step {due}")
        console.shows("#history li:first-child", f"time {due / 2:g} s")


def test_a_change_of_declarations_does_not_change_what_the_form_would_send(cluster, console, page):
    with cluster.connect() as run:
        console.form("sluice", "set", opening=4)
        run["gate"].extend()
        console.shows("#action", "flush")
        expect(page.locator("[name=opening]")).to_have_value("4")
        run["gate"].remove()
        console.shows("#target option:checked", "sluice (deleted)")
        expect(page.locator("#send")).to_be_disabled()
