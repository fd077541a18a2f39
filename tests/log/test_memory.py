"""The state machine under seeded faults, and its bounds."""

import asyncio
import random

import pytest

from livesteer.log import CommandLog, Refusal, command_log, state
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.model.entries import Outcome
from livesteer.model.errors import Unavailable
from tests.log.helpers import Sender, check_log, command


@pytest.mark.parametrize("seed", range(10))
async def test_lost_requests_lost_answers_and_restarts_change_nothing(seed, frequent_snapshots):
    chance, disk, loss = random.Random(seed), MemoryDisk(), 0.0

    def delay():
        if chance.random() < loss:
            raise Unavailable("lost")
        return chance.choice([0, 0, 0, 0.001])

    logs = [await CommandLog.open(MemoryStore(disk, delay), "run", writer) for writer in range(3)]
    senders = [Sender(f"client{number}", logs, seed) for number in range(5)]
    for _ in range(40):
        loss = 0.1
        sending = asyncio.gather(*(sender.send() for sender in senders))
        await asyncio.sleep(delay_s := chance.random() / 1000)
        if delay_s < 0.0003:
            writer, loss = chance.randrange(3), 0.0
            await logs[writer].close()
            logs[writer] = await CommandLog.open(MemoryStore(disk, delay), "run", writer)
        await sending
    loss = 0.0
    assert sum(sender.doubts for sender in senders) and disk.snapshot
    for log in logs:
        await check_log(log, senders)
        await log.close()


async def test_a_store_that_went_back_is_not_written_to():
    disk = MemoryDisk()
    log = await CommandLog.open(MemoryStore(disk), "run")
    for seq in (1, 2):
        await log.submit(command("a", seq))
    del disk.records[1:]
    with pytest.raises(Unavailable, match="rolled back"):
        await log.submit(command("a", 3))
    newcomer = await CommandLog.open(MemoryStore(disk), "run", 1)
    for seq in (1, 2):
        await newcomer.submit(command("b", seq))
    with pytest.raises(Unavailable, match="doesn't follow"):
        await log.submit(command("a", 3))
    assert "doesn't follow" in log.problem and len(disk.records) == 3
    await asyncio.gather(log.close(), newcomer.close())


async def test_the_queue_and_the_client_table_are_bounded(monkeypatch):
    monkeypatch.setattr(command_log, "QUEUE_MAX", 2000)
    monkeypatch.setattr(state, "CLIENT_BYTES_MAX", 100_000)
    monkeypatch.setattr(state, "SNAPSHOT_EVERY_BYTES", 1)
    disk = MemoryDisk()
    log = await CommandLog.open(MemoryStore(disk), "run")
    wordy = Refusal("bad_request", "x" * 100_000)
    futures = [log.submit(command("a", seq, refusal=wordy)) for seq in range(1, 2002)]
    assert "too many requests" in str(futures[-1].exception())
    await asyncio.gather(*futures, return_exceptions=True)
    await log.close()
    assert len(disk.snapshot) < 101_000


async def test_a_slow_gateway_gets_its_turn_beside_a_busy_one():
    disk = MemoryDisk()
    busy = await CommandLog.open(MemoryStore(disk), "run", 0)
    slow = await CommandLog.open(MemoryStore(disk, lambda: 0.005), "run", 1)
    answer, seq = slow.submit(command("slow", 1)), 0
    while not answer.done():
        seq += 1
        await busy.submit(command("busy", seq))
        await busy.save_outcomes(1, [Outcome(index + 1, 0) for index in range(busy.saved, busy.head)])
    assert await answer and slow.conflicts
    await asyncio.gather(busy.close(), slow.close())


async def test_a_snapshot_that_its_writer_never_saved_is_made_on_opening(frequent_snapshots):
    disk = MemoryDisk()
    log = await CommandLog.open(MemoryStore(disk), "run")
    for seq in range(1, 121):
        await log.submit(command("a", seq))
    await log.close()
    lost, disk.snapshot = disk.snapshot, None
    await (await CommandLog.open(MemoryStore(disk), "run", 1)).close()
    assert lost and disk.snapshot == lost
