"""The helpers that tests/log/test_member_pairs.py shares with other tests."""

import asyncio
import signal
from contextlib import suppress

from livesteer.log import open_log
from tests.log.members import until
from tests.support.log.member_disks import acked, happens


async def log_up_to(members, count):
    log = await asyncio.wait_for(open_log(members.cluster, members.folder), 120)
    try:
        for seq in range(log.head + 1, count + 1):
            assert await until(lambda seq=seq: acked(log, seq)) == seq
    finally:
        await log.close()


async def stays_closed(members, *indices):
    """For several times as long as a restart takes, from when they have all stopped."""
    before = {index: members.said(index).count("restarts the log") for index in indices}
    await happens(lambda: all("waits for a quorum" in last_words(members, index) for index in indices))
    await asyncio.sleep(8)
    return before == {index: members.said(index).count("restarts the log") for index in indices}


def last_words(members, index):
    return [line for line in members.said(index).splitlines() if f"log member {index} " in line][-1]


def freeze(members, index, number=signal.SIGSTOP):
    members.supervisors[index].send_signal(number)
    with suppress(AssertionError, ProcessLookupError):  # it has no etcd while it waits
        members.signal(index, number)
