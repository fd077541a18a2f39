"""Records and tracks can grow while the log doesn't, so a copy that takes the log over takes those too."""

from __future__ import annotations

import shutil
from contextlib import closing

import pytest

from livesteer.model.cluster import load_cluster
from livesteer.past.store import Store, path_of, reading_store
from livesteer.tracks import shares
from livesteer.wire.past import Note, Parcel
from tests.support.launch.moving import ack, gateway, site, tool  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("way", ["gateway", "adopt", "init"])
def test_a_level_copy_takes_the_homes_newer_records_and_tracks(site, way):
    def store_in(folder):
        return path_of(folder / "runs" / run_id / "gateway0", run_id, 0)

    tool(site, "init")
    ack(first := site.folder, 1)
    run_id, site.folder = load_cluster(first).run_id, shutil.copytree(first, site.home / "copy")
    with closing(Store.open(store_in(first), 1 << 30)) as store:
        store.take(Parcel(notes=[Note("peak", (1, 2), b"final")]))
    shares.Shelf(first, run_id, 1, 0, 1).leave(9, 9, b"peaks", 0)
    if way == "gateway":
        site.end(gateway(site, "gateway"))
    else:
        tool(site, *{"adopt": ["adopt"], "init": ["init", "--resume"]}[way])
    shutil.rmtree(first)
    assert shares.names_in(shares.home_in(site.folder, run_id))
    with reading_store(store_in(site.folder)) as store:
        assert store.note("peak").data == b"final"
