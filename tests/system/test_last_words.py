"""A run that ends while its gateway is down still tells the log its last step and its outcomes."""

from __future__ import annotations

import pytest

import livesteer
from livesteer.model.cluster import load_cluster
from livesteer.rank.log import last_word
from tests.support.deployment import until
from tests.support.jobs import Job, connect


@pytest.mark.parametrize("is_gateway_back", [False, True])
def test_the_last_rows_are_a_gap_and_the_outcomes_are_saved_though_the_node_is_lost(site, is_gateway_back):
    site.init()
    gateway, *node = site.roles()
    job = Job(site, "job", last=60, pauses=[20, 40])
    job.reach(20)
    with connect(site) as run:
        ticket = run.record("top", "water", "max", {"field": "level"})
        job.leave(20)
        job.reach(40)
        ticket.wait()
        until(lambda: len(run.series("top")), "a row")
        index = run["water"].add("level", 1.0).index
    site.kill(gateway, *node)
    job.leave(40)
    job.state()
    if is_gateway_back:
        gateway = site.role("gateway")
        until(lambda: not last_word.left_in(site.folder, load_cluster(site.folder)), "the gateway to take the word")
        site.end(gateway)
    with livesteer.open(site.folder) as ended:
        series = ended.series("top")
        assert series.steps[-1] <= 40 and series.gaps[-1] == (series.steps[-1] + 1, 60)
        assert [it.outcome.status for it in ended.history() if it.index == index] == ["applied"]


@pytest.mark.parametrize("is_gateway_down", [False, True])
def test_an_agent_leaves_its_memory_and_its_rows_only_until_a_gateway_has_them(site, is_gateway_down):
    site.init()
    gateway, *node = site.roles()
    job = Job(site, "job", last=60, pauses=[20, 40])
    job.reach(20)
    with connect(site) as run:
        tickets = (
            run.record("top", "water", "max", {"field": "level"}),
            run["water"].track("peak", "level", shape=(1, 1)),
        )
        job.leave(20)
        job.reach(40)
        first, _ = [it.wait().step for it in tickets]
    if is_gateway_down:
        site.kill(gateway)
    job.leave(40)
    job.state()
    if is_gateway_down:
        site.end(*node)
        gateway, *node = site.roles()
        with livesteer.connect(site.folder) as run:
            until(lambda: (it := run.status()).state == "ended" and not it.unsaved, "the end to be saved")
    site.end(gateway)
    site.end(*node)
    cluster = load_cluster(site.folder)
    assert not cluster.node_dir(cluster.nodes[0]).exists() and not list(site.folder.rglob("turns-*"))
    with livesteer.open(site.folder) as ended:
        assert ended.series("top").steps.tolist() == list(range(first, 61))
        assert ended["water"].kept("peak").step == 60
