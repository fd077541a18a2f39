"""Gateways agree on any number of kept maps, and send each other only the names that have changed."""

from __future__ import annotations

import asyncio
import sqlite3
from random import Random

import pytest

from livesteer.model.cluster import Cluster
from livesteer.past import shelves
from livesteer.past.map_notes import put_back
from livesteer.past.peers import Peer
from livesteer.past.store import Store, lacking
from livesteer.wire.past import Holdings, Note, Parcel, Traded


def store_of(*notes):
    made = Store(sqlite3.connect(":memory:"))
    made.take(Parcel(notes=list(notes)))
    return made


def map_at(step, attempt=1, multiple=None):
    key = f"7.{attempt}.{step if multiple is None else multiple}"
    return [Note(name, (attempt, 2 * step), b"%d" % step) for name in (f"part/{key}/0/0", f"map/{key}/peak")]


@pytest.mark.parametrize("seed", range(20))
def test_stores_that_copy_from_each_other_end_with_all_that_none_has_dropped(monkeypatch, seed):
    monkeypatch.setattr(shelves, "SHELF_MULTIPLES", 4)
    monkeypatch.setattr("livesteer.past.store._PARCEL_NOTES", 5)
    random, stores, written, dropped = Random(seed), [store_of() for _ in range(3)], {}, (0, 0)
    for _ in range(120):
        one, other = random.sample(stores, 2)
        if (luck := random.random()) < 0.7:
            one.take(Parcel(notes=(notes := map_at(random.randrange(-20, 60), random.choice([1, 2])))))
            written |= {it.name: it.version for it in notes}
        elif luck < 0.73:
            one.take(Parcel(notes=[mark := Note(shelves.DROPPED_MAPS, (1, random.randrange(100)), b"")]))
            dropped = max(dropped, mark.version)
        else:
            one.copy_from(other)
    for one, other in [(0, 1), (0, 2), (1, 0), (2, 0)]:
        stores[one].copy_from(stores[other])
    wanted = {name: it for name, it in written.items() if it > dropped}
    for store in (*stores, Store(stores[0]._database)):
        assert {name: it for name, it in store.versions.items() if name != shelves.DROPPED_MAPS} == wanted
        assert store.holdings() == stores[0].holdings()


def test_a_trade_carries_the_names_of_changed_shelves_only(monkeypatch):
    monkeypatch.setattr(shelves, "SENT_MAX", 2)
    theirs, sent = store_of(*[it for step in range(2600) for it in map_at(step)]), []

    async def answer(_, trade):
        held = shelves.abridged(theirs.holdings(), trade.known_shelves)
        sent.append(sum([len(it.notes) for it in held.shelves.values()]))
        return Traded(held, theirs.give(trade.wanted))

    async def trade():
        peer = Peer(Cluster, 1)
        for step in (2600, 2601):
            theirs.take(Parcel(notes=map_at(step)))
            await peer.trade(Holdings(), Parcel())
            assert peer.holdings == theirs.holdings()
        await peer.trade(Holdings(), Parcel())

    monkeypatch.setattr("livesteer.wire.neighbour.Neighbour.ask", answer)
    asyncio.run(trade())
    assert sent == [2048, 2048, 1106, 84, 0]


def test_a_backup_keeps_a_map_that_a_run_of_format_6_has_written_over():
    earlier, backup = store_of(*map_at(5)), store_of(*map_at(1029, multiple=5))
    put_back(earlier, backup)
    assert sorted([backup.note(it).data for it in backup.filled_notes("map/")]) == [b"1029", b"5"]
    (restored := store_of()).copy_from(backup)
    assert not lacking(restored.holdings(), backup.holdings()) and len(restored.versions) == 4
