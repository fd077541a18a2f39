"""One rank's frames, read as an agent reads them."""

import os
import tempfile
import time

import numpy as np
import pytest

import livesteer
from livesteer.agent.frames import NodeFrames
from livesteer.frames import arena, control, pool
from livesteer.frames.folder import NodeFolder, sweep
from livesteer.model import budget
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Script
from livesteer.model.view import load_view
from livesteer.rank.comm import Alone
from livesteer.rank.opening import Opening, Source
from livesteer.views import reductions

KEY = "water#0"


class Scene:
    """A mesh of six patches on one rank that keeps every step."""

    def __init__(self, shm_dir, ghosts=0):
        cluster = Cluster("run", "", [], [], [], shm_dir=str(shm_dir))
        self.steering = livesteer.Steering(Alone(), Opening(Script("run"), None, 1, cluster), Source(None, None), "n")
        fields = {"level": "m", "bed": livesteer.Field("m", static=True)}
        self.water = self.steering.mesh("water", domain=(0, 0, 6, 1), cells=(24, 4), fields=fields, ghosts=ghosts)
        lo = np.stack([np.arange(6) * 4, np.zeros(6, int)], axis=1)
        self.water.set_layout(np.zeros(6), lo, lo + 4)
        self.shape = (6, 4 + 2 * ghosts, 4 + 2 * ghosts)
        self.water["bed"] = self.filled(-1.0)
        self.frames = NodeFrames(cluster.node_dir("n"))
        self.step = 0

    def filled(self, value):
        array = self.steering.empty(self.shape)
        array[...] = value
        return array

    def advance(self):
        self.step += 1
        old = self.water.arrays.get("level")
        self.water["level"] = self.filled(self.step)
        if old is not None:
            self.steering.release(old)
        return self.publish()

    def publish(self):
        self.steering.agree(1.0)
        self.steering.apply(self.step)
        self.steering.publish(self.step, self.step / 10)
        self.frames.scan()
        return self.frames.frame(1, self.frames.least(control.NEWEST))


@pytest.fixture(autouse=True)
def keep_every_step(monkeypatch):
    monkeypatch.setattr(budget.Budget, "frame_due", lambda self, news: True)


def field(frame, name):
    return frame.pieces(KEY).parts[0].fields[name]


def test_a_kept_frame_never_changes_and_an_overwritten_one_says_so(tmp_path):
    scene = Scene(tmp_path)
    first = scene.advance()
    level = field(first, "level")
    scene.advance()
    assert first.intact() and (level == 1).all()
    for _ in range(3):
        scene.advance()
    assert not first.intact()


def test_a_pin_keeps_a_field_until_its_lease_ends(tmp_path, monkeypatch):
    scene = Scene(tmp_path)
    first = scene.advance()
    level = field(first, "level")
    first.pin(KEY, 1000.0, ["level"])
    for _ in range(20):
        scene.advance()
    assert first.intact() and (level == 1).all()
    monkeypatch.setattr(pool, "monotonic", lambda: time.monotonic() + 2000)
    held = [scene.filled(0.0) for _ in range(40)]
    assert held and not first.intact()


@pytest.mark.parametrize("ghosts", [0, 1])
def test_edits_of_a_static_field_reach_only_later_frames(tmp_path, ghosts):
    scene, random = Scene(tmp_path, ghosts), np.random.default_rng(5)
    expected = np.full(scene.shape, -1.0)
    frame = scene.advance()
    for value in range(60):
        before, shown = expected.copy(), field(frame, "bed")
        for _ in range(random.integers(3)):
            rows = random.choice(6, 2, replace=False)
            scene.water.edit("bed", rows)[rows] = expected[rows] = value
        assert np.array_equal(scene.water["bed"], expected)
        assert np.array_equal(shown, before) and frame.intact()
        frame = scene.advance()
        assert np.array_equal(field(frame, "bed"), expected)


@pytest.mark.parametrize("lent", [True, False])
def test_an_edit_reaches_another_objects_field_in_the_same_memory(tmp_path, lent):
    scene = Scene(tmp_path)
    if not lent:
        scene.water["bed"] = scene.water["bed"].copy()
    wells = scene.steering.points("wells", domain=(0, 0, 6, 1), fields={"bed": livesteer.Field(static=True)})
    wells.set_rows(range(6), np.zeros((6, 2)))
    wells["bed"] = scene.water["bed"][:, 0, 0]
    expected = [-1.0] * 6
    for value in range(12):
        scene.advance()
        scene.water.edit("bed", [1])[1] = expected[1] = value
        if value % 2:
            wells.edit("bed", [4])[4] = expected[4] = -value
        for _ in range(3):
            frame = scene.advance()
            assert wells["bed"].tolist() == frame.pieces("wells#0")["bed"].tolist() == expected
            assert field(frame, "bed")[:, 0, 0].tolist() == expected


def test_buffers_are_reused(tmp_path):
    scene = Scene(tmp_path)
    (path,) = tmp_path.glob("*/rank-1-0")
    for _ in range(20):
        scene.advance()
    blocks = path.stat().st_blocks
    for _ in range(300):
        scene.water.edit("bed", [1])[1] = scene.step
        scene.advance()
    assert path.stat().st_blocks <= blocks + 64


def test_ordinary_arrays_and_lists_are_copied(tmp_path):
    scene = Scene(tmp_path, ghosts=1)
    level = scene.water["level"] = np.asfortranarray(np.random.default_rng(1).random(scene.shape))
    scene.water["bed"] = [np.full(scene.shape[1:], float(row)) for row in range(6)]
    scene.step, before = 1, level.copy()
    frame = scene.publish()
    level[...] = 0
    assert np.array_equal(field(frame, "level"), before)
    assert field(frame, "bed").flat.tolist() == np.repeat(np.arange(6.0), 16).tolist()


def test_full_shared_memory_costs_frames_but_not_the_run(tmp_path, monkeypatch):
    scene = Scene(tmp_path)

    def full(*_):
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fallocate", full)
        assert scene.advance() is None
        assert (scene.water["level"] == 1).all()
    assert (field(scene.advance(), "level") == 2).all()


def test_writing_to_a_published_array_is_an_error(tmp_path):
    scene = Scene(tmp_path)
    scene.advance()
    with pytest.raises(livesteer.UsageError, match="written to after it was published"):
        for scene.step in range(2, 6):
            scene.water["level"][...] += 1
            scene.publish()


def test_a_boundary_inside_a_rollback_is_an_error(tmp_path):
    scene = Scene(tmp_path)
    scene.advance()
    with pytest.raises(livesteer.UsageError, match="rollback"):
        scene.publish()


def test_an_array_that_does_not_fit_the_layout_is_an_error(tmp_path):
    scene = Scene(tmp_path)
    scene.water["level"] = np.zeros((6, 5, 5))
    with pytest.raises(livesteer.UsageError, match="shape"):
        scene.publish()


def test_leftovers_are_swept_and_live_folders_are_not(tmp_path):
    live = NodeFolder(tmp_path / "livesteer-live-n")
    (dead := tmp_path / "livesteer-dead-n").mkdir()
    os.mkfifo(dead / "doorbell")
    for path in (live.path, dead):
        os.utime(path, (0, 0))
    sweep(str(tmp_path), "another")
    assert live.path.exists() and not dead.exists()
    live.leave()
    assert not live.path.exists()


@pytest.mark.parametrize("advice", [arena._MADV_COLLAPSE, 9999])
def test_large_buffers_are_aligned_and_shared_whether_or_not_huge_pages_are_granted(advice, monkeypatch):
    monkeypatch.setattr(arena, "_MADV_COLLAPSE", advice)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        scene = Scene(folder)
        for rows in (20_000, 36_000, 80_000, 6):
            scene.shape = (rows, 4, 4)
            level = field(scene.advance(), "level")
            assert level.shape == scene.shape and (level == scene.step).all() and not level.flags.writeable
            assert rows == 6 or level.ctypes.data % arena.HUGE_BYTES == 0
            assert rows == 6 or scene.water["level"].ctypes.data % arena.HUGE_BYTES == 0


@pytest.mark.parametrize("lent", [True, False])
def test_a_static_field_is_scanned_again_only_after_it_changes(tmp_path, monkeypatch, lent):
    scene, scans, measure = Scene(tmp_path), [], reductions._Scan._measure
    monkeypatch.setattr(reductions._Scan, "_measure", lambda *args: scans.append(scene.step) or measure(*args))
    if not lent:
        scene.water["bed"] = scene.water["bed"].copy()
    view, spec = load_view("livesteer.views.reductions:Sum"), scene.water.spec
    args = view.plan(spec, {"field": "bed"}, 1).args
    for step in range(1, 13):
        if step % 3 == 0:
            scene.water.edit("bed", [step % 6])[step % 6] = step
        frame = scene.advance()
        partial, _ = view.answer(frame.pieces(KEY), args)
        assert view.finish(spec, [partial], args, True)["plain"] == scene.water["bed"].sum()
        assert len(frame.reads)
    assert scans == [1, 3, 6, 9, 12]


def test_allocating_a_copys_buffer_is_not_taken_for_what_frames_cost(tmp_path, monkeypatch):
    scene, commits, commit = Scene(tmp_path), [], arena.Arena.commit
    for _ in range(5):
        scene.advance()
    monkeypatch.setattr(arena.Arena, "commit", lambda *args: commits.append(args) or commit(*args))
    for module in ("frames.pool", "rank.steering"):
        monkeypatch.setattr(f"livesteer.{module}.thread_time", lambda: float(len(commits)))
    scene.water["level"], scene.step = np.zeros((4000, *scene.shape[1:])), scene.step + 1
    scene.steering._costs.frames_s = 0.0
    assert field(scene.publish(), "level").shape[0] == 4000
    assert commits and scene.steering._costs.frames_s == pytest.approx(0)
