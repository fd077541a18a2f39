"""A gateway's store of large arrays, by itself."""

import asyncio
import hashlib
import os
import socket
import threading

import pytest
from msgspec.structs import replace

from livesteer.gateway import blob_store
from livesteer.gateway.blob_store import BlobStore
from livesteer.log import CommandLog
from livesteer.log.memory import MemoryStore
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.entries import Blob, Command
from livesteer.wire import codec
from tests.log.helpers import command
from tests.log.members import until
from tests.support.log.exports import BLOB, DATA


@pytest.fixture
async def log():
    log = await CommandLog.open(MemoryStore(), "run")
    yield log
    await log.close()


def upload(store, data):
    blob = Blob("values", hashlib.sha256(data).hexdigest(), "|u1", (len(data),))
    ours, theirs = socket.socketpair()
    with ours, theirs:
        theirs.sendall(data)
        store.receive(blob, ours, announce=False)
    return blob


async def test_only_its_own_uploads_are_swept_since_the_log_may_be_an_old_copy(log, tmp_path, monkeypatch):
    monkeypatch.setattr(blob_store, "_FOLLOW_S", 0.005)
    cluster = Cluster("run", "secret", [], [], [])
    earlier = BlobStore(cluster, 0, log, tmp_path)
    kept = [upload(earlier, b"named by a newer log"), upload(earlier, b"and sent again")]
    earlier.close()
    store = BlobStore(cluster, 0, log, tmp_path)
    upload(store, b"and sent again")
    orphan = upload(store, b"never named")
    for blob in (*kept, orphan):
        os.utime(tmp_path / "blobs" / blob.digest, (0, 0))
    await until(lambda: asyncio.sleep(0, not store.has(orphan)))
    store.close()
    assert all(map(store.has, kept))


async def test_a_gateway_whose_disk_hangs_holds_up_no_array_however_many_come(log, tmp_path, monkeypatch):
    thaw, answers = threading.Event(), iter([""] * 50 + ["it is restarting"])

    def replicate(store, peer, blob):
        if peer == "hung:1":
            thaw.wait()
        return next(answers, "")

    monkeypatch.setattr(BlobStore, "_replicate", replicate)
    monkeypatch.setattr(blob_store, "_PEER_S", 0.05)
    places = [GatewayPlace("unused:1", tree) for tree in ("here:1", "hung:1", "sound:1")]
    store = BlobStore(Cluster("run", "secret", places, [], []), 0, log, tmp_path)
    try:
        for number in range(100):
            summary = await asyncio.wait_for(store.verdict(upload(store, bytes([number]))), 20)
            assert summary.extremes.max() == number
    finally:
        thaw.set()
        store.close()


async def test_a_logged_array_that_no_gateway_has_is_a_problem_until_it_is_back(log, tmp_path, monkeypatch):
    monkeypatch.setattr(blob_store, "_FOLLOW_S", 0.005)
    await log.submit(replace(command("ada", 1), body=codec.encode(Command("plate", "scatter", {}, blob=BLOB))))
    store = BlobStore(Cluster("run", "secret", [], [], []), 0, log, tmp_path)
    await until(lambda: asyncio.sleep(0, "lacks 1 of" in store.problem))
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs" / BLOB.digest).write_bytes(DATA)
    await until(lambda: asyncio.sleep(0, not store.problem))
    store.close()
