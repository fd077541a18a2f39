"""The files that hold a checkpoint's tracks, on disks that fill, fail or hang."""

from __future__ import annotations

import os

from livesteer.tracks import shares
from livesteer.tracks.shares import Shelf
from tests.support import wait_until


def test_the_newest_are_kept_however_large(tmp_path):
    shelves = [Shelf(tmp_path, "run", 1, rank, 2) for rank in range(2)]
    places = [[it.leave(step, step, b"share", 1 << 40) for it in shelves][-1] for step in range(8, 13)]
    wait_until(lambda: sorted(shelves[0].home.iterdir()) == places[-shares.KEPT_MIN :])
    assert {rank: shares.read(it) for rank, it in shares.files_in(places[-1:]).items()} == {0: b"share", 1: b"share"}


def test_those_of_a_listed_checkpoint_stay_until_the_solver_deletes_it_or_writes_over_it(tmp_path):
    shelf = Shelf(tmp_path, "run", 1, 0, 2)

    def save(step, name=None):
        place = shelf.leave(step, step, b"share", 1 << 40)
        if name:
            (tmp_path / name).touch()
            shelf.note_listed(tmp_path / name)
            wait_until(lambda: any([place.name in it.read_text() for it in shelf.home.glob("listed/" + "?" * 64)]))
        return place

    kept, _, deleted, newer = map(save, range(4), ["kept", "again", "deleted", "again"])
    (tmp_path / "deleted").unlink()
    newest = [save(step) for step in range(4, 9)][-shares.KEPT_MIN :]
    wait_until(lambda: sorted(shelf.home.glob("0*")) == [kept, newer, *newest])
    assert not deleted.exists() and shares.names_in(shelf.home)[-1] == f"{kept.name}/0"


def test_a_machine_that_lacks_the_folder_only_warns(tmp_path, caplog):
    Shelf(tmp_path / "absent", "run", 1, 3, 4).leave(5, 5, b"share", 1)
    assert "rank 3 can't save its share" in caplog.text and not any(tmp_path.iterdir())


def test_a_disk_that_hangs_is_waited_for_once(tmp_path, caplog, monkeypatch):
    shelf = Shelf(tmp_path, "run", 1, 0, 2)
    place = shelf.leave(5, 5, b"share", 1)
    os.mkfifo(place / "draft-0")
    monkeypatch.setattr(shares, "_WAIT_S", 0.01)
    shelf.leave(5, 5, b"share", 1)
    monkeypatch.setattr(shares, "_WAIT_S", 1e6)
    assert not shelf.leave(6, 6, b"share", 1).exists() and "still being written" in caplog.text
    assert (place / "draft-0").read_bytes().startswith(b"share")
