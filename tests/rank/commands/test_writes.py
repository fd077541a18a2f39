"""The writes of one batch keep the log's order, and their own outcomes."""

import platform
import subprocess
import sys

import numpy as np
import pytest

from tests.support import ROOT
from tests.support.rank.commands.writes import advance, scene


@pytest.mark.parametrize("lent", [True, False])
@pytest.mark.parametrize(("name", "field"), [("water", "b"), ("mud", "a")])
def test_writes_through_two_names_keep_their_order(tmp_path, lent, name, field):
    turns = [("water", "add", "a", 1.0), (name, "set", field, 20.0), ("water", "add", "a", 300.0)]
    steering, meshes = scene(tmp_path, *turns, *turns)
    cells = (steering.empty if lent else np.empty)((1, 4, 4))
    cells[...] = 0
    meshes["water"]["a"] = lambda: cells
    meshes[name][field] = lambda: cells[:, ::-1]
    advance(steering)
    assert (meshes["water"]["a"] == 320).all() and (meshes[name][field] == 320).all()


def test_a_write_that_misses_this_rank_does_not_fail_with_the_others(tmp_path):
    steering, meshes = scene(tmp_path, *[("water", "add", "a", 1.0)] * 4, elsewhere=(0, 2))
    meshes["water"]["a"].flags.writeable = False
    advance(steering)
    rings = steering._writer.control.receipts
    assert [rings.read(0, index).fate for index in range(1, 5)] == ["missed", "failed"] * 2


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other processors need not trap")
def test_a_write_does_not_end_a_solver_that_traps_floating_point_errors(tmp_path):
    subprocess.run([sys.executable, "-m", "tests.programs.trapping", tmp_path], check=True, cwd=ROOT, timeout=60)
