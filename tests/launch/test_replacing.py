"""`livesteer replace` takes no silence for a loss, keeps the log's quorum, and can be run again."""

from __future__ import annotations

import signal
from contextlib import closing

import pytest

from livesteer.cli import recovery
from livesteer.launch import topology
from livesteer.model.cluster import load_cluster
from livesteer.model.entries import Command
from livesteer.past.store import Store, path_of, reading_store
from livesteer.wire import blobs, codec
from livesteer.wire.past import Note, Parcel
from tests.launch.test_moving import Log, gateway, site, tool  # noqa: F401
from tests.log.test_exports import BLOB, DATA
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


def give_the_first_gateway_data(site, hosts, started=(0, 1)):
    site.init("--gateway-hosts", hosts, "--etcd", site.etcd()[1])
    cluster = load_cluster(site.folder)
    with Log(site.folder) as log:
        log.ack(body=codec.encode(Command("plate", "scatter", {}, blob=BLOB)))
    homes = [site.folder / "runs" / cluster.run_id / f"gateway{it}" for it in range(3)]
    (homes[0] / blobs.FOLDER).mkdir()
    (homes[0] / blobs.FOLDER / BLOB.digest).write_bytes(DATA)
    with closing(Store.open(path_of(homes[0], cluster.log_id, 0), 1 << 30)) as store:
        store.take(Parcel(notes=[Note("peak", (1, 1), b"map")]))
    return [gateway(site, f"gateway{it}", "--index", it) for it in started]


def has_the_data(site, index):
    run_id = load_cluster(site.folder).run_id
    with reading_store(path_of(home := site.folder / "runs" / run_id / f"gateway{index}", run_id, index)) as store:
        return store.note("peak").data == b"map" and (home / blobs.FOLDER / BLOB.digest).exists()


def test_one_of_two_gateways_hands_its_data_to_the_other(site):
    jobs = give_the_first_gateway_data(site, "127.0.0.[2-3]")
    tool(site, "replace", "127.0.0.2", NEW)
    site.kill(jobs[1])
    assert has_the_data(site, 1)


def test_one_of_two_gateways_does_not_leave_while_the_other_is_down(site):
    give_the_first_gateway_data(site, "127.0.0.[2-3]", started=[0])
    assert "start it first" in tool(site, "replace", "127.0.0.2", NEW, code=1)
    gateway(site, "gateway1", "--index", 1)
    tool(site, "replace", "127.0.0.2", NEW)
    assert has_the_data(site, 1)


def test_a_silent_one_of_two_that_has_the_only_copy_is_replaced_only_by_the_operators_word(site, monkeypatch):
    give_the_first_gateway_data(site, "127.0.0.[2-3]", started=[1])
    with monkeypatch.context() as patch:
        patch.setattr(topology, "LOGGING_S", 3.0)
        assert "add --gone" in tool(site, "replace", "127.0.0.2", NEW, code=1)
    tool(site, "replace", "127.0.0.2", NEW, "--gone")


@pytest.mark.parametrize("is_alive", [True, False])
def test_a_gateway_leaves_only_once_both_others_have_the_arrays_and_records(site, monkeypatch, is_alive):
    jobs = give_the_first_gateway_data(site, "127.0.0.[2-4]")
    with monkeypatch.context() as patch:
        patch.setattr(topology, "LOGGING_S", 3.0)
        assert "too few gateways" in tool(site, "replace", "127.0.0.3", NEW, code=1)
    jobs.append(gateway(site, "gateway2", "--index", 2))
    if not is_alive:
        site.kill(jobs[1])
    tool(site, "replace", "127.0.0.3", NEW)
    site.kill(*jobs[::2])
    assert has_the_data(site, 0) and has_the_data(site, 2)
