"""The one number by which ranks agree on the steps at which persistent questions are due."""

import random

import pytest

from livesteer.rank.persistent import PersistentQuestions, is_due
from livesteer.wire.tree import PersistentSet


def some_set(draw):
    periods = draw.sample(range(1, 60), draw.randint(1, 3))
    return PersistentSet(1, [b"q"], {period: {draw.randrange(period): [0]} for period in periods})


@pytest.mark.parametrize("seed", range(20))
def test_a_vote_names_exactly_the_due_steps_ahead(seed):
    draw = random.Random(seed)
    questions, ordinal = PersistentQuestions({0: (chosen := some_set(draw))}), draw.choice([0, 2**28 - 300, 2**40])
    for _ in range(200):
        vote = questions.vote(ordinal := ordinal + draw.choice([0, 1, 1, 1, 5, 40]))
        assert all([is_due(vote, it) == chosen.is_due(it) for it in range(ordinal + 2, ordinal + 26)])
        assert [it[3] for it in questions.batches(ordinal)] == [b"q"] * chosen.is_due(ordinal)


@pytest.mark.parametrize("seed", range(20))
def test_the_least_vote_has_the_next_step_if_any_node_needs_it(seed):
    draw = random.Random(seed)
    sets = [some_set(draw) for _ in range(3)]
    nodes = [PersistentQuestions({0: it}) for it in sets]
    for ordinal in range(200):
        least = min([it.vote(ordinal) for it in nodes])
        assert is_due(least, ordinal + 2) == any([it.is_due(ordinal + 2) for it in sets])
