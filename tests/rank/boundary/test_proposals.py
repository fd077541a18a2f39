"""What `end_step` makes of the solver's function."""

import math

import numpy as np
import pytest

import livesteer
from livesteer.model.entries import FORMAT, Command, Entry, chain
from livesteer.wire import codec
from tests.commands.ranks import Ranks
from tests.support.rank.boundary.quiet import run  # noqa: F401


def reduced(*proposed):
    ranks = Ranks(lambda steering, _: steering.parameters("knobs"), len(proposed))
    return ranks._each(lambda rank: ranks._steerings[rank].end_step(1, 0.0, lambda: proposed[rank])[0])


@pytest.mark.parametrize(
    ("proposed", "least"),
    [
        ((0.5, np.float32(0.25), 1), 0.25),
        ((-math.inf, 1.0), -math.inf),
        ((1.0, math.nan, -math.inf), math.nan),
        (([1, -math.inf, 3], np.array([0.5, 2, math.nan])), [0.5, -math.inf, math.nan]),
        (([], []), []),
        (([1.0, 4.0], [2.0, 3.0]), [1.0, 3.0]),
        (([1.0, math.nan] * 100, [0.5, 3.0] * 100), [0.5, math.nan] * 100),
    ],
)
def test_every_rank_gets_the_least_of_each_number_and_nan_is_kept(proposed, least):
    for value in reduced(*proposed):
        np.testing.assert_array_equal(value, least, strict=True)


@pytest.mark.parametrize("propose", [0.5, lambda: None, lambda: "0.5", lambda: [[1.0]]])
def test_what_is_no_function_or_gives_no_numbers_is_refused(propose):
    with pytest.raises(livesteer.UsageError, match="function"):
        livesteer.attach().end_step(1, 0.0, propose)


def test_a_set_is_taken_back_if_the_function_raises_and_applies_at_the_next_step(run):  # noqa: F811
    steering = run.steering
    body = codec.encode(Command("knobs#0", "set", {"gain": 2.0}, builtin=True, effects=("dt",), format=FORMAT))
    run.box.append([Entry(1, body, chain(run.digest, body))])
    with pytest.raises(ZeroDivisionError):
        for step in range(run.step + 1, run.step + 50):
            steering.end_step(step, 0.0, lambda: 1 / (2 - run.knobs["gain"]))
    assert (run.knobs["gain"], steering.index) == (0, 0)
    assert steering.end_step(step + 1, 0.0, lambda: run.knobs["gain"]) == (2, {"applied", "dt"})
