"""C and Fortran solvers declare unstructured meshes, and stretched, staggered and 1-D ones."""

import pytest

from tests.embed.support import HERE, STRICT, config, run


def started(start_cluster, tmp_path, source):
    if source.endswith(".c"):
        run("cc", *STRICT, HERE / source, *config(), "-o", "cells", cwd=tmp_path)
    else:
        run("gfortran", *config("--fortran"), HERE / source, *config("--libs"), "-o", "cells", cwd=tmp_path)
    return start_cluster(nodes=1, command=[str(tmp_path / "cells")])


@pytest.mark.parametrize("source", ["grid.c", "grid.f90"])
def test_a_compiled_solvers_faces_are_read_and_written(start_cluster, tmp_path, source):
    cluster = started(start_cluster, tmp_path, source)
    with cluster.connect(timeout=60) as client:
        sea, river = client["sea"], client["river"]
        assert (sea.sum("h").value, sea.sum("u").value, river.sum("u").value) == (14, 19, 8)
        assert (sea.max("h").position, sea.max("u").position) == ([2, 1], [4, 1])
        assert sea.add("u", 7, region=(3, 0, 4, 2)).wait().pieces == 1
        cluster.wait_simulation()  # The solver ends only when it finds that write in its own array.


@pytest.mark.parametrize("source", ["cells.c", "cells.f90"])
def test_a_compiled_solvers_cells_are_read_and_written(start_cluster, tmp_path, source):
    cluster = started(start_cluster, tmp_path, source)
    with cluster.connect(timeout=60) as client:
        bay = client["bay"]
        assert bay.line("depth", (0.25, 0.5), (1.75, 0.5), 4).value.tolist() == [1, 1, 3, None]
        assert (bay.sum("depth").value, bay.probe("level", (1.25, 0.5)).value) == (2.5, 1.25)
        assert bay.sum("level").value == pytest.approx(0.5 + 0.5 * 4 / 3)
        assert bay.add("level", 7, region=(1.5, 0.5, 2, 1)).wait().pieces == 1
        cluster.wait_simulation()  # The solver ends only when it finds that write in its own array.
