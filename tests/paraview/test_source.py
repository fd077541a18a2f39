"""The ParaView plugin, in conda-forge's pvpython, which has nothing of Livesteer's."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from livesteer.launch import LocalCluster
from livesteer.wire.public import new_token
from tests import ports
from tests.examples.support import simulation
from tests.paraview.support import PVPYTHON, needs_paraview
from tests.solvers import nested
from tests.support import SOLVERS

pytestmark = needs_paraview


def view(*actions):
    """What ParaView shows after each, and the plugin's messages."""
    command = [PVPYTHON, Path(__file__).with_name("viewer.py"), *map(json.dumps, actions)]
    done = subprocess.run(command, capture_output=True, text=True, env={"PATH": "/usr/bin:/bin"})
    assert done.returncode == 0 and "Traceback" not in done.stderr, done.stderr
    said = [it for it in done.stderr.splitlines() if it.startswith("Livesteer: ")]
    return list(map(json.loads, done.stdout.splitlines())), said


@pytest.fixture(scope="module")
def shapes(tmp_path_factory):
    command = [sys.executable, SOLVERS / "every_shape.py"]
    cluster = LocalCluster(tmp_path_factory.mktemp("run"), nodes=1, ranks=1, budget=1, command=command)
    with cluster, cluster.connect(timeout=60) as run:
        run["bay"].max("f")
        yield str(cluster.connection), run


def integral_of_wave(dim, step):
    shown = [np.zeros(it.shape, bool) for it in nested.levels_of(dim, 0)]
    for level, lo, hi in nested.boxes(dim, step):
        shown[level][nested.span(lo, hi)] = True
        if level:
            shown[level - 1][nested.span(lo // 2, hi // 2)] = False
    sums = [nested.wave(dim, step, level)[it].sum() / 2 ** (dim * level) for level, it in enumerate(shown)]
    return sum(sums) * nested.SIDE[:dim].prod()


@pytest.mark.parametrize("dim", [2, 3])
def test_each_refresh_shows_one_later_step_of_a_mesh_that_regrids(start_cluster, dim):
    """Covered cells hold 1e30, and each step has its own layout and values."""
    cluster = start_cluster(command=simulation("nested", dim), nodes=2, ranks=3, mpi=True, budget=1)
    with cluster.connect(timeout=60) as run:
        run["mesh"].max("wave")
    shown, said = view({"Connection": str(cluster.folder), "RefreshSeconds": 0.01}, *["timer"] * 4, "button")
    steps = [int(it["step"]) for it in shown]
    assert not said and steps == sorted(steps) and len(set(steps)) > 2
    for step, it in zip(steps, shown, strict=True):
        assert (it["wave"], it["time"]) == (pytest.approx(integral_of_wave(dim, step), abs=1e-9), step / 8)
        assert np.abs(it["range"]).max() < 10
        assert it["bounds"][: 2 * dim : 2] == nested.LOW[:dim].tolist()


def test_paraviews_integral_is_the_runs_on_each_kind_of_mesh(shapes):
    connection, run = shapes
    names = ["stretched", "skipping", "large", "leaves", "bay"]
    shown, said = view(*[{"Connection": connection, "Object": it} for it in names])
    assert not said and [it["f"] for it in shown] == pytest.approx([run[it].sum("f").value for it in names], rel=1e-11)
    assert shown[0]["bounds"] == [0, 7, 5, 10, 0, 0]


def test_no_filter_sees_a_cell_that_is_covered_or_masked(shapes):
    connection, run = shapes
    (bed, depth), said = view({"Connection": connection, "Object": "slope"}, {"Fields": "depth"})
    assert not said and (bed["filtered Length"], bed["filtered Area"]) == (pytest.approx(8), pytest.approx(64))
    assert depth["depth"] == pytest.approx(run["slope"].sum("depth").value) == 7 * 32


def test_the_panels_choices(shapes):
    connection, run = shapes
    (several, coarse, part, nothing, vertices, points), said = view(
        {"Connection": connection, "Object": "leaves", "Fields": "f, max(f, 5)"},
        {"Fields": "f", "MaxLevel": 0},
        {"MaxLevel": -1, "Region": "0,0,1,1"},
        {"Object": "floats", "Region": "2,1,3,2"},
        {"Object": "bay", "Fields": "x", "Region": ""},
        {"Object": "floats", "Fields": ""},
    )
    assert not said and several["max(f, 5)"] == pytest.approx(40)
    assert coarse["f"] == pytest.approx(run["leaves"].window("f", shape=(2, 4)).value.sum())
    assert part["bounds"] == [0, 2, 0, 2, 0, 0] and "f" not in nothing and "step" in nothing
    assert vertices["x"] == pytest.approx(4 * 1 + 3 * 3)
    assert (points["bounds"], points["id"]) == ([1, 4, 0.5, 1, 0, 0], [7, 9])


def test_what_it_cannot_show_is_explained_and_leaves_no_other_data(shapes, tmp_path):
    connection, _ = shapes
    known = json.loads(Path(connection).read_text())
    (tmp_path / "other.json").write_text(json.dumps(known | {"token": new_token("a" * 24)}))
    second = [f"http://127.0.0.1:{ports.free_ports(1)}", *known["gateways"]]
    (tmp_path / "second.json").write_text(json.dumps(known | {"gateways": second}))
    cases = {
        "takes 9 MB": {"Object": "large", "MaxMegabytes": 5},
        "no place for values on faces": {"Object": "faces"},
        "one that has fields: stretched": {"Object": "none"},
        "no field 'g'": {"Object": "bay", "Fields": "g"},
        "it has not been sent": {"Connection": str(tmp_path / "other.json")},
        "must name a run's connection.json": {"Connection": str(tmp_path / "absent.json")},
    }
    (first, *others), said = view({"Connection": str(tmp_path / "second.json")}, *cases.values())
    assert "f" in first and not any("step" in it or "f" in it for it in others)
    assert len(said) == len(cases) and all(map(str.__contains__, said, cases)), said
