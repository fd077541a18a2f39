"""The logs that earlier releases stored are filtered, and conflict, as today's do."""

from __future__ import annotations

import sqlite3
from contextlib import closing

import pytest

from livesteer.gateway.history import read_history
from livesteer.log import CommandLog, Refused, Submission, state
from livesteer.log.branch import Wish
from livesteer.log.conflicts import Guard
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.log.records import seal_bytes
from livesteer.log.script import WholeLog
from livesteer.wire import api, codec
from tests.support.log.released import unpack
from tests.support.taking_over import branch_record


async def opened(name, folder):
    path = max(unpack(name, folder).rglob("log-*.sqlite"), key=lambda it: it.stat().st_size)
    disk = MemoryDisk()
    with closing(sqlite3.connect(path)) as database:
        disk.records = [it for (it,) in database.execute("SELECT record FROM records ORDER BY position")]
        (run_id,) = database.execute("SELECT id FROM run").fetchone()
    return await CommandLog.open(MemoryStore(disk), run_id)


async def found(log, **filters):
    page = await read_history(log, None, {}, api.History(0, 0, 10_000, **filters))
    return {it.index: it.command for it in page.records[::-1]}


@pytest.mark.parametrize("name", ["run", "format2", "format3", "format4", "format5"])
async def test_an_earlier_releases_log_is_filtered(tmp_path, name):
    log = await opened(f"{name}.tar.gz", tmp_path)
    everything = await found(log)
    writing = {at: it.of_objects for at, it in everything.items() if it.key or it.name != "alarm"}
    writes = [it for parts in writing.values() for it in parts if it.builtin]
    names = {it.args["field"] for it in writes if "field" in it.args}
    parameters = {name for it in writes if "field" not in it.args for name in it.args}
    assert names and parameters
    for field in names | parameters:
        wanted = {
            at
            for at, parts in writing.items()
            if any(not it.builtin or field == it.args.get("field") or field in it.args for it in parts)
        }
        assert (await found(log, field=field)).keys() == wanted
    everywhere = await found(log, region=[-1e9, -1e9, 1e9, 1e9])
    assert everywhere.keys() == {
        at for at, of in writing.items() if any("field" in it.args or not it.builtin for it in of)
    }
    assert len(await found(log, region=[-9e8, -9e8, -8e8, -8e8])) < len(everywhere)
    for user in {it.user for it in everything.values()}:
        assert (await found(log, user=user)).keys() == {at for at, it in everything.items() if it.user == user}

    records = log.store.disk.records
    records.append(branch_record(WholeLog(log.run_id, records), Wish(takes_over=True), log.run_id))
    await log.begin_attempt("again", None)
    with pytest.raises(Refused, match="has written to the same place"):
        await log.submit(Submission("new", log.birth, 1, b"", codec.encode(writes[0]), guard=Guard(0)))
    await log.close()


async def test_a_snapshot_that_lacks_the_list_of_what_is_acting_is_made_anew(tmp_path):
    log = await opened("format5.tar.gz", tmp_path)
    monitors, acting, disk = log.with_monitors, log.acting(0.0), log.store.disk
    assert monitors
    log._state.acting = state.Acting()
    disk.snapshot = seal_bytes(log._state)
    await log.close()
    log = await CommandLog.open(MemoryStore(disk), log.run_id)
    assert (log.with_monitors, log.acting(0.0)) == (monitors, acting)
    await log.close()
