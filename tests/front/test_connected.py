"""Who is connected, across gateways."""

from __future__ import annotations

import asyncio
import random
import subprocess
from collections import Counter

import livesteer
from livesteer.front import tokens
from livesteer.gateway.caller import Caller
from livesteer.gateway.presence import USERS_MAX, Presence
from livesteer.model.cluster import Cluster
from tests.support import wait_until
from tests.system.support import LIVESTEER


def test_ten_thousand_watchers_are_counted_and_only_the_first_are_named():
    presence, draw = Presence(Cluster("run", "", [], [], []), 0), random.Random(1)
    callers = [Caller(f"user{draw.randrange(9000)}", draw.random() < 0.003) for _ in range(12_000)]
    for caller in callers:
        presence.count(caller, 1)
    presence.here()
    for caller in callers[10_000:]:
        presence.count(caller, -1)
    connected = asyncio.run(presence.everywhere(1.0))
    expected = sorted(Counter((not it.can_steer, it.user) for it in callers[:10_000]).items())[:USERS_MAX]
    assert [((not it.can_steer, it.name), it.connections) for it in connected.users] == expected
    assert connected.connections == 10_000 and connected.users[0].can_steer


def test_the_status_names_the_users_of_every_gateway_that_answers(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1, gateways=3, saltmarsh=["--patches", "64", "--pace-ms", "20"])
    token = tokens.issue(cluster.folder, "[b]ana", False)

    def shows(visits, uncounted):
        connected = run.status().connected
        found = {it.name: it.connections for it in connected.users if not it.can_steer}
        return (found, connected.uncounted) == ({"[b]ana": visits} if visits else {}, uncounted)

    with livesteer.connect(cluster.urls[:1], token=cluster.token) as run:
        with livesteer.connect(cluster.urls[1:2], token=token), livesteer.connect(cluster.urls[2:], token=token):
            wait_until(lambda: shows(2, []))
            argv = [*LIVESTEER, "status", "--dir", cluster.folder]
            wait_until(lambda: "[b]ana (watching) x2" in subprocess.check_output(argv, text=True))
            cluster.stop("gateway2")
            wait_until(lambda: shows(1, ["gateway2"]))
            cluster.kill("gateway2")
        wait_until(lambda: shows(0, []))
