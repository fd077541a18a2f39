"""The log's members repair themselves even if they all stop in the middle of a repair."""

import asyncio
import shutil
from contextlib import AsyncExitStack

from livesteer.launch.claims import Claims
from livesteer.launch.plan import plan_cluster
from livesteer.log.etcd_process import member_folder
from livesteer.log.member import Member
from livesteer.log.member_disk import Disk
from livesteer.model.cluster import LogPlace

HOST = "127.0.0.1"


async def run_until(cluster, folder, done):
    members = [Member(cluster, index, folder) for index in range(3)]
    async with AsyncExitStack() as stack, asyncio.timeout(90.0):
        for member in members:
            await member.start()
            stack.push_async_callback(member.close)
        while not done(members):
            await asyncio.sleep(0.02)


def all_vote(members):
    return all(member.state == "voting" for member in members)


async def test_a_learner_that_has_caught_up_never_restarts_the_log(tmp_path, monkeypatch):
    """Its disk goes as far as the founder's, and it comes first in the list, but etcd can't start alone from it."""
    caught_up = []

    async def never_promote(member, seat):
        caught_up.append(member)
        return False

    with Claims() as claims:
        cluster = plan_cluster(["node0"], [HOST] * 3, [HOST], claims.port, LogPlace())
        await run_until(cluster, tmp_path, all_vote)
        for index in (0, 1):
            shutil.rmtree(member_folder(cluster, tmp_path, index))
        with monkeypatch.context() as patch:
            patch.setattr(Member, "_promote", never_promote)
            await run_until(cluster, tmp_path, lambda members: caught_up.count(members[0]) >= 10)
        await run_until(cluster, tmp_path, all_vote)


async def test_a_disk_that_holds_its_promotion_counts_though_its_supervisor_never_knew(tmp_path):
    with Claims() as claims:
        cluster = plan_cluster(["node0"], [HOST] * 3, [HOST], claims.port, LogPlace())
        await run_until(cluster, tmp_path, all_vote)
    disk = Disk(member_folder(cluster, tmp_path, 1))
    before = disk.counted()
    (before[0] / "catching-up").touch()
    assert disk.counted() == before
