"""A backup that has been damaged on its way is refused before the run's folder changes."""

from __future__ import annotations

import sqlite3
from contextlib import closing
from hashlib import sha256

import pytest

from livesteer.log import CommandLog
from livesteer.log.exporting import export
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.log.restoring import make_seed
from livesteer.model.errors import UsageError
from livesteer.wire import packed
from tests.log.helpers import fill

ARRAY = b"\xff" * 500_000


@pytest.mark.parametrize(
    "damage", [lambda it: it[:-100], lambda it: it[:250_000], lambda it: it[:250_000] + b"\0" + it[250_001:]]
)
async def test_damage_to_a_large_array_is_found_at_once(tmp_path, damage):
    log, backup = await CommandLog.open(MemoryStore(MemoryDisk()), "run"), tmp_path / "backup"
    await fill(log, 2, [1, 2])
    await export(log, backup)
    await log.close()
    with closing(sqlite3.connect(backup)) as database:
        packed.pack(database, sha256(ARRAY).hexdigest(), ARRAY)
    assert (await make_seed(backup, tmp_path, None, 0)).restore.head == 2
    before = sorted(tmp_path.iterdir())
    backup.write_bytes(damage(backup.read_bytes()))
    with pytest.raises(UsageError, match="cannot restore"):
        await make_seed(backup, tmp_path, None, 0)
    assert sorted(tmp_path.iterdir()) == before
