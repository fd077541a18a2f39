"""The first query after a calm, when the ranks have been keeping few steps."""

from __future__ import annotations

import pytest

from livesteer.wire import tree
from tests.races.support import answered


def after_a_calm(boot, monkeypatch, step_s):
    """A user whose gateway's newest frame is at least a second old."""
    monkeypatch.setattr(tree, "WATCHED_S", 1.0)
    monkeypatch.setattr("livesteer.model.budget._UNWATCHED_SHARE", 1e-9)
    world = boot(step_s=step_s)
    user, picture = world.user("ann").ready(), world.roles["gateway0"].picture
    answered(world, user.ask())
    world.run(1.5)
    world.until(lambda: 1 < world.now - picture.advanced_at < 2, "the ranks keep every step")
    return world, user


@pytest.mark.parametrize("step_s", [0.005, 0.05, 0.3])
def test_it_waits_a_few_steps_for_a_fresh_one_and_those_after_it_do_not_wait(boot, monkeypatch, step_s):
    world, user = after_a_calm(boot, monkeypatch, step_s)
    step, both = world.job.step, [user.ask(), user.ask("probe")]
    for asked in both:
        assert answered(world, asked).reply.complete and asked.reply.step > step
        assert asked.finished - asked.began < max(3 * step_s, 0.15)
    world.run(0.2)
    asked = answered(world, user.ask())
    assert asked.finished - asked.began < 0.02


def test_it_gets_the_old_step_at_once_if_its_timeout_is_too_short_to_wait(boot, monkeypatch):
    world, user = after_a_calm(boot, monkeypatch, 0.3)
    asked = answered(world, user.ask(timeout_s=0.5))
    assert asked.reply.complete and asked.finished - asked.began < 0.02


@pytest.mark.parametrize(("stuck_s", "longest_s"), [(0.0, 0.55), (3.0, 0.02)])
def test_a_stuck_step_holds_it_briefly_and_not_at_all_once_that_is_known(boot, monkeypatch, stuck_s, longest_s):
    world, user = after_a_calm(boot, monkeypatch, 0.05)
    thaw = world.freeze("rank0")
    world.run(stuck_s)
    for limit_s in (longest_s, 0.02):
        asked = answered(world, user.ask())
        assert asked.reply.complete and asked.finished - asked.began < limit_s
    thaw()
