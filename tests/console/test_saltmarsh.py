"""The console in Chromium, on a rebalancing Saltmarsh."""

from __future__ import annotations

import csv
import json
import re

import pytest
from playwright.sync_api import expect

from tests.console.support import SALTMARSH, Console
from tests.support import wait_until

VIRIDIS_LOW, VIRIDIS_HIGH = (0x44, 0x01, 0x54), (0xFD, 0xE7, 0x25)


def test_regions_drawn_on_the_map_are_steered_and_shown(start_cluster, page):
    cluster = start_cluster(ranks=2, saltmarsh=SALTMARSH)
    console = Console(page).open(cluster)
    assert cluster.token not in page.url
    expect(page.locator("figure output").first).to_have_text(re.compile(r"\d m$"))

    console.form("water", "set", field="inflow", value=25)
    console.press("Box")
    console.drag((10000, 7000), (7000, 5000))
    console.send("#1 applied at step")
    page.select_option("#field", "inflow")
    page.select_option("#outlines", "none")
    page.uncheck("#marks")
    wait_until(lambda: console.colours((8500, 6000)) == {VIRIDIS_HIGH})
    assert console.colours((8500, 2000)) == {VIRIDIS_LOW}
    console.hover((8500, 6000))
    console.shows("#readout", "inflow = 25 mm/h")

    corners = [(1000, 1000), (5000, 1000), (1000, 5000)]
    console.press("Polygon")
    for corner in [*corners, corners[0]]:
        console.click(corner)
    console.send("#2 applied at step")
    wait_until(lambda: console.colours((2000, 2000)) == {VIRIDIS_HIGH})
    assert console.colours((4500, 4500)) == {VIRIDIS_LOW}

    console.form("breach", "set", inflow=321)
    console.send("#3 applied at step")
    expect(page.locator("[name=inflow]")).to_have_attribute("placeholder", "now 321")
    console.form("water", "refine", region="nowhere")
    console.send("one of sea, estuary")
    console.form("water", "set", field="level", value=1e6, region="")
    console.send("at most 100 m")
    console.form("water", "volume", region="sea")
    console.send("Step")
    console.shows("#answer", "wet_area")

    with cluster.connect() as run:
        box, polygon, breach = run.history()
        assert box.command.args["region"] == pytest.approx([7000, 5000, 10000, 7000], abs=30)
        assert polygon.command.args["region"]["type"].endswith("Polygon")
        assert breach.command.args == {"inflow": 321}
    console.shows("#history li:last-child", f"owner water.setapplied at step {box.outcome.step}")

    console.hover((8500, 6000))
    page.mouse.wheel(0, -1200)
    console.hover((11500, 500))  # That corner of the page now shows a place inside the box.
    console.shows("#readout", re.compile(r"x 87\d\d.*inflow = 25 mm/h"))
    console.drag((1000, 7000), (11000, 7000))
    console.drag((1000, 7000), (11000, 7000))
    console.hover((1000, 4000))
    console.shows("#readout", re.compile(r"x (59|60)\d\d.*inflow = 0 mm/h"))


def test_a_node_that_is_down_is_drawn_as_missing(start_cluster, page):
    cluster = start_cluster(ranks=2, saltmarsh=[*SALTMARSH, "--regrid-every", "1000000"])
    with cluster.connect() as run:
        grid = [(x, y) for x in range(1000, 12000, 2000) for y in range(1000, 8000, 2000)]
        places = {run["water"].probe("bed", at=at).rank: at for at in grid}
    console = Console(page).open(cluster)
    page.select_option("#outlines", "none")
    page.uncheck("#marks")
    console.shows("#health", "2 of 2 ranks reachable")

    def is_hatched(at):
        colours = console.colours(at, 10)
        return len(colours) > 1 and all(max(colour) - min(colour) < 30 and max(colour) > 100 for colour in colours)

    cluster.hold("agent1")
    console.shows("#map-problem", "Missing node1 (rank 1)")
    console.shows("#health", "1 of 2 ranks reachable")
    wait_until(lambda: is_hatched(places[1]))
    assert not is_hatched(places[0])
    console.hover(places[1])
    console.shows("#readout", "missing")
    console.hover(places[0])
    console.shows("#readout", "depth = ")

    cluster.release("agent1")
    expect(page.locator("#map-problem")).to_be_hidden()
    wait_until(lambda: not is_hatched(places[1]))


def test_a_command_whose_ack_was_lost_applies_once_after_the_gateway_returns(start_cluster, page):
    cluster = start_cluster(ranks=2, saltmarsh=SALTMARSH)
    lost = []

    def is_commands_ack(message):
        """The page's subscriptions get acks too, but with no proof."""
        fields = json.loads(message) if isinstance(message, str) else {}
        return fields.get("type") == "Ack" and bool(fields["proof"])

    def lose_the_first_ack(socket):
        def relay(message):
            if not lost and is_commands_ack(message):
                lost.append(message)
            else:
                socket.send(message)

        socket.connect_to_server().on_message(relay)

    page.route_web_socket("**/api/ws", lose_the_first_ack)
    console = Console(page).open(cluster)
    console.form("water", "add", field="inflow", value=7)
    page.click("#send")
    wait_until(lambda: page.title() and lost)  # Playwright relays only while it is called.
    cluster.hold("gateway0")
    console.shows("#state", "reconnecting")
    console.shows("#fate", "Still trying")
    expect(page.locator("#send")).to_be_disabled()

    cluster.release("gateway0")
    console.shows("#fate", "#1 applied at step")
    console.shows("#state", "running")
    expect(page.locator("#map-problem")).to_be_hidden()
    expect(page.locator("#shown")).not_to_have_text(page.inner_text("#shown"))
    with cluster.connect() as run:
        assert len(run.history()) == 1
        assert run["water"].max("inflow").value == 7


def test_a_map_that_is_only_watched_is_rounded_and_its_numbers_are_exact(start_cluster, page):
    frames = []
    page.on("websocket", lambda socket: socket.on("framereceived", lambda frame: frames.append(frame)))
    console = Console(page).open(start_cluster(ranks=2, saltmarsh=SALTMARSH))

    def wait_for_windows(dtype):
        frames.clear()
        mark = f'"value":{{"$array":"{dtype}"'.encode()
        wait_until(  # Playwright listens only while it is called.
            lambda: page.title() and sum(type(it) is bytes and b'"extent"' in it and mark in it for it in frames) > 1
        )

    wait_for_windows("float32")
    assert console.colours((1000, 1000)) != console.colours((9000, 6000))
    with page.expect_download() as saved:
        page.locator("#saving button", has_text="CSV").dispatch_event("click")  # with the pointer still elsewhere
    rows = list(csv.DictReader(saved.value.path().read_text().splitlines()))
    assert "tolerance" not in rows[0] and any(float(row["depth (m)"]) * 2**30 % 1 for row in rows)
    console.hover((5000, 4000))
    wait_for_windows("float64")
    console.shows("#readout", "depth = ")


def test_signing_out_of_a_map_with_gaps_raises_no_error(start_cluster, page):
    cluster = start_cluster(ranks=2, saltmarsh=[*SALTMARSH, "--regrid-every", "1000000"])
    console = Console(page).open(cluster)
    cluster.hold("agent1")
    console.shows("#map-problem", "Missing node1")
    errors = []
    page.on("pageerror", lambda error: errors.append(error.message))
    canvas = page.query_selector("#map")
    console.press("Sign out")
    expect(page.locator("main")).to_be_hidden()
    canvas.dispatch_event("pointermove")
    page.evaluate("new Promise((painted) => requestAnimationFrame(() => requestAnimationFrame(painted)))")
    cluster.release("agent1")
    assert not errors
