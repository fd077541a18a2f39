"""Large messages spread over several connections."""

import asyncio

import numpy as np
import uvloop

from livesteer.wire import link
from tests.front.fake import until
from tests.support.wire.stripes import striped


def test_messages_of_any_size_arrive_whole_and_in_order():
    random = np.random.default_rng(0)
    sent = [[random.bytes(int(2**it)) for it in random.uniform(0, 19, 3)] for _ in range(150)]

    async def run():
        async with striped() as (near, far, got):
            for message in sent:
                apart = []
                near.send([link.set_apart(it, apart) for it in message], apart)
                await asyncio.sleep(0)
            await until(lambda: len(got) == len(sent))
            assert all(side.received_bytes > near.sent_bytes // 5 for side in far.sides)
        return got

    assert uvloop.run(run()) == sent


async def test_small_messages_wait_for_a_large_one_that_is_held_up():
    async with striped() as (near, far, got):
        far.sides[2].transport.pause_reading()
        sent = ["first", bytes(100_000), "waits", b"1" * 100_000]
        for message in sent:
            near.send(message)
        await until(lambda: far.received_bytes > 150_000 and got)
        assert got == ["first"]
        far.sides[2].transport.resume_reading()
        await until(lambda: len(got) == 4)
        assert got == sent


async def test_losing_one_connection_ends_the_link_at_both_ends():
    async with striped() as (near, far, _):
        far.sides[1].transport.abort()
        await until(lambda: all(it.closed for end in (near, far) for it in (end, *end.sides)))
