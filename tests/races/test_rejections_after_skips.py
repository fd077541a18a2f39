"""A rejection that rested on what earlier commands had left in force is tried anew once one of those is skipped."""

from __future__ import annotations

import pytest
from msgspec.structs import replace

from livesteer.gateway import monitors
from livesteer.log import branch
from livesteer.rank.commands.commands import Commands
from tests.past.ponds import DEPTH, Pond, reach
from tests.past.ponds import resume as resume_pond
from tests.races.support import steer
from tests.simulator.forks import check_rejections
from tests.simulator.loop import Violation
from tests.support.races.plans_and_pauses import Tidal
from tests.support.races.resumes import Lingering, close_with, last_seen, resume_to, saved
from tests.support.races.schedules import done, run_to


def cancel_too_late(boot):
    """A `set` ends a forcing, so its `cancel` is rejected. Returns the world, its user, and the step to resume to."""
    world = boot(toy=Tidal)
    user = world.user("ann").ready()
    done(user, lambda run: run.follow("sea", "tide", [0, 1000], [1, 2]))
    steer(user, "sea", "set", tide=5.0)
    cancel = done(user, lambda run: run.cancel(1))
    assert cancel.status == "rejected"
    world.job.kill()
    return world, user, cancel.step + 5


def tide(job):
    return job.ranks[0].sea["tide"]


def test_a_cancel_ends_the_forcing_that_a_skipped_set_had_ended(boot):
    world, user, last = cancel_too_late(boot)
    ended_at = tide(resume_to(world, None, last, skip=(2,), revise=(3,)))
    assert [it.status for it in saved(user)] == ["applied", "skipped", "applied"]
    assert 1 < ended_at == tide(resume_to(world, None, last + 20)) == tide(world.replay(last + 20))


def test_a_rejection_that_an_earlier_release_kept_after_its_skip_repeats_as_it_ran(boot, monkeypatch):
    world, user, last = cancel_too_late(boot)
    with monkeypatch.context() as earlier:
        leave_out = branch.leave_out

        def retrying_nothing(draft, *args):
            changed = leave_out(draft, *args)
            draft.control = replace(draft.control, retried_after=0)
            return changed

        earlier.setattr(branch, "leave_out", retrying_nothing)
        ran = tide(resume_to(world, None, last, skip=(2,), revise=(3,)))
    assert tide(resume_to(world, None, last, skip=(2,), revise=(3,))) == ran
    assert saved(user)[2].status == "rejected"


def test_a_second_cancel_stops_the_action_if_the_first_is_skipped(boot):
    world = boot(toy=Tidal)
    user = world.user("ann").ready()
    due = world.job.step + 200
    done(user, lambda run: run.schedule("sea", "set", {"tide": 5.0}, at_step=due))
    assert [done(user, lambda run: run.cancel(1)).status for _ in range(2)] == ["applied", "rejected"]
    world.job.kill()
    job = resume_to(world, None, due + 3, skip=(2,), revise=(3,))
    assert (job.step, tide(job), saved(user)[2].status) == (due + 3, 0, "applied")


@pytest.mark.parametrize("start", ["beginning", "before close"])
@pytest.mark.parametrize("due_in", [1, 3])
def test_a_rejection_by_close_stands_from_any_checkpoint_and_in_a_replay(boot, monkeypatch, start, due_in):
    """A branch from that step's checkpoint could try it only a step later than a replay would."""
    world = boot(toy=Lingering)
    user = world.user("ann").ready()

    last = world.job.step + 30
    done(user, lambda run: run.schedule("gate", "widen", {"by": 5}, at_step=last + due_in))
    world.job.last_step = last
    monkeypatch.setattr(world.job, "end", lambda: None)
    _, before, _ = close_with(world, lambda: [user.call(lambda run: run.cancel(1)) for _ in range(2)])
    told = saved(user)[2]
    assert (told.status, told.step, told.closing) == ("rejected", last, True)
    job = resume_to(world, before if start == "before close" else None, last + 5, skip=(2,))
    assert last_seen(job) == last_seen(world.replay(last + 5))
    assert saved(user)[2] == told
    check_rejections(user.call(lambda run: run.history()), [told])


def test_to_skip_a_second_cancel_that_had_yet_to_apply_leaves_the_action_cancelled(boot):
    world = boot(toy=Tidal, checkpoint_every=5)
    user = world.user("ann").ready()
    due = world.job.step + 200
    done(user, lambda run: run.schedule("sea", "set", {"tide": 5.0}, at_step=due))
    cancelled = done(user, lambda run: run.cancel(1))
    run_to(world, cancelled.step + 10)
    world.job.kill()
    checkpoint = world.job.checkpoints[-1]
    second = user.call(lambda run: run.cancel(1))
    job = resume_to(world, checkpoint, due + 3, skip=(second.index,))
    assert not job.refusal and (job.step, tide(job)) == (due + 3, 0)
    records = user.call(lambda run: run.history())
    assert [it.outcome.status for it in records] == ["applied", "cancelled", "applied", "skipped"]


def two_users_cancel_at_once(boot, skip):
    """Returns the history after a resume, and what the users had been told. Ann's `cancel` is 2, and Bob's is 3."""
    world = boot(toy=Tidal)
    ann, bob = world.user("ann").ready(), world.user("bob").ready()
    due = world.job.step + 200
    done(ann, lambda run: run.schedule("sea", "set", {"tide": 5.0}, at_step=due))
    tickets = [it.call(lambda run: run.cancel(1)) for it in (ann, bob)]
    told = [user.call(lambda _, it=it: it.wait()) for user, it in zip((ann, bob), tickets, strict=True)]
    assert [it.status for it in told] == ["applied", "rejected"]
    world.job.kill()
    resume_to(world, None, due + 3, skip=skip, revise=(3,))
    return ann.call(lambda run: run.history()), told


def test_the_checker_lets_the_loser_of_two_cancels_apply_once_the_winner_is_skipped(boot):
    records, told = two_users_cancel_at_once(boot, skip=(2,))
    assert [it.outcome.status for it in records if it.index == 3] == ["applied"]
    check_rejections(records, told)


def test_the_checker_catches_a_loser_that_stays_rejected_after_the_winner_is_skipped(boot, monkeypatch):
    monkeypatch.setattr(Commands, "_would_apply", lambda *_: False)
    with pytest.raises(Violation, match="stale rejection"):
        check_rejections(*two_users_cancel_at_once(boot, skip=(2,)))


def test_the_checker_excuses_a_rejection_by_close_only_after_a_skip_and_never_lets_it_apply(boot):
    records, told = two_users_cancel_at_once(boot, skip=(2,))
    by_close = replace(told[1], closing=True)
    with pytest.raises(Violation, match="refused yet applied"):
        check_rejections(records, [by_close])
    standing = [replace(it, outcome=by_close) if it.index == 3 else it for it in records]
    waiting = [
        replace(it, outcome=replace(it.outcome, status="scheduled", step=None)) for it in records if it.outcome.action
    ]
    standing = [it for it in standing if not it.outcome.action] + waiting
    check_rejections(standing, [by_close])
    with pytest.raises(Violation, match="stale rejection"):
        check_rejections([it for it in standing if it.index != 2], [by_close])


@pytest.mark.parametrize("forgery", ["no skip", "not marked as revised", "another schedule", "not a cancel"])
def test_the_checker_catches_any_other_rejection_that_applies(boot, forgery):
    records, told = two_users_cancel_at_once(boot, skip=(2,))
    winner, loser = [next(it for it in records if it.index == index) for index in (2, 3)]
    forged = {
        "no skip": replace(winner, outcome=told[0]),
        "not marked as revised": replace(loser, outcome=replace(loser.outcome, revised=False)),
        "another schedule": replace(winner, command=replace(winner.command, args={"index": 9})),
        "not a cancel": replace(loser, command=replace(loser.command, key="sea#0", name="set")),
    }[forgery]
    with pytest.raises(Violation, match="refused yet applied"):
        check_rejections([forged if it.index == forged.index else it for it in records], told)


@pytest.mark.parametrize(
    ("sent", "skip", "left"), [(["record", "forget", "forget"], 2, []), (["record", "record"], 1, [2])]
)
def test_a_forget_or_a_taken_name_is_tried_anew(boot, monkeypatch, sent, skip, left):
    monkeypatch.setattr(monitors, "check_name", lambda *_: None)  # So the ranks reject it, as when gateways race.
    world = boot(toy=Pond)
    world.run(1)
    user = world.user("ann").ready()
    sends = {"record": lambda run: run.record("depth", *DEPTH), "forget": lambda run: run.forget("depth")}
    last = [done(user, sends[it]) for it in sent][-1]
    assert last.status == "rejected"
    world.job.kill()
    user = resume_pond(world, None, skip=(skip,))
    reach(world, last.step + 50)
    assert saved(user)[-1].status == "applied"
    assert [it.index for it in user.call(lambda run: run.orders())] == left
    series = user.call(lambda run: run.series("depth"))
    assert series.steps[0 if left else -1] == last.step - (not left)
