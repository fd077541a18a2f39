"""The promises, checked from three records: what clients were told, what handlers ran, and what the disk holds.

No check reads the state of an agent, station or gateway.
"""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

from livesteer.log.records import decode_record
from livesteer.model.entries import Command
from livesteer.wire import codec
from tests.simulator.loop import Violation
from tests.simulator.toy import PATCHES, REJECTED_EVERY, Applied, Job, shown, stirred
from tests.simulator.users import Asked, Sent, User
from tests.simulator.world import World

LATE_S = 0.11  # the client looks at deadlines on a timer
CLOSING_S_MAX = 9.0


class Logged(NamedTuple):
    number: int | None
    position: int


def check(world: World) -> None:
    log = logged(world)
    for job in world.jobs:
        check_ranks(job, None if world.rolled_back else log)
    check_log(world, log)
    for user in world.users:
        check_deadlines(world, user)
        check_sequence(user)
        for asked in user.asked:
            if asked.reply:
                check_reply(world, asked)
        for sent in user.sent:
            check_outcome(world, sent)
            if not world.rolled_back:
                check_ack(sent, log)


def require(holds: Any, kind: str, detail: str) -> None:
    if not holds:
        raise Violation(kind, detail)


def logged(world: World) -> dict[int, Logged]:
    """By index."""
    return {
        entry.index: Logged(codec.decoder(Command).decode(entry.body).args.get("number"), position)
        for position, stored in enumerate(world.disk.records, 1)
        for entry in decode_record(stored, position).entries()
    }


def history(job: Job) -> list[Applied]:
    """That of the rank which got furthest."""
    return max((rank.applied for rank in job.ranks), key=len)


def states_after(applied: Iterable[Applied]) -> list[int]:
    states = list(range(PATCHES))
    for it in applied:
        states[it.first : it.end] = [stirred(state, it.number) for state in states[it.first : it.end]]
    return states


def check_ranks(job: Job, log: dict[int, Logged] | None) -> None:
    """Promises 2 to 4: all ranks apply the same commands at the same steps, once each, in each client's order."""
    applied = history(job)
    for rank in job.ranks:
        due = [it for it in applied if it.step < rank.step or job.ended]
        same = rank.applied == applied[: len(rank.applied)] and len(rank.applied) >= len(due)
        require(same, "ranks differ", f"rank {rank.rank} applied {rank.applied}, and another {applied}")
        require(rank.closing_s < CLOSING_S_MAX, "waiting", f"closing took {rank.closing_s:.1f} s")
    check_order([it.number for it in applied], f"attempt {job.attempt}")
    require(all(a.index < b.index for a, b in pairwise(applied)), "order", f"indices go backwards in {applied}")
    for it in applied if log is not None else ():
        require(it.index in log and log[it.index].number == it.number, "not logged", f"ranks applied {it}")
    if job.ended and not job.refusal:
        states = {patch: state for rank in job.ranks for patch, state in rank.states.items()}
        require(states == dict(enumerate(states_after(applied))), "state", "some patch missed a command")


def check_order(numbers: list[int], where: str) -> None:
    repeated = [number for number, times in Counter(numbers).items() if times > 1]
    require(not repeated, "repeated", f"{where} has {repeated} more than once")
    newest: dict[int, int] = {}
    for number in numbers:
        user = number // 100_000
        require(newest.get(user, 0) < number, "order", f"{where} has {number} after {newest.get(user)}")
        newest[user] = number


def check_log(world: World, log: dict[int, Logged]) -> None:
    check_order([it.number for it in log.values() if it.number and it.number > 100_000], "the log")
    require(world.rolled_back or "log distrusted" not in world.marks, "false alarm", "a sound log was distrusted")


def check_ack(sent: Sent, log: dict[int, Logged]) -> None:
    """Promise 2: an ack follows the write, and a refusal is final."""
    if sent.index:
        found = log.get(sent.index)
        require(found and found.number == sent.number, "lost", f"{sent} was acked, and the log has {found}")
        require(found.position <= sent.stored, "early ack", f"{sent} was acked before it was stored")
    elif sent.refused:
        require(all(it.number != sent.number for it in log.values()), "refused yet logged", f"{sent}")


def check_outcome(world: World, sent: Sent) -> None:
    """Promise 2: what a client hears of its command is true, in that attempt and in all that follow."""
    outcome, jobs = sent.outcome, [job for job in world.jobs if job.attempt]
    found = [next((it for it in history(job) if it.number == sent.number), None) for job in jobs]
    if sent.refused:
        require(not any(found) or world.rolled_back, "refused yet applied", f"{sent}")
    if not outcome or outcome.status == "skipped":
        return
    if outcome.status == "not_applied":
        ended = [it for job, it in zip(jobs, found, strict=True) if job.ended]
        require(ended and not all(ended), "wrong outcome", f"{sent} was applied: {found}")
        return
    rejected = sent.command == "stir_checked" and not sent.number % REJECTED_EVERY
    require(outcome.status == ("rejected" if rejected else "applied"), "wrong outcome", f"{sent}")
    if rejected:
        return require(not any(found), "wrong outcome", f"{sent} was applied: {found}")
    require(outcome.pieces in (None, sent.end - sent.first), "wrong outcome", f"{sent} names the wrong pieces")
    told = Applied(sent.index, outcome.step, sent.number, sent.first, sent.end)
    later = told._replace(step=world.shape.step_after(told.step))  # where an old closing's command may have moved to
    allowed = [told, later] if outcome.closing else [told]
    require(any(it in allowed for it in found), "wrong outcome", f"{sent}, but the ranks applied {found}")
    last, skipped = jobs[-1], any(sent.index in job.skip for job in jobs)
    if (
        min(rank.step for rank in last.ranks) > world.shape.step_after(outcome.step)
        and not world.rolled_back
        and not skipped
    ):
        require(found[-1] in allowed, "lost", f"{sent}, but the last attempt has {found[-1]}")


def check_reply(world: World, asked: Asked) -> None:
    """Promise 1: every piece is from the step named, counted once, and whatever is absent is named as missing."""
    reply = asked.reply
    jobs = [job for job in world.jobs if job.attempt == reply.attempt]
    require(len(jobs) == 1, "attempt", f"{len(jobs)} attempts have the number {reply.attempt}")
    job, other = jobs[0], (asked.first_of_all or asked).reply
    together = (reply.attempt, reply.step, reply.index) == (other.attempt, other.step, other.index)
    require(together, "two steps", f"{asked} was asked with {asked.first_of_all}")
    applied = [it for it in history(job) if it.index <= reply.index]
    later = history(job)[len(applied) :]
    fits = all(it.step <= reply.step for it in applied)
    fits = fits and all(it.step > reply.step or it.step == job.last_step for it in later)
    require(fits, "wrong answer", f"{asked} names index {reply.index}, which is not that of step {reply.step}")
    values = [shown(state, reply.step) for state in states_after(applied)]
    missing = {rank for gap in reply.missing for rank in gap.ranks}
    for gap in reply.missing:
        require(all(gap.node in (None, job.nodes[it]) for it in gap.ranks), "wrong gap", f"{gap} is another node's")
    owed = [patch for patch, owner in enumerate(job.owners(reply.step)) if owner not in missing]
    owed = [patch for patch in owed if asked.first <= patch < asked.end]
    if asked.view == "census":
        got, right = sorted(reply.value or []), [[patch, values[patch]] for patch in owed]
    elif asked.view == "sum":
        got, right = reply.value or 0, sum(values[patch] for patch in owed)  # an integral, and a patch has area 1
    else:
        got = None if reply.value is None or reply.value != reply.value else reply.value
        right = values[asked.first] if asked.first in owed else None
    require(got == right, "wrong answer", f"{asked} lacking ranks {missing} gave {got}, not {right}")


def check_sequence(user: User) -> None:
    """A client never sees time go back, and sees the commands that it knows to be applied."""
    replies = sorted([asked for asked in user.asked if asked.reply], key=lambda it: it.finished)
    newest = list(accumulate(replies, lambda one, other: max(one, other, key=_moment)))
    applied = [sent for sent in user.sent if sent.outcome and sent.outcome.status == "applied"]
    applied.sort(key=lambda it: it.confirmed_at)
    latest = list(accumulate(applied, lambda one, other: max(one, other, key=lambda it: it.index)))
    for asked in replies:
        count = bisect_right(replies, asked.began, key=lambda it: it.finished)
        if count and _moment(earlier := newest[count - 1]) > _moment(asked):
            raise Violation("backwards", f"{asked} follows {earlier}")
        count = bisect_left(applied, asked.began, key=lambda it: it.confirmed_at)
        if count and asked.reply.index < (sent := latest[count - 1]).index:
            raise Violation("stale", f"{asked} does not show {sent}")


def _moment(asked: Asked) -> tuple[int, int]:
    return asked.reply.attempt, asked.reply.step


def check_deadlines(world: World, user: User) -> None:
    for call in (*user.asked, *user.sent):
        took_s = (call.finished or world.now) - call.began
        require(took_s <= call.timeout_s + LATE_S, "late", f"{call} took {took_s:.2f} s")
