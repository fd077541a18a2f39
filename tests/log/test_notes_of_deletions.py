"""A backup carries the ranks' notes of deletions, without which a restored run or a branch would not be stopped."""

import sqlite3
from contextlib import closing
from types import SimpleNamespace

from livesteer.log.settings import pack_settings
from livesteer.model.entries import Progress, genesis
from livesteer.past.backups import unpack_shares
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.deletions import Deletions
from livesteer.rank.log.takeover import Lookout

RUN = "0f3a"
CLUSTER = SimpleNamespace(run_id=RUN, gateways=[], budget=0.05, budget_id="", store_bytes=1, allow_pause=False)
WAITING = {7: SimpleNamespace(of_objects=[SimpleNamespace(key="dye#0")])}


def deletions(folder):
    folder.mkdir(exist_ok=True)
    return Deletions(Alone(), Lookout(folder, RUN, 1), Progress(RUN, 20, 7, genesis(RUN)))


def test_an_attempt_in_a_new_folder_is_stopped_as_one_in_the_old_is(tmp_path):
    first, later = deletions(tmp_path / "old"), deletions(tmp_path / "new")
    first.note_checkpoint(20, 7, WAITING.values())
    first.note_deletion(20, "dye#0")
    first.write()
    pack_settings(tmp_path / "backup", tmp_path / "old", CLUSTER, False, True)
    assert not later.objection(WAITING, {})
    unpack_shares(tmp_path / "backup", tmp_path / "new", "a-branch")
    assert "has left out a delete of 'dye'" in later.objection(WAITING, {})


def test_a_note_in_a_backup_names_no_other_file(tmp_path):
    (folder := tmp_path / "new").mkdir()
    pack_settings(tmp_path / "backup", folder, CLUSTER, False, True)
    with closing(sqlite3.connect(tmp_path / "backup")) as database, database:
        for name in (b"../outside", b"runs/../deletions/1-1", b"cluster.toml"):
            database.execute("INSERT INTO settings VALUES ('deletions', ?)", (name + b"\n[]",))
    unpack_shares(tmp_path / "backup", folder, RUN)
    assert sorted([it.name for it in tmp_path.rglob("*")]) == ["backup", "new"]
