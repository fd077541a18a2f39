"""Interim maps are stored as quickly as they come, however many there are, and a backup has those that wait."""

from __future__ import annotations

import shutil

import pytest

from livesteer import Incomplete
from livesteer.gateway import track_store, tracks
from livesteer.gateway.tracks import Tracks
from livesteer.past.backups import add_past
from livesteer.past.peers import Peer
from livesteer.past.store import Store, reading_store
from livesteer.tracks import interim
from livesteer.wire.past import Holdings, Parcel
from tests.simulator.seams import watch
from tests.simulator.world import Shape, World
from tests.support.simulator.tracks import SHAPE, Sea

SEA = Shape(toy=Sea, step_s=0.1)


def begin(world, count):
    async def define(run):
        await run.objects()
        sent = [await run["sea"].track(f"peak{it}", "h", shape=SHAPE, keep_every=1) for it in range(count)]
        return max([(await it.wait()).step for it in sent])

    world.boot()
    return (user := world.user("ada")), user.call(define)


def reach(world, step):
    world.until(lambda: world.job.step >= step, f"the run has not reached step {step}", 60)


def problems(user):
    return user.call(lambda run: run.status()).problems


def test_storing_a_map_lists_no_more_notes_as_maps_pile_up():
    listed = []
    with World(SEA) as world, watch(Store, "filled_notes", after=lambda _, found: listed.append(len(found))):
        _, first = begin(world, 2)
        reach(world, first + 10)
        listed.clear()
        reach(world, first + 150)
        assert listed and max(listed) <= 2


def test_a_backlog_is_named_and_the_oldest_steps_of_all_tracks_are_stored_first(monkeypatch):
    monkeypatch.setattr(interim, "WAITING_MAX", 160)
    monkeypatch.setattr(tracks, "_BATCH_MAPS", 6)
    with World(SEA) as world:
        user, first = begin(world, 2)
        reach(world, first + 5)
        assert not problems(user)
        with monkeypatch.context() as full:
            full.setattr(Store, "_has_room", lambda store, folder, parcel: parcel is not None)
            reach(world, first + 50)
            assert any(["kept maps from step" in it for it in problems(user)])
        steps = []
        with watch(Tracks, "_offered", before=lambda _, offer, *rest: steps.append(offer.step)):
            reach(world, first + 80)
        assert steps == sorted(steps) and not problems(user)
        for step in range(first, first + 70, 9):
            assert user.call(lambda run, step=step: run["sea"].kept("peak1", at_step=step)).step == step


def test_a_backup_has_the_maps_that_wait_on_the_nodes(monkeypatch):
    async def held():
        peer = Peer(world.cluster, 0)
        await peer.trade(Holdings(), Parcel(), begins_backup=True)
        peer.close()
        notes = [it for shelf in peer.holdings.shelves.values() for it in shelf.notes.items()]
        return {minor // 2 for name, (_, minor) in notes if name.startswith("map/")}

    monkeypatch.setattr("livesteer.gateway.track_copies._LOOK_S", 1000)
    with World(SEA) as world:
        _, first = begin(world, 1)
        reach(world, first + 10)
        task = world.new_process("backup", "ada").create_task(held())
        world.until(task.done, "no answer")
        assert task.result() >= set(range(first, first + 9))


def test_routine_backups_keep_the_maps_that_the_run_drops(tmp_path):
    async def back_up(path, earlier):
        assert not await add_past(world.cluster, [world.folder / "runs" / "sim"], path, earlier)

    with World(SEA) as world:
        world.cluster.store_bytes = 150_000
        user, first = begin(world, 1)
        earlier = []
        for step in range(first + 10, first + 70, 10):
            reach(world, step)
            task = world.new_process("backup", "ada").create_task(back_up(path := world.folder / f"{step}", earlier))
            world.until(task.done, "no backup")
            task.result()
            earlier = [path]
        with pytest.raises(Incomplete, match="lost or dropped"):
            user.call(lambda run: run["sea"].kept("peak0", at_step=first + 5))
        shutil.copy(path, tmp_path / "backup")
    with reading_store(tmp_path / "backup") as store:
        heads = track_store._heads_named(store, store.filled_notes("map/"))
        assert sorted([it.account.step for it in heads])[:55] == list(range(first, first + 55))
        assert all([track_store._parts(it, store) for it in heads])
