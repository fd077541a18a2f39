"""Beginning an attempt: checking its checkpoint against the log, and logging the fork that it makes.

Afterwards, replaying the log from the start gives the checkpoint's state at the checkpoint's step. A checkpoint for
which that can't be made true is refused. A replay goes through the same decisions, and stores nothing.

Only a branch can change the past: see branch.py.
"""

from __future__ import annotations

from collections.abc import Container, Iterable
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from livesteer.log.records import LOST_BODY, Control, Gap
from livesteer.log.rules import Draft
from livesteer.model.deferred import InForce
from livesteer.model.entries import (
    ALARM,
    BACKLOG_MAX,
    FORMAT,
    GROUP,
    RAN,
    RECORD,
    TRACK,
    Branching,
    Command,
    Hold,
    Outcome,
    Progress,
    cure_for,
    times_differ,
)
from livesteer.model.errors import BadRequest
from livesteer.model.lineage import Lineage
from livesteer.model.monitors import Monitors
from livesteer.wire import codec

if TYPE_CHECKING:
    from livesteer.log.history import History
    from livesteer.log.state import State

NONCES_MAX = 16
SKIPPED_MAX = 4096
MOVES_MAX = 4096
_OVERTAKEN_MAX = SKIPPED_MAX // 2  # Each that a restored log lacks uses up a skip.
_ERROR_BYTES_MAX = 512 << 10  # of all the outcomes that a checkpoint brings, since they share one record


class Past(NamedTuple):
    """What the log holds that bears on one checkpoint."""

    run_id: str
    hash: bytes  # at the checkpoint's index, if the log reaches that
    outcomes: list[Outcome]  # from the checkpoint's `first_listed`, at least until one is of a later step than it


async def begin_attempt(draft: Draft, history: History, nonce: str, progress: Progress | None, reached: int) -> int:
    """`draft` must be empty, because `history` shows only what is stored. The last attempt has `reached` that step."""
    control = draft.control
    if nonce in control.nonces:
        return control.attempt - control.nonces[::-1].index(nonce)
    past = await _read_past(history, progress)
    before, recovered = (draft.head, draft.saved), list[bytes]()
    try:
        may_lack = control.restores[-1:] == (draft.head,) and control.whole_epoch != control.epochs[-1]
        if progress and progress.run_id == past.run_id and may_lack:
            past = _catch_up_with(draft, past, progress)
            recovered = _lost_firings(draft, progress)
        fork(draft, past, progress)
    except BadRequest:
        (draft.head, draft.saved), draft.control, draft.gap, draft.actions = before, control, None, {}
        raise
    if recovered:
        draft.log_own(f"restore:{control.epochs[-1]}", recovered)
        draft.kinds.add(GROUP)
    draft.kinds |= {RECORD, ALARM}.intersection(progress.kinds if progress else ())  # A restored log may lack them.
    holds = _holds(draft, reached)
    draft.control = replace(draft.control, nonces=(*control.nonces, nonce)[-NONCES_MAX:], holds=holds)
    return draft.control.attempt


def _catch_up_with(draft: Draft, past: Past, progress: Progress) -> Past:
    """A restored log that has taken no command yet takes a newer checkpoint's word for what its backup lacks."""
    state, control = draft.state, draft.control
    _check_parents(control, progress)
    attempt = max(control.attempt, progress.attempt)
    # A branch that has taken over has its parent's id, and so is the same run.
    is_of_this_run = not progress.lineage or (progress.lineage.branch or past.run_id) == (control.branch or past.run_id)
    skipped = control.skipped.union(progress.skipped if is_of_this_run else ())
    draft.control = replace(control, attempt=attempt, skipped=skipped)
    listed = {it.index for it in progress.known_outcomes() if it.action}
    for index in state.scheduled - progress.schedules.keys() - listed:
        if index <= progress.index:
            draft.actions[index] = Outcome(index, None, "skipped" if index in progress.skipped else "lost", action=True)
    if progress.index > state.head:
        if theirs := progress.lineage:
            _check_lineage(control.lineage, theirs, state.head, is_of_this_run)
            draft.control = replace(draft.control, of_gap=theirs.then(progress.index, control.epochs[-1]))
        names = (*control.lost_names, *progress.names[state.head - progress.index :])[-BACKLOG_MAX:]
        draft.control = replace(draft.control, gap=(state.head + 1, progress.index), lost_names=names)
        draft.head, draft.saved = progress.index, max(state.saved, progress.first_listed() - 1)
        in_force = codec.decoder(InForce).decode(progress.in_force) if progress.in_force else None
        draft.gap = Gap(draft.head, progress.hash, draft.saved, in_force)
        return past._replace(hash=progress.hash)
    return past


def _lost_firings(draft: Draft, progress: Progress) -> list[bytes]:
    """Returns the entries that end with the checkpoint's last firing which ran ahead, if the restored log lacks that.

    The checkpoint has all that such a firing said, so it is logged again. The lost commands that it overtook have
    not applied, and are skipped.
    """
    orders = codec.decoder(Monitors).decode(progress.orders) if progress.orders else Monitors()
    alarms = {it.state.get("index"): it for it in (*orders.live.values(), *orders.ended.values())}
    steps = {it.index: it.step for it in progress.known_outcomes() if it.action}
    lacking = range(draft.head + 1, max(orders.ahead, default=0) + 1)
    bodies = []
    for index in lacking:
        if index not in orders.ahead:
            bodies.append(LOST_BODY)
            continue
        if index not in alarms or (step := steps.get(index)) is None or index - progress.index > _OVERTAKEN_MAX:
            raise _contradiction(f"it holds the action of an alarm, command {index}, which the restored log lacks")
        alarm, seen = alarms[index], {name: it for name, it in alarms[index].state.items() if name != "index"}
        firing = Command("", GROUP, seen, alarm.command.user, f"alarm:{alarm.index}", parts=alarm.command.parts)
        bodies.append(codec.encode(replace(firing, format=FORMAT, after_step=step - 1)))
    draft.control = replace(draft.control, skipped=draft.control.skipped.union(lacking - orders.ahead.keys()))
    draft.head += len(lacking)
    return bodies


def _check_lineage(ours: Lineage, theirs: Lineage, head: int, is_of_this_run: bool) -> None:
    """Refuses a checkpoint that is ahead of the log, unless its commands begin with the log's own."""
    if not is_of_this_run:
        raise _contradiction("it is from another branch of the run, and holds commands that this one lacks")
    if theirs.epoch_of(head) != ours.epoch_of(head):
        raise _contradiction(f"it is from another restore of the run, whose command {head} is not this log's")


def _holds(draft: Draft, reached: int) -> tuple[Hold, ...]:
    """Whoever sent an undecided command may have seen that step, by any gateway, so the command must follow it."""
    standing = [(last, step) for last, step in draft.control.holds if last > draft.saved and step > reached]
    covered = bool(standing) and standing[-1][0] == draft.head
    return tuple(
        standing if covered or draft.head == draft.saved or reached < 0 else [*standing, (draft.head, reached)]
    )


async def _read_past(history: History, progress: Progress | None) -> Past:
    state, digest = history.state, b""
    outcomes: list[Outcome] = []
    if progress and 0 <= progress.index <= state.head:
        digest, after = await history.hash_at(progress.index), progress.first_listed() - 1
        while page := await history.outcomes(after + len(outcomes), BACKLOG_MAX):
            outcomes += page
            last = page[-1]  # the step of one that is skipped says nothing about the next one's
            if last.index > progress.index and last.status != "skipped" and not _is_by(last, progress.step):
                break
    return Past(history.run_id, digest, outcomes)


def fork(draft: Draft, past: Past, progress: Progress | None, revise: Iterable[int] | None = None) -> None:
    """Makes `draft` the start of the next attempt. Only a replay gives `revise`."""
    reached, before = draft.control.skips_reached_by(progress), draft.control
    draft.skip(reached, [before.skipping[it] for it in reached])
    control, attempt, is_replay = draft.control, before.attempt + 1, revise is not None
    branching = draft.state.branching or Branching()
    revisable = {*(revise or ()), *range(1, branching.revisable + 1)}
    if (progress.index if progress else 0) < control.gap[1]:
        raise _contradiction(
            f"the log was restored from a backup that lacked commands {control.gap[0]} to {control.gap[1]}, so "
            "nothing can be repeated from before them"
        )
    _check_old_closings(draft.state, progress, revisable | control.skipped, is_replay)
    news: list[Outcome] = []
    if progress is not None:
        if max(progress.attempt, branching.attempt) < before.attempt:  # A later attempt of the branch has had its say.
            revisable = set(revise or ())
        _check_parents(control, progress)
        _check_entries(draft, past, progress)
        _check_skips(progress, control)
        _check_cancellations(control, progress)
        _check_actions(draft, progress, revisable | control.skipped, is_replay)
        _check_firings(draft, progress, control.skipped - control.idle)
        news = _compare_outcomes(draft, past, progress, revisable, is_replay)
        _check_forks(draft, progress)
        if last := _last_to_move(draft, past, progress, control.skipped):
            deferred = (*control.deferred, (progress.index + 1, last, progress.step + 1))
            control = replace(control, deferred=deferred, rewrites=control.rewrites | {attempt: progress.index + 1})
    if (first := progress.index + 1 if progress else 1) <= draft.state.last_closing:
        control = replace(control, passed=_joined(control.passed, first, draft.state.last_closing))
    if len(control.rewrites) > MOVES_MAX:
        raise BadRequest(f"a run can fork {MOVES_MAX} times at most; start a new run")
    if {RECORD, ALARM, TRACK} & draft.state.kinds.union(progress.kinds if progress else ()):
        parent = (max(progress.attempt, 1), progress.step) if progress else (0, -1)
        control = replace(control, origins=(*control.origins, (attempt, *parent)))
    retested = control.retested & control.skipped
    draft.control = replace(control, attempt=attempt, sealed=False, last_step=None, retested=retested)
    draft.save(attempt, _fitted(news))


def _joined(spans: tuple[tuple[int, int], ...], first: int, last: int) -> tuple[tuple[int, int], ...]:
    """None of `spans` ends after `last`."""
    first = min([first, *(it[0] for it in spans if it[1] >= first - 1)])
    return *(it for it in spans if it[1] < first), (first, last)


def _contradiction(why: str) -> BadRequest:
    return BadRequest(f"the checkpoint contradicts the command log: {why}. Resume from another checkpoint")


def _check_entries(draft: Draft, past: Past, progress: Progress) -> None:
    if progress.run_id != past.run_id:
        raise BadRequest(
            f"the checkpoint contradicts the command log: it is from run {progress.run_id}, and the log is from run "
            f"{past.run_id}. Use that run's folder, or `livesteer run --run {progress.run_id}`"
        )
    if not 0 <= progress.index <= draft.head:
        raise _contradiction(f"it holds {progress.index} commands, and the log only {draft.head}")
    if progress.hash != past.hash:
        raise _contradiction(f"its first {progress.index} commands are not those in the log")


def _check_parents(control: Control, progress: Progress) -> None:
    """Another run's checkpoint must be an ancestor's, from before the first addition and the end of each branch since.

    Its index and hash can't show that, since additions run out of turn.
    """
    theirs = progress.lineage or Lineage()
    owner, it = theirs.branch or progress.run_id, control.branching
    if owner == (control.branch or progress.run_id) and (theirs.branch == control.branch or not it):
        return
    if not (it and owner == it.parent):
        if theirs.branch and not (control.branch and theirs.epoch in (0, *control.epochs)):
            raise _contradiction(f"it is from another branch of the run, {owner}, and may hold that one's changes")
        if any([progress.attempt <= attempt and progress.step >= step for attempt, step in control.branched]):
            raise _contradiction(f"it is from run {owner}, and this branch has changed its step {progress.step}")
    if it and it.has_reached_end(progress.step, progress.time, progress.slack):
        raise _contradiction(f"it is the parent's, of step {progress.step}, which is not before this branch's end")
    if it and it.added_step is not None and progress.step >= it.added_step:
        raise _contradiction(f"it is the parent's, so it lacks this branch's addition of step {it.added_step}")


def _check_skips(progress: Progress, control: Control) -> None:
    for index in sorted(control.skipped.symmetric_difference(progress.skipped) - control.idle):
        if index <= progress.index and index not in progress.schedules:  # which has changed nothing yet
            if index in control.skipped:
                raise _contradiction(f"it has applied command {index}, which is to be skipped")
            raise _contradiction(f"it has skipped command {index}, which only a branch with --skip {index} does")


def _check_cancellations(control: Control, progress: Progress) -> None:
    """In a branch, an action may come due before its cancellation. It is then left out, ahead of that entry."""
    for it in progress.known_outcomes():
        if it.action and it.status == "cancelled" and (by := control.uncancelled.get(it.index, 0)) > progress.index:
            raise _contradiction(f"it has left out the action that command {by} cancels, which is to be skipped")


def _check_forks(draft: Draft, progress: Progress) -> None:
    """A checkpoint lists only its newest outcomes. The others stand unless a later attempt has changed one."""
    first_listed = progress.first_listed()
    for attempt, index in draft.control.rewrites.items():
        if attempt > progress.attempt and index < first_listed:
            raise _contradiction(f"attempt {attempt} has since changed the step or the outcome of command {index}")


def _disagreement(mine: Outcome, logged: Outcome, is_replay: bool) -> BadRequest:
    def told(it: Outcome) -> str:
        reason = f" ({it.error})" if it.status == "failed" else ""
        return "was still to run" if it.step is None else f"ended as {it.status} at step {it.step}{reason}"

    return BadRequest(
        f"the checkpoint contradicts the command log: there {logged.subject} {told(mine)}, and in the log it "
        f"{told(logged)}. Resume from another checkpoint. Or {cure_for([logged.index], is_replay)}"
    )


def _check_actions(draft: Draft, progress: Progress, revise: Container[int], is_replay: bool) -> None:
    """Where formats 1 to 3 left a closing's place open, its actions' steps were open too."""
    state = draft.state
    own = {it.index: it for it in progress.known_outcomes() if it.action}
    own |= {index: Outcome(index, None, "scheduled", action=True) for index in progress.schedules}
    for index, mine in own.items():
        logged = state.actions.get(index)
        if (
            not logged
            or logged.status not in RAN
            or index in revise
            or index <= max(state.last_closing, state.unmarked)
        ):
            continue
        if mine.step is None and (logged.step or 0) >= progress.step:
            continue
        if mine.step != logged.step or not mine.ends_like(logged):
            raise _disagreement(mine, logged, is_replay)


def _check_firings(draft: Draft, progress: Progress, skipped: frozenset[int]) -> None:
    """Those that ran ahead of their entries are beyond the checkpoint's index, so nothing else compares them."""
    ahead = codec.decoder(Monitors).decode(progress.orders).ahead if progress.orders else {}
    for index in sorted(skipped.intersection(ahead)):
        raise _contradiction(f"it has applied command {index}, which is to be skipped")
    for index in sorted(
        (draft.state.actions.keys() & draft.state.with_orders) - ahead.keys() - {*skipped, *draft.control.added}
    ):
        logged = draft.state.actions[index]
        if index > progress.index and logged.status in RAN and _is_by(logged, progress.step):
            raise _contradiction(
                f"it is from step {progress.step} and lacks command {index}, applied at step {logged.step}"
            )


def _compare_outcomes(
    draft: Draft, past: Past, progress: Progress, revise: Container[int], is_replay: bool
) -> list[Outcome]:
    """Returns what only the checkpoint knows. It may overrule the log only about the commands in `revise`."""
    first_unsure, last_unsure = draft.state.unsure
    known = progress.known_outcomes()
    own = {it.index: it for it in known if not it.action}
    news = [it for it in known if it.action]
    news += [Outcome(index, None, "scheduled", action=True) for index in progress.schedules]
    for logged in past.outcomes:
        mine = own.pop(logged.index, None)
        if mine is None or logged.status == "skipped" or logged.index in draft.control.skipped:
            continue
        if mine.step != logged.step and not (logged.moved and not logged.revised and _is_by(logged, mine.step or 0)):
            raise _contradiction(f"it applied command {mine.index} at step {mine.step}, and the log says {logged.step}")
        retimed = logged.is_provisional or mine.step != logged.step or times_differ(mine.time, logged.time)
        differs = not (progress.recent or mine.ends_like(logged))  # Format 1 knew its outcomes only roughly.
        is_open = logged.is_provisional or (first_unsure <= logged.index <= last_unsure and not logged.revised)
        if differs and not is_open and logged.index not in revise:
            raise _disagreement(mine, logged, is_replay)
        if retimed or differs:
            news.append(replace(mine, closing=logged.closing, revised=True))
    lacking = range(draft.saved + 1, progress.index + 1)
    if any(index not in own for index in lacking):
        raise _contradiction(f"neither says at which steps commands {draft.saved + 1} to {progress.index} applied")
    return news + [it for it in own.values() if it.index <= draft.saved and it.revised] + [own[it] for it in lacking]


def _check_old_closings(state: State, progress: Progress | None, accepted: Container[int], is_replay: bool) -> None:
    """Refuses to repeat in `apply` what an earlier release's `close()` may have applied, after the solver's work.

    A command that a resume has moved or repeated so, or is about to move, has that for its history.
    """
    index, step = (progress.index, progress.step) if progress else (0, -1)
    saved = [state.amend(Outcome(at, it, closing=True)) for at, it in state.old_closings.items() if at > index]
    saved = [it for it in saved if it.status in RAN and not (it.moved or it.early or _is_by(it, step))]
    if inexact := [it for it in saved if it.index not in accepted]:
        raise BadRequest(
            f"command {inexact[0].index} can't be repeated exactly: an earlier release may have applied it in close(), "
            f"after the solver's work at step {inexact[0].step}, and it would now come before that work. Start from a "
            f"checkpoint of that step or a later one. Or {cure_for([it.index for it in inexact], is_replay)}"
        )


def _last_to_move(draft: Draft, past: Past, progress: Progress, skipped: frozenset[int]) -> int:
    """The last entry that the checkpoint lacks because an old closing applied it afterwards. Otherwise 0.

    Before format 4, the fork moved those to the resumed run's first boundary, and such logs keep that meaning. A later
    closing stays where it is, for the resumed run's `close()` to repeat. That is exact only if the checkpoint has none
    of it, as it may if a second attempt has closed at that step with further commands.
    """
    last = 0
    held = [it for it in past.outcomes if it.index <= progress.index and it.step == progress.step]
    is_closed = any(it.closing and it.status in RAN for it in held)
    for outcome in past.outcomes:
        if outcome.index <= progress.index or outcome.index in skipped:
            continue
        if not _is_by(outcome, progress.step):
            break
        by_closing = (outcome.closing and not outcome.moved) or outcome.index <= draft.state.unmarked
        is_old = outcome.index <= max(draft.state.last_closing, draft.state.unmarked)
        splits = is_closed and not is_old and outcome.status in RAN
        if outcome.step != progress.step or not by_closing or splits:
            raise _contradiction(
                f"it is from step {progress.step} and lacks command {outcome.index}, applied at step {outcome.step}"
            )
        if is_old:
            last = outcome.index
    return last


def _is_by(outcome: Outcome, step: int) -> bool:
    return outcome.step is not None and outcome.step <= step


def _fitted(outcomes: Iterable[Outcome]) -> list[Outcome]:
    fitted, room = [], _ERROR_BYTES_MAX
    for outcome in outcomes:
        room -= len(outcome.error.encode(errors="replace"))
        fitted.append(outcome if room >= 0 or not outcome.error else replace(outcome, error="the reason was not kept"))
    return fitted
