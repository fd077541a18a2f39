"""The run's own etcd on disks that are damaged, stale or mislaid, and with five members."""

import asyncio
import os
import shutil
import signal
import time
from contextlib import AsyncExitStack, closing, suppress
from urllib.parse import urlsplit

import google_crc32c
import pytest

from livesteer.log import open_log, wal
from livesteer.log.certificates import tls_context
from livesteer.log.etcd import closed_key
from livesteer.log.etcd_client import connect
from livesteer.log.etcd_process import _SETTINGS
from livesteer.log.founding import MemberReport
from livesteer.log.member import TICK_S, Member
from livesteer.log.member_disk import copy_for_restart
from livesteer.log.membership import Voice
from livesteer.log.others import report_of
from tests.log.members import Members, until
from tests.support.log.member_disks import (
    acked,
    count_commands,
    happens,
    newest,
    start,  # noqa: F401
    steer,
)

# ruff: noqa: F811


def spoil_record(data):
    """In place, so that a running etcd sees it too."""
    with open(data / "member/snap/db", "r+b") as file:
        content, at = file.read(), 0
        assert b"client 2 " in content
        while (at := content.find(b"client 2 ", at + 1)) > 0:
            os.pwrite(file.fileno(), b"k", at)


def spoil_journal(data):
    file = wal.read_tail(data).file
    with open(file, "r+b") as journal:
        os.pwrite(journal.fileno(), b"k", journal.read(1 << 20).index(b"client 2 "))


HARMS = {
    "record": spoil_record,
    "journal": spoil_journal,
    "short database": lambda data: os.truncate(data / "member/snap/db", 8192),
    "no database": lambda data: (data / "member/snap/db").unlink(),
}


@pytest.mark.parametrize("harm", HARMS)
async def test_the_first_members_damaged_disk_is_kept_and_never_copied(start, harm):
    members = start()
    await steer(members, 5, _SETTINGS["snapshot-count"] if harm in ("record", "no database") else 0)
    members.close()
    HARMS[harm](newest(members, 0))
    members.start(*members.all)
    assert await asyncio.wait_for(count_commands(members), 60) == 5
    await happens(lambda: any(members.disk(0).glob("kept-*")))
    assert "is damaged" in members.said(0)
    await happens(lambda: all(len(list(members.disk(index).glob("data-*"))) == 1 for index in members.all))


async def test_damage_on_a_running_leader_does_not_spread_to_those_that_join(start):
    members = start()
    await steer(members, 5, _SETTINGS["snapshot-count"] * 3)
    leader = await members.leader()
    spoil_record(newest(members, leader))
    assert await count_commands(members) == 5
    for index in members.all:
        if index != leader:
            members.kill(index)
            members.start(index)
            await members.whole()
    members.close()
    members.start(*members.all)
    assert await asyncio.wait_for(count_commands(members), 60) == 5


async def test_one_sound_disk_does_not_overrule_two_that_cannot_be_read(start):
    members = start()
    await steer(members, 3)
    members.kill(2)
    log = await open_log(members.cluster, members.folder)
    await until(lambda: acked(log, 4))
    await log.close()
    members.close()
    files = [wal.read_tail(newest(members, index)).file for index in (0, 1)]
    for index, file in enumerate(files):
        shutil.copy(file, members.folder / f"sound{index}")
        spoil_journal(newest(members, index))
    members.start(*members.all)
    await happens(lambda: "too few disks are sound" in members.said(2))
    shutil.copy(members.folder / "sound1", files[1])
    assert await count_commands(members) == 4


@pytest.mark.parametrize("role", ["leader", "follower"])
async def test_a_member_that_has_heard_of_its_own_removal_can_restart_the_log(start, role):
    members = start()
    await steer(members, 3, _SETTINGS["snapshot-count"] if role == "leader" else 0)
    index = (await members.leader() + (role == "follower")) % 3
    others = [it for it in members.all if it != index]
    members.supervisors[index].send_signal(signal.SIGSTOP)
    client, place = connect(members.cluster), members.cluster.log
    async with client.session:
        voice = Voice(client, place.endpoints[others[0]], members.cluster)

        async def is_removed():
            roll = await until(voice.roll)
            found = [it for it in roll.members if place.peers[index] in it.peers]
            return not found or await voice.remove(roll, found[0])

        await until(is_removed)
    members.close()
    for other in others:
        members.wipe(other)
    members.start(*members.all)
    assert await asyncio.wait_for(count_commands(members), 60) == 3
    await steer(members, 4)
    members.close()
    members.wipe(index)
    members.start(*members.all)
    assert await count_commands(members) == 4
    assert not any("is damaged" in members.said(it) for it in members.all)


def test_a_removed_members_copy_has_a_new_id_in_every_file_and_all_its_entries(tmp_path):
    """etcd 3.6 would find the old id among the removed in its database. Here a new file was begun after the removal."""
    removal = b"\x08\x01\x10\x02\x18\x01\x22\x04\x10\x01\x18\x07"
    entries, crc = [removal, b"\x08\x00\x10\x02\x18\x02"], 0
    for folder in ("wal", "snap"):
        (tmp_path / "data/member" / folder).mkdir(parents=True)
    for number, entry in enumerate(entries):
        frames = wal._frame(wal._CRC, b"", crc)
        for kind, payload in ((wal._METADATA, b"\x08\x07\x10\x09"), (wal._ENTRY, entry)):
            frames += wal._frame(kind, payload, crc := google_crc32c.extend(crc, payload))
        (tmp_path / f"data/member/wal/{number}.wal").write_bytes(frames)
    copy_for_restart(tmp_path / "data", tmp_path / "copy")
    first, second = [list(wal._records(it.read_bytes())) for it in sorted(tmp_path.glob("copy/member/wal/*"))]
    (names,) = {payload for kind, payload, *_ in first + second if kind == wal._METADATA}
    assert wal.fields_of(names)[1] != 7 and wal.fields_of(names)[2] == 9
    assert [payload for kind, payload, *_ in first + second if kind == wal._ENTRY] == entries
    assert second[0][2] == first[-1][2] and second[-1][0] == wal._STATE
    assert wal.read_tail(tmp_path / "data").is_removed and not wal.read_tail(tmp_path / "copy").is_removed


async def test_a_stale_disk_does_not_win_by_its_term(start):
    members = start()
    await steer(members, 2)
    members.close()
    for _ in range(3):  # restarts that the others never join raise the term on one disk alone
        tail = wal.read_tail(newest(members, 0))
        wal.commit_all(tail, tail.term_seen + 10)
    members.disk(0).rename(members.folder / "backup0")
    members.start(*members.all)
    await steer(members, 5)
    members.close()
    members.roll_back(0)
    append_empty_entry(wal.read_tail(newest(members, 0)))
    members.start(*members.all)
    assert await count_commands(members) == 5


def append_empty_entry(tail):
    """As a leader does on its election."""
    entry = b"\x08\x00\x10" + wal._varint(tail.term_seen) + b"\x18" + wal._varint(tail.index + 1)
    crc = wal.google_crc32c.extend(tail.crc, entry)
    record = b"\x08\x02\x10" + wal._varint(crc) + b"\x1a" + wal._varint(len(entry)) + entry
    padding = -len(record) % 8
    with open(tail.file, "r+b") as file:
        file.seek(tail.offset)
        file.write(len(record).to_bytes(7, "little") + bytes([padding and 0x80 | padding]) + record + bytes(padding))


@pytest.mark.parametrize("meanwhile", [0, 2])
async def test_a_member_keeps_its_disk_when_the_log_that_it_joins_lacks_its_records(start, meanwhile):
    """As when all were started without their --data. It goes back to that disk, unless the log has gone on since."""
    members = start()
    await steer(members, 5)
    members.close()
    for index in members.all:
        members.disk(index).rename(members.folder / f"backup{index}")
    members.start(*members.all)
    await members.whole()
    members.kill(1)
    members.roll_back(1)
    members.start(1)
    await happens(lambda: "to go back to that folder" in members.said(1))
    if meanwhile:
        log = await open_log(members.cluster, members.folder)
        for seq in range(1, meanwhile + 1):
            await until(lambda seq=seq: acked(log, seq, "another"))
        await log.close()
        await happens(lambda: any(members.disk(1).glob("kept-*")))
    members.close()
    members.start(*members.all)
    assert await count_commands(members) == (meanwhile or 5)


async def test_a_disk_that_is_ahead_by_one_acked_record_is_not_set_aside(start):
    members = start()
    await steer(members, 2)
    members.close()
    for index in members.all:
        shutil.copytree(members.disk(index), members.folder / f"stale{index}")
    members.start(*members.all)
    await members.whole()
    log = await open_log(members.cluster, members.folder, 0, members.folder)
    await until(lambda: acked(log, 3))
    await log.close()
    await members.whole()
    members.close()
    for index in members.all:
        members.disk(index).rename(members.folder / f"backup{index}")
        (members.folder / f"stale{index}").rename(members.disk(index))
    members.start(*members.all)
    await members.whole()
    members.kill(1)
    members.roll_back(1)
    members.start(1)
    await happens(lambda: "to go back to that folder" in members.said(1) or any(members.disk(1).glob("last-*")))
    members.close()
    members.start(*members.all)
    assert await count_commands(members) == 3


async def test_a_connection_to_a_waiting_member_does_not_outlive_the_wait(tmp_path):
    """The gateway would reuse it for every probe, and never hear the etcd that has the port by then."""
    cluster = Members(tmp_path).cluster
    member, url = Member(cluster, 0, tmp_path), urlsplit(cluster.log.endpoints[0])
    async with member._waiting():
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.sleep(0.1)
    with closing(writer), suppress(ConnectionError):
        await writer.start_tls(tls_context(cluster, []), server_hostname=url.hostname)
        writer.write(b"GET /v3/maintenance/status HTTP/1.1\r\nHost: member\r\n\r\n")
        await asyncio.wait_for(reader.read(), 20)
        assert reader.at_eof()


async def test_a_relayed_question_does_not_outlive_the_wait(tmp_path, monkeypatch, caplog):
    """aiohttp prints a traceback if a handler ends just as the time for stopping runs out, as on a busy machine."""
    cluster, loop = Members(tmp_path).cluster, asyncio.get_running_loop()
    relaying, answered = asyncio.Event(), asyncio.Event()

    async def relay(*_):
        relaying.set()
        await answered.wait()
        return MemberReport("waiting")

    monkeypatch.setattr("livesteer.log.member.report_of", relay)
    monkeypatch.setattr("livesteer.log.others.ASK_S", 20)
    member = Member(cluster, 0, tmp_path)
    member._client = client = connect(cluster)
    async with client.session:
        async with member._waiting():
            asking = asyncio.create_task(report_of(client.session, cluster, 1, via=0))
            await relaying.wait()
            loop.call_later(0.5 * TICK_S, time.sleep, 2 * TICK_S)
            loop.call_later(0.9 * TICK_S, answered.set)
        await asking
    assert not [it.exc_info for it in caplog.records if it.exc_info]


async def test_with_four_voters_of_five_each_may_restart(start):
    members = start(5)
    await steer(members, 1)
    members.kill(4)
    client, place = connect(members.cluster), members.cluster.log
    log = await open_log(members.cluster, members.folder)

    async def voters_are(*indices):
        roll = await Voice(client, place.endpoints[0], members.cluster).roll()
        return roll and sorted(it.peers[0] for it in roll.voters) == sorted(place.peers[it] for it in indices)

    async with client.session:
        await until(lambda: make_learner(Voice(client, place.endpoints[0], members.cluster), place.peers[4]))
        for seq, index in enumerate((3, 0, 1, 2), 2):
            members.kill(index)
            members.start(index)
            await until(lambda index=index: members.ask(index, "kv/range", {"key": b"none"}), 60)
            await until(lambda seq=seq: acked(log, seq))
            await until(lambda: voters_are(0, 1, 2, 3))
        members.start(4)
        await until(lambda: voters_are(*members.all))
    await log.close()
    assert await count_commands(members) == 5


async def test_five_members_take_no_command_on_two_or_three_voters(tmp_path, monkeypatch):
    members, join = Members(tmp_path, 5), Member._join_as_learner
    supervisors, let_in = [Member(members.cluster, index, tmp_path) for index in members.all], []
    monkeypatch.setattr(
        Member, "_join_as_learner", lambda it, *args: join(it, *args) if it in let_in else asyncio.sleep(0)
    )
    async with AsyncExitStack() as stack:
        for supervisor in supervisors:
            await supervisor.start()
            stack.push_async_callback(supervisor.close)
        for supervisor in supervisors[1:4]:
            await asyncio.sleep(1)
            await happens(lambda: supervisors[0].state == "voting")
            assert "kvs" in await until(lambda: members.ask(0, "kv/range", {"key": closed_key("run")}))
            let_in.append(supervisor)
            await happens(lambda supervisor=supervisor: supervisor.state == "voting")
        log = await open_log(members.cluster, tmp_path)
        await until(lambda: acked(log, 1))
        await log.close()


async def test_two_of_five_that_count_at_once_cannot_both_leave(start):
    members = start(5)
    await steer(members, 1)
    members.kill(3, 4)
    client, place = connect(members.cluster), members.cluster.log
    async with client.session:
        voice = Voice(client, place.endpoints[0], members.cluster)
        stale = await until(voice.roll)
        await until(lambda: make_learner(voice, place.peers[3]))
        assert not await voice.make_learner(stale, place.peers[4])
        await until(lambda: make_learner(voice, place.peers[4]))
        await voice.remove_a_placeholder()
        assert len((await until(voice.roll)).voters) == 4
    members.start(3, 4)
    await steer(members, 2)


async def make_learner(voice, peer):
    return await voice.make_learner(await until(voice.roll), peer)


@pytest.mark.parametrize("restart", ["ended", "killed", "killed and wiped"])
@pytest.mark.parametrize("second", [0, 1])
async def test_with_one_member_gone_another_may_restart(start, second, restart):
    members = start()
    await steer(members, 1)
    log = await open_log(members.cluster, members.folder)
    members.kill(2)
    await until(lambda: acked(log, 2))
    if restart == "ended":
        members.supervisors[second].terminate()
        members.supervisors[second].wait()
    else:
        await happens(lambda: "removed the absent" in members.said(0) + members.said(1))
    members.kill(second)
    if "wiped" in restart:
        members.wipe(second)
    members.start(second)
    assert await until(lambda: acked(log, 3), 60) == 3
    await log.close()
    members.start(2)
    assert await count_commands(members) == 3


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="bug 38: two killed members can't show that neither is an old copy"
)
async def test_two_sound_members_reopen_the_log_after_all_have_been_killed(start):
    members = start()
    await steer(members, 1)
    members.close()
    members.start(0, 1)
    await until(lambda: members.ask(0, "kv/range", {"key": b"none"}), 8)


@pytest.mark.parametrize("is_late", [True, False])
async def test_after_a_restart_one_member_may_stop(start, is_late):
    members = start()
    await steer(members, 1)
    members.close()
    members.start(*members.all)
    founders = await happens(lambda: [it for it in members.all if "has the furthest disk" in members.said(it)])
    second, third = [it for it in members.all if it != founders[0]]
    if is_late:
        members.supervisors[third].send_signal(signal.SIGSTOP)  # which stands in for a long copy
    else:
        await members.whole()
    log = await asyncio.wait_for(open_log(members.cluster, members.folder), 120)
    try:
        await until(lambda: acked(log, 2))
        members.kill(second)
        members.supervisors[third].send_signal(signal.SIGCONT)
        assert await until(lambda: acked(log, 3), 20 if is_late else 120) == 3
    finally:
        await log.close()


async def test_a_record_that_comes_just_before_the_log_opens_is_written(start, monkeypatch):
    members = start()
    await steer(members, 1)
    log = await open_log(members.cluster, members.folder)
    etcd, transact = log.store.etcd, log.store.etcd.transact

    async def transact_and_open(*arguments):
        answer = await transact(*arguments)
        await etcd.call("kv/deleterange", {"key": closed_key("run")})
        return answer

    for supervisor in members.supervisors.values():  # or they would open it
        supervisor.send_signal(signal.SIGSTOP)
    await etcd.call("kv/put", {"key": closed_key("run"), "value": b"1"})
    monkeypatch.setattr(etcd, "transact", transact_and_open)
    try:
        assert await log.store.append(log.position + 1, b"record" * 8, log._state.link) == [b"record" * 8]
    finally:
        await log.close()
