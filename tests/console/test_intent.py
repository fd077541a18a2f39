"""The console sends what the user meant, once, or sends nothing and says why."""

from __future__ import annotations

import json
import re

import pytest
from playwright.sync_api import expect

from livesteer.front import tokens
from livesteer.launch import LocalCluster
from tests.console.support import SALTMARSH, Console, send_again

TRIANGLE = [(1000, 1000), (5000, 1000), (1000, 5000)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("intent"), nodes=1, ranks=1, saltmarsh=SALTMARSH) as cluster:
        yield cluster


@pytest.fixture
def console(cluster, page):
    return Console(page).open(cluster)


@pytest.fixture
def sent(cluster):
    """Gives the arguments of the commands that have been logged since the test began."""

    def logged():
        with cluster.connect() as run:
            return [record.command.args for record in run.history()]

    before = len(logged())
    return lambda: logged()[before:]


def test_numbers_that_could_mean_something_else_are_refused(console, sent):
    console.form("breach", "set")
    for text in ("0,5", "2k", "1,000", "1 000", "0x2", "1.2.3", "1e", "1/2", "3 m", "1e999", "1e-999", "-"):
        console.type("tide", text)
        console.send(f"“{text}”")
    console.type("tide", "")
    console.send("at least one value")
    console.form("water", "scatter", field="inflow")
    for text in ("0,5", "0,5, 1,5", "[[0,5, 1,5]]", "1,000,000", "1, 2k", "1, 0x2", "1, 2,", "[[1e999]]", "[1e-999]"):
        console.type("values", text)
        console.send(re.compile("values (must|can|is).*“"))
    console.form("water", "set", value=1, region="0,5, 0,5")
    console.send("two ways")
    assert sent() == []

    console.form("breach", "set", tide=" .5 ", inflow="+2e3")
    console.send("applied at step")
    console.form("water", "add", field="inflow", value="\N{MINUS SIGN}1", region="0,0,3000,3000")
    console.send("applied at step")
    assert sent() == [{"tide": 0.5, "inflow": 2000}, {"field": "inflow", "value": -1, "region": [0, 0, 3000, 3000]}]


def test_an_unfinished_drawing_is_not_the_whole_domain(console, sent, page):
    console.form("water", "set", field="inflow", value=1, region="sea")
    console.press("Box")
    console.send("unfinished box")
    console.press("Polygon")
    page.keyboard.press("Escape")
    expect(page.locator("[name=region]")).to_have_value("sea")

    console.press("Polygon")
    for corner in TRIANGLE:
        console.click(corner)
    console.send("unfinished polygon")
    console.form("water", "reset")
    console.send("unfinished polygon")
    assert sent() == []

    console.type("region", "")
    console.shows("#reach", "the whole domain")


def test_the_region_and_field_outlive_the_choice_of_command(console, sent, page):
    console.form("water", "max", field="speed", region="0, 0, 3000, 3000")
    console.form("water", "probe")
    console.form("water", "set", value=2)
    console.send("Choose the field")  # Speed can't be written, and no other field is put in its place.
    console.form("water", "set", field="inflow")
    console.form("breach", "set")
    console.form("water", "add", value=3)
    expect(page.locator("#reach")).to_be_hidden()
    console.send("applied at step")
    assert sent() == [{"field": "inflow", "value": 3, "region": [0, 0, 3000, 3000]}]


@pytest.mark.parametrize("haste", ["double click", "slow double click", "Enter twice", "Enter held"])
def test_haste_sends_one_command(console, sent, page, haste):
    console.form("water", "add", field="inflow", value=1)
    if "click" in haste:
        page.click("#send")
    else:
        page.keyboard.down("Enter")
    if haste in ("slow double click", "Enter held"):
        console.shows("#fate", "applied at step")
        expect(page.locator("#send")).to_be_enabled()
    if "click" in haste:
        page.mouse.down(click_count=2)
        page.mouse.up(click_count=2)
    elif haste == "Enter held":
        page.keyboard.down("Enter")
    else:
        page.keyboard.up("Enter")
        page.keyboard.press("Enter")
    console.shows("#fate", "applied at step")
    expect(page.locator("#send")).to_be_enabled()
    assert len(sent()) == 1


def test_a_command_that_waits_for_a_stalled_run_is_not_sent_again(cluster, console, sent):
    console.form("water", "add", field="inflow", value=1)
    cluster.stop("rank0")
    try:
        console.send("logged")
        console.send("Not sent again")
    finally:
        cluster.cont("rank0")
    console.shows("#earlier", "applied at step")
    console.shows("#fate", "Not sent again")
    assert len(sent()) == 1


def test_a_command_that_touches_nothing_is_no_success(console, page):
    console.form("water", "set", field="inflow", value=1, region="0.1, 0.1, 0.2, 0.2")
    console.send("touched nothing")
    expect(page.locator("#fate")).to_have_class("bad")
    console.shows("#history li:first-child .bad.end", "touched nothing")


def test_a_command_sent_during_an_outage_applies_once_unless_it_is_withdrawn(cluster, console, sent, page):
    console.form("water", "add", field="inflow", value=5)
    cluster.hold("gateway0")
    try:
        console.shows("#state", "reconnecting")
        console.send("Still trying")
        console.press("Withdraw")
        console.shows("#fate", "It will never apply")
        console.type("value", "7")
        console.send("Still trying")
        expect(page.locator("#send")).to_be_disabled()
    finally:
        cluster.release("gateway0")
    console.shows("#fate", "applied at step")
    assert [args["value"] for args in sent()] == [7]


@pytest.mark.parametrize("session", ["lasts", "is signed out", "lapses"])
def test_a_command_that_may_have_left_the_page_is_withdrawn_in_the_log(cluster, sent, page, session):
    copies = []

    def turn_commands_away(socket):
        def relay(text):
            request = json.loads(text)
            if request["type"] != "Submit" or request.get("void"):
                return server.send(text)
            copies.append(request)
            socket.send(json.dumps({"type": "Failure", "id": request["id"], "code": "unavailable", "message": "it is"}))

        server = socket.connect_to_server()
        socket.on_message(relay)

    page.route_web_socket("**/api/ws", turn_commands_away)
    console = Console(page).open(cluster, tokens.issue(cluster.folder, "ann", True))
    console.form("water", "add", field="inflow", value=11)
    console.send("Still trying")
    if session == "is signed out":
        asked = []
        page.on("dialog", lambda it: (asked.append(it.message), it.accept()))
        console.press("Sign out")
        console.shows("#state", "signed out")
        expect(page.locator("#unsent")).to_be_hidden()
        assert "value=11" in asked[0] and "the log may already have it" in asked[0]
    elif session == "lapses":
        tokens.revoke(cluster.folder, "ann")
        console.shows("#unsent", "It is sent if the same user signs in")
        page.once("dialog", lambda it: it.accept())
        console.press("Withdraw")
        console.shows("#unsent", "It won't be sent again, but the log may have it")
    else:
        console.press("Withdraw")
    token = tokens.issue(cluster.folder, "ann", True)
    if session != "lasts":
        page.fill("#token", token)
        console.press("Connect")
    console.shows("#fate", "It will never apply")
    assert "withdrawn" in send_again(page, cluster, token, copies[0])["message"]
    assert sent() == []


def test_a_reload_carries_on_with_a_command_whose_ack_was_lost(cluster, sent, page):
    losing = True

    def lose_acks(socket):
        socket.connect_to_server().on_message(lambda it: None if losing and '"Ack"' in str(it) else socket.send(it))

    page.route_web_socket("**/api/ws", lose_acks)
    console = Console(page).open(cluster)
    console.form("water", "add", field="inflow", value=9)
    console.send("Sending")
    console.shows("#history li:first-child", "value=9")
    losing = False
    page.reload()
    console.shows("#fate", "applied at step")
    assert [args["value"] for args in sent()] == [9]
