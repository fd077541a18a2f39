"""A node closes boundaries early only if its queries would otherwise go unanswered."""

import pytest

from livesteer.agent.wariness import Wariness
from livesteer.wire import tree

HAD = {".": (5, 8), "l": (5, 6), "N": (1, 0)}  # all of a boundary's batches, all but the last ones, or none


@pytest.mark.parametrize(
    ("boundaries", "is_wary"),
    [("N", True), ("....N", False), ("....N.N", True), ("ll.ll.l.ll", False), ("....lN", False), ("....llll", True)],
)
@pytest.mark.parametrize("by_fast_path", [False, True])
def test_which_misses_make_a_node_wary(boundaries, is_wary, by_fast_path):
    wariness, usual, found = Wariness(), 0, []
    for had in boundaries:
        if by_fast_path and had == ".":
            usual += 1
        else:
            found.append(wariness.hear([tree.Answers(0, 1, tree.BOUNDARY, (5, 8), HAD[had], b"")], usual))
            usual = 0
    assert found == [False] * (len(found) - 1) + [is_wary]


def test_a_first_spell_is_brief_where_steps_are_long_and_grows_while_the_node_needs_it():
    wariness, had = Wariness(lambda: 0.6), "N"
    for _ in range(87):
        had += "." if wariness.hear([tree.Answers(0, 1, tree.BOUNDARY, (5, 8), HAD[had[-1]], b"")], 0) else "N"
    assert list(map(len, had.split("N"))) == [0, 4, 16, 64, 0]
