"""On a sealed link an Idle does not wake the agent, and anything else does."""

import select
import typing
from contextlib import asynccontextmanager
from itertools import chain

import msgspec
import pytest

from livesteer.model.cluster import Cluster
from livesteer.tree import delays
from livesteer.wire import codec, secure, tree
from livesteer.wire.link import Link, dial, frame
from tests.front.fake import until

KEYS = secure.tree_keys(Cluster("run", "secret", [], [], []))


@asynccontextmanager
async def sleeping():
    """A station's end, an agent's that sleeps through Idles, and the messages that the agent has got."""
    got = []
    station = Link(codec.decoder(), lambda *_: None, lambda _: None, accepted=True)
    listener = await secure.listen(KEYS, "127.0.0.1:0", None, lambda: station)
    address = listener.address.replace("127.0.0.1", "localhost")
    agent = await dial(address, codec.decoder(tree.Downward), lambda _, it: got.append(it), lambda _: None, KEYS)
    await until(lambda: station.received_bytes)
    agent.transport.sleep_through(len(delays.IDLE))
    station.send(tree.Beat())
    await until(lambda: got)
    got.clear()
    yield station, agent, got
    for it in (agent, station, listener):
        it.close()


def would_wake(link):
    return bool(select.select([link.transport.get_extra_info("socket").fileno()], [], [], 0.05)[0])


async def test_an_idle_waits_in_the_kernel_until_the_next_message():
    async with sleeping() as (station, agent, got):
        station.send_bytes(delays.IDLE)
        assert not would_wake(agent)
        assert agent.transport.quiet_s() < 60
        station.send_bytes(delays.KNOCK)
        await until(lambda: len(got) == 2)
    assert got == [tree.Idle(), tree.Knock()]


@pytest.mark.parametrize("last_bytes", [1, 20])
async def test_the_last_few_bytes_of_a_message_wake_the_agent(last_bytes):
    async with sleeping() as (station, agent, got):
        message, raw = tree.Read(["level"] * 50), station.transport._transport
        record = b"".join(chain.from_iterable(station.transport._sealer.seal([frame(message)])))
        agent.heard_at = 0.0
        raw.write(record[:-last_bytes])
        await until(lambda: agent.heard_at)
        raw.write(record[-last_bytes:])
        await until(lambda: got == [message])
        station.send_bytes(delays.IDLE)
        assert not would_wake(agent)


@pytest.mark.parametrize("kind", [it for it in typing.get_args(tree.Downward) if it is not tree.Idle])
def test_every_other_message_is_longer_than_an_idle(kind):
    shortest = frame([kind.__name__, *[None] * len(msgspec.structs.fields(kind))])
    assert len(shortest) > len(delays.IDLE)
