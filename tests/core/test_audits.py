"""Bounds that are not true are found out, and then left unused."""

import itertools

import numpy as np
import pytest

from livesteer.rank import objects
from tests.core.scene import KEY, Scene

BOUNDS = np.array([np.nan, 1, 1, 1, 1, 1])  # the first patch holds a NaN


def bounds_shown(scene, **bounds):
    scene.water.set_bounds("level", **bounds)
    pieces = scene.publish().pieces(KEY)
    return any(pieces.bounds("level", side)[0] is not None for side in (0, 1))


def make(tmp_path, monkeypatch, cells, listed=False):
    monkeypatch.setattr(objects, "monotonic", itertools.count(1).__next__)
    scene = Scene(tmp_path, ghosts=1, cells=cells)
    level = np.full(scene.shape, 99.0)
    level[:, 1:-1, 1:-1] = 1
    level[0, 2, 2] = np.nan
    scene.water["level"] = lambda array=(list(level) if listed else level): array
    return scene, level


@pytest.mark.parametrize("listed", [False, True])
@pytest.mark.parametrize(("side", "cell"), [("high", 2), ("low", 0)])
def test_a_bound_that_stays_untrue_is_found_within_a_lap(tmp_path, monkeypatch, side, cell, listed):
    scene, level = make(tmp_path, monkeypatch, 256, listed)
    assert all(bounds_shown(scene, **{side: BOUNDS}) for _ in range(8)) and not scene.frames.problem()
    level[5, -2, -2] = cell
    for _ in range(7):
        bounds_shown(scene, **{side: BOUNDS})
    level[5, -2, -2] = 1
    assert not bounds_shown(scene, **{side: BOUNDS})
    assert f"a cell of {cell}.0 in row 5" in scene.frames.problem()


@pytest.mark.xfail(strict=True, reason="bug 338: a bound that is not true is used until the audit comes to its patch")
def test_a_bound_that_is_not_true_is_never_used(tmp_path, monkeypatch):
    scene, level = make(tmp_path, monkeypatch, 256)
    level[5, -2, -2] = 2
    assert not bounds_shown(scene, high=BOUNDS)
