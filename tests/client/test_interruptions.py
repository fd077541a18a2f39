"""A command whose caller stops waiting may still apply, so its ticket must be within reach."""

import asyncio
import signal
import threading

import pytest

import livesteer
import livesteer.aio
from livesteer.wire import api
from tests.front.fake import serving, serving_in_thread


@pytest.mark.parametrize("during", [api.Submit, api.Await])
def test_ctrl_c_gives_the_ticket(tmp_path, during):
    held = []

    def press_ctrl_c(request, respond):
        if isinstance(request, during) and not held:
            held.extend((served.gateway.callers[-1], request, respond))
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        return isinstance(request, during)

    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with serving_in_thread(tmp_path) as served, livesteer.connect(served.urls, served.token, timeout=60) as run:
            served.gateway.intercept = press_ctrl_c
            with pytest.raises(KeyboardInterrupt) as raised:
                run["water"].add("level", 1).wait()
            served.gateway.intercept = lambda request, respond: False
            served.loop.call_soon_threadsafe(served.gateway.serve, *held)
            assert raised.value.ticket.settle() == 1
    finally:
        signal.signal(signal.SIGINT, before)


async def test_a_command_that_asyncio_gave_up_on_has_a_ticket(tmp_path):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=60) as run:
        sending = run["water"].add("level", 1)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(sending, 0)
        assert await sending.ticket.settle() == 1
        assert (await run["water"].add("level", 1)).index == 2  # Its sender knows of the first, and means another.


async def test_a_retry_after_asyncio_gave_up_gets_the_first_ones_ticket_and_is_not_logged(tmp_path):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=60) as run:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(run["water"].add("level", 1), 0)
        assert (await run["water"].add("level", 2)).index == 2
        with pytest.raises(livesteer.Unavailable, match="was not sent again") as raised:
            await run["water"].add("level", 1)
        assert await raised.value.ticket.settle() == 1
        assert (await run["water"].add("level", 1)).index == 3
