"""VTKHDF files, opened by ParaView 5.11. Its reader is older than that of the VTK in tests/export."""

import subprocess

import numpy as np
import pytest

from tests.export.meshes import gathered, random_mesh
from tests.paraview.support import PVPYTHON, needs_paraview

pytestmark = needs_paraview

MEANS = """
import sys
from paraview import simple

for path in sys.argv[1:]:
    sums = simple.servermanager.Fetch(simple.IntegrateVariables(simple.VTKHDFReader(FileName=[path]))).GetCellData()
    print(sums.GetArray("a").GetValue(0) / sums.GetArray("Volume").GetValue(0))
"""


def means(folder, gathers):
    paths = [folder / f"{number}.vtkhdf" for number in range(len(gathers))]
    for got, path in zip(gathers, paths, strict=True):
        got.save(path)
    (folder / "means.py").write_text(MEANS)
    done = subprocess.run([PVPYTHON, folder / "means.py", *paths], capture_output=True, env={"PATH": "/usr/bin:/bin"})
    assert done.returncode == 0, done.stderr
    return list(map(float, done.stdout.split()))


def test_it_opens_every_kind_of_mesh_and_counts_each_place_once(tmp_path):
    gathers, dense = zip(*map(random_mesh, range(120)), strict=True)
    assert means(tmp_path, gathers) == pytest.approx([it.mean() for it in dense], rel=1e-9)


def test_a_cell_with_no_value_is_hidden(tmp_path):
    got = gathered([(0, (0, 0), (2, 2))], {"a": [np.array([[1, 2], [6, np.nan]])]}, domain=(0, 0, 2, 2), cells=(2, 2))
    assert means(tmp_path, [got]) == [pytest.approx(3)]
