"""An export holds the large arrays that its commands name, or says that it doesn't."""

import shutil

import pytest

from livesteer.log import export, export_run, log_path, read_script
from livesteer.log.opening import open_for_gateway
from livesteer.log.script import WholeLog
from livesteer.model.errors import UsageError
from livesteer.wire import blobs
from tests.log.helpers import command, fill
from tests.support.log.exports import (
    BLOB,
    DATA,
    run,  # noqa: F401
    scatter,
)

# ruff: noqa: F811


async def test_an_export_is_enough_for_a_replay_and_to_restore_the_gateway(run, tmp_path):
    (cluster, data), copy = run, tmp_path / "away/copy"
    await export_run(tmp_path / "folder", copy)
    shutil.rmtree(data)
    assert blobs.read_blob_beside(copy, BLOB) == DATA
    data.mkdir()
    shutil.copy(copy, log_path(cluster, data))
    log = await open_for_gateway(cluster, tmp_path / "folder", data, 0)
    await log.close()
    assert log.head == 1 and (data / "blobs" / BLOB.digest).read_bytes() == DATA


async def test_an_export_says_what_it_lacks_and_keeps_what_the_one_before_had(run, tmp_path):
    await export_run(tmp_path / "folder", tmp_path / "away/first")
    (run[1] / "blobs" / BLOB.digest).write_bytes(DATA[::-1])
    with pytest.raises(UsageError, match="lacks the large arrays of 1 of them, from command 1"):
        await export_run(tmp_path / "folder", tmp_path / "away/second")
    assert (tmp_path / "away/second").exists()
    await export_run(tmp_path / "folder", tmp_path / "away/first")
    assert blobs.read_blob_beside(tmp_path / "away/first", BLOB) == DATA


async def test_an_export_of_an_old_log_does_not_replace_a_newer_export(run, tmp_path):
    shutil.copytree(tmp_path / "folder", tmp_path / "old")
    await scatter(*run, 2)
    await export_run(tmp_path / "folder", copy := tmp_path / "away/copy")
    before = copy.read_bytes()
    with pytest.raises(UsageError, match="holds records that the log lacks"):
        await export_run(tmp_path / "old", copy)
    assert copy.read_bytes() == before


async def test_a_copy_that_stays_beside_the_gateways_folders_needs_no_arrays_of_its_own(run, tmp_path):
    await export_run(tmp_path / "folder", copy := run[1].parent / "copy", arrays=False)
    assert copy.stat().st_size < len(DATA) and blobs.read_blob_beside(copy, BLOB) == DATA


async def test_an_export_of_a_growing_log_ends_with_what_it_had_at_the_start(log, tmp_path, monkeypatch):
    await fill(log, 5, [4, 9])
    read, seqs = log.store.read, iter(range(1, 51))

    async def read_as_it_grows(position, count_max=2):
        if seq := next(seqs, 0):
            await log.submit(command("late", seq))
        return await read(position, count_max)

    monkeypatch.setattr(log.store, "read", read_as_it_grows)
    await export(log, tmp_path / "copy")
    assert 5 <= WholeLog.read(tmp_path / "copy").state.head <= 7 and read_script(tmp_path / "copy").steps == [4, 9]
