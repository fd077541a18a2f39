"""The run's own etcd members, as real processes, with three gateways appending through the faults."""

import asyncio
import os
import signal
import sqlite3
import ssl
from contextlib import closing, suppress
from unittest import mock

import aiohttp
import psutil
import pytest
from msgspec.structs import replace

from livesteer.log import Submission, export_run, open_log, read_script, wal
from livesteer.log.certificates import AUTHORITY, CERTIFICATE, KEY, write_certificates
from livesteer.log.etcd_client import NoSpace
from livesteer.log.etcd_process import _SETTINGS, require_etcd
from livesteer.model.cluster import LogPlace
from livesteer.model.entries import Outcome
from livesteer.model.errors import Unavailable, UsageError
from tests.log.helpers import command
from tests.log.members import Members, until
from tests.support.log.members import load


@pytest.fixture
async def members(tmp_path):
    members = Members(tmp_path)
    try:
        members.start(0, 1, 2)
        await members.whole()
        yield members
    finally:
        members.close()
        for index in range(3):
            print(*(line for line in members.said(index).splitlines() if "log member" in line), sep="\n")


async def says(members, index, words):
    async def said():
        return words in members.said(index)

    await until(said)


async def test_the_leader_is_frozen_and_then_killed(members):
    async with load(members) as progress:
        leader = await members.leader()
        members.signal(leader, signal.SIGSTOP)
        await progress()
        members.signal(leader, signal.SIGCONT)
        ids, leader = await members.whole(), await members.leader()
        members.signal(leader, signal.SIGKILL)  # etcd alone: its supervisor brings it back
        await progress()
        assert (await members.whole())[leader] not in ids


async def test_every_disk_is_wiped_or_rolled_back_in_turn(members):
    async with load(members) as progress:
        members.back_up(1)
        for index, damage in enumerate((members.wipe, members.roll_back, members.wipe)):
            ids = await members.whole()
            members.kill(index)
            damage(index)
            await progress()
            members.start(index)
            assert (await members.whole())[index] not in ids


async def test_a_member_that_joins_by_a_snapshot_does_not_wait_for_etcd_to_time_out(members):
    log = await open_log(members.cluster, members.folder)
    for _ in range(_SETTINGS["snapshot-count"]):
        await log.store.etcd.call("kv/put", {"key": b"filler"})
    await log.close()
    async with load(members) as progress:
        for index in range(3):
            ids = await members.whole()
            members.signal(index, signal.SIGKILL)
            await progress()
            assert (await members.whole())[index] not in ids
            assert any(members.disk(index).glob("data-*/member/snap/*.snap"))
    assert not any("failed to publish" in members.said(index) for index in range(3))


async def test_an_old_disk_and_a_lagging_one_wait_for_the_third(members):
    """Plain Raft would let these two elect a leader, and lose all that 1 and 2 acked together."""
    async with load(members) as progress:
        members.back_up(1)
        members.kill(0)
        await progress()
        members.kill(1, 2)
        members.roll_back(1)
        waits = f"unreachable: {members.cluster.log.endpoints[2]}\n"
        for index in (0, 1):
            (members.folder / f"member{index}.txt").unlink()
        members.start(0, 1)
        await asyncio.gather(says(members, 0, waits), says(members, 1, waits))
        await asyncio.sleep(1)
        assert members.pid(0) is None and members.pid(1) is None
        members.start(2)
        await members.whole()
        assert "has the furthest disk" in members.said(2)


async def test_two_disks_are_lost_at_once(members):
    async with load(members) as progress:
        leader = await members.leader()
        followers = [index for index in range(3) if index != leader]
        members.kill(*followers)
        for index in followers:
            members.wipe(index)
        members.start(*followers)
        await progress()
        assert "stops to compare disks" in members.said(leader)


async def test_all_stop_at_once_and_the_leader_loses_its_disk(members):
    """The followers hold the last acked record, but their disks don't know that it was committed."""
    log = await open_log(members.cluster, members.folder)
    for seq, leader in enumerate((await members.leader(), None), 1):
        assert await log.submit(command("a", seq)) == seq
        await log.save_outcomes(1, [Outcome(seq, 10 * seq)])
        members.kill(0, 1, 2)
        if leader is not None:
            members.wipe(leader)
        for data in members.folder.glob("log-*/data-*"):
            if tail := wal.read_tail(data):
                with open(tail.file, "r+b") as file:  # a write that the power cut short
                    file.seek(tail.offset)
                    file.write((800).to_bytes(8, "little") + b"\x08\x02\x10\x07\x1a\x40" + os.urandom(30))
        members.start(0, 1, 2)
        await members.whole()
    await log.close()
    await export_run(members.folder, members.folder / "copy")
    assert read_script(members.folder / "copy").steps == [10, 20]


async def test_only_the_runs_credentials_are_let_in(members, tmp_path):
    cluster = members.cluster
    for name, owner in (("ours", cluster), ("theirs", replace(cluster, secret="another run's"))):
        (tmp_path / name).mkdir()
        write_certificates(owner, tmp_path / name)

    async def admitted(url, name):
        tls = ssl.create_default_context(cafile=tmp_path / "ours" / AUTHORITY)
        if name:
            tls.load_cert_chain(tmp_path / name / CERTIFICATE, tmp_path / name / KEY)
        try:
            async with aiohttp.ClientSession() as session, session.get(f"{url}/version", ssl=tls) as response:
                return response.status == 200
        except aiohttp.ClientError:
            return False

    for url in (cluster.log.endpoints[0], cluster.log.peers[0]):
        assert [await admitted(url, name) for name in ("ours", "theirs", None)] == [True, False, False]
        assert not await admitted(url.replace("https", "http"), None)
    etcd = psutil.Process(members.pid(0))
    assert cluster.secret not in " ".join([*etcd.cmdline(), *etcd.environ().values()])
    assert members.disk(0).stat().st_mode & 0o077 == 0

    files = [str(tmp_path / "ours" / name) for name in (AUTHORITY, CERTIFICATE, KEY)]  # as for an existing etcd
    log = await open_log(replace(cluster, log=LogPlace(cluster.log.endpoints, [], *files)), tmp_path)
    assert await log.submit(command("a", 1)) == 1
    await log.close()

    members.supervisors[0].kill()
    members.supervisors[0].wait()

    async def ended():
        return members.pid(0) is None

    await until(ended)


def test_a_missing_etcd_says_how_to_get_it(monkeypatch, tmp_path):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(UsageError, match="apt install etcd-server"):
        require_etcd()


@pytest.mark.parametrize(
    ("version", "complaint"),
    [
        ("3.4.13", "too old"),
        ("3.3.27", "too old"),
        ("3.5.2", "lose a committed write"),
        ("3.6.3", "promoted"),
        ("3.7.0", "format"),
        ("x", "names no version"),
    ],
)
def test_an_etcd_that_is_not_safe_is_refused(monkeypatch, tmp_path, version, complaint):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(UsageError, match=complaint):
        require_etcd()


@pytest.mark.parametrize("is_far_over", [False, True])
async def test_members_restart_at_their_quota_and_win_back_what_space_they_can(tmp_path, is_far_over):
    """etcd notices its quota only when it flushes. Left alone it does so after 500 writes, which here are 190 MB."""
    members, quota_bytes = Members(tmp_path), 3_000_000

    async def fill():
        while True:
            await log.store.etcd.call("kv/put", {"key": b"rewritten", "value": os.urandom(400_000)})
            for index in () if is_far_over else members.all:
                await members.ask(index, "maintenance/hash")  # which flushes

    async def is_full():
        with pytest.raises(Unavailable if is_far_over else NoSpace) as refusal:  # So large a flush may outlast a call.
            await fill()
        return refusal.type is NoSpace

    async def restart():
        members.close()
        members.start(0, 1, 2, quota_bytes=quota_bytes)
        await members.whole()
        return await open_log(members.cluster, tmp_path)

    try:
        log = await restart()
        await log.submit(command("a", 1))
        await until(is_full, 30)
        await log.close()

        log, acked = await restart(), 1

        async def has_taken_more_than_the_next_quota():
            nonlocal acked
            with suppress(Unavailable):  # while members tidy their disks
                acked = await log.submit(Submission("a", 0, acked + 1, b"", os.urandom(200_000)))
            return acked > 6

        await until(has_taken_more_than_the_next_quota, 30)
        rewritten = 0

        async def has_won_space_back_again():
            nonlocal rewritten
            with suppress(Unavailable):
                await log.store.etcd.call("kv/put", {"key": b"rewritten", "value": os.urandom(200_000)})
                rewritten += 200_000
            return rewritten > quota_bytes

        await until(has_won_space_back_again, 60)
        await log.close()

        quota_bytes //= 4
        log = await restart()
        assert log.head == acked
        with pytest.raises(Unavailable, match="quota"):
            await log.submit(command("b", 1))
        await log.close()
        await export_run(tmp_path, tmp_path / "copy")
        with closing(sqlite3.connect(tmp_path / "copy")) as copy:
            assert copy.execute("SELECT count(*) FROM records").fetchone() == (log.position,)
    finally:
        members.close()
        print(*(line[:300] for index in range(3) for line in members.said(index).splitlines()[-12:]), sep="\n")


async def test_a_disk_in_an_unknown_format_is_never_taken_for_an_empty_one(members):
    log = await open_log(members.cluster, members.folder)
    await log.submit(command("a", 1))
    await log.close()
    members.close()
    files = [next(members.disk(index).glob("data-*/member/wal/*.wal")) for index in range(3)]
    data, tail = files[0].parents[2], wal.read_tail(files[0].parents[2])
    with mock.patch.object(wal, "_STATE", 9):  # a well-formed record of a kind that a later release might add
        wal.commit_all(tail, 1)
    with pytest.raises(UsageError, match="format"):
        wal.read_tail(data)
    for file in files[1:]:
        file.write_bytes(b"etcd wal, version 2\n" * 100)
    members.start(0, 1, 2)

    async def refused():
        return all("too few disks" in members.said(index).partition("not in the format")[2] for index in range(3))

    await until(refused)
    await asyncio.sleep(1)
    assert sum(members.said(index).count("starts a new log") for index in range(3)) == 1
    assert all(file.exists() for file in files) and not any(map(members.pid, range(3)))
