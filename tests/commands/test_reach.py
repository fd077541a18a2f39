"""A write whose input has nowhere to go is rejected on all ranks."""

from types import SimpleNamespace

import numpy as np
import pytest

from livesteer import commands
from livesteer.commands import reach
from livesteer.model.entries import Blob, Command
from livesteer.model.parts import Layout, Rows
from livesteer.model.spec import Field, ObjectSpec
from tests.commands.ranks import Ranks
from tests.support.views.commands import declared

WELLS = declared(ObjectSpec("wells", "points", domain=(0, 0, 1, 1), fields={"f": Field(writable=True)}))
LAND = declared(
    ObjectSpec("land", "mesh", 0, (0, 0, 800, 800), (8, 8), levels=3, nested=True, fields={"f": Field(writable=True)})
)


def objection(spec, targets, name="set", uploaded=None, **args):
    blobs = [] if uploaded is None else [Blob("ids", "", "<i8", uploaded.shape)]
    args, _ = commands.prepare(spec, name, {"field": "f", "value": 1} | args, blobs)
    if not reach.needs_survey(spec, name, args, blobs):
        return None
    command, arrays = Command(spec.key, name, args, blob=next(iter(blobs), None)), [uploaded] * len(blobs)
    return reach.objection(command, arrays, np.min([reach.survey(it, command, arrays) for it in [*targets, None]], 0))


def holder(ids, ghosts=()):
    return SimpleNamespace(rows=Rows(np.array(ids), np.zeros((len(ids), 2)), np.isin(ids, ghosts)), ids_last=True)


@pytest.mark.parametrize(
    ("ids", "said"),
    [
        (None, None),
        ([1, 3, 3], ""),
        ([1, 7], "wells has no point with the id 7, so nothing was written"),
        ([9], "wells has no point with the id 9, so nothing was written"),
        (list(range(20)), "wells has no point with the ids 0, 4, 5, 6, 7 and 12 more, so nothing was written"),
    ],
)
def test_every_id_must_have_an_owner(ids, said):
    ranks = [holder([1, 2]), holder([3, 9], ghosts=[9])]
    assert objection(WELLS, ranks, ids=ids) == said
    if ids:
        assert objection(WELLS, ranks, uploaded=np.array(ids)) == said


def owner(level, lo, hi):
    return SimpleNamespace(spec=LAND, layout=Layout(*map(np.array, ([level], [lo], [hi], [0]))))


@pytest.mark.parametrize(
    ("box", "hidden"),
    [
        ((0, 0, 800, 800), None),
        ((30, 30, 70, 70), False),  # where there is no finer patch
        ((230, 230, 270, 270), True),  # between the centres of level 1
        ((220, 220, 280, 280), False),
        ((330, 330, 370, 370), False),  # between those too, but around some of level 2
        ((345, 345, 355, 355), True),
        ((320, 320, 330, 330), True),  # a cell of level 1, under level 2
        ((0, 245, 800, 255), True),  # a dike that would have a gap
        ((1, 1, 2, 2), False),  # which is missed
    ],
)
def test_a_region_that_only_hidden_cells_can_hold_is_rejected(box, hidden):
    ranks = [owner(0, (0, 0), (8, 8)), owner(1, (4, 4), (12, 12)), owner(2, (12, 12), (20, 20))]
    said = objection(LAND, ranks, region=box)
    assert said is None if hidden is None else ("under a finer patch" in said) == hidden


@pytest.mark.parametrize(("bottom", "fate", "hidden"), [(2.9, "partial", 6), (1.9, "applied", None)])
def test_a_dike_that_shows_on_the_finest_level_and_is_hidden_by_another_is_partial(bottom, fate, hidden):
    def declare(steering, level):
        land = steering.mesh(
            "land",
            domain=(0, 0, 64, 64),
            cells=(8, 8),
            levels=3,
            nested=True,
            fields={"bed": Field("m", writable=True)},
        )
        land.set_layout(level, (0, 0), (width := [8, 16, 8][level], 8))
        land["bed"] = lambda bed=np.zeros((8, width)): bed
        return land

    result = Ranks(declare, 3).run("set", field="bed", value=9, region=(0, bottom, 64, 4.1))
    assert (result.fate, result.shortfall and result.shortfall.hidden) == (fate, hidden)
