"""No series of copies, starts, backups, restores and moves loses or forks acked commands in silence.

Set LIVESTEER_TEST_HOMES=100-400 for other seeds.
"""

import os
from collections import Counter

import pytest

from tests.simulator.homes import Mending, Operator, Reckless

SEEDS = range(*map(int, os.environ.get("LIVESTEER_TEST_HOMES", "0-24").split("-")))
ONCE_FORKED = [280, 447]  # Two copies of one handover each went on.
ONCE_LOST = [217, 218, 424]  # A second restore passed over the folder of the first, which was out of reach.
ONCE_LEFT_CLOSED = [293]  # A take-over that was refused left its note in a copy.
TURNS = 40


def play(root, seed, kind=Operator):
    with kind(root, seed) as operator:
        try:
            operator.play(TURNS)
        except BaseException:
            print(*operator.story, sep="\n")
            raise
    return operator.reached


@pytest.mark.parametrize("seed", sorted({*SEEDS, *ONCE_FORKED}))
def test_a_careless_operator_loses_no_acked_command_in_silence(tmp_path, seed):
    assert play(tmp_path, seed)["acked"]


@pytest.mark.parametrize("seed", sorted({*SEEDS, *ONCE_LOST}))
def test_nor_does_one_who_copies_a_handover_again_and_keeps_the_home_that_a_restore_left(tmp_path, seed):
    assert play(tmp_path, seed, Reckless)["acked"]


@pytest.mark.parametrize("seed", sorted({*SEEDS, *ONCE_LEFT_CLOSED}))
def test_nor_does_one_who_takes_the_run_over_again_and_again_and_keeps_every_parent(tmp_path, seed):
    assert play(tmp_path, seed, Mending)["acked"]


def test_the_seeds_reach_chains_of_take_overs_and_their_refusal(tmp_path_factory):
    reached = [play(tmp_path_factory.mktemp("homes"), seed, Mending) for seed in range(4)]
    assert any(it["branch done"] > 1 and it["restore done"] for it in reached)
    assert any(it["branch refused"] for it in reached)


def test_the_seeds_reach_each_tools_success_and_refusal(tmp_path_factory):
    reached = sum((play(tmp_path_factory.mktemp("homes"), seed) for seed in range(6)), Counter())
    tools = {f"{it} {end}" for it in ("backup", "restore", "replace", "init") for end in ("done", "refused")}
    assert {"took over", "refused", "woke", "fenced", "renamed", "put back", "adopt done", *tools} <= {*reached}
