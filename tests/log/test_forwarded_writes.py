"""Gateways on slow disks leave their writing to one of them, whatever becomes of the forwarded writes."""

import asyncio
from random import Random

import pytest

from livesteer.log import CommandLog, Refused, command_log
from livesteer.log.memory import MemoryDisk
from livesteer.model.entries import Outcome
from livesteer.model.errors import BadRequest, Unavailable
from tests.log.helpers import NO, Sender, check_log, command
from tests.support.log.forwarded_writes import FastPath, SlowStore


@pytest.fixture
async def logs():
    disk = MemoryDisk()
    opened = [await CommandLog.open(SlowStore(disk), "run", writer) for writer in range(3)]
    yield opened
    for log in opened:
        await log.close()


async def test_one_gateway_writes_and_the_sender_gives_the_same_answers(logs, monkeypatch):
    monkeypatch.setattr(command_log, "FORWARDED_WRITE_S", 600)
    writer, sender, _ = logs
    sender.fast_path, sender.store.append = FastPath(writer), None
    assert await sender.submit(command("a", 1)) == await sender.submit(command("a", 1)) == 1
    assert await sender.save_outcomes(1, [Outcome(1, 5)]) == writer.saved == 1
    with pytest.raises(Refused, match="no such field"):
        await sender.submit(command("a", 2, refusal=NO))
    with pytest.raises(Unavailable, match="came before"):
        await sender.submit(command("a", 4))
    with pytest.raises(BadRequest, match="not the run's current attempt"):
        await sender.save_outcomes(2, [Outcome(1, 5)])


@pytest.mark.parametrize("seed", range(5))
async def test_forwarded_writes_may_be_lost_late_repeated_or_sent_in_a_circle(logs, monkeypatch, seed):
    monkeypatch.setattr(command_log, "FORWARDED_WRITE_S", 0.005)
    monkeypatch.setattr(command_log, "FORWARDED_WRITE_SYNCS", 0)
    random = Random(seed)
    for index, log in enumerate(logs):
        log.fast_path = FastPath(logs[index - 1], lambda: random.choices((0, 0, 0.002, 0.03), k=random.randrange(3)))
    senders = [Sender(f"client{number}", logs, seed) for number in range(4)]
    for _ in range(20):
        await asyncio.gather(*(sender.send() for sender in senders), random.choice(logs).refresh())
    await check_log(logs[0], senders)
    assert all(log.fast_path.misses for log in logs)
