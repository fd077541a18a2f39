"""Generated solver programs: a quick batch of seeds, and evidence that it reaches rare branches and notices bugs."""

from __future__ import annotations

import gc
import inspect
from types import FunctionType, ModuleType
from typing import Any

import pytest

from livesteer.rank.commands import pauses, plans, schedules, undo
from livesteer.rank.commands.commands import Commands
from livesteer.rank.commands.tentative import Tentative
from livesteer.rank.commands.undo import Originals
from livesteer.rank.commands.verdicts import Verdicts
from livesteer.rank.log.ending import Sealer
from livesteer.rank.log.repeats import Repeats
from tests.simulator.program_trial import run_program_trial
from tests.simulator.trial import Result
from tests.support.past.branches import check_no_monitor_yields_to_the_budget_before_the_end

# Any change of timing gives a seed another story, so a batch goes on until it has reached all that it must.
SEEDS_MIN, SEEDS_MAX = 15, 200  # `python -m tests.simulator --programs` runs any number.
ONE_CALL_SEEDS = 120
PARTS = 12  # for workers to share
RARE = {"kill", "skip", "revision", "replay refused"}
RARE |= {"closing not passed", "closing repeated", "replay in parts", "last step shown", "ended in a blackout"}
RARE |= {"undone", "action undone", "failed in handler", "failed in reaction", "action cancelled"}
RARE |= {"follow applied", "follow deleted", "pause applied", "advance applied", "advance rejected", "proceed applied"}
RARE |= {"reply from a pause"}
RARE |= {
    f"{kind} {status}"
    for kind in ("command", "all", "action")
    for status in ("applied", "rejected", "failed", "deleted", "skipped")
}


def trial(seed: int, one_call: bool = False) -> Result:
    result = run_program_trial(seed, one_call)
    gc.collect(1)
    return result


def watch_calls(monkeypatch: pytest.MonkeyPatch, module: ModuleType) -> set[str]:
    """The names of the module's functions and methods. Each leaves the set when it is first called."""
    unreached = set()

    def watch(owner: Any, name: str, function: FunctionType) -> None:
        def first_call(*args: Any, **named: Any) -> Any:
            unreached.discard(function.__qualname__)
            if vars(owner)[name] is first_call:  # The simulator may have wrapped it in turn.
                setattr(owner, name, function)
            return function(*args, **named)

        unreached.add(function.__qualname__)
        monkeypatch.setattr(owner, name, first_call)

    classes = [it for it in vars(module).values() if inspect.isclass(it) and it.__module__ == module.__name__]
    for owner in (module, *classes):
        for name, it in list(vars(owner).items()):
            if inspect.isfunction(it) and it.__module__ == module.__name__ and not name.startswith("__"):
                watch(owner, name, it)
    return unreached


FRUITFUL = (191, *range(65, 97))  # These are tried early, since they reach the rarest branches.
ONE_CALL_ONLY = {"Plans.set_early", "Plans.put_back_early", "Plans.note_early", "Plans._assign"}
BRANCH_END_ONLY = {"Pauses.head_for", "Pauses.has_budget"}  # No program here has a branch with an end.


def test_runs_resumes_and_replays_agree_with_the_history_and_reach_the_rare_branches(monkeypatch):
    unreached = [watch_calls(monkeypatch, it) for it in (undo, schedules, plans, pauses)]
    marks = set()
    for result in map(trial, dict.fromkeys([*range(SEEDS_MIN + 1), *FRUITFUL, *range(SEEDS_MAX)])):
        assert not result.kind, f"see `python -m tests.simulator --programs --tell {result.seed}`\n{result.detail}"
        marks |= result.marks
        missing = (RARE - marks).union(*unreached) - ONE_CALL_ONLY - BRANCH_END_ONLY
        if result.seed >= SEEDS_MIN and not missing:
            break
    assert not missing


@pytest.mark.parametrize("part", range(PARTS))
def test_they_agree_in_all_the_seeds_that_the_rare_branches_might_have_needed(part):
    for result in map(trial, range(SEEDS_MIN + 1 + part, SEEDS_MAX, PARTS)):
        assert not result.kind, f"see `python -m tests.simulator --programs --tell {result.seed}`\n{result.detail}"


@pytest.mark.parametrize("part", range(PARTS))
def test_solvers_that_end_a_step_in_one_call_agree_with_the_history_in_either_form(part):
    marks = set()
    for seed in range(part, ONE_CALL_SEEDS, PARTS):
        result = trial(seed, one_call=True)
        assert not result.kind, f"see `python -m tests.simulator --one-call --tell {seed}`\n{result.detail}"
        marks |= result.marks
    assert {"one call, then three calls", "three calls, then one call", "failed in handler"} <= marks


def test_solvers_that_end_a_step_in_one_call_reach_the_code_that_only_they_use(monkeypatch):
    unreached = watch_calls(monkeypatch, plans)
    assert unreached >= ONE_CALL_ONLY
    for seed in range(ONE_CALL_SEEDS):
        trial(seed, one_call=True)
        if not unreached & ONE_CALL_ONLY:
            break
    assert not unreached & ONE_CALL_ONLY


def test_a_branch_with_an_end_reaches_the_code_that_only_it_uses(monkeypatch):
    unreached = watch_calls(monkeypatch, pauses)
    assert unreached >= BRANCH_END_ONLY
    check_no_monitor_yields_to_the_budget_before_the_end()
    assert not unreached & BRANCH_END_ONLY


ONE_CALL_BUGS = {
    "a handler leaves the earlier dt in force": (Verdicts, "note_change", lambda *_: None),
    "writes that did not pass the vote stay": (Tentative, "_take_back", lambda it, kept: _forget(it._done, kept)),
}


def _forget(done: Any, kept: int) -> None:
    while len(done) > kept:
        done.pop()


@pytest.mark.parametrize("bug", ONE_CALL_BUGS)
def test_a_planted_bug_in_the_one_call_is_noticed(monkeypatch, bug):
    monkeypatch.setattr(*ONE_CALL_BUGS[bug])
    assert any(trial(seed, one_call=True).kind in ("state", "history", "ranks differ") for seed in range(30))


BUGS = {
    "a group is said to be taken back, and is not": (Originals, "put_back_cells", lambda *_: True, "state"),
    "a set leaves its parameter's plan in force": (plans.Plans, "note_run", lambda *_: None, "state"),
    "a closing may be passed": (Repeats, "closing_step", float("inf"), "state"),
    "the log is never sealed": (Sealer, "seal", lambda *_: None, "lost"),
    "the last apply leaves its work to close": (Commands, "apply_rest", Commands.take_effects, "closing"),
    "an action has the last entry's index": (Commands, "index", property(lambda it: it.ledger.applied), "state"),
}


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_noticed(monkeypatch, bug):
    *where, kind = BUGS[bug]
    monkeypatch.setattr(*where)
    assert any(trial(seed).kind == kind for seed in range(SEEDS_MAX))
