"""What the console says of commands: in the history, and under the form."""

from __future__ import annotations

import re

import numpy as np
from playwright.sync_api import expect

from tests.console.support import SALTMARSH, Console


def test_the_history_goes_on_under_a_schedule_that_is_older_than_the_newest_hundred(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    with cluster.connect() as run:
        run.schedule("breach", "set", {"inflow": 0}, at_time=1e9)
        for inflow in range(100):
            run["breach"].set(inflow=inflow)
    console = Console(page).open(cluster)
    console.form("breach", "set", inflow=1234)
    console.send("#102 applied")
    console.shows("#history li:nth-child(2)", "inflow=1234")
    console.shows("#history li:first-child", re.compile("schedule for time.*scheduled.*breach.set inflow=0"))
    expect(page.locator("#history li")).to_have_count(101)


def test_the_history_says_when_it_leaves_out_large_commands(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    with cluster.connect() as run:
        for _ in range(70):
            run["water"].scatter("inflow", np.zeros((120, 130)), region="town")
        run["breach"].set(inflow=777)
    console = Console(page).open(cluster)
    console.shows("#history li:first-child", "inflow=777")
    console.shows("#history-problem", "Older commands are left out")


def test_an_outcome_leaves_an_answer_its_step_and_its_missing_node(start_cluster, page):
    cluster = start_cluster(ranks=2, saltmarsh=SALTMARSH)
    held, is_holding = [], True

    def hold_outcomes(socket):
        def relay(message):
            if is_holding and '"type":"Done"' in str(message):
                return held.append(lambda: socket.send(message))
            socket.send(message)

        socket.connect_to_server().on_message(relay)

    page.route_web_socket("**/api/ws", hold_outcomes)
    console = Console(page).open(cluster)
    console.form("water", "add", field="inflow", value=1)
    console.send("#1 logged")
    console.shows("#history", "applied")
    cluster.hold("agent1")
    console.form("water", "sum", field="inflow")
    console.send("Missing node1")
    caption = page.inner_text("#answered")
    is_holding = False
    for deliver in held:
        deliver()
    console.shows("#steer", "#1 applied")
    expect(page.locator("#answered")).to_have_text(caption, timeout=1000)
    expect(page.locator("#answered")).to_have_class("bad")
    console.shows("#earlier", "water.add: #1 applied at step")


def test_an_outcome_does_not_pass_for_that_of_a_later_input(start_cluster, page):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SALTMARSH)
    console = Console(page).open(cluster)
    cluster.stop("rank0")
    try:
        console.form("breach", "set", inflow=1)
        console.send("#1 logged")
        console.form("breach", "set", inflow="2k")
        console.send("must be a number")
    finally:
        cluster.cont("rank0")
    console.shows("#steer", "#1 applied")
    expect(page.locator("#fate")).to_contain_text("must be a number", timeout=1000)
