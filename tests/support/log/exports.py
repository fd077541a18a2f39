"""The helpers that tests/log/test_exports.py shares with other tests."""

import hashlib

import msgspec
import pytest

from livesteer.log import Submission, open_log
from livesteer.model.cluster import FILE_NAME, Cluster, GatewayPlace
from livesteer.model.entries import Blob, Command
from livesteer.wire import codec
from tests.log.members import free_ports

DATA = bytes(range(256)) * 40_000
BLOB = Blob("values", hashlib.sha256(DATA).hexdigest(), "|u1", (len(DATA),))


@pytest.fixture
async def run(tmp_path):
    """A stopped run with one scatter. Yields its cluster and its gateway's folder."""
    cluster = Cluster("run", "secret", [GatewayPlace(*(f"127.0.0.1:{port}" for port in free_ports(2)))], [], [])
    (data := tmp_path / "folder/runs/run/gateway0").joinpath("blobs").mkdir(parents=True)
    (tmp_path / "folder" / FILE_NAME).write_bytes(msgspec.json.encode(cluster))
    (data / "blobs" / BLOB.digest).write_bytes(DATA)
    (tmp_path / "away").mkdir()
    await scatter(cluster, data, 1)
    return cluster, data


async def scatter(cluster, data, seq):
    log = await open_log(cluster, data)
    body = codec.encode(Command("plate", "scatter", {}, "ann", "a", seq, 0.0, blob=BLOB))
    await log.submit(Submission("a", 0, seq, b"", body))
    await log.close()
