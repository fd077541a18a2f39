"""The console knows only declarations: 3-D and nested meshes, point sets alone, and text that looks like markup."""

from __future__ import annotations

import sys

import pytest
from playwright.sync_api import expect

from livesteer.front import tokens
from tests.console import cloud
from tests.console.support import Console
from tests.support import wait_until


def test_a_nested_mesh_is_sliced_along_any_axis(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, cloud.__file__])
    console = Console(page, (16, 8)).open(cluster, tokens.issue(cluster.folder, cloud.MARKUP, True))
    console.hover((5.5, 3.5))
    console.shows("#readout", "heat = 20305 K")
    console.hover((1.5, 6.5))
    console.shows("#readout", "heat = NaN")
    assert console.colours((1.5, 6.5)) == {(255, 0, 255)}
    console.hover((14.5, 1.5))
    console.shows("#readout", "patch level 0, rank 0 · heat = 20114 K")
    page.fill("#offset", "0")
    console.shows("#readout", "patch level 1, rank 0 · heat = -1 K")

    page.select_option("#axis", "y")
    console = Console(page, (16, 4))
    console.hover((5.5, 3.5))
    console.shows("#readout", "heat = 30405 K")
    console.click((5.5, 3.5))
    console.shows("figure output", "30405 K")

    console.form("air", "seed", note=cloud.MARKUP, twice="true")
    console.shows("#doc", "<b>Seeds</b>")
    console.press("Pick")
    console.click((3, 1))
    console.send("#1 applied")
    page.select_option("[name=kind]", "rain")
    console.send("#2 rejected")
    console.form("air", "set", value=5)
    console.press("Box")
    console.drag((2, 1), (6, 3))
    console.send("#3 applied")
    with cluster.connect() as run:
        seed, _, box = (record.command.args for record in run.history())
    assert seed == {"at": pytest.approx([3, 4.25, 1], abs=0.05), "kind": "ice", "note": cloud.MARKUP, "twice": True}
    assert box["region"] == pytest.approx([2, 0, 1, 6, 8, 3], abs=0.05)

    console.shows("#user", cloud.MARKUP)
    console.shows("#history", f"note={cloud.MARKUP}")
    console.shows("#history", f"no rain {cloud.MARKUP}")
    expect(page.locator("img[src=x], #doc b")).to_have_count(0)


def test_points_need_no_mesh_and_keep_their_ids(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, cloud.__file__, "--no-mesh"])
    console = Console(page, (16, 8)).open(cluster)
    console.hover((14, 7))
    console.shows("#readout", f"drifters {cloud.LARGE_ID} · mass = 30 {cloud.MARKUP}")
    assert console.colours((14, 7)) == {(0xFD, 0xE7, 0x25)}
    console.click((14, 7))
    console.shows("figure output", "30 <img")
    console.form("drifters", "set", value=33, ids=cloud.LARGE_ID)
    console.send("1 piece")
    console.shows("figure output", "33 <img")
    page.select_option("#field", "velocity")
    console.hover((8, 4))
    console.shows("#readout", "10 m/s")

    console.form("physics", "set", damped="false")
    console.send("#2 applied")
    with cluster.connect() as run:
        wait_until(lambda: run["physics"].values().value == {"gravity": 9.8, "damped": False, "scheme": "upwind"})
    expect(page.locator("img[src=x]")).to_have_count(0)

    cluster.stop("simulation")
    console.shows("#health", "Holding up the step: node0")
    cluster.cont("simulation")
    console.shows("#state", "running")


@pytest.fixture
def twins(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, cloud.__file__, "--twins"])
    return cluster, Console(page, (0.2, 0.1)).open(cluster)


def test_each_place_of_each_mesh_has_its_own_plot(twins, page):
    _, console = twins
    console.click((0.05, 0.05))
    console.click((0.15, 0.05))
    page.select_option("#object", "wild {1}")
    console.hover((0.15, 0.05))
    console.shows("#readout", "1.5e+308")
    console.click((0.15, 0.05))
    expect(page.locator("figure output")).to_have_text(["1 K", "2 K", "1.5e+308 K"])
    console.shows("figure:last-of-type b", "wild {1} heat at 5000000.1")


def test_the_largest_numbers_have_colours(twins, page):
    _, console = twins
    page.select_option("#object", "wild {1}")
    console.hover((0.15, 0.05))
    console.shows("#readout", "1.5e+308")
    assert console.colours((0.05, 0.05)) == {(0x44, 0x01, 0x54)}
    assert console.colours((0.15, 0.05)) == {(0xFD, 0xE7, 0x25)}


def test_a_form_sends_what_it_shows(twins):
    cluster, console = twins
    console.form("wild {1}", "mark", at=".5, +2.", label="")
    console.send("#1 applied")
    with cluster.connect() as run:
        assert run.history()[0].command.args == {"at": [0.5, 2], "label": ""}
