"""The pyAMReX example, against AMReX's own arrays. It runs only where pyAMReX is installed: see the example."""

import subprocess
import sys
from importlib.util import find_spec

import numpy as np
import pytest

from tests.examples.support import EXAMPLES
from tests.support import SOLVERS

pytestmark = pytest.mark.skipif(not find_spec("amrex"), reason="pyAMReX comes from conda-forge, for Python 3.12")


def test_views_and_commands_follow_amrexs_regrids(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLES / "amrex"), prepend=":")
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, SOLVERS / "lamp_recorded.py", tmp_path])
    corner, replies = (0.125, 0.125, 0.25, 0.375), []
    with cluster.connect(timeout=60) as run:
        plate = run["plate"]
        refined = plate.refine(corner).wait()
        warmed = plate.set("heat", 0.25, region=corner).wait()
        for layout in plate.subscribe("layout", every=10):
            replies.append((layout, plate.window("heat", shape=(128, 256)), plate.max("heat"), plate.sum("heat")))
            if len(replies) == 12:
                break
        assert plate.probe("heat", at=(0.2, 0.2)).level == 2
    (tmp_path / "stop").touch()
    cluster.wait_simulation()

    record = np.load(tmp_path / "record.npz")
    pictures, layouts = record["pictures"], set()
    for layout, window, hottest, total in replies:
        listed = sorted(np.column_stack([layout.value[name] for name in ("level", "lo", "hi")]).tolist())
        assert listed == sorted(record[f"layout{layout.step}"].tolist())
        layouts.add(str(listed))
        np.testing.assert_array_equal(window.value, pictures[window.step - 1])
        assert hottest.value == pictures[hottest.step - 1].max()
        assert total.value == pytest.approx(pictures[total.step - 1].sum() / 128**2, rel=1e-12)
    assert len(layouts) > 2
    assert np.array_equal(np.argwhere(pictures[warmed.step - 1] == 0.25)[[0, -1]], [[16, 16], [47, 31]])
    for step, expected in ((refined.step - 1, False), (refined.step, True)):
        level, x0, y0, x1, y1 = record[f"layout{step}"].T
        assert ((level == 1) & (x0 <= 12) & (x1 > 12) & (y0 <= 12) & (y1 > 12)).any() == expected


def test_the_checking_mode_finds_no_breach(monkeypatch):
    monkeypatch.setenv("LIVESTEER_CHECK", "1")
    done = subprocess.run([sys.executable, EXAMPLES / "amrex/lamp.py", "40"], capture_output=True, text=True)
    assert done.returncode == 0 and "found no breach in 40 steps" in done.stderr, done.stderr
