"""Beginning an attempt: checking its checkpoint against the log, and logging the fork that it makes.

Afterwards, replaying the log from the start gives the checkpoint's state at the checkpoint's step. A checkpoint for
which that can't be made true is refused.
"""

from __future__ import annotations

from collections.abc import AsyncIterator

from msgspec.structs import replace

from livesteer.log.history import History
from livesteer.log.rules import Draft
from livesteer.model.entries import BACKLOG_MAX, Outcome, Progress
from livesteer.model.errors import BadRequest

NONCES_MAX = 16
SKIPPED_MAX = 4096
MOVES_MAX = 4096


async def begin_attempt(draft: Draft, history: History, nonce: str, progress: Progress | None, skip: list[int]) -> int:
    """`draft` must be empty, because `history` shows only what is stored."""
    control = draft.control
    if nonce in control.nonces:
        return control.attempt - control.nonces[::-1].index(nonce)
    skipped = control.skipped | set(skip)
    if strays := [index for index in skip if not 1 <= index <= draft.head]:
        raise BadRequest(f"cannot skip command {strays[0]}: the log holds {draft.head} commands, numbered from 1")
    unsaved: list[Outcome] = []
    moved = control.moved
    if progress is not None:
        await _check_entries(history, progress)
        _check_skips(progress, skipped)
        unsaved = await _check_steps(history, progress)
        if last := await _last_at_same_step(history, progress, skipped):
            moved += ((progress.index + 1, last, progress.step + 1),)
    if len(skipped) > SKIPPED_MAX or len(moved) > MOVES_MAX:
        raise BadRequest(f"a run can skip {SKIPPED_MAX} commands and fork {MOVES_MAX} times at most; start a new run")
    draft.save(control.attempt, unsaved)
    _reopen_actions(draft, progress, skipped)
    nonces = (*control.nonces, nonce)[-NONCES_MAX:]
    draft.control = replace(
        control, attempt=control.attempt + 1, nonces=nonces, sealed=False, skipped=skipped, moved=moved
    )
    return draft.control.attempt


def _reopen_actions(draft: Draft, progress: Progress | None, skipped: frozenset[int]) -> None:
    """Actions that ran, or were cancelled, after the checkpoint are still to come in the new attempt."""
    for index in sorted({*draft.state.scheduled, *draft.state.actions}):
        if index in skipped:
            draft.actions[index] = Outcome(index, None, "skipped", action=True)
        elif progress is None or index > progress.index or index in progress.schedules:
            draft.actions[index] = Outcome(index, None, "scheduled", action=True)


def _contradiction(why: str) -> BadRequest:
    return BadRequest(f"the checkpoint contradicts the command log: {why}. Resume from another checkpoint")


async def _check_entries(history: History, progress: Progress) -> None:
    if progress.run_id != history.run_id:
        raise BadRequest(
            f"the checkpoint contradicts the command log: it is from run {progress.run_id}, and the log is from run "
            f"{history.run_id}. Use that run's folder, or `livesteer run --run {progress.run_id}`"
        )
    if not 0 <= progress.index <= history.state.head:
        raise _contradiction(f"it holds {progress.index} commands, and the log only {history.state.head}")
    if progress.hash != await history.hash_at(progress.index):
        raise _contradiction(f"its first {progress.index} commands are not those in the log")


def _check_skips(progress: Progress, skipped: frozenset[int]) -> None:
    for index in sorted(skipped.symmetric_difference(progress.skipped)):
        if index <= progress.index:
            did, should = ("applied", "skipped") if index in skipped else ("skipped", "applied")
            raise _contradiction(f"it has {did} command {index}, which is to be {should}")


async def _check_steps(history: History, progress: Progress) -> list[Outcome]:
    """Returns the outcomes that only the checkpoint knows."""
    saved, known = history.state.saved, progress.known_outcomes()
    steps = {it.index: it.step for it in known if not it.action}
    async for outcome in _outcomes(history, min(steps, default=progress.index + 1) - 1):
        if outcome.index > progress.index:
            break
        if outcome.status != "skipped" and steps.get(outcome.index, outcome.step) != outcome.step:
            raise _contradiction(
                f"it applied command {outcome.index} at step {steps[outcome.index]}, and the log says {outcome.step}"
            )
    lacking = range(saved + 1, progress.index + 1)
    if any(index not in steps for index in lacking):
        raise _contradiction(f"neither says at which steps commands {saved + 1} to {progress.index} applied")
    return [it for it in known if it.action or it.index > saved]


async def _last_at_same_step(history: History, progress: Progress, skipped: frozenset[int]) -> int:
    """The last entry that the checkpoint lacks although it was saved at the checkpoint's step, or 0.

    Closing a run applies entries after its last checkpoint, at the same step. The resumed run can't apply them
    before its next boundary, so the fork moves them there, and a replay does as the resumed run did.
    """
    last = 0
    async for outcome in _outcomes(history, progress.index):
        assert outcome.step is not None
        if outcome.index in skipped:
            continue
        if outcome.step > progress.step:
            break
        if outcome.step < progress.step:
            raise _contradiction(
                f"it is from step {progress.step} and lacks command {outcome.index}, applied at step {outcome.step}"
            )
        last = outcome.index
    return last


async def _outcomes(history: History, after: int) -> AsyncIterator[Outcome]:
    while page := await history.outcomes(after, BACKLOG_MAX):
        for outcome in page:
            yield outcome
        after = page[-1].index
