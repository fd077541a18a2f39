"""A command never applies before a step that its sender had seen, whatever attempt that step was of."""

from __future__ import annotations

import pytest

from livesteer import BadRequest, Resumed
from livesteer.wire import api
from tests.races.support import acked, outcome
from tests.support.races.fences import running, seen_by
from tests.support.races.schedules import done, run_to


def resume(world):
    job = world.launch(world.jobs[0].checkpoints[0])
    world.until(lambda: job.attempt and world.is_whole(), "the ranks have not resumed")


@pytest.mark.parametrize("sender", ["the viewer", "a stranger at another gateway"])
def test_a_command_that_is_acked_before_a_resume_follows_the_last_step_that_anybody_saw(boot, sender):
    world = running(boot, gateways=3)
    viewer, stranger = world.user("ann", (0,)).ready(), world.user("bob", (2,)).ready()
    for _ in range(6):
        seen = seen_by(world, viewer)
    world.job.kill()
    sent = acked(world, (viewer if sender == "the viewer" else stranger).send())
    resume(world)
    assert outcome(world, sent).step > seen


def test_the_step_to_follow_outlasts_a_second_resume(boot):
    world = running(boot, gateways=3)
    viewer, stranger = world.user("ann", (0,)).ready(), world.user("bob", (2,)).ready()
    for _ in range(6):
        seen = seen_by(world, viewer)
    world.job.kill()
    sent = acked(world, stranger.send())
    resume(world)
    world.job.kill()
    resume(world)
    assert outcome(world, sent).step > seen


@pytest.mark.parametrize("read", ["series", "recorded", "alarms"])
def test_a_step_that_was_read_from_a_record_has_been_seen(boot, read):
    world = boot()
    other, question = world.user("bob").ready(), ("row", "probe", {"field": "level", "at": (1, 0.5)})
    done(other, lambda run: run.record("gauge", *question))
    run_to(world, 300)
    done(other, lambda run: run.alarm("flood", *question, above=-1))
    user = world.user("ann").ready()
    run_to(world, 400)
    user.call(lambda run: run.alarms() if read == "alarms" else getattr(run, read)("gauge"))
    world.job.kill()
    resume(world)
    with pytest.raises(Resumed):
        user.call(lambda run: run["row"].command("stir", number=1))


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_command_in_doubt_is_refused_for_good_if_the_run_has_gone_back(boot, gateways):
    world = running(boot, gateways=gateways)
    user = world.user("ann").ready()
    seen_by(world, user)
    mend = world.cut("ann")
    sent = user.send(timeout_s=60)
    world.job.kill()
    resume(world)
    world.kill("gateway0")
    world.start("gateway0")
    mend()
    world.until(lambda: sent.refused or sent.outcome, "the command is still in doubt")
    assert sent.refused and isinstance(sent.error, Resumed)


@pytest.mark.parametrize("look", ["query", "status"])
def test_a_client_that_looks_again_can_steer_at_once_and_holds_nobody_up(boot, look):
    world = running(boot)
    idle, other = world.user("ann").ready(), world.user("bob").ready()
    seen = seen_by(world, idle)
    world.job.kill()
    resume(world)
    stale = idle.send()
    world.until(lambda: stale.refused, "the command has not been refused")
    assert outcome(world, other.send()).step < seen
    seen_by(world, idle) if look == "query" else idle.call(lambda run: run.status())
    assert outcome(world, idle.send()).step < seen


def test_a_client_that_has_not_looked_can_steer_once_the_run_is_past_what_it_saw(boot):
    world = running(boot)
    user = world.user("ann").ready()
    seen = seen_by(world, user)
    world.job.kill()
    resume(world)
    run_to(world, seen + 20)
    assert outcome(world, user.send()).status == "applied"


def test_a_step_that_the_run_never_reached_holds_nobody_up(boot, monkeypatch):
    world = running(boot)
    world.job.kill()
    resume(world)
    mistaken, other = world.user("ann").ready(), world.user("bob").ready()
    claimed = api.Seen(2, world.job.step + 200)
    monkeypatch.setattr(mistaken.run.session, "seen", claimed)
    sent = mistaken.send()
    world.until(lambda: sent.refused or sent.index, "the command has had no answer")
    assert outcome(world, other.send()).step < claimed.step


@pytest.mark.parametrize("attempt", [1, 2, 7])
def test_a_false_step_that_is_claimed_before_a_resume_holds_nobody_up_after_it(boot, monkeypatch, attempt):
    world = running(boot)
    mistaken, other = world.user("ann").ready(), world.user("bob").ready()
    claimed = api.Seen(attempt, world.job.step + 500)
    world.job.kill()
    monkeypatch.setattr(mistaken.run.session, "seen", claimed)
    sent = mistaken.send()
    world.until(lambda: sent.refused, "the command has not been refused")
    assert isinstance(sent.error, BadRequest) and "the run is only at step" in str(sent.error)
    resume(world)
    assert outcome(world, other.send()).step < claimed.step


def test_a_step_that_the_gateway_hears_of_a_moment_later_costs_no_refusal(boot, monkeypatch):
    world = running(boot)
    user = world.user("ann").ready()
    claimed = api.Seen(1, world.job.step + 3)
    monkeypatch.setattr(user.run.session, "seen", claimed)
    assert outcome(world, user.send()).step > claimed.step


def test_a_subscription_that_waits_for_a_resume_to_catch_up_has_not_looked_again(boot):
    world = boot()
    user = world.user("ann").ready()
    run_to(world, 400)
    confirmed = outcome(world, user.send())
    updates = user.run["row"].subscribe("sum", field="level", timeout=0.5)
    assert user.call(lambda run: anext(updates)).step >= confirmed.step
    world.job.kill()
    resume(world)
    world.kill("gateway0")  # The subscription must be opened again, which times out.
    world.start("gateway0")
    world.run(1.5)

    async def wait_for_an_update():
        await anext(updates)

    waiting = user.process.create_task(wait_for_an_update())
    world.run(2)
    assert not waiting.done() and world.job.step < confirmed.step
    with pytest.raises(Resumed):
        user.call(lambda run: run["row"].command("stir", number=1))
