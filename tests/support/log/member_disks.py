"""The helpers that tests/log/test_member_disks.py shares with other tests."""

import asyncio
from contextlib import suppress

import pytest

from livesteer.log import open_log
from livesteer.model.errors import Unavailable
from tests.log.helpers import all_entries, command
from tests.log.members import Members, until


@pytest.fixture
def start(tmp_path):
    made = []

    def start(count=3):
        made.append(members := Members(tmp_path, count))
        members.start(*members.all)
        return members

    yield start
    for members in made:
        members.close()
        for index in members.all:
            print(*(line[:300] for line in members.said(index).splitlines() if " etcd " not in line[:30]), sep="\n")


async def steer(members, count, filler=0):
    """Logs commands up to `count`, and waits until all have them. `filler` entries push them into a snapshot."""
    await members.whole()
    log = await open_log(members.cluster, members.folder)
    for seq in range(log.head + 1, count + 1):
        await until(lambda seq=seq: acked(log, seq))
    for _ in range(filler // 25):
        await asyncio.gather(*(log.store.etcd.call("kv/put", {"key": b"filler"}) for _ in range(25)))
    await log.close()
    await members.whole()


async def acked(log, seq, client="client"):
    with suppress(Unavailable):
        return await log.submit(command(client, seq))


async def count_commands(members):
    await members.whole()
    log = await open_log(members.cluster, members.folder)
    try:
        return len(await all_entries(log))
    finally:
        await log.close()


def happens(condition):
    return until(lambda: asyncio.sleep(0, condition()), 60)


def newest(members, index):
    return max(members.disk(index).glob("data-*"))
