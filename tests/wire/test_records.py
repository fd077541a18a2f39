"""The tree's large records: what is sent arrives, and nothing else does."""

import asyncio
import socket
from itertools import chain, pairwise

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livesteer.model.cluster import Cluster, split_address
from livesteer.wire import bulk, codec, records, secure
from livesteer.wire.link import Link, dial, frame
from livesteer.wire.records import BadRecord, Opener, Sealer
from livesteer.wire.sealed import SealedSocket
from tests.front.fake import until

KEY = bytes(range(32))
OURS, THEIRS = Cluster("run", "our secret", [], [], []), Cluster("run", "another", [], [], [])
SIZES = st.sampled_from([0, 1, 100, 8191, 8192, 70_000, records.PLAIN_BYTES_MAX, 2 * records.PLAIN_BYTES_MAX + 1])


def sealed(sealer, *pieces):
    return b"".join(chain.from_iterable(sealer.seal(pieces)))


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.lists(SIZES, max_size=4), max_size=4), st.lists(st.floats(0, 1), max_size=20))
def test_any_pieces_arrive_however_the_stream_is_cut(writes, cuts):
    random, sealer, opener = np.random.default_rng(0), Sealer(KEY), Opener(KEY)
    writes = [[random.bytes(size) for size in sizes] for sizes in writes]
    stream = b"".join(sealed(sealer, *pieces) for pieces in writes)
    edges = sorted({0, 1, 3, len(stream), *(int(it * len(stream)) for it in cuts)})
    got = [plain for start, end in pairwise(edges) for plain in opener.open(stream[start:end])]
    assert b"".join(got) == b"".join(chain(*writes))


@pytest.mark.parametrize(
    "spoil",
    [
        pytest.param(lambda a, b, c: [a, c], id="dropped"),
        pytest.param(lambda a, b, c: [a, a], id="repeated"),
        pytest.param(lambda a, b, c: [a, c, b], id="moved"),
        pytest.param(lambda a, b, c: [a, b[:-1] + bytes([b[-1] ^ 1])], id="changed"),
        pytest.param(lambda a, b, c: [a, bytes([b[0] - 1]) + b[1:]], id="shortened"),
        pytest.param(lambda a, b, c: [a, bytes(4)], id="empty"),
        pytest.param(lambda a, b, c: [a, b"\xff" * 4], id="too long"),
    ],
)
def test_a_spoilt_stream_gives_only_what_came_before(spoil):
    sealer, got = Sealer(KEY), []
    stream = b"".join(spoil(*(sealed(sealer, it) for it in (b"one", b"two", b"six"))))
    with pytest.raises(BadRecord):
        got.extend(Opener(KEY).open(stream))
    assert got == [b"one"]


def test_both_ends_replace_their_key_together(monkeypatch):
    never = Opener(KEY)
    monkeypatch.setattr(records, "_RECORDS_A_KEY", 3)
    sealer = Sealer(KEY)
    stream = b"".join(sealed(sealer, b"x") for _ in range(10))
    assert list(Opener(KEY).open(stream)) == [b"x"] * 10
    monkeypatch.undo()
    with pytest.raises(BadRecord):
        list(never.open(stream))


class Echo(asyncio.Protocol):
    def __init__(self, answers):
        self.heard, self.answers, self.lost = b"", answers, asyncio.Event()

    def connection_made(self, transport):
        self.transport = transport
        if not self.answers:
            transport.write(b"a secret")

    def data_received(self, data):
        self.heard += bytes(data)
        if self.answers:
            self.transport.write(data)

    def connection_lost(self, exc):
        self.lost.set()


async def relayed(address, seen, chunk_bytes):
    """A middleman that passes bytes on a few at a time, and keeps a copy."""

    async def pump(reader, writer):
        while data := await reader.read(chunk_bytes):
            seen.extend(data)
            writer.write(data)
            await asyncio.sleep(0)
        writer.close()

    async def serve(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*split_address(address))
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer), return_exceptions=True)

    return await asyncio.start_server(serve, "127.0.0.1", 0)


@pytest.mark.parametrize("chunk_bytes", [3, 1 << 16])
@pytest.mark.parametrize("dialler_keys", [secure.tree_keys, secure.run_keys])
async def test_a_link_between_machines_is_encrypted_with_either_kind_of_record(dialler_keys, chunk_bytes):
    listener, seen = await secure.listen(secure.tree_keys(OURS), "127.0.0.1:0", None, lambda: Echo(True)), bytearray()
    async with await relayed(listener.address, seen, chunk_bytes) as relay:
        address = f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"
        near = await secure.connect(dialler_keys(OURS), address, lambda: Echo(False))
        await until(lambda: near.heard == b"a secret")
        assert bool(near.transport._sealer) == (dialler_keys is secure.tree_keys)
        near.transport.close()
        await near.lost.wait()
    listener.close()
    assert b"a secret" not in seen


async def test_another_run_gets_no_records_through():
    made = []
    listener = await secure.listen(secure.tree_keys(OURS), "127.0.0.1:0", None, lambda: made.append(1))
    with pytest.raises(OSError):
        await secure.connect(secure.tree_keys(THEIRS), listener.address, lambda: Echo(False))
    await until(lambda: listener.counters["dropped_unproven"])
    listener.close()
    assert not made


async def test_a_link_is_not_silent_while_a_record_is_on_its_way():
    got = []
    far = Link(codec.decoder(), lambda _, message: got.append(message), lambda _: None, accepted=True)
    listener = await secure.listen(secure.tree_keys(OURS), "127.0.0.1:0", None, lambda: far)
    address = listener.address.replace("127.0.0.1", "localhost")
    near = await dial(address, codec.decoder(), lambda *_: None, lambda _: None, secure.tree_keys(OURS))
    await until(lambda: far.received_bytes)
    record = sealed(near.transport._sealer, frame("slow"))
    for byte in record:
        far.heard_at = 0.0
        near.transport._transport.write(bytes([byte]))
        await until(lambda: far.heard_at)
    assert got == ["slow"]
    near.close()
    far.close()
    listener.close()


async def test_a_bad_record_ends_the_link():
    far = Echo(True)
    listener = await secure.listen(secure.tree_keys(OURS), "127.0.0.1:0", None, lambda: far)
    near = await secure.connect(
        secure.tree_keys(OURS), listener.address.replace("127.0.0.1", "localhost"), lambda: Echo(False)
    )
    await until(lambda: near.heard)
    with socket.socket(fileno=socket.dup(near.transport.get_extra_info("socket").fileno())) as raw:
        raw.send(sealed(Sealer(KEY), b"forged"))
    await far.lost.wait()
    listener.close()
    assert far.heard == b"a secret"


async def test_threads_use_records_too_and_hide_their_bytes():
    data, seen = b"a secret" * 200_000, bytearray()

    def receive(stream):
        bulk.receive_into(stream, got := memoryview(bytearray(len(data))))
        return got

    async def echo(stream):
        with stream:
            stream.settimeout(60)
            await asyncio.to_thread(lambda: stream.sendall(receive(stream)))

    def ask(address):
        with secure.connect_blocking(secure.tree_keys(OURS), address, 60) as stream:
            assert isinstance(stream, SealedSocket)
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)  # so that records are sent in parts
            stream.sendmsg([data[:5], data[5:]])
            return receive(stream)

    listener = secure.listen_for_streams(secure.tree_keys(OURS), "127.0.0.1:0", None, echo)
    async with await relayed(listener.address, seen, 1 << 16) as relay:
        assert await asyncio.to_thread(ask, f"127.0.0.1:{relay.sockets[0].getsockname()[1]}") == data
    listener.close()
    assert len(seen) > len(data) and b"a secret" not in seen
