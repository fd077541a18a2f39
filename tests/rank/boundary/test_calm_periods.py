"""What a rank must still notice in a long period, on a clock that the test moves."""

import shutil

import pytest

from livesteer.budget.allowance import CALM_STEPS
from livesteer.budget.calm import Calm
from livesteer.rank.node import Node
from tests.support.rank.boundary.quiet import run  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_rank_looks_for_its_agent_within_three_steps_only_if_shared_memory_was_emptied(run, monkeypatch, is_emptied):
    looks = []
    monkeypatch.setattr(Calm, "next_steps", lambda *_: CALM_STEPS)
    monkeypatch.setattr(Node, "follow_agent", lambda _: looks.append(run.step))
    for _ in range(100):
        run.advance(1.0)
    looks.clear()
    while not looks:
        run.advance(1.0)
    run.advance(1.0)
    looks.clear()
    if is_emptied:
        shutil.rmtree(run.cluster.node_dir("n"))
    for _ in range(3):
        run.advance(1.0)
    assert bool(looks) == is_emptied
