"""What was recorded or tracked is collected before its holder goes, and stays readable whatever comes after."""

from __future__ import annotations

import asyncio
from dataclasses import replace

import pytest

from livesteer import Unavailable
from livesteer.gateway import track_store
from livesteer.past.peers import Copies
from livesteer.tracks import windows
from tests.past.ponds import (
    DEPTH,
    POND,
    SHUT,
    Failing,
    end,
    gateways,
    leave_only_gateways,
    pour,
    reach,
    restore,
    resume,
)
from tests.simulator.world import World
from tests.support.past.keeping import collect
from tests.support.past.records import PROBE, SHAPE, THREE, alarms, arm, check_exact, do, read, start
from tests.support.simulator import tracks


@pytest.mark.parametrize("shape", [SHAPE, THREE])
@pytest.mark.parametrize("late", ["store", "station"])
def test_a_resume_takes_the_last_steps_whichever_part_is_late(shape, late, monkeypatch):
    async def here(copies, work, use=Copies.here):
        await asyncio.sleep(0.8 * (late == "store" and not copies.holdings))
        return await use(copies, work)

    with World(shape) as world:
        user = start(world)
        first = do(user, "record", "quay", *PROBE).step
        arm(user, step := world.job.step + 40)
        world.run(1)
        for name in gateways(world):
            world.kill(name)
        world.run(3)
        world.job.kill()
        world.run(2)
        monkeypatch.setattr(Copies, "here", here)
        thaws = [world.freeze(it) for it in ("station1", "agent1") if late == "station"]
        world.launch(world.job.checkpoints[-1])
        for name in gateways(world):
            world.start(name)
        world.run(2.5)
        for thaw in thaws:
            thaw()
        reach(world, world.job.resume.step + 30)
        check_exact(world, series := read(user), first)
        assert not series.gaps and [(it.step, it.steps_missed) for it in alarms(user)] == [(step, 0)]


@pytest.mark.parametrize("fails", [False, True])
def test_an_ended_run_is_read_with_no_ranks_even_after_a_start_that_failed(fails, monkeypatch):
    monkeypatch.setattr(track_store, "_PART_TILES", 2)
    with World(replace(POND, stations=0)) as world:
        user = tracks.begin(world)
        first = do(user, "record", "quay", *DEPTH).step
        world.run(7)
        end(world)
        last = world.job.step
        if fails:
            world.shape = replace(world.shape, toy=Failing)
            world.launch()
            world.until(lambda: world.job.attempt, "no start")
            world.job.kill()
        collect(world, user)
        user = world.user("reader")
        assert (series := read(user)).steps.tolist() == list(range(first, last + 1)) and not series.gaps
        for name in tracks.ORDERS:
            tracks.check(reply := tracks.read(user, name))
            assert reply.step == last
        assert [it.name for it in user.call(lambda run: run.orders())] == [*tracks.ORDERS, "quay"]
        assert fails or "sea" in str(user.call(lambda run: run.objects(timeout=2)))


def test_a_reused_name_hides_nothing():
    with World(POND) as world:
        user = tracks.begin(world, ["peak"])
        old = do(user, "record", "quay", *DEPTH)
        world.run(1)
        ended = do(user, "forget", "quay").step
        new = do(user, "record", "quay", *DEPTH, every=2)
        user.call(lambda run: asyncio.gather(run.forget("peak"), run["sea"].track("peak", "h", "min", shape=(4, 4))))
        world.run(1)
        end(world)
        for _ in range(2):
            track, record = user.call(lambda run: run.orders(forgotten=True))
            assert (record.index, record.ended_step) == (old.index, ended)
            assert ((series := read(user)).order, series.earlier) == (new.index, [old.index])
            for how in ({"order": old.index}, {"until_step": ended}):
                assert read(user, **how).steps.tolist() == list(range(old.step, ended))
            assert user.call(lambda run: run.recorded("quay", at_step=old.step + 3)).step == old.step + 3
            tracks.check(tracks.read(user, "peak", order=track.index))
            assert tracks.read(user, "peak").how == "min"
            collect(world, user)


def test_an_earlier_tracks_copy_never_stands_in_for_a_later_one():
    with World(POND) as world:
        user = tracks.begin(world, ["peak"])
        do(user, "forget", "peak")
        world.run(1)
        do(user, "track", "sea", "peak", "h", "min", shape=(4, 4))
        world.job.kill()
        world.run(3)
        for _ in range(2):
            with pytest.raises(Unavailable, match="no copy"):
                tracks.read(user, "peak", last_kept=True, timeout=3)
            leave_only_gateways(world)


def test_tracks_that_are_forgotten_together_are_all_kept(monkeypatch):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    with World(POND) as world:
        user = tracks.begin(world)
        world.run(1)
        user.call(lambda run: asyncio.gather(*[run.forget(name) for name in tracks.ORDERS]))
        world.run(1)
        for name in tracks.ORDERS:
            tracks.check(tracks.read(user, name))


def test_after_a_restore_the_checkpoint_says_which_orders_are_in_force():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "old", *DEPTH, above=5)
        backup = len(world.disk.records)
        do(user, "forget", "old")
        first = do(user, "record", "quay", *DEPTH).step
        world.run(1)
        restore(world, backup)
        user = resume(world, world.job.checkpoints[-1])
        world.run(1)
        end(world)
        for _ in range(2):
            assert not alarms(user) and read(user).steps.tolist() == list(range(first, world.job.step + 1))
            collect(world, user)


def test_a_restore_shows_no_value_that_an_attempt_since_the_backup_has_undone():
    with World(POND) as world:
        user = start(world)
        do(user, "record", "quay", *DEPTH)
        world.run(1)
        checkpoint, wrong = world.job.checkpoints[-1], pour(user, inflow=1)
        world.run(2)
        backup, last = len(world.disk.records), world.job.step
        world.job.kill()
        world.launch(checkpoint, skip=(wrong.index,))
        reach(world, last + 20)
        restore(world, backup)
        assert set(read(resume(world, world.job.checkpoints[-1])).values) == {0}


def test_an_alarm_that_only_the_checkpoint_has_fires_once():
    with World(POND) as world:
        user = start(world)
        backup = len(world.disk.records) + bool(pour(user, gate=1))
        do(user, "alarm", "high", *DEPTH, above=5, then=SHUT)
        world.run(1)
        restore(world, backup)
        opened = pour(user := resume(world, world.job.checkpoints[-1]), inflow=1)
        world.run(2)
        assert user.call(lambda run: run.status()).logged == alarms(user)[0].index == opened.index + 1


def test_a_logged_track_is_not_denied_while_a_resume_catches_up():
    with World(POND) as world:
        user = start(world)
        world.run(3)
        user.call(lambda run: tracks.define(run, ["peak"]))
        world.job.kill()
        user = resume(world, None)
        with pytest.raises(Unavailable):
            tracks.read(user, "peak", timeout=0.5)
        reach(world, world.jobs[0].step + 5)
        tracks.check(tracks.read(user, "peak"))


def test_a_record_from_a_runs_last_moment_can_be_read_with_no_ranks(monkeypatch):
    monkeypatch.setattr("livesteer.gateway.past.service._TEND_S", 60.0)
    with World(POND) as world:
        do(user := start(world), "record", "quay", *DEPTH)
        end(world)
        collect(world, user)
        assert user.call(lambda run: run.recorded("quay")).step == world.job.step
