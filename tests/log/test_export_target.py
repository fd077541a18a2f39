"""No export or backup replaces a file that holds something which it lacks."""

from __future__ import annotations

import asyncio
import shutil
import sqlite3
from contextlib import closing
from random import Random

import msgspec
import pytest

from livesteer.log import export_run, log_path, restoring
from livesteer.log.command_log import CommandLog
from livesteer.log.records import Control
from livesteer.log.script import WholeLog
from livesteer.log.sqlite import SqliteStore
from livesteer.model.cluster import FILE_NAME, Branch
from livesteer.model.errors import UsageError
from livesteer.past.backups import add_past, unpack_shares
from livesteer.past.store import Store, path_of, reading_store
from livesteer.tracks import shares
from livesteer.wire.past import Note, Parcel, Segment
from tests.support.log.exports import run, scatter  # noqa: F401

# ruff: noqa: F811


async def test_an_export_does_not_replace_a_backup_that_has_more_tables(run, tmp_path):
    await export_run(tmp_path / "folder", copy := tmp_path / "away/copy")
    with closing(sqlite3.connect(copy)) as database:
        Store(database).take(Parcel(notes=[Note("track/peak", (1, 1), b"map")]))
    before = copy.read_bytes()
    with pytest.raises(UsageError, match="holds more than the log"):
        await export_run(tmp_path / "folder", copy)
    assert copy.read_bytes() == before


async def test_a_branch_is_another_run(run, tmp_path):
    await export_run(tmp_path / "folder", copy := tmp_path / "away/copy")
    (data := tmp_path / "twig/runs/twig/gateway0").mkdir(parents=True)

    async def begin(path):
        log = await CommandLog.open(SqliteStore(path, "run"), "run")
        await log._enqueue(lambda draft: setattr(draft, "control", Control(branch="twig")))
        await log.close()

    seed = await restoring.make_seed(copy, tmp_path / "twig", None, 0, begin)
    twig = msgspec.structs.replace(run[0], run_id="twig", restore=seed.restore, branch=Branch("run"))
    (tmp_path / "twig" / FILE_NAME).write_bytes(msgspec.json.encode(twig))
    restoring.plant_file(tmp_path / "twig", twig, log_path(twig, data))
    with pytest.raises(UsageError, match="branched off"):
        await export_run(tmp_path / "twig", copy)
    for _ in range(2):
        await export_run(tmp_path / "twig", tmp_path / "away/own")


@pytest.mark.parametrize("exists", [False, True])
async def test_a_slow_export_does_not_replace_one_that_overtook_it(run, tmp_path, monkeypatch, exists):
    copy, to_thread = tmp_path / "away/copy", asyncio.to_thread
    if exists:
        await export_run(tmp_path / "folder", copy)

    async def dawdle(work, *args):
        if work.__name__ == "pack_into":
            monkeypatch.undo()
            await scatter(*run, 2)
            await export_run(tmp_path / "folder", copy)
        return await to_thread(work, *args)

    monkeypatch.setattr(asyncio, "to_thread", dawdle)
    with pytest.raises(UsageError, match="holds records that the log lacks"):
        await export_run(tmp_path / "folder", copy)
    assert WholeLog.read(copy)._state.head == 2


@pytest.mark.parametrize("seed", range(6))
async def test_routine_backups_keep_every_step_whatever_the_store_loses_or_drops(run, tmp_path, seed):
    (cluster, data), random, held, earlier = run, Random(seed), set(), []
    for turn in range(1, 9):
        if random.random() < 0.3:
            shutil.rmtree(data / "past", ignore_errors=True)
        with closing(Store.open(path_of(data, "run", 0), 1 << 30)) as store:
            dropped = [Note("dropped", (1, turn - 1), b"0")] * (turn > 1 and random.random() < 0.4)
            store.take(Parcel(segments=[Segment(1, [(turn, turn + 1)], turn, [])], notes=dropped))
        held.add(turn)
        backup = tmp_path / f"backup{turn}"
        assert not await add_past(cluster, [data.parent], backup, earlier)
        with reading_store(backup) as store:
            assert {it for span in store.holdings().turns[1] for it in range(*span)} == held
        earlier = [backup]


async def test_a_backup_keeps_the_track_files_that_the_folder_has_lost(run, tmp_path):
    cluster, data = run
    place = shares.Shelf(tmp_path / "folder", "run", 1, 0, 1).leave(5, 5, b"peaks", 0)
    await add_past(cluster, [data.parent], tmp_path / "first", [])
    shutil.rmtree(place)
    await add_past(cluster, [data.parent], tmp_path / "second", [tmp_path / "first"])
    unpack_shares(tmp_path / "second", tmp_path / "folder", "run")
    assert shares.read(place / "0") == b"peaks"
