"""What a restored log tells a client whose command was on its way during the restore."""

from __future__ import annotations

import pytest
from msgspec.structs import replace

from livesteer.log import CommandLog
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.model.errors import BadRequest, Unavailable
from tests.log.helpers import checkpoint, command, fill


@pytest.fixture
async def restored():
    """A closed run's log of two commands, restored; its own checkpoint; and a later one, which has a third."""
    logs = [await CommandLog.open(MemoryStore(MemoryDisk()), "run") for _ in range(2)]
    saved = []
    for log, steps in zip(logs, ([1, 2], [1, 2, 7]), strict=True):
        await fill(log, len(steps), steps)
        saved.append(replace(await checkpoint(log, steps[-1] + 1, steps), attempt=1))
    await logs[0].seal(1)
    await logs[0].begin_epoch(1)
    yield logs[0], *saved
    for log in logs:
        await log.close()


async def code_for_the_third(log: CommandLog) -> str:
    assert await log.submit(command("filler", 2, born=1)) == 2
    with pytest.raises(Unavailable) as raised:
        await log.submit(command("filler", 3, born=1))
    return raised.value.code


async def test_a_command_that_the_resumed_run_lacks_may_be_sent_again_and_no_checkpoint_brings_it_back(restored):
    log, own, later = restored
    assert await code_for_the_third(log) == "unavailable"
    await log.begin_attempt("second", own)
    assert await code_for_the_third(log) == "unlogged"
    with pytest.raises(BadRequest):
        await log.begin_attempt("third", later)


async def test_a_command_that_a_newer_checkpoint_may_hold_stays_in_doubt(restored):
    log, _, later = restored
    await log.begin_attempt("second", later)
    assert await code_for_the_third(log) == "forgotten"
    await log.begin_epoch(2)
    await log.begin_attempt("third", later)
    assert await code_for_the_third(log) == "forgotten"


async def test_a_name_that_was_taken_while_the_log_was_empty_is_old_too(restored):
    log, _, later = restored
    empty = await CommandLog.open(MemoryStore(MemoryDisk()), "run")
    first = command("early", 1, born=empty.birth)
    assert await empty.submit(first) == 1
    await empty.close()
    await log.begin_attempt("second", later)
    with pytest.raises(Unavailable) as raised:
        await log.submit(first)
    assert raised.value.code == "forgotten"


async def test_going_back_behind_a_restore_drops_all_that_was_acked_or_renamed_since():
    """The run had gone on from a backup of one command. A backup of three is then found, and restored instead."""
    first, log = [await CommandLog.open(MemoryStore(MemoryDisk()), "run") for _ in range(2)]
    await fill(first, 1, [1])
    await fill(log, 3, [1, 2, 7])
    await log.begin_epoch(2, [await first.begin_epoch(1)])
    await log.begin_attempt("third", None)
    assert log.has_lost(first.epoch, 2) and not log.has_lost(0, 3) and not log.has_lost(log.epoch, 4)
    with pytest.raises(Unavailable) as raised:
        await log.submit(command("renamed", 1, born=first.birth))
    assert raised.value.code == "forgotten"
    for each in (first, log):
        await each.close()
