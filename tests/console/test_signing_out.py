"""Signing out ends the session at the gateways, and leaves nothing in the page."""

from __future__ import annotations

import json

import pytest
from playwright.sync_api import expect

from livesteer.cli.console import console_link
from livesteer.front import tokens
from tests.console.support import SALTMARSH, Console, send_again
from tests.support import wait_until


def status_of(page, url, key=None):
    """None while the gateway can't be reached."""
    try:
        return page.request.get(url, headers={"Authorization": f"Bearer {key}"} if key else {}).status
    except Exception:
        return None


def tile_of(console):
    console.press("Contours")
    console.press("Get an address for XYZ tiles")
    expect(console.page.locator("#tiles")).to_be_visible()
    address = console.page.input_value("#tiles")
    console.press("Close")
    return address[address.index("/tiles/") :].format(z=0, x=0, y=0)


@pytest.mark.parametrize(("gateways", "given"), [(1, "link"), (3, "link"), (3, "token over HTTPS")])
def test_the_keys_and_tiles_of_all_tabs_end_at_every_gateway_for_good(start_cluster, browser, gateways, given):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH, gateways=gateways)
    secure = f"{cluster.urls[0].replace('http', 'https')}/#token={cluster.token}"

    def sign_in(profile):
        (page := profile.new_page()).goto(console_link(cluster.connection) if given == "link" else secure)
        console = Console(page).drawn()
        return console, page.evaluate("location.origin"), page.evaluate("sessionStorage.secret"), tile_of(console)

    with browser.new_context(ignore_https_errors=True) as own, browser.new_context(ignore_https_errors=True) as other:
        tabs, colleague = [sign_in(own), sign_in(own)], sign_in(other)
        page = tabs[0][0].page

        def statuses(*sessions):
            keys = [status_of(page, f"{url}/api/objects", key) for _, url, key, _ in sessions]
            return {*keys, *[status_of(page, url + tile) for *_, tile in sessions for url in cluster.urls]}

        assert statuses(*tabs) == {200}
        tabs[1][0].page.close()
        tabs[0][0].press("Sign out")
        wait_until(lambda: statuses(*tabs) == {401, 403})
        wait_until(lambda: not page.evaluate("Object.keys(localStorage).some(it => it.startsWith('receipt/'))"))
        for index in range(gateways):
            cluster.restart(f"gateway{index}")
        cluster.wait_ready()
        wait_until(lambda: statuses(colleague) == {200})  # The colleague has the same token.
        assert statuses(*tabs) == {401, 403}


def test_a_page_that_was_given_a_token_over_https_outlasts_the_job(start_cluster, browser):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    with browser.new_context(ignore_https_errors=True) as profile:
        (page := profile.new_page()).goto(f"{cluster.urls[0].replace('http', 'https')}/#token={cluster.token}")
        console = Console(page).drawn()
        cluster.close()
        console.shows("#state", "reconnecting")
        start_cluster(cluster.folder, nodes=1, ranks=1, resume=True, saltmarsh=SALTMARSH)
        console.shows("#state", "running")


def test_a_tab_that_holds_a_token_from_an_earlier_release_trades_it_and_can_sign_out(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    console = Console(page).open(cluster)
    page.evaluate("token => (sessionStorage.secret = token)", cluster.token)
    page.reload()
    tile = cluster.urls[0] + tile_of(console.drawn())
    assert page.evaluate("sessionStorage.secret") != cluster.token and status_of(page, tile) == 200
    console.press("Sign out")
    wait_until(lambda: status_of(page, tile) == 403)


def test_a_sign_out_during_an_outage_says_so_and_is_delivered_later(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    console = Console(page).open(cluster)
    key = page.evaluate("sessionStorage.secret")
    cluster.hold("gateway0")
    console.shows("#state", "reconnecting")
    console.press("Sign out")
    console.shows("#ending", "Still signing out")
    cluster.release("gateway0")
    expect(page.locator("#ending")).to_be_hidden()
    assert status_of(page, f"{cluster.urls[0]}/api/objects", key) == 401


def test_only_a_receipt_ends_anything_and_it_ends_a_copy_of_the_session_too(start_cluster, browser, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    console, address = Console(page).open(cluster), f"{cluster.urls[0]}/sign-out"
    key, digest = page.evaluate("sessionStorage.secret"), tokens.digest_of(cluster.token)
    assert page.request.post(address, data=[digest, f"{digest}.{key[-64:]}", key, "é."]).status == 204
    assert [page.request.post(address, data=it).status for it in ("{}", "", ["x" * 20_000])] == [400] * 3
    assert {status_of(page, f"{cluster.urls[0]}/api/objects", it) for it in (key, cluster.token)} == {200}
    with browser.new_context() as elsewhere:
        (copy := Console(elsewhere.new_page())).open(cluster, key)
        console.press("Sign out")
        copy.shows("#login-problem", "signed out")


def test_sign_out_asks_about_waiting_commands_withdraws_them_and_leaves_a_clean_form(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    first, second = Console(page).open(cluster), Console(page.context.new_page()).open(cluster)
    first.form("breach", "set", inflow=111)
    first.send("applied")
    first.shows("#history", "inflow=111")
    asked = []
    page.on("dialog", lambda it: (asked.append(it.message), it.accept() if asked[1:] else it.dismiss()))
    cluster.stop("gateway0")
    try:
        for console, inflow in ((first, 222), (second, 333)):
            console.form("breach", "set", inflow=inflow)
            console.page.click("#send")
            console.shows("#unsent", f"inflow={inflow}")
        first.press("Sign out")
        wait_until(lambda: page.title() and asked)
        assert "inflow=222" in asked[0] and "inflow=333" in asked[0] and page.is_visible("#unsent")
        first.press("Sign out")
        for console in (first, second):
            console.shows("#state", "signed out")
            expect(console.page.locator("#unsent")).to_be_hidden()
            assert "inflow" not in console.page.content()
    finally:
        cluster.cont("gateway0")
    page.fill("#token", cluster.token)
    first.press("Connect")
    first.drawn().form("breach", "set", inflow=444)
    first.send("#2 applied")
    with cluster.connect() as run:
        assert [it.command.args["inflow"] for it in run.history()] == [111, 444]


def test_a_withdrawal_that_a_sign_out_cuts_short_is_finished_at_the_next_sign_in(start_cluster, page):
    cluster, copies, is_losing = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH), [], True

    def lose_commands(socket):
        def relay(text):
            if is_losing and (request := json.loads(text))["type"] == "Submit":
                return copies.append(request)
            server.send(text)

        server = socket.connect_to_server()
        socket.on_message(relay)

    page.route_web_socket("**/api/ws", lose_commands)
    page.on("dialog", lambda it: it.accept())
    console = Console(page).open(cluster)
    console.form("breach", "set", inflow=111)
    console.send("Sending")
    wait_until(lambda: page.title() and copies)
    console.press("Sign out")
    console.shows("#state", "signed out")
    expect(page.locator("#unsent")).to_be_hidden()
    page.wait_for_function("() => !sessionStorage.getItem('unsent')")  # The page has stopped asking.
    is_losing = False
    page.fill("#token", cluster.token)
    console.press("Connect")
    console.shows("#fate", "since you signed out. It will never apply")
    assert "withdrawn" in send_again(page, cluster, cluster.token, copies[0])["message"]


@pytest.mark.parametrize("user", ["owner", "ann"])
def test_signing_out_ends_the_tabs_at_all_three_gateways_and_spoils_no_link(start_cluster, browser, user):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH, gateways=3)
    token = tokens.issue(cluster.folder, user, True)
    unused = console_link(cluster.connection, token)
    with browser.new_context(ignore_https_errors=True) as profile:
        tabs = [Console(profile.new_page()) for _ in cluster.urls]
        for tab, url in zip(tabs, cluster.urls, strict=True):
            tab.page.goto(f"{url.replace('http', 'https')}/#token={token}")
        keys = [tab.drawn().page.evaluate("sessionStorage.secret") for tab in tabs]
        tabs[0].press("Sign out")
        for tab in tabs:
            tab.shows("#state", "signed out")
        page = tabs[0].page
        wait_until(lambda: {status_of(page, f"{url}/api/objects", it) for url in cluster.urls for it in keys} == {401})
        page.fill("#token", unused)
        tabs[0].press("Connect")
        tabs[0].drawn().form("breach", "set", inflow=1)
        tabs[0].send("#1 applied")


def test_sign_outs_from_many_runs_do_not_fill_the_cookie_header(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    console = Console(page).open(cluster)
    earlier = [f"signed-out.20000101-000000-{it:06}.owner={'0' * 35}" for it in range(120)]
    page.evaluate("all => all.forEach(it => (document.cookie = it))", ["another=program", *earlier])
    console.press("Sign out")
    console.shows("#state", "signed out")
    kept = page.evaluate("document.cookie").split("; ")
    assert kept[0] == "another=program" and kept[-2] == earlier[-1] and cluster.cluster.run_id in kept[-1]
    assert page.reload().ok


def test_a_persons_sign_out_ends_their_console_in_another_browser(start_cluster, browser, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    token = tokens.issue(cluster.folder, "ann", True)
    with browser.new_context() as elsewhere:
        other = Console(elsewhere.new_page()).open(cluster, token)
        Console(page).open(cluster, token).press("Sign out")
        other.shows("#login-problem", "signed out")
