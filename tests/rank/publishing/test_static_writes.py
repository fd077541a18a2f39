"""Writes to a static field with no `edit`, however they are made."""

import os
import resource
from types import SimpleNamespace

import numpy as np
import pytest

from livesteer import Field
from livesteer.rank.publishing import publisher
from tests.frames.scene import Scene, field

CELLS = 400
FORMS = {"zeros": np.asarray, "Fortran": np.asfortranarray, "inside": lambda it: np.pad(it, (0, 1))[:6, :-1, :-1]}


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    """It stands still, so the sweeps do too."""
    clock = SimpleNamespace(now=1.0)
    monkeypatch.setattr(publisher, "monotonic", lambda: clock.now)
    return clock


def settled(tmp_path, form="zeros", ghosts=0):
    scene = Scene(tmp_path, ghosts, CELLS)
    scene.water["level"] = lambda array=np.zeros(scene.shape): array
    bed = scene.water["bed"] = FORMS[form](np.zeros(scene.shape))
    for _ in range(10):
        scene.publish()
    return scene, bed


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("cell", [(0, 0, 0), (3, 390, 7), (-1, -1, -1)])
def test_one_write_is_right_in_the_next_frame(tmp_path, form, cell):
    scene, bed = settled(tmp_path, form)
    bed[cell] = 7
    assert field(scene.publish(), "bed").sum() == 7 and not scene.frames.problem()


def test_a_read_from_a_file_into_the_field_works_and_is_found(tmp_path):
    scene, bed = settled(tmp_path)
    np.full(2, 3.5).tofile(tmp_path / "cells")
    with open(tmp_path / "cells", "rb", buffering=0) as file:
        assert file.readinto(bed[3, 200, 5:7]) == 16
    assert field(scene.publish(), "bed").sum() == 7


def test_copying_one_field_hides_no_write_from_another_in_the_same_memory(tmp_path, clock):
    scene, bed = settled(tmp_path)
    wells = scene.points("wells", bed=Field(static=True))
    wells.set_rows(range(6), np.zeros((6, 2)))
    wells["bed"] = bed.reshape(6, -1)
    scene.objects.reverse()
    bed[3, 200, 5] = 7
    assert field(scene.publish(), "bed").sum() == 7


def test_filling_ghosts_raises_no_alarm_and_costs_no_more_faults(tmp_path, clock):
    scene, bed = settled(tmp_path, ghosts=1)
    for step in range(5):
        faults = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        bed[:, :, 0] = step
        faults = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - faults
        clock.now += 60
        scene.water["bed"] = bed
        scene.publish() if step % 2 else None
        bed[:, :, -1] = step
        scene.publish()
    assert not scene.frames.problem() and faults < 100


def test_a_child_that_writes_and_ends_leaves_the_parent_watching(tmp_path):
    scene, bed = settled(tmp_path)
    if not (child := os.fork()):
        bed[...] = 1
        scene.publisher.close()
        os._exit(0)
    os.waitpid(child, 0)
    assert not field(scene.publish(), "bed").any()
    bed[3, 200, 5] = 7
    assert field(scene.publish(), "bed").sum() == 7
