"""The loop stands still for a quick sync, and never for long."""

import asyncio
import gc
import itertools
import threading
from functools import partial

import pytest

from livesteer.log import thread
from livesteer.log.thread import DiskThread


async def test_a_quick_job_is_answered_before_the_loop_does_anything_else(monkeypatch):
    monkeypatch.setattr(thread, "HOLD_S_MAX", 60)
    ran = []
    asyncio.get_running_loop().call_soon(ran.append, "other work")
    assert await DiskThread().run(threading.get_ident, hold=True) != threading.get_ident() and not ran


async def test_a_disk_that_hangs_lets_the_loop_go_on_and_cancelled_jobs_keep_their_order():
    disk, mended, done = DiskThread(), threading.Event(), []
    work = [mended.wait, *(partial(done.append, number) for number in range(3))]
    jobs = [asyncio.ensure_future(disk.run(it, hold=True)) for it in work]
    await asyncio.sleep(0.01)
    assert not done and jobs.pop(2).cancel()
    mended.set()
    assert await asyncio.gather(*jobs) == [True, None, None] and done == [0, 1, 2]


async def test_the_loop_stands_still_for_only_a_share_of_its_time(monkeypatch):
    clock = itertools.count(100, 0.001)  # so every wait takes a millisecond, and nothing else takes longer
    monkeypatch.setattr(thread, "monotonic", lambda: next(clock))
    monkeypatch.setattr(thread, "HOLD_S_MAX", 60)
    disk = DiskThread()
    for _ in range(1000):
        await disk.run(int, hold=True)
    waits = round((next(clock) - 100) * 1000) - 1000  # a wait reads the clock a second time
    assert 100 <= waits <= 130


@pytest.mark.parametrize("hold", [True, False])
async def test_errors_reach_the_caller_and_the_thread_ends_with_its_owner(hold):
    disk = DiskThread()
    with pytest.raises(ZeroDivisionError):
        await disk.run(lambda: 1 / 0, hold)
    worker = await disk.run(threading.current_thread, hold)
    del disk
    gc.collect()
    worker.join(60)
    assert not worker.is_alive()
