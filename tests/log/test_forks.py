"""What the log keeps across attempts when a checkpoint, or the state in memory, holds only the newest part."""

import asyncio

import pytest
from msgspec.structs import replace

from livesteer.model.entries import Outcome, Progress
from livesteer.model.errors import BadRequest
from tests.log.helpers import fill, skip


def ran(index: int, step: int) -> Outcome:
    return Outcome(index, step, action=True)


async def holding(log, step: int, index: int, outcomes=()) -> Progress:
    return Progress(log.run_id, step, index, await log.hash_at(index), outcomes=list(outcomes), attempt=log.attempt)


@pytest.mark.usefixtures("old_closings")
async def test_a_checkpoint_is_refused_for_a_move_that_is_older_than_what_it_lists(log):
    await fill(log, 2)
    await log.save_outcomes(1, [Outcome(1, 100, closing=True), Outcome(2, 150)])
    before_closing, late = await holding(log, 100, 0), await holding(log, 200, 2, [Outcome(2, 150)])
    await log.begin_attempt("a", late)
    await log.begin_attempt("b", before_closing)
    with pytest.raises(BadRequest, match="attempt 3 has since changed the step or the outcome of command 1"):
        await log.begin_attempt("c", late)
    assert await log.begin_attempt("d", replace(late, attempt=3)) == 4


async def test_a_start_that_is_given_up_leaves_finished_actions_as_they_were(log):
    await fill(log, 2, [10, 10])
    await log.save_outcomes(1, [ran(1, 20), replace(ran(2, 15), status="cancelled")])
    newest = await holding(log, 30, 2)
    await log.begin_attempt("mistake", None)
    await log.begin_attempt("right", newest)
    assert not log.scheduled and [log.action_of(index).status for index in (1, 2)] == ["applied", "cancelled"]


async def test_the_history_has_actions_that_the_state_has_dropped(log, reopen, monkeypatch):
    for module in ("state", "history"):
        monkeypatch.setattr(f"livesteer.log.{module}.ACTIONS_MAX", 4)
    await fill(log, 12, [10] * 12)
    for index in range(1, 12):
        await log.save_outcomes(1, [Outcome(index, None, "scheduled", action=True)])
    await asyncio.gather(*[log.save_outcomes(1, [ran(index, 20 + index)]) for index in range(1, 11)])
    expected = {index: ran(index, 20 + index) for index in range(1, 11)} | {11: log.action_of(11)}
    assert await log.actions([*range(1, 13)]) == await (await reopen()).actions([*range(1, 13)]) == expected


async def test_a_skip_reaches_an_action_that_the_state_has_dropped(log, monkeypatch):
    for module in ("state", "history"):
        monkeypatch.setattr(f"livesteer.log.{module}.ACTIONS_MAX", 4)
    await fill(log, 8, [10] * 8)
    for index in range(1, 9):
        await log.save_outcomes(1, [ran(index, 20 + index)])
    await skip(log, 1, 8)
    assert [it.status for _, it in sorted((await log.actions([1, 2, 8])).items())] == ["skipped", "applied", "skipped"]


async def test_a_checkpoint_may_bring_thousands_of_long_errors(log):
    await fill(log, 3000)
    outcomes = [Outcome(index, 5, "rejected", error="x" * 1000) for index in range(1, 3001)]
    await log.begin_attempt("n", await holding(log, 5, 3000, outcomes))
    assert {it.status for it in await log.outcomes(0, 3000)} == {"rejected"} and log.saved == 3000
