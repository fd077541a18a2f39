"""Gathers that are interrupted, overlap or are left. The field is too large to wait in the sockets' buffers."""

import gc
import re
import signal
import subprocess
import sys
import time
import urllib.request
from itertools import islice

import numpy as np
import pytest

import livesteer
from livesteer.bulk import open_gather
from livesteer.client.bulk.remote import Remote
from livesteer.client.places import locate
from livesteer.launch import LocalCluster
from livesteer.wire import bulk
from tests.bulk.helpers import CHURN, TIMEOUT_S, assert_whole, descriptors, pinned, readers
from tests.support import PROGRAMS, wait_until

LARGE = ["--patches", "2600", "--patch-size", "64", "--one-field", *CHURN]
SLOWLY = {"streams": 2, "chunk_bytes": 1 << 16}
OPTIONS = {"nodes": 2, "ranks": 2, "saltmarsh": LARGE, "keep_checkpoints": False, "settings": {"shared_cores": False}}


@pytest.fixture
def start(start_cluster):
    return lambda **more: start_cluster(**OPTIONS, **more)


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("run"), **OPTIONS) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared):
    """For tests that hurt only a client."""
    wait_until(lambda: not pinned(shared))
    return shared


def connect(cluster):
    return livesteer.connect(cluster.connection, timeout=TIMEOUT_S)


def let_steps_pass(water, count):
    last = water.max("age").step + count
    wait_until(lambda: water.max("age").step >= last)


def carried_bytes(cluster, url):
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {cluster.token}"})
    found = re.search(r"^\S*gather_bytes\S* (\S+)", urllib.request.urlopen(request).read().decode(), re.MULTILINE)
    return float(found[1]) if found else 0.0


def test_a_gather_uses_every_gateway_and_keeps_its_step_while_gateways_and_a_station_fail(start):
    cluster = start(gateways=3, cell_size=1)
    with connect(cluster) as run:
        water = run["water"]
        size = water.gather("age", chunk_bytes=1 << 18).nbytes
        wait_until(lambda: all(carried_bytes(cluster, url) > size / 6 for url in cluster.urls))
        stream = water.stream("age", streams=3, chunk_bytes=1 << 16)
        chunks = list(islice(stream, 5))
        let_steps_pass(water, 5)
        cluster.hold("station0")
        cluster.hold("gateway0")
        cluster.stop("gateway1")
        chunks += stream
        assert assert_whole(water.spec, chunks) < water.max("age").step and stream.resumed
        cluster.cont("gateway1")


def test_a_gather_outlives_its_only_gateway_but_not_an_agent(start, tmp_path):
    cluster = start()
    with connect(cluster) as run:
        water = run["water"]
        stream = water.stream("age", **SLOWLY)
        chunks = list(islice(stream, 5))
        cluster.kill("gateway0")
        assert_whole(water.spec, [*chunks, *stream])
        assert stream.resumed

        stream = water.stream("age", **SLOWLY)
        next(stream)
        cluster.kill("agent1")
        with pytest.raises(livesteer.Incomplete, match=r"node1 \(ranks 1: it no longer keeps the step") as error:
            list(stream)
        assert [gap.node for gap in error.value.reply.missing] == ["node1"]

        cluster.hold("agent0")
        (tmp_path / "out").mkdir()
        with pytest.raises(livesteer.Incomplete, match="node0"):
            water.gather("age", out=tmp_path / "out/age.zarr")
        assert not list((tmp_path / "out").iterdir())
        some = water.gather("age", allow_partial=True)
        assert not some.complete and set(some.patches.rank) == {1} and some.missing[0].node == "node0"


@pytest.mark.parametrize("memory", [["copied"], ["shared", "--in-place"]])
def test_a_solvers_own_arrays_are_copied_for_each_gather(start_cluster, monkeypatch, memory):
    monkeypatch.setenv("LIVESTEER_LANE", "boundary" if "copied" in memory else "")
    options = ["--patches", "300", "--patch-size", "32", "--frames", *memory, *CHURN]
    with connect(start_cluster(nodes=2, ranks=2, saltmarsh=options, settings={"shared_cores": False})) as run:
        water = run["water"]
        for _ in range(3):
            seen, stream = water.max("age").step, water.stream("age", **SLOWLY)
            first = next(stream)
            let_steps_pass(water, 4)
            assert assert_whole(water.spec, [first, *stream]) >= seen


def test_a_gather_ends_when_a_rank_takes_its_buffer_back(start):
    cluster = start()
    with connect(cluster) as run:
        stream = run["water"].stream("age", **SLOWLY)
        next(stream)
        control = readers(cluster)[1].control
        slots = [slot for slot, until in enumerate(control.pins) if until > time.monotonic()]
        assert slots  # On a slow machine, a query's lease may still pin another frame.
        for slot in slots:
            control.generations[slot] += 1  # what a rank does before it overrules a pin
        with pytest.raises(livesteer.Incomplete, match=r"node1 .* no longer keeps the step"):
            list(stream)


def test_a_gather_and_a_scatter_go_through_tls(start, tmp_path):
    cluster = start(held=["gateway0"])  # a supervisor would keep the port of one that it had started
    argv = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "1", "-subj", "/CN=gateway"]
    argv += ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "key.pem", "-out", "cert.pem"]
    subprocess.run(argv, cwd=tmp_path, check=True, capture_output=True)
    argv = [sys.executable, "-m", "livesteer", "gateway", "--dir", cluster.folder]
    with subprocess.Popen([*argv, "--tls-cert", "cert.pem", "--tls-key", "key.pem"], cwd=tmp_path) as gateway:
        try:
            url = cluster.urls[0].replace("http", "https")
            with livesteer.connect(url, cluster.token, ca=tmp_path / "cert.pem", timeout=TIMEOUT_S) as run:
                water = run["water"]
                assert_whole(water.spec, list(water.stream("age")))
                assert water.scatter("level", np.full((2000, 2000), 7.0)).wait().status == "applied"
                assert water.mean("level").value == pytest.approx(7.0, abs=0.1)
        finally:
            gateway.terminate()


def test_a_lent_chunk_is_void_if_its_buffer_is_taken_before_the_reader_has_it(start):
    """The agent has sent all of the chunk by then, but only as references to the rank's pages."""
    cluster = start()
    remote = Remote(*locate(cluster.connection, None, None))
    manifest = remote.pin(bulk.Pin("water", ["age"], lease_s=30.0, chunk_bytes=1 << 20), TIMEOUT_S)
    portion, control = manifest.portions[1], readers(cluster)[1].control
    (slot,) = [slot for slot, until in enumerate(control.pins) if until > time.monotonic()]

    def receive_values(stream):
        head = bulk.expect(stream, bulk.Head)
        table, value = (
            np.empty(head.shape[0], bulk.table_dtype(manifest.spec)),
            np.empty(head.shape, manifest.dtypes["age"]),
        )
        for array in (table, value):
            bulk.receive_into(stream, bulk.raw(array))
        assert head.lent and (value == manifest.mark.step).all()

    with remote.read(bulk.Read(manifest.gather, manifest.mark.serial, portion.node, 0, 2, lend=True), 0) as stream:
        stream.settimeout(TIMEOUT_S)
        receive_values(stream)
        stream.sendall(bulk.RECEIPT)
        bulk.expect(stream, bulk.Done)
        receive_values(stream)
        control.generations[slot] += 1
        stream.sendall(bulk.RECEIPT)
        with pytest.raises(livesteer.BadRequest, match="no longer keeps the step"):
            bulk.receive(stream)


def test_overlapping_gathers_share_steps_and_those_that_are_left_leak_nothing(cluster):
    with connect(cluster) as run, connect(cluster) as newcomer:
        water, streams, firsts = run["water"], [], []
        let_steps_pass(water, 1)
        later = newcomer["water"]
        before = descriptors(cluster)
        for _ in range(2):
            streams.append(water.stream("age", **SLOWLY))
            firsts.append(next(streams[-1]))
            let_steps_pass(water, 3)
        with pytest.raises(livesteer.Overloaded, match="other gathers"):  # it has seen later steps than theirs
            water.gather("age", timeout=2)
        assert assert_whole(water.spec, list(later.stream("age"))) == firsts[1].step > firsts[0].step
        assert_whole(water.spec, [firsts[0], *streams[0]])
        assert pinned(cluster)
        del streams
        gc.collect()
        wait_until(lambda: not pinned(cluster) and all(n <= before[it] for it, n in descriptors(cluster).items()))


def test_a_reader_that_stalls_loses_its_step_and_is_told(cluster, monkeypatch):
    monkeypatch.setattr("livesteer.client.bulk.transfer.STALL_S", 0.1)
    with connect(cluster) as run:
        stream = run["water"].stream("age", timeout=2, **SLOWLY)
        next(stream)
        wait_until(lambda: not pinned(cluster))
        with pytest.raises(livesteer.Incomplete, match="no chunk was taken"):
            list(stream)


def test_a_frozen_client_loses_its_pin_and_leaves_nothing_that_opens(cluster, tmp_path):
    out = tmp_path / "age.zarr"
    with subprocess.Popen(
        [sys.executable, PROGRAMS / "frozen_gather.py", cluster.connection, out], stderr=subprocess.PIPE
    ) as client:
        try:
            (scratch,) = wait_until(lambda: list(tmp_path.glob("age.zarr.unfinished-*/store/value/c.0*")))
            wait_until(lambda: not pinned(cluster))
            for path in (out, *list(scratch.parents)[:3]):
                with pytest.raises(livesteer.BadRequest, match="not a whole gather"):
                    open_gather(path)
            client.send_signal(signal.SIGCONT)
            assert b"Incomplete" in client.communicate(timeout=TIMEOUT_S)[1]
        finally:
            client.kill()
    assert not list(tmp_path.glob("age.zarr*"))
