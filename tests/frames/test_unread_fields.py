"""Fresh frames hold the fields that are read, whole copies all that fit, and memory follows."""

import math
from random import Random

import numpy as np
import pytest

from livesteer import Field, UsageError
from livesteer.budget import clock
from livesteer.frames import copying, pool
from livesteer.frames.reader import FrameLost
from livesteer.model.stacks import interior
from livesteer.rank.objects.declare import spatial_spec
from livesteer.rank.objects.objects import Mesh
from tests.frames.job import held_bytes
from tests.frames.scene import DOMAIN, KEY, Scene, field
from tests.support.frames.memory_limit import LIMIT, MARGIN, MIB, job  # noqa: F401

NAMES = ["h", "u", "v", "bed", "listed"]


class Wide(Scene):
    """Five fields in the solver's own memory. Each holds its place among them plus the step of its last change."""

    def __init__(self, folder, cells=160):
        super().__init__(folder, cells=1)
        fields = {name: Field(static=name == "bed", ghosts=2 * (name == "listed")) for name in NAMES}
        spec = spatial_spec("water", "mesh", DOMAIN, fields, None, cells=(6 * cells, cells))
        self.objects = [water := Mesh(spec, 0, self.publisher)]
        self.water, self.shape, self.asked, self.bed_step = water, (6, cells, cells), [], 0
        self.arrays = {name: np.full(self.shape, float(at)) for at, name in enumerate(NAMES)}
        self.arrays["listed"] = list(np.full((6, cells + 4, cells + 4), -1.0))
        self.regrid()
        for name in NAMES:
            water[name] = lambda name=name: self.asked.append(name) or self.arrays[name]

    def regrid(self):
        cells = self.shape[1]
        self.water.set_layout(np.zeros(6), self.lo * cells, (self.lo + 1) * cells)

    def read_only(self, *names):
        for name in NAMES:
            self.writer.control.note_read(f"water.{name}", math.inf if name in names else 0.0)
        self.publisher.plan_frames(True, 0.0)

    def next(self, lasting=False):
        self.step += 1
        for at, name in enumerate(NAMES[:3]):
            self.arrays[name][...] = at + self.step
        for patch in self.arrays["listed"]:
            patch[2:-2, 2:-2] = 4 + self.step
        self.asked.clear()
        self.prove()
        return self.publish(lasting)

    def check(self, frame, name):
        expected = NAMES.index(name) + (self.bed_step if name == "bed" else frame.mark.step)
        values = [interior(self.water.spec, self.water.layout, field(frame, name), it, name) for it in range(6)]
        assert (np.array(values) == expected).all() and frame.intact()


@pytest.mark.parametrize("seed", range(8))
def test_a_frame_has_just_the_fields_that_are_read_and_never_an_older_steps_values(tmp_path, seed):
    scene, random = Wide(tmp_path, cells=32), Random(seed)
    scene.next(lasting=True)
    for _ in range(60):
        scene.read_only(*(read := random.sample(NAMES, random.randrange(6))))
        if random.random() < 0.2:
            scene.regrid()
        if random.random() < 0.2:
            scene.bed_step = scene.step
            scene.water.edit("bed")[...] = 3 + scene.step
        frame = scene.next(lasting := random.random() < 0.2)
        kept = NAMES if lasting else read
        assert sorted(scene.asked) == sorted(kept)
        summary = scene.frames.summary(frame)
        assert summary.lacking == sorted(f"water.{it}" for it in NAMES if it not in kept)
        assert summary.lasting == (not summary.lacking)
        for name in NAMES:
            if name in kept:
                scene.check(frame, name)
            else:
                with pytest.raises(FrameLost):
                    field(frame, name)


def test_the_whole_copy_outlasts_frames_and_an_older_one_gives_its_memory_back(tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "_WATCH_S", 0.0)
    scene = Wide(tmp_path)
    for _ in range(3):
        whole = scene.next(lasting=True)
        scene.read_only("h")
        for _ in range(6):
            scene.next()
            scene.writer.pool.give_way()
        for name in NAMES:
            scene.check(whole, name)
        assert scene.copies == len(NAMES) + 2


def test_slow_copies_into_new_pages_do_not_make_frames_seem_expensive(tmp_path, monkeypatch):
    now_s, copy = [0.0], copying.copy
    monkeypatch.setattr(clock, "held_s", lambda: now_s[0])
    monkeypatch.setattr(copying, "copy", lambda *arrays: now_s.append(now_s.pop() + 1) or copy(*arrays))
    scene = Wide(tmp_path)
    for _ in range(2):
        scene.next(lasting=True)
    assert scene.publisher.expected_s() < 0.01
    for _ in range(4):  # These reuse their pages, so they show what frames do take.
        scene.next()
    assert scene.publisher.expected_s() >= 3


def test_a_whole_copy_with_no_room_for_all_keeps_what_is_read_and_names_the_rest(job, tmp_path):  # noqa: F811
    scene = Wide(tmp_path, cells=512)
    scene.next(lasting=True)
    scene.read_only("v")
    job.used = LIMIT
    scene.writer.pool.give_way()
    job.used = LIMIT - held_bytes(job.folder) - MARGIN - 30 * MIB
    frame = scene.next(lasting=True)
    assert job.left() >= MARGIN and "memory limit" in scene.frames.problem()
    scene.check(frame, "v")
    assert frame.inventory.contents[0].lacking == {KEY: ("u", "listed")}
    with pytest.raises(UsageError, match=r"step 2 was kept without water.u, water.listed, since the job is too near"):
        field(frame, "u")


def test_a_field_that_is_read_stays_fresh_when_an_unread_one_shrinks(tmp_path):
    """The small one is then both unread and worth keeping in every frame."""
    scene = Scene(tmp_path)
    fields = {"level": "m", "tracer": Field(dtype="float32")}
    spec = spatial_spec("water", "mesh", DOMAIN, fields, None, cells=(6 * 32, 32))
    scene.objects = [water := Mesh(spec, 0, scene.publisher)]
    level, tracer = np.zeros(scene.shape), np.zeros(scene.shape, np.float32)
    for patches, lasting in (6, True), (3, True), (3, False), (3, False):
        if patches != len(water.layout.level):
            water.set_layout(np.zeros(patches), scene.lo[:patches], scene.lo[:patches] + 32)
            water["level"], water["tracer"] = lambda n=patches: level[:n], lambda n=patches: tracer[:n]
        level[...] = scene.step = scene.step + 1
        scene.prove()
        assert (field(scene.publish(lasting), "level") == scene.step).all()
        if patches == 6:
            scene.writer.control.note_read("water.level", math.inf)
            scene.publisher.plan_frames(True, 0.0)
