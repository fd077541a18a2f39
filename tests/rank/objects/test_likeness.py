"""Ranks that hold different parameter values say so."""

import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from livesteer.model import params
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import ObjectSpec, Param
from livesteer.rank.bindings.binding import Bindings
from livesteer.rank.objects.likeness import Likeness
from livesteer.rank.objects.parameters import Parameters
from livesteer.views.parameters import Values

UNLIKE = pytest.approx(np.nan, nan_ok=True)  # A series can hold it.
DECLARED = {"power": params.typed(Param(5.0)), "weights": params.typed(Param(np.ones(3)))}


def parameters(name="burner", **values):
    made = Parameters(ObjectSpec(name, "parameters", params=DECLARED), 0, Mock(bindings=Bindings()))
    made.digest()
    for key, value in values.items():
        made[key] = value
    return made


def run(steps):
    """`steps` has each rank's objects at each ballot. Returns each rank's last problem, and the meetings."""
    size = len(steps[0])
    barrier, posted = threading.Barrier(size, timeout=60), [None] * size

    def of_rank(rank):
        def exchange(item):
            posted[rank] = item
            barrier.wait()
            found = list(posted)
            barrier.wait()
            return found

        def minimum(values):
            values[:] = np.min(exchange(values.copy()), 0)

        comm = Mock(
            wraps=SimpleNamespace(minimum=minimum, broadcast=lambda data, root: exchange(data)[root]), rank=rank
        )
        problems, comparisons = {}, 0
        likeness = Likeness(comm, problems.__setitem__)
        for objects in steps:
            minimum(votes := np.array(likeness.cast(objects[rank]), float))
            if likeness.count(votes):
                comm.reset_mock()
                likeness.compare(objects[rank])
                comparisons += bool(comm.mock_calls)
        return "".join(problems.values()), comparisons

    with ThreadPoolExecutor(size) as pool:
        problems, comparisons = zip(*pool.map(of_rank, range(size)), strict=True)
    return problems, comparisons[0]


@pytest.mark.parametrize("values", [{"power": 6.0}, {"weights": np.zeros(3)}])
def test_a_rank_that_differs_names_the_parameter(values):
    problems, comparisons = run([[[], [parameters()], [parameters(**values)]]] * 5)
    assert problems[:2] == ("", "")
    assert f"from rank 1 in the {next(iter(values))} of burner" in problems[2]
    assert comparisons == 1


def test_equal_values_need_no_comparison():
    ranks = [[parameters(power=float("nan"))], [parameters(power=-float("nan"))], []]
    assert run([ranks]) == (("", "", ""), 0)


def test_a_rank_may_lack_an_object_and_is_seldom_asked_again():
    steps = [[[parameters(power=it)], [parameters(power=it), parameters("fan")]] for it in np.arange(100.0)]
    assert run(steps) == (("", ""), 6)


def test_the_problem_ends_when_the_ranks_agree_again():
    assert run([[[parameters()], [parameters(power=6.0)]], [[parameters()], [parameters()]]]) == (("", ""), 1)


def reply(*ranks):
    spec = ranks[0].spec
    partial, _ = Values().answer(make_pieces(spec, [it.part() for it in ranks], 1, 1.0), {})
    return Values().conclude(spec, [partial], {}, 0, True)["value"]


def test_values_that_differ_between_ranks_are_not_shown_as_one():
    ranks = [parameters(), parameters(), parameters(power=6.0)]
    run([[[it] for it in ranks]])
    for it in ranks:
        assert reply(it)["power"] == UNLIKE
        assert reply(it)["weights"].tolist() == [1, 1, 1]
    assert [it["power"] for it in ranks] == [it.saved()["power"] for it in ranks] == [5, 5, 6]


def test_they_are_shown_again_once_they_agree():
    ranks = [parameters(), parameters(power=6.0)]

    class Mended(list):
        def __getitem__(self, rank):
            ranks[rank]["power"] = 7.0
            return [ranks[rank]]

    run([[[it] for it in ranks], Mended()])
    assert [reply(it)["power"] for it in ranks] == [7, 7]


def test_a_command_that_sets_one_shows_at_once_until_the_solver_assigns_it_again():
    ranks = [parameters(), parameters(power=6.0)]
    run([[[it] for it in ranks]])
    for is_command, shown in [(True, 7), (False, UNLIKE)]:
        ranks[0]._publisher.bindings.handling = is_command
        ranks[0]["power"] = 7.0
        assert reply(ranks[0])["power"] == shown


def test_a_command_that_leaves_them_unlike_shows_one_only_until_they_are_compared_again():
    ranks = [parameters(), parameters(power=6.0)]

    class Commanded(list):
        def __getitem__(self, rank):
            ranks[rank]["power"] = 5.0 + rank
            return [ranks[rank]]

    run([[[it] for it in ranks], Commanded(), [[it] for it in ranks]])
    assert reply(ranks[0])["power"] == UNLIKE
