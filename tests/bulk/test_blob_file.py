"""An array that arrives in pieces, from sources that break off or are wrong."""

import hashlib
import socket
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import google_crc32c
import numpy as np
import pytest

from livesteer import Unavailable
from livesteer.agent.bulk.blob_file import BlobFile
from livesteer.model.entries import Blob
from livesteer.tracks.spill import Spill
from livesteer.wire import bulk, link

DATA = np.random.default_rng(1).bytes(1_000_000)
BLOB = Blob("values", hashlib.sha256(DATA).hexdigest(), "|u1", (len(DATA),))
CHECKED = link.frame(bulk.Checked(google_crc32c.value(DATA)))
UNPACED = SimpleNamespace(slice_bytes=100_000, wait=lambda: None)


@pytest.fixture
def threads():
    with ThreadPoolExecutor(4) as pool:
        yield pool


def pipe(threads, send, receive):
    def run(work, stream):
        with stream:
            stream.settimeout(30)
            work(stream)

    ours, theirs = socket.socketpair()
    threads.submit(run, send, theirs)
    return threads.submit(run, receive, ours)


def feed(threads, blob_file, data):
    pipe(threads, lambda stream: stream.sendall(data), blob_file.receive).result()


def family(threads, tmp_path):
    """A parent, and a child that fetches from it meanwhile."""
    for name in ("parent", "child"):
        (tmp_path / name).mkdir()
    parent, child = (BlobFile(BLOB, Spill(tmp_path / name, tmp_path, "run"), UNPACED) for name in ("parent", "child"))
    fetched = pipe(threads, lambda it: parent.serve(0, it), lambda it: (bulk.expect(it, bulk.Begin), child.receive(it)))
    return parent, child, fetched


def test_a_node_goes_on_from_another_source_and_its_child_never_notices(threads, tmp_path):
    parent, _, fetched = family(threads, tmp_path)
    with pytest.raises(ConnectionError):
        feed(threads, parent, DATA[:600_000])
    assert parent.have > 0 and not list(tmp_path.glob(f"*/blob-{BLOB.digest}"))
    feed(threads, parent, DATA[parent.have :] + CHECKED)
    fetched.result()
    assert [path.read_bytes() == DATA for path in tmp_path.glob(f"*/blob-{BLOB.digest}")] == [True, True]


def test_an_array_goes_to_the_disk_if_shared_memory_has_no_room(threads, tmp_path, monkeypatch):
    monkeypatch.setattr("livesteer.frames.room.is_short", lambda *_: True)
    (memory := tmp_path / "node").mkdir()
    blob_file = BlobFile(BLOB, spill := Spill(memory, tmp_path, "run"), UNPACED)
    with pytest.raises(OSError, match="memory limit"):
        blob_file.receive(None)
    feed(threads, blob_file, DATA + CHECKED)
    assert spill.find(name := f"blob-{BLOB.digest}").read_bytes() == DATA and not (memory / name).stat().st_size
    assert not blob_file.removed
    blob_file.drop()
    assert not list(tmp_path.rglob("blob-*"))


def test_one_wrong_bit_reaches_no_rank(threads, tmp_path):
    parent, child, fetched = family(threads, tmp_path)
    with pytest.raises(ConnectionError):
        feed(threads, parent, bytes([DATA[0] ^ 1]) + DATA[1:600_000])
    while not child.have:
        assert not fetched.done()
    with pytest.raises(Unavailable, match="checksum"):
        feed(threads, parent, DATA[parent.have :] + CHECKED)
    with pytest.raises(ConnectionError):
        fetched.result()
    with pytest.raises(Unavailable, match="checksum"):
        feed(threads, child, DATA[child.have :] + CHECKED)
    assert not list(tmp_path.glob("*/*"))
    feed(threads, parent, DATA[parent.have :] + CHECKED)
    assert (tmp_path / "parent" / f"blob-{BLOB.digest}").read_bytes() == DATA


def test_each_child_gets_all_the_bytes_where_the_kernel_cannot_send_a_file(threads, tmp_path, monkeypatch):
    monkeypatch.setattr(socket.socket, "sendfile", socket.socket._sendfile_use_send)  # as over TLS
    parent, _, fetched = family(threads, tmp_path)
    feed(threads, parent, DATA + CHECKED)
    fetched.result()
    second = BlobFile(BLOB, Spill(tmp_path, tmp_path, "run"), UNPACED)
    fetched = pipe(
        threads, lambda it: parent.serve(0, it), lambda it: (bulk.expect(it, bulk.Begin), second.receive(it))
    )
    try:
        fetched.result()
    finally:
        parent.whole = False
        parent.drop()
    assert (tmp_path / f"blob-{BLOB.digest}").read_bytes() == DATA
