"""Built-in views of three nested levels, with masks, NaN, infinities, large integers and far origins."""

from contextlib import closing

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest
from livesteer.agent.bulk.chunks import MeshChunks
from livesteer.model.expressions import resolve
from tests.views.grids.nests import FIELDS, Nest
from tests.views.grids.worlds import AXES
from tests.views.meshes import ask, on_nodes

NAMES = [name for name in FIELDS if not name.startswith("open")]


@pytest.fixture(params=range(32))
def nest(request):
    return Nest(request.param)


def test_reductions_count_each_part_that_shows_once(nest):
    parts = nest.parts()
    for name in NAMES * 3:
        region, where = nest.region(), nest.rng.choice([None, "open_element", "open_vertex"])
        places = np.where(nest.more(name), parts["vertex"], parts["centre"])
        chosen = nest.holds(region, places) & parts.get(FIELDS[name].valid, True) & parts.get(where, True)
        spoilt = chosen & ~np.isfinite(parts[name])
        chosen &= ~np.isnan(parts[name])
        values, weights = parts[name][chosen], parts["weight"][chosen]
        found = {it: nest.ask(it, field=name, region=region, where=where) for it in ("sum", "mean", "max", "min")}
        with np.errstate(invalid="ignore"):
            total = (values * weights).sum()
        close = {"rel": 1e-6, "abs": 1e-6, "nan_ok": True}
        assert (found["sum"]["value"], found["sum"]["area"]) == pytest.approx((total, weights.sum()), **close)
        assert found["mean"]["value"] == (pytest.approx(total / weights.sum(), **close) if len(values) else None)
        assert found["max"]["value"] == max(values.tolist(), default=None)
        assert found["min"]["value"] == min(values.tolist(), default=None)
        is_by_cells = FIELDS[name].association == "element" and where != "open_vertex"
        count = len(np.unique(parts["cell"][spoilt], axis=0)) if is_by_cells else spoilt.any()
        assert {it["nonfinite"] for it in found.values()} == {count}


def test_samples_come_from_the_finest_cell_and_are_never_rounded(nest):
    points = np.linspace(nest.point(), nest.point(), 60)
    questions = {
        "probe": {"at": points.tolist()},
        "line": {"start": points[0].tolist(), "end": points[-1].tolist(), "samples": len(points)},
    }
    for place in AXES:
        valid = nest.sample(f"open_{place}", points)
        for view, args in questions.items():
            wild, masked = (nest.ask(view, field=f"{it}_{place}", **args) for it in ("wild", "masked"))
            np.testing.assert_array_equal(wild["value"], nest.sample(f"wild_{place}", points))
            np.testing.assert_array_equal(masked["value"][valid], nest.sample(f"masked_{place}", points)[valid])
            np.testing.assert_array_equal(masked.get("mask", 0 * valid), ~valid)
            if valid.any():
                with pytest.raises(BadRequest, match="would round"):
                    nest.ask(view, field=f"label_{place}", **args)


@pytest.mark.parametrize("seed", range(12))
def test_a_gather_has_every_patch_that_hides_any_part_of_a_selected_cell(seed):
    nest = Nest(seed, axes=2)
    [pieces] = on_nodes(nest.spec, [it.part() for it in nest.meshes], 1)
    for _ in range(20):
        region = np.sort([nest.point(), nest.point()], 0).ravel().tolist()
        gathered = {rank + 3 * patch for rank, patch in MeshChunks.items_in(pieces, region).tolist()}
        for level, lo, hi in nest.patches:
            cells = lo + np.array(list(np.ndindex(*hi - lo)))
            centres = np.column_stack([it[at] for it, at in zip(nest.centres[level], cells.T, strict=True)])
            low, size = cells[nest.holds(region, centres)] * nest.scales[level], nest.scales[level]
            for number, (finer, first, end) in enumerate(nest.patches):
                meets = (low < end * nest.scales[finer]) & (first * nest.scales[finer] < low + size)
                assert number in gathered or finer < level or not meets.all(1).any()


def quarters(field, values, valid=None):
    """A node with a mesh of 8 by 8 cells, in four patches."""
    with closing(livesteer.attach()) as steering:
        fields = {"it": field, "wet": livesteer.Field(dtype="bool", association=field.association)}
        mesh = steering.mesh("sea", domain=(0, 0, 8, 8), cells=(8, 8), fields=fields)
        corners, side = np.array(list(np.ndindex(2, 2))) * 4, len(values) - 4
        mesh.set_layout([0] * 4, corners, corners + 4)
        for name, whole in (("it", values), ("wet", np.ones(values.shape, bool) if valid is None else valid)):
            arrays = np.stack([whole[y : y + side, x : x + side] for x, y in corners])
            mesh[name] = lambda arrays=arrays: arrays
        return on_nodes(mesh.spec, [mesh.part()], 1)


@pytest.mark.parametrize(
    ("association", "spoilt"),
    [
        ("face_x", np.s_[3, 3]),
        ("face_x", np.s_[3, 0]),
        ("face_x", np.s_[2:7, 3:6]),
        ("vertex", np.s_[4, 4]),
        ("vertex", np.s_[2:7, 3:6]),
        ("face_x", np.s_[:, 0]),
        ("face_x", np.s_[:0]),
    ],
    ids=str,
)
def test_nonfinite_on_faces_and_vertices_is_true_or_false(association, spoilt):
    values = np.ones((8 + (association == "vertex"), 9))
    values[spoilt] = np.nan
    with closing(livesteer.attach()) as steering:
        fields = {"it": livesteer.Field(association=association)}
        mesh = steering.mesh("sea", domain=(0, 0, 8, 8), cells=(8, 8), fields=fields)
        mesh.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 8), (8, 8)])
        halves = np.stack([values[:, :5], values[:, 4:]])
        mesh["it"] = lambda: halves
        nodes = on_nodes(mesh.spec, [mesh.part()], 1)
        for view in ("max", "sum"):
            assert ask(nodes, view, field="it")["nonfinite"] is bool(np.isnan(values).any())


@pytest.mark.parametrize("dtype", ["int64", "uint64"])
def test_masked_integers_are_exact_or_refused(dtype):
    values, valid = np.arange(64, dtype=dtype).reshape(8, 8), np.ones((8, 8), bool)
    values[0, 0], values[7, 7], valid[0, 0] = 2**62, 2**53 + 1, False
    nodes = quarters(livesteer.Field(dtype=dtype, valid="wet"), values, valid)

    def gather(region):
        chunks = MeshChunks(
            nodes[0], {"it": resolve(nodes[0].spec, "it").source}, MeshChunks.items_in(nodes[0], region), 1 << 20
        )
        return np.frombuffer(b"".join([it for lot in chunks.values("it", 0) for it in lot]))

    assert repr(ask(nodes, "probe", field="it", at=[1.5, 0.5])["value"]) == "1"
    assert ask(nodes, "sum", field="it")["plain"] == int(values[valid].sum())
    assert ask(nodes, "window", field="it", region=[0, 0, 4, 4], shape=[4, 4])["value"][3, 3] == 27
    assert ask(nodes, "window", field="it", shape=[8, 8], dtype="float32")["value"][7, 7] == 2**53
    assert gather([0, 0, 4, 4])[-1] == 27
    for question in (
        lambda: ask(nodes, "probe", field="it", at=[7.5, 7.5]),
        lambda: ask(nodes, "window", field="it", shape=[8, 8]),
        lambda: gather([0, 0, 8, 8]),
    ):
        with pytest.raises(BadRequest, match="declare it without `valid`"):
            question()
