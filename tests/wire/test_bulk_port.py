"""What a bulk port's threads tell their callers."""

from __future__ import annotations

import asyncio
import gc
import socket
from contextlib import suppress

from livesteer.model.errors import Unavailable
from livesteer.wire.bulk_port import StreamThreads


async def test_a_refusal_for_a_caller_that_has_gone_is_no_error():
    loop, reported = asyncio.get_running_loop(), []
    loop.set_exception_handler(lambda _, context: reported.append(context))
    ours, theirs = socket.socketpair()
    refused = asyncio.Event()

    async def refuse():
        """Its deadline and the caller's leaving come together, as in a gateway that was paused."""
        await loop.run_in_executor(None, theirs.recv, 1)
        theirs.close()
        with suppress(asyncio.CancelledError):
            await asyncio.Future()
        refused.set()
        raise Unavailable("too late")

    threads, done = StreamThreads(1), asyncio.Event()
    threads.start(ours, lambda stream: threads.answer(stream, refuse, only_for_caller=True), done.set)
    await refused.wait()
    await done.wait()
    await asyncio.sleep(0)
    gc.collect()
    assert not reported
