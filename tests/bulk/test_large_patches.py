"""A patch that is far larger than a chunk, and what a nested mesh gives for a narrow region."""

import sys
import tracemalloc

import numpy as np
import pytest

import livesteer
from livesteer.agent.bulk.chunks import MeshChunks, items_in
from livesteer.launch import LocalCluster
from livesteer.model.grid import grid_of
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.wire import bulk
from tests.bulk.helpers import TIMEOUT_S
from tests.export.meshes import random_mesh
from tests.support import SOLVERS

SHAPE = (2100, 2000)


@pytest.fixture(scope="module")
def plate(tmp_path_factory):
    cluster = LocalCluster(
        tmp_path_factory.mktemp("run"),
        nodes=1,
        ranks=1,
        command=[sys.executable, SOLVERS / "one_large_patch.py", *SHAPE],
    )
    with cluster, livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        run.set_budget(1)
        yield run["plate"]


def peak_of(work):
    tracemalloc.start()
    try:
        return work(), tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_a_client_stores_a_large_patch_without_holding_it(plate, tmp_path):
    plate.gather("f", out=tmp_path / "first.zarr")  # which imports Zarr
    got, peak = peak_of(lambda: plate.gather(["f", "less"], out=tmp_path / "x.zarr"))
    wanted = np.arange(np.prod(SHAPE)).reshape(SHAPE)
    assert (got["f"].patch(0) == wanted).all() and (got["less"].patch(0) == -wanted).all()
    assert peak < wanted.nbytes
    assert (plate.gather("f").patch(0) == wanted).all()


def test_a_field_that_fails_within_a_large_patch_says_why(plate, tmp_path):
    with pytest.raises(livesteer.Incomplete, match="must be elementwise"):
        plate.gather(["f", "broken"], out=tmp_path / "x.zarr")
    assert not list(tmp_path.iterdir())


def chunks(spec, levels, lo, hi, storage, region):
    layout = Layout(*(np.array(it, np.int64) for it in (levels, lo, hi, range(len(levels)))))
    pieces = MeshPieces(spec, [MeshPart(0, layout, {"f": storage})], 1, 1.0, None)
    return MeshChunks(pieces, {"f": "f"}, items_in(pieces, region), bulk.CHUNK_BYTES)


@pytest.mark.parametrize("shape", [SHAPE, (3, 1400, 1000)])
def test_an_agent_sends_a_large_patch_without_copying_it_whole(shape):
    domain, cells = (0,) * len(shape) + (1,) * len(shape), np.arange(np.prod(shape), dtype=float).reshape(shape)
    spec = ObjectSpec("m", "mesh", domain=domain, cells=shape[::-1], ghosts=1, fields={"f": Field()})
    node = chunks(spec, [0], [(0,) * len(shape)], [shape[::-1]], np.pad(cells, 1)[None], list(domain))

    def ends():
        parts = (np.frombuffer(it) for some in node.values("f", 0) for it in some)
        return [(int(it[0]), int(it[-1]), it.size) for it in parts]

    found, peak = peak_of(ends)
    assert [it[0] for it in found] == [0, *(it[1] + 1 for it in found[:-1])] and sum(
        it[2] for it in found
    ) == cells.size
    assert peak < cells.nbytes / 2


@pytest.mark.parametrize("seed", [it for it in range(2, 150) if it // 2 % 3])
def test_a_region_takes_the_patches_that_hold_or_hide_part_of_one_of_its_cells(seed):
    whole, random = random_mesh(seed)[0], np.random.default_rng(seed)
    spec, patches = (
        ObjectSpec(**{it: getattr(whole.spec, it) for it in whole.spec.__struct_fields__} | {"fields": {"f": Field()}}),
        whole.patches,
    )
    grid, (low, high) = grid_of(spec), np.reshape(spec.domain, (2, -1))
    start, end = low.copy(), high.copy()
    start[0] = random.uniform(low[0], high[0])
    end[0] = start[0] + random.uniform(0, 0.5) * grid.spacing[0, 0]
    wanted = []
    for level, lo, hi in zip(patches.level, patches.lo, patches.hi, strict=True):
        for coarse in range(level + 1):
            ratio = grid.scales[coarse, 0] // grid.scales[level, 0]
            under = [np.arange(b // ratio + 1) for b in hi]
            under = [at[(a < (at + 1) * ratio) & (at * ratio < b)] for at, a, b in zip(under, lo, hi, strict=True)]
            x = grid.centres(coarse, 0, under[0])
            if all(map(len, under)) and ((start[0] <= x) & (x < end[0])).any():
                wanted.append((level, *lo))
    storage = [whole.cells("a", number) for number in range(len(patches))]
    node = chunks(spec, patches.level, patches.lo, patches.hi, storage, [*start.tolist(), *end.tolist()])
    tables = [np.frombuffer(node.table(it)[1], bulk.table_dtype(spec)) for it in range(len(node.shapes))]
    assert sorted((it["level"], *it["lo"]) for table in tables for it in table) == sorted(set(wanted))
