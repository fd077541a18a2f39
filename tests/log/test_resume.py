"""Beginning an attempt, on every store."""

import pytest
from msgspec.structs import replace

from livesteer.log import export, read_script, records
from livesteer.model.entries import Outcome
from livesteer.model.errors import BadRequest
from tests.log.helpers import checkpoint, command, fill, skip


async def steps(log):
    return [outcome.step for outcome in await log.outcomes(0, 100)]


async def about_to_skip(log, *indices):
    """As a resume with `skip` left it, until format 6."""

    def decide(draft):
        draft.control = replace(draft.control, skipping=dict.fromkeys(indices, 0))

    await log._enqueue(decide)


async def test_an_attempt_begins_once_and_unseals(log, reopen):
    await log.seal(1)
    assert await log.begin_attempt("first", None) == 2
    assert await (await reopen()).begin_attempt("first", None) == 2
    assert await log.submit(command("a", 1)) == 1
    assert await log.begin_attempt("second", None) == 3
    assert await log.begin_attempt("first", None) == 2  # a late copy must not fence off the third
    assert log.attempt == 3


async def test_steps_that_only_the_checkpoint_knows_are_saved(log):
    await fill(log, 5, [10])
    await log.begin_attempt("n", replace(await checkpoint(log, 20, [10, 12, 20]), rejected=[2]))
    assert await log.outcomes(0, 9) == [Outcome(1, 10), Outcome(2, 12, "rejected"), Outcome(3, 20)]


async def test_contradicting_checkpoints_are_refused_and_change_nothing(log):
    await fill(log, 5, [10, 12, 20])
    good, position = await checkpoint(log, 15, [10, 12]), log.position
    ahead = await checkpoint(log, 30, [10, 12, 20, 21, 22])
    for progress, cause in [
        (replace(good, run_id="other"), "from run other"),
        (replace(good, index=6), "holds 6 commands"),
        (replace(good, hash=bytes(16)), "not those in the log"),
        (replace(good, recent=[(1, 10), (2, 13)]), "command 2 at step 13"),
        (replace(good, step=21), "lacks command 3"),
        (replace(good, step=20), "lacks command 3"),  # only what closing applied may move
        (replace(good, skipped=[1]), "has skipped command 1"),
        (replace(ahead, recent=[(5, 22)]), "commands 4 to 5"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            await log.begin_attempt("n", progress)
    assert log.position == position
    assert await log.begin_attempt("n", good) == 2


async def test_a_skip_is_a_fork_that_later_attempts_and_replays_keep(log, reopen, tmp_path):
    await fill(log, 3, [10, 20])
    abandoned = await checkpoint(log, 25, [10, 20])
    await skip(log, 2)
    await log.begin_attempt("n", await checkpoint(log, 15, [10]))
    again = await reopen()
    assert again.skipped == [2]
    assert await again.outcomes(0, 9) == [Outcome(1, 10), Outcome(2, 20, "skipped", 0)]
    with pytest.raises(BadRequest, match="has applied command 2"):
        await again.begin_attempt("m", abandoned)
    assert await again.begin_attempt("m", replace(abandoned, skipped=[2])) == 3
    await export(again, tmp_path / "copy")
    script = read_script(tmp_path / "copy")
    assert (len(script.entries), script.steps, script.skipped) == (2, [10, 20], [2])


async def test_a_checkpoint_saves_a_skip_that_an_earlier_releases_attempt_came_to_unless_another_attempt_has_dropped_it(
    log,
):
    await fill(log, 3, [10, 20, 30])
    early, late = await checkpoint(log, 15, [10]), await checkpoint(log, 25, [10, 20], [2])
    await log.begin_attempt("tried", early)
    await about_to_skip(log, 2)
    await log.begin_attempt("dropped", early)
    with pytest.raises(BadRequest, match="only a branch with --skip 2"):
        await log.begin_attempt("late", replace(late, attempt=2))
    await log.begin_attempt("again", early)
    await about_to_skip(log, 2, 3)
    await log.begin_attempt("on", replace(late, attempt=4))
    assert (log.skipped, log._state.control.skipping) == ([2], {})


@pytest.mark.usefixtures("old_closings")
async def test_what_closing_applied_after_the_last_checkpoint_moves_to_the_next_step(log, tmp_path):
    await fill(log, 3, [50])
    await log.save_outcomes(1, [Outcome(index, 50, closing=True) for index in (2, 3)])
    before_closing = await checkpoint(log, 50, [50])
    await log.seal(1)
    for nonce in "ab":
        await log.begin_attempt(nonce, before_closing)
        assert await steps(log) == [50, 51, 51]
    await export(log, tmp_path / "copy")
    assert read_script(tmp_path / "copy").steps == [50, 51, 51]
    assert await log.begin_attempt("c", await checkpoint(log, 60, [50, 51, 51])) == 4


@pytest.mark.usefixtures("old_closings")
async def test_a_snapshot_of_an_earlier_release_hides_no_old_closing(log, reopen, monkeypatch):
    await fill(log, 2, [10])
    early = await checkpoint(log, 20, [10])
    await log.save_outcomes(1, [Outcome(2, 50, closing=True)])
    with monkeypatch.context() as patches:
        patches.setattr(records, "FORMAT", 5)
        snapshot = replace(log._state, old_closings={}).snapshot()
    await log.store.save_snapshot(log.position, snapshot)
    with pytest.raises(BadRequest, match="command 2 can't be repeated exactly"):
        await (await reopen()).begin_attempt("a", early)


@pytest.mark.usefixtures("old_closings")
async def test_a_skipped_commands_later_step_does_not_hide_what_closing_applied_behind_it(log, monkeypatch):
    monkeypatch.setattr("livesteer.log.resume.BACKLOG_MAX", 2)  # the first page ends with it
    await fill(log, 3, [10, 90])
    await skip(log, 2)
    await log.begin_attempt("a", await checkpoint(log, 20, [10]))
    await log.save_outcomes(2, [Outcome(3, 50, closing=True)])
    await log.begin_attempt("b", await checkpoint(log, 50, [10]))
    assert await steps(log) == [10, 90, 51]


async def test_a_plan_that_only_a_dead_attempt_accepted_is_not_listed_for_ever(log):
    await fill(log, 2)
    await log.save_outcomes(1, [Outcome(2, None, "scheduled", action=True)])  # the first entry's receipt was lost
    await log.begin_attempt("n", None)
    await log.save_outcomes(2, [Outcome(1, 30), Outcome(2, 30, "rejected", error="that moment has passed")])
    assert not log.scheduled and log.action_of(2).status == "rejected"
