"""What the page says of commands, and of the map, while a gateway or the run is away."""

from __future__ import annotations

import json

import pytest

from livesteer.front import tokens
from tests.console.support import SALTMARSH, Console
from tests.support import wait_until
from tests.support.console.tabs import Line


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)


def test_a_second_command_during_an_outage_is_said_to_be_unsent(cluster, page):
    line, console = Line(page), Console(page).open(cluster)
    line.is_cut = True
    console.form("breach", "set", wind=3)
    console.send("Still trying")
    console.shows("#unsent", "wind=3")
    console.fill(tide=1)
    page.keyboard.press("Enter")
    line.is_cut = False
    console.shows("#earlier", "#1 applied")
    console.shows("#fate", "Not sent")


def test_a_withdrawal_at_signing_out_that_came_too_late_says_so(cluster, page):
    is_losing = True

    def lose_acks(socket):
        def relay(message):
            if not (is_losing and isinstance(message, str) and json.loads(message)["type"] == "Ack"):
                socket.send(message)

        socket.connect_to_server().on_message(relay)

    page.route_web_socket("**/api/ws", lose_acks)
    page.on("dialog", lambda it: it.accept())
    console = Console(page).open(cluster)
    console.form("breach", "set", inflow=111)
    console.send("Sending")
    console.shows("#history", "inflow=111")
    console.press("Sign out")
    console.shows("#state", "signed out")
    page.wait_for_function("() => !sessionStorage.getItem('unsent')")
    is_losing = False
    page.fill("#token", cluster.token)
    console.press("Connect")
    console.shows("#fate", "Too late to withdraw: #1 applied")
    console.shows("#fate", "breach.set inflow=111")


def test_a_conflict_that_comes_after_a_reload_lists_what_was_in_the_way(cluster, page):
    line, console = Line(page), Console(page).open(cluster, tokens.issue(cluster.folder, "ann", True))
    line.is_cut = True
    console.form("breach", "set", inflow=1)
    console.send("Still trying")
    with cluster.connect() as run:
        run["breach"].set(inflow=2, note="the second breach").wait()
    page.reload()
    line.is_cut = False
    console.shows("#conflict", "the second breach")


def test_a_command_that_waits_through_a_resume_waits_for_its_ranks_too(start_cluster, cluster, browser):
    with browser.new_page(ignore_https_errors=True) as page:
        page.goto(f"{cluster.urls[0].replace('http', 'https')}/#token={cluster.token}")
        console = Console(page).drawn()
        cluster.end_simulation()
        cluster.close()
        console.shows("#state", "reconnecting")
        console.form("breach", "set", inflow=7)
        console.send("Still trying")
        resumed = start_cluster(cluster.folder, nodes=1, ranks=1, resume=True, saltmarsh=None, wait=False)
        console.shows("#fate", "has yet to be resumed")
        resumed.start_saltmarsh(SALTMARSH, resume=True)
        console.shows("#fate", "#1 applied")


def test_the_map_says_which_of_the_users_commands_a_resumed_run_has_yet_to_repeat(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=[*SALTMARSH, "--pace-ms", "5"], keep_checkpoints=False)
    console = Console(page).open(cluster)
    with cluster.connect() as run:
        wait_until(lambda: run.status().step > 200)
    console.form("breach", "set", inflow=7)
    console.send("#1 applied")
    cluster.kill("rank0")
    wait_until(lambda: not cluster.simulation_running())
    cluster.start_saltmarsh([*SALTMARSH, "--pace-ms", "300"], resume=True)
    console.shows("#map-problem", "has yet to repeat your command #1")
