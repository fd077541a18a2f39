"""Promises 1 to 3, schedules, forcings, pauses and resumes, while the ranks steer only at every few steps."""

from __future__ import annotations

import gc
from collections import Counter

import pytest

from livesteer.budget.cadence import Cadence
from livesteer.rank.boundary.accounts import Accounts
from livesteer.rank.boundary.boundary import Boundary
from tests.simulator.program_trial import run_program_trial
from tests.simulator.seams import watch
from tests.simulator.trial import DIRECT_SEEDS, run_trial

CADENCES = (3, 3, 2, 1, 4, 2)  # in turn, for one period each
SEEDS = 12


@pytest.fixture
def rests(monkeypatch):
    """Counts the reductions that have no ballot."""

    def settle(cadence, *_):
        cadence.periods = getattr(cadence, "periods", -1) + 1
        cadence.steps = CADENCES[cadence.periods % len(CADENCES)]
        return 1.0

    monkeypatch.setattr(Cadence, "settle", settle)
    monkeypatch.setattr(Accounts, "_keeps_no_frames", lambda *_: True)
    counts = Counter()
    with watch(Boundary, "_agree_without_ballot", before=lambda *_: counts.update(["rests"])):
        yield counts


@pytest.mark.parametrize("part", range(2))
@pytest.mark.parametrize("one_call", [True, False], ids=["end_step", "three calls"])
def test_generated_solvers_end_as_their_reference_does(rests, one_call, part):
    for seed in range(part * SEEDS, (part + 1) * SEEDS):
        result = run_program_trial(seed, one_call)
        gc.collect(1)
        assert not result.kind, f"seed {seed}\n{result.detail}"
    assert rests["rests"] > 10 * SEEDS


def test_faults_break_no_promise(rests):
    for seed in range(DIRECT_SEEDS, DIRECT_SEEDS + SEEDS):
        result = run_trial(seed)
        gc.collect(1)
        assert not result.kind, f"seed {seed}\n{result.detail}"
    assert rests["rests"] > 10 * SEEDS
