"""The first query after a calm, when the ranks have been keeping few steps."""

from __future__ import annotations

import shutil

import pytest

from livesteer.budget import lane_choice, rhythm
from livesteer.wire import api, tree
from tests.races.support import answered


def until_calm(world):
    """Until the gateway's newest frame is at least a second old."""
    run_state = world.roles["gateway0"].run_state
    world.until(lambda: 1 < world.now - run_state.lasting_at < 2 and not run_state.regular, "the ranks keep every step")


def after_a_calm(boot, monkeypatch, step_s, **shape):
    monkeypatch.setattr(tree, "WATCHED_S", 1.0)
    monkeypatch.setattr(rhythm, "UNWATCHED_SHARE", 1e-9)
    monkeypatch.setattr(lane_choice, "UNWATCHED_SHARE", 1e-9)
    world = boot(step_s=step_s, **shape)
    user = world.user("ann").ready()
    answered(world, user.ask())
    world.run(1.5)
    until_calm(world)
    return world, user


@pytest.mark.parametrize("step_s", [0.005, 0.05, 0.3])
@pytest.mark.parametrize("view", ["census", "probe"])
def test_it_waits_a_few_steps_for_a_fresh_one_and_those_after_it_do_not_wait(boot, monkeypatch, step_s, view):
    world, user = after_a_calm(boot, monkeypatch, step_s)
    step, both = world.job.step, [user.ask(view), user.ask("probe", 1)]
    for asked in both:
        assert answered(world, asked).reply.complete and asked.reply.step >= step
        assert asked.finished - asked.began < max(3 * step_s, 0.15)
    world.run(0.2)
    asked = answered(world, user.ask(view))
    assert asked.finished - asked.began < 0.02


def test_it_is_answered_within_a_timeout_of_under_two_steps(boot, monkeypatch):
    world, user = after_a_calm(boot, monkeypatch, 0.3)
    assert answered(world, user.ask("sum", timeout_s=0.5)).reply.complete


@pytest.mark.parametrize("view", ["census", "sum"])
@pytest.mark.parametrize(("stuck_s", "longest_s"), [(0.0, 2.2), (3.0, 0.02)])
def test_a_stuck_step_holds_a_newcomer_only_until_that_is_known(boot, monkeypatch, stuck_s, longest_s, view):
    world, _ = after_a_calm(boot, monkeypatch, 0.05)
    user, thaw = world.user("bo").ready(), world.freeze("rank0")
    world.run(stuck_s)
    for limit_s in (longest_s, 0.02):
        asked = answered(world, user.ask(view))
        assert asked.reply.complete and asked.finished - asked.began < limit_s
    thaw()


@pytest.mark.parametrize("view", ["census", "probe"])
def test_with_an_agent_lost_it_does_not_take_the_proof_of_an_old_frame_for_a_fresh_one(boot, monkeypatch, view):
    world, user = after_a_calm(boot, monkeypatch, 0.05)
    world.kill("agent2")
    for _ in range(2):
        world.run(11)
        step, asked = world.job.step, user.ask(view)
        assert answered(world, asked).reply.step >= step - 1 and asked.finished - asked.began < 0.3
    world.start("agent2")


def test_a_stall_that_a_lost_agent_last_reported_does_not_count(boot, monkeypatch):
    world, user = after_a_calm(boot, monkeypatch, 0.05, stations=1)
    thaw = world.freeze("rank0")
    world.run(3)
    world.kill("agent2")
    thaw()
    world.run(11)
    step = world.job.step  # It has not finished, so no frame has it.
    assert answered(world, user.ask("probe")).reply.step >= step
    world.start("agent2")


def test_one_that_asks_for_a_later_step_wakes_the_ranks_too(boot, monkeypatch):
    world, user = after_a_calm(boot, monkeypatch, 0.05)
    began, step = world.now, world.job.step
    query = api.Query(0, "row", "census", {}, step_min=step + 1)
    assert user.call(lambda run: run.session.request(query, 10)).step > step and world.now - began < 0.3


def test_a_run_resumed_on_new_machines_is_woken_though_the_last_one_was_just_asked(boot, monkeypatch):
    """That ranks are being watched is kept in their node's memory, and the new nodes have none of it."""
    monkeypatch.setattr(rhythm, "UNWATCHED_SHARE", 1e-9)
    monkeypatch.setattr(lane_choice, "UNWATCHED_SHARE", 1e-9)
    world = boot()
    user, run_state = world.user("ann").ready(), world.roles["gateway0"].run_state
    world.run(1)
    answered(world, user.ask())
    agents, checkpoint = [name for name in world.names if name.startswith("agent")], world.job.checkpoints[-1]
    world.job.kill()
    for name, node in zip(agents, world.cluster.nodes, strict=True):
        world.kill(name)
        shutil.rmtree(world.cluster.node_dir(node))
        world.start(name)
    world.launch(checkpoint)
    world.until(lambda: run_state.attempt == 2 and run_state.mark, "the run has not resumed")
    until_calm(world)
    step, asked = world.job.step, user.ask()
    assert answered(world, asked).reply.step > step and asked.finished - asked.began < 0.15
