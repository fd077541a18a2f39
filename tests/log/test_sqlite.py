"""The file: its mode, its failures, and reading it from outside."""

import asyncio
import gc
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from livesteer.log import Refused, export, export_run, log_path, open_log, read_script, records, sqlite, sqlite_files
from livesteer.model.cluster import FILE_NAME, Cluster
from livesteer.model.entries import Outcome
from livesteer.model.errors import Unavailable, UsageError
from tests.log.helpers import all_entries, command, fill
from tests.support import PROGRAMS

CLUSTER = Cluster("run", "secret", [], [], [])
STORED = Path(__file__).parent / "format1.sqlite"


@pytest.fixture
async def log(tmp_path):
    log = await open_log(CLUSTER, tmp_path)
    yield log
    await log.close()


async def test_files_are_private_and_can_be_replayed_while_in_use(log, tmp_path):
    await fill(log, 3, [4, 9])
    await export(log, tmp_path / "copy")
    assert {file.stat().st_mode & 0o777 for file in tmp_path.iterdir()} == {0o600}
    script = read_script(log_path(CLUSTER, tmp_path))
    assert (script.entries, script.steps) == ((await all_entries(log))[:2], [4, 9])
    assert read_script(tmp_path / "copy") == script
    await log.close()
    assert sorted(file.name for file in tmp_path.iterdir()) == ["copy", "log-run.sqlite", "log-run.sqlite-mark"]


async def test_a_full_disk_and_a_kill_lose_no_ack(tmp_path):
    with subprocess.Popen(
        [sys.executable, PROGRAMS / "filling_log.py", tmp_path], stdout=subprocess.PIPE, text=True
    ) as writer:
        lines = [writer.stdout.readline().strip() for _ in range(150)]
        writer.kill()
    assert lines.count("full") == 5
    assert [int(line) for line in lines if line != "full"] == list(range(1, 146))
    log = await open_log(CLUSTER, tmp_path)
    assert [entry.body for entry in await all_entries(log)][:145] == [b"%d" % n + bytes(5000) for n in range(1, 146)]
    await log.close()


async def test_a_log_deleted_while_in_use_acks_nothing_more(log, tmp_path):
    await fill(log, 1)
    for file in tmp_path.iterdir():
        file.unlink()
    for cause in ("cannot use", "lost or rolled back"):
        with pytest.raises(Unavailable, match=cause):
            await log.submit(command("a", 1))


async def test_another_runs_log_is_refused(log, tmp_path):
    await export(log, tmp_path / "log-other.sqlite")
    with pytest.raises(Unavailable, match="log of run run"):
        await open_log(Cluster("other", "", [], [], []), tmp_path)


async def test_damaged_and_newer_logs_name_the_cause(log, tmp_path, monkeypatch):
    await fill(log, 2, [1, 2])
    for name in ("flipped", "holed"):
        await export(log, tmp_path / name)
    for name, change in (
        ("flipped", "UPDATE records SET record = CAST(replace(record, 'filler', 'killer') AS BLOB)"),
        ("holed", "DELETE FROM records WHERE position = 1"),
    ):
        with closing(sqlite3.connect(tmp_path / name)) as database, database:
            database.execute(change)
    (tmp_path / "text").write_text("not a log\n" * 100)
    causes = {"flipped": "checksum", "holed": "follow", "text": "not a database", "none": "unable to open"}
    for name, cause in causes.items():
        with pytest.raises(UsageError, match=cause):
            read_script(tmp_path / name)
    assert not (tmp_path / "none").exists()
    monkeypatch.setattr(records, "FORMAT", 0)
    with pytest.raises(UsageError, match="upgrade"):
        read_script(log_path(CLUSTER, tmp_path))


async def test_a_run_is_exported_from_its_folder(tmp_path):
    (tmp_path / FILE_NAME).write_bytes(msgspec.json.encode(CLUSTER))
    with pytest.raises(UsageError, match="found 0 files"):
        await export_run(tmp_path, tmp_path / "copy")
    (data := tmp_path / "gateway0").mkdir()
    log = await open_log(CLUSTER, data)
    await fill(log, 1, [7])
    await export_run(tmp_path, tmp_path / "copy")
    assert read_script(tmp_path / "copy").steps == [7]
    for path, cause in ((log_path(CLUSTER, data), "in use"), (tmp_path / "no" / "copy", "cannot write")):
        with pytest.raises(UsageError, match=cause):
            await export_run(tmp_path, path)
    assert await log.submit(command("a", 1)) == 2
    await log.close()


async def test_an_export_leaves_the_log_and_its_journal_as_they_were(log, tmp_path):
    """A copy of a live log's files is what a machine that can't see the gateway's locks finds."""
    await fill(log, 2, [4, 9])
    (afar := tmp_path / "afar").mkdir()
    (afar / FILE_NAME).write_bytes(msgspec.json.encode(CLUSTER))
    files = [Path(shutil.copy(f"{log_path(CLUSTER, tmp_path)}{suffix}", afar)) for suffix in ("", "-wal")]
    before = [file.read_bytes() for file in files]
    await export_run(afar, tmp_path / "copy")
    assert read_script(tmp_path / "copy").steps == [4, 9]
    assert [file.read_bytes() for file in files] == before


@pytest.mark.parametrize("from_snapshot", [True, False])
async def test_a_log_in_the_first_format_still_opens(tmp_path, from_snapshot):
    """Never regenerate the stored file: it stands for the logs that users have."""
    path = shutil.copy(STORED, log_path(CLUSTER, tmp_path))
    if not from_snapshot:
        with closing(sqlite3.connect(path)) as database, database:
            assert database.execute("DELETE FROM snapshots").rowcount == 1
    script = read_script(path)
    assert [entry.body for entry in script.entries] == [b"filler %d " % seq for seq in (1, 2, 3)]
    assert (script.run_id, script.steps, script.skipped) == ("run", [10, 11, 20], [3])
    log = await open_log(CLUSTER, tmp_path)
    assert (log.head, log.saved, log.attempt, log.budget, log.sealed) == (4, 3, 2, 0.03, False)
    assert (await log.hash_at(4)).hex() == "b293cb45560d37f2c83e9305c60c1928"
    assert await log.outcomes(1, 1) == [Outcome(2, 11, "failed", 7, (1, 3), "ValueError: dry", moved=True)]
    repeat, refused, new = await asyncio.gather(
        *map(log.submit, [command("filler", 4), command("a", 1), command("a", 2)]), return_exceptions=True
    )
    assert (repeat, type(refused), new) == (4, Refused, 5)
    await log.close()


def test_replaying_imports_little():
    heavy = "{'asyncio', 'aiohttp', 'cryptography'}"
    code = f"import sys; from livesteer.log import read_script; sys.exit(bool({heavy} & set(sys.modules)))"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


async def test_an_export_replaces_only_an_earlier_export(log, tmp_path):
    await fill(log, 1, [7])
    other = await open_log(Cluster("other", "", [], [], []), tmp_path)
    await export(other, tmp_path / "copy")
    await other.close()
    (tmp_path / "thesis.tex").write_text("mine")
    with closing(sqlite3.connect(tmp_path / "results.sqlite")) as database:
        database.execute("CREATE TABLE run (id TEXT)")
    for name, cause in (
        ("thesis.tex", "not an"),
        ("results.sqlite", "not an"),
        ("log-other.sqlite", "own log"),
    ):
        before = (tmp_path / name).read_bytes()
        with pytest.raises(UsageError, match=cause):
            await export(log, tmp_path / name)
        assert (tmp_path / name).read_bytes() == before
    (tmp_path / "link").symlink_to("copy")
    (tmp_path / "empty").touch()
    for name in ("link", "empty"):
        await export(log, tmp_path / name)
    assert read_script(tmp_path / "copy").steps == read_script(tmp_path / "empty").steps == [7]


async def test_an_export_finds_the_log_where_the_gateway_put_it(tmp_path):
    folder, scratch = tmp_path / "folder", tmp_path / "scratch"
    for path in (folder / "backup", data := scratch / CLUSTER.run_id / "gateway0"):
        path.mkdir(parents=True)
    (folder / FILE_NAME).write_bytes(msgspec.json.encode(CLUSTER))
    log = await open_log(CLUSTER, data)
    await export(log, log_path(CLUSTER, folder / "backup"))
    await fill(log, 1, [7])
    await log.close()
    await export_run(folder, tmp_path / "by option", scratch)
    (folder / "runs").symlink_to(scratch)
    await export_run(folder, tmp_path / "by link")
    assert read_script(tmp_path / "by option").steps == read_script(tmp_path / "by link").steps == [7]


@pytest.mark.parametrize("suffixes", [("",), ("-wal",), ("", "-wal")])
async def test_a_backup_copied_over_the_live_files_stops_the_acks(tmp_path, monkeypatch, suffixes):
    """`cp` keeps the inodes. The copy must also be left as it is, since the gateway's pages don't belong in it."""
    monkeypatch.setattr(sqlite, "JOURNAL_BYTES_MAX", 25_000)  # so that the log itself changes too
    log, files = await open_log(CLUSTER, tmp_path), [Path(f"{log_path(CLUSTER, tmp_path)}{it}") for it in suffixes]
    await log.submit(command("a", 1))
    backup = [file.read_bytes() for file in files]
    for seq in range(2, 40):
        await log.submit(command("a", seq))
    for file, data in zip(files, backup, strict=True):
        file.write_bytes(data)
    for seq in (39, 40):  # a repeat is not acked either
        with pytest.raises(Unavailable, match="overwritten"):
            await log.submit(command("a", seq))
    await log.close()
    gc.collect()
    assert [file.read_bytes() for file in files] == backup


async def test_touching_the_files_is_harmless(log, tmp_path):
    await fill(log, 1)
    for file in tmp_path.iterdir():
        os.utime(file, (0, 0))
    assert await log.submit(command("a", 1)) == 2


async def test_readers_take_no_lock_change_nothing_and_see_every_earlier_ack(log, tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite, "JOURNAL_BYTES_MAX", 50_000)  # so that folds overlap the readers' copies
    path, opened, connect = log_path(CLUSTER, tmp_path), [], sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", lambda name, **options: opened.append(name) or connect(name, **options))

    async def steer():
        for seq in range(1, 401):
            await log.save_outcomes(1, [Outcome(await log.submit(command("a", seq, pad=2000)), seq)])

    steering = asyncio.create_task(steer())
    while not steering.done():
        saved, steps = log.saved, (await asyncio.to_thread(read_script, path)).steps
        assert steps == list(range(1, len(steps) + 1)) and len(steps) >= saved
    await steering
    assert len(opened) > 3 and not any(path.name in name for name in opened)
    assert not Path(f"{path}-shm").exists()


async def test_a_second_gateway_is_refused_where_locks_are_seen(log, tmp_path):
    with pytest.raises(Unavailable, match="another gateway"):
        await open_log(CLUSTER, tmp_path)
    assert await log.submit(command("a", 1)) == 1


async def test_a_gateway_that_sees_no_locks_takes_over_with_every_ack_and_fences_the_first(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_files, "try_lock", lambda _: False)
    first = await open_log(CLUSTER, tmp_path)
    await fill(first, 3)
    second = await open_log(CLUSTER, tmp_path)
    assert await second.submit(command("a", 1)) == 4
    with pytest.raises(Unavailable, match="taken over"):
        await first.submit(command("b", 1))
    await first.close()
    assert await second.submit(command("a", 2)) == 5
    await second.close()
    third = await open_log(CLUSTER, tmp_path)
    assert third.head == 5
    await third.close()
