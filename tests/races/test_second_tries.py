"""Queries that lost their frame, or waited for a lost node, and are asked again."""

from __future__ import annotations

import pytest

from tests.races.support import answered, losing


def timed(world):
    """A user whose view the gateway knows to be quick."""
    user = world.user("ann").ready()
    for _ in range(3):
        answered(world, user.ask())
        world.run(1)
    return user


def test_a_query_that_needs_a_pin_gets_one_though_others_keep_asking_the_same(boot):
    world = boot(step_s=0.02, delay_s=0.015)
    user = timed(world)
    with losing(world, lambda batch: not batch.pin):
        asked = []
        for _ in range(600):
            asked.append(user.ask(timeout_s=2))
            world.run(0.005)
        world.run(2)
    assert all(it.reply and it.reply.complete for it in asked)
    assert max(it.finished - it.began for it in asked) < 0.5


def test_a_second_try_leaves_no_pin_for_which_ranks_would_allocate(boot):
    world = boot(step_s=0.02)
    user, pins = timed(world), []

    def is_first(batch):
        pins.append(batch.pin)
        return not batch.pin

    with losing(world, is_first):
        assert answered(world, user.ask("sum")).reply.complete
    assert any(pins) and not any([any(it.control.pins) for it in world.roles["agent1"].frames.readers])


@pytest.mark.parametrize("view", ["census", "sum"])  # one that has been timed, and one that has not
def test_a_query_waits_for_a_slow_rank_when_a_quick_one_has_written_over_the_last_step(boot, view):
    """As when ranks keep a single frame, if they end a long step at different times."""
    world = boot(step_s=1.0, unevenness=0.0)
    user, run_state = timed(world), world.roles["gateway0"].run_state
    world.run(2)
    before = run_state.mark
    world.until(lambda: run_state.mark != before, "no frame is published")
    gone = run_state.mark
    world.run(0.5)
    with losing(world, lambda batch: batch.serial == gone.serial):
        reply = answered(world, user.ask(view)).reply
    assert reply.complete and reply.step > gone.step


def test_a_query_waits_for_no_later_step_once_the_run_has_ended(boot):
    world = boot()
    user = timed(world)
    world.job.end()
    world.until(lambda: world.roles["gateway0"].run_state.vitals.ended, "the run has not ended")
    with losing(world, lambda batch: True):
        asked = answered(world, user.ask())
    assert asked.reply.missing and asked.finished - asked.began < 0.5
