"""Gathers with `max_level`, and patches that come as several boxes."""

import io
import itertools
import json
import sys
import tarfile
import urllib.request

import numpy as np
import pytest

import livesteer
from livesteer.agent.bulk.chunks import MeshChunks, items_in
from livesteer.bulk import open_gather
from livesteer.front.tar import PATCH_BYTES_MAX
from livesteer.model.grid import grid_of
from livesteer.model.parts import Layout, MeshPart, Packed
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.wire import bulk
from tests.bulk.helpers import TIMEOUT_S
from tests.export.meshes import random_mesh
from tests.support import SOLVERS


def stored(form, cells):
    """With a ghost all round, except in a frame's own packed form."""
    if form == "packed":
        return Packed(np.concatenate(cells, None), np.cumsum([0, *[it.size for it in cells]]))
    padded = [np.pad(it, 1, constant_values=np.nan) for it in cells]
    return padded if form == "listed" else np.stack(padded)


def boxes_of(whole, form, region, max_level=None, box_bytes_max=0):
    """What two nodes send: each box's level, lo, hi and values."""
    facts = {it: getattr(whole.spec, it) for it in whole.spec.__struct_fields__}
    spec, parts = ObjectSpec(**facts | {"fields": {"f": Field()}, "ghosts": 1}), []
    shapes = np.unique(whole.patches["hi"] - whole.patches["lo"], axis=0, return_inverse=True)[1].ravel()
    ranks = shapes if form == "stacked" else np.arange(len(whole)) % 4
    for rank in range(ranks.max() + 1):
        own = np.flatnonzero(ranks == rank)
        layout = Layout(*[whole.patches[it][own] for it in ("level", "lo", "hi")], np.arange(len(own)))
        parts.append(MeshPart(rank, layout, {"f": stored(form, [whole.cells("a", it) for it in own])}))
    for some in filter(None, (parts[::2], parts[1::2])):
        pieces = MeshPieces(spec, some, 1, 1.0, None)
        node = MeshChunks(pieces, {"f": "f"}, items_in(pieces, region, 0, max_level), 4096, max_level, box_bytes_max)
        for number, shape in enumerate(node.shapes):
            values = np.frombuffer(b"".join(itertools.chain(*node.values("f", number)))).reshape(shape)
            for row, cells in zip(np.frombuffer(node.table(number)[1], bulk.table_dtype(spec)), values, strict=True):
                yield row["level"], row["lo"], row["hi"], cells


def by_cell(boxes):
    pairs = [
        ((int(level), *(lo + at[::-1]).tolist()), value)
        for level, lo, _, cells in boxes
        for at, value in np.ndenumerate(cells)
    ]
    assert len(dict(pairs)) == len(pairs), "two boxes have the same cell"
    return dict(pairs)


@pytest.mark.parametrize("form", ["stacked", "listed", "packed"])
@pytest.mark.parametrize("seed", range(36))
def test_a_preview_has_each_coarse_cell_once(seed, form):
    (whole, dense), random = random_mesh(seed), np.random.default_rng(seed)
    grid, domain = grid_of(whole.spec), list(whole.spec.domain)
    max_level = int(random.integers(whole.spec.levels - 1))
    everything = by_cell(boxes_of(whole, form, domain))
    wanted = {cell: value for cell, value in everything.items() if cell[0] <= max_level}
    if not whole.spec.nested:  # Where finer patches lie, a cell has the value at its centre.
        scale = int(grid.scales[max_level, 0])
        for at, value in np.ndenumerate(dense[(slice(scale // 2, None, scale),) * grid.dim]):
            at = np.array(at[::-1]) * scale
            if not any((level, *at // grid.scales[level]) in everything for level in range(max_level + 1)):
                wanted[max_level, *(at // scale).tolist()] = value
    assert by_cell(boxes_of(whole, form, domain, max_level)) == wanted
    assert by_cell(boxes_of(whole, form, domain, max_level, 8 * int(random.integers(1, 9)))) == wanted

    low, high = np.sort(random.uniform(grid.low, grid.high, (2, grid.dim)), 0)
    part = by_cell(boxes_of(whole, form, [*low.tolist(), *high.tolist()], max_level))
    centres = {cell: grid.low + (np.add(cell[1:], 0.5)) * grid.spacing[cell[0]] for cell in wanted}
    assert {cell for cell, at in centres.items() if ((low <= at) & (at < high)).all()} <= part.keys()
    assert part.items() <= wanted.items()


@pytest.mark.parametrize("seed", range(12))
def test_large_patches_are_split_and_the_others_stay_whole(seed):
    whole = random_mesh(seed)[0]
    patches, boxes = [list(boxes_of(whole, "stacked", list(whole.spec.domain), None, it)) for it in (0, 8 * 6)]
    assert by_cell(boxes) == by_cell(patches) and max(it[3].size for it in boxes) <= 6
    assert {str(it) for it in patches if it[3].size <= 6} <= set(map(str, boxes))


def over_http(cluster, path):
    known = json.loads(cluster.connection.read_text())
    request = urllib.request.Request(known["gateways"][0] + path, headers={"Authorization": f"Bearer {known['token']}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        with tarfile.open(fileobj=io.BytesIO(response.read())) as tar:
            files = [tar.extractfile(it).read() for it in tar]
        arrays = [np.load(io.BytesIO(it)) for it in files[:-1]]
        assert int(response.headers["Livesteer-Bytes"]) == sum(it.nbytes for it in arrays if not it.dtype.names)
        return json.loads(files[-1]), arrays


def test_http_serves_a_patch_of_any_size(start_cluster):
    shape = (1100, 2001)
    cluster = start_cluster(
        nodes=1, ranks=1, budget=1, command=[sys.executable, SOLVERS / "one_large_patch.py", *shape]
    )
    with cluster.connect(timeout=TIMEOUT_S) as run:
        run["plate"].max("f")
    facts, arrays = over_http(cluster, "/api/objects/plate/gather?field=f&field=less&timeout=60")
    found = np.full(shape, np.nan)
    for table, values, negated in zip(arrays[::3], arrays[1::3], arrays[2::3], strict=True):
        assert 2 * values.nbytes <= PATCH_BYTES_MAX and (values == -negated).all()
        for row, cells in zip(table, values, strict=True):
            found[tuple(map(slice, row["lo"][::-1], row["hi"][::-1]))] = cells
    assert (found.ravel() == np.arange(found.size)).all() and facts["cells"] == found.size


def test_a_preview_is_a_window_at_its_level_and_cannot_be_put_back(start_cluster, tmp_path):
    cluster = start_cluster(saltmarsh=["--patches", "64"], budget=1, settings={"allow_pause": True})
    with cluster.connect(timeout=TIMEOUT_S) as run:
        water = run["water"]
        run.pause(at_most_s=600).wait()
        whole, preview = water.gather("level"), water.gather(["level", "2 * level"], max_level=0)
        assert whole.patches.level.max() > 0 == preview.patches.level.max()
        window = water.window("level", shape=water.spec.cells[::-1]).value
        assert np.array_equal(preview["level"].to_xarray()["level"], window)
        assert np.array_equal(preview["2 * level"].value, 2 * preview["level"].value)
        facts, _ = over_http(cluster, "/api/objects/water/gather?field=level&max_level=0&timeout=60")
        assert (facts["max_level"], facts["cells"]) == (0, window.size)

        water.gather("level", max_level=0, out=tmp_path / "preview.zarr")
        for it in (preview["level"], open_gather(tmp_path / "preview.zarr")):
            with pytest.raises(livesteer.BadRequest, match="max_level"):
                water.scatter("level", it)
        assert (
            water.gather("level", max_level=99).max_level
            is None
            is run["gauges"].gather("level", max_level=0).max_level
        )
        for bad in (-1, 0.5, "0"):
            with pytest.raises(livesteer.BadRequest, match="max_level must be"):
                water.gather("level", max_level=bad)
