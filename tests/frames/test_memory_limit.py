"""Copies in shared memory stay within the job's memory limit. The limits are made up, and count real pages."""

import errno
import os
import random
import shutil
import sys
import threading
from contextlib import suppress
from functools import partial
from unittest.mock import MagicMock

import numpy as np
import pytest

from livesteer import Unavailable
from livesteer.agent.bulk.blob_file import BlobFile
from livesteer.agent.frames import NodeFrames
from livesteer.agent.ranks import NodeRanks
from livesteer.agent.reports import Reporter
from livesteer.frames import pool, room
from livesteer.frames.reader import FrameLost
from livesteer.model.entries import Blob
from livesteer.tracks import snapshot
from livesteer.tracks.spill import Spill
from livesteer.tracks.tiles import USED, Tiles
from tests.frames.job import held_bytes
from tests.frames.scene import Scene, field
from tests.support import ROOT, wait_until
from tests.support.frames.memory_limit import (
    LIMIT,
    MARGIN,
    MIB,
    job,  # noqa: F401
)

# ruff: noqa: F811


def private(scene):
    """A step of a solver whose field of 12 MiB is in its own memory."""
    scene.step += 1
    level = np.full(scene.shape, float(scene.step))
    scene.water["level"] = lambda: level
    scene.prove()
    return scene.publish(lasting=True)


@pytest.mark.parametrize("seed", range(5))
def test_ranks_that_allocate_at_once_are_counted_together(job, seed):
    sizes, granted = random.Random(seed).choices(range(8 * MIB, 24 * MIB, MIB), k=8), []
    job.used, all_have_asked = 120 * MIB, threading.Barrier(8)

    def allocate(size):
        with suppress(room.NoRoom), room.room_for(job.folder, size, room.FOR_FRAMES):
            granted.append(size)
            return all_have_asked.wait()  # None has its pages yet.
        all_have_asked.wait()

    threads = [threading.Thread(target=allocate, args=[it]) for it in sizes]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert sum(sizes) > job.left() - MARGIN >= sum(granted) and not os.listdir(job.folder)


def test_a_dead_ranks_claim_runs_out(job):
    with (claim := job.folder / "claim-1").open("wb") as file:
        file.truncate(LIMIT)
    assert room.is_short(job.folder, room.FOR_FRAMES)
    os.utime(claim, (0, 0))
    assert not room.is_short(job.folder, room.FOR_FRAMES)


def test_a_job_that_is_nearly_full_still_keeps_frames_that_are_small_beside_what_is_left(job, tmp_path, monkeypatch):
    monkeypatch.setattr(room, "limits", lambda: [(5 << 30, 256 << 30)])
    scene = Scene(tmp_path, cells=512)
    assert all(private(scene) for _ in range(4))


def test_with_room_for_one_frame_the_newest_is_kept_and_with_none_the_cause_is_named(job, tmp_path):
    scene = Scene(tmp_path, cells=512)
    job.used = LIMIT - held_bytes(job.folder) - MARGIN - 6 * MIB
    assert private(scene) is None and "memory limit" in scene.frames.problem()
    job.used -= 12 * MIB
    for _ in range(12):
        assert (field(private(scene), "level") == scene.step).all() and job.left() >= MARGIN
    assert not scene.frames.problem()


def closed_with_no_room(job, folder):
    scene, spill = Scene(folder, cells=512), Spill(folder / "node", folder, "run")
    early = field(scene.advance(), "level")
    job.used, level = LIMIT, scene.water["level"]
    scene.publisher.close(partial(spill.keep_last, 1, 0))
    level[...] = 7
    return scene, spill, early


def test_closing_with_no_room_for_a_copy_keeps_a_lent_field(job, tmp_path):
    scene, spill, early = closed_with_no_room(job, tmp_path)
    spill.tidy()
    (next_agents := NodeFrames(tmp_path / "node")).scan()
    for frames in (scene.frames, next_agents):
        frame = frames.frame(1, scene.serial).apart()
        assert (field(frame, "level") == 1).all() and frame.intact()
    assert (early == 1).all() and any(spill.disk.iterdir())
    scene.frames.outlive(2)
    scene.frames.scan()
    spill.tidy()
    assert not any(spill.disk.iterdir())


@pytest.mark.parametrize("disk", ["full", "cleared"])
def test_a_lent_field_that_the_disk_lacks_too_is_lost_and_never_wrong(job, tmp_path, monkeypatch, disk):
    if disk == "full":
        monkeypatch.setattr("livesteer.tracks.spill.FREE_BYTES_MIN", 1 << 62)
    scene, spill, _ = closed_with_no_room(job, tmp_path)
    shutil.rmtree(spill.disk, ignore_errors=True)
    with pytest.raises(FrameLost):
        field(scene.frames.frame(1, scene.serial).apart(), "level")


@pytest.mark.parametrize("is_alike", [True, False])
def test_ranks_in_the_same_groups_share_a_look_and_give_way_no_later(job, tmp_path, monkeypatch, is_alike):
    clock, word, looked_at, limits = [100.0], memoryview(bytearray(8)).cast("q"), [], room.limits
    monkeypatch.setattr(pool, "monotonic", lambda: clock[0])
    monkeypatch.setattr(pool, "_WATCH_S", 2.0)
    scenes, looks = [Scene(tmp_path, cells=512, rank=rank) for rank in range(2)], []
    for rank, scene in enumerate(scenes):
        assert all(private(scene) for _ in range(4))
        monkeypatch.setattr(room, "membership", lambda rank=rank: b"job" if is_alike else b"task %d" % rank)
        looks.append(room.SharedLooks(word))
    monkeypatch.setattr(room, "limits", lambda: looked_at.append(clock[0]) or limits())

    def give_way(rank, at):
        clock[0] = at
        scenes[rank].writer.pool.give_way(looks=looks[rank])

    for rank, at in [(0, 200), (1, 201.5), (0, 202), (1, 202), (1, 203.5)]:
        give_way(rank, at)
    assert looked_at == ([200, 202] if is_alike else [200, 201.5, 202, 203.5])
    job.used += job.left() + 100 * MIB
    for rank in range(2):
        before = held_bytes(job.folder)
        give_way(rank, looked_at[-1] + 2)
        assert held_bytes(job.folder) < before - 12 * MIB


def test_frames_give_way_to_a_solver_that_grows_and_to_a_request_that_waits(job, tmp_path):
    scene = Scene(tmp_path, cells=512)
    bare = held_bytes(job.folder)

    def fill():
        job.used = 0
        assert all(private(scene) for _ in range(4))
        scene.writer.pool.give_way()
        assert held_bytes(job.folder) > bare + 24 * MIB

    fill()
    job.used = job.left() - MARGIN // 4
    scene.writer.pool.give_way()
    assert held_bytes(job.folder) < bare + MIB and (scene.water["bed"] == -1).all()

    fill()
    job.used = job.left() - MARGIN
    with pytest.raises(room.NoRoom), room.room_for(job.folder, 30 * MIB, room.FOR_REQUESTS):
        pass
    scene.writer.pool.give_way()
    with room.room_for(job.folder, 30 * MIB, room.FOR_REQUESTS):
        assert job.left() > 30 * MIB


def test_uploads_and_snapshots_of_tracks_are_refused_before_they_take_a_page(job):
    job.used, tiles = LIMIT - 16 * MIB, Tiles("max", (1024, 1024))
    tiles.states[:] = USED
    with pytest.raises(OSError, match="memory limit"):
        snapshot.write(job.folder / "track", snapshot.Account(1), tiles)
    with pytest.raises(OSError, match="memory limit"):
        BlobFile(
            Blob(param="values", digest="d" * 64, dtype="|u1", shape=(16 * MIB,)),
            Spill(job.folder, job.folder, "run"),
            None,
        ).receive(None)
    assert not held_bytes(job.folder)


def test_a_small_request_is_met_beside_a_solvers_own_shared_arrays(job):
    """They are in the node's folder, and take the job to within 2% of its limit."""
    (job.folder / "rank-1-0").write_bytes(bytes(8 * MIB))
    job.used = job.left() - 4 * MIB
    with room.room_for(job.folder, MIB, room.FOR_REQUESTS):
        pass


def test_a_rank_that_cannot_read_its_limits_goes_on(job, tmp_path, monkeypatch):
    scene = Scene(tmp_path, cells=512)
    assert all(private(scene) for _ in range(4))
    monkeypatch.setattr(room, "limits", MagicMock(side_effect=OSError(errno.EMFILE, "Too many open files")))
    scene.writer.pool.give_way()
    assert room.limits.called and (field(private(scene), "level") == scene.step).all()


async def test_the_ranks_lack_of_room_does_not_hide_that_commands_wait_for_it(job, tmp_path):
    scene = Scene(tmp_path, cells=512)
    job.used = job.left()
    assert private(scene) is None
    reporter = Reporter("node", scene.frames, NodeRanks(job.folder, 1), MagicMock(), MagicMock())
    reporter.watch(0.0, "commands wait for a large array")
    reporter.deaths.close()
    assert "no room" in reporter._problem and "commands wait" in reporter._problem


def test_a_run_near_its_limit_is_still_steered(start_cluster, tmp_path, monkeypatch):
    def use(count):
        (tmp_path / "draft").write_text(str(count))
        (tmp_path / "draft").replace(tmp_path / "used")

    def gathered():
        with suppress(Unavailable):
            return [run["sea"].gather("h").value]

    use(165)  # Each rank's copy would fit by itself, but not all three.
    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    command = [sys.executable, ROOT / "tests/solvers/limited.py", tmp_path]
    cluster = start_cluster(nodes=1, ranks=3, mpi=True, command=command, settings={"budget": 0.5}, wait=False)
    folder = cluster.cluster.node_dir(cluster.cluster.nodes[0])
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: "memory limit" in str(run.status().problems), 60.0)
        assert run["sea"].add("h", 2.0).wait().status == "applied"
        assert (reply := run["sea"].min("h")).value == 2 and not reply.missing
        assert held_bytes(folder) <= (200 - 165) * MIB - MARGIN

        use(135)  # One frame fits, but not two.
        assert (wait_until(gathered, 120.0)[0] == 2).all() and held_bytes(folder) <= (200 - 135) * MIB - MARGIN

        use(175)
        wait_until(lambda: held_bytes(folder) < 16 * MIB, 60.0)
        assert (reply := run["sea"].max("h")).value == 2 and not reply.missing


def test_frames_give_way_at_once_to_a_tracks_map(start_cluster, tmp_path, monkeypatch):
    """The ranks write a final map only once, so it can't wait for their next look at the limit."""
    (tmp_path / "used").write_text("0")
    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    command = [sys.executable, ROOT / "tests/solvers/limited.py", tmp_path]
    cluster = start_cluster(nodes=1, ranks=1, mpi=True, command=command, settings={"budget": 0.5})
    folder = cluster.cluster.node_dir(cluster.cluster.nodes[0])
    with cluster.connect(timeout=60) as run:
        run["sea"].track("peak", "h", how="max", shape=(768, 1024)).wait()
        wait_until(lambda: run["sea"].gather("h") and held_bytes(folder) > 16 * MIB, 60.0)
        # Writing the map takes 24 MiB. Frames may stay with 20 MiB left, and they hold more than it lacks.
        (tmp_path / "draft").write_text(str((LIMIT - MARGIN - held_bytes(folder)) // MIB))
        (tmp_path / "draft").replace(tmp_path / "used")
        assert (run["sea"].tracked("peak").value == 0).all()


@pytest.mark.parametrize("seed", range(5))
def test_the_folder_is_weighed_only_near_a_limit_and_the_margin_is_the_same(tmp_path, monkeypatch, seed):
    draw, weighed, lstat = random.Random(seed), [], os.lstat
    (tmp_path / "rank-1-0").write_bytes(bytes(draw.randrange(MIB)))
    with (tmp_path / "claim-1").open("wb") as file:
        claimed = file.truncate(draw.randrange(MIB))
    size = held_bytes(tmp_path)
    monkeypatch.setattr(os, "lstat", lambda path: weighed.append(os.path.basename(path)) or lstat(path))
    for _ in range(200):
        limits = [(draw.randrange(12 * MIB), draw.randrange(120 * MIB)) for _ in range(2)]
        share = draw.choice([room.FOR_FRAMES, room.FOR_KEEPING, room.FOR_REQUESTS])
        monkeypatch.setattr(room, "limits", limits.copy)
        held = 0 if share == room.FOR_REQUESTS else size
        expected = any(left - claimed < share * min(limit / 10, 4 * (held + claimed)) for left, limit in limits)
        weighed.clear()
        assert room.is_short(tmp_path, share) == expected
        if all(left - claimed >= limit / 10 for left, limit in limits):
            assert weighed == ["claim-1"]


@pytest.mark.parametrize(("used", "status"), [(0, "applied"), (180, "not_applied")])
def test_the_runs_end_takes_a_large_array_only_if_every_rank_has_room(
    start_cluster, tmp_path, monkeypatch, used, status
):
    (tmp_path / "used").write_text(str(used))
    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    command = [sys.executable, ROOT / "tests/solvers/limited.py", tmp_path]
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=command, wait=False)
    with cluster.connect(timeout=60) as run:
        sea = wait_until(lambda: run.objects().get("sea"))
        sea.add("h", 1.0).wait()
        (tmp_path / "hold").touch()
        cluster.hold("agent1")  # so that only the run's end can bring the array to all ranks
        tickets = [sea.add("h", 1.0), sea.scatter("h", np.ones((1024, 2048))), sea.add("h", 1.0)]
        (tmp_path / "hold").rename(tmp_path / "end")
        cluster.wait_simulation()
        assert [it.wait().status for it in tickets] == ["applied", status, status]
