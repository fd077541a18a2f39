"""Faults between seven hosts. `test_hosts.py` runs each of these in a network of its own, by name."""

from __future__ import annotations

import sys
from contextlib import suppress
from itertools import islice, permutations

import numpy as np
import pytest

import livesteer
from tests.bulk.helpers import assert_whole
from tests.support import wait_until
from tests.system.hosts.machines import NODES, STATION_HOSTS, Machines
from tests.system.support import TIMEOUT_S, wait_for_step

SALTMARSH = ["--patches", "400", "--witness", "--regrid-every", "1000000000"]


def patiently(call):
    """A starved node is rightly reported as missing, and a wrong answer still fails at once."""

    def attempt():
        with suppress(livesteer.Incomplete, livesteer.Overloaded, livesteer.Unavailable):
            return [call()]

    return wait_until(attempt, 180.0)[0]


def rain(seed, side=150):
    return np.random.default_rng(seed).uniform(1, 50, (side, side))


def assert_applied(water, ticket, array):
    assert ticket.wait(timeout=180).status == "applied"
    assert np.isin(patiently(lambda: water.gather("inflow")).value, array).all()


def scatters_pass_from_node_to_node_and_leave_no_thread_behind(machines, run, water):
    patiently(lambda: water.gather("inflow"))
    threads = {node: agent.num_threads() for node, agent in machines.agents.items()}
    for seed, side in enumerate([150] * 8 + [1000]):
        assert_applied(water, water.scatter("inflow", rain(seed, side), resample="sample"), rain(seed, side))
    wait_until(lambda: all(agent.num_threads() <= threads[node] for node, agent in machines.agents.items()))


def a_scatter_waits_for_a_host_that_is_cut_off(machines, run, water):
    for seed, host in enumerate(["node4", STATION_HOSTS[0]]):
        with machines.cut(host):
            ticket = water.scatter("inflow", rain(seed), resample="sample")
            later = water.add("inflow", 0.0)

            def missing():
                reply = water.window("age", shape=(40, 60), allow_partial=True)
                assert (reply.value[~np.isnan(reply.value)] == reply.step).all()
                return [gap.node for gap in reply.missing]

            wait_until(lambda host=host: patiently(missing) == [host])
        assert_applied(water, ticket, rain(seed))
        assert later.wait(timeout=180).step >= ticket.wait().step


def a_scatter_reaches_nodes_that_cannot_reach_each_other(machines, run, water):
    for host, other in permutations(set(NODES) - set(STATION_HOSTS), 2):
        machines.forbid(host, other)
    for seed in range(3):
        assert_applied(water, water.scatter("inflow", rain(seed), resample="sample"), rain(seed))


def a_gather_is_whole_or_fails_across_a_cut(machines, run, water):
    slow = patiently(lambda: water.stream("age", streams=2, chunk_bytes=4096))
    chunks = list(islice(slow, 3))
    with machines.cut("node2"):
        wait_until(lambda: run.status().nodes[2].state != "ok")
    assert_whole(water.spec, [*chunks, *slow])
    with machines.cut("node5"):
        wait_until(lambda: run.status().nodes[5].state != "ok")
        with pytest.raises(livesteer.Incomplete, match="node5"):
            water.gather("age")
    assert_whole(water.spec, patiently(lambda: list(water.stream("age"))))


TRIALS = {
    it.__name__: it
    for it in (
        scatters_pass_from_node_to_node_and_leave_no_thread_behind,
        a_scatter_waits_for_a_host_that_is_cut_off,
        a_scatter_reaches_nodes_that_cannot_reach_each_other,
        a_gather_is_whole_or_fails_across_a_cut,
    )
}

if __name__ == "__main__":
    with Machines(SALTMARSH) as machines:
        machines.start()
        with patiently(lambda: livesteer.connect(machines.folder, timeout=TIMEOUT_S)) as run:
            wait_for_step(run)
            TRIALS[sys.argv[1]](machines, run, run["water"])
