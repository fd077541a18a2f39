"""An export holds the large arrays that its commands name, or says that it doesn't."""

import shutil

import pytest

from livesteer.log import export_run, log_path
from livesteer.log.opening import open_for_gateway
from livesteer.model.errors import UsageError
from livesteer.wire import blobs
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
