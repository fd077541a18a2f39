"""`livesteer replace` takes no silence for a loss, keeps the log's quorum, and can be run again."""

from __future__ import annotations

import asyncio
import shutil
import signal
from contextlib import closing, suppress

import pytest

import livesteer
from livesteer.cli import recovery
from livesteer.launch import topology
from livesteer.launch.losses import Answer, Prober
from livesteer.launch.pulse import read_pulse
from livesteer.launch.tending import Tender
from livesteer.model.cluster import load_cluster
from livesteer.model.entries import Command
from livesteer.model.errors import Unavailable
from livesteer.past.peers import Peer
from livesteer.past.store import Store, path_of, reading_store
from livesteer.tree.topology import swap
from livesteer.wire import blobs, codec, link, secure, tree
from livesteer.wire.past import Holdings, Note, Parcel
from tests.support.deployment import until
from tests.support.launch.moving import Log, ack, copy_for_the_successor, gateway, site, tool  # noqa: F401
from tests.support.log.exports import BLOB, DATA

# ruff: noqa: F811

NODE, WRONG, NEW = "127.0.0.2", "127.0.0.3", "127.0.0.9"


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


def take_over(site, folder, *options):
    words = "livesteer", "spare", "--replace", NODE, "--dir", folder, *options
    job = site.start(name := f"spare{len(options)}", *words, env={"LIVESTEER_NODE": NEW})
    until(lambda: job.poll() or "serving clients" in site.output(name), "the handover")
    return job, site.output(name)


def test_a_serving_lone_gateway_is_handed_over_only_with_its_own_data_and_tells_its_folder(site):
    site.init("--nodes", "localhost", "--gateway-hosts", NODE)
    old = gateway(site, "old")
    job, said = take_over(site, copy := shutil.copytree(site.folder, site.home / "copy"))
    assert job.poll() == 2 and "A copy would lack" in said and old.poll() is None
    assert take_over(site, copy, "--data", site.folder / "runs")[0].poll() is None
    old.wait()
    assert load_cluster(site.folder).layout.hosts["gateway"] == [NEW]


@pytest.mark.parametrize("station_has", ["the original", "a copy"])
def test_a_replacement_that_was_made_in_a_copy_is_not_overlooked_in_the_original(site, station_has):
    site.init("--nodes", "localhost", "--gateway-hosts", NODE)
    ack(site.folder, 1)
    own = site.folder if station_has == "the original" else shutil.copytree(site.folder, site.home / "station")
    site.role("station", "--dir", own, name="station")
    until(lambda: "serving agents" in site.output("station"), "the station")
    ack(copy := shutil.copytree(site.folder, site.home / "copy"), 2)
    take_over(site, copy)
    until(lambda: load_cluster(own).layout.version, "the station to tell its folder")
    said = tool(site, "backup", site.home / "backup", code=2)
    assert ("has acked 3 commands" if station_has == "the original" else f"has gone on in {copy}") in said
    assert "still running" in tool(site, "init", "--resume", code=2)


def test_the_first_agent_of_a_run_with_spares_leaves_a_pulse(site):
    site.init("--nodes", NODE, "--spares", NEW)
    site.role("agent", "--node", NODE)
    until(lambda: (pulse := read_pulse(site.folder, NODE)) and pulse.beat, "a second beat")
    assert not read_pulse(site.folder, NEW)


def test_no_successor_is_given_a_log_that_the_last_gateway_left_behind(site):
    tool(site, "init", "--nodes", "localhost", "--gateway-hosts", NODE, "--spares", NEW)
    ack(site.folder, 1)
    tool(site, "replace", NODE, second := "127.0.0.3")
    ack(copy_for_the_successor(site), 2)
    assert "has never used" in tool(site, "replace", second, NEW, code=2)
    assert "has never used" in tool(site, "replace", second, NEW, "--gone", code=2)
    asyncio.run(Tender(site.folder, None, 1.0, (said := []).append)._replace(second))
    assert "has never used" in said[0]
    tool(site, "adopt")
    tool(site, "replace", second, NEW)


def test_a_spare_that_waits_in_a_copy_of_the_folder_hears_of_its_turn(site):
    site.init("--nodes", "localhost", "--station-hosts", NODE, "--spares", NEW)
    copy = shutil.copytree(site.folder, site.home / "copy")
    gateway(site, "gateway")
    site.start("spare", "livesteer", "spare", "--dir", copy, env={"LIVESTEER_NODE": NEW})
    tool(site, "replace", NODE, NEW)
    until(lambda: "serving agents" in site.output("spare"), "the spare's station")


def test_a_lone_gateway_that_may_be_serving_goes_to_a_copy_in_no_other_way(site):
    site.init("--nodes", "localhost", "--gateway-hosts", NODE, "--spares", f"{NEW},127.0.0.8")
    old, copy = gateway(site, "old"), shutil.copytree(site.folder, site.home / "copy")
    assert site.call("livesteer", "replace", NODE, NEW, "--dir", copy)[0] == 2
    old.send_signal(signal.SIGSTOP)
    assert "add --gone" in take_over(site, copy)[1]
    site.start("waiting", "livesteer", "spare", "--dir", copy, env={"LIVESTEER_NODE": NEW})
    port = load_cluster(copy).layout.port
    until(lambda: asyncio.run(Prober().ask(NEW, port)) is Answer.ACCEPTED, "the spare")
    asyncio.run((tender := Tender(site.folder, None, 1.0, (said := []).append))._replace(NODE))
    assert "waits in a copy" in said[0] and tender._spare_for(NODE) == "127.0.0.8"


def start_station(site, name, *options):
    job = site.role("station", *options, name=name)
    until(lambda: "serving agents" in site.output(name), "the station")
    return job


def name_a_successor(site, *options, stations=1):
    """Every station has served the first gateway, which is lost. Returns them, and a copy of the folder."""
    site.init("--nodes", "localhost", "--gateway-hosts", NODE, *options)
    ack(site.folder, 1)
    jobs = [start_station(site, f"station{it}", "--index", it) for it in range(stations)]
    first = gateway(site, "first")
    until(lambda: all("is linked" in site.output(f"station{it}") for it in range(stations)), "links")
    site.kill(first)
    shutil.copytree(site.folder, site.home / "earlier")
    tool(site, "replace", NODE, WRONG)
    for address in (cluster := load_cluster(site.folder)).all_stations:
        until(lambda it=address: asyncio.run(swap(cluster, it)), "the station to hear of it")
    return jobs, shutil.copytree(site.folder, site.home / "copy")


def run_successor(site, copy):
    """Until it has confirmed something."""

    def sets_budget():
        with suppress(Unavailable), livesteer.connect(copy) as run:
            run.set_budget(0.2)
            return True

    job = gateway(site, "wrong", "--dir", copy_for_the_successor(site, copy))
    until(sets_budget, "a change of the budget")
    return job


@pytest.mark.parametrize(
    "since",
    [
        "nothing",
        "it only served in a copy",
        "it ran in a copy",
        "it ran in a copy, and was itself replaced there",
        "the station restarted",
        "the station restarted in an earlier copy",
    ],
)
def test_no_station_vouches_that_a_wrong_successor_never_ran(site, since):
    (station,), copy = name_a_successor(site)
    if since.startswith("it ran"):
        site.kill(run_successor(site, copy))
    elif since.startswith("it only"):
        site.kill(gateway(site, "wrong", "--dir", copy_for_the_successor(site, copy)))
    elif since.startswith("the station"):
        site.kill(station)
        start_station(site, "again", *["--dir", site.home / "earlier"] * ("earlier" in since))
    if "itself" in since:
        site.must("livesteer", "replace", WRONG, "127.0.0.4", "--dir", copy)
    assert "`livesteer adopt`" in tool(site, "replace", "127.0.0.4" if "itself" in since else WRONG, NEW, code=2)


def test_a_wrong_successor_is_corrected_after_adopt(site):
    site.init("--nodes", "localhost", "--gateway-hosts", NODE)
    ack(site.folder, 1)
    start_station(site, "station")
    tool(site, "replace", NODE, WRONG)
    until(lambda: asyncio.run(swap(it := load_cluster(site.folder), it.stations[0])), "the station to hear of it")
    assert "`livesteer adopt`" in tool(site, "replace", WRONG, NEW, code=2)
    tool(site, "adopt")
    tool(site, "replace", WRONG, NEW)
    assert ack(site.folder, 1) == [2]


def test_a_station_that_was_replaced_in_the_copy_does_not_vouch(site):
    (station,), copy = name_a_successor(site, "--station-hosts", "127.0.0.5")
    station.send_signal(signal.SIGSTOP)
    topology.update_folder(copy, topology.plan_replacement(load_cluster(copy), "127.0.0.5", "127.0.0.6", False))
    site.kill(run_successor(site, copy))
    station.send_signal(signal.SIGCONT)
    until(lambda: asyncio.run(swap(it := load_cluster(site.folder), it.stations[0])), "the station")
    tool(site, "replace", WRONG, NEW, code=2)


def test_a_station_that_was_frozen_does_not_vouch_alone(site):
    (frozen, lost), copy = name_a_successor(site, "--station-hosts", "127.0.0.5,127.0.0.6", stations=2)
    frozen.send_signal(signal.SIGSTOP)
    site.kill(run_successor(site, copy), lost)
    frozen.send_signal(signal.SIGCONT)
    assert "has never used" in tool(site, "replace", WRONG, NEW, code=2)


def test_a_successor_in_a_copy_needs_no_station_to_go_on_and_the_first_folder_stays_refused(site):
    def begins():
        cluster, begin = load_cluster(copy), [tree.Call(), tree.Begin("nonce", None, 0)]
        decoder = codec.decoder(tree.Verdict | tree.Beat)
        answer = link.exchange(cluster.gateways[0].tree, begin, decoder, 60, secure.run_keys(cluster))
        return isinstance(answer, tree.Granted)

    (station,), copy = name_a_successor(site, "--station-hosts", "127.0.0.5")
    station.send_signal(signal.SIGSTOP)
    job = run_successor(site, copy)
    until(begins, "the gateway to go on")
    site.kill(job)
    station.send_signal(signal.SIGCONT)
    tool(site, "replace", WRONG, NEW, code=2)


@pytest.mark.parametrize("has_own_data", [False, True])
@pytest.mark.parametrize("count", [1, 3])
def test_a_successor_takes_the_files_that_a_frozen_gateway_has_locked(site, count, has_own_data):
    async def leave_note(name):
        with closing(Peer(load_cluster(site.folder), 0)) as peer:
            try:
                await peer.trade(Holdings(), Parcel(notes=[Note(name, (1, 1), b"map")]))
            except Unavailable as error:
                assert "can't be reached" in str(error)
            return sorted(peer.holdings.notes)

    hosts = ",".join(f"127.0.0.{2 + it}" for it in range(count))
    site.init("--nodes", "localhost", "--gateway-hosts", hosts, *(["--etcd", site.etcd()[1]] if count > 1 else []))
    data = ["--data", site.home / "data"] * has_own_data
    frozen, *_ = [gateway(site, f"gateway{it}", "--index", it, *data) for it in range(count)]
    until(lambda: asyncio.run(leave_note("before")), "a note")
    frozen.send_signal(signal.SIGSTOP)
    tool(site, "replace", NODE, NEW)
    successor = site.role("gateway", "--index", 0, *data, name="successor")
    until(lambda: successor.poll() or "serving clients" in site.output("successor"), "the successor")
    assert successor.poll() is None
    assert until(lambda: asyncio.run(leave_note("after")), "a note") == ["after", "before"]


def test_a_node_goes_to_the_spare_that_has_its_steering_roles_now(site):
    tool(site, "init", "--nodes", NODE, "--spares", f"{WRONG},{NEW}")
    tender = Tender(site.folder, None, 1.0, [].append)
    for host in (NODE, WRONG):
        asyncio.run(tender._replace(host, with_node=False))
    assert load_cluster(site.folder).layout.hosts["gateway"] == [NEW] == [tender._spare_for(NODE)]


@pytest.mark.parametrize("served", ["nowhere", "here", "in a copy"])
def test_tend_gives_no_spare_an_empty_log_once_it_has_heard_the_gateway(site, served):
    tool(site, "init", "--nodes", "localhost", "--gateway-hosts", NODE, "--spares", NEW)
    tender = Tender(site.folder, None, 1.0, (said := []).append)
    if served != "nowhere":
        job = gateway(site, "first", "--dir", site.folder if served == "here" else copy_for_the_successor(site))
        with livesteer.connect(site.folder) as run:
            asyncio.run(tender._look(run.status()))
        site.kill(job)
    asyncio.run(tender._look(None))
    asyncio.run(tender._replace(NODE))
    assert ("has never used" if served == "in a copy" else f"{NEW} has taken its place") in said[0]
