"""Where the links can't carry all answers, a gateway refuses what doesn't fit, and makes few answers in vain."""

from __future__ import annotations

import math

from tests.simulator.toy import PATCHES
from tests.simulator.traffic import Stream, probe
from tests.support.simulator.slow_parts import running

RATE = 40


def long_line(run, random):
    start, end = (random.random() / 10, 0.5), (PATCHES - 0.01, 0.5)
    return run["row"].line("level", start=start, end=end, samples=30_000, timeout=5, allow_partial=True)


def cap_links(world, share):
    """Each station's link then carries that share of what it has just been carrying."""
    children = world.roles["gateway0"].children.by_name
    before = {name: it.link.received_bytes for name, it in children.items()}
    world.run(6)
    for name, child in children.items():
        world.network.rates[name, "gateway0"] = max(share * (child.link.received_bytes - before[name]) / 6, 1e6)


def served_per_s(world, queries, seconds):
    queries.forget()
    world.run(seconds)
    return sum(map(math.isfinite, queries.waits)) / seconds


def test_links_that_carry_half_of_the_load_stay_of_use_and_service_returns_with_them():
    with running(1e-9, lane="boundary", step_s=1.0, gateways=1, move_every=10**6) as site:
        world, queries = site.world, Stream(site.queries._team, long_line, RATE)
        gateway = world.roles["gateway0"]
        world.run(6)
        cap_links(world, 0.5)
        assert not gateway.queries.is_crowded()
        world.run(10)
        assert served_per_s(world, queries, 20) > RATE / 4
        world.until(gateway.queries.is_crowded, "gathers are never told to give way")
        world.network.rates.clear()
        world.run(3 * world.shape.step_s + 2)
        served_per_s(world, queries, 5)
        assert queries.served == 1 and not site.moves and not gateway.queries.is_crowded()
        queries.stop()
        world.run(5)
        assert gateway.counters["queries_sent"] < 1.2 * gateway.counters["queries_answered"]


def test_a_delay_that_is_not_of_the_answers_own_making_refuses_no_query():
    with running(1e-9, lane="boundary", gateways=1) as site:
        world, queries = site.world, Stream(site.queries._team, probe, 20)
        world.run(3)
        delay, began = world.network.delay, world.now

        def behind_other_traffic(source, target):
            is_queued = source.startswith("station") and target == "gateway0"
            return delay(source, target) + (min((world.now - began) / 4, 0.8) if is_queued else 0.0)

        world.network.delay = behind_other_traffic
        world.run(15)
        assert queries.served == 1
