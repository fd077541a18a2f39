"""Ranks that each hold a small part of the domain, as among thousands. Kernels take shortcuts for those."""

import numpy as np
import pytest

from livesteer.model.pieces import make_pieces
from livesteer.model.view import load_view
from livesteer.views import batch, builtin_views
from tests.support.views.mesh_views import same_samples, window_points
from tests.views.meshes import Mesh, ask


def compact(seed, **shape):
    """A mesh, and the parts of ranks that each hold patches that follow one another in its tree."""
    mesh, ranks = Mesh([seed, 7], levels=6, **shape), 9
    for number, patch in enumerate(mesh.patches):
        patch.rank = number * ranks // len(mesh.patches)
    return mesh, [mesh._part(rank, "C", bounded=False) for rank in range(ranks)]


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_sparse_windows_and_lines_that_graze_a_rank_lose_no_sample(seed, nested):
    mesh, parts = compact(seed, nested=nested)
    nodes = [make_pieces(mesh.spec, [it], 7, 0.5) for it in parts]
    for _ in range(12):
        region, shape = mesh.box(), mesh.rng.integers(1, mesh.rng.choice([6, 40, 300]), 2).tolist()
        values, missing = mesh.sample("u", window_points(mesh, region, shape))
        same_samples(ask(nodes, "window", field="u", region=region, shape=shape), values, missing)
        start, end = mesh.rng.uniform(mesh.low, mesh.high, (2, 2))
        points = start + (end - start) * (np.arange(800) / 799)[:, None]
        result = ask(nodes, "line", field="u", start=start.tolist(), end=end.tolist(), samples=800)
        same_samples(result, *mesh.sample("u", points))


@pytest.mark.parametrize("seed", range(4))
def test_what_a_table_keeps_from_step_to_step_changes_no_answer(seed):
    """There are more different layouts than a table keeps, and regions that hold all of a rank, or some, or none."""
    mesh, parts = compact(seed)
    spec, kept = mesh.spec, [None] * len(parts)

    def answered(question, pieces):
        found = batch.split([batch.answer(question, {spec.key: pieces}.get)])[1]
        return found.error, found.area, list(map(bytes, found.partials))

    for step in range(80):
        view = str(mesh.rng.choice(["layout", "layout", "max", "sum"]))
        args = {"limit": int(mesh.rng.integers(1, 13))} if view == "layout" else {"field": "u"}
        path = builtin_views(spec.kind)[view].path
        question = batch.pack(1, spec.key, path, load_view(path).plan(spec, args | {"region": mesh.region()}, 1))
        for rank, part in enumerate(parts):
            part.fields["u"] *= -1
            kept[rank] = make_pieces(spec, [part], step, 0.0, kept[rank])
            assert answered(question, kept[rank]) == answered(question, make_pieces(spec, [part], step, 0.0))
