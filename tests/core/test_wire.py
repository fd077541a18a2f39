"""Links and the codec, fed whole, split and damaged bytes."""

import asyncio

import numpy as np
import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import Raw

from livesteer.model import bits
from livesteer.wire import api, codec, link, tree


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
    partials = [Raw(codec.encode(bytes([n]) * size)) for n, size in enumerate([1 << 20, 9, 20_000, 1 << 22, 0])]

    async def run():
        got, loop, decoder = asyncio.Queue(), asyncio.get_running_loop(), codec.decoder(tree.Parts)

        def accept():
            end = link.Link(decoder, lambda _, message: got.put_nowait(message), lambda _: None, accepted=True)
            end.bytes_max = link.MESSAGE_BYTES_MAX
            return end

        async with await loop.create_server(accept, "127.0.0.1", 0) as server:
            end = await link.dial(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", decoder, print, lambda _: None)
            apart = []
            end.send(tree.Parts([tree.Part(1, b"", [link.set_apart(it, apart) for it in partials])]), apart)
            end.send(tree.Parts([]))
            messages = [await got.get(), await got.get()]
            end.close()
        return len(apart), end.sent_bytes, messages

    expected = [tree.Parts([tree.Part(1, b"", partials)]), tree.Parts([])]
    assert uvloop.run(run()) == (3, sum(len(link.frame(it)) for it in expected), expected)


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
            )
            await asyncio.wait_for(done.wait(), 60)
            end.close()
            writers[0].close()
        return [bytes(message) for message in got]

    assert run(exchange()) == sent
