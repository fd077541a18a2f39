"""Checkpoints that have a log's index and hash, and yet are not of its past. And outcomes that no cap may drop."""

from __future__ import annotations

import pytest
from msgspec.structs import replace

from livesteer.log import branch, records, state
from livesteer.log.rules import Draft
from livesteer.log.script import WholeLog
from livesteer.model.entries import ALARM, GROUP, Checkpoint, Command, Outcome, Progress, genesis
from livesteer.model.errors import UsageError
from livesteer.wire import codec
from tests.log.helpers import checkpoint, command, fill

POURING = Command("pond#0", "set", {"inflow": 1.0})


def then(stored, change):
    change(draft := Draft(WholeLog("run", stored).state))
    return [*stored, draft.record(0)]


def branch_of(stored, name, epoch, *added_steps):
    past, wish = (
        WholeLog("run", stored).past(),
        branch.Wish(additions=[replace(POURING, at_step=it) for it in added_steps]),
    )
    control = past.state.control
    stored = then(stored, lambda it: branch.begin(it, past, wish, name, control.branch or "run", control.attempt))
    return then(stored, lambda it: it.begin_epoch(epoch, control.attempt + 1))


def saved_by(stored, step):
    control = WholeLog("run", stored).state.control
    return Progress("run", step, 0, genesis("run"), attempt=control.attempt, lineage=control.lineage)


def test_a_run_resumes_only_from_its_own_checkpoints_and_from_the_past_that_it_shares_with_its_ancestors():
    logs = {"root": [], "twig": (twig := branch_of([], "twig", 11, 30)), "sibling": branch_of([], "sibling", 12, 30)}
    logs |= {"leaf": (leaf := branch_of(twig, "leaf", 13, 60)), "bud": branch_of(leaf, "bud", 14)}

    def fits(ours, theirs, step):
        try:
            return bool(WholeLog("run", logs[ours]).replay(saved_by(logs[theirs], step)))
        except UsageError as error:
            assert "contradicts the command log" in str(error)
            return False

    found = {ours: {it: [step for step in (20, 50, 70) if fits(ours, it, step)] for it in logs} for ours in logs}
    always = [20, 50, 70]
    assert {ours: {it: steps for it, steps in own.items() if steps} for ours, own in found.items()} == {
        "root": {"root": always},
        "twig": {"root": [20], "twig": always},
        "sibling": {"root": [20], "sibling": always},
        "leaf": {"root": [20], "twig": [20, 50], "leaf": always},
        "bud": {"root": [20], "twig": [20, 50], "leaf": always, "bud": always},
    }


@pytest.mark.parametrize(
    ("step", "closing", "listed"),
    [(15, False, [10]), (20, False, [10]), (20, True, [10, 20]), (31, False, [10, 20, 30])],
)
async def test_an_earlier_attempts_checkpoint_is_listed_until_a_command_precedes_it(log, reopen, step, closing, listed):
    await fill(log, 1, [5])
    await log.list_checkpoints(1, [Checkpoint(it, None, f"/saved/{it}", 1) for it in (10, 20, 30)])
    attempt = await log.begin_attempt("n", await checkpoint(log, 10, [5]))
    assert [it.step for it in log.checkpoints] == [10, 20, 30]
    await log.submit(command("late", 1))
    await log.save_outcomes(attempt, [Outcome(2, step, closing=closing)])
    assert [it.step for it in log.checkpoints] == [it.step for it in (await reopen()).checkpoints] == listed


def with_many_actions():
    """Entry 1 is an addition, 2 a firing that has run ahead, and the twenty others are schedules."""

    def log_them(draft):
        firing = Command("", GROUP, {"alarm": "high", "order": 1}, parts=(POURING,))
        draft.log_own("ada", [codec.encode(it) for it in (firing, *[POURING] * 20)])
        draft.head, draft.kinds = draft.head + 21, {ALARM}

    stored = then(branch_of([], "twig", 11, 30), log_them)
    for index in range(1, 23):
        stored = then(stored, lambda it, index=index: it.save(2, [Outcome(index, 30 + index, action=True)]))
    return WholeLog("run", stored).state


def test_the_outcomes_of_additions_and_firings_outlast_any_number_of_actions(monkeypatch):
    monkeypatch.setattr(state, "ACTIONS_MAX", 4)
    assert sorted(with_many_actions().actions) == [1, 2, 19, 20, 21, 22]


@pytest.mark.parametrize(("format", "is_used"), [(6, False), (7, True)])
def test_an_earlier_releases_snapshot_that_may_lack_them_is_passed_over(monkeypatch, format, is_used):
    monkeypatch.setattr(state, "ACTIONS_MAX", 4)
    assert (state.State.restore(records.seal_bytes(with_many_actions(), format)).crc is not None) == is_used
