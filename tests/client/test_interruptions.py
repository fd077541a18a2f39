"""A command whose caller stops waiting may still apply, so its ticket must be within reach."""

import asyncio
import signal
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import livesteer
import livesteer.aio
from livesteer.client.abandoned import accumulates
from livesteer.model.spec import CommandSpec
from livesteer.wire import api
from tests.front.fake import WATER, serving, serving_in_thread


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


async def give_up(*sendings):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*sendings), 0)


async def test_a_replacing_write_that_equals_a_cancelled_one_is_sent(tmp_path, monkeypatch):
    monkeypatch.setitem(WATER.commands, "set", replace(WATER.commands["add"], builtin=True))
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=60) as run:
        await give_up(run["water"].set("level", 0))
        assert [(await run["water"].set("level", it)).index for it in (5, 0)] == [2, 3]


@pytest.mark.parametrize(
    ("name", "args", "expected"),
    [("write", {}, False), ("write", {"how": "add"}, True), ("add", {}, True), ("refine", {}, True)],
)
def test_only_what_would_do_more_a_second_time_is_watched(name, args, expected):
    commands = {it: CommandSpec({}, builtin=it != "refine") for it in ("write", "add", "refine")}
    find = {"water": SimpleNamespace(spec=replace(WATER, commands=commands))}.get
    parts = [{"object": "water", "command": it, "args": own} for it, own in [("write", {}), (name, args)]]
    assert accumulates(find, "water", name, args) == accumulates(find, "", "all", {"commands": parts}) == expected
    assert [accumulates(find, "", it, {}) for it in ("pause", "save", "advance", "schedule")] == [0, 0, 1, 1]


async def test_each_of_several_equal_cancelled_commands_has_its_retry(tmp_path):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=60) as run:
        await give_up(*[run["water"].add("level", 1) for _ in range(3)])
        for index in (1, 2, 3):
            with pytest.raises(livesteer.Unavailable, match="was not sent again") as raised:
                await run["water"].add("level", 1)
            assert await raised.value.ticket.settle() == index
        assert (await run["water"].add("level", 1)).index == 4


@pytest.mark.parametrize("use", ["wait", "withdraw"])
async def test_a_ticket_that_is_used_after_its_ack_lets_the_next_equal_command_pass(tmp_path, use):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=60) as run:
        await give_up(sending := run["water"].add("level", 1))
        assert (await run["water"].add("level", 2)).index == 2
        await getattr(sending.ticket, use)()
        assert (await run["water"].add("level", 1)).index == 3
