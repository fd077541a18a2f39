import asyncio
import os
import time

import pytest

from livesteer.agent.listener import Listener
from livesteer.frames.late_bell import LateBell


@pytest.fixture
def folder(tmp_path):
    (path := tmp_path / ("long" * 40)).mkdir()
    return path


def listen(folder, heard):
    def rung(bell):
        os.read(bell, 8)
        heard.put_nowait(time.monotonic())

    return Listener(folder, rung, pytest.fail)


async def test_each_press_is_heard_once_and_no_sooner_than_a_millisecond(folder):
    heard = asyncio.Queue()
    listener, bell = listen(folder, heard), LateBell(folder)
    for _ in range(20):
        pressed_at = time.monotonic()
        assert bell.press(listener.number)
        assert await asyncio.wait_for(heard.get(), 5) >= pressed_at + 0.001
    await asyncio.sleep(0.02)
    assert heard.empty()
    listener.close()
    bell.close()


async def test_a_bell_finds_a_new_listener_and_says_when_there_is_none(folder):
    files, heard, bell = len(os.listdir("/proc/self/fd")), asyncio.Queue(), LateBell(folder)
    assert not bell.press(1)
    for _ in range(2):
        listener = listen(folder, heard)
        for _ in range(2):
            assert bell.press(listener.number)
            await asyncio.wait_for(heard.get(), 5)
            listener.forget_ranks()
        listener.close()
        assert not bell.press(listener.number)
    bell.close()
    assert len(os.listdir("/proc/self/fd")) == files


async def test_bells_never_wait_for_a_frozen_listener(folder):
    listener, bell = listen(folder, asyncio.Queue()), LateBell(folder)
    assert not all(bell.press(number) for number in range(1, 5000))
    listener.close()
    bell.close()
