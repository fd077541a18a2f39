"""Nested levels when nodes are silent or the mesh changes between rounds, and patches that overlap."""

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.model.errors import BadRequest
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import View
from livesteer.views.window import Window
from tests.support.views.mesh_views import window_points
from tests.views.meshes import HUGE, Mesh, ask, on_nodes

HIGHEST = f"{__name__}:Highest"
COARSE = (0, (0, 0), (8, 8))


class Highest(View):
    def evaluate(self, pieces, args):
        return max((it["level"][it.mask].max(initial=-np.inf).item() for it in pieces.stacks()), default=None)

    def merge(self, partials, args):
        return max(partials)


def nodes_with(*patches, nested=True, nodes=None):
    """A rank for each (level, lo, hi). Level 0 holds 1, and level 1 holds 9."""
    spec = ObjectSpec("water", "mesh", 0, (0, 0, 8, 8), (8, 8), 2, nested=nested, fields={"level": Field()})
    parts = [
        MeshPart(
            rank,
            Layout(np.array([level]), np.array([lo]), np.array([hi]), np.array([0])),
            {"level": [np.full(np.subtract(hi, lo)[::-1], 1.0 + 8 * level)]},
        )
        for rank, (level, lo, hi) in enumerate(patches)
    ]
    return on_nodes(spec, parts, nodes or len(parts))


def test_a_partial_reply_masks_just_what_a_silent_finer_patch_may_cover():
    nodes, away = nodes_with(COARSE, (1, (4, 4), (12, 12))), {"field": "level", "silent": [{1}] * 3}
    line = ask(nodes, "line", start=[0.5, 4.2], end=[7.5, 4.2], samples=8, **away)
    np.testing.assert_array_equal(line["value"], [1, 1, *[np.nan] * 4, 1, 1])
    window = Window().unpack(ask(nodes, "window", shape=[8, 8], packed=True, **away))
    assert window["mask"].tolist() == np.pad(np.ones((4, 4), bool), 2).tolist()
    assert ask(nodes, "probe", at=[4, 4], **away)["mask"]
    assert ask(nodes, "probe", at=[1, 1], **away)["value"] == 1
    assert ask(nodes, "min", region=[2, 2, 6, 6], **away)["value"] is None
    assert ask(nodes, "sum", **away)["value"] == 64 - 16


@pytest.mark.parametrize("covers_known", [True, False])
@pytest.mark.parametrize("silent", [[{0}] * 4, [set(), *[{0}] * 3]], ids=["throughout", "after the first round"])
@pytest.mark.parametrize("shape", [{}, {"ratio": 3}, {"dim": 3}], ids=str)
def test_a_partial_reply_never_shows_a_covered_cell(shape, silent, covers_known):
    mesh = Mesh(3, nested=True, **shape)
    nodes, away = on_nodes(mesh.spec, mesh.deal(8), 8), {"covers_known": covers_known}
    for view, args in (("max", {"field": "level"}), (HIGHEST, {})):
        value = ask(nodes, view, silent=silent, **away, **args)["value"]
        assert value < HUGE if value is not None else not covers_known  # then only the finest level counts
    window = ask(nodes, "window", field="level", shape=[70, 90], silent=[{0}], **away)
    shown = ~window.get("mask", np.zeros((70, 90), bool))
    assert shown.any() or not covers_known
    expected = mesh.sample("level", window_points(mesh, None, [70, 90]))[0]
    np.testing.assert_array_equal(window["value"][shown], expected[shown])


@pytest.mark.parametrize(("view", "args"), [("max", {"field": "level"}), (HIGHEST, {})])
def test_a_node_that_misses_only_the_first_round_is_counted_in_full(view, args):
    mesh, rounds = Mesh(3, nested=True), []
    nodes = on_nodes(mesh.spec, mesh.deal(3), 3)
    assert ask(nodes, view, silent=[{0}], rounds=rounds, **args)["value"] == mesh.cells("level", None)[0].max()
    assert len(rounds) == 3


def test_a_regrid_between_rounds_is_noticed_and_a_migration_costs_nothing():
    before = nodes_with(COARSE, (1, (0, 0), (8, 8)))
    moved = nodes_with(COARSE, (1, (8, 8), (16, 16)))  # as many patches, and as large
    recut = nodes_with((1, (0, 0), (8, 3)), COARSE, (1, (0, 3), (8, 8)))
    for later, first_coarse, count in ((moved, [0.5, 0.5], 3), (recut, [4.5, 0.5], 2)):
        rounds = []
        assert ask(before, "min", field="level", later=[later], rounds=rounds)["position"] == first_coarse
        assert len(rounds) == count


OVERLAPS = {
    "finer patches": ([COARSE, (1, (4, 4), (10, 12)), (1, (8, 4), (12, 12))], True),
    "coarse patches under finer ones": ([(0, (0, 0), (5, 8)), (0, (4, 0), (8, 8)), (1, (0, 0), (2, 2))], True),
    "levels that were not declared nested": ([COARSE, (1, (4, 4), (12, 12))], False),
    "one patch twice, and a hole as large": ([(0, (0, 0), (4, 8)), (0, (0, 0), (4, 8))], False),
    "a mesh with a larger hole": ([(0, (0, 0), (3, 3)), (1, (4, 4), (8, 8))], False),
}


@pytest.mark.parametrize("nodes", [1, None])
@pytest.mark.parametrize("case", OVERLAPS)
def test_overlapping_patches_never_count_twice(case, nodes):
    patches, nested = OVERLAPS[case]
    nodes = nodes_with(*patches, nested=nested, nodes=nodes)
    for view, args in [("sum", {"field": "level"}), ("area", {})] + [(HIGHEST, {})] * nested:
        with pytest.raises(BadRequest, match="patches of water overlap"):
            ask(nodes, view, **args)


def test_samples_of_levels_that_were_not_declared_nested_are_refused():
    nodes = nodes_with(COARSE, (1, (4, 4), (12, 12)), nested=False)
    for view, args in (("probe", {"at": [4, 4]}), ("window", {}), ("line", {"start": [0, 0], "end": [8, 8]})):
        with pytest.raises(BadRequest, match="nested=True"):
            ask(nodes, view, field="level", **args)


def test_a_mesh_with_holes_has_a_sum():
    nodes = nodes_with((0, (0, 0), (3, 3)), (1, (6, 4), (8, 8)), nested=False)
    assert ask(nodes, "sum", field="level")["value"] == 9 + 9 * 2


def test_one_level_needs_no_second_round_though_it_is_called_nested():
    [pieces], rounds = nodes_with(COARSE), []
    nodes = on_nodes(replace(pieces.spec, levels=1), pieces.parts, 1)
    assert (ask(nodes, "sum", field="level", rounds=rounds)["value"], len(rounds)) == (64, 1)


@pytest.mark.parametrize("nodes", [1, None])
@pytest.mark.parametrize("case", OVERLAPS)
def test_no_view_shows_one_of_two_patches_that_overlap(case, nodes):
    patches, nested = OVERLAPS[case]
    nodes = nodes_with(*patches, nested=nested, nodes=nodes)
    at = [2.2, 2.2] if "hole" in case else [4.2, 2.2]
    for view, args in (
        ("max", {}),
        ("probe", {"at": at}),
        ("window", {}),
        ("line", {"start": [0, 2.2], "end": [8, 2.2]}),
    ):
        with pytest.raises(BadRequest, match="overlap"):
            ask(nodes, view, field="level", **args)


def test_one_cell_twice_is_noticed_among_any_number_of_boxes():
    spec = ObjectSpec("water", "mesh", 0, (0, 0, 1, 1), (460, 460), fields={"level": Field()})
    lo = np.argwhere(np.indices((460, 460)).sum(0) % 2 == 0)

    def total(lo):
        layout = Layout(np.zeros(len(lo), int), lo, lo + 1, np.arange(len(lo)))
        return ask(on_nodes(spec, [MeshPart(0, layout, {"level": np.ones((len(lo), 1, 1))})], 1), "sum", field="level")

    assert total(lo)["count"] == len(lo)
    with pytest.raises(BadRequest, match="overlap"):
        total(np.concatenate([lo, lo[777:778]]))
