"""A log that has lost acked commands is refused, and is left as it was found."""

import asyncio
import os
import shutil
import sqlite3
import subprocess
import sys
import threading
from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from livesteer.log import export, export_run, log_path, marks, open_log, read_script, sqlite, sqlite_files
from livesteer.log.etcd import key_prefix
from livesteer.log.etcd_client import delete
from livesteer.log.opening import open_for_gateway
from livesteer.model.cluster import FILE_NAME, Cluster, LogPlace
from livesteer.model.entries import Outcome
from livesteer.model.errors import Unavailable, UsageError
from tests.log.helpers import command, fill

CLUSTER = Cluster("run", "secret", [], [], [])

CRASH = """
import asyncio, os, sys
from pathlib import Path
from unittest.mock import Mock
from livesteer.log import Submission, open_log
from livesteer.model.cluster import Cluster

async def main():
    log = await open_log(Cluster("run", "", [], [], []), sys.argv[1])
    for seq in range(log.head + 1, int(sys.argv[2]) + 1):
        await log.submit(Submission("a", 0, seq, b"", bytes(300)))
    os._exit(0)
asyncio.run(main())
"""


def crash_after(count, folder, prelude=""):
    subprocess.run([sys.executable, "-c", prelude + CRASH, folder, str(count)], check=True)
    return log_path(CLUSTER, folder), Path(f"{log_path(CLUSTER, folder)}-wal")


def flip(path, at):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)


async def steer(log, count):
    for seq in range(log.head + 1, count + 1):
        await log.save_outcomes(1, [Outcome(await log.submit(command("a", seq, pad=300)), seq)])


@pytest.mark.parametrize("at", [0.0, 0.5, 0.999])
@pytest.mark.parametrize("elsewhere", [False, True])
async def test_one_wrong_bit_in_a_crashed_logs_journal_is_refused(tmp_path, monkeypatch, at, elsewhere):
    path, journal = crash_after(20, tmp_path)
    flip(journal, at := int(at * journal.stat().st_size))
    before = path.read_bytes(), journal.read_bytes()
    if elsewhere:
        monkeypatch.setattr(sqlite_files, "try_lock", lambda _: False)
    with pytest.raises(UsageError, match="held 20 commands"):
        read_script(path)
    with pytest.raises(Unavailable, match="held 20 commands"):
        await open_log(CLUSTER, tmp_path)
    assert (path.read_bytes(), journal.read_bytes()) == before
    flip(journal, at)
    log = await open_log(CLUSTER, tmp_path)
    assert log.head == 20
    await log.close()


async def test_an_earlier_backups_journal_is_not_laid_over_a_closed_log(tmp_path):
    path, journal = crash_after(10, tmp_path)
    stale = journal.read_bytes()
    log = await open_log(CLUSTER, tmp_path)
    await log.save_outcomes(1, [Outcome(index, index) for index in range(1, 11)])
    await steer(log, 20)
    await log.close()
    journal.write_bytes(stale)
    assert len(read_script(path).entries) == 20
    log = await open_log(CLUSTER, tmp_path)
    assert await log.submit(command("b", 1)) == 21
    await log.close()


@pytest.mark.parametrize("harm", ["cut log", "zeros in log", "zeros in journal"])
async def test_a_live_log_that_is_harmed_in_the_middle_acks_nothing_more(tmp_path, harm):
    for count in (60, 120):  # the first are folded into the log, and the others stay in the journal
        log = await open_log(CLUSTER, tmp_path)
        await steer(log, count)
        if count == 60:
            await log.close()
    path = Path(f"{log_path(CLUSTER, tmp_path)}{'-wal' * ('journal' in harm)}")
    with open(path, "r+b") as file:
        file.truncate(2048) if harm == "cut log" else os.pwrite(file.fileno(), bytes(4096), path.stat().st_size // 2)
    os.utime(path, (0, 0))  # so that the test doesn't depend on the clock's grain
    for _ in range(2):
        with pytest.raises(Unavailable, match=r"overwritten|damaged"):
            await log.submit(command("b", 1))
    await log.close()


async def test_damage_before_the_snapshot_is_found_at_opening(tmp_path, frequent_snapshots):
    log = await open_log(CLUSTER, tmp_path)
    await steer(log, 80)
    await log.close()
    path = log_path(CLUSTER, tmp_path)
    flip(path, path.read_bytes().rindex(b"a 7 \0"))
    with pytest.raises(Unavailable, match="checksum"):
        await open_log(CLUSTER, tmp_path)


async def test_a_damaged_snapshot_is_rebuilt_from_the_records(tmp_path, frequent_snapshots):
    log = await open_log(CLUSTER, tmp_path)
    await steer(log, 80)
    await log.close()
    with closing(sqlite3.connect(log_path(CLUSTER, tmp_path))) as database, database:
        assert database.execute("UPDATE snapshots SET snapshot = zeroblob(50)").rowcount == 1
    log = await open_log(CLUSTER, tmp_path)
    assert (log.head, log.saved) == (80, 80)
    await log.close()


@pytest.mark.parametrize("loss", ["wiped", "other folder", "older copy", "other history"])
async def test_the_runs_folder_remembers_how_far_the_log_went(tmp_path, loss):
    (tmp_path / FILE_NAME).write_bytes(msgspec.json.encode(CLUSTER))
    (data := tmp_path / "data").mkdir()
    (other := tmp_path / "other").mkdir()
    log = await open_for_gateway(CLUSTER, tmp_path, data, 0)
    await steer(log, 1)
    if loss in ("older copy", "other history"):
        await export(log, log_path(CLUSTER, other))
    await steer(log, 3)
    await log.close()
    if loss == "wiped":
        shutil.rmtree(data)
    if loss == "other history":
        log = await open_log(CLUSTER, other)
        for seq in range(1, 9):
            await log.submit(command("b", seq))
        await log.close()

    log = await open_for_gateway(CLUSTER, tmp_path, other, 0)
    with pytest.raises(Unavailable, match=f"held 3 commands .* in {data}"):
        await log.submit(command("c", 1))
    await log.close()
    if log_path(CLUSTER, other).exists():
        with pytest.raises(Unavailable, match="held 3 commands"):
            await export_run(tmp_path, tmp_path / "copy", other)

    os.unlink(log.refusal.partition("delete ")[2])
    log = await open_for_gateway(CLUSTER, tmp_path, other, 0)
    assert await log.submit(command("c", 1))
    await log.close()


async def test_an_emptied_etcd_is_refused_by_every_gateway_and_by_exports(tmp_path, etcd_url):
    place = {"public": "a:1", "tree": "a:2"}
    fields = {"run_id": "emptied", "secret": "", "gateways": [place] * 2, "stations": ["a:3"], "nodes": []}
    cluster = msgspec.structs.replace(msgspec.convert(fields, Cluster), log=LogPlace([etcd_url]))
    (tmp_path / FILE_NAME).write_bytes(msgspec.json.encode(cluster))
    log = await open_for_gateway(cluster, tmp_path, tmp_path, 0)
    await steer(log, 3)
    await log.store.etcd.transact([delete(key_prefix("emptied"), b"livesteer/emptied0")])
    await log.close()
    log = await open_for_gateway(cluster, tmp_path, tmp_path, 1)
    assert "held 3 commands" in log.refusal
    with pytest.raises(Unavailable, match="held 3 commands"):
        await export_run(tmp_path, tmp_path / "copy")


async def test_marks_that_cannot_be_written_or_hang_stop_no_ack(tmp_path, monkeypatch):
    (tmp_path / "log-marks").touch()
    log, thaw, write = await open_for_gateway(CLUSTER, tmp_path, tmp_path, 0), threading.Event(), marks.MarkFile.write
    await steer(log, 2)
    monkeypatch.setattr(marks.MarkFile, "write", lambda *args: thaw.wait() and write(*args))
    await asyncio.wait_for(steer(log, 50), 20)
    thaw.set()
    await log.close()
    assert [it.head for it in marks.read_marks([marks.mark_beside(log_path(CLUSTER, tmp_path))]).values()] == [50]


async def test_a_torn_mark_falls_back_on_the_one_before(tmp_path):
    path, _ = crash_after(20, tmp_path)
    flip(mark := marks.mark_beside(path), 1030)
    assert marks.read_marks([mark])[mark].head == 19
    flip(mark, 6)
    log = await open_log(CLUSTER, tmp_path)
    assert log.head == 20
    await log.close()


@pytest.mark.parametrize("paused_at", ["copy", "log", "log-run.sqlite-wal"])
async def test_a_gateway_that_pauses_in_its_takeover_cannot_harm_the_next_ones_log(tmp_path, monkeypatch, paused_at):
    crash_after(3, tmp_path)
    paused, thaw = threading.Event(), threading.Event()

    def pausing(work, is_the_moment):
        def run(*args, **options):
            if is_the_moment(*args) and not paused.is_set():
                paused.set()
                thaw.wait()
            return work(*args, **options)

        return run

    monkeypatch.setattr(sqlite_files, "try_lock", lambda _: False)
    monkeypatch.setattr(sqlite_files, "_copy", pausing(sqlite_files._copy, lambda *_: paused_at == "copy"))
    for name in ("replace", "unlink"):
        monkeypatch.setattr(os, name, pausing(getattr(os, name), lambda it, *_: Path(it).name == paused_at))
    late = asyncio.create_task(open_log(CLUSTER, tmp_path))
    assert await asyncio.to_thread(paused.wait, 30)
    log = await open_log(CLUSTER, tmp_path)
    await fill(log, 2, [1, 2, 3, 4, 5])
    thaw.set()
    with pytest.raises(Unavailable):
        await late
    assert await log.submit(command("b", 1)) == 6
    await log.close()
    assert len(read_script(log_path(CLUSTER, tmp_path)).entries) == 5


@pytest.mark.parametrize(("looks", "room"), [(1, True), (2, True), (3, True), (3, False), (4, False)])
async def test_a_gateway_that_pauses_as_it_closes_cannot_harm_the_next_ones_log(tmp_path, monkeypatch, looks, room):
    """It pauses just after it has seen, so many times, that the log is still its own."""
    monkeypatch.setattr(sqlite_files, "try_lock", lambda _: False)
    first, paused, thaw = await open_log(CLUSTER, tmp_path), threading.Event(), threading.Event()
    await fill(first, 3)
    check, seen = first.store._check, []

    def checking(**options):
        seen.append(check(**options))
        if len(seen) == looks:
            paused.set()
            thaw.wait()

    monkeypatch.setattr(first.store, "_check", checking)
    if not room:
        monkeypatch.setattr(first.store._ownership, "move_to_new_file", Mock(side_effect=OSError(28, "No space left")))
    late = asyncio.create_task(first.close())
    assert await asyncio.to_thread(paused.wait, 30)
    log = await open_log(CLUSTER, tmp_path)
    assert await log.submit(command("b", 1)) == 4
    thaw.set()
    await late
    with suppress(Unavailable):
        await log.submit(command("b", 2))
    await log.close()
    again = await open_log(CLUSTER, tmp_path)
    assert again.head == 5
    await again.close()


async def test_a_log_with_no_room_for_a_copy_closes_to_one_file_that_sqlite_did_not_delete(tmp_path, monkeypatch):
    log, path, moved = await open_log(CLUSTER, tmp_path), log_path(CLUSTER, tmp_path), []
    await steer(log, 3)
    with monkeypatch.context() as patch:
        patch.setattr(sqlite_files, "_copy", Mock(side_effect=OSError(28, "No space left")))
        patch.setattr(os, "replace", lambda old, new: (os.rename(old, new), moved.append(old)))
        await log.close()
    assert moved == [f"{path}-wal"]
    assert {it.name for it in path.parent.iterdir()} <= {path.name, marks.mark_beside(path).name}
    assert len(read_script(shutil.copy(path, tmp_path / "copy")).entries) == 3
    log = await open_log(CLUSTER, tmp_path)
    assert await log.submit(command("b", 1)) == 4
    await log.close()


async def test_a_log_opens_on_a_full_disk_and_takes_commands_once_there_is_room(tmp_path, monkeypatch):
    log = await open_log(CLUSTER, tmp_path)
    await steer(log, 3)
    await log.close()

    def full(*_):
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(sqlite.os, "pwrite", full)
        log = await open_log(CLUSTER, tmp_path)
        assert len(await log.entries(0, 9)) == 3
        with pytest.raises(Unavailable, match="No space"):
            await log.submit(command("b", 1))
    assert await log.submit(command("b", 1)) == 4
    await log.close()


async def test_a_stalled_run_folder_does_not_stop_the_mark_beside_the_log(tmp_path, monkeypatch):
    log, thaw, write = await open_for_gateway(CLUSTER, tmp_path, tmp_path, 0), threading.Event(), marks.MarkFile.write
    beside = marks.mark_beside(log_path(CLUSTER, tmp_path))
    monkeypatch.setattr(
        marks.MarkFile, "write", lambda it, *args: (it.path == beside or thaw.wait()) and write(it, *args)
    )
    try:
        async with asyncio.timeout(20):
            await steer(log, 5)
            while marks.read_marks([beside])[beside].head < 5:
                await asyncio.sleep(0.05)
    finally:
        thaw.set()
        await log.close()


async def test_a_takeover_that_was_cut_short_is_done_again(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(28, "No space left on device")

    monkeypatch.setattr(sqlite_files.socket, "gethostname", lambda: "another")
    path, _ = crash_after(3, tmp_path)
    with open(path, "rb") as old_gateways:
        with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
            patch.setattr(sqlite_files, "_copy", full)
            sqlite_files.Ownership(path, {})
        log = await open_log(CLUSTER, tmp_path)
        assert log.head == 3 and not os.path.samestat(os.fstat(old_gateways.fileno()), path.stat())
        await log.close()


async def test_a_restart_on_the_same_machine_needs_no_copy(tmp_path, monkeypatch):
    crash_after(3, tmp_path)
    monkeypatch.delattr(sqlite_files, "_copy")
    log = await open_log(CLUSTER, tmp_path)
    assert await log.submit(command("b", 1)) == 4
    monkeypatch.undo()
    await log.close()


async def test_a_log_may_be_a_symbolic_link(tmp_path):
    (data := tmp_path / "data").mkdir()
    log = await open_log(CLUSTER, tmp_path)
    await steer(log, 2)
    await log.close()
    log_path(CLUSTER, data).symlink_to(log_path(CLUSTER, tmp_path))
    crash_after(4, data)
    log = await open_log(CLUSTER, data)
    assert await log.submit(command("b", 1)) == 5
    await log.close()
    assert log_path(CLUSTER, data).is_symlink()
    log = await open_log(CLUSTER, tmp_path)
    assert log.head == 5
    await log.close()


async def test_sqlite_never_deletes_the_wal_file_by_its_name_after_a_disk_error(tmp_path, monkeypatch):
    """A pause and a takeover could fall inside that call, and the file would then be the next owner's."""
    log, path = await open_log(CLUSTER, tmp_path), log_path(CLUSTER, tmp_path)
    await fill(log, 3)
    with open(f"{path}-wal", "rb") as journal, monkeypatch.context() as patch:
        patch.setattr(log.store, "_append", Mock(side_effect=OSError(5, "Input/output error")))
        with pytest.raises(Unavailable, match="Input/output"):
            await log.submit(command("b", 1))
        assert (os.fstat(journal.fileno()).st_nlink, journal.read()) == (1, b"")
    assert await log.submit(command("b", 1)) == 4
    await log.close()
    assert not Path(f"{path}-wal").exists()


@pytest.mark.parametrize("host", ["here", "elsewhere"])
async def test_a_live_gateway_that_could_delete_the_wal_file_is_not_taken_over(tmp_path, monkeypatch, host):
    monkeypatch.setattr(sqlite, "_can_keep_wal", lambda: False)
    monkeypatch.setattr(sqlite_files, "try_lock", lambda _: host == "elsewhere")  # Each machine has locks of its own.
    first, path = await open_log(CLUSTER, tmp_path), log_path(CLUSTER, tmp_path)
    await fill(first, 3)
    if host == "elsewhere":
        monkeypatch.setattr(sqlite_files.socket, "gethostname", lambda: "elsewhere")
    with pytest.raises(Unavailable, match=f"process {os.getpid()} .* delete {path}-owner"):
        await open_log(CLUSTER, tmp_path)
    assert await first.submit(command("b", 1)) == 4
    await first.close()
    second = await open_log(CLUSTER, tmp_path)
    assert second.head == 4
    await second.close()


@pytest.mark.parametrize("proof", ["lock", "process id", "the user's word"])
async def test_such_a_gateway_is_taken_over_once_it_is_known_to_have_ended(tmp_path, monkeypatch, proof):
    crash_after(3, tmp_path, "from livesteer.log import sqlite; sqlite._can_keep_wal = lambda: False\n")
    owner = sqlite_files.owner_path(log_path(CLUSTER, tmp_path))
    assert b"must-end" in owner.read_bytes()
    monkeypatch.setattr(sqlite_files, "try_lock", lambda _: proof == "lock")
    if proof == "the user's word":
        monkeypatch.setattr(sqlite_files.socket, "gethostname", lambda: "elsewhere")
        owner.unlink()
    log = await open_log(CLUSTER, tmp_path)
    assert await log.submit(command("b", 1)) == 4
    await log.close()


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="bug 802: nothing else holds them")
async def test_a_lone_logs_commands_outlast_its_file(tmp_path):
    for it in crash_after(20, tmp_path):
        it.unlink()
    log = await open_log(CLUSTER, tmp_path)
    await log.close()
    assert log.head == 20
