"""Links and the codec, fed whole, split and damaged bytes."""

import asyncio
import socket

import numpy as np
import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import Raw

from livesteer.model import bits
from livesteer.wire import api, codec, link, secure, tree


class Sink(asyncio.Transport):
    def abort(self):
        pass


def feed(kind, chunks):
    """The messages that an accepted link makes of these reads, and whether it is still open."""

    async def run():
        got = []
        end = link.Link(codec.decoder(kind), lambda _, message: got.append(message), lambda _: None, accepted=True)
        end.connection_made(Sink())
        for chunk in chunks:
            if not end.closed:
                end.data_received(bytes(chunk))
        return got, not end.closed

    return asyncio.run(run())


MESSAGES = [api.Login(0, "token"), api.Query(1, "water", "probe", {"at": [1.5, 2]}), api.Ping(2)]
STREAM = b"".join([link.MAGIC, *map(link.frame, MESSAGES)])
ARRAYS = b"".join([link.MAGIC, link.frame(api.Query(1, "water", "scatter", {"values": np.ones((3, 2))}))])


def test_messages_survive_a_split_at_any_byte():
    for cut in range(1, len(STREAM)):
        assert feed(api.Request, [STREAM[:cut], STREAM[cut:]]) == (MESSAGES, True)
    assert feed(api.Request, [STREAM[at : at + 1] for at in range(len(STREAM))]) == (MESSAGES, True)


def test_partials_that_are_set_apart_arrive_in_their_places():
    partials = [bytes([n]) * size for n, size in enumerate([1 << 20, 9, 40_000, 1 << 22, 0])]

    async def run():
        got, loop, decoder = asyncio.Queue(), asyncio.get_running_loop(), codec.decoder(list[bytes])

        def accept():
            end = link.Link(decoder, lambda _, message: got.put_nowait(message), lambda _: None, accepted=True)
            end.bytes_max = link.MESSAGE_BYTES_MAX
            return end

        async with await loop.create_server(accept, "127.0.0.1", 0) as server:
            end = await link.dial(
                f"127.0.0.1:{server.sockets[0].getsockname()[1]}", decoder, print, lambda _: None, secure.Keys()
            )
            apart = []
            end.send([link.set_apart(it, apart) for it in partials], apart)
            end.send([])
            messages = [await got.get(), await got.get()]
            end.close()
        return len(apart), messages

    assert uvloop.run(run()) == (3, [partials, []])


def to_a_slow_reader(send):
    """The bytes that come from `send(link)`, of which none are read until it has returned."""

    async def run():
        near, far = socket.socketpair()
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        loop, received = asyncio.get_running_loop(), bytearray()
        end = link.Link(codec.decoder(), print, lambda _: None, accepted=True)
        await loop.create_connection(lambda: end, sock=near)
        await send(end)
        end.close(flush=True)
        with far:
            far.setblocking(False)
            while data := await loop.sock_recv(far, 3001):
                received += data
        return received

    return uvloop.run(run())


def test_partials_that_are_set_apart_outlast_their_sender_on_a_slow_link():
    rng, expected = np.random.default_rng(0), []

    async def send(end):
        for count in (3, 0, 1, 700, 2):  # 700 makes more pieces than one system call takes
            sizes = rng.integers(3000, 9000, count)
            arrays = [np.frombuffer(rng.bytes(size), np.uint8).copy() for size in sizes]
            expected.append([it.tobytes() for it in arrays])
            apart = []
            end.send([link.set_apart(it.data, apart) for it in arrays], apart)
            await asyncio.sleep(0)

    received, messages = to_a_slow_reader(send), []
    while received:
        end = 4 + link.LENGTH.unpack_from(received)[0]
        messages.append(codec.decode(received[4:end]))
        del received[:end]
    assert messages == expected


def test_partials_that_are_set_apart_count_towards_the_unsent_limit():
    async def send(end):
        partial = bytes(link.UNSENT_BYTES_MAX // 8)
        for _ in range(20):
            apart = []
            end.send(link.set_apart(partial, apart), apart)
        assert end.sent_messages <= 9 and end.transport.is_closing()

    to_a_slow_reader(send)


def test_a_replys_large_values_are_sent_by_reference_and_arrive_the_same():
    values, data = np.arange(6000.0).reshape(3, -1), bytes(range(250)) * 40
    result = {"value": values, "nested": {"turned": values.T.astype(">i4"), "list": [memoryview(data), data, 7]}}
    pieces, size = link.frame_response(api.Replies(1, [api.Reply(0, 1, 2, 3.0, 4, result)]))
    assert size == sum(map(len, pieces)) and any(np.shares_memory(np.frombuffer(it, np.uint8), values) for it in pieces)
    got = codec.decoder(api.Response).decode(b"".join(pieces)[4:]).replies[0].result
    assert np.array_equal(got["value"], values) and np.array_equal(got["nested"]["turned"], values.T)
    assert got["nested"]["list"] == [data, data, 7] and type(got["nested"]["list"][1]) is bytes


def test_an_oversized_message_is_refused_on_its_length():
    assert feed(api.Request, [link.MAGIC + link.LENGTH.pack(link.GREETING_BYTES_MAX + 1)]) == ([], False)


@settings(max_examples=400, deadline=None)
@given(st.sampled_from([STREAM, ARRAYS]), st.lists(st.tuples(st.integers(4, 200), st.integers(0, 255)), max_size=4))
def test_damaged_bytes_give_typed_messages_or_a_closed_link(stream, damage):
    data = bytearray(stream)
    for at, value in damage:
        data[at % len(data)] = value
    assert all(isinstance(message, api.Message) for message in feed(api.Request, [data])[0])
    assert all(isinstance(message, tree.Message) for message in feed(tree.Upward, [data])[0])


def test_arrays_keep_their_values_whatever_their_order():
    for array in (np.arange(24.0).reshape(2, 3, 4).T, np.arange(5, dtype=">i4"), np.zeros((0, 2), bool)):
        assert np.array_equal(codec.decode(codec.encode(array)), array)


@given(st.sets(st.integers(0, 5000)))
def test_sets_of_ranks_round_trip(ranks):
    assert bits.members(bits.unpack(bits.pack(bits.of(ranks)))) == sorted(ranks)


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_large_and_small_messages_mix_on_a_socket_and_stay_intact(run):
    random = np.random.default_rng(3)
    sizes = [*range(16_360, 16_390), *range(32_740, 32_780), *(2 ** random.uniform(0, 21, 150)).astype(int).tolist()]
    sent = [codec.encode(random.bytes(size)) for size in sizes]

    async def exchange():
        got, done = [], asyncio.Event()

        def serve(reader, writer):
            writer.write(b"".join(link.frame(Raw(data)) for data in sent))
            writers.append(writer)

        writers = []
        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            end = await link.dial(
                f"127.0.0.1:{server.sockets[0].getsockname()[1]}",
                codec.decoder(Raw),
                lambda _, message: got.append(message) or (len(got) == len(sent) and done.set()),
                lambda _: done.set(),
                secure.Keys(),
            )
            await asyncio.wait_for(done.wait(), 60)
            end.close()
            writers[0].close()
        return [bytes(message) for message in got]

    assert run(exchange()) == sent
