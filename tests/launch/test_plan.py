"""Host lists, cells, and the folder that `livesteer init` writes."""

import json
import stat
import subprocess
from pathlib import Path

import pytest
from click.testing import CliRunner

from livesteer.cli import main
from livesteer.front.tokens import Keyring
from livesteer.launch import Pins
from livesteer.launch.claims import Claims
from livesteer.launch.hosts import expand_hosts, hosts_in_machine_file
from livesteer.launch.placement import crowd_settings, ranks_of_node
from livesteer.launch.routes import seen_from
from livesteer.model.cluster import Cluster, load_cluster, split_address
from livesteer.model.errors import Unauthorized, UsageError
from tests.system.support import LIVESTEER


@pytest.fixture(autouse=True)
def made_up_hosts_are_never_dialled(monkeypatch):
    def refuse(*_):
        raise ConnectionRefusedError

    monkeypatch.setattr("livesteer.wire.secure.connect_blocking", refuse)


def livesteer(*words):
    return CliRunner().invoke(main, list(map(str, words)))


def init(folder, *words):
    result = livesteer("init", "--dir", folder, *words)
    assert result.exit_code == 0, result.output
    return load_cluster(folder)


def addresses(cluster):
    log = [url.rpartition("/")[2] for url in cluster.log.endpoints + cluster.log.peers]
    return [*(a for place in cluster.gateways for a in (place.public, place.tree)), *cluster.stations, *log]


@pytest.mark.parametrize(
    ("text", "hosts"),
    [
        ("a", ["a"]),
        ("c[08-10,3],login1", ["c08", "c09", "c10", "c3", "login1"]),
        ("c[9-10]", ["c9", "c10"]),
        ("r[1-2]n[01-02]-ib", ["r1n01-ib", "r1n02-ib", "r2n01-ib", "r2n02-ib"]),
        ("10.0.0.[1-2] b\r\nc\n", ["10.0.0.1", "10.0.0.2", "b", "c"]),
    ],
)
def test_host_lists_expand_in_order(text, hosts):
    assert expand_hosts(text) == hosts


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "empty"),
        ("c[3-1]", "rising range"),
        ("c[1-", "not a host name"),
        ("c[]", "rising range"),
        ("../x", "not a host name"),
        ("a:80", "not a host name"),
        ("c[0-999999999]", "more than"),
        ("a[0-9999]b[0-9999]", "more than"),
        ("a,b,a", "2 times"),
    ],
)
def test_bad_host_lists_name_the_cause(text, cause):
    with pytest.raises(UsageError, match=cause):
        expand_hosts(text, distinct=True)


def test_by_default_all_is_private_and_on_loopback(tmp_path):
    folder = tmp_path / "new" / "run"
    cluster = init(folder)
    assert {split_address(address)[0] for address in addresses(cluster)} == {"127.0.0.1"}
    for path in [folder, *folder.rglob("*")]:
        assert stat.S_IMODE(path.stat().st_mode) == (0o700 if path.is_dir() else 0o600), path
    connection = json.loads((folder / "connection.json").read_text())
    assert connection["gateways"] == ["http://127.0.0.1:7400"]
    assert Keyring(folder).check(connection["token"]).can_steer


@pytest.mark.parametrize(("nodes", "cell_size", "cells"), [(1000, 32, 32), (33, 32, 2), (5, 1, 5), (7, 3, 3)])
def test_each_station_is_in_its_own_cell(tmp_path, nodes, cell_size, cells):
    hosts = f"c[0001-{nodes:04}]"
    cluster = init(tmp_path, "--nodes", hosts, "--cell-size", cell_size, "--gateway-hosts", "c[0001-0003]")
    assert [cluster.home_station(split_address(address)[0]) for address in cluster.stations] == list(range(cells))
    homes = [cluster.home_station(node) for node in cluster.nodes]
    assert max(map(homes.count, range(cells))) <= cell_size
    assert len(cluster.log.peers) == 3
    assert len(set(addresses(cluster))) == len(addresses(cluster))
    assert max(split_address(address)[1] for address in addresses(cluster)) < 16384
    assert (tmp_path / "hosts" / "agent").read_text().split() == cluster.nodes


def test_a_nodes_file_may_have_a_bom_and_crlf(tmp_path):
    (tmp_path / "hosts.txt").write_bytes(b"\xef\xbb\xbfa\r\nb[1-2]\r\n\r\n")
    assert init(tmp_path / "run", "--nodes-file", tmp_path / "hosts.txt").nodes == ["a", "b1", "b2"]
    (tmp_path / "hosts.txt").write_text("a\nb", "utf-16")
    assert "UTF-8" in livesteer("init", "--dir", tmp_path / "other", "--nodes-file", tmp_path / "hosts.txt").output


def test_a_run_is_replaced_or_moved_only_when_asked(tmp_path):
    first = init(tmp_path, "--nodes", "a,b")
    assert "already holds a run" in livesteer("init", "--dir", tmp_path).output
    assert "made by `livesteer init`" in livesteer("demo", "--dir", tmp_path).output
    assert load_cluster(tmp_path) == first
    token = json.loads((tmp_path / "connection.json").read_text())["token"]
    assert "`livesteer adopt`" in livesteer("init", "--dir", tmp_path, "--nodes", "c,d,e", "--resume").output
    assert livesteer("adopt", "--dir", tmp_path).exit_code == 0  # No gateway has run in a copy.
    moved = init(tmp_path, "--nodes", "c,d,e", "--resume")
    assert (moved.run_id, moved.secret, moved.nodes) == (first.run_id, first.secret, ["c", "d", "e"])
    assert "can't be moved" in livesteer("init", "--dir", tmp_path, "--resume", "--gateway-hosts", "a,b,c").output
    assert Keyring(tmp_path).check(token)
    fresh = init(tmp_path, "--force")
    with pytest.raises(Unauthorized):
        Keyring(tmp_path).check(token)
    assert fresh.run_id != first.run_id and fresh.secret != first.secret


@pytest.mark.parametrize(
    ("name", "words"),
    [
        ("cluster.json", ["init", "--force"]),
        ("connection.json", ["init"]),
        ("hosts/agent", ["init"]),
        ("cluster.json", ["demo", "--duration", 0]),
        ("connection.json", ["demo", "--duration", 0]),
        ("local.json", ["demo", "--duration", 0]),
    ],
)
def test_a_users_own_file_is_not_replaced(tmp_path, name, words):
    (path := tmp_path / name).parent.mkdir(exist_ok=True)
    path.write_text('{"mine": 1}')
    done = subprocess.run([*LIVESTEER, *map(str, words), "--dir", tmp_path], capture_output=True, text=True)
    assert done.returncode == 2 and f"{path} would be replaced" in done.stderr
    assert path.read_text() == '{"mine": 1}' and len(list(tmp_path.iterdir())) == 1


def test_init_leaves_a_folder_that_is_in_use(tmp_path, monkeypatch):
    first = init(tmp_path)
    monkeypatch.setattr("livesteer.launch.claims.LOCK_WAIT_S", 0)
    with Claims() as claims:
        claims.folder(tmp_path)
        assert "another cluster is running" in livesteer("init", "--dir", tmp_path, "--force").output
    assert load_cluster(tmp_path) == first


def test_an_existing_etcds_credentials_travel_with_the_folder(tmp_path, monkeypatch):
    (tmp_path / "ca").write_text("authority")
    monkeypatch.setenv("LIVESTEER_ETCD_PASSWORD", "word")
    words = ["--etcd", "https://e1:2379,https://e2:2379", "--etcd-ca", tmp_path / "ca", "--etcd-user", "me"]
    log = init(tmp_path / "run", "--gateway-hosts", "a,b", *words).log
    assert (log.endpoints, log.peers, log.password) == (["https://e1:2379", "https://e2:2379"], [], "word")
    assert not Path(log.ca_file).is_absolute() and (tmp_path / "run" / log.ca_file).read_text() == "authority"


def test_an_export_looks_for_etcds_credentials_in_the_folder(tmp_path, monkeypatch):
    (tmp_path / "ca").write_text("authority")
    init(tmp_path / "run", "--etcd", "https://127.0.0.1:1", "--etcd-ca", tmp_path / "ca")
    read = []

    def refuse(cafile):
        read.append(Path(cafile).read_text())
        raise OSError("no certificate")

    monkeypatch.setattr("livesteer.log.etcd_client.ssl.create_default_context", refuse)  # after aiohttp has loaded
    monkeypatch.chdir(tmp_path)
    assert "no certificate" in livesteer("history", "--export", "copy").output and read == ["authority"]


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["init", "--budget", "nan"], "not a number"),
        (["init", "--budget", "5"], "range"),
        (["init", "--gateway-hosts", "a,b"], "two hosts"),
        (["init", "--port", "65535"], "lower --port"),
        (["init", "--etcd", "host:2379"], "not a URL"),
        (["demo", "--nodes", "0"], "range"),
        (["demo", "--pin-agents", "ranks"], "ranks are pinned"),
        (["demo", "--pin-ranks", "60000"], "core 60000"),
        (["demo", "--resume"], "no local run"),
        (["gateway"], "cannot read"),
        (["ps"], "no folder"),
    ],
)
def test_bad_options_change_nothing(tmp_path, words, cause):
    result = livesteer(*words, "--dir", tmp_path / "run")
    assert result.exit_code == 2 and cause in result.output
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["station"], "name one with --index"),
        (["station", "--index", "2"], "no station 2"),
        (["agent", "--node", "c"], "not in cluster.json"),
        (["log"], "no log members"),
    ],
)
def test_a_role_that_is_not_in_the_run_is_refused(tmp_path, words, cause):
    init(tmp_path, "--nodes", "a,b", "--cell-size", 1)
    result = livesteer(*words, "--dir", tmp_path)
    assert result.exit_code == 2 and cause in result.output


def test_a_route_changes_only_what_its_source_dials(tmp_path):
    cluster = init(tmp_path, "--nodes", "a,b,c", "--gateway-hosts", "a,b,c")
    view = seen_from("gateway1", cluster, lambda source, target, address: f"{source}-{target}:1")
    assert view.gateways[1] == cluster.gateways[1] and view.stations == cluster.stations
    assert view.gateways[0].tree == "gateway1-gateway0.tree:1"
    assert view.log.endpoints[2] == "https://gateway1-log2:1"


def test_agents_pinned_to_the_ranks_get_their_own_nodes_cores(monkeypatch):
    monkeypatch.setattr("os.cpu_count", lambda: 16)
    pins = Pins(ranks=range(5), agents="ranks", stations="ranks", gateways=[8, 9])
    assert [pins.cores("agent", index, ranks=5, nodes=2) for index in (0, 1)] == [[0, 1, 2], [3, 4]]
    assert pins.cores("station", 0, 5, 2) == [0, 1, 2, 3, 4]
    assert (pins.cores("gateway", 2, 5, 2), pins.cores("log", 2, 5, 2)) == ([8], [8, 9])
    assert all(rank * 1000 // 4096 == node for node in range(1000) for rank in ranks_of_node(node, 4096, 1000))


def test_only_a_crowd_gets_more_patient_links():
    assert crowd_settings(processes=22, cores=2) == crowd_settings(processes=200, cores=32) == {}
    crowd = crowd_settings(processes=5128, cores=32)
    assert crowd["silence_s"] > 3 * crowd["heartbeat_s"] > 3 and crowd["shared_cores"] is False


@pytest.mark.parametrize(
    "text",
    [
        "# rack 1\r\nc001  # the new one\r\n\r\nc002\r\n",
        "c001 slots=4 max_slots=8\nc002\tslots = 4\n",
        "c001:4\nc002:4:ifhn=10.0.0.2\n",
        "c001\nc001\nc002\nc002\nc001\n",
        "c001 4 all.q@c001 UNDEFINED\nc002 4 all.q@c002 0,0:0,1\n",
        "c001 4 c002 4\n",
        "c001/0*4+c002/0-3\n",
        "c[001-002]\n",
    ],
)
def test_machine_files_of_mpi_and_schedulers_give_each_host_once(text):
    assert hosts_in_machine_file(text) == ["c001", "c002"]


@pytest.mark.parametrize(
    ("host", "node"), [("C1.lab.org", "c1"), ("c2", "c2.lab.org"), ("c2.other.org", None), ("c10", None), ("c3", None)]
)
def test_a_host_is_found_with_or_without_its_domain(host, node):
    assert Cluster("", "", [], [], ["c1", "c2.lab.org", "c3.a", "c3.b"]).find_node(host) == node


def test_credentials_never_replace_a_file_of_the_users(tmp_path):
    for name in ("etcd-key.pem", "client.pem", "client-key.pem"):
        (tmp_path / name).write_text(name)
    given = ["--etcd-cert", tmp_path / "client.pem", "--etcd-key", tmp_path / "client-key.pem"]
    for again in ([], ["--force"]):
        log = init(tmp_path, "--etcd", "https://e1:2379", *given, *again).log
        assert (tmp_path / "etcd-key.pem").read_text() == "etcd-key.pem"
        assert (tmp_path / log.key_file).read_text() == "client-key.pem"


def test_a_host_with_and_without_its_domain_gets_each_port_once(tmp_path):
    cluster = init(tmp_path, "--nodes", "c1.a.test,c1.b.test", "--gateway-hosts", "C1", "--cell-size", "1")
    assert cluster.gateways[0].tree == "C1:7401" and cluster.stations == ["c1.a.test:7402", "c1.b.test:7402"]


def test_a_moved_run_keeps_the_settings_that_are_not_given_again(tmp_path):
    def scheme():
        return json.loads((tmp_path / "connection.json").read_text())["gateways"][0].partition(":")[0]

    init(tmp_path, "--budget", "0.01", "--own-cores", "--https")
    assert livesteer("adopt", "--dir", tmp_path).exit_code == 0  # No gateway has run in a copy.
    moved = init(tmp_path, "--resume", "--nodes", "c1")
    assert (moved.budget, moved.shared_cores, scheme()) == (0.01, False, "https")
    moved = init(tmp_path, "--resume", "--budget", "0.05", "--no-https")
    assert (moved.budget, moved.shared_cores, scheme()) == (0.05, False, "http")


def test_hosts_keep_their_names_and_are_reached_at_their_addresses(tmp_path):
    (tmp_path / "addresses").write_text("a 127.0.0.2\nb 127.0.0.2\n\nc 127.0.0.3\n")
    cluster = init(tmp_path / "run", "--nodes", "a,b,c", "--cell-size", 1, "--addresses", tmp_path / "addresses")
    assert cluster.stations == ["127.0.0.2:7402", "127.0.0.2:7403", "127.0.0.3:7400"]
    assert cluster.nodes == (tmp_path / "run/hosts/station").read_text().split() == ["a", "b", "c"]
    (tmp_path / "addresses").write_text("Node a not found\n")
    refused = livesteer("init", "--dir", tmp_path / "other", "--nodes", "a", "--addresses", tmp_path / "addresses")
    assert refused.exit_code == 2 and "is not a name followed by" in refused.output
