"""Several people use one browser, and none becomes another."""

from __future__ import annotations

import sys

import pytest
from playwright.sync_api import expect

from livesteer.cli.console import console_link
from livesteer.front import tokens
from livesteer.launch import LocalCluster
from tests.console import cloud
from tests.console.support import Console
from tests.support import unmet


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    command = [sys.executable, cloud.__file__, "--no-mesh"]
    with LocalCluster(tmp_path_factory.mktemp("signing"), nodes=1, ranks=1, command=command) as cluster:
        yield cluster


@pytest.fixture(params=["http", "https"])
def visit(request, cluster, browser):
    """Opens an address's fragment in a new tab of one profile."""

    def open_tab(fragment=""):
        page = profile.new_page()
        page.goto(f"{cluster.urls[0].replace('http', request.param)}/#{fragment}")
        return Console(page)

    with browser.new_context(ignore_https_errors=True) as profile:
        yield open_tab


def ticket(cluster, token=None):
    return console_link(cluster.connection, token).partition("#")[2]


def is_signed_out(console, why=""):
    for _ in range(2):
        console.shows("#state", "signed out")
        console.shows("#login-problem", why)
        expect(console.page.locator("main")).to_be_hidden()
        expect(console.page.locator("#offers button")).to_have_count(0)
        console.page.reload()


def test_a_revoked_watcher_does_not_become_the_owner(cluster, visit):
    visit(ticket(cluster)).drawn()
    watcher = visit(f"token={tokens.issue(cluster.folder, 'cy', False)}").drawn()
    watcher.page.evaluate("document.getElementById('gis').showModal()")
    tokens.revoke(cluster.folder, "cy")
    watcher.shows("#state", "signed out")
    is_form_covered = watcher.page.is_visible("#gis")
    is_signed_out(watcher, "revoked")
    assert not is_form_covered


def test_a_link_that_is_refused_leads_to_the_form(cluster, visit):
    owner = visit(own := ticket(cluster)).drawn()
    revoked = ticket(cluster, tokens.issue(cluster.folder, "cy", True))
    tokens.revoke(cluster.folder, "cy")
    refused = {own: "has been used", "ticket=lst_nonsense": "has been used", revoked: "revoked", "token=": "cut short"}
    for fragment, why in refused.items():
        is_signed_out(other := visit(fragment), why)
    other.page.fill("#token", f"{cluster.urls[0]}/#{own}")
    other.press("Connect")
    is_signed_out(other, "has been used")
    owner.page.evaluate("location.hash = 'ticket=lst_nonsense'")
    is_signed_out(owner, "has been used")


def test_a_new_tab_asks_which_of_the_open_tabs_users_it_is(cluster, visit):
    owner = visit(ticket(cluster)).drawn()
    visit(ticket(cluster, tokens.issue(cluster.folder, "di", True))).drawn().page.close()
    visit(f"token={tokens.issue(cluster.folder, 'ben', True)}").drawn()
    new = visit()
    expect(new.page.locator("#offers button")).to_have_count(2)
    new.shows("#offers", "Continue as owner")
    new.press("Continue as ben")
    new.drawn().shows("#user", "ben")
    owner.page.reload()
    owner.drawn().shows("#user", "owner")


def test_signing_out_leaves_nothing_in_any_of_that_users_tabs(cluster, visit):
    token = tokens.issue(cluster.folder, "eve", True)
    owner, first, second, away = (visit(it).drawn() for it in (ticket(cluster), *[f"token={token}"] * 3))
    address = away.page.url
    away.page.goto("about:blank")
    first.press("Sign out")
    owner.page.reload()
    owner.drawn().page.close()
    away.page.goto(address)
    for tab in (first, second, away):
        is_signed_out(tab, "signed out")
        assert not [
            it for it in tab.page.evaluate("[sessionStorage, localStorage].flatMap(Object.values)") if "ls" in it
        ]


def test_signing_out_ends_the_sign_ins_that_are_still_on_their_way(cluster, visit):
    token = tokens.issue(cluster.folder, "flo", True)
    first, pasted, loading, owner = visit(f"token={token}").drawn(), visit(), visit(), visit(ticket(cluster)).drawn()
    pasted.shows("#state", "signed out")
    address = f"{loading.page.url.partition('#')[0]}#token={token}"
    loading.page.goto("about:blank")
    cluster.stop("gateway0")
    try:
        pasted.page.fill("#token", token)
        pasted.press("Connect")
        with loading.page.expect_request("**/"):
            loading.page.evaluate("address => void setTimeout(() => (location.href = address))", address)
        first.press("Sign out")
        pasted.page.wait_for_function("() => !('visit/flo' in localStorage)")
    finally:
        cluster.cont("gateway0")
    for tab in (pasted, loading):
        is_signed_out(tab, "signed out")
    owner.shows("#state", "running")
    pasted.page.fill("#token", token)
    pasted.press("Connect")
    pasted.drawn()


def test_signing_out_ends_a_tab_at_another_address(cluster, browser):
    with browser.new_context(ignore_https_errors=True) as profile:
        plain, secure = Console(profile.new_page()).open(cluster), Console(profile.new_page())
        secure.page.goto(f"{cluster.urls[0].replace('http', 'https')}/#token={cluster.token}")
        secure.drawn()
        plain.press("Sign out")
        secure.page.reload()
        expect(secure.page.locator("#state")).not_to_have_text("connecting")
        assert secure.page.inner_text("#state") == "signed out"


@pytest.mark.parametrize("user", ["gus", pytest.param("owner", marks=unmet("bug 883: colleagues share this token"))])
def test_signing_out_ends_a_tab_at_another_host(cluster, browser, user):
    token = tokens.issue(cluster.folder, user, True)
    with browser.new_context() as profile:
        first, second = Console(profile.new_page()).open(cluster, token), Console(profile.new_page())
        second.page.goto(f"{cluster.urls[0].replace('127.0.0.1', 'localhost')}/#token={token}")
        second.drawn()
        with first.page.expect_response("**/sign-out"):
            first.press("Sign out")
        second.page.reload()
        expect(second.page.locator("#state")).not_to_have_text("connecting")
        assert second.page.inner_text("#state") == "signed out"
