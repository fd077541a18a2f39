"""A value is shown with its own place, unit and digits, and is sent as it was typed."""

from __future__ import annotations

import json
import re
import sys

import pytest
from playwright.sync_api import expect

from livesteer.launch import LocalCluster
from tests.console import ocean
from tests.console.support import Console
from tests.support import ROOT, wait_until

RED = (0xFF, 0x3B, 0x30)
READOUT = re.compile(r"x ([\d.]+), y ([\d.]+) .* = (\d+) K")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(ROOT), prepend=":")  # for the simulation's own views
        with LocalCluster(tmp_path_factory.mktemp("values"), nodes=1, command=[sys.executable, ocean.__file__]) as it:
            yield it


@pytest.fixture
def run(cluster):
    with cluster.connect() as run:
        yield run


@pytest.fixture
def show(cluster, page):
    def show(name, size=(32, 16), field=None):
        console = Console(page, size).open(cluster)
        console.shows("figure", "gauges 1")  # so that this plot is the first
        page.select_option("#object", name)
        if field:
            page.select_option("#field", field)
        return console.drawn()

    return show


def test_the_readout_has_the_value_of_the_place_that_it_names(show, run, page):
    def read_near(x):
        """Read once: a rounded map that was asked for before the pointer came may follow an exact one."""
        found = READOUT.match(page.inner_text("#readout"))
        return found and abs(float(found[1]) - x) < 0.1 and found.groups()

    console = show("fine", (18.01, 12))
    for i in range(40):
        at = (0.3 + 0.447 * i, 11.8 - 0.293 * i)
        console.hover(at)
        x, y, value = map(float, wait_until(lambda x=at[0]: read_near(x)))
        assert value == run["fine"].probe("code", at=(x, y)).value


@pytest.mark.parametrize(("field", "x", "text"), [("pressure", 4, "114805003 K"), ("tracer", 28, "1e-81 K")])
def test_the_readout_has_true_digits(show, page, field, x, text):
    console = show("small", field=field)
    console.hover((x, 12))
    for _ in range(3):  # Later windows may be asked for in another way than the first.
        expect(page.locator("#shown")).not_to_have_text(page.inner_text("#shown"))
    assert page.inner_text("#readout").endswith(f"{field} = {text}")


@pytest.mark.parametrize(
    ("axis", "size", "corners", "chosen"),
    [("z", (32, 16), [(18, 2), (30, 8)], 0), ("y", (32, 8), [(22, 2), (26, 4)], 1)],
)
def test_a_drawn_box_holds_points_on_the_far_face(show, run, page, axis, size, corners, chosen):
    console = show("floats", size)
    page.select_option("#axis", axis)
    console.form("floats", "set", field="mass", value=999)
    console.press("Box")
    console.drag(*corners)
    console.send("applied")
    assert run["floats"].values("mass").value[chosen] == 999


def test_fields_and_parameters_keep_their_units_whatever_their_names(show):
    console = show("floats")
    console.form("floats", "rows")
    console.send("Step")
    (row, *_) = console.table("#answer")
    assert (row["length (mm)"], row["area (ha)"], row["x (m)"]) == ("100", "2", "20")
    console.form("plasma", "values")
    console.send("Step")
    console.shows("#answer", "length3 km")


def test_a_plot_calls_a_magnitude_so_and_keeps_whole_numbers(show, page):
    console = show("floats", field="velocity")
    console.hover((2, 14))
    console.shows("#readout", "|velocity| = 15 m/s")
    console.click((2, 14))
    console.shows("figure:last-of-type b", "floats 3 |velocity|")
    assert console.table("figure:last-of-type")[0]["|velocity| (m/s)"] == "15"
    page.select_option("#field", "tag")
    console.hover((2, 14))
    console.shows("#readout", f"tag = {ocean.LARGE + 3}")
    console.click((2, 14))
    console.shows("figure:last-of-type output", str(ocean.LARGE + 3))
    assert console.table("figure:last-of-type")[0]["tag"] == str(ocean.LARGE + 3)


def test_a_series_in_lists_is_plotted_and_a_new_gauge_with_its_id_starts_afresh(show, run):
    console = show("small")
    console.shows("figure output", "5 m")
    wait_until(lambda: len(console.table("figure")) > 2)
    run["plasma"].set(gauge=21)
    console.shows("figure output", "21 m")
    assert {row["value (m)"] for row in console.table("figure")} == {"21"}


@pytest.mark.parametrize("text", ["1e20", "-1e19", "100000000000000000000"])
def test_numbers_of_any_size_are_sent(show, run, text):
    console = show("small")
    console.form("plasma", "set", density=text)
    console.send("applied")
    assert run["plasma"].values().value["density"] == float(text)
    console.shows("#history li:first-child", f"density={float(text):g}")


def test_a_mesh_of_any_size_is_drawn(show):
    console = show("cloud", (4e19, 2e19))
    console.hover((3.5e19, 1.5e19))
    console.shows("#readout", "heat = 3 K")


def test_a_line_may_go_via_a_flat_list(show):
    console = show("small")
    console.form("small", "line", field="tracer", start="2, 2", end="30, 2", via="16, 14")
    console.send("Step")
    console.form("small", "set", region="4, 4, 12, 12")
    wait_until(lambda: RED in console.colours((3.9, 8), 8))


@pytest.mark.parametrize(
    "region", ["bay", json.dumps({"type": "Polygon", "coordinates": [[[4, 2], [12, 2], [12, 15], [4, 15], [4, 2]]]})]
)
def test_a_flat_region_is_outlined_on_an_upright_slice(show, page, region):
    console = show("ocean", (32, 8))
    page.select_option("#axis", "y")
    console.form("ocean", "set", region=region)
    wait_until(lambda: all(RED in console.colours((x - 0.1, 4), 8) for x in (4, 12)))


def test_the_slider_fits_the_chosen_mesh(show, page):
    console = show("base")
    page.select_option("#object", "ocean")
    expect(page.locator("#offset")).to_have_attribute("max", "31")
    page.select_option("#object", "base")
    expect(page.locator("#offset")).to_have_attribute("max", "7")
    console.shows("#shown", "z = 4.5 m")


def test_a_commands_defaults_reach_it_as_they_were_declared(show, cluster):
    console = show("base")
    console.form("base", "weigh")
    console.send("applied")
    console.form("base", "weigh", weights="1.0, 3.0", cap=2)
    console.send("applied")
    wait_until(lambda: cluster.output("simulation").count("weigh") == 2)
    assert "weigh float64 [1.0, 2.0] inf\nweigh float64 [1.0, 3.0] 2.0" in cluster.output("simulation")


def test_an_own_views_results_are_not_taken_for_a_lines(show):
    console = show("base")
    console.form("base", "fixed")
    console.send("Step")
    console.shows("#answer", "start1end6length5value01234")
    console.form("base", "fixed", kind="low")
    console.send("Step")
    assert console.table("#answer")[0]["value"] == "-Infinity"


def test_the_history_has_every_digit(show):
    console = show("small")
    console.form("floats", "add", field="mass", value=1, region="5.0000021, 5.0000001, 5.0000024, 5.0000004")
    console.send("touched nothing")
    console.shows("#history", "[5.0000021, 5.0000001, 5.0000024, 5.0000004]")


def test_what_no_gateway_could_read_is_refused_with_its_cause(show, page):
    console = show("small")
    console.form("small", "max")
    ring = "Array(60000).fill([1.23456789, 1.23456789])"
    page.evaluate(f"argument = document.querySelector('[name=region]'); argument.value = JSON.stringify({ring})")
    console.send("over 1 MiB")
    console.form("plasma", "set")
    page.evaluate(r"void (document.querySelector('[name=label]').value = '\ud83d')")
    console.send("half of a character")


def test_a_drawn_polygon_is_in_the_maps_own_system(show, run):
    console = show("coast", (4, 2))
    console.form("coast", "set", field="heat", value=9)
    console.press("Polygon")
    for corner in [(1.1, 0.1), (1.9, 0.1), (1.5, 0.9), (1.1, 0.1)]:
        console.click(corner)
    console.send("applied")
    assert run["coast"].window("heat", shape=(2, 4)).value.tolist() == [[0, 9, 2, 3], [0, 1, 2, 3]]


def test_a_plot_keeps_its_trace_when_its_point_starts_to_move(show, run):
    console, plot = show("floats", field="mass"), "figure:last-of-type"
    console.click((2, 14))
    console.shows(f"{plot} output", "30 kg")

    def rows_once(holds):  # Chromium drops downloads that come in quick succession.
        while not holds(rows := console.table(plot)):
            console.page.wait_for_timeout(300)
        return rows

    first = rows_once(lambda rows: len(rows) > 2)[0]
    try:
        step = run["plasma"].set(drift=1).wait().step
        assert rows_once(lambda rows: int(rows[-1]["step"]) > step)[0] == first
    finally:
        run["plasma"].set(drift=0).wait()


WITHOUT_SOURCE_TEXT = """
    delete JSON.rawJSON;
    const parse = JSON.parse;
    JSON.parse = (text, revive) => parse(text, revive && function (key, it) { return revive.call(this, key, it); });
"""


def test_numbers_are_exact_in_browsers_that_give_no_access_to_the_text_of_json(show, cluster, page):
    page.add_init_script(WITHOUT_SOURCE_TEXT)
    console = show("base")
    console.form("base", "weigh", weights="4.0, 5.0", cap="1e20")
    console.send("applied")
    wait_until(lambda: "weigh float64 [4.0, 5.0] 1e+20" in cluster.output("simulation"))
    script = """async (text) => {
        const { encode, hadFloats, parse } = await import(new URL("wire.js", document.querySelector("script").src));
        const value = parse(text);
        return [encode(value), hadFloats(value.whole), hadFloats(value.floats)];
    }"""
    given = {"id": ocean.LARGE + 1, "whole": [1, -2], "floats": [[1.0]], "text": f'"1.0\\" {ocean.LARGE}', "x": 1e-7}
    text, *had_floats = page.evaluate(script, json.dumps(given))
    assert (json.loads(text), had_floats) == (given, [False, True])


@pytest.mark.parametrize(("axis", "middle"), [("z", "4.125"), ("x", "16.125")])
def test_the_csv_of_a_slice_says_where_it_was_cut(show, page, axis, middle):
    console = show("ocean")
    page.select_option("#axis", axis)
    console.shows("#shown", f"{axis} = {middle}")
    rows = console.table("#saving")
    assert {"x (m)", "y (m)", "z (m)"} < set(rows[0]) and {row[f"{axis} (m)"] for row in rows} == {middle}


def test_an_upright_track_brings_its_plane_and_can_be_stretched(cluster, run, page):
    run["base"].track("wall", "heat + 3", axis="y", offset=2.5, shape=(8, 32)).wait()
    console = Console(page, (32, 8)).open(cluster)
    console.press("wall")
    console.shows("#shown", "y = 2.5 m")
    console.hover((20.4, 7.4))
    console.shows("#readout", re.compile(r"x 20.\d+ m, z 7.\d+ m · greatest heat \+ 3 = 3"))
    page.check("#stretch")
    console.hover((20.4, 7.4))  # The same pixel is now nearer the middle.
    console.shows("#readout", re.compile(r"x 20.\d+ m, z 5.\d+ m"))
    run.forget("wall").wait()


def test_patches_are_shown_beside_a_globes_seam(show, page):
    console = show("globe", (360, 180))
    page.select_option("#outlines", label="by rank")
    frame = page.locator("#map").bounding_box()
    x, y = frame["x"] + frame["width"] / 2, frame["y"] + frame["height"] / 2
    page.mouse.move(x, y)
    page.mouse.wheel(0, -300)
    page.mouse.down()
    page.mouse.move(x + frame["width"] / 2, y, steps=4)
    page.mouse.up()
    for _ in range(4):
        expect(page.locator("#shown")).not_to_have_text(page.inner_text("#shown"), timeout=20_000)
    assert not console.page.inner_text("#map-problem")
