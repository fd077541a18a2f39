"""The helpers that tests/launch/test_interruptions.py shares with other tests."""

from __future__ import annotations

from contextlib import closing

import pytest

from livesteer.model.cluster import load_cluster
from livesteer.model.entries import Command
from livesteer.past.store import Store, path_of
from livesteer.rank.log.takeover import note_attempt
from livesteer.tracks import shares
from livesteer.wire import blobs, codec
from livesteer.wire.past import Note, Parcel
from tests.support.launch.moving import Log, ack, tool
from tests.support.log.exports import BLOB, DATA


@pytest.fixture
def backup(site):
    """Of a stopped run with an array, a track and three attempts. It lacks the last two of four commands."""
    site.folder = site.home / "files/run"
    tool(site, "init", "--gateway-hosts", "127.0.0.2")
    run_id = load_cluster(site.folder).run_id
    with Log(site.folder) as log:
        log.ack(kinds=frozenset({"track"}))
        log.ack(body=codec.encode(Command("plate", "scatter", {}, blob=BLOB)))
    (data := site.folder / "runs" / run_id / "gateway0").joinpath(blobs.FOLDER).mkdir()
    (data / blobs.FOLDER / BLOB.digest).write_bytes(DATA)
    with closing(Store.open(path_of(data, run_id, 0), 1 << 30)) as store:
        store.take(Parcel(notes=[Note("peak", (1, 1), b"map")]))
    shares.Shelf(site.folder, run_id, 1, 0, 1).leave(5, 5, b"peaks", 0)
    note_attempt(site.folder, run_id, 3)
    tool(site, "backup", path := site.home / "files/backup")
    ack(site.folder, 2)
    return path
