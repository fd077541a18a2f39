"""`livesteer replace` takes no silence for a loss, keeps the log's quorum, and can be run again."""

from __future__ import annotations

import signal

import pytest

from livesteer.cli import recovery
from livesteer.launch import topology
from livesteer.model.cluster import load_cluster
from tests.launch.test_moving import gateway, site, tool  # noqa: F401
from tests.support.deployment import until

# ruff: noqa: F811

NODE, NEW = "127.0.0.2", "127.0.0.9"


def test_a_node_is_dropped_only_by_a_gateways_word_or_the_operators(site, monkeypatch):
    site.init("--nodes", NODE)
    frozen, _, agent = gateway(site, "gateway"), site.role("station"), site.role("agent", "--node", NODE)
    until(lambda: recovery._is_heard(site.folder, NODE, 0.0), "the agent, which has no ranks")
    assert "still answers" in tool(site, "replace", NODE, NEW, "--gone", code=2)
    frozen.send_signal(signal.SIGSTOP)
    monkeypatch.setattr(recovery, "_STATUS_S", 0.0)
    assert "add --gone" in tool(site, "replace", NODE, NEW, code=2)
    assert load_cluster(site.folder).layout.version == 0
    site.kill(frozen, agent)
    tool(site, "replace", NODE, NEW, "--gone")
    assert load_cluster(site.folder).nodes == [NEW]


def test_a_lost_node_is_not_replaced_by_another_node(site):
    tool(site, "init", "--nodes", f"{NODE},{NEW}")
    assert "a node already" in tool(site, "replace", NEW, NODE, "--gone", code=2)


def test_a_second_member_is_replaced_only_once_the_first_ones_successor_votes(site, monkeypatch):
    site.init("--gateway-hosts", "127.0.0.[2-4]")
    for index in range(3):
        site.role("log", "--index", index, name=f"log{index}")
    until(lambda: all("is a voter" in site.output(f"log{it}") for it in range(3)), "three voters")
    gateway(site, "gateway", "--index", 2)
    tool(site, "replace", "127.0.0.2", "127.0.0.5")
    with monkeypatch.context() as patch:
        patch.setattr(topology, "LOGGING_S", 8.0)
        assert "would lose its quorum" in tool(site, "replace", "127.0.0.3", "127.0.0.6", code=1)
    site.role("log", "--index", 0, name="successor")
    until(lambda: "is a voter" in site.output("successor"), "the successor")
    tool(site, "replace", "127.0.0.3", "127.0.0.6")


async def test_no_station_hears_of_a_lone_gateways_replacement_before_the_folder_has_it(site, monkeypatch):
    async def swap(cluster, *_):
        if cluster.layout.version:
            raise InterruptedError

    site.init("--gateway-hosts", NODE)
    monkeypatch.setattr(topology.calls, "swap", swap)
    with pytest.raises(InterruptedError):
        await topology.replace_host(site.folder, NODE, NEW, False)
    assert load_cluster(site.folder).layout.hosts["gateway"] == [NEW]
