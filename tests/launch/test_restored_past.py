"""What a restore or a branch makes of a backup's records and tracks."""

import os
from contextlib import closing
from pathlib import Path

import pytest

from livesteer.model.cluster import load_cluster
from livesteer.past.store import Store, path_of, reading_store
from livesteer.rank.log.takeover import attempt_in
from livesteer.tracks import shares
from livesteer.wire.past import Note, Parcel
from tests.launch.test_interruptions import backup  # noqa: F401
from tests.launch.test_moving import site, tool  # noqa: F401

# ruff: noqa: F811


def begin_anew(site, kind, *options):
    if kind == "branch":
        tool(site, "branch", site.home / "new", *options)
    else:
        tool(site, "backup", site.home / "last")
        site.folder = site.home / "new"
        tool(site, "init", "--resume", "--from", site.home / "last")
    return site.home / "new"


@pytest.mark.parametrize("kind", ["restore", "branch"])
@pytest.mark.parametrize("holder", ["store", "shares"])
def test_no_attempt_gets_the_number_of_one_that_began_while_the_backup_was_taken(site, backup, kind, holder):
    run_id = load_cluster(site.folder).run_id
    if holder == "shares":
        shares.Shelf(site.folder, run_id, 7, 0, 1).leave(9, 9, b"peaks", 0)
    else:
        with closing(Store.open(path_of(site.folder / "runs" / run_id / "gateway0", run_id, 0), 1 << 30)) as store:
            store.take(Parcel(notes=[Note("peak", (7, 1), b"map")]))
    assert attempt_in(next(begin_anew(site, kind).glob("started-*"))) == 7


@pytest.mark.parametrize("kind", ["restore", "branch"])
def test_the_tracks_files_and_the_checkpoint_are_synced(site, backup, kind, monkeypatch):
    (site.home / "state").write_bytes(b"fields")
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda fd: synced.add(Path(os.readlink(f"/proc/self/fd/{fd}"))))
    folder = begin_anew(site, kind, "--checkpoint", site.home / "state")
    made = {*folder.glob("runs/**/*"), *folder.glob("checkpoints/*")}
    assert sum(it.is_file() for it in made) == 1 + (kind == "branch") and made <= synced


LEFT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1126: nothing vouches for the old store")


@pytest.mark.parametrize("drops_commands", [pytest.param(False, marks=LEFT), True])
def test_what_was_recorded_after_the_backup_is_kept_unless_its_commands_are_dropped(site, backup, drops_commands):
    run_id = load_cluster(site.folder).run_id
    if not drops_commands:
        tool(site, "backup", backup)
    with closing(Store.open(path_of(data := site.folder / "runs" / run_id / "gateway0", run_id, 0), 1 << 30)) as store:
        store.take(Parcel(notes=[Note("peak", (1, 2), b"final")]))
    next(data.glob("log-*.sqlite")).unlink()
    assert "stay behind" in tool(site, "init", "--resume", "--from", backup)
    with reading_store(next(site.folder.glob("restored-*"))) as seed:
        assert seed.note("peak").data == (b"map" if drops_commands else b"final")
