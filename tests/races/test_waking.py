"""The first query after a calm, when the ranks have been keeping few steps."""

from __future__ import annotations

import shutil

import pytest

from livesteer.wire import api, tree
from tests.races.support import answered


def after_a_calm(boot, monkeypatch, step_s, **shape):
    """A user whose gateway's newest frame is at least a second old."""
    monkeypatch.setattr(tree, "WATCHED_S", 1.0)
    monkeypatch.setattr("livesteer.model.budget._UNWATCHED_SHARE", 1e-9)
    world = boot(step_s=step_s, **shape)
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


def test_with_an_agent_lost_it_does_not_take_the_proof_of_an_old_frame_for_a_fresh_one(boot, monkeypatch):
    """The gateway then knows of each frame only with the next."""
    world, user = after_a_calm(boot, monkeypatch, 0.05)
    picture = world.roles["gateway0"].picture
    world.kill("agent2")
    for age_s in (1.0, 0.0):
        world.run(11)
        mark = picture.mark
        world.until(lambda mark=mark: picture.mark != mark, "no frame is kept")
        world.run(age_s)
        step, asked = world.job.step, user.ask("probe")
        assert answered(world, asked).reply.step >= step - 1 and asked.finished - asked.began < 0.3
    world.start("agent2")


def test_a_stall_that_a_lost_agent_last_reported_does_not_count(boot, monkeypatch):
    world, user = after_a_calm(boot, monkeypatch, 0.05, stations=1)
    picture, thaw = world.roles["gateway0"].picture, world.freeze("rank0")
    world.run(3)
    world.kill("agent2")
    thaw()
    world.run(11)
    world.until(lambda: 1 < world.now - picture.advanced_at < 2, "no frame is kept")
    step = world.job.step
    assert answered(world, user.ask("probe")).reply.step > step
    world.start("agent2")


def test_one_that_asks_for_a_later_step_wakes_the_ranks_too(boot, monkeypatch):
    world, user = after_a_calm(boot, monkeypatch, 0.05)
    began, step = world.now, world.job.step
    query = api.Query(0, "row", "census", {}, step_min=step + 1)
    assert user.call(lambda run: run.session.request(query, 10)).step > step and world.now - began < 0.3


def test_a_run_resumed_on_new_machines_is_woken_though_the_last_one_was_just_asked(boot, monkeypatch):
    """That ranks are being watched is kept in their node's memory, and the new nodes have none of it."""
    monkeypatch.setattr("livesteer.model.budget._UNWATCHED_SHARE", 1e-9)
    world = boot()
    user, picture = world.user("ann").ready(), world.roles["gateway0"].picture
    world.run(1)
    answered(world, user.ask())
    agents, checkpoint = [name for name in world.names if name.startswith("agent")], world.job.checkpoints[-1]
    world.job.kill()
    for name, node in zip(agents, world.cluster.nodes, strict=True):
        world.kill(name)
        shutil.rmtree(world.cluster.node_dir(node))
        world.start(name)
    world.launch(checkpoint)
    world.until(lambda: picture.attempt == 2 and picture.mark, "the run has not resumed")
    world.until(lambda: 1 < world.now - picture.advanced_at < 2, "the ranks keep every step")
    step, asked = world.job.step, user.ask()
    assert answered(world, asked).reply.step > step and asked.finished - asked.began < 0.15
