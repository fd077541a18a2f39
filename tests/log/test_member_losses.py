"""A member's machine is lost for good: the others go on by the marks, or another takes its place."""

import asyncio
import errno
import shutil
import signal
from contextlib import suppress
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from livesteer.log import open_log
from livesteer.log.founding import ABSENT_S, MemberReport
from livesteer.log.marks import MarkFile
from livesteer.log.member import Member
from livesteer.model.cluster import FILE_NAME
from tests.log.members import Members, free_ports, until
from tests.log.test_member_disks import acked, count_commands, happens, start, steer
from tests.log.test_member_pairs import freeze, log_up_to, stays_closed
from tests.log.test_members import load

__all__ = ["start"]


@pytest.mark.parametrize("restarted", [(0,), (0, 1)])
@pytest.mark.usefixtures("no_disk_restored")
async def test_two_go_on_after_a_restart_though_the_third_has_only_just_fallen_silent(start, restarted):
    members = start()
    await steer(members, 1)
    freeze(members, 2)
    await log_up_to(members, 3)
    members.kill(*restarted)
    members.start(*restarted)
    await log_up_to(members, 5)
    freeze(members, 2, signal.SIGCONT)
    assert await count_commands(members) == 5


@pytest.mark.parametrize("marks", ["restored", "deleted"])
@pytest.mark.usefixtures("no_disk_restored")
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


@pytest.mark.usefixtures("no_disk_restored")
async def test_a_member_that_still_waits_does_not_let_restored_marks_speak_for_it(start):
    members = start()
    await steer(members, 1)
    members.close()
    (card := members.folder / "log-marks" / "run-gateway2.card").unlink()
    (members.folder / "member2.txt").unlink()
    members.start(2)
    await happens(lambda: "waits for a quorum" in members.said(2))
    assert not card.exists()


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


@pytest.mark.usefixtures("no_disk_restored")
async def test_a_founder_whose_port_has_just_shut_is_waited_for_however_long_the_disks_took(tmp_path, monkeypatch):
    """Member 0 reads its disk for a minute, and falls silent to start etcd. Member 1 is next in line."""
    member = Member(Members(tmp_path).cluster, 1, tmp_path)
    waiting, now, shut_at = MemberReport("waiting", "sound", (0, 1, 1)), 0.0, 60.0

    async def reports():
        nonlocal now
        now = max(now + 0.5, shut_at)
        return {0: MemberReport("unreachable" if now > shut_at else "reading"), 2: waiting}

    member._others = SimpleNamespace(indices=[0, 2])
    monkeypatch.setattr(member, "_now", lambda: now)
    monkeypatch.setattr(member, "_report", waiting)
    monkeypatch.setattr(member, "_reports", reports)
    for idle in ("_read_disk", "_join_as_learner"):
        monkeypatch.setattr(member, idle, lambda _: asyncio.sleep(0))
    await member._marks.leave_card(0)
    await asyncio.wait_for(member._wait_for_turn(None), 60)
    assert now >= shut_at + ABSENT_S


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
