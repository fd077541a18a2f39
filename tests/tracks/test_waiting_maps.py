"""No bound evicts a map: it goes to the node's disk until a gateway has it, and a final one stays in the store."""

from __future__ import annotations

import errno
import shutil
from unittest.mock import Mock, patch

import pytest

from livesteer import Incomplete, Overloaded, Unavailable
from livesteer.gateway import track_copies
from livesteer.gateway.track_store import TrackStore
from livesteer.past.store import Store
from livesteer.rank.monitors import tracks as rank_tracks
from livesteer.tracks import finals, interim, windows
from livesteer.tracks.spill import FOLDER
from tests.past.ponds import end, leave_only_gateways, reach
from tests.simulator.world import Shape, World
from tests.support.past.records import do
from tests.support.simulator.tracks import SHAPE, Sea, begin, check, define, read

FULL = Mock(side_effect=OSError(errno.ENOSPC, "full"))


def keep(world, every):
    async def track(run):
        await run.objects()
        return (await (await run["sea"].track("peak", "h", shape=SHAPE, keep_every=every)).wait()).step

    world.boot()
    return (user := world.user("ada")), user.call(track)


def check_kept(user, steps):
    for step in steps:
        check(found := user.call(lambda run, step=step: run["sea"].kept("peak", at_step=step)))
        assert found.step == step


def on_disk(world):
    return [it for it in world.folder.glob(f"runs/sim/{FOLDER}/**/*") if it.is_file()]


@pytest.mark.parametrize("down", ["gateway0", "agent1"])
def test_more_interim_maps_than_a_rank_or_a_page_holds_outlast_an_outage(monkeypatch, down):
    monkeypatch.setattr(interim, "WAITING_MAX", 3)
    monkeypatch.setattr(finals, "PAGE_MAX", 4)
    with World(Shape(toy=Sea)) as world:
        user, first = keep(world, 5)
        world.kill(down)
        world.run(5)
        world.start(down)
        world.run(5)
        check_kept(user, range(first + 5 - first % 5, world.job.step - 10, 5))
        assert not on_disk(world)


def test_interim_maps_go_to_the_disk_if_shared_memory_is_full():
    with World(Shape(toy=Sea)) as world, patch.object(rank_tracks, "_write", FULL):
        user, first = keep(world, 10)
        reach(world, first + 60)
        check_kept(user, range(first + 10 - first % 10, first + 50, 10))


def test_whole_maps_are_stored_behind_pages_of_those_that_lack_a_share(monkeypatch):
    monkeypatch.setattr(finals, "PAGE_MAX", 2)
    with World(Shape(toy=Sea)) as world:
        user, first = keep(world, 5)
        world.kill("gateway0")
        reach_step = first + 40
        world.until(lambda: world.job.step > reach_step, "no steps")
        shutil.rmtree(world.cluster.node_dir("node1") / interim.FOLDER)
        world.start("gateway0")
        world.run(4)
        check_kept(user, [first + 50 - first % 5])
        assert min([int(it.name.split("_")[2]) for it in world.folder.rglob("maps/*")], default=999) > first + 50


def test_a_map_that_found_no_room_is_named_before_the_gateway_has_heard_of_its_step(monkeypatch):
    leave = rank_tracks.Tracks._leave_map

    def leave_some(self, node, path, track, offer):
        (leave if offer.step % 40 else FULL)(self, node, path, track, offer)

    monkeypatch.setattr(rank_tracks.Tracks, "_leave_map", leave_some)
    with World(Shape(toy=Sea, lane="boundary")) as world:
        keep(world, 10)
        for lost in range(80, 240, 40):
            user = world.user(f"user{lost}")
            user.call(lambda run: run.objects())
            world.until(lambda lost=lost: world.job.step > lost, "no step")
            with pytest.raises(Incomplete, match="was lost"):
                user.call(lambda run, lost=lost: run["sea"].kept("peak", at_step=lost))


def forget_many(user, count):
    async def come_and_go(run):
        await define(run, ["peak"])
        await (await run.forget("peak")).wait()

    user.call(lambda run: run.forget("low"))
    for _ in range(count):
        user.call(come_and_go)


def test_a_final_map_outlasts_many_newer_ones_and_its_nodes_memory(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["low"])
        with patch.object(TrackStore, "write", side_effect=Unavailable("the disk hangs")):
            forget_many(user, 70)
            world.run(8)
            world.job.kill()
            for number, node in enumerate(world.cluster.nodes):
                world.kill(f"agent{number}")
                shutil.rmtree(world.cluster.node_dir(node))
                world.start(f"agent{number}")
        world.launch(world.job.checkpoints[-1])
        world.run(20)
        assert not on_disk(world)
        check(read(user, "low"))


def test_the_map_of_a_runs_end_outlasts_starts_that_are_given_up(monkeypatch):
    monkeypatch.setattr(track_copies, "PERIOD_S", 2.0)
    with World(Shape(toy=Sea)) as world:
        begin(world, ["peak"])
        reach(world, 150)
        old = world.job.checkpoints[-1]
        reach(world, 330)
        end(world)
        world.run(2)
        for _ in range(5):
            world.launch(old)
            world.until(lambda: world.job.attempt, "no start")
            reach(world, 280)
            world.job.kill()
        store = world.roles["gateway0"].past.copies._store
        assert any([it.endswith(".1/peak") for it in store.filled_notes("sheet/")])


def test_a_new_track_is_refused_while_the_store_has_no_room(monkeypatch):
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ["peak"])
        with monkeypatch.context() as full:
            full.setattr(Store, "_has_room", lambda *_: False)
            user.call(lambda run: run.forget("peak"))
            world.run(3)
            with pytest.raises(Overloaded, match="not stored"):
                user.call(lambda run: define(run, ["low"]))
        world.run(3)
        user.call(lambda run: define(run, ["low"]))
        end(world)
        world.run(2)
        leave_only_gateways(world)
        check(read(user, "peak"))


def test_a_forgotten_tracks_map_of_format_5_names_the_steps_that_it_may_lack():
    async def write(store, sheet, version):
        """Under the name that format 5 gave it, and as a resume could leave it."""
        sheet.account.step -= 3
        await store._write({str(sheet.order.index): (sheet, version)})

    with World(Shape(toy=Sea)) as world, patch.object(TrackStore, "write", write):
        user = begin(world, ["peak"])
        world.run(1)
        user.call(lambda run: run.forget("peak"))
        world.until(lambda: world.roles["gateway0"].past.copies.holdings.notes.get("sheet/1/peak"), "no copy")
        leave_only_gateways(world)
        assert not read(user, "peak", allow_partial=True).complete


def test_the_log_keeps_where_each_attempt_began(monkeypatch):
    monkeypatch.setattr("livesteer.log.resume.MOVES_MAX", 2)
    with World(Shape(toy=Sea)) as world:
        begin(world, ["peak"])
        for _ in range(3):
            reach(world, world.job.step + 30)
            end(world)
            world.launch(world.job.around_closing[-1])
            world.until(world.is_whole, "no resume")
        assert [it[0] for it in world.roles["gateway0"].log.origins] == [2, 3, 4]


def test_a_track_keeps_any_number_of_maps_that_fit_the_store():
    with World(Shape(toy=Sea)) as world:
        user, first = keep(world, 1)
        for step in range(first + 50, first + 1101, 50):
            reach(world, step)
        check_kept(user, [first, first + 30, first + 512, first + 1050])


class SkewedSea(Sea):
    """The clock of rank 1 is half a step behind."""

    def declare(self):
        super().declare()
        publish = self.steering.publish
        self.steering.publish = lambda step, time: publish(step, time - (0.05 if self.rank == 1 else 0.0))


@pytest.mark.xfail(strict=True, raises=Incomplete, reason="bug 1961: each rank finds a map's step by its own clock")
def test_a_map_by_time_is_kept_though_the_ranks_clocks_differ():
    with World(Shape(toy=SkewedSea)) as world:
        world.boot()
        (user := world.user("ada")).call(lambda run: run.objects())
        user.call(lambda run: run["sea"].track("peak", "h", shape=SHAPE, keep_every_time=2.0))
        reach(world, 70)
        assert user.call(lambda run: run["sea"].kept("peak", at_time=4.5)).step in (40, 41)


class TimedSea(Sea):
    """It gives its model time to `apply`, so a paused step has one."""

    def declare(self):
        super().declare()
        apply = self.steering.apply
        self.steering.apply = lambda step, **more: apply(step, step / 10, **more)


def test_last_kept_gives_the_paused_step_of_a_run_that_was_killed_there():
    with World(Shape(toy=TimedSea)) as world:
        user = begin(world, ["peak"])
        world.run(8)
        step = do(user, "pause", 3600).step
        world.run(1)
        world.job.kill()
        world.run(3)
        check(reply := read(user, "peak", last_kept=True))
        assert reply.step == read(user, "peak").step == step
