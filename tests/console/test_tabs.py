"""A browser's tabs are one client: a withdrawal holds in all, and their commands keep their order."""

from __future__ import annotations

import re
import sys

import pytest
from playwright.sync_api import expect

from livesteer.front import tokens
from tests.console import cloud
from tests.console.support import SALTMARSH, Console, send_again
from tests.support import unmet, wait_until
from tests.support.console.tabs import Line


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)


def inflows(cluster):
    with cluster.connect() as run:
        return [record.command.args["inflow"] for record in run.history()]


def send(console, inflow, fate):
    console.form("breach", "set", inflow=inflow)
    console.send(fate)


def test_a_withdrawal_holds_in_a_duplicate_of_the_tab(cluster, page):
    first = Console(page).open(cluster)
    cluster.stop("gateway0")
    try:
        send(first, 4001, "Still trying")
        page.evaluate("void window.open(location.href)")
        first.press("Withdraw")
        first.shows("#fate", "It will never apply")
    finally:
        cluster.cont("gateway0")
    wait_until(lambda: page.title() and len(page.context.pages) == 2)
    Console(page.context.pages[1]).shows("#fate", "It will never apply")
    assert inflows(cluster) == []


def test_a_command_in_two_tabs_applies_once_and_both_say_so(cluster, page):
    line = Line(page)
    first = Console(page).open(cluster)
    line.is_cut = True
    send(first, 7, "Still trying")
    first.duplicate().shows("#fate", "#1 applied")
    first.press("Withdraw")  # too late, which this tab can't know yet
    line.is_cut = False
    first.shows("#fate", "#1 applied")
    assert inflows(cluster) == [7]


@pytest.mark.parametrize("lost", ["Login", "Submit"])
def test_commands_of_two_tabs_apply_in_the_order_of_their_sending(cluster, page, lost):
    line = Line(page, [lost])
    first, second = Console(page).open(cluster), Console(page.context.new_page()).open(cluster)
    line.is_cut = True
    send(first, 100, "Still trying")
    send(second, 200, "another tab is still sending breach.set")
    line.is_cut = False
    second.shows("#fate", "#2 applied")
    first.shows("#fate", "#1 applied")
    assert inflows(cluster) == [100, 200]


def test_a_closed_tab_holds_nobody_up_and_its_command_cannot_come_later(cluster, page):
    line = Line(page, ["Submit"])
    first, second = Console(page).open(cluster), Console(page.context.new_page()).open(cluster)
    line.is_cut = True
    send(first, 100, "Still trying")
    page.close()
    send(second, 200, "#1 applied")
    assert "withdrawn" in send_again(second.page, cluster, cluster.token, line.turned_away[0])["message"]
    assert inflows(cluster) == [200]


def test_both_tabs_say_which_command_was_withdrawn_and_why(cluster, page):
    first, second = Console(page).open(cluster), Console(page.context.new_page()).open(cluster)
    cluster.hold("gateway0")
    first.shows("#state", "reconnecting")
    send(first, 100, "Still trying")
    page.goto("about:blank")  # A reload ends at the browser's error page.
    send(second, 200, "Still trying")
    cluster.release("gateway0")
    second.shows("#fate", "#1 applied")
    words = "Withdrawn: breach.set inflow=100, since its tab was closed, reloading"
    second.shows("#earlier", words)
    page.goto(cluster.urls[0])
    first.shows("#fate", words)
    assert inflows(cluster) == [200]


@pytest.mark.parametrize("is_closed", [True, False])
def test_a_new_tab_steers_though_an_old_one_was_signed_out_with_a_command_unsent(start_cluster, page, is_closed):
    """A tab that has been signed out sends nothing, so the user's next tab sends its command first."""
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, cloud.__file__, "--no-mesh"])
    old = Console(page).open(cluster, tokens.issue(cluster.folder, "ann", True))
    cluster.hold("gateway0")
    old.shows("#state", "reconnecting")
    old.form("physics", "set", gravity=1)
    old.send("Still trying")
    tokens.revoke(cluster.folder, "ann")
    cluster.release("gateway0")
    old.shows("#state", "signed out")
    expect(page.get_by_role("button", name="Withdraw")).to_be_visible()

    new = Console(page.context.new_page()).open(cluster, tokens.issue(cluster.folder, "ann", True))
    if is_closed:
        page.close()
    new.form("physics", "set", gravity=2)
    new.page.click("#send")
    expect(new.page.locator("#fate")).to_contain_text(f"#{2 - is_closed} applied", timeout=30_000)

    if not is_closed:
        page.fill("#token", tokens.issue(cluster.folder, "ann", True))
        page.press("#token", "Enter")
        old.shows("#fate", "#1 applied")
    with cluster.connect() as run:
        assert [it.command.args["gravity"] for it in run.history()] == ([2] if is_closed else [1, 2])


def test_commands_of_two_tabs_whose_sessions_ended_with_the_job_both_apply_after_a_resume(start_cluster, cluster, page):
    first, second = Console(page).open(cluster), Console(page.context.new_page()).open(cluster)
    cluster.kill("simulation")
    cluster.close()
    for console, inflow in ((first, 100), (second, 200)):
        console.shows("#state", "reconnecting")
        send(console, inflow, "Still trying")
    resumed = start_cluster(cluster.folder, nodes=1, ranks=1, saltmarsh=SALTMARSH, resume=True)
    for console in (first, second):
        console.shows("#state", "signed out")
    page.wait_for_timeout(12_000)  # A closed tab's command would be withdrawn by now.
    for console, index in ((second, 2), (first, 1)):
        console.page.fill("#token", resumed.token)
        console.press("Connect")
        console.shows("#fate", f"#{index} applied")
    assert inflows(resumed) == [100, 200]


def test_a_signed_out_tabs_command_is_not_sent_once_that_tab_has_closed(cluster, page):
    token = tokens.issue(cluster.folder, "ann", True)
    first, second = (Console(it).open(cluster, token) for it in (page, page.context.new_page()))
    cluster.hold("gateway0")
    for console, inflow in ((first, 100), (second, 200)):
        console.shows("#state", "reconnecting")
        send(console, inflow, "Still trying")
    tokens.revoke(cluster.folder, "ann")
    cluster.release("gateway0")
    for console in (first, second):
        console.shows("#state", "signed out")
    page.wait_for_timeout(2000)  # The second tab learns that the first is signed out.
    page.close()
    second.page.wait_for_timeout(2000)
    second.page.fill("#token", tokens.issue(cluster.folder, "ann", True))
    second.press("Connect")
    second.shows("#fate", " applied")
    assert inflows(cluster) == [200]


def force(console):
    console.press("+ Forcing")
    console.page.set_input_files("[name=file]", {"name": "q.csv", "mimeType": "text/csv", "buffer": b"0,9\n1e6,3100"})
    console.page.click("#send")
    console.shows("#unsent", "file=q.csv")


@pytest.mark.parametrize("outage", ["frozen", "down"])
def test_a_forcing_has_its_place_from_the_moment_that_it_is_sent(cluster, page, outage):
    first, second = Console(page).open(cluster), Console(page.context.new_page()).open(cluster)
    begin, end = (cluster.stop, cluster.cont) if outage == "frozen" else (cluster.hold, cluster.release)
    begin("gateway0")
    try:
        force(first)
        send(second, 50, "another tab is still sending follow")
    finally:
        end("gateway0")
    second.shows("#fate", "#2 applied")
    first.shows("#fate", "#1 follow applied")
    with cluster.connect() as run:
        assert run["breach"].values().value["inflow"] == 50


def test_a_forcing_keeps_its_place_while_a_restarted_gateway_has_yet_to_hear_of_the_objects(cluster, page):
    first, second = Console(page).open(cluster), Console(page.context.new_page()).open(cluster)
    cluster.hold("gateway0")
    force(first)
    send(second, 50, "another tab is still sending follow")
    cluster.stop("agent0")
    try:
        with page.expect_response("**/api/console/series", timeout=60_000):
            cluster.release("gateway0")
    finally:
        cluster.cont("agent0")
    second.shows("#fate", "#2 applied")
    first.shows("#fate", "#1 follow applied")


def test_a_waiting_forcing_can_be_withdrawn_and_outlasts_a_reload(cluster, page):
    console = Console(page).open(cluster)
    page.route("**/api/console/series", lambda it: it.abort())
    force(console)
    console.press("Withdraw")
    console.shows("#fate", "It will never apply")
    force(console)
    page.reload()
    console.shows("#unsent", "file=q.csv")
    page.unroute("**/api/console/series")
    console.shows("#fate", "#1 follow applied")


@pytest.mark.parametrize(("inflow", "fate"), [(7, "#1 applied"), (99999, "Not logged")])
def test_a_duplicated_tab_never_speaks_of_a_withdrawal_that_nobody_made(cluster, page, inflow, fate):
    line = Line(page)
    first = Console(page).open(cluster)
    line.is_cut = True
    send(first, inflow, "Still trying")
    first.duplicate().shows("#fate", re.compile("applied|99999"))
    wait_until(lambda: page.title() and sum(bool(it.get("void")) for it in line.turned_away) > 1)
    assert "Still trying to send" in page.inner_text("#fate")
    line.is_cut = False
    first.shows("#fate", fate)
    assert "ithdraw" not in page.inner_text("#fate")


def test_withdraw_is_offered_while_the_gateway_is_silent_and_says_if_it_came_too_late(cluster, page):
    losing = True

    def lose_acks(socket):
        socket.connect_to_server().on_message(lambda it: None if losing and '"Ack"' in str(it) else socket.send(it))

    page.route_web_socket("**/api/ws", lose_acks)
    console = Console(page).open(cluster)
    send(console, 7, "Sending")
    expect(page.locator("#withdraw")).to_be_in_viewport()
    assert page.inner_text("#fate") == "Sending…"  # The link has yet to give up.
    console.shows("#history", "inflow=7")
    losing = False
    console.press("Withdraw")
    console.shows("#fate", "Too late to withdraw: #1 applied")


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_an_unsent_command_stays_in_sight_at_the_sign_in_form(cluster, page, is_reloaded):
    console = Console(page).open(cluster, tokens.issue(cluster.folder, "ann", True))
    cluster.hold("gateway0")
    send(console, 901, "Still trying")
    tokens.revoke(cluster.folder, "ann")
    cluster.release("gateway0")
    console.shows("#state", "signed out")
    if is_reloaded:
        page.reload()
    console.shows("#unsent", "breach.set inflow=901")
    console.press("Withdraw")  # It asks first, and the browser says no.
    expect(page.locator("#unsent")).to_be_visible()
    page.once("dialog", lambda it: it.accept())
    console.press("Withdraw")
    expect(page.locator("#unsent")).to_be_hidden()
    page.fill("#token", tokens.issue(cluster.folder, "ann", True))
    console.press("Connect")
    console.drawn().shows("#fate", "It will never apply")
    assert inflows(cluster) == []


def test_commands_keep_their_order_across_addresses(cluster, browser):
    with browser.new_context(ignore_https_errors=True) as profile:
        plain, secure = Console(profile.new_page()), Console(profile.new_page())
        line = Line(plain.page)
        plain.open(cluster)
        secure.page.goto(f"{cluster.urls[0].replace('http', 'https')}/#token={cluster.token}")
        line.is_cut = True
        send(plain, 900, "Still trying")
        send(secure.drawn(), 0, re.compile("applied|Still trying"))
        line.is_cut = False
        for console in (plain, secure):
            console.shows("#fate", re.compile("applied|It will never apply"))
        assert inflows(cluster)[-1] == 0


def test_a_command_that_waited_at_a_frozen_gateway_does_not_undo_a_later_one(start_cluster, browser):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH, gateways=3)
    with browser.new_context(ignore_https_errors=True) as profile:
        first, second = Console(profile.new_page()), Console(profile.new_page())
        for console, url in zip((first, second), cluster.urls[1:], strict=True):
            console.page.goto(f"{url.replace('http', 'https')}/#token={cluster.token}")
            console.drawn()
        cluster.stop("gateway1")
        try:
            send(first, 900, "Still trying")
            send(second, 0, "#1 applied")
        finally:
            cluster.cont("gateway1")
        first.shows("#fate", "owner got there first, with #1")
        assert inflows(cluster) == [0]
        first.send("#2 applied")


def test_a_users_own_program_is_not_in_the_way_of_their_console(cluster, page):
    console = Console(page).open(cluster)
    console.form("breach", "set", inflow=5)
    with cluster.connect() as run:
        run["breach"].set(inflow=4).wait()
    console.send("#2 applied")


@unmet("bug 976: nothing says which of two outboxes' commands was sent first")
def test_commands_for_different_places_keep_their_order_across_addresses(cluster, browser):
    with browser.new_context(ignore_https_errors=True) as profile:
        plain, secure = Console(profile.new_page()), Console(profile.new_page())
        line = Line(plain.page)
        plain.open(cluster)
        secure.page.goto(f"{cluster.urls[0].replace('http', 'https')}/#token={cluster.token}")
        line.is_cut = True
        send(plain, 900, "Still trying")
        secure.drawn().form("breach", "set", wind=1)
        secure.send(re.compile("applied|Still trying"))
        line.is_cut = False
        plain.shows("#fate", "applied")
    with cluster.connect() as run:
        assert "wind" in run.history()[-1].command.args
