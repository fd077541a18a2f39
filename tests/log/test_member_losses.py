"""A member's machine is lost for good: the others go on by the marks, or another takes its place."""

import asyncio
import errno
import shutil
import signal
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from livesteer.log import open_log
from livesteer.log.marks import MarkFile
from livesteer.model.cluster import FILE_NAME
from tests.log.members import Members, free_ports, until
from tests.support.log.member_disks import acked, count_commands, happens, start, steer
from tests.support.log.member_pairs import freeze, log_up_to, stays_closed
from tests.support.log.members import load

__all__ = ["start"]

REMOVES_NOBODY = """
import asyncio
from livesteer.log import member, others

others.Others.remove_the_gone = lambda *_: asyncio.sleep(0)
member.main()
"""
FIRST_AND_LAST_ARE_PARTED = """
import asyncio, sys, aiohttp
from livesteer.log import member

request, index = aiohttp.ClientSession._request, int(sys.argv[2])
far = member.load_cluster(sys.argv[1]).log.endpoints[2 - index]

async def unless_cut(session, method, url, **options):
    await asyncio.sleep(3600 * (index != 1 and url.startswith(far)))
    return await request(session, method, url, **options)

aiohttp.ClientSession._request = unless_cut
member.main()
"""


@pytest.mark.parametrize(("how", "restarted"), [("end", (0, 1)), ("kill", (0, 2)), ("kill", (0, 1, 2))])
async def test_the_log_reopens_though_two_members_cannot_hear_each_other(start, monkeypatch, how, restarted):
    """Only the supervisors are parted here. experiments/log_cut_and_ended.py cuts their etcds' link too."""
    monkeypatch.setattr("tests.log.members._MEMBER", FIRST_AND_LAST_ARE_PARTED)
    members = start()
    await steer(members, 3)
    getattr(members, how)(*restarted)
    members.start(*restarted)
    await log_up_to(members, 5)
    assert await count_commands(members) == 5


@pytest.mark.parametrize("restarted", [(0,), (0, 1)])
async def test_two_go_on_after_a_restart_though_the_third_has_only_just_fallen_silent(start, restarted):
    members = start()
    await steer(members, 1)
    freeze(members, 2)
    await log_up_to(members, 3)
    members.end(*restarted)
    members.start(*restarted)
    await log_up_to(members, 5)
    freeze(members, 2, signal.SIGCONT)
    assert await count_commands(members) == 5


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 38: a killed member may be an old copy")
@pytest.mark.parametrize("restarted", [(0,), (0, 1)])
async def test_they_also_go_on_after_a_kill(start, monkeypatch, restarted):
    monkeypatch.setattr("tests.log.members._MEMBER", REMOVES_NOBODY)
    members = start()
    await steer(members, 1)
    await members.whole()
    freeze(members, 2)
    await log_up_to(members, 3)
    members.kill(*restarted)
    members.start(*restarted)
    try:
        await asyncio.wait_for(log_up_to(members, 5), 20)
    except TimeoutError:
        pytest.fail("the log has stayed closed")
    freeze(members, 2, signal.SIGCONT)
    assert await count_commands(members) == 5


@pytest.mark.parametrize("marks", ["restored", "deleted"])
async def test_marks_that_went_back_with_a_disk_do_not_speak_for_the_third(start, marks):
    members = start()
    await steer(members, 1)
    folder = members.folder / "log-marks"
    members.back_up(1)
    shutil.copytree(folder, members.folder / "old-marks")
    members.kill(0)
    await log_up_to(members, 2)
    members.close()
    members.roll_back(1)
    if marks == "restored":
        shutil.rmtree(folder)
        (members.folder / "old-marks").rename(folder)
    else:
        (folder / "run-gateway0").unlink()
    members.start(0, 1)
    assert await stays_closed(members, 0, 1)
    members.start(2)
    assert await count_commands(members) == 2


async def ack_without_the_first(members):
    """Member 0 rests as one of three, and the others ack a command that no mark has."""
    members.end(0)
    await log_up_to(members, 2)
    (members.folder / "log-marks" / "run-gateway0").unlink()


@pytest.mark.parametrize("disk", ["as it was left", "rolled back", "its seal is a copy", "it has been used since"])
async def test_two_that_rested_reopen_the_log_only_if_neither_can_have_gone_back(start, monkeypatch, disk):
    monkeypatch.setattr("tests.log.members._MEMBER", REMOVES_NOBODY)
    members, count = start(), 2
    await steer(members, 1)
    await members.whole()
    members.back_up(1)
    await ack_without_the_first(members)
    members.end(1, 2)
    folder, backup = members.folder / "log-marks", members.folder / "backup1"
    if disk == "it has been used since":
        shutil.rmtree(backup)
        shutil.copytree(members.disk(1), backup)
        members.start(1, 2)
        await log_up_to(members, count := 3)
        members.close()
        (folder / "run-gateway0").unlink()
    if disk == "its seal is a copy":
        shutil.copytree(folder.rename(members.folder / "original"), folder)
    elif disk != "as it was left":
        members.roll_back(1)
    members.start(0, 1)
    if disk == "as it was left":
        await until(lambda: members.ask(0, "kv/range", {"key": b"none"}))
    else:
        assert await stays_closed(members, 0, 1)
    members.start(2)
    assert await count_commands(members) == count


async def test_an_ack_that_no_mark_has_survives_a_rollback_while_its_other_holder_is_away(start, monkeypatch):
    def no_room(*_):
        raise OSError(errno.EDQUOT, "the run's folder is over its quota")

    members = start()
    await steer(members, 1)
    members.back_up(1)
    members.kill(0)
    with monkeypatch.context() as patch:
        patch.setattr(MarkFile, "write", no_room)
        await log_up_to(members, 2)
    members.close()
    members.roll_back(1)
    members.start(0, 1)
    with suppress(TimeoutError):  # They should wait for the third.
        await happens(lambda: any("restarts the log" in members.said(it) for it in (0, 1)))
    members.start(2)
    assert await count_commands(members) == 2


@pytest.fixture
def spare(tmp_path):
    """Starts a member at a new address, with a folder of its own. The other members' cluster.json stays as it was."""
    made = []

    def start_spare(members, index):
        place = members.cluster.log
        endpoints, peers = list(place.endpoints), list(place.peers)
        endpoints[index], peers[index] = (f"https://127.0.0.1:{port}" for port in free_ports(2))
        members.cluster.log = replace(place, endpoints=endpoints, peers=peers, version=place.version + 1)
        (folder := tmp_path / f"spare{len(made)}").mkdir()
        made.append(host := Members(folder))
        (folder / FILE_NAME).write_bytes(msgspec.json.encode(members.cluster))
        host.start(index)

    yield start_spare
    for host in made:
        host.close()


async def test_every_member_is_replaced_under_load_whether_dead_frozen_or_alive(start, spare):
    members = start()
    await members.whole()
    async with load(members) as progress:
        for index, lose in enumerate((members.kill, lambda it: freeze(members, it), lambda it: None)):
            lose(index)
            await progress()
            spare(members, index)
            ids = await members.whole()
            if index == 0:
                members.start(0)
            freeze(members, index, signal.SIGCONT)
            await happens(lambda index=index: "has been replaced" in members.said(index))
            assert await members.whole() == ids


async def test_a_replacement_reopens_a_log_whose_members_are_waiting_for_the_lost_one(start, spare):
    members = start()
    await steer(members, 3)
    members.close()
    shutil.rmtree(members.folder / "log-marks")
    members.start(0, 1)
    spare(members, 2)
    assert await count_commands(members) == 3
    members.close()
    members.start(0, 1)
    log = await asyncio.wait_for(open_log(members.cluster, members.folder), 120)
    assert await until(lambda: acked(log, 4)) == 4
    await log.close()
