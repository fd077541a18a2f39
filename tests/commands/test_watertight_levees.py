"""If a levee is `applied`, no two neighbouring cells on its two sides are both unwritten, except near a free end."""

import numpy as np
import pytest
import shapely
import shapely.ops

from tests.support.commands.thin_regions import KINDS, Land
from tests.support.commands.watertight_levees import links_of

END_CELLS = 3.5  # A gap that is let pass cuts off three cells at most, and half its link may lie further in.


def levees(random, count):
    """Each one's crest and shape. They are short and nearly wide enough, so that many have just one hole."""
    for number in range(count):
        turns = random.uniform(0, 2 * np.pi) + random.uniform(-0.3, 0.3, 6).cumsum() * (number % 4 > 1)
        steps = np.column_stack([np.cos(turns), np.sin(turns)]) * random.uniform(1.5, 2.4)
        corners = steps.cumsum(0) - steps[:3].sum(0) + random.uniform(17, 23, 2)
        corners, half = np.vstack([corners[0] - steps[0], corners]), random.uniform(0.15, 0.5)
        crest = shapely.LineString(corners)
        pieces = shapely.buffer(shapely.linestrings(np.stack([corners[:-1], corners[1:]], 1)), half, quad_segs=2)
        yield crest, shapely.MultiPolygon(pieces) if number % 2 else crest.buffer(half, quad_segs=2)


def leaks(kind, count, seed=0):
    land, found, applied = Land(kind, 1), [], 0
    a, b, links = links_of(land)
    tree, size = shapely.STRtree(links), shapely.length(links).max()
    for number, (crest, shape) in enumerate(levees(np.random.default_rng(seed), count)):
        result, bed = land.write("set", shape, value=9)
        crossed = tree.query(shapely.ops.substring(crest, END_CELLS * size, crest.length - END_CELLS * size), "crosses")
        applied += result.fate == "applied"
        if result.fate == "applied" and ((bed[a[crossed]] == 0) & (bed[b[crossed]] == 0)).any():
            found.append(number)
    return found, applied


@pytest.mark.parametrize("kind", [it for it in KINDS if it != "deep"])
def test_a_levee_that_is_applied_leaks_only_near_its_ends(kind):
    found, applied = leaks(kind, 200)
    assert not found and applied > 20


@pytest.mark.parametrize("kind", ["refined", "nested"])
def test_a_hole_where_two_levels_meet_counts_alike_on_any_ranks(kind):
    """Neither level has a gap of its own."""
    shape = list(levees(np.random.default_rng(0), 123))[-1][1]
    alone, apart = [Land(kind, ranks).write("set", shape, value=9)[0] for ranks in (1, 3)]
    assert (alone.fate, alone.shortfall.gaps) == (apart.fate, apart.shortfall.gaps) == ("partial", 1)
