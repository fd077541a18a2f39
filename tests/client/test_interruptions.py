"""A command whose caller stops waiting may still apply, so its ticket must be within reach."""

import asyncio
import signal
import threading

import pytest

import livesteer
import livesteer.aio
from livesteer.wire import api
from tests.front.fake import serving, serving_in_thread
from tests.support import unmet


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


@pytest.mark.parametrize("holder", ["future", pytest.param("error", marks=unmet("bug 1264: asyncio makes that error"))])
async def test_a_command_that_asyncio_gave_up_on_has_a_ticket(tmp_path, holder):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=60) as run:
        sending = run["water"].add("level", 1)
        with pytest.raises(TimeoutError) as raised:
            await asyncio.wait_for(sending, 0)
        ticket = getattr(sending if holder == "future" else raised.value, "ticket", None)
        assert ticket and await ticket.settle() == 1
