"""Views that take two rounds, through real processes."""

import sys
from pathlib import Path

import numpy as np
import pytest

import livesteer
from livesteer.launch import LocalCluster


def test_a_coarse_cell_is_hidden_by_a_patch_on_another_node(tmp_path):
    command = [sys.executable, str(Path(__file__).with_name("nested_simulation.py"))]
    with (
        LocalCluster(tmp_path, nodes=2, ranks=2, command=command) as cluster,
        livesteer.connect(cluster.connection, timeout=60) as run,
    ):
        box = run["box"]
        hottest = box.max("heat")
        assert (hottest.value, hottest.position, hottest.level) == (2, [1.25, 1.25, 1.25], 1)
        assert box.sum("heat").value == 56 * 1 + 8 * 2
        assert box.add("heat", 3, region=[0, 0, 0, 4, 4, 2]).wait(60).pieces == 2
        expected = np.pad(np.full((2, 2), 2), 1, constant_values=1) + np.array([[3], [3], [0], [0]])
        np.testing.assert_array_equal(box.window("heat", shape=(4, 4), axis="x", offset=1.5).value, expected)


def test_a_layout_past_the_nodes_quotas_is_the_start_of_the_whole_one(tmp_path):
    options = ["--patches", "1200", "--patch-size", "4", "--regrid-every", "1000000"]
    with (
        LocalCluster(tmp_path, nodes=12, ranks=12, cell_size=6, saltmarsh=options, keep_checkpoints=False) as cluster,
        livesteer.connect(cluster.connection, timeout=60) as run,
    ):
        cut, whole = run["water"].layout(limit=60), run["water"].layout()
        assert cut.total == whole.total == len(whole.value["level"]) > 1000
        np.testing.assert_equal(cut.value, {name: column[:60] for name, column in whole.value.items()})


FORGETFUL = """
import itertools, time, livesteer

steering = livesteer.attach()
steering.parameters("knobs", gain=livesteer.Param(1.0)).view("bare", "forgetful:Bare")
for step in itertools.count():
    steering.apply(step)
    steering.publish(step, step)
    time.sleep(0.01)
"""
BARE = """
import livesteer

class Bare(livesteer.View):
    def evaluate(self, pieces, args): return 1
    def merge(self, partials, args): return sum(partials)
    def finish(self, spec, partials, args, whole): return sum(partials)
"""


def test_a_view_that_finishes_without_a_dict_is_told_so(tmp_path, monkeypatch):
    (tmp_path / "forgetful.py").write_text(BARE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with (
        LocalCluster(tmp_path / "run", nodes=1, ranks=1, command=[sys.executable, "-c", FORGETFUL]) as cluster,
        livesteer.connect(cluster.connection, timeout=60) as run,
        pytest.raises(livesteer.BadRequest, match="finish must return a dict"),
    ):
        run["knobs"].bare()
