"""Answers that wait in their nodes for an idle core come a step later, and are never left there."""

from __future__ import annotations

import gc

import pytest

from livesteer.agent.ranks import NodeRanks
from livesteer.budget.rhythm import Rhythm
from tests.races.support import answered
from tests.simulator.trial import PLAIN_SEEDS, run_trial

STEP_S = 0.1


@pytest.fixture
def released(monkeypatch):
    """Makes every run that can do so send in its slack. Returns the idle cores that agents have been told of."""
    cores, take_idle_core = [], NodeRanks.take_idle_core

    def always(rhythm, reading, controller):
        rhythm.sends_in_slack = reading.in_step and not (rhythm.regular or rhythm.skipped_steps)

    def noted(ranks):
        if (core := take_idle_core(ranks)) is not None:
            cores.append(core)
        return core

    monkeypatch.setattr(Rhythm, "_plan_sending", always)
    monkeypatch.setattr(NodeRanks, "take_idle_core", noted)
    return cores


def watched(boot):
    world = boot(lane="boundary", step_s=STEP_S, unevenness=0)
    user = world.user("ann").ready()
    answered(world, user.ask("sum"))
    world.run(2)
    return world, user


def test_a_reply_comes_one_step_later(boot, released):
    world, user = watched(boot)
    asked = [answered(world, user.ask("sum")) for _ in range(10)]
    assert all(it.reply.complete for it in asked) and released
    assert 1.5 < max(it.finished - it.began for it in asked) / STEP_S < 2.5


def test_answers_are_sent_although_the_next_step_never_ends(boot, released):
    world, user = watched(boot)
    asked, agents = user.ask("sum"), [role for name, role in world.roles.items() if name.startswith("agent")]
    world.until(lambda: all(it._ranks.holds_answers(False) for it in agents), "no answers are held")
    for rank in world.job.ranks:
        rank.process.frozen = True
    assert answered(world, asked).reply.complete


def test_faults_break_no_promise(released):
    for seed in range(PLAIN_SEEDS, PLAIN_SEEDS + 20):
        result = run_trial(seed)
        gc.collect(1)
        assert not result.kind, f"seed {seed}\n{result.detail}"
    assert released
