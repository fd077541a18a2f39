"""Every reply is of its step, and every write does what it says, on generated solvers."""

from __future__ import annotations

import gc

import pytest

from livesteer.rank.bindings.binding import Bindings, Stale
from livesteer.rank.bindings.staging import Staging
from livesteer.rank.commands.applier import Applier
from livesteer.rank.commands.side_effects import SideEffects
from livesteer.views import unattended
from tests.simulator.closed_form import wrong_values

SEEDS = range(24)


def _forget_only_answers(bindings, stale=Stale.NOTHING, forget=Bindings.forget):
    forget(bindings, Stale.NOTHING if bindings.holding else stale)


UNDONE = {
    "on_access runs again after a command": (Bindings, "forget", _forget_only_answers),
    "answers end with a write or a set": (Bindings, "note_change", lambda *_: None),
    "a shared buffer is copied": (Staging, "add", lambda *_: None),
    "a record follows new levels": (unattended, "needs_outline", lambda *_: False),
    "a write that is taken back leaves no trace": (SideEffects, "keep", lambda _, originals, propose: propose()),
    "a check sees the calls before it": (Applier, "_check", lambda _, check, target, given: check(target, **given)),
}


@pytest.fixture(autouse=True)
def _collect():
    yield
    gc.collect()


@pytest.mark.parametrize("seed", SEEDS)
def test_every_value_and_outcome_is_as_its_closed_form_says(seed):
    wrong, checked = wrong_values(seed)
    assert not wrong and checked > 100, wrong[:3]


@pytest.mark.parametrize("rule", UNDONE)
def test_some_solver_shows_each_rule_undone(rule, monkeypatch):
    monkeypatch.setattr(*UNDONE[rule])
    assert any(wrong_values(seed)[0] for seed in SEEDS)
